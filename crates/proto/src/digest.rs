//! `Content-Digest` (RFC 9530): the seal of a body that travels over HTTP.

use base64::prelude::{BASE64_STANDARD, Engine};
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

/// The value of the `Content-Digest` field for this body.
pub fn content_digest(body: &[u8]) -> String {
    let mut encoded = [0; 44];
    BASE64_STANDARD.encode_slice(Sha256::digest(body), &mut encoded).expect("32 bytes fit");
    ["sha-256=:", str::from_utf8(&encoded).expect("base64 is ASCII"), ":"].concat()
}

/// Checks each SHA-256 and SHA-512 digest in a `Content-Digest` field, and ignores any other.
pub fn check_content_digest(field: &str, body: &[u8]) -> Result<(), BadDigest> {
    // Writing the usual field costs far less than parsing one.
    if field == content_digest(body) {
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
