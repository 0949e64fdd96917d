//! One thread that does the socket work for an [`engine_thread`]: its keepers' links and its lookups.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use foldhash::HashMap;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, spawn_local};
use twinrun_handler::App;
use twinrun_handler::engine::{Identity, LinkId, Output, TaskId};
use twinrun_net::{Connection, Node, Receiver, Sender};
use twinrun_proto::incident::Harm;
use twinrun_proto::tape::Observed;
use twinrun_proto::worker::{FromWorker, ToWorker};
use twinrun_proto::{Seal, limits};

use super::effects::Effects;
use super::engine_thread::{self, Input, Report};
use super::threads::{WorkPool, boundary};
use super::watchdog::{Pulse, Watchdog};
use crate::service::{Call, Services};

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
    Drain,
    /// This request has stopped one of the worker's threads.
    Name(Seal, Harm),
}

struct Runner {
    setting: Arc<Setting>,
    inputs: mpsc::Sender<Input>,
    links: RefCell<HashMap<LinkId, Sender<FromWorker>>>,
    tasks: RefCell<HashMap<TaskId, AbortHandle>>,
    work: WorkPool,
}

pub async fn run(
    setting: Arc<Setting>,
    pulse: Arc<Pulse>,
    idle: Arc<AtomicBool>,
    mut orders: mpsc::UnboundedReceiver<Order>,
) {
    let started = boundary().and_then(|boundary| {
        let work = WorkPool::new(boundary.clone())?;
        Ok((work, engine_thread::start(setting.clone(), boundary, pulse, idle)?))
    });
    let (work, (inputs, mut reports)) = started.expect("cannot start a thread for handlers");
    let (links, tasks) = Default::default();
    let runner = Rc::new(Runner { setting, inputs, links, tasks, work });
    let mut connections = 0;
    loop {
        tokio::select! {
            Some(report) = reports.recv() => match report {
                Report::Outputs(outputs) => outputs.into_iter().for_each(|it| runner.perform(it)),
                Report::ToEveryLink(message) => {
                    runner.links.borrow().values().for_each(|link| _ = link.send(&message));
                }
            },
            order = orders.recv() => match order {
                Some(order) => runner.clone().obey(order, &mut connections),
                None => return,
            },
        }
    }
}

impl Runner {
    fn obey(self: Rc<Self>, order: Order, connections: &mut u64) {
        match order {
            Order::Serve(connection, handle) => {
                *connections += 1;
                let (number, (sender, receiver)) = (*connections, connection.split());
                spawn_local(async move {
                    self.read(number, sender, receiver).await;
                    drop(handle);
                });
            }
            Order::Name(request, harm) => {
                spawn_local(async move { self.tell_engine(Input::Name(request, harm)).await });
            }
            Order::Drain => _ = spawn_local(async move { self.tell_engine(Input::Drain).await }),
        }
    }

    fn perform(self: &Rc<Self>, output: Output) {
        match output {
            Output::Send(link, message) => {
                _ = self.links.borrow().get(&link).map(|link| link.send(&message))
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
            Output::Thread { task, work, request } => {
                let pulse = self.setting.watchdog.watch(limits::ATTEMPT_TIME);
                pulse.work_for(request);
                let working = self.work.run(move || pulse.during(work));
                self.start(task, async move {
                    let _ = working.await;
                    Observed::Done
                });
            }
            Output::Cancel(task) => _ = self.tasks.borrow_mut().remove(&task).map(|it| it.abort()),
            Output::Stall(_) => unreachable!("the engine's thread stalls itself"),
        }
    }

    fn start(self: &Rc<Self>, task: TaskId, work: impl Future<Output = Observed> + 'static) {
        let runner = self.clone();
        let running = spawn_local(async move {
            let observed = work.await;
            runner.tasks.borrow_mut().remove(&task);
            runner.tell_engine(Input::Finished(task, observed)).await;
        });
        self.tasks.borrow_mut().insert(task, running.abort_handle());
    }

    /// Each channel of a keeper's connection is one of its threads, and a link of its own to the
    /// engine.
    async fn read(
        &self,
        connection: u64,
        sender: Sender<FromWorker>,
        mut receiver: Receiver<ToWorker>,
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
                self.links.borrow_mut().insert(link, sender.clone());
            }
            if let Some(message) = self.setting.effects.intercept(&sender, message) {
                self.tell_engine(Input::Message(link, message)).await;
            }
        };
        tracing::debug!(%why, "a keeper's link has ended");
        for link in channels.into_iter().map(link_of) {
            self.links.borrow_mut().remove(&link);
            self.tell_engine(Input::Closed(link)).await;
        }
    }

    /// Waits while the engine has a backlog.
    async fn tell_engine(&self, input: Input) {
        let _ = self.inputs.send(input).await;
    }
}
