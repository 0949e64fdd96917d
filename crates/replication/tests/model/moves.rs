//! Moves that a full stop or the loss of a zone cuts short.

use twinrun_proto::proof::Place;
use twinrun_proto::{NodeId, Seal, ShardId};
use twinrun_replication::consensus::Change;
use twinrun_replication::entry::{self, Header};
use twinrun_replication::membership::Role;

use crate::group::Group;

const A: usize = 0;
const B: usize = 1;
const LEAVER: usize = 2;
const NEWCOMER: usize = 3;
const ALL: [usize; 4] = [A, B, LEAVER, NEWCOMER];

/// A leads, and the newcomer has caught up as a learner.
fn moving() -> Group {
    let mut group = Group::founded(3, true);
    group.place(|it| it.replace(NodeId(LEAVER as u32), NodeId(NEWCOMER as u32)));
    assert!(group.change(A, &Change::Adopt { epoch: 1, holders: (0..4).map(NodeId).collect() }));
    group.settle(&[B, LEAVER, NEWCOMER]);
    group
}

/// Puts one more entry straight on these disks, and returns its seal.
fn store(group: &mut Group, holders: &[usize], header: &Header) -> Seal {
    let last = entry::id(group.processes[holders[0]].disk.entries.last().unwrap());
    let place = Place { shard: ShardId(0), term: last.term, index: last.index + 1 };
    let stored = entry::build(place, header, 0, |_| {});
    holders.iter().for_each(|at| group.processes[*at].disk.entries.push(stored.clone()));
    Seal::of_bytes(&stored.data)
}

/// No step makes such a membership any more. Whoever is not a voter is a standby.
fn of_release_0_6(group: &Group, voters: &[usize]) -> Header {
    let mut members = group.processes[A].consensus.log().membership().unwrap().clone();
    ALL.iter().for_each(|at| members.set(group.me(*at), Role::Standby));
    voters.iter().for_each(|at| members.set(group.me(*at), Role::Voter));
    Header { membership: Some(members), ..Header::default() }
}

#[test]
fn a_move_that_release_0_6_began_ends_after_a_full_restart_and_keeps_its_commits() {
    for last_voters in [&[A, B][..], &[B]] {
        let mut group = moving();
        let two_voters = of_release_0_6(&group, &[A, B]);
        store(&mut group, &ALL, &two_voters);
        let commit = store(&mut group, &[A, B], &Header::default());
        let last = of_release_0_6(&group, last_voters);
        store(&mut group, &[A, B], &last);
        ALL.into_iter().for_each(|at| group.restart(at));

        let others = [A, LEAVER, NEWCOMER];
        assert!(!group.elect(NEWCOMER, &[A, B, LEAVER]), "a log without the commit is elected");
        assert!(!group.elect(B, &[LEAVER, NEWCOMER]), "three of four seats elect");
        assert!(group.elect(B, &others));
        let steps = [
            Change::Fill(ALL.map(|at| group.me(at)).into()),
            Change::Remove(group.me(LEAVER).node),
        ];
        for step in steps {
            group.settle_with(B, &others);
            assert!(group.change(B, &step), "{step:?}");
        }
        group.settle_with(B, &[NEWCOMER]);

        let log = group.processes[B].consensus.log();
        let (members, staying) =
            (log.membership().unwrap(), [A, B, NEWCOMER].map(|at| group.me(at)));
        assert!(members.voters().eq(staying) && members.electors().eq(staying));
        assert_eq!(group.proven_log().len() as u64, log.last().index);
        assert!(group.proven_log().contains(&commit));
        group.assert_safe();
    }
}

/// Whether those that are `left` end the move and prove an entry, if only those that are `told` know of it.
/// The first node leads until the others fail.
fn ends_among(left: &[usize], told: &[usize], mut group: Group) -> bool {
    let newcomer = group.processes.len() - 1;
    assert!(group.share(newcomer - 1, newcomer));
    group.settle(told);
    let is_ended_by = |leader: &usize| {
        let mut group = group.clone();
        let others: Vec<_> = left.iter().copied().filter(|it| it != leader).collect();
        group.elect(*leader, &others);
        if !group.processes[*leader].consensus.is_leader() || group.term_of(*leader) == 1 {
            return false;
        }
        group.settle_with(*leader, &others);
        let members = group.processes[*leader].consensus.log().membership().unwrap().clone();
        if let Some(sharer) = members.with_role(Role::Sharer).find(|it| *it != group.me(*leader)) {
            assert!(group.change(*leader, &Change::Remove(sharer.node)));
        }
        group.settle_with(*leader, &others);
        group.assert_safe();
        group.proven_term() > 1
    };
    left.iter().any(is_ended_by)
}

#[test]
fn three_outlive_any_zone_at_any_moment_of_a_move() {
    for told in crate::subsets(&[B, LEAVER, NEWCOMER]).chain([Vec::new()]) {
        for left in [&[A, B][..], &[A, LEAVER, NEWCOMER], &[B, LEAVER, NEWCOMER]] {
            assert!(ends_among(left, &told, moving()), "{left:?}, of whom {told:?} were told");
        }
    }
}

/// The zones are 0 and 1, 2 alone, and 3 with the leaver and the newcomer.
#[test]
fn five_outlive_any_zone_at_any_moment_of_a_move() {
    let group = Group::of_five(6, true);
    for told in crate::subsets(&[1, 2, 3, 4, 5]).chain([Vec::new()]) {
        for left in [&[0, 1, 2][..], &[0, 1, 3, 4, 5], &[2, 3, 4, 5]] {
            assert!(ends_among(left, &told, group.clone()), "{left:?}, of whom {told:?} were told");
        }
    }
}
