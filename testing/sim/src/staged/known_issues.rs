//! Open bugs. Each test asserts the right behaviour last, and is expected to fail there.

use std::time::Duration;

use rand::seq::IndexedRandom;
use serde_json::Value;
use twinrun_client::{Answer, Invocation, Question};
use twinrun_proto::BuildId;
use twinrun_proto::effect::{Fate, Unsent};
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_proto::request::Record;
use twinrun_proto::view::{Change, ServicePolicy, Trial};

use super::builds::{begin_paying, start_trial};
use super::puppets::{Step, app};
use super::stage::{PATIENCE, SECOND, crowd, one_schema, puppet, stage, stage_on, two_schemas};
use crate::hosts::{Job, Purpose};
use crate::outside::respond;
use crate::{Cluster, Plan};

impl Cluster {
    fn record_of(&mut self, key: &str) -> Option<Record> {
        match self.ask_once(Question::Read(puppet(key))) {
            Ok(Answer::State(record)) => record,
            other => panic!("{other:?}"),
        }
    }

    /// Whether the bank gets 12 new payouts of this puppet within 10 s.
    fn pays_soon(&mut self, key: &str) -> bool {
        self.play(key, &vec![Step::Pay; 12]).unwrap();
        let paid = |it: &Self| it.payouts().iter().filter(|it| it.account == key).count();
        self.run_until(10 * SECOND, |it| paid(it) == 12)
    }

    /// Has each caller ask one question after another for this long. Gives each one's longest wait.
    fn longest_waits(
        &mut self,
        callers: usize,
        span: Duration,
        mut next_question: impl FnMut(&mut Self, usize) -> Question,
    ) -> Vec<Duration> {
        let end = self.world.now + span;
        let (mut asked_at, mut longest) =
            (vec![self.world.now; callers], vec![Duration::ZERO; callers]);
        self.record.awaited = Vec::from_iter((0..callers).map(|_| None));
        let mut idle = Vec::from_iter(0..callers);
        while self.world.now < end {
            for caller in idle {
                (asked_at[caller], self.record.awaited[caller]) = (self.world.now, None);
                let (question, purpose) = (next_question(self, caller), Purpose::Awaited(caller));
                self.submit(Duration::ZERO, Job { question, patience: PATIENCE, purpose });
            }
            self.run_until(end - self.world.now, |it| {
                it.record.awaited.iter().any(Option::is_some)
            });
            idle = Vec::from_iter((0..callers).filter(|it| self.record.awaited[*it].is_some()));
            for (longest, asked_at) in longest.iter_mut().zip(&asked_at) {
                *longest = (*longest).max(self.world.now - *asked_at);
            }
        }
        longest
    }
}

/// Each message and each sync takes this long.
fn six_shards(delay: Duration) -> Cluster {
    let mut plan = Plan::calm(0);
    (plan.shape.shards, plan.latency, plan.sync) = (6, delay, delay);
    stage_on(plan, one_schema, &[6])
}

/// The active build then cannot read it, so the trial's end is refused.
#[test]
#[should_panic(expected = "the later schema has spread")]
fn known_issue_an_atomic_call_keeps_a_trials_schema_within_its_share() {
    let mut cluster = stage(two_schemas, &[6, 6]);
    let (tried, outside) = start_trial(&mut cluster);
    assert_eq!(cluster.play(&outside[0], &[Step::Grow(1)]), Ok(1));
    cluster.play(&tried, &[Step::Call((&outside[0]).into())]).unwrap();
    assert_eq!(cluster.record_of(&outside[0]).unwrap().schema, 1, "the later schema has spread");
}

#[test]
#[should_panic(expected = "it stays in the deleted entity")]
fn known_issue_a_posting_is_not_left_in_a_deleted_entity() {
    let mut cluster = stage(one_schema, &[6]);
    cluster.play("ann", &[Step::Grow(1)]).unwrap();
    cluster.commit::<Value>(Invocation::of_deletion(puppet("ann"), "end")).unwrap();
    let mut holds_anything = |steps: &[Step]| {
        cluster.play("bob", steps).unwrap();
        cluster.run_for(60 * SECOND);
        cluster.record_of("ann").is_some_and(|it| it.value.ends_with(b"x\"}"))
    };
    assert!(!holds_anything(&[]));
    assert!(!holds_anything(&[Step::Post("ann".into())]), "it stays in the deleted entity");
}

#[test]
#[should_panic(expected = "the paid call holds its entity")]
fn known_issue_a_paid_call_whose_copies_differ_once_frees_its_entity_without_a_second_crew() {
    let mut cluster = stage(one_schema, &[6]);
    let spares = cluster.workers().split_off(3);
    spares.iter().for_each(|worker| cluster.kill(*worker));
    begin_paying(&mut cluster, "ann", &[Step::PayNow, Step::Grow(1)]);
    let once = Fault { count: Some(1), ..Fault::always(FaultKind::FlipWrite) };
    cluster.inject(cluster.workers()[0], once);
    cluster.run_for(10 * SECOND);
    assert!(cluster.tally().marks.contains_key("copies diverged"));
    cluster.run_for(320 * SECOND);
    assert_eq!(cluster.play("bob", &[Step::Grow(1)]), Ok(1));
    let with_one_crew = cluster.play("ann", &[Step::Grow(1)]);

    spares.iter().for_each(|worker| cluster.restart(*worker));
    assert_eq!(cluster.play("ann", &[Step::Grow(1)]), Ok(1));
    assert!(with_one_crew.is_ok(), "the paid call holds its entity");
}

#[test]
#[should_panic(expected = "the trial slows them")]
fn known_issue_a_trial_whose_workers_get_429_slows_no_payout_outside_its_share() {
    let is_outsider_paid = |is_throttled: bool| {
        let (mut cluster, trial) =
            (stage(|_| app::<1, 1>(), &[6, 6]), Trial { build: BuildId(2), percent: 10 });
        cluster.enact(Change::TryBuild(trial));
        let (inside, outside): (Vec<_>, Vec<_>) =
            crowd().into_iter().partition(|key| trial.covers(&puppet(key)));
        let on_trial = cluster.workers().split_off(6);
        cluster.outside.obstacle = Some(Box::new(move |_, sender| {
            (is_throttled && on_trial.contains(&sender)).then(|| Fate::Answered(respond(429, "{}")))
        }));
        cluster.keep_playing(&inside, &[Step::Pay], 300, 3 * SECOND);
        cluster.run_for(3 * SECOND);
        cluster.pays_soon(&outside[0])
    };
    assert!(is_outsider_paid(false));
    assert!(is_outsider_paid(true), "the trial slows them");
}

#[test]
#[should_panic(expected = "they use up the service's limit")]
fn known_issue_effects_that_no_build_can_read_slow_no_other_payout() {
    let is_bob_paid = |unreadable| {
        let mut cluster = stage(one_schema, &[6]);
        cluster.set_bank_policy(ServicePolicy { max_per_s: Some(10), ..Default::default() });
        cluster.run_for(SECOND);
        cluster.outside.obstacle = Some(Box::new(|claim, _| {
            let is_anns = String::from_utf8_lossy(&claim.request).contains(r#""ann""#);
            is_anns.then(|| Fate::Unsent(Unsent::Unreadable("a field would be dropped".into())))
        }));
        cluster.play("ann", &vec![Step::Pay; unreadable]).unwrap();
        // By then each has been handed back.
        cluster.run_for(60 * SECOND);
        assert!(cluster.payouts().is_empty());
        cluster.pays_soon("bob")
    };
    assert!(is_bob_paid(1));
    assert!(is_bob_paid(300), "they use up the service's limit");
}

#[test]
#[should_panic(expected = "the read finds no instant")]
fn known_issue_a_read_of_several_may_name_an_entity_that_keeps_posting_to_itself() {
    let (mut cluster, payers) = (six_shards(SECOND / 500), &crowd()[..5]);
    let fee = [Step::Grow(1), Step::Post("fees".into())];
    let names = Vec::from_iter(payers.iter().map(|key| puppet(key)).chain([puppet("fees")]));
    cluster.keep_playing(payers, &fee, 1000, 10 * SECOND);
    cluster.run_for(SECOND);
    cluster.ask_once(Question::read_all(&names).unwrap()).unwrap();
    cluster.play("fees", &[Step::Churn]).unwrap();
    cluster.run_for(SECOND);
    let answer = cluster.ask_once(Question::read_all(&names).unwrap());
    assert!(answer.is_ok(), "the read finds no instant: {answer:?}");
}

/// The delays stand for a busy host, as handlers take no virtual time.
#[test]
#[should_panic(expected = "the readers delay a payment")]
fn known_issue_two_readers_of_twenty_entities_delay_no_payment_by_a_second() {
    let longest_wait = |readers: usize| {
        let (mut cluster, keys) = (six_shards(SECOND / 200), &crowd()[..20]);
        let names = Vec::from_iter(keys.iter().map(|key| puppet(key)));
        let waits = cluster.longest_waits(readers + 20, 4 * SECOND, |cluster, caller| {
            if caller < readers {
                return Question::read_all(&names).unwrap();
            }
            let [from, to] = keys.choose_multiple_array(&mut cluster.world.dice).unwrap();
            cluster.cue(&from, &[Step::Grow(1), Step::Call(to.into())])
        });
        waits[readers..].iter().copied().max().unwrap()
    };
    assert!(longest_wait(0) < SECOND);
    assert!(longest_wait(2) < SECOND, "the readers delay a payment");
}
