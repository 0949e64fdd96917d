//! Disks that fail, fill up, or come back old, empty or damaged.

use std::time::Duration;

use super::Nemesis;
use crate::{Damage, Host, Trouble};

impl Nemesis<'_> {
    pub(super) fn fail_syncs(&mut self) {
        for keeper in self.cluster.keepers() {
            self.cluster.load(3, Duration::ZERO, Duration::ZERO);
            self.cluster.fail_sync(keeper);
            self.cluster.restart(keeper);
            let rest = self.span();
            self.pass(rest);
        }
    }

    pub(super) fn fill_disk(&mut self, keeper: Host) {
        self.cluster.set_disk_full(keeper, true);
        self.later(move |it| it.set_disk_full(keeper, false));
    }

    pub(super) fn replace_disk(&mut self, keeper: Host, trouble: Trouble) {
        let keeper = self.next_suspect(keeper);
        let backup = (trouble == Trouble::OldDisk).then(|| &self.backups[keeper.index()]);
        self.cluster.record.on_wrong_disk = Some(keeper);
        self.cluster.swap_disk(keeper, backup.cloned().unwrap_or_default());
        self.later(move |it| it.restart(keeper));
    }

    pub(super) fn damage_disk(&mut self, keeper: Host) {
        let (keeper, damage) = (self.lasting_suspect(keeper), self.pick(&Damage::ALL));
        // A log is read back only for a peer that has fallen behind.
        if damage == Damage::UnreadableEntry {
            let laggard = self.pick(&self.cluster.keepers());
            self.crash(laggard);
            self.cluster.load(5, Duration::ZERO, Duration::ZERO);
            self.pass(20 * (self.cluster.plan.latency + self.cluster.plan.sync));
        }
        // A log that has lost its synced end is the very log of an old disk.
        if damage == Damage::TornLog {
            self.cluster.record.on_wrong_disk = Some(keeper);
        }
        self.cluster.damage_disk(keeper, damage);
        self.later(move |it| it.restart(keeper));
    }
}
