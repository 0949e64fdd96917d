//! Workers that are paused, slow, cut off, dead or skewed, and keepers that are.

use rand::Rng;
use twinrun_proto::admin::Health;
use twinrun_proto::fault::FaultKind;

use super::ms;
use super::rig::Rig;

const MIX: &[&str] = &["add", "ask_first", "ask_in_turn"];

fn busy_rig(handlers: &[&str]) -> Rig {
    let mut rig = Rig::new(3, 15);
    rig.load(handlers, ms(20));
    rig
}

#[test]
fn a_paused_worker_is_replaced_in_milliseconds_and_let_back() {
    for (handlers, limit) in [(&["add"][..], ms(5)), (MIX, ms(35))] {
        for worker in 0..15 {
            let mut rig = busy_rig(handlers);
            let paused_at = rig.moment;
            rig.hosts[worker].paused_until = paused_at + ms(300);
            rig.load(handlers, ms(200));
            assert_eq!(rig.health(worker), Health::Slow);
            assert!(rig.hosts[worker].last_dispatch < paused_at + ms(20));
            rig.assert_all_committed();
            assert!(rig.longest_wait() < limit, "{:?}", rig.longest_wait());

            rig.run_for(ms(2500));
            rig.load(handlers, ms(30));
            assert_eq!((rig.health(worker), rig.divergences()), (Health::Up, 0));
            assert!(rig.hosts[worker].last_dispatch > paused_at + ms(300));
        }
    }
}

#[test]
fn a_killed_or_half_connected_worker_costs_no_error() {
    let mut rig = busy_rig(MIX);
    rig.kill(1);
    rig.muted.insert(2);
    rig.load(MIX, ms(1200));
    rig.assert_all_committed();
    assert!(rig.longest_wait() < ms(35), "{:?}", rig.longest_wait());
    assert_eq!((rig.health(1), rig.health(2)), (Health::Down, Health::Down));

    rig.hosts[1].restart();
    rig.muted.clear();
    rig.run_for(ms(3000));
    assert_eq!((rig.health(1), rig.health(2)), (Health::Up, Health::Up));
}

#[test]
fn a_worker_that_is_only_slow_gets_little_work() {
    let mut rig = busy_rig(&["add"]);
    rig.hosts[3].dispatch_time = ms(15);
    rig.load(&["add"], ms(3000));
    rig.assert_all_committed();
    assert!(rig.longest_wait() < ms(5), "{:?}", rig.longest_wait());
    assert!(rig.hosts[3].dispatches < rig.hosts[4].dispatches / 20);
}

#[test]
fn a_follower_that_stalls_costs_no_second_lookup() {
    let mut rig = Rig::new(3, 6);
    rig.hosts.iter_mut().for_each(|host| host.lookup_time = ms(10));
    rig.invoke("a", "ask_in_turn", "1");
    rig.run_for(ms(1));
    let follower = rig.hosts.iter_mut().find(|host| host.dispatches == 1 && host.lookups == 0);
    follower.unwrap().paused_until = rig.moment + ms(1000);
    rig.assert_all_committed();
    assert!(rig.longest_wait() < ms(30));
    assert_eq!(rig.hosts.iter().map(|host| host.lookups).sum::<usize>(), 2);
}

#[test]
fn waiting_on_a_service_is_not_a_stall() {
    let mut rig = Rig::new(3, 6);
    rig.hosts.iter_mut().for_each(|host| host.lookup_time = ms(4000));
    rig.load(MIX, ms(20));
    rig.assert_all_committed();
    assert_eq!(rig.total(|invocation| invocation.setbacks), 0);
    assert_eq!(rig.scheduler.executions(), 3 * 4 * 20);
}

#[test]
fn a_slow_handler_outlasts_workers_that_hiccup() {
    for handler in ["ask_first", "ask_in_turn"] {
        let mut rig = Rig::new(3, 6);
        rig.hosts.iter_mut().for_each(|host| host.lookup_time = ms(4000));
        rig.invoke("a", handler, "1");
        for _ in 0..4 {
            rig.run_for(ms(1900));
            let until = rig.moment + ms(200);
            rig.hosts.iter_mut().for_each(|host| host.paused_until = until);
        }
        rig.assert_all_committed();
        assert_eq!(rig.total(|invocation| invocation.setbacks), 0, "{handler}");
    }
}

#[test]
fn a_slow_handler_ends_although_every_pong_is_late() {
    for latency in [15, 100] {
        let mut rig = Rig::new(3, 6);
        rig.latency = ms(latency);
        rig.hosts.iter_mut().for_each(|host| host.lookup_time = ms(3000));
        rig.invoke("a", "ask_in_turn", "1");
        rig.assert_all_committed();
        assert!(rig.longest_wait() < ms(15_000), "{:?}", rig.longest_wait());
    }
}

#[test]
fn followers_are_given_the_time_that_their_lead_computed_after_a_lookup() {
    for (lookup, computing) in [(1, 1500), (5500, 100)] {
        let mut rig = Rig::new(3, 6);
        for host in &mut rig.hosts {
            // A lead's event leaves once it has computed.
            (host.lookup_time, host.event_time) = (ms((lookup + computing) / 2), ms(computing));
        }
        rig.invoke("a", "ask_in_turn", "1");
        rig.assert_all_committed();
        assert_eq!(rig.scheduler.executions(), 3);
    }
}

#[test]
fn a_long_run_waits_for_followers_that_are_a_little_late_when_no_spare_can_join() {
    let mut rig = Rig::new(3, 9);
    rig.hosts.iter_mut().for_each(|host| host.lookup_time = ms(3000));
    rig.invoke("a", "ask_in_turn", "1");
    rig.run_for(ms(1));
    let follower = rig.hosts.iter_mut().find(|host| host.dispatches == 1 && host.lookups == 0);
    follower.unwrap().event_time = ms(1000);
    rig.assert_all_committed();
    assert_eq!(rig.total(|invocation| invocation.setbacks), 0);
}

#[test]
fn a_pool_that_is_late_all_over_starts_no_storm() {
    let mut rig = Rig::new(3, 15);
    for _ in 0..3000 {
        // As when 15 workers share 2 cores: each runs in bursts, tens of milliseconds apart.
        for host in rig.hosts.iter_mut().filter(|host| host.paused_until < rig.moment) {
            host.paused_until = rig.moment + ms(rig.rng.random_range(0..40));
        }
        rig.load(MIX, ms(1));
    }
    rig.assert_all_committed();
    let lookups: usize = rig.hosts.iter().map(|host| host.lookups).sum();
    let executions = rig.scheduler.executions();
    assert!(executions < 3 * 4 * 3000 * 102 / 100, "{executions}");
    assert!(lookups < 3 * 3000 * 101 / 100, "{lookups}");
}

#[test]
fn a_keeper_that_was_paused_blames_nobody() {
    let mut rig = Rig::new(3, 15);
    for pause in [5, 50, 700, 10_000, 70_000] {
        rig.load(&["add", "ask_first"], ms(30));
        rig.paused_until = rig.moment + ms(pause);
        rig.run_for(ms(pause + 5));
        assert!((0..15).all(|worker| rig.health(worker) == Health::Up));
        assert!(!rig.scheduler.clock_is_wrong());
    }
    rig.assert_all_committed();
    assert_eq!(rig.total(|invocation| invocation.setbacks), 0);
    assert_eq!(rig.scheduler.executions(), 3 * 3 * 5 * 30);
}

#[test]
fn a_skewed_worker_is_left_out_and_costs_no_retry() {
    let mut rig = busy_rig(MIX);
    rig.hosts[5].skew_s = -3600;
    rig.load(MIX, ms(200));
    rig.assert_all_committed();
    assert!(!rig.scheduler.clock_is_wrong());
    assert_eq!((rig.health(5), rig.divergences()), (Health::Recovering, 0));
    assert!(rig.longest_wait() < ms(10));
}

#[test]
fn a_skewed_keeper_finds_out_that_it_is_the_odd_one() {
    let mut rig = busy_rig(MIX);
    rig.skew_s = 3600;
    rig.load(MIX, ms(10));
    assert!(rig.scheduler.clock_is_wrong());
    rig.skew_s = 0;
    rig.run_for(ms(600));
    assert!(!rig.scheduler.clock_is_wrong());
    rig.assert_all_committed();
    assert_eq!(rig.divergences(), 0);
}

#[test]
fn a_keeper_that_is_just_too_slow_for_its_workers_finds_that_out() {
    let mut rig = busy_rig(MIX);
    rig.skew_s = -5;
    rig.load(MIX, ms(10));
    rig.run_for(ms(4100));
    assert!(rig.scheduler.clock_is_wrong());
}

#[test]
fn a_keeper_is_cut_off_while_the_workers_whose_clocks_are_near_its_own_are_no_crew() {
    for (workers, is_cut_off) in [(2, true), (3, false)] {
        let mut rig = Rig::new(2, workers);
        (rig.skew_s, rig.hosts[0].skew_s) = (3, -3);
        rig.load(&["add"], ms(10));
        rig.run_for(ms(6000));
        assert!(!rig.scheduler.clock_is_wrong());
        assert_eq!(rig.scheduler.is_cut_off(), is_cut_off);
        rig.hosts[0].skew_s = 0;
        rig.run_for(ms(6000));
        assert!(!rig.scheduler.is_cut_off());
        rig.assert_all_committed();
    }
}

#[test]
fn with_no_spare_a_paused_copy_is_waited_for() {
    let mut rig = Rig::new(3, 3);
    rig.hosts[0].paused_until = rig.moment + ms(3000);
    rig.invoke("a", "add", "1");
    rig.run_for(ms(2900));
    assert_eq!(rig.leader.open, 1);
    rig.assert_all_committed();
    assert_eq!(rig.leader.invocations[0].crew.len(), 3);
}

#[test]
fn workers_on_the_keepers_machine_are_one_witness_of_its_clock() {
    let mut rig = Rig::new(3, 4);
    (0..8).for_each(|_| rig.add_worker("k0", 1));
    let truth = rig.now().wall;
    rig.skew_s = 3600;
    rig.hosts[4..].iter_mut().for_each(|host| host.skew_s = 3600);
    rig.load(MIX, ms(10));
    rig.run_for(ms(4100));
    assert!(rig.scheduler.clock_is_wrong());
    let time = rig.scheduler.witnessed_time(rig.now()).and_then(|time| time.get());
    assert!(time.unwrap().is_near(truth));
    assert!(rig.hosts.iter().all(|host| host.lookups == 0));
}

#[test]
fn a_worker_that_keeps_stalling_holds_up_nothing_in_a_small_pool() {
    for (down, stall) in [(0, 30), (0, 400), (0, 900), (1, 30), (1, 400), (1, 900), (1, 7000)] {
        // Two crews are left that do not stall, as a retry needs a fresh one.
        let mut rig = Rig::new(3, 7 + down);
        (0..down).for_each(|worker| rig.kill(worker));
        rig.hosts[5].dispatch_time = ms(stall);
        for round in 0..40 {
            rig.inject(1 + round % 4, FaultKind::FlipOutcome, Some(u64::from(round == 20)));
            rig.inject(2, FaultKind::FlipWrite, Some(u64::from(round == 10)));
            rig.load(MIX, ms(100));
        }
        rig.assert_all_committed();
        assert!(rig.longest_wait() < ms(100), "{down} down, {stall}: {:?}", rig.longest_wait());
    }
}

#[test]
fn a_keeper_sees_how_far_its_clock_leads_even_within_the_tolerance() {
    for (own, workers, lead) in [(4, 0, 4), (-4, 0, 0), (0, -4, 0)] {
        let mut rig = Rig::new(3, 6);
        (rig.skew_s, rig.hosts[0].skew_s) = (own, workers);
        rig.load(MIX, ms(10));
        rig.run_for(ms(5000));
        assert_eq!(rig.scheduler.lead_of(rig.now().wall, rig.now()).as_secs(), lead);
    }
}
