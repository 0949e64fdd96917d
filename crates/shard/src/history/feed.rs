//! A shard's part of the change feed: its own pages, in order.
//!
//! A shard that loses commits fills the same places again with others. So a place comes with a
//! *mark*, which is a seal over the commits before it on its page and on the page before. Each commit
//! has its time to the microsecond, so a reader whose mark still fits has read this shard's past.
//!
//! A split's child may keep commits that its parent has lost, and no shard feeds those. The parent's
//! pages then have a *gap*, which no reader passes who wants commits from before its time.

use twinrun_proto::commits::{FeedFilter, FeedPosition};
use twinrun_proto::disk::{Damaged, Row, Table};
use twinrun_proto::slots::SlotRange;
use twinrun_proto::{Seal, ShardId};

use super::gathered::Gathered;
use super::reader::{page, page_bytes, parse};
use crate::rows::{Key, OpenPage, OpenPageKey, PageId, UnsettledReleaseKey};
use crate::tables::Tables;

/// Where the shard's next commit goes.
pub fn end(tables: &mut Tables) -> Result<FeedPosition, Damaged> {
    tables.get(&OpenPageKey)?.map_or(Ok(FeedPosition::START), |open| open.end())
}

/// The slots that readers are told the shard has. They go on to a child once its slots are not among
/// them, which must wait until any gap is marked.
pub fn slots(tables: &mut Tables) -> Result<Option<SlotRange>, Damaged> {
    let unsettled = tables.get(&UnsettledReleaseKey)?.map(|it| it.owned_before);
    Ok(unsettled.or(tables.layout()?.owned))
}

/// Gathers the commits from `from` on. Gives where it stopped, and whether that is the end, or
/// `None` if the shard has no such place, or has a gap there.
pub fn scan(
    tables: &mut Tables,
    shard: ShardId,
    from: FeedPosition,
    filter: &FeedFilter,
    found: &mut Gathered,
) -> Result<Option<(FeedPosition, bool)>, Damaged> {
    let (open, mut at) = (open_page(tables)?, from);
    while at.page <= open {
        let mut is_at_gap = false;
        let length = page(tables, PageId { shard, number: at.page }, |commits| {
            for commit in commits.iter().skip(at.read) {
                if found.is_full() {
                    break;
                } else if commit.is_gap() && commit.at >= filter.since {
                    is_at_gap = true;
                    break;
                } else if filter.lets_through(commit.entity, commit.at) {
                    found.add(commit);
                }
                at.read += 1;
            }
            commits.len()
        })?;
        let length = match length {
            None if at.page < open => return Err(Damaged("a page of history is missing".into())),
            length => length.unwrap_or(0),
        };
        found.pages += 1;
        if at.read > length || is_at_gap && at == from {
            break;
        } else if is_at_gap || at.page == open || found.is_full() {
            return Ok(Some((at, at.page == open && at.read == length)));
        }
        at = FeedPosition { page: at.page + 1, read: 0 };
    }
    Ok(None)
}

/// Of a place that the shard has.
pub fn mark(tables: &mut Tables, shard: ShardId, at: FeedPosition) -> Result<Seal, Damaged> {
    let mut seal = |number, count| {
        let of_first = |bytes: &[u8]| {
            let (_, rest) = parse(bytes, count)?;
            Ok(Seal::of_bytes(&bytes[..bytes.len() - rest.len()]))
        };
        page_bytes(tables, PageId { shard, number }, of_first).map(|it| it.unwrap_or(no_commits()))
    };
    let before = at.page.checked_sub(1).map_or(Ok(no_commits()), |it| seal(it, usize::MAX))?;
    Ok(mark_of(shard, at, before, seal(at.page, at.read)?))
}

/// Finds the end of a shard's feed among its rows, which may come in any order.
pub struct FeedEnd {
    shard: ShardId,
    open: Option<(FeedPosition, Seal)>,
    /// The number and seal of its last full page.
    last_full: Option<(u64, Seal)>,
}

impl FeedEnd {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, open: None, last_full: None }
    }

    pub fn note(&mut self, Row { table, key, value }: &Row) -> Result<(), Damaged> {
        if *table == Table::Metadata && key[..] == OpenPageKey.raw()[..] {
            let open = OpenPageKey::decode(value)?;
            self.open = Some((open.end()?, Seal::of_bytes(&open.commits)));
        } else if *table == Table::History
            && let Some(id) = PageId::of_key(key).filter(|id| id.shard == self.shard)
        {
            self.last_full = self.last_full.max(Some((id.number, Seal::of_bytes(value))));
        }
        Ok(())
    }

    /// The place and its mark.
    pub fn found(&self) -> (FeedPosition, Seal) {
        let (at, open) = self.open.unwrap_or_default();
        let before = self.last_full.map_or(no_commits(), |(_, seal)| seal);
        (at, mark_of(self.shard, at, before, open))
    }
}

impl OpenPage {
    fn end(&self) -> Result<FeedPosition, Damaged> {
        Ok(FeedPosition { page: self.id.number, read: parse(&self.commits, usize::MAX)?.0.len() })
    }
}

/// A cursor keeps only the sum of its marks, to which a shard that is yet to be read adds nothing.
fn mark_of(shard: ShardId, at: FeedPosition, page_before: Seal, own_page: Seal) -> Seal {
    match at {
        FeedPosition::START => Seal::default(),
        _ => Seal::of(&(shard, at, page_before, own_page)),
    }
}

fn no_commits() -> Seal {
    Seal::of_bytes(&[])
}

pub fn open_page(tables: &mut Tables) -> Result<u64, Damaged> {
    Ok(tables.get(&OpenPageKey)?.map_or(0, |page| page.id.number))
}
