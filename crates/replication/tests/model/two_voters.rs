//! Two electors elect by any of their processes, so a later term must reach the disks of both.

use twinrun_replication::consensus::Change;

use crate::group::Group;

/// A is cloned, and B restarts. C is the third keeper.
const B: usize = 0;
const A: usize = 1;
const C: usize = 2;
const TWIN: usize = 3;

/// B leads, and C is a standby.
fn with_a_standby() -> Group {
    let mut group = Group::founded(3, true);
    let voter = group.processes[C].consensus.me();
    assert!(group.change(B, &Change::Demote { voter, successor: None }));
    group.settle(&[A, C]);
    group
}

/// The winner commits what it can with this one partner.
fn go_on(group: &mut Group, winner: usize, partner: usize) {
    group.settle_with(winner, &[partner]);
    let pair = [winner, partner].map(|it| group.processes[it].consensus.me());
    group.change(winner, &Change::Promote(pair.into()));
    group.settle_with(winner, &[partner]);
}

/// C goes on with the clone, and then the first process of A with B, which has restarted.
fn assert_only_one_pair_goes_on(mut group: Group) {
    group.start_like(B, B, group.processes[B].disk.clone());
    assert!(group.elect(C, &[B, TWIN]));
    go_on(&mut group, C, TWIN);
    assert!(group.elect(A, &[B]));
    go_on(&mut group, A, B);
    assert!(!group.has_contradiction, "\nbroken: no two proofs contradict");
    assert!(group.leaders_hold_what_is_proven(), "\nbroken: later leaders hold what is proven");
}

#[test]
fn a_nomination_that_only_the_nominee_holds() {
    let mut group = with_a_standby();
    assert!(group.change(B, &Change::Nominate(None)));
    group.settle(&[A, C]);
    let nominee = group.processes[C].consensus.me();
    assert!(group.change(B, &Change::Nominate(Some(nominee))));
    while group.replicate(B, C) {}
    group.start_like(A, TWIN, group.processes[A].disk.clone());
    assert_only_one_pair_goes_on(group);
}

/// The winner's log has never had only two electors.
#[test]
fn a_dismissal_that_only_the_original_of_a_clone_holds() {
    let mut group = with_a_standby();
    group.start_like(A, TWIN, group.processes[A].disk.clone());
    assert!(group.change(B, &Change::Nominate(None)));
    while group.replicate(B, A) {}
    assert_only_one_pair_goes_on(group);
}
