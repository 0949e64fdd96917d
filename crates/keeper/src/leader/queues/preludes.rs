//! The invocations whose preludes are at a worker, and the handlers that are known to have one.

use std::sync::Arc;

use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::view::View;
use twinrun_proto::{InvocationId, Moment, Name, Seal, ShardId};
use twinrun_scheduler::{Prelude, Recording, Scheduler, Ticket};
use twinrun_shard::{Tables, WARM_KEYS};

use super::open::Open;
use super::{Queues, Slot};
use crate::leader::budget::{Account, Amount, Budget, Class, Lines, Permit};
use crate::leader::invocation::Stage;
use crate::leader::lookup_pace::lookup_interval;
use crate::{Map, Set};

pub struct Preludes {
    office: (ShardId, u64),
    /// By the number of their tickets. A call has its own permit already.
    pub(super) running: Map<u64, (Slot, Option<Box<Permit>>)>,
    /// Sends that wait for the budget, or for their handler or service. Some may have been closed.
    waiting: Lines<Slot>,
    /// When each service may next be asked about an unknown effect. Lookups are posted at that pace too,
    /// but may then gather behind a held entity or a paused handler.
    next_lookups: Map<Name, Moment>,
    /// Those that start with a prelude, once their entity is seen not to be deleted. Some may have been closed.
    pub(super) expected: Vec<Slot>,
    started: u64,
    /// Handlers whose last invocation had a prelude. Their next one starts with it, and so saves the
    /// round trip in which a crew would find that out.
    kinds: Set<Seal>,
}

impl Preludes {
    pub fn new(office: (ShardId, u64)) -> Self {
        let (running, waiting, next_lookups, expected, started, kinds) = Default::default();
        Self { office, running, waiting, next_lookups, expected, started, kinds }
    }

    /// Whether invocations of this [kind](twinrun_proto::encoded_request::EncodedRequest::kind)
    /// start with one.
    #[inline]
    pub fn is_expected(&self, kind: impl FnOnce() -> Seal) -> bool {
        !self.kinds.is_empty() && self.kinds.contains(&kind())
    }

    /// Whether an invocation's prelude is yet to be given to the scheduler.
    pub(super) fn is_waiting(&self, slot: Slot) -> bool {
        self.waiting.iter().chain(&self.expected).any(|it| *it == slot)
    }

    /// A call's starts at once, and a send's in [`Self::start_waiting`].
    pub(super) fn start(&mut self, slot: Slot, open: &mut Open, scheduler: &mut Scheduler) {
        let invocation = &mut open[slot];
        let Some(sender) = invocation.sender else { return self.run(slot, None, open, scheduler) };
        invocation.stage = Stage::Away;
        // A batch must not hold up the sends to the same handler that a client waits for.
        let owner = invocation.request.kind().then(Seal(sender.class as u64));
        let service = invocation.request.looks_up_at();
        let owner = service.map_or(owner, |it| owner.then(Seal::of_bytes(it.as_bytes())));
        self.waiting.push(Class::Prelude.of(owner), slot);
    }

    pub(super) fn next_wake(
        &self,
        now: Moment,
        open: &Open,
        view: &View,
        budget: &Budget,
    ) -> Moment {
        if !self.expected.is_empty() {
            return now;
        }
        if self.waiting.is_empty() {
            return Moment::NEVER;
        }
        if self.waiting.next(may_start((now, &self.next_lookups), open, view, budget)).is_some() {
            return now;
        }
        self.next_lookups.values().copied().filter(|at| *at > now).fold(Moment::NEVER, Moment::min)
    }

    /// Returns the lookups that are called off. Those are not started, and must be turned away.
    pub(super) fn start_waiting(
        &mut self,
        now: Moment,
        open: &Open,
        view: &View,
        budget: &mut Budget,
        scheduler: &mut Scheduler,
        tables: &mut Tables,
    ) -> Result<Vec<InvocationId>, Damaged> {
        let mut called_off = Vec::new();
        while let Some((account, slot)) =
            { self.waiting.pop(may_start((now, &self.next_lookups), open, view, budget)) }
        {
            if let Some(send) = open.get(slot) {
                if send.request.is_lookup()
                    && let Some(purpose) = send.request.decode().subject.purpose()
                    && tables.is_called_off_lookup(purpose)?
                {
                    called_off.push(send.request.id());
                    continue;
                }
                if let Some(service) = send.request.looks_up_at() {
                    let interval = lookup_interval(view.policy(service), view.slots.count());
                    self.next_lookups.insert(service.into(), now + interval);
                }
                let permit = budget.issue(account, None, Amount::ONE);
                self.run(slot, Some(Box::new(permit)), open, scheduler);
            }
        }
        Ok(called_off)
    }

    fn run(
        &mut self,
        slot: Slot,
        permit: Option<Box<Permit>>,
        open: &Open,
        scheduler: &mut Scheduler,
    ) {
        self.started += 1;
        let ((shard, term), invocation) = (self.office, &open[slot]);
        let (ticket, request) =
            (Ticket { shard, term, number: self.started }, invocation.request.clone());
        scheduler.run_prelude(Prelude { ticket, request, past: invocation.past() });
        self.running.insert(ticket.number, (slot, permit));
    }
}

fn may_start(
    (now, next_lookups): (Moment, &Map<Name, Moment>),
    open: &Open,
    view: &View,
    budget: &Budget,
) -> impl Fn(Account, &Slot) -> bool {
    let must_rest = move |service: &str| {
        view.policy(service).paused || next_lookups.get(service).is_some_and(|at| *at > now)
    };
    move |account, slot| {
        budget.has_room(account, Amount::NONE)
            && !open.get(*slot).is_some_and(|send| {
                send.is_paused(view) || send.request.looks_up_at().is_some_and(must_rest)
            })
    }
}

impl Queues {
    /// A prelude sees no state, so it would give a service the input of a request that a deleted entity
    /// turns away. A crew sees the deletion, and asks for a prelude only for what still runs.
    pub(super) fn start_expected_preludes(
        &mut self,
        scheduler: &mut Scheduler,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        let expected = std::mem::take(&mut self.preludes.expected);
        for (at, &slot) in expected.iter().enumerate() {
            if at % WARM_KEYS == 0 {
                let next =
                    expected[at..].iter().take(WARM_KEYS).filter_map(|it| self.open.get(*it));
                tables.warm(Table::State, next.map(|it| it.request.entity().as_str().as_bytes()));
            }
            if self.open.get(slot).is_none() || !self.has_state_for_prelude(slot, tables) {
                continue;
            }
            match tables.is_deleted(self.open[slot].request.entity())? {
                true => self.come_back(slot),
                false => self.start_prelude(scheduler, slot),
            }
        }
        Ok(())
    }

    pub fn start_prelude(&mut self, scheduler: &mut Scheduler, slot: Slot) {
        self.preludes.start(slot, &mut self.open, scheduler);
    }

    /// `None` if its invocation has been closed meanwhile.
    pub fn take_prelude(&mut self, ticket: Ticket, budget: &mut Budget) -> Option<Slot> {
        let (slot, permit) = self.preludes.running.remove(&ticket.number)?;
        budget.release(permit.map(|it| *it));
        self.open.get(slot).map(|_| slot)
    }

    pub fn learn_of_prelude(&mut self, slot: Slot) {
        self.preludes.kinds.insert(self.open[slot].request.kind());
    }

    pub fn finish_prelude(&mut self, now: Moment, slot: Slot, recording: Arc<Recording>) {
        let invocation = &mut self.open[slot];
        invocation.queued = now;
        if invocation.past().casualties > 0 {
            // It has survived its probe, so what took down the worker was not its prelude.
            invocation.rare().past.casualties = 0;
        }
        if recording.tape().events.is_empty() {
            self.preludes.kinds.remove(&invocation.request.kind());
        }
        invocation.prelude = Some(recording);
        self.come_back(slot);
    }
}
