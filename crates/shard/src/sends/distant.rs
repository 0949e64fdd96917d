//! Timers with long delays, which wait on the disk.
//!
//! No commit reads the disk for them. Setting one writes rows whose keys are new, and cancelling one only
//! leaves a note in the book. The leader logs the [steps](DistantStep) that do read, and each replica
//! reads its own rows for those. So one that lacks a row gets another sum than the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, STEM_BYTES, Table};
use twinrun_proto::timer::TimerId;
use twinrun_proto::{Entity, Seal, Timestamp, codec};

use crate::context::{Context, Halt, ensure};
use crate::entry::DistantStep;
use crate::output::Note;
use crate::rows::{
    BookKey, Cancelled, CancelledKey, Distance, DistanceKey, HorizonKey, Key, LiveTimer,
    LiveTimerKey, Timer, TimerKey, TimerLocation, TimerMark, decode,
};
use crate::tables::{KeyRange, RangeFetch, Tables, after};

/// Every timer's raw key comes before this one.
const END: Bytes = Bytes::from_static(&[TimerKey::PREFIX + 1]);

pub(crate) fn step(cx: &mut Context, step: DistantStep) -> Result<(), Halt> {
    match step {
        DistantStep::Begin(delay) => {
            let mut slot = cx.tables.open(&DistanceKey)?;
            slot.row.get_or_insert_default().delay = delay;
            cx.tables.save(&slot);
        }
        DistantStep::Load(before) => {
            // The timers that it is about to own would be left behind its horizon.
            ensure(cx.layout().owned.is_some(), "a load of timers by a shard with no slots")?;
            load(cx, before.unwrap_or(END))?
        }
        DistantStep::Sweep { timers, next } => {
            sweep(cx, &timers)?;
            cx.tables.fetch_ahead(next.into_iter().map(TimerLocation::keys).collect());
        }
    }
    Ok(())
}

/// Stores a new timer on the disk, unless it belongs in the book. Returns whether it has.
pub(super) fn set(cx: &mut Context, timer: &Timer, delay: Duration) -> Result<bool, Damaged> {
    let Some(distance) = cx.tables.get(&DistanceKey)? else { return Ok(false) };
    let due = Timestamp(timer.key.due);
    // Neither a mark nor a cancellation is meant for a timer that is set after it.
    if delay < distance.delay
        || distance.marks.iter().any(|mark| due < mark.not_due)
        || is_cancelled(cx.tables, timer)?
    {
        return Ok(false);
    }
    let (key, value) = (timer.key.raw(), codec::encode(timer));
    cx.tables.replace_bytes(Table::Ordered, &key, None, Some(&value));
    if let Some((key, value)) = location(cx.tables, timer, &value) {
        cx.tables.replace_bytes(Table::Ordered, &key, None, Some(&value));
    }
    note_row(cx.tables, &key)?;
    cx.output.note(Note::DistantTimerSet(due));
    Ok(true)
}

/// Call this for each row that enters the ordered table.
pub(crate) fn note_row(tables: &mut Tables, key: &[u8]) -> Result<(), Damaged> {
    let horizon = tables.open(&HorizonKey)?;
    if key.first() == Some(&TimerKey::PREFIX) && horizon.row.as_ref().is_none_or(|it| key < it) {
        tables.replace(&horizon, Some(&Bytes::copy_from_slice(key)));
    }
    Ok(())
}

/// The key and the value of a timer's second row. `value` is that of its first.
fn location(tables: &Tables, timer: &Timer, value: &[u8]) -> Option<(Vec<u8>, Bytes)> {
    let key = TimerLocation::key(timer.id?, timer.key);
    let digest = Seal(tables.digest_of_ordered(&key[STEM_BYTES..], value));
    Some((key, codec::encode(&TimerLocation { entity: timer.from.clone(), digest })))
}

/// For a timer that the book does not have.
pub(super) fn cancel(cx: &mut Context, entity: &Entity, id: TimerId) -> Result<(), Damaged> {
    if cx.tables.size_of(&HorizonKey)? > 0 {
        let mut slot = cx.tables.open(&CancelledKey(entity, id))?;
        slot.row.get_or_insert(Cancelled { entity: entity.clone(), id, at: cx.entry.at });
        cx.tables.save(&slot);
        cx.output.note(Note::DistantTimerCancelled);
    }
    Ok(())
}

fn is_cancelled(tables: &mut Tables, timer: &Timer) -> Result<bool, Damaged> {
    timer.id.map_or(Ok(false), |id| Ok(tables.size_of(&CancelledKey(&timer.from, id))? > 0))
}

/// Has the timers that are distant now get this mark. There may be far too many for one entry.
pub(crate) fn mark(cx: &mut Context, mark: TimerMark) -> Result<(), Damaged> {
    if cx.tables.size_of(&HorizonKey)? > 0 {
        let mut slot = cx.tables.open(&DistanceKey)?;
        slot.row.iter_mut().for_each(|distance| distance.marks.push(mark));
        cx.tables.save(&slot);
    }
    Ok(())
}

fn load(cx: &mut Context, before: Bytes) -> Result<(), Damaged> {
    let Distance { marks, .. } = cx.tables.get(&DistanceKey)?.unwrap_or_default();
    for (key, value) in cx.tables.distant_timers(&[], &before)? {
        let mut timer: Timer = decode(&value)?;
        if !cx.layout().owns(&timer.from) {
            continue;
        }
        cx.tables.replace_bytes(Table::Ordered, &key, Some(&value), None);
        if let Some((key, value)) = location(cx.tables, &timer, &value) {
            cx.tables.replace_bytes(Table::Ordered, &key, Some(&value), None);
        }
        if is_cancelled(cx.tables, &timer)? {
            continue;
        }
        marks.iter().for_each(|mark| mark.put_on(&mut timer));
        if let Some(id) = timer.id {
            let slot = cx.tables.open(&LiveTimerKey(&timer.from, id))?;
            cx.tables.replace(&slot, Some(&LiveTimer::new(timer.from.clone(), timer.key)));
        }
        cx.tables.insert(&timer.key, &timer);
    }
    let mut horizon = cx.tables.open(&HorizonKey)?;
    if let Some(passed) = horizon.row.take_if(|it| *it < before) {
        cx.output.note(Note::TimerSet(due_of(&passed)));
        horizon.row = (before < END).then_some(before);
        cx.tables.save(&horizon);
    }
    Ok(())
}

fn sweep(cx: &mut Context, timers: &[(Entity, TimerId)]) -> Result<(), Damaged> {
    let (mut cancelled, mut keys) = (BTreeSet::new(), Vec::new());
    for (entity, id) in timers {
        let slot = cx.tables.open(&CancelledKey(entity, *id))?;
        if slot.row.is_some() {
            cx.tables.delete(&slot);
            cancelled.insert((TimerLocation::stem(*id), entity));
            keys.push(TimerLocation::keys(*id));
        }
    }
    let stems = BTreeSet::from_iter(cancelled.iter().map(|(stem, _)| stem));
    let is_wanted = |key: &[u8]| key.first_chunk().is_some_and(|stem| stems.contains(stem));
    for (key, value) in cx.tables.ordered_rows(Table::Ordered, &keys, is_wanted)? {
        let TimerLocation { entity, digest } = decode(&value)?;
        if let Some((stem, timer)) = key.split_first_chunk()
            && cancelled.contains(&(*stem, &entity))
        {
            cx.tables.replace_bytes(Table::Ordered, &key, Some(&value), None);
            cx.tables.delete_ordered(timer, digest.0);
        }
    }
    Ok(())
}

/// No timer with this raw key or a later one is due before this time.
pub fn due_of(key: &[u8]) -> Timestamp {
    Timestamp(key.get(1..).and_then(<[u8]>::first_chunk).map_or(0, |it| u64::from_be_bytes(*it)))
}

impl Tables {
    /// The raw keys among which the store has this shard's distant timers between these two. Those before the
    /// horizon are deleted rows, of which there can be any number.
    fn stored_timer_keys(&mut self, last: &[u8], before: &Bytes) -> Result<KeyRange, Damaged> {
        let horizon = self.get_agreed(&HorizonKey)?.unwrap_or(END);
        Ok(horizon.max(after(last))..before.clone().min(END))
    }

    /// The distant timers whose raw keys are between these two, and any of a split's other half.
    fn distant_timers(
        &mut self,
        last: &[u8],
        before: &Bytes,
    ) -> Result<BTreeMap<Bytes, Bytes>, Damaged> {
        let stored = self.stored_timer_keys(last, before)?;
        let is_wanted =
            |key: &[u8]| key.first() == Some(&TimerKey::PREFIX) && last < key && key < before;
        self.ordered_rows(Table::Ordered, &[stored], is_wanted)
    }

    /// The same, up to and including `through`, and without those that are cancelled.
    pub(crate) fn listed_distant_timers(
        &mut self,
        last: &[u8],
        through: Option<&Bytes>,
    ) -> Result<BTreeMap<Bytes, Option<Bytes>>, Damaged> {
        let mut listed = BTreeMap::new();
        for (key, value) in self.distant_timers(last, &through.map_or(END, |it| after(it)))? {
            if !is_cancelled(self, &decode(&value)?)? {
                listed.insert(key, Some(value));
            }
        }
        Ok(listed)
    }

    /// Fetches about `max_bytes` of the distant timers that follow the raw key `last`.
    pub fn fetch_timers(&mut self, last: &[u8], max_bytes: usize) -> Result<RangeFetch, Damaged> {
        let keys = self.stored_timer_keys(last, &END)?;
        Ok(self.fetch_ranges(Table::Ordered, vec![keys], max_bytes))
    }

    /// Whether that fetch has ended. It begins again if the horizon has moved back meanwhile.
    pub fn has_fetched_timers(
        &mut self,
        fetch: &mut RangeFetch,
        last: &[u8],
        max_bytes: usize,
    ) -> Result<bool, Damaged> {
        while self.has_fetched(fetch)? {
            let before = self.last_fetched(fetch).map_or(END, |it| after(&it));
            let keys = self.stored_timer_keys(last, &before)?;
            if keys.is_empty() || self.range_copy_with(Table::Ordered, &keys).is_some() {
                return Ok(true);
            }
            *fetch = self.fetch_timers(last, max_bytes)?;
        }
        Ok(false)
    }

    /// Where a [load](DistantStep::Load) of the fetched timers that are due by `time` ends, and their size.
    pub fn draft_load(&self, fetch: &RangeFetch, time: Timestamp) -> (Option<Bytes>, usize) {
        let mut bytes = 0;
        for (key, value) in self.fetched_rows(fetch) {
            if due_of(key) > time {
                return (Some(key.clone()), bytes);
            }
            bytes += key.len() + value.len();
        }
        (self.last_fetched(fetch).map(|last| after(&last)), bytes)
    }

    /// Whether a timer that was cancelled up to this time may still be on the disk.
    pub(crate) fn has_unswept_timers(&mut self, through: Timestamp) -> Result<bool, Damaged> {
        let mut is_found = false;
        self.walk::<CancelledKey>(&[], |_, _, row| {
            is_found = row.is_some_and(|it| it.at <= through);
            !is_found
        })?;
        Ok(is_found)
    }
}
