//! The kit's shared data, which a write reaches at once.

use twinrun_proto::limits::{SHARED_BYTES, SHARED_STATE_BYTES};
use twinrun_proto::request::Record;
use twinrun_proto::shared::{SharedState, SharedType};
use twinrun_proto::{Entity, Name};

use super::TestKit;

impl TestKit {
    pub(super) fn put_record(&mut self, entity: Entity, record: Record) {
        if self.shared.copies(entity.as_str()) {
            if let Some(earlier) = self.shared.state(entity.as_str()).cloned() {
                self.shared.remove(&earlier);
            }
            self.shared.add(copy_of(&entity, &record));
        }
        self.records.insert(entity, record);
    }

    /// As in a cluster, the entities that a type has by now must be within the limits.
    pub(super) fn share_type(&mut self, kind: Name) {
        let records = self.records.iter().filter(|(entity, _)| entity.kind() == kind);
        let states = Vec::from_iter(records.map(|(entity, record)| copy_of(entity, record)));
        let bytes: usize = states.iter().map(SharedState::bytes).sum();
        let mut shared = SharedType::whole(kind);
        shared.is_too_large = bytes > 0 && self.shared.bytes() + bytes > SHARED_BYTES
            || states
                .iter()
                .flat_map(|it| &it.record)
                .any(|it| it.value.len() > SHARED_STATE_BYTES);
        if !shared.is_too_large {
            states.into_iter().for_each(|it| self.shared.add(it));
        }
        self.shared.set_type(shared);
    }
}

fn copy_of(entity: &Entity, record: &Record) -> SharedState {
    let live = Some(record.clone()).filter(|it| !it.is_deleted());
    SharedState { entity: entity.clone(), stamp: record.version, record: live }
}
