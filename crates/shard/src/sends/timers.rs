//! Delayed sends.

use twinrun_proto::commits::Cause;
use twinrun_proto::disk::Damaged;
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::PendingSend;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::{Entity, Timestamp};

use super::outbox::{Outbox, first_position};
use crate::context::{Context, Halt, ensure};
use crate::in_place::OutgoingRef;
use crate::output::Note;
use crate::rows::{Timer, TimerKey, decode};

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
        send: &OutgoingRef,
        due: Timestamp,
    ) -> Result<(), Damaged> {
        let send = Outgoing { delay: None, ..decode(send.encoded)? };
        let cause = cause.map(|it| it.text(from.as_str()));
        // A split brings timers that another shard's entries have set.
        let entry = first_position(cx.entry.shard, cx.entry.shape.shards) + cx.entry.index;
        let key = TimerKey { due: due.0, set: (entry, self.set) };
        self.set += 1;
        cx.tables.insert(&key, &Timer { key, from, send, cause });
        cx.output.note(Note::TimerSet(due));
        Ok(())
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
        if let Some(Timer { from, send, cause, .. }) = slot.row.take() {
            cx.tables.delete(&slot);
            let Outgoing { to, handler, body, bounce, delay: _ } = send;
            let purpose = if bounce.is_some() { Purpose::Bouncing } else { Purpose::Plain };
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
