//! Sends that reach a shard after their entity has left it.

use twinrun_proto::atomic::{Hosted, Wanted};
use twinrun_proto::effect::{ClaimReport, EffectId, EffectKey, Fate, Token};
use twinrun_proto::outcome::Commit;
use twinrun_proto::stream::SendId;
use twinrun_proto::time::WitnessedTime;

use super::*;
use crate::entry::{Atomic, EffectStep};
use crate::rig::payout;
use crate::rows::DelegationKey;

/// The split has ended, and the other shard sends to a moved entity as if it had not heard of that.
fn with_a_misrouted_send() -> (Shards, TrackedSend) {
    let (mut shards, from, to) = (Shards::new(), entity_of(OTHER), entity_of(CHILD));
    shards.rigs.iter_mut().for_each(|rig| rig.version = Version::RELEASE_0_4);
    shards.begin();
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

    fn first_queued(&mut self, shard: ShardId) -> SendId {
        self.rig(shard).state.tables.all::<QueuedKey>().unwrap().next().unwrap().id
    }

    /// The parent is recovered from a log that ends before the batch, which is offered again.
    fn offer_to_recovered_parent(&mut self, batch: Proven<Batch>) {
        let routes = self.rig(CHILD).state.tables.layout().unwrap().routes.clone();
        let version = self.rig(PARENT).version;
        *self.rig(PARENT) = Rig::of(PARENT, SHAPE);
        (self.rig(PARENT).version, self.rig(PARENT).term) = (version, TERMS_PER_RECOVERY);
        self.apply(PARENT, Item::Sending(Sending::Epoch(Epoch(8))));
        assert!(self.step(Step::Routes(Sealed::new(routes))));
        assert!(self.apply(PARENT, Item::Receiving(Receiving::Accept(batch))));
        self.deliver_but(None);
    }

    fn answer(&mut self, key: EffectKey) {
        let (worker, incarnation) = (NodeId(1), Incarnation(1));
        let token = Token { worker, incarnation, shard: PARENT, term: 1, number: 1 };
        let report = ClaimReport::new(token, key, Fate::Answered("paid".into()));
        let claim = EffectStep::Claim { key, token, deduplication: None };
        let time = WitnessedTime::agreed(self.rig(PARENT).now);
        let steps = vec![claim, EffectStep::Report(report)];
        assert!(self.apply(PARENT, Item::Effects { time, steps }));
    }

    fn settle(&mut self, entity: &Entity, id: EffectId) {
        let parent = self.rig(PARENT);
        let mut settles = parent.commit(entity);
        settles.findings.settled.push((id, true));
        let turn = parent.turn(&request(entity, "settle").subject, Ending::Commit(settles));
        assert!(self.apply(PARENT, turn));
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
        shards.finish();
        if has_run {
            shards.commit_first_send_in_child();
        }

        shards.offer_to_recovered_parent(batch);
        assert_eq!(shards.parked_in_child(), [has_run.then_some(Retry::OnRequest)]);
    }
}

#[test]
fn a_delegation_that_a_recovered_parent_passes_on_ends_with_no_operator() {
    let (mut shards, host) = (Shards::new(), entity_of(CHILD));
    shards.rigs.iter_mut().for_each(|rig| rig.version = Version::MARKED_RERUNS);
    let (request, since) = (request(&entity_of(OTHER), "pay"), shards.rig(OTHER).now);
    let (id, wanted) = (request.subject.id(), Wanted { entities: Vec::new(), seed: [0; 16] });
    let hosted = Box::new(Hosted { request, wanted, since, brings_loan: false });
    assert!(shards.apply(OTHER, Item::Atomic(Atomic::Delegate { host, hosted, token: None })));
    let batch = shards.on_their_way[&(OTHER, PARENT)][0].clone();
    shards.begin();
    shards.finish();

    // The child ends it, and its caller's shard never hears of that.
    let send = shards.first_queued(CHILD);
    let end = Item::Receiving(Receiving::Park { send, reason: "busy".into() });
    assert!(shards.apply(CHILD, end));
    shards.deliver_but(None);
    let lost_end = shards.first_queued(OTHER);
    shards.offer_to_recovered_parent(batch);
    assert_eq!(shards.parked_in_child(), [], "it waits for an operator");

    assert!(shards.apply(OTHER, Item::Atomic(Atomic::Inquire(id))));
    for shard in [CHILD, OTHER] {
        shards.deliver_but(None);
        let mut queued = shards.rig(shard).state.tables.all::<QueuedKey>().unwrap();
        let step = queued.find(|it| it.id != lost_end).unwrap().id;
        drop(queued);
        assert!(shards.apply(shard, Item::Atomic(Atomic::Deliver(step))));
    }
    assert!(shards.rig(OTHER).state.tables.get(&DelegationKey(id)).unwrap().is_none());
}

#[test]
fn a_salvaged_child_runs_the_sends_and_outcomes_that_were_on_their_way() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    shards.rigs.iter_mut().for_each(|rig| rig.version = Version::SALVAGED_SENDS);
    let fork = shards.fork();
    assert!(shards.report(&[Some(fork); 2]));
    let parent = shards.rig(PARENT);
    parent.term = TERMS_PER_RECOVERY;
    let mut pays = parent.commit(&moves);
    (pays.effects, pays.sends) = (vec![payout()], vec![send(&moves, 1, None)]);
    let turn = parent.turn(&request(&moves, "pay").subject, Ending::Commit(pays));
    assert!(shards.apply(PARENT, turn));
    shards.settle(&moves, EffectId::new(InvocationId::of(&moves, "pay"), 0));

    let routes = SlotMap::unsplit(SHAPE.shards).with_split(Some(SPLIT));
    assert!(shards.step(Step::Salvage(SalvageStep::Begin(Sealed::new(routes)))));
    shards.end_salvage();
    assert_eq!(shards.parked_in_child(), [None, None]);
}

/// Until the parent reroutes, the outcome goes into its own queue, which the salvage brings along.
#[test]
fn a_child_that_has_lost_its_whole_log_is_told_each_outcome_once() {
    for (is_answered, is_rerouted) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
        shards.rigs.iter_mut().for_each(|rig| rig.version = Version::RETOLD_OUTCOMES);
        let parent = shards.rig(PARENT);
        let pays = Commit { effects: vec![payout()], ..parent.commit(&moves) };
        let turn = parent.turn(&request(&moves, "pay").subject, Ending::Commit(pays));
        assert!(shards.apply(PARENT, turn));
        let id = EffectId::new(InvocationId::of(&moves, "pay"), 0);
        is_rerouted.then(|| shards.begin());
        match is_answered {
            true => shards.answer(EffectKey { shard: PARENT, id }),
            false => shards.settle(&moves, id),
        }
        (!is_rerouted).then(|| shards.begin());
        shards.finish();
        assert_eq!(shards.parked_in_child(), [None]);

        *shards.rig(CHILD) = Rig::of(CHILD, SHAPE);
        let child = shards.rig(CHILD);
        (child.version, child.term) = (Version::RETOLD_OUTCOMES, TERMS_PER_RECOVERY);
        shards.apply(CHILD, Item::Sending(Sending::Epoch(Epoch(8))));
        let routes = SlotMap::unsplit(SHAPE.shards).with_split(Some(SPLIT));
        assert!(shards.step(Step::Salvage(SalvageStep::Begin(Sealed::new(routes)))));
        shards.end_salvage();
        assert_eq!(shards.parked_in_child(), [None], "{is_answered} {is_rerouted}");
    }
}

/// A leader that was cut off begins a salvage once its view shows the split, and a recovery commits that.
#[test]
fn a_send_is_disowned_although_the_recovered_log_has_begun_the_salvage() {
    let (mut shards, to) = (Shards::new(), entity_of(OTHER));
    shards.rigs.iter_mut().for_each(|rig| rig.version = Version::RELEASE_0_6);
    for (from, number) in [(PARENT, 1), (CHILD, 2)] {
        assert!(shards.commit(PARENT, &entity_of(from), "key", vec![send(&to, number, None)]));
    }
    let routes = SlotMap::unsplit(SHAPE.shards).with_split(Some(SPLIT));
    let staying = Sealed::new(routes.range_of(PARENT).unwrap());
    assert!(shards.step(Step::Salvage(SalvageStep::Begin(Sealed::new(routes)))));

    shards.rig(PARENT).term = TERMS_PER_RECOVERY;
    assert!(shards.apply(PARENT, Item::Disown(staying)));
    let held = Vec::from_iter(shards.rig(PARENT).state.tables.all::<BatchKey>().unwrap());
    for row in held.into_iter().filter(|it| it.batch.stream.to == OTHER) {
        let batch = proven(PARENT, row.batch);
        assert!(shards.apply(OTHER, Item::Receiving(Receiving::Accept(batch))));
    }
    let queued = shards.rig(OTHER).state.tables.all::<QueuedKey>().unwrap();
    let reasons = Vec::from_iter(queued.map(|it| it.parked.map(|parked| parked.reason)));
    assert!(
        matches!(&reasons[..], [None, Some(why)] if why.starts_with("its sender may lack")),
        "{reasons:?}"
    );
}
