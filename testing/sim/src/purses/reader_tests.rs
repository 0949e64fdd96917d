//! What the change feed shows of atomic calls whose entities are still lent.

use std::time::Duration;

use twinrun_check::Operation;
use twinrun_client::{Answer, Invocation, Patience};
use twinrun_proto::admin::{AdminAnswer, EffectState, ShardAsk};
use twinrun_proto::commits::{FeedAsk, FeedPosition, PastAsk};
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_proto::lists::{List, ListAsk};
use twinrun_proto::{Name, ShardId};

use super::handlers::Leg;
use super::{purse, random_leg};
use crate::{Cluster, Plan};

const SECOND: Duration = Duration::from_secs(1);

/// With a caller on shard 0, and a callee on shard 1.
fn two_shards(seed: u64) -> (Cluster, [Name; 2]) {
    let mut plan = Plan::calm(seed);
    (plan.keepers, plan.shape.shards) = (3, 2);
    plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
    let mut cluster = Cluster::start(plan);
    cluster.run_for(SECOND);
    let ([caller], [callee]) = (cluster.purses_on(0), cluster.purses_on(1));
    (cluster, [caller, callee])
}

impl Cluster {
    /// Whether the call is confirmed within `wait`.
    fn call_within(&mut self, wait: Duration, [caller, callee]: &[Name; 2], nth: usize) -> bool {
        let leg = random_leg(&mut self.world.dice, nth, std::slice::from_ref(caller), &[]);
        let leg = Leg { amount: 1, refuses: false, sends_thanks: false, looks_up: false, ..leg };
        let onward = vec![Leg { to: callee.clone(), onward: Vec::new(), ..leg.clone() }];
        let call = Invocation::new(purse(caller), "pay", &nth.to_string(), &Leg { onward, ..leg });
        let answer = self.ask(Patience::insisting(wait), [call.unwrap().into()]).remove(0);
        matches!(answer, Ok(Answer::Concluded(_)))
    }

    fn commits_in_feed(&mut self, shard: u16) -> usize {
        let ask = FeedAsk { from: FeedPosition::START, filter: Default::default(), limit: 1000 };
        let (patience, ask) = (Patience::insisting(SECOND / 4), ShardAsk::Past(PastAsk::Feed(ask)));
        let answer = self.ask_shard(patience, ShardId(shard), ask);
        let Some(AdminAnswer::Feed(part)) = answer else { panic!("{answer:?}") };
        part.open().filter(|part| part.is_at_end).unwrap().commits.len()
    }
}

#[test]
fn a_feed_that_has_caught_up_has_the_callees_part_of_each_confirmed_call() {
    for seed in 0..5 {
        let (mut cluster, purses) = two_shards(seed);
        let slow = Fault { ms: 10, rate: 0.5, ..Fault::always(FaultKind::SlowDisk) };
        cluster.keepers().into_iter().for_each(|it| cluster.inject(it, slow.clone()));
        for nth in 1..=20 {
            assert!(cluster.call_within(5 * SECOND, &purses, nth));
            assert_eq!(cluster.commits_in_feed(1), nth, "seed {seed}");
        }
    }
}

/// The stall begins at each step of the call. At some, the loan cannot come back while it lasts.
#[test]
fn the_feed_does_not_wait_for_a_call_whose_handlers_stall() {
    let probes = (1..10).map(|hops| {
        let (mut cluster, purses) = two_shards(0);
        cluster.call_within(cluster.plan.latency * hops, &purses, 1);
        let entity = Some(purse(&purses[0]));
        let stall = Fault { entity, ms: 5000, ..Fault::always(FaultKind::Stall) };
        cluster.workers().into_iter().for_each(|it| cluster.inject(it, stall.clone()));
        for _ in 0..10 {
            cluster.run_for(SECOND / 10);
            let decided = cluster.commits_in_feed(0);
            assert!(cluster.commits_in_feed(1) >= decided);
        }
        cluster.tally().marks.get("a loan is probed for a reader").copied()
    });
    assert!(probes.flatten().max() > Some(1), "no loan outlasted a reading");
}

/// The borrower may be a shard that has stopped, and an effect must be looked at before it is settled.
#[test]
fn a_question_about_one_effect_waits_for_no_other_entitys_loan() {
    for hops in 1..10 {
        let (mut cluster, purses) = two_shards(0);
        cluster.set_bank_paused(true);
        // The pause is only ordered so far, and the payouts could overtake it.
        cluster.run_for(SECOND);
        for account in ["a", "b", "c", "d", "e", "f"] {
            cluster.invoke(account, Operation::Deposit { amount: 1 });
            cluster.invoke(account, Operation::Payout { destination: "iban".into(), amount: 1 });
        }
        let effects = cluster.effects(EffectState::Pending).unwrap();
        let key = effects.iter().map(|it| it.key).find(|key| key.shard == ShardId(1)).unwrap();
        cluster.call_within(cluster.plan.latency * hops, &purses, 1);
        let entity = Some(purse(&purses[0]));
        let stall = Fault { entity, ms: 5000, ..Fault::always(FaultKind::Stall) };
        cluster.workers().into_iter().for_each(|it| cluster.inject(it, stall.clone()));
        cluster.run_for(SECOND / 10);
        let ask = ShardAsk::List(ListAsk::Effect(key));
        let answer = cluster.ask_shard(Patience::insisting(SECOND), key.shard, ask);
        assert!(matches!(answer, Some(AdminAnswer::Effect(_))), "{answer:?}");
        assert_eq!(cluster.tally().marks.get("a loan is probed for a reader"), None);
    }
}

#[test]
#[should_panic(expected = "the lender gives no list")]
fn known_issue_a_shard_lists_its_effects_while_an_entity_is_lent_to_a_shard_with_no_leader() {
    let has_list_after = |hops: u32| {
        let (mut cluster, purses) = two_shards(0);
        if hops > 0 {
            cluster.call_within(cluster.plan.latency * hops, &purses, 1);
        }
        cluster.stop_shard(ShardId(0));
        cluster.run_for(5 * SECOND);
        let ask = List::Effects(EffectState::Pending).page(Default::default(), 10);
        cluster.ask_shard(Patience::insisting(10 * SECOND), ShardId(1), ask).is_some()
    };
    assert!(has_list_after(0));
    // The shard stops at each step of the call, and has the loan at some.
    assert!((1..20).all(has_list_after), "the lender gives no list");
}
