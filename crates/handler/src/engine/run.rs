//! One copy of a run: its steps in order, each on the state that the one before left.

use bytes::Bytes;
use twinrun_proto::Seal;
use twinrun_proto::effect::Salt;
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::outcome::{AttemptId, Execution, Outcome, input_seal};
use twinrun_proto::request::{Record, RecordRef};
use twinrun_proto::tape::Observed;
use twinrun_proto::worker::{Events, FromWorker, Replayed, Report, Reports, RunReport, Step};

use super::waits::Window;
use super::work::Steps;
use super::{Identity, Output, RunId, Update, Work};
use crate::invocation::{Played, Player, Role, Stage};

pub(super) struct RunCopy {
    role: Role,
    salt: Salt,
    player: Player,
    later_steps: Steps,
    reports: Reports,
    reported_bytes: usize,
    /// The step at which the lead's run stops, once its events have shown that.
    lead_stops_at: Option<u32>,
    /// Events for a step that this copy has not reached, as its own threads are slower.
    early_events: Vec<Events>,
}

impl RunCopy {
    /// `None` for a run with no steps.
    pub fn new(
        stage: &mut Stage,
        Work { role, salt, record, mut steps, .. }: Work,
    ) -> Option<Self> {
        let reports = Reports::with_capacity(steps.size_hint().0);
        Some(Self {
            role,
            salt,
            player: Player::new(stage, role, salt, steps.next()?, record),
            later_steps: steps,
            reports,
            reported_bytes: 0,
            lead_stops_at: None,
            early_events: Vec::new(),
        })
    }

    /// The request that this copy waits on, if it can tell for itself that the handler is slow. A
    /// follower cannot if there are lookups, as the lead's machine may be what is slow.
    pub fn witnessed_wait(&self) -> Option<Seal> {
        let request = self.player.step().request.subject.seal;
        (!(self.role == Role::Follower && self.player.has_lookups())).then_some(request)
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
        let step = self.reports.len() as u32;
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
        let RunId { link, attempt, index } = window.run;
        loop {
            window.step = self.reports.len() as u32;
            window.request = self.player.step().request.subject.seal;
            if self.lead_stops_at.is_some_and(|step| step != window.step) {
                self.player.close_tape();
            }
            let Some(Played { is_suspended, added, transcript }) = self.player.play(window) else {
                return false;
            };
            if self.role == Role::Prelude {
                window.updates.push(Update::Recorded(window.run, added));
                return true;
            }
            let report = self.attest(attempt, identity);
            if self.role == Role::Replay {
                let replayed = Replayed { attempt, report, calls: transcript };
                window.output(Output::Send(link, FromWorker::Replayed(Box::new(replayed))));
                window.updates.push(Update::Ended(window.run));
                return true;
            }
            self.reported_bytes += report.outcome.len();
            self.reports.push(report);

            let written = Outcome::record(&self.player.outcome()).map(RecordRef::to_record);
            let record = written.or_else(|| self.player.record().cloned());
            let goes_on = added.is_empty() && !is_suspended && self.reported_bytes <= BATCH_BYTES;
            let next = self.later_steps.next();
            let is_whole = next.is_none() && !is_suspended;
            let Some(step) = next.filter(|_| goes_on) else {
                let steps = std::mem::take(&mut self.reports);
                let report = RunReport { run: index, steps, added: added.len() as u32, busy_us: 0 };
                window.updates.push(Update::Ran(window.run, report, is_whole.then_some(record)));
                return true;
            };
            let next = Player::new(stage, self.role, self.salt, step, record);
            std::mem::replace(&mut self.player, next).retire(stage);
            std::mem::take(&mut self.early_events).into_iter().for_each(|early| self.follow(early));
        }
    }

    #[inline]
    pub fn retire(self, stage: &mut Stage) {
        self.player.retire(stage);
    }

    pub fn stop(mut self, window: &mut Window) {
        self.player.stop(window);
    }

    fn attest(&self, attempt: AttemptId, identity: &Identity) -> Report {
        let Step { request, tape, resumed } = self.player.step();
        let input = input_seal(Record::seal_of(self.player.record()), resumed.then_some(tape));
        let outcome = Bytes::copy_from_slice(&self.player.outcome());
        let execution = Execution::new(attempt, identity.build, &request.subject, input, &outcome);
        Report { attestation: execution.attestation(identity.member), outcome }
    }
}
