//! A sync that fails. The keeper stops, and its next start finds only what reached the disk.

use std::time::Duration;

use crate::{Cluster, Host};

/// An idle keeper is stopped without a failure after this long.
const PATIENCE: Duration = Duration::from_millis(200);

impl Cluster {
    /// Runs until `keeper` has log writes on their way to its disk, and fails their sync.
    pub fn fail_sync(&mut self, keeper: Host) {
        let drive = self.keepers[keeper.index()].drive.clone();
        let is_syncing = || drive.lock().lanes.values().any(|queue| !queue.writes.is_empty());
        if self.run_until(PATIENCE, |_| is_syncing()) {
            tracing::info!(?keeper, "fault: failed sync");
        }
        self.kill(keeper);
    }
}
