//! Which build a crew is drawn from.

use std::sync::Arc;

use twinrun_proto::divergence::Cause;
use twinrun_proto::outcome::Member;
use twinrun_proto::tape::{Event, Observed, Tape};
use twinrun_proto::view::{Change, Node, Trial};
use twinrun_proto::{BuildId, Moment, Seal};

use super::leader::step;
use super::rig::Rig;
use super::{ms, payer};
use crate::{Input, Issuer, JobStep, Past, Recording};

const OLD: BuildId = BuildId(1);
const NEW: BuildId = BuildId(2);

fn two_builds() -> Rig {
    let mut rig = Rig::new(3, 6);
    (0..6).for_each(|machine| rig.add_worker(&format!("m{machine}"), NEW.0));
    rig
}

/// The percentage of fresh invocations that the new build commits.
fn share_of_new(rig: &mut Rig) -> usize {
    rig.leader.invocations.clear();
    rig.load(&["add", "ask_first"], ms(500));
    rig.assert_all_committed();
    assert_eq!(rig.divergences(), 0);
    rig.total(|invocation| usize::from(invocation.build == NEW)) / 10
}

#[test]
fn a_build_is_tried_activated_and_rolled_back() {
    let mut rig = two_builds();
    assert_eq!(share_of_new(&mut rig), 0);
    rig.change(Change::TryBuild(Trial { build: NEW, percent: 20 }));
    assert!((15..25).contains(&share_of_new(&mut rig)));
    rig.change(Change::ActivateBuild(NEW));
    assert_eq!(share_of_new(&mut rig), 100);
    rig.change(Change::RollBack(NEW));
    assert_eq!((share_of_new(&mut rig), rig.view.builds.active), (0, Some(OLD)));
}

#[test]
fn a_build_that_nobody_chose_never_stands_in_for_the_active_one() {
    let mut rig = two_builds();
    (0..6).for_each(|worker| rig.hosts[worker].paused_until = rig.moment + ms(3000));
    assert_eq!(share_of_new(&mut rig), 0);

    (0..6).for_each(|worker| rig.kill(worker));
    rig.load(&["add", "ask_first"], ms(10));
    rig.run_for(ms(60_000));
    assert_eq!(
        (rig.leader.open, rig.scheduler.pick_sender(&payer(0), None, None).ok()),
        (20, None)
    );
    rig.change(Change::ActivateBuild(NEW));
    rig.assert_all_committed();
}

#[test]
fn restarting_the_workers_one_by_one_deploys_a_build() {
    let mut rig = Rig::new(3, 6);
    for worker in 0..6 {
        rig.kill(worker);
        rig.load(&["add", "ask_first"], ms(50));
        rig.hosts[worker].identity.build = NEW;
        rig.hosts[worker].restart();
        rig.change(Change::Join(Node { build: Some(NEW), ..rig.hosts[worker].node.clone() }));
        rig.assert_all_committed();
    }
    assert_eq!(share_of_new(&mut rig), 100);
}

#[test]
fn a_trial_sends_the_effects_of_its_own_entities_only() {
    let (mut rig, trial) = (two_builds(), Trial { build: NEW, percent: 20 });
    rig.change(Change::TryBuild(trial));
    let mut sent_by_trial = 0;
    for entity in (0..500).map(payer) {
        rig.run_for(ms(1));
        let Ok((sender, _)) = rig.scheduler.pick_sender(&entity, None, None) else { continue };
        if (6..12).any(|worker| rig.id(worker) == sender) {
            assert!(trial.covers(&entity), "{entity} is not on trial");
            sent_by_trial += 1;
        }
    }
    assert!(sent_by_trial > 0);
}

#[test]
fn an_effect_on_trial_that_one_build_hands_back_goes_to_the_other() {
    let mut rig = two_builds();
    rig.change(Change::TryBuild(Trial { build: NEW, percent: 100 }));
    let is_new = |rig: &Rig, node| (6..12).any(|worker| rig.id(worker) == node);
    let mut picked = 0;
    for turn in 0..240 {
        rig.run_for(ms(1));
        let last = rig.id(turn % 12);
        let Ok((next, _)) = rig.scheduler.pick_sender(&payer(0), None, Some(last)) else {
            continue;
        };
        assert_ne!(is_new(&rig, next), is_new(&rig, last));
        picked += 1;
    }
    assert!(picked > 120, "{picked}");

    (6..12).for_each(|worker| rig.kill(worker));
    rig.run_for(ms(1));
    let last = rig.id(0);
    let next = (0..1000).find_map(|_| {
        rig.run_for(ms(1));
        rig.scheduler.pick_sender(&payer(0), None, Some(last)).ok()
    });
    assert!(!is_new(&rig, next.expect("the active build sends it alone").0));
}

/// The builds of the workers that are given an effect's first claim, over a second.
fn first_senders(rig: &mut Rig, build: BuildId, has_just_suspended: bool) -> Vec<BuildId> {
    let (issuer, mut builds) =
        (Some(Issuer { build, has_just_suspended, is_preferred: true }), Vec::new());
    for _ in 0..1000 {
        rig.run_for(ms(1));
        let Ok((node, _)) = rig.scheduler.pick_sender(&payer(0), issuer, None) else { continue };
        builds.push(if (6..12).any(|worker| rig.id(worker) == node) { NEW } else { OLD });
    }
    builds.dedup();
    builds
}

#[test]
fn an_effect_on_trial_goes_first_to_the_build_that_issued_it() {
    let mut rig = two_builds();
    assert_eq!(first_senders(&mut rig, NEW, false), [OLD]);
    rig.change(Change::TryBuild(Trial { build: NEW, percent: 100 }));
    assert_eq!(first_senders(&mut rig, NEW, false), [NEW]);
    assert_eq!(first_senders(&mut rig, OLD, false), [OLD]);
}

#[test]
fn a_trial_takes_its_turn_at_what_it_has_issued_outside_its_share_while_the_service_fails() {
    let (mut rig, trial) = (two_builds(), Trial { build: NEW, percent: 1 });
    rig.change(Change::TryBuild(trial));
    let outside = (0..).map(payer).find(|it| !trial.covers(it)).unwrap();
    let issuer = Some(Issuer { build: NEW, has_just_suspended: false, is_preferred: false });
    let mut has_sent = [false; 2];
    for _ in 0..1000 {
        rig.run_for(ms(1));
        let Ok((node, _)) = rig.scheduler.pick_sender(&outside, issuer, None) else { continue };
        has_sent[usize::from((6..12).any(|worker| rig.id(worker) == node))] = true;
    }
    assert_eq!(has_sent, [true; 2]);
}

/// The active build may lack the effect's service.
#[test]
fn a_corrected_trial_sends_what_the_first_has_issued_outside_its_share() {
    let (mut rig, corrected) = (two_builds(), Trial { build: NEW, percent: 1 });
    assert!(!corrected.covers(&payer(0)));
    rig.run_for(ms(1));
    let workers: Vec<_> = (0..6).map(|it| rig.add_worker(&format!("m{it}"), 99)).collect();
    rig.add_worker("m0", 98);
    rig.change(Change::TryBuild(Trial { build: BuildId(99), percent: 50 }));
    (12..=12 + workers.len()).for_each(|it| rig.kill(it as _));
    rig.change(Change::TryBuild(corrected));
    let senders = first_senders(&mut rig, BuildId(99), false);
    assert!(senders.contains(&NEW), "only the active build is given it");
    assert_eq!(first_senders(&mut rig, OLD, false), [OLD]);
    assert_eq!(
        first_senders(&mut rig, BuildId(98), false),
        [OLD],
        "a later build that was no trial"
    );

    rig.change(Change::RollBack(NEW));
    rig.change(Change::TryBuild(corrected));
    assert!(first_senders(&mut rig, BuildId(99), false).contains(&NEW), "after a rollback");
}

#[test]
fn an_effect_does_not_wait_for_an_issuer_whose_workers_are_dead_or_frozen() {
    for is_frozen in [false, true] {
        let mut rig = two_builds();
        rig.change(Change::ActivateBuild(NEW));
        assert_eq!(first_senders(&mut rig, OLD, true), [OLD]);
        for worker in 0..6 {
            match is_frozen {
                true => rig.hosts[worker].paused_until = Moment::NEVER,
                false => rig.kill(worker),
            }
        }
        assert_eq!(first_senders(&mut rig, OLD, true).last(), Some(&NEW));
    }
}

#[test]
fn a_replaced_build_sends_only_what_it_has_just_suspended_on_and_a_withdrawn_one_nothing() {
    let mut rig = two_builds();
    rig.change(Change::ActivateBuild(NEW));
    assert_eq!(first_senders(&mut rig, OLD, true), [OLD]);
    assert_eq!(first_senders(&mut rig, OLD, false), [NEW]);
    rig.change(Change::RollBack(NEW));
    assert_eq!(first_senders(&mut rig, NEW, true), [OLD]);
}

#[test]
fn a_trial_whose_workers_die_falls_back_to_the_active_build() {
    let mut rig = two_builds();
    rig.change(Change::TryBuild(Trial { build: NEW, percent: 100 }));
    (6..10).for_each(|worker| rig.kill(worker));
    assert_eq!(share_of_new(&mut rig), 0);
}

#[test]
fn a_prelude_of_a_withdrawn_build_takes_no_other_step_there() {
    let mut rig = two_builds();
    rig.change(Change::ActivateBuild(NEW));
    rig.change(Change::RollBack(NEW));
    rig.run_for(ms(1000));
    let recorded_on = |worker: usize| {
        let node = &rig.hosts[worker].node;
        let by = Member { node: node.id(), machine: node.machine_id() };
        let recording = Some(Arc::new(Recording::Prelude {
            tape: Tape::blank(Default::default(), Default::default()),
            by,
            build: node.build.unwrap(),
        }));
        JobStep { recording, ..step("a", "ask_first", "1", worker) }
    };
    let (fresh, old, new) = (step("a", "add", "1", 99), recorded_on(0), recorded_on(6));
    for (steps, build, together) in
        [([&fresh, &old, &new], None, 2), ([&new, &fresh, &old], Some(NEW), 1)]
    {
        let mut steps = Vec::from(steps.map(JobStep::clone));
        let planned = rig.scheduler.plan(Input::Record(&[]), &mut steps, &Past::default());
        assert_eq!((planned.ok().unwrap().0.build, steps.len()), (build, together));
    }
}

#[test]
fn a_tape_that_a_restarted_worker_recorded_with_its_old_build_strikes_nobody() {
    let mut rig = Rig::new(3, 9);
    let (node, now) = (&rig.hosts[0].node, rig.now());
    let by = Member { node: node.id(), machine: node.machine_id() };
    // The build that it now runs never asks this.
    let events = vec![Event::new(0, Seal(7), now.wall, Observed::Answer("42".into()))];
    let tape = Tape { prelude: Some(1), events, ..Tape::blank(now.wall, Default::default()) };
    let recording = Some(Arc::new(Recording::Prelude { tape, by, build: BuildId(77) }));
    let step = JobStep { recording, ..step("a", "ask_first", "1", 0) };
    rig.leader.invoke(&mut rig.scheduler, now, step);
    rig.assert_all_committed();
    rig.run_for(ms(3000));
    let causes: Vec<_> = rig.reports().into_iter().map(|report| report.cause).collect();
    assert!(matches!(causes[..], [Cause::Deployment]), "{causes:?}");
    assert!(rig.view.machines.is_empty());
}
