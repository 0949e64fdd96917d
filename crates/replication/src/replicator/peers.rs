//! Which of a replica's peers are running.

use std::collections::BTreeMap;

use twinrun_proto::{Moment, NodeId};

use super::Replicator;
use crate::consensus::Peers;
use crate::timing::LEADERLESS_GRACE;

#[derive(Default)]
pub struct PeerWatch {
    /// When each peer was last heard, in any role.
    heard: BTreeMap<NodeId, Moment>,
    /// The peers that have sent a packet, and whose links have neither broken nor fallen silent since.
    /// Such a peer runs, even if it says nothing for seconds between campaigns.
    linked: Peers,
}

impl PeerWatch {
    pub fn note_packet(&mut self, now: Moment, peer: NodeId) {
        self.heard.insert(peer, now);
        self.note_link(peer);
    }

    pub fn heard_at(&self, peer: NodeId) -> Option<Moment> {
        self.heard.get(&peer).copied()
    }

    pub fn is_absent(&self, now: Moment, peer: NodeId) -> bool {
        !self.linked.contains(&peer)
            && self.heard_at(peer).is_none_or(|at| now - at > LEADERLESS_GRACE)
    }

    fn note_link(&mut self, peer: NodeId) {
        if !self.linked.contains(&peer) {
            self.linked.push(peer);
        }
    }

    fn note_link_lost(&mut self, peer: NodeId) {
        self.linked.retain(|linked| *linked != peer);
    }
}

impl Replicator {
    /// Something has come from this node, although perhaps not from its replica.
    pub fn note_link(&mut self, node: NodeId) {
        self.peers.note_link(node);
    }

    /// The link to this node has broken.
    pub fn handle_link_lost(&mut self, now: Moment, node: NodeId) {
        self.origin.revert_watch.note_link_lost(node);
        self.peers.note_link_lost(node);
        if self.consensus.leader() == Some(node) {
            self.elections.timer.note_leader_lost(now);
        }
    }

    /// Not even keepalives come from this node.
    pub fn handle_silence(&mut self, now: Moment, node: NodeId) {
        self.peers.note_link_lost(node);
        if self.consensus.leader() == Some(node) {
            self.elections.timer.note_leader_silent(now);
        }
    }
}
