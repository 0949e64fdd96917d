//! Checks a type's indexes, and adds their entries to its commits.

use std::collections::BTreeSet;

use twinrun_proto::index::REWRITE;
use twinrun_proto::limits::{IDENTIFIER_BYTES, INDEX_FIELDS, INDEXES};
use twinrun_proto::names::check_identifier;
use twinrun_proto::outcome::Ending;

use super::index_entries::derive;
use super::state::StateSlot;
use super::{Invoker, NamedHandler, Runtime, StateType};
use crate::error::fail;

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

impl Runtime {
    #[inline(never)]
    pub(super) fn derive_entries(&self, of: &impl StateType, text: &[u8]) {
        let derived = derive(of.indexes(), text, &mut self.0.writes.borrow_mut().index_entries);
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
