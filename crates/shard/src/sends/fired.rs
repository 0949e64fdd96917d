//! Finds out, for an export, which of the timers that have fired, or that are distant, are still to run.
//!
//! One that was cancelled since keeps its send until its turn. Its [`LiveTimer`] row is gone, but there are
//! too many of those rows to give them all to the export's reader.

use std::collections::BTreeSet;

use bytes::Bytes;
use twinrun_proto::disk::{Row, Table};
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::PendingSend;
use twinrun_proto::timer::TimerId;
use twinrun_proto::{Entity, codec};

use crate::rows::{
    BatchKey, BookKey, CancelledKey, Key, LiveTimer, LiveTimerKey, Timer, TimerKey, TimerName,
};
use crate::tables::Map;

/// Gathered from all rows of the book, in any order.
#[derive(Default)]
pub struct FiredTimers {
    live: Map<TimerName, TimerKey>,
    in_streams: Vec<(Entity, TimerId)>,
    unswept: BTreeSet<TimerName>,
}

impl FiredTimers {
    /// A row that does not decode fails the check of its pass.
    pub fn note(&mut self, key: &[u8], row: &[u8]) {
        match key.split_first() {
            Some((&LiveTimerKey::PREFIX, key)) => {
                let due = LiveTimerKey::decode(row).ok().map(|timer| timer.key);
                self.live.extend(TimerName::in_key(key).ok().zip(due));
            }
            Some((&CancelledKey::PREFIX, key)) => self.unswept.extend(TimerName::in_key(key)),
            Some((&BatchKey::PREFIX, _)) => {
                let Ok(row) = BatchKey::decode(row) else { return };
                for (_, send) in row.batch.sends().flatten() {
                    if let Purpose::Timer(id) = send.purpose {
                        self.in_streams.push((send.to, id));
                    }
                }
            }
            _ => {}
        }
    }

    pub fn is_cancelled(&self, send: &PendingSend) -> bool {
        TimerName::of_send(send).is_some_and(|timer| !self.live.contains_key(&timer))
    }

    pub fn is_unswept(&self, distant: &Timer) -> bool {
        distant.name().is_some_and(|name| self.unswept.contains(&name))
    }

    /// A batch is exported whole, so its reader needs the rows of the timers in it.
    pub fn rows_for_streams(&self) -> impl Iterator<Item = Row> {
        self.in_streams.iter().filter_map(|(entity, id)| {
            let key = *self.live.get(&TimerName::new(entity, *id))?;
            let value = codec::encode(&LiveTimer::new(entity.clone(), key));
            let key = Bytes::copy_from_slice(&LiveTimerKey(entity, *id).raw());
            Some(Row { table: Table::Metadata, key, value })
        })
    }
}
