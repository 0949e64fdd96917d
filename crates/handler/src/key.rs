//! The key of an entity, as a handler takes it from its callers.

use std::cell::Cell;
use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Deserializer, Serialize};
use twinrun_proto::names::{BadName, check_key, check_new_key};
use twinrun_proto::outcome::{Ending, Refusal};
use twinrun_proto::request::Request;
use twinrun_proto::{Entity, Name};

use crate::error::refuse;

thread_local!(static IS_FROM_CLIENT: Cell<bool> = const { Cell::new(false) });

/// A valid key of an entity. As a field of an input, it turns a bad key into a bad request.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct Key(Name);

/// Runs `decode` on a client's input. A client may name only keys that a new entity could have,
/// but state and sends that are already stored may hold any key that was ever valid.
pub(crate) fn from_client<T>(decode: impl FnOnce() -> T) -> T {
    struct Reset;
    impl Drop for Reset {
        fn drop(&mut self) {
            IS_FROM_CLIENT.set(false);
        }
    }
    let _even_after_a_panic = Reset;
    IS_FROM_CLIENT.set(true);
    decode()
}

/// For a request to an entity that was never written. A send is declined, so that it can bounce.
pub(crate) fn check_creation(request: &Request) -> Result<(), Box<Ending>> {
    match (check_new_key("entity key", request.subject.entity.key()), request.subject.purpose()) {
        (Err(bad), None) => Err(refuse(Refusal::BadRequest, bad).into()),
        (Err(bad), Some(purpose)) if purpose.is_from_handler() => {
            Err(Ending::Decline { reason: bad.to_string() }.into())
        }
        _ => Ok(()),
    }
}

impl Key {
    pub(crate) fn of(entity: &Entity) -> Self {
        Self(entity.key().into())
    }

    pub fn as_str(&self) -> &str {
        self
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let key = Name::deserialize(from)?;
        let check = if IS_FROM_CLIENT.get() { check_new_key } else { check_key };
        check("entity key", &key).map(|()| Self(key)).map_err(serde::de::Error::custom)
    }
}

impl TryFrom<Name> for Key {
    type Error = BadName;

    fn try_from(key: Name) -> Result<Self, BadName> {
        check_key("entity key", &key).map(|()| Self(key))
    }
}

impl std::str::FromStr for Key {
    type Err = BadName;

    fn from_str(key: &str) -> Result<Self, BadName> {
        Name::from(key).try_into()
    }
}

impl Deref for Key {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl AsRef<str> for Key {
    fn as_ref(&self) -> &str {
        self
    }
}

impl PartialEq<str> for Key {
    fn eq(&self, other: &str) -> bool {
        self.as_str() == other
    }
}

impl From<&Self> for Key {
    fn from(key: &Self) -> Self {
        key.clone()
    }
}

impl From<&Key> for String {
    fn from(key: &Key) -> Self {
        key.as_str().into()
    }
}

impl From<&Key> for Name {
    fn from(key: &Key) -> Self {
        key.0.clone()
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
