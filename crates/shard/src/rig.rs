//! A replica in memory, for tests that apply items and look at what comes of them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::disk::{
    Damaged, Key, LogId, RangeRows, Row, RowFn, Scan, Store, StoreFork, Table, Walk, rows_in_ranges,
};
use twinrun_proto::effect::Effect;
use twinrun_proto::fault::Faults;
use twinrun_proto::listing::name_row;
use twinrun_proto::outcome::{AttemptId, Commit, Crew, Ending, Execution, Member, Outcome};
use twinrun_proto::proof::{Agreement, Place, Proof};
use twinrun_proto::request::{Origin, Record, Request, Subject};
use twinrun_proto::version::Version;
use twinrun_proto::view::Shape;
use twinrun_proto::{BuildId, Entity, MachineId, NodeId, Seal, ShardId, Timestamp, codec};

use crate::entry::{Attestors, Candidate, Entry, Item, Turn};
use crate::{Applied, Head, ShardState, Sum};

pub const SHARD: ShardId = ShardId(0);
/// One shard, so that it holds every entity.
pub const SHAPE: Shape = Shape { copies: 3, shards: 1 };

pub struct Rig {
    pub state: ShardState,
    pub store: MemoryStore,
    /// The time of the next entry, and of the records in it.
    pub now: Timestamp,
    pub version: Version,
    pub term: u64,
    shard: ShardId,
}

impl Rig {
    pub fn new() -> Self {
        Self::of(SHARD, SHAPE)
    }

    pub fn of(shard: ShardId, shape: Shape) -> Self {
        Self::holding(shard, shape, Head::default(), &[])
    }

    pub fn holding(shard: ShardId, shape: Shape, head: Head, rows: &[Row]) -> Self {
        let mut store = MemoryStore::default();
        rows.iter().for_each(|row| store.put(row.table, &row.key, Some(&row.value)));
        let state = ShardState::new(shard, shape, Box::new(store.clone()), head, Faults::new(0));
        Self {
            state,
            store,
            now: Timestamp(1_000_000),
            version: Version::default(),
            term: 1,
            shard,
        }
    }

    /// Applies one entry, and leaves it in the overlay.
    pub fn propose(&mut self, items: Vec<Item>) -> &Applied {
        let (term, index) = (self.term, self.state.applied() + 1);
        let mut data = Vec::new();
        Entry { version: self.version, at: self.now, items }.encode_into(&mut data);
        self.state.apply((LogId { term, index }, Seal::of_bytes(&data)), &data, true).unwrap()
    }

    /// Applies one entry and stores it. The stored rows must then add up as a scrub expects.
    pub fn apply(&mut self, items: Vec<Item>) -> Applied {
        let (index, digest) = {
            let applied = self.propose(items);
            (applied.index, applied.digest())
        };
        let place = Place { shard: self.shard, term: self.term, index };
        let agreement = Agreement { digest, proof: Proof::of(place, [1, 2].map(NodeId), digest) };
        let applied = self.state.agree(agreement).unwrap().expect("the proof is sound");
        let mut sum = Sum::default();
        sum.add_rows(
            &self.state.tables.unchecked_scan().next(usize::MAX).unwrap().unwrap_or_default(),
        );
        assert_eq!(sum, self.state.head().sum);
        applied
    }

    pub fn record(&mut self, entity: &Entity) -> Option<Record> {
        self.state.tables.record(entity).unwrap()
    }

    /// A commit of the entity's next version, which does nothing else.
    pub fn commit(&mut self, entity: &Entity) -> Commit {
        let version = self.record(entity).map_or(1, |record| record.version + 1);
        commit(entity, version, self.now)
    }

    /// A turn on the entity's present state that every copy attests.
    pub fn turn(&mut self, subject: &Subject, ending: Ending) -> Item {
        let input = Record::seal_of(self.record(&subject.entity).as_ref());
        Item::Turns { attestors: attestors(), turns: vec![turn(subject, input, ending)] }
    }
}

/// Polls background work until it has ended.
pub fn finish<T>(mut poll: impl FnMut() -> Result<Option<T>, Damaged>) -> Result<T, Damaged> {
    std::iter::repeat_with(|| poll().transpose()).flatten().next().unwrap()
}

pub fn account(name: &str) -> Entity {
    Entity::new("account", name).unwrap()
}

/// A client's call.
pub fn request(entity: &Entity, key: &str) -> Request {
    Request::new(entity.clone(), Origin::Client { key: key.into() }, "deposit".into(), "1".into())
}

pub fn candidate(subject: &Subject) -> Candidate {
    Candidate { subject: subject.clone(), retried: false }
}

pub fn commit(entity: &Entity, version: u64, at: Timestamp) -> Commit {
    Commit {
        record: Record::new(entity, version, 1, at, version.to_string().into()),
        handler: "deposit".into(),
        events: Bytes::new(),
        result: "null".into(),
        sends: Vec::new(),
        effects: Vec::new(),
        findings: Default::default(),
    }
}

pub const TIMEOUT: Duration = Duration::from_secs(30);

pub fn payout() -> Effect {
    Effect {
        ordinal: 0,
        service: "bank".into(),
        request: "pay".into(),
        timeout: TIMEOUT,
        on_outcome: "told".into(),
        on_orphan: Some("repair".into()),
        memo: "{}".into(),
        trace: None,
    }
}

pub fn crew(machines: &[u32]) -> Crew {
    let member =
        |(n, machine): (u32, &u32)| Member { node: NodeId(n), machine: MachineId(*machine) };
    (100..).zip(machines).map(member).collect()
}

pub fn attestors() -> Attestors {
    let attempt = AttemptId { shard: SHARD, term: 1, number: 1 };
    Attestors { attempt, build: BuildId(1), crew: crew(&[1, 2, 3]) }
}

pub fn turn(subject: &Subject, input: Seal, ending: Ending) -> Turn {
    turn_by(&attestors(), subject, input, ending)
}

pub fn turn_by(by: &Attestors, subject: &Subject, input: Seal, ending: Ending) -> Turn {
    let outcome = codec::encode(&Outcome::new(ending, Seal(0)));
    let execution = Execution::new(by.attempt, by.build, subject, input, &outcome);
    let attestations = execution.attested_by(&by.crew);
    Turn { candidate: candidate(subject), outcome, attestations, request: None }
}

/// Its clones share their rows.
#[derive(Clone, Default)]
pub struct MemoryStore(Arc<Mutex<BTreeMap<(Table, Bytes), Bytes>>>);

impl MemoryStore {
    pub fn rows(&self) -> Vec<Row> {
        let row = |((table, key), value)| Row { table, key, value };
        self.0.lock().unwrap().clone().into_iter().map(row).collect()
    }
}

impl Store for MemoryStore {
    fn read(
        &mut self,
        table: Table,
        Key { bytes: key, .. }: Key,
    ) -> Result<Option<Cow<'_, [u8]>>, Damaged> {
        let key = (table, Bytes::copy_from_slice(key));
        Ok(self.0.lock().unwrap().get(&key).map(|value| value.to_vec().into()))
    }

    fn write(&mut self, table: Table, Key { bytes: key, .. }: Key, value: Option<&[u8]>) {
        let (mut rows, key) = (self.0.lock().unwrap(), (table, Bytes::copy_from_slice(key)));
        match value {
            Some(value) => rows.insert(key, Bytes::copy_from_slice(value)),
            None => rows.remove(&key),
        };
    }

    fn book(&mut self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Row>, Damaged> {
        let is_wanted = |row: &Row| row.table == Table::Metadata && keys.contains(&&row.key[..]);
        Ok(self.rows().into_iter().filter(is_wanted).take(limit).collect())
    }

    fn ranges(
        &mut self,
        table: Table,
        keys: &[Range<Bytes>],
        walk: Walk,
    ) -> Result<RangeRows, Damaged> {
        rows_in_ranges(keys, walk, |keys| {
            let mut rows = self.rows();
            if table == Table::Names {
                let name_of = |Row { table: of, key, value }| {
                    let value = name_row(Some(&value)).filter(|_| of == Table::State)?;
                    Some(Row { table, key, value: Bytes::copy_from_slice(value) })
                };
                rows = rows.into_iter().filter_map(name_of).collect();
            }
            rows.retain(|row| row.table == table && keys.contains(&row.key));
            rows.into_iter().map(Ok)
        })
    }

    fn checkpoint(&mut self, _head: Bytes) {}

    fn is_saving(&self) -> bool {
        false
    }

    fn check(&self) -> Result<(), Damaged> {
        Ok(())
    }

    fn is_congested(&self) -> bool {
        false
    }

    fn scan(&mut self) -> Box<dyn Scan> {
        Box::new(AllAtOnce(Some(self.rows())))
    }

    fn fork(&mut self) -> StoreFork {
        Arc::new(self.rows())
    }

    fn shed(&mut self, is_unwanted: RowFn<bool>) {
        self.0.lock().unwrap().retain(|(table, key), value| !is_unwanted(*table, key, value));
    }
}

struct AllAtOnce(Option<Vec<Row>>);

impl Scan for AllAtOnce {
    fn next(&mut self, _max_bytes: usize) -> Result<Option<Vec<Row>>, Damaged> {
        Ok(self.0.take())
    }
}
