//! The idempotency key of a generated request.

use std::fmt;

use serde::{Deserialize, Serialize};
use twinrun_client::admin::wall_clock;
use twinrun_client::proto::dated::PREFIX;
use uuid::fmt::Hyphenated;
use uuid::{Builder, Uuid, Version};

/// It is never seeded, or a second run would only replay the first. A run holds millions, so it is not
/// kept as text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(Uuid);

impl Key {
    pub const BUFFER: KeyBuffer = [0; _];

    pub fn random() -> Self {
        Self(Builder::from_random_bytes(rand::random::<u128>().to_ne_bytes()).into_uuid())
    }

    /// A dated key of the present time, with this one's random bits.
    #[must_use]
    pub fn dated(self) -> Self {
        let random = self.0.as_bytes().last_chunk().expect("a UUID has 16 bytes");
        Self(Builder::from_unix_timestamp_millis(wall_clock().0 / 1000, random).into_uuid())
    }

    pub fn text(self, buffer: &mut KeyBuffer) -> &str {
        let (prefix, uuid) = buffer.split_at_mut(PREFIX.len());
        prefix.copy_from_slice(PREFIX.as_bytes());
        self.0.hyphenated().encode_lower(uuid);
        let start = if self.0.get_version() == Some(Version::SortRand) { 0 } else { PREFIX.len() };
        str::from_utf8(&buffer[start..]).expect("a key is ASCII")
    }
}

type KeyBuffer = [u8; PREFIX.len() + Hyphenated::LENGTH];

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.text(&mut { Self::BUFFER }))
    }
}

#[test]
fn the_cluster_takes_only_a_dated_key_for_dated() {
    use twinrun_client::proto::dated::date_of;
    assert_eq!(date_of(&Key::random().to_string()), None);
    assert!(date_of(&Key::random().dated().to_string()).is_some());
}
