//! Checks that two keepers which a recovery has replaced never elect again, if the process of either had ended.
//!
//! The first two nodes lose touch with the third, the survivor. Each may be paused, be killed, start again
//! from its vote record, and read old messages, at any time. They do not meet before the recovery: two
//! that do are a running majority, which no recovery can shut out.

use std::time::Duration;

use stateright::{Checker, HasDiscoveries, Model, Property};
use twinrun_replication::lease::Lease;
use twinrun_replication::timing::LEASE;

use crate::group::Group;

const TICK: Duration = LEASE.checked_div(3).unwrap();
const SURVIVOR: usize = 2;
const SERVES: &str = "a restarted keeper elects with the survivor";
const RECOVERS: &str = "a recovery goes ahead";

struct Leases;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    group: Group,
    /// Since the three were last in touch.
    now: Duration,
    leases: [Lease; 2],
    is_running: [bool; 2],
    restarts: u8,
    is_recovered: bool,
    has_served: bool,
    have_originals_elected: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    Kill(usize),
    Restart(usize),
    /// Heartbeats that had waited in a socket.
    ReadOldMessages(usize),
    ElectWithSurvivor(usize),
    Recover,
    ElectTogether(usize),
}

impl State {
    fn start(&mut self, at: usize) {
        self.group.start_like(at, at, self.group.processes[at].disk.clone());
    }

    /// What a replica does before it looks at any message.
    fn wake(&mut self, at: usize) -> Option<()> {
        self.is_running[at].then_some(())?;
        if self.leases[at].has_lapsed(self.now) {
            self.start(at);
            self.leases[at] = Lease::beginning(self.now);
        }
        Some(())
    }
}

impl Model for Leases {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            group: Group::founded(3, false),
            now: Duration::ZERO,
            leases: [Lease::beginning(Duration::ZERO); 2],
            is_running: [true; 2],
            restarts: 0,
            is_recovered: false,
            has_served: false,
            have_originals_elected: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        let elect = if state.is_recovered { ElectTogether } else { ElectWithSurvivor };
        if !state.has_served {
            steps.extend(
                [Kill, Restart, ReadOldMessages, elect].iter().flat_map(|it| [0, 1].map(it)),
            );
            steps.extend([Tick, Recover]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut next, now) = (state.clone(), state.now);
        match step {
            Step::Tick => next.now = (now + TICK).min(2 * LEASE),
            Step::Kill(at) => next.is_running[at] = false,
            Step::Restart(at) => {
                (!state.is_running[at] && state.restarts < 3).then(|| next.start(at))?;
                assert!(next.group.processes[at].resume(state.group.processes[at].promises()));
                next.leases[at] = Lease::inherited(state.leases[at].renewed_at_s(), now);
                (next.is_running[at], next.restarts) = (true, state.restarts + 1);
            }
            Step::ReadOldMessages(at) => {
                next.wake(at)?;
                (0..2).for_each(|_| next.leases[at].note_contact(now));
            }
            Step::ElectWithSurvivor(at) => {
                next.wake(at).filter(|()| next.leases[at].has_lapsed(Duration::MAX))?;
                next.has_served = next.group.elect(at, &[SURVIVOR]).then_some(true)?;
            }
            Step::Recover => {
                // A process that has inherited its vote counts as ended, however long it is paused.
                let has_ended =
                    |at: usize| !state.is_running[at] || state.leases[at].has_lapsed(Duration::MAX);
                next.is_recovered |= Lease::left_to_peers(now).is_zero() && (0..2).any(has_ended);
            }
            Step::ElectTogether(at) => {
                (0..2).try_for_each(|it| next.wake(it))?;
                next.have_originals_elected = next.group.elect(at, &[1 - at]).then_some(true)?;
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the originals stay out", |_, it: &State| !it.have_originals_elected),
            Property::sometimes(SERVES, |_, it: &State| it.has_served),
            Property::sometimes(RECOVERS, |_, it: &State| it.is_recovered),
        ]
    }
}

#[test]
fn two_keepers_that_a_recovery_has_replaced_start_again() {
    let checker = Leases.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    let mut found = checker.discoveries().into_iter();
    if let Some((name, path)) = found.find(|(it, _)| ![SERVES, RECOVERS].contains(it)) {
        panic!("leases\nbroken: {name}\n{:?}", path.into_actions());
    }
    checker.assert_properties();
}
