//! Takes what the shard has erased out of this replica's files.
//!
//! The rows' old versions are in the store's runs, and the entries that wrote them are in the log.
//! A replica that restarts before the last step begins again.

use std::time::Duration;

use twinrun_proto::disk::{Damaged, Disk};
use twinrun_proto::{Moment, Timestamp};
use twinrun_shard::ShardState;
use twinrun_shard::deletion::Search;
use twinrun_shard::rows::{DeletionKey, ErasedKey};

const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Purge {
    /// The erasure that is being purged, or that was last.
    erased_at: Timestamp,
    /// The time of the oldest deletion that the shard has yet to erase.
    unerased_since: Option<Timestamp>,
    /// The same for those whose erasure this process has seen end, and has yet to purge.
    unpurged_since: Option<Timestamp>,
    stage: Stage,
    poll_at: Moment,
    has_news: bool,
    /// From when this replica last led.
    pub paused_search: Option<Search>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Idle,
    /// The store has the erasure at this index.
    Rewriting(u64),
    Checkpointing(u64),
    Compacting(u64),
    /// The compaction reaches the disk with the lane's next writes.
    Compacted,
    PurgingLog,
}

impl Purge {
    /// Not called while a checkpoint is being saved. The log holds no entry before `log_base`.
    #[inline]
    pub fn poll(
        &mut self,
        now: Moment,
        state: &mut ShardState,
        disk: &mut dyn Disk,
        log_base: u64,
    ) -> Result<(), Damaged> {
        if now < self.poll_at {
            return Ok(());
        }
        self.poll_at = now + LOOK_EVERY;
        // Its scan keeps the files that are to be purged.
        if let Some(search) = &self.paused_search
            && search.is_outdated(&mut state.tables)?
        {
            self.paused_search = None;
        }
        let (index, erased_at) = (state.head().index(), state.tables.get_agreed(&ErasedKey)?);
        let oldest =
            state.tables.list::<DeletionKey>(&[], 1)?.pop().map(|(_, it)| Timestamp(it.at));
        let before = std::mem::replace(&mut self.unerased_since, oldest);
        let is_purged = self.stage == Stage::Idle
            && state.tables.get(&ErasedKey)?.is_none_or(|it| it == self.erased_at);
        self.unpurged_since = self.unpurged_since.or(before).filter(|_| !is_purged);
        let store = &mut state.tables.store;
        match self.stage {
            Stage::Idle => {
                if let Some(erased_at) = erased_at
                    && erased_at != std::mem::replace(&mut self.erased_at, erased_at)
                {
                    tracing::debug!("an erasure has ended");
                    self.has_news = true;
                    if state.tables.begin_purge(erased_at)? {
                        self.stage = Stage::Rewriting(index);
                    }
                }
            }
            Stage::Rewriting(index) if !store.is_rewriting() => {
                self.stage = Stage::Checkpointing(index);
            }
            Stage::Compacting(index) if log_base >= index => self.stage = Stage::Compacted,
            Stage::Compacted if !store.has_unpurged_files() => {
                disk.purge_log();
                self.stage = Stage::PurgingLog;
            }
            Stage::PurgingLog if !disk.is_purging_log() => {
                store.finish_purge(self.erased_at);
                self.stage = Stage::Idle;
            }
            _ => {}
        }
        Ok(())
    }

    /// The time of the latest erasure, if that is new since the last call.
    #[inline]
    pub fn take_news(&mut self) -> Option<Timestamp> {
        std::mem::take(&mut self.has_news).then_some(self.erased_at)
    }

    /// Whether the files may have something of an entity that was deleted longer ago than `within`.
    pub fn is_late(&self, now: Timestamp, within: Duration) -> bool {
        // All that a restarted replica knows is that an erasure begins after half of the time.
        self.stage != Stage::Idle && self.erased_at + within / 2 < now
            || [self.unpurged_since, self.unerased_since]
                .into_iter()
                .flatten()
                .any(|it| it + within < now)
    }

    pub fn wants_checkpoint(&self) -> bool {
        matches!(self.stage, Stage::Checkpointing(_))
    }

    pub fn note_checkpoint(&mut self) {
        if let Stage::Checkpointing(index) = self.stage {
            self.stage = Stage::Compacting(index);
        }
    }

    /// The index up to which the log is to go.
    pub fn wanted_compaction(&self) -> Option<u64> {
        if let Stage::Compacting(index) = self.stage { Some(index) } else { None }
    }
}
