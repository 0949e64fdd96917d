//! Names of entities, invocations, nodes and shards.

use std::fmt;

use compact_str::CompactString;
use serde::{Deserialize, Deserializer, Serialize, de};
use xxhash_rust::xxh3::xxh3_64;

use crate::cursor::{Put, as_text};
use crate::limits;

/// A short string. Up to 24 bytes need no allocation.
pub type Name = CompactString;

/// A name that is empty, too long, or holds a character that it may not.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the {what} must be 1 to {max} bytes of {alphabet}")]
pub struct BadName {
    what: &'static str,
    max: usize,
    alphabet: &'static str,
}

/// Checks the name of an entity type, handler, service or node.
#[inline]
pub fn check_identifier(what: &'static str, name: &str) -> Result<(), BadName> {
    const ALLOWED: [bool; 256] = {
        let (mut allowed, mut byte) = ([false; 256], 0);
        while byte < 128_u8 {
            allowed[byte as usize] =
                byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'-' | b'.');
            byte += 1;
        }
        allowed
    };
    let allowed = |byte: u8| ALLOWED[usize::from(byte)];
    if (1..=limits::IDENTIFIER_BYTES).contains(&name.len()) && name.bytes().all(allowed) {
        return Ok(());
    }
    let alphabet = "ASCII letters, digits, '_', '-' and '.'";
    Err(BadName { what, max: limits::IDENTIFIER_BYTES, alphabet })
}

/// Checks a handler's full name, such as `account/transfer`.
pub fn check_handler_name(name: &str) -> Result<(), BadName> {
    let (kind, handler) = name.split_once('/').unwrap_or((name, ""));
    check_identifier("TYPE in TYPE/HANDLER", kind)?;
    check_identifier("HANDLER in TYPE/HANDLER", handler)
}

/// Checks what a service policy is set for.
pub fn check_policy_name(name: &str) -> Result<(), BadName> {
    if name == crate::view::OTHER_SERVICES {
        Ok(())
    } else {
        check_identifier("service name", name)
    }
}

/// Checks an entity's key or an idempotency key.
pub fn check_key(what: &'static str, key: &str) -> Result<(), BadName> {
    // Most keys are printable ASCII, which can be checked many bytes at a time.
    let is_plain = key.bytes().fold(true, |plain, byte| plain & (b' '..=b'~').contains(&byte));
    if (1..=limits::KEY_BYTES).contains(&key.len())
        && (is_plain || !key.chars().any(char::is_control))
    {
        return Ok(());
    }
    Err(BadName { what, max: limits::KEY_BYTES, alphabet: "UTF-8 without control characters" })
}

/// Checks a key that nothing is stored under yet. A URL cannot name `.` or `..`, however encoded.
pub fn check_new_key(what: &'static str, key: &str) -> Result<(), BadName> {
    check_key(what, key)?;
    if matches!(key, "." | "..") {
        let alphabet = "text other than '.' and '..', which a URL cannot name";
        return Err(BadName { what, max: limits::KEY_BYTES, alphabet });
    }
    Ok(())
}

/// The idempotency key that this one stands for. An HTTP header loses the spaces round its value.
pub fn portable_key(key: &str) -> Result<&str, BadName> {
    let key = key.trim_matches(' ');
    check_new_key("idempotency key", key).map(|()| key)
}

/// Whether a valid idempotency key is its own [`portable_key`].
pub fn is_portable_key(key: &str) -> bool {
    !matches!(key.as_bytes(), [b' ', ..] | [.., b' '] | b"." | b"..")
}

/// A type and a key, such as `account/alice`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct Entity(Name);

/// Text and bytes are encoded alike, and [`as_text`] checks a name in a fifth of the time.
impl<'de> Deserialize<'de> for Entity {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Name::deserialize(from).map(Self);
        }
        let name = as_text(Deserialize::deserialize(from)?);
        name.map(Self::decoded).ok_or_else(|| de::Error::custom("a name is not UTF-8"))
    }
}

impl Entity {
    #[inline]
    pub fn new(kind: &str, key: &str) -> Result<Self, BadName> {
        Self::check_parts(kind, key)?;
        let mut name = Name::with_capacity(kind.len() + 1 + key.len());
        name.extend([kind, "/", key]);
        Ok(Self(name))
    }

    /// For a name that was encoded as an entity. Like decoding, this does not validate it.
    pub fn decoded(name: &str) -> Self {
        Self(name.into())
    }

    /// Decoding does not validate, so whoever admits an entity from outside calls this.
    pub fn check(&self) -> Result<(), BadName> {
        let (kind, key) = Self::parts(self.as_str());
        Self::check_parts(kind, key)
    }

    #[inline]
    pub fn check_parts(kind: &str, key: &str) -> Result<(), BadName> {
        check_identifier("entity type", kind)?;
        check_key("entity key", key)
    }

    pub fn kind(&self) -> &str {
        Self::kind_of(self.as_str())
    }

    /// The type in an entity's name.
    #[inline]
    pub fn kind_of(name: &str) -> &str {
        Self::parts(name).0
    }

    pub fn key(&self) -> &str {
        Self::parts(self.as_str()).1
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The shard that holds this entity, in a cluster of `shards` shards.
    pub fn shard(&self, shards: u16) -> ShardId {
        crate::slots::Slot::of(self, shards).root
    }

    #[inline]
    fn parts(name: &str) -> (&str, &str) {
        // A type's name is short, and `split_once` takes longer to set up than this does to run.
        let slash = name.bytes().position(|byte| byte == b'/');
        slash.map_or((name, ""), |slash| (&name[..slash], &name[slash + 1..]))
    }
}

impl std::str::FromStr for Entity {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let (kind, key) = text.split_once('/').unwrap_or((text, ""));
        Self::new(kind, key)
    }
}

impl fmt::Display for Entity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An entity plus an idempotency key, hashed.
///
/// Callers choose the inputs and billions of these share a table, so unlike a seal this is a
/// 128-bit cryptographic hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InvocationId(#[serde(with = "crate::word")] pub [u8; 16]);

impl InvocationId {
    pub fn of(entity: &Entity, idempotency_key: &str) -> Self {
        Self::of_name(entity.as_str(), idempotency_key)
    }

    pub fn of_name(entity: &str, idempotency_key: &str) -> Self {
        Self(crate::seal::unique_of_written(|out| {
            out.push(0);
            out.put_bytes(entity.as_bytes());
            out.put_bytes(idempotency_key.as_bytes());
        }))
    }

    /// It names the query only while that runs, and is never used up.
    pub fn of_query(entity: &str, nonce: crate::Seal) -> Self {
        Self(crate::seal::unique(&(b'q', entity, nonce)))
    }

    /// The ID of a send of release 0.1, from which later sends' IDs are derived.
    pub fn of_send(from: ShardId, to: ShardId, position: u64) -> Self {
        let mut id = [0; 16];
        id[..8].copy_from_slice(
            &crate::Seal::of_words([u64::from(from.0) << 16 | u64::from(to.0), position])
                .0
                .to_le_bytes(),
        );
        id[8..10].copy_from_slice(&from.0.to_le_bytes());
        id[10..].copy_from_slice(&position.to_le_bytes()[..6]);
        Self(id)
    }

    /// The sender and the position, if this is the ID of a send to this shard.
    pub fn as_send_to(self, to: ShardId) -> Option<(ShardId, u64)> {
        let tail = u64::from_le_bytes(*self.0.last_chunk().expect("an ID has 16 bytes"));
        let (from, position) = (ShardId(tail as u16), tail >> 16);
        (self == Self::of_send(from, to, position)).then_some((from, position))
    }
}

/// A shard: one replicated log, and the entities that hash to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u16);

impl ShardId {
    /// The group that holds the [`View`](crate::view::View) and no entities.
    pub const DIRECTORY: Self = Self(u16::MAX);
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::DIRECTORY => f.write_str("directory"),
            Self(number) => number.fmt(f),
        }
    }
}

/// The hash of a node's name, never 0. The directory refuses a name that collides with another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(#[serde(with = "crate::word")] pub u32);

impl NodeId {
    pub fn of(name: &str) -> Self {
        Self((xxh3_64(name.as_bytes()) as u32).max(1))
    }
}

/// The hash of a failure domain's name. Two that collide count as one, which errs on the safe side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MachineId(#[serde(with = "crate::word")] pub u32);

impl MachineId {
    pub fn of(name: &str) -> Self {
        Self(xxh3_64(name.as_bytes()) as u32)
    }
}

/// Tells one start of a process from every other. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(#[serde(with = "crate::word")] pub u64);

/// Identifies a worker's program. A crew runs one build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BuildId(#[serde(with = "crate::word")] pub u64);

impl fmt::Display for BuildId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

#[test]
fn an_id_is_the_hash_of_the_encoded_entity_and_key() {
    for key in ["k", &"é".repeat(100)] {
        let encoded = crate::seal::unique(&(0u8, "account/ann", key));
        assert_eq!(InvocationId::of_name("account/ann", key).0, encoded);
    }
}

#[test]
fn an_entity_is_decoded_as_text_is() {
    use crate::codec::{decode, encode};

    for name in [&b"a/b"[..], "account/é".as_bytes(), b"account/\xff", b"a\xc3"] {
        let encoded = encode(&name);
        assert_eq!(decode(&encoded).ok(), decode(&encoded).ok().map(Entity::decoded));
    }
}
