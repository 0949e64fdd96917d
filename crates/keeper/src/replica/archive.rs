//! What a replica gives the archive, and what it learns from it.

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::archive::{Archived, Outline, Restorable};
use twinrun_proto::commits::Span;
use twinrun_proto::disk::{Damaged, LogEntry, LogId, Table};
use twinrun_proto::{Moment, Seal, codec, limits};
use twinrun_replication::entry;
use twinrun_shard::history::cold;
use twinrun_shard::rows::{
    BookKey, InboundKey, LastCutKey, OutboundKey, PoliciesKey, ReleasedKey, SpanKey,
};
use twinrun_shard::split::{LayoutKey, SplittingKey};

use super::{Local, Replica};
use crate::env::Env;

/// The rows of an [`Outline`]: a shard's streams, slots and policies.
const OUTLINE_PREFIXES: [u8; 6] = [
    OutboundKey::PREFIX,
    InboundKey::PREFIX,
    ReleasedKey::PREFIX,
    LayoutKey::PREFIX,
    SplittingKey::PREFIX,
    PoliciesKey::PREFIX,
];

/// How much log one answer holds, so that reading it does not hold up the lane.
const ANSWER_BYTES: usize = limits::BATCH_BYTES / 2;

impl Replica {
    pub fn outline_if_leading(&mut self, env: &Env) -> Result<Option<Outline>, Damaged> {
        // An unproven view may be a rehearsal's, whose commits must not reach the real archive.
        if self.leader.is_none() || !env.view_trust.is_trusted() {
            return Ok(None);
        }
        let mut rows = Vec::new();
        for prefix in OUTLINE_PREFIXES {
            rows.extend(self.state.tables.store.book(&[prefix]..&[prefix + 1], usize::MAX)?);
        }
        let lineage = self.replicator.lineage().through(self.state.head().last_entry());
        let (head, lineage) = (self.state.head().encode(), codec::encode(&lineage));
        let last_cut = self.state.tables.get_agreed(&LastCutKey)?;
        let (leader, announced_cut) = (env.config.node, self.upkeep.archived.cut);
        Ok(Some(Outline {
            leader,
            at: env.agreed_time(),
            head,
            lineage,
            rows,
            last_cut,
            announced_cut,
        }))
    }

    /// Whether the log has another entry in this one's place. Keepers that are all reverted with their
    /// memory hold no election, so their lineage does not show that.
    pub fn contradicts(&self, local: &Local, id: LogId, seal: Option<Seal>) -> bool {
        let log = self.replicator.log();
        let read = |range, bytes| local.disk.read(self.shard, range, bytes);
        let own_seal = || Some(entry::parse(log.read(id.index, 0, &read).ok()?.first()?)?.seal);
        let differs = |seal| id != log.base() && own_seal().is_some_and(|own| own != seal);
        log.id(id.index).is_some_and(|own| own != id || seal.is_some_and(differs))
    }

    /// A rehearsal's log can give other entries the same IDs as the log with this encoded lineage does.
    pub fn is_of_same_run(&self, lineage: &[u8]) -> bool {
        let theirs = twinrun_proto::codec::decode(lineage);
        theirs.is_ok_and(|it| !self.replicator.lineage().conflicts_with(&it))
    }

    /// A log that holds the entry `through` matches the leader's up to there, so a follower can answer
    /// before it has heard of that entry's proof.
    pub fn log_between(
        &self,
        local: &Local,
        after: Option<LogId>,
        through: LogId,
    ) -> Option<Vec<LogEntry>> {
        let log = self.replicator.log();
        let after = after.or((log.base() == LogId::FIRST).then_some(LogId::FIRST))?;
        let is_kept = |id: LogId| id.index >= log.base().index && log.holds(id);
        if !(is_kept(after) && is_kept(through) && after.index < through.index) {
            return None;
        }
        let read = |range, bytes| local.disk.read(self.shard, range, bytes);
        let mut entries = log.read(after.index + 1, ANSWER_BYTES, &read).ok()?;
        entries.retain(|entry| entry.index <= through.index);
        Some(entries)
    }

    /// Starts to read a span's rows, or gives them once they are read. `None` if there is no such span.
    pub fn poll_span(&mut self, span: Span) -> Result<Option<AdminAnswer>, Damaged> {
        let (tables, reading) = (&mut self.state.tables, self.upkeep.span_reading.take());
        if span.archived_by.is_some() || tables.get_agreed(&SpanKey::of(&span))? != Some(span) {
            return Ok(None);
        }
        let mut task = match reading {
            Some((of, task)) if of == span => task,
            _ => tables.store.read_apart(Table::History, cold::keys_of(&span)),
        };
        let rows = task.poll()?;
        self.upkeep.span_reading = rows.is_none().then_some((span, task));
        Ok(Some(AdminAnswer::Rows(rows.map(|rows| codec::encode(&rows)))))
    }

    pub fn withdraw_held_claims(&mut self) {
        self.leader.iter_mut().for_each(|leader| leader.withdraw_held_claims());
    }

    pub(super) fn restorable(&self, now: Moment) -> Option<Restorable> {
        let known_for = now - self.upkeep.restorable_since;
        let Archived { restorable_to, size, keeps_versions, .. } = self.upkeep.archived;
        restorable_to.map(|to| Restorable { to, known_for, size, keeps_versions })
    }

    pub fn note_archived(&mut self, now: Moment, archived: Archived) {
        if !archived.precedes(self.upkeep.archived) {
            if archived.restorable_to != self.upkeep.archived.restorable_to {
                self.upkeep.restorable_since = now;
            }
            self.upkeep.archived = archived;
        }
        if let Some(leader) = &mut self.leader {
            leader.note_archived(archived);
        }
    }
}
