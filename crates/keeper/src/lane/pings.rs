//! Times this keeper's links, and tries them for an operator. Two idle followers say nothing to each
//! other, so a broken link between them would otherwise show only once their leader has gone.

use std::time::Duration;

use twinrun_proto::NodeId;

use super::Lane;
use crate::Config;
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

    pub(super) fn poll_link_probe(&mut self) {
        let (now, probe) = (self.env.now.moment, &mut self.local.link_probe);
        if !probe.poll(now) {
            return;
        }
        let Config { node, lane, ref round_trips, .. } = self.env.config;
        if let Some(shard) = probe.begin(now) {
            for peer in self.env.view.replicas(shard).filter(|it| *it != node) {
                self.out.send(peer, Peer::Probe(shard, now.0));
            }
        }
        let leads = self.replicas.values().any(|replica| replica.is_leader());
        self.local.fitness.round_trip = round_trips.report(lane, probe.finding(now, leads));
    }

    pub(super) fn note_pong(&mut self, from: NodeId) {
        self.out.detours.forget(from);
        self.pongs.insert(from, self.env.now.moment);
    }
}
