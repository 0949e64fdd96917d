//! Checks on the shards' answers from which a page of commits is gathered.

use serde::Serialize;
use twinrun_proto::Sealed;
use twinrun_proto::commits::PastCommit;

use crate::Error;

/// A page holds no more events or items than this, and one more answer's.
pub(super) const PAGE_BYTES: usize = 1 << 20;

pub(super) fn lost_commits() -> Error {
    Error::NotFound("commits before the cursor were lost in a recovery".into())
}

pub(super) fn has_room(commits: &[PastCommit], limit: u32) -> bool {
    commits.len() < limit as usize
        && commits.iter().map(|it| it.events.len()).sum::<usize>() < PAGE_BYTES
}

/// A shard's answer, if it is intact and is to the question that was put.
pub(super) fn opened<T: Serialize>(
    answer: Sealed<T>,
    fits: impl FnOnce(&T) -> bool,
) -> Result<T, Error> {
    answer.open().filter(fits).ok_or_else(damaged)
}

pub(super) fn damaged() -> Error {
    Error::Unavailable("an answer was damaged on its way".into())
}
