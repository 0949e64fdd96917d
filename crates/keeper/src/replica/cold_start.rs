//! Keeps a shard from serving after a cold start, until its log is known to have all that the archive has.
//!
//! No disk can show that it is current, and an archive is outside them all. So no leader takes office
//! until a keeper has read the last cut. The first that does logs that, so that a change of leader or a
//! rolling restart needs no archive. A log that lacks the cut is shut out, until an operator recovers it.

use twinrun_proto::archive::{ArchiveEnd, ArchiveWait, ArchivedLog};
use twinrun_proto::version::Version;
use twinrun_proto::{NodeId, Seal, ShardId, codec};
use twinrun_replication::Packet;
use twinrun_shard::rows::ServedStartKey;

use super::{Local, Replica};
use crate::Archiving;
use crate::env::Env;
use crate::out::Out;
use crate::peer::replica::ReplicaMessage;

/// Each is the name of a cold start.
#[derive(Default)]
pub(super) struct ColdStarts {
    /// The log says that the shard has served after it.
    served: Option<Seal>,
    /// The log had the archive's last cut.
    compared: Option<Seal>,
    /// The keepers whose last message said that they have an archive to read.
    waiting_peers: Vec<NodeId>,
}

/// Disks from before an archive began know nothing of it, and any keeper may be elected. A cold election
/// hears its voters first, so one that is given the archive holds the others back until it has read that.
impl ColdStarts {
    pub(super) fn hear(&mut self, from: NodeId, message: ReplicaMessage) -> ReplicaMessage {
        if message.packet().is_some() {
            self.waiting_peers.retain(|it| *it != from);
        }
        let ReplicaMessage::LogBeforeArchive(packet) = message else { return message };
        self.waiting_peers.push(from);
        ReplicaMessage::Log(packet)
    }

    fn must_match_archive(&self, env: &Env) -> bool {
        env.config.archiving.is_required_under(&env.view) || !self.waiting_peers.is_empty()
    }
}

impl Replica {
    pub fn archive_wait(&self, env: &Env) -> Option<ArchiveWait> {
        if self.replicator.is_cold_start_refused() {
            return Some(ArchiveWait::Forgotten);
        }
        (self.has_unchecked_start() && self.cold_starts.must_match_archive(env))
            .then_some(ArchiveWait::Unread)
    }

    /// A process that is no voter yet may not know of the cold start that is under way.
    pub(super) fn message_of(&self, env: &Env, packet: Packet) -> ReplicaMessage {
        match env.config.archiving == Archiving::Always
            && (!self.replicator.is_voter() || self.has_unchecked_start())
        {
            true => ReplicaMessage::LogBeforeArchive(packet),
            false => ReplicaMessage::Log(packet),
        }
    }

    pub(super) fn has_unchecked_start(&self) -> bool {
        self.unserved_start().is_some_and(|start| self.cold_starts.compared != Some(start))
    }

    pub fn compare_with_archive(
        &mut self,
        env: &Env,
        local: &mut Local,
        out: &mut Out,
        end: ArchiveEnd,
    ) {
        let Some(start) = self.unserved_start() else { return };
        // A reader that knew of no archive may have looked at an empty folder in its place.
        if end.archive_id != env.view.retention.archive_id {
            return;
        }
        let has_forgotten = match end.log {
            None => false,
            Some(ArchivedLog { last, last_seal, lineage }) => {
                let Ok(archived) = codec::decode(&lineage) else { return };
                let has_other_end = self.contradicts(local, last, last_seal);
                self.replicator.lineage().has_forgotten(&archived, has_other_end)
            }
        };
        if has_forgotten && !self.replicator.is_cold_start_refused() {
            tracing::error!(
                shard = %self.shard,
                "this disk has forgotten commits that the archive has, so the shard does not serve"
            );
        }
        self.cold_starts.compared = (!has_forgotten).then_some(start);
        self.refuse_start(env, local, out, has_forgotten.then_some(start));
    }

    /// Learns from the rows that the shard has served or, as its leader, logs that.
    pub(super) fn review_cold_start(&mut self, env: &Env, local: &mut Local, out: &mut Out) {
        let Some(start) = self.unserved_start() else { return };
        if self.can_apply() && self.state.tables.get(&ServedStartKey) == Ok(Some(start)) {
            self.cold_starts.served = Some(start);
        } else if let Some(leader) = &mut self.leader
            && env.view.protocol >= Version::SERVED_STARTS
        {
            leader.note_served_after(start);
        }
        if self.replicator.is_cold_start_refused()
            && (self.cold_starts.served == Some(start) || !self.cold_starts.must_match_archive(env))
        {
            self.refuse_start(env, local, out, None);
        }
    }

    fn refuse_start(&mut self, env: &Env, local: &mut Local, out: &mut Out, start: Option<Seal>) {
        self.replicate(env, local, out, |it, host, _| it.refuse_cold_start(host, start));
    }

    /// The directory is in no cut, and must take the order that turns a lost archive off.
    fn unserved_start(&self) -> Option<Seal> {
        let start = self.replicator.lineage().unforced_cold_start();
        start.filter(|_| self.shard != ShardId::DIRECTORY && start != self.cold_starts.served)
    }
}
