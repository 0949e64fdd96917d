//! Proves from their rows alone that copies of all shards are one consistent cut.
//!
//! Shards change each other's entities only by sends, and those from one shard to another are numbered. So
//! the copies fit together if, for each pair of shards:
//!
//! - the receiver has used no position that the sender has not given out, and
//! - each position that the sender has given out is used at the receiver, or is still in the outbox.
//!
//! Each slot must also have exactly one owner, which it has not at the handover of a split.
//!
//! Receipts and reports also tell a sender how its sends ended. No state depends on that, so a cut may have
//! such news too early, and a restore [takes it back](Cut::loose_ends).

use std::collections::{BTreeMap, BTreeSet};

use twinrun_keeper::image::Content;
use twinrun_keeper::image::first_position;
use twinrun_proto::positions::Positions;
use twinrun_proto::request::Record;
use twinrun_proto::slots::{SlotMap, Split};
use twinrun_proto::stream::Epoch;
use twinrun_proto::{Entity, ShardId};
use twinrun_shard::rows::{EffectRow, Timer, TimerName};

use crate::parts::{self, Decided};
use crate::survey::{Holdings, Received, Sent, Survey};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Inconsistent {
    #[error("the cut is inconsistent: shard {to} has received sends that shard {from} never made")]
    MadeUp { from: ShardId, to: ShardId },
    #[error("the cut is inconsistent: sends from shard {from} to shard {to} are in neither")]
    Lost { from: ShardId, to: ShardId },
    #[error("the cut is inconsistent: shard {0} has split or handed slots over meanwhile")]
    Split(ShardId),
}

/// What has become of a send whose batch its sender still keeps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SendStage {
    Unreceived,
    /// Release 0.1 declined it, and had yet to bounce it.
    Declined,
    /// Its receiver has ended it or queued it.
    Taken,
}

pub struct Cut {
    surveys: Vec<Survey>,
    /// The timers that are cancelled and may still have rows, as they are distant or a part on its way cancels them.
    pub(crate) cancelled: BTreeSet<TimerName>,
}

impl Cut {
    /// `surveys` is in the order of the shards.
    pub fn check(surveys: Vec<Survey>) -> Result<Self, Inconsistent> {
        check_owners(&surveys)?;
        for sender in &surveys {
            for receiver in &surveys {
                check_pair(sender, receiver)?;
            }
        }
        let cut = Self { surveys, cancelled: BTreeSet::new() };
        let unswept = cut.surveys.iter().flat_map(|it| &it.held().cancelled_timers).copied();
        Ok(Self {
            cancelled: cut.decided().flat_map(Decided::cancels).chain(unswept).collect(),
            ..cut
        })
    }

    /// Fails if a shard is in a fork or a handover that neither these slots nor this split account for. A view
    /// that is older than the cut can lack one whose child is a spare, and so is in the cut all the same.
    pub fn check_handovers(
        &self,
        slots: &SlotMap,
        split: Option<Split>,
    ) -> Result<(), Inconsistent> {
        self.unknown_handover(slots, split).map_or(Ok(()), |it| Err(Inconsistent::Split(it.parent)))
    }

    fn unknown_handover(&self, slots: &SlotMap, split: Option<Split>) -> Option<Split> {
        let mut handovers =
            self.surveys.iter().filter_map(|survey| survey.handover.or(survey.fork));
        handovers.find(|it| Some(*it) != split && it.child >= slots.next_shard())
    }

    /// The split that a restored cluster goes on with. A backup of an earlier release can name one
    /// that had been cancelled, and a parent never goes back on its handover.
    pub fn split_under_way(&self, slots: &SlotMap, named: Option<Split>) -> Option<Split> {
        self.unknown_handover(slots, named).or(named)
    }

    pub fn surveys(&self) -> &[Survey] {
        &self.surveys
    }

    pub fn progress(&self, (from, to): (ShardId, ShardId), position: u64) -> SendStage {
        let receiver = &self.surveys[usize::from(to.0)];
        match receiver.received.get(&from) {
            Some(Received { latest: Some((_, taken)), .. }) if position < *taken => {
                SendStage::Taken
            }
            Some(it) if !released(it).is_some_and(|used| used.contains(position)) => {
                SendStage::Unreceived
            }
            Some(_) if receiver.declined.contains(&(from, position)) => SendStage::Declined,
            Some(_) => SendStage::Taken,
            None => SendStage::Unreceived,
        }
    }

    /// The parts of atomic calls that have yet to reach their entities.
    pub fn decided(&self) -> impl Iterator<Item = &Decided> {
        self.surveys.iter().flat_map(move |shard| {
            let sent =
                shard.sent.iter().flat_map(|(to, it)| it.decided.iter().map(|part| (*to, part)));
            let untaken = sent.filter(move |(to, (at, _))| {
                self.progress((shard.shard, *to), *at) != SendStage::Taken
            });
            untaken.map(|(_, (_, part))| part).chain(&shard.held().decided)
        })
    }

    /// The states that are newer than their entities' rows, as an atomic call has written them.
    pub fn newest_states(&self) -> BTreeMap<Entity, Record> {
        parts::newest_states(self.decided())
    }

    /// How many entities have a state once the decided parts are stored.
    pub fn entities(&self) -> u64 {
        let stored: u64 = self.surveys.iter().map(|it| it.held().entities).sum();
        stored.saturating_add_signed(self.decided().map(Decided::added_entities).sum())
    }

    /// Whether a timer that has yet to fire is in the cut. It is not if it is cancelled.
    pub fn has_timer(&self, timer: &Timer) -> bool {
        timer.name().is_none_or(|name| !self.cancelled.contains(&name))
    }

    /// The effect as the decided parts leave it, and the sends to its outcome handler that this takes.
    pub fn settled(&self, mut effect: EffectRow) -> (EffectRow, Vec<Content>) {
        let mut parts = Vec::from_iter(self.decided().filter(|it| *it.entity() == effect.entity));
        parts.sort_by_key(|part| part.version());
        let outcomes = parts.into_iter().filter_map(|part| part.settle(&mut effect)).collect();
        (effect, outcomes)
    }

    /// How many of the timers that have rows are in the cut.
    pub fn stored_timers(&self) -> u64 {
        let of_shard = |held: &Holdings| {
            let cancelled = held.unfired_timers.iter().filter(|it| self.cancelled.contains(it));
            held.timers - cancelled.count() as u64
        };
        self.surveys.iter().map(Survey::held).map(of_shard).sum()
    }

    /// Whether the send of a timer that has fired will end without running. Its row stays until its turn.
    pub(crate) fn is_called_off(&self, fired: &TimerName) -> bool {
        self.cancelled.contains(fired)
            || !self.surveys.iter().any(|it| it.held().live_timers.contains(fired))
    }

    pub fn sends_in_flight(&self) -> u64 {
        let of_shard = |shard: &Survey| {
            let in_stream = |(to, sent): (&ShardId, &Sent)| {
                let is_in_flight = |position: &&u64| {
                    self.progress((shard.shard, *to), **position) != SendStage::Taken
                        && !sent.fired_timers.get(position).is_some_and(|it| self.is_called_off(it))
                };
                sent.sends.iter().filter(is_in_flight).count() as u64
            };
            let called_off = shard.held().fired_timers.iter().filter(|it| self.is_called_off(it));
            shard.held().queued - called_off.count() as u64
                + shard.sent.iter().map(in_stream).sum::<u64>()
        };
        self.surveys.iter().map(of_shard).sum()
    }
}

/// The positions that release 0.1 used, until a later stream has passed them.
fn released(received: &Received) -> Option<&Positions> {
    received.latest.is_none_or(|(epoch, _)| epoch == Epoch::RELEASED).then_some(&received.released)
}

fn check_owners(surveys: &[Survey]) -> Result<(), Inconsistent> {
    let is_adopted = surveys.iter().any(|it| it.sides[0].slots.is_none() && it.owned.is_some());
    let misfit = surveys.iter().find(|it| {
        // A restored parent forks again, for a child that must start with nothing.
        let unstarted = it.fork.map(|split| split.child);
        let is_misplaced =
            |to: &ShardId| (usize::from(to.0) < surveys.len()) == (Some(*to) == unstarted);
        it.owned != it.sides[usize::from(is_adopted)].slots
            || it.child.iter().chain(it.sent.keys()).any(is_misplaced)
    });
    misfit.map_or(Ok(()), |it| Err(Inconsistent::Split(it.shard)))
}

fn check_pair(sender: &Survey, receiver: &Survey) -> Result<(), Inconsistent> {
    let (from, to) = (sender.shard, receiver.shard);
    let (sent, received) = (sender.sent.get(&to), receiver.received.get(&from));
    let start = first_position(from, sender.shards);
    let given_out = start..sent.map_or(start, |sent| sent.next);

    let mut found = received.and_then(released).cloned().unwrap_or_default();
    found.insert_range(start..received.and_then(|it| it.latest).map_or(start, |(_, taken)| taken));
    if found.ranges().last().is_some_and(|used| used.end > given_out.end) {
        return Err(Inconsistent::MadeUp { from, to });
    }
    for position in sent.iter().flat_map(|sent| sent.sends.iter().chain(&sent.others)) {
        found.insert(*position);
    }
    if let Some(sent) = sent.filter(|_| sender.is_outline) {
        found.insert_range(sent.acknowledged..sent.next);
    }
    let is_whole = given_out.is_empty() || found.covers(given_out);
    if is_whole { Ok(()) } else { Err(Inconsistent::Lost { from, to }) }
}

#[cfg(test)]
mod tests {
    use twinrun_keeper::image::Head;

    use super::*;

    const FROM: ShardId = ShardId(0);
    const TO: ShardId = ShardId(1);

    /// The receiver has used positions 0 to 255, under release 0.1 or since.
    fn cut(is_released: bool, next: u64, sends: &[u64]) -> Result<Cut, Inconsistent> {
        let [mut sender, mut receiver] =
            [FROM, TO].map(|it| Survey::new(it, &SlotMap::unsplit(2), None, Head::default()));
        sender.sent.insert(TO, Sent { next, sends: sends.to_vec(), ..Sent::default() });
        let received = receiver.received.entry(FROM).or_default();
        if is_released {
            received.released.insert_range(0..256);
            receiver.declined.insert((FROM, 7));
        } else {
            received.latest = Some((Epoch(9), 256));
        }
        Cut::check(vec![sender, receiver])
    }

    #[test]
    fn a_send_is_in_flight_until_it_is_applied() {
        for old in [false, true] {
            assert_eq!(cut(old, 256, &[]).unwrap().sends_in_flight(), 0);
            assert_eq!(cut(old, 256, &[255]).unwrap().sends_in_flight(), 0);
            assert_eq!(cut(old, 258, &[255, 256, 257]).unwrap().sends_in_flight(), 2);
        }
        assert_eq!(cut(true, 256, &[7]).unwrap().sends_in_flight(), 1);
    }

    #[test]
    fn a_handover_that_the_view_lacks_is_found() {
        let (mut cut, slots) = (cut(false, 256, &[]).unwrap(), SlotMap::unsplit(1));
        let split = Split { parent: FROM, child: TO, offset: 7 };
        cut.surveys[0].handover = Some(split);
        assert_eq!(cut.check_handovers(&slots, Some(split)), Ok(()));
        for known in [None, Some(Split { offset: 8, ..split })] {
            assert_eq!(cut.check_handovers(&slots, known), Err(Inconsistent::Split(FROM)));
            assert_eq!(cut.split_under_way(&slots, known), Some(split));
        }
    }

    #[test]
    fn one_send_too_many_or_too_few_is_found() {
        for old in [false, true] {
            assert_eq!(cut(old, 255, &[]).err(), Some(Inconsistent::MadeUp { from: FROM, to: TO }));
            assert_eq!(
                cut(old, 258, &[255, 257]).err(),
                Some(Inconsistent::Lost { from: FROM, to: TO })
            );
        }
    }
}
