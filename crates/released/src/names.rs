//! How the release derived IDs and checked names.

use serde::{Deserialize, Serialize};

use crate::{Entity, InvocationId, Seal, ShardId, codec};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(#[serde(with = "crate::word")] pub u64);

pub fn shard_of(entity: &Entity, shards: u16) -> ShardId {
    ShardId((Seal::of_bytes(entity.as_str().as_bytes()).0 % u64::from(shards)) as u16)
}

pub fn unique(value: &impl Serialize) -> [u8; 16] {
    let hash = codec::with_encoded(value, blake3::hash);
    *hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes")
}

pub fn id_of_send(from: ShardId, to: ShardId, position: u64) -> InvocationId {
    let seal = Seal::of_words([u64::from(from.0) << 16 | u64::from(to.0), position]);
    let mut id = [0; 16];
    id[..8].copy_from_slice(&seal.0.to_le_bytes());
    id[8..10].copy_from_slice(&from.0.to_le_bytes());
    id[10..].copy_from_slice(&position.to_le_bytes()[..6]);
    InvocationId(id)
}

pub fn check_identifier(what: &str, name: &str) -> Result<(), String> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte);
    let is_valid = (1..=64).contains(&name.len()) && name.bytes().all(allowed);
    is_valid.then_some(()).ok_or_else(|| {
        format!("the {what} must be 1 to 64 bytes of ASCII letters, digits, '_', '-' and '.'")
    })
}

pub fn check_key(what: &str, key: &str) -> Result<(), String> {
    let is_valid = (1..=256).contains(&key.len()) && !key.chars().any(char::is_control);
    is_valid.then_some(()).ok_or_else(|| {
        format!("the {what} must be 1 to 256 bytes of UTF-8 without control characters")
    })
}
