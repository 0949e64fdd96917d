//! How many workers a load is given to.

use std::time::Duration;

use twinrun_proto::NodeId;

use super::rig::Rig;
use super::{ms, payer};
use crate::Issuer;

/// How many workers are sent anything in `span`, with so many invocations each millisecond.
fn workers_used(rig: &mut Rig, per_ms: usize, span: Duration) -> usize {
    rig.hosts.iter_mut().for_each(|host| (host.dispatches, host.pings) = (0, 0));
    rig.load(&vec!["add"; per_ms], span);
    rig.hosts.iter().filter(|host| host.dispatches > 0).count()
}

fn p99(rig: &Rig) -> Duration {
    let mut waits: Vec<_> = rig.leader.invocations.iter().map(|it| it.latency).collect();
    waits.sort_unstable();
    waits[waits.len() * 99 / 100]
}

#[test]
fn a_busy_keeper_keeps_to_one_crew_and_in_time_tries_every_worker() {
    let mut rig = Rig::new(3, 15);
    assert_eq!(workers_used(&mut rig, 1, ms(50)), 15, "a quiet one uses them all");
    workers_used(&mut rig, 30, ms(50));
    assert_eq!(workers_used(&mut rig, 30, ms(80)), 3);
    assert_eq!(workers_used(&mut rig, 30, ms(2600)), 15);
    assert!((6..=12).contains(&workers_used(&mut rig, 300, ms(50))), "one crew is not enough");
    rig.assert_all_committed();
}

#[test]
fn lookups_that_fill_every_worker_leave_the_runs_with_one_crew() {
    let mut rig = Rig::new(3, 9);
    let handlers = ["ask_first"; 50];
    rig.load(&handlers, ms(50));
    rig.hosts.iter_mut().for_each(|host| host.runs = 0);
    rig.load(&handlers, ms(80));
    assert_eq!(rig.hosts.iter().filter(|host| host.runs > 0).count(), 3);
    rig.assert_all_committed();
}

#[test]
fn a_paused_worker_of_a_busy_keeper_is_replaced_in_milliseconds() {
    let mut rig = Rig::new(3, 15);
    workers_used(&mut rig, 30, ms(50));
    let busiest = (0..15).max_by_key(|at| rig.hosts[*at].dispatches).unwrap();
    rig.hosts[busiest].paused_until = rig.moment + ms(300);
    workers_used(&mut rig, 30, ms(400));
    rig.assert_all_committed();
    assert!(rig.longest_wait() < ms(5), "{:?}", rig.longest_wait());
}

#[test]
fn a_slow_network_draws_no_pings_and_no_spares() {
    let mut rig = Rig::new(3, 15);
    (rig.latency, rig.jitter) = (ms(2), ms(1));
    workers_used(&mut rig, 1, ms(200));
    let executions = rig.scheduler.executions();
    workers_used(&mut rig, 1, ms(2000));
    assert_eq!(rig.hosts.iter().map(|host| host.pings).sum::<usize>(), 0);
    assert_eq!(rig.scheduler.executions() - executions, 3 * 2000);
}

#[test]
fn costly_handlers_are_spread_over_the_keepers_share_and_then_beyond() {
    let mut rig = Rig::new(3, 120);
    rig.hosts.iter_mut().for_each(|host| host.step_time = ms(1));
    // The keeper's 40 workers are 52% busy with 7 invocations a millisecond, and cannot carry 20.
    for (per_ms, workers) in [(7, 40..=40), (20, 60..=120)] {
        workers_used(&mut rig, per_ms, ms(1000));
        rig.assert_all_committed();
        rig.leader.invocations.clear();
        let used = workers_used(&mut rig, per_ms, ms(300));
        rig.assert_all_committed();
        assert!(workers.contains(&used) && p99(&rig) < ms(6), "{used} workers, {:?}", p99(&rig));
    }
}

#[test]
fn a_busy_keeper_with_room_in_its_share_leaves_the_other_workers_alone() {
    let mut rig = Rig::new(3, 600);
    assert!(workers_used(&mut rig, 300, ms(600)) <= 16);
    rig.assert_all_committed();
    let pinged = rig.hosts.iter().filter(|host| host.pings > 0).count();
    assert!(pinged <= 200, "{pinged} workers were pinged");
}

/// Asks for a sender each millisecond for half a second, and returns those that were found.
fn senders(rig: &mut Rig, failed: Option<NodeId>) -> Vec<NodeId> {
    rig.hosts.iter_mut().for_each(|host| host.pings = 0);
    let issuer = rig.view.builds.active.map(|build| Issuer {
        build,
        has_just_suspended: false,
        is_preferred: true,
    });
    let pick = |_| {
        rig.run_for(ms(1));
        rig.scheduler.advance_clock(rig.now());
        Some(rig.scheduler.pick_sender(&payer(0), issuer, failed).ok()?.0)
    };
    (0..500).filter_map(pick).collect()
}

#[test]
fn effects_keep_only_a_few_of_many_workers_awake() {
    let mut rig = Rig::new(3, 600);
    assert!(senders(&mut rig, None).len() > 490);
    let awake: Vec<_> = (0..600).filter(|at| rig.hosts[*at].pings > 2).collect();
    assert_eq!(awake.len(), 16);

    awake.iter().for_each(|at| rig.hosts[*at].paused_until = rig.moment + ms(1000));
    assert!(senders(&mut rig, None).len() > 450, "others take their place");
}

#[test]
fn an_effect_that_has_failed_is_tried_beyond_those_few() {
    let mut rig = Rig::new(3, 96);
    senders(&mut rig, None);
    let usual = senders(&mut rig, None);
    let others = senders(&mut rig, Some(usual[0])).into_iter().filter(|it| !usual.contains(it));
    assert!(others.count() > 150);
}

#[test]
fn many_gone_workers_are_dialled_no_more_than_a_few_until_work_waits_for_them() {
    let dials_a_second = |workers| {
        let mut rig = Rig::new(3, workers);
        (0..workers).for_each(|worker| rig.kill(worker));
        rig.run_for(ms(12_000));
        rig.hosts.iter_mut().for_each(|host| host.refused_dials = 0);
        rig.run_for(ms(5000));
        let dials = rig.hosts.iter().map(|host| host.refused_dials).sum::<usize>() / 5;
        rig.hosts[..3].iter_mut().for_each(|host| host.restart());
        rig.invoke("a", "add", "1");
        rig.assert_all_committed();
        assert!(rig.longest_wait() < ms(600), "{:?}", rig.longest_wait());
        dials
    };
    assert_eq!([16, 80].map(dials_a_second), [32, 32]);
}
