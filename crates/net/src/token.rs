//! The bearer tokens of clients. Keepers hold only their digests.

use std::fmt;

use serde::{Deserialize, Serialize};
use twinrun_proto::token::PREFIX;

/// What a token allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// Scrape metrics, and nothing else.
    Metrics,
    /// Also read entities, their histories, outcomes and the cluster's status.
    Read,
    /// Read, and invoke handlers.
    Invoke,
    /// Read, export states, and follow the change feed, which has every commit of every entity, and the audit log.
    Feed,
    /// All of the others, and settle effects, change the cluster and inject faults.
    Admin,
    /// Read, and delete entities.
    Delete,
}

impl Scope {
    pub fn includes(self, needed: Self) -> bool {
        match needed {
            Self::Metrics => true,
            Self::Read => self != Self::Metrics,
            _ => self == needed || self == Self::Admin,
        }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Metrics => "metrics",
            Self::Read => "read",
            Self::Invoke => "invoke",
            Self::Feed => "feed",
            Self::Admin => "admin",
            Self::Delete => "delete",
        })
    }
}

/// A secret. Formatting it does not show it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Token(String);

impl Token {
    pub fn generate() -> Self {
        Self(format!("{PREFIX}{}", hex::encode(rand::random::<[u8; 32]>())))
    }

    pub fn expose(&self) -> &str {
        &self.0
    }

    pub fn digest(&self) -> TokenDigest {
        TokenDigest::of(&self.0)
    }
}

impl From<&str> for Token {
    fn from(secret: &str) -> Self {
        Self(secret.trim().to_owned())
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}

/// A token's SHA-256. The time taken to compare two of these reveals nothing about a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct TokenDigest([u8; 32]);

impl TokenDigest {
    pub fn of(secret: &str) -> Self {
        let digest = ring::digest::digest(&ring::digest::SHA256, secret.as_bytes());
        Self(digest.as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    }
}

impl TryFrom<String> for TokenDigest {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        hex::FromHex::from_hex(text).map(Self).map_err(|_| {
            "expected the token's SHA-256 as 64 hexadecimal digits, not the token itself; \
             `twinrun init token` makes an entry"
        })
    }
}

impl fmt::Display for TokenDigest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}
