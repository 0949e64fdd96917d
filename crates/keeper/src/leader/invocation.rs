//! An invocation that a leader has open.

use std::sync::Arc;

use smallvec::SmallVec;
use twinrun_proto::activity::Meter;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::tape::Event;
use twinrun_proto::view::{Trial, View};
use twinrun_proto::{Entity, Moment, Seal, Timestamp};
use twinrun_scheduler::{Past, Recording, TrialSide};
use twinrun_shard::Addressee;
use twinrun_shard::entry::Candidate;
use twinrun_shard::rows::PutOff;

use super::arriving::{ArrivingSend, CauseKey, Sender};
use super::budget::{Budget, Permit};
use crate::asker::Asker;

pub struct Invocation {
    pub request: EncodedRequest,
    /// The clients that wait for it, each with the seal of the request that it sent.
    pub askers: SmallVec<[(Asker, Seal); 1]>,
    /// For a send that runs in order.
    pub sender: Option<Sender>,
    pub cause: CauseKey,
    pub arrived: Moment,
    /// When it joined its entity's queue, which is after any prelude.
    pub queued: Moment,
    /// When its last run was handed to the scheduler, and when the copies agreed on it.
    pub started: Moment,
    pub agreed: Moment,
    pub prelude: Option<Arc<Recording>>,
    pub rare: Option<Box<Rare>>,
    pub stage: Stage,
    /// Its last turn is logged, so it only waits for the proof of that.
    pub has_ended: bool,
    /// A call's. Those of a send are held by its prelude and its run.
    pub permit: Option<Permit>,
}

/// What decides when an invocation runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// It takes its turn in its entity's queue.
    InTurn,
    /// The same, for a send that was queued before it had a proof. Its run may have to wait for that.
    Guessed,
    /// It is a send that is in its prelude or waits to be retried. It keeps its place meanwhile, and
    /// its sender's later sends wait.
    Away,
    /// It has issued an inline effect. From then on its entity's hold schedules it, not the queue.
    Suspended,
}

slotmap::new_key_type! {
    /// Names the entities that one invocation or one read must have borrowed.
    pub struct NeedId;
}

/// What few invocations have.
#[derive(Default)]
pub struct Rare {
    pub past: Past,
    /// The time of the last event on the logged tape that it was last resumed on.
    pub resumable_since: Option<Timestamp>,
    /// For how long this leader and earlier ones have tried to resume it.
    pub put_off: Option<PutOff>,
    /// When this leader last added to that.
    pub put_off_counted_at: Option<Moment>,
    /// When it last logged it.
    pub put_off_logged_at: Option<Moment>,
    /// A suspended invocation that was put off does not run before this, whatever wakes its entity.
    pub resumes_at: Moment,
    /// How many clients were waiting when its refusal was logged. Another leader may have run it
    /// before a later one asked.
    pub refused_askers: Option<usize>,
    /// It is a timer that was cancelled after it had fired, or that is held for an operator. Replicas
    /// will leave out what its crew does.
    pub is_cancelled: bool,
    /// It is a send that is away until the quota has room for what it stores.
    pub awaits_quota: bool,
    /// What the effect that it ends counts for in the quota.
    pub ended_effect: Option<(Addressee, u64)>,
    /// It is a call that its entity's runs have passed over, for want of room for its payload.
    pub lacks_room: bool,
    /// Its turn for that room has come. It keeps the turn, as its entity may be busy, or its run may stop
    /// before it.
    pub has_turn: bool,
    /// The size of its entity's state when it came, if that was large.
    pub large_state_bytes: usize,
    /// The entities that it calls, and the size of their states.
    pub need: Option<NeedId>,
    pub borrowed_bytes: usize,
    /// Another entity runs it. It stays open here so that its callers and their repeats find it.
    pub is_delegated: bool,
    pub delegation_permit: Option<Permit>,
}

impl Invocation {
    #[inline]
    pub fn new(request: EncodedRequest, sender: Option<Sender>, arrived: Moment) -> Self {
        Self {
            request,
            askers: SmallVec::new(),
            sender,
            cause: CauseKey::default(),
            arrived,
            queued: arrived,
            started: arrived,
            agreed: arrived,
            rare: None,
            prelude: None,
            stage: Stage::InTurn,
            has_ended: false,
            permit: None,
        }
    }

    #[inline]
    pub fn of_call(request: EncodedRequest, asker: Asker, arrived: Moment) -> Self {
        Self { askers: [(asker, request.seal())].into(), ..Self::new(request, None, arrived) }
    }

    #[inline]
    pub fn of_send(send: ArrivingSend, arrived: Moment) -> Self {
        let ArrivingSend { id, sender, to, handler, body, purpose, cause, .. } = send;
        let request = EncodedRequest::of_send(id, purpose, to, handler, body);
        Self { cause: CauseKey::of(cause), ..Self::new(request, Some(sender), arrived) }
    }

    #[inline]
    pub fn past(&self) -> &Past {
        static NONE: Past = Past {
            diverged: Vec::new(),
            recorder: None,
            casualties: 0,
            build: None,
            side: TrialSide::ByShare,
        };
        self.rare.as_ref().map_or(&NONE, |rare| &rare.past)
    }

    pub fn rare(&mut self) -> &mut Rare {
        self.rare.get_or_insert_default()
    }

    #[inline]
    pub fn has_diverged(&self) -> bool {
        !self.past().diverged.is_empty()
    }

    #[inline]
    pub fn need(&self) -> Option<NeedId> {
        self.rare.as_ref()?.need
    }

    #[inline]
    pub fn large_state_bytes(&self) -> usize {
        self.rare.as_ref().map_or(0, |rare| rare.large_state_bytes)
    }

    #[inline]
    pub fn awaits_quota(&self) -> bool {
        self.rare.as_ref().is_some_and(|it| it.awaits_quota)
    }

    #[inline]
    pub fn lacks_room(&self) -> bool {
        self.rare.as_ref().is_some_and(|rare| rare.lacks_room)
    }

    /// Whether it has logged a step, and so can no longer be cancelled.
    pub fn is_underway(&self) -> bool {
        self.is_suspended() || self.rare.as_ref().is_some_and(|rare| rare.is_delegated)
    }

    /// Whether an operator has paused its handler. One that has issued an inline effect must go on.
    #[inline]
    pub fn is_paused(&self, view: &View) -> bool {
        !view.paused_handlers.is_empty()
            && !self.is_suspended()
            && view.is_paused(self.request.entity(), self.request.handler())
    }

    /// Leaves it to the active build if it has an entity outside the trial's share. `others` are those
    /// that it has besides the entity of its run.
    pub fn keep_out_of(&mut self, trial: Option<Trial>, others: &[Entity]) {
        let Some(trial) = trial.filter(|_| self.past().side == TrialSide::ByShare) else { return };
        let recorder = self.prelude.as_deref().and_then(Recording::recorder);
        let is_taped_by_trial = recorder.is_some_and(|(_, build)| build == trial.build);
        let would_stray = match trial.covers(self.request.entity()) {
            true => others.iter().any(|it| !trial.covers(it)),
            false => is_taped_by_trial,
        };
        if would_stray {
            self.change_side(TrialSide::Outside);
        }
    }

    /// The other build records a prelude of its own, as it might not follow this one's tape.
    pub fn change_side(&mut self, side: TrialSide) {
        (self.prelude, self.rare().past.side) = (None, side);
    }

    /// Notes where its time went, once its end is proven.
    pub fn record_stages(&self, meter: &mut Meter, now: Moment) {
        let began = [self.arrived, self.queued, self.started, self.agreed];
        meter.record_stages(self.sender.is_some(), began, now);
    }

    pub fn candidate(&self) -> Candidate {
        Candidate { subject: self.request.decode().subject, retried: self.has_diverged() }
    }

    /// A retry needs a crew chosen for it, and only a first probe is shared. A repair may be called
    /// off, and a timer cancelled, which would void any steps after it.
    pub fn runs_alone(&self) -> bool {
        self.has_diverged()
            || self.past().casualties > 1
            || self.request.is_repair()
            || self.rare.as_ref().is_some_and(|rare| rare.is_cancelled)
    }

    #[inline]
    pub fn is_suspended(&self) -> bool {
        self.stage == Stage::Suspended
    }

    /// From now on, a call counts only against its handler.
    pub fn set_aside(&mut self, budget: &mut Budget) {
        if let Some(permit) = &mut self.permit {
            budget.set_aside(permit, self.request.kind());
        }
    }

    /// What it adds to a dispatch.
    pub fn bytes(&self) -> usize {
        let events = self.prelude.iter().flat_map(|prelude| &prelude.tape().events);
        let borrowed = self.rare.as_ref().map_or(0, |rare| rare.borrowed_bytes);
        self.request.body_bytes() + borrowed + events.map(Event::size).sum::<usize>()
    }
}
