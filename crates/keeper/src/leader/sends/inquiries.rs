//! Finds out what became of direct sends that were still queued when their batch was acknowledged.
//!
//! A repeat of their invocation is answered from the sender's rows, which must therefore learn how
//! each one ended. An inquiry about a send that is still queued costs no log entry, unless a repeat
//! waits for the answer.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Bound;

use twinrun_proto::disk::Damaged;
use twinrun_proto::positions::Positions;
use twinrun_proto::slots::SlotMap;
use twinrun_proto::{Moment, ShardId};
use twinrun_shard::Tables;
use twinrun_shard::rows::OutstandingKey;

use super::outgoing::Outgoing;
use crate::leader::timing::{FORGET_REPLY_AFTER, INQUIRE_EVERY};
use crate::peer::streams::StreamMessage;

/// How many sends are asked about in one flush.
const AT_A_TIME: usize = 1024;
const LOADED_AT_A_TIME: usize = 4096;

#[derive(Default)]
pub struct Inquiries {
    /// Each with whether a receipt has shown it committed.
    outstanding: BTreeMap<OutstandingKey, bool>,
    due: BTreeSet<OutstandingKey>,
    sweep_at: Moment,
    /// No repeat waits beyond this.
    awaited_until: Moment,
    /// The last send that the sweeps have come to, and how many there have been.
    swept: (Option<OutstandingKey>, u32),
    /// The raw key after which rows are yet to be read.
    loading: Option<bytes::Bytes>,
}

impl Inquiries {
    pub fn load(tables: &mut Tables) -> Result<Self, Damaged> {
        let mut inquiries = Self::default();
        inquiries.load_after(&[], tables).map(|()| inquiries)
    }

    fn load_after(&mut self, after: &[u8], tables: &mut Tables) -> Result<(), Damaged> {
        let portion = tables.portion::<OutstandingKey>(after, LOADED_AT_A_TIME)?;
        self.loading = portion.next;
        for (_, row) in portion.rows {
            self.outstanding.entry(row.send.id.into()).or_insert(false);
        }
        Ok(())
    }

    /// Its receipt may have passed already, so it is asked about at once.
    pub fn note_outstanding(&mut self, send: OutstandingKey) {
        self.outstanding.insert(send, false);
        self.due.insert(send);
    }

    pub fn note_settled(&mut self, to: ShardId, positions: &Positions) {
        for range in positions.ranges() {
            let keys = OutstandingKey::range(to, range);
            self.outstanding.extract_if(keys, |_, _| true).for_each(drop);
        }
    }

    pub fn note_committed(&mut self, to: ShardId, positions: &Positions) {
        for range in positions.ranges() {
            for (send, is_known) in self.outstanding.range_mut(OutstandingKey::range(to, range)) {
                if !mem::replace(is_known, true) {
                    self.due.insert(*send);
                }
            }
        }
    }

    /// A caller waits for this send.
    pub fn hurry(&mut self, now: Moment, send: OutstandingKey) {
        self.awaited_until = now + FORGET_REPLY_AFTER;
        if self.outstanding.contains_key(&send) {
            self.due.insert(send);
        }
    }

    pub fn poll(
        &mut self,
        now: Moment,
        slots: &SlotMap,
        tables: &mut Tables,
        outgoing: &mut Vec<Outgoing>,
    ) -> Result<(), Damaged> {
        if let Some(after) = self.loading.take() {
            self.load_after(&after, tables)?;
        }
        let mut silences = 0;
        if now >= self.sweep_at && self.due.is_empty() {
            self.sweep_at = now + INQUIRE_EVERY;
            silences = self.sweep();
        }
        let mut by_receiver = BTreeMap::<_, Vec<_>>::new();
        for key in std::iter::from_fn(|| self.due.pop_first()).take(AT_A_TIME) {
            if let Some(row) = tables.get(&key)? {
                by_receiver.entry(slots.shard_of(&row.send.to)).or_default().push(row.send);
            }
        }
        let ask = |(to, sends)| Outgoing::Ask {
            to,
            silences,
            message: StreamMessage::Inquiry(sends, (now < self.awaited_until).then_some(now.0)),
        };
        outgoing.extend(by_receiver.into_iter().map(ask));
        Ok(())
    }

    pub fn next_wake(&self, now: Moment) -> Moment {
        match (self.due.is_empty() && self.loading.is_none(), self.outstanding.is_empty()) {
            (false, _) => now,
            (true, false) => self.sweep_at,
            (true, true) => Moment::NEVER,
        }
    }

    /// Makes the next sends due. Returns how many times it has been through them all.
    fn sweep(&mut self) -> u32 {
        let (after, rounds) = self.swept;
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let sends = self.outstanding.range((start, Bound::Unbounded)).map(|(send, _)| *send);
        self.due.extend(sends.take(AT_A_TIME));
        self.swept = match self.due.last().filter(|_| self.due.len() == AT_A_TIME) {
            Some(last) => (Some(*last), rounds),
            None => (None, rounds.wrapping_add(1)),
        };
        rounds
    }
}
