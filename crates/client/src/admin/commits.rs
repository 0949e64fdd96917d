//! Pages of past commits, as an entity's history and the change feed both give them.

use serde::Serialize;
use serde_json::value::RawValue;
use twinrun_proto::commits::{Cause, PastCommit};
use twinrun_proto::{HistoryId, Name, Sealed};

use super::{Admin, rfc3339};
use crate::Error;

/// A page holds no more events than this, and one more answer's.
const PAGE_BYTES: usize = 1 << 20;

#[derive(Debug, Serialize)]
pub struct CommitReport {
    pub entity: Name,
    pub version: u64,
    /// RFC 3339.
    pub at: String,
    pub handler: Name,
    /// The entity on which a client began the invocation that led to it.
    pub origin: Option<Name>,
    /// Of that invocation.
    pub idempotency_key: Option<Name>,
    /// A JSON array, kept as text so that no number is rounded.
    pub events: Box<RawValue>,
}

#[derive(Debug)]
pub struct CommitPage<C> {
    pub commits: Vec<CommitReport>,
    pub next: C,
    /// Whether `next` may have commits already. Only a filtered feed has empty pages with more.
    pub more: bool,
    /// If the page reaches the start of a history that is cut: the last version that it lacks.
    pub missing_through: Option<u64>,
}

impl<C> CommitPage<C> {
    pub(super) fn new(commits: Vec<PastCommit>, next: C, more: bool) -> Result<Self, Error> {
        let commits = commits.into_iter().map(report).collect::<Result<_, _>>()?;
        Ok(Self { commits, next, more, missing_through: None })
    }
}

impl Admin {
    /// Fails with [`Error::NotFound`] if a cursor's timeline is not the cluster's.
    pub(super) async fn check_timeline(
        &self,
        of_cursor: HistoryId,
        serves: impl Future<Output = Result<impl Sized, Error>>,
    ) -> Result<(), Error> {
        if of_cursor == self.client.view().history {
            return Ok(());
        }
        // This client may have only a stray keeper of another timeline to ask. Such a keeper cannot
        // answer `serves`, which must be a question that goes through a shard's log.
        serves.await?;
        Err(Error::NotFound("the cursor is from before a restore, or of another cluster".into()))
    }
}

fn report(
    PastCommit { entity, version, at, handler, cause, events }: PastCommit,
) -> Result<CommitReport, Error> {
    let events = serde_json::from_slice(if events.is_empty() { b"[]" } else { &events });
    let events = events.map_err(|error| Error::Shape(error.to_string()))?;
    let cause = cause.as_deref().map(|text| Cause::parse(text, &entity));
    let origin = cause.and_then(|it| it.origin).map(Name::from);
    let idempotency_key = cause.map(|it| it.idempotency_key.into());
    Ok(CommitReport { entity, version, at: rfc3339(at), handler, origin, idempotency_key, events })
}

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
    let answer = answer.open().filter(fits);
    answer.ok_or_else(|| Error::Unavailable("an answer was damaged on its way".into()))
}
