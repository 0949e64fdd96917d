//! Forced recoveries beside splits, round after round, while clients repeat all their keys.
//!
//! Each order debits one till and credits another, by an atomic call, a send, a timer or an outcome
//! handler, and each credit pays out. The operator discards nothing, so what is listed stays blocked.

mod handlers;
mod holds;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub(crate) use handlers::register;
use handlers::{CALLS, Order, Till};
use rand::Rng;
use twinrun_client::calls::Patience;
use twinrun_client::{Answer, Invocation, Question};
use twinrun_handler::State;
use twinrun_proto::admin::EffectState;
use twinrun_proto::commits::Cause;
use twinrun_proto::{Entity, Name, ShardId};

use crate::hosts::{Job, Purpose};
use crate::plan::pick;
use crate::workload::PATIENT;
use crate::{Cluster, Host, Image, Plan};

const SECOND: Duration = Duration::from_secs(1);
const TILLS: usize = 12;

fn till(key: &str) -> Entity {
    Entity::new(Till::TYPE, key).expect("the simulator's names are valid")
}

fn name(nth: usize) -> Name {
    format!("t{}", nth % TILLS).into()
}

struct Shop {
    cluster: Cluster,
    orders: Vec<Order>,
    /// When disks were lost.
    losses: Vec<u64>,
}

impl Shop {
    fn open(seed: u64) -> Self {
        let mut plan = Plan::calm(seed);
        (plan.keepers, plan.shape.shards) = (3 + seed as usize % 2, 2);
        plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
        Self { cluster: Cluster::start(plan), orders: Vec::new(), losses: Vec::new() }
    }

    fn call(&mut self, order: &Order, within: Duration) {
        let (handler, key) = (CALLS[order.id % CALLS.len()], order.id.to_string());
        let question = Invocation::new(till(&order.from), handler, &key, order).unwrap().into();
        let after = within.mul_f32(self.cluster.world.dice.random());
        let patience = Patience::insisting(SECOND);
        self.cluster.submit(after, Job { question, patience, purpose: Purpose::Unheeded });
    }

    fn take_orders(&mut self, count: usize, span: Duration) {
        for _ in 0..count {
            let dice = &mut self.cluster.world.dice;
            let from = dice.random_range(0..TILLS);
            let (from, to) = (name(from), name(from + dice.random_range(1..TILLS)));
            let delay = SECOND / 10 * pick(dice, &[1, 10, 30]);
            let order = Order { id: self.orders.len(), run: 0, from, to, delay };
            self.call(&order, span);
            self.orders.push(order);
        }
    }

    fn repeat_keys(&mut self, span: Duration) {
        self.orders.clone().iter().for_each(|order| self.call(order, span));
    }

    fn holders(&self, shard: ShardId) -> [Host; 3] {
        let replicas = self.cluster.newest_view().placement[&shard].replicas;
        [0, 1, 2].map(|nth| self.cluster.world.network.hosts[&replicas[nth]])
    }

    /// The survivor stops getting each log at a time of its own, before or during a split, or never.
    fn split_and_lose_two_disks(&mut self) {
        let (view, dice) = (self.cluster.newest_view(), &mut self.cluster.world.dice);
        let parent = view.shard_of(&till(&name(dice.random_range(0..TILLS))));
        let mut holders = self.holders(parent);
        holders.rotate_left(self.cluster.world.dice.random_range(0..3));
        let mut logs = vec![parent, parent, parent, view.slots.next_shard(), ShardId::DIRECTORY];
        logs.extend(view.slots.shards());
        let mut withheld = BTreeSet::new();
        for step in 0..5 {
            let span = SECOND / 1000 * pick(&mut self.cluster.world.dice, &[3, 20, 200, 1500]);
            self.take_orders(10, 2 * span);
            if step == 1 {
                self.cluster.split(parent, view.slots.range_of(parent).unwrap().middle());
            }
            self.cluster.run_for(span);
            withheld.insert(pick(&mut self.cluster.world.dice, &logs));
            self.cluster.withhold_logs(Vec::from_iter(withheld.clone()), holders[0]);
        }
        self.cluster.run_for(SECOND / 10);
        self.lose_two_disks(holders);
    }

    fn lose_two_disks(&mut self, holders @ [survivor, lost @ ..]: [Host; 3]) {
        self.losses.push(self.cluster.wall_clock(1000).0);
        self.cluster.cut_power(survivor);
        self.cluster.world.network.tampering = None;
        lost.into_iter().for_each(|keeper| self.cluster.swap_disk(keeper, Image::default()));
        holders.into_iter().for_each(|keeper| self.cluster.restart(keeper));
        self.cluster.run_for(2 * SECOND);
    }

    /// The operator gets to the other shards and the directory seconds after the first.
    fn recover(&mut self) {
        let first = self.cluster.world.dice.random_range(0..4);
        _ = self.cluster.recover_shards(&[ShardId(first)]);
        self.repeat_keys(6 * SECOND);
        self.cluster.run_for(2 * SECOND);
        let mut ends = (0..20).map(|_| {
            let planned = self.cluster.recover_all();
            self.cluster.run_for(3 * SECOND);
            let is_ready = |it: &Cluster| it.keepers().into_iter().all(|host| it.is_ready(host));
            (planned, is_ready(&self.cluster).then(|| self.cluster.search_for_half_done_calls()))
        });
        let failures = Vec::from_iter(ends.by_ref().take_while(|it| it.1 != Some(Ok(()))));
        assert!(failures.len() < 20, "a recovery does not end: {:?}", failures.last());
        assert!(self.cluster.run_until(60 * SECOND, |it| it.has_formed() && !it.is_splitting()));
        self.cluster.run_for(SECOND);
        let mut shards = self.cluster.lane_statuses().into_iter().flat_map(|lane| lane.shards);
        assert!(shards.all(|it| !it.are_calls_paused), "a shard waits for another search");
    }

    /// A settlement's handler may lead to the next effect.
    fn settle_effects(&mut self) {
        for _ in 0..2 {
            for effect in self.cluster.effects(EffectState::Unknown).unwrap() {
                self.cluster.settle(PATIENT, &effect, true);
            }
            self.cluster.run_for(SECOND);
        }
    }

    /// Returns how many calls are listed by name.
    fn check(&mut self) -> usize {
        // One key can run both on a leader that is cut off and on the next, and a recovery may keep commits
        // of each. A run after the recovery is right only if nothing is left of those.
        let losses = self.losses.clone();
        let round = |run: &u64| losses.partition_point(|loss| loss < run);
        let mut paid = BTreeSet::new();
        for payout in self.cluster.payouts() {
            let (step, run) = payout.reference.rsplit_once(' ').unwrap();
            assert!(paid.insert((step, round(&run.parse().unwrap()))), "{step} is paid twice");
        }
        let mut sums = BTreeMap::<usize, BTreeMap<u64, i64>>::new();
        for answer in
            self.cluster.ask(PATIENT, (0..TILLS).map(|it| Question::Read(till(&name(it)))))
        {
            let Ok(Answer::State(record)) = answer else { panic!("a read gives {answer:?}") };
            let till = record.map(|it| serde_json::from_slice::<Till>(&it.value).unwrap());
            for (order, run, change) in till.unwrap_or_default().lines {
                *sums.entry(order).or_default().entry(run).or_default() += change;
            }
        }
        let (mut named, mut in_ranges) = (BTreeSet::new(), 0);
        let listed = self.cluster.parked_sends().unwrap();
        let is_kept = |key| listed.iter().any(|line| self.cluster.is_kept_under(line, &till(key)));
        for line in &listed {
            match &line.send {
                Some(send) => {
                    let cause = Cause::parse(send.cause.as_deref().unwrap(), "");
                    named.insert((
                        cause.idempotency_key.parse::<usize>().unwrap(),
                        send.handler.clone(),
                    ));
                }
                None => in_ranges += crate::lost_commits::size_of_range(line),
            }
        }
        let mut halves = Vec::new();
        for (order, runs) in sums {
            let rounds = BTreeSet::from_iter(runs.keys().map(round));
            assert_eq!(rounds.len(), 1, "order {order} has run again, although commits remain");
            let is_whole = runs.values().all(|sum| *sum == 0);
            let is_named = |handler: &str| named.contains(&(order, handler.into()));
            let is_of_child =
                self.orders.get(order).is_some_and(|it| is_kept(&it.from) || is_kept(&it.to));
            if CALLS[order % CALLS.len()] == "move" {
                assert_ne!(
                    is_whole,
                    is_named("(half done)"),
                    "call {order} is whole and listed, or neither"
                );
            } else if !is_whole && !is_named("credit") && !is_of_child {
                halves.push(order);
            }
        }
        assert!(halves.len() <= in_ranges, "{in_ranges} lost sends are listed for {halves:?}");
        named.len()
    }
}

fn recover_round_after_round(seed: u64) -> usize {
    let (mut shop, mut named) = (Shop::open(seed), 0);
    shop.cluster.run_for(20 * SECOND);
    for _ in 0..3 {
        shop.split_and_lose_two_disks();
        shop.recover();
        shop.repeat_keys(SECOND);
        shop.cluster.run_for(6 * SECOND);
        shop.settle_effects();
        named = shop.check();
    }
    named
}

#[test]
fn recoveries_beside_splits_pay_nothing_twice_and_list_all_that_they_tear() {
    let torn: usize = crate::side_by_side(0..8, recover_round_after_round).sum();
    assert!(torn > 8, "few calls were torn");
}

/// An order from shard 1 to shard 0, and the keepers of shard 1, of which the last leads it. With four
/// keepers, shard 0 outlasts the loss of the other two.
fn shop_with_order(keepers: u64, call: &str) -> (Shop, Order, [Host; 3]) {
    let mut shop = Shop::open(keepers - 3);
    shop.cluster.run_for(3 * SECOND);
    let view = shop.cluster.newest_view();
    let on = |shard| (0..TILLS).map(name).find(|it| view.shard_of(&till(it)) == ShardId(shard));
    let (from, to) = (on(1).unwrap(), on(0).unwrap());
    let mut holders = shop.holders(ShardId(1));
    holders.sort_by_key(|it| Some(*it) == shop.cluster.leader(&till(&from)));
    let id = CALLS.iter().position(|it| *it == call).unwrap();
    (shop, Order { id, run: 0, from, to, delay: 6 * SECOND }, holders)
}

/// The survivor is a leader that was cut off. The recovery commits its debit, which the next leader made too.
#[test]
fn a_send_that_a_recovery_commits_pays_nothing_as_a_lost_commit_may_have_made_it_too() {
    let (mut shop, order, mut holders) = shop_with_order(4, "transfer");
    holders.reverse();
    shop.cluster.withhold_log(ShardId(1), holders[0]);
    for _ in 0..2 {
        shop.call(&order, Duration::ZERO);
        shop.cluster.run_for(3 * SECOND);
    }
    assert_eq!(shop.cluster.payouts().len(), 1);
    shop.lose_two_disks(holders);
    shop.recover();
    shop.check();
}

/// The survivor has the child's whole log, and a view from before the child began.
#[test]
fn a_parent_that_is_recovered_first_neither_starts_its_child_anew_nor_runs_its_work() {
    let (mut shop, order, holders) = shop_with_order(3, "schedule");
    shop.call(&order, Duration::ZERO);
    shop.cluster.run_for(SECOND);
    shop.cluster.withhold_log(ShardId(1), holders[0]);
    shop.cluster.split(ShardId(1), 1);
    assert!(shop.cluster.run_until(SECOND, |it| it.views().all(|view| view.split().is_some())));
    shop.cluster.hold_back_views(holders[0], true);
    shop.cluster.withhold_logs(vec![ShardId(1), ShardId::DIRECTORY], holders[0]);
    shop.cluster.run_for(8 * SECOND);
    assert_eq!((shop.cluster.shard_count(), shop.cluster.payouts().len()), (3, 1));
    shop.cluster.cut_power(holders[0]);
    shop.cluster.hold_back_views(holders[0], false);
    shop.lose_two_disks(holders);
    shop.cluster.recover_shards(&[ShardId(0), ShardId(1)]).unwrap();
    shop.cluster.run_for(8 * SECOND);
    shop.recover();
    let handlers =
        shop.cluster.history_of(till(&order.to)).unwrap().into_iter().map(|it| it.handler);
    assert_eq!(handlers.filter(|it| *it == "credit").count(), 1, "a credit has no debit");
}
