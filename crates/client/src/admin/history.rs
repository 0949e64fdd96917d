//! An entity's history.

use std::fmt;
use std::iter::successors;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::commits::{HistoryAsk, HistoryPart, PastAsk, PastCommit};
use twinrun_proto::{Entity, Sealed, ShardId, TimelineId, Timestamp, codec, deletion};

use super::Admin;
use super::commits::{CommitPage, Sources};
use super::paging::{PAGE_TIME, check_limit, parse_cursor, show_cursor};
use super::parts::{damaged, has_room, lost_commits, opened};
use crate::Error;
use crate::error::unexpected;

/// For an entity that is between two shards.
const PAUSE: Duration = Duration::from_millis(50);
const MOVE_TRIES: u32 = 200;
/// How many commits are asked for at once, oldest first. A shard gives as many unless they are large.
const WINDOW: u32 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    NewestFirst,
    OldestFirst,
}

/// Which of an entity's commits are wanted. The default is all, newest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    /// Includes this very time, so that each commit is in one of two periods that adjoin.
    pub after: Option<Timestamp>,
    pub before: Option<Timestamp>,
    pub order: Option<Order>,
}

/// Where an entity's history goes on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryCursor {
    entity: Entity,
    history: Option<TimelineId>,
    selection: Selection,
    /// Of the next commit.
    version: u64,
    #[serde(default)]
    newest: Option<Anchor>,
}

/// The newest commit that a reader has been given. A recovery that loses commits gives their versions
/// to new ones, but with other times. While this one stands, so do all before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Anchor {
    version: u64,
    at: Timestamp,
}

impl Anchor {
    fn of(commit: &PastCommit) -> Self {
        Self { version: commit.version, at: commit.at }
    }
}

type Page = CommitPage<Option<HistoryCursor>>;

/// Where a reading gets its answers.
#[derive(Clone, Copy)]
enum Source<'a> {
    Shard {
        admin: &'a Admin,
        began: Instant,
    },
    /// All that an earlier reading was given, in order.
    Record(&'a [Sealed<HistoryPart>]),
}

/// One page, while it is gathered.
struct Reading<'a> {
    source: Source<'a>,
    entity: &'a Entity,
    selection: Selection,
    from: Option<u64>,
    limit: u32,
    commits: Vec<PastCommit>,
    parts: Vec<Sealed<HistoryPart>>,
    missing_through: Option<u64>,
    newest: Option<Anchor>,
}

impl Admin {
    /// A page of the entity's commits. A cursor goes on with the selection that it began with.
    pub async fn history(
        &self,
        entity: &Entity,
        (cursor, selection): (Option<HistoryCursor>, impl Into<Selection>),
        limit: u32,
    ) -> Result<CommitPage<Option<HistoryCursor>>, Error> {
        let (history, of_cursor) =
            (self.client.view().history, cursor.as_ref().and_then(|it| it.history));
        let source = Source::Shard { admin: self, began: Instant::now() };
        let reading = Reading::new(source, entity, (cursor, selection.into()), limit)?;
        if let Some(of_cursor) = of_cursor {
            let newest =
                HistoryAsk { entity: entity.clone(), through: u64::MAX, before: None, limit: 1 };
            self.check_timeline(of_cursor, self.ask_history(&newest)).await?;
        }
        let page = reading.into_page(history).await?;
        if page.commits.is_empty() && page.next.is_none() {
            self.check_type(entity).await?;
        }
        Ok(page)
    }

    async fn ask_history(&self, ask: &HistoryAsk) -> Result<Sealed<HistoryPart>, Error> {
        let ask_owner = || {
            let shard = self.client.view().shard_of(&ask.entity);
            self.ask_past(shard, ShardAsk::Past(PastAsk::History(ask.clone())))
        };
        match self.following_moves(ask_owner).await? {
            AdminAnswer::History(sealed) => Ok(sealed),
            other => Err(unexpected(&other)),
        }
    }

    /// Asks again, with a new view, while a shard says that an entity is moving.
    pub(super) async fn following_moves<T, F: Future<Output = Result<T, Error>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> Result<T, Error> {
        let mut tries = 0;
        loop {
            match ask().await {
                Err(Error::Conflict(why)) if tries == MOVE_TRIES => {
                    return Err(Error::Unavailable(why));
                }
                Err(Error::Conflict(_)) => tries += 1,
                answer => return answer,
            }
            tokio::time::sleep(PAUSE).await;
            self.view().await?;
        }
    }
}

impl Page {
    /// Whether reading the shard's sealed answers again, for this request, selects the same commits and
    /// goes on at the same place. [`is_intact`](Self::is_intact) checks what those commits hold.
    pub fn is_answer_to(
        &self,
        history: TimelineId,
        entity: &Entity,
        start: (Option<HistoryCursor>, Selection),
        limit: u32,
    ) -> bool {
        let Sources::History(parts) = &self.sources else { return false };
        let Ok(reading) = Reading::new(Source::Record(parts), entity, start, limit) else {
            return false;
        };
        let Some(Ok(again)) = reading.into_page(history).now_or_never() else { return false };
        let outline = |page: &Self| {
            let versions: Vec<_> = page.commits.iter().map(|it| it.version).collect();
            (versions, page.next.clone(), page.more, page.missing_through)
        };
        outline(self) == outline(&again)
    }
}

impl<'a> Reading<'a> {
    fn new(
        source: Source<'a>,
        entity: &'a Entity,
        (cursor, mut selection): (Option<HistoryCursor>, Selection),
        limit: u32,
    ) -> Result<Self, Error> {
        check_limit(limit)?;
        if let Some(cursor) = &cursor {
            cursor.check(entity, selection)?;
            selection = cursor.selection;
        }
        selection.order.get_or_insert(Order::NewestFirst);
        let (from, newest) = cursor.map_or((None, None), |it| (Some(it.version), it.newest));
        let (commits, parts, missing_through) = Default::default();
        Ok(Self { source, entity, selection, from, limit, commits, parts, missing_through, newest })
    }

    async fn into_page(mut self, history: TimelineId) -> Result<Page, Error> {
        let next = match self.selection.order {
            Some(Order::OldestFirst) => self.forwards(self.from).await?,
            _ => self.backwards(self.from.unwrap_or(u64::MAX)).await?,
        };
        let Self { entity, selection, from, commits, parts, missing_through, newest, .. } = self;
        let (entity, history) = (entity.clone(), Some(history));
        let cursor =
            next.map(|version| HistoryCursor { entity, history, selection, version, newest });
        let page = CommitPage::new(commits, Sources::History(parts), cursor, next.is_some())?;
        // A history begins anew with a deletion, and is whole from there, unless the reader has skipped to it.
        let next_wanted = from.filter(|_| matches!(selection.order, Some(Order::OldestFirst)));
        let oldest_wanted = page.commits.iter().map(|it| it.version).chain(next_wanted).min();
        let is_cut = |version: &u64| {
            let has_skipped = oldest_wanted.is_some_and(|it| it <= *version);
            *version > 0 && (has_skipped || !page.commits.iter().any(|it| it.deleted))
        };
        Ok(CommitPage { missing_through: missing_through.filter(is_cut), ..page })
    }

    /// Gives the version with which the next page starts.
    async fn backwards(&mut self, mut version: u64) -> Result<Option<u64>, Error> {
        let after = self.selection.after.unwrap_or_default();
        while has_room(&self.commits, self.limit) {
            let part = match self.ask(version, self.selection.before, self.room()).await {
                // An archive that is down must not hide the commits that are still on the disks.
                Err(Error::Unavailable(_)) if !self.commits.is_empty() => break,
                part => part?,
            };
            for commit in part.commits {
                if commit.at < after {
                    return Ok(None);
                }
                version = commit.version - 1;
                self.give(commit);
            }
            if part.missing_through.is_some() {
                self.missing_through = part.missing_through;
                return Ok(None);
            }
        }
        Ok(Some(version))
    }

    /// Commits are chained backwards, so this asks for one window of versions after another.
    async fn forwards(&mut self, from: Option<u64>) -> Result<Option<u64>, Error> {
        let mut version = match from {
            Some(version) => version,
            None => self.first_version().await?,
        };
        let (after, mut window) = (self.selection.after.unwrap_or_default(), WINDOW);
        while self.goes_on() {
            window = window.min(self.room());
            let through = version.saturating_add(u64::from(window) - 1);
            let part = self.ask(through, self.selection.before, window).await?;
            // These have expired since the first version was chosen.
            if let Some(expired) = part.missing_through.filter(|it| *it >= version) {
                (version, self.missing_through) = (expired + 1, Some(expired));
                continue;
            }
            let reaches_back = part.commits.last().is_none_or(|oldest| oldest.version <= version);
            if !reaches_back && part.missing_through.is_none() {
                window = (window / 2).max(1);
                continue;
            }
            let is_last = part.commits.first().is_none_or(|newest| newest.version < through);
            for commit in part.commits.into_iter().rev().filter(|it| it.version >= version) {
                if commit.at >= after {
                    self.give(commit);
                } else if from.is_none() {
                    // It was made after the first version was chosen, so the history had nothing
                    // in the period when the request arrived.
                    return Ok(None);
                }
            }
            if is_last {
                return Ok(None);
            }
            (version, window) = (through + 1, (2 * window).min(WINDOW));
        }
        Ok(Some(version))
    }

    async fn first_version(&mut self) -> Result<u64, Error> {
        let part = self.ask(u64::MAX, Some(self.selection.after.unwrap_or_default()), 1).await?;
        if let Some(too_early) = part.commits.first() {
            return Ok(too_early.version + 1);
        }
        self.missing_through = part.missing_through;
        Ok(part.missing_through.unwrap_or(0) + 1)
    }

    /// Large commits take many questions, and the caller's time may be short.
    fn goes_on(&self) -> bool {
        let is_late = match self.source {
            Source::Shard { began, .. } => began.elapsed() > PAGE_TIME,
            Source::Record(parts) => self.parts.len() == parts.len(),
        };
        has_room(&self.commits, self.limit) && (self.commits.is_empty() || !is_late)
    }

    fn room(&self) -> u32 {
        self.limit - self.commits.len() as u32
    }

    fn give(&mut self, commit: PastCommit) {
        self.newest = self.newest.max(Some(Anchor::of(&commit)));
        self.commits.push(commit);
    }

    /// The anchor is checked second, so that it also shows a loss between the two questions.
    async fn ask(
        &mut self,
        through: u64,
        before: Option<Timestamp>,
        limit: u32,
    ) -> Result<HistoryPart, Error> {
        let part = self.ask_source(through, before, limit).await?;
        if let Some(newest) = self.newest {
            let found = self.ask_source(newest.version, None, 1).await?;
            if found.missing_through >= Some(newest.version) {
                self.check_deleted_after(found.missing_through.unwrap_or_default()).await?;
            } else if found.commits.first().map(Anchor::of) != Some(newest) {
                return Err(lost_commits());
            }
        }
        Ok(part)
    }

    /// A deletion cuts a history, and a reader may go on beyond the cut. But the anchor can no longer
    /// show a loss, so no shard that has held the entity may ever have been recovered.
    async fn check_deleted_after(&mut self, version: u64) -> Result<(), Error> {
        let next = self.ask_source(version.saturating_add(1), None, 1).await?;
        if next.commits.first().is_none_or(|it| it.handler != deletion::HANDLER) {
            return Err(Error::NotFound("the commits at the cursor have expired".into()));
        }
        let Source::Shard { admin, .. } = self.source else { return Ok(()) };
        let view = admin.client.view();
        let parent = |child: &ShardId| Some(view.slots.origin_of(*child)?.0);
        for shard in Vec::from_iter(successors(Some(view.shard_of(self.entity)), parent)) {
            if admin.client.was_recovered(shard).await? {
                let why =
                    "the entity is deleted, and a recovery may have lost commits before the cursor";
                return Err(Error::NotFound(why.into()));
            }
        }
        Ok(())
    }

    async fn ask_source(
        &mut self,
        through: u64,
        before: Option<Timestamp>,
        limit: u32,
    ) -> Result<HistoryPart, Error> {
        let ask = HistoryAsk { entity: self.entity.clone(), through, before, limit };
        let sealed = match self.source {
            Source::Shard { admin, .. } => admin.ask_history(&ask).await?,
            Source::Record(parts) => parts.get(self.parts.len()).cloned().ok_or_else(damaged)?,
        };
        self.parts.push(sealed.clone());
        opened(sealed, |it| it.asked == ask)
    }
}

impl HistoryCursor {
    /// A request may repeat what its cursor selects, or leave it out.
    fn check(&self, entity: &Entity, asked: Selection) -> Result<(), Error> {
        let Selection { after, before, order } = self.selection;
        if self.entity != *entity {
            Err(Error::bad_request("the cursor is of another entity's history"))
        } else if (asked.after.or(after), asked.before.or(before), asked.order.or(order))
            != (after, before, order)
        {
            Err(Error::bad_request("the cursor is of another period or order"))
        } else {
            Ok(())
        }
    }
}

/// The commits before this time, if there is one.
impl From<Option<Timestamp>> for Selection {
    fn from(before: Option<Timestamp>) -> Self {
        Self { before, ..Self::default() }
    }
}

impl FromStr for Order {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        match word {
            "newest" => Ok(Self::NewestFirst),
            "oldest" => Ok(Self::OldestFirst),
            _ => Err("the order is newest or oldest"),
        }
    }
}

impl fmt::Display for HistoryCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&show_cursor(self))
    }
}

impl FromStr for HistoryCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        // Release 0.3 gave no anchor.
        let unanchored = |_| {
            let (entity, history, selection, version) = parse_cursor(text)?;
            Ok(Self { entity, history, selection, version, newest: None })
        };
        parse_cursor(text).or_else(unanchored).or_else(|unknown: Error| {
            // Release 0.2 gave the next commit's version, and the shard and number of its page.
            let (entity, position): (Entity, Bytes) = parse_cursor(text)?;
            let (version, ..): (u64, ShardId, u64) =
                codec::decode(&position).map_err(|_| unknown)?;
            let selection = Selection { order: Some(Order::NewestFirst), ..Selection::default() };
            Ok(Self { entity, history: None, selection, version, newest: None })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMELINE: TimelineId = TimelineId(9);

    /// Versions 4 to 2 of an entity, newest first.
    fn page(entity: &Entity) -> Page {
        let parts = [crate::admin::commits::tests::part()];
        let reading = Reading::new(Source::Record(&parts), entity, Default::default(), 3).unwrap();
        reading.into_page(TIMELINE).now_or_never().unwrap().unwrap()
    }

    #[test]
    fn damage_to_the_selection_or_the_cursor_of_a_page_shows() {
        let (ann, aon) = ("account/ann".parse().unwrap(), "account/aon".parse().unwrap());
        let is_answer = |page: &Page, entity, selection| {
            page.is_answer_to(TIMELINE, entity, (None, selection), 3)
        };
        let all = Selection::default();
        assert!(is_answer(&page(&ann), &ann, all));
        let damages: [fn(&mut Page); 7] = [
            |it| it.next.as_mut().unwrap().version = 0,
            |it| it.next.as_mut().unwrap().selection.after = Some(Timestamp(2)),
            |it| it.next = None,
            |it| it.more = false,
            |it| it.missing_through = Some(1),
            |it| _ = it.commits.remove(0),
            |it| _ = it.commits.pop(),
        ];
        for (nth, damage) in damages.into_iter().enumerate() {
            let mut page = page(&ann);
            damage(&mut page);
            assert!(!is_answer(&page, &ann, all), "damage {nth}");
        }
        // The request was damaged before the page was read.
        for (entity, selection) in [
            (&aon, all),
            (&ann, Selection { after: Some(Timestamp(3)), ..all }),
            (&ann, Selection { before: Some(Timestamp(4)), ..all }),
            (&ann, Selection { order: Some(Order::OldestFirst), ..all }),
        ] {
            assert!(!is_answer(&page(&ann), entity, selection), "{entity} {selection:?}");
        }
    }

    #[test]
    fn a_first_page_that_races_a_deletion_says_what_it_has_skipped() {
        let ann: Entity = "account/ann".parse().unwrap();
        let deposit = crate::admin::commits::tests::part().open().unwrap().commits.remove(0);
        let commit = |version| PastCommit { version, ..deposit.clone() };
        let deleted = || vec![PastCommit { handler: deletion::HANDLER.into(), ..commit(151) }];
        let part = |(through, before, limit), commits, missing_through| {
            let asked = HistoryAsk { entity: ann.clone(), through, before, limit };
            Sealed::new(HistoryPart { asked, commits, missing_through })
        };
        let mut parts = vec![
            part((u64::MAX, Some(Timestamp(0)), 1), Vec::new(), Some(0)),
            part((100, None, 100), (1..=100).rev().map(commit).collect(), Some(0)),
        ];
        for through in [200, 250] {
            parts.push(part((through, None, 100), deleted(), Some(150)));
            parts.push(part((100, None, 1), Vec::new(), Some(150)));
            parts.push(part((151, None, 1), deleted(), Some(150)));
        }
        let start = (None, Selection { order: Some(Order::OldestFirst), ..Selection::default() });
        let reading = Reading::new(Source::Record(&parts), &ann, start, 500).unwrap();
        let page = reading.into_page(TIMELINE).now_or_never().unwrap().unwrap();
        assert_eq!((page.commits.len(), page.missing_through), (101, Some(150)));
    }

    #[test]
    fn a_cursor_without_an_anchor_keeps_its_place() {
        let entity: Entity = "account/ann".parse().unwrap();
        let text = show_cursor(&(entity, Some(TimelineId(9)), Selection::default(), 7u64));
        let cursor: HistoryCursor = text.parse().unwrap();
        assert_eq!((cursor.history, cursor.version, cursor.newest), (Some(TimelineId(9)), 7, None));
    }
}
