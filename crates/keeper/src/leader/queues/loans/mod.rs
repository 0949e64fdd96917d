//! A leader's part in atomic calls. `twinrun_shard`'s `atomic` has the protocol and why it is safe.
//!
//! | Module | Job |
//! | --- | --- |
//! | `lender` | Lends this shard's entities, and recalls them. |
//! | `borrower` | Borrows other entities, and returns them. |
//! | `demand` | Chooses the host of an invocation that calls a busy entity. |
//! | `delegating` | Hands invocations to that host. |
//! | `callers` | Takes an invocation from its first call to its run on the borrowed states. |
//! | `postings` | Lists the postings that wait in this shard's queues. |
//! | `read_room` | Bounds the reads of several entities. |
//! | `readers` | Holds the feed and operators' lists until confirmed calls' parts have come. |
//! | `reads` | Reads lent entities, and several entities at once. |
//! | `search` | Holds calls back after a forced recovery, and completes parked parts. |
//! | `survey` | Asks the shards of a read which postings are on their way. |
//!
//! A loan's items are logged only in [`Queues::poll_loans`], just before the entry is taken, and their effect is
//! read from the rows in [`Queues::check_loans`], once it is applied. So what the lender and the
//! borrower know is never behind the log, and no step waits for a proof that it does not need.

mod borrower;
mod callers;
mod delegating;
mod demand;
mod lender;
mod postings;
mod read_room;
mod readers;
mod reads;
mod search;
mod survey;
#[cfg(test)]
mod tests;
mod waiters;

use std::collections::BTreeMap;
use std::mem::take;

use twinrun_proto::atomic::loan::{LoanStep, Parties, Priority, ProbeId, Signal};
use twinrun_proto::client::Reply;
use twinrun_proto::commits::Rerun;
use twinrun_proto::disk::Damaged;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::SendId;
use twinrun_proto::{Entity, InvocationId, Moment, Sealed, codec};
use twinrun_shard::entry::{Atomic, Item};
use twinrun_shard::rows::{BorrowedKey, DelegationKey, Loan, LoanKey};
use twinrun_shard::{AwaitingStates, Tables};

use self::borrower::Borrower;
use crate::Map;
use crate::leader::budget::Budget;

use self::delegating::Delegations;
use self::demand::{Demand, should_host};
use self::lender::{Lender, Question};
use self::readers::Readers;
use self::reads::Reads;
use self::search::Search;
use super::{Queues, Slot};

use crate::env::Env;
use crate::leader::arriving::{ArrivingSend, Sender};
use crate::leader::invocation::{Invocation, NeedId};
use crate::leader::proposal::Proposal;
use crate::leader::timing::{SIGNAL_AGAIN, SWEEP_LOANS_EVERY};
use crate::out::Out;
use crate::peer::streams::{Envelope, StreamMessage};

#[derive(Default)]
pub struct Loans {
    lender: Lender,
    borrower: Borrower<Task>,
    demand: Demand,
    arrivals: Vec<Arrival>,
    /// Those that came with a read of a state that is not in memory, or after one.
    cold_arrivals: AwaitingStates<Vec<Arrival>>,
    /// The receivers of the steps that have come, until the leader has counted them as its load.
    pub stepped: Vec<Entity>,
    actions: Actions,
    /// Loans that an item has touched, until their rows have been read.
    unchecked: Vec<Unchecked>,
    readers: Readers,
    reads: Reads,
    search: Search,
    refused: Vec<(Slot, Reply)>,
    delegations: Delegations,
    /// The postings that a run has failed to commit, each with its receiver and its sender. Most are parked.
    failed_postings: Map<SendId, (Entity, Sender)>,
    /// A guessed batch has had steps, which were left for its proof.
    pub(super) has_passed_over_steps: bool,
    /// Anything above may need a poll. Most leaders never see an atomic call, and pay only for this.
    is_active: bool,
    sweep_at: Moment,
}

/// What entities are borrowed for.
enum Task {
    Invocation { slot: Slot, seed: [u8; 16] },
    Read,
}

enum Arrival {
    Signal(Parties, Signal),
    /// With what it means to this leader.
    Step(SendId, Option<Event>),
    Hosted {
        request: EncodedRequest,
        /// A recovered log held it, so the lost commits may have run it. It waits for the search too.
        is_from_recovery: bool,
    },
    /// One of the steps ends this entity's loan.
    Returned(Entity),
}

enum Event {
    /// In answer to a request of this term.
    Lent(Parties, u64),

    Reminded(Parties),
    Concluded(InvocationId),
    Echoed(Entity, ProbeId),
}

enum Unchecked {
    Lent(Entity),
    Borrowed(Parties),
}

/// What the next poll logs and sends.
#[derive(Default)]
struct Actions {
    questions: Vec<Question>,
    items: Vec<Atomic>,
    /// The entities that have asked for themselves, and now have no run and no host.
    idle: Vec<Entity>,
    /// Each with how often it has gone unanswered.
    signals: Vec<(Parties, Signal, u32)>,
}

/// A signal that is sent again from time to time, in case it was lost.
#[derive(Default)]
struct Resend {
    /// The priority that was last sent.
    told: Option<Priority>,
    at: Moment,
    repeats: u32,
}

impl Resend {
    /// Whether to send it now: for the first time, again, or with a priority that goes before the last.
    fn is_due(&mut self, now: Moment, priority: Priority) -> bool {
        let is_news = self.told.is_none_or(|told| priority < told);
        if !is_news && now < self.at {
            return false;
        }
        (self.told, self.repeats) = (Some(priority), if is_news { 0 } else { self.repeats + 1 });
        self.at = now + SIGNAL_AGAIN.pause(self.repeats);
        true
    }

    /// The first few repeats more likely mean a busy entity than a broken link.
    fn silences(&self) -> u32 {
        self.repeats.saturating_sub(2)
    }
}

impl Loans {
    pub fn add_send(&mut self, send: ArrivingSend) {
        let ArrivingSend { id, from, to, handler, body, purpose, cause, .. } = send;
        if purpose == Purpose::Hosted {
            let request = EncodedRequest::of_send(id, purpose, to, handler, body);
            let is_from_recovery = Rerun::is_from_recovery(cause);
            return self.add_arrival(Arrival::Hosted { request, is_from_recovery });
        }
        self.stepped.push(to.clone());
        let borrowed = |host| Parties { entity: Entity::decoded(from), host };
        if LoanStep::returns_loan(handler) {
            self.add_arrival(Arrival::Returned(to.clone()));
        }
        let event = match handler {
            LoanStep::LEND => {
                LoanStep::term_of_request(body).map(|term| Event::Lent(borrowed(to), term))
            }

            LoanStep::REMIND => Some(Event::Reminded(borrowed(to))),
            LoanStep::ECHO => match codec::decode(body) {
                Ok(LoanStep::Echo(id)) => Some(Event::Echoed(to, id)),
                _ => None,
            },
            LoanStep::CONCLUDE | LoanStep::CONCLUDE_AND_RETURN => {
                LoanStep::concluded_id(body).map(Event::Concluded)
            }
            _ => None,
        };
        self.add_arrival(Arrival::Step(id, event));
    }

    pub fn add_signals(&mut self, signals: Sealed<Vec<(Parties, Signal)>>) {
        for (parties, signal) in signals.open().unwrap_or_default() {
            self.add_arrival(Arrival::Signal(parties, signal));
        }
    }

    #[inline]
    pub fn next_wake(&self, now: Moment) -> Moment {
        if !self.is_active {
            return Moment::NEVER;
        }
        let is_due = self.lender.has_changes()
            || self.borrower.has_changes()
            || !(self.arrivals.is_empty()
                && self.refused.is_empty()
                && self.actions.items.is_empty())
            || self.delegations.has_changes();
        if is_due { now } else { self.sweep_at.min(self.reads.due()) }
    }

    /// The entities whose states the next check of the loans may read.
    pub(super) fn hosts_of_new_loans(&self) -> impl Iterator<Item = &Entity> {
        let unchecked = self.unchecked.iter().filter_map(|it| match it {
            Unchecked::Borrowed(parties) => Some(&parties.host),
            Unchecked::Lent(_) => None,
        });
        let met = self.borrower.met.iter().filter_map(|id| self.borrower.needs.get(*id));
        unchecked.chain(met.map(|need| &need.host))
    }

    fn add_arrival(&mut self, arrival: Arrival) {
        self.arrivals.push(arrival);
        self.is_active = true;
    }

    fn is_idle(&self) -> bool {
        self.lender.is_empty()
            && self.cold_arrivals.waiting().is_empty()
            && self.borrower.is_empty()
            && self.borrower.needs.is_empty()
            && self.delegations.is_empty()
    }
}

impl Queues {
    /// A new leader returns all that its shard has borrowed, as it does not know who else waits for it.
    /// Gives the calls that are delegated.
    pub(super) fn load_loans(
        &mut self,
        now: Moment,
        tables: &mut Tables,
    ) -> Result<Vec<Slot>, Damaged> {
        let Loans { lender, actions, is_active, .. } = &mut self.loans;
        for Loan { entity, host, .. } in tables.all::<LoanKey>()? {
            lender.confirm(Parties { entity, host });
        }
        for borrowed in tables.all::<BorrowedKey>()? {
            actions
                .items
                .push(Atomic::Return { entity: borrowed.state.entity, host: borrowed.host });
        }
        *is_active = true;
        let mut delegated = Vec::new();
        for delegation in tables.all::<DelegationKey>()? {
            let request = EncodedRequest::new(&delegation.request);
            let slot = self.open.insert(Invocation::new(request, None, now));
            self.note_delegated(now, slot);
            delegated.push(slot);
        }
        Ok(delegated)
    }

    /// Logs and sends whatever the loans need next.
    #[inline]
    pub fn poll_loans(
        &mut self,
        env: &Env,
        tables: &mut Tables,
        budget: &mut Budget,
        proposal: &mut Proposal,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        if !self.loans.is_active {
            return Ok(());
        }
        let now = env.now.moment;
        self.loans.demand.fade(now);
        self.loans.await_states_of_reads(tables);
        self.loans.turn_down_large_reads(|entity| tables.state_size(entity))?;
        for arrival in take(&mut self.loans.arrivals) {
            self.take_arrival(env, arrival, budget, out);
        }
        if now >= self.loans.sweep_at {
            self.loans.sweep_at = now + SWEEP_LOANS_EVERY;
            self.loans.readers.probe(now, proposal.term, &mut self.loans.actions);
            self.loans.lender.sweep();
            self.loans.borrower.sweep(now);
            self.inquire_of_hosts(now, budget);
        }

        if self.loans.search.is_paused {
            self.refuse_borrowers();
        }
        self.log_delegations(now, budget);
        self.turn_away_refused(budget, proposal, out);
        self.poll_reads(env, proposal, out);

        let Self { loans: Loans { lender, borrower, actions, .. }, entities, runs, .. } = self;
        let running = |entity: &Entity| {
            entities.find(entity.into()).map_or(&[][..], |queue| &entities[queue].running)
        };
        let is_in_use = |host: &Entity| running(host).iter().any(|run| runs[*run].has_loans);
        let can_run = |host: &Entity| Ok(!lender.is_lent(host) && tables.hold(host)?.is_none());
        borrower.poll((now, proposal.term), is_in_use, can_run, actions)?;
        let is_busy = |it: &Entity| Ok(!running(it).is_empty() || tables.hold(it)?.is_some());
        lender.poll(now, is_busy, actions)?;
        self.complete_parts(budget, out);
        self.loans.act(env, proposal, out);
        self.loans.is_active = !(self.loans.is_idle() && self.loans.unchecked.is_empty());
        Ok(())
    }

    /// Learns what the items of the last poll have done. Every entry must have been applied to `tables`.
    #[inline]
    pub(super) fn check_loans(&mut self, now: Moment, tables: &mut Tables) -> Result<(), Damaged> {
        if !self.loans.is_active {
            return Ok(());
        }
        for unchecked in take(&mut self.loans.unchecked) {
            match unchecked {
                Unchecked::Lent(entity) => match tables.get(&LoanKey(entity.as_str()))? {
                    Some(Loan { entity, host, .. }) => {
                        self.loans.lender.confirm(Parties { entity, host })
                    }
                    None => {
                        let queue = self.entities.find((&entity).into());
                        queue.inspect(|queue| self.entities.list_as_ready(*queue));
                        self.loans.readers.note_back(&entity);
                        self.loans.lender.note_back(entity, queue.is_some());
                    }
                },
                Unchecked::Borrowed(parties) => {
                    let key = BorrowedKey { host: &parties.host, entity: &parties.entity };
                    if let bytes @ 1.. = tables.size_of(&key)? {
                        self.loans.borrower.note_arrival(now, parties, bytes);
                    }
                }
            }
        }
        for id in take(&mut self.loans.borrower.met) {
            match self.loans.borrower.needs.get(id).map(|need| &need.purpose) {
                Some(&Task::Invocation { slot, .. }) => self.queue_caller(id, slot, tables)?,
                Some(Task::Read) => self.loans.reads.note_borrowed(now, id),
                None => {}
            }
        }
        Ok(())
    }

    fn take_arrival(&mut self, env: &Env, arrival: Arrival, budget: &mut Budget, out: &mut Out) {
        let (now, loans) = (env.now.moment, &mut self.loans);
        match arrival {
            Arrival::Signal(
                parties,
                Signal::Borrow { term, priority, host_demand, is_repeat, is_read },
            ) => {
                let is_paused = loans.search.is_paused && !is_read;
                if !self.layout.owns(&parties.entity) || env.is_disk_full || is_paused {
                    return;
                }
                if is_repeat && loans.lender.note_repeat(&parties) {
                    return;
                }
                // A host that has stalled gets no new calls, and where loans are slow a few a second are
                // too many. Neither must pass for a quiet entity.
                let queue = self.entities.find((&parties.entity).into());
                let in_line = queue.map_or(0, |queue| self.entities[queue].calls.len())
                    + loans.lender.hosts_waiting(&parties.entity);
                let demand = loans.demand.count(&parties.entity).saturating_add(in_line as u32);
                match host_demand.is_some_and(|callers| should_host(demand, callers)) {
                    true => loans.actions.signals.push((
                        parties,
                        Signal::Invite { demand, term: self.office.1 },
                        0,
                    )),
                    false => loans.lender.add_request(parties, priority, term),
                }
            }
            Arrival::Signal(parties, Signal::Recall(priority)) => {
                loans.borrower.note_recall(now, parties, priority)
            }
            Arrival::Signal(parties, Signal::Invite { demand, term }) => {
                loans.demand.note_invitation(now, parties.entity.clone(), demand, term);
                self.accept_invitation(env, parties);
            }
            Arrival::Signal(parties, Signal::TooLarge(priority)) => {
                loans.refuse_large_read(parties, priority, out)
            }
            Arrival::Step(send, event) => {
                loans.actions.items.push(Atomic::Deliver(send));
                match event {
                    Some(Event::Lent(parties, term)) if term == self.office.1 => {
                        loans.unchecked.push(Unchecked::Borrowed(parties))
                    }
                    // An earlier leader may have used and returned it, in commits that are lost.
                    Some(Event::Lent(parties, _)) => {
                        loans.borrower.return_unusable(now, parties, &mut loans.actions)
                    }

                    Some(Event::Reminded(parties)) => {
                        loans.borrower.note_recall(now, parties, Priority::since(env.now.wall))
                    }
                    Some(Event::Concluded(id)) => {
                        self.withdraw_unless_delegated(id, budget, out);
                    }
                    Some(Event::Echoed(entity, id)) if id.term == self.office.1 => {
                        loans.readers.note_echo(&entity, id)
                    }
                    Some(Event::Echoed(..)) | None => {}
                }
            }
            Arrival::Returned(entity) => loans.unchecked.push(Unchecked::Lent(entity)),
            Arrival::Hosted { request, is_from_recovery } => {
                self.host(env, request, is_from_recovery)
            }
        }
    }
}

impl Loans {
    fn act(&mut self, env: &Env, proposal: &mut Proposal, out: &mut Out) {
        // Its entity may be lent again by one of the items.
        for (asker, item) in self.actions.questions.drain(..) {
            proposal.ask(env, asker, item, out);
        }
        for item in self.actions.items.drain(..) {
            if let Atomic::Lend { entity, .. } = &item {
                self.unchecked.push(Unchecked::Lent(entity.clone()));
            }
            let bytes = if let Atomic::Delegate { hosted, .. } = &item {
                hosted.request.body.len()
            } else {
                0
            };
            proposal.push_sized(Item::Atomic(item), bytes);
        }
        self.readers.release(env, proposal, out);
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for (parties, signal, silences) in self.actions.signals.drain(..) {
            let to =
                if let Signal::Borrow { .. } = signal { &parties.entity } else { &parties.host };
            by_shard.entry((env.view.shard_of(to), silences)).or_default().push((parties, signal));
        }
        for ((to, silences), signals) in by_shard {
            let message = StreamMessage::Loans(Sealed::new(signals));
            out.send_stream(
                None,
                silences,
                Envelope { from: proposal.shard, to, run: out.run(), message },
            );
        }
    }
}

fn too_many_waiting() -> Reply {
    Reply::Unavailable { message: "too many calls and reads wait for other entities".into() }
}
