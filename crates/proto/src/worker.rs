//! Messages between a keeper's thread and a worker.
//!
//! The keeper dials the worker, and the worker answers on the link that the question came by.

mod reports;
mod runs;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::reports::{ReportHead, ReportPlace, RunReports};
pub use self::runs::{Runs, Steps};
use crate::effect::{Claim, ClaimReport, EffectKey, Salt, Token};
use crate::fence::Fence;
use crate::incident::Incident;
use crate::limits::CLOCK_SKEW;
use crate::outcome::{AttemptId, Member};
use crate::proof::Proven;
use crate::request::{Record, Request};
use crate::shared::SharedUpdate;
use crate::tape::{Event, Tape};
use crate::time::ClockReading;
use crate::{BuildId, Incarnation, NodeId, Seal, Sealed, Timestamp};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToWorker {
    /// Answered with [`FromWorker::Pong`] at once, however long handlers compute.
    Ping(u64),
    Dispatch(Arc<Dispatch>),
    /// The lead's events, passed on to the other copies. If their place on the tape were damaged
    /// on the way, those would diverge from the lead through no fault of the request.
    Events(Sealed<Events>),
    /// Report this run again, with its outcomes. Answered with [`FromWorker::Holding`] if they are
    /// no longer kept.
    Disclose {
        attempt: AttemptId,
        run: u32,
    },
    /// Run each handler alone until it asks for its state, and return what it read on the way.
    Preludes(Preludes),
    /// Drop whatever is left of a dispatch or a batch of preludes.
    Cancel(AttemptId),
    /// Run a step on its tape with no outside calls, and describe every call. The seal is the digest of
    /// its shared data.
    Replay(Box<Replay>, Salt, Seal),
    Claim(Proven<Claim>),
    /// What became of this claim? If it has not arrived, destroy the token and hand it back.
    Inquire {
        token: Token,
        key: EffectKey,
    },
    /// The final reports on these claims are committed, or another attempt has ended their effect. The
    /// tokens stay destroyed.
    Forget(Sealed<Vec<Token>>),
    /// Answered with [`FromWorker::Holding`], after any reports that are ready. It tells a long
    /// wait from a lost message.
    RollCall(AttemptId),
    /// Remember these, and show them to every keeper.
    Fences(Vec<Sealed<Fence>>),
    /// Comes ahead of the first dispatch or replay on a link that names this table.
    Shared(Box<SharedUpdate>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromWorker {
    Pong(Pong),
    /// Runs that have ended. Runs that compute for long or wait on the outside follow in later messages.
    Reports {
        attempt: AttemptId,
        runs: RunReports,
        /// How long the oldest work that has not started has waited here, in microseconds.
        backlog_us: u32,
    },
    /// These runs wait on the outside or on the lead's events, which is not a stall.
    Waiting {
        attempt: AttemptId,
        runs: Vec<u32>,
    },
    /// From the lead only, as soon as each is recorded.
    Events(Events),
    /// Preludes that have ended, by their index in the batch. Slower ones follow.
    Preludes {
        attempt: AttemptId,
        ended: Vec<(u32, Vec<Event>)>,
    },
    /// The keeper's clock is too far from this worker's. Nothing was run.
    Skewed(AttemptId),
    /// A handler is still waiting at its deadline.
    Overdue {
        attempt: AttemptId,
        incident: Incident,
    },
    Replayed(Box<Replayed>),
    ClaimReport(ClaimReport),
    /// The runs or preludes of an attempt that have not ended here. None, if it is unknown.
    Holding {
        attempt: AttemptId,
        runs: Vec<u32>,
    },
    /// Sent before each pong, which a keeper awaits before it uses a link, and before any answer to a
    /// dispatch that one of them shuts out.
    Fences(Vec<Sealed<Fence>>),
    /// A dispatch or a replay has named a table of shared data that this worker lacks, and was not run.
    LacksShared,
}

/// Who a worker is. It also sends one unasked, with number 0, when it starts to drain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pong {
    pub number: u64,
    pub member: Member,
    pub incarnation: Incarnation,
    pub build: BuildId,
    pub clock: ClockReading,
    /// How many handlers it computes at once.
    pub cores: u16,
    /// It finishes what it has, and wants no more.
    pub draining: bool,
    /// The request that has made it drain, or that made it restart.
    pub incident: Option<Incident>,
    /// A wrong incarnation would pass for proof that a sender has ended.
    pub seal: Seal,
}

impl Pong {
    #[must_use]
    pub fn sealed(self) -> Self {
        Self { seal: Seal::of(&Self { seal: Seal::default(), ..self }), ..self }
    }

    pub fn is_intact(&self) -> bool {
        *self == self.sealed()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dispatch {
    pub attempt: AttemptId,
    /// For a probe: a [ping](ToWorker::Ping), whose answer shows that this dispatch has arrived.
    pub ping: Option<u64>,
    pub stamp: Stamp,
    /// The one copy that performs reads that are not on the tape.
    pub lead: NodeId,
    /// The copies that report only their attestations. One copy's outcomes are enough to check those.
    pub brief: SmallVec<[NodeId; 2]>,
    pub runs: Runs,
    /// Empty, or for each run the earlier one of this crew whose state it starts from, in place of a
    /// record. A copy that did not finish that one drops it. Each copy attests the state that it
    /// read, so a wrong name can void a run and do no more.
    pub predecessors: Vec<Predecessor>,
    /// The digest of the [shared data](crate::shared) that all its handlers read.
    pub shared: Seal,
    /// Covers the build that is to run it, the stamp, the lead, the runs and that digest. A worker that was handed
    /// another tape than the rest of its crew would otherwise be blamed for the difference.
    seal: Seal,
}

impl Dispatch {
    pub fn new(
        attempt: AttemptId,
        build: BuildId,
        stamp: Stamp,
        lead: NodeId,
        runs: impl Into<Runs>,
    ) -> Self {
        let runs = runs.into();
        let (ping, brief, predecessors, shared, seal) = Default::default();
        let unsealed = Self { attempt, ping, stamp, lead, brief, runs, predecessors, shared, seal };
        Self { seal: unsealed.seal_for(build), ..unsealed }
    }

    #[must_use]
    pub fn with_shared(self, shared: Seal) -> Self {
        Self { seal: self.seal - self.shared + shared, shared, ..self }
    }

    pub fn is_intact_for(&self, build: BuildId) -> bool {
        self.seal == self.seal_for(build)
    }

    fn seal_for(&self, build: BuildId) -> Seal {
        let header = Seal::of(&(build, self.attempt, self.stamp, self.lead, self.runs.count));
        header.then(Seal::of_bytes(&self.runs.encoded)) + self.shared
    }
}

/// A run that is at its crew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    pub attempt: AttemptId,
    pub run: u32,
}

/// The clock reading, the random seed and the salt of a whole dispatch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    /// The time of every turn in it. Each copy checks it against its own clock.
    pub clock: Timestamp,
    #[serde(with = "crate::word")]
    pub seed: [u8; 16],
    pub salt: Salt,
}

impl Stamp {
    /// A blank tape, with a seed that no other step of the dispatch has.
    #[inline]
    pub fn tape(self, run: u32, step: u32) -> Tape {
        let place = u128::from(run) << 32 | u128::from(step);
        Tape::blank(self.clock, (u128::from_le_bytes(self.seed) ^ place).to_le_bytes())
    }

    /// Completes the step at this place in the dispatch.
    pub fn complete(self, run: u32, step: u32, spec: StepSpec) -> Step {
        let StepSpec { request, tape, resumed } = spec;
        let tape = tape.and_then(|tape| self.dated(*tape, resumed));
        Step { request, tape: tape.unwrap_or_else(|| self.tape(run, step)), resumed }
    }

    /// Gives a dispatched tape the time of its turn. A prelude that is dated in the future is
    /// dropped, as an entity's time could never be put back. Its handler then asks for another.
    ///
    /// A damaged prelude is kept whatever its date, so that the copy reports it as bad input. A
    /// copy that dropped it would differ from the rest of its crew, and be blamed for that.
    #[inline]
    pub fn dated(self, tape: Tape, resumed: bool) -> Option<Tape> {
        if resumed {
            return Some(tape.resumed_at(self.clock));
        }
        if tape.prelude.is_none() {
            // It has only a seed and loans.
            return Some(Tape { began: self.clock, turn: self.clock, ..tape });
        }
        let is_kept = tape.latest_reading() <= self.clock + CLOCK_SKEW
            || !tape.events.iter().all(Event::is_intact);
        is_kept.then(|| Tape { turn: self.clock, ..tape })
    }
}

/// Invocations on one entity. Each step starts from the state that the one before it left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub record: Option<Record>,
    pub steps: Vec<StepSpec>,
}

/// A [`Step`] as it is dispatched, without what the dispatch's [`Stamp`] supplies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepSpec {
    pub request: Request,
    /// The tape of its prelude or, if it is resumed, the logged one.
    pub tape: Option<Box<Tape>>,
    pub resumed: bool,
}

impl StepSpec {
    pub fn fresh(request: Request) -> Self {
        Self { request, tape: None, resumed: false }
    }
}

impl From<Step> for StepSpec {
    fn from(Step { request, tape, resumed }: Step) -> Self {
        Self { request, tape: Some(Box::new(tape)), resumed }
    }
}

/// One invocation in a [`Run`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub request: Request,
    pub tape: Tape,
    /// The tape is the logged one of a suspended invocation, and so part of the input seal.
    pub resumed: bool,
}

/// One copy's reports on the first steps of a run: at least one, in order.
///
/// Every copy stops a run at the same place: after a step that suspended or that used an event
/// which was not in its dispatch, or once the run's outcomes pass
/// [`BATCH_BYTES`](crate::limits::BATCH_BYTES). The keeper dispatches the rest again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunReport {
    pub run: u32,
    pub steps: Reports,
    /// How many events the last step added to its tape, so that the loss of the lead's last
    /// [`Events`] shows.
    pub added: u32,
    /// How long the run held a thread after its last wait, in microseconds.
    pub busy_us: u32,
}

impl RunReport {
    /// The same without its outcomes.
    pub fn brief(&self) -> Self {
        let brief = |step: &Report| Report { outcome: Bytes::new(), attestation: step.attestation };
        Self { steps: self.steps.iter().map(brief).collect(), ..*self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// An encoded [`Outcome`](crate::outcome::Outcome), or nothing in a brief report.
    pub outcome: Bytes,
    pub attestation: Seal,
}

/// Most runs have one step.
pub type Reports = SmallVec<[Report; 1]>;

/// Events that extend the tape of one step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Events {
    pub attempt: AttemptId,
    pub run: u32,
    pub step: u32,
    /// The index on the step's tape of the first of these, so that a lost or repeated message shows.
    pub first: u32,
    pub events: Vec<Event>,
}

/// A prelude ends, however its handler does, once the handler has asked for its state or ended, and
/// every lookup that it had started and still awaits is recorded. The crew then replays the events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Preludes {
    pub attempt: AttemptId,
    pub salt: Salt,
    pub steps: Steps,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replay {
    pub attempt: AttemptId,
    pub record: Option<Record>,
    pub step: Step,
}

/// A replay that needs an event which is not on its tape ends off the tape.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replayed {
    pub attempt: AttemptId,
    pub report: Report,
    /// Each runtime call with its arguments and result, as text of bounded length.
    pub calls: Vec<String>,
    /// The shared states that it read, as an [event](crate::shared::to_event).
    pub shared: Option<Event>,
}
