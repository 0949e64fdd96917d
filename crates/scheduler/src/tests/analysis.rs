//! Telling a corrupt machine from a nondeterministic handler.

use std::time::Duration;

use twinrun_proto::admin::{AdminAnswer, LaneAsk};
use twinrun_proto::divergence::Cause;
use twinrun_proto::fault::FaultKind::{self, FlipCall, FlipRead, FlipWrite, WrongResult};
use twinrun_proto::fault::{Fault, Pattern};
use twinrun_proto::version::Version;
use twinrun_proto::view::Change;

#[cfg(target_os = "linux")]
use super::handlers::NEW_HOSTS;
use super::leader::End;
use super::ms;
use super::rig::Rig;
use crate::timing::ERRATIC_FOR;

/// Loads the cluster until a fault that fires once has done so, and its analysis is over.
fn strike_once(rig: &mut Rig, worker: usize, kind: FaultKind) {
    rig.inject(worker, kind, Some(1));
    rig.load(&["add"], ms(50));
    rig.run_for(ms(1200));
}

#[test]
fn a_corrupt_worker_is_dropped_at_once_and_quarantined() {
    for (copies, workers) in [(2, 4), (2, 15), (3, 6), (3, 15)] {
        for kind in [FlipRead, FlipWrite, FlipCall, WrongResult] {
            let mut rig = Rig::new(copies, workers);
            let handlers = [if kind == FlipCall { "ask_in_turn" } else { "add" }; 5];
            rig.inject(2, kind, None);
            rig.load(&handlers, ms(100));
            rig.assert_all_committed();
            assert_eq!(rig.quarantined(), [2], "{kind:?}, {copies} copies, {:?}", rig.reports());
            assert!(rig.hosts[2].dispatches <= 3);
            assert_eq!(rig.view.machines.len(), 1, "nobody else has a strike");
        }
    }
}

#[test]
fn a_corrupt_worker_is_found_though_the_only_other_machines_are_on_probation() {
    let mut rig = Rig::new(2, 4);
    for host in [0, 1] {
        let machine = rig.hosts[host].node.machine.clone();
        rig.change(Change::Quarantine { machine: machine.clone(), note: String::new() });
        rig.change(Change::Release { machine });
    }
    rig.inject(2, FlipWrite, None);
    rig.load(&["add"; 5], ms(100));
    rig.run_for(ms(1200));
    assert_eq!(rig.quarantined(), [2], "{:?}", rig.reports());
}

#[test]
fn a_corrupt_worker_is_found_though_the_handler_takes_seconds() {
    let mut rig = Rig::new(3, 6);
    rig.hosts.iter_mut().for_each(|host| host.replay_time = ms(6000));
    rig.inject(2, FlipWrite, None);
    for _ in 0..20 {
        rig.invoke("a", "nap", "1");
        rig.run_for(ms(20_000));
    }
    assert_eq!(rig.quarantined(), [2], "{:?}", rig.reports());
}

#[test]
fn two_corrupt_workers_are_both_found() {
    let mut rig = Rig::new(3, 15);
    rig.inject(2, FlipWrite, None);
    rig.inject(9, FlipWrite, None);
    rig.load(&["add"], ms(1500));
    assert_eq!(rig.quarantined(), [2, 9]);
}

#[test]
fn a_bad_batch_of_machines_is_found_whole() {
    for (copies, workers, bad) in [(2, 6, 3), (3, 6, 3), (2, 15, 7), (3, 15, 7)] {
        for (rate, pattern) in [(1.0, Pattern::Bit), (0.3, Pattern::Bit), (1.0, Pattern::Mask)] {
            let mut rig = Rig::new(copies, workers);
            rig.view.protocol = Version::CONCLUSIVE_QUARANTINES;
            for host in &rig.hosts[..bad] {
                host.faults.inject(Fault { rate, pattern, ..Fault::always(FlipWrite) });
            }
            // Stuck machines that are most of one sample pass for a handler that reads its host.
            let shielded = if pattern == Pattern::Mask { ERRATIC_FOR } else { Duration::ZERO };
            let deadline = rig.moment + shielded + ms(2000);
            let struck = |rig: &Rig, host: usize| {
                let worker = rig.id(host);
                rig.view.machines.values().flat_map(|it| &it.strikes).any(|it| it.worker == worker)
            };
            let cap = if pattern == Pattern::Mask { workers / 5 } else { bad };
            let are_found =
                |rig: &Rig| rig.quarantined().len() == cap && (0..bad).all(|it| struck(rig, it));
            while !are_found(&rig) && rig.moment < deadline {
                rig.load(&["add"], ms(100));
            }
            let causes = Vec::from_iter(rig.reports().into_iter().map(|report| report.cause));
            let context = format!("{copies} copies of {workers}, {rate}, {pattern:?}: {causes:?}");
            assert!(are_found(&rig), "{context}");
            assert!(rig.quarantined().iter().all(|host| *host < bad), "{context}");
            assert!(cap == bad || rig.view.alarm.is_some(), "{context}");
            assert_eq!(rig.view.machines.len(), bad, "{context}: nobody else has a strike");

            let earlier = rig.leader.invocations.len();
            rig.load(&["add"], ms(50));
            rig.run_for(ms(50));
            // A machine that the cap leaves out of quarantine must be out of the crews all the same.
            let divergences = rig.divergences();
            rig.load(&["add"], ms(200));
            rig.run_for(ms(50));
            assert_eq!(rig.divergences(), divergences, "{context}");
            let later = &rig.leader.invocations[earlier..];
            assert!(later.iter().all(|it| it.end == Some(End::Committed)), "{context}");
        }
    }
}

/// Replays cannot tell stuck machines from a handler that differs by process.
#[test]
#[should_panic(expected = "stuck machines stay in service")]
fn known_issue_stuck_machines_past_a_fifth_are_quarantined() {
    for (copies, workers, bad) in [(2, 6, 3), (3, 6, 3), (2, 15, 7), (3, 15, 7)] {
        let mut rig = Rig::new(copies, workers);
        rig.view.protocol = Version::CONCLUSIVE_QUARANTINES;
        let stuck = || Fault { pattern: Pattern::Mask, ..Fault::always(FlipWrite) };
        rig.hosts[..bad].iter().for_each(|host| host.faults.inject(stuck()));
        let deadline = rig.moment + ERRATIC_FOR + ms(2000);
        while rig.quarantined().len() < bad && rig.moment < deadline {
            rig.load(&["add"], ms(100));
        }
        assert_eq!(rig.quarantined(), Vec::from_iter(0..bad), "stuck machines stay in service");
    }
}

#[test]
fn a_handler_that_spares_some_machines_gets_none_of_the_others_a_strike() {
    for (copies, workers) in [(2, 6), (2, 15), (3, 6), (3, 15)] {
        for source in ["loaded coin", "entropy at times", "most hosts"] {
            let mut rig = Rig::new(copies, workers);
            for round in 0..40 {
                rig.invoke(&round.to_string(), "leak", &format!("{source:?}"));
                // No earlier finding against the handler shields the machines.
                rig.run_for(ms(11_000));
            }
            let context = format!("{source}, {copies} copies of {workers}");
            assert!(rig.divergences() > 0 && rig.view.machines.is_empty(), "{context}");
        }
    }
}

/// The order of a small static `HashMap` is drawn once in each process, so some workers share one.
fn quarantined_for_a_handler_that_differs_by_process(copies: u8) -> Vec<usize> {
    let mut rig = Rig::new(copies, 6);
    rig.view.protocol = Version::CONCLUSIVE_QUARANTINES;
    for round in 0..10 {
        rig.invoke(&round.to_string(), "leak", "\"half of the hosts\"");
        rig.run_for(ms(11_000));
    }
    assert!(rig.divergences() > 0);
    rig.quarantined()
}

#[test]
fn a_handler_that_differs_by_process_costs_at_most_a_fifth_of_the_machines() {
    for copies in [2, 3] {
        let quarantined = quarantined_for_a_handler_that_differs_by_process(copies);
        assert!(quarantined.len() <= 1, "{quarantined:?}");
    }
}

#[test]
#[should_panic(expected = "a sound machine is quarantined")]
fn known_issue_a_handler_that_differs_by_process_costs_no_machine() {
    let quarantined = quarantined_for_a_handler_that_differs_by_process(3);
    assert!(quarantined.is_empty(), "a sound machine is quarantined");
}

#[test]
fn several_machines_that_seldom_go_wrong_do_not_shield_each_other() {
    for (copies, rate) in [(2, 0.01), (3, 0.01), (2, 0.03), (3, 0.05)] {
        let mut rig = Rig::new(copies, 6);
        rig.view.protocol = Version::CONCLUSIVE_QUARANTINES;
        for host in &rig.hosts[..3] {
            host.faults.inject(Fault { rate, ..Fault::always(FlipWrite) });
        }
        let deadline = rig.moment + ms(3_600_000);
        while rig.quarantined().len() < 2 && rig.moment < deadline {
            rig.load(&["add"], ms(100));
            rig.run_for(ms(10_000));
        }
        let found = rig.quarantined();
        assert!(found.len() >= 2 && found.iter().all(|it| *it < 3), "{copies}, {rate}: {found:?}");
    }
}

#[test]
fn an_analysis_ends_when_one_of_its_two_witnesses_dies() {
    let mut rig = Rig::new(3, 6);
    rig.hosts.iter_mut().for_each(|host| host.replay_time = ms(20));
    rig.invoke("a", "leak", "\"most hosts\"");
    rig.run_for(ms(200));
    let is_open = |rig: &Rig| rig.reports().iter().any(|report| report.cause == Cause::Pending);
    assert!(is_open(&rig));
    rig.kill(0);
    rig.run_for(ms(20_000));
    assert!(!is_open(&rig) && rig.view.machines.is_empty());
}

#[test]
fn rare_faults_add_up_over_days() {
    for copies in [2, 3] {
        let mut rig = Rig::new(copies, 15);
        strike_once(&mut rig, 4, FlipWrite);
        assert_eq!((rig.view.machines.len(), rig.quarantined()), (1, vec![]));
        rig.moment = rig.moment + Duration::from_secs(3 * 24 * 3600);
        rig.kill(4);
        rig.hosts[4].restart();
        rig.run_for(ms(100));
        strike_once(&mut rig, 4, FlipWrite);
        rig.assert_all_committed();
        assert_eq!((rig.divergences(), rig.quarantined()), (2, vec![4]));
    }
}

#[test]
fn other_schedulers_avoid_a_machine_while_its_first_strike_waits() {
    let mut rig = Rig::new(3, 15);
    rig.inject(4, FlipWrite, Some(1));
    rig.load(&["add"], ms(50));
    assert!(rig.view.machines.is_empty());

    let mut other_scheduler = Rig::new(3, 15);
    other_scheduler.scheduler.set_view(other_scheduler.now(), rig.view.clone().into());
    other_scheduler.load(&["add"], ms(1200));
    assert_eq!(other_scheduler.hosts[4].dispatches, 0);
    other_scheduler.load(&["add"], ms(1000));
    assert!(other_scheduler.hosts[4].dispatches > 0);
}

#[test]
fn nobody_is_corrupt_on_a_few_replays() {
    let mut rig = Rig::new(2, 4);
    rig.inject(0, FlipWrite, Some(1));
    while rig.reports().is_empty() {
        rig.load(&["add"], ms(1));
    }
    rig.run_for(ms(1));
    rig.muted.extend(0..4);
    rig.run_for(ms(10_000));
    assert!(matches!(rig.reports()[0].cause, Cause::Undecided(_)) && rig.view.machines.is_empty());
}

#[test]
fn a_released_machine_works_again_on_probation() {
    let mut rig = Rig::new(3, 15);
    rig.change(Change::Quarantine { machine: "w4".into(), note: "ECC errors".into() });
    rig.load(&["add"], ms(50));
    assert_eq!(rig.hosts[4].dispatches, 0);
    rig.change(Change::Release { machine: "m4".into() });
    strike_once(&mut rig, 4, FlipWrite);
    assert_eq!((rig.divergences(), rig.quarantined()), (1, vec![4]));
}

#[test]
fn the_recorder_of_a_bad_prelude_is_blamed_and_not_the_crew() {
    let mut rig = Rig::new(3, 15);
    rig.invoke("a", "ask_first", "1000");
    // The crew has found that it needs a prelude, and the recorder has not yet been given it.
    rig.run_for(Duration::from_micros(370));
    (0..15).for_each(|worker| rig.inject(worker, FlipCall, Some(1)));
    rig.run_for(Duration::from_micros(500));
    let recorder = rig.hosts.iter().position(|host| host.lookups == 1).unwrap();
    rig.hosts.iter().for_each(|host| host.faults.clear());
    rig.assert_all_committed();
    rig.run_for(ms(1500));
    assert_eq!(
        rig.reports()[0].cause,
        Cause::Machine { worker: rig.id(recorder), repeated: false }
    );
    assert!(rig.view.machines.keys().eq([&rig.hosts[recorder].node.machine_id()]));
}

#[test]
fn a_nondeterministic_handler_is_reported_with_its_call_and_no_machine_is_blamed() {
    for (copies, workers) in [(2, 6), (2, 15), (3, 6), (3, 15)] {
        for source in ["host", "host parity", "micros", "entropy", "coin"] {
            let mut rig = Rig::new(copies, workers);
            for round in 0..400 {
                rig.invoke(&format!("leak {round}"), "leak", &format!("{source:?}"));
                rig.load(&["add"], ms(1));
                rig.run_for(ms(29));
            }
            rig.settle();
            let context = format!("{source}, {copies} copies of {workers}: {:?}", rig.reports());
            assert!(rig.view.machines.is_empty(), "{context}");
            let report =
                rig.reports().into_iter().find(|r| r.cause == Cause::Handler && r.call.is_some());
            assert!(
                report.expect(&context).call.unwrap().values[0].1.contains("send"),
                "{context}"
            );
            let mut others = rig.leader.invocations.iter().skip(1).step_by(2);
            assert!(others.all(|other| other.end == Some(End::Committed) && other.latency < ms(1)));
        }
    }
}

#[test]
fn an_odd_outcome_that_two_machines_share_is_not_corruption() {
    let mut rig = Rig::new(3, 9);
    for round in 0..20 {
        rig.invoke(&round.to_string(), "leak", "\"two hosts\"");
        rig.run_for(ms(20_000));
    }
    assert!(rig.divergences() > 0 && rig.view.machines.is_empty());
}

#[test]
fn a_machine_that_an_earlier_finding_shields_is_not_reported_as_the_handler() {
    let mut rig = Rig::new(3, 9);
    let mut calls = 0..;
    let mut leak = |rig: &mut Rig, source: &str| {
        for call in calls.by_ref().take(20) {
            rig.invoke(&call.to_string(), "leak", &format!("{source:?}"));
            rig.run_for(ms(100));
        }
    };
    leak(&mut rig, "two hosts");
    rig.run_for(ms(2000));
    let earlier = rig.reports();
    assert!(earlier.iter().any(|report| report.cause == Cause::Handler), "{earlier:?}");

    rig.hosts[4].faults.inject(Fault { pattern: Pattern::Mask, ..Fault::always(FlipCall) });
    leak(&mut rig, "nothing");
    let reports = rig.reports();
    let later = &reports[..reports.len() - earlier.len()];
    assert!(!later.is_empty() && rig.view.machines.is_empty(), "{later:?}");
    assert!(later.iter().all(|it| it.cause != Cause::Handler), "the handler is blamed: {later:?}");

    rig.run_for(ERRATIC_FOR);
    leak(&mut rig, "nothing");
    assert_eq!(rig.quarantined(), [4]);
}

#[test]
fn a_clock_read_in_whole_seconds_is_not_taken_for_a_rare_fault() {
    let mut rig = Rig::new(3, 15);
    for _ in 0..60 {
        // The dispatch reaches some crews on either side of the turn of a second.
        rig.run_for(Duration::from_micros(20_000_000 - (rig.moment.0 + 130) % 1_000_000));
        rig.invoke("a", "leak", "\"seconds\"");
    }
    rig.assert_all_committed();
    rig.run_for(ms(2000));
    assert!(rig.divergences() > 10, "{}", rig.divergences());
    assert!(rig.view.machines.is_empty(), "{:?}", rig.reports());
    assert!(rig.reports().iter().all(|report| report.cause == Cause::Handler));
}

#[test]
fn copies_that_differ_on_whether_to_look_up_do_not_wait_for_ever() {
    let mut rig = Rig::new(3, 15);
    rig.load(&["ask_on_odd_hosts"], ms(100));
    rig.settle();
    assert!(rig.divergences() > 0 && rig.longest_wait() < ms(1000));
    assert!(rig.view.machines.is_empty());
}

/// Runs a test behind the boundary, which the rig's workers do not set up for themselves.
#[cfg(target_os = "linux")]
fn confined(test: fn()) {
    let thread = std::thread::spawn(move || {
        twinrun_handler::boundary::Boundary::new(&Default::default()).unwrap().confine().unwrap();
        test();
    });
    thread.join().unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn a_forbidden_call_that_only_a_new_worker_makes_is_no_strike() {
    confined(|| {
        for copies in [2, 3] {
            let mut rig = Rig::new(copies, 15);
            for restarts in 1..=3 {
                NEW_HOSTS.set(1 << 4);
                rig.load(&["set_up_lazily"], ms(50));
                rig.run_for(ms(20_000));
                assert!(rig.view.machines.is_empty(), "a strike: {:?}", rig.reports());
                assert_eq!(rig.divergences(), restarts);
            }
            rig.assert_all_committed();
            assert!(rig.reports().iter().all(|report| report.cause == Cause::ForbiddenCall));
        }
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_forbidden_call_in_a_replay_is_no_evidence_that_a_fault_repeats() {
    confined(|| {
        let mut rig = Rig::new(3, 15);
        rig.inject(4, FlipWrite, Some(1));
        while rig.reports().is_empty() {
            rig.load(&["set_up_lazily"], ms(1));
        }
        rig.assert_all_committed();
        NEW_HOSTS.set(1 << 4);
        rig.run_for(ms(2000));
        assert_eq!(NEW_HOSTS.get(), 0, "the suspect has replayed the tape since it restarted");
        assert!(rig.view.machines.is_empty(), "a strike: {:?}", rig.reports());
    });
}

#[test]
fn a_report_shows_the_field_and_keeps_the_replay() {
    let mut rig = Rig::new(3, 6);
    strike_once(&mut rig, 1, FlipWrite);
    let [listed] = &rig.reports()[..] else { panic!("not one report") };
    let field = listed.field.as_ref().unwrap();
    assert_eq!(field.place, "state.total");
    assert!(field.values.iter().all(|(node, value)| (*node == rig.id(1)) == (value != "1000")));
    let answer = rig.scheduler.answer(&LaneAsk::Divergence(listed.id));
    let Some(AdminAnswer::Divergence(full)) = answer else { panic!("{answer:?}") };
    assert_eq!(
        (full.replay.unwrap().step.request.handler.as_str(), &listed.replay),
        ("add", &None)
    );
}

#[test]
fn a_flood_of_divergences_is_bounded_and_spares_the_rare_report() {
    let mut rig = Rig::new(3, 15);
    strike_once(&mut rig, 1, FlipWrite);
    for round in 0..2000 {
        rig.invoke(&round.to_string(), "leak", "\"entropy\"");
        rig.run_for(ms(100));
    }
    let reports = rig.reports();
    assert_eq!(reports.len(), 128);
    assert!(matches!(reports[127].cause, Cause::Machine { .. }));
}
