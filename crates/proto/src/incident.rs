//! A worker's statement that one request stopped it.
//!
//! From a keeper, a worker that a request killed looks like one that somebody unplugged. Only the
//! worker can tell the two apart, so only its word can make a request fail for good.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::limits::ATTEMPT_TIME;
use crate::{MachineId, Seal};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incident {
    /// The seal of the request whose handler was running.
    pub request: Seal,
    pub harm: Harm,
    pub machine: MachineId,
    seal: Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Harm {
    /// It held its thread for too long without awaiting.
    Hung,
    /// It aborted, overflowed its stack, made a bad memory access or called `exit`.
    Crashed,
    OutOfMemory,
    /// It was still waiting after [`ATTEMPT_TIME`].
    OutOfTime,
}

impl Incident {
    pub fn new(request: Seal, harm: Harm, machine: MachineId) -> Self {
        Self { request, harm, machine, seal: Seal::of(&(request, harm, machine)) }
    }

    pub fn is_intact(&self) -> bool {
        *self == Self::new(self.request, self.harm, self.machine)
    }

    /// The message with which a request fails, if so many `machines` hold incidents against it.
    pub fn verdict(incidents: &[Self], request: Seal, machines: usize) -> Option<String> {
        let against = incidents.iter().filter(|it| it.request == request && it.is_intact());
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
