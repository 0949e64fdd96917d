//! What a cold election, and the entry that follows it, must wait for.

use twinrun_proto::NodeId;
use twinrun_replication::consensus::Change;
use twinrun_replication::message::{Body, Message};

use crate::group::{Disk, Group};

fn fill(group: &mut Group, leader: usize, voters: &[usize]) -> bool {
    group.change(leader, &Change::Fill(voters.iter().map(|at| group.me(*at)).collect()))
}

#[test]
fn a_supporter_with_an_empty_disk_delays_nobody() {
    let mut group = Group::founded(3, true);
    (0..2).for_each(|at| group.restart(at));
    group.start_like(2, 2, Disk::default());
    assert!(group.elect(0, &[1, 2]));
    group.processes[0].sync();
    assert!(!group.ask_for_pledge(0, 2), "one disk may yet lose the entry");
    group.settle(&[1]);
    assert!(!fill(&mut group, 0, &[0, 1]));
    assert!(group.ask_for_pledge(0, 2) && fill(&mut group, 0, &[0, 1]));
    group.settle(&[1]);
    assert!(group.proven_term() > 1 && group.processes[2].disk.entries.is_empty());
}

/// The first node is cloned, and its clone wins with the second, which has restarted, and the third.
#[test]
fn a_pledge_shuts_out_the_original_of_a_clone() {
    let (original, restarted, listed, twin) = (0, 1, 2, 3);
    let mut group = Group::founded(3, false);
    group.start_like(original, twin, group.processes[original].disk.clone());
    group.restart(restarted);
    assert!(group.elect(twin, &[restarted, listed]));
    group.settle_with(twin, &[restarted]);
    assert!(group.ask_for_pledge(twin, listed) && fill(&mut group, twin, &[twin, restarted]));
    group.settle_with(twin, &[restarted]);
    assert!(!group.elect(original, &[listed]), "\nbroken: later leaders hold what is proven");
    group.restart(listed);
    assert!(!group.elect(original, &[listed]) && !group.elect(original, &[listed, restarted]));
}

/// A candidate's requests are slow. Meanwhile the shard commits, and each of the other two keepers in turn
/// has an old disk for a while, and heals.
#[test]
fn keepers_that_are_faulty_one_after_another_do_not_elect() {
    let (first, second, candidate) = (0, 1, 2);
    let mut group = Group::founded(3, false);
    let old = [first, second].map(|at| group.processes[at].disk.clone());
    let requests = group.stand(candidate, &[first]);
    assert!(group.elect(first, &[second]) && group.elect(first, &[second]));
    group.settle(&[second]);
    for (faulty, disk) in old.into_iter().enumerate() {
        group.start_like(faulty, 3, disk);
        group.exchange(candidate, 3, &requests);
    }
    let has_won = group.processes[candidate].consensus.is_leader();
    assert!(!has_won, "\nbroken: a cold quorum has run at one time");
}

/// The same for those that hold the winner's entry.
#[test]
fn a_process_that_started_after_the_election_secures_nothing() {
    let mut group = Group::founded(3, false);
    (0..3).for_each(|at| group.restart(at));
    assert!(group.elect(0, &[1, 2]));
    group.restart(2);
    group.settle(&[1, 2]);
    assert!(!fill(&mut group, 0, &[0, 1]), "\nbroken: a cold quorum has run at one time");
}

/// The second node loses its disk, the third restarts, and the first is replaced.
#[test]
fn a_founder_that_has_only_pledged_does_not_help_to_a_second_founding() {
    let mut group = Group::unfounded([0; 3], false);
    assert!(group.elect(0, &[1, 2]));
    group.settle(&[1]);
    group.ask_for_pledge(0, 2);
    fill(&mut group, 0, &[0, 1]);
    group.settle(&[1]);
    group.start_like(1, 1, Disk::default());
    group.restart(2);
    group.place(|it| it.replace(NodeId(0), NodeId(3)));
    assert!(group.elect(2, &[1, 3]));
    group.assert_safe();
}

/// No search shows this, as a cold quorum counts only those that gave a pre-vote, which needs a later term.
#[test]
fn a_restarted_replica_does_not_vote_again_in_its_term() {
    let mut group = Group::founded(3, false);
    let requests = group.stand(2, &[1]);
    assert!(group.elect(0, &[1]) && group.term_of(0) == group.term_of(2));
    group.restart(1);
    let (candidate, (_, request)) =
        (group.me(2).node, requests.into_iter().find(|it| it.0 == group.me(1).node).unwrap());
    group.processes[1].consensus.handle(candidate, request);
    group.processes[1].sync();
    let answers = group.processes[1].take_messages();
    let is_refusal =
        matches!(answers[..], [(_, Message { body: Body::Vote { vote: None, .. }, .. })]);
    assert!(is_refusal, "\nbroken: a node votes once in a term");
}
