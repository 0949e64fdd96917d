//! Where a reader of the change feed stands, and the text of that.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::commits::{FeedFilter, FeedPosition, PartOfSlots, Partition};
use twinrun_proto::names::check_identifier;
use twinrun_proto::{Entity, Seal, ShardId, TimelineId, Timestamp, codec};

use super::feed_exported::Exported;
use crate::Error;
use crate::admin::paging::{parse_cursor, show_cursor};
use crate::admin::parse_rfc3339;

/// Where the change feed goes on, and which commits it gives. The default is all, from the oldest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Stored", from = "Stored")]
pub struct FeedCursor {
    pub(super) history: Option<TimelineId>,
    /// Of each shard that is being read. A new shard is read only once its parent has been read past
    /// the split, which keeps each entity's commits in order.
    pub(super) positions: BTreeMap<ShardId, FeedPosition>,
    /// The sum of the positions' marks. It stops fitting once a shard loses a commit that was read.
    pub(super) marks: Option<Seal>,
    pub(super) filter: FeedFilter,
    /// Which shard comes first, so that small pages starve none.
    pub(super) turn: u16,
    pub(super) exported: Exported,
}

impl FeedCursor {
    /// Leaves out every commit that was acknowledged before it is first used.
    pub fn now() -> Self {
        Self::since(FeedFilter::NOW)
    }

    /// Leaves out the commits before this time.
    pub fn since(time: Timestamp) -> Self {
        Self { filter: FeedFilter::since(time), ..Self::default() }
    }

    /// What a request's parameters select. `since` is `now` or an RFC 3339 time, and like any start
    /// it counts only for the first page.
    pub fn chosen(
        cursor: Option<Self>,
        since: Option<&str>,
        entity_type: Option<&str>,
    ) -> Result<Self, Error> {
        let start = match since {
            Some("now") => Self::now(),
            Some(time) => Self::since(parse_rfc3339(time)?),
            None => Self::default(),
        };
        entity_type.into_iter().try_fold(cursor.unwrap_or(start), Self::of_type)
    }

    /// Leaves out the entities of other types, as does every cursor that follows from it.
    pub fn of_type(mut self, entity_type: &str) -> Result<Self, Error> {
        check_identifier("entity type", entity_type)?;
        self.exported.keep_type(entity_type);
        match self.filter.entity_type.get_or_insert(entity_type.into()) {
            kept if *kept == entity_type => Ok(self),
            kept => Err(Error::bad_request(format_args!("the cursor follows the type {kept}"))),
        }
    }

    /// Leaves out the entities of the other parts, as does every cursor that follows from it. So a cursor
    /// of the whole feed can start a reader of each part.
    pub fn of_part(mut self, part: Partition) -> Result<Self, Error> {
        // Its first page learns how many roots the cluster has.
        match self.filter.part.get_or_insert(PartOfSlots { part, roots: 1 }).part {
            kept if kept == part => Ok(self),
            kept => Err(Error::bad_request(format_args!("the cursor follows the part {kept}"))),
        }
    }

    /// After all the commits in a backup, given the end of each of its shards and that end's mark.
    /// `ahead` has the version of each entity whose last commits in the backup lie beyond those ends.
    pub fn after_cut<'a>(
        history: TimelineId,
        ends: impl Iterator<Item = (ShardId, (FeedPosition, Seal))>,
        ahead: impl Iterator<Item = (&'a Entity, u64)>,
    ) -> Self {
        let (mut positions, mut marks) = (BTreeMap::new(), Seal::default());
        // A shard without commits may be a split's child, which must not be read before its parent.
        for (shard, (end, mark)) in ends.filter(|(_, (end, _))| *end != FeedPosition::START) {
            positions.insert(shard, end);
            marks = marks + mark;
        }
        let exported = Exported::new(ahead);
        Self { history: Some(history), positions, marks: Some(marks), exported, ..Self::default() }
    }
}

/// Consumers keep their cursors through an upgrade, so this format is versioned.
#[derive(Serialize, Deserialize)]
enum Stored {
    /// This and the next are the two cases of the `Option` that a cursor of release 0.2 begins with.
    Unused(BTreeMap<ShardId, Bytes>, u16),
    Unmarked(TimelineId, BTreeMap<ShardId, Bytes>, u16),
    Marked(Marked),
    AfterExport(Marked, Exported),
}

#[derive(Serialize, Deserialize)]
struct Marked {
    history: Option<TimelineId>,
    /// By shard, so that each takes a few bytes: 1 plus its page, or else 0, and its `read`.
    positions: Vec<(u64, usize)>,
    marks: Option<Seal>,
    filter: FeedFilter,
    turn: u16,
}

impl From<FeedCursor> for Stored {
    fn from(cursor: FeedCursor) -> Self {
        let FeedCursor { history, positions: by_shard, marks, filter, turn, exported } = cursor;
        let mut positions = Vec::new();
        for (shard, FeedPosition { page, read }) in by_shard {
            positions.resize(shard.0.into(), (0, 0));
            positions.push((page.saturating_add(1), read));
        }
        let marked = Marked { history, positions, marks, filter, turn };
        if exported.is_empty() { Self::Marked(marked) } else { Self::AfterExport(marked, exported) }
    }
}

impl From<Stored> for FeedCursor {
    fn from(stored: Stored) -> Self {
        match stored {
            Stored::Unused(..) => Self::default(),
            Stored::Unmarked(history, positions, turn) => {
                // It had no bytes for the start of a shard.
                let decode =
                    |(shard, at): (_, Bytes)| (shard, codec::decode(&at).unwrap_or_default());
                let positions = positions.into_iter().map(decode).collect();
                Self { history: Some(history), positions, turn, ..Self::default() }
            }
            Stored::AfterExport(marked, exported) => {
                Self { exported, ..Stored::Marked(marked).into() }
            }
            Stored::Marked(Marked { history, positions, marks, filter, turn }) => {
                let decode = |(shard, (page, read)): (u16, (u64, usize))| {
                    Some((ShardId(shard), FeedPosition { page: page.checked_sub(1)?, read }))
                };
                let positions = (0..=u16::MAX).zip(positions).filter_map(decode).collect();
                Self { history, positions, marks, filter, turn, exported: Exported::default() }
            }
        }
    }
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&show_cursor(self))
    }
}

impl FromStr for FeedCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        parse_cursor::<Stored>(text).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_of_2520_shards_with_4_gb_of_commits_each_fits_in_a_url() {
        let end = (FeedPosition { page: 2_000_000, read: 19 }, Seal(1));
        let ends = (0..2521).filter(|shard| *shard != 7).map(|shard| (ShardId(shard), end));
        let cursor = FeedCursor::after_cut(TimelineId(1), ends, std::iter::empty());
        let text = cursor.to_string();
        assert!(text.len() < 14_000, "{} bytes", text.len());
        assert_eq!(text.parse::<FeedCursor>().unwrap().positions, cursor.positions);
    }

    #[test]
    fn a_cursor_of_release_0_4_keeps_its_text() {
        const MARKED: u8 = 2;
        let filter = (Some("card"), Timestamp(8));
        let (history, positions) = (Some(TimelineId(9)), vec![(301u64, 5usize)]);
        let text = show_cursor(&(MARKED, history, positions, Some(Seal(7)), filter, 4u16));
        let cursor: FeedCursor = text.parse().unwrap();
        assert_eq!(cursor.positions, [(ShardId(0), FeedPosition { page: 300, read: 5 })].into());
        assert_eq!(cursor.to_string(), text);
    }

    #[test]
    fn a_cursor_keeps_its_part_and_refuses_another() {
        let part = |text: &str| text.parse().unwrap();
        let cursor = FeedCursor::now().of_type("card").unwrap().of_part(part("3/16")).unwrap();
        let cursor: FeedCursor = cursor.to_string().parse().unwrap();
        assert_eq!(cursor.clone().of_part(part("3/16")), Ok(cursor.clone()));
        for other in ["4/16", "3/8"] {
            let refusal = Error::bad_request("the cursor follows the part 3/16");
            assert_eq!(cursor.clone().of_part(part(other)), Err(refusal));
        }
    }

    #[test]
    fn a_cursor_of_release_0_2_keeps_its_place() {
        let positions =
            [(ShardId(0), Bytes::new()), (ShardId(3), codec::encode(&(300u64, 5usize)))];
        let text = show_cursor(&(Some(TimelineId(9)), BTreeMap::from(positions), 4u16));
        let cursor: FeedCursor = text.parse().unwrap();
        assert_eq!((cursor.history, cursor.marks), (Some(TimelineId(9)), None));
        let expected = [(0, FeedPosition::START), (3, FeedPosition { page: 300, read: 5 })];
        assert_eq!(cursor.positions, expected.map(|(shard, at)| (ShardId(shard), at)).into());
    }
}
