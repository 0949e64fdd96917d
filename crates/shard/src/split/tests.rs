//! Shard 0 splits, shard 1 looks on, and shard 2 is the child. The tests are the network.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinrun_proto::disk::{Row, TERMS_PER_RECOVERY, Table};
use twinrun_proto::outcome::{Ending, Outgoing};
use twinrun_proto::proof::{Place, Proof, Proven, Statement};
use twinrun_proto::slots::{Cancellation, SlotMap, Split};
use twinrun_proto::stream::{Batch, Epoch, StreamId, TrackedSend};
use twinrun_proto::timer::TimerId;
use twinrun_proto::version::Version;
use twinrun_proto::view::Shape;
use twinrun_proto::{Entity, Sealed};
use twinrun_proto::{InvocationId, NodeId};

use super::*;
use crate::AnyStatement;
use crate::entry::Item;
use crate::rig::{Rig, account, request};
use crate::rows::{QueuedKey, Retry, TimerKey};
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
    /// How many the shards have stated.
    reports: usize,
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
        let mut shards = Self { rigs, on_their_way: BTreeMap::new(), reports: 0 };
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

    fn begin(&mut self) {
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
        let (rows, sum) = (self.rig(shard).store.rows(), self.rig(shard).state.head().sum);
        let listed = rows.into_iter().filter(|row| !omit(row)).map(Listed::from).collect();
        let steps = [Step::StartList, Step::List(listed), Step::EndList(sum)];
        steps.into_iter().all(|step| self.apply(shard, Item::Split(step)))
    }

    fn phase(&mut self) -> Phase {
        self.rig(PARENT).state.tables.get(&SplittingKey).unwrap().unwrap().phase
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
fn a_timer_that_has_moved_is_cancelled_in_its_new_shard() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    shards.rigs.iter_mut().for_each(|rig| rig.version = Version::CANCELLABLE_TIMERS);
    let timer = send(&moves, 0, Some(Duration::from_secs(1)));
    assert!(shards.commit(PARENT, &moves, "set", vec![timer; 2]));
    shards.begin();
    assert!(shards.list(|_| false));
    shards.finish();
    let first = TimerId::new(request(&moves, "set").subject.seal, 0);
    assert!(shards.commit(CHILD, &moves, "cancel", vec![first.cancellation(moves.clone())]));
    assert_eq!([shards.timers(PARENT), shards.timers(CHILD)], [0, 1]);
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

#[test]
fn a_split_that_release_0_2_began_goes_on_without_a_claim() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    assert!(shards.commit(PARENT, &moves, "key", vec![]));
    let split = Split { parent: PARENT, child: CHILD, offset: OFFSET };
    assert!(shards.step(Step::Begin(Sealed::new(split))) && shards.list(|_| false));
    shards.finish();
    assert!(shards.owns(CHILD, &moves) && shards.has_id(CHILD, &moves, "key"));
}

#[test]
fn a_cancelled_split_leaves_nothing_in_the_child_for_the_next_parent() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    shards.begin();
    let timer = send(&moves, 0, Some(Duration::from_secs(1)));
    assert!(shards.commit(PARENT, &moves, "copied", vec![timer]));
    shards.cancel(1);
    assert!(matches!(shards.phase(), Phase::Cancelling { .. }) && !shards.list(|_| false));
    shards.deliver_but(None);
    assert_eq!(shards.phase(), Phase::Pruning);
    assert!(shards.rig(CHILD).record(&moves).is_some());
    assert!(shards.commit(PARENT, &moves, "later", vec![]));

    shards.claim(OTHER, 3);
    shards.deliver_but(None);
    assert!(!shards.list_on(CHILD, |row| row.table == Table::State), "a row is left");
    shards.clear_child();
    let home = |row: &Row| Home::of(row.table, &row.key, Some(&row.value), SHAPE.shards).unwrap();
    assert!(shards.rig(CHILD).store.rows().iter().all(|row| home(row) == Home::Shard));
    assert!(shards.list_on(OTHER, |_| false));
}

#[test]
fn a_cancellation_does_nothing_once_the_handover_has_begun_or_to_a_later_attempt() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    shards.cancel(0);
    shards.begin();
    shards.cancel(0);
    assert!(shards.list(|_| false));
    shards.cancel(1);
    shards.finish();
    assert!(shards.owns(CHILD, &moves));
}

/// The parent is as it would be after losing the commits of a handover that others have heard of.
#[test]
fn a_parent_does_not_vouch_for_a_send_that_went_to_its_child() {
    let (mut shards, to) = (Shards::new(), entity_of(CHILD));
    shards.rig(PARENT).version = Version::RELEASE_0_4;
    let id = StreamId { from: OTHER, to: CHILD, epoch: Epoch(7) }.at(0);
    let send = Box::new(TrackedSend { id, from: entity_of(OTHER), to });
    let applied = shards.rig(PARENT).apply(vec![Item::Receiving(Receiving::Report(send))]);
    assert!(!applied.statements.iter().any(|it| matches!(it, AnyStatement::Report(_))));
}

#[test]
fn the_answer_to_an_earlier_claim_does_not_start_the_copy() {
    let mut shards = Shards::new();
    shards.claim(PARENT, 1);
    shards.deliver_but(None);
    assert!(shards.list_on(CHILD, |_| false));
    shards.claim(PARENT, 2);
    shards.deliver_but(None);
    assert!(!shards.list(|_| false), "the child would delete these rows");
    shards.clear_child();
    assert!(shards.list(|_| false));
}

/// The split has ended, and the other shard sends to a moved entity as if it had not heard of that.
fn with_a_misrouted_send() -> (Shards, TrackedSend) {
    let (mut shards, from, to) = (Shards::new(), entity_of(OTHER), entity_of(CHILD));
    shards.rigs.iter_mut().for_each(|rig| rig.version = Version::RELEASE_0_4);
    shards.begin();
    assert!(shards.list(|_| false));
    shards.finish();
    *shards.rig(OTHER) = Rig::of(OTHER, SHAPE);
    shards.rig(OTHER).version = Version::RELEASE_0_4;
    shards.apply(OTHER, Item::Sending(Sending::Epoch(Epoch(8))));
    assert!(shards.commit(OTHER, &from, "key", vec![send(&to, 1, None)]));
    let id = StreamId { from: OTHER, to: PARENT, epoch: Epoch(8) }.at(0);
    (shards, TrackedSend { id, from, to })
}

impl Shards {
    fn reports_on(
        &mut self,
        shard: ShardId,
        send: TrackedSend,
        held: Option<(ShardId, ShardId)>,
    ) -> bool {
        let before = self.reports;
        assert!(self.apply(shard, Item::Receiving(Receiving::Report(send.into()))));
        self.deliver_but(held);
        self.reports > before
    }

    fn commit_first_send_in_child(&mut self) {
        let queued = self.rig(CHILD).state.tables.all::<QueuedKey>().unwrap().next().unwrap();
        let (to, child) = (queued.send.to.clone(), self.rig(CHILD));
        let commit = Ending::Commit(child.commit(&to));
        let turn = child.turn(&queued.send.into_request(queued.id).subject, commit);
        assert!(self.apply(CHILD, turn));
    }

    fn parked_in_child(&mut self) -> Vec<Option<Retry>> {
        let queued = self.rig(CHILD).state.tables.all::<QueuedKey>().unwrap();
        queued.map(|it| it.parked.map(|parked| parked.retry)).collect()
    }
}

#[test]
fn a_forwarded_send_is_not_reported_as_committed_while_it_waits_in_the_child() {
    let (mut shards, send) = with_a_misrouted_send();
    shards.deliver_but(None);
    assert_eq!(shards.parked_in_child(), [None]);
    assert!(!shards.reports_on(CHILD, send, None));
}

#[test]
fn a_forwarded_send_is_not_reported_as_committed_while_it_is_on_its_way() {
    let (mut shards, send) = with_a_misrouted_send();
    shards.deliver_but(Some((PARENT, CHILD)));
    assert!(!shards.reports_on(CHILD, send, Some((PARENT, CHILD))), "it has not arrived");
    shards.deliver_but(None);
    assert_eq!((shards.parked_in_child(), shards.reports), (vec![None], 0));
}

#[test]
fn a_forwarded_send_is_reported_again_once_it_has_committed() {
    let (mut shards, send) = with_a_misrouted_send();
    shards.deliver_but(None);
    shards.commit_first_send_in_child();
    assert!(shards.reports_on(CHILD, send, None));
}

#[test]
fn a_parent_that_lost_its_split_does_not_have_the_child_run_a_send_again() {
    for has_run in [false, true] {
        let (mut shards, from, to) = (Shards::new(), entity_of(OTHER), entity_of(CHILD));
        shards.rigs.iter_mut().for_each(|rig| rig.version = Version::RELEASE_0_4);
        assert!(shards.commit(OTHER, &from, "key", vec![send(&to, 1, None)]));
        let batch = shards.on_their_way[&(OTHER, PARENT)][0].clone();
        shards.begin();
        assert!(shards.list(|_| false));
        shards.finish();
        if has_run {
            shards.commit_first_send_in_child();
        }

        // The parent is recovered from a log that ends before the batch, which is offered again.
        let routes = shards.rig(CHILD).state.tables.layout().unwrap().routes.clone();
        *shards.rig(PARENT) = Rig::of(PARENT, SHAPE);
        (shards.rig(PARENT).version, shards.rig(PARENT).term) =
            (Version::RELEASE_0_4, TERMS_PER_RECOVERY);
        shards.apply(PARENT, Item::Sending(Sending::Epoch(Epoch(8))));
        assert!(shards.step(Step::Routes(Sealed::new(routes))));
        assert!(shards.apply(PARENT, Item::Receiving(Receiving::Accept(batch))));
        shards.deliver_but(None);
        assert_eq!(shards.parked_in_child(), [has_run.then_some(Retry::OnRequest)]);
    }
}

/// A known issue: the README lists it. The parent still has the rows, and does not send them again.
#[test]
#[should_panic(expected = "nobody serves")]
fn a_child_that_loses_commits_during_the_handover_still_gets_its_slots() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    assert!(shards.commit(PARENT, &moves, "key", vec![]));
    shards.begin();
    assert!(shards.list(|_| false));
    shards.deliver_but(None);
    *shards.rig(CHILD) = Rig::of(CHILD, SHAPE);
    shards.finish();
    assert!(shards.owns(CHILD, &moves) || shards.owns(PARENT, &moves), "nobody serves the slots");
}
