//! How commits and the audit log name a client's token.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Seal;
use crate::cursor::as_text;

/// How every token begins.
pub const PREFIX: &str = "twr_";
/// Half of a token's digits. Fewer leave over 128 bits of it unknown.
const REVEALING_DIGITS: usize = 32;
/// The longest name of a token.
pub const NAME_BYTES: usize = 32;
/// How many hexadecimal digits of the token's SHA-256 follow its name.
const DIGEST_DIGITS: usize = 6;
const ID_BYTES: usize = NAME_BYTES + 1 + DIGEST_DIGITS;

/// A token's name and the start of its SHA-256, such as `checkout:3fa9c1`. It is no secret.
///
/// It is stored whole, so it needs no table that could be lost or changed, and the digits tell apart
/// tokens that have had the same name. It is held inline, because every payment carries one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TokenId {
    length: u8,
    bytes: [u8; ID_BYTES],
}

impl TokenId {
    /// `None` if the name is too long.
    pub fn new(name: &str, sha256: &str) -> Option<Self> {
        Self::decoded(&format!("{name}:{sha256:.DIGEST_DIGITS$}"))
    }

    /// For the text of an ID. `None` if it is too long to be one.
    #[inline]
    pub fn decoded(text: &str) -> Option<Self> {
        let mut bytes = [0; ID_BYTES];
        bytes.get_mut(..text.len())?.copy_from_slice(text.as_bytes());
        Some(Self { length: text.len() as u8, bytes })
    }

    #[inline]
    pub fn as_str(&self) -> &str {
        as_text(&self.bytes[..self.length.into()]).expect("it was copied from a text")
    }

    /// The token's name, such as `checkout`, which the token that replaces it may have too.
    pub fn name(&self) -> &str {
        self.as_str().rsplit_once(':').map_or(self.as_str(), |(name, _)| name)
    }
}

/// The token of a request's caller, sealed by the keeper that checked it.
///
/// The request's own seal cannot cover it, as any token may repeat a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedToken {
    pub id: TokenId,
    pub seal: Seal,
}

impl SealedToken {
    #[inline]
    pub fn new(id: TokenId) -> Self {
        Self { id, seal: Seal::of_bytes(id.as_str().as_bytes()) }
    }

    pub fn is_intact(&self) -> bool {
        *self == Self::new(self.id)
    }
}

/// The text with the secret part of each token left out. A name such as `twr_1001` is no token.
pub fn redact(text: &str) -> String {
    redact_runs(text, REVEALING_DIGITS)
}

/// Leaves out each run of at least this many hexadecimal digits that follows the prefix.
pub(crate) fn redact_runs(text: &str, digits: usize) -> String {
    let mut pieces = text.split(PREFIX);
    let first = pieces.next().unwrap_or_default().to_owned();
    pieces.fold(first, |text, piece| {
        match piece.trim_start_matches(|c: char| c.is_ascii_hexdigit()) {
            rest if piece.len() - rest.len() >= digits => format!("{text}{PREFIX}...{rest}"),
            _ => format!("{text}{PREFIX}{piece}"),
        }
    })
}

impl fmt::Display for TokenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl fmt::Debug for TokenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), f)
    }
}

impl Serialize for TokenId {
    #[inline]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(self.as_str())
    }
}

impl<'a> Deserialize<'a> for TokenId {
    #[inline]
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        let id = Self::decoded(Deserialize::deserialize(from)?);
        id.ok_or_else(|| serde::de::Error::custom("a token's ID is too long"))
    }
}
