//! One worker process: a real engine, and the ways in which a process can fail.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use twinrun_handler::Engine;
use twinrun_handler::engine::{Identity, LinkId, Output, TaskId};
use twinrun_proto::fault::Faults;
use twinrun_proto::incident::Harm;
use twinrun_proto::outcome::Member;
use twinrun_proto::request::Request;
use twinrun_proto::tape::Observed;
use twinrun_proto::view::Node;
use twinrun_proto::worker::{FromWorker, ToWorker};
use twinrun_proto::{Incarnation, Moment, Now, Timestamp};

use super::handlers::{self, HOST};

/// An entity whose handlers crash. The worker names the request, and takes no more work.
pub const CRASHES: &str = "crashes";
/// Entities whose handlers end the worker without a word, or stop it for ever.
pub const ABORTS: &str = "aborts";
pub const HANGS: &str = "hangs";
/// A lookup of this number ends the worker when it is answered.
pub const ABORTS_LATER: u64 = 666;

pub struct Host {
    pub node: Node,
    pub faults: Faults,
    pub identity: Identity,
    pub dead: bool,
    pub crashed: bool,
    /// No handler crashes here.
    pub is_immune: bool,
    pub paused_until: Moment,
    pub skew_s: i64,
    /// How long each dispatch keeps it busy.
    pub dispatch_time: Duration,
    /// How long each step of a run keeps it busy, which it reports.
    pub step_time: Duration,
    pub lookup_time: Duration,
    pub replay_time: Duration,
    /// How long it computes on each event of a lead, which it reports. It answers pings meanwhile.
    pub event_time: Duration,
    pub inbox: VecDeque<ToWorker>,
    pub dispatches: usize,
    pub runs: usize,
    pub last_dispatch: Moment,
    pub lookups: usize,
    pub pings: usize,
    pub refused_dials: usize,
    /// How many outcomes it has sent.
    pub outcomes: usize,
    pub engine: Engine,
    index: usize,
    answers: VecDeque<(Moment, TaskId, bool)>,
    events: VecDeque<(Moment, ToWorker)>,
    outbox: Vec<FromWorker>,
}

impl Host {
    pub fn new(index: usize, node: Node) -> Self {
        let member = Member { node: node.id(), machine: node.machine_id() };
        let identity = Identity { member, incarnation: Incarnation(1), build: node.build.unwrap() };
        let faults = Faults::new(index as u64);
        Self {
            engine: Engine::new(handlers::app(), identity, faults.clone()),
            node,
            faults,
            identity,
            dead: false,
            crashed: false,
            is_immune: false,
            paused_until: Moment(0),
            skew_s: 0,
            dispatch_time: Duration::ZERO,
            step_time: Duration::ZERO,
            lookup_time: Duration::from_millis(1),
            replay_time: Duration::ZERO,
            event_time: Duration::ZERO,
            events: VecDeque::new(),
            inbox: VecDeque::new(),
            dispatches: 0,
            runs: 0,
            last_dispatch: Moment(0),
            lookups: 0,
            pings: 0,
            refused_dials: 0,
            outcomes: 0,
            index,
            answers: VecDeque::new(),
            outbox: Vec::new(),
        }
    }

    pub fn restart(&mut self) {
        self.identity.incarnation.0 += 1;
        self.engine = Engine::new(handlers::app(), self.identity, self.faults.clone());
        (self.dead, self.paused_until) = (false, Moment(0));
        (self.inbox, self.answers, self.outbox) = Default::default();
    }

    pub fn is_lost(&self) -> bool {
        self.dead || self.crashed || self.paused_until == Moment::NEVER
    }

    pub fn next_wake(&self) -> Moment {
        let has_work = !(self.inbox.is_empty() && self.outbox.is_empty());
        let answer = self.answers.front().map_or(Moment::NEVER, |(due, ..)| *due);
        let answer = self.events.front().map_or(answer, |(due, _)| answer.min(*due));
        let wake = if has_work { Moment(0) } else { answer.min(self.engine.next_wake()) };
        if self.dead { Moment::NEVER } else { wake.max(self.paused_until) }
    }

    /// Does all that is due, and returns what it sends.
    pub fn run(&mut self, mut now: Now) -> Vec<FromWorker> {
        now.wall = Timestamp(now.wall.0.saturating_add_signed(self.skew_s * 1_000_000));
        HOST.set((self.index, now.wall.0));
        let mut sent = Vec::new();
        while self.next_wake() <= now.moment {
            sent.append(&mut self.outbox);
            self.engine.wake(now);
            if let Some((_, task, deadly)) =
                self.answers.pop_front_if(|(due, ..)| *due <= now.moment)
            {
                self.dead |= deadly;
                self.engine.finish(now, task, Observed::Answer("42".into()));
            } else if let Some((_, events)) =
                self.events.pop_front_if(|(due, _)| *due <= now.moment)
            {
                self.engine.handle(now, LinkId(0), events);
            } else if let Some(mut message) = self.inbox.pop_front() {
                // A worker answers a dispatch's ping before it starts any handler.
                if let ToWorker::Dispatch(dispatch) = &mut message
                    && let Some(number) = Arc::make_mut(dispatch).ping.take()
                {
                    sent.push(FromWorker::Pong(self.engine.pong(now, number)));
                }
                self.receive(now, message);
            }
            self.collect(now);
        }
        sent
    }

    fn receive(&mut self, now: Now, message: ToWorker) {
        if matches!(message, ToWorker::Events(_)) && !self.event_time.is_zero() {
            return self.events.push_back((now.moment + self.event_time, message));
        }
        let steps: Vec<Request> = match &message {
            ToWorker::Dispatch(dispatch) => {
                let runs = dispatch.runs.decode().unwrap();
                self.runs += runs.len();
                runs.into_iter().flat_map(|run| run.steps).map(|step| step.request).collect()
            }
            ToWorker::Preludes(preludes) => {
                preludes.steps.decode().unwrap().into_iter().map(|step| step.request).collect()
            }
            _ => Vec::new(),
        };
        self.pings += usize::from(matches!(message, ToWorker::Ping(_)));
        if !steps.is_empty() {
            self.dispatches += 1;
            self.paused_until =
                now.moment + self.dispatch_time + self.step_time * steps.len() as u32;
        }
        if matches!(message, ToWorker::Replay(..)) {
            self.paused_until = now.moment + self.replay_time;
        }
        let has = |key| steps.iter().any(|request| request.subject.entity.key() == key);
        self.dead |= has(ABORTS);
        if has(HANGS) {
            self.paused_until = Moment::NEVER;
        }
        if let Some(request) =
            steps.iter().find(|it| it.subject.entity.key() == CRASHES && !self.is_immune)
        {
            self.crashed = true;
            self.engine.report_incident(request.subject.seal, Harm::Crashed);
            self.engine.drain();
            return self.outbox.push(FromWorker::Pong(self.engine.pong(now, 0)));
        }
        self.engine.handle(now, LinkId(0), message);
    }

    fn collect(&mut self, now: Now) {
        while let Some(output) = self.engine.poll_output() {
            match output {
                Output::Send(_, mut message) => {
                    if let FromWorker::Reports { runs, .. } = &mut message {
                        self.outcomes += runs.steps().filter(|it| !it.outcome.is_empty()).count();
                        for run in &mut runs.heads {
                            run.busy_us =
                                (self.step_time * run.steps + self.event_time).as_micros() as u32;
                        }
                    }
                    self.outbox.push(message);
                }
                Output::Lookup { task, request, .. } => {
                    self.lookups += 1;
                    let deadly = request == format!("{{\"n\":{ABORTS_LATER}}}");
                    self.answers.push_back((now.moment + self.lookup_time, task, deadly));
                }
                Output::Thread { .. }
                | Output::Cancel(_)
                | Output::SaveFences(_)
                | Output::Stall(_) => {}
            }
        }
    }
}
