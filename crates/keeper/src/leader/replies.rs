//! Answers clients. A committed invocation's reply waits for its direct sends.
//!
//! That they have committed is never the leader's word. The reply either carries their receivers'
//! proven receipts, or is asked of the log again once the sending shard's replicas know the answer.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use smallvec::SmallVec;
use twinrun_proto::client::{Receipts, Reply, Sends};
use twinrun_proto::disk::Damaged;
use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::{Concluded, End, Proven, Reading};
use twinrun_proto::stream::Receipt;
use twinrun_proto::{Entity, InvocationId, Moment, Seal, ShardId};
use twinrun_shard::entry::Item;
use twinrun_shard::rows::OutstandingKey;
use twinrun_shard::sends::sends_of;

use super::action::Action;
use super::load::Load;
use super::proposal::Proposal;
use super::timing::{FORGET_REPLY_AFTER, TELL_PENDING_AFTER, WAITING_REPLY_COUNTS_FOR};
use crate::lane::Asker;
use crate::{Map, tighten};

pub type Askers = SmallVec<[Asker; 1]>;

/// A proven outcome, and who is to be given it.
pub struct Owed {
    pub outcome: Proven<Concluded>,
    pub entity: Entity,
    pub askers: Askers,
}

/// What a leader knows of a send when its invocation is repeated.
pub enum Known<'a> {
    Committed(&'a Proven<Receipt>),
    /// The log has learned how it ended.
    Settled,
    Pending,
}

struct Waiting {
    owed: Owed,
    /// How many of the askers have been told that a send is pending.
    told: usize,
    sends_left: usize,
    /// `None` once a send has ended with no receipt to show for it.
    receipts: Option<Receipts>,
    since: Moment,
    is_counted: bool,
}

pub struct Replies {
    waiting: Map<InvocationId, Box<Waiting>>,
    /// By receiver: the sends that are waited for, in order of position.
    awaited: Map<ShardId, VecDeque<(u64, InvocationId)>>,
    counted: usize,
    sweep_at: Moment,
    faults: Faults,
}

/// Where a finished reply goes.
pub struct Sinks<'a> {
    pub proposal: &'a mut Proposal,
    pub load: &'a mut Load,
    pub actions: &'a mut Vec<Action>,
}

impl Replies {
    pub fn new(faults: Faults) -> Self {
        let (waiting, awaited, counted, sweep_at) = Default::default();
        Self { waiting, awaited, counted, sweep_at, faults }
    }

    /// For an invocation that has just ended.
    pub fn conclude(&mut self, now: Moment, owed: Owed, actions: &mut Vec<Action>) {
        let Concluded { id, ref conclusion, ref sends } = owed.outcome.statement;
        if *sends != Sends::Pending {
            return self.give(owed, Receipts::new(), actions);
        }
        let sends_left = sends_of(conclusion).map(|send| self.await_send(send, id)).count();
        let waiting = Waiting { sends_left, is_counted: true, ..Waiting::new(now, owed) };
        self.waiting.insert(id, Box::new(waiting));
        self.counted += 1;
    }

    /// For an invocation that had ended before.
    pub fn repeat<'a>(
        &mut self,
        now: Moment,
        owed: Owed,
        mut known: impl FnMut(OutstandingKey) -> Result<Known<'a>, Damaged>,
        sinks: Sinks,
    ) -> Result<(), Damaged> {
        let Concluded { id, ref conclusion, ref sends } = owed.outcome.statement;
        if *sends != Sends::Pending {
            self.give(owed, Receipts::new(), sinks.actions);
            return Ok(());
        }
        let sends = sends_of(conclusion).map(|send| Ok((send, known(send)?)));
        let sends = sends.collect::<Result<Vec<_>, Damaged>>()?;
        if let Some(waiting) = self.waiting.get_mut(&id) {
            waiting.owed.askers.extend(owed.askers);
            return Ok(());
        }
        let mut waiting = Waiting::new(now, owed);
        for (send, known) in sends {
            match known {
                Known::Committed(receipt) => waiting.note_end(Some(receipt)),
                Known::Settled => waiting.note_end(None),
                Known::Pending => {
                    waiting.sends_left += 1;
                    self.await_send(send, id);
                }
            }
        }
        match waiting.sends_left {
            0 => self.finish(waiting, sinks.proposal, sinks.actions),
            _ => _ = self.waiting.insert(id, Box::new(waiting)),
        }
        Ok(())
    }

    /// These sends to `to` have ended: by this receipt, or else as the log now records.
    pub fn note_ended(
        &mut self,
        now: Moment,
        (to, positions): (ShardId, &Positions),
        receipt: Option<&Proven<Receipt>>,
        sinks: Sinks,
    ) {
        let Some(awaited) = self.awaited.get_mut(&to) else { return };
        let mut ended = SmallVec::<[InvocationId; 16]>::new();
        for range in positions.ranges() {
            let place = |position| awaited.partition_point(|(it, _)| *it < position);
            let places = place(range.start)..place(range.end);
            ended.extend(awaited.drain(places).map(|(_, id)| id));
        }
        for id in ended {
            let Entry::Occupied(mut entry) = self.waiting.entry(id) else { continue };
            entry.get_mut().note_end(receipt);
            entry.get_mut().sends_left -= 1;
            if entry.get().sends_left == 0 {
                let waiting = entry.remove();
                if waiting.is_counted {
                    self.counted -= 1;
                    sinks.load.note_finished(now - waiting.since);
                }
                self.finish(*waiting, sinks.proposal, sinks.actions);
            }
        }
    }

    pub fn poll(&mut self, now: Moment, actions: &mut Vec<Action>) {
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + TELL_PENDING_AFTER / 2;
        tighten(&mut self.waiting);
        let before = self.waiting.len();
        self.waiting.retain(|_, waiting| {
            let (waited, Owed { outcome, entity, askers }) = (now - waiting.since, &waiting.owed);
            if waited > TELL_PENDING_AFTER {
                for asker in &askers[waiting.told..] {
                    let reply = concluded(&self.faults, entity, outcome.clone(), Receipts::new());
                    actions.push(Action::Reply(*asker, reply));
                }
                waiting.told = askers.len();
            }
            if waited > WAITING_REPLY_COUNTS_FOR {
                self.counted -= usize::from(std::mem::take(&mut waiting.is_counted));
            }
            waited < FORGET_REPLY_AFTER
        });
        if self.waiting.len() < before {
            for awaited in self.awaited.values_mut() {
                awaited.retain(|(_, id)| self.waiting.contains_key(id));
            }
        }
    }

    /// How many replies count as work in hand.
    pub fn counted(&self) -> usize {
        self.counted
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn answer_read(&self, asker: Asker, mut reading: Proven<Reading>) -> Action {
        if let Some(record) = &mut reading.statement.record
            && let Some(hit) =
                self.faults.chance(FaultKind::FlipReply, Some(&reading.statement.entity))
        {
            record.value = hit.corrupt(&record.value);
        }
        Action::Reply(asker, Reply::Read(reading))
    }

    fn await_send(&mut self, OutstandingKey { to, position }: OutstandingKey, id: InvocationId) {
        let awaited = self.awaited.entry(to).or_default();
        match awaited.back() {
            Some((last, _)) if *last > position => {
                awaited.insert(awaited.partition_point(|(it, _)| *it < position), (position, id));
            }
            _ => awaited.push_back((position, id)),
        }
    }

    fn finish(&self, waiting: Waiting, proposal: &mut Proposal, actions: &mut Vec<Action>) {
        let Waiting { owed, receipts, .. } = waiting;
        if let Some(receipts) = receipts {
            return self.give(owed, receipts, actions);
        }
        for asker in owed.askers {
            let (entity, id) = (owed.entity.clone(), owed.outcome.statement.id);
            proposal.ask(asker, Item::Recall { entity, id, nonce: Seal::default() });
        }
    }

    fn give(&self, owed: Owed, receipts: Receipts, actions: &mut Vec<Action>) {
        let Owed { outcome, entity, mut askers } = owed;
        let Some(last) = askers.pop() else { return };
        for asker in askers {
            let reply = concluded(&self.faults, &entity, outcome.clone(), receipts.clone());
            actions.push(Action::Reply(asker, reply));
        }
        actions.push(Action::Reply(last, concluded(&self.faults, &entity, outcome, receipts)));
    }
}

impl Waiting {
    fn new(since: Moment, owed: Owed) -> Self {
        let receipts = Some(Receipts::new());
        Self { owed, told: 0, sends_left: 0, receipts, since, is_counted: false }
    }

    fn note_end(&mut self, receipt: Option<&Proven<Receipt>>) {
        match (&mut self.receipts, receipt) {
            (Some(receipts), Some(receipt)) if receipts.contains(receipt) => {}
            (Some(receipts), Some(receipt)) => receipts.push(receipt.clone()),
            _ => self.receipts = None,
        }
    }
}

/// The reply, after an injected fault has had its chance.
fn concluded(
    faults: &Faults,
    entity: &Entity,
    mut outcome: Proven<Concluded>,
    receipts: Receipts,
) -> Reply {
    if let Some(hit) = faults.chance(FaultKind::FlipReply, Some(entity)) {
        let conclusion = &mut outcome.statement.conclusion;
        match &mut conclusion.end {
            End::Committed { result, .. } => *result = hit.corrupt(result),
            _ => conclusion.attempts ^= 1,
        }
    }
    Reply::Concluded { outcome, receipts }
}
