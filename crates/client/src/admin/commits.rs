//! Pages of past commits, as an entity's history and the change feed both give them.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::value::RawValue;
use twinrun_proto::commits::{Cause, HistoryPart, PastCommit};
use twinrun_proto::{Name, Sealed, TimelineId, deletion};

use super::feed_progress::FeedPage;
use super::{Admin, rfc3339};
use crate::Error;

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
    /// The token that the client showed: its name, a colon, and the first digits of its SHA-256.
    pub token: Option<Name>,
    /// A JSON array, kept as text so that no number is rounded.
    pub events: Box<RawValue>,
    /// It deleted its entity.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub deleted: bool,
    /// Its entity is deleted, and it has lost its events, its origin and its key.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub erased: bool,
}

#[derive(Debug)]
pub struct CommitPage<C> {
    pub commits: Vec<CommitReport>,
    pub next: C,
    /// Whether `next` may have commits already. Only a filtered feed has empty pages with more.
    pub more: bool,
    /// If the page reaches the start of a history that is cut: the last version that it lacks.
    pub missing_through: Option<u64>,
    pub(super) sources: Sources,
}

/// The shards' answers that a page was made of, under the seals that their replicas agreed on.
#[derive(Debug)]
pub(super) enum Sources {
    /// The page has a run of their commits.
    History(Vec<Sealed<HistoryPart>>),
    /// The second copy of the page's progress holds them. The page has all their commits that its reader lacks.
    Feed(Box<FeedPage>),
}

impl<C> CommitPage<C> {
    pub(super) fn new(
        commits: Vec<PastCommit>,
        sources: Sources,
        next: C,
        more: bool,
    ) -> Result<Self, Error> {
        let commits = commits.into_iter().map(report).collect::<Result<_, _>>()?;
        Ok(Self { commits, next, more, missing_through: None, sources })
    }

    /// Whether its commits are still those that the shards gave. For a caller that has just written
    /// them out, and passes them on.
    pub fn is_intact(&self) -> bool {
        let given: Option<Vec<_>> = match &self.sources {
            Sources::History(parts) => {
                parts.iter().map(|it| Some(it.clone().open()?.commits)).collect()
            }
            Sources::Feed(twin) => {
                twin.parts.iter().map(|it| Some(it.clone().open()?.commits)).collect()
            }
        };
        let Some(given) = given else { return false };
        let mut given: BTreeMap<_, _> =
            given.into_iter().flatten().map(|it| ((it.entity.clone(), it.version), it)).collect();
        let text = |report: &CommitReport| serde_json::to_vec(report).ok();
        let are_given = self.commits.iter().all(|shown| {
            let source = given.remove(&(shown.entity.clone(), shown.version));
            source.and_then(|it| report(it).ok()).is_some_and(|it| text(&it) == text(shown))
        });
        are_given
            && match &self.sources {
                Sources::History(_) => {
                    self.commits.is_sorted_by(|a, b| a.version.abs_diff(b.version) == 1)
                }
                Sources::Feed(twin) => given.values().all(|it| twin.leaves_out(it)),
            }
    }
}

impl Admin {
    /// Fails with [`Error::NotFound`] if a cursor's timeline is not the cluster's.
    pub(super) async fn check_timeline(
        &self,
        of_cursor: TimelineId,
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
    let (deleted, erased) = (handler == deletion::HANDLER, events.starts_with(deletion::ERASED));
    let events = serde_json::from_slice(if events.is_empty() || erased { b"[]" } else { &events });
    let events = events.map_err(Error::shape)?;
    let cause = cause.as_deref().map(|text| Cause::parse(text, &entity));
    let origin = cause.and_then(|it| it.origin).map(Name::from);
    let idempotency_key = cause.map(|it| it.idempotency_key.into());
    let token = cause.and_then(|it| it.token).map(Name::from);
    Ok(CommitReport {
        entity,
        version,
        at: rfc3339(at),
        handler,
        origin,
        idempotency_key,
        token,
        events,
        deleted,
        erased,
    })
}

#[cfg(test)]
pub(super) mod tests {
    use twinrun_proto::Timestamp;
    use twinrun_proto::commits::HistoryAsk;

    use super::*;

    /// Versions 4 to 2 of an entity.
    pub fn part() -> Sealed<HistoryPart> {
        let commit = |version| PastCommit {
            entity: "account/ann".into(),
            version,
            at: Timestamp(version),
            handler: "deposit".into(),
            cause: None,
            events: "[70]".into(),
        };
        let (entity, commits) = ("account/ann".parse().unwrap(), Vec::from([4, 3, 2].map(commit)));
        let asked = HistoryAsk { entity, through: u64::MAX, before: None, limit: 3 };
        Sealed::new(HistoryPart { asked, commits, missing_through: None })
    }

    fn page() -> CommitPage<()> {
        let commits = part().open().unwrap().commits;
        CommitPage::new(commits, Sources::History(vec![part()]), (), true).unwrap()
    }

    #[test]
    fn damage_to_the_commits_of_a_page_shows() {
        let damages: [fn(&mut Vec<CommitReport>); 5] = [
            |it| it[0].events = RawValue::from_string("[78]".into()).unwrap(),
            |it| it[0].entity = "account/aon".into(),
            |it| it[2].version = 4,
            |it| it[1].at.push('0'),
            |it| _ = it.remove(1),
        ];
        assert!(page().is_intact());
        for (nth, damage) in damages.into_iter().enumerate() {
            let mut page = page();
            damage(&mut page.commits);
            assert!(!page.is_intact(), "damage {nth}");
        }
    }
}
