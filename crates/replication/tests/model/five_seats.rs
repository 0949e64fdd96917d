//! Shards with five seats, and on their way to and from three.

use twinrun_replication::consensus::Change;

use crate::group::Group;
use crate::{Start, rules, search};

#[test]
fn five_voters() {
    search(rules(Start::FiveVoters { has_twin: false }, [1, 0, 1]));
    search(rules(Start::Blackout, [1, 1, 0]));
    search(rules(Start::RestoredFive, [1, 1, 0]));
}

#[test]
fn each_change_of_size() {
    search(rules(Start::Growing, [1, 2, 0]));
    search(rules(Start::FiveMoving, [1, 1, 0]));
    search(rules(Start::Sharing { of_five: true }, [1, 0, 0]));
    search(rules(Start::Shrinking, [1, 0, 0]));
}

#[test]
#[ignore = "takes minutes"]
fn deeper() {
    search(rules(Start::FiveVoters { has_twin: true }, [2, 0, 0]));
    search(rules(Start::FiveVoters { has_twin: false }, [1, 2, 0]));
    search(rules(Start::Blackout, [2, 1, 0]));
    search(rules(Start::Shrinking, [1, 1, 0]));
    search(rules(Start::Sharing { of_five: true }, [1, 1, 0]));
}

#[test]
fn three_of_five_that_may_have_forgotten_do_not_undo_a_commit() {
    let mut group = Group::of_five(5, false);
    let old = group.processes[2].disk.clone();
    assert!(group.elect(0, &[1, 2]));
    group.settle(&[1, 2]);
    group.start_like(2, 2, old);
    (0..2).for_each(|_| _ = group.elect(3, &[2, 4]));
    group.assert_safe();
}

#[test]
fn four_of_five_go_on_after_a_blackout_and_the_fifth_follows() {
    for missing in 1..5 {
        let mut group = Group::of_five(5, true);
        (0..5).for_each(|at| group.restart(at));
        let up: Vec<_> = (1..5).filter(|it| *it != missing).collect();
        assert!(!group.clone().elect(0, &up[1..]) && group.elect(0, &up));
        group.settle(&up);
        let all = up.iter().chain([&0]).map(|it| group.me(*it)).collect();
        assert!(group.change(0, &Change::Fill(all)));
        group.settle(&up);
        assert!(group.proven_term() > 1);
        // A second peer shows the fifth that the cold start is real, by standing for election.
        group.elect(up[0], &[missing]);
        assert!(group.elect(0, &up[..2]) || group.elect(0, &up[..2]));
        group.settle(&[up[0], up[1], missing]);
        assert!(group.change(0, &Change::Fill(vec![group.me(missing)])));
    }
}

/// A power cut leaves an election on one disk, and then one of the other four stays dead.
#[test]
fn an_election_that_came_to_nothing_does_not_need_the_fifth() {
    let mut group = Group::of_five(5, true);
    (0..5).for_each(|at| group.restart(at));
    assert!(group.elect(0, &[1, 2, 3]));
    group.processes[0].sync();
    (0..5).for_each(|at| group.restart(at));
    assert!(group.elect(0, &[1, 2, 3]));
}
