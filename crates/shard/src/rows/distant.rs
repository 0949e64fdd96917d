//! The rows by which timers wait on the disk.
//!
//! A distant timer has two rows in the ordered table. One is its [`Timer`] row, with the key that it will
//! have in the book. The other is a [`TimerLocation`].

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::commits::Rerun;
use twinrun_proto::disk::{Damaged, STEM_BYTES};
use twinrun_proto::timer::TimerId;
use twinrun_proto::{Entity, Seal, Timestamp, index};

use super::{BookKey, Home, Key, Timer, TimerKey, decode};

/// Finds a raw key that no distant timer of this shard's comes before. There is no such row while the
/// shard is known to have none.
#[derive(Serialize)]
pub struct HorizonKey;

#[derive(Serialize)]
pub struct DistanceKey;

/// Which timers are distant. With no such row, none is.
#[derive(Default, Serialize, Deserialize)]
pub struct Distance {
    /// The shortest delay of a distant timer.
    pub delay: Duration,
    /// The distant timers get these as they enter the book. A split's child needs them however far its
    /// parent has come, so none is ever removed.
    pub marks: Vec<TimerMark>,
}

/// What a forced recovery or a restore does to the timers that the lost commits may have fired.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TimerMark {
    /// Those commits have fired none that is due from this time on.
    pub not_due: Timestamp,
    /// Nor any before this time.
    pub earliest: Timestamp,
    pub is_of_one_shard: bool,
}

impl TimerMark {
    pub fn put_on(self, timer: &mut Timer) {
        let due = Timestamp(timer.key.due);
        if due < self.not_due {
            let rerun = if self.is_of_one_shard { Rerun::on_one_shard } else { Rerun::within };
            rerun(self.not_due - due.max(self.earliest)).mark(&mut timer.cause);
        }
    }
}

#[derive(Serialize)]
pub struct CancelledKey<'a>(pub &'a Entity, pub TimerId);

/// If this timer is on the disk, it is cancelled. This row goes when the timer's rows do.
#[derive(Serialize, Deserialize)]
pub struct Cancelled {
    pub entity: Entity,
    pub id: TimerId,
    pub at: Timestamp,
}

/// Finds a distant timer by its ID. Its key is the stem of that ID, and then the timer's raw key, so it is
/// new even if a send that runs again sets a timer with the same ID.
#[derive(Serialize, Deserialize)]
pub struct TimerLocation {
    pub entity: Entity,
    /// Of the timer's other row, which can so be deleted unread.
    pub digest: Seal,
}

impl TimerLocation {
    const PREFIX: u8 = b'l';

    pub fn stem(id: TimerId) -> [u8; STEM_BYTES] {
        let mut stem = [Self::PREFIX; STEM_BYTES];
        stem[1..].copy_from_slice(&id.to_bytes());
        stem
    }

    pub fn key(id: TimerId, timer: TimerKey) -> Vec<u8> {
        [&Self::stem(id)[..], &timer.raw()].concat()
    }

    /// The keys of the rows with this ID.
    pub fn keys(id: TimerId) -> std::ops::Range<Bytes> {
        let then = |prefix| [&Self::stem(id)[..], &[prefix]].concat().into();
        then(TimerKey::PREFIX)..then(TimerKey::PREFIX + 1)
    }
}

/// The kinds of row in the ordered table.
pub enum OrderedRow {
    Timer(Timer),
    Location(TimerLocation),
    IndexEntry(Entity),
}

impl OrderedRow {
    pub fn decode(key: &[u8], value: &[u8]) -> Result<Self, Damaged> {
        match key.first() {
            Some(&TimerKey::PREFIX) => decode(value).map(Self::Timer),
            Some(&TimerLocation::PREFIX) => decode(value).map(Self::Location),
            Some(&index::PREFIX) => index::split_entity(key)
                .map(|(_, entity)| Self::IndexEntry(Entity::decoded(entity)))
                .ok_or_else(|| Damaged("an index's entry names no entity".into())),
            _ => Err(Damaged(format!("the ordered table has a row {key:?} of no known kind"))),
        }
    }

    pub(super) fn home(&self, roots: u16) -> Home {
        let (Self::Timer(Timer { from: entity, .. })
        | Self::Location(TimerLocation { entity, .. })
        | Self::IndexEntry(entity)) = self;
        Home::of_entity(entity, roots)
    }
}
