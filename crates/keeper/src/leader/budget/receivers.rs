//! Knows which receivers of sends are far behind, so that no call adds to their backlogs.
//!
//! A committed send must be delivered, so the only place to refuse one is before its sender commits.

use std::hash::Hash;

use twinrun_proto::outcome::{Ending, Outcome};
use twinrun_proto::view::View;
use twinrun_proto::{Entity, Moment, ShardId, codec};

use crate::Map;
use crate::leader::timing::{BEHIND_AFTER, BEHIND_FOR};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Receiver {
    /// Its shard has taken the sends, and they wait in its queue.
    Entity(Entity),
    /// The sends are still with their sender.
    Shard(ShardId),
}

/// Each with when that is no longer believed.
#[derive(Default)]
pub struct FarBehind(Map<Receiver, Moment>);

/// The backlogs that are large, or are small only because their senders have just been refused.
pub struct LargeBacklogs<K>(Map<K, Backlog>);

struct Backlog {
    large_since: Moment,
    /// It is remembered until then, even while it is small.
    overloaded_until: Moment,
}

impl FarBehind {
    pub fn note(&mut self, now: Moment, receivers: impl Iterator<Item = Receiver>) {
        self.0.extend(receivers.map(|receiver| (receiver, now + BEHIND_FOR)));
    }

    pub fn forget_old(&mut self, now: Moment) {
        self.0.retain(|_, until| now < *until);
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether an encoded outcome sends to any of them at once.
    pub fn gets_send_from(&self, outcome: &[u8], view: &View) -> bool {
        match codec::decode(outcome).map(|outcome: Outcome| outcome.ending) {
            Ok(Ending::Commit(commit)) => {
                commit.sends.iter().any(|it| it.delay.is_none() && self.contains(view, &it.to))
            }
            Ok(Ending::Joint(joint)) => joint
                .parts
                .iter()
                .chain([&joint.own])
                .any(|it| self.gets_send_from(&it.outcome, view)),
            _ => false,
        }
    }

    fn contains(&self, view: &View, to: &Entity) -> bool {
        let receivers = [Receiver::Entity(to.clone()), Receiver::Shard(view.shard_of(to))];
        receivers.iter().any(|receiver| self.0.contains_key(receiver))
    }
}

impl<K> Default for LargeBacklogs<K> {
    fn default() -> Self {
        Self(Map::default())
    }
}

impl<K: Clone + Eq + Hash> LargeBacklogs<K> {
    pub fn note(&mut self, now: Moment, of: K) {
        self.0.entry(of).or_insert(Backlog { large_since: now, overloaded_until: now });
    }

    /// Those that have stayed large for longer than a burst does, or are large again just after that.
    /// If each return were taken for a new burst, it would add as many seconds of backlog as the first.
    pub fn lasting(&mut self, now: Moment, is_large: impl Fn(&K) -> bool) -> Vec<K> {
        let mut lasting = Vec::new();
        self.0.retain(|of, backlog| {
            if !is_large(of) {
                return now < backlog.overloaded_until;
            }
            if now - backlog.large_since >= BEHIND_AFTER {
                backlog.overloaded_until = now + BEHIND_AFTER;
                lasting.push(of.clone());
            }
            true
        });
        lasting
    }
}

#[test]
fn a_backlog_that_returns_when_its_senders_go_on_is_no_new_burst() {
    // A letter is half of `BEHIND_AFTER`. The backlog is small, large or lasting.
    for story in ["ll.ll.", "llL.L.L", "llL..llL"] {
        let mut backlogs = LargeBacklogs::default();
        let told = (0..).zip(story.chars()).map(|(nth, letter)| {
            let (now, is_large) = (Moment::default() + BEHIND_AFTER / 2 * nth, letter != '.');
            if is_large {
                backlogs.note(now, ());
            }
            backlogs.lasting(now, |()| is_large).len() == 1
        });
        assert!(told.eq(story.chars().map(|letter| letter == 'L')), "{story}");
    }
}
