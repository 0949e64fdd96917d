//! Compares this keeper's clock with its workers'.
//!
//! Processes on one machine share its clocks, and so its mistakes. Attestors are therefore counted
//! by machine.

use std::collections::BTreeSet;
use std::time::Duration;

use twinrun_proto::time::WitnessedTime;
use twinrun_proto::{Now, Timestamp};

use super::{Pool, Worker};

impl Pool {
    /// Whether most of the other machines that answer find this keeper's clock far from theirs.
    pub fn clock_is_wrong(&self) -> bool {
        if !self.may_be_skewed {
            return false;
        }
        let machines = |wanted: fn(&Worker) -> bool| {
            let answering = self.workers.values().filter(|w| wanted(w) && !w.is_down(self.now()));
            let others = answering.map(|w| w.member.machine).filter(|m| Some(*m) != self.machine());
            others.collect::<BTreeSet<_>>().len()
        };
        let skewed = machines(|worker| worker.skewed);
        skewed >= 2 && 2 * skewed > machines(|_| true)
    }

    /// How far a time is ahead of the clock of every worker on another machine.
    pub fn lead_of(&self, time: Timestamp, now: Now) -> Duration {
        let others = self.workers.values().filter(|it| Some(it.member.machine) != self.machine());
        let clocks = others.filter_map(|worker| worker.clock);
        let latest = clocks.map(|(read, arrived)| read.wall + (now.moment - arrived)).max();
        latest.map_or(Duration::ZERO, |latest| time - latest)
    }

    pub fn witnessed_time(&self, now: Now) -> Option<WitnessedTime> {
        WitnessedTime::among(self.workers.values().filter_map(|worker| worker.clock), now)
    }
}
