//! A leader asks for a step that would be unsafe beside a clone. A search finds these too, but takes minutes.

use twinrun_replication::consensus::Change;

use crate::group::Group;

const TWIN: usize = 3;

/// The first node leads, and the third runs twice.
fn with_a_twin() -> Group {
    let mut group = Group::founded(3, false);
    group.start_like(2, TWIN, group.processes[2].disk.clone());
    group
}

#[test]
fn one_of_three_voters_does_not_lose_its_seat_at_once() {
    let mut group = with_a_twin();
    group.change(0, &Change::Remove(group.me(1).node));
    group.elect(0, &[TWIN]);
    assert!(group.elect(1, &[2]));
    group.assert_safe();
}

#[test]
fn a_seat_passes_to_another_process_only_through_a_vacancy() {
    let mut group = with_a_twin();
    group.settle(&[TWIN]);
    group.change(0, &Change::Fill(vec![group.me(TWIN)]));
    group.settle(&[TWIN]);
    assert!(group.elect(1, &[2]));
    group.assert_safe();
}

/// The first two are a majority while a seat is shared, and the last two would be one without the second.
#[test]
fn a_shared_seat_ends_only_with_one_of_its_sharers() {
    let mut group = Group::founded(4, false);
    group.settle(&[3]);
    assert!(group.share(2, 3));
    group.settle(&[1, 2, 3]);
    assert!(group.elect(2, &[1, 3]));
    group.settle_with(2, &[0, 1, 3]);
    group.change(2, &Change::Remove(group.me(1).node));
    group.settle_with(2, &[3]);
    assert!(group.elect(0, &[1]));
    group.assert_safe();
}
