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
use twinrun_proto::{Moment, Seal, ShardId};
use twinrun_scheduler::{RunEnded, Scheduler, Stop, Ticket};

use super::entities::QueueId;
use super::queue::{LONGEST_RUN, RunId, Slots};
use super::{Queues, Slot};
use crate::leader::budget::{Amount, Budget, LARGE_BYTES, Permit, Permits};
use crate::leader::invocation::Stage;

/// Enough for one run in each flush of two round trips.
const MOST_RUNS: usize = 32;
const MOST_STEPS: usize = 2 * LONGEST_RUN;

pub struct Running {
    pub queue: QueueId,
    pub steps: Slots,
    /// So many first steps are logged already.
    pub logged: usize,
    /// The first step that was a withdrawn guess, or is cancelled or paused. What the crew did from there on is void.
    pub void_from: Option<usize>,
    /// For its sends, its calls' payloads, and its state if that is large.
    pub permits: Permits,
    /// It may stop early, or its replicas may not write what its crew did, so no run may follow it.
    pub is_closed: bool,
    /// It runs on borrowed states, which must not be returned meanwhile. No run may follow it, as a
    /// crew does not keep what it writes to them.
    pub has_loans: bool,
    /// The digest of its shared data.
    pub shared: Seal,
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
    /// The size of the outcomes that it has come back with and has yet to log, if they are large.
    #[inline]
    pub fn large_outcomes(&self) -> Option<Amount> {
        let steps = self.back.as_ref()?.agreed.get(self.logged..)?;
        let bytes = steps.iter().map(|step| step.outcome.len()).sum();
        (bytes > LARGE_BYTES * steps.len()).then_some(Amount::bytes(bytes))
    }

    /// Whether a run that started from it would probably be void.
    fn is_doubtful(&self) -> bool {
        let is_short =
            |it: &RunEnded| it.stop != Stop::Together || it.agreed.len() != self.steps.len();
        self.is_closed
            || self.has_loans
            || self.void_from.is_some()
            || self.back.as_deref().is_some_and(is_short)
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
            let guess =
                Some(&self.open[run.steps[step]]).filter(|it| it.stage == Stage::Guessed)?;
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
            let is_paused = |at: &usize| {
                let step = &self.open[run.steps[*at]];
                // It was told of the pauses that held when it started, and may call any handler.
                step.is_paused(&self.view) || step.need().is_some()
            };
            let paused = (run.logged..run.void_from.unwrap_or(run.steps.len())).find(is_paused);
            run.void_from = paused.or(run.void_from);
        }
    }

    #[inline]
    pub fn take_run(&mut self, id: RunId, budget: &mut Budget) -> Option<Running> {
        let mut run = self.runs.remove(id)?;
        budget.release(std::iter::from_fn(|| run.permits.pop()));
        Some(run)
    }

    /// A step of the run that is ending will run again later. If it is a send, it keeps its place.
    pub fn keep_place(&mut self, slot: Slot) {
        if self.open[slot].sender.is_some() {
            self.open[slot].stage = Stage::Away;
            self.keeping_place.push(slot);
        }
    }

    /// The first step of the run that is ending will also be the first of the next.
    pub fn let_go_first(&mut self, id: QueueId, slot: Slot) {
        self.entities[id].start_next_run_with_sends(self.open[slot].sender.is_some());
    }

    /// Ends an entity's first run, once that has been taken. Returns the run that this confirms.
    pub fn end_run(
        &mut self,
        id: QueueId,
        remainder: Remainder,
        budget: &mut Budget,
    ) -> Option<RunId> {
        let Remainder { untried, stopped_after, is_whole } = remainder;
        let queue = &mut self.entities[id];
        queue.running.remove(0);
        queue.stride = (stopped_after.unwrap_or(queue.stride) * 2).clamp(1, LONGEST_RUN);
        let mut again = std::mem::take(&mut self.keeping_place);
        again.extend_from_slice(untried);
        if !is_whole {
            for later in std::mem::take(&mut queue.running) {
                tracing::debug!("a run is void, as the one before did not end whole");
                again.extend(self.take_run(later, budget).into_iter().flat_map(|run| run.steps));
            }
        }
        let queue = &mut self.entities[id];
        for slot in again.into_iter().rev() {
            match self.open.get(slot).filter(|it| !it.is_suspended()).map(|it| it.sender) {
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
        let mut steps = 0;
        for run in queue.running.iter().map(|id| &self.runs[*id]) {
            // A run behind a slow one would only wait, and take room meanwhile.
            if run.is_doubtful() || run.permits.iter().any(Permit::is_aside) {
                return None;
            }
            steps += run.steps.len();
        }
        if steps >= MOST_STEPS {
            return None;
        }
        match self.runs[last].back {
            Some(_) => Some(Start::Back(last)),
            None => scheduler.predecessor(last.ticket(self.office)).map(Start::AtCrew),
        }
    }
}
