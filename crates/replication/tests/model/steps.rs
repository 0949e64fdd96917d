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
