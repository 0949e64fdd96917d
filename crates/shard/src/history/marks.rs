//! Shows a reader of the feed that it has read this shard's past.
//!
//! A shard that loses commits fills the same places again with others. So a place comes with a
//! *mark*, which is a seal over the commits before it on its page and on the page before. It covers
//! each commit's entity, version and time to the microsecond, which an erasure leaves as they are.

use bytes::Bytes;
use twinrun_proto::commits::FeedPosition;
use twinrun_proto::disk::{Damaged, Row, Table};
use twinrun_proto::{Seal, ShardId};

use super::page::Commit;
use super::reader::{page, parse};
use crate::rows::{DroppedPages, KeptPagesKey, Key, OpenPage, OpenPageKey, PageId};
use crate::tables::Tables;

/// Of a place from which the shard can go on.
pub fn mark(tables: &mut Tables, shard: ShardId, at: FeedPosition) -> Result<Seal, Damaged> {
    let dropped = tables.get(&KeptPagesKey(shard))?.and_then(|kept| kept.dropped);
    if let Some(dropped) = dropped.filter(|dropped| dropped.end == at) {
        return Ok(dropped.end_mark);
    }
    let mut seal = |number, count| {
        let of_first = |commits: &[Commit]| seal_of(commits.iter().take(count));
        page(tables, PageId { shard, number }, of_first)
    };
    let before = at.page.checked_sub(1).map_or(Ok(None), |number| seal(number, usize::MAX))?;
    let before = before.or(dropped.map(|dropped| dropped.last_page));
    Ok(mark_of(shard, at, before, seal(at.page, at.read)?.unwrap_or_default()))
}

impl DroppedPages {
    /// Once the page after the `earlier` ones, which has these commits, is dropped too.
    pub(crate) fn with(earlier: Option<Self>, id: PageId, commits: &[Commit]) -> Self {
        let end = FeedPosition { page: id.number, read: commits.len() };
        let last_page = seal_of(commits);
        let end_mark = mark_of(id.shard, end, earlier.map(|it| it.last_page), last_page);
        let times = commits.iter().map(|commit| commit.at).chain(earlier.map(|it| it.latest));
        Self { end, end_mark, last_page, latest: times.max().unwrap_or_default() }
    }
}

/// Finds the end of a shard's feed among its rows, which may come in any order.
pub struct FeedEnd {
    shard: ShardId,
    open: Option<OpenPage>,
    /// The number and content of its last full page.
    last_full: Option<(u64, Bytes)>,
    dropped: Option<DroppedPages>,
    found: (FeedPosition, Seal),
}

impl FeedEnd {
    pub fn new(shard: ShardId) -> Self {
        let (open, last_full, dropped, found) = Default::default();
        Self { shard, open, last_full, dropped, found }
    }

    pub fn note(&mut self, Row { table, key, value }: &Row) -> Result<(), Damaged> {
        let is_later = |id: &PageId| self.last_full.as_ref().is_none_or(|it| it.0 < id.number);
        match table {
            Table::Book if key[..] == OpenPageKey.raw()[..] => {
                self.open = Some(OpenPageKey::decode(value)?);
            }
            Table::Book if key[..] == KeptPagesKey(self.shard).raw()[..] => {
                self.dropped = KeptPagesKey::decode(value)?.dropped;
            }
            Table::History => match PageId::of_key(key).filter(|id| id.shard == self.shard) {
                Some(id) if is_later(&id) => self.last_full = Some((id.number, value.clone())),
                _ => return Ok(()),
            },
            _ => return Ok(()),
        }
        self.find()
    }

    /// The place and its mark.
    pub fn found(&self) -> (FeedPosition, Seal) {
        self.found
    }

    fn find(&mut self) -> Result<(), Damaged> {
        let Some(open) = &self.open else { return Ok(()) };
        let last_full = self.last_full.as_ref().map(|(_, page)| parse(page)).transpose()?;
        let before = last_full.map(|it| seal_of(&it)).or(self.dropped.map(|it| it.last_page));
        let end = open.end()?;
        self.found = (end, mark_of(self.shard, end, before, seal_of(&parse(&open.commits)?)));
        Ok(())
    }
}

/// A cursor keeps only the sum of its marks, to which a shard that is yet to be read adds nothing.
fn mark_of(shard: ShardId, at: FeedPosition, page_before: Option<Seal>, own_page: Seal) -> Seal {
    match at {
        FeedPosition::START => Seal::default(),
        _ => Seal::of(&(shard, at, page_before, own_page)),
    }
}

fn seal_of<'a>(commits: impl IntoIterator<Item = &'a Commit<'a>>) -> Seal {
    let add = |Seal(so_far), commit: &Commit| {
        let Seal(entity) = Seal::of_bytes(commit.entity.as_bytes());
        Seal::of_words([so_far, entity, commit.version, commit.at.0])
    };
    commits.into_iter().fold(Seal::default(), add)
}
