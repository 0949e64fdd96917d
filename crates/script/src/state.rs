//! A script's entity type, as the runtime knows it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use twinrun_handler::runtime::{JsonText, Runtime, StateSlot, StateType, Upgrades};
use twinrun_handler::{Error, Index, Result};
use twinrun_proto::json::{self, BadJson};

use crate::engine::{Session, Value};
use crate::form::{Whole, rewrite};
use crate::manifest::Entity;
use crate::program::Program;

#[derive(Clone)]
pub struct ScriptState {
    pub program: Arc<Program>,
    pub index: usize,
}

thread_local! {
    /// The session whose handler is taking its own state. That is read in this session, which saves a
    /// rewind and a second reading. Any other is read in a new one, as not every copy has to read it.
    static TAKER: Cell<Option<Session>> = const { Cell::new(None) };
}

impl ScriptState {
    pub fn entity(&self) -> &Entity {
        &self.program.manifest.entities[self.index]
    }

    /// Waits for the entity's turn.
    pub async fn take<'s>(
        &self,
        runtime: &Runtime,
        slot: &StateSlot<JsonText>,
        session: &'s Session,
    ) -> Result<Value<'s>, String> {
        struct Reset;
        impl Drop for Reset {
            fn drop(&mut self) {
                TAKER.set(None);
            }
        }
        let mut taking = pin!(runtime.state(self, slot));
        let state = poll_fn(|task| {
            TAKER.set(Some(session.clone()));
            let _even_after_a_halt = Reset;
            taking.as_mut().poll(task)
        });
        let state = state.await;
        session.take_aside().map_or_else(|| self.value_of(session, &state), Ok)
    }

    /// For a state that has been read once.
    pub fn value_of<'s>(
        &self,
        session: &'s Session,
        state: &JsonText,
    ) -> Result<Value<'s>, String> {
        self.entity().state.read(session, state.as_str().as_bytes()).map_err(|it| it.to_string())
    }

    fn read_in<'s>(&self, session: &'s Session, schema: u32, stored: &[u8]) -> Result<Whole<'s>> {
        let Entity { state, migrate, .. } = self.entity();
        let read = match migrate.filter(|_| schema != self.schema()) {
            None => state.read_stored(session, stored),
            Some(migrate) => {
                let migrated = rewrite(session, migrate, str::from_utf8(stored)?, Some(schema))?;
                state.read_whole(session, migrated.as_bytes())
            }
        };
        read.map_err(Error::retry)
    }
}

impl StateType for ScriptState {
    type Value = JsonText;
    type FieldName = String;

    fn name(&self) -> &str {
        &self.entity().name
    }

    fn schema(&self) -> u32 {
        self.entity().schema
    }

    fn is_shared(&self) -> bool {
        self.entity().shared
    }

    fn carried(&self) -> &[String] {
        &self.entity().carried
    }

    fn indexes(&self) -> impl Iterator<Item = Index<'_, String>> {
        self.entity().indexes.iter().map(|(name, fields)| Index { name, fields })
    }

    fn fields(&self) -> Option<&[String]> {
        self.entity().fields.as_deref()
    }

    fn default(&self) -> JsonText {
        self.program.defaults[self.index].clone()
    }

    fn outline(&self) -> Result<String, BadJson> {
        json::outline(&BTreeMap::from_iter(self.fields().into_iter().flatten().map(|it| (it, ()))))
    }

    fn read(&self, schema: u32, stored: &[u8], _: &Upgrades) -> Result<JsonText> {
        let session = TAKER.take().unwrap_or_else(|| self.program.session());
        let read = self.read_in(&session, schema, stored);
        let read = read.map_err(|it| Error::retry(self.program.traces.locate(it.message())))?;
        session.set_aside(read.value);
        Ok(read.into_json())
    }
}
