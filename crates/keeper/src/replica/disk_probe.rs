//! Tries the disk of a lane that has nothing to write, as a disk that hangs shows only at a write.

use twinrun_proto::Moment;
use twinrun_proto::disk::Disk;

use super::timing::{PROBE_DISK_EVERY, STUCK_AFTER};
use crate::env::Env;

#[derive(Default)]
pub struct DiskProbe {
    next_look: Moment,
    /// The highest ticket that was durable at the last look, or the probe's if that look made one.
    ticket: u64,
    submitted: Moment,
    /// The highest durable ticket, and when a sync last ended in good time.
    progress: (u64, Moment),
}

impl DiskProbe {
    pub fn poll(&mut self, env: &Env, disk: &mut dyn Disk) {
        let now = env.now.moment;
        if std::mem::replace(&mut self.progress.0, env.synced) < env.synced && !env.is_disk_stuck {
            self.progress.1 = now;
        }
        if now < self.next_look {
            return;
        }
        // A keeper's lanes so look together, and their probes can share a sync.
        self.next_look = now.next_multiple_of(PROBE_DISK_EVERY);
        if env.synced > self.ticket {
            self.ticket = env.synced;
        } else if env.synced == self.ticket && !env.is_disk_full {
            (self.ticket, self.submitted) = (disk.write(Vec::new()), now);
        }
    }

    pub fn finds_disk_stuck(&self, env: &Env) -> bool {
        env.synced < self.ticket && self.is_overdue(env, self.submitted)
    }

    /// A write is not blamed for the sync that was in its way, which may have been a mere probe's.
    pub fn is_overdue(&self, env: &Env, submitted: Moment) -> bool {
        env.now.moment - submitted.max(self.progress.1) > STUCK_AFTER
    }

    pub fn next_wake(&self) -> Moment {
        self.next_look
    }
}
