//! Tries this keeper's links for an operator. Two followers say nothing to each other, so a broken
//! link between them would otherwise show only once their leader has gone.

use std::time::Duration;

use twinrun_proto::NodeId;

use super::Lane;
use crate::peer::Peer;

const PONG_COUNTS_FOR: Duration = Duration::from_secs(1);

impl Lane {
    /// Gives the keepers that have lately answered. The asker repeats it to learn of the others.
    pub(super) fn ping_keepers(&mut self) -> Vec<NodeId> {
        // Every lane gets the pongs.
        if self.env.config.lane == 0 {
            self.out.broadcast(&Peer::Ping);
        }
        self.pongs.retain(|_, at| self.env.now.moment - *at < PONG_COUNTS_FOR);
        self.pongs.keys().copied().collect()
    }

    pub(super) fn note_pong(&mut self, from: NodeId) {
        self.out.detours.forget(from);
        self.pongs.insert(from, self.env.now.moment);
    }
}
