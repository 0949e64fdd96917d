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
    assert!(group.change(B, &Change::Vacate(group.me(C))));
    group.settle(&[A, C]);
    group
}

/// The winner commits what it can with this one partner. B pledges what it is asked, and then restarts.
fn go_on(group: &mut Group, winner: usize, partner: usize) {
    group.settle_with(winner, &[partner]);
    if group.ask_for_pledge(winner, B) {
        group.restart(B);
    }
    group.change(winner, &Change::Fill(vec![group.me(winner), group.me(partner)]));
    group.settle_with(winner, &[partner]);
}

/// C goes on with the clone, and then the first process of A with B, which has restarted.
fn assert_only_one_pair_goes_on(mut group: Group) {
    group.restart(B);
    assert!(group.elect(C, &[B, TWIN]));
    go_on(&mut group, C, TWIN);
    assert!(group.elect(A, &[B]));
    go_on(&mut group, A, B);
    group.assert_safe();
}

#[test]
fn a_third_seat_that_only_its_standby_knows_of() {
    let mut group = with_a_standby();
    assert!(group.change(B, &Change::Remove(group.me(C).node)));
    group.settle(&[A, C]);
    assert!(group.change(B, &Change::Add(group.me(C))));
    while group.replicate(B, C) {}
    group.start_like(A, TWIN, group.processes[A].disk.clone());
    assert_only_one_pair_goes_on(group);
}

/// The winner's log has never had only two electors.
#[test]
fn a_removal_that_only_the_original_of_a_clone_holds() {
    let mut group = with_a_standby();
    group.start_like(A, TWIN, group.processes[A].disk.clone());
    assert!(group.change(B, &Change::Remove(group.me(C).node)));
    while group.replicate(B, A) {}
    assert_only_one_pair_goes_on(group);
}
