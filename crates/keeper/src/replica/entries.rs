//! How an entry of the log reaches the state machine.

use std::borrow::Cow;

use twinrun_proto::disk::{Damaged, LogEntry, LogId};
use twinrun_proto::{Seal, limits};
use twinrun_replication::entry;
use twinrun_shard::entry::Entry;
use twinrun_shard::{Applied, ShardState};

use super::Replica;
use super::local::Local;
use crate::env::Env;
use crate::out::Out;

/// How much log one flush applies, so that a replica that catches up does not starve its thread.
const APPLY_BYTES: usize = limits::BATCH_BYTES / 4;

pub fn parse(logged: &LogEntry) -> Result<entry::Parts<'_>, Damaged> {
    entry::parse(logged).ok_or_else(|| Damaged(format!("log entry {} is malformed", logged.index)))
}

/// Gives the state machine the agreement in an entry's header, and then its payload. It may wait for the disk.
pub fn apply<'a>(
    state: &'a mut ShardState,
    id: LogId,
    parts: entry::Parts,
    is_leader: bool,
) -> Result<&'a Applied, Damaged> {
    let (seal, payload) = (parts.seal, take_agreement(state, parts)?);
    state.apply((id, seal), &payload, is_leader)
}

/// Returns the payload.
fn take_agreement<'a>(
    state: &mut ShardState,
    entry::Parts { header, payload, .. }: entry::Parts<'a>,
) -> Result<Cow<'a, [u8]>, Damaged> {
    if let Some(header) = header {
        header.agreement.map(|agreement| state.agree(agreement)).transpose()?;
        // To the state machine, an empty payload would be an entry of the first release.
        if payload.is_empty() {
            let mut blank = Vec::new();
            Entry::default().encode_into(&mut blank);
            return Ok(blank.into());
        }
    }
    Ok(payload.into())
}

impl Replica {
    /// Returns how many items were void.
    pub(super) fn apply_log(
        &mut self,
        env: &Env,
        local: &mut Local,
        out: &mut Out,
    ) -> Result<u64, Damaged> {
        if !self.has_entries_to_apply() || self.awaits_spills(env) {
            return Ok(0);
        }
        let (shard, from) = (self.shard, self.state.applied() + 1);
        let read = |range, bytes| local.disk.read(shard, range, bytes);
        let (entries, mut voided) = (self.replicator.log().read(from, APPLY_BYTES, &read), 0);
        let mut damaged = entries.is_err().then_some(from);
        let entries = entries.unwrap_or_default();
        let unfetched = entries.iter().filter(|_| self.leader.is_none());
        let payloads = unfetched.filter_map(|it| Some((it.index, entry::parse(it)?.payload)));
        self.state.lookahead.fetch(&mut self.state.tables, from - 1, payloads)?;
        for logged in &entries {
            if self.awaits_keys() {
                break;
            }
            let parts = parse(logged);
            let version = parts.as_ref().ok().and_then(|parts| Entry::version_of(parts.payload));
            if version > Some(env.config.versions.newest) && entry::is_sealed(shard, logged) {
                tracing::error!(%shard, "a replica stops at an entry of a newer version");
                self.stopped_at = Some(entry::id(logged));
                self.replicate(env, local, out, |it, _, _| it.relinquish());
                break;
            }
            match parts.and_then(|parts| self.apply(logged, parts)) {
                Ok(Some(count)) => voided += count,
                Ok(None) => break,
                // An entry is hashed once, as it arrives, and may have been damaged in memory since.
                Err(_) if !entry::is_sealed(shard, logged) => {
                    damaged = Some(logged.index);
                    break;
                }
                Err(damage) => return Err(damage),
            }
        }
        if let Some(index) = damaged {
            self.replicate(env, local, out, |it, host, _| it.repair(host, index));
            self.is_damaged |= self.state.head().index() < self.replicator.log().base().index;
        }
        Ok(voided)
    }

    /// Returns how many items were void, unless the entry must wait for a state.
    fn apply(&mut self, logged: &LogEntry, parts: entry::Parts) -> Result<Option<u64>, Damaged> {
        let id = entry::id(logged);
        let (seal, payload) = (parts.seal, take_agreement(&mut self.state, parts)?);
        let applied = self.state.try_apply((id, seal), &payload, self.replicator.is_leader())?;
        let Some(applied) = applied else { return Ok(None) };
        let (total, voided) = (total(applied), applied.voided);
        if voided > 0 && !entry::is_sealed(self.shard, logged) {
            self.state.roll_back(id.index - 1);
            return Err(Damaged(format!("log entry {} has changed in memory", id.index)));
        }
        self.replicator.note_applied(id, total);
        self.replicator.note_committed(self.state.head().index());
        Ok(Some(voided))
    }

    pub(super) fn has_entries_to_apply(&self) -> bool {
        self.can_apply() && self.state.applied() < self.replicator.log().last().index
    }

    /// Whether the next entry waits for the store to fetch its keys or its states.
    pub(super) fn awaits_keys(&self) -> bool {
        self.state.lookahead.holds_back(self.state.applied() + 1)
    }

    pub(super) fn can_apply(&self) -> bool {
        !self.is_copying() && !self.needs_newer_build()
    }

    /// Unless that entry has since been replaced.
    pub(super) fn needs_newer_build(&self) -> bool {
        let is_next = |id: LogId| id.index == self.state.applied() + 1;
        self.stopped_at.is_some_and(|id| is_next(id) && self.replicator.log().holds(id))
    }
}

/// What a voter's verdict on an entry is about: its digest, and each of its statements.
pub(super) fn total(applied: &Applied) -> Seal {
    applied.seals.iter().fold(applied.digest(), |sum, seal| sum + *seal)
}

#[cfg(test)]
mod tests {
    use twinrun_proto::version::Version;

    use super::*;

    #[test]
    fn the_payload_of_a_forced_election_is_an_entry_with_no_items() {
        let (mut forced, mut blank) = (Vec::new(), Vec::new());
        entry::write_forced_payload(&mut forced);
        Entry { version: Version::LOGGED_RECOVERIES, ..Entry::default() }.encode_into(&mut blank);
        assert_eq!(forced, blank);
    }
}
