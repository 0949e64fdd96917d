//! Crews, comparison and retries.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_proto::limits::{BATCH_BYTES, BODY_BYTES};
use twinrun_proto::outcome::{AttemptId, Ending, Outcome};
use twinrun_proto::tape::{Event, Observed};
use twinrun_proto::worker::{Events, FromWorker, Report, RunReport};
use twinrun_proto::{Incarnation, Moment, Seal, ShardId};

use super::leader::{End, step};
use super::rig::Rig;
use super::{ms, payer};
use crate::{Ended, Input, Job, Past, RunEnded, Stop, Ticket};

const MIX: &[&str] = &["add", "ask_first", "ask_in_turn"];

/// Hands in one run of `add`s, and returns how it ended.
fn run_of(rig: &mut Rig, bodies: &[&str]) -> RunEnded {
    let steps = bodies.iter().enumerate().map(|(id, body)| step("a", "add", body, id));
    let steps = &mut steps.collect();
    let ticket = Ticket { shard: ShardId(0), term: 1, number: 1 };
    rig.captured = Some(Vec::new());
    rig.scheduler.run(Job {
        ticket,
        input: Input::Record(&[]),
        steps,
        past: &Past::default(),
        shared: &Default::default(),
    });
    rig.run_for(ms(2));
    match rig.captured.take().unwrap().pop() {
        Some(Ended::Run(ended)) => *ended,
        _ => panic!("the run did not end"),
    }
}

#[test]
fn healthy_crews_commit_with_no_waste_and_an_even_load() {
    for copies in [2, 3] {
        let mut rig = Rig::new(copies, 15);
        rig.load(MIX, ms(500));
        rig.assert_all_committed();
        assert_eq!(rig.hosts.iter().map(|host| host.lookups).sum::<usize>(), 3 * 500);
        assert_eq!(rig.scheduler.executions(), u64::from(copies) * 4 * 500);
        let shares = || rig.hosts.iter().map(|host| host.dispatches);
        assert!(shares().max().unwrap() < 2 * shares().min().unwrap());
    }
}

#[test]
fn one_copy_sends_the_outcomes_until_the_copies_differ() {
    let outcomes = |rig: &Rig| rig.hosts.iter().map(|host| host.outcomes).sum::<usize>();
    for odd in 0..3 {
        let mut rig = Rig::new(3, 3);
        assert_eq!((run_of(&mut rig, &["1", "2"]).agreed.len(), outcomes(&rig)), (2, 2));
        rig.inject(odd, FaultKind::FlipWrite, Some(1));
        let Stop::Diverged { evidence: Some(evidence), .. } = run_of(&mut rig, &["1"]).stop else {
            panic!("no divergence");
        };
        assert_eq!((evidence.copies.len(), outcomes(&rig)), (3, 2 + 3));
    }
}

#[test]
fn each_step_of_a_run_starts_from_the_one_before() {
    let ended = run_of(&mut Rig::new(3, 6), &["1", "\"refused\"", "2"]);
    assert_eq!((ended.agreed.len(), ended.stop), (3, Stop::Together));
    let outcome: Outcome = twinrun_proto::codec::decode(&ended.agreed[2].outcome).unwrap();
    let Ending::Commit(last) = &outcome.ending else { panic!("not a commit") };
    assert_eq!(Outcome::written(&ended.agreed[2].outcome), Some(last.record.seal));
    assert_eq!((last.record.version, &last.result[..]), (2, &b"3"[..]));
}

#[test]
fn a_divergence_keeps_the_steps_before_it() {
    let mut rig = Rig::new(3, 3);
    rig.inject(0, FaultKind::FlipWrite, Some(1));
    let ended = run_of(&mut rig, &["\"refused\"", "1", "2"]);
    assert_eq!(ended.agreed.len(), 1);
    assert!(matches!(ended.stop, Stop::Diverged { evidence: Some(_), .. }));
}

#[test]
fn equal_outcomes_do_not_pass_with_a_wrong_attestation() {
    let mut rig = Rig::new(3, 3);
    rig.hosts[2].identity.member.machine.0 += 1;
    rig.hosts[2].restart();
    let ended = run_of(&mut rig, &["1"]);
    let uncharged = Stop::Diverged { evidence: None, recorder: None };
    assert_eq!((ended.agreed.len(), ended.stop), (0, uncharged));
}

#[test]
fn the_text_of_an_answer_that_is_not_final_is_not_compared() {
    let mut rig = Rig::new(3, 6);
    let ids = ["true", "false"].map(|is_bad_request| rig.invoke("a", "excuse", is_bad_request));
    rig.settle();
    assert!(ids.iter().all(|id| rig.leader.invocations[*id].end == Some(End::Withheld)));
    assert_eq!((rig.divergences(), rig.scheduler.executions()), (0, 6));
}

#[test]
fn a_retry_commits_with_one_worker_down_and_two_crews_left() {
    for copies in [2, 3] {
        let workers = 2 * usize::from(copies) + 1;
        for flipped in 1..workers {
            let mut rig = Rig::new(copies, workers);
            rig.kill(0);
            rig.inject(flipped, FaultKind::FlipWrite, Some(1));
            rig.load(&["add", "ask_first"], ms(500));
            rig.assert_all_committed();
            assert!(rig.divergences() <= 1 && rig.longest_wait() < ms(10));
        }
    }
}

#[test]
fn a_retry_is_withheld_rather_than_run_on_its_last_crew_or_in_quarantine() {
    for is_quarantined in [false, true] {
        let mut rig = Rig::new(3, 6);
        if is_quarantined {
            rig.inject(0, FaultKind::FlipWrite, None);
            rig.load(&["add"], ms(100));
            rig.assert_all_committed();
            assert_eq!(rig.quarantined(), [0]);
            rig.inject(0, FaultKind::FlipWrite, Some(0));
        } else {
            rig.kill(0);
        }
        let before = rig.leader.invocations.len();
        rig.inject(1, FaultKind::FlipWrite, Some(1));
        rig.load(&["add", "ask_first"], ms(500));
        rig.settle();
        let later = rig.leader.invocations[before..].iter();
        let others: Vec<_> = later.filter(|it| it.end != Some(End::Committed)).collect();
        let [diverged] = others[..] else { panic!("{} did not commit", others.len()) };
        assert_eq!((&diverged.end, diverged.past.diverged.len()), (&Some(End::Withheld), 1));
        assert!(diverged.latency < ms(10));
    }
}

#[test]
fn a_crew_that_overlaps_the_last_one_rejects_nothing() {
    let mut rig = Rig::new(3, 6);
    rig.kill(0);
    rig.invoke("a", "leak", "\"host\"");
    rig.settle();
    assert_eq!((&rig.leader.invocations[0].end, rig.divergences()), (&Some(End::Withheld), 1));
}

#[test]
fn a_worker_that_restarted_with_another_build_is_no_divergence() {
    let mut rig = Rig::new(3, 3);
    rig.hosts[2].identity.build.0 += 1;
    rig.hosts[2].restart();
    rig.invoke("a", "add", "1");
    rig.run_for(Duration::from_secs(1));
    assert_eq!((rig.divergences(), rig.scheduler.executions()), (0, 3));
}

#[test]
fn only_the_lead_may_add_to_the_tape() {
    let mut rig = Rig::new(3, 3);
    rig.invoke("a", "ask_in_turn", "1");
    rig.run_for(Duration::from_micros(500));
    let follower = rig.hosts.iter().position(|host| host.lookups == 0).unwrap();
    let (attempt, now) = (rig.scheduler.crews.values().next().unwrap().id(), rig.now());
    let events = vec![Event::new(1, Seal(0), now.wall, Observed::Done)];
    let forged = FromWorker::Events(Events { attempt, run: 0, step: 0, first: 0, events });
    rig.scheduler.handle(now, rig.id(follower), forged);
    rig.assert_all_committed();
    assert_eq!((rig.divergences(), rig.scheduler.executions()), (0, 3));
}

#[test]
fn a_run_is_cut_to_fit_a_batch() {
    let body = format!("\"{}\"", "x".repeat(BODY_BYTES - 2));
    let ended = run_of(&mut Rig::new(3, 6), &[body.as_str(); 20]);
    assert_eq!((ended.agreed.len(), ended.stop), (BATCH_BYTES / BODY_BYTES, Stop::Together));
}

#[test]
fn workers_on_one_machine_never_share_a_crew() {
    let mut rig = Rig::new(3, 0);
    (0..8).for_each(|index| rig.add_worker(&format!("m{}", index % 2), 1));
    rig.invoke("a", "add", "1");
    rig.run_for(ms(2000));
    assert_eq!(rig.scheduler.executions(), 0, "two machines cannot make a crew of three");
    rig.add_worker("m2", 1);
    rig.load(&["add"], ms(50));
    rig.assert_all_committed();
    for invocation in &rig.leader.invocations {
        assert_eq!(invocation.crew.iter().map(|m| m.machine).collect::<BTreeSet<_>>().len(), 3);
    }
}

#[test]
fn with_every_worker_corrupt_four_disjoint_crews_are_tried() {
    for (copies, workers) in [(2, 15), (3, 12), (3, 15), (3, 60)] {
        let mut rig = Rig::new(copies, workers);
        (0..workers).for_each(|worker| rig.inject(worker, FaultKind::FlipWrite, None));
        rig.load(&["add"; 10], ms(100));
        rig.settle();
        for invocation in &rig.leader.invocations {
            let machines: BTreeSet<_> = invocation.past.diverged.iter().flatten().collect();
            assert_eq!(invocation.end, Some(End::Diverged));
            assert_eq!(machines.len(), 4 * usize::from(copies));
        }
        assert!(rig.longest_wait() < ms(10));

        rig.hosts.iter().for_each(|host| host.faults.clear());
        rig.leader.invocations.clear();
        rig.load(MIX, ms(1500));
        rig.assert_all_committed();
        assert_eq!((rig.quarantined(), rig.divergences()), (vec![], 0));
    }
}

#[test]
fn a_small_cluster_reuses_machines_but_never_the_last_crew() {
    let mut rig = Rig::new(3, 7);
    (0..7).for_each(|worker| rig.inject(worker, FaultKind::FlipWrite, None));
    rig.invoke("a", "add", "1");
    rig.settle();
    let crews = &rig.leader.invocations[0].past.diverged;
    assert!(crews.windows(2).all(|pair| pair[0].iter().all(|member| !pair[1].contains(member))));
    assert_eq!(crews[..3].iter().flatten().collect::<BTreeSet<_>>().len(), 7);
}

#[test]
fn a_large_cluster_is_reached_only_as_far_as_needed() {
    let mut rig = Rig::new(3, 600);
    rig.run_for(Duration::from_secs(40));
    let near: Vec<_> = rig.scheduler.health().into_iter().map(|(node, _)| node).collect();
    assert_eq!(near.len(), 600 / 3);
    (0..600)
        .filter(|at| near.contains(&rig.id(*at)))
        .collect::<Vec<_>>()
        .into_iter()
        .for_each(|at| rig.kill(at));
    rig.load(&["add"], ms(20));
    rig.assert_all_committed();
    assert!(rig.scheduler.health().len() <= 2 * near.len());
}

#[test]
fn an_idle_scheduler_pings_rarely() {
    let mut rig = Rig::new(3, 15);
    rig.run_for(Duration::from_secs(60));
    assert!(rig.hosts.iter().all(|host| host.pings <= 17));
}

#[test]
fn a_false_match_fires_only_on_a_mismatch_and_cannot_pass_the_replicas() {
    let mut rig = Rig::new(3, 3);
    rig.faults.inject(Fault::always(FaultKind::FalseMatch));
    rig.load(&["add"], ms(10));
    rig.assert_all_committed();
    assert_eq!(rig.faults.list()[0].fired, 0);
    rig.inject(1, FaultKind::FlipWrite, Some(1));
    let id = rig.invoke("a", "add", "1");
    rig.settle();
    assert_eq!(
        (rig.faults.list()[0].fired, &rig.leader.invocations[id].end),
        (1, &Some(End::Other))
    );
}

#[test]
fn a_damaged_answer_is_neither_relayed_nor_recorded() {
    let mut rig = Rig::new(3, 6);
    rig.inject(0, FaultKind::FlipOutcome, None);
    rig.load(MIX, ms(100));
    rig.assert_all_committed();
    assert!((1..10).contains(&rig.hosts[0].faults.list()[0].fired));
    assert_eq!(rig.divergences(), 0);
}

#[test]
fn a_cancelled_shard_gets_nothing_back() {
    let mut rig = Rig::new(3, 6);
    rig.load(MIX, ms(5));
    rig.invoke("queued", "add", "1");
    rig.scheduler.cancel(ShardId(0));
    rig.captured = Some(Vec::new());
    rig.run_for(ms(2000));
    assert!(rig.captured.as_ref().unwrap().is_empty());
    assert!((0..6).all(|at| rig.scheduler.cx.pool.get(rig.id(at)).unwrap().load == 0));
}

#[test]
fn lost_repeated_and_reordered_messages_only_cost_time() {
    let mut rig = Rig::new(3, 9);
    (rig.loss, rig.repeats, rig.jitter) = (0.05, 0.05, ms(1));
    rig.load(MIX, ms(1000));
    rig.assert_all_committed();
    rig.run_for(ms(5000));
    assert!(rig.view.machines.is_empty(), "{:?}", rig.reports());
}

#[test]
fn nonsense_from_workers_is_survived() {
    let mut rig = Rig::new(3, 9);
    for round in 0..3000 {
        rig.invoke(&round.to_string(), MIX[round % 3], "1");
        rig.run_for(Duration::from_micros(50));
        let Some(number) = rig.scheduler.crews.keys().chain(rig.scheduler.recorders.keys()).last()
        else {
            continue;
        };
        let attempt = AttemptId { shard: ShardId(0), term: 1, number: *number };
        let [kind, from, run, step, count] =
            [6, 9, 4, 4, 3].map(|bound| rig.rng.random_range(0..bound));
        let index = |small: u32| if small == 3 { u32::MAX } else { small };
        let (run, step, now) = (index(run), index(step), rig.now());
        let events = vec![Event::new(step, Seal(0), now.wall, Observed::Done); count as usize];
        let steps = vec![
            Report { outcome: vec![9; round % 4].into(), attestation: Seal(0) };
            count as usize
        ];
        let message = match kind {
            0 => FromWorker::Reports {
                attempt,
                runs: vec![RunReport { run, steps: steps.into(), added: step, busy_us: step }; 2]
                    .into_iter()
                    .collect(),
                backlog_us: step,
            },
            1 => FromWorker::Events(Events { attempt, run, step, first: index(count + 1), events }),
            2 => FromWorker::Waiting { attempt, runs: vec![run] },
            3 => FromWorker::Holding { attempt, runs: vec![run] },
            4 => FromWorker::Preludes { attempt, ended: vec![(run, events)] },
            _ => FromWorker::Skewed(attempt),
        };
        rig.scheduler.handle(now, rig.id(from as usize), message);
    }
    rig.settle();
    assert_eq!(rig.total(|i| usize::from(matches!(i.end, Some(End::Other | End::Failed)))), 0);
}

#[test]
fn a_process_is_gone_only_on_proof() {
    let mut rig = Rig::new(3, 6);
    let (paused, killed, restarted, met) = (rig.id(0), rig.id(1), rig.id(2), Incarnation(1));
    rig.hosts[0].paused_until = rig.moment + ms(60_000);
    rig.kill(1);
    rig.kill(2);
    rig.hosts[2].restart();
    rig.run_for(ms(10_000));
    assert!(!rig.scheduler.is_gone(paused, met));
    assert!(rig.scheduler.is_gone(killed, met) && rig.scheduler.is_gone(restarted, met));

    // Another keeper may know of a process that started after this one was last refused.
    rig.hosts[1].restart();
    assert!(!rig.scheduler.is_gone(killed, Incarnation(2)));
    rig.run_for(ms(10));
    assert!(!rig.scheduler.is_gone(killed, Incarnation(2)));
    assert!(!rig.scheduler.is_gone(restarted, Incarnation(99)));
    rig.run_for(ms(10));
    assert!(rig.scheduler.is_gone(restarted, Incarnation(99)));
}

#[test]
fn a_worker_that_has_fallen_silent_is_given_no_effect() {
    let mut rig = Rig::new(2, 4);
    rig.run_for(ms(100));
    rig.hosts[0].paused_until = Moment::NEVER;
    rig.run_for(ms(100));
    let mut senders = Vec::new();
    for _ in 0..100 {
        rig.scheduler.advance_clock(rig.now());
        senders.extend(rig.scheduler.pick_sender(&payer(0), None, None).map(|(sender, _)| sender));
        rig.run_for(ms(1));
    }
    assert!(senders.len() > 90 && !senders.contains(&rig.id(0)), "{senders:?}");
}

#[test]
fn effects_avoid_a_distrusted_sender_while_there_is_another() {
    let mut rig = Rig::new(2, 2);
    let (bad, good) = (rig.id(0), rig.id(1));
    rig.scheduler.distrust_sender(rig.now(), bad, std::time::Duration::from_secs(60));
    assert!(
        (0..10).all(|_| rig.scheduler.pick_sender(&payer(0), None, None) == Ok((good, Incarnation(1))))
    );
    rig.kill(1);
    rig.run_for(ms(1));
    assert_eq!(rig.scheduler.pick_sender(&payer(0), None, Some(bad)), Ok((bad, Incarnation(1))));
}
