//! One thread that runs handlers, and nothing else.
//!
//! It is confined by a [`Boundary`], so it cannot use a socket. Its [`runner`](super::runner) feeds
//! it inputs and performs its outputs. Inputs that arrive together are handled together, and their
//! outputs go back in one batch.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::sleep_until;
use twinrun_handler::Engine;
use twinrun_handler::boundary::Boundary;
use twinrun_handler::engine::{LinkId, Output, TaskId};
use twinrun_proto::incident::Harm;
use twinrun_proto::tape::Observed;
use twinrun_proto::worker::{FromWorker, ToWorker};
use twinrun_proto::{Moment, Seal};

use super::runner::Setting;
use super::threads::spawn_confined;
use super::watchdog::Pulse;

/// Links are not read while this many inputs wait, so a backlog stays with its keeper.
const BACKLOG: usize = 256;

pub enum Input {
    Message(LinkId, ToWorker),
    Closed(LinkId),
    Finished(TaskId, Observed),
    Drain,
    Name(Seal, Harm),
}

pub enum Report {
    Outputs(Vec<Output>),
    ToEveryLink(FromWorker),
}

struct EngineThread {
    setting: Arc<Setting>,
    engine: Engine,
    pulse: Arc<Pulse>,
    reports: mpsc::UnboundedSender<Report>,
}

/// The thread ends when every sender of its inputs is dropped.
pub fn start(
    setting: Arc<Setting>,
    boundary: Boundary,
    pulse: Arc<Pulse>,
    idle: Arc<AtomicBool>,
) -> std::io::Result<(mpsc::Sender<Input>, mpsc::UnboundedReceiver<Report>)> {
    let (inputs, waiting) = mpsc::channel(BACKLOG);
    let (reports, reported) = mpsc::unbounded_channel();
    spawn_confined("handlers", boundary, async move || {
        let faults = setting.node.faults().clone();
        let engine = Engine::new(setting.app.clone(), setting.identity, faults);
        pulse.follow(engine.pulse());
        EngineThread { setting, engine, pulse, reports }.run(waiting, &idle).await;
    })?;
    Ok((inputs, reported))
}

impl EngineThread {
    async fn run(mut self, mut waiting: mpsc::Receiver<Input>, idle: &AtomicBool) {
        let clock = self.setting.node.clock().clone();
        let mut batch = Vec::with_capacity(BACKLOG);
        let mut armed = Moment::NEVER;
        let mut timer = std::pin::pin!(sleep_until(clock.instant(armed).into()));
        loop {
            tokio::select! {
                count = waiting.recv_many(&mut batch, BACKLOG) => match count {
                    0 => return,
                    _ => batch.drain(..).for_each(|input| self.handle(input)),
                },
                () = &mut timer, if armed != Moment::NEVER => {
                    armed = Moment::NEVER;
                    self.pulse.during(|| self.engine.wake(clock.now()));
                }
            }
            self.report();
            idle.store(self.engine.is_idle(), Ordering::Relaxed);
            // Most deadlines are lookups' timeouts, which never come. Waking early costs less than
            // moving the timer for each.
            if self.engine.next_wake() < armed {
                armed = self.engine.next_wake();
                timer.as_mut().reset(clock.instant(armed).into());
            }
        }
    }

    fn handle(&mut self, input: Input) {
        let Self { setting, engine, pulse, reports } = self;
        let now = setting.node.clock().now();
        let is_ping = matches!(input, Input::Message(_, ToWorker::Ping(_)));
        pulse.during(|| match input {
            Input::Message(link, message) => engine.handle(now, link, message),
            Input::Closed(link) => engine.link_closed(link),
            Input::Finished(task, observed) => engine.finish(now, task, observed),
            Input::Name(request, harm) => engine.report_incident(request, harm),
            Input::Drain => {
                engine.drain();
                drop(reports.send(Report::ToEveryLink(FromWorker::Pong(engine.pong(now, 0)))));
            }
        });
        // A pong leaves before the work behind its ping starts, as that work may hang.
        if is_ping {
            self.report();
        }
    }

    fn report(&mut self) {
        let mut outputs = Vec::new();
        while let Some(output) = self.engine.poll_output() {
            match output {
                Output::Stall(ms) => std::thread::sleep(Duration::from_millis(ms)),
                output => outputs.push(output),
            }
        }
        if !outputs.is_empty() {
            drop(self.reports.send(Report::Outputs(outputs)));
        }
    }
}
