//! A replica's background work: checkpoints, log compaction and the scrub.

use rand::Rng;
use twinrun_proto::Moment;
use twinrun_proto::archive::Archived;
use twinrun_proto::commits::Span;
use twinrun_proto::disk::{Damaged, Row, Scan, Task};
use twinrun_proto::slots::SlotRange;
use twinrun_replication::{Log, Replicator};
use twinrun_shard::split::KeptKey;
use twinrun_shard::{FoundBase, NamesCheck, ShardState, Sum};

use super::Local;
use super::head::stored_head;
use super::log_hold::LogHold;
use super::purge::Purge;
use super::timing::SCRUB_PACE;
use crate::env::Env;

/// The scrub reads a chunk in this many pieces.
const PIECES: usize = 8;

type RowsToCome = Box<dyn Task<Vec<Row>>>;

struct Scrub {
    scan: Box<dyn Scan>,
    expected: Sum,
    found: Sum,
    names: NamesCheck,
    base: FoundBase,
    kept: Option<SlotRange>,
    /// `None` if the scan also has the other half of a split.
    divisible_bytes: Option<u64>,
}

pub struct Upkeep {
    /// The index of the last checkpoint begun.
    checkpointed: u64,
    checkpoint_at: Moment,
    /// Scales both triggers, so that shards and replicas do not all checkpoint at once.
    jitter: f64,
    hold: LogHold,
    pub purge: Purge,
    pub archived: Archived,
    /// When the time to which that can be restored last changed.
    pub restorable_since: Moment,
    /// A span of history that is being read for the archive.
    pub span_reading: Option<(Span, RowsToCome)>,
    scrub: Option<Scrub>,
    scrub_at: Moment,
}

impl Upkeep {
    pub fn new(env: &Env, local: &mut Local, checkpointed: u64) -> Self {
        let (tuning, jitter) = (&env.config.tuning, local.rng.random_range(0.25..1.0));
        let checkpoint_at = env.now.moment + tuning.checkpoint_interval.mul_f64(jitter);
        let scrub_at =
            env.now.moment + tuning.scrub_interval.mul_f64(local.rng.random_range(0.1..1.0));
        Self {
            checkpointed,
            checkpoint_at,
            jitter,
            hold: LogHold::default(),
            purge: Purge::default(),
            archived: Archived::default(),
            restorable_since: env.now.moment,
            span_reading: None,
            scrub: None,
            scrub_at,
        }
    }

    pub fn scrub_now(&mut self) {
        self.scrub_at = Moment::default();
    }

    pub fn checkpoint(
        &mut self,
        env: &Env,
        local: &mut Local,
        state: &mut ShardState,
        replicator: &mut Replicator,
    ) -> Result<(), Damaged> {
        if state.tables.store.is_saving() {
            return Ok(());
        }
        let (tuning, head) = (&env.config.tuning, *state.head());
        let now = env.now.moment;
        self.purge.poll(now, state, &mut *local.disk, replicator.log().base().index)?;
        let is_any_away = replicator.misses_elector(now) || lacks_a_voter(env, replicator.log());
        let are_away = [is_any_away, self.is_archive_behind(env, replicator.log())];
        let is_held = self.hold.review(now, are_away, tuning.log_hold_time);
        if !is_held {
            replicator.compact(
                now,
                self.checkpointed,
                tuning.retained_log_bytes,
                !env.is_disk_full,
            );
            if let Some(index) = self.purge.wanted_compaction()
                && (!env.view.retention.archive || self.archived.through.index >= index)
            {
                replicator.compact(now, index, 0, !env.is_disk_full);
            }
        } else if env.is_disk_full
            || self.hold.has_outgrown(local.disk.log_bytes(), || local.disk.usage())
        {
            self.hold.give_up(now);
        }
        let log = replicator.log();
        let logged = log.bytes_between(self.checkpointed, head.index());
        let is_due = env.now.moment >= self.checkpoint_at
            || logged as f64 >= tuning.checkpoint_bytes as f64 * self.jitter;
        if (is_due && (head.index() > self.checkpointed || state.tables.store.wants_checkpoint())
            || self.purge.wants_checkpoint())
            && let Some(membership) = log.membership_at(head.index())
        {
            let lineage = replicator.lineage_through(head.last_entry());
            // Only a checkpoint frees files.
            state.tables.let_store_expire();
            state.tables.store.checkpoint(stored_head(&head, membership, &lineage));
            self.checkpointed = head.index();
            self.jitter = local.rng.random_range(0.75..1.0);
            self.checkpoint_at = env.now.moment + tuning.checkpoint_interval.mul_f64(self.jitter);
            self.purge.note_checkpoint();
        }
        Ok(())
    }

    /// Whether a compaction could drop entries that the archive lacks.
    fn is_archive_behind(&self, env: &Env, log: &Log) -> bool {
        let archived = self.archived.through.index.max(log.base().index);
        env.view.retention.archive
            && log.bytes_between(archived, self.checkpointed) > env.config.tuning.retained_log_bytes
    }

    /// Adds up the stored rows. The head's sum is one that two replicas agreed on, so this compares
    /// the replica with its peers without sending them anything.
    pub fn scrub(&mut self, env: &Env, state: &mut ShardState) -> Result<(), Damaged> {
        state.tables.store.check()?;
        if env.now.moment < self.scrub_at {
            return Ok(());
        }
        let kept = state.tables.get_agreed(&KeptKey)?;
        let base = state.tables.look_for_base()?;
        if self.scrub.is_none() {
            state.tables.store.verify_checkpoint();
            let (scan, expected) = (state.tables.unchecked_scan(), state.head().sum);
            let divisible_bytes = (state.tables.surplus() == Ok(None)).then_some(0);
            let (found, names) = (Sum::default(), state.tables.check_names()?);
            self.scrub = Some(Scrub { scan, expected, found, names, base, kept, divisible_bytes });
        }
        let scrub = self.scrub.as_mut().expect("one has begun");
        self.scrub_at = env.now.moment + SCRUB_PACE;
        if !scrub.names.poll()? {
            return Ok(());
        }
        match scrub.scan.next(env.config.tuning.chunk_bytes / PIECES)? {
            Some(rows) => {
                scrub.found.add_rows(&rows);
                scrub.base.add_rows(&rows);
                scrub.names.add_rows(&rows);
                let divisible = rows.iter().filter(|row| row.table.is_divided());
                let bytes: usize = divisible.map(|row| row.key.len() + row.value.len()).sum();
                scrub.divisible_bytes = scrub.divisible_bytes.map(|sum| sum + bytes as u64);
            }
            None if scrub.found != scrub.expected => {
                return Err(Damaged("the scrub found rows that were never agreed on".into()));
            }
            None if !scrub.names.has_passed() => {
                return Err(Damaged(
                    "the scrub found names that are not those of the states".into(),
                ));
            }
            None => {
                tracing::debug!("a scrub found nothing wrong");
                state.tables.learn_base(scrub.base)?;
                state.tables.divisible_bytes =
                    scrub.divisible_bytes.filter(|_| scrub.kept == kept).unwrap_or(0);
                (self.scrub, self.scrub_at) =
                    (None, env.now.moment + env.config.tuning.scrub_interval);
            }
        }
        Ok(())
    }

    pub fn next_wake(&self) -> Moment {
        self.scrub_at
    }
}

/// Whether a keeper on which the shard is placed has no vote in it.
fn lacks_a_voter(env: &Env, log: &Log) -> bool {
    let votes = |node| log.membership().is_some_and(|it| it.voters().any(|it| it.node == node));
    !env.view.replicas(log.shard()).all(votes)
}
