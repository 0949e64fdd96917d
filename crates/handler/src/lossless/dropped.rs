//! Decides whether stored text that encodes differently after decoding has lost any data.
//!
//! A difference is often harmless: a new field has its default, an alias has become the field's
//! name, or an empty field is now left out. So each stored value that is not found again is put to
//! a test. It is altered, and the text is decoded and encoded once more. If the result is the same
//! as before, the value has no influence on what would be stored, and would be lost.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::value::RawValue;

use super::Loss;

/// The tests of one state may decode this much in all, which takes about half a second.
const TEST_BYTES: usize = 64 << 20;
/// An object with more members is taken for a map, whose values all have one type.
const STRUCT_FIELDS: usize = 64;

/// JSON text taken apart by one level. Numbers keep their digits.
enum Parts<'a> {
    Object(BTreeMap<String, &'a str>),
    Array(Vec<&'a str>),
    Scalar,
}

impl<'a> Parts<'a> {
    fn of(text: &'a str) -> Result<Self, Loss> {
        Ok(match text.as_bytes().first() {
            Some(b'{') => {
                let members: BTreeMap<String, &RawValue> = serde_json::from_str(text)?;
                Self::Object(members.into_iter().map(|(key, value)| (key, value.get())).collect())
            }
            Some(b'[') => {
                let elements: Vec<&RawValue> = serde_json::from_str(text)?;
                Self::Array(elements.into_iter().map(RawValue::get).collect())
            }
            _ => Self::Scalar,
        })
    }
}

#[derive(Default)]
struct Place {
    path: String,
    /// The path without indexes and map keys. One test stands for all places with one pattern.
    pattern: String,
}

impl Place {
    fn element(&self, index: usize) -> Self {
        Self { path: format!("{}[{index}]", self.path), pattern: format!("{}[]", self.pattern) }
    }

    /// `shape` tells apart the variants of an enum that has no external tag.
    fn member(&self, key: &str, members: usize, shape: &str) -> Self {
        let step = if members > STRUCT_FIELDS { "*" } else { key };
        Self {
            path: format!("{}.{key}", self.path),
            pattern: format!("{}{shape}.{step}", self.pattern),
        }
    }
}

struct Comparison<'a> {
    stored: &'a str,
    rewrites_the_same: &'a dyn Fn(&[u8]) -> bool,
    /// The patterns that have passed their test, each with the text if that matters.
    passed: BTreeSet<(String, &'a str)>,
}

/// `rewrites_the_same` says whether some other text also decodes and encodes as `rewritten`.
#[cold]
pub(super) fn check(
    stored: &[u8],
    rewritten: &[u8],
    rewrites_the_same: &dyn Fn(&[u8]) -> bool,
) -> Result<(), Loss> {
    let [stored, rewritten] = [stored, rewritten].map(serde_json::from_slice::<&RawValue>);
    let (stored, rewritten) = (stored?.get(), rewritten?.get());
    let mut comparison = Comparison { stored, rewrites_the_same, passed: BTreeSet::new() };
    comparison.compare(stored, Some(rewritten), &Place::default())
}

impl<'a> Comparison<'a> {
    fn compare(&mut self, old: &'a str, new: Option<&str>, place: &Place) -> Result<(), Loss> {
        if new == Some(old) {
            return Ok(());
        }
        match (Parts::of(old)?, new.map(Parts::of).transpose()?) {
            (Parts::Object(old), Some(Parts::Object(new))) => self.objects(&old, &new, place),
            (Parts::Object(old), _) if !old.is_empty() => {
                self.objects(&old, &BTreeMap::new(), place)
            }
            (Parts::Array(old), Some(Parts::Array(new))) => self.arrays(&old, &new, place),
            (Parts::Array(old), _) if !old.is_empty() => (old.iter().enumerate())
                .try_for_each(|(index, old)| self.compare(old, None, &place.element(index))),
            _ => match new.filter(|new| is_number(old) && is_number(new)) {
                Some(new) if is_same_number(old, new) => Ok(()),
                Some(new) => {
                    Err(Loss::at(&place.path, format_args!("would change from {old} to {new}")))
                }
                None => self.test(old, new, place),
            },
        }
    }

    fn objects(
        &mut self,
        old: &BTreeMap<String, &'a str>,
        new: &BTreeMap<String, &str>,
        place: &Place,
    ) -> Result<(), Loss> {
        let added = new.iter().filter(|(key, _)| !old.contains_key(*key));
        let added: BTreeSet<&str> = added.map(|(_, value)| *value).collect();
        let shape =
            if new.len() > STRUCT_FIELDS { String::new() } else { format!("{:?}", new.keys()) };
        for (key, value) in old {
            let place = place.member(key, old.len(), &shape);
            match new.get(key) {
                // It may have moved to another name whole, and then one test covers all its parts.
                None if added.contains(value) && new.len() >= old.len() => {
                    self.test(value, None, &place)?
                }
                found => self.compare(value, found.copied(), &place)?,
            }
        }
        Ok(())
    }

    /// A set may come back in another order, so equal elements are paired first.
    fn arrays(&mut self, old: &[&'a str], new: &[&str], place: &Place) -> Result<(), Loss> {
        if new.len() < old.len() {
            let lost = format_args!("would shrink from {} to {} elements", old.len(), new.len());
            return Err(Loss::at(&place.path, lost));
        }
        let mut unpaired = without(new, old).into_iter();
        without(old, new).into_iter().try_for_each(|(index, old)| {
            self.compare(old, unpaired.next().map(|(_, new)| new), &place.element(index))
        })
    }

    fn test(&mut self, old: &'a str, new: Option<&str>, place: &Place) -> Result<(), Loss> {
        // One variant's name may be an alias, while another's falls to `#[serde(other)]`.
        if !self.passed.insert((place.pattern.clone(), new.map_or("", |_| old))) {
            return Ok(());
        }
        if self.passed.len() * self.stored.len() > TEST_BYTES {
            return Err(Loss::at(&place.path, "is one of too many changes to check"));
        }
        let other = match old {
            "true" => "false".into(),
            "false" => "true".into(),
            "7" => "8".into(),
            _ => old.strip_suffix('"').map_or("7".into(), |text| format!("{text}7\"")),
        };
        let start = old.as_ptr().addr() - self.stored.as_ptr().addr();
        let altered = [&self.stored[..start], &other, &self.stored[start + old.len()..]].concat();
        if (self.rewrites_the_same)(altered.as_bytes()) {
            return Err(Loss::at(&place.path, "is stored, and this build would drop it"));
        }
        Ok(())
    }
}

/// The elements of `these`, with their indexes, that are left when each of `those` cancels one.
fn without<'a>(these: &[&'a str], those: &[&str]) -> Vec<(usize, &'a str)> {
    let mut counts = BTreeMap::<&str, usize>::new();
    those.iter().for_each(|text| *counts.entry(text).or_default() += 1);
    let mut cancel = |text: &str| counts.get_mut(text).filter(|n| **n > 0).map(|n| *n -= 1);
    these.iter().copied().enumerate().filter(|(_, text)| cancel(text).is_none()).collect()
}

fn is_number(text: &str) -> bool {
    text.starts_with(|first: char| first == '-' || first.is_ascii_digit())
}

fn is_integer(text: &str) -> bool {
    is_number(text) && !text.contains(['.', 'e', 'E'])
}

/// Whether two spellings, such as `5` and `5.0`, are exactly one number.
fn is_same_number(a: &str, b: &str) -> bool {
    let exact = |text: &str| {
        let float = text.parse::<f64>().ok();
        float.filter(|float| !is_integer(text) || format!("{float:.0}") == text)
    };
    exact(a).is_some() && exact(a) == exact(b)
}

/// The first integer in this text that a `serde_json::Value` would round to a float.
pub(crate) fn wide_integer(text: &str, path: &str) -> Option<Loss> {
    match Parts::of(text).ok()? {
        Parts::Object(members) => {
            members.iter().find_map(|(key, value)| wide_integer(value, &format!("{path}.{key}")))
        }
        Parts::Array(elements) => (elements.iter().enumerate())
            .find_map(|(index, element)| wide_integer(element, &format!("{path}[{index}]"))),
        Parts::Scalar => {
            let fits = text.parse::<u64>().is_ok() || text.parse::<i64>().is_ok();
            (is_integer(text) && !fits).then(|| Loss::at(path, "has more than 64 bits"))
        }
    }
}
