//! `Content-Digest` (RFC 9530): the seal of a body that travels over HTTP.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use sfv::{BareItem, Dictionary, ListEntry, Parser};
use sha2::{Digest, Sha256, Sha512};

pub const CONTENT_DIGEST: &str = "content-digest";

#[derive(Debug, thiserror::Error)]
pub enum BadDigest {
    #[error("malformed Content-Digest: {0}")]
    Malformed(sfv::Error),
    #[error("the body does not match its Content-Digest")]
    Mismatch,
}

/// The usual `Content-Digest` field, which holds one SHA-256 digest and nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sha256Field(
    #[serde(with = "crate::word")] [u8; 16],
    #[serde(with = "crate::word")] [u8; 16],
);

/// The text of a [`Sha256Field`].
pub struct FieldText([u8; 54]);

impl Sha256Field {
    const START: &str = "sha-256=:";

    pub fn of(body: &[u8]) -> Self {
        Self::new(Sha256::digest(body).into())
    }

    /// `None` unless `field` is exactly the [text](Self::text) of one.
    pub fn parse(field: &str) -> Option<Self> {
        let mut digest = [0; 32];
        let encoded = field.strip_prefix(Self::START)?.strip_suffix(':')?;
        (BASE64_STANDARD.decode_slice(encoded, &mut digest) == Ok(32)).then(|| Self::new(digest))
    }

    pub fn text(self) -> FieldText {
        let mut text = [b':'; 54];
        let (start, rest) = text.split_at_mut(Self::START.len());
        start.copy_from_slice(Self::START.as_bytes());
        BASE64_STANDARD.encode_slice([self.0, self.1].as_flattened(), rest).expect("32 bytes fit");
        FieldText(text)
    }

    fn new(digest: [u8; 32]) -> Self {
        let (halves, _) = digest.as_chunks();
        Self(halves[0], halves[1])
    }
}

impl FieldText {
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("base64 is ASCII")
    }
}

/// The value of the `Content-Digest` field for this body.
pub fn content_digest(body: &[u8]) -> String {
    Sha256Field::of(body).text().as_str().into()
}

/// Checks each SHA-256 and SHA-512 digest in a `Content-Digest` field, and ignores any other.
pub fn check_content_digest(field: &str, body: &[u8]) -> Result<(), BadDigest> {
    // Writing the usual field costs far less than parsing one.
    if field.as_bytes() == Sha256Field::of(body).text().0 {
        return Ok(());
    }
    let digests: Dictionary = Parser::new(field).parse().map_err(BadDigest::Malformed)?;
    for (algorithm, entry) in &digests {
        let actual = match algorithm.as_str() {
            "sha-256" => Sha256::digest(body).to_vec(),
            "sha-512" => Sha512::digest(body).to_vec(),
            _ => continue,
        };
        let actual = BareItem::ByteSequence(actual);
        if !matches!(entry, ListEntry::Item(stated) if stated.bare_item == actual) {
            return Err(BadDigest::Mismatch);
        }
    }
    Ok(())
}
