//! The jobs that a leader does beside its calls. A new one needs a file, a field and a line in `poll`.
//!
//! | Module | Job |
//! | --- | --- |
//! | `timers` | Fires delayed sends. |
//! | `loader`, `sweeper` | Bring distant timers into the book, and delete the cancelled ones. |
//! | `range_readers` | Holds the questions that wait for names or distant timers. |
//! | `index_readers`, `index_checks` | Hold the lookups that wait for entries, and find out when an index is complete. |
//! | `eraser` | Finds and erases the rows of deleted entities. |
//! | `history_upkeep` | Gathers history into spans, and expires them. |
//! | `time_marks` | Logs the times from which a forced recovery counts what it has lost. |
//! | `feed_watchers` | Holds the readers that wait for a commit. |
//! | `censuses` | Scans the entities, to count them. |

mod censuses;
mod eraser;
mod feed_watchers;
mod history_upkeep;
mod index_checks;
mod index_readers;
mod loader;
mod range_readers;
mod sweeper;
mod time_marks;
mod timers;

use twinrun_proto::Moment;
use twinrun_proto::disk::Damaged;
use twinrun_scheduler::Scheduler;
use twinrun_shard::Tables;
use twinrun_shard::sample::Samples;

use self::censuses::Censuses;
use self::eraser::Eraser;
use self::feed_watchers::FeedWatchers;
use self::history_upkeep::HistoryUpkeep;
use self::index_checks::IndexChecks;
use self::index_readers::IndexReaders;
use self::range_readers::RangeReaders;
pub use self::range_readers::{Question, RangeReader};
use self::sweeper::Sweeper;
use self::time_marks::TimeMarks;
use self::timers::Timers;
use super::context::Context;
use crate::env::Env;

pub struct Background {
    pub timers: Timers,
    pub sweeper: Sweeper,
    pub range_readers: RangeReaders,
    pub index_readers: IndexReaders,
    index_checks: IndexChecks,
    pub feed_watchers: FeedWatchers,
    pub censuses: Censuses,
    pub samples: Samples,
    /// The leader polls this one by itself, so that its item is logged ahead of the admitted calls.
    pub history: HistoryUpkeep,
    pub eraser: Eraser,
    time_marks: TimeMarks,
}

impl Background {
    pub fn load(env: &Env, tables: &mut Tables) -> Result<Self, Damaged> {
        let first_mark = env.now.moment + env.config.tuning.first_time_mark;
        Ok(Self {
            timers: Timers::new(),
            range_readers: RangeReaders::default(),
            index_readers: IndexReaders::default(),
            index_checks: IndexChecks::default(),
            sweeper: Sweeper::default(),
            feed_watchers: FeedWatchers::default(),
            censuses: Censuses::default(),
            samples: Samples::default(),
            history: HistoryUpkeep::default(),
            eraser: Eraser::default(),
            time_marks: TimeMarks::load(first_mark, tables)?,
        })
    }

    /// `may_work` says whether handlers may run.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        scheduler: &Scheduler,
        may_work: bool,
    ) -> Result<(), Damaged> {
        self.feed_watchers.poll(cx.now(), cx.tables, cx.out)?;
        self.censuses.drop_abandoned(cx.now());
        self.samples.drop_abandoned(cx.now());
        self.eraser.poll(cx, scheduler)?;
        self.time_marks.poll(cx);
        if may_work {
            self.index_checks.poll(cx)?;
            self.sweeper.poll(cx)?;
            self.timers.poll(cx, scheduler)?;
        }
        Ok(())
    }

    /// The jobs that are not asked here are slow enough to rely on the heartbeat.
    pub fn next_wake(&self, env: &Env, may_work: bool) -> Moment {
        let timers = self.timers.next_wake(env).min(self.sweeper.next_wake().max(env.now.moment));
        if may_work { timers } else { Moment::NEVER }.min(self.eraser.next_wake())
    }
}
