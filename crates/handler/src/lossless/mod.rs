//! Keeps serde from losing data on its way into storage, or out of it.
//!
//! A type's `Serialize` and `Deserialize` need not agree with each other, or with what an earlier
//! build stored, and serde seldom says so.
//!
//! | Check | On every invocation | Only if that finds something |
//! | --- | --- | --- |
//! | [`check_stored`] | decodes the text, and compares the two values with `==` and by their [`fingerprint`]s, with the [`variants`] of any untagged enums | builds their [`tree`]s, to name the field |
//! | [`read`], and [`check_stored`] if the text has a list | encodes the value again, and compares the bytes | applies the rule of [`containment`], and then any of the [`upgrades`] |

pub(crate) mod carried;
mod containment;
mod fingerprint;
mod model;
mod names;
pub(crate) mod parts;
mod tree;
mod unsorted;
mod unwritten;
mod upgrades;
mod variants;
mod watch;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use twinrun_proto::json::{self, BadJson};

use self::fingerprint::Fingerprint;
use self::model::summarize;
pub(crate) use self::parts::rounded_by_value;
use self::tree::Tree;
pub(crate) use self::upgrades::Upgrade;
pub use self::upgrades::{Upgrades, read_upgraded};
use self::variants::{AllTagged, Variants};
use self::watch::Notes;

/// What would be lost, with the path of the field.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Loss(String);

impl Loss {
    pub fn new(what: impl std::fmt::Display) -> Self {
        Self(what.to_string())
    }

    fn at(path: &str, what: impl std::fmt::Display) -> Self {
        match path.trim_start_matches('.') {
            "" => Self(format!("the value {what}")),
            path => Self(format!("`{path}` {what}")),
        }
    }
}

impl From<serde_json::Error> for Loss {
    fn from(error: serde_json::Error) -> Self {
        Self(error.to_string())
    }
}

impl From<BadJson> for Loss {
    fn from(error: BadJson) -> Self {
        Self(error.to_string())
    }
}

/// The names and aliases of a `T`'s own fields. Serde lists none for a struct with a flattened field.
pub(crate) fn fields_of<T: DeserializeOwned>() -> Option<&'static [&'static str]> {
    Notes::fields_of::<T>()
}

/// Checks that [`read`] will accept this text, and give this value back.
pub(crate) fn check_stored<T: Serialize + DeserializeOwned + PartialEq>(
    value: &T,
    text: &[u8],
) -> Result<(), Loss> {
    let read_back = checked_copy(value, text)?;
    // An equal value may have its elements in another order, which `read` takes for a loss. That is
    // the only way in which two values with one fingerprint can differ in their text.
    if memchr::memchr(b'[', text).is_some() {
        rewrite_checking(&read_back, text)?;
    }
    Ok(())
}

/// Decodes a value from its encoding, unless that gives another.
///
/// Only `==` sees what `Serialize` leaves out. Only the fingerprint sees what a `PartialEq` that was
/// written by hand leaves out, and it can name the field, so it goes first.
fn checked_copy<T: Serialize + DeserializeOwned + PartialEq>(
    value: &T,
    text: &[u8],
) -> Result<T, Loss> {
    let notes = Notes::default();
    let read_back: T = notes.decode(text).map_err(|_| explain::<T>(value, text))?;
    match notes.buffered() {
        None => compare(value, &read_back, AllTagged)?,
        Some(buffered) => compare(value, &read_back, &*buffered)?,
    }
    if *value != read_back {
        unwritten::check(value, text, &notes.structs())?;
        return Err(Loss(format!(
            "the {} that is read back is not equal to it; look for a field that serde skips or \
             rounds, and for untagged variants that are written alike",
            std::any::type_name::<T>()
        )));
    }
    Ok(read_back)
}

fn compare<T: Serialize>(value: &T, read_back: &T, variants: impl Variants) -> Result<(), Loss> {
    if summarize::<Fingerprint>(value, variants)? == summarize(read_back, variants)? {
        return Ok(());
    }
    Err(summarize::<Tree>(value, variants)?.difference(&summarize(read_back, variants)?, ""))
}

impl Upgrades {
    /// [`read`], with the help of any hook for a `T`.
    #[inline]
    pub(crate) fn read_whole<T: Serialize + DeserializeOwned + 'static>(
        &self,
        stored: &[u8],
    ) -> Result<T, Loss> {
        self.read::<T, T>(stored, read)
    }
}

/// Decodes stored text, unless encoding the value again would drop some of it.
pub(crate) fn read<T: Serialize + DeserializeOwned>(stored: &[u8]) -> Result<T, Loss> {
    read_checking(stored, |_, _| Ok(()))
}

/// Decodes all of a text, or a true part of it. A type that both leaves a field unread and fills in a
/// default may have that very field under another name.
pub(crate) fn read_part<T: Serialize + DeserializeOwned>(whole: &[u8]) -> Result<T, Loss> {
    let value: T = json::decode(whole).map_err(|_| locate::<T>(whole))?;
    let part = json::encode(&value)?;
    if part != whole {
        containment::check_part::<T>(&part, whole)
            .or_else(|loss| containment::check(&value, whole, &part).map_err(|_| loss))?;
    }
    Ok(value)
}

/// The rule of [`read`], for a value that only its two texts show: the `stored` one, and the one that
/// its reader would write again. No alias or skipped field is known, so none passes.
pub fn check_containment(stored: &[u8], rewritten: &[u8]) -> Result<(), Loss> {
    if stored == rewritten {
        return Ok(());
    }
    containment::check::<Box<RawValue>>(&json::decode(rewritten)?, stored, rewritten)
}

/// Like [`read`], for a value that will be stored again. A build that could not do that refuses it
/// here, where a corrected build can still take over.
pub(crate) fn read_state<T: Serialize + DeserializeOwned + PartialEq>(
    stored: &[u8],
) -> Result<T, Loss> {
    read_checking(stored, check_stored)
}

fn read_checking<T: Serialize + DeserializeOwned>(
    stored: &[u8],
    check_rewritten: impl FnOnce(&T, &[u8]) -> Result<(), Loss>,
) -> Result<T, Loss> {
    let value: T = json::decode(stored).map_err(|_| locate::<T>(stored))?;
    if let Some(rewritten) = rewrite_checking(&value, stored)? {
        check_rewritten(&value, &rewritten)?;
    }
    Ok(value)
}

/// The encoding of a value that was decoded from `stored`, if that differs and has lost nothing.
fn rewrite_checking<T: Serialize + DeserializeOwned>(
    value: &T,
    stored: &[u8],
) -> Result<Option<Vec<u8>>, Loss> {
    let encoded = json::with_encoded_noting_buffers(value, |text, has_buffered_list| {
        ((text != stored).then(|| text.to_vec()), has_buffered_list)
    });
    let (rewritten, has_buffered_list) = encoded?;
    if has_buffered_list {
        unsorted::check(value, stored)?;
    }
    let Some(rewritten) = rewritten else { return Ok(None) };
    containment::check(value, stored, &rewritten)?;
    Ok(Some(rewritten))
}

/// Decodes text that has just failed to decode, this time tracking the path, which is slower.
#[cold]
pub(crate) fn locate<T: DeserializeOwned>(text: &[u8]) -> Loss {
    let tracking = |text: &[u8]| {
        serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(text))
    };
    match json::decode_with(text, tracking) {
        Err(error) => Loss(error.to_string()),
        Ok(_) => Loss("it does not decode".into()),
    }
}

/// Serde buffers the contents of flattened fields and of enums without an external tag, and its
/// errors about them have no path. The two kinds of value that buffering breaks are named here.
#[cold]
fn explain<T: Serialize + DeserializeOwned>(value: &T, text: &[u8]) -> Loss {
    let Loss(error) = locate::<T>(text);
    let tree = summarize::<Tree>(value, AllTagged).ok().filter(|_| !error.contains(" field `"));
    Loss(match tree.and_then(|tree| tree.unbufferable("")) {
        Some(Loss(suspect)) => format!(
            "{error}; {suspect}, which serde cannot read inside a flattened field or an enum that \
             is untagged or internally tagged"
        ),
        None => error,
    })
}
