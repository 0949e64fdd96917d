//! Reads history that has left the shard, by the same rules as that which has not.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::commits::{FeedPart, FeedPosition, HistoryAsk, HistoryPart, Scan, Span};
use twinrun_proto::disk::{Damaged, Row};
use twinrun_proto::{Seal, Sealed, ShardId, codec};

use super::answers::{is_wanted, not_kept};
use super::feed;
use super::gathered::Gathered;
use super::page::Commit;
use super::parts::parts_in;
use super::reader::{Pages, Position, Search, follow, take_commit};
use crate::rows::PageId;
use crate::sum::Sum;

/// The keys of the rows that a span on the disks may have.
pub fn keys_of(span: &Span) -> Vec<Bytes> {
    let pages = (span.first..span.end).map(|number| PageId { shard: span.origin, number });
    pages.flat_map(PageId::row_keys).map(Bytes::from).collect()
}

/// What an archived span's seal stands for.
pub enum SpanContent {
    Rows(Vec<Row>),
    Index(Index),
}

impl SpanContent {
    /// `None` unless it has the span's seal.
    pub fn checked(span: Span, encoded: &[u8]) -> Option<Self> {
        if span.level > 0 {
            let index = codec::decode(encoded).ok()?;
            return (Seal::of_bytes(encoded) == span.seal).then_some(Self::Index(index));
        }
        let rows: Vec<Row> = codec::decode(encoded).ok()?;
        (Sum::of(&rows).seal() == span.seal).then_some(Self::Rows(rows))
    }
}

/// Of a merged span.
#[derive(Serialize, Deserialize)]
pub struct Index {
    /// Names the blocks. Two shards that merge the same spans get different ones, so that neither
    /// deletes a block that the other is about to use.
    pub id: Seal,
    /// The spans of level 0 that it was made of, in order.
    pub leaves: Vec<Span>,
    pub blocks: Vec<Block>,
}

#[derive(Serialize, Deserialize)]
pub struct Block {
    /// The entity and version of its first commit.
    pub first: (Vec<u8>, u64),
    pub seal: Seal,
}

impl Index {
    /// From the one that has this page.
    pub fn leaves_from(&self, page: u64) -> &[Span] {
        &self.leaves[self.leaves.partition_point(|leaf| leaf.end <= page)..]
    }

    /// The number of the only block that may have this commit.
    pub fn block_of(&self, key: (&[u8], u64)) -> Option<usize> {
        self.blocks.partition_point(|it| (&it.first.0[..], it.first.1) <= key).checked_sub(1)
    }
}

/// The pages of a span of level 0, which are those that the shard's replicas agreed on.
pub struct SpanPages {
    span: Span,
    pages: BTreeMap<u64, Bytes>,
}

impl SpanPages {
    /// `None` unless the rows add up to the span's seal.
    pub fn checked(span: Span, rows: &[Row]) -> Option<Self> {
        let page = |row: &Row| Some((PageId::of_key(&row.key)?.number, row.value.clone()));
        (Sum::of(rows).seal() == span.seal)
            .then(|| Self { span, pages: rows.iter().filter_map(page).collect() })
    }

    pub fn pages(&self) -> impl Iterator<Item = &Bytes> {
        self.pages.values()
    }

    pub fn scan(mut self: &Self, start: FeedPosition, scan: Scan) -> Result<AdminAnswer, Damaged> {
        let Span { origin, end, .. } = self.span;
        let (asked, owned, undone) = match scan {
            Scan::Feed { asked, owned } => (asked, owned, Vec::new()),
            Scan::FeedBesideUndone { asked, owned, undone } => (asked, owned, undone),
            Scan::PartsOfCalls { since } => {
                let found = parts_in(&mut self, origin, start.page..end, (since, None), Some(end))?;
                return Ok(AdminAnswer::CallSearch(Sealed::new(found)));
            }
        };
        Ok(match feed::part(&mut self, origin, (asked, start), owned, &undone)? {
            Some(part) => AdminAnswer::Feed(Sealed::new(FeedPart { is_at_end: false, ..part })),
            None => not_kept(),
        })
    }
}

impl Pages for &SpanPages {
    fn bytes<T>(
        &mut self,
        id: PageId,
        mut look: impl FnMut(&[u8]) -> Result<T, Damaged>,
    ) -> Result<Option<T>, Damaged> {
        self.pages.get(&id.number).map(|page| look(page)).transpose()
    }

    fn first(&mut self, _: ShardId) -> Result<(u64, Seal), Damaged> {
        Ok((self.span.first, self.span.page_before))
    }

    fn last(&mut self) -> Result<u64, Damaged> {
        Ok(self.span.end)
    }
}

/// One commit's bytes, as they lay in its page.
#[derive(Clone)]
pub struct StoredCommit(Bytes);

impl StoredCommit {
    /// The commits of a page, or of any other run of them.
    pub fn all_in(page: &Bytes) -> Result<Vec<Self>, Damaged> {
        let (mut commits, mut rest) = (Vec::new(), page.clone());
        while !rest.is_empty() {
            let length = rest.len() - take_commit(&rest)?.1.len();
            commits.push(Self(rest.split_to(length)));
        }
        Ok(commits)
    }

    /// Its entity and version.
    pub fn key(&self) -> (&[u8], u64) {
        codec::decode_start(&self.0).expect("a commit begins with these")
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    fn decoded(&self) -> Commit<'_> {
        take_commit(&self.0).expect("it has been decoded before").0
    }
}

/// Answers a question about one entity from commits that the caller fetches one at a time.
pub struct Lookup {
    asked: HistoryAsk,
    stage: Stage,
    found: Gathered,
}

enum Stage {
    Searching(Search),
    Walking(Position),
    /// With the last version whose commit is not kept, or else 0.
    Ended(u64),
}

impl Lookup {
    /// Every commit after `version`, which is on this page, is too late.
    pub fn new(asked: HistoryAsk, version: u64, page: PageId) -> Self {
        let stage = Stage::Searching(Search::new(version, [page].into_iter().collect()));
        Self { found: Gathered::with_room(asked.limit.max(1)), asked, stage }
    }

    /// The version and page of the commit to [`hear`](Self::hear) of next, unless the answer is whole.
    pub fn wanted(&mut self) -> Option<(u64, PageId)> {
        let position = match &self.stage {
            Stage::Searching(search) => {
                search.next().map_err(|version| self.stage = Stage::Ended(version)).ok()?
            }
            Stage::Walking(position) if !self.found.is_full() => *position,
            Stage::Walking(_) | Stage::Ended(_) => return None,
        };
        Some((position.version, position.page))
    }

    /// `None` if that commit is not kept.
    pub fn hear(&mut self, commit: Option<&StoredCommit>) {
        match (&mut self.stage, commit.map(StoredCommit::decoded)) {
            (Stage::Searching(search), commit) => {
                let too_late = commit.filter(|it| !is_wanted(&self.asked, it)).map(|it| it.links);
                if let Some(start) = search.hear(too_late) {
                    self.stage = Stage::Walking(start);
                }
            }
            (Stage::Walking(_), Some(commit)) => {
                self.found.add(&commit);
                let next = follow(commit.version - 1, &commit.links, 0);
                self.stage = next.map_or(Stage::Ended(commit.version - 1), Stage::Walking);
            }
            (Stage::Walking(position), None) => self.stage = Stage::Ended(position.version),
            (Stage::Ended(_), _) => {}
        }
    }

    /// An answer may be cut short once it has a commit.
    pub fn has_commits(&self) -> bool {
        !self.found.commits.is_empty()
    }

    pub fn into_part(self) -> HistoryPart {
        let missing_through = if let Stage::Ended(it) = self.stage { Some(it) } else { None };
        HistoryPart { asked: self.asked, commits: self.found.commits, missing_through }
    }
}
