//! Answers questions about past commits. They are items in the log, like reads.

use std::ops::ControlFlow;

use bytes::Bytes;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::commits::{
    FeedAsk, FeedPart, FeedPosition, HistoryAsk, HistoryPart, PastAsk, PastCommit,
};
use twinrun_proto::disk::Damaged;
use twinrun_proto::{Entity, Sealed, Timestamp};

use super::reader::{Position, latest, walk};
use super::{Commit, feed};
use crate::Tables;
use crate::apply::Applying;

/// These bound how long one question keeps a replica from the commits behind it.
pub const ANSWER_BYTES: usize = 128 << 10;
const ANSWER_PAGES: usize = 128;

pub struct Gathered {
    pub commits: Vec<PastCommit>,
    pub pages: usize,
    room: usize,
    bytes: usize,
}

impl Applying<'_> {
    pub fn past_commits(&mut self, asked: PastAsk) -> Result<AdminAnswer, Damaged> {
        // The commits of this very entry are still with the writer.
        self.history.finish(self.tables);
        match asked {
            PastAsk::History(asked) if !self.layout.owns(&asked.entity) => Ok(moving()),
            PastAsk::History(asked) => self.history_part(asked),
            PastAsk::Feed(asked) => self.feed_part(asked),
        }
    }

    fn history_part(&mut self, asked: HistoryAsk) -> Result<AdminAnswer, Damaged> {
        let HistoryAsk { entity, through, before, limit } = &asked;
        let is_wanted =
            |it: &Commit| it.version <= *through && before.is_none_or(|time| it.at < time);
        let mut found = Gathered::with_room((*limit).max(1));
        let missing_through = match latest(self.tables, entity, is_wanted)? {
            Ok(start) => {
                let next = found.walk(self.tables, entity, start)?;
                let Some(oldest) = found.commits.last() else { return Ok(not_kept()) };
                next.is_none().then_some(oldest.version - 1)
            }
            Err(version) => Some(version),
        };
        let commits = found.commits;
        Ok(AdminAnswer::History(Sealed::new(HistoryPart { asked, commits, missing_through })))
    }

    fn feed_part(&mut self, asked: FeedAsk) -> Result<AdminAnswer, Damaged> {
        let (tables, shard, since) = (&mut *self.tables, self.shard, asked.filter.since);
        let start = match asked.from {
            FeedPosition::START if since > Timestamp(0) => feed::seek(tables, shard, since)?,
            from => from,
        };
        let mut found = Gathered::with_room(asked.limit);
        let Some((next, is_at_end)) = feed::scan(tables, shard, start, &asked.filter, &mut found)?
        else {
            return Ok(not_kept());
        };
        let from_mark = feed::mark(tables, shard, asked.from)?;
        let next_mark =
            if next == asked.from { from_mark } else { feed::mark(tables, shard, next)? };
        let (commits, owned) = (found.commits, self.layout.owned);
        let part = FeedPart { asked, from_mark, commits, next, next_mark, is_at_end, owned };
        Ok(AdminAnswer::Feed(Sealed::new(part)))
    }
}

// Verdicts cover these two texts, so they must not change.
pub fn moving() -> AdminAnswer {
    AdminAnswer::Refused("the entity is moving to another shard".into())
}

pub fn not_kept() -> AdminAnswer {
    AdminAnswer::NotFound("the cursor names a commit that is not kept".into())
}

impl Gathered {
    pub fn with_room(commits: u32) -> Self {
        Self { commits: Vec::new(), pages: 0, room: commits as usize, bytes: 0 }
    }

    /// Adds an entity's commits from `start` back, and gives the position of the next.
    pub fn walk(
        &mut self,
        tables: &mut Tables,
        entity: &Entity,
        start: Position,
    ) -> Result<Option<Position>, Damaged> {
        let mut last_link = None;
        walk(tables, entity, start, |commit| {
            let link = commit.links.first().copied();
            self.pages += usize::from(std::mem::replace(&mut last_link, link) != link);
            self.add(commit);
            if self.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })
    }

    pub fn add(&mut self, commit: &Commit) {
        self.bytes += 64 + commit.entity.len() + commit.events.len();
        self.commits.push(PastCommit {
            entity: commit.entity.into(),
            version: commit.version,
            at: commit.at,
            handler: commit.handler.into(),
            cause: commit.cause.map(Into::into),
            events: Bytes::copy_from_slice(commit.events),
        });
    }

    pub fn is_full(&self) -> bool {
        self.commits.len() >= self.room || self.bytes >= ANSWER_BYTES || self.pages >= ANSWER_PAGES
    }
}
