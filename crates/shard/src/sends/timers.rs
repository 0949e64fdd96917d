//! Delayed sends.

use std::time::Duration;

use twinrun_proto::commits::Cause;
use twinrun_proto::disk::Damaged;
use twinrun_proto::limits::{ATTEMPT_TIME, STAMP_LIFE};
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::SendId;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::timer::TimerId;
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, Seal, Timestamp};

use super::distant;
use super::outbox::{Outbox, first_position};
use super::queue::Received;
use crate::context::{Context, Halt, ensure};
use crate::output::Note;
use crate::rows::{
    LiveTimer, LiveTimerExtra, LiveTimerKey, Timer, TimerBase, TimerBaseKey, TimerKey,
};
use crate::tables::Tables;

/// Numbers the timers that one entry sets.
#[derive(Default)]
pub struct Timers {
    set: u32,
}

impl Timers {
    pub fn set(
        &mut self,
        cx: &mut Context,
        from: Entity,
        cause: Option<Cause>,
        (id, mut send): (TimerId, Outgoing),
        clock: Timestamp,
    ) -> Result<(), Damaged> {
        let has_id = cx.entry.version >= Version::CANCELLABLE_TIMERS && send.is_timer_of(&from);
        let (id, delay) = (has_id.then_some(id), send.delay.take().unwrap_or_default());
        let due = advance_base(cx, &from, clock, age_of(clock, cx))? + delay;
        let cause = cause.and_then(|it| it.for_timer(delay)).map(|it| it.text(from.as_str()));
        // A split brings timers that another shard's entries have set.
        let entry = first_position(cx.entry.shard, cx.entry.shape.shards) + cx.entry.index;
        let set = match cx.entry.version >= Version::WITNESSED_TIMERS {
            true => in_key_order(entry, self.set),
            false => (entry, self.set),
        };
        let key = TimerKey { due: due.0, set };
        self.set += 1;
        let timer = Timer { key, from, send, cause, id };
        if distant::set(cx, &timer, delay)? {
            return Ok(());
        }
        if let Some(id) = id {
            begin(cx, &timer.from, id, key)?;
        }
        cx.tables.insert(&key, &timer);
        cx.output.note(Note::TimerSet(due));
        Ok(())
    }
}

fn begin(cx: &mut Context, entity: &Entity, id: TimerId, key: TimerKey) -> Result<(), Damaged> {
    let slot = cx.tables.open(&LiveTimerKey(entity, id))?;
    cx.tables.replace(&slot, Some(&LiveTimer::new(entity.clone(), key)));
    Ok(())
}

/// As [`end`], for a timer that may be distant.
pub fn cancel(cx: &mut Context, entity: &Entity, id: TimerId) -> Result<Option<SendId>, Damaged> {
    if cx.tables.size_of(&LiveTimerKey(entity, id))? == 0 {
        return distant::cancel(cx, entity, id).map(|()| None);
    }
    end(cx, entity, id)
}

/// Forgets one of the entity's timers, whether or not it has fired. Returns what [`note_parked`] kept.
pub fn end(cx: &mut Context, entity: &Entity, id: TimerId) -> Result<Option<SendId>, Damaged> {
    let slot = cx.tables.open(&LiveTimerKey(entity, id))?;
    cx.tables.delete(&slot);
    let Some(timer) = slot.row else { return Ok(None) };
    cx.tables.remove(&timer.key)?;
    Ok(timer.extras.get(|LiveTimerExtra::Parked(send)| Some(*send)))
}

/// A cancelled timer ends at its next try. If this send is a timer, it has none, so its cancellation
/// must be able to find it.
pub(super) fn note_parked(
    cx: &mut Context,
    Received { id, send, .. }: &Received,
) -> Result<(), Damaged> {
    if let Purpose::Timer(timer) = send.purpose
        && cx.entry.version >= Version::CANCELLED_PARKED_TIMERS
    {
        let mut slot = cx.tables.open(&LiveTimerKey(&Entity::decoded(send.to), timer))?;
        slot.row.iter_mut().for_each(|it| it.extras.set(LiveTimerExtra::Parked(*id)));
        cx.tables.save(&slot);
    }
    Ok(())
}

impl Tables {
    /// Whether a send to this entity is a timer that was cancelled after it had fired.
    #[inline]
    pub fn is_cancelled_timer(&mut self, to: &str, purpose: Purpose) -> Result<bool, Damaged> {
        let Purpose::Timer(id) = purpose else { return Ok(false) };
        Ok(self.size_of(&LiveTimerKey(&Entity::decoded(to), id))? == 0)
    }
}

/// Gives the time from which the entity's timers count, which never runs backwards.
///
/// The entity's `clock` only rises, but its `age` is judged by the leader, and the next leader's clock
/// may be behind this one's. So a base is stored for as long as it is ahead of the entity's clock.
fn advance_base(
    cx: &mut Context,
    entity: &Entity,
    clock: Timestamp,
    age: Duration,
) -> Result<Timestamp, Damaged> {
    if cx.entry.version < Version::RISING_TIMER_BASES {
        return Ok(clock + age);
    }
    let mut slot = cx.tables.open(&TimerBaseKey(entity))?;
    let at = (clock + age).max(slot.row.map_or(clock, |last| last.at));
    slot.row = (at > clock).then(|| TimerBase { entity: entity.clone(), at });
    cx.tables.save(&slot);
    Ok(at)
}

/// How much a timer is put off because its handler's clock was old by the time of the commit. That
/// clock stands still while a handler computes, and while it replays the work of its past.
fn age_of(clock: Timestamp, cx: &Context) -> Duration {
    match cx.entry.version >= Version::WITNESSED_TIMERS {
        // The entry's time is one machine's word, so it may delay a timer only so much.
        true => (cx.entry.at - clock).saturating_sub(STAMP_LIFE).min(ATTEMPT_TIME),
        false => Duration::ZERO,
    }
}

/// Timers that are due together fire in the order of their keys, which must be the order in which
/// they were set. But a key holds `set` as two varints, and a varint starts with its lowest 7 bits.
/// So this reverses those groups of bits, and ends each varint with a 1 that fixes its length.
fn in_key_order(entry: u64, count: u32) -> (u64, u32) {
    let reversed = |value: u64, groups: u32| {
        (0..groups).fold(1, |varint, group| varint << 7 | value >> (7 * group) & 0x7f)
    };
    // The first has room for 63 bits. The second has 28, and no entry can set 2^27 timers.
    (reversed(entry >> 1, 9), reversed((entry & 1) << 27 | u64::from(count), 4) as u32)
}

/// Posts the sends of timers that are due by `time`.
pub fn fire(
    cx: &mut Context,
    outbox: &mut Outbox,
    timers: &[TimerKey],
    time: WitnessedTime,
) -> Result<(), Halt> {
    let now = time.get().ok_or(Halt::Void("a time that two machines do not bear out"))?;
    ensure(timers.iter().all(|timer| timer.due <= now.0), "a timer that is not due")?;
    for key in timers {
        let mut slot = cx.tables.open(key)?;
        if let Some(timer) = slot.row.take() {
            cx.tables.delete(&slot);
            let mut send = timer.into_send();
            // As a plain send, an entity's own timer would be turned away once the entity is deleted.
            let lacks_id = send.purpose == Purpose::Plain && send.to == send.from;
            if lacks_id && cx.entry.version >= Version::NAMED_OLD_TIMERS {
                let id = TimerId::new(Seal::of(key), 0);
                begin(cx, &send.from, id, *key)?;
                send.purpose = Purpose::Timer(id);
            }
            outbox.post(cx, &send)?;
        }
        cx.output.note(Note::TimerFired);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use twinrun_proto::outcome::{Commit, Ending};

    use super::*;
    use crate::entry::Item;
    use crate::rig::{Rig, account, request};
    use crate::sends::{FiringOrder, NextTimers};

    /// Sets timers with these numbers as their bodies: 300 in one entry, and then one in each.
    fn set_timers(rig: &mut Rig, mut numbers: std::ops::Range<u32>) {
        let (ann, mut count) = (account("ann"), 300);
        let timer = |number: u32| Outgoing {
            to: ann.clone(),
            handler: "note".into(),
            body: number.to_string().into(),
            delay: Some(Duration::from_secs(1)),
            bounce: None,
        };
        while !numbers.is_empty() {
            let subject = request(&ann, &numbers.start.to_string()).subject;
            let sends =
                numbers.by_ref().take(std::mem::replace(&mut count, 1)).map(timer).collect();
            let commit = Ending::Commit(Commit { sends, ..rig.commit(&ann) });
            let turn = rig.turn(&subject, commit);
            rig.apply(vec![turn]);
        }
    }

    #[test]
    fn a_delay_does_not_run_out_while_its_handlers_clock_stands_still() {
        for (clock_age, due_after) in [(0, 8), (2, 8), (9, 15), (3600, 68)] {
            let (mut rig, ann, seconds) = (Rig::new(), account("ann"), Duration::from_secs);
            let (to, handler, delay) = (ann.clone(), "note".into(), Some(seconds(8)));
            let timer = Outgoing { to, handler, body: "1".into(), delay, bounce: None };
            let commit = Ending::Commit(Commit { sends: vec![timer], ..rig.commit(&ann) });
            let (turn, clock) = (rig.turn(&request(&ann, "k").subject, commit), rig.now);
            (rig.version, rig.now) = (Version::WITNESSED_TIMERS, clock + seconds(clock_age));
            rig.apply(vec![turn]);
            let due = rig.state.tables.all::<TimerKey>().unwrap().next().unwrap().key.due;
            assert_eq!(Timestamp(due) - clock, seconds(due_after));
        }
    }

    /// The first leader's clock is 4 s ahead of the entity's, and the next leader's is not.
    #[test]
    fn timers_with_equal_delays_keep_their_order_under_two_leaders() {
        let (mut rig, ann, seconds) = (Rig::new(), account("ann"), Duration::from_secs);
        let start = rig.now;
        rig.version = Version::RISING_TIMER_BASES;
        for (body, clock, leaders_clock, bases) in [("1", 0, 4, 1), ("2", 1, 1, 1), ("3", 2, 2, 0)]
        {
            let (to, handler, delay) = (ann.clone(), "note".into(), Some(seconds(8)));
            let timer = Outgoing { to, handler, body: body.into(), delay, bounce: None };
            rig.now = start + seconds(clock);
            let commit = Ending::Commit(Commit { sends: vec![timer], ..rig.commit(&ann) });
            let turn = rig.turn(&request(&ann, body).subject, commit);
            rig.now = start + seconds(leaders_clock);
            assert_eq!(rig.apply(vec![turn]).voided, 0);
            assert_eq!(rig.state.tables.all::<TimerBaseKey>().unwrap().count(), bases);
            rig.term += 1;
        }
        let due = rig.state.tables.all::<TimerKey>().unwrap().map(|timer| timer.send.body);
        assert_eq!(due.collect::<Vec<_>>(), ["1", "2", "3"], "a later timer is due first");
    }

    #[test]
    fn timers_that_are_due_together_are_listed_in_the_order_in_which_they_were_set() {
        let mut rig = Rig::new();
        rig.version = Version::WITNESSED_TIMERS;
        set_timers(&mut rig, 0..599);
        let listed = rig.state.tables.all::<TimerKey>().unwrap().map(|timer| timer.send.body);
        assert_eq!(listed.collect::<Vec<_>>(), Vec::from_iter((0..599).map(|it| it.to_string())));
    }

    #[test]
    fn timers_that_an_earlier_release_set_fire_in_the_order_in_which_they_were_set() {
        for batch in [7, 256, 1000] {
            let mut rig = Rig::new();
            rig.version = Version::RELEASE_0_3;
            set_timers(&mut rig, 0..200);
            rig.now = rig.now + Duration::from_secs(1);
            set_timers(&mut rig, 200..800);
            rig.version = Version::WITNESSED_TIMERS;
            set_timers(&mut rig, 800..1200);

            let (mut order, mut fired) = (FiringOrder::default(), Vec::new());
            let time = WitnessedTime::agreed(rig.now + Duration::from_secs(1));
            loop {
                let tables = &mut rig.state.tables;
                let timers = match order.next(tables, time.at, batch).unwrap() {
                    NextTimers::Sorting | NextTimers::NoneBefore(_) => continue,
                    NextTimers::Listed(timers) if timers.is_empty() => break,
                    NextTimers::Listed(timers) => timers,
                };
                fired.extend(timers.iter().map(|key| tables.get(key).unwrap().unwrap().send.body));
                assert_eq!(rig.apply(vec![Item::Fire { timers, time }]).voided, 0);
            }
            assert_eq!(fired, Vec::from_iter((0..1200).map(|it| it.to_string())), "{batch}");
        }
    }
}
