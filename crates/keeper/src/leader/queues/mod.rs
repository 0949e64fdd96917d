//! The invocations that a leader has open, and whose turn it is on each entity.
//!
//! A client's call is open from its admission. A send is opened only when its turn comes, and
//! the budget has room for it. Queues only order work, and the budget says how much of it may start.
//!
//! | Module | Job |
//! | --- | --- |
//! | `open` | Holds each invocation in a `slab`, under a slot by which all the others name it. |
//! | `suspensions` | Opens those that an earlier leader left suspended. |
//! | `entities`, `queue` | What waits for each entity, and which of it goes into its next run. |
//! | `arrivals` | Queues sends, proven or guessed. |
//! | `preludes` | Follows the invocations that look something up before their turn. |
//! | `loans` | Lends and borrows the entities of atomic calls. |
//! | `starting` | Hands runs to the scheduler, as far as the budget has room. |
//! | `cold` | Has those wait whose states are not in memory. |
//! | `runs` | Follows each run until it is confirmed or void. |
//! | `shared` | Says which table of shared data each run has. |
//! | `held_up` | Finds the sends that wait behind one which the quota holds. |
//! | `slow` | Finds the work that waits long, for the budget to set aside. |

mod arrivals;
mod cold;
mod dismissal;
mod entities;
mod held_up;
mod loans;
mod open;
mod prefetch;
mod preludes;
mod queue;
mod runs;
mod shared;
mod slab;
mod slow;
mod starting;
mod suspensions;

use std::collections::BTreeSet;
use std::sync::Arc;

use twinrun_proto::disk::Damaged;
use twinrun_proto::view::View;
use twinrun_proto::{Entity, InvocationId, Moment, ShardId};
use twinrun_scheduler::{JobStep, Retry};
use twinrun_shard::split::Layout;
use twinrun_shard::{AwaitingStates, Tables};

use self::cold::ColdWork;
use self::entities::{Entities, Named, QueueId};
use self::loans::Loans;
use self::open::Open;
pub use self::open::Slot;
use self::preludes::Preludes;
pub use self::queue::RunId;
use self::queue::WaitingSend;
pub use self::runs::{Dependency, Remainder, Running};
use self::shared::SharedTables;
use self::slab::Slab;
pub use self::slow::STUCK_CALLS;
use self::slow::SlowCalls;
pub use self::suspensions::Suspensions;
use super::budget::{Amount, Budget, Class, LargeBacklogs, Lines};
use super::invocation::{Invocation, Stage};
use crate::env::Env;

pub struct Queues {
    /// With the policies that this leader follows.
    pub view: Arc<View>,
    pub open: Open,
    pub runs: Slab<RunId, Running>,
    pub loans: Loans,
    pub shared: SharedTables,
    entities: Entities,
    preludes: Preludes,
    slow_calls: SlowCalls,
    cold: AwaitingStates<ColdWork>,
    /// The shard, and this leader's term.
    office: (ShardId, u64),
    /// As it was when this leader took office. A change of the shard's slots ends its term.
    layout: Layout,
    /// The entities that wait for the budget.
    lines: Lines<QueueId>,
    /// The entities for which more sends wait than `large_backlog`.
    backlogs: LargeBacklogs<Entity>,
    large_backlog: usize,
    /// Calls that a dispatch found paused. The leader turns them away.
    pub paused_calls: Vec<InvocationId>,
    /// The leader parks these, which ends them.
    pub called_off_lookups: Vec<InvocationId>,
    /// Entities whose sends are to be searched for one that can go.
    searches: BTreeSet<(Moment, Entity)>,
    with_paused_sends: Vec<QueueId>,
    /// The sends of the run that is ending which will run again before any others.
    keeping_place: Vec<Slot>,
    /// Empty, except while a run is handed to the scheduler.
    job_steps: Vec<JobStep>,
}

impl Queues {
    /// Resumes every suspended invocation, whether or not its client comes back.
    pub fn load(
        env: &Env,
        tables: &mut Tables,
        office: (ShardId, u64),
        budget: &mut Budget,
        Suspensions { open, calls, ready, .. }: Suspensions,
    ) -> Result<Self, Damaged> {
        let mut this = Self {
            open,
            runs: Slab::default(),
            loans: Loans::default(),
            shared: SharedTables::default(),
            entities: Entities::default(),
            preludes: Preludes::new(office),
            slow_calls: SlowCalls::default(),
            cold: AwaitingStates::default(),
            office,
            layout: Layout::clone(&*tables.layout()?),
            lines: Lines::default(),
            backlogs: LargeBacklogs::default(),
            large_backlog: env.config.tuning.open_invocations,
            searches: BTreeSet::new(),
            view: env.view.clone(),
            paused_calls: Vec::new(),
            called_off_lookups: Vec::new(),
            with_paused_sends: Vec::new(),
            keeping_place: Vec::new(),
            job_steps: Vec::new(),
        };
        let delegated = this.load_loans(env.now.moment, tables)?;
        for slot in calls.into_iter().chain(delegated) {
            let call = &mut this.open[slot];
            let account = Class::Call.of(call.request.kind());
            call.permit = Some(budget.issue(account, None, Amount::of_call(&call.request)));
            call.set_aside(budget);
        }
        ready.into_iter().for_each(|entity| this.wake(entity));

        Ok(this)
    }

    /// Opens a client's call, which does nothing until it is started.
    #[inline]
    pub fn open_call(&mut self, call: Invocation) -> Slot {
        self.open.insert(call)
    }

    #[inline]
    pub fn start_call(&mut self, now: Moment, slot: Slot) {
        self.open[slot].queued = now;
        self.slow_calls.note_started(now, slot);
        self.go_on(slot);
    }

    /// Closes an invocation whose end is logged. Whoever closes a call must release its permit.
    #[inline]
    pub fn close(&mut self, id: InvocationId) -> Option<Invocation> {
        let (slot, mut invocation) = self.open.remove(id)?;
        if let Some(rare) = &mut invocation.rare {
            self.loans.forget(rare);
        }
        if invocation.stage == Stage::Away {
            let sends = &mut self.entities.wake(name_of(&invocation)).sends;
            sends.retain(|(_, send)| *send != WaitingSend::Open(slot));
        }
        Some(invocation)
    }

    /// Closes an invocation that has no outcome, so that it may come again.
    pub fn dismiss(&mut self, id: InvocationId) -> Option<Invocation> {
        let invocation = self.close(id)?;
        if invocation.has_diverged() {
            self.open.strikes.insert(id, invocation.past().diverged.clone());
        }
        Some(invocation)
    }

    /// Closes a call or a send wherever it is, so that nothing more of it is logged. One that has issued
    /// an inline effect, or is delegated, must go on, and stays.
    pub fn withdraw(&mut self, id: InvocationId) -> Option<Invocation> {
        let invocation = self.withdraw_keeping_strikes(id);
        self.open.strikes.remove(&id);
        invocation
    }

    /// The same for a call whose key may still be used, and so keeps its divergences.
    pub fn withdraw_keeping_strikes(&mut self, id: InvocationId) -> Option<Invocation> {
        let slot = self.open.find(id).filter(|slot| !self.open[*slot].is_underway())?;
        let invocation = self.dismiss(id)?;
        let queue = self.entities.wake(name_of(&invocation));
        queue.calls.retain(|waiting| *waiting != slot);
        if invocation.sender.is_some() {
            let is_another = |(_, send): &(_, WaitingSend)| *send != WaitingSend::Open(slot);
            queue.waiting_sends().for_each(|line| line.retain(is_another));
        }
        self.void_step(self.entities.find(name_of(&invocation))?, slot);
        Some(invocation)
    }

    /// Puts an invocation that had to wait back in line, unless it has been closed meanwhile.
    pub fn retry(&mut self, now: Moment, retry: Retry) {
        if let Some(slot) = self.slot_of(&retry) {
            self.requeue(now, slot);
        }
    }

    /// `None` if the invocation has been closed meanwhile.
    pub fn slot_of(&self, Retry { id, arrived, .. }: &Retry) -> Option<Slot> {
        self.open.find(*id).filter(|slot| self.open[*slot].arrived == *arrived)
    }

    /// A retry that had to wait may start.
    pub fn requeue(&mut self, now: Moment, slot: Slot) {
        // Its wait says nothing of how loaded the shard is.
        self.open[slot].queued = now;
        self.open[slot].rare.iter_mut().for_each(|it| it.awaits_quota = false);
        self.go_on(slot);
    }

    pub fn wake(&mut self, entity: Entity) {
        self.entities.wake((&entity).into());
    }

    #[cfg(test)]
    pub fn ready_entities(&self) -> usize {
        self.entities.ready.len()
    }

    #[cfg(test)]
    pub fn is_vacant(&self) -> bool {
        self.open.is_vacant() && self.entities.is_vacant() && self.runs.is_empty()
    }

    /// Has the next dispatch start an invocation's prelude if it has one, and otherwise puts it in line.
    fn go_on(&mut self, slot: Slot) {
        match self.preludes.is_expected(|| self.open[slot].request.kind()) {
            true => self.preludes.expected.push(slot),
            false => self.come_back(slot),
        }
    }

    /// Puts an invocation in line, unless it has kept its place.
    fn come_back(&mut self, slot: Slot) {
        let invocation = &mut self.open[slot];
        let has_place = std::mem::replace(&mut invocation.stage, Stage::InTurn) == Stage::Away;
        let queue = self.entities.wake(name_of(invocation));
        if !has_place {
            queue.calls.push_back(slot);
        }
    }
}

#[inline]
fn name_of(Invocation { request, .. }: &Invocation) -> Named<'_> {
    Named(request.entity(), request.entity_hash())
}
