//! Keeps a replica's [`VoteRecord`], and has its peers check one that a restart has found.
//!
//! A virtual machine that is reverted with its memory brings back an old record beside an old disk, and
//! the two agree. Two things give it away:
//!
//! - Its monotonic clock has lost the time since the snapshot. So a restarted replica takes no part until
//!   a peer finds that the time of the boot, plus that clock, is the present time.
//! - Its peers may have heard from a later process of that replica. A restart is counted only once a peer
//!   has confirmed it, as two processes that start from one record would otherwise show it the same count.
//!
//! A machine that loses no time, beside a peer that has missed its later processes, goes unnoticed.

use twinrun_proto::{Incarnation, Moment, NodeId, Timestamp};

use super::Host;
use crate::Membership;
use crate::consensus::{Consensus, Peers};
use crate::membership::ReplicaId;
use crate::message::Body;
use crate::promises::Promises;
use crate::timing::{ANNOUNCE_EVERY, CLOCKS_AGREE_WITHIN};
use crate::vote_record::VoteRecord;

/// What to do about a message.
pub enum Screening {
    Admit,
    Drop,
    /// This replica may have forgotten something, for this reason, and must go on as another.
    Reincarnate(&'static str),
}

#[derive(Default)]
pub struct Resumption {
    /// As it was last handed out to be stored, or as it was found.
    record: Option<VoteRecord>,
    /// While no peer has found this machine's clock right.
    is_unconfirmed: bool,
    /// Only answers that repeat this count.
    nonce: u64,
    /// A peer has found the clock wrong once. The question may have waited for it, as in a pause.
    was_doubted: bool,
    /// The peers that may not know the new count of restarts, and when they are next told.
    untold: Peers,
    announce_at: Moment,
}

impl Resumption {
    pub fn from_record(found: VoteRecord, nonce: u64) -> Self {
        Self { record: Some(found), is_unconfirmed: true, nonce, ..Self::default() }
    }

    pub fn is_unconfirmed(&self) -> bool {
        self.is_unconfirmed
    }

    pub fn restarts(&self) -> u64 {
        self.record.as_ref().map_or(0, |record| record.restarts)
    }

    pub fn next_wake(&self) -> Moment {
        if self.is_unconfirmed { self.announce_at } else { Moment::NEVER }
    }

    /// A new incarnation has promised nothing before, and so has nothing to show.
    pub fn record(&mut self, host: &Host, promises: Promises) -> &VoteRecord {
        if self.record.as_ref().is_some_and(|it| it.promises.incarnation != promises.incarnation) {
            *self = Self::default();
        }
        let record = self.record.get_or_insert_with(|| VoteRecord {
            promises,
            booted_at: Timestamp(host.wall.0.saturating_sub(host.uptime.as_micros() as u64)),
            stored_at_s: 0,
            restarts: 0,
            peers_restarts: [(Incarnation(0), 0); 3],
        });
        // Entries that a leader replaces stay promised until their replacements are on the disk.
        let synced_entry = promises.synced_entry.max(record.promises.synced_entry);
        record.promises = Promises { synced_entry, ..promises };
        record.stored_at_s = host.uptime.as_secs();
        record
    }

    pub fn announce(&mut self, host: &Host, consensus: &mut Consensus) {
        if let Some(record) = self.record.as_ref().filter(|_| host.now >= self.announce_at) {
            self.announce_at = host.now + ANNOUNCE_EVERY;
            let (replica, clock) = (consensus.me(), record.booted_at + host.uptime);
            // The shard may have moved on since this keeper saved its view.
            let mut peers = consensus.peers();
            peers.retain(|peer| self.is_unconfirmed || self.untold.contains(peer));
            for peer in peers {
                consensus.send(peer, Body::Resumed { replica, clock, nonce: self.nonce });
            }
        }
    }

    /// `restarts` is what the sender's record says.
    pub fn screen(
        &mut self,
        host: &Host,
        consensus: &mut Consensus,
        (from, restarts): (NodeId, u64),
        body: &Body,
    ) -> Screening {
        if let Some(replica) = body.sender()
            && let known = self.note_restarts(consensus, replica, restarts)
            && restarts < known
        {
            consensus.send(from, Body::Superseded { replica, restarts: known });
            return Screening::Drop;
        }
        match *body {
            Body::Resumed { clock, nonce, .. } => {
                let is_on_time = (clock - host.wall).max(host.wall - clock) < CLOCKS_AGREE_WITHIN;
                consensus.send(from, Body::ClockChecked { nonce, is_on_time });
                Screening::Drop
            }
            Body::ClockChecked { nonce, is_on_time } if nonce == self.nonce => {
                self.untold.retain(|peer| *peer != from);
                self.note_clock_check(consensus, is_on_time)
            }
            Body::Superseded { replica, restarts }
                if replica == consensus.me() && restarts > self.restarts() =>
            {
                Screening::Reincarnate("a peer knows a later process, so this machine was reverted")
            }
            Body::ClockChecked { .. } | Body::Superseded { .. } => Screening::Drop,
            _ if self.is_unconfirmed => Screening::Drop,
            _ => Screening::Admit,
        }
    }

    fn note_clock_check(&mut self, consensus: &Consensus, is_on_time: bool) -> Screening {
        if self.is_unconfirmed && is_on_time {
            tracing::info!(shard = %consensus.log().shard(), "a restarted replica has forgotten nothing");
            self.record.iter_mut().for_each(|record| record.restarts += 1);
            (self.is_unconfirmed, self.untold) = (false, consensus.peers());
            self.announce_afresh();
        } else if self.is_unconfirmed {
            if std::mem::replace(&mut self.was_doubted, true) {
                return Screening::Reincarnate("this machine has lost time, or a clock is wrong");
            }
            self.announce_afresh();
        }
        Screening::Drop
    }

    fn announce_afresh(&mut self) {
        (self.nonce, self.announce_at) = (self.nonce.wrapping_add(1), Moment(0));
    }

    /// Returns the most restarts that this peer has told of.
    fn note_restarts(&mut self, consensus: &Consensus, peer: ReplicaId, restarts: u64) -> u64 {
        let Some(VoteRecord { peers_restarts, .. }) = &mut self.record else { return restarts };
        if let Some((_, known)) = peers_restarts.iter_mut().find(|it| it.0 == peer.incarnation) {
            *known = restarts.max(*known);
            return *known;
        }
        let electors = || consensus.log().membership().into_iter().flat_map(Membership::electors);
        let is_listed = |known| electors().any(|it| it.incarnation == known);
        if restarts > 0
            && let Some(unneeded) = peers_restarts.iter_mut().find(|it| !is_listed(it.0))
        {
            *unneeded = (peer.incarnation, restarts);
        }
        restarts
    }
}
