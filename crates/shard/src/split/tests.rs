//! Shard 0 splits, shard 1 looks on, and shard 2 is the child. The tests are the network.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinrun_proto::disk::{Row, Table};
use twinrun_proto::outcome::{Ending, Outgoing};
use twinrun_proto::proof::{Place, Proof, Proven, Statement};
use twinrun_proto::slots::{Cancellation, ForkOrder, SlotMap, SlotRange, Split};
use twinrun_proto::stream::{Batch, Epoch};
use twinrun_proto::view::Shape;
use twinrun_proto::{Entity, Sealed};
use twinrun_proto::{Incarnation, InvocationId, NodeId};

use super::*;
use crate::entry::Item;
use crate::rig::{Rig, account, request};
use crate::rows::{BatchKey, QueuedKey, TimerKey};
use crate::sends::{Receiving, Sending};
use crate::{AnyStatement, Head, Sum};

const SHAPE: Shape = Shape { copies: 3, shards: 2 };
const PARENT: ShardId = ShardId(0);
const OTHER: ShardId = ShardId(1);
const CHILD: ShardId = ShardId(2);
const OFFSET: u16 = 1 << 15;

struct Shards {
    rigs: [Rig; 3],
    /// By sender and receiver.
    on_their_way: BTreeMap<(ShardId, ShardId), VecDeque<Proven<Batch>>>,
    /// As a leader does, it holds back the child's stream until the charter.
    withheld: Option<Vec<Proven<Batch>>>,
    /// The parent's latest, and its rows.
    fork: Option<(ForkId, Vec<Row>)>,
}

const SPLIT: Split = Split { parent: PARENT, child: CHILD, offset: OFFSET };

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
        let mut shards = Self { rigs, on_their_way: BTreeMap::new(), withheld: None, fork: None };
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
        if let Some((_, id, rows)) = self.rig(shard).state.take_fork() {
            self.fork = Some((id, rows.downcast_ref::<Vec<Row>>().unwrap().clone()));
            self.withheld = Some(Vec::new());
        }
        let mut receipts = Vec::new();
        for statement in applied.statements {
            match statement {
                AnyStatement::Batch(batch)
                    if batch.stream.to == CHILD && self.withheld.is_some() =>
                {
                    self.withheld.get_or_insert_default().push(proven(shard, batch));
                }
                AnyStatement::Charter(charter) => self.start_child(&proven(shard, *charter)),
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

    fn fork(&mut self) -> ForkId {
        assert!(self.step(Step::Fork(Sealed::new(ForkOrder { split: SPLIT, view_version: 1 }))));
        self.fork.as_ref().unwrap().0
    }

    /// Each of the child's replicas reports this fork as saved. Returns whether the child starts.
    fn report(&mut self, forks: &[Option<ForkId>]) -> bool {
        let report = |(node, &fork)| {
            let replica = ChildReplica { node: NodeId(node), disk: 9, incarnation: Incarnation(9) };
            Sealed::new(ChildReport { child: CHILD, replica, fork, is_saved: true })
        };
        assert!(self.step(Step::Charter((0..).zip(forks).map(report).collect())));
        self.withheld.is_none()
    }

    fn start_child(&mut self, charter: &Proven<Charter>) {
        let (head, (_, rows)) = (Head::of_charter(charter), self.fork.take().unwrap());
        assert!(head.is_valid(CHILD) && !head.is_valid(OTHER));
        *self.rig(CHILD) = Rig::holding(CHILD, SHAPE, head, &rows);
        self.apply(CHILD, Item::Sending(Sending::Epoch(Epoch(7))));
        self.on_their_way.insert((PARENT, CHILD), self.withheld.take().unwrap().into());
    }

    /// Takes the split as far as the parent's telling the shards to reroute.
    fn begin(&mut self) {
        let fork = self.fork();
        assert!(self.report(&[Some(fork); 2]) && self.step(Step::Reroute));
    }

    fn cancel(&mut self, view_version: u64) {
        let cancellation =
            Cancellation { split: SPLIT, timeline: Default::default(), view_version };
        assert!(self.step(Step::Cancel(Sealed::new(cancellation))));
    }

    fn shed_report(&mut self, shard: ShardId, node: u32) -> ShedReport {
        let tables = &mut self.rig(shard).state.tables;
        let surplus = tables.surplus().unwrap().unwrap();
        let mut sum = tables.add_up(surplus);
        std::iter::repeat_with(|| sum.report(NodeId(node)).unwrap()).flatten().next().unwrap()
    }

    fn shed(&mut self, shard: ShardId, reports: [ShedReport; 2]) -> bool {
        self.apply(shard, Item::Split(Step::Shed(reports.map(Sealed::new))))
    }

    /// Lists the parent's rows but for those that `omit` picks. Returns whether that was accepted.
    fn list(&mut self, omit: impl Fn(&Row) -> bool) -> bool {
        let (rows, sum) = (self.rig(PARENT).store.rows(), self.rig(PARENT).state.head().sum);
        let listed = rows.into_iter().filter(|row| !omit(row)).map(Listed::from).collect();
        [Step::StartList, Step::List(listed), Step::EndList(sum)]
            .into_iter()
            .all(|it| self.step(it))
    }

    fn phase(&mut self) -> Option<Phase> {
        self.rig(PARENT).state.tables.get(&SplittingKey).unwrap().map(|it| it.phase)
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
    let fork = shards.fork();
    write(&mut shards, "meanwhile");
    assert!(shards.report(&[Some(fork), None, Some(fork)]) && shards.step(Step::Reroute));
    shards.deliver_but(None);
    assert_eq!([shards.timers(PARENT), shards.timers(CHILD)], [4, 0]);
    assert!(!shards.commit(CHILD, &moves, "early", vec![]));

    shards.finish();
    assert_eq!([shards.timers(PARENT), shards.timers(CHILD)], [2, 2]);
    assert!(!shards.commit(PARENT, &moves, "late", vec![]));
    assert!(!shards.commit(CHILD, &moves, "meanwhile", vec![]), "its ID is used");
    assert!(shards.commit(CHILD, &moves, "after", vec![]));
    assert_eq!(shards.rig(CHILD).record(&moves).unwrap().version, 3);

    for (shard, own, other) in [(PARENT, &stays, &moves), (CHILD, &moves, &stays)] {
        let reports = [1, 2].map(|node| shards.shed_report(shard, node));
        assert!(shards.commit(shard, own, "between the sum and the step", vec![]));
        // The rig checks that the rows which are left add up. A repeat must not subtract again.
        assert!(shards.shed(shard, reports) && shards.shed(shard, reports));
        assert!(
            shards.rig(shard).record(other).is_none() && !shards.has_id(shard, other, "before")
        );
        assert!(shards.has_id(shard, own, "before") && shards.timers(shard) == 2);
    }
}

#[test]
fn the_other_half_is_added_up_only_once_the_parent_has_drained() {
    let mut shards = Shards::new();
    shards.begin();
    shards.deliver_but(None);
    assert!(shards.apply(PARENT, Item::Sending(Sending::Probe(OTHER))));
    assert!(shards.step(Step::Release));
    let tables = &mut shards.rig(PARENT).state.tables;
    let surplus = tables.surplus().unwrap();
    assert_eq!((surplus.is_some(), tables.settled_surplus()), (true, Ok(None)));
    shards.deliver_but(None);
    assert_eq!(shards.rig(PARENT).state.tables.settled_surplus(), Ok(surplus));
}

#[test]
fn rows_are_shed_only_by_a_sum_that_two_replicas_have_found() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    assert!(shards.commit(PARENT, &moves, "key", vec![]));
    shards.begin();
    shards.finish();
    let [one, other] = [1, 2].map(|node| shards.shed_report(PARENT, node));
    assert!(!shards.shed(PARENT, [one, one]));
    assert!(!shards.shed(PARENT, [ShedReport { sum: Sum(1), ..one }, other]));

    let owned = SlotRange { last: 0, ..one.surplus.owned };
    let too_much = |it: ShedReport| ShedReport { surplus: Surplus { owned, ..it.surplus }, ..it };
    assert!(shards.shed(PARENT, [one, other].map(too_much)));
    assert_eq!(shards.rig(PARENT).state.tables.surplus(), Ok(Some(one.surplus)));
}

#[test]
fn a_child_starts_only_once_two_replicas_have_saved_the_latest_fork() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    let earlier = shards.fork();
    assert!(shards.commit(PARENT, &moves, "between the forks", vec![]));
    let latest = shards.fork();
    for forks in [[Some(latest), None], [Some(latest), Some(earlier)], [Some(earlier); 2]] {
        assert!(!shards.report(&forks), "{forks:?}");
    }
    assert!(shards.report(&[Some(latest); 2]));

    // Neither comes in time now, and the rig would take a second charter for a second child.
    assert!(shards.step(Step::Fork(Sealed::new(ForkOrder { split: SPLIT, view_version: 2 }))));
    assert!(shards.report(&[Some(latest); 3]) && shards.fork.is_none());
    assert!(shards.step(Step::Reroute));
    shards.finish();
    assert!(shards.owns(CHILD, &moves) && shards.has_id(CHILD, &moves, "between the forks"));
}

#[test]
fn a_list_that_omits_a_row_is_void() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    assert!(shards.commit(PARENT, &moves, "key", vec![]));
    assert!(shards.step(Step::Begin(Sealed::new(SPLIT))));
    assert!(!shards.list(|row| row.table == Table::State));
    assert!(shards.list(|_| false));
}

#[test]
fn the_parent_keeps_its_slots_until_it_has_every_send_that_was_addressed_to_it() {
    let (mut shards, sender, moves) = (Shards::new(), entity_of(OTHER), entity_of(CHILD));
    assert!(shards.commit(OTHER, &sender, "first", vec![send(&moves, 1, None)]));
    shards.begin();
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

#[test]
fn a_split_that_release_0_2_ordered_copies_its_rows() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    assert!(shards.commit(PARENT, &moves, "key", vec![]));
    assert!(shards.step(Step::Begin(Sealed::new(SPLIT))) && shards.list(|_| false));
    shards.finish();
    assert!(shards.owns(CHILD, &moves) && shards.has_id(CHILD, &moves, "key"));
}

#[test]
fn a_cancelled_split_leaves_nothing_on_the_stream_for_a_later_child() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    let fork = shards.fork();
    assert!(shards.commit(PARENT, &moves, "queued for the child", vec![]));
    let batches = |it: &mut Shards| it.rig(PARENT).state.tables.all::<BatchKey>().unwrap().count();
    assert_eq!(batches(&mut shards), 1);
    shards.cancel(1);
    assert_eq!((shards.phase(), batches(&mut shards)), (None, 0));
    assert!(!shards.report(&[Some(fork); 3]));
}

#[test]
fn a_cancellation_does_nothing_once_the_child_has_its_charter_or_to_a_later_attempt() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    shards.cancel(0);
    let fork = shards.fork();
    shards.cancel(0);
    assert!(shards.report(&[Some(fork); 2]));
    shards.cancel(1);
    assert!(shards.step(Step::Reroute));
    shards.finish();
    assert!(shards.owns(CHILD, &moves));
}
