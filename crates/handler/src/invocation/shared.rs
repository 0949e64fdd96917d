//! What an invocation reads of shared data, and the limits on what it writes there.

use std::any::Any;
use std::cell::{Ref, RefCell};
use std::rc::Rc;

use foldhash::HashMap;
use twinrun_proto::fault::FaultKind;
use twinrun_proto::limits::{SHARED_BYTES, SHARED_STATE_BYTES};
use twinrun_proto::outcome::Ending;
use twinrun_proto::request::Record;
use twinrun_proto::shared::{self, Reads, SharedTable};
use twinrun_proto::tape::Event;
use twinrun_proto::{Entity, Seal};

use super::{Call, Invocation, text};
use crate::error::fail;

/// One thread's view of the shared data.
#[derive(Default)]
pub(crate) struct SharedData {
    /// That of the run which is being played.
    table: RefCell<SharedTable>,
    /// The last state that was read of each entity. To parse a table of rates would cost far more than
    /// the payment that reads it.
    decoded: RefCell<HashMap<Entity, Decoded>>,
    /// What a replay has read, in its callees too.
    replayed: RefCell<Reads>,
}

struct Decoded {
    /// Of its record.
    seal: Seal,
    state: Rc<dyn Any>,
}

/// What one invocation has had to do with shared data.
#[derive(Default)]
pub(super) struct Use {
    /// The entities that it has read from its run's table, and not from its tape.
    read: Vec<Entity>,
    /// An atomic call has met a later state than that table has. Its run must end, or its entities'
    /// next handlers would see the earlier one.
    pub is_outdated: bool,
}

impl Use {
    #[inline]
    pub fn clear(&mut self) {
        self.read.clear();
        self.is_outdated = false;
    }
}

impl SharedData {
    /// Call this before playing a run.
    #[inline]
    pub fn show(&self, table: &SharedTable) {
        if self.table.borrow().digest() != table.digest() {
            self.change_table(table);
        }
    }

    pub(super) fn table(&self) -> Ref<'_, SharedTable> {
        self.table.borrow()
    }

    pub fn take_replayed(&self) -> Option<Event> {
        let reads = self.replayed.take();
        (!reads.is_empty()).then(|| shared::to_event(&reads))
    }

    #[cold]
    fn change_table(&self, table: &SharedTable) {
        if self.table.replace(table.clone()).erased() != table.erased() {
            // Their destructors are the user's code.
            let decoded = std::panic::AssertUnwindSafe(self.decoded.take());
            drop(std::panic::catch_unwind(|| drop(decoded)));
        }
    }
}

impl Invocation {
    /// `None` if the entity has no state.
    pub fn read_shared<T: 'static>(
        &self,
        entity: Entity,
        parse: impl FnOnce(&Record) -> T,
    ) -> Option<Rc<T>> {
        if entity == *self.entity() {
            self.halt(fail(format_args!("{entity} must read its own state with cx.state()")));
        }
        let (table, taped) = (self.host.shared.table.borrow(), self.taped_record(&entity));
        let record = match &taped {
            Some(record) => record.as_ref(),
            None if self.is_copied(&table, entity.kind()) => table.record(entity.as_str()),
            None => self.halt(fail(format_args!(
                "the type {} cannot be shared, as it had a state of over {SHARED_STATE_BYTES} bytes \
                 or passed the limit of {SHARED_BYTES} on all shared data when it was declared so",
                entity.kind()
            ))),
        };
        let detail = Seal::of_bytes(entity.as_str().as_bytes()).then(Record::seal_of(record));
        let value = || record.map_or("none".into(), |it| text(&it.value));
        self.call(Call::Shared, detail, || format!("{entity} {}", value()));
        if taped.is_none() && self.calls.is_transcribed() {
            self.host.shared.replayed.borrow_mut().push((entity.clone(), record.cloned()));
        }
        let state = record.map(|it| self.decode_shared(&entity, it, parse));
        if taped.is_none() {
            self.writes.borrow_mut().shared.read.push(entity);
        }
        state
    }

    /// Whether the entity's writes are copied. That is for the cluster to say, and not for this build.
    #[inline]
    pub fn writes_shared(&self) -> bool {
        let table = self.host.shared.table.borrow();
        !table.types().is_empty() && table.copies(self.entity().as_str())
    }

    /// Ends the invocation until its type is shared, or is found to be too large for that.
    pub fn await_sharing(&self) {
        self.is_copied(&self.host.shared.table.borrow(), self.entity().kind());
    }

    /// Call this before an entity that [`Self::writes_shared`] commits this state.
    #[cold]
    pub fn check_shared_write(&self, state: &[u8]) {
        let table = self.host.shared.table.borrow();
        let growth = table.growth_by_state(self.entity().as_str(), state);
        if let Some(passed) = table.limit_passed_by(growth) {
            self.await_sharing();
            self.halt(fail(passed));
        }
        self.note_shared_commit(Some(state));
    }

    /// An entity of a shared type commits this state, or its deletion.
    pub fn note_shared_commit(&self, state: Option<&[u8]>) {
        let table = self.host.shared.table.borrow();
        let copied = table.record(self.entity().as_str()).map(|it| &*it.value);
        self.writes.borrow_mut().shared.is_outdated |= self.tree.get().is_some() && copied != state;
    }

    pub(super) fn has_new_shared_reads(&self) -> bool {
        !self.writes.borrow().shared.read.is_empty()
    }

    /// What its tape needs, so that it reads the same when it is resumed on a later table.
    pub(super) fn new_shared_reads(&self) -> Option<Event> {
        let (table, mut entities) =
            (self.host.shared.table.borrow(), self.writes.borrow().shared.read.clone());
        entities.sort_unstable();
        entities.dedup();
        let read = |entity: Entity| (entity.clone(), table.record(entity.as_str()).cloned());
        let reads = Reads::from_iter(entities.into_iter().map(read));
        (!reads.is_empty()).then(|| shared::to_event(&reads))
    }

    /// Ends the invocation if the table cannot tell yet.
    #[inline]
    fn is_copied(&self, table: &SharedTable, kind: &str) -> bool {
        match table.type_named(kind).filter(|it| it.is_settled()) {
            Some(settled) => !settled.is_too_large,
            None => self.halt(Ending::AwaitsShared { kind: kind.into() }),
        }
    }

    /// `None` unless it read the entity before an inline effect.
    #[inline]
    fn taped_record(&self, entity: &Entity) -> Option<Option<Record>> {
        let events = self.step.resumed.then_some(&self.step.tape.events)?;
        let mut reads = events.iter().flat_map(shared::reads_in);
        reads.find(|(it, _)| it == entity).map(|(_, record)| record)
    }

    fn decode_shared<T: 'static>(
        &self,
        entity: &Entity,
        record: &Record,
        parse: impl FnOnce(&Record) -> T,
    ) -> Rc<T> {
        if let Some(damage) = self.chance(FaultKind::FlipShared) {
            // As if the bits had flipped in the decoded state, which no seal covers.
            let damaged = Record { value: damage.json(&record.value), ..record.clone() };
            return Rc::new(parse(&damaged));
        }
        let decoded = &self.host.shared.decoded;
        if let Some(Decoded { seal, state }) = decoded.borrow().get(entity)
            && *seal == record.seal
            && let Ok(state) = state.clone().downcast()
        {
            return state;
        }
        if !record.is_intact(entity) {
            self.halt(Ending::BadInput { what: "shared state".into() });
        }
        let state = Rc::new(parse(record));
        // Its destructor is the user's code, so nothing stays borrowed for that.
        let latest = Decoded { seal: record.seal, state: state.clone() };
        let earlier = decoded.borrow_mut().insert(entity.clone(), latest);
        drop(earlier);
        state
    }
}
