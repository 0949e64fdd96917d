//! Replaces a replica's store with a copy of a peer's.
//!
//! The source is trusted for nothing: the head carries a proof, the proof names the membership, and
//! the rows must add up to the head's sum. A fork has proofs too, so the lineage must be the leader's.
//! The old store stays until the copy is checked and on disk.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use twinrun_proto::disk::{Damaged, LogId, Store};
use twinrun_proto::parcels::{Filled, Filling};
use twinrun_proto::{Moment, NodeId, ShardId, TimelineId};
use twinrun_replication::{Lineage, Log, Membership, Replicator};
use twinrun_shard::{Head, Sum, TermEnds};

use super::head::stored_head;
use super::timing::{
    BREATHER, KEEP_ALIVE, NEXT_SOURCE_AFTER, RESEND_AFTER, RESEND_AT_LATEST, STALLED_AFTER,
    WAITS_FOR_SOURCE,
};
use super::unstarted::charter_voters;
use super::{Local, send};
use crate::env::Env;
use crate::out::Out;
use crate::peer::replica::{Chunk, Pull, ReplicaMessage};

pub struct Import {
    shard: ShardId,
    min_index: u64,
    /// The end of the log when the import began.
    pub began_at: LogId,
    /// How many sources have been given up. It picks the next.
    failures: usize,
    /// When it last took a chunk, from any source.
    advanced_at: Moment,
    /// How long it waits for a chunk before it asks again. Many shards may share one slow link, where
    /// asking too soon only lengthens the queue.
    patience: Duration,
    /// It has run out of patience, and has yet to see whether that was too soon.
    has_timed_out: bool,
    session: Session,
}

/// One attempt, with one source.
struct Session {
    id: u64,
    /// Chosen at the first pull.
    source: Option<NodeId>,
    /// That of the first chunk.
    scan: u64,
    next_chunk: u64,
    pull_at: Moment,
    /// The chunk that was last asked for, and when.
    pulled: (u64, Moment),
    heard: Moment,
    snapshot: Option<(Snapshot, ImportStage)>,
}

pub struct Snapshot {
    pub head: Head,
    pub membership: Membership,
    pub lineage: Lineage,
    pub term_ends: TermEnds,
}

enum ImportStage {
    Filling(Box<dyn Filling>),
    /// All parcels have come, and the last may have yet to be unpacked.
    Closed(Box<dyn Filling>),
    Saving(Box<dyn Store>),
}

impl ImportStage {
    /// Returns false if the rows do not add up to the head's sum.
    fn advance(&mut self, snapshot: &Snapshot) -> Result<bool, Damaged> {
        let filled = match self {
            Self::Filling(filling) | Self::Closed(filling) => filling.poll()?,
            Self::Saving(store) => return store.check().map(|()| true),
        };
        let Some(Filled { mut store, sum }) = filled else { return Ok(true) };
        let Snapshot { head, membership, lineage, .. } = snapshot;
        let is_sound = sum == head.sum.seal().0;
        if is_sound {
            // This must not wait for the old store: if that is damaged, it may be saving for ever.
            store.checkpoint(stored_head(head, membership, lineage));
            *self = Self::Saving(store);
        }
        Ok(is_sound)
    }

    fn awaits_disk(&self) -> bool {
        !matches!(self, Self::Filling(filling) if !filling.is_congested())
    }
}

impl Session {
    fn new(id: u64, start: Moment) -> Self {
        let (source, scan, next_chunk, snapshot) = Default::default();
        let (pull_at, pulled, heard) = (start, (0, start), start);
        Self { id, source, scan, next_chunk, pull_at, pulled, heard, snapshot }
    }

    fn awaits_disk(&self) -> bool {
        self.snapshot.as_ref().is_some_and(|(_, stage)| stage.awaits_disk())
    }

    fn is_filling(&self) -> bool {
        self.snapshot
            .as_ref()
            .is_none_or(|(_, progress)| matches!(progress, ImportStage::Filling(_)))
    }
}

impl Import {
    /// Asks, from `start` on, for a snapshot from which both `min_index` and `log` can carry on.
    pub fn new(local: &mut Local, log: &Log, min_index: u64, start: Moment) -> Self {
        let (shard, min_index) = (log.shard(), min_index.max(log.base().index));
        let session = Session::new(local.rng.random(), start);
        Self {
            shard,
            min_index,
            began_at: log.last(),
            failures: 0,
            advanced_at: start,
            patience: RESEND_AFTER,
            has_timed_out: false,
            session,
        }
    }

    /// A new leader's log may reach further back than that of the leader which called for this copy.
    /// No peer may have what the earlier one asked for, nor get it before this replica has caught up.
    pub fn settle_for(&mut self, log: &Log, min_index: u64) {
        self.min_index = self.min_index.min(min_index.max(log.base().index));
    }

    pub fn source(&self) -> Option<NodeId> {
        self.session.source
    }

    pub fn handle_chunk(
        &mut self,
        env: &Env,
        local: &mut Local,
        replicator: &Replicator,
        chunk: Chunk,
    ) {
        let session = &mut self.session;
        // A chunk that comes twice, or from a source that was given up, was not lost but late.
        let is_late = chunk.session != session.id || chunk.number < session.next_chunk;
        if is_late && std::mem::take(&mut self.has_timed_out) {
            self.patience = (self.patience * 2).min(RESEND_AT_LATEST);
        }
        if (chunk.session, chunk.number) != (session.id, session.next_chunk)
            || !session.is_filling()
        {
            return;
        }
        let is_sound = chunk.head.index() >= self.min_index
            && is_proven(self.shard, env.view.history, &chunk)
            && continues(replicator.log(), chunk.head.last_entry());
        let Chunk { scan, number, head, membership, lineage, term_ends, parcel, .. } = chunk;
        if session.snapshot.is_none()
            && is_sound
            && let Some(lineage) = lineage.open().filter(|it| replicator.may_install(it))
        {
            let term_ends = term_ends.open().unwrap_or_default();
            let filling = local.disk.stage_filling(self.shard, Arc::new(Sum::term));
            let snapshot = Snapshot { head, membership, lineage, term_ends };
            session.snapshot = Some((snapshot, ImportStage::Filling(filling)));
            session.scan = scan;
        }
        // A repeated first pull begins another scan if the source has restarted, or has served another
        // session of this node meanwhile.
        let Some((snapshot, ImportStage::Filling(mut filling))) =
            session.snapshot.take().filter(|(it, _)| (session.scan, it.head) == (scan, head))
        else {
            return self.try_other_source(env, local);
        };
        let now = env.now.moment;
        // A wait that took a repeat may be due to a loss, and says nothing of the link.
        if now - session.heard < self.patience {
            let needed = ((now - session.heard) * 2).max(self.patience * 15 / 16);
            self.patience = needed.clamp(RESEND_AFTER, RESEND_AT_LATEST);
        }
        (session.next_chunk, session.heard, session.pull_at) = (number + 1, now, now);
        self.advanced_at = now;
        let stage = if let Some(parcel) = parcel {
            filling.add(parcel);
            ImportStage::Filling(filling)
        } else {
            filling.close();
            ImportStage::Closed(filling)
        };
        session.snapshot = Some((snapshot, stage));
    }

    pub fn handle_refusal(&mut self, env: &Env, local: &mut Local, session: u64) {
        if session == self.session.id && self.session.is_filling() {
            self.try_other_source(env, local);
        }
    }

    /// Returns the snapshot once its store has replaced the old store on disk. `sources` are tried in turn.
    pub fn poll(
        &mut self,
        env: &Env,
        local: &mut Local,
        out: &mut Out,
        sources: &[NodeId],
    ) -> Option<(Snapshot, Box<dyn Store>)> {
        let now = env.now.moment;
        match self.session.snapshot.as_mut().map(|(snapshot, stage)| stage.advance(snapshot)) {
            None | Some(Ok(true)) => {}
            Some(Ok(false)) => {
                tracing::warn!(shard = %self.shard, "a snapshot's rows do not match its head");
                self.tell_source(out, ReplicaMessage::Recheck);
                self.try_other_source(env, local);
            }
            Some(Err(damage)) => {
                tracing::error!(shard = %self.shard, %damage, "a snapshot is damaged on this disk");
                self.try_other_source(env, local);
            }
        }
        let session = &mut self.session;
        match session.snapshot.take() {
            Some((snapshot, ImportStage::Saving(store))) if !store.is_saving() => {
                return Some((snapshot, store));
            }
            unfinished => session.snapshot = unfinished,
        }
        if session.awaits_disk() {
            (session.heard, session.pull_at) = (now, now + BREATHER);
            if now - session.pulled.1 > KEEP_ALIVE {
                self.pull(env, out, self.session.pulled.0);
            }
            return None;
        }
        self.has_timed_out |= now - session.heard >= self.patience;
        if now - session.heard.max(env.resumed_at) > self.patience * WAITS_FOR_SOURCE {
            self.try_other_source(env, local);
        }
        if now >= self.session.pull_at {
            let next = sources.iter().cycle().nth(self.failures % sources.len().max(1));
            self.session.source = self.session.source.or(next.copied());
            self.pull(env, out, self.session.next_chunk);
            self.session.pull_at = now + self.patience;
        }
        None
    }

    /// Whether its store is replacing the old one on disk, which cannot be called off.
    pub fn is_saving(&self) -> bool {
        !self.session.is_filling()
    }

    pub fn is_stalled(&self, now: Moment) -> bool {
        now - self.advanced_at > STALLED_AFTER
    }

    /// Whether it has stalled, and not for want of a source.
    pub fn finds_disk_stuck(&self, now: Moment) -> bool {
        self.is_stalled(now) && self.session.awaits_disk()
    }

    pub fn next_wake(&self) -> Moment {
        self.session.pull_at
    }

    fn pull(&mut self, env: &Env, out: &mut Out, chunk: u64) {
        let pull = Pull { session: self.session.id, chunk, min_index: self.min_index };
        self.tell_source(out, ReplicaMessage::Pull(pull));
        self.session.pulled = (chunk, env.now.moment);
    }

    fn tell_source(&self, out: &mut Out, message: ReplicaMessage) {
        if let Some(source) = self.session.source {
            send(out, source, self.shard, message);
        }
    }

    fn try_other_source(&mut self, env: &Env, local: &mut Local) {
        self.failures += 1;
        self.session = Session::new(local.rng.random(), env.now.moment + NEXT_SOURCE_AFTER);
    }
}

fn is_proven(shard: ShardId, history: TimelineId, Chunk { head, membership, .. }: &Chunk) -> bool {
    // A store from the first release, or from a backup, comes before this group's first membership.
    let electorate =
        head.agreement().map(|it| it.proof.electorate).filter(|it| it.history == history);
    let names_membership = head.has_charter_of(history, &charter_voters(membership));
    head.is_valid(shard)
        && names_membership
            .unwrap_or(electorate.unwrap_or_default().membership == membership.seal())
}

/// A later leader's log holds every commit. One that it lacks was lost in a forced recovery.
fn continues(log: &Log, head: LogId) -> bool {
    log.holds(head) || head >= log.last()
}
