//! One copy of a run: its steps in order, each on the state that the one before left.

use std::iter::Enumerate;
use std::rc::Rc;
use std::vec;

use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::outcome::{AttemptId, Ending, Execution, Outcome, input_seal};
use twinrun_proto::request::Record;
use twinrun_proto::tape::Observed;
use twinrun_proto::worker::{
    Events, FromWorker, Replayed, Report, Reports, Run, RunReport, Stamp, Step, StepSpec,
};
use twinrun_proto::{Entity, Seal, codec};

use super::errands::Window;
use super::{Identity, LinkId};
use crate::invocation::{Host, Played, Player, Role};

/// A prelude or a replay counts as a run of one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RunId {
    pub link: LinkId,
    pub attempt: AttemptId,
    pub index: u32,
}

/// The steps of a run that have not started, and the state that the first one starts from.
pub(super) struct Steps {
    record: Option<Record>,
    first: Option<Step>,
    /// The later ones, with what completes them: the dispatch's stamp and the run's index.
    rest: Option<(Stamp, u32, Enumerate<vec::IntoIter<StepSpec>>)>,
}

impl Steps {
    pub fn single(record: Option<Record>, step: Step) -> Self {
        Self { record, first: Some(step), rest: None }
    }

    pub fn dispatched(stamp: Stamp, index: u32, Run { record, steps }: Run) -> Self {
        let rest = Some((stamp, index, steps.into_iter().enumerate()));
        let mut this = Self { record, first: None, rest };
        this.first = this.next();
        this
    }

    pub fn entity(&self) -> Option<&Entity> {
        self.first.as_ref().map(|step| &step.request.subject.entity)
    }

    fn next(&mut self) -> Option<Step> {
        self.first.take().or_else(|| {
            let (stamp, run, rest) = self.rest.as_mut()?;
            rest.next().map(|(at, spec)| stamp.complete(*run, at as u32, spec))
        })
    }
}

pub(super) struct RunCopy {
    role: Role,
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
    pub fn new(host: &Rc<Host>, role: Role, mut steps: Steps) -> Option<Self> {
        let reports =
            Reports::with_capacity(1 + steps.rest.as_ref().map_or(0, |rest| rest.2.len()));
        Some(Self {
            role,
            player: Player::new(host.clone(), role, steps.next()?, steps.record.take()),
            later_steps: steps,
            reports,
            reported_bytes: 0,
            lead_stops_at: None,
            early_events: Vec::new(),
        })
    }

    pub fn follows(&self) -> bool {
        self.role == Role::Follower
    }

    /// The request that this copy waits on, if it can tell for itself that the handler is slow. A
    /// follower cannot if there are lookups, as the lead's machine may be what is slow.
    pub fn witnessed_wait(&self) -> Option<Seal> {
        let request = self.player.step().request.subject.seal;
        (!(self.follows() && self.player.has_lookups())).then_some(request)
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
    pub fn play(&mut self, host: &Rc<Host>, identity: &Identity, window: &mut Window) -> bool {
        let RunId { link, attempt, index } = window.run;
        loop {
            window.step = self.reports.len() as u32;
            window.request = self.player.step().request.subject.seal;
            if self.lead_stops_at.is_some_and(|step| step != window.step) {
                self.player.close_tape();
            }
            let Some(Played { outcome, added, transcript }) = self.player.play(window) else {
                return false;
            };
            if self.role == Role::Prelude {
                window.outbox.prelude(link, attempt, index, added);
                return true;
            }
            let report = self.attest(attempt, identity, &outcome);
            if self.role == Role::Replay {
                let replayed = Replayed { attempt, report, calls: transcript };
                window.outbox.send(link, FromWorker::Replayed(Box::new(replayed)));
                return true;
            }
            self.reported_bytes += report.outcome.len();
            self.reports.push(report);

            let goes_on = added.is_empty()
                && !matches!(outcome.ending, Ending::Suspend { .. })
                && self.reported_bytes <= BATCH_BYTES;
            let Some(step) = self.later_steps.next().filter(|_| goes_on) else {
                let steps = std::mem::take(&mut self.reports);
                let report = RunReport { run: index, steps, added: added.len() as u32 };
                window.outbox.report(link, attempt, report, self.reported_bytes);
                return true;
            };
            let record = match outcome.ending {
                Ending::Commit(commit) => Some(commit.record),
                _ => self.player.record().cloned(),
            };
            self.player = Player::new(host.clone(), self.role, step, record);
            std::mem::take(&mut self.early_events).into_iter().for_each(|early| self.follow(early));
        }
    }

    pub fn stop(mut self, window: &mut Window) {
        self.player.stop(window);
    }

    fn attest(&self, attempt: AttemptId, identity: &Identity, outcome: &Outcome) -> Report {
        let Step { request, tape, resumed } = self.player.step();
        let input = input_seal(Record::seal_of(self.player.record()), resumed.then_some(tape));
        let outcome = codec::encode(outcome);
        let execution = Execution::new(attempt, identity.build, &request.subject, input, &outcome);
        Report { attestation: execution.attestation(identity.member), outcome }
    }
}
