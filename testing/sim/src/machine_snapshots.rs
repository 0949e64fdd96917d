//! Snapshots of a keeper's virtual machine, which take its running process along.

use std::time::Duration;

use twinrun_proto::Moment;

use crate::hosts::FrozenKeeper;
use crate::{Cluster, Host};

/// A virtual machine's disk and memory.
pub struct MachineSnapshot {
    keeper: FrozenKeeper,
    /// For how long the keeper had been running.
    age: Duration,
}

impl MachineSnapshot {
    /// Under a hypervisor that moves the monotonic clock forward by so much when it resumes the machine.
    #[must_use]
    pub fn with_clock_ahead(self, span: Duration) -> Self {
        Self { age: self.age + span, ..self }
    }
}

impl Cluster {
    /// Lanes cannot be cloned, so the machine goes on without its keeper.
    pub fn snapshot_and_kill(&mut self, keeper: Host) -> MachineSnapshot {
        let age = self.world.now - self.world.process(keeper).started;
        let frozen = self.keepers[keeper.index()].freeze();
        self.kill(keeper);
        MachineSnapshot { keeper: frozen, age }
    }

    /// Puts a keeper's disk, memory and monotonic clock back.
    pub fn revert_machine(&mut self, keeper: Host, snapshot: MachineSnapshot) {
        tracing::info!(?keeper, "fault: a machine is reverted with its memory");
        self.swap_disk(keeper, snapshot.keeper.image());
        self.world.break_links(keeper);
        let started = Moment(self.world.now.0 - snapshot.age.as_micros() as u64);
        self.world.process_mut(keeper).begin_life(started);
        self.keepers[keeper.index()].thaw(&mut self.world, snapshot.keeper);
    }
}
