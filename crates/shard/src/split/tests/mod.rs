//! Shard 0 splits, shard 1 looks on, and shard 2 is the child. The tests are the network.

mod archived;
mod copies;
mod distant_timers;
mod feed_gaps;
mod forks;
mod forwarding;
mod indexes;
mod reruns;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinrun_proto::disk::{Row, TERMS_PER_RECOVERY, Table};
use twinrun_proto::outcome::{Ending, Outgoing};
use twinrun_proto::proof::{Place, Proof, Proven, Statement};
use twinrun_proto::slots::{Cancellation, ForkOrder, SlotMap, SlotRange, Split};
use twinrun_proto::stream::{Batch, Epoch, StreamId, TrackedSend};
use twinrun_proto::timer::TimerId;
use twinrun_proto::version::Version;
use twinrun_proto::view::Shape;
use twinrun_proto::{Entity, Sealed};
use twinrun_proto::{Incarnation, InvocationId, NodeId};

use super::*;
use crate::entry::Item;
use crate::rig::{Rig, account, request};
use crate::rows::{BatchKey, QueuedKey, Retry, TimerKey};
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
    /// How many the shards have stated.
    reports: usize,
    logged_bytes: usize,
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
        let mut shards = Self {
            rigs,
            on_their_way: BTreeMap::new(),
            reports: 0,
            logged_bytes: 0,
            withheld: None,
            fork: None,
        };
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
        self.logged_bytes += twinrun_proto::codec::encode(&item).len();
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
                AnyStatement::Report(_) => self.reports += 1,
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

    fn claim(&mut self, parent: ShardId, view_version: u64) {
        let split = Sealed::new(Split { parent, child: CHILD, offset: OFFSET });
        let attempt = Attempt { term: 1, view_version };
        assert!(self.apply(parent, Item::Split(Step::Claim(split, attempt))));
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
        self.rig(CHILD).version = self.rig(PARENT).version;
        self.apply(CHILD, Item::Sending(Sending::Epoch(Epoch(7))));
        self.on_their_way.insert((PARENT, CHILD), self.withheld.take().unwrap().into());
    }

    /// Takes the split as far as the parent's telling the shards to reroute.
    fn begin(&mut self) {
        let fork = self.fork();
        assert!(self.report(&[Some(fork); 2]) && self.step(Step::Reroute));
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

    fn begin_copy(&mut self) {
        self.claim(PARENT, 1);
        self.clear_child();
    }

    fn clear_child(&mut self) {
        self.deliver_but(None);
        assert!(self.list_on(CHILD, |_| false));
        self.deliver_but(None);
    }

    fn cancel(&mut self, view_version: u64) {
        let split = Split { parent: PARENT, child: CHILD, offset: OFFSET };
        let cancellation = Cancellation { split, history: Default::default(), view_version };
        assert!(self.step(Step::Cancel(Sealed::new(cancellation))));
    }

    fn list(&mut self, omit: impl Fn(&Row) -> bool) -> bool {
        self.list_on(PARENT, omit)
    }

    /// Lists a shard's rows but for those that `omit` picks. Returns whether that was accepted.
    fn list_on(&mut self, shard: ShardId, omit: impl Fn(&Row) -> bool) -> bool {
        let (rows, sum) = (self.rows(shard), self.rig(shard).state.head().sum);
        let listed = rows.into_iter().filter(|row| !omit(row)).map(Listed::from).collect();
        let steps = [Step::StartList, Step::List(listed), Step::EndList(sum)];
        steps.into_iter().all(|step| self.apply(shard, Item::Split(step)))
    }

    /// As a leader lists them, without those that the shard has dropped.
    fn rows(&mut self, shard: ShardId) -> Vec<Row> {
        let mut scan = self.rig(shard).state.tables.scan();
        std::iter::from_fn(|| scan.next(usize::MAX).unwrap()).flatten().collect()
    }

    fn phase(&mut self) -> Phase {
        self.rig(PARENT).state.tables.get(&SplittingKey).unwrap().unwrap().phase
    }

    fn finish(&mut self) {
        self.deliver_but(None);
        assert!(self.step(Step::Release));
        self.deliver_but(None);
    }

    fn end_salvage(&mut self) {
        assert!(self.step(Step::Salvage(SalvageStep::Clear(Attempt { term: 1, view_version: 1 }))));
        match self.owns(CHILD, &entity_of(CHILD)) {
            true => self.deliver_but(None),
            false => self.clear_child(),
        }
        let rows = self.rows(PARENT).into_iter().map(|row| (row.table, row.key));
        assert!(self.step(Step::Salvage(SalvageStep::List(rows.collect()))));
        assert!(self.step(Step::Salvage(SalvageStep::End)));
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
