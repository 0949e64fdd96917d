//! Which build a crew is drawn from.

use twinrun_proto::BuildId;
use twinrun_proto::view::{Change, Node, Trial};

use super::ms;
use super::rig::Rig;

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
    assert_eq!((rig.leader.open, rig.scheduler.pick_sender(None).ok()), (20, None));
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
fn a_trial_whose_workers_die_falls_back_to_the_active_build() {
    let mut rig = two_builds();
    rig.change(Change::TryBuild(Trial { build: NEW, percent: 100 }));
    (6..10).for_each(|worker| rig.kill(worker));
    assert_eq!(share_of_new(&mut rig), 0);
}
