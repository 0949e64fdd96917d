//! A warm standby: the first part of a restore, done ahead and kept up to date.
//!
//! It only reads the archive, and decides nothing. A [`Recovery`](crate::Recovery) that is given its folder
//! chooses its cut, lists the later effects and fences as any other does, and has less log to replay.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use tokio::runtime::Runtime;
use twinrun_proto::archive::{CutMark, LONGEST_CUT_PERIOD};
use twinrun_proto::{Moment, Timestamp};

use crate::fencing::is_fenced;
use crate::layout::{Cut, Record, record_name};
use crate::recovery::{choose_cut, choose_timeline};
use crate::replay::{Reader, Unread, Workplace};
use crate::timeline::Timeline;
use crate::{Location, leaving};

/// A standby that is killed applies this much log again.
const KEEP_EVERY: Duration = Duration::from_secs(5);
/// While the next cut is missing, this is how often it looks for the reason.
const SEARCH_EVERY: Duration = LONGEST_CUT_PERIOD;

pub struct Standby {
    place: Workplace,
    runtime: Runtime,
    timeline: Timeline,
    /// The archive's last cut, as far as is known, and when that was last found out.
    last: Cut,
    found_at: Instant,
    /// The last cut of the archive when the stores were last brought up to date. It may be a partial one.
    applied_for: Option<CutMark>,
    reached: Option<Timestamp>,
    began: Instant,
    kept_at: Option<Instant>,
}

struct News {
    /// `None` if no cut seems to have come.
    last: Option<Cut>,
    is_fenced: bool,
}

/// Why a standby has not caught up.
#[derive(Debug)]
pub enum Setback {
    /// The archive may yet give what it needs.
    Passing(anyhow::Error),
    /// It can follow no further, and so erases nothing more.
    Final(anyhow::Error),
}

impl From<anyhow::Error> for Setback {
    fn from(error: anyhow::Error) -> Self {
        if error.is::<Unread>() { Self::Passing(error) } else { Self::Final(error) }
    }
}

impl Standby {
    pub fn open(location: Location, timeline: Option<&str>, dir: &Path) -> anyhow::Result<Self> {
        let runtime = Runtime::new()?;
        let (timeline, last) = runtime.block_on(choose_timeline(location, timeline))?;
        let (place, began) = (Workplace::of_new_standby(dir)?, Instant::now());
        let timeline = timeline.patient();
        let (applied_for, reached, kept_at, found_at) = (None, None, None, began);
        Ok(Self { place, runtime, timeline, last, found_at, applied_for, reached, began, kept_at })
    }

    /// The time of the last cut that it has applied.
    pub fn reached(&self) -> Option<Timestamp> {
        self.reached
    }

    /// Applies the cuts that have come since the last call. It must be called while none come too, as
    /// erasures take several steps.
    pub fn catch_up(&mut self) -> Result<(), Setback> {
        let news = self.runtime.block_on(self.read_on());
        if let Ok(News { last: Some(last), .. }) = &news {
            (self.last, self.found_at) = (last.clone(), Instant::now());
        }
        let id = self.timeline.id;
        if self.last.chain.abandoned.is_some() {
            return Err(Setback::Final(anyhow!(
                "the cluster of timeline {id} has forgotten commits that its archive has, so it must \
                 be restored with `--replaces`; then follow the new timeline with `--timeline`"
            )));
        }
        let is_fenced = news.as_ref().is_ok_and(|it| it.is_fenced);
        match self.apply_cuts() {
            Err(error) if !error.is::<Unread>() => return Err(Setback::Final(error)),
            applied => self.tend(is_fenced).and(applied)?,
        }
        if is_fenced {
            return Err(Setback::Final(anyhow!(
                "a restore has replaced timeline {id}. If that is the promotion of this site, promote \
                 this standby too. Otherwise follow the new timeline with `--timeline`, or delete the \
                 standby's folder, which no erasure reaches any more"
            )));
        }
        news.map(drop).map_err(Setback::Passing)
    }

    async fn read_on(&self) -> anyhow::Result<News> {
        let Self { timeline, last, found_at, .. } = self;
        let find = async |ahead| timeline.find(&record_name(last.number + ahead)).await;
        let last = match find(1).await {
            Ok(None) if found_at.elapsed() < SEARCH_EVERY => None,
            Ok(Some(Record::Cut(next))) if matches!(find(2).await, Ok(None)) => Some(next),
            // A search also gets past a damaged record, and past cuts that have expired.
            _ => return self.search().await,
        };
        Ok(News { last, is_fenced: false })
    }

    async fn search(&self) -> anyhow::Result<News> {
        let last = self.timeline.last_cut().await?;
        let last = last.with_context(|| format!("{} has no cut", self.timeline.show("")))?;
        let is_fenced = is_fenced(&self.timeline, &last).await?;
        if !is_fenced && last.mark() == self.last.mark() {
            leaving::check_not_left(&self.timeline, &last).await?;
        }
        Ok(News { last: Some(last), is_fenced })
    }

    fn apply_cuts(&mut self) -> anyhow::Result<()> {
        if self.applied_for == Some(self.last.mark()) {
            return Ok(());
        }
        let target = self.runtime.block_on(self.choose_target()).map_err(Unread::wrap)?;
        let reader = Reader { timeline: &self.timeline, runtime: self.runtime.handle() };
        self.place.reach(reader, &target)?;
        (self.reached, self.applied_for) = (Some(target.time()), Some(self.last.mark()));
        Ok(())
    }

    async fn choose_target(&self) -> anyhow::Result<Cut> {
        let target = choose_cut(&self.timeline, &self.last, None).await?;
        let stored = self.place.cut_of(self.timeline.id);
        ensure!(
            stored
                .is_none_or(|it| it.archive_id != target.archive_id || it.number <= target.number),
            "{} lacks cuts that this standby has applied, so it may be an outdated copy",
            self.timeline.show("")
        );
        Ok(target)
    }

    /// Stores that fail are loaded again by the next call.
    fn tend(&mut self, is_last_call: bool) -> anyhow::Result<()> {
        let is_due = is_last_call || self.kept_at.is_none_or(|it| it.elapsed() >= KEEP_EVERY);
        let tended = self.place.tend(Moment::default() + self.began.elapsed()).and_then(|wants| {
            if (wants || is_due) && !self.place.holds_a_fork() {
                self.place.keep()?;
                self.kept_at = Some(Instant::now());
            }
            Ok(())
        });
        let Err(error) = tended else { return Ok(()) };
        tracing::warn!("{error:#}; beginning again from a base");
        (self.applied_for, self.reached) = (None, None);
        self.place.clear()
    }
}
