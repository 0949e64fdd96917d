//! Derives an entity's index entries from the text of its state.
//!
//! No user's code takes part, so two builds that name the same fields derive the same entries.

use std::collections::BTreeSet;

use twinrun_proto::index::entries::put_derived;
use twinrun_proto::index::{REWRITE, values};
use twinrun_proto::limits::{
    IDENTIFIER_BYTES, INDEX_ENTRIES, INDEX_ENTRY_BYTES, INDEX_FIELDS, INDEXES,
};
use twinrun_proto::names::check_identifier;
use twinrun_proto::outcome::Ending;

use super::state::StateSlot;
use super::{Invoker, NamedHandler, Runtime, StateType};
use crate::error::fail;
use crate::lossless::Loss;
use crate::lossless::parts::{Key, Parts};

/// Fails unless a type's indexes are within the limits, and begin with fields that it has.
pub(crate) fn check_definitions(of: &impl StateType) -> Result<(), String> {
    let mut names = BTreeSet::new();
    for index in of.indexes() {
        let name = index.name;
        check_identifier("name of an index", name).map_err(|it| it.to_string())?;
        if !names.insert(name) {
            return Err(format!("two indexes are called {name}"));
        } else if names.len() > INDEXES {
            return Err(format!("a type may have {INDEXES} indexes"));
        } else if !(1..=INDEX_FIELDS).contains(&index.fields.len()) {
            return Err(format!("the index {name} must have 1 to {INDEX_FIELDS} fields"));
        }
        for field in index.fields.iter().map(AsRef::as_ref) {
            let is_first = |it: &_| field.split('.').next() == Some(AsRef::as_ref(it));
            if field.len() > IDENTIFIER_BYTES || field.split('.').any(str::is_empty) {
                return Err(format!(
                    "each field of the index {name} must be a path of 1 to {IDENTIFIER_BYTES} bytes, such as `card.last4`"
                ));
            } else if of.fields().is_some_and(|known| !known.iter().any(is_first)) {
                return Err(format!("the index {name} has `{field}`, which is no stored field"));
            }
        }
    }
    Ok(())
}

/// Appends the entries of a state with this stored text.
pub(crate) fn derive(of: &impl StateType, text: &[u8], out: &mut Vec<u8>) -> Result<(), Loss> {
    if of.indexes().next().is_none() {
        return Ok(());
    }
    let state = Parts::of(str::from_utf8(text).map_err(Loss::new)?)?;
    let mut room = INDEX_ENTRIES;
    for index in of.indexes() {
        let of_index = |why| Loss::new(format_args!("in the index {}, {why}", index.name));
        let entries = entries_of(&state, index.fields, room).map_err(of_index)?;
        room -= entries.len();
        put_derived(&index, &entries, out);
    }
    Ok(())
}

/// Every combination of the fields' values, in order.
fn entries_of(
    state: &Parts,
    fields: &[impl AsRef<str>],
    room: usize,
) -> Result<Vec<Vec<u8>>, Loss> {
    let mut columns = Vec::with_capacity(fields.len());
    for path in fields.iter().map(AsRef::as_ref) {
        let mut column = Column { path, values: Vec::new() };
        column.add_within(state, path)?;
        column.values.sort_unstable();
        column.values.dedup();
        columns.push(column.values);
    }
    if columns.iter().map(Vec::len).fold(1, usize::saturating_mul) > room {
        return Err(Loss::new(format_args!(
            "the entity passes the limit of {INDEX_ENTRIES} entries"
        )));
    } else if columns.iter().any(Vec::is_empty) {
        return Ok(Vec::new());
    }
    let entries = columns.into_iter().reduce(|starts, column| {
        let with_each = |start| column.iter().map(move |value| [start, &value[..]].concat());
        starts.iter().map(Vec::as_slice).flat_map(with_each).collect()
    });
    let entries = entries.unwrap_or_default();
    match entries.iter().map(Vec::len).find(|bytes| *bytes > INDEX_ENTRY_BYTES) {
        None => Ok(entries),
        Some(bytes) => Err(Loss::new(format_args!(
            "an entry has {bytes} bytes, which is over the limit of {INDEX_ENTRY_BYTES}"
        ))),
    }
}

/// The encoded values that one field has.
struct Column<'a> {
    path: &'a str,
    values: Vec<Vec<u8>>,
}

impl Column<'_> {
    /// `rest` is what is left of the path.
    fn add_within(&mut self, parts: &Parts, rest: &str) -> Result<(), Loss> {
        match parts {
            Parts::Array(items) => items.iter().try_for_each(|it| self.add(it.get(), rest)),
            Parts::Object(members) if !rest.is_empty() => {
                let (name, rest) = rest.split_once('.').unwrap_or((rest, ""));
                members.get(&Key(name.into())).map_or(Ok(()), |it| self.add(it.get(), rest))
            }
            // That is how an enum's variant with data is stored.
            Parts::Object(members) if members.len() == 1 => {
                let value = self.values.push_mut(Vec::new());
                members.keys().for_each(|Key(variant)| values::put_text(variant, value));
                Ok(())
            }
            Parts::Object(_) => Err(self.unfit()),
            Parts::Scalar => Ok(()),
        }
    }

    fn add(&mut self, json: &str, rest: &str) -> Result<(), Loss> {
        match Parts::of(json)? {
            Parts::Scalar if rest.is_empty() && json != "null" => {
                values::put(json, self.values.push_mut(Vec::new())).ok_or_else(|| self.unfit())
            }
            parts => self.add_within(&parts, rest),
        }
    }

    fn unfit(&self) -> Loss {
        Loss::new(format_args!(
            "`{}` is no text, number, boolean or variant, and no list of those",
            self.path
        ))
    }
}

impl Runtime {
    #[inline(never)]
    pub(super) fn derive_entries(&self, of: &impl StateType, text: &[u8]) {
        let derived = derive(of, text, &mut self.0.writes.borrow_mut().index_entries);
        derived.unwrap_or_else(|why| self.0.halt(fail(why)));
    }
}

/// The handler [`REWRITE`] of a type.
pub(crate) fn rewriting<T: StateType>(of: T) -> NamedHandler {
    NamedHandler::new(REWRITE, Invoker::Rewrite, move |runtime| {
        let of = of.clone();
        async move {
            let slot = StateSlot::default();
            drop(runtime.state(&of, &slot).await);
            if runtime.0.record.is_none() {
                let reason = format!("{} has no state", runtime.0.entity());
                return Err(Ending::Decline { reason }.into());
            }
            runtime.conclude(&of, &slot, Ok(()))
        }
    })
}
