//! The kit's indexes, whose entries it keeps by a shard's rules.

use twinrun_proto::Entity;
use twinrun_proto::index::entries::{Derived, Kept, has_id, kept_after};
use twinrun_proto::index::lookup::{IndexEntry, IndexLookup, IndexPage};
use twinrun_proto::index::{REWRITE, put_place};
use twinrun_proto::request::{Record, RecordRef};

use super::{Rejection, TestKit};
use crate::state::State;

impl TestKit {
    /// Finds entries of an index, as the deployed build defines it. The page ends at the lookup's limit,
    /// and has no next.
    pub fn lookup(&self, lookup: &IndexLookup) -> IndexPage {
        let ask = lookup.to_ask().unwrap_or_else(|why| panic!("{why}"));
        let definition = self.app.index(&ask.kind, &ask.index);
        let definition =
            definition.unwrap_or_else(|| panic!("{} has no index {}", ask.kind, ask.index));
        lookup.check_fields(definition.fields.len()).unwrap_or_else(|why| panic!("{why}"));
        let (id, mut places, mut complete) = (definition.id(&ask.kind), Vec::new(), true);
        for entity in self.live_entities(&ask.kind) {
            let kept = Kept::read(self.kept_entries.get(entity).map_or(&[], Vec::as_slice));
            complete &= has_id(kept.ids, id);
            for (_, values) in kept.entries().filter(|(of, _)| *of == id) {
                put_place(values, entity.as_str(), places.push_mut(Vec::new()));
            }
        }
        places.retain(|place| ask.places.start <= *place && *place < ask.places.end);
        places.sort_by(|a, b| ask.direction.compare(a, b));
        let entries = places.iter().take(ask.limit as usize).filter_map(|it| IndexEntry::at(it));
        IndexPage {
            entries: entries.collect(),
            next: None,
            complete,
            fields: definition.fields.clone(),
        }
    }

    /// Stores every entity of a type again as the deployed build writes it, which fills its indexes.
    pub fn rewrite<S: State>(&mut self) -> Result<(), Rejection> {
        let entities = Vec::from_iter(self.live_entities(S::TYPE).cloned());
        entities.iter().try_for_each(|it| self.invoke(it.as_str(), REWRITE, ()).map(drop))
    }

    fn live_entities(&self, kind: &str) -> impl Iterator<Item = &Entity> {
        let live = self
            .records
            .iter()
            .filter(move |(it, record)| it.kind() == kind && !record.is_deleted());
        live.map(|(entity, _)| entity)
    }

    /// `entries` are those of the commit that has written this record.
    pub(super) fn keep_entries(&mut self, entity: &Entity, record: &Record, entries: &[u8]) {
        let Record { version, schema, at, ref value, seal } = *record;
        let derived = Vec::from_iter(Derived::all(entity.kind(), entries));
        let kept = self.kept_entries.entry(entity.clone()).or_default();
        *kept = kept_after(kept, RecordRef { version, schema, at, value, seal }, &derived);
    }
}
