//! What leaders hand to the scheduler, and what they get back.

use bytes::Bytes;
use smallvec::SmallVec;
use twinrun_proto::evidence::Disagreement;
use twinrun_proto::incident::Incident;
pub use twinrun_proto::outcome::Crew;
use twinrun_proto::outcome::{AttemptId, Ending, Member, Outcome};
use twinrun_proto::request::{Record, Request};
use twinrun_proto::tape::Tape;
use twinrun_proto::worker::{Predecessor, Run};
use twinrun_proto::{BuildId, InvocationId, MachineId, Moment, Seal, ShardId, codec};

/// Names a job or a prelude. The leader of `shard` in `term` chooses `number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket {
    pub shard: ShardId,
    pub term: u64,
    pub number: u64,
}

pub struct Job {
    pub ticket: Ticket,
    pub run: Run,
    /// From [`Scheduler::predecessor`](crate::Scheduler::predecessor). The run then has no record,
    /// and starts from whatever state that one leaves. It is abandoned if that one stops early.
    pub after: Option<Predecessor>,
    /// Of the first step. Steps share a run only if they have no past, or one casualty each.
    pub past: Past,
    /// Who recorded the prelude of each step that has one, by the step's index.
    pub recorders: SmallVec<[(u32, Member); 1]>,
}

pub struct Prelude {
    pub ticket: Ticket,
    pub request: Request,
    pub past: Past,
}

/// What has already happened to an invocation.
#[derive(Clone, Debug, Default)]
pub struct Past {
    /// The crews on which it diverged, oldest first.
    pub diverged: Vec<Crew>,
    /// The machine that recorded the prelude on which it last diverged.
    pub recorder: Option<MachineId>,
    /// How many times it ended in [`Stop::Casualty`] or [`PreludeEnd::Casualty`].
    pub casualties: u8,
    /// The build that suspended it on an inline effect, which should resume it if it still runs.
    pub build: Option<BuildId>,
}

pub enum Ended {
    Run(RunEnded),
    Prelude(Ticket, PreludeEnd),
    /// A retry that was over its handler's budget may start.
    Waited(Retry),
}

impl Ended {
    pub fn ticket(&self) -> Ticket {
        match self {
            Self::Run(RunEnded { ticket, .. })
            | Self::Prelude(ticket, _)
            | Self::Waited(Retry { ticket, .. }) => *ticket,
        }
    }
}

pub struct Retry {
    /// Of the run that diverged.
    pub ticket: Ticket,
    pub id: InvocationId,
    /// Tells the invocation from a later one with the same ID.
    pub arrived: Moment,
}

pub struct RunEnded {
    pub ticket: Ticket,
    pub attempt: AttemptId,
    pub build: BuildId,
    pub crew: Crew,
    /// The state that the run started from, unless an agreed step has replaced it.
    pub input: Option<Record>,
    /// The first steps of the run, on which every copy agreed.
    pub agreed: Vec<Agreed>,
    /// What stopped the run after those.
    pub stop: Stop,
}

impl RunEnded {
    /// The state after the agreed steps.
    pub fn output(&self) -> Option<Record> {
        state_after(self.input.as_ref(), &self.agreed)
    }
}

pub(crate) fn state_after(input: Option<&Record>, agreed: &[Agreed]) -> Option<Record> {
    let commits = agreed.iter().rev().filter(|step| step.uncommitted.is_none());
    let mut written = commits.filter_map(|step| match codec::decode(&step.outcome).ok()? {
        Outcome { ending: Ending::Commit(commit), .. } => Some(commit.record),
        _ => None,
    });
    written.next().or_else(|| input.cloned())
}

impl Agreed {
    pub fn is_suspension(&self) -> bool {
        matches!(self.uncommitted.as_deref(), Some(Ending::Suspend { .. }))
    }
}

/// A step whose outcomes are equal and whose attestations are valid. Never [`Ending::OffTape`].
pub struct Agreed {
    /// The encoded outcome, as attested.
    pub outcome: Bytes,
    /// `None` for a commit, which only the replicas need to decode.
    pub uncommitted: Option<Box<Ending>>,
    /// The sum of those that the copies sent.
    pub attestations: Seal,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stop {
    /// The copies stopped together. Any steps that are left have not been tried.
    Together,
    /// The copies differed on the next step. The steps after it are void.
    Diverged {
        /// `None` if the difference says nothing against the request, which then keeps its retry.
        evidence: Option<Box<Disagreement>>,
        /// The machine that recorded its prelude.
        recorder: Option<MachineId>,
    },
    /// A copy was slow, dead or skewed. Nobody is charged.
    Abandoned,
    /// The whole crew hung or died. The steps that are left come back to be probed.
    Casualty,
    /// A crew's worth of machines say that the next step stopped them. It ends as failed.
    Fatal(Vec<Incident>),
    /// The next step is not run for now, for this reason. Its caller may send it again.
    Withheld(&'static str),
    /// So many first steps are refused untried, as their handler's retries are over budget.
    Shed(usize),
}

pub enum PreludeEnd {
    /// The events are intact, and their clock readings are near this keeper's.
    Recorded {
        by: Member,
        tape: Tape,
    },
    /// Its worker was slow, dead or skewed, or damaged an event. The leader hands it in again.
    Abandoned,
    Casualty,
    Fatal(Vec<Incident>),
    Withheld(&'static str),
}

/// Names a request's handler, whatever the build.
pub(crate) fn handler_of(request: &Request) -> Seal {
    Seal::of(&(request.subject.entity.kind(), &request.handler))
}
