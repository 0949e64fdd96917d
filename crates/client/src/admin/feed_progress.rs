//! How far one page of the feed has got. It reads no clock and asks no shard, so two copies that are
//! given the same answers stay equal.

use std::collections::BTreeMap;

use twinrun_proto::commits::{FeedAsk, FeedFilter, FeedPart, FeedTip, PartOfSlots, PastCommit};
use twinrun_proto::slots::{Slot, SlotMap, SlotRange};
use twinrun_proto::{Seal, Sealed, ShardId, TimelineId, Timestamp};

use super::feed_cursor::FeedCursor;
use crate::Error;
use crate::admin::parts::{damaged, has_room, lost_commits, opened};

#[derive(Clone, Debug, PartialEq)]
pub(super) struct FeedPage {
    /// The cursor that the page was asked for.
    pub(super) start: FeedCursor,
    pub(super) limit: u32,
    pub(super) cursor: FeedCursor,
    pub(super) commits: Vec<PastCommit>,
    /// The answers that held those commits.
    pub parts: Vec<Sealed<FeedPart>>,
    /// Of the cursor's positions. Empty until the shards have first answered.
    marks: BTreeMap<ShardId, Seal>,
    /// The shards that have been read to their end.
    pub(super) tips: BTreeMap<ShardId, FeedTip>,
    /// Those of them whose children may not be in the cursor yet, each with the slots that it has kept.
    pub(super) parents: BTreeMap<ShardId, SlotRange>,
    /// The questions whose answers are awaited.
    asked: Vec<(ShardId, FeedAsk)>,
}

impl FeedPage {
    pub(super) fn new(start: FeedCursor, limit: u32) -> Self {
        let (commits, parts, marks, tips, parents, asked) = Default::default();
        Self { cursor: start.clone(), start, limit, commits, parts, marks, tips, parents, asked }
    }

    /// Returns the cursor's timeline, which is the given one on a first page.
    pub(super) fn begin(&mut self, history: TimelineId, slots: &SlotMap) -> TimelineId {
        let FeedCursor { filter, positions, .. } = &mut self.cursor;
        filter.part.iter_mut().for_each(|it| it.roots = slots.roots());
        for root in (0..slots.roots()).map(ShardId) {
            if filter.may_want(SlotRange::whole(root)) {
                positions.entry(root).or_default();
            }
        }
        *self.cursor.history.get_or_insert(history)
    }

    /// Whether the reader has this commit from the export that it started with.
    pub fn leaves_out(&self, commit: &PastCommit) -> bool {
        self.start.exported.has(commit)
    }

    pub(super) fn is_at_end(&self) -> bool {
        self.tips.len() == self.cursor.positions.len() && self.parents.is_empty()
    }

    pub(super) fn wants_more(&self) -> bool {
        has_room(&self.commits, self.limit) && !self.is_at_end()
    }

    /// Whether a page that has taken long may be given as it is.
    pub(super) fn may_be_cut_short(&self) -> bool {
        let filter = &self.cursor.filter;
        !self.commits.is_empty() || *filter != Default::default() && filter.since != FeedFilter::NOW
    }

    /// Whether it has commits, and no answers to the questions that followed those.
    pub(super) fn has_commits_before_open_questions(&self) -> bool {
        !self.commits.is_empty() && !self.asked.is_empty()
    }

    /// A page that has got no further gives its cursor back unchanged, so its reader has nothing to save.
    pub(super) fn finished(mut self) -> Self {
        if self.cursor.positions == self.start.positions {
            self.cursor.turn = self.start.turn;
        }
        self
    }

    /// One question for each shard that is not at its end.
    pub(super) fn ask(&mut self) -> Vec<(ShardId, FeedAsk)> {
        let FeedCursor { positions, filter, turn, .. } = &mut self.cursor;
        let mut shards: Vec<_> =
            positions.iter().filter(|it| !self.tips.contains_key(it.0)).collect();
        let (room, first) =
            (self.limit as usize - self.commits.len(), usize::from(*turn) % shards.len());
        shards.rotate_left(first);
        *turn = turn.wrapping_add(1);
        // Only the marks of all the shards show whether the cursor fits, so at first those for
        // which the page has no room are asked too.
        if !self.marks.is_empty() {
            shards.truncate(room);
        }
        let share = (room / shards.len()).max(1) as u32;
        let asks = shards.into_iter().enumerate().map(|(nth, (&shard, &from))| {
            let limit = if nth < room { share } else { 0 };
            (shard, FeedAsk { from, filter: filter.clone(), limit })
        });
        self.asked = asks.collect();
        self.asked.clone()
    }

    /// Takes the answers to [`ask`](Self::ask), in the order of its questions.
    pub(super) fn hear(&mut self, answers: &[Sealed<FeedPart>]) -> Result<(), Error> {
        let open = |(nth, (shard, ask)): (usize, (ShardId, FeedAsk))| {
            let sealed = answers.get(nth).ok_or_else(damaged)?;
            Ok((shard, opened(sealed.clone(), |part| part.asked == ask)?))
        };
        let asked = std::mem::take(&mut self.asked).into_iter().enumerate();
        let parts = asked.map(open).collect::<Result<Vec<_>, Error>>()?;
        self.check_marks(&parts)?;
        for ((shard, part), sealed) in parts.into_iter().zip(answers) {
            let FeedPart { from_mark, commits, next, next_mark, is_at_end, owned, .. } = part;
            // Each answer may be large. Those that do not fit are asked for again, for a later page.
            if !commits.is_empty() && !has_room(&self.commits, self.limit) {
                self.marks.insert(shard, from_mark);
                continue;
            }
            // A cursor that was narrowed to a part names shards that it no longer needs. No shard has
            // ever had slots before its first.
            let ever_held = owned.map(|it| SlotRange { last: u16::MAX, ..it });
            if ever_held.is_some_and(|it| !self.cursor.filter.may_want(it)) {
                self.cursor.positions.remove(&shard);
                self.marks.remove(&shard);
                continue;
            }
            self.parts.extend((!commits.is_empty()).then(|| sealed.clone()));
            commits.iter().for_each(|it| self.cursor.exported.pass(it));
            self.commits.extend(commits.into_iter().filter(|it| !self.start.exported.has(it)));
            self.cursor.positions.insert(shard, next);
            self.marks.insert(shard, next_mark);
            if is_at_end {
                self.tips.insert(shard, FeedTip { end: next, owned });
                let kept = owned.filter(|it| *it != SlotRange::whole(shard));
                self.parents.extend(kept.map(|it| (shard, it)));
            }
        }
        self.cursor.marks = Some(sum(self.marks.values().copied()));
        Ok(())
    }

    fn check_marks(&self, parts: &[(ShardId, FeedPart)]) -> Result<(), Error> {
        let found = sum(parts.iter().map(|(_, part)| part.from_mark));
        let expected = match self.marks.is_empty() {
            true => self.cursor.marks.unwrap_or(found),
            false => sum(parts.iter().filter_map(|(shard, _)| self.marks.get(shard).copied())),
        };
        (found == expected).then_some(()).ok_or_else(lost_commits)
    }

    /// Starts on the shards that have split off those which are at their end. The map must have
    /// every split of theirs.
    pub(super) fn add_children(&mut self, slots: &SlotMap) -> Result<(), Error> {
        for (parent, kept) in std::mem::take(&mut self.parents) {
            slots.range_of(parent).filter(|it| it.last <= kept.last).ok_or_else(damaged)?;
            for (child, _) in children(slots, parent).filter(|(_, slot)| !kept.contains(*slot)) {
                let FeedCursor { filter, positions, .. } = &mut self.cursor;
                let misses = |it: PartOfSlots| {
                    slots.origin_of(child).is_some_and(|(_, given)| !it.meets(given))
                };
                if !filter.part.is_some_and(misses) {
                    positions.entry(child).or_default();
                }
            }
        }
        Ok(())
    }

    /// A start at "now" is fixed once every shard has been read to its end.
    pub(super) fn fix_start(&mut self) {
        if self.cursor.filter.since == FeedFilter::NOW && self.is_at_end() {
            self.cursor.filter.since = Timestamp::default();
        }
    }
}

fn sum(marks: impl Iterator<Item = Seal>) -> Seal {
    marks.fold(Seal::default(), |sum, mark| sum + mark)
}

/// The shards that split off this one, each with its first slot.
fn children(slots: &SlotMap, parent: ShardId) -> impl Iterator<Item = (ShardId, Slot)> {
    // A family is in the order of its slots, and shards are numbered in the order of their making.
    let family: Vec<_> =
        slots.range_of(parent).into_iter().flat_map(|it| slots.family(it.root)).collect();
    (0..family.len()).filter_map(move |at| {
        let (child, range) = (family[at], slots.range_of(family[at])?);
        let is_ours = family[..at].iter().rfind(|older| **older < child) == Some(&parent);
        is_ours.then_some((child, Slot { root: range.root, offset: range.first }))
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_shard_is_the_child_of_the_one_that_it_split_off() {
        let mut slots = SlotMap::unsplit(2);
        let splits = [(0, 100), (2, 200), (0, 50), (1, 9), (4, 70), (2, 150)];
        let made =
            splits.map(|(parent, at)| (parent, slots.split(ShardId(parent), at).unwrap(), at));
        for parent in slots.shards() {
            let found: BTreeSet<_> =
                children(&slots, parent).map(|(it, slot)| (it, slot.offset)).collect();
            let own = made.iter().filter(|(of, ..)| *of == parent.0);
            assert_eq!(found, own.map(|(_, child, at)| (*child, *at)).collect());
        }
    }
}
