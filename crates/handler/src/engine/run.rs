//! One copy of a run: its steps in order, each on the state that the one before left.

use std::mem::{replace, take};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use twinrun_proto::atomic::Rewritten;
use twinrun_proto::cursor::{Cursor, Put};
use twinrun_proto::incident::{Harm, Suspect};
use twinrun_proto::limits::{ATTEMPT_TIME, BATCH_BYTES};
use twinrun_proto::outcome::{AttemptId, Execution, Outcome, input_seal};
use twinrun_proto::request::{Record, RecordRef};
use twinrun_proto::shared::{self, SharedTable};
use twinrun_proto::tape::Observed;
use twinrun_proto::worker::{Events, FromWorker, Replayed, Report};
use twinrun_proto::{Moment, Now, Seal, Timestamp, codec, encoded_record};

use super::dispatched::DispatchedSteps;
use super::updates::{Ran, Update};
use super::waits::Window;
use super::work::Input;
use super::{Identity, Output, RunId, Work};
use crate::invocation::{Host, Played, Player, Role, Seals};

/// One serves many runs in turn, as building and moving it would cost as much as a cheap handler.
pub(super) struct RunCopy {
    shared: SharedTable,
    player: Player,
    later_steps: Option<DispatchedSteps>,
    ran: Box<Ran>,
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
    pub fn idle(host: Rc<Host>) -> Self {
        Self {
            shared: SharedTable::default(),
            player: Player::idle(host),
            later_steps: None,
            ran: Box::default(),
            reported_bytes: 0,
            rewritten: Rewritten::default(),
            has_cancelled: false,
            lead_stops_at: None,
            early_events: Vec::new(),
            deadline: Moment::NEVER,
        }
    }

    /// Makes it idle again, once its run has ended.
    #[inline]
    pub fn clear(&mut self) {
        // Every field is named, so that a new one cannot carry anything into the next run.
        let Self {
            shared,
            player,
            later_steps,
            ran,
            reported_bytes,
            rewritten,
            has_cancelled,
            lead_stops_at,
            early_events,
            deadline: _,
        } = self;
        player.clear();
        ran.clear();
        early_events.clear();
        (*shared, *later_steps, *rewritten) = Default::default();
        (*reported_bytes, *has_cancelled, *lead_stops_at) = (0, false, None);
    }

    /// `None` for a run with no steps, or one that has waited too long for its predecessor.
    ///
    /// A run that has only waited for a thread starts on the reading that was checked when it arrived.
    /// If each copy could drop it, an overloaded pool would waste the other copies for ever.
    #[inline]
    pub fn load(&mut self, now: Now, Work(input): Work) -> Option<()> {
        self.deadline = now.moment + ATTEMPT_TIME;
        match input {
            Input::Dispatched { run, inherited } => {
                self.shared = run.of.shared.clone();
                self.player.load(run.of.role, run.of.dispatch.stamp.salt, |step, record| {
                    let steps = self.later_steps.insert(DispatchedSteps::new(run, record)?);
                    if let Some(left) = inherited {
                        steps.is_fresh(now).then(|| *record = decode_record(&left))?;
                    }
                    steps.take_into(step)
                })
            }
            Input::Single(single) => self.player.load(single.role, single.salt, |step, record| {
                (self.shared, *step, *record) = (single.shared, single.step, single.record);
                Some(Seals::of(&step.request))
            }),
        }
    }

    /// The request that this copy waits on, if it can tell for itself that the handler is slow. A
    /// follower cannot if it waits only for the lead's word, as the lead's machine may be what is slow.
    pub fn witnessed_wait(&self, now: Timestamp) -> Option<(Suspect, Harm)> {
        let is_witness =
            self.player.role() != Role::Follower || self.player.would_wait_as_lead(now);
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
    pub fn play(&mut self, identity: &Identity, window: &mut Window) -> bool {
        self.player.shared_data().show(&self.shared);
        loop {
            window.step = self.ran.attestations.len() as u32;
            window.suspect = self.player.suspect();
            if self.lead_stops_at.is_some_and(|step| step != window.step) {
                self.player.close_tape();
            }
            let Some(Played { is_suspended, is_postponed }) = self.player.play(window) else {
                return false;
            };
            match self.player.role() {
                Role::Prelude => {
                    window.updates.push(Update::Recorded(window.run, self.player.take_added()));
                    return true;
                }
                Role::Replay => {
                    self.report_replay(identity, window);
                    return true;
                }
                Role::Lead | Role::Follower => {}
            }
            self.report(self.attest(window.run.attempt, identity));
            let added = self.player.added().len();
            if self.later_steps.as_ref().is_none_or(DispatchedSteps::is_empty) {
                self.ran.left = (!is_suspended).then(|| self.note_state_left());
            } else if added == 0 && !is_suspended && self.load_next_step(is_postponed, window) {
                continue;
            }
            self.conclude(added, window);
            return true;
        }
    }

    /// Says whether the run goes on.
    fn load_next_step(&mut self, is_postponed: bool, window: &mut Window) -> bool {
        let Some(steps) = &mut self.later_steps else { return false };
        // The keeper discards the steps after a send that needs a prelude or a loan, as they may have passed it.
        let keeps_place = is_postponed && self.player.step().request.subject.send_id().is_some();
        self.has_cancelled |= self.player.cancels_timer();
        if keeps_place
            || self.player.outdates_shared()
            || self.reported_bytes > BATCH_BYTES
            || !steps.is_fresh(window.read_clock())
            || self.has_cancelled && steps.is_timer_next()
        {
            return false;
        }
        let left = match encoded_record::written_by(&self.player.outcome()) {
            Some(written) => decode_record(written),
            None => self.player.record().cloned(),
        };
        self.rewritten.note(&self.player.outcome());
        let (role, salt) = (self.player.role(), self.player.salt());
        self.player.clear();
        let loaded = self.player.load(role, salt, |step, record| {
            *record = left;
            steps.take_into(step).inspect(|_| self.rewritten.update(&mut step.tape))
        });
        self.deadline = window.now.moment + ATTEMPT_TIME;
        if !self.early_events.is_empty() {
            take(&mut self.early_events).into_iter().for_each(|early| self.follow(early));
        }
        loaded.is_some()
    }

    /// Ends the run before the step that waits, unless that is its first.
    pub fn cut_short(&mut self, window: &mut Window) -> bool {
        let has_steps = !self.ran.attestations.is_empty();
        if has_steps {
            self.conclude(0, window);
        }
        has_steps
    }

    #[cold]
    fn report_replay(&mut self, identity: &Identity, window: &mut Window) {
        let RunId { link, attempt, .. } = window.run;
        let attestation = self.attest(attempt, identity);
        let report = Report { outcome: self.player.outcome().to_vec().into(), attestation };
        let shared = self.player.shared_data().take_replayed();
        let replayed = Replayed { attempt, report, calls: self.player.take_transcript(), shared };
        window.output(Output::Send(link, FromWorker::Replayed(Box::new(replayed))));
        window.updates.push(Update::Ended(window.run));
    }

    /// Adds the step that has just ended.
    #[inline]
    fn report(&mut self, attestation: Seal) {
        let outcome = self.player.outcome();
        self.reported_bytes += outcome.len();
        self.ran.attestations.push(attestation);
        self.ran.bytes.put_bytes(&outcome);
        self.ran.outcome_bytes = self.ran.bytes.len();
    }

    /// See [`Ran::left`].
    #[inline]
    fn note_state_left(&mut self) -> Range<usize> {
        let (outcome, end) = (self.player.outcome(), self.ran.outcome_bytes);
        if let Some(written) = encoded_record::written_by(&outcome) {
            let start = end - outcome.len() + (written.as_ptr().addr() - outcome.as_ptr().addr());
            return start..start + written.len();
        }
        self.player.record().inspect(|record| codec::encode_into(record, &mut self.ran.bytes));
        end..self.ran.bytes.len()
    }

    #[inline]
    fn conclude(&mut self, added: usize, window: &mut Window) {
        self.ran.added = added as u32;
        let ran = replace(&mut self.ran, window.updates.spare_ran());
        window.updates.push(Update::Ran(window.run, ran));
    }

    pub fn stop(&mut self, window: &mut Window) {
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

/// An empty encoding stands for an entity that was never written.
#[inline]
fn decode_record(encoded: &[u8]) -> Option<Record> {
    encoded_record::read(&mut Cursor(encoded)).map(RecordRef::to_record)
}
