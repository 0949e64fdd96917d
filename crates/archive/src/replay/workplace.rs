//! The folder in which a replay keeps its stores, so that the next one can go on from them.
//!
//! They are only a cache of the archive. If they do not lead to the cut that is wanted, for whatever
//! reason, the replay begins again from that cut's base, and comes to the same proven heads.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use twinrun_backup::{Backup, Scope};
use twinrun_files::{Scratch, access, exists, if_present};
use twinrun_net::files;
use twinrun_net::provision::private_folder;
use twinrun_proto::archive::CutMark;
use twinrun_proto::{Moment, TimelineId};

use super::{Reader, Replay, Shard, Unread};
use crate::layout::Cut;

/// It also tells a standby's folder from any other, in which nothing may be deleted.
const LOCK: &str = "standby.lock";
const STORES: &str = "rows";
/// A build that stores anything in another way gives this another name, and so begins again.
const POSITION: &str = "position-1.json";

/// A cut that every store's checkpoint has reached.
#[derive(Serialize, Deserialize)]
struct Position {
    timeline: TimelineId,
    cut: CutMark,
}

pub struct Workplace {
    replay: Option<Replay>,
    dir: PathBuf,
    _scratch: Option<Scratch>,
    standbys_lock: Option<File>,
}

impl Workplace {
    pub fn scratch() -> anyhow::Result<Self> {
        let scratch = Scratch::new()?;
        Ok(Self {
            replay: None,
            dir: scratch.path().into(),
            _scratch: Some(scratch),
            standbys_lock: None,
        })
    }

    /// Makes the folder a standby's, if it is empty or missing.
    pub fn of_new_standby(dir: &Path) -> anyhow::Result<Self> {
        if twinrun_files::list(dir)?.iter().all(|it| it.ends_with("lost+found")) {
            private_folder(dir)?;
            access(&dir.join(LOCK), File::create)?;
        }
        Self::of_standby(dir)
    }

    pub fn of_standby(dir: &Path) -> anyhow::Result<Self> {
        let (shown, path) = (dir.display(), dir.join(LOCK));
        ensure!(
            exists(&path)?,
            "{shown} is no standby's folder; `--follow` begins in an empty one"
        );
        let lock = access(&path, |path| File::options().write(true).open(path))?;
        match lock.try_lock() {
            Err(fs::TryLockError::WouldBlock) => {
                bail!("another `twinrun restore` is using {shown}; stop that one first")
            }
            locked => locked.with_context(|| format!("cannot lock {shown}"))?,
        }
        Ok(Self { replay: None, dir: dir.into(), _scratch: None, standbys_lock: Some(lock) })
    }

    /// The cut that the stores are at, as far as it is of this timeline.
    pub fn cut_of(&self, timeline: TimelineId) -> Option<CutMark> {
        let saved = || {
            let text = files::read(&self.dir.join(POSITION)).ok()?;
            let position: Position = serde_json::from_str(&text).ok()?;
            (position.timeline == timeline).then_some(position.cut)
        };
        self.replay.as_ref().map(|it| it.cut.mark()).or_else(saved)
    }

    /// Brings the stores to a cut that can be restored. After [`Unread`] it can be called again.
    pub fn reach(&mut self, reader: Reader, target: &Cut) -> anyhow::Result<()> {
        let base = target.chain.latest_base.expect("only such a cut is chosen");
        if let Some(start) =
            self.cut_of(reader.timeline.id).filter(|it| target.is_reached_from(*it))
        {
            match self.go_on(reader, start, target) {
                Err(error) if !error.is::<Unread>() => {
                    tracing::warn!("{error:#}; beginning again from a base")
                }
                outcome => return outcome,
            }
        }
        self.clear()?;
        tracing::info!("loading the base {}", reader.timeline.show(&base.to_string()));
        let replay = Replay::load_into(&self.dir.join(STORES), reader, base)?;
        self.replay.insert(replay).advance_to(target.number)
    }

    fn go_on(&mut self, reader: Reader, start: CutMark, target: &Cut) -> anyhow::Result<()> {
        if self.replay.is_none() {
            let cut = reader.cut(start.number)?;
            ensure!(cut.mark() == start, "the stored rows are from another copy of the archive");
            self.replay = Some(Replay::reopen(&self.dir.join(STORES), reader, cut)?);
        }
        let replay = self.replay.as_mut().expect("it is open");
        ensure!(!replay.has_passed(target), "the stored rows are newer than the cut");
        replay.advance_to(target.number)
    }

    /// Purges the stores of erased data, a step at a time. Returns whether that waits for [`Self::keep`].
    pub fn tend(&mut self, now: Moment) -> anyhow::Result<bool> {
        let mut shards = self.replay.iter_mut().flat_map(|it| &mut it.shards);
        shards.try_fold(false, |wants, shard| Ok(shard.tend(now)? || wants))
    }

    /// Only memory has a split's fork, so a replay cannot go on from a checkpoint that is taken meanwhile.
    pub fn holds_a_fork(&self) -> bool {
        self.replay.iter().flat_map(|it| &it.shards).any(|shard| !shard.forks.is_empty())
    }

    /// Makes the present cut durable.
    pub fn keep(&mut self) -> anyhow::Result<()> {
        let Some(replay) = &mut self.replay else { return Ok(()) };
        replay.shards.par_iter_mut().try_for_each(Shard::checkpoint)?;
        let position = Position { timeline: replay.timeline.id, cut: replay.cut.mark() };
        files::replace(&self.dir.join(POSITION), serde_json::to_vec(&position)?)
    }

    /// The cut that has been reached, and its replay, which must be dropped before the backup's rows or this
    /// place are used.
    pub fn back_up(&mut self) -> anyhow::Result<(Backup, Replay)> {
        self.keep()?;
        let mut replay = self.replay.take().expect("a cut has been reached");
        // A promotion must not take as long as all of the past is large.
        let scope = if self.standbys_lock.is_some() { Scope::Present } else { Scope::All };
        Ok((replay.backup(&self.dir.join(STORES), scope)?, replay))
    }

    pub fn clear(&mut self) -> anyhow::Result<()> {
        self.replay = None;
        if_present(&self.dir.join(POSITION), fs::remove_file)?;
        if_present(&self.dir.join(STORES), fs::remove_dir_all)?;
        Ok(())
    }
}
