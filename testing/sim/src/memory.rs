//! The memory of a keeper's machine, which outlasts its process, and snapshots that take it along.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use twinrun_keeper::{MachineMemory, RecordSlot, RecordWords};
use twinrun_proto::{Moment, ShardId};

use crate::hosts::FrozenKeeper;
use crate::{Cluster, Host, Image};

type Records = BTreeMap<ShardId, RecordWords>;

/// Clones share their records.
#[derive(Clone, Default)]
pub(crate) struct Memory {
    records: Arc<Mutex<Records>>,
    /// What the machine's monotonic clock read, and when by the world's.
    uptime: (Duration, Moment),
}

/// A virtual machine's disk and memory.
pub struct MachineSnapshot {
    disk: Image,
    records: Records,
    uptime: Duration,
    /// The keeper, if it was running, and for how long it had been.
    process: Option<(FrozenKeeper, Duration)>,
}

impl MachineSnapshot {
    /// The same machine, after it has stayed up for so long with its keeper stopped.
    #[must_use]
    pub fn after_idling(self, span: Duration) -> Self {
        Self { uptime: self.uptime + span, ..self }
    }
}

impl Memory {
    pub fn reboot(&mut self, now: Moment) {
        self.records.lock().clear();
        self.uptime = (Duration::ZERO, now);
    }

    /// For a process that starts at this moment.
    pub fn at(&self, now: Moment) -> Self {
        let (uptime, then) = self.uptime;
        Self { records: self.records.clone(), uptime: (uptime + (now - then), now) }
    }
}

impl MachineMemory for Memory {
    fn uptime_at_start(&self) -> Duration {
        self.uptime.0
    }

    fn open(&self, shard: ShardId) -> Option<(Box<dyn RecordSlot>, RecordWords)> {
        let words = self.records.lock().get(&shard).copied().unwrap_or_default();
        Some((Box::new(Slot(self.records.clone(), shard)), words))
    }
}

struct Slot(Arc<Mutex<Records>>, ShardId);

impl RecordSlot for Slot {
    fn store(&mut self, words: RecordWords) {
        self.0.lock().insert(self.1, words);
    }
}

impl Cluster {
    /// As if the keeper had just been killed.
    pub fn snapshot_machine(&self, keeper: Host) -> MachineSnapshot {
        let memory = self.keepers[keeper.index()].memory.at(self.world.now);
        let records = memory.records.lock().clone();
        MachineSnapshot {
            disk: self.image(keeper),
            records,
            uptime: memory.uptime.0,
            process: None,
        }
    }

    /// The snapshot has the running keeper. Lanes cannot be cloned, so the machine goes on without it.
    pub fn snapshot_and_kill(&mut self, keeper: Host) -> MachineSnapshot {
        let age = self.world.now - self.world.process(keeper).started;
        let process = Some((self.keepers[keeper.index()].freeze(), age));
        self.kill(keeper);
        MachineSnapshot { process, ..self.snapshot_machine(keeper) }
    }

    /// Puts a keeper's disk, memory and monotonic clock back.
    pub fn revert_machine(&mut self, keeper: Host, snapshot: MachineSnapshot) {
        tracing::info!(?keeper, "fault: a machine is reverted with its memory");
        self.replace_machine(keeper, snapshot);
    }

    /// As [`Cluster::revert_machine`], under a hypervisor that moves the monotonic clock forward again.
    pub fn revert_machine_but_not_its_clock(&mut self, keeper: Host, snapshot: MachineSnapshot) {
        let uptime = self.snapshot_machine(keeper).uptime;
        self.revert_machine(keeper, MachineSnapshot { uptime, ..snapshot });
    }

    /// As [`Cluster::swap_disk`], but with no reboot.
    pub fn remount(&mut self, keeper: Host, disk: Image) {
        tracing::info!(?keeper, "fault: another disk is mounted");
        self.replace_machine(keeper, MachineSnapshot { disk, ..self.snapshot_machine(keeper) });
    }

    fn replace_machine(&mut self, keeper: Host, with: MachineSnapshot) {
        self.swap_disk(keeper, with.disk);
        let memory = &mut self.keepers[keeper.index()].memory;
        (*memory.records.lock(), memory.uptime) = (with.records, (with.uptime, self.world.now));
        if let Some((frozen, age)) = with.process {
            self.world.break_links(keeper);
            let started = Moment(self.world.now.0 - age.as_micros() as u64);
            self.world.process_mut(keeper).begin_life(started);
            self.keepers[keeper.index()].thaw(&mut self.world, frozen);
        }
    }
}
