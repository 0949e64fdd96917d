//! Finds commits in the pages.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::{Entity, Seal, ShardId};

use super::page::{Commit, LEVEL_BITS};
use crate::rows::{Links, OpenPageKey, PageId};
use crate::tables::Tables;

/// Where one of an entity's commits is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub version: u64,
    pub page: PageId,
}

/// The entity's latest commit that is early enough, as all before it must be too. If there is none,
/// gives the last version whose commit is not kept, or else 0.
pub fn latest(
    tables: &mut Tables,
    entity: &Entity,
    is_early_enough: impl Fn(&Commit) -> bool,
) -> Result<Result<Position, u64>, Damaged> {
    let state = tables.state(tables.locate(entity))?;
    let mut search = Search::new(state.version, state.links);
    while let Ok(position) = search.next() {
        let mut too_late = None;
        walk(tables, entity, position, |commit| {
            too_late = (!is_early_enough(commit)).then(|| commit.links.clone());
            ControlFlow::Break(())
        })?;
        if search.hear(too_late).is_some() {
            break;
        }
    }
    Ok(search.next())
}

/// A way through an entity's skip list, to its latest commit that is not too late.
pub struct Search {
    /// Every commit after this one is too late, and `links` lead to the rest.
    version: u64,
    links: Links,
    /// A step on any higher level would go too far.
    ceiling: usize,
}

impl Search {
    pub fn new(version: u64, links: Links) -> Self {
        Self { version, links, ceiling: usize::MAX }
    }

    /// The commit to look at. If there is none, the last version whose commit is not kept, or else 0.
    pub fn next(&self) -> Result<Position, u64> {
        follow(self.version, &self.links, self.level()).ok_or(self.version)
    }

    /// Takes that commit's links if it was found and is too late. Gives it back if the search ends there.
    pub fn hear(&mut self, too_late: Option<Links>) -> Option<Position> {
        let position = self.next().ok()?;
        match (too_late, self.level()) {
            (Some(links), _) => (self.version, self.links) = (position.version - 1, links),
            (None, 0) => return Some(position),
            (None, level) => self.ceiling = level - 1,
        }
        None
    }

    fn level(&self) -> usize {
        self.ceiling.min(self.links.len().saturating_sub(1))
    }
}

/// Visits an entity's commits from `start` back, until `visit` has had enough. Returns the position
/// of the next one. A position at which the entity has no commit is returned as it is.
pub fn walk(
    tables: &mut Tables,
    entity: &Entity,
    start: Position,
    mut visit: impl FnMut(&Commit) -> ControlFlow<()>,
) -> Result<Option<Position>, Damaged> {
    let (mut next, mut flow) = (Some(start), ControlFlow::Continue(()));
    while let Some(position) = next.filter(|_| flow.is_continue()) {
        page(tables, position.page, |commits| {
            let own = commits.iter().rev().filter(|commit| commit.entity == entity.as_str());
            for commit in own {
                if flow.is_continue()
                    && next == Some(Position { version: commit.version, ..position })
                {
                    flow = visit(commit);
                    next = follow(commit.version - 1, &commit.links, 0);
                }
            }
        })?;
        if next == Some(position) {
            break;
        }
    }
    Ok(next)
}

/// Lends a page's commits, oldest first. `None` if there is no such page. The last one may grow.
pub fn page<T>(
    pages: &mut impl Pages,
    id: PageId,
    mut look: impl FnMut(&[Commit]) -> T,
) -> Result<Option<T>, Damaged> {
    pages.bytes(id, |bytes| Ok(look(&parse(bytes, usize::MAX)?.0)))
}

/// Consecutive pages: those on a shard's disks, or those of a span from the archive.
pub trait Pages {
    fn bytes<T>(
        &mut self,
        id: PageId,
        look: impl FnMut(&[u8]) -> Result<T, Damaged>,
    ) -> Result<Option<T>, Damaged>;

    /// The number of this origin's first page, and the seal of the page before that.
    fn first(&mut self, origin: ShardId) -> Result<(u64, Seal), Damaged>;

    /// The number of the page after the full ones.
    fn last(&mut self) -> Result<u64, Damaged>;
}

impl Pages for Tables {
    fn bytes<T>(
        &mut self,
        id: PageId,
        mut look: impl FnMut(&[u8]) -> Result<T, Damaged>,
    ) -> Result<Option<T>, Damaged> {
        match self.read_bytes(Table::History, &id.key(), |value| value.map(&mut look))? {
            Some(looked) => looked.map(Some),
            None => {
                let open = self.get(&OpenPageKey)?.filter(|open| open.id == id);
                open.map(|open| look(&open.commits)).transpose()
            }
        }
    }

    fn first(&mut self, origin: ShardId) -> Result<(u64, Seal), Damaged> {
        self.extent(origin).map(|extent| (extent.local_from, extent.last_dropped))
    }

    fn last(&mut self) -> Result<u64, Damaged> {
        Ok(self.get(&OpenPageKey)?.map_or(0, |page| page.id.number))
    }
}

/// The first `count` commits of a page, and the bytes after them.
pub fn parse(mut rest: &[u8], count: usize) -> Result<(Vec<Commit<'_>>, &[u8]), Damaged> {
    let mut commits = Vec::with_capacity(rest.len() / 48);
    while !rest.is_empty() && commits.len() < count {
        let commit;
        (commit, rest) = take_commit(rest)?;
        commits.push(commit);
    }
    Ok((commits, rest))
}

pub fn take_commit(bytes: &[u8]) -> Result<(Commit<'_>, &[u8]), Damaged> {
    postcard::take_from_bytes(bytes).map_err(|error| Damaged(format!("a page of history: {error}")))
}

/// The latest commit on this level that is no later than `version`.
pub fn follow(version: u64, links: &Links, level: usize) -> Option<Position> {
    let (page, bits) = (*links.get(level)?, LEVEL_BITS * level as u32);
    let version = version.checked_shr(bits)? << bits;
    (version > 0).then_some(Position { version, page })
}
