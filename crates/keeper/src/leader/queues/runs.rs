//! The runs that have started and are not yet logged, and what each depends on.
//!
//! A run may start on something that is not certain yet:
//!
//! - **An earlier run.** A hot entity's next run is sent at once, and starts from the state that the
//!   last one leaves: at the crew, which keeps it, or here if that run is back.
//! - **A guess.** One of its steps is a send whose proof has not come.
//!
//! Either way the run is held when it comes back, for as long as it has a [`Dependency`]. A
//! dependency is *confirmed* when the earlier run ends whole or the proof comes. Otherwise the run
//! is *void*, from the step that depended on it. Void steps go back in line with no retry used.

use slotmap::{Key, KeyData};
use twinrun_proto::stream::SendId;
use twinrun_proto::worker::Predecessor;
use twinrun_proto::{Moment, ShardId};
use twinrun_scheduler::{RunEnded, Scheduler, Stop, Ticket};

use super::entities::QueueId;
use super::queue::{LONGEST_RUN, Slots};
use super::slow_sends::SlowRun;
use super::{Queues, Slot};

/// Enough for one run in each flush of two round trips.
const MOST_RUNS: usize = 32;
const MOST_STEPS: usize = 2 * LONGEST_RUN;

slotmap::new_key_type! {
    pub struct RunId;
}

pub struct Running {
    pub queue: QueueId,
    pub steps: Slots,
    /// So many first steps are logged already.
    pub logged: usize,
    /// The first step that was a withdrawn guess, or is cancelled or paused. What the crew did from there on is void.
    pub void_from: Option<usize>,
    /// How many sends of each class it has in the common room.
    pub sends: [u16; 2],
    /// Set once they have left that room.
    pub slow: Option<SlowRun>,
    /// How much its outcomes may hold, if its entity's state is large.
    pub bytes: usize,
    /// The same in its place, once the run has proved slow.
    pub slow_bytes: usize,
    /// It may stop early, or its replicas may not write what its crew did, so no run may follow it.
    pub is_closed: bool,
    /// `None` while it is at its crew.
    pub back: Option<Box<RunEnded>>,
}

/// What must be confirmed before a run can be logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dependency {
    EarlierRun,
    /// Only from this step on. After the deadline, the guess should be withdrawn.
    Proof {
        step: usize,
        send: SendId,
        deadline: Moment,
    },
}

/// What an entity's next run starts from.
#[derive(Clone, Copy)]
pub(super) enum Start {
    Stored,
    /// What this run has come back with.
    Back(RunId),
    AtCrew(Predecessor),
}

/// What is left of a run that has ended.
pub struct Remainder<'a> {
    /// These steps go back to the front of the queue.
    pub untried: &'a [Slot],
    /// How many steps ran, if the copies chose to stop early.
    pub stopped_after: Option<usize>,
    /// It left the state that later runs have started from. If not, they are void.
    pub is_whole: bool,
}

impl RunId {
    pub fn of(ticket: Ticket) -> Self {
        KeyData::from_ffi(ticket.number).into()
    }

    pub fn ticket(self, (shard, term): (ShardId, u64)) -> Ticket {
        Ticket { shard, term, number: self.data().as_ffi() }
    }
}

impl Running {
    /// Whether a run that started from it would probably be void.
    fn is_doubtful(&self) -> bool {
        let is_short =
            |it: &RunEnded| it.stop != Stop::Together || it.agreed.len() != self.steps.len();
        self.is_closed || self.void_from.is_some() || self.back.as_deref().is_some_and(is_short)
    }
}

impl Queues {
    /// `deadline` tells when a send's proof will be late, if that send is still a guess.
    pub fn dependency_of(
        &self,
        id: RunId,
        deadline: impl Fn(SendId) -> Option<Moment>,
    ) -> Option<Dependency> {
        let run = &self.runs[id];
        if self.entities[run.queue].running.first() != Some(&id) {
            return Some(Dependency::EarlierRun);
        }
        (run.logged..run.void_from.unwrap_or(run.steps.len())).find_map(|step| {
            let guess = Some(&self.open[run.steps[step]]).filter(|it| it.is_guess)?;
            let send = guess.request.send_id()?;
            Some(Dependency::Proof { step, send, deadline: deadline(send)? })
        })
    }

    /// A run is back and is held, but its entity's next one can start from it.
    pub fn note_held(&mut self, id: RunId) {
        if let Some(run) = self.runs.get(id)
            && !self.entities[run.queue].is_empty()
        {
            self.entities.list_as_ready(run.queue);
        }
    }

    /// Takes an invocation out of the run that has it, if any has yet to log it.
    pub(super) fn void_step(&mut self, queue: QueueId, slot: Slot) {
        for id in &self.entities[queue].running {
            if let Some(run) = self.runs.get_mut(*id)
                && let Some(at) = run.steps.iter().position(|it| *it == slot)
                && at >= run.logged
            {
                run.steps.remove(at);
                run.void_from = Some(run.void_from.map_or(at, |earlier| earlier.min(at)));
            }
        }
    }

    /// A run may wait for workers for any time, so a pause voids it from its first paused step on.
    pub(super) fn void_paused_steps(&mut self) {
        for run in self.runs.values_mut() {
            let is_paused = |at: &usize| self.open[run.steps[*at]].is_paused(&self.view);
            let paused = (run.logged..run.void_from.unwrap_or(run.steps.len())).find(is_paused);
            run.void_from = paused.or(run.void_from);
        }
    }

    #[inline]
    pub fn take_run(&mut self, id: RunId) -> Option<Running> {
        let run = self.runs.remove(id)?;
        self.running_bytes -= run.bytes;
        self.slow_bytes -= run.slow_bytes;
        self.room.give_back(run.sends);
        run.slow.into_iter().for_each(|slow| self.slow_sends.note_ended(slow));
        Some(run)
    }

    /// A step of the run that is ending will run again later. If it is a send, it keeps its place.
    pub fn keep_place(&mut self, slot: Slot) {
        if self.open[slot].sender.is_some() {
            self.open[slot].is_away = true;
            self.keeping_place.push(slot);
        }
    }

    /// The first step of the run that is ending will also be the first of the next.
    pub fn let_go_first(&mut self, id: QueueId, slot: Slot) {
        self.entities[id].start_next_run_with_sends(self.open[slot].sender.is_some());
    }

    /// Ends an entity's first run, once that has been taken. Returns the run that this confirms.
    pub fn end_run(&mut self, id: QueueId, remainder: Remainder) -> Option<RunId> {
        let Remainder { untried, stopped_after, is_whole } = remainder;
        let queue = &mut self.entities[id];
        queue.running.remove(0);
        queue.stride = (stopped_after.unwrap_or(queue.stride) * 2).clamp(1, LONGEST_RUN);
        let mut again = std::mem::take(&mut self.keeping_place);
        again.extend_from_slice(untried);
        if !is_whole {
            for later in std::mem::take(&mut queue.running) {
                tracing::debug!("a run is void, as the one before did not end whole");
                again.extend(self.take_run(later).into_iter().flat_map(|run| run.steps));
            }
        }
        let queue = &mut self.entities[id];
        for slot in again.into_iter().rev() {
            match self.open.get(slot).filter(|it| !it.is_suspended).map(|it| it.sender) {
                Some(Some(sender)) => queue.put_back(sender, slot),
                Some(None) => queue.calls.push_front(slot),
                None => {}
            }
        }
        let next = queue.running.first().copied();
        if queue.is_empty() && untried.is_empty() {
            self.entities.release_if_idle(id);
        } else {
            self.entities.list_as_ready(id);
        }
        next
    }

    /// `None` if the entity's next run must wait.
    pub(super) fn start_of_next(&self, id: QueueId, scheduler: &Scheduler) -> Option<Start> {
        let queue = &self.entities[id];
        let Some(&last) = queue.running.last() else { return Some(Start::Stored) };
        // A short stride means that its copies have lately stopped early.
        if queue.is_empty() || queue.running.len() >= MOST_RUNS || queue.stride < LONGEST_RUN {
            return None;
        }
        let (mut steps, mut sends) = (0, [0, 0]);
        for run in queue.running.iter().map(|id| &self.runs[*id]) {
            // A run behind a slow one would only wait, and take room meanwhile.
            if run.is_doubtful() || run.slow.is_some() {
                return None;
            }
            steps += run.steps.len();
            sends = [0, 1].map(|class| sends[class] + run.sends[class] as isize);
        }
        // However slow an entity is, it leaves most of the room to others.
        let has_room = |class: usize| 2 * sends[class] <= self.room.0[class].max(0);
        if !(steps < MOST_STEPS && has_room(0) && has_room(1)) {
            return None;
        }
        match self.runs[last].back {
            Some(_) => Some(Start::Back(last)),
            None => scheduler.predecessor(last.ticket(self.office)).map(Start::AtCrew),
        }
    }
}
