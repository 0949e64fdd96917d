//! Requests that take down their workers, and workers that just die.

use rand::Rng;
use twinrun_proto::incident::{Harm, Incident, Suspect};
use twinrun_proto::outcome::AttemptId;
use twinrun_proto::worker::FromWorker;
use twinrun_proto::{MachineId, Seal, ShardId};

use super::host::{ABORTS, ABORTS_LATER, CRASHES, HANGS};
use super::leader::{End, step};
use super::ms;
use super::rig::Rig;
use crate::{Ended, Past, Prelude, PreludeEnd, Ticket};

const MIX: &[&str] = &["add", "ask_first", "ask_in_turn"];

fn lost(rig: &Rig) -> usize {
    rig.hosts.iter().filter(|host| host.is_lost()).count()
}

#[test]
fn a_deadly_request_is_stopped_alone_and_costs_few_workers() {
    let later = ABORTS_LATER.to_string();
    let cases = [
        (CRASHES, "add", "1"),
        (CRASHES, "ask_first", "1"),
        (ABORTS, "add", "1"),
        (HANGS, "add", "1"),
        ("a", "ask_first", &later),
        ("a", "ask_in_turn", &later),
    ];
    for (key, handler, body) in cases {
        let mut rig = Rig::new(3, 15);
        rig.load(MIX, ms(10));
        let deadly = rig.invoke(key, handler, body);
        rig.load(MIX, ms(1500));
        rig.settle();
        let end = if key == CRASHES { End::Failed } else { End::Withheld };
        assert_eq!(rig.leader.invocations.remove(deadly).end, Some(end));
        rig.assert_all_committed();
        assert!(lost(&rig) <= 6, "{handler} on {key} cost {}", lost(&rig));
    }
}

#[test]
fn a_deadly_send_that_is_offered_again_costs_no_more() {
    let mut rig = Rig::new(3, 15);
    for _ in 0..3 {
        let now = rig.now();
        let id = rig.leader.invoke(&mut rig.scheduler, now, step(ABORTS, "add", "1", 0));
        rig.settle();
        assert_eq!((&rig.leader.invocations[id].end, lost(&rig)), (&Some(End::Withheld), 6));
    }
}

#[test]
fn a_deadly_request_stays_withheld_under_the_next_leaders() {
    let mut rig = Rig::new(3, 15);
    for _ in 0..3 {
        let now = rig.now();
        rig.leader.invoke(&mut rig.scheduler, now, step(ABORTS, "add", "1", 0));
        rig.settle();
        assert_eq!(lost(&rig), 6, "it has killed again");
        // The next leader has a scheduler of its own, which knows only what it is told.
        let told = rig.scheduler.tell_withheld(true).unwrap();
        rig.scheduler.cx.hazards = Default::default();
        rig.scheduler.hear_withheld(rig.now(), told);
    }
}

#[test]
fn a_request_that_crashed_a_crew_under_another_leader_is_not_run_again() {
    for (named_by, end) in [(2, End::Committed), (3, End::Failed)] {
        let mut rig = Rig::new(3, 15);
        let (now, step) = (rig.now(), step("a", "add", "1", 0));
        (0..named_by).for_each(|at| {
            rig.hosts[at].engine.report_incident(step.request.seal(), Harm::Crashed)
        });
        rig.run_for(ms(10_000));
        rig.leader.invoke(&mut rig.scheduler, now, step);
        rig.settle();
        assert_eq!(rig.leader.invocations[0].end, Some(end));
    }
}

#[test]
fn a_request_that_crashed_a_crew_on_another_state_is_run_again() {
    for (state, end) in [(Seal(7), End::Committed), (Seal::default(), End::Failed)] {
        let (mut rig, step) = (Rig::new(3, 15), step("a", "add", "1", 0));
        let suspect = Suspect { request: step.request.seal(), state: Some(state) };
        rig.hosts[..3].iter_mut().for_each(|it| it.engine.report_incident(suspect, Harm::Crashed));
        rig.run_for(ms(10_000));
        let now = rig.now();
        rig.leader.invoke(&mut rig.scheduler, now, step);
        rig.settle();
        assert_eq!(rig.leader.invocations[0].end, Some(end));
    }
}

#[test]
fn a_sound_request_that_a_whole_crew_names_for_a_hang_is_withheld_and_then_commits() {
    let (mut rig, request) = (Rig::new(3, 3), step("a", "add", "1", 0).request.seal());
    rig.hosts.iter_mut().for_each(|host| host.engine.report_incident(request, Harm::Hung));
    let is_withheld = (0..100).any(|_| {
        rig.run_for(ms(100));
        rig.scheduler.changed_withheld().is_some()
    });
    assert!(is_withheld);
    for end in [End::Withheld, End::Committed] {
        let now = rig.now();
        let id = rig.leader.invoke(&mut rig.scheduler, now, step("a", "add", "1", 0));
        rig.settle();
        assert_eq!(rig.leader.invocations[id].end, Some(end));
        rig.run_for(ms(10_000));
    }
}

/// Three machines, one of them the keeper's. Gives the first end after which a leader would not hand
/// the prelude in again, and how many workers had crashed by then.
fn crash_in_a_prelude(is_home_immune: bool) -> Option<(PreludeEnd, usize)> {
    let (mut rig, past, mut crashes) = (Rig::new(3, 2), Past::default(), 0);
    rig.add_worker("k0", 1);
    (rig.hosts[2].is_immune, rig.captured) = (is_home_immune, Some(Vec::new()));
    (0..20).find_map(|number| {
        let ticket = Ticket { shard: ShardId(0), term: 1, number };
        let request = step(CRASHES, "ask_first", "1", 0).request;
        rig.scheduler.run_prelude(Prelude { ticket, request, past: &past });
        let end = loop {
            rig.run_for(ms(10));
            if let Some(Ended::Prelude(_, end)) = rig.captured.as_mut().unwrap().pop() {
                break end;
            }
        };
        for host in rig.hosts.iter_mut().filter(|host| host.crashed) {
            (host.crashed, crashes) = (false, crashes + 1);
            host.restart();
        }
        (!matches!(end, PreludeEnd::Abandoned | PreludeEnd::Casualty)).then_some((end, crashes))
    })
}

#[test]
fn the_keepers_machine_may_be_the_last_to_name_a_prelude() {
    assert!(matches!(crash_in_a_prelude(false), Some((PreludeEnd::Fatal(_), 3))));
}

#[test]
fn a_prelude_that_too_few_machines_keep_naming_is_withheld() {
    assert!(matches!(crash_in_a_prelude(true), Some((PreludeEnd::Withheld(_), ..=5))));
}

#[test]
fn a_deadly_request_stays_withheld_when_all_keepers_restart() {
    let mut rig = Rig::new(3, 15);
    for _ in 0..3 {
        let now = rig.now();
        rig.leader.invoke(&mut rig.scheduler, now, step(ABORTS, "add", "1", 0));
        rig.settle();
        assert_eq!(lost(&rig), 6, "it has killed again");
        let saved = rig.scheduler.changed_withheld().unwrap();
        rig.scheduler.cx.hazards = Default::default();
        rig.scheduler.restore_withheld(rig.now(), saved);
    }
}

#[test]
fn a_pardoned_request_runs_until_new_processes_name_it() {
    let (mut rig, request) = (Rig::new(3, 15), step("a", "add", "1", 0).request.seal());
    for (is_named_anew, end) in [(false, End::Committed), (true, End::Failed)] {
        for host in &mut rig.hosts[..3] {
            host.restart();
            host.engine.report_incident(request, Harm::Crashed);
        }
        rig.run_for(ms(10_000));
        rig.scheduler.pardon(request, twinrun_proto::Timestamp(1));
        rig.run_for(ms(10_000));
        let now = rig.now();
        let id = rig.leader.invoke(&mut rig.scheduler, now, step("a", "add", "1", 0));
        rig.settle();
        assert_eq!(rig.leader.invocations[id].end, Some(end), "named anew: {is_named_anew}");
    }
}

#[test]
fn a_small_pool_keeps_a_crew() {
    let mut rig = Rig::new(3, 8);
    rig.invoke(ABORTS, "add", "1");
    rig.settle();
    assert_eq!((&rig.leader.invocations[0].end, lost(&rig)), (&Some(End::Withheld), 5));
}

/// As happens to a request whose probes keep meeting those of a deadly one from another scheduler.
#[test]
fn losing_a_crew_and_then_two_probes_fails_no_request() {
    let mut rig = Rig::new(3, 15);
    rig.invoke("a", "add", "1");
    while lost(&rig) < 5 {
        rig.run_for(std::time::Duration::from_micros(50));
        let is_chosen = |at: &usize| rig.hosts[*at].last_dispatch.0 > 0 && !rig.hosts[*at].dead;
        (0..15).filter(is_chosen).collect::<Vec<_>>().into_iter().for_each(|at| rig.kill(at));
    }
    rig.assert_all_committed();
}

#[test]
fn a_sound_request_whose_workers_are_killed_25_times_is_not_rejected() {
    let mut rig = Rig::new(3, 6);
    rig.hosts.iter_mut().for_each(|host| host.lookup_time = ms(100));
    let mut kills = 0;
    while rig.leader.invocations.last().is_none_or(|it| it.end != Some(End::Committed)) {
        if rig.leader.open == 0 {
            assert_ne!(rig.leader.invocations.pop().and_then(|it| it.end), Some(End::Failed));
            rig.invoke("a", "ask_first", "1");
        }
        rig.run_for(ms(50));
        if let Some(busy) = rig.hosts.iter().position(|host| !host.engine.is_idle() && kills < 25) {
            kills += 1;
            rig.kill(busy);
            rig.run_for(ms(5));
            rig.hosts[busy].restart();
        }
    }
    assert_eq!(kills, 25);
}

#[test]
fn killing_workers_fails_no_request() {
    let mut rig = Rig::new(3, 15);
    for round in 0..60 {
        // One after another, so that probes land on workers that are about to die.
        let victims = if round % 4 == 0 { 15 } else { rig.rng.random_range(1..8) };
        let first = rig.rng.random_range(0..15);
        for worker in (first..first + victims).map(|worker| worker % 15) {
            rig.load(MIX, ms(1));
            rig.kill(worker);
        }
        rig.load(MIX, ms(20));
        rig.hosts.iter_mut().filter(|host| host.dead).for_each(|host| host.restart());
        rig.run_for(ms(400));
    }
    rig.assert_all_committed();
    assert!(rig.total(|invocation| invocation.past.casualties.into()) > 100);
}

#[test]
fn a_keeper_that_is_cut_off_fails_no_request() {
    let mut rig = Rig::new(3, 15);
    for _ in 0..4 {
        rig.load(MIX, ms(5));
        (0..3).for_each(|worker| rig.kill(worker));
        rig.run_for(std::time::Duration::from_micros(450));
        rig.loss = 1.0;
        rig.run_for(ms(20_000));
        rig.loss = 0.0;
        (0..3).for_each(|worker| rig.hosts[worker].restart());
        rig.run_for(ms(600));
    }
    rig.assert_all_committed();
}

#[test]
fn probes_that_are_lost_while_nobody_answers_are_not_held_against_a_request() {
    let mut rig = Rig::new(3, 15);
    rig.invoke("a", "add", "1");
    for _ in 0..6 {
        let dispatched = rig.scheduler.executions();
        while rig.scheduler.executions() == dispatched && rig.leader.open > 0 {
            rig.run_for(std::time::Duration::from_micros(50));
        }
        rig.muted.extend(0..15);
        rig.run_for(ms(6000));
        rig.muted.clear();
    }
    rig.assert_all_committed();
}

#[test]
fn a_handler_that_computes_for_seconds_still_commits() {
    let mut rig = Rig::new(3, 15);
    rig.hosts.iter_mut().for_each(|host| host.dispatch_time = ms(3000));
    rig.invoke("a", "add", "1");
    rig.assert_all_committed();
    assert!(rig.scheduler.executions() <= 6);
}

#[test]
fn handlers_that_compute_for_long_are_soon_waited_for() {
    let mut rig = Rig::new(3, 15);
    rig.hosts.iter_mut().for_each(|host| host.dispatch_time = ms(200));
    for _ in 0..50 {
        rig.invoke("a", "add", "1");
        rig.run_for(ms(1000));
    }
    rig.assert_all_committed();
    assert_eq!(rig.total(|invocation| invocation.setbacks), 3);
}

#[test]
fn a_handler_that_waits_past_its_deadline_fails() {
    let mut rig = Rig::new(3, 6);
    rig.invoke("a", "oversleep", "1");
    rig.settle();
    assert_eq!(rig.leader.invocations[0].end, Some(End::Failed));
    assert_eq!((rig.longest_wait().as_secs(), lost(&rig)), (60, 0));
}

#[test]
fn workers_of_an_attempt_that_was_given_up_cannot_call_its_request_overdue() {
    let mut rig = Rig::new(3, 6);
    let (now, step) = (rig.now(), step("a", "add", "1", 0));
    for at in 0..6 {
        let attempt = AttemptId { shard: ShardId(0), term: 1, number: 99 };
        let incident = Incident::new(step.request.seal(), Harm::OutOfTime, MachineId(at as u32));
        rig.scheduler.handle(now, rig.id(at), FromWorker::Overdue { attempt, incident });
    }
    rig.leader.invoke(&mut rig.scheduler, now, step);
    rig.assert_all_committed();
}

#[test]
fn a_turn_too_slow_for_copies_to_join_its_probe_commits_on_a_whole_crew() {
    let mut rig = Rig::new(3, 6);
    rig.invoke("a", "nap", "1");
    rig.run_for(ms(500));
    for at in 0..6 {
        rig.kill(at);
        rig.hosts[at].restart();
    }
    rig.run_for(ms(30_000));
    assert_eq!(rig.leader.invocations[0].end, Some(End::Committed));
}
