//! A figure that a scenario measured, and whether it is good enough.

use std::fmt;

use serde::Serialize;

use crate::LATENCY_GOAL;
use crate::measure::{Millis, Tally};

#[derive(Clone, Debug, Serialize)]
pub struct Requirement {
    pub what: String,
    pub measured: String,
    /// `None` for a figure that is only shown.
    pub met: Option<bool>,
}

impl Requirement {
    pub fn new(what: impl ToString, measured: impl ToString, met: bool) -> Self {
        Self { met: Some(met), ..Self::shown(what, measured) }
    }

    pub fn shown(what: impl ToString, measured: impl ToString) -> Self {
        Self { what: what.to_string(), measured: measured.to_string(), met: None }
    }

    pub fn within(what: &str, measured: impl Into<Millis>, Millis(limit): Millis) -> Self {
        let measured = measured.into();
        let text =
            if measured == Millis::INFINITE { "never".into() } else { format!("{measured} ms") };
        Self::new(format!("{what} within {limit} ms"), text, measured.0 <= limit)
    }

    pub fn no_errors(tally: &Tally) -> Self {
        Self::new("no client error", tally.error_count(), tally.error_count() == 0)
    }

    pub fn steady_p99(tally: &Tally) -> Self {
        Self::within("every one-second p99", tally.worst_second_p99(), LATENCY_GOAL)
    }

    pub fn none_quarantined(machines: &[String]) -> Self {
        let measured = if machines.is_empty() { "none".into() } else { machines.join(", ") };
        Self::new("no healthy machine quarantined", measured, machines.is_empty())
    }

    pub fn is_missed(&self) -> bool {
        self.met == Some(false)
    }
}

impl fmt::Display for Requirement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = self.met.map_or("", |met| if met { "met" } else { "MISSED" });
        write!(f, "{verdict:<16} {}: {}", self.what, self.measured)
    }
}
