//! Keeps the progress of a page twice, so that damage to one copy shows.
//!
//! No seal covers which shards a reader has read to their end, or where a first page starts. A record
//! to replay would grow for as long as a poll waits. So each copy opens every sealed answer for itself
//! and takes every step, and the two must agree.

use twinrun_proto::Sealed;
use twinrun_proto::slots::SlotMap;

use crate::Error;
use crate::admin::commits::{CommitPage, Sources};
use crate::admin::feed_cursor::FeedCursor;
use crate::admin::feed_progress::FeedPage;
use crate::admin::parts::damaged;

pub(super) struct Twins([FeedPage; 2]);

impl Twins {
    pub fn new(start: FeedCursor, limit: u32) -> Self {
        Self([start.clone(), start].map(|it| FeedPage::new(it, limit)))
    }

    pub fn first(&self) -> &FeedPage {
        &self.0[0]
    }

    pub fn step<T: PartialEq>(&mut self, step: impl Fn(&mut FeedPage) -> T) -> Result<T, Error> {
        let [first, second] = self.0.each_mut().map(step);
        (first == second).then_some(first).ok_or_else(damaged)
    }

    /// A step that goes by the map of the slots, which each copy opens for itself.
    pub fn step_by<T: PartialEq>(
        &mut self,
        slots: &Sealed<SlotMap>,
        step: impl Fn(&mut FeedPage, &SlotMap) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.step(|it| step(it, &slots.clone().open().ok_or_else(damaged)?))?
    }

    /// A shard refuses the question that comes to a gap. The commits before that stand, so the page ends
    /// with them, and the request for the next one gets the refusal.
    pub fn end_before_gap(&mut self, filled: Result<(), Error>) -> Result<(), Error> {
        let is_refused = matches!(filled, Err(Error::NotFound(_)));
        if is_refused && self.step(|it| it.has_commits_before_open_questions())? {
            return Ok(());
        }
        filled
    }

    /// The page is made of the first copy, and keeps the second to be checked against.
    pub fn into_page(self) -> Result<CommitPage<FeedCursor>, Error> {
        let [first, second] = self.0.map(FeedPage::finished);
        if first != second {
            return Err(damaged());
        }
        let more = !first.is_at_end();
        let FeedPage { mut commits, cursor, .. } = first;
        // The sort is stable, and an entity's time never goes back.
        commits.sort_by_key(|commit| commit.at);
        CommitPage::new(commits, Sources::Feed(Box::new(second)), cursor, more)
    }
}

impl CommitPage<FeedCursor> {
    /// Whether it was read for this request, and says rightly where the feed goes on and if it has
    /// more. [`is_intact`](Self::is_intact) checks its commits.
    pub fn is_answer_to(&self, start: &FeedCursor, limit: u32) -> bool {
        let Sources::Feed(twin) = &self.sources else { return false };
        (&twin.start, twin.limit) == (start, limit)
            && (&twin.cursor, twin.commits.len()) == (&self.next, self.commits.len())
            && twin.is_at_end() != self.more
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::commits::{FeedAsk, FeedFilter, FeedPart, FeedPosition, FeedTip};
    use twinrun_proto::{Seal, ShardId, TimelineId, Timestamp, codec};

    use super::*;

    type Page = CommitPage<FeedCursor>;
    const PARENT: ShardId = ShardId(0);
    const CHILD: ShardId = ShardId(1);
    const LIMIT: u32 = 10;

    fn start() -> FeedCursor {
        FeedCursor::since(Timestamp(5)).of_type("account").unwrap()
    }

    fn slots() -> SlotMap {
        let mut slots = SlotMap::unsplit(1);
        slots.split(PARENT, 100).unwrap();
        slots
    }

    /// Each shard has two pages, and the filter leaves out all their commits.
    fn answer((shard, asked): (ShardId, FeedAsk)) -> Sealed<FeedPart> {
        let (from_mark, next) = (Seal(asked.from.page), asked.from.page + 1);
        Sealed::new(FeedPart {
            asked,
            from_mark,
            commits: Vec::new(),
            next: FeedPosition { page: next, read: 0 },
            next_mark: Seal(next),
            is_at_end: next >= 2,
            owned: slots().range_of(shard),
        })
    }

    /// Asks the shards so many times, and does the damage after the first.
    fn read(rounds: usize, damage: impl Fn(&mut Twins)) -> Result<Page, Error> {
        let (mut twins, slots) = (Twins::new(start(), LIMIT), Sealed::new(slots()));
        twins.step_by(&slots, |it, slots| Ok(it.begin(TimelineId(9), slots)))?;
        for round in 0..rounds {
            if twins.step(|it| it.wants_more())? {
                let answers: Vec<_> = twins.step(FeedPage::ask)?.into_iter().map(answer).collect();
                twins.step(|it| it.hear(&answers))??;
                twins.step_by(&slots, FeedPage::add_children)?;
            }
            if round == 0 {
                damage(&mut twins);
            }
        }
        twins.into_page()
    }

    #[test]
    fn a_child_is_read_after_its_parent_and_the_feed_has_more_until_both_are_at_their_end() {
        for (rounds, shards, more) in [(1, 1, true), (2, 2, true), (3, 2, true), (4, 2, false)] {
            let page = read(rounds, |_| {}).unwrap();
            assert_eq!((page.next.positions.len(), page.more), (shards, more), "{rounds}");
            assert!(page.is_intact() && page.is_answer_to(&start(), LIMIT));
        }
    }

    #[test]
    fn a_page_ends_with_the_commits_before_a_gap_and_only_one_with_none_is_refused() {
        let refused = || Err(Error::NotFound("a gap".into()));
        let mut twins = Twins::new(FeedCursor::default(), LIMIT);
        twins.step(|it| it.begin(TimelineId(9), &slots())).unwrap();
        let question = twins.step(FeedPage::ask).unwrap().remove(0);
        assert_eq!(twins.end_before_gap(refused()), refused());

        let commits = crate::admin::commits::tests::part().open().unwrap().commits;
        let part = FeedPart { commits: commits.clone(), ..answer(question).open().unwrap() };
        twins.step(|it| it.hear(&[Sealed::new(part.clone())])).unwrap().unwrap();
        assert_eq!(twins.end_before_gap(refused()), refused(), "no shard has refused a question");
        twins.step(FeedPage::ask).unwrap();
        assert_eq!(twins.end_before_gap(Err(damaged())), Err(damaged()));
        assert_eq!(twins.end_before_gap(refused()), Ok(()));
        let page = twins.into_page().unwrap();
        assert_eq!((page.commits.len(), page.more), (commits.len(), true));
        assert_eq!(page.next.positions[&PARENT], part.next);
        assert!(page.is_intact() && page.is_answer_to(&FeedCursor::default(), LIMIT));
    }

    #[test]
    fn damage_to_how_far_the_shards_have_been_read_shows() {
        let damages: [fn(&mut FeedPage); 5] = [
            |it| _ = it.tips.insert(PARENT, FeedTip::default()),
            |it| _ = it.cursor.positions.insert(CHILD, FeedPosition::START),
            |it| it.cursor.filter.since = FeedFilter::NOW,
            |it| it.cursor.filter.entity_type = Some("accoung".into()),
            |it| it.cursor.history = Some(TimelineId(8)),
        ];
        for (nth, damage) in damages.into_iter().enumerate() {
            for (rounds, copy) in [(1, 0), (1, 1), (3, 0), (3, 1)] {
                let page = read(rounds, |twins| damage(&mut twins.0[copy]));
                assert_eq!(page.err(), Some(damaged()), "damage {nth}, {rounds} rounds");
            }
        }
    }

    #[test]
    fn damage_to_whether_the_feed_has_more_or_to_its_cursor_shows() {
        let damages: [fn(&mut Page); 5] = [
            |it| it.more = false,
            |it| _ = it.next.positions.insert(CHILD, FeedPosition::START),
            |it| it.next.filter.since = Timestamp(7),
            |it| it.next.filter.entity_type = Some("accoung".into()),
            |it| it.next.filter.entity_type = None,
        ];
        for (nth, damage) in damages.into_iter().enumerate() {
            let mut page = read(1, |_| {}).unwrap();
            damage(&mut page);
            assert!(!page.is_answer_to(&start(), LIMIT), "damage {nth}");
        }
    }

    #[test]
    fn a_page_that_was_read_from_a_damaged_start_is_no_answer() {
        let page = read(1, |_| {}).unwrap();
        let mut further = start();
        further.positions.insert(PARENT, FeedPosition { page: 1, read: 0 });
        for asked in [further, FeedCursor::now().of_type("account").unwrap(), Default::default()] {
            assert!(!page.is_answer_to(&asked, LIMIT), "{asked:?}");
        }
        assert!(!page.is_answer_to(&start(), LIMIT + 1));
    }

    #[test]
    fn a_damaged_map_of_the_slots_is_not_used() {
        let bytes = codec::encode(&(SlotMap::unsplit(1), Seal::of(&SlotMap::unsplit(2))));
        let slots = codec::decode(&bytes).unwrap();
        assert_eq!(Twins::new(start(), LIMIT).step_by(&slots, |_, _| Ok(())), Err(damaged()));
    }
}
