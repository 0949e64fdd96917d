//! The kit by names and JSON text, for handlers in any language. Its typed methods rest on these.

use bytes::Bytes;
use serde::Serialize;
use twinrun_proto::json::encode;
use twinrun_proto::request::{Origin, Purpose, Record, Request};
use twinrun_proto::{Entity, Seal};

use super::{Due, Rejection, TestKit};
use crate::runtime::{JsonText, StateType, state_type};

#[doc(hidden)]
impl TestKit {
    pub fn invoke_for_text(
        &mut self,
        entity: &str,
        handler: &str,
        input: impl Serialize,
    ) -> Result<Bytes, Rejection> {
        let origin = Origin::Client { key: format!("test-{}", self.next_serial()).into() };
        self.ask(origin, entity, handler, input)
    }

    pub fn query_for_text(
        &mut self,
        entity: &str,
        name: &str,
        input: impl Serialize,
    ) -> Result<Bytes, Rejection> {
        self.ask(Origin::Query { nonce: Seal(self.serial) }, entity, name, input)
    }

    pub fn list_of(&self, kind: &str, prefix: &str) -> Vec<String> {
        let stored =
            self.records.iter().filter(|(it, record)| it.kind() == kind && !record.is_tombstone());
        stored
            .map(|(it, _)| it.key())
            .filter(|key| key.starts_with(prefix))
            .map(Into::into)
            .collect()
    }

    pub fn record_of(&self, entity: &Entity) -> Option<&Record> {
        self.records.get(entity)
    }

    pub fn state_of<T: StateType>(&self, of: &T, key: &str) -> T::Value {
        let Some(record) = self.record_of(&entity(of, key)).filter(|it| !it.is_tombstone()) else {
            return of.default();
        };
        state_type::decode(of, record.state_schema(), &record.value, self.app.upgrades())
            .expect("the state is readable")
    }

    pub fn events_of(&self, entity: &Entity) -> &[JsonText] {
        self.events.get(entity).map_or(&[], |it| &it.texts)
    }

    pub fn timers_of(&self, entity: &Entity) -> usize {
        let is_its_timer = |due: &&Due| {
            matches!(due, Due::Send(Request { subject, .. })
                if subject.entity == *entity && matches!(subject.purpose(), Some(Purpose::Timer(_))))
        };
        self.agenda.values().filter(is_its_timer).count()
    }

    pub fn store_as(&mut self, of: &impl StateType, key: &str, schema: u32, state: impl Serialize) {
        let entity = entity(of, key);
        let version = self.records.get(&entity).map_or(1, |record| record.version + 1);
        let mut value = encode(&state).expect("the state has a JSON form");
        if let Some(marked) = state_type::with_carried_fields(of, &value, None)
            && schema == of.schema()
        {
            value = marked.expect("the state is an object").into();
        }
        let record = Record::new(&entity, version, schema, self.now(), value);
        self.keep_entries(&entity, &record, &[]);
        self.put_record(entity, record);
    }
}

fn entity(of: &impl StateType, key: &str) -> Entity {
    Entity::new(of.name(), key).expect("the key is valid")
}
