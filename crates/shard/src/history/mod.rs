//! The history of commits: one append-only sequence of pages for each shard.
//!
//! A page holds consecutive commits, of any entities, and once full is a row that never changes. So a
//! commit costs a copy into a buffer and a twentieth of a row, and the pages in order are the shard's
//! change feed. Each commit names its entity, and with it its slot.
//!
//! An entity's commits are chained from its state row, newest first, as a skip list whose levels
//! follow from the versions: see [`Links`]. The only index is by time, and
//! has one row for many pages.
//!
//! Consecutive pages form [spans](twinrun_proto::commits::Span), which expire or move to the archive.

mod answers;
pub mod cold;
pub(crate) mod erased;
pub(crate) mod feed;
pub(crate) mod gathered;
mod page;
mod parts;
mod protocol_4;
mod protocol_5;
mod reader;
pub mod rejoining;
mod retention;
mod spans;
pub(crate) mod terms;
#[cfg(test)]
mod tests;
mod time_index;
pub(crate) mod undone;
mod writer;

pub(crate) use self::answers::past_commits;
pub use self::feed::{
    FeedEnd, end as feed_end, proven_end as proven_feed_end, slots as feed_slots,
};
pub use self::gathered::ANSWER_BYTES;
pub use self::page::Commit;
pub(crate) use self::parts::{last_commit_at, last_commit_before, parts_of_calls};
pub(crate) use self::protocol_4::commits_of_protocol_4;
pub use self::retention::due;
pub(crate) use self::retention::{relocate, tend};
pub(crate) use self::writer::Writer;
pub use crate::rows::{Links, OpenPage, PageId};
