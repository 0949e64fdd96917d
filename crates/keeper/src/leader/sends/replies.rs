//! Answers clients. An outcome is given at once, and the proof of its direct sends follows.
//!
//! That they have committed is never the leader's word. The client gets their receivers' proven
//! receipts, mostly from the receivers themselves. Failing those, the outcome is asked of the log
//! again once the sending shard's replicas know the answer.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::ops::Range;

use smallvec::SmallVec;
use twinrun_proto::bundle::Bundler;
use twinrun_proto::client::{Reply, Sends, ToClient};
use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::Damaged;
use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::{Concluded, End, EntryProof, Proven, Reading, Statement};
use twinrun_proto::stream::Receipt;
use twinrun_proto::time::Date;
use twinrun_proto::{Entity, InvocationId, Moment, Seal, ShardId, prefetch};
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::OutstandingKey;
use twinrun_shard::sends::{recall_bytes, sends_of};

use super::awaited::Awaited;
use crate::asker::Asker;
use crate::callers::Caller;
use crate::env::Env;
use crate::leader::budget::{Budget, Permit};
use crate::leader::proposal::Proposal;
use crate::leader::timing::{FORGET_REPLY_AFTER, SWEEP_REPLIES_EVERY, WAITING_REPLY_COUNTS_FOR};
use crate::out::Out;
use crate::peer::streams::Waiters;
use crate::{ClientId, Map, Output, tighten};

pub type Askers = SmallVec<[Asker; 1]>;

/// A proven outcome, and who is to be given it.
pub struct Owed {
    /// With the seal that it was given when its entry was applied.
    pub outcome: (Concluded, Seal),
    pub entity: Entity,
    /// Of its idempotency key.
    pub date: Option<Date>,
    pub askers: Askers,
}

/// What a leader knows of a send when its invocation is repeated.
pub enum Known<'a> {
    Committed(&'a Proven<Receipt>),
    /// The log has learned how it ended.
    Settled,
    Pending,
}

/// Callers that have an outcome whose sends are pending.
struct Waiting {
    entity: Entity,
    date: Option<Date>,
    askers: Askers,
    /// Whether the first asker is the one that the offers name, whom the receivers tell.
    is_named: bool,
    /// The repeats that have yet to hear that a send is still queued, each with its time.
    repeats: Vec<(Moment, Asker)>,
    sends_left: usize,
    /// A send has ended with no receipt to show for it.
    needs_recall: bool,
    since: Moment,
    /// The call's, which it keeps for a while so that a slow receiver slows its senders.
    permit: Option<Permit>,
}

pub struct Replies {
    waiting: Map<InvocationId, Waiting>,
    /// By receiver.
    awaited: Map<ShardId, Awaited<(InvocationId, Option<Caller>)>>,
    /// The callers whose outcomes are to be asked of the log again.
    recalls: VecDeque<(Asker, Entity, KeyId)>,
    sweep_at: Moment,
    /// What the entry that is being acted on has to say.
    bundler: Bundler<ClientId>,
    faults: Faults,
}

impl Replies {
    pub fn new(faults: Faults) -> Self {
        let (waiting, awaited, recalls, sweep_at, bundler) = Default::default();
        Self { waiting, awaited, recalls, sweep_at, bundler, faults }
    }

    /// For an invocation that has just ended. It takes the permit if the caller has sends to wait for.
    pub fn conclude(
        &mut self,
        now: Moment,
        owed: Owed,
        permit: &mut Option<Permit>,
        out: &mut Out,
    ) {
        let Owed { outcome, entity, date, askers } = owed;
        let Concluded { id, ref conclusion, ref sends } = outcome.0;
        if *sends != Sends::Pending {
            return self.give(outcome, &entity, &askers);
        }
        let caller = askers.first().and_then(|asker| out.callers.name(*asker));
        let mut waiting = Waiting {
            is_named: true,
            permit: permit.take(),
            ..Waiting::new(now, entity, date, askers)
        };
        for OutstandingKey { to, position } in sends_of(conclusion) {
            self.awaited.entry(to).or_default().insert(position, (id, caller));
            waiting.sends_left += 1;
        }
        self.give(outcome, &waiting.entity, &waiting.askers);
        self.waiting.insert(id, waiting);
    }

    /// For an invocation that had ended before.
    pub fn repeat<'a>(
        &mut self,
        now: Moment,
        Owed { outcome, entity, date, askers }: Owed,
        mut known: impl FnMut(OutstandingKey) -> Result<Known<'a>, Damaged>,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let Concluded { id, ref conclusion, ref sends } = outcome.0;
        let (is_pending, sends) =
            (*sends == Sends::Pending, sends_of(conclusion).collect::<Vec<_>>());
        self.give(outcome, &entity, &askers);
        if !is_pending {
            return Ok(());
        }
        // This goes out ahead of the outcome, which waits for the entry's bundle.
        askers.iter().for_each(|asker| out.reply(*asker, Reply::Repeated));
        let repeats = askers.iter().map(|asker| (now, *asker)).collect();
        let mut waiting = Waiting { repeats, ..Waiting::new(now, entity, date, askers) };
        let (mut pending, mut given) = (Vec::new(), Vec::new());
        for send in sends {
            match known(send)? {
                Known::Committed(_) if given.contains(&send.to) => {}
                Known::Committed(receipt) => {
                    given.push(send.to);
                    out.give_receipt(waiting.askers[..].into(), receipt);
                }
                Known::Settled => waiting.needs_recall = true,
                Known::Pending => pending.push(send),
            }
        }
        if let Some(earlier) = self.waiting.get_mut(&id) {
            // A send that ended before this repeat may have no receipt that can still be given.
            earlier.needs_recall |= waiting.needs_recall || pending.len() > earlier.sends_left;
            earlier.is_named &=
                earlier.askers.first().is_some_and(|it| !waiting.askers.contains(it));
            waiting.askers.retain(|asker| !earlier.askers.contains(asker));
            earlier.askers.extend(waiting.askers);
            earlier.repeats.extend(waiting.repeats);
        } else if pending.is_empty() {
            waiting.finish(id, &mut self.recalls);
        } else {
            waiting.sends_left = pending.len();
            for OutstandingKey { to, position } in pending {
                self.awaited.entry(to).or_default().insert(position, (id, None));
            }
            self.waiting.insert(id, waiting);
        }
        Ok(())
    }

    /// An inquiry from the time `asked` has found this send in its receiver's queue. That is no news
    /// for a later repeat, as the send may have committed in between.
    pub fn note_queued(&mut self, send: OutstandingKey, asked: Moment, out: &mut Out) {
        let Some(awaited) = self.awaited.get(&send.to) else { return };
        for (_, (id, _)) in awaited.within(send.position..send.position.saturating_add(1)) {
            let Some(waiting) = self.waiting.get_mut(id) else { continue };
            for (_, asker) in waiting.repeats.extract_if(.., |(at, _)| *at <= asked) {
                out.reply(asker, Reply::SendQueued);
            }
        }
    }

    /// The calls that wait for the sends of a batch.
    pub fn waiters(&self, to: ShardId, batch: Range<u64>) -> Waiters {
        let mut waiters = Waiters::new();
        if let Some(awaited) = self.awaited.get(&to) {
            for (position, (_, caller)) in awaited.within(batch.clone()) {
                caller.inspect(|caller| waiters.push((position - batch.start, *caller)));
            }
        }
        waiters
    }

    /// These sends to `to` have ended. Either a receipt shows it, which the named callers of some
    /// positions have been given already, or else the log now records it.
    pub fn note_ended(
        &mut self,
        now: Moment,
        (to, positions): (ShardId, &Positions),
        receipt: Option<(&Proven<Receipt>, &Positions)>,
        budget: &mut Budget,
        out: &mut Out,
    ) {
        let Some(awaited) = self.awaited.get_mut(&to) else { return };
        for (_, (id, _)) in positions.ranges().iter().flat_map(|it| awaited.within(it.clone())) {
            self.waiting.get(id).into_iter().for_each(prefetch);
        }
        let mut untold = SmallVec::new();
        awaited.take(positions, |position, (id, _)| {
            let Entry::Occupied(mut entry) = self.waiting.entry(id) else { return };
            let waiting = entry.get_mut();
            match receipt {
                Some((_, told)) => {
                    let is_told = waiting.is_named && told.contains(position);
                    untold.extend(waiting.askers.iter().skip(is_told.into()).copied());
                }
                None => waiting.needs_recall = true,
            }
            waiting.sends_left -= 1;
            if waiting.sends_left == 0 {
                if let Some(permit) = waiting.permit.take() {
                    budget.release([permit]);
                    budget.load.note_finished(now - waiting.since);
                }
                entry.remove().finish(id, &mut self.recalls);
            }
        });
        if let Some((receipt, _)) = receipt {
            out.give_receipt(untold, receipt);
        }
    }

    /// Logs recalls as far as there is room for their answers, which list every bounce.
    pub fn recall(
        &mut self,
        env: &Env,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        while self.can_recall(env, proposal)
            && let Some((asker, entity, key)) = self.recalls.pop_front()
        {
            proposal.questions.push(env, asker, recall_bytes(tables, key)?.all);
            proposal.push(Item::recall(entity, key, Seal::default()));
        }
        Ok(())
    }

    pub fn can_recall(&self, env: &Env, proposal: &Proposal) -> bool {
        !self.recalls.is_empty() && proposal.questions.has_room_for_large(env, 0)
    }

    pub fn poll(&mut self, now: Moment, budget: &mut Budget) {
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + SWEEP_REPLIES_EVERY;
        tighten(&mut self.waiting);
        let before = self.waiting.len();
        self.waiting.retain(|_, waiting| {
            if now - waiting.since > WAITING_REPLY_COUNTS_FOR {
                budget.release(waiting.permit.take());
            }
            now - waiting.since < FORGET_REPLY_AFTER
        });
        if self.waiting.len() < before {
            for awaited in self.awaited.values_mut() {
                awaited.retain(|(id, _)| self.waiting.contains_key(id));
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Gives calls a statement of the entry that is being acted on. Its seal must be the one that was
    /// made when the entry was applied.
    pub fn answer(
        &mut self,
        calls: impl IntoIterator<Item = (ClientId, u64)>,
        statement: &impl Statement,
        seal: Seal,
    ) {
        self.bundler.add(calls, statement, seal);
    }

    pub fn answer_read(&mut self, asker: Asker, mut reading: Reading, seal: Seal) {
        if let Some(record) = &mut reading.record
            && let Some(hit) = self.faults.chance(FaultKind::FlipReply, Some(&reading.entity))
        {
            record.value = hit.corrupt(&record.value);
        }
        self.answer(asker.call(), &reading, seal);
    }

    /// Sends each client all its answers from the entry.
    pub fn finish_entry(&mut self, proof: &EntryProof, out: &mut Out) {
        self.bundler.finish(proof, |to, it| out.push(Output::Client(to, ToClient::Proven(it))));
    }

    #[inline]
    fn give(&mut self, (mut outcome, seal): (Concluded, Seal), entity: &Entity, askers: &[Asker]) {
        if !askers.is_empty()
            && let Some(hit) = self.faults.chance(FaultKind::FlipReply, Some(entity))
        {
            match &mut outcome.conclusion.end {
                End::Committed { result, .. } => *result = hit.corrupt(result),
                _ => outcome.conclusion.attempts ^= 1,
            }
        }
        self.answer(askers.iter().filter_map(|asker| asker.call()), &outcome, seal);
    }
}

impl Waiting {
    fn new(since: Moment, entity: Entity, date: Option<Date>, askers: Askers) -> Self {
        Self {
            entity,
            date,
            askers,
            is_named: false,
            repeats: Vec::new(),
            sends_left: 0,
            needs_recall: false,
            since,
            permit: None,
        }
    }

    fn finish(self, id: InvocationId, recalls: &mut VecDeque<(Asker, Entity, KeyId)>) {
        if self.needs_recall {
            let key = KeyId { id, date: self.date };
            recalls.extend(self.askers.into_iter().map(|asker| (asker, self.entity.clone(), key)));
        }
    }
}
