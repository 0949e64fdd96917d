//! The history of commits: one append-only sequence of pages for each shard.
//!
//! A page holds consecutive commits, of any entities, and once full is a row that never changes. So a
//! commit costs a copy into a buffer and a twentieth of a row, and the pages in order are the shard's
//! change feed. Each commit names its entity, and with it its slot.
//!
//! An entity's commits are chained from its state row, newest first, as a skip list whose levels
//! follow from the versions: see [`Links`]. There is no index to keep up.

mod answers;
mod feed;
mod protocol_4;
mod reader;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use twinrun_proto::commits::Cause;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::request::RecordRef;
use twinrun_proto::{ShardId, Timestamp};

pub use self::answers::ANSWER_BYTES;
pub use self::feed::{FeedEnd, end as feed_end};
use crate::Tables;
use crate::in_place::{CommitRef, Put, put_links};
use crate::rows::OpenPageKey;
use crate::tables::Slot;

/// A page is full at this size. Each entry writes the open page again, and finding one commit reads
/// a whole page, while each page costs a row.
const PAGE_BYTES: usize = 2 << 10;
/// Each level of the skip list spans 2^5 times as many versions as the one below.
const LEVEL_BITS: u32 = 5;

/// A shard that splits off inherits pages, so a page is named by the shard that wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageId {
    pub shard: ShardId,
    /// Counts that shard's pages from 0.
    pub number: u64,
}

impl PageId {
    fn key(self) -> [u8; 10] {
        let mut key = [0; 10];
        key[..2].copy_from_slice(&self.shard.0.to_be_bytes());
        key[2..].copy_from_slice(&self.number.to_be_bytes());
        key
    }

    fn of_key(key: &[u8]) -> Option<Self> {
        let (shard, number) = key.split_first_chunk()?;
        let number = u64::from_be_bytes(number.try_into().ok()?);
        Some(Self { shard: ShardId(u16::from_be_bytes(*shard)), number })
    }
}

/// Where an entity's earlier commits are. Link `k` is the page of the latest one whose version is a
/// multiple of 32^k. The list ends early if that commit is older than the history.
pub type Links = SmallVec<[PageId; 4]>;

/// One commit, as it lies in a page.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Commit<'a> {
    pub entity: &'a str,
    pub version: u64,
    pub at: Timestamp,
    pub handler: &'a str,
    /// The text of a [`Cause`].
    pub cause: Option<&'a str>,
    /// A canonical JSON array, or empty.
    pub events: &'a [u8],
    /// As they were before this commit, for as many levels as it is on.
    pub links: Links,
}

/// The page that is being filled. It is a row of the book until it is full.
#[derive(Serialize, Deserialize)]
pub struct OpenPage {
    id: PageId,
    #[serde(serialize_with = "as_bytes", deserialize_with = "with_room")]
    commits: Vec<u8>,
}

/// Adds the commits of one entry to the history.
pub(crate) struct Writer {
    shard: ShardId,
    /// `None` before the entry's first commit.
    open: Option<Slot<OpenPage>>,
}

impl Writer {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, open: None }
    }

    /// Adds a [`Commit`]. `links` are those of the entity's state row, and are moved on to it.
    pub fn append(
        &mut self,
        tables: &mut Tables,
        (entity, cause): (&str, Option<Cause>),
        commit: &CommitRef,
        links: &mut Links,
    ) -> Result<(), Damaged> {
        let page = self.open_page(tables)?;
        let (out, RecordRef { version, at, .. }) = (&mut page.commits, commit.record);
        let levels = 1 + (version.trailing_zeros() / LEVEL_BITS) as usize;
        out.put_bytes(entity.as_bytes());
        out.put_varint(version);
        out.extend(at.0.to_le_bytes());
        out.put_bytes(commit.handler);
        out.push(cause.is_some().into());
        if let Some(pieces) = cause.map(|it| it.pieces(entity)) {
            out.put_varint(pieces.iter().map(|piece| piece.len() as u64).sum());
            pieces.iter().for_each(|piece| out.extend_from_slice(piece.as_bytes()));
        }
        out.put_bytes(commit.events);
        put_links(&links[..levels.min(links.len())], out);
        for level in 0..levels {
            match links.get_mut(level) {
                Some(link) => *link = page.id,
                None => links.push(page.id),
            }
        }
        if page.commits.len() >= PAGE_BYTES {
            self.close_page(tables)?;
        }
        Ok(())
    }

    /// Moves the open page to the history's table, unless it is empty.
    pub fn close_page(&mut self, tables: &mut Tables) -> Result<(), Damaged> {
        let page = self.open_page(tables)?;
        if !page.commits.is_empty() {
            tables.replace_bytes(Table::History, &page.id.key(), None, Some(&page.commits));
            page.commits.clear();
            page.id.number += 1;
        }
        Ok(())
    }

    /// Called at the end of the entry.
    pub fn finish(&mut self, tables: &mut Tables) {
        self.open.take().inspect(|slot| tables.save(slot));
    }

    fn open_page(&mut self, tables: &mut Tables) -> Result<&mut OpenPage, Damaged> {
        let slot = match &mut self.open {
            Some(slot) => slot,
            closed => closed.insert(tables.open(&OpenPageKey)?),
        };
        let id = PageId { shard: self.shard, number: 0 };
        Ok(slot.row.get_or_insert(OpenPage { id, commits: Vec::new() }))
    }
}

fn with_room<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
    let mut commits = Vec::with_capacity(PAGE_BYTES + PAGE_BYTES / 4);
    commits.extend_from_slice(Deserialize::deserialize(from)?);
    Ok(commits)
}

/// Serde would write it a byte at a time.
fn as_bytes<S: Serializer>(commits: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(commits)
}
