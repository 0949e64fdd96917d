//! Holds each account's history, and the change feed, to the closing balances.

use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::commits::{
    FeedAsk, FeedFilter, FeedPart, FeedPosition, HistoryAsk, PartOfSlots, Partition, PastAsk,
    PastCommit,
};
use twinrun_proto::{Entity, Seal, ShardId};

use crate::audit::unfinished;
use crate::{Cluster, Failure};

/// All that one shard feeds.
struct Feed {
    commits: Vec<PastCommit>,
    /// How many commits come before the first place where a reader is refused, if it has a gap.
    gap: Option<usize>,
}

impl Feed {
    /// How many of these commits, which were read before a loss, it still has in their places. An equal
    /// one behind the gap does not count, as two leaders can each commit the same part of an atomic call.
    fn kept_of(&self, read: &[PastCommit]) -> usize {
        let before_gap = &self.commits[..self.gap.unwrap_or(self.commits.len())];
        read.iter().zip(before_gap).take_while(|(a, b)| a == b).count()
    }
}

/// A consumer of one shard's feed.
#[derive(Clone, Debug)]
pub(crate) struct Consumer {
    shard: ShardId,
    position: FeedPosition,
    mark: Seal,
    filter: FeedFilter,
    commits: Vec<PastCommit>,
}

impl Consumer {
    fn of(shard: ShardId) -> Self {
        let (mark, filter, commits) = Default::default();
        Self { shard, position: FeedPosition::START, mark, filter, commits }
    }
}

impl Cluster {
    pub(crate) fn check_past_commits(&mut self) -> Result<(), Failure> {
        // A shard's number is higher than its parent's, so this is each entity's order.
        let mut feeds = Vec::new();
        for shard in (0..self.shard_count()).map(ShardId) {
            let feed = self.read_feed(shard)?;
            self.check_resumption(shard, &feed)?;
            self.check_a_part(shard, &feed)?;
            feeds.push((shard, feed));
        }
        let view = self.newest_view();
        let parent = |shard: &ShardId| view.slots.origin_of(*shard).map(|(parent, _)| parent);
        for (account, closing) in self.record.history.closing.clone() {
            let entity = Self::account(&account);
            // A reader comes to a shard only through the feeds of those that it has split off.
            let ancestors = std::iter::successors(parent(&view.shard_of(&entity)), parent);
            let (mut fed, mut before_gap) = (Vec::new(), None);
            for (shard, Feed { commits, gap }) in &feeds {
                let is_its = |commit: &&PastCommit| commit.entity == entity.as_str();
                if let Some(gap) = gap.filter(|_| ancestors.clone().any(|it| it == *shard)) {
                    before_gap
                        .get_or_insert(fed.len() + commits[..gap].iter().filter(is_its).count());
                }
                fed.extend(commits.iter().filter(is_its));
            }
            let history = self.history_of(entity)?;
            let versions = history.iter().map(|commit| commit.version);
            if !versions.eq((1..=closing.version).rev())
                || history.iter().map(amount).sum::<i64>() != closing.balance
            {
                let detail = format!("account {account} is at {closing:?}, after {history:?}");
                return Err(Failure::new("History", detail));
            }
            let oldest_first: Vec<_> = history.iter().rev().collect();
            let is_sound = match before_gap {
                // Commits may be missing only at the very place where a reader is refused.
                Some(at) => (oldest_first.strip_suffix(&fed[at..]))
                    .is_some_and(|earlier| earlier.starts_with(&fed[..at])),
                None => fed == oldest_first,
            };
            if !is_sound {
                let versions: Vec<_> = fed.iter().map(|commit| commit.version).collect();
                let detail = format!("the feed has versions {versions:?} of {history:?}");
                return Err(Failure::new("History", detail));
            }
        }
        Ok(())
    }

    /// A reader of one part gets exactly that part's commits, from the disks and from the archive.
    fn check_a_part(&mut self, shard: ShardId, feed: &Feed) -> Result<(), Failure> {
        if feed.gap.is_some() {
            return Ok(());
        }
        let roots = self.newest_view().slots.roots();
        let part = Partition::new(1 + 2 * shard.0 % (2 * roots), 2 * roots).expect("roots are few");
        let part = PartOfSlots { part, roots };
        let mut consumer = Consumer::of(shard);
        consumer.filter.part = Some(part);
        while !self.consume(&mut consumer, 1000)?.ok_or_else(|| expired(&consumer))? {}
        let wanted = Vec::from_iter(feed.commits.iter().filter(|it| part.has(&it.entity)).cloned());
        // Timers may have added commits since the whole feed was read.
        if consumer.commits.starts_with(&wanted)
            && consumer.commits.iter().all(|it| part.has(&it.entity))
        {
            return Ok(());
        }
        Err(Failure::new("History", format!("a part of the feed has other commits: {consumer:?}")))
    }

    /// Whether the cursor of a reader who starts at the shard's oldest commit expires on the way.
    pub fn feed_has_gap(&mut self, shard: ShardId) -> Result<bool, Failure> {
        Ok(self.read_feed(shard)?.gap.is_some())
    }

    pub fn fed_commits(&mut self, shard: ShardId) -> Result<Vec<PastCommit>, Failure> {
        Ok(self.read_feed(shard)?.commits)
    }

    /// Steps over a gap and the undone commits before it, as no client can. A run loses commits once, so
    /// nothing is refused after the first gap.
    fn read_feed(&mut self, shard: ShardId) -> Result<Feed, Failure> {
        let (mut consumer, mut gap, mut is_past_gap) = (Consumer::of(shard), None, false);
        let mut refused = 0;
        loop {
            match self.consume(&mut consumer, 50)? {
                Some(true) => break,
                Some(false) => {}
                None if is_past_gap || !self.has_undone_split(shard) => {
                    return Err(expired(&consumer));
                }
                None => {
                    let FeedPosition { page, read } = consumer.position;
                    // Only the gap itself stops a reader that wants no commit.
                    let filter =
                        FeedFilter { entity_type: Some("none".into()), ..Default::default() };
                    let ask = FeedAsk { from: consumer.position, filter, limit: 1 };
                    is_past_gap = self.feed_part(shard, ask)?.is_none();
                    if !is_past_gap {
                        self.check_undone(shard, consumer.commits.len() + refused)?;
                        refused += 1;
                    }
                    let from = FeedPosition { page, read: read + 1 };
                    let ask = FeedAsk { from, filter: FeedFilter::default(), limit: 0 };
                    let part = self.feed_part(shard, ask)?.ok_or_else(|| expired(&consumer))?;
                    (consumer.position, consumer.mark) = (from, part.from_mark);
                    gap.get_or_insert(consumer.commits.len());
                }
            }
        }
        if gap.is_some() {
            self.check_start_at_now(shard)?;
        }
        Ok(Feed { commits: consumer.commits, gap })
    }

    /// The shard's commit with this number is refused, so it must be in no history. Only a consumer that
    /// read it before the loss can tell which it is, and its mark shows that the shard has no other there.
    fn check_undone(&mut self, shard: ShardId, nth: usize) -> Result<(), Failure> {
        let mut readers = self.record.consumers.iter();
        let Some(reader) = readers.find(|it| it.shard == shard && it.commits.len() > nth).cloned()
        else {
            return Ok(());
        };
        let ask = FeedAsk { from: reader.position, filter: FeedFilter::default(), limit: 0 };
        let commit = &reader.commits[nth];
        if self.feed_part(shard, ask)?.is_some_and(|it| it.from_mark == reader.mark)
            && (self.history_of(Entity::decoded(&commit.entity))?.into_iter())
                .any(|it| lasting_part(it) == *commit)
        {
            let detail = format!("a cursor expires at a commit that stands: {commit:?}");
            return Err(Failure::new("History", detail));
        }
        Ok(())
    }

    fn check_start_at_now(&mut self, shard: ShardId) -> Result<(), Failure> {
        let mut consumer = Consumer::of(shard);
        let filter = FeedFilter::since(FeedFilter::NOW);
        let ask = FeedAsk { from: consumer.position, filter, limit: 1 };
        let part = self.feed_part(shard, ask)?.ok_or_else(|| expired(&consumer))?;
        (consumer.position, consumer.mark) = (part.next, part.next_mark);
        while !self.consume(&mut consumer, 50)?.ok_or_else(|| expired(&consumer))? {}
        Ok(())
    }

    /// Reads the shard's feed, and leaves a consumer after each page for the audit to resume.
    pub fn leave_consumers(&mut self, shard: ShardId) {
        let mut consumer = Consumer::of(shard);
        while let Ok(Some(is_at_end)) = self.consume(&mut consumer, 5) {
            self.record.consumers.push(consumer.clone());
            if is_at_end {
                break;
            }
        }
    }

    /// A consumer may go on exactly if the shard still has all that it read. It then misses nothing.
    /// A gap excuses only one that had read every commit that the shard has kept.
    fn check_resumption(&mut self, shard: ShardId, feed: &Feed) -> Result<(), Failure> {
        let mut consumers = self.record.consumers.clone();
        consumers.retain(|it| it.shard == shard);
        let kept = consumers.iter().map(|it| feed.kept_of(&it.commits)).max();
        for mut consumer in consumers {
            let is_kept = feed.commits.starts_with(&consumer.commits);
            let is_at_loss = feed.gap.is_some() && Some(consumer.commits.len()) == kept;
            match self.consume(&mut consumer, 5)? {
                None if is_kept && !is_at_loss => return Err(expired(&consumer)),
                Some(_) if !feed.commits.starts_with(&consumer.commits) => {
                    let detail = format!("the feed skips commits for {consumer:?}");
                    return Err(Failure::new("History", detail));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Reads a page. Gives whether it is the last, or `None` if the consumer's cursor has expired.
    fn consume(&mut self, consumer: &mut Consumer, limit: u32) -> Result<Option<bool>, Failure> {
        let ask = FeedAsk { from: consumer.position, filter: consumer.filter.clone(), limit };
        let Some(part) = self.feed_part(consumer.shard, ask)? else { return Ok(None) };
        if part.from_mark != consumer.mark {
            return Ok(None);
        }
        (consumer.position, consumer.mark) = (part.next, part.next_mark);
        consumer.commits.extend(part.commits.into_iter().map(lasting_part));
        Ok(Some(part.is_at_end))
    }

    fn feed_part(&mut self, shard: ShardId, ask: FeedAsk) -> Result<Option<FeedPart>, Failure> {
        let part = match self.ask_past(shard, ShardAsk::Past(PastAsk::Feed(ask))) {
            Some(AdminAnswer::Feed(sealed)) => sealed.open(),
            Some(AdminAnswer::NotFound(_)) => return Ok(None),
            _ => None,
        };
        part.map(Some).ok_or_else(|| unfinished(shard, "the feed cannot be read"))
    }

    pub(crate) fn history_of(&mut self, entity: Entity) -> Result<Vec<PastCommit>, Failure> {
        let (mut commits, shard) = (Vec::<PastCommit>::new(), self.newest_view().shard_of(&entity));
        loop {
            let through = commits.last().map_or(u64::MAX, |oldest| oldest.version - 1);
            let ask = HistoryAsk { entity: entity.clone(), through, before: None, limit: 50 };
            let part = match self.ask_past(shard, ShardAsk::Past(PastAsk::History(ask))) {
                Some(AdminAnswer::History(sealed)) => sealed.open(),
                _ => None,
            };
            let part = part.ok_or_else(|| unfinished(&entity, "a history cannot be read"))?;
            commits.extend(part.commits);
            if part.missing_through.is_some() {
                return Ok(commits);
            }
        }
    }
}

/// An erasure may yet take the rest from the commits of the entities that clients delete.
fn lasting_part(commit: PastCommit) -> PastCommit {
    match ["locker/", "tariff/", "docket/", "pouch/casket"]
        .iter()
        .any(|it| commit.entity.starts_with(it))
    {
        true => PastCommit { cause: None, events: Default::default(), ..commit },
        false => commit,
    }
}

fn expired(consumer: &Consumer) -> Failure {
    Failure::new("History", format!("a cursor expires although nothing is lost: {consumer:?}"))
}

fn amount(commit: &PastCommit) -> i64 {
    let events: Vec<serde_json::Value> = serde_json::from_slice(&commit.events).unwrap_or_default();
    events.iter().filter_map(|event| event["amount"].as_i64()).sum()
}

#[test]
fn a_commit_that_was_made_again_behind_an_undone_one_is_not_kept_in_its_place() {
    let commit = |version| PastCommit {
        entity: "purse/p".into(),
        version,
        at: Default::default(),
        handler: "pay".into(),
        cause: None,
        events: Default::default(),
    };
    let read = [1, 2, 3].map(commit);
    assert_eq!(Feed { commits: read.to_vec(), gap: None }.kept_of(&read), 3);
    assert_eq!(Feed { commits: read.to_vec(), gap: Some(1) }.kept_of(&read), 1);
}
