//! Stands in for a shard's leader: hands invocations in until each has a final end. Every one is
//! the only step of its run, on an entity that has no state.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Agreed;
use twinrun_proto::codec;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::limits::RETRIES;
use twinrun_proto::outcome::Outcome;
use twinrun_proto::outcome::{Ending, Execution};
use twinrun_proto::request::{Origin, Request};
use twinrun_proto::{BuildId, Entity, Moment, Now, Seal, ShardId};

use crate::*;

#[derive(Clone, Debug, PartialEq)]
pub enum End {
    Committed,
    Diverged,
    Failed,
    /// Not final: its caller is told to send it again.
    Withheld,
    /// The copies agreed on something else, or the replicas would find the item void.
    Other,
}

pub struct Invocation {
    pub end: Option<End>,
    pub past: Past,
    pub latency: Duration,
    pub crew: Crew,
    pub build: BuildId,
    pub setbacks: usize,
    step: JobStep,
    began: Moment,
}

#[derive(Default)]
pub struct Leader {
    pub invocations: Vec<Invocation>,
    pub open: usize,
    /// Lookups may time out, as on a worker that is paused for seconds. Otherwise that is a failure.
    pub expects_timeouts: bool,
    /// The invocation of each ticket that is out.
    tickets: BTreeMap<u64, usize>,
    issued: u64,
}

pub fn step(key: &str, handler: &str, body: &str, id: usize) -> JobStep {
    let (entity, origin) =
        (Entity::new("counter", key).unwrap(), Origin::Client { key: id.to_string().into() });
    let request = Request::new(entity, origin, handler.into(), body.to_owned().into());
    JobStep { request: EncodedRequest::new(&request), recording: None }
}

impl Leader {
    pub fn invoke(&mut self, scheduler: &mut Scheduler, now: Now, step: JobStep) -> usize {
        let (end, past, latency, crew, setbacks) = Default::default();
        let (build, began, id) = (BuildId(0), now.moment, self.invocations.len());
        self.invocations.push(Invocation {
            end,
            past,
            latency,
            crew,
            build,
            setbacks,
            step,
            began,
        });
        self.open += 1;
        self.hand_in(scheduler, id, false);
        id
    }

    pub fn handle(&mut self, scheduler: &mut Scheduler, now: Now, ended: Ended) {
        let ticket = ended.ticket();
        let id = self.tickets.remove(&ticket.number).expect("a ticket comes back once");
        let invocation = &mut self.invocations[id];
        let mut needs_prelude = matches!(ended, Ended::Prelude(..));
        let stop = match ended {
            Ended::Prelude(_, PreludeEnd::Recorded(recording)) => {
                invocation.step.recording = Some(recording);
                return self.hand_in(scheduler, id, false);
            }
            Ended::Prelude(_, PreludeEnd::Abandoned) => Stop::Abandoned,
            Ended::Prelude(_, PreludeEnd::Casualty) => Stop::Casualty,
            Ended::Prelude(_, PreludeEnd::Fatal(why)) => Stop::Fatal(why),
            Ended::Prelude(_, PreludeEnd::Withheld(why)) => Stop::Withheld(why),
            Ended::Waited(_) => unreachable!("this leader does not ask before it retries"),
            Ended::Run(run) => {
                let decode = |agreed: &Agreed| codec::decode::<Outcome>(&agreed.outcome).unwrap();
                match &run.agreed.first().map(|agreed| decode(agreed).ending) {
                    Some(Ending::NeedsPrelude) => needs_prelude = true,
                    Some(Ending::Commit(_)) if invocation.is_attested(&run) => {
                        invocation.end = Some(End::Committed);
                    }
                    // The client sends the request again.
                    Some(Ending::Retry { message }) if self.expects_timeouts => {
                        assert!(invocation.step.request.handler().starts_with("ask"), "{message}");
                        invocation.forget_prelude();
                    }
                    Some(Ending::Retry { .. } | Ending::Refuse { .. })
                        if invocation.step.request.handler() == "excuse" =>
                    {
                        invocation.end = Some(End::Withheld)
                    }
                    Some(_) => invocation.end = Some(End::Other),
                    None => {}
                }
                (invocation.crew, invocation.build) =
                    (run.attestors.crew.clone(), run.attestors.build);
                run.stop
            }
        };
        invocation.note(stop);
        if invocation.end.is_none() {
            return self.hand_in(scheduler, id, needs_prelude);
        }
        invocation.latency = now.moment - invocation.began;
        self.open -= 1;
    }

    fn hand_in(&mut self, scheduler: &mut Scheduler, id: usize, as_prelude: bool) {
        self.issued += 1;
        self.tickets.insert(self.issued, id);
        let ticket = Ticket { shard: ShardId(0), term: 1, number: self.issued };
        let Invocation { step, past, .. } = &self.invocations[id];
        if as_prelude {
            return scheduler.run_prelude(Prelude { ticket, request: step.request.clone(), past });
        }
        let steps = &mut vec![step.clone()];
        scheduler.run(Job {
            ticket,
            input: Input::Record(&[]),
            steps,
            past,
            shared: &Default::default(),
        });
    }
}

impl Invocation {
    fn note(&mut self, stop: Stop) {
        self.setbacks += usize::from(matches!(stop, Stop::Abandoned | Stop::Casualty));
        match stop {
            Stop::Shed(_) => unreachable!("no retry waits here"),
            Stop::Together | Stop::Abandoned => {}
            Stop::Casualty => self.past.casualties = self.past.casualties.saturating_add(1),
            Stop::Fatal(_) => self.end = Some(End::Failed),
            Stop::Withheld(_) => self.end = Some(End::Withheld),
            Stop::Diverged { evidence, recorder } => {
                self.past.diverged.extend(evidence.map(|_| self.crew.clone()));
                self.past.recorder = recorder;
                self.forget_prelude();
                self.end = (self.past.diverged.len() > RETRIES).then_some(End::Diverged);
            }
        }
    }

    fn forget_prelude(&mut self) {
        self.step.recording = None;
    }

    /// What the replicas check.
    fn is_attested(&self, run: &RunEnded) -> bool {
        let (agreed, subject) = (&run.agreed[0], &self.step.request.decode().subject);
        let Attestors { attempt, build, crew } = &*run.attestors;
        let execution = Execution::new(*attempt, *build, subject, Seal::default(), &agreed.outcome);
        execution.attested_by(crew) == agreed.attestations
    }
}
