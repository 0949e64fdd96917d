//! A replica's dealings with the other two: who they are, and which of their lives it listens to.

use std::time::Duration;

use twinrun_proto::view::{Placement, REPLICAS};
use twinrun_proto::{Moment, NodeId, ShardId};

use crate::peer::{Envelope, Life, ReplicaMessage};

/// Stands for the placement's successor where a seat is expected.
pub const UNDERSTUDY: usize = REPLICAS;

#[derive(Clone, Copy, Default)]
pub struct PeerState {
    /// The life that last said hello. Messages from any other may rest on what it has forgotten.
    life: Option<Life>,
    /// When it last took part in Raft.
    pub heard: Moment,
    /// Since when it has said, without a break, that it is fit to lead.
    pub fit_since: Option<Moment>,
    pub sync_time: Duration,
}

pub struct Seats {
    pub shard: ShardId,
    pub placement: Placement,
    /// For an understudy, this is only the seat that it does not copy from.
    pub mine: usize,
    pub is_seated: bool,
    pub life: Life,
    pub peer: [PeerState; REPLICAS],
    /// By seat. The replica puts them in envelopes when it flushes.
    pub outgoing: Vec<(usize, ReplicaMessage)>,
}

impl Seats {
    pub fn new(shard: ShardId, placement: Placement, mine: usize, life: Life) -> Self {
        let (peer, outgoing) = Default::default();
        Self { shard, placement, mine, is_seated: true, life, peer, outgoing }
    }

    pub fn peers(&self) -> [usize; REPLICAS - 1] {
        [(self.mine + 1) % REPLICAS, (self.mine + 2) % REPLICAS]
    }

    pub fn node(&self, seat: usize) -> NodeId {
        self.placement.seats[seat]
    }

    pub fn send(&mut self, seat: usize, message: ReplicaMessage) {
        self.outgoing.push((seat, message));
    }

    /// Returns whether the hello begins a new life.
    pub fn greet(&mut self, seat: usize, life: Life) -> bool {
        let is_new = self.peer[seat].life != Some(life);
        if is_new {
            self.peer[seat] = PeerState { life: Some(life), ..PeerState::default() };
        }
        is_new
    }

    /// Whether to listen to a message that is not a hello.
    pub fn admit(&mut self, seat: usize, envelope: &Envelope) -> bool {
        // No peer says hello to an understudy, which counts nothing that they might have forgotten.
        if !self.is_seated {
            return true;
        }
        let is_known = *self.peer[seat].life.get_or_insert(envelope.life) == envelope.life;
        if !is_known {
            self.send(seat, ReplicaMessage::Stranger(envelope.life));
        }
        is_known
    }

    pub fn note_heard(&mut self, seat: usize, envelope: &Envelope, now: Moment) {
        let peer = &mut self.peer[seat];
        peer.heard = now;
        peer.sync_time = Duration::from_millis(envelope.sync_ms.into());
        peer.fit_since = envelope.fit.then(|| peer.fit_since.unwrap_or(now));
    }
}
