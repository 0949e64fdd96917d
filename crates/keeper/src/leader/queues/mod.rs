//! The invocations that a leader has open, and whose turn it is on each entity.
//!
//! A client's call is open from its admission. A send is opened only when its turn comes, and only so
//! many are at the workers at once, so no number of sends can swamp a shard or take clients' room.
//!
//! | Module | Job |
//! | --- | --- |
//! | `open` | Holds each invocation, in a slot by which all the others name it. |
//! | `suspensions` | Opens those that an earlier leader left suspended. |
//! | `entities`, `queue` | What waits for each entity, and which of it goes into its next run. |
//! | `arrivals` | Queues sends, proven or guessed. |
//! | `preludes` | Follows the invocations that look something up before their turn. |
//! | `starting` | Hands runs to the scheduler, as far as the shard has room. |
//! | `runs` | Follows each run until it is confirmed or void. |
//! | `waiting` | Keeps the calls that wait long from taking the room of others. |
//! | `slow_sends` | Does the same for sends whose runs take long. |

mod arrivals;
mod entities;
mod open;
mod preludes;
mod queue;
mod runs;
mod slow_sends;
mod starting;
mod suspensions;
mod waiting;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use slotmap::SlotMap;
use twinrun_proto::disk::Damaged;
use twinrun_proto::view::View;
use twinrun_proto::{Entity, InvocationId, Moment, ShardId};
use twinrun_scheduler::{JobStep, Scheduler};
use twinrun_shard::Tables;
use twinrun_shard::split::Layout;

use self::entities::{Entities, Named, QueueId};
use self::open::Open;
pub use self::open::Slot;
use self::preludes::Preludes;
use self::queue::WaitingSend;
pub use self::runs::{Dependency, Remainder, RunId, Running};
use self::slow_sends::SlowSends;
pub use self::suspensions::Suspensions;
pub use self::waiting::Rivals;
use self::waiting::Waiting;
use super::invocation::Invocation;
use crate::env::Env;

/// Direct sends may have one in so many of the limit on open calls at the workers.
const DIRECT_SHARE: usize = 4;
/// The same for sends that no client waits for.
pub const BACKGROUND_SHARE: usize = 16;

pub struct Queues {
    /// With the policies that this leader follows.
    pub view: Arc<View>,
    pub open: Open,
    pub runs: SlotMap<RunId, Running>,
    entities: Entities,
    preludes: Preludes,
    waiting: Waiting,
    /// The shard, and this leader's term.
    office: (ShardId, u64),
    /// As it was when this leader took office. A change of the shard's slots ends its term.
    layout: Layout,
    room: Room,
    /// By class: entities whose next send waits for room, longest first.
    starved: [VecDeque<QueueId>; 2],
    /// By class: how many sends the room holds when it is empty.
    send_limits: [usize; 2],
    slow_sends: SlowSends,
    /// Entities with a large state that wait for the shard to have room, longest first.
    awaiting_bytes: VecDeque<QueueId>,
    /// What the runs on large states may write, and what is logged and not yet proven.
    running_bytes: usize,
    unproven_bytes: usize,
    /// Calls that a dispatch found paused. The leader turns them away.
    pub paused_calls: Vec<InvocationId>,
    /// The same for the runs that have proved slow, and when others are next checked for that.
    slow_bytes: usize,
    check_runs_at: Moment,
    /// Entities whose sends are to be searched for one that can go.
    searches: BTreeSet<(Moment, Entity)>,
    with_paused_sends: Vec<QueueId>,
    /// The sends of the run that is ending which will run again before any others.
    keeping_place: Vec<Slot>,
    /// Empty, except while a run is handed to the scheduler.
    job_steps: Vec<JobStep>,
}

/// By class: how many more sends may be in runs. The brake may leave it overdrawn.
struct Room([isize; 2]);

impl Room {
    #[inline]
    fn give_back(&mut self, sends: [u16; 2]) {
        self.0.iter_mut().zip(sends).for_each(|(room, sends)| *room += sends as isize);
    }
}

impl Queues {
    /// Resumes every suspended invocation, whether or not its client comes back. `limit` is how many
    /// of clients' calls the shard may have open.
    pub fn load(
        env: &Env,
        tables: &mut Tables,
        office: (ShardId, u64),
        limit: usize,
        Suspensions { open, calls, ready, .. }: Suspensions,
    ) -> Result<Self, Damaged> {
        let mut this = Self {
            open,
            runs: SlotMap::default(),
            entities: Entities::default(),
            preludes: Preludes::new(
                office,
                [DIRECT_SHARE, BACKGROUND_SHARE].map(|it| limit.div_ceil(it)),
            ),
            waiting: Waiting::default(),
            office,
            layout: Layout::clone(&*tables.layout()?),
            room: Room([limit.div_ceil(DIRECT_SHARE) as isize, 0]),
            starved: Default::default(),
            send_limits: [limit.div_ceil(DIRECT_SHARE), 0],
            slow_sends: SlowSends::default(),
            awaiting_bytes: VecDeque::new(),
            running_bytes: 0,
            unproven_bytes: 0,
            slow_bytes: 0,
            check_runs_at: Moment::default(),
            searches: BTreeSet::new(),
            view: env.view.clone(),
            paused_calls: Vec::new(),
            with_paused_sends: Vec::new(),
            keeping_place: Vec::new(),
            job_steps: Vec::new(),
        };
        calls.into_iter().for_each(|call| this.note_waiting(call));
        ready.into_iter().for_each(|entity| this.wake(entity));
        Ok(this)
    }

    /// Opens a client's call.
    #[inline]
    pub fn admit(&mut self, scheduler: &mut Scheduler, call: Invocation) {
        let slot = self.open.insert(call);
        self.waiting.note_admitted(slot);
        self.go_on(scheduler, slot);
    }

    /// Closes an invocation whose end is logged.
    #[inline]
    pub fn close(&mut self, id: InvocationId) -> Option<Invocation> {
        let (slot, invocation) = self.open.remove(id)?;
        if invocation.is_away {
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
    /// an inline effect must go on, and stays.
    pub fn withdraw(&mut self, id: InvocationId) -> Option<Invocation> {
        self.open.strikes.remove(&id);
        let slot = self.open.find(id).filter(|slot| !self.open[*slot].is_suspended)?;
        let invocation = self.close(id)?;
        let queue = self.entities.wake(name_of(&invocation));
        queue.calls.retain(|waiting| *waiting != slot);
        if invocation.sender.is_some() {
            let is_another = |(_, send): &(_, WaitingSend)| *send != WaitingSend::Open(slot);
            queue.waiting_sends().for_each(|line| line.retain(is_another));
        }
        self.void_step(self.entities.find(name_of(&invocation))?, slot);
        Some(invocation)
    }

    /// A retry that had to wait may start.
    pub fn requeue(&mut self, scheduler: &mut Scheduler, now: Moment, slot: Slot) {
        // Its wait says nothing of how loaded the shard is.
        self.open[slot].queued = now;
        self.go_on(scheduler, slot);
    }

    pub fn wake(&mut self, entity: Entity) {
        self.entities.wake((&entity).into());
    }

    #[cfg(test)]
    pub fn is_vacant(&self) -> bool {
        self.open.is_vacant() && self.entities.is_vacant() && self.runs.is_empty()
    }

    /// Starts an invocation's prelude if it has one, and otherwise puts it in line.
    fn go_on(&mut self, scheduler: &mut Scheduler, slot: Slot) {
        match self.preludes.is_expected(|| self.open[slot].request.kind()) {
            true => self.start_prelude(scheduler, slot),
            false => self.come_back(slot),
        }
    }

    /// Puts an invocation in line, unless it has kept its place.
    fn come_back(&mut self, slot: Slot) {
        let invocation = &mut self.open[slot];
        let has_place = std::mem::take(&mut invocation.is_away);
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
