//! The parts that decide when effects are sent, each on a clock of its own.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_proto::admin::WaitReason;
use twinrun_proto::effect::{Effect, EffectKey, Fate, HTTP_ANSWER_MARK, Settlement, Token};
use twinrun_proto::order::Declaration;
use twinrun_proto::view::{Node, Role, ServicePolicy, Shape, Trial, View};
use twinrun_proto::{
    BuildId, Entity, Incarnation, InvocationId, Moment, NodeId, Now, ShardId, Timestamp, codec,
};
use twinrun_scheduler::{Issuer, Shortage};
use twinrun_shard::AttemptResult;
use twinrun_shard::entry::EffectStep;
use twinrun_shard::rows::{EffectExtra, EffectRow, EffectStage, OpenClaim, Received, Stage};

use super::claims::{Action, Claims, Workers};
use super::coordinator::Coordinator;
use super::lookups::LookupSchedule;
use super::pacer::Pacer;
use super::queue::Queue;
use super::senders::Senders;
use super::timing::RESULTS_EVERY;
use crate::peer::effects::{Demand, Grant};

const SHARD: ShardId = ShardId(0);

fn at(ms: u64) -> Now {
    Now { moment: Moment(ms * 1000), wall: Timestamp(ms * 1000) }
}

struct OneWorker {
    is_gone: bool,
}

impl Workers for OneWorker {
    fn pick_sender(
        &mut self,
        _: &Entity,
        _: Option<Issuer>,
        _: Option<NodeId>,
    ) -> Result<(NodeId, Incarnation), Shortage> {
        (!self.is_gone).then_some((NodeId(9), Incarnation(1))).ok_or(Shortage::Lasting)
    }

    fn check_sender(&mut self, _: NodeId, _: Incarnation) -> Result<(), Shortage> {
        Ok(())
    }

    fn is_down(&self, _: NodeId) -> bool {
        self.is_gone
    }

    fn is_gone(&mut self, _: NodeId, _: Incarnation) -> bool {
        self.is_gone
    }
}

fn row(stage: Stage) -> EffectRow {
    let (request, on_outcome, on_orphan, memo, trace) = Default::default();
    let (service, timeout) = ("bank".into(), Duration::from_secs(30));
    let effect =
        Effect { ordinal: 0, service, request, timeout, on_outcome, on_orphan, memo, trace };
    let key = EffectKey::new(SHARD, InvocationId([0; 16]), 0);
    EffectRow::new(key, ("account/ann".parse().unwrap(), None), effect, stage, Timestamp(0))
}

fn claims_of(row: EffectRow) -> Claims {
    let mut claims = Claims::new(SHARD, 2);
    claims.load(at(0), [row].into_iter(), true);
    claims
}

#[test]
fn a_leader_claims_nothing_until_it_has_read_every_row_and_then_looks_at_a_few_at_a_time() {
    let keeper = Node::named("k", Role::Keeper);
    let view = View::founding(Shape { copies: 2, shards: 1 }, vec![keeper]);
    let nth = |ordinal| EffectRow {
        key: EffectKey::new(SHARD, InvocationId([0; 16]), ordinal),
        maybe_performed: ordinal > 0,
        ..row(Stage::Open)
    };
    let mut claims = Claims::new(SHARD, 2);
    let poll = |claims: &mut Claims| claims.poll(at(0), &view, &mut OneWorker { is_gone: false });
    claims.load(at(0), [nth(0)].into_iter(), false);
    assert!(poll(&mut claims).is_empty());
    claims.load(at(0), (1..10_000).map(nth), true);
    let steps = [(); 4].map(|()| poll(&mut claims).len());
    assert!(steps.iter().all(|steps| *steps < 5000), "{steps:?}");
    assert_eq!(steps.iter().sum::<usize>(), 10_000);
    let status = claims.status(at(0).moment, &view).remove(0);
    assert_eq!((status.in_flight, status.waiting.iter().map(|it| it.1).sum()), (1, 9999u64));
}

#[test]
fn the_effects_of_a_trial_pass_those_that_wait_for_the_active_build() {
    struct OnlyTrial(Option<Trial>);

    impl Workers for OnlyTrial {
        fn pick_sender(
            &mut self,
            entity: &Entity,
            _: Option<Issuer>,
            avoid: Option<NodeId>,
        ) -> Result<(NodeId, Incarnation), Shortage> {
            OneWorker { is_gone: self.0.is_none_or(|it| !it.covers(entity)) }
                .pick_sender(entity, None, avoid)
        }

        fn check_sender(&mut self, _: NodeId, _: Incarnation) -> Result<(), Shortage> {
            Ok(())
        }

        fn is_down(&self, _: NodeId) -> bool {
            false
        }

        fn is_gone(&mut self, _: NodeId, _: Incarnation) -> bool {
            false
        }
    }

    let keeper = Node::named("k", Role::Keeper);
    let mut view = View::founding(Shape { copies: 2, shards: 1 }, vec![keeper]);
    let trial = Trial { build: BuildId(2), percent: 20 };
    view.builds.trial = Some(trial);
    let nth = |ordinal| EffectRow {
        key: EffectKey::new(SHARD, InvocationId([0; 16]), ordinal),
        entity: format!("account/{ordinal}").parse().unwrap(),
        ..row(Stage::Open)
    };
    let mut claims = Claims::new(SHARD, 2);
    claims.load(at(0), (0..40).map(nth), true);
    let mut claimed_in =
        |times: Range<u64>, workers: &mut dyn FnMut(&mut Claims, Now) -> Vec<Action>| {
            let mut keys = BTreeSet::new();
            for now in times.step_by(10).map(at) {
                for action in workers(&mut claims, now) {
                    if let Action::Log(EffectStep::Claim { key, .. }) = action {
                        assert!(keys.insert(key));
                    }
                }
                assert!(claims.next_wake(&view) > now.moment, "the leader would spin");
            }
            keys
        };
    let keys = |is_on_trial| -> BTreeSet<_> {
        (0..40)
            .map(nth)
            .filter(|it| trial.covers(&it.entity) == is_on_trial)
            .map(|it| it.key)
            .collect()
    };
    assert!(keys(true).len() > 1);
    assert_eq!(
        claimed_in(0..5000, &mut |it, now| it.poll(now, &view, &mut OnlyTrial(None))).len(),
        0
    );
    let mut trial_only = |it: &mut Claims, now| it.poll(now, &view, &mut OnlyTrial(Some(trial)));
    assert_eq!(claimed_in(5000..20_000, &mut trial_only), keys(true));
    let mut both = |it: &mut Claims, now| it.poll(now, &view, &mut OneWorker { is_gone: false });
    assert_eq!(claimed_in(20_000..60_000, &mut both), keys(false));
}

/// The ordinals of the effects that are claimed in a span of milliseconds, in order.
fn claimed_during(claims: &mut Claims, times: Range<u64>, workers: &mut impl Workers) -> Vec<u16> {
    let view = View::founding(Shape { copies: 2, shards: 1 }, vec![Node::named("k", Role::Keeper)]);
    let actions = times.step_by(10).flat_map(|ms| claims.poll(at(ms), &view, workers));
    let ordinal = |action| match action {
        Action::Log(EffectStep::Claim { key, .. }) => (0..).find(|nth| nth_key(*nth) == key),
        _ => None,
    };
    actions.filter_map(ordinal).collect()
}

fn nth_key(ordinal: u16) -> EffectKey {
    EffectKey::new(SHARD, InvocationId([0; 16]), ordinal)
}

#[test]
fn inline_effects_take_turns_with_a_backlog() {
    /// Each sender has to be pinged first, as when effects go out seldom.
    struct Quiet(bool);

    impl Workers for Quiet {
        fn pick_sender(
            &mut self,
            _: &Entity,
            _: Option<Issuer>,
            _: Option<NodeId>,
        ) -> Result<(NodeId, Incarnation), Shortage> {
            self.0 = !self.0;
            self.0.then_some((NodeId(9), Incarnation(1))).ok_or(Shortage::Passing)
        }

        fn check_sender(&mut self, _: NodeId, _: Incarnation) -> Result<(), Shortage> {
            Ok(())
        }

        fn is_down(&self, _: NodeId) -> bool {
            false
        }

        fn is_gone(&mut self, _: NodeId, _: Incarnation) -> bool {
            false
        }
    }

    let nth = |ordinal, stage| EffectRow { key: nth_key(ordinal), ..row(stage) };
    let (mut claims, workers) = (Claims::new(SHARD, 2), &mut Quiet(false));
    claims.load(at(0), (0..1000).map(|ordinal| nth(ordinal, Stage::Open)), true);
    assert!(!claimed_during(&mut claims, 0..100, workers).is_empty());
    for ordinal in 1000..1020 {
        claims.review(at(100), nth_key(ordinal), Some(nth(ordinal, Stage::Inline)));
    }
    let mut claimed = claimed_during(&mut claims, 100..110, workers);
    // Those that are withdrawn meanwhile use up no turn.
    let withdrawn = (1000..1020).filter(|it| !claimed.contains(it)).take(10);
    withdrawn.for_each(|ordinal| claims.review(at(110), nth_key(ordinal), None));
    claimed.extend(claimed_during(&mut claims, 110..2000, workers));
    let are_inline = Vec::from_iter(claimed.iter().take(22).map(|it| *it >= 1000));
    assert_eq!(are_inline, [[true, false].repeat(10), vec![false; 2]].concat());
}

/// The issuer that a leader names when it picks the sender of an effect of build 7.
fn issuer_asked_for(stage: Stage, ms: u64, earlier_attempts: &[AttemptResult]) -> Option<Issuer> {
    struct Asked(Option<Issuer>);

    impl Workers for Asked {
        fn pick_sender(
            &mut self,
            _: &Entity,
            issuer: Option<Issuer>,
            _: Option<NodeId>,
        ) -> Result<(NodeId, Incarnation), Shortage> {
            self.0 = issuer;
            Ok((NodeId(9), Incarnation(1)))
        }

        fn check_sender(&mut self, _: NodeId, _: Incarnation) -> Result<(), Shortage> {
            Ok(())
        }

        fn is_down(&self, _: NodeId) -> bool {
            false
        }

        fn is_gone(&mut self, _: NodeId, _: Incarnation) -> bool {
            false
        }
    }

    let (mut claims, mut asked) = (Claims::new(SHARD, 2), Asked(None));
    let mut row = EffectRow { key: nth_key(0), ..row(stage) };
    row.origin.build = Some(BuildId(7));
    claims.load(at(ms), [row].into_iter(), true);
    for result in earlier_attempts {
        claims.note_attempt(at(ms).moment, &"bank".into(), NodeId(9), *result);
    }
    assert_eq!(claimed_during(&mut claims, ms..ms + 100, &mut asked), [0]);
    asked.0
}

#[test]
fn only_a_new_inline_effect_asks_for_a_build_that_may_have_been_replaced() {
    let cases = [(Stage::Inline, 0, true), (Stage::Inline, 5000, false), (Stage::Open, 0, false)];
    for (stage, ms, has_just_suspended) in cases {
        let issuer = Issuer { build: BuildId(7), has_just_suspended, is_preferred: true };
        assert_eq!(issuer_asked_for(stage, ms, &[]), Some(issuer));
    }
}

#[test]
fn no_build_is_preferred_while_a_service_fails() {
    let failed = AttemptResult::Failed { is_repeat: false };
    let is_preferred = |attempts: &[AttemptResult]| {
        let issuer = issuer_asked_for(Stage::Open, 0, attempts);
        issuer.expect("a trial could not send what it has issued outside its share").is_preferred
    };
    assert!(!is_preferred(&[failed]));
    assert!(!is_preferred(&[AttemptResult::Busy(Duration::ZERO)]));
    assert!(is_preferred(&[failed, AttemptResult::Succeeded]));
}

#[test]
fn a_later_batch_does_not_delay_the_inline_effects_that_wait() {
    let nth = |ordinal| {
        let stage = if ordinal < 10 { Stage::Inline } else { Stage::Open };
        EffectRow { key: nth_key(ordinal), ..row(stage) }
    };
    let mut ready = Queue::new(at(0).moment).ready;
    (0..20).for_each(|ordinal| ready.push_back(&nth(ordinal)));
    for next in (0..20).map(nth) {
        // It keeps its place when it has to wait for a sender.
        assert_eq!(ready.pop_front(), Some(next.key));
        ready.push_front(&next);
        assert_eq!(ready.pop_front(), Some(next.key));
        ready.end_turn(&next);
    }
}

fn http(status: u16) -> Bytes {
    codec::encode(&(HTTP_ANSWER_MARK, status))
}

#[test]
fn http_answers_that_wait_for_a_paused_outcome_handler_set_the_pace_by_their_status() {
    assert_eq!(sent_after_an_outage("account/paid", |_| http(200)), 200, "the breaker stays open");
    assert!(sent_after_an_outage("account/paid", |_| http(504)) <= 41);
    let relapse = |nth| http(if nth == 0 { 200 } else { 504 });
    assert!(sent_after_an_outage("account/paid", relapse) < 100, "it does not open again");
    assert!(sent_after_an_outage("account/other", |_| http(200)) <= 41, "a crew must judge these");
}

/// The manual lists this. Only a handler can tell such a service's good answer from a bad one.
#[test]
#[should_panic = "the breaker stays open"]
fn known_issue_answers_that_wait_for_a_paused_outcome_handler_close_the_circuit_breaker() {
    assert_eq!(
        sent_after_an_outage("account/paid", |_| "paid".into()),
        200,
        "the breaker stays open"
    );
}

/// How many of 200 effects go out in the 40 s after their breaker has opened, if no answer is judged.
fn sent_after_an_outage(paused: &str, answer_to: impl Fn(usize) -> Bytes) -> usize {
    let mut view =
        View::founding(Shape { copies: 2, shards: 1 }, vec![Node::named("k", Role::Keeper)]);
    view.paused_handlers.insert(paused.into());
    let nth = |ordinal| {
        let mut row = EffectRow { key: nth_key(ordinal), ..row(Stage::Open) };
        row.effect.on_outcome = "paid".into();
        row
    };
    let (mut claims, sender) = (Claims::new(SHARD, 2), NodeId(9));
    claims.load(at(0), (0..200).map(nth), true);
    for _ in 0..16 {
        let failed = AttemptResult::Failed { is_repeat: false };
        claims.note_attempt(at(0).moment, &"bank".into(), sender, failed);
    }
    let mut sent = 0;
    for ms in (0..40_000).step_by(100) {
        for ordinal in claimed_during(&mut claims, ms..ms + 100, &mut OneWorker { is_gone: false })
        {
            let answer = answer_to(sent);
            claims.note_answer(at(ms + 100).moment, &view, &nth(ordinal), &answer);
            let answers = vec![Received { sender, answer }];
            let last_sender = Some(sender);
            let row = EffectRow { answers, is_judging: true, last_sender, ..nth(ordinal) };
            claims.review(at(ms + 100), row.key, Some(row));
            sent += 1;
        }
    }
    assert!(sent > 30, "no probes were sent");
    sent
}

#[test]
fn a_leader_that_resigns_frees_its_backlog_a_few_at_a_time() {
    let key = |ordinal| EffectKey::new(SHARD, InvocationId([0; 16]), ordinal);
    let mut claims = Claims::new(SHARD, 2);
    claims.load(
        at(0),
        (0..10_000).map(|nth| EffectRow { key: key(nth), ..row(Stage::Open) }),
        true,
    );
    let mut backlog = claims.into_backlog();
    assert_eq!([(); 3].map(|()| backlog.free_portion()), [true, true, false]);
}

#[test]
fn a_leader_logs_what_each_row_needs_and_says_why_it_waits() {
    use WaitReason::{Backoff, Limit, NoWorker, Paused};

    let (plain, open, inline) = (ServicePolicy::default(), row(Stage::Open), row(Stage::Inline));
    let paused = ServicePolicy { paused: true, ..plain };
    let restored = ServicePolicy { paused_by_restore: true, ..paused };
    let deduplicates = |seconds| ServicePolicy { deduplicates_for_s: Some(seconds), ..plain };
    let sent = |under| {
        let mut row =
            EffectRow { maybe_performed: true, first_sent: Some(Timestamp(0)), ..open.clone() };
        row.extras.set(under);
        row
    };
    let declared = |window_s, began| {
        sent(EffectExtra::Declared(Declaration { service: "bank".into(), window_s, began }))
    };
    let (in_doubt, sent_by_old_release) = (declared(3600, 0), sent(EffectExtra::FirstWindow(3600)));
    let pausing = EffectRow { not_before: at(5000).wall, ..open.clone() };
    let token =
        Token { worker: NodeId(9), incarnation: Incarnation(1), shard: SHARD, term: 1, number: 0 };
    let claims = vec![OpenClaim { token, granted: Timestamp(0), progress: EffectStage::Sending }];
    let claimed = EffectRow { claims, ..open.clone() };
    let (by, note, settled_at) = Default::default();
    let refunded = EffectRow {
        stage: Stage::Settled(Settlement { performed: false, by, note, at: settled_at }),
        claims: vec![OpenClaim { progress: EffectStage::Overdue, ..claimed.claims[0] }],
        ..open.clone()
    };

    for (row, policy, is_gone, ms, logged, reason) in [
        (&open, plain, false, 0, "claim", None),
        (&open, plain, true, 0, "", Some(NoWorker)),
        (&open, paused, false, 99_000, "", Some(Paused)),
        (&open, ServicePolicy { max_per_s: Some(9), ..plain }, false, 0, "", Some(Limit)),
        (&pausing, plain, false, 4999, "", Some(Backoff)),
        (&pausing, plain, false, 5000, "claim", None),
        (&in_doubt, deduplicates(3600), false, 0, "resend", None),
        (&claimed, plain, false, 35_000, "", None),
        (&claimed, plain, false, 35_001, "overdue", None),
        (&claimed, plain, true, 0, "lost", None),
        (&refunded, plain, false, 999_000, "", None),
        (&refunded, plain, true, 999_000, "lost", None),
        (&inline, paused, false, 30_000, "", Some(Paused)),
        (&inline, paused, false, 30_001, "time out", Some(Paused)),
        (&inline, restored, false, 99_000, "", Some(Paused)),
        (&in_doubt, plain, false, 0, "give up", None),
        (&sent_by_old_release, deduplicates(3600), false, 0, "give up", None),
        (&in_doubt, deduplicates(60), false, 30_000, "give up", None),
        (&declared(60, 0), deduplicates(60), false, 30_000, "give up", None),
        (&declared(3600, 7), deduplicates(3600), false, 0, "give up", None),
    ] {
        let (name, address, machine, zone, build, versions) = Default::default();
        let keeper = Node { name, role: Role::Keeper, address, machine, zone, build, versions };
        let mut view = View::founding(Shape { copies: 2, shards: 1 }, vec![keeper]);
        view.services.insert("bank".into(), policy);
        let mut claims = claims_of(row.clone());
        let name = |action| match action {
            Action::Log(EffectStep::Claim { .. }) => "claim",
            Action::Log(EffectStep::DeclaredClaim { .. }) => "resend",
            Action::Log(EffectStep::Report(report)) if report.fate == Fate::Overdue => "overdue",
            Action::Log(EffectStep::Report(_)) => "lost",
            Action::Log(EffectStep::GiveUp(_)) => "give up",
            Action::Log(EffectStep::TimeOut(_)) => "time out",
            Action::Log(EffectStep::LookUp(_)) => "look up",
            Action::Worker(..) | Action::Coordinator(..) => "",
        };
        let actions = claims.poll(at(ms), &view, &mut OneWorker { is_gone });
        let steps: String = actions.into_iter().map(name).collect();
        let waits =
            claims.wait_reason(at(ms).moment, &view, row.key).filter(|_| steps != "give up");
        assert_eq!((&*steps, waits), (logged, reason), "{row:?} under {policy:?} at {ms} ms");
        assert!(claims.next_wake(&view) > at(ms).moment, "it would spin: {row:?}");
    }
}

#[test]
fn a_permit_is_kept_while_quiet_workers_are_pinged() {
    let policy = ServicePolicy { max_per_s: Some(1), ..ServicePolicy::default() };
    let mut queue = Queue::new(at(0).moment);
    queue.ready.push_back(&row(Stage::Open));
    let number = (1, queue.ask(at(0).moment, policy).unwrap().number);
    queue.handle_grant(&Grant { service: "bank".into(), number, permits: 1 });
    assert_eq!(queue.take_allowance(at(20).moment, policy, 1), 1);
    queue.await_sender(at(20).moment, 1);
    assert_eq!(queue.take_allowance(at(20).moment, policy, 1), 0);
    assert!(queue.ask(at(20).moment, policy).is_none());
    assert_eq!(queue.next_wake(policy), at(21).moment);
    assert_eq!(queue.take_allowance(at(21).moment, policy, 1), 1);
}

#[test]
fn an_inline_effect_that_a_restore_held_gets_a_whole_timeout_after_the_resumption() {
    let keeper = Node::named("k", Role::Keeper);
    let mut view = View::founding(Shape { copies: 2, shards: 1 }, vec![keeper]);
    let held = ServicePolicy { paused: true, paused_by_restore: true, ..Default::default() };
    view.services.insert("bank".into(), held);
    let mut claims = claims_of(row(Stage::Inline));
    let mut times_out = |ms, view: &View| {
        let actions = claims.poll(at(ms), view, &mut OneWorker { is_gone: true });
        actions.iter().any(|action| matches!(action, Action::Log(EffectStep::TimeOut(_))))
    };
    assert!(!times_out(99_000, &view));
    view.services.clear();
    assert!(!times_out(120_000, &view));
    assert!(times_out(140_000, &view));
}

/// Sends a backlog through a pacer, to a service that answers at once. Gives the milliseconds that
/// it took, and the number of requests.
fn drain(mut backlog: u32, mut service: impl FnMut(u64) -> AttemptResult) -> (u64, u32) {
    let (mut pacer, mut requests) = (Pacer::new(Moment(0)), 0);
    pacer.ramp_up(Moment(0));
    for ms in 0.. {
        let now = at(ms).moment;
        pacer.poll(now, 1, true);
        for _ in 0..pacer.allowance(now).min(backlog as usize) {
            let result = service(ms);
            pacer.note_claimed(now);
            pacer.note_result(now, result);
            (requests, backlog) =
                (requests + 1, backlog - u32::from(result == AttemptResult::Succeeded));
        }
        if backlog == 0 {
            return (ms, requests);
        }
    }
    unreachable!()
}

#[test]
fn a_backlog_goes_out_about_as_fast_as_its_service_takes_it() {
    let (ms, _) = drain(10_000, |_| AttemptResult::Succeeded);
    assert!((5000..8000).contains(&ms), "a sound service: {ms} ms");

    let mut admitted = VecDeque::new();
    let (ms, requests) = drain(10_000, |ms| {
        admitted.retain(|at| ms - at < 1000);
        if admitted.len() == 100 {
            return AttemptResult::Busy(Duration::ZERO);
        }
        admitted.push_back(ms);
        AttemptResult::Succeeded
    });
    assert!(ms < 130_000 && requests < 12_000, "100 a second: {ms} ms, {requests} requests");

    let down = |failure| move |ms| if ms < 20_000 { failure } else { AttemptResult::Succeeded };
    for failure in [AttemptResult::Failed { is_repeat: false }, AttemptResult::Busy(Duration::ZERO)]
    {
        let (ms, requests) = drain(1000, down(failure));
        assert!(ms < 26_000 && requests < 1100, "{failure:?}: {ms} ms, {requests} requests");
    }
    let (_, requests) = drain(1, down(AttemptResult::Busy(Duration::from_secs(10))));
    assert_eq!(requests, 3);
}

#[test]
fn a_webhook_closes_the_circuit_breaker() {
    let (now, mut pacer) = (Moment(0), Pacer::new(Moment(0)));
    (0..16).for_each(|_| pacer.note_result(now, AttemptResult::Failed { is_repeat: false }));
    assert_eq!(pacer.reason(now), Some(WaitReason::CircuitOpen));
    pacer.note_result(now, AttemptResult::Reported);
    assert_eq!(pacer.reason(now), Some(WaitReason::RampUp));
}

#[test]
fn shards_share_a_limit_evenly_and_never_pass_it() {
    for (max_per_s, max_in_flight, shards) in
        [(Some(100), None, 1), (Some(100), None, 7), (None, Some(2), 5)]
    {
        let policy = ServicePolicy { max_per_s, max_in_flight, ..ServicePolicy::default() };
        let (mut coordinator, mut sent) = (Coordinator::new(Moment(0)), Vec::<(u64, u16)>::new());
        for (ms, shard) in
            (1..=2200).flat_map(|tick| (0..shards).map(move |shard| (tick * 10, shard)))
        {
            let within = |span| sent.iter().rev().take_while(move |(at, _)| ms - at < span);
            // The service answers after 100 ms.
            let in_flight = within(100).filter(|(_, by)| *by == shard).count() as u32;
            assert!(within(1000).count() as u32 <= max_per_s.unwrap_or(u32::MAX));
            assert!(within(100).count() as u32 <= max_in_flight.unwrap_or(u32::MAX));
            let (service, number) = ("bank".into(), (1, ms));
            let demand = Demand { service, shard: ShardId(shard), number, wanted: 50, in_flight };
            let permits = coordinator.grant(at(ms).moment, policy, demand.clone()).unwrap().permits;
            assert_eq!(coordinator.grant(at(ms).moment, policy, demand), None, "a duplicate");
            sent.extend((0..permits).map(|_| (ms, shard)));
        }
        let fair = 20 * max_per_s.unwrap_or(20) as usize / usize::from(shards);
        for shard in 0..shards {
            let count = sent.iter().filter(|(_, by)| *by == shard).count();
            assert!(count > fair * 8 / 10, "{policy:?}: shard {shard} got {count}");
        }
    }
}

#[test]
fn a_new_shard_counts_against_the_limit_before_the_directory_lists_it() {
    let policy = ServicePolicy { max_in_flight: Some(4), ..Default::default() };
    let (mut coordinator, parent, child) = (Coordinator::new(Moment(0)), ShardId(0), ShardId(1));
    let mut permits = |ms, shard, wanted| {
        let (now, service) = (at(ms).moment, "bank".into());
        coordinator.poll(now, &service, [parent].into_iter());
        let demand = Demand { service, shard, number: (1, ms), wanted, in_flight: 0 };
        coordinator.grant(now, policy, demand).unwrap().permits
    };
    assert_eq!(permits(9000, parent, 0), 0);
    assert_eq!(permits(9001, child, 3), 3);
    assert_eq!(permits(9002, parent, 3), 1);
}

#[test]
fn only_a_sender_that_is_far_worse_than_its_peers_is_avoided() {
    type Succeeds = fn(u32, u32) -> bool;
    // Whether each of six senders succeeds in each round, and the first round in which one is avoided.
    // There are ten attempts a second.
    let cases: [(Succeeds, Option<u32>); 6] = [
        (|sender, _| sender != 0, Some(3)),
        (|sender, round| sender != 0 || round < 50, Some(54)),
        (|sender, round| sender != 0 || round % 2 == 0, Some(9)),
        (|sender, round| (sender + round) % 5 != 0, None),
        (|sender, round| sender != 0 || round % 20 != 0, None),
        (|_, round| round < 50, None),
    ];
    for (nth, (succeeds, expected)) in cases.into_iter().enumerate() {
        let mut senders = Senders::default();
        let mut attempts = (0..100).flat_map(|round| (0..6).map(move |sender| (sender, round)));
        let avoided = attempts.find(|&(sender, round)| {
            let now = at(100 * u64::from(6 * round + sender)).moment;
            senders.note(now, NodeId(sender), succeeds(sender, round)).is_some()
        });
        assert_eq!(avoided, expected.map(|round| (0, round)), "case {nth}");
    }
}

/// Payouts at a steady rate, each through a random worker.
#[derive(Clone, Copy, Debug)]
struct Payouts {
    per_s: u64,
    workers: u32,
    seed: u64,
}

impl Payouts {
    /// The first worker to be avoided, and when. `fails` gives the chance that a worker's payout
    /// fails at a time in milliseconds.
    fn first_avoided(self, seconds: u64, fails: impl Fn(u32, u64) -> f64) -> Option<(u32, u64)> {
        let (mut senders, mut random) = (Senders::default(), ChaCha8Rng::seed_from_u64(self.seed));
        (0..seconds * self.per_s).find_map(|nth| {
            let (worker, ms) = (random.random_range(0..self.workers), 1000 * nth / self.per_s);
            let is_success = !random.random_bool(fails(worker, ms));
            // Results reach the coordinator in batches.
            let heard = (ms + 1).next_multiple_of(RESULTS_EVERY.as_millis() as u64);
            senders.note(at(heard).moment, NodeId(worker), is_success).map(|_| (worker, heard))
        })
    }
}

#[test]
fn sound_senders_are_not_avoided_however_many_payouts_the_bank_refuses() {
    let loads =
        [(2400, 6, 3600), (2400, 600, 300), (50_000, 15, 30), (100, 6, 3600), (10, 6, 3600)];
    for (per_s, workers, seconds) in loads {
        for (seed, share) in [(1, 0.002), (2, 0.05), (3, 0.3)] {
            let payouts = Payouts { per_s, workers, seed };
            assert_eq!(payouts.first_avoided(seconds, |_, _| share), None, "{payouts:?}");
        }
    }
}

/// It has seen few failures so far, which makes its level lenient.
#[test]
fn a_new_coordinator_avoids_no_sound_sender() {
    for seed in 0..500 {
        let payouts = Payouts { per_s: 2400, workers: 6, seed };
        assert_eq!(payouts.first_avoided(2, |_, _| 0.05), None, "{payouts:?}");
    }
}

#[test]
fn an_outage_is_not_held_against_the_sender_that_meets_it_first() {
    for (seed, per_s) in (0..100).zip([10, 100, 2400].into_iter().cycle()) {
        let payouts = Payouts { per_s, workers: 6, seed };
        let outages = |_, ms| if ms % 10_000 < 9000 { 0.0 } else { 1.0 };
        assert_eq!(payouts.first_avoided(30, outages), None, "{payouts:?}");
    }
}

#[test]
fn a_sender_that_spoils_every_payout_is_out_within_five_seconds_among_refusals() {
    let loads = [(50_000, 6, 2), (2400, 6, 300), (2400, 200, 60), (100, 15, 3600), (30, 6, 3600)];
    for (per_s, workers, sound_for_s) in loads {
        for seed in 0..5 {
            let (payouts, onset) = (Payouts { per_s, workers, seed }, 1000 * sound_for_s);
            let fails = |worker, ms| if worker == 0 && ms >= onset { 1.0 } else { 0.05 };
            let avoided = payouts.first_avoided(sound_for_s + 5, fails);
            let is_in_time = avoided.is_some_and(|(worker, ms)| worker == 0 && ms > onset);
            assert!(is_in_time, "{payouts:?}: {avoided:?}");
        }
    }
}

#[test]
fn unknown_effects_are_each_looked_up_once_at_a_slow_pace() {
    let keeper = Node::named("k", Role::Keeper);
    let view = View::founding(Shape { copies: 2, shards: 1 }, vec![keeper]);
    let mut schedule = LookupSchedule::default();
    for key in (0..100).map(nth_key) {
        let mut row =
            EffectRow { key, is_stopped: true, maybe_performed: true, ..row(Stage::Open) };
        row.extras.set(EffectExtra::Lookups(Default::default()));
        schedule.review(at(0), key, Some(&row));
    }
    schedule.review(at(0), nth_key(0), None);
    assert_eq!(schedule.next_wake(&view), at(1000).moment);
    let asked = [0, 1000, 2000, 3000].map(|from| {
        (from..from + 1000).map(|ms| schedule.take_due(at(ms).moment, &view).count()).sum::<usize>()
    });
    assert_eq!((asked, schedule.next_wake(&view)), ([0, 50, 49, 0], Moment::NEVER));
}
