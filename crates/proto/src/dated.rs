//! Idempotency keys that carry their date.
//!
//! A shard can forget such a key and still never run it twice. A repeat has the same date as the first
//! request, so it either finds the key's row or is too old to run, whatever any clock says.

use std::fmt::Write;

use serde::{Deserialize, Serialize};

use crate::time::Date;
use crate::{Entity, InvocationId, Name, Seal, Timestamp};

/// A dated key is this and then a UUIDv7. A bare UUIDv7 is not dated, since callers use the IDs of old
/// orders as keys.
pub const PREFIX: &str = "dated_";
const UUID_BYTES: usize = 36;

/// The dated key that was made at this time, with 74 of these random bits (RFC 9562).
pub fn dated_key(at: Timestamp, random: u128) -> Name {
    let (millis, mut key) = (at.0 / 1000, Name::with_capacity(PREFIX.len() + UUID_BYTES));
    let (high, low) = ((millis >> 16) as u32, millis as u16);
    let version = 0x7000 | (random >> 64) as u16 & 0x0fff;
    let (variant, rest) =
        (0x8000 | (random >> 48) as u16 & 0x3fff, random as u64 & 0xffff_ffff_ffff);
    write!(key, "{PREFIX}{high:08x}-{low:04x}-{version:04x}-{variant:04x}-{rest:012x}")
        .expect("a string takes any text");
    key
}

/// `None` for an undated key. The random digits are not checked, as nothing depends on them.
#[inline]
pub fn date_of(key: &str) -> Option<Date> {
    let uuid: &[u8; UUID_BYTES] = key.strip_prefix(PREFIX)?.as_bytes().try_into().ok()?;
    if [8, 13, 14, 18, 23].map(|at| uuid[at]) != *b"--7--" {
        return None;
    }
    let mut digits = uuid[..8].iter().chain(&uuid[9..13]).map(|it| char::from(*it).to_digit(16));
    let millis = digits.try_fold(0, |sum, digit| Some(sum << 4 | u64::from(digit?)))?;
    Some(Date::of(Timestamp(millis * 1000)))
}

/// All that it takes to find the row of an entity's idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyId {
    pub id: InvocationId,
    pub date: Option<Date>,
}

impl KeyId {
    pub fn of(entity: &Entity, key: &str) -> Self {
        Self { id: InvocationId::of(entity, key), date: date_of(key) }
    }

    /// The nonce with which a shard says that this key is unused. It covers the date, since a search
    /// under a damaged one finds nothing.
    pub fn nonce_of_answer(self, asked: Seal) -> Seal {
        self.date.map_or(asked, |date| asked.then(Seal(date.0.into())))
    }
}

#[test]
fn only_a_uuid_of_version_7_behind_the_prefix_is_dated() {
    // The example in appendix A.6 of RFC 9562.
    let uuid = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";
    let key = dated_key(Timestamp(1_645_557_742_000_999), 0xffff_fcc3_d8c4_dc0c_0c07_398f);
    assert_eq!(key, format!("dated_{uuid}"));
    assert_eq!(date_of(&key), Some(Date(1_645_557_742)));
    assert_eq!(date_of(&format!("dated_{}", uuid.to_uppercase())), date_of(&key));
    assert_eq!(date_of(&key.replace("017f", "ffff")), Some(Date::MAX));
    for undated in [uuid, &key.replace("-7c", "-4c"), &key.replace("01", "+1"), &format!("{key}0")]
    {
        assert_eq!(date_of(undated), None, "{undated}");
    }
}
