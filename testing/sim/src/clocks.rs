//! Faults of a whole machine's clocks, which every process on that machine shares.

use std::time::Duration;

use crate::{Cluster, Host};

impl Cluster {
    /// The first keeper and the workers on its machine. See [`crate::Plan::shares_machine`].
    pub fn shared_machine(&self) -> Vec<Host> {
        let machine = self.plan.machine_of_keeper("keeper-0");
        let workers = self.workers.iter().filter(|worker| worker.node.machine == machine);
        workers.map(|worker| worker.host).chain([self.keepers[0].host]).collect()
    }

    /// Makes these hosts' wall clocks wrong by `skew_ms`. Zero puts them right.
    pub fn skew_clocks(&mut self, hosts: &[Host], skew_ms: i64) {
        tracing::info!(?hosts, skew_ms, "fault: a machine's wall clock");
        hosts.iter().for_each(|host| self.world.process_mut(*host).skew_us = 1000 * skew_ms);
    }

    /// Moves these hosts' monotonic clocks forward, as when a virtual machine is resumed wrongly.
    pub fn leap_clocks(&mut self, hosts: &[Host], by: Duration) {
        tracing::info!(?hosts, ?by, "fault: a machine's monotonic clock");
        hosts.iter().for_each(|host| self.world.process_mut(*host).leap += by);
    }
}
