//! Answers questions about past commits. They are items in the log, like reads.

use std::ops::ControlFlow;

use bytes::Bytes;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::commits::{Commits, CommitsAsk, PastCommit, Scope};
use twinrun_proto::disk::Damaged;
use twinrun_proto::{Entity, Sealed, Timestamp, codec};

use super::{Commit, PageId, Position, before, newest, page, walk};
use crate::apply::Applying;
use crate::rows::OpenPageKey;

/// These bound how long one question keeps a replica from the commits behind it.
pub const ANSWER_BYTES: usize = 128 << 10;
const ANSWER_PAGES: usize = 128;

#[derive(Default)]
struct Gathered {
    commits: Vec<PastCommit>,
    room: usize,
    bytes: usize,
    pages: usize,
}

/// Where to go on, and whether that is the end. `None` if the question's `from` leads nowhere.
type Next = Option<(Bytes, bool)>;

impl Applying<'_> {
    pub fn past_commits(&mut self, asked: CommitsAsk) -> Result<AdminAnswer, Damaged> {
        let mut found = Gathered { room: asked.limit.max(1) as usize, ..Gathered::default() };
        let next = match &asked.of {
            Scope::Entity { entity, .. } if !self.layout.owns(entity) => {
                return Ok(AdminAnswer::Refused("the entity is moving to another shard".into()));
            }
            Scope::Entity { entity, before } => {
                self.of_entity(entity, *before, &asked.from, &mut found)?
            }
            Scope::Shard => self.of_shard(&asked.from, &mut found)?,
        };
        let Some((next, is_at_end)) = next else {
            return Ok(AdminAnswer::NotFound("the cursor names a commit that is not kept".into()));
        };
        let (commits, owned) = (found.commits, self.layout.owned);
        Ok(AdminAnswer::Commits(Sealed::new(Commits { asked, commits, next, is_at_end, owned })))
    }

    fn of_entity(
        &mut self,
        entity: &Entity,
        time: Option<Timestamp>,
        from: &[u8],
        found: &mut Gathered,
    ) -> Result<Next, Damaged> {
        // The commits of this very entry are still with the writer.
        self.history.finish(self.tables);
        let start = match (codec::decode::<Position>(from), time) {
            (Ok(position), _) => Some(position),
            _ if !from.is_empty() => return Ok(None),
            (_, Some(time)) => before(self.tables, entity, time)?,
            (_, None) => newest(self.tables, entity)?,
        };
        let Some(start) = start else { return Ok(Some((Bytes::new(), true))) };
        let mut last_link = None;
        let next = walk(self.tables, entity, start, |commit| {
            let link = commit.links.first().copied();
            found.pages += usize::from(std::mem::replace(&mut last_link, link) != link);
            found.add(commit);
            if found.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok(match next {
            Some(next) => (next != start).then(|| (codec::encode(&next), false)),
            None => Some((Bytes::new(), true)),
        })
    }

    /// A position is a page's number, and how many of its commits have been read.
    fn of_shard(&mut self, from: &[u8], found: &mut Gathered) -> Result<Next, Damaged> {
        self.history.finish(self.tables);
        let from = if from.is_empty() { Ok((0, 0)) } else { codec::decode::<(u64, usize)>(from) };
        let open = self.tables.get(&OpenPageKey)?.map_or(0, |page| page.id.number);
        let Some((mut number, mut read)) = from.ok().filter(|(number, _)| *number <= open) else {
            return Ok(None);
        };
        loop {
            let length = page(self.tables, PageId { shard: self.shard, number }, |commits| {
                for commit in commits.iter().skip(read) {
                    if !found.is_full() {
                        found.add(commit);
                        read += 1;
                    }
                }
                commits.len()
            })?;
            let length = match length {
                None if number < open => {
                    return Err(Damaged("a page of history is missing".into()));
                }
                length => length.unwrap_or(0),
            };
            found.pages += 1;
            if read > length {
                return Ok(None);
            } else if number == open || found.is_full() {
                let is_at_end = number == open && read == length;
                return Ok(Some((codec::encode(&(number, read)), is_at_end)));
            }
            (number, read) = (number + 1, 0);
        }
    }
}

impl Gathered {
    fn add(&mut self, commit: &Commit) {
        self.bytes += 64 + commit.entity.len() + commit.events.len();
        self.commits.push(PastCommit {
            entity: commit.entity.into(),
            version: commit.version,
            at: commit.at,
            handler: commit.handler.into(),
            idempotency_key: commit.cause.map(Into::into),
            events: Bytes::copy_from_slice(commit.events),
        });
    }

    fn is_full(&self) -> bool {
        self.commits.len() >= self.room || self.bytes >= ANSWER_BYTES || self.pages >= ANSWER_PAGES
    }
}
