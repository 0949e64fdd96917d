//! The commits of one answer, up to its limits.

use std::ops::ControlFlow;

use bytes::Bytes;
use twinrun_proto::Entity;
use twinrun_proto::atomic::search::Identity;
use twinrun_proto::commits::PastCommit;
use twinrun_proto::disk::Damaged;

use super::page::Commit;
use super::reader::{Position, walk};
use crate::tables::Tables;

/// These bound how long one question keeps a replica from the commits behind it.
pub const ANSWER_BYTES: usize = 128 << 10;
const ANSWER_PAGES: usize = 128;

pub struct Gathered {
    pub commits: Vec<PastCommit>,
    pub pages: usize,
    room: usize,
    bytes: usize,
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
            handler: Identity::split_off(commit.handler).0.into(),
            cause: commit.cause.map(Into::into),
            events: Bytes::copy_from_slice(commit.events),
        });
    }

    pub fn is_full(&self) -> bool {
        self.commits.len() >= self.room || self.bytes >= ANSWER_BYTES || self.pages >= ANSWER_PAGES
    }
}
