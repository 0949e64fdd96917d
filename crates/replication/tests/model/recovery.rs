//! Checks that a forced recovery erases no confirmed commit, whichever keeper the operator gives up.
//!
//! That keeper goes on running, as if it had only been paused. No replica here ever learns what is
//! committed, which is the worst case for one that must tell whether its entries were given up.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};
use twinrun_proto::Seal;
use twinrun_proto::disk::LogId;
use twinrun_replication::consensus::Change;
use twinrun_replication::membership::Role;

use crate::group::{Disk, Group};

const GIVES_UP: &str = "a recovery goes on without a confirmed commit";

struct Recoveries;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    group: Group,
    confirmed: BTreeSet<Seal>,
    has_erased: bool,
    has_unplanned_source: bool,
    /// How many more of each event the run may have.
    requests: u8,
    elections: u8,
    restarts: u8,
    recoveries: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Request(usize),
    Replicate {
        leader: usize,
        follower: usize,
    },
    Promote(usize),
    Elect {
        candidate: usize,
        voter: usize,
    },
    Restart(usize),
    /// The order names the log of `planned`, and reaches `candidate`. The voter has a new disk.
    Recover {
        planned: usize,
        candidate: usize,
        voter: usize,
    },
}

impl Model for Recoveries {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let with = |[requests, elections, restarts]: [u8; 3]| State {
            group: Group::founded(3, true),
            confirmed: BTreeSet::new(),
            has_erased: false,
            has_unplanned_source: false,
            requests,
            elections,
            restarts,
            recoveries: 1,
        };
        [[1, 0, 1], [1, 1, 0]].map(with).into()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let is_recovered = state.recoveries == 0;
        for (at, process) in state.group.processes.iter().enumerate() {
            let others = [1, 2].map(|offset| (at + offset) % 3);
            if process.consensus.is_leader() {
                steps.extend(others.map(|follower| Step::Replicate { leader: at, follower }));
                steps.push(if is_recovered { Step::Promote(at) } else { Step::Request(at) });
            }
            for voter in others {
                steps.push(Step::Elect { candidate: at, voter });
                steps.extend((0..3).map(|planned| Step::Recover { planned, candidate: at, voter }));
            }
            steps.extend(is_recovered.then_some(Step::Restart(at)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let group = &mut next.group;
        let spend = |left: &mut u8| left.checked_sub(1).map(|rest| *left = rest);
        let last = |at: usize| -> LogId { state.group.processes[at].consensus.log().last() };
        let mut before = state.group.processes.clone();
        match step {
            Step::Request(leader) => {
                spend(&mut next.requests)?;
                group.processes[leader].consensus.propose(None, 0, |_| {});
            }
            Step::Replicate { leader, follower } => {
                group.replicate(leader, follower).then_some(())?
            }
            Step::Promote(leader) => {
                let members = group.processes[leader].consensus.log().membership()?;
                group.change(leader, &Change::Fill(members.with_role(Role::Standby).collect()));
            }
            Step::Elect { candidate, voter } => {
                spend(&mut next.elections)?;
                group.elect(candidate, &[voter]).then_some(())?;
            }
            Step::Restart(at) => {
                spend(&mut next.restarts)?;
                group.start_like(at, at, group.processes[at].disk.clone());
            }
            Step::Recover { planned, candidate, voter } => {
                spend(&mut next.recoveries)?;
                group.start_like(voter, voter, Disk::default());
                before = group.processes.clone();
                group.recover(candidate, voter, last(planned)).then_some(())?;
                next.has_unplanned_source |= last(candidate) != last(planned);
            }
        }
        group.processes.iter_mut().for_each(|process| process.sync());
        group.count_verdicts();
        next.confirmed.extend(group.proven_log());
        for (before, after) in before.iter().zip(&group.processes) {
            let mut cut = before.disk.entries.iter().filter(|it| !after.disk.entries.contains(it));
            next.has_erased |= cut.any(|it| next.confirmed.contains(&Seal::of_bytes(&it.data)));
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no disk drops a confirmed commit", |_, it: &State| !it.has_erased),
            Property::always("only the planned log wins", |_, it: &State| !it.has_unplanned_source),
            Property::sometimes(GIVES_UP, |_, it: &State| it.group.has_contradiction),
        ]
    }
}

/// Two keepers have demoted the third, from which a recovery then goes on with a new disk for one of them.
#[test]
fn two_keepers_that_were_given_up_elect_nobody_after_a_restart() {
    let mut group = Group::founded(3, true);
    group.go_down_to_two(&[1]);
    let originals = [0, 1].map(|at| group.processes[at].disk.clone());
    group.start_like(0, 0, Disk::default());
    let source = group.processes[2].consensus.log().last();
    assert!(group.recover(2, 0, source));
    originals.into_iter().enumerate().for_each(|(at, disk)| group.start_like(at, at, disk));
    for voters in [&[1][..], &[1, 2]] {
        group.elect(0, voters);
        assert!(
            !group.processes[0].consensus.is_leader(),
            "\nbroken: a log that was given up wins"
        );
    }
}

#[test]
fn a_recovery_without_any_one_keeper() {
    let checker = Recoveries.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    if let Some((name, path)) = checker.discoveries().into_iter().find(|(it, _)| *it != GIVES_UP) {
        panic!("recoveries\nbroken: {name}\n{:?}", path.into_actions());
    }
    checker.assert_any_discovery(GIVES_UP);
}
