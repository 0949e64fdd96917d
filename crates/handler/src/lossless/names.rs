//! Which field or variant each name in a text stands for, as the type's own decoder shows it.
//!
//! A derived `Deserialize` turns each name into a private enum with one variant for each field or
//! variant of the type. Two declared names that give the same value of that enum are aliases.

use std::any::{TypeId, type_name};

use foldhash::HashMap;

use super::variants::variant_number;

/// Strings are known by their addresses, so this is valid only while the decoded text stays in place.
#[derive(Default)]
pub(super) struct Names(HashMap<usize, Meaning>);

/// One field of one struct, or one variant of one enum.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Meaning(TypeId, u64);

impl Meaning {
    /// That of a name which was decoded as `value`.
    pub fn of<T>(value: &T) -> Self {
        Self(typeid::of::<T>(), variant_number(value))
    }
}

impl Names {
    /// Notes that `name` was decoded as `value` by a type that has `declared` these names. Any other
    /// name is ignored by a struct, or taken for `#[serde(other)]` by an enum.
    #[cold]
    pub fn note<T>(&mut self, name: &str, declared: &[&str], value: &T) {
        // A decoder that was written by hand may read every name as a `String`, which has no variants.
        let is_derived = type_name::<T>().ends_with("::__Field");
        if is_derived && declared.contains(&name) {
            self.0.insert(name.as_ptr().addr(), Meaning::of(value));
        }
    }

    /// `name` is a slice of the decoded text, without its quotes.
    pub fn meaning_of(&self, name: &str) -> Option<Meaning> {
        self.0.get(&name.as_ptr().addr()).copied()
    }
}
