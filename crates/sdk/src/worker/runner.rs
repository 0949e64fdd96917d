//! One thread that runs handlers.
//!
//! A dispatch is read, run and answered here, with its lookups, so it never waits for another
//! thread to wake. Inputs that arrive together are handled together, and their answers share a write.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, spawn_blocking, spawn_local, yield_now};
use tokio::time::sleep_until;
use twinrun_handler::engine::{Identity, LinkId, Output, TaskId};
use twinrun_handler::{App, Engine};
use twinrun_net::{Connection, Node, Receiver, Sender};
use twinrun_proto::tape::Observed;
use twinrun_proto::worker::{FromWorker, ToWorker};
use twinrun_proto::{Moment, Seal, limits};

use super::effects::Effects;
use super::watchdog::{Pulse, Watchdog};
use crate::service::{Call, Services};

/// Links are not read while this many inputs wait, so a backlog stays with its keeper.
const BACKLOG: usize = 256;

/// What all of a process's runners have in common.
#[derive(Clone)]
pub struct Setting {
    pub app: App,
    pub identity: Identity,
    pub node: Node,
    pub services: Services,
    pub effects: Effects,
    pub watchdog: Watchdog,
}

pub enum Order {
    /// The link's handle is dropped when it ends.
    Serve(Connection, Arc<std::net::TcpStream>),
    /// With the request that has hung another thread, if that is the cause.
    Drain(Option<Seal>),
    /// For the link that this number picks, counting round them.
    Tell(usize, FromWorker),
}

enum Input {
    Opened(LinkId, Sender<FromWorker>),
    Message(LinkId, ToWorker),
    Closed(LinkId),
    Finished(TaskId, Observed),
}

impl Input {
    fn is_ping(&self) -> bool {
        matches!(self, Self::Message(_, ToWorker::Ping(_)))
    }
}

pub struct Runner {
    setting: Arc<Setting>,
    engine: Engine,
    pulse: Arc<Pulse>,
    links: HashMap<LinkId, Sender<FromWorker>>,
    links_opened: u64,
    tasks: HashMap<TaskId, AbortHandle>,
    inputs: mpsc::Sender<Input>,
}

pub async fn run(
    setting: Arc<Setting>,
    pulse: Arc<Pulse>,
    idle: Arc<AtomicBool>,
    mut orders: mpsc::UnboundedReceiver<Order>,
) {
    let (inputs, mut waiting) = mpsc::channel(BACKLOG);
    let clock = setting.node.clock().clone();
    let engine = Engine::new(setting.app.clone(), setting.identity, setting.node.faults().clone());
    pulse.follow(engine.pulse());
    let (links, tasks) = Default::default();
    let mut runner = Runner { setting, engine, pulse, links, links_opened: 0, tasks, inputs };

    let mut batch = Vec::with_capacity(BACKLOG);
    let mut armed = Moment::NEVER;
    let mut timer = std::pin::pin!(sleep_until(clock.instant(armed).into()));
    loop {
        tokio::select! {
            _ = waiting.recv_many(&mut batch, BACKLOG) => {
                // A pong leaves before the work behind its ping starts, as that work may hang.
                while let Some(at) = batch.iter().position(Input::is_ping) {
                    runner.handle(batch.drain(..=at));
                    runner.act();
                    yield_now().await;
                }
                runner.handle(batch.drain(..));
            }
            order = orders.recv() => match order {
                Some(order) => runner.obey(order),
                None => return,
            },
            () = &mut timer, if armed != Moment::NEVER => {
                armed = Moment::NEVER;
                runner.pulse.during(|| runner.engine.wake(clock.now()));
            }
        }
        runner.act();
        idle.store(runner.engine.is_idle(), Ordering::Relaxed);
        // Most deadlines are lookups' timeouts, which never come. Waking early costs less than
        // moving the timer for each.
        if runner.engine.next_wake() < armed {
            armed = runner.engine.next_wake();
            timer.as_mut().reset(clock.instant(armed).into());
        }
    }
}

impl Runner {
    fn obey(&mut self, order: Order) {
        match order {
            Order::Serve(connection, handle) => {
                self.links_opened += 1;
                let link = self.links_opened;
                let (sender, receiver) = connection.split();
                let effects = self.setting.effects.clone();
                let reading = read(link, sender, receiver, effects, self.inputs.clone());
                spawn_local(async move {
                    reading.await;
                    drop(handle);
                });
            }
            Order::Drain(hung_by) => {
                hung_by.into_iter().for_each(|request| self.engine.report_hang(request));
                self.engine.drain();
                let pong = FromWorker::Pong(self.engine.pong(self.setting.node.clock().now(), 0));
                self.links.values().for_each(|link| _ = link.send(&pong));
            }
            Order::Tell(nth, message) => {
                let link = self.links.values().nth(nth % self.links.len().max(1));
                link.into_iter().for_each(|link| _ = link.send(&message));
            }
        }
    }

    fn handle(&mut self, inputs: impl Iterator<Item = Input>) {
        let Self { engine, links, tasks, setting, pulse, .. } = self;
        let clock = setting.node.clock();
        for input in inputs {
            pulse.during(|| match input {
                Input::Message(link, message) => engine.handle(clock.now(), link, message),
                Input::Opened(link, sender) => _ = links.insert(link, sender),
                Input::Closed(link) => {
                    links.remove(&link);
                    engine.link_closed(link);
                }
                Input::Finished(task, observed) => {
                    tasks.remove(&task);
                    engine.finish(clock.now(), task, observed);
                }
            });
        }
    }

    fn act(&mut self) {
        while let Some(output) = self.pulse.during(|| self.engine.poll_output()) {
            self.perform(output);
        }
    }

    fn perform(&mut self, output: Output) {
        match output {
            Output::Send(link, message) => {
                _ = self.links.get(&link).map(|link| link.send(&message))
            }
            Output::Lookup { task, service, request, trace } => {
                let setting = self.setting.clone();
                self.start(task, async move {
                    let call = Call { traceparent: trace, ..Call::lookup() };
                    match setting.services.call(&service, &request, &call).await {
                        Ok(answer) => Observed::Answer(answer),
                        Err(failure) => Observed::NoAnswer(failure.to_string()),
                    }
                });
            }
            Output::Thread { task, work } => {
                let pulse = self.setting.watchdog.watch(limits::ATTEMPT_TIME);
                self.start(task, async move {
                    let working = spawn_blocking(move || pulse.during(work));
                    let _ = working.await;
                    Observed::Done
                });
            }
            Output::Cancel(task) => _ = self.tasks.remove(&task).map(|running| running.abort()),
            Output::Stall(ms) => std::thread::sleep(Duration::from_millis(ms)),
        }
    }

    fn start(&mut self, task: TaskId, work: impl Future<Output = Observed> + 'static) {
        let inputs = self.inputs.clone();
        let running = spawn_local(async move {
            let _ = inputs.send(Input::Finished(task, work.await)).await;
        });
        self.tasks.insert(task, running.abort_handle());
    }
}

/// Each channel of a keeper's connection is one of its lanes, and a link of its own to the engine.
async fn read(
    connection: u64,
    sender: Sender<FromWorker>,
    mut receiver: Receiver<ToWorker>,
    effects: Effects,
    inputs: mpsc::Sender<Input>,
) {
    let link_of = |channel: u16| LinkId(connection << u16::BITS | u64::from(channel));
    let mut channels = BTreeSet::new();
    let why = loop {
        let message = match receiver.recv().await {
            Ok(message) => message,
            Err(why) => break why,
        };
        let channel = receiver.channel();
        let (link, sender) = (link_of(channel), sender.on_channel(channel));
        if channels.insert(channel) {
            let _ = inputs.send(Input::Opened(link, sender.clone())).await;
        }
        if let Some(message) = effects.intercept(&sender, message) {
            let _ = inputs.send(Input::Message(link, message)).await;
        }
    };
    tracing::debug!(%why, "a keeper's link has ended");
    for channel in channels {
        let _ = inputs.send(Input::Closed(link_of(channel))).await;
    }
}
