//! The rule by which a build may use stored JSON: decoding it and encoding it again must give every
//! stored value at the same path. Lists keep their length and order, and numbers their exact value.
//!
//! An object may gain keys, unless it holds entries of a map. A flattened map takes in any key, so a
//! new field beside it may be a stored one that was renamed.
//!
//! Two other differences pass, because serde itself shows them to be harmless: a name that the type
//! declares as an [alias](super::names), and an empty value in a field that the serializer skips.

use std::cell::RefCell;

use foldhash::HashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::json::{self, HAS_MAP_ENTRIES};

use super::Loss;
use super::names::{Meaning, Names};
use super::parts::{Key, Members, Parts, is_same_number};
use super::watch::Notes;

/// `value` was decoded from `stored`, and encodes as `rewritten`.
#[cold]
pub(super) fn check<T: Serialize + DeserializeOwned>(
    value: &T,
    stored: &[u8],
    rewritten: &[u8],
) -> Result<(), Loss> {
    let (comparison, old, new) = Comparison::of::<T>(stored, rewritten);
    comparison.values(&old, &new, &json::outline(value)?, "")
}

/// Fails unless `whole` has every value of `part`. A null says only that a value is absent.
pub(super) fn check_part<T: DeserializeOwned>(part: &[u8], whole: &[u8]) -> Result<(), Loss> {
    let (comparison, whole, part) = Comparison::of::<T>(whole, part);
    comparison.part(&whole, &part, "")
}

/// The text that was decoded, which may have its keys in another order, and the names in it. A text
/// that does not decode has none, as when a type does not read what it writes.
fn with_names<T: DeserializeOwned>(text: &[u8]) -> (String, Names) {
    let owned = |text: &[u8]| String::from_utf8_lossy(text.trim_ascii()).into_owned();
    let named = json::decode_with(text, |text| {
        let text = owned(text);
        Notes::names_in::<T>(&text).map(|names| (text, names))
    });
    named.unwrap_or_else(|_| (owned(text), Names::default()))
}

struct Comparison<'a> {
    old_names: Names,
    new_names: Names,
    stored: &'a [u8],
    fields_named: fn(&[u8], &str) -> Vec<Meaning>,
    /// Caches `fields_named`, which decodes the whole text.
    skipped: RefCell<HashMap<String, Vec<Meaning>>>,
}

impl<'s> Comparison<'s> {
    /// Also gives the two texts as they were decoded.
    fn of<T: DeserializeOwned>(stored: &'s [u8], rewritten: &[u8]) -> (Self, String, String) {
        let (old, old_names) = with_names::<T>(stored);
        let (new, new_names) = with_names::<T>(rewritten);
        let (fields_named, skipped) = (Notes::fields_named::<T>, RefCell::default());
        (Self { old_names, new_names, stored, fields_named, skipped }, old, new)
    }

    fn is_same(&self, old: &str, new: &str) -> bool {
        let unquoted = old.strip_prefix('"').zip(new.strip_prefix('"'));
        old == new
            || is_same_number(old, new)
            || unquoted.is_some_and(|(old, new)| self.is_alias(old, new))
    }

    fn part(&self, old: &str, new: &str, path: &str) -> Result<(), Loss> {
        if new == "null" || self.is_same(old, new) {
            return Ok(());
        }
        match (Parts::of(old)?, Parts::of(new)?) {
            (Parts::Object(old), Parts::Object(new)) => new.iter().try_for_each(|(key, value)| {
                let aliased = || old.iter().find(|(it, _)| self.is_alias(&it.0, &key.0));
                let found = old.get(key).or_else(|| aliased().map(|(_, it)| it));
                let path = format!("{path}.{}", key.0);
                self.part(found.map_or("null", |it| it.get()), value.get(), &path)
            }),
            (Parts::Array(old), Parts::Array(new)) if old.len() == new.len() => (0..old.len())
                .try_for_each(|at| {
                    self.part(old[at].get(), new[at].get(), &format!("{path}[{at}]"))
                }),
            _ => Err(Loss::at(path, "would be read as a value that the answer does not have")),
        }
    }

    /// `outline` is the [outline](json::outline) of `new`.
    fn values(&self, old: &str, new: &str, outline: &str, path: &str) -> Result<(), Loss> {
        if self.is_same(old, new) {
            return Ok(());
        }
        match (Parts::of(old)?, Parts::of(new)?, Parts::of(outline)?) {
            (Parts::Object(old), Parts::Object(new), Parts::Object(outline)) => {
                self.objects(&old, new, &outline, path)
            }
            (Parts::Array(old), Parts::Array(new), _) if old.len() != new.len() => {
                let (old, new) = (old.len(), new.len());
                Err(Loss::at(
                    path,
                    format_args!("is stored with {old} elements, and would have {new}"),
                ))
            }
            (Parts::Array(old), Parts::Array(new), Parts::Array(outline))
                if outline.len() == new.len() =>
            {
                (0..old.len()).try_for_each(|at| {
                    let path = format!("{path}[{at}]");
                    self.values(old[at].get(), new[at].get(), outline[at].get(), &path)
                })
            }
            // The message reaches callers, who may have no right to see the values.
            _ => Err(Loss::at(path, "is stored, and this build would write another value there")),
        }
    }

    fn objects<'a>(
        &self,
        old: &Members<'a>,
        mut unmatched: Members<'a>,
        outline: &Members<'a>,
        path: &str,
    ) -> Result<(), Loss> {
        let skipped = Vec::from_iter(outline.keys().filter(|it| !unmatched.contains_key(*it)));
        let is_skipped =
            |key: &Key| skipped.iter().any(|it| self.is_name_of_skipped(&key.0, &it.0));
        for (key, value) in old {
            let path = format!("{path}.{}", key.0);
            let is_new_name = |it: &&Key| !old.contains_key(*it) && self.is_alias(&key.0, &it.0);
            let written_as = match unmatched.contains_key(key) {
                true => Some(key.clone()),
                false => unmatched.keys().find(is_new_name).cloned(),
            };
            match written_as.and_then(|key| unmatched.remove(&key).zip(outline.get(&key))) {
                Some((new, outline)) => {
                    self.values(value.get(), new.get(), outline.get(), &path)?
                }
                None if is_empty(value.get()) && is_skipped(key) => {}
                None => return Err(Loss::at(&path, "is stored, and this build would drop it")),
            }
        }
        match unmatched.keys().next() {
            Some(Key(added)) if outline.contains_key(&Key(HAS_MAP_ENTRIES.into())) => {
                Err(Loss::at(
                    &format!("{path}.{added}"),
                    "is not stored, and the flattened map beside it may hold it under an earlier name",
                ))
            }
            _ => Ok(()),
        }
    }

    /// The decoder must have taken `old` for a field, or what is skipped may be a default that is not
    /// empty. A skipped field's own name is in neither text, so the type is asked for it.
    fn is_name_of_skipped(&self, old: &str, field: &str) -> bool {
        let Some(meaning) = self.old_names.meaning_of(old) else { return false };
        let (mut skipped, ask) =
            (self.skipped.borrow_mut(), || (self.fields_named)(self.stored, field));
        old == field || skipped.entry(field.into()).or_insert_with(ask).contains(&meaning)
    }

    fn is_alias(&self, old: &str, new: &str) -> bool {
        self.old_names.meaning_of(old).is_some_and(|it| Some(it) == self.new_names.meaning_of(new))
    }
}

fn is_empty(text: &str) -> bool {
    matches!(text, "null" | "false" | r#""""# | "[]" | "{}") || is_same_number(text, "0")
}
