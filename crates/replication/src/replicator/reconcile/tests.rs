use twinrun_proto::MachineId;

use super::Change::*;
use super::*;
use crate::membership::tests::{membership, replica, replicas};
use crate::replicator::followers::tests::replica_states;

fn vacate(name: &str) -> Option<Change> {
    Some(Vacate(replica(name)))
}

fn fill(names: &str) -> Option<Change> {
    Some(Fill(replicas(names)))
}

fn add(name: &str) -> Option<Change> {
    Some(Add(replica(name)))
}

fn share(leaver: &str, newcomer: &str) -> Option<Change> {
    Some(Share { leaver: replica(leaver), newcomer: replica(newcomer) })
}

fn remove(name: &str) -> Option<Change> {
    Some(Remove(replica(name).node))
}

/// The leader is a1, and every replica that answers has its membership.
fn next_change(current: &str, wanted: &str, seen: &str, machines: &Machines) -> Option<Change> {
    let wanted: Vec<_> = wanted.bytes().map(|letter| NodeId(letter.into())).collect();
    change_of(&membership(current), &Placement::new(wanted), seen, machines)
}

fn change_of(
    current: &Membership,
    placement: &Placement,
    seen: &str,
    machines: &Machines,
) -> Option<Change> {
    let replica_states = replica_states(seen);
    let answering = replica_states.iter().filter(|it| it.is_responsive);
    let survey = Survey {
        me: replica("a1"),
        current,
        placement,
        machines,
        replica_states: &replica_states,
        age: Duration::from_secs(1),
        holding: &answering.filter_map(|it| it.replica).collect::<Vec<_>>(),
    };
    survey.next_change()
}

#[test]
fn three_seats_follow_the_placement_and_who_is_there() {
    for (current, wanted, seen, expected) in [
        ("a1 b1 c1", "abc", "a1 b1 c1?", None),
        ("a1 b1 c1", "abc", "a1 b1 c1!", vacate("c1")),
        ("a1 b1 c1", "abc", "a1 b1? c1!", None),
        ("a1 b1 c1", "abc", "a1 b1 c1#", vacate("c1")),
        ("a1 b1 c1", "abc", "a1 b1# c1#", None),
        ("a1 b1 c1", "abc", "a1# b1 c1", None),
        ("a1 b1 c1", "abc", "a1 b1 c2-", vacate("c1")),
        ("a1 b1 c1", "abc", "a1 b1 c2", vacate("c1")),
        ("a1 b1 c1", "abc", "a1 b1? c2", None),
        ("a1 b1; c1", "abc", "a1 b1 c1!", remove("c1")),
        ("a1 b1; c1", "abc", "a1 b1 c2-", remove("c1")),
        ("a1 b1; c1", "abc", "a1 b1 c1", fill("c1")),
        ("a1 b1; c1", "abc", "a1 b1 c2", fill("c2")),
        ("a1 b1; c1", "abc", "a1 b1 C2", Some(Relist(replica("C2")))),
        ("a1 b1", "abc", "a1 b1 C2-", None),
        ("a1 b1", "abc", "a1 b1 C2", add("C2")),
        ("a1 b1", "abc", "a1 b1- C2", add("C2")),
        ("a1 b1", "abd", "a1 b1 c1", None),
        ("a1 b1 c1", "abd", "a1 b1 c1 d1-", None),
        ("a1 b1 c1", "abd", "a1 b1 c1 d1", share("c1", "d1")),
        ("a1 b1 c1", "abd", "a1 b1- c1 d1", share("c1", "d1")),
        ("a1 b1 c1", "abd", "a1 b1 c1? d1", share("c1", "d1")),
        ("a1 b1 c1", "abd", "a1 b1- c1- d1", None),
        ("a1 b1 c1", "abd", "a1 b1? c1 d1", None),
        ("a1 b1 c1", "abd", "a1 b1! c1 d1", vacate("b1")),
        ("a1 b1 c1", "bcd", "a1 b1 c1 d1", None),
        ("a1 b1 c1 d1", "abd", "a1 b1 c1 d1", remove("c1")),
        ("a1 b1 c1/d1", "abd", "a1 b1 c1 d1", remove("c1")),
        ("a1 b1 c1/d1", "abd", "a1 b1- c1 d1", remove("c1")),
        ("a1 b1 c1/d1", "abd", "a1 b1 c1! d1", remove("c1")),
        ("a1 b1 c1/d1", "abd", "a1 b1 c1 d1?", remove("d1")),
        ("a1 b1 c1/d1", "abd", "a1 b1 c1 d2-", remove("d1")),
        ("a1 b1 c1/d1", "abd", "a1 b1? c1 d1", remove("d1")),
        ("a1 b1 c1/d1", "abd", "a1 b1 c1? d1?", remove("d1")),
        ("a1 b1 c1/d1", "abc", "a1 b1 c1 d1", remove("d1")),
        ("b1 c1 a1/d1", "bcd", "a1 b1 c1 d1", remove("d1")),
        ("a1 b1 c1 d1", "abd", "a1 b1 c1 d1?", None),
        ("a1 b1 c1 d1", "abd", "a1 b1 c1 d1!", remove("d1")),
        ("a1 b1 c1 d1", "abd", "a1 b1! c1 d1", remove("b1")),
        ("a1 b1 c1 d1", "bcd", "a1 b1 c1 d1", None),
        ("; a1 b1 c1 d1", "abd", "a1 b1 c1 d1", fill("a1 b1 d1 c1")),
        ("; a1 b1 c1", "abc", "a1 b1- c1?", fill("a1 b1")),
    ] {
        let found = next_change(current, wanted, seen, &Machines::new());
        assert_eq!(found, expected, "{current}, seeing {seen}");
    }
}

/// The shard has just left the newcomer, whose old disk it still lists, and the leaver has died. A vacant fourth
/// seat would raise the majority to three, with two voters alive.
#[test]
fn a_keeper_that_returns_on_a_new_disk_gets_no_seat_before_it_can_vote() {
    let mut members = membership("a1 b1 c1");
    members.set(replica("d1"), Role::Learner);
    let placement = Placement::new(b"abd".map(|letter| NodeId(letter.into())));
    for expected in ["a1 b1 c1", "a1 b1 c1/D2", "a1 b1 D2"] {
        let change = change_of(&members, &placement, "a1 b1 c1? D2", &Machines::new()).unwrap();
        members = change.apply(&members, &replicas("a1 b1 D2")).unwrap();
        assert!(members.electors().eq(membership(expected).electors()), "{change:?}");
        assert!(members.has_majority_in(&replicas("a1 b1 D2")), "{change:?} stops the shard");
    }
}

#[test]
fn three_seats_grow_once_both_newcomers_are_ready_and_drop_a_dead_keeper_meanwhile() {
    let nodes = |letters: &[u8]| letters.iter().map(|it| NodeId((*it).into())).collect::<Vec<_>>();
    let mut placement = Placement::new(nodes(b"abc"));
    placement.resize(nodes(b"abcde").into_iter().collect());
    let mut members = membership("a1 b1 c1");
    members.epoch = placement.epoch;
    for (seen, expected) in [
        ("a1 b1 c1 d1 e1-", None),
        ("a1 b1 c1 d1 e1", add("d1")),
        ("a1 b1 c1! d1- e1-", vacate("c1")),
    ] {
        assert_eq!(change_of(&members, &placement, seen, &Machines::new()), expected, "{seen}");
    }
}

#[test]
fn a_leaver_does_not_wait_for_a_voter_that_answers_but_lags() {
    for (seen, expected) in
        [("a1 b1- c1 d1", remove("c1")), ("a1 b1 c1 d1", None), ("a1 b1? c1 d1", None)]
    {
        let survey = Survey {
            me: replica("a1"),
            current: &membership("a1 b1 c1 d1"),
            placement: &Placement::new(b"abd".map(|letter| NodeId(letter.into()))),
            machines: &Machines::new(),
            replica_states: &replica_states(seen),
            age: Duration::ZERO,
            holding: &replicas("a1 c1 d1"),
        };
        assert_eq!(survey.next_change(), expected, "seeing {seen}");
    }
}

#[test]
fn five_seats_bear_one_absent_keeper_and_go_down_to_three_for_two() {
    const FIVE: &str = "a1 b1 c1 d1 e1";
    for (current, wanted, seen, expected) in [
        (FIVE, "abcde", "a1 b1 c1 d1 e1!", None),
        (FIVE, "abcde", "a1 b1 c1 d1? e1!", None),
        (FIVE, "abcde", "a1 b1 c1 d1! e1!", remove("d1")),
        (FIVE, "abcde", "a1 b1 c1 d2- e1!", vacate("d1")),
        (FIVE, "abcde", "a1 b1 c1? d1! e1!", None),
        ("a1 b1 c1 e1", "abcde", "a1 b1 c1 d1! e1!", remove("e1")),
        ("a1 b1 c1", "abcde", "a1 b1 c1! d1! e1!", None),
        ("a1 b1; c1", "abcde", "a1 b1 c2- d1! e1!", None),
        ("a1 b1; c1", "abcde", "a1 b1 c2- d1 e1!", add("d1")),
        ("a1 b1 c1", "abcde", "a1 b1 c1 d1 e1", add("d1")),
        ("a1 b1 c1 d1", "abcde", "a1 b1 c1 d1 e1!", None),
        ("a1 b1 c1 d1; e0", "abcde", "a1 b1 c1 d1 e2!", None),
        ("a1 b1 c1 d1; e0", "abcde", "a1 b1 c1 d1 e2", fill("e2")),
        (FIVE, "abcdf", "a1 b1 c1 d1 e1! f1", share("e1", "f1")),
        (FIVE, "abcdf", "a1 b1 c1 d1! e1 f1", share("e1", "f1")),
        ("a1 b1 c1 d1 e1 f1", "abcdf", "a1 b1 c1 d1 e1 f1", remove("e1")),
        ("a1 b1 c1 d1 e1 f1", "abcdf", "a1 b1 c1 d1! e1 f1", remove("d1")),
        ("a1 b1 c1 d1; e0", "abcdf", "a1 b1 c1 d1 e1! f1", remove("e1")),
        ("a1 b1 c1 d1 e1/f1", "abcdf", "a1 b1 c1 d1! e1 f1", remove("e1")),
        ("a1 b1 c1 d1 e1/f1", "abcdf", "a1 b1 c1 d1? e1! f1", remove("e1")),
        (FIVE, "abc", "a1 b1 c1 d1 e1", remove("d1")),
        ("a1 b1 c1 e1", "abc", "a1 b1 c1 d1 e1", remove("e1")),
    ] {
        let found = next_change(current, wanted, seen, &Machines::new());
        assert_eq!(found, expected, "{current}, seeing {seen}");
    }
}

#[test]
fn a_move_within_a_machine_never_lets_it_commit_alone() {
    let machines = replicas("c1 d1").iter().map(|it| (it.node, MachineId(0))).collect();
    for (current, wanted, seen, expected) in [
        ("a1 b1 c1", "abd", "a1 b1 c1 d1", share("c1", "d1")),
        ("a1 b1 c1 d1", "abd", "a1 b1 c1 d1", remove("c1")),
        ("a1 b1 c1 d1", "abd", "a1 b1! c1 d1", remove("c1")),
        ("a1 b1 c1", "abd", "a1 b1! c1 d1", vacate("b1")),
        ("a1 b1 c1", "ade", "a1 b1 c1 d1", share("c1", "d1")),
        ("a1 c1", "abd", "a1 b1! c1 d1", None),
        ("a1 c1", "abd", "a1 b1 c1 d1", add("b1")),
        ("a1 d1; c1", "abd", "a1 b1! c1 d1", remove("c1")),
        ("; a1 c1 d1", "abd", "a1 b1! c1 d1", fill("a1 d1")),
        ("; a1 c1 d1", "acd", "a1 c1 d1", fill("a1 c1 d1")),
    ] {
        let found = next_change(current, wanted, seen, &machines);
        assert_eq!(found, expected, "{current}, seeing {seen}");
    }
}
