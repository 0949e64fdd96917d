//! Borrows the entities that this shard's invocations call, and decides when to return them.
//!
//! All the invocations of one host share its loans. A loan goes back when none of them needs it, or
//! when it is recalled and none of them has a right to keep it.
//!
//! Cycles are broken by age, as in wound-wait: an invocation keeps a loan only from younger ones. One
//! that gives way has computed nothing, so it loses only time, and it keeps its age. It asks again
//! once its other entities have come. One that has them all waits for nothing but its run, and has that first.
//!
//! Even the oldest gives way after a while, so that an entity which is down or held does not block
//! those that are borrowed beside it. That while doubles each time, so in the end it is long enough.

use std::time::Duration;

use slotmap::SlotMap;
use twinrun_proto::atomic::loan::{Parties, Priority, Signal};
use twinrun_proto::disk::Damaged;
use twinrun_proto::{Entity, Moment};
use twinrun_shard::entry::Atomic;

use super::waiters::Waiters;
use super::{Actions, Resend};
use crate::Map;
use crate::leader::invocation::NeedId;
use crate::leader::timing::{KEEP_RECALLED_FOR, KEEP_RECALLED_IN_LINE_FOR};

/// The average time of a loan moves by one part in so many towards each new one.
const AVERAGED_OVER: u32 = 64;
/// A wait of this many times that average is no sign of a blocked entity.
const USUAL_WAITS: u32 = 4;
/// With its surveys and its wait for postings, a read takes about this many times as long as a call.
const READ_LENGTH: u32 = 4;
/// A longer wait is for a blocked entity, and says nothing about the others.
const LONGEST_USUAL_WAIT: Duration = Duration::from_millis(250);

/// `T` tells what each need is for.
pub struct Borrower<T> {
    pub needs: SlotMap<NeedId, Need<T>>,
    loans: Map<Parties, Loan>,
    /// The needs whose entities have all come.
    pub met: Vec<NeedId>,
    /// Loans that may have to be asked for, or that are no longer needed.
    changed: Vec<Parties>,
    /// Loans that have come and are recalled.
    recalled: Vec<Parties>,
    /// How long after their requests loans have lately come.
    usual_wait: Duration,
}

/// The entities that one invocation or one read must have borrowed at the same time.
pub struct Need<T> {
    pub purpose: T,
    pub host: Entity,
    pub entities: Vec<Entity>,
    pub priority: Priority,
    /// How much its host is in demand, if it may be delegated.
    pub host_demand: Option<u32>,
    pub is_read: bool,

    /// How many of the loans that it shares have yet to come.
    awaited: usize,
    /// It has had all its entities, and so is in its host's line or in a run.
    pub is_met: bool,
    /// It has been met since it last gave up all its loans.
    was_met: bool,
    /// When it was last gathered, it came too late for a loan that others of its host had.
    is_behind: bool,
    /// How often it has had to give way for having kept a loan too long.
    timeouts: u32,
}

#[derive(Default)]
struct Loan {
    needs: Waiters<(Priority, NeedId)>,
    /// Those that came after its recall, and wait for the next loan.
    next: Waiters<(Priority, NeedId)>,
    asked_at: Moment,
    is_insisting: bool,
    /// The size of the state, once the loan has come.
    bytes: Option<usize>,
    request: Resend,
    /// The oldest that waits for it elsewhere, and since when this host has both known and had it.
    recall: Option<(Priority, Moment)>,
}

impl<T> Need<T> {
    pub fn new(purpose: T, host: Entity, priority: Priority) -> Self {
        let (entities, host_demand, is_read, awaited, is_met, was_met, timeouts) =
            Default::default();
        Self {
            purpose,
            host,
            entities,
            priority,
            host_demand,
            is_read,
            awaited,
            is_met,
            was_met,
            is_behind: false,
            timeouts,
        }
    }

    fn parties(&self) -> impl Iterator<Item = Parties> {
        self.entities
            .iter()
            .map(|entity| Parties { entity: entity.clone(), host: self.host.clone() })
    }

    /// How long after a recall with this priority it may keep the loan, if at all.
    fn may_keep_for(
        &self,
        recall: Priority,
        can_run: bool,
        usual_wait: Duration,
    ) -> Option<Duration> {
        let patience = USUAL_WAITS * usual_wait + KEEP_RECALLED_FOR.pause(self.timeouts);
        // A read that has all its entities waits for postings, and those may wait for one of its loans.
        if self.is_read {
            let length = if self.was_met { READ_LENGTH } else { 1 };
            // The read that it is behind may wait for postings to this very entity.
            return (self.priority < recall && !self.is_behind).then_some(length * patience);
        }
        match self.is_met && can_run {
            true => Some(patience.max(KEEP_RECALLED_IN_LINE_FOR)),
            false => (self.priority < recall).then_some(patience),
        }
    }
}

impl Loan {
    fn new(asked_at: Moment) -> Self {
        Self { asked_at, ..Self::default() }
    }

    fn note_recall(&mut self, now: Moment, priority: Priority) {
        let (oldest, _) = self.recall.get_or_insert((priority, now));
        *oldest = priority.min(*oldest);
    }
}

impl<T> Default for Borrower<T> {
    fn default() -> Self {
        let (needs, loans, met, changed, recalled, usual_wait) = Default::default();
        Self { needs, loans, met, changed, recalled, usual_wait }
    }
}

impl<T> Borrower<T> {
    pub fn is_empty(&self) -> bool {
        self.loans.is_empty()
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Asks for those of a need's entities that it lacks. It is listed as met once it has them all.
    pub fn gather(&mut self, now: Moment, id: NeedId) {
        let mut awaited = 0;
        self.needs[id].is_behind = false;
        for nth in 0..self.needs[id].entities.len() {
            let Need { host, entities, .. } = &self.needs[id];
            let parties = Parties { entity: entities[nth].clone(), host: host.clone() };
            awaited += usize::from(!self.join(now, id, parties));
        }
        let need = &mut self.needs[id];
        (need.awaited, need.is_met) = (awaited, awaited == 0);
        need.was_met |= need.is_met;
        self.met.extend(need.is_met.then_some(id));
    }

    /// Has a need share this loan, or else wait for the next. Returns whether it has the entity now.
    fn join(&mut self, now: Moment, id: NeedId, parties: Parties) -> bool {
        let priority = self.needs[id].priority;
        let loan = self.loans.entry(parties.clone()).or_insert_with(|| Loan::new(now));
        let has_come = loan.bytes.is_some();
        if has_come
            && loan.recall.is_some_and(|(waiting, _)| waiting <= priority)
            && !loan.needs.contains(&(priority, id))
        {
            loan.next.insert((priority, id));
            self.needs[id].is_behind = true;
            return false;
        }
        if loan.needs.insert((priority, id)) && !has_come {
            self.changed.push(parties);
        }
        has_come
    }

    /// This loan is on its way, so it is asked for only if it is overdue.
    pub fn expect(&mut self, now: Moment, id: NeedId, entity: Entity) {
        let Need { host, priority, .. } = &self.needs[id];
        if let Some(loan) = self.loans.get_mut(&Parties { entity, host: host.clone() })
            && loan.request.told.is_none()
        {
            loan.request.is_due(now, *priority);
        }
    }

    /// The entities that a need has now, each with the size of its state.
    pub fn borrowed(&self, id: NeedId) -> impl Iterator<Item = (Entity, usize)> {
        let need = &self.needs[id];
        need.parties().filter_map(move |parties| {
            let loan = self.loans.get(&parties)?;
            let bytes = loan.bytes.filter(|_| loan.needs.contains(&(need.priority, id)))?;
            Some((parties.entity, bytes))
        })
    }

    /// An entity that a need does not have now.
    pub fn lacking(&self, id: NeedId) -> Option<Entity> {
        let mut borrowed = self.borrowed(id).map(|(entity, _)| entity);
        self.needs[id].entities.iter().find(|it| borrowed.next().as_ref() != Some(it)).cloned()
    }

    /// The need with this priority, if it has asked for this loan and not had it.
    pub fn find_waiting(&self, parties: &Parties, priority: Priority) -> Option<NeedId> {
        let loan = self.loans.get(parties).filter(|loan| loan.bytes.is_none())?;
        loan.needs.iter().find(|(it, _)| *it == priority).map(|(_, id)| *id)
    }

    pub fn remove(&mut self, id: NeedId) -> Option<Need<T>> {
        self.release(id);
        self.needs.remove(id)
    }

    /// A need gives up its loans, and keeps its age until it is gathered again.
    pub fn release(&mut self, id: NeedId) {
        self.release_some(id, |_| true);
        if let Some(need) = self.needs.get_mut(id) {
            need.was_met = false;
        }
    }

    pub fn release_some(&mut self, id: NeedId, is_released: impl Fn(&Entity) -> bool) {
        let Some(need) = self.needs.get(id) else { return };
        for parties in need.parties().filter(|it| is_released(&it.entity)) {
            if let Some(loan) = self.loans.get_mut(&parties)
                && !loan.next.remove(&(need.priority, id))
                && loan.needs.remove(&(need.priority, id))
                && loan.needs.is_empty()
            {
                self.changed.push(parties);
            }
        }
    }

    /// The rows show this loan, whose state has so many bytes.
    pub fn note_arrival(&mut self, now: Moment, parties: Parties, bytes: usize) {
        let loan = self.loans.entry(parties.clone()).or_insert_with(|| Loan::new(now));
        if loan.bytes.replace(bytes).is_some() {
            return;
        }
        let took = (now - loan.asked_at).min(LONGEST_USUAL_WAIT);
        self.usual_wait = (self.usual_wait * (AVERAGED_OVER - 1) + took) / AVERAGED_OVER;
        let mut complete = smallvec::SmallVec::<[_; 4]>::new();
        for (_, id) in loan.needs.iter() {
            self.needs[*id].awaited -= 1;
            complete.extend((self.needs[*id].awaited == 0).then_some(*id));
        }
        if loan.needs.is_empty() {
            self.changed.push(parties);
        } else if let Some((_, since)) = &mut loan.recall {
            *since = now;
            self.recalled.push(parties);
        }
        complete.into_iter().for_each(|id| self.gather(now, id));
    }

    /// A recall may pass its loan, so it is noted for one that is only asked for too.
    pub fn note_recall(&mut self, now: Moment, parties: Parties, priority: Priority) {
        let Some(loan) = self.loans.get_mut(&parties) else { return };
        if loan.recall.is_none() && loan.bytes.is_some() {
            self.recalled.push(parties);
        }
        loan.note_recall(now, priority);
    }

    /// A request was answered with a loan that cannot be used.
    pub fn ask_again(&mut self, parties: Parties) {
        if let Some(loan) = self.loans.get_mut(&parties).filter(|loan| loan.bytes.is_none()) {
            loan.request = Resend::default();
            self.changed.push(parties);
        }
    }

    /// Returns a loan that was made to an earlier leader. A lender that has lost commits may send one while
    /// a later loan is here. It takes over that loan's row, so the later one is gone too.
    pub fn return_unusable(&mut self, now: Moment, parties: Parties, actions: &mut Actions) {
        if self.loans.get(&parties).is_some_and(|loan| loan.bytes.is_some()) {
            return self.give_back(now, parties, actions);
        }
        let Parties { entity, host } = parties.clone();
        actions.items.push(Atomic::Return { entity, host });
        self.ask_again(parties);
    }

    /// A request was answered with an invitation. Returns the needs that wait for it. It is made again
    /// for those that remain, and takes no second invitation.
    pub fn insist(&mut self, parties: Parties) -> Vec<NeedId> {
        let Some(loan) = self.loans.get_mut(&parties).filter(|loan| loan.bytes.is_none()) else {
            return Vec::new();
        };
        loan.is_insisting = true;
        let needs = loan.needs.iter().map(|(_, id)| *id).collect();
        self.ask_again(parties);
        needs
    }

    /// Has the next poll repeat the requests that are overdue.
    pub fn sweep(&mut self, now: Moment) {
        let is_overdue = |loan: &Loan| loan.bytes.is_none() && loan.request.at <= now;
        let overdue = self.loans.iter().filter(|(_, loan)| is_overdue(loan));
        self.changed.extend(overdue.map(|(parties, _)| parties.clone()));
        crate::tighten(&mut self.loans);
    }

    /// `is_in_use` says whether a host has a run on borrowed states, and `can_run` whether it is neither
    /// lent nor held for an inline effect.
    pub fn poll(
        &mut self,
        (now, term): (Moment, u64),
        is_in_use: impl Fn(&Entity) -> bool,
        mut can_run: impl FnMut(&Entity) -> Result<bool, Damaged>,
        actions: &mut Actions,
    ) -> Result<(), Damaged> {
        for parties in std::mem::take(&mut self.changed) {
            let Some(loan) = self.loans.get_mut(&parties) else { continue };
            match loan.needs.first() {
                None => self.give_back(now, parties, actions),
                Some(&(priority, id))
                    if loan.bytes.is_none() && loan.request.is_due(now, priority) =>
                {
                    let host_demand = self.needs[id].host_demand.filter(|_| !loan.is_insisting);
                    let signal = Signal::Borrow {
                        term,
                        priority,
                        host_demand,
                        is_repeat: loan.request.repeats > 0,
                        is_read: self.needs[id].is_read,
                    };
                    actions.signals.push((parties, signal, loan.request.silences()));
                }
                Some(_) => {}
            }
        }
        for parties in std::mem::take(&mut self.recalled) {
            if is_in_use(&parties.host) {
                self.recalled.push(parties);
            } else {
                let can_run = can_run(&parties.host)?;
                self.review_recall(now, parties, can_run, actions);
            }
        }
        Ok(())
    }

    fn review_recall(
        &mut self,
        now: Moment,
        parties: Parties,
        can_run: bool,
        actions: &mut Actions,
    ) {
        let Some(Loan { needs, bytes: Some(_), recall: Some((recall, since)), .. }) =
            self.loans.get(&parties)
        else {
            return;
        };
        let mut timed_out = Vec::new();
        for &(_, id) in needs.iter() {
            match self.needs[id].may_keep_for(*recall, can_run, self.usual_wait) {
                Some(patience) if now - *since < patience => return self.recalled.push(parties),
                Some(_) => timed_out.push(id),
                None => {}
            }
        }
        tracing::debug!("a loan that is still needed is given back");
        for id in timed_out {
            tracing::debug!("an invocation has kept a recalled loan too long");
            if self.needs[id].is_read {
                tracing::debug!("a read has held up others for all its patience");
            }
            self.needs[id].timeouts += 1;
        }
        self.give_back(now, parties, actions);
    }

    fn give_back(&mut self, now: Moment, parties: Parties, actions: &mut Actions) {
        let Some(Loan { bytes: Some(_), next, .. }) = self.loans.remove(&parties) else { return };
        for &(_, id) in next.iter() {
            self.join(now, id, parties.clone());
        }
        actions.items.push(Atomic::Return { entity: parties.entity, host: parties.host });
    }
}
