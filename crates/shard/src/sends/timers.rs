//! Delayed sends.

use twinrun_proto::commits::Cause;
use twinrun_proto::disk::Damaged;
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::PendingSend;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::timer::TimerId;
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, Timestamp};

use super::outbox::{Outbox, first_position};
use crate::context::{Context, Halt, ensure};
use crate::in_place::{OutgoingRef, SubjectRef};
use crate::output::Note;
use crate::rows::{LiveTimer, LiveTimerKey, Timer, TimerKey, decode};
use crate::tables::Tables;

/// Numbers the timers that one entry sets.
#[derive(Default)]
pub struct Timers {
    set: u32,
}

impl Timers {
    /// For a delayed send of a commit that was made at `now`.
    pub fn set_or_cancel(
        &mut self,
        cx: &mut Context,
        from: Entity,
        cause: Option<Cause>,
        (id, send): (TimerId, &OutgoingRef),
        now: Timestamp,
    ) -> Result<(), Damaged> {
        let mut send: Outgoing = decode(send.encoded)?;
        if let Some(cancelled) = send.cancelled_timer() {
            return end(cx, &from, cancelled);
        }
        let id = (cx.entry.version >= Version::SECOND && send.is_timer_of(&from)).then_some(id);
        let due = now + send.delay.take().unwrap_or_default();
        let cause = cause.map(|it| it.text(from.as_str()));
        // A split brings timers that another shard's entries have set.
        let entry = first_position(cx.entry.shard, cx.entry.shape.shards) + cx.entry.index;
        let key = TimerKey { due: due.0, set: (entry, self.set) };
        self.set += 1;
        if let Some(id) = id {
            cx.tables.put(&LiveTimerKey(&from, id), &LiveTimer { entity: from.clone(), key })?;
        }
        cx.tables.insert(&key, &Timer { key, from, send, cause, id });
        cx.output.note(Note::TimerSet(due));
        Ok(())
    }
}

/// Forgets one of the entity's timers, whether or not it has fired.
pub fn end(cx: &mut Context, entity: &Entity, id: TimerId) -> Result<(), Damaged> {
    let slot = cx.tables.open(&LiveTimerKey(entity, id))?;
    cx.tables.delete(&slot);
    slot.row.map_or(Ok(()), |timer| cx.tables.remove(&timer.key))
}

/// Whether this is a timer that was cancelled after it had fired.
#[inline]
pub fn is_cancelled(tables: &mut Tables, subject: &SubjectRef) -> Result<bool, Damaged> {
    let Some(Purpose::Timer(id)) = subject.purpose() else { return Ok(false) };
    Ok(!tables.is_timer_live(&subject.entity.to_entity(), id)?)
}

impl Tables {
    pub fn is_timer_live(&mut self, entity: &Entity, id: TimerId) -> Result<bool, Damaged> {
        Ok(self.size_of(&LiveTimerKey(entity, id))? > 0)
    }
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
        if let Some(Timer { from, send, cause, id, .. }) = slot.row.take() {
            cx.tables.delete(&slot);
            let Outgoing { to, handler, body, bounce, delay: _ } = send;
            let purpose = match id {
                Some(id) => Purpose::Timer(id),
                None if bounce.is_some() => Purpose::Bouncing,
                None => Purpose::Plain,
            };
            let is_direct = false;
            outbox.post(
                cx,
                &PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct },
            )?;
        }
        cx.output.note(Note::TimerFired);
    }
    Ok(())
}
