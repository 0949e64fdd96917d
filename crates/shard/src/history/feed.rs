//! A shard's part of the change feed: its own pages, in order.
//!
//! A shard that loses commits fills the same places again with others. So a place comes with a
//! *mark*, which is a seal over the commits before it on its page and on the page before. Each commit
//! has its time to the microsecond, so a reader whose mark still fits has read this shard's past.
//!
//! A split's child may keep commits that its parent has lost, and no shard feeds those. The parent's
//! pages then have a *gap*, which no reader passes who wants commits from before its time. Nor does any
//! pass an [undone](super::undone) commit that it wants, and all of those lie before a gap.

use twinrun_proto::commits::{FeedAsk, FeedFilter, FeedPart, FeedPosition, Undone};
use twinrun_proto::disk::{Damaged, Row, Table};
use twinrun_proto::slots::SlotRange;
use twinrun_proto::{Seal, ShardId};

use super::erased::seal_of_first;
use super::gathered::Gathered;
use super::reader::{Pages, page, parse};
use crate::rows::{ExtentKey, Key, OpenPage, OpenPageKey, PageId, UnsettledReleaseKey};
use crate::tables::Tables;

/// Where the shard's next commit goes.
pub fn end(tables: &mut Tables) -> Result<FeedPosition, Damaged> {
    tables.get(&OpenPageKey)?.map_or(Ok(FeedPosition::START), |open| open.end())
}

/// Where the commits end that this replica knows to be proven.
pub fn proven_end(tables: &mut Tables) -> Result<FeedPosition, Damaged> {
    tables.get_agreed(&OpenPageKey)?.map_or(Ok(FeedPosition::START), |open| open.end())
}

/// The slots that readers are told the shard has. They go on to a child once its slots are not among
/// them, which must wait until any gap is marked.
pub fn slots(tables: &mut Tables) -> Result<Option<SlotRange>, Damaged> {
    let unsettled = tables.get(&UnsettledReleaseKey)?.map(|it| it.owned_before);
    Ok(unsettled.or(tables.layout()?.owned))
}

/// Answers a question whose first commit is not before `start`. `None` as for [`scan`].
pub fn part(
    pages: &mut impl Pages,
    shard: ShardId,
    (asked, start): (FeedAsk, FeedPosition),
    owned: Option<SlotRange>,
    undone: &[Undone],
) -> Result<Option<FeedPart>, Damaged> {
    let mut found = Gathered::with_room(asked.limit);
    let Some((next, is_at_end)) = scan(pages, shard, start, (&asked.filter, undone), &mut found)?
    else {
        return Ok(None);
    };
    let from_mark = mark(pages, shard, asked.from)?;
    let next_mark = if next == asked.from { from_mark } else { mark(pages, shard, next)? };
    let commits = found.commits;
    Ok(Some(FeedPart { asked, from_mark, commits, next, next_mark, is_at_end, owned }))
}

/// Gathers the commits from `from` on. Gives where it stopped, and whether that is the end, or
/// `None` if the shard has no such place, or has a gap or an undone commit there.
pub fn scan(
    pages: &mut impl Pages,
    shard: ShardId,
    from: FeedPosition,
    (filter, undone): (&FeedFilter, &[Undone]),
    found: &mut Gathered,
) -> Result<Option<(FeedPosition, bool)>, Damaged> {
    let (open, mut at) = (pages.last()?, from);
    while at.page <= open {
        let mut is_at_gap = false;
        let length = page(pages, PageId { shard, number: at.page }, |commits| {
            for commit in commits.iter().skip(at.read) {
                if found.is_full() {
                    break;
                } else if commit.is_gap() && commit.at >= filter.since {
                    is_at_gap = true;
                    break;
                } else if filter.lets_through(commit.entity, commit.at) {
                    is_at_gap = undone.iter().any(|it| it.has(at, commit.entity));
                    if is_at_gap {
                        break;
                    }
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
pub fn mark(pages: &mut impl Pages, shard: ShardId, at: FeedPosition) -> Result<Seal, Damaged> {
    let before = match (at.page.checked_sub(1), pages.first(shard)?) {
        (None, _) => no_commits(),
        (_, (first, dropped)) if first == at.page => dropped,
        (Some(number), _) => seal_of(pages, PageId { shard, number }, usize::MAX)?,
    };
    Ok(mark_of(shard, at, before, seal_of(pages, PageId { shard, number: at.page }, at.read)?))
}

/// Of the first `count` commits of a page.
pub fn seal_of(pages: &mut impl Pages, id: PageId, count: usize) -> Result<Seal, Damaged> {
    let of_first = |bytes: &[u8]| seal_of_first(bytes, count);
    Ok(pages.bytes(id, of_first)?.unwrap_or(no_commits()))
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
        } else if *table == Table::Metadata && key[..] == ExtentKey(self.shard).raw()[..] {
            let extent = ExtentKey::decode(value)?;
            let dropped = extent.local_from.checked_sub(1).map(|it| (it, extent.last_dropped));
            self.last_full = self.last_full.max(dropped);
        } else if *table == Table::History
            && let Some(id) = PageId::of_key(key).filter(|id| id.shard == self.shard)
            && self.last_full.is_none_or(|(last, _)| last < id.number)
        {
            self.last_full = Some((id.number, seal_of_first(value, usize::MAX)?));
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
