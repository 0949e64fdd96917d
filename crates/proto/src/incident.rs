//! A worker's statement that one request stopped it.
//!
//! From a keeper, a worker that a request killed looks like one that somebody unplugged. Only the
//! worker can tell the two apart, so only its word can make a request fail for good.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::limits::ATTEMPT_TIME;
use crate::{MachineId, Seal, Timestamp};

/// A request, with the state that its handler runs on.
///
/// That state may never commit, as runs start on the outcomes of earlier ones. What the handler does
/// there says nothing of any other state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Suspect {
    pub request: Seal,
    /// The seal of the record. `None` in a prelude, which sees no state.
    pub state: Option<Seal>,
}

impl Suspect {
    const NO_STATE: u64 = u64::MAX;

    /// For keeping it in atomics.
    pub fn to_words(self) -> [u64; 2] {
        [self.request.0, self.state.map_or(Self::NO_STATE, |state| state.0)]
    }

    pub fn from_words([request, state]: [u64; 2]) -> Self {
        Self { request: Seal(request), state: (state != Self::NO_STATE).then_some(Seal(state)) }
    }
}

impl From<Seal> for Suspect {
    fn from(request: Seal) -> Self {
        Self { request, state: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incident {
    /// The seal of the request whose handler was running.
    pub request: Seal,
    pub harm: Harm,
    pub machine: MachineId,
    /// Also covers the state that the handler ran on, if it had one.
    seal: Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Harm {
    /// It held its thread for too long without awaiting, or ran out of time after work on a thread.
    Hung,
    /// It aborted, overflowed its stack, made a bad memory access or called `exit`.
    Crashed,
    OutOfMemory,
    /// It was still waiting after [`ATTEMPT_TIME`].
    OutOfTime,
}

impl Harm {
    /// Whether the request that was running must be the cause. One that hangs may only be waiting for
    /// a lock or a thread that another holds, and no worker can tell.
    pub fn is_proof(self) -> bool {
        self != Self::Hung
    }
}

impl Incident {
    pub fn new(suspect: impl Into<Suspect>, harm: Harm, machine: MachineId) -> Self {
        let Suspect { request, state } = suspect.into();
        let seal = Seal::of(&(request, harm, machine));
        Self { request, harm, machine, seal: state.map_or(seal, |state| seal.then(state)) }
    }

    /// Whether it is intact, and arose from this request on this state or before it had any.
    pub fn holds_against(&self, suspect: Suspect) -> bool {
        let is_of = |suspect: Suspect| *self == Self::new(suspect, self.harm, self.machine);
        is_of(suspect) || is_of(suspect.request.into())
    }

    /// The message with which a request fails, if so many `machines` hold incidents against it.
    pub fn verdict(incidents: &[Self], suspect: Suspect, machines: usize) -> Option<String> {
        let against = incidents.iter().filter(|it| it.holds_against(suspect));
        let count = against.clone().map(|it| it.machine).collect::<BTreeSet<_>>().len();
        let harm = against.map(|it| it.harm).next_back().filter(|_| count >= machines)?;
        Some(match harm {
            Harm::Hung => "the handler hung every worker that ran it".into(),
            Harm::Crashed => "the handler crashed every worker that ran it".into(),
            Harm::OutOfMemory => "the handler took every worker over its memory limit".into(),
            Harm::OutOfTime => {
                format!("the handler ran for more than {} s", ATTEMPT_TIME.as_secs())
            }
        })
    }
}

/// A request whose workers keep being lost without a word, as one scheduler tells another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withholding {
    pub request: Seal,
    /// How many times it has been withheld.
    pub times: u32,
    /// For how much longer it is not to be run.
    pub left: std::time::Duration,
}

/// All that one scheduler has withheld, as its keeper saves it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Withheld {
    /// The seal of the builds that it holds for.
    pub builds: Seal,
    /// When the requests had so much time left.
    pub at: Timestamp,
    pub requests: Vec<Withholding>,
}
