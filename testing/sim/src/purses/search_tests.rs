//! What the search for half-done calls lists, and what it must leave alone.

use std::time::Duration;

use twinrun_client::{Answer, Error, Invocation, Question};
use twinrun_proto::admin::{AdminAnswer, ParkedSend, SendAction, ShardAsk};
use twinrun_proto::atomic::search::{SearchAnswer, SearchAsk, SearchId, SearchStep};
use twinrun_proto::retention::RetentionEdit;
use twinrun_proto::view::Change;
use twinrun_proto::{Name, Sealed, ShardId, Timestamp};

use super::handlers::Leg;
use super::purse;
use crate::workload::PATIENT;
use crate::{Cluster, Host, Image, Plan};

const SECOND: Duration = Duration::from_secs(1);

fn start(shards: u16, has_spare: bool) -> Cluster {
    let mut plan = Plan::calm(0);
    (plan.keepers, plan.shape.shards) = (3, shards);
    plan.features.extend(has_spare.then_some(crate::Feature::Spare));
    let mut cluster = Cluster::start(plan);
    cluster.run_for(SECOND);
    cluster
}

/// Shard 0 outlives the two followers of shard 1.
fn start_on_four_keepers() -> Cluster {
    start_on_four_keepers_with(Plan::calm(0))
}

fn start_on_four_keepers_with(mut plan: Plan) -> Cluster {
    (plan.keepers, plan.shape.shards) = (4, 2);
    let mut cluster = Cluster::start(plan);
    cluster.run_for(20 * SECOND);
    cluster
}

fn call(from: &Name, to: &Name) -> Leg {
    let onward = vec![Leg { to: to.clone(), amount: 1, ..Leg::default() }];
    Leg { to: from.clone(), onward, ..Leg::default() }
}

impl Cluster {
    fn run_to_end(&mut self, invocation: Invocation) {
        let answer = self.ask(PATIENT, [invocation.into()]).remove(0);
        assert!(matches!(answer, Ok(Answer::Concluded(_))), "{answer:?}");
        self.run_for(SECOND / 10);
    }

    fn pay_by_call(&mut self, key: &str, from: &Name, to: &Name) {
        self.run_to_end(Invocation::new(purse(from), "pay", key, &call(from, to)).unwrap());
    }

    fn recover_after(&mut self, loser: &Name, work: impl FnOnce(&mut Self)) {
        self.order_recovery_after(loser, work);
        self.search_for_half_done_calls().unwrap();
    }

    /// Every shard is recovered, and that of this purse loses what `work` has committed.
    fn order_recovery_after(&mut self, loser: &Name, work: impl FnOnce(&mut Self)) {
        let mut keepers = self.keepers();
        assert!(self.run_until(60 * SECOND, |it| keepers.iter().all(|host| it.is_ready(*host))));
        keepers.sort_by_key(|it| Some(*it) == self.leader(&purse(loser)));
        self.withhold_log(self.newest_view().shard_of(&purse(loser)), keepers[0]);
        work(self);
        self.run_for(SECOND / 2);
        self.cut_power(keepers[0]);
        self.tamper(|_, _, _| {});
        keepers[1..].iter().for_each(|keeper| self.swap_disk(*keeper, Image::default()));
        self.restart_and_recover(&keepers);
    }

    fn restart_and_recover(&mut self, keepers: &[Host]) {
        keepers.iter().for_each(|keeper| self.restart(*keeper));
        self.run_for(2 * SECOND);
        assert_eq!(self.recover_all(), Ok(()));
        self.run_for(6 * SECOND);
    }

    /// The leader of shard 1, which has this purse, is frozen, and runs `waiting` as it thaws. By then
    /// its followers have committed that call and `work`, and lost their disks.
    fn recover_from_thawed_leader(
        &mut self,
        loser: &Name,
        waiting: Invocation,
        work: impl FnOnce(&mut Self),
    ) {
        let (leader, mut others) = (self.leader(&purse(loser)).unwrap(), self.keepers());
        others.remove(0);
        others.retain(|it| *it != leader);
        self.read_purse(loser);
        self.block(&others, &[leader]);
        self.pause(leader);
        self.run_to_end(waiting);
        work(self);
        self.run_for(30 * SECOND);
        others.iter().for_each(|keeper| self.swap_disk(*keeper, Image::default()));
        self.resume(leader);
        self.run_for(SECOND);
        self.heal();
        self.restart_and_recover(&others);
        self.search_for_half_done_calls().unwrap();
    }

    fn lost_since(&mut self) -> Timestamp {
        let ask = ShardAsk::CallSearch(Sealed::new(SearchAsk::Status));
        let Some(AdminAnswer::CallSearch(answer)) = self.ask_past(ShardId(0), ask) else {
            panic!()
        };
        let Some(SearchAnswer::Status(status)) = answer.open() else { panic!() };
        status.lost_since.expect("it has been recovered")
    }

    fn half_done(&mut self) -> Vec<ParkedSend> {
        let mut lines = self.parked_sends().unwrap();
        lines.retain(|line| line.send.as_ref().is_some_and(|it| it.handler == "(half done)"));
        lines
    }

    fn split_off(&mut self, key: &Name) {
        let slots = self.newest_view().slots.clone();
        let slot = slots.slot_of(&purse(key));
        self.run_for(20 * SECOND);
        self.split(slots.owner(slot), slot.offset);
        assert!(self.run_until(60 * SECOND, |it| it.shard_count() > slots.count()));
        self.run_for(10 * SECOND);
    }

    fn erase_purse(&mut self, key: &Name) {
        let edit = RetentionEdit { erase_within_s: Some(4), ..Default::default() };
        self.order(Change::EditRetention(edit));
        self.run_to_end(Invocation::of_deletion(purse(key), "delete"));
        self.run_for(10 * SECOND);
    }
}

#[test]
fn equal_calls_that_one_entry_decides_are_each_listed() {
    let mut cluster = start(2, false);
    let ([buyer, seats @ ..], [shop]) = (cluster.purses_on::<3>(0), cluster.purses_on(1));
    cluster.recover_after(&shop, |it| {
        let input = (seats, call(&buyer, &shop));
        it.run_to_end(Invocation::new(purse(&buyer), "post_through", "k", &input).unwrap());
    });
    assert_eq!([&buyer, &shop].map(|it| cluster.read_purse(it).lines.len()), [2, 0]);
    assert_eq!(cluster.half_done().len(), 2);
}

#[test]
fn a_call_with_an_erased_part_is_whole() {
    // The third shard has no commit, so the search goes back to the beginning.
    let mut cluster = start(3, false);
    let ([buyer], [shop]) = (cluster.purses_on(0), cluster.purses_on(1));
    cluster.pay_by_call("k", &buyer, &shop);
    cluster.erase_purse(&shop);
    cluster.recover_after(&shop, |_| {});
    assert_eq!(cluster.half_done().len(), 0);
}

#[test]
fn a_call_with_an_expired_part_is_whole() {
    let mut cluster = start(3, false);
    let ([buyer], [shop, other]) = (cluster.purses_on(0), cluster.purses_on(1));
    let edit = RetentionEdit { keep_history_s: Some(160), ..Default::default() };
    cluster.order(Change::EditRetention(edit));
    cluster.pay_by_call("first", &buyer, &shop);
    cluster.run_for(2 * SECOND);
    cluster.pay_by_call("k", &buyer, &shop);
    // A span expires with its newest commit, so this keeps the shop's part for longer.
    cluster.run_for(15 * SECOND);
    cluster.pay_by_call("later", &shop, &other);
    cluster.run_for(145 * SECOND);
    cluster.recover_after(&shop, |it| it.pay_by_call("torn", &buyer, &shop));
    let lines = cluster.half_done();
    assert!(lines.len() == 1 && lines[0].reason.contains("torn"), "{lines:?}");
}

#[test]
fn a_call_is_listed_once_although_its_caller_moves_or_is_erased() {
    for (is_discarded, is_erased) in [(true, false), (true, true), (false, true)] {
        let mut cluster = start(2, false);
        let ([buyer], [shop]) = (cluster.purses_on(0), cluster.purses_on(1));
        cluster.recover_after(&shop, |it| it.pay_by_call("k", &buyer, &shop));
        let [line] = &cluster.half_done()[..] else { panic!("the call is not listed") };
        if is_discarded {
            cluster.intervene(line.id, SendAction::Discard);
        }
        cluster.split_off(&buyer);
        if is_erased {
            cluster.erase_purse(&buyer);
        }
        cluster.recover_after(&shop, |_| {});
        assert_eq!(cluster.half_done().len(), usize::from(!is_discarded));
    }
}

#[test]
fn a_listed_call_holds_up_no_equal_send_of_another_key() {
    let mut cluster = start(2, false);
    let ([buyer], [shop, sender]) = (cluster.purses_on(0), cluster.purses_on(1));
    let post = |key| Invocation::new(purse(&sender), "post", key, &call(&buyer, &shop)).unwrap();
    cluster.recover_after(&shop, |it| it.run_to_end(post("k")));
    assert_eq!(cluster.half_done().len(), 1);
    // The sender has lost its commit too, so the first key makes its send again.
    for key in ["another", "k"] {
        cluster.ask(PATIENT, [post(key).into()]);
        cluster.run_for(SECOND);
        assert_eq!([&buyer, &shop].map(|it| cluster.read_purse(it).lines.len()), [2, 1], "{key}");
    }
}

#[test]
fn a_spare_that_was_recovered_makes_calls_once_it_has_slots() {
    let mut cluster = start(2, true);
    let ([buyer], [shop]) = (cluster.purses_on(0), cluster.purses_on(1));
    cluster.recover_after(&shop, |_| {});
    cluster.split_off(&buyer);
    cluster.pay_by_call("k", &buyer, &shop);
}

#[test]
fn a_lost_call_whose_send_is_still_queued_makes_it_once() {
    let mut cluster = start(2, false);
    let ([sender], [buyer, shop]) = (cluster.purses_on(0), cluster.purses_on(1));
    let post = || Invocation::new(purse(&sender), "post", "k", &call(&buyer, &shop)).unwrap();
    cluster.set_handler_paused("purse/pay", true);
    cluster.run_for(SECOND);
    cluster.recover_after(&sender, |it| _ = it.ask(PATIENT, [post().into()]));
    cluster.ask(PATIENT, [post().into()]);
    cluster.set_handler_paused("purse/pay", false);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.read_purse(&buyer).lines.len(), 1, "its send has run twice");
}

#[test]
fn the_key_of_a_lost_or_half_done_call_has_ended_but_is_never_said_to_be_cancelled() {
    for (handler, is_discarded) in [("post", false), ("post", true), ("pay", false), ("pay", true)]
    {
        let mut cluster = start(2, false);
        let ([caller], [buyer, shop]) = (cluster.purses_on(0), cluster.purses_on(1));
        let leg = call(if handler == "pay" { &caller } else { &buyer }, &shop);
        let invocation = || Invocation::new(purse(&caller), handler, "k", &leg).unwrap();
        cluster.recover_after(&caller, |it| it.run_to_end(invocation()));
        let [line] = &cluster
            .parked_sends()
            .unwrap()
            .into_iter()
            .filter(|it| it.send.as_ref().is_some_and(|send| send.handler.starts_with('(')))
            .collect::<Vec<_>>()[..]
        else {
            panic!("the call is not listed once")
        };
        if is_discarded {
            cluster.intervene(line.id, SendAction::Discard);
            cluster.split_off(&caller);
        }
        let recall = || Question::Recall { entity: purse(&caller), key: "k".into(), reach: None };
        let cancel = || Question::Cancel { entity: purse(&caller), key: "k".into(), reach: None };
        for question in
            [recall(), invocation().into(), cancel(), invocation().into(), recall(), cancel()]
        {
            let answer = cluster.ask(PATIENT, [question]).remove(0);
            assert!(matches!(answer, Err(Error::KeyExpired)), "{handler}: {answer:?}");
        }
        assert_eq!(cluster.read_purse(&shop).lines.len(), 1);
    }
}

#[test]
fn the_repeat_of_a_lost_call_at_a_deleted_entity_is_not_told_that_nothing_ran() {
    let mut cluster = start(2, false);
    let ([buyer], [shop]) = (cluster.purses_on(0), cluster.purses_on(1));
    let pay = |key| Invocation::new(purse(&buyer), "pay", key, &call(&buyer, &shop)).unwrap();
    cluster.run_to_end(pay("kept"));
    cluster.recover_after(&buyer, |it| it.run_to_end(pay("k")));
    let [line] = &cluster.half_done()[..] else { panic!("the call is not listed") };
    cluster.intervene(line.id, SendAction::Discard);
    cluster.erase_purse(&buyer);
    let answer = cluster.ask(PATIENT, [pay("new").into()]).remove(0);
    assert!(matches!(answer, Err(Error::Refused { .. })), "{answer:?}");
    let recall = Question::Recall { entity: purse(&buyer), key: "k".into(), reach: None };
    for question in [pay("k").into(), recall] {
        let answer = cluster.ask(PATIENT, [question]).remove(0);
        assert!(matches!(answer, Err(Error::KeyExpired)), "{answer:?}");
    }
}

#[test]
fn a_recovered_shard_calls_no_key_unused_until_the_search_has_ended() {
    let mut cluster = start(2, false);
    let ([buyer], [shop]) = (cluster.purses_on(0), cluster.purses_on(1));
    cluster.pay_by_call("kept", &buyer, &shop);
    cluster.order_recovery_after(&buyer, |it| it.pay_by_call("lost", &buyer, &shop));
    let is_answered = |cluster: &mut Cluster, key: &str| {
        let recall = Question::Recall { entity: purse(&buyer), key: key.into(), reach: None };
        cluster.ask(PATIENT, [recall]).remove(0).is_ok()
    };
    let keys = ["kept", "lost", "unused"];
    assert_eq!(keys.map(|key| is_answered(&mut cluster, key)), [true, false, false]);
    cluster.search_for_half_done_calls().unwrap();
    assert_eq!(keys.map(|key| is_answered(&mut cluster, key)), [true, false, true]);
}

/// The shop has been paid by the first run. The operator books the debit, which leaves too little for a second.
#[test]
fn the_repeat_of_a_half_done_call_is_not_told_that_it_was_declined() {
    let mut cluster = start(2, false);
    let ([buyer], [shop]) = (cluster.purses_on(0), cluster.purses_on(1));
    let pay = |key, leg: &Leg| Invocation::new(purse(&buyer), "pay", key, leg).unwrap();
    let mut order = call(&buyer, &shop);
    order.onward[0].amount = 2000;
    cluster.recover_after(&buyer, |it| it.run_to_end(pay("k", &order)));
    let [line] = &cluster.half_done()[..] else { panic!("the call is not listed") };
    cluster.run_to_end(pay("by hand", &Leg { amount: -2000, ..Leg::default() }));
    cluster.intervene(line.id, SendAction::Discard);
    let [of_repeat, of_new_key] =
        ["k", "new"].map(|key| match cluster.ask(PATIENT, [pay(key, &order).into()]).remove(0) {
            Ok(Answer::Concluded(it)) => Some((it.conclusion.end, it.conclusion.orphans)),
            _ => None,
        });
    assert!(of_new_key.is_some());
    assert_eq!([&buyer, &shop].map(|it| cluster.read_purse(it).balance), [-2000, 2000]);
    assert_ne!(of_repeat, of_new_key, "the caller is only told of a decline");
}

/// The send is declined during the outage, so its bounce is all that remains.
#[test]
fn a_lost_call_whose_send_has_bounced_is_not_refunded_twice() {
    let mut cluster = start(2, false);
    let ([sender], [buyer]) = (cluster.purses_on(0), cluster.purses_on(1));
    let leg = Leg { to: buyer, refuses: true, ..Leg::default() };
    let post = || Invocation::new(purse(&sender), "post", "k", &leg).unwrap();
    cluster.set_handler_paused("purse/pay", true);
    cluster.run_for(SECOND);
    cluster.order_recovery_after(&sender, |it| _ = it.ask(PATIENT, [post().into()]));
    cluster.set_handler_paused("purse/pay", false);
    // The bounce runs after the first step of a search that is then killed.
    for shard in [0, 1].map(ShardId) {
        let step = SearchAsk::Step(SearchId(1), SearchStep::Pause);
        cluster.ask_past(shard, ShardAsk::CallSearch(Sealed::new(step))).unwrap();
    }
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.read_purse(&sender).returned.len(), 1);
    cluster.search_for_half_done_calls().unwrap();
    cluster.ask(PATIENT, [post().into()]);
    cluster.run_for(SECOND);
    assert_eq!(cluster.read_purse(&sender).returned.len(), 1);
}

#[test]
fn the_leader_of_an_idle_shard_logs_the_time_from_which_a_recovery_counts() {
    let mut cluster = start(1, false);
    let [idle] = cluster.purses_on(0);
    cluster.run_for(500 * SECOND);
    let before = cluster.wall_clock(0);
    cluster.run_for(120 * SECOND);
    cluster.order_recovery_after(&idle, |_| {});
    assert!(cluster.lost_since() > before);
}

/// Its leaders log no time, like those of release 0.5.
fn plan_with_no_logged_time() -> Plan {
    let mut plan = Plan::calm(0);
    plan.tuning.first_time_mark = 3600 * SECOND;
    plan
}

#[test]
fn a_recovery_counts_from_the_last_proven_commit_if_no_time_was_logged() {
    let mut cluster = Cluster::start(plan_with_no_logged_time());
    let [payer, payee] = cluster.purses_on(0);
    let before = cluster.wall_clock(0);
    cluster.run_for(20 * SECOND);
    cluster.pay_by_call("proven", &payer, &payee);
    cluster.pay_by_call("shows that", &payer, &payee);
    cluster.order_recovery_after(&payer, |it| it.pay_by_call("lost", &payer, &payee));
    assert!(cluster.lost_since() > before, "the lost time counts from 1970");
}

#[test]
fn a_call_that_an_undone_split_leaves_half_done_is_listed() {
    let mut cluster = start(1, false);
    let mut purses = cluster.purses_on::<2>(0);
    let slots = cluster.newest_view().slots.clone();
    purses.sort_by_key(|it| slots.slot_of(&purse(it)).offset);
    let [stays, moves] = &purses;
    cluster.run_for(20 * SECOND);
    cluster.recover_after(stays, |it| {
        it.pay_by_call("k", stays, moves);
        let slot = slots.slot_of(&purse(moves));
        it.split(slots.owner(slot), slot.offset);
        assert!(it.run_until(9 * SECOND, |it| it.shard_count() == 2));
        it.run_for(5 * SECOND);
    });
    assert_eq!([stays, moves].map(|it| cluster.read_purse(it).lines.len()), [0, 1]);
    assert!(!cluster.half_done().is_empty(), "it is half done, and not listed");
}

/// The leader is cut off once it has sent so many messages with entries, and its successor ends the call.
/// The recovery takes the parent back to that leader's log, and the child keeps the successor's part.
/// Gives whether the call has both its parts.
fn cut_off_during_a_call(mut messages: u32) -> (bool, Vec<ParkedSend>) {
    let mut cluster = start(1, false);
    let mut purses = cluster.purses_on::<2>(0);
    let slots = cluster.newest_view().slots.clone();
    purses.sort_by_key(|it| slots.slot_of(&purse(it)).offset);
    let [stays, moves] = &purses;
    cluster.run_for(20 * SECOND);
    let mut keepers = cluster.keepers();
    keepers.sort_by_key(|it| Some(*it) != cluster.leader(&purse(stays)));
    let survivor = keepers[0];
    cluster.tamper(move |from, to, message| {
        let is_its_log = message.pointer("/Replica/0") == Some(&0.into())
            && message.pointer("/Replica/1/Log").is_some();
        if is_its_log && messages == 0 && [from, to].contains(&survivor) {
            *message = "Pong".into();
        } else if is_its_log && message.pointer("/Replica/1/Log/message/entries/0").is_some() {
            messages = messages.saturating_sub(1);
        }
    });
    cluster.pay_by_call("k", stays, moves);
    cluster.split_off(moves);
    cluster.cut_power(survivor);
    cluster.tamper(|_, _, _| {});
    keepers[1..].iter().for_each(|keeper| cluster.swap_disk(*keeper, Image::default()));
    cluster.restart_and_recover(&keepers);
    cluster.search_for_half_done_calls().unwrap();
    (purses.iter().all(|it| cluster.read_purse(it).lines.len() == 1), cluster.half_done())
}

fn lines_of_a_call_with_both_parts() -> Option<Vec<ParkedSend>> {
    let mut runs = (0..24).step_by(2).map(cut_off_during_a_call);
    runs.find(|(has_both_parts, lines)| *has_both_parts && !lines.is_empty()).map(|it| it.1)
}

/// Both runs have moved the same amount here, but no history shows that.
#[test]
#[should_panic(expected = "a whole call is listed")]
fn known_issue_a_call_that_two_runs_have_made_whole_is_not_listed() {
    assert!(lines_of_a_call_with_both_parts().is_none(), "a whole call is listed");
}

#[test]
fn a_call_that_moved_snapshots_of_different_moments_have_torn_is_listed() {
    let mut cluster = start(2, false);
    let ([buyer], [shop]) = (cluster.purses_on(0), cluster.purses_on(1));
    cluster.run_for(5 * SECOND);
    let earlier = Vec::from_iter(cluster.keepers().into_iter().map(|it| (it, cluster.image(it))));
    cluster.pay_by_call("k", &buyer, &shop);
    cluster.run_for(SECOND);
    earlier.iter().for_each(|(keeper, _)| cluster.cut_power(*keeper));
    for (keeper, disk) in &earlier {
        let torn = cluster.image(*keeper).with_shard_of(ShardId(1), disk);
        cluster.swap_disk(*keeper, torn.copied());
        cluster.restart(*keeper);
        cluster.declare_moved(*keeper);
    }
    cluster.run_for(20 * SECOND);
    assert!(!cluster.has_formed(), "torn books serve with no recovery");
    cluster.recover_moved_disks();
    assert_eq!([&buyer, &shop].map(|it| cluster.read_purse(it).lines.len()), [1, 0]);
    assert!(!cluster.half_done().is_empty(), "it is half done, and not listed");
}

#[test]
fn a_call_that_is_made_up_of_two_runs_is_not_listed_as_if_a_part_were_missing() {
    let found = lines_of_a_call_with_both_parts();
    let lines = found.expect("one cut comes just after the entry that decides the call");
    assert_eq!(lines.len(), 2, "{lines:?}");
    for ParkedSend { reason, .. } in lines {
        let names_both = reason.matches("version 1 of purse/").count() == 2;
        assert!(names_both && reason.contains("may be whole already"), "{reason}");
    }
}

#[test]
fn a_thawed_leaders_last_commit_hides_no_lost_call() {
    assert_thawed_leader_hides_no_lost_call(start_on_four_keepers());
}

#[test]
fn a_thawed_leaders_last_commit_hides_no_lost_call_if_no_time_was_logged() {
    let mut cluster = start_on_four_keepers_with(plan_with_no_logged_time());
    let [.., payer, payee] = cluster.purses_on::<4>(1);
    cluster.pay_by_call("proven", &payer, &payee);
    assert_thawed_leader_hides_no_lost_call(cluster);
}

fn assert_thawed_leader_hides_no_lost_call(mut cluster: Cluster) {
    let ([sender, late], [buyer, shop]) = (cluster.purses_on(1), cluster.purses_on(0));
    let post = || Invocation::new(purse(&sender), "post", "k", &call(&buyer, &shop)).unwrap();
    let waiting = Invocation::new(purse(&late), "pay", "late", &Leg::default()).unwrap();
    cluster.recover_from_thawed_leader(&sender, waiting, |it| it.run_to_end(post()));
    assert_eq!(cluster.read_purse(&late).lines.len(), 1, "the leader logged nothing as it thawed");
    cluster.ask(PATIENT, [post().into()]);
    cluster.run_for(SECOND);
    assert_eq!(cluster.read_purse(&buyer).lines.len(), 1, "its send has run twice");
}

/// The key has an outcome, so the search does not list it.
#[test]
fn a_call_that_a_thawed_leader_and_its_successor_both_ran_sends_once() {
    let mut cluster = start_on_four_keepers();
    let ([sender], [buyer, shop]) = (cluster.purses_on(1), cluster.purses_on(0));
    let post = Invocation::new(purse(&sender), "post", "both", &call(&buyer, &shop)).unwrap();
    cluster.recover_from_thawed_leader(&sender, post, |_| {});
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.read_purse(&buyer).lines.len(), 1, "its send has run twice");
    let mut parked = cluster.parked_sends().unwrap();
    parked.retain(|it| it.reason.starts_with("it may have run already"));
    assert_eq!(parked.len(), 1);

    cluster.intervene(parked[0].id, SendAction::Retry);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.read_purse(&buyer).lines.len(), 2, "an operator cannot run it");
}
