//! Builds of two versions in one cluster.

use tracing::info;
use twinrun_proto::version::Versions;
use twinrun_proto::view::Change;

use crate::{Cluster, Host};

impl Cluster {
    /// Restarts a node with the next build, or with this one again.
    pub fn install(&mut self, host: Host, is_next: bool) {
        let versions = if is_next { next() } else { Versions::OF_THIS_BUILD };
        let installed = match self.keepers.get_mut(host.index()) {
            Some(keeper) => &mut keeper.versions,
            None => &mut self.worker(host).node.versions,
        };
        if std::mem::replace(installed, versions) != versions {
            info!(host = %self.name(host), %versions, "fault: another version");
            self.kill(host);
            self.restart(host);
        }
    }

    pub fn finish_upgrade(&mut self) {
        info!("fault: an upgrade is finished");
        self.order(Change::FinishUpgrade(next().newest));
    }

    /// Whether every keeper that runs knows that the cluster has the next version.
    pub fn is_upgraded(&self) -> bool {
        self.views().all(|view| view.protocol == next().newest)
    }
}

fn next() -> Versions {
    Versions::OF_THIS_BUILD.and_the_next()
}
