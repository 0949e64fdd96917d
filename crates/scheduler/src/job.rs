//! What leaders hand to the scheduler, and what they get back.

use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::evidence::Disagreement;
use twinrun_proto::incident::{Incident, Suspect};
pub use twinrun_proto::outcome::Crew;
use twinrun_proto::outcome::{AttemptId, Ending, Member};
use twinrun_proto::shared::SharedTable;
use twinrun_proto::tape::{Event, Tape};
use twinrun_proto::worker::{Predecessor, StepSpec};
use twinrun_proto::{BuildId, InvocationId, MachineId, Moment, Seal, ShardId, encoded_record};

/// Names a job or a prelude. The leader of `shard` in `term` chooses `number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket {
    pub shard: ShardId,
    pub term: u64,
    pub number: u64,
}

/// Invocations on one entity, each to start from the state that the one before it leaves.
pub struct Job<'a> {
    pub ticket: Ticket,
    pub input: Input<'a>,
    /// The scheduler empties this.
    pub steps: &'a mut Vec<JobStep>,
    /// Of the first step. Steps share a run only if they are on one side of a trial, and have no other
    /// past than one casualty each.
    pub past: &'a Past,
    pub shared: &'a SharedTable,
}

/// The state that a job starts from.
#[derive(Clone, Copy)]
pub enum Input<'a> {
    /// An encoded record, which is empty if the entity has none.
    Record(&'a [u8]),
    /// Whatever this run leaves, from [`Scheduler::predecessor`](crate::Scheduler::predecessor).
    /// The job is abandoned if that one stops early.
    After(Predecessor),
}

impl Input<'_> {
    /// A first step on this state. Only the crew knows what a predecessor leaves.
    pub(crate) fn suspect(self, first: &JobStep) -> Suspect {
        let state = match self {
            Self::Record(record) => Some(encoded_record::seal_of(record)),
            Self::After(_) => None,
        };
        Suspect { request: first.request.suspect_seal(), state }
    }
}

#[derive(Clone)]
pub struct JobStep {
    pub request: EncodedRequest,
    pub recording: Option<Arc<Recording>>,
}

/// The tape that a step starts with.
pub enum Recording {
    Prelude {
        tape: Tape,
        by: Member,
        /// Its worker may have restarted with another since.
        build: BuildId,
    },
    /// The logged one of an invocation that this build has suspended.
    Resumed(Tape, BuildId),
    /// Borrowed states, after the events of any prelude, which this worker of this build has run.
    Lent { tape: Tape, prelude: Option<(Member, BuildId)> },
}

impl Recording {
    pub fn tape(&self) -> &Tape {
        let (Self::Prelude { tape, .. } | Self::Resumed(tape, _) | Self::Lent { tape, .. }) = self;
        tape
    }

    /// The worker that ran the prelude, and its build.
    pub fn recorder(&self) -> Option<(Member, BuildId)> {
        match *self {
            Self::Prelude { by, build, .. } => Some((by, build)),
            Self::Lent { prelude, .. } => prelude,
            Self::Resumed(..) => None,
        }
    }
}

impl JobStep {
    #[inline]
    pub fn tape(&self) -> Option<&Tape> {
        self.recording.as_deref().map(Recording::tape)
    }

    #[inline]
    pub fn events(&self) -> &[Event] {
        self.tape().map_or(&[], |tape| &tape.events)
    }

    /// Roughly what it adds to a dispatch.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.request.bytes().len() + self.events().iter().map(Event::size).sum::<usize>()
    }

    /// The tape that is part of its input seal.
    pub(crate) fn resumed_on(&self) -> Option<&Tape> {
        let Recording::Resumed(tape, _) = self.recording.as_deref()? else { return None };
        Some(tape)
    }

    pub(crate) fn was_suspended_by_other_than(&self, build: BuildId) -> bool {
        matches!(self.recording.as_deref(), Some(Recording::Resumed(_, by)) if *by != build)
    }

    pub(crate) fn recorder(&self) -> Option<Member> {
        self.recording.as_deref()?.recorder().map(|(by, _)| by)
    }

    /// The build that recorded its prelude.
    pub(crate) fn taped_by(&self) -> Option<BuildId> {
        self.recording.as_deref()?.recorder().map(|(_, build)| build)
    }

    /// As a worker reads it.
    pub(crate) fn decode(&self) -> StepSpec {
        let (tape, resumed) = (self.tape().cloned().map(Box::new), self.resumed_on().is_some());
        StepSpec { request: self.request.decode(), tape, resumed }
    }
}

pub struct Prelude<'a> {
    pub ticket: Ticket,
    pub request: EncodedRequest,
    pub past: &'a Past,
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
    pub side: TrialSide,
}

/// Whether a build that is on trial runs an invocation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TrialSide {
    /// It does if the entity of the run is in the trial's share.
    #[default]
    ByShare,
    /// It does not, as one of the invocation's entities is outside the share.
    Outside,
    /// It does whatever the share, as the active build is too old for one of the invocation's states.
    Inside,
}

pub enum Ended {
    Run(Box<RunEnded>),
    Prelude(Ticket, PreludeEnd),
    /// A retry that was over its handler's budget may start.
    Waited(Retry),
}

impl Ended {
    #[inline]
    pub fn ticket(&self) -> Ticket {
        match self {
            Self::Run(run) => run.ticket,
            Self::Prelude(ticket, _) | Self::Waited(Retry { ticket, .. }) => *ticket,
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
    /// Runs that the same crew ended in one attempt share these.
    pub attestors: Arc<Attestors>,
    /// The encoded record that the run started from, unless an agreed step has replaced it.
    pub input: Bytes,
    /// The first steps of the run, on which every copy agreed.
    pub agreed: SmallVec<[Agreed; 1]>,
    /// What stopped the run after those.
    pub stop: Stop,
}

/// The crew that has reported a run.
#[derive(PartialEq, Eq)]
pub struct Attestors {
    pub attempt: AttemptId,
    pub build: BuildId,
    pub crew: Crew,
}

impl RunEnded {
    /// The encoded record after the agreed steps, which is empty if there is none.
    pub fn output(&self) -> &[u8] {
        state_after(&self.input, &self.agreed)
    }
}

pub(crate) fn state_after<'a>(input: &'a [u8], agreed: &'a [Agreed]) -> &'a [u8] {
    agreed.iter().rev().find_map(|step| encoded_record::written_by(&step.outcome)).unwrap_or(input)
}

impl Agreed {
    pub fn is_suspension(&self) -> bool {
        matches!(self.uncommitted.as_deref(), Some(Ending::Suspend { .. }))
    }
}

/// A step whose outcomes are equal and whose attestations are valid. It ends in [`Ending::OffTape`] only
/// if another build has suspended it.
pub struct Agreed {
    /// The encoded outcome, as attested. It shares the bytes of the message that brought it.
    pub outcome: Bytes,
    /// `None` if it writes to the entity of its run. That is a commit or a joint outcome, which only the replicas need to decode.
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
    Recorded(Arc<Recording>),
    /// Its worker was slow, dead or skewed, or damaged an event. The leader hands it in again.
    Abandoned,
    Casualty,
    Fatal(Vec<Incident>),
    Withheld(&'static str),
}
