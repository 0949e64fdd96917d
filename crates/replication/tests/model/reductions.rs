//! Five nodes have too many orders of events for a search, so it leaves out those that add nothing.
//! It also sends a follower all that it lacks at once. The random runs leave out none.

use twinrun_proto::disk::LogId;
use twinrun_replication::consensus::Change;
use twinrun_replication::membership::{ReplicaId, Role};

use crate::group::Group;
use crate::{State, Step};

/// All that sets a process apart from another, but for its name.
#[derive(PartialEq)]
struct Likeness {
    is_faulty: bool,
    leads: bool,
    follows: bool,
    term: u64,
    last: LogId,
    is_behind_pledge: bool,
    /// In each membership of each log, whether its node has a seat, it is named there, it is the voter,
    /// and it shares that seat.
    seats: Vec<[bool; 4]>,
    /// For each process, whether that one leads and knows that this one holds its last entry.
    holdings: Vec<bool>,
}

pub fn prune(state: &State, steps: &mut Vec<Step>) {
    keep_terms_in_order(&state.group, steps);
    keep_first_of_each_kind(state, steps);
}

/// Each process acts in the order of terms. So all that a leader does could have come before the next election.
fn keep_terms_in_order(group: &Group, steps: &mut Vec<Step>) {
    let term_of = |at: usize| group.processes[at].consensus.term();
    let latest = (0..group.processes.len()).map(term_of).max();
    steps.retain(|step| match *step {
        Step::Replicate { leader, .. }
        | Step::Pledge { leader, .. }
        | Step::Change { leader, .. } => Some(term_of(leader)) == latest,
        _ => true,
    });
}

/// Drops each step that uses a process while it passes over an earlier one that is alike.
fn keep_first_of_each_kind(state: &State, steps: &mut Vec<Step>) {
    let all: Vec<_> = (0..state.group.processes.len()).map(|at| likeness(state, at)).collect();
    let is_first =
        |at: usize, used: &[usize]| (0..at).all(|it| all[it] != all[at] || used.contains(&it));
    steps.retain(|step| {
        let used = processes_in(&state.group, step);
        (0..used.len()).all(|nth| is_first(used[nth], &used[..nth]))
    });
}

fn likeness(State { group, faulty, .. }: &State, at: usize) -> Likeness {
    let (consensus, me) = (&group.processes[at].consensus, group.me(at));
    let everyone = group.processes.iter().map(|it| &it.consensus);
    let memberships = everyone.clone().flat_map(|it| it.log().live_memberships());
    Likeness {
        is_faulty: me.node == group.me(*faulty).node,
        leads: consensus.is_leader(),
        follows: consensus.leader().is_some(),
        term: consensus.term(),
        last: consensus.log().last(),
        is_behind_pledge: consensus.is_behind_pledge(),
        seats: memberships
            .map(|it| {
                [
                    it.seat_of(me.node).is_some(),
                    it.is_elector(me),
                    it.is_voter(me),
                    it.with_role(Role::Sharer).any(|it| it == me),
                ]
            })
            .collect(),
        holdings: everyone.map(|it| it.holding().contains(&me)).collect(),
    }
}

/// The one that acts, and then the others in their order.
fn processes_in(group: &Group, step: &Step) -> Vec<usize> {
    let find = |is: &dyn Fn(ReplicaId) -> bool| {
        Vec::from_iter((0..group.processes.len()).filter(|at| is(group.me(*at))))
    };
    let (actor, others) = match step {
        Step::Elect { candidate, voters } => (*candidate, voters.clone()),
        Step::Replicate { leader, follower } | Step::Pledge { leader, follower } => {
            (*leader, vec![*follower])
        }
        Step::Change { leader, change } => (
            *leader,
            match change {
                Change::Vacate(replica) | Change::Relist(replica) | Change::Add(replica) => {
                    find(&|it| it == *replica)
                }
                Change::Share { leaver, newcomer } => {
                    [leaver, newcomer].into_iter().flat_map(|one| find(&|it| it == *one)).collect()
                }
                Change::Fill(replicas) => find(&|it| replicas.contains(&it)),
                Change::Remove(node) => find(&|it| it.node == *node),
                Change::Adopt { .. } => Vec::new(),
            },
        ),
        Step::Start { like: at, .. } | Step::Delete(at) => (*at, Vec::new()),
        _ => return Vec::new(),
    };
    [vec![actor], others].concat()
}
