//! One copy of a run: its steps in order, each on the state that the one before left.

use std::mem::{replace, take};
use std::time::Duration;

use twinrun_proto::atomic::Rewritten;
use twinrun_proto::cursor::Put;
use twinrun_proto::effect::Salt;
use twinrun_proto::incident::{Harm, Suspect};
use twinrun_proto::limits::{ATTEMPT_TIME, BATCH_BYTES};
use twinrun_proto::outcome::{AttemptId, Execution, Outcome, input_seal};
use twinrun_proto::request::{Purpose, Record};
use twinrun_proto::shared::{self, SharedTable};
use twinrun_proto::tape::Observed;
use twinrun_proto::worker::{Events, FromWorker, Replayed, Report, Step};
use twinrun_proto::{Moment, Now, Seal, Timestamp, codec, encoded_record};

use super::dispatched::DispatchedSteps;
use super::waits::Window;
use super::work::{Input, Single};
use super::{Identity, Output, Ran, RunId, Update, Work};
use crate::invocation::{Played, Player, Role, Seals, Stage};

pub(super) struct RunCopy {
    role: Role,
    salt: Salt,
    shared: SharedTable,
    player: Player,
    later_steps: Option<DispatchedSteps>,
    ran: Ran,
    reported_bytes: usize,
    rewritten: Rewritten,
    /// A step has cancelled a timer. Replicas leave out a cancelled timer, which would void the steps
    /// after it, so the run stops before its next timer.
    has_cancelled: bool,
    /// The step at which the lead's run stops, once its events have shown that.
    lead_stops_at: Option<u32>,
    /// Events for a step that this copy has not reached, as its own threads are slower.
    early_events: Vec<Events>,
    /// When the present step is out of time.
    pub deadline: Moment,
}

impl RunCopy {
    /// `None` for a run with no steps, or one that has waited too long for its predecessor.
    ///
    /// A run that has only waited for a thread starts on the reading that was checked when it arrived.
    /// If each copy could drop it, an overloaded pool would waste the other copies for ever.
    #[inline]
    pub fn new(
        stage: &mut Stage,
        now: Now,
        Work { id, role, input, shared }: Work,
    ) -> Option<Self> {
        let (salt, player, later_steps) = match input {
            Input::Dispatched { dispatch, start, arrived, inherited } => {
                let salt = dispatch.stamp.salt;
                let (mut steps, record) = DispatchedSteps::new(dispatch, arrived, id.index, start)?;
                if inherited.is_some() && !steps.is_fresh(now) {
                    return None;
                }
                let record = inherited.map_or(record, |left| codec::decode(&left).ok());
                (salt, Player::new(stage, role, salt, steps.take()?, record), Some(steps))
            }
            Input::Single(single) => {
                let Single { salt, record, step } = *single;
                let seals = Seals::of(&step.request);
                (salt, Player::new(stage, role, salt, (step, seals), record), None)
            }
        };
        Some(Self {
            role,
            salt,
            shared,
            player,
            later_steps,
            ran: Ran::default(),
            reported_bytes: 0,
            rewritten: Rewritten::default(),
            has_cancelled: false,
            lead_stops_at: None,
            early_events: Vec::new(),
            deadline: now.moment + ATTEMPT_TIME,
        })
    }

    /// The request that this copy waits on, if it can tell for itself that the handler is slow. A
    /// follower cannot if it waits only for the lead's word, as the lead's machine may be what is slow.
    pub fn witnessed_wait(&self, now: Timestamp) -> Option<(Suspect, Harm)> {
        let is_witness = self.role != Role::Follower || self.player.would_wait_as_lead(now);
        // Work on a thread may have spent the time behind that of other requests, or on their locks.
        let harm = if self.player.has_used_a_thread() { Harm::Hung } else { Harm::OutOfTime };
        is_witness.then(|| (self.player.suspect(), harm))
    }

    /// It has computed for this long, and now waits.
    pub fn note_busy(&mut self, busy: Duration) {
        self.ran.add_busy(busy);
    }

    pub fn finish(&mut self, call: u32, observed: Observed) {
        self.player.finish(call, observed);
    }

    /// Takes the lead's events. A message with none says that its step's tape is complete.
    ///
    /// A lead records for only one step of a run, its last. So a follower that needs a new event at
    /// any other step has left the lead's path, and must not wait.
    pub fn follow(&mut self, message: Events) {
        self.lead_stops_at = Some(message.step);
        let step = self.ran.attestations.len() as u32;
        if message.step > step {
            self.early_events.push(message);
        } else if message.step == step && !message.events.is_empty() {
            self.player.extend(message.first as usize, message.events);
        } else if message.step < step || self.player.tape_len() >= message.first as usize {
            self.player.close_tape();
        }
    }

    /// Plays as far as it can, and says whether the run has ended and been reported.
    pub fn play(&mut self, stage: &mut Stage, identity: &Identity, window: &mut Window) -> bool {
        let RunId { link, attempt, .. } = window.run;
        stage.host.shared.show(&self.shared);
        loop {
            window.step = self.ran.attestations.len() as u32;
            window.suspect = self.player.suspect();
            if self.lead_stops_at.is_some_and(|step| step != window.step) {
                self.player.close_tape();
            }
            let Some(Played { is_suspended, is_postponed, added, transcript }) =
                self.player.play(window)
            else {
                return false;
            };
            if self.role == Role::Prelude {
                window.updates.push(Update::Recorded(window.run, added));
                return true;
            }
            let attestation = self.attest(attempt, identity);
            if self.role == Role::Replay {
                let report = Report { outcome: self.player.outcome().to_vec().into(), attestation };
                let shared = stage.host.shared.take_replayed();
                let replayed = Replayed { attempt, report, calls: transcript, shared };
                window.output(Output::Send(link, FromWorker::Replayed(Box::new(replayed))));
                window.updates.push(Update::Ended(window.run));
                return true;
            }
            self.report(attestation);

            // The keeper discards the steps after a send that needs a prelude or a loan, as they may have passed it.
            let keeps_place =
                is_postponed && self.player.step().request.subject.send_id().is_some();
            let goes_on = added.is_empty()
                && !is_suspended
                && !keeps_place
                && !self.player.outdates_shared()
                && self.reported_bytes <= BATCH_BYTES;
            self.has_cancelled |= self.player.cancels_timer();
            let later = self.later_steps.as_mut().filter(|it| goes_on && !it.is_empty());
            let next =
                later.filter(|it| it.is_fresh(window.read_clock())).and_then(DispatchedSteps::take);
            let Some(mut step) = next.filter(|(step, _)| !(self.has_cancelled && is_timer(step)))
            else {
                let is_whole = self.later_steps.as_ref().is_none_or(DispatchedSteps::is_empty);
                let ran = self.conclude(is_whole && !is_suspended, added.len());
                window.updates.push(Update::Ran(window.run, ran));
                return true;
            };
            let record = match encoded_record::written_by(&self.player.outcome()) {
                Some(written) => codec::decode(written).ok(),
                None => self.player.record().cloned(),
            };
            self.rewritten.note(&self.player.outcome());
            self.rewritten.update(&mut step.0.tape);
            let next = Player::new(stage, self.role, self.salt, step, record);
            replace(&mut self.player, next).retire(stage);
            self.deadline = window.now.moment + ATTEMPT_TIME;
            take(&mut self.early_events).into_iter().for_each(|early| self.follow(early));
        }
    }

    /// Ends the run before the step that waits. `None` if that is its first.
    pub fn cut_short(&mut self) -> Option<Ran> {
        (!self.ran.attestations.is_empty()).then(|| self.conclude(false, 0))
    }

    /// Adds the step that has just ended.
    #[inline]
    fn report(&mut self, attestation: Seal) {
        const LENGTH_BYTES_MAX: usize = 4;
        let outcome = self.player.outcome();
        self.reported_bytes += outcome.len();
        self.ran.attestations.push(attestation);
        self.ran.bytes.reserve(LENGTH_BYTES_MAX + outcome.len());
        self.ran.bytes.put_bytes(&outcome);
    }

    #[inline]
    fn conclude(&mut self, is_whole: bool, added: usize) -> Ran {
        let mut ran = take(&mut self.ran);
        let end = ran.bytes.len();
        (ran.outcome_bytes, ran.added) = (end, added as u32);
        ran.left = is_whole.then(|| {
            let outcome = self.player.outcome();
            if let Some(written) = encoded_record::written_by(&outcome) {
                let start =
                    end - outcome.len() + (written.as_ptr().addr() - outcome.as_ptr().addr());
                return start..start + written.len();
            }
            self.player.record().inspect(|record| codec::encode_into(record, &mut ran.bytes));
            end..ran.bytes.len()
        });
        ran
    }

    #[inline]
    pub fn retire(self, stage: &mut Stage) {
        self.player.retire(stage);
    }

    pub fn stop(mut self, window: &mut Window) {
        // Its destructors run, and the handler that was played last must not answer for them.
        self.player.tick();
        self.player.stop(window);
    }

    fn attest(&self, attempt: AttemptId, identity: &Identity) -> Seal {
        let input = input_seal(Record::seal_of(self.player.record()), self.player.resumed_on());
        let input = shared::input(input, self.shared.digest());
        let (subject, outcome) =
            (self.player.subject_seal(), Outcome::digest(&self.player.outcome()));
        Execution::of_seals(attempt, identity.build, subject, input, outcome)
            .attestation(identity.member)
    }
}

fn is_timer(step: &Step) -> bool {
    matches!(step.request.subject.purpose(), Some(Purpose::Timer(_)))
}
