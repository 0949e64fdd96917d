//! The known ways in which a rehearsal harms production: by a disk of its, or by a keeper that still runs.

use stateright::Model;
use twinrun_proto::NodeId;

use crate::group::{Disk, Group};
use crate::{Rules, Start, State, Step, rules};

/// One path of a search that is too large for every run of the tests.
struct Trace(Rules, State);

impl Trace {
    fn new(start: Start, faulty: usize) -> Self {
        let rules = rules(start, [2, 0, 1]).with_rehearsal();
        Self(rules, rules.init_states().swap_remove(faulty))
    }

    /// A step that the replicas refuse changes nothing.
    fn take(&mut self, steps: impl IntoIterator<Item = Step>) -> &Group {
        let Self(rules, state) = self;
        for step in steps {
            if let Some(next) = rules.next_state(state, step) {
                *state = next;
            }
        }
        &state.group
    }
}

/// The charter lists the second node and a twin of the third. The first is sound, and has no log yet.
#[test]
fn a_rehearsals_disk_beside_a_keeper_that_a_childs_charter_left_out() {
    let mut trace = Trace::new(Start::Forking, 2);
    let group = trace.take([Step::Start { like: 2, is_twin: true, kept: None }]);
    let voters = [1, 3].map(|it| group.processes[it].consensus.me());
    let group = trace.take([
        Step::Charter(voters.into()),
        Step::Begin(3),
        Step::Begin(2),
        Step::Begin(1),
        Step::Elect { candidate: 3, voters: vec![1] },
        Step::Rehearse { partners: vec![] },
        Step::Replicate { leader: 3, follower: 1 },
        Step::BootFromRehearsal,
        Step::Elect { candidate: 2, voters: vec![0, 1] },
    ]);
    assert_eq!(group.proven_term(), 2);
    assert!(group.leaders_hold_what_is_proven(), "the leader lacks a proven entry");
}

/// The first node's process is a rehearsal's leader, with these fellow voters.
fn joined_by_a_rehearsal(partners: &[usize]) -> Group {
    let mut group = Group::founded(3, true);
    group.processes[0] = group.rehearse(0, partners).unwrap();
    group
}

#[test]
fn a_rehearsals_leader_that_still_runs() {
    let mut group = joined_by_a_rehearsal(&[1, 2]);
    (0..20).for_each(|turn| _ = group.replicate(0, 1 + turn % 2));
    assert!(!group.has_adopted_rehearsal(NodeId(0)), "a rehearsal is adopted");
}

#[test]
fn a_rehearsals_candidate_that_still_runs_with_two_voters() {
    let mut group = joined_by_a_rehearsal(&[1]);
    assert!(!group.elect(0, &[1]), "a rehearsal is elected");
}

/// The second node cannot tell itself from a real fellow voter on an old disk.
#[test]
fn a_rehearsals_leader_that_meets_a_restarted_keeper_of_a_stopped_shard() {
    let mut group = joined_by_a_rehearsal(&[1]);
    group.start_like(1, 1, group.processes[1].disk.clone());
    (0..10).for_each(|_| _ = group.replicate(0, 1));
    assert!(!group.has_adopted_rehearsal(NodeId(0)), "a rehearsal is adopted");
}

/// A keeper that has healed is no longer the one that is faulty.
#[test]
fn a_rehearsals_leader_that_meets_a_keeper_which_once_saw_a_disk_replaced() {
    let mut group = Group::founded(3, true);
    for disk in [Disk::default(), group.processes[2].disk.clone()] {
        group.start_like(2, 2, disk);
        assert!(!group.elect(1, &[2]));
    }
    group.processes[0] = group.rehearse(0, &[1, 2]).unwrap();
    (0..10).for_each(|_| _ = group.replicate(0, 1));
    assert!(!group.has_adopted_rehearsal(NodeId(0)), "a rehearsal is adopted");
}

/// Two followers say nothing to each other, so this one never hears that the other has healed.
#[test]
fn a_rehearsals_leader_that_meets_a_keeper_which_last_saw_a_peer_with_an_empty_disk() {
    let mut group = Group::founded(3, true);
    let healed = group.processes[2].disk.clone();
    group.start_like(2, 2, Disk::default());
    assert!(!group.elect(1, &[2]));
    group.start_like(2, 2, healed);
    group.processes[0] = group.rehearse(0, &[1, 2]).unwrap();
    (0..10).for_each(|_| _ = group.replicate(0, 1));
    assert!(!group.has_adopted_rehearsal(NodeId(0)), "a rehearsal is adopted");
}

/// `meanwhile` happens to the third keeper, which is sound.
fn boot_two_disks_of_one_rehearsal(meanwhile: fn(&mut Group)) {
    let production = Group::founded(3, true);
    let mut group = production.rehearsal(0, &[1, 2]).unwrap();
    group.processes[2] = production.processes[2].clone();
    (0..2).for_each(|at| group.start_like(at, at, group.processes[at].disk.clone()));
    meanwhile(&mut group);
    // The second keeper shows its lineage by standing for election.
    group.elect(1, &[2]);
    group.elect(0, &[1, 2]);
    group.settle(&[1, 2]);
    group.processes[1] = production.processes[1].clone();
    assert!(!group.has_adopted_rehearsal(NodeId(0)), "a rehearsal is adopted");
}

#[test]
fn two_disks_of_one_rehearsal_beside_a_voter_that_still_runs() {
    boot_two_disks_of_one_rehearsal(|_| {});
}

/// These are the very disks of a full stop after which one keeper has an old disk.
#[test]
#[should_panic(expected = "a rehearsal is adopted")]
fn known_issue_two_disks_of_one_rehearsal_beside_a_keeper_that_has_restarted() {
    boot_two_disks_of_one_rehearsal(|it| it.start_like(2, 2, it.processes[2].disk.clone()));
}

/// To the third keeper, it is a clone that was paused while its twin voted.
#[test]
#[should_panic(expected = "a rehearsal is adopted")]
fn known_issue_two_keepers_of_a_rehearsal_that_still_run() {
    let production = Group::founded(3, true);
    let mut group = production.rehearsal(0, &[1, 2]).unwrap();
    group.processes[2] = production.processes[2].clone();
    // The second keeper shows its lineage by standing for election.
    group.elect(1, &[2]);
    (0..10).for_each(|_| _ = group.replicate(0, 2));
    group.processes[1] = production.processes[1].clone();
    assert!(!group.has_adopted_rehearsal(NodeId(0)), "a rehearsal is adopted");
}
