//! Shard 0 splits, shard 1 looks on, and shard 2 is the child. The tests are the network.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinrun_proto::outcome::{Ending, Outgoing};
use twinrun_proto::proof::{Place, Proof, Proven, Statement};
use twinrun_proto::stream::{Batch, Epoch};
use twinrun_proto::view::Shape;
use twinrun_proto::{InvocationId, NodeId};

use super::*;
use crate::AnyStatement;
use crate::entry::Item;
use crate::rig::{Rig, account, request};
use crate::rows::{QueuedKey, TimerKey};
use crate::sends::{Receiving, Sending};

const SHAPE: Shape = Shape { copies: 3, shards: 2 };
const PARENT: ShardId = ShardId(0);
const OTHER: ShardId = ShardId(1);
const CHILD: ShardId = ShardId(2);
const OFFSET: u16 = 1 << 15;

struct Shards {
    rigs: [Rig; 3],
    /// By sender and receiver.
    on_their_way: BTreeMap<(ShardId, ShardId), VecDeque<Proven<Batch>>>,
}

/// An entity that this shard has after the split.
fn entity_of(shard: ShardId) -> Entity {
    let mut map = SlotMap::unsplit(SHAPE.shards);
    map.split(PARENT, OFFSET);
    (0..).map(|n: u32| account(&n.to_string())).find(|it| map.shard_of(it) == shard).unwrap()
}

fn proven<S: Statement>(shard: ShardId, statement: S) -> Proven<S> {
    let place = Place { shard, term: 1, index: 1 };
    Proven { proof: Proof::of(place, [1, 2].map(NodeId), statement.seal()), statement }
}

fn send(to: &Entity, number: u8, delay: Option<Duration>) -> Outgoing {
    let (to, handler, body) = (to.clone(), "credit".into(), vec![number].into());
    Outgoing { to, handler, body, bounce: None, delay }
}

impl Shards {
    fn new() -> Self {
        let rigs = [PARENT, OTHER, CHILD].map(|shard| Rig::of(shard, SHAPE));
        let mut shards = Self { rigs, on_their_way: BTreeMap::new() };
        for shard in [PARENT, OTHER, CHILD] {
            shards.apply(shard, Item::Sending(Sending::Epoch(Epoch(7))));
        }
        shards
    }

    fn rig(&mut self, shard: ShardId) -> &mut Rig {
        &mut self.rigs[usize::from(shard.0)]
    }

    /// Returns whether the item passed its checks. Receipts arrive at once.
    fn apply(&mut self, shard: ShardId, item: Item) -> bool {
        let applied = self.rig(shard).apply(vec![item]);
        let mut receipts = Vec::new();
        for statement in applied.statements {
            match statement {
                AnyStatement::Batch(batch) => {
                    let stream = self.on_their_way.entry((shard, batch.stream.to)).or_default();
                    stream.push_back(proven(shard, batch));
                }
                AnyStatement::Receipt(receipt) => receipts.push(proven(shard, receipt)),
                _ => {}
            }
        }
        for receipt in receipts {
            let sender = receipt.statement.stream.from;
            self.apply(sender, Item::Sending(Sending::Acknowledge { receipt, through: u64::MAX }));
        }
        applied.voided == 0
    }

    fn step(&mut self, step: Step) -> bool {
        self.apply(PARENT, Item::Split(step))
    }

    fn commit(&mut self, shard: ShardId, entity: &Entity, key: &str, sends: Vec<Outgoing>) -> bool {
        let rig = self.rig(shard);
        let mut commit = rig.commit(entity);
        commit.sends = sends;
        let turn = rig.turn(&request(entity, key).subject, Ending::Commit(commit));
        self.apply(shard, turn)
    }

    fn deliver_but(&mut self, held: Option<(ShardId, ShardId)>) {
        loop {
            let mut streams = self.on_their_way.iter_mut().filter(|(it, _)| Some(**it) != held);
            let Some(batch) = streams.find_map(|(_, batches)| batches.pop_front()) else { return };
            let to = batch.statement.stream.to;
            assert!(self.apply(to, Item::Receiving(Receiving::Accept(batch))));
        }
    }

    fn begin(&mut self) {
        let split = Split { parent: PARENT, child: CHILD, offset: OFFSET };
        assert!(self.step(Step::Begin(Sealed::new(split))));
    }

    /// Lists the parent's rows but for those that `omit` picks. Returns whether that was accepted.
    fn list(&mut self, omit: impl Fn(&Row) -> bool) -> bool {
        let (rows, sum) = (self.rig(PARENT).store.rows(), self.rig(PARENT).state.head().sum);
        let listed = rows.into_iter().filter(|row| !omit(row)).map(Listed::from).collect();
        self.step(Step::StartList) && self.step(Step::List(listed)) && self.step(Step::EndList(sum))
    }

    fn finish(&mut self) {
        self.deliver_but(None);
        assert!(self.step(Step::Release));
        self.deliver_but(None);
    }

    fn owns(&mut self, shard: ShardId, entity: &Entity) -> bool {
        self.rig(shard).state.tables.layout().unwrap().owns(entity)
    }

    fn queued(&mut self, shard: ShardId) -> Vec<u8> {
        self.rig(shard).state.tables.all::<QueuedKey>().unwrap().map(|it| it.send.body[0]).collect()
    }

    fn timers(&mut self, shard: ShardId) -> usize {
        self.rig(shard).state.tables.all::<TimerKey>().unwrap().count()
    }

    fn has_id(&mut self, shard: ShardId, entity: &Entity, key: &str) -> bool {
        self.rig(shard).state.tables.get(&InvocationId::of(entity, key)).unwrap().is_some()
    }
}

#[test]
fn each_row_ends_with_one_owner_whenever_it_was_written() {
    let (mut shards, stays, moves) = (Shards::new(), entity_of(PARENT), entity_of(CHILD));
    let write = |shards: &mut Shards, key| {
        for entity in [&stays, &moves] {
            let timer = send(entity, 0, Some(Duration::from_secs(1)));
            assert!(shards.commit(PARENT, entity, key, vec![timer]));
        }
    };
    write(&mut shards, "before");
    shards.begin();
    assert!(shards.list(|_| false));
    write(&mut shards, "meanwhile");
    shards.deliver_but(None);
    assert_eq!([shards.timers(PARENT), shards.timers(CHILD)], [4, 0]);
    assert!(!shards.commit(CHILD, &moves, "early", vec![]));

    shards.finish();
    assert_eq!([shards.timers(PARENT), shards.timers(CHILD)], [2, 2]);
    assert!(!shards.commit(PARENT, &moves, "late", vec![]));
    assert!(!shards.commit(CHILD, &moves, "meanwhile", vec![]), "its ID is used");
    assert!(shards.commit(CHILD, &moves, "after", vec![]));
    assert_eq!(shards.rig(CHILD).record(&moves).unwrap().version, 3);
    assert!(shards.rig(CHILD).record(&stays).is_none() && !shards.has_id(CHILD, &stays, "before"));

    // Even a leader that names every row prunes only those that have moved.
    let rows = shards.rig(PARENT).store.rows().into_iter().map(|row| (row.table, row.key));
    assert!(shards.step(Step::Prune(rows.collect())));
    assert!(
        shards.rig(PARENT).record(&moves).is_none() && !shards.has_id(PARENT, &moves, "before")
    );
    assert!(shards.has_id(PARENT, &stays, "before") && shards.timers(PARENT) == 2);
}

#[test]
fn a_list_that_omits_a_row_is_void() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    assert!(shards.commit(PARENT, &moves, "key", vec![]));
    shards.begin();
    assert!(!shards.list(|row| row.table == Table::State));
    assert!(shards.list(|_| false));
}

#[test]
fn the_parent_keeps_its_slots_until_it_has_every_send_that_was_addressed_to_it() {
    let (mut shards, sender, moves) = (Shards::new(), entity_of(OTHER), entity_of(CHILD));
    assert!(shards.commit(OTHER, &sender, "first", vec![send(&moves, 1, None)]));
    shards.begin();
    assert!(shards.list(|_| false));
    shards.deliver_but(Some((OTHER, PARENT)));
    assert!(shards.commit(OTHER, &sender, "second", vec![send(&moves, 2, None)]));
    shards.deliver_but(Some((OTHER, PARENT)));
    assert!(!shards.step(Step::Release));

    shards.finish();
    assert_eq!([shards.queued(PARENT), shards.queued(CHILD)], [vec![], vec![1, 2]]);
}

#[test]
fn the_child_adopts_its_slots_only_once_their_earlier_sends_have_been_taken() {
    let (mut shards, receiver, moves) = (Shards::new(), entity_of(OTHER), entity_of(CHILD));
    shards.begin();
    assert!(shards.list(|_| false));
    shards.deliver_but(None);
    assert!(shards.commit(PARENT, &moves, "first", vec![send(&receiver, 1, None)]));
    assert!(shards.step(Step::Release));
    shards.deliver_but(Some((PARENT, OTHER)));
    assert!(!shards.owns(PARENT, &moves) && !shards.owns(CHILD, &moves));

    shards.deliver_but(None);
    assert!(shards.commit(CHILD, &moves, "second", vec![send(&receiver, 2, None)]));
    shards.deliver_but(None);
    assert_eq!(shards.queued(OTHER), [1, 2]);
}
