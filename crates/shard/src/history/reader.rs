//! Finds commits in the pages.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use twinrun_proto::Entity;
use twinrun_proto::disk::{Damaged, Table};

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
    // Every commit after `version` is too late, and `links` lead to the rest.
    let (mut version, mut links) = (state.version, state.links);
    let mut level = links.len().saturating_sub(1);
    while let Some(position) = follow(version, &links, level) {
        let mut found = None;
        walk(tables, entity, position, |commit| {
            found = Some((is_early_enough(commit), commit.links.clone()));
            ControlFlow::Break(())
        })?;
        match found {
            Some((false, earlier)) => {
                (version, links) = (position.version - 1, earlier);
                level = level.min(links.len().saturating_sub(1));
            }
            _ if level > 0 => level -= 1,
            _ => return Ok(Ok(position)),
        }
    }
    Ok(Err(version))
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
    tables: &mut Tables,
    id: PageId,
    mut look: impl FnMut(&[Commit]) -> T,
) -> Result<Option<T>, Damaged> {
    page_bytes(tables, id, |bytes| Ok(look(&parse(bytes, usize::MAX)?.0)))
}

pub fn page_bytes<T>(
    tables: &mut Tables,
    id: PageId,
    mut look: impl FnMut(&[u8]) -> Result<T, Damaged>,
) -> Result<Option<T>, Damaged> {
    match tables.read_bytes(Table::History, &id.key(), |value| value.map(&mut look))? {
        Some(looked) => looked.map(Some),
        None => {
            let open = tables.get(&OpenPageKey)?.filter(|open| open.id == id);
            open.map(|open| look(&open.commits)).transpose()
        }
    }
}

/// The first `count` commits of a page, and the bytes after them.
pub fn parse(mut rest: &[u8], count: usize) -> Result<(Vec<Commit<'_>>, &[u8]), Damaged> {
    let mut commits = Vec::with_capacity(rest.len() / 48);
    while !rest.is_empty() && commits.len() < count {
        let commit;
        (commit, rest) = postcard::take_from_bytes(rest)
            .map_err(|error| Damaged(format!("a page of history: {error}")))?;
        commits.push(commit);
    }
    Ok((commits, rest))
}

/// The latest commit on this level that is no later than `version`.
fn follow(version: u64, links: &Links, level: usize) -> Option<Position> {
    let (page, bits) = (*links.get(level)?, LEVEL_BITS * level as u32);
    let version = version.checked_shr(bits)? << bits;
    (version > 0).then_some(Position { version, page })
}
