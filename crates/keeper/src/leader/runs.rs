//! The runs of an entity that have started and are not yet logged.
//!
//! A hot entity's next run does not wait for the last one. It is sent at once, and starts from the
//! state that the last one leaves: at the crew, which keeps it, or here if that run is back. Runs are
//! logged in order. If one does not end whole, those behind it are void, and their steps go back in
//! line with no retry used.

use smallvec::SmallVec;
use twinrun_proto::request::Record;
use twinrun_proto::stream::SendId;
use twinrun_proto::worker::Predecessor;
use twinrun_proto::{Entity, Moment};
use twinrun_scheduler::{RunEnded, Scheduler, Stop, Ticket};

use super::queue::{Ids, LONGEST_RUN, Queue};
use crate::Map;

/// Enough for one run in each flush of two round trips.
const MOST_RUNS: usize = 32;
const MOST_STEPS: usize = 2 * LONGEST_RUN;

/// A run that is at its crew, or waits for the proofs of its guesses or for an earlier run.
pub struct Running {
    pub ticket: Ticket,
    pub entity: Entity,
    pub ids: Ids,
    /// So many first steps are logged already.
    pub logged: usize,
    /// The step at which a guess or a cancelled call was withdrawn. What the crew did from there on is void.
    pub void_from: Option<usize>,
    /// The steps that were guesses when the run began, in order.
    pub guesses: SmallVec<[(usize, SendId); 1]>,
    /// How many sends of each class it has.
    pub sends: [usize; 2],
    /// How much its outcomes may hold, if its entity's state is large.
    pub bytes: usize,
    pub output: Output,
}

/// Where the state is that a run leaves.
pub enum Output {
    AtCrew,
    Back(Option<Record>),
    /// It may stop early, or its replicas may not write what its crew did.
    Uncertain,
}

/// What a run starts from.
pub enum Input {
    Stored,
    Given(Option<Record>),
    After(Predecessor),
}

impl Input {
    /// For an entity's next run, or `None` if that must wait. `room` is how many more sends of each
    /// class the shard may have in runs.
    pub fn of_next(
        queue: &Queue,
        runs: &Map<u64, Running>,
        room: [isize; 2],
        scheduler: &Scheduler,
    ) -> Option<Self> {
        let Some(last) = queue.running.last() else { return Some(Self::Stored) };
        // A short stride means that its copies have lately stopped early.
        if queue.is_empty() || queue.running.len() >= MOST_RUNS || queue.stride < LONGEST_RUN {
            return None;
        }
        let chain = || queue.running.iter().map(|number| &runs[number]);
        // However slow an entity is, it leaves most of the room to others.
        let has_room = |class: usize| {
            2 * chain().map(|it| it.sends[class] as isize).sum::<isize>() <= room[class].max(0)
        };
        let is_short = chain().map(|it| it.ids.len()).sum::<usize>() < MOST_STEPS;
        if !(is_short && has_room(0) && has_room(1)) || chain().any(Running::is_doubtful) {
            return None;
        }
        match &runs[last] {
            Running { output: Output::Back(record), .. } => Some(Self::Given(record.clone())),
            Running { ticket, .. } => scheduler.predecessor(*ticket).map(Self::After),
        }
    }
}

impl Running {
    /// It is back from its crew, and cannot be logged yet. Returns whether that is news.
    pub fn note_back(&mut self, run: &RunEnded) -> bool {
        let is_news = matches!(self.output, Output::AtCrew);
        if is_news {
            let is_whole = run.stop == Stop::Together && run.agreed.len() == self.ids.len();
            self.output = if is_whole { Output::Back(run.output()) } else { Output::Uncertain };
        }
        is_news
    }

    fn is_doubtful(&self) -> bool {
        self.void_from.is_some() || matches!(self.output, Output::Uncertain)
    }

    /// Its first step that is still a guess, and that guess's deadline.
    pub fn first_guess(
        &self,
        deadline: impl Fn(SendId) -> Option<Moment>,
    ) -> Option<(usize, SendId, Moment)> {
        self.guesses.iter().find_map(|&(step, send)| Some((step, send, deadline(send)?)))
    }
}
