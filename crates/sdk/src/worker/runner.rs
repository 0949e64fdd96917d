//! Does the socket work for the threads that run handlers: the keepers' links, and lookups.
//!
//! It runs none of the user's handlers, so it answers a ping however long they compute.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tokio::sync::Notify;
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::timeout;
use twinrun_handler::App;
use twinrun_handler::engine::{
    Command, ExecutorId, Frontend, Identity, LinkId, Notice, Output, TaskId, Update,
};
use twinrun_net::{Connection, Node, Receiver, Sender};
use twinrun_proto::incident::Harm;
use twinrun_proto::tape::Observed;
use twinrun_proto::worker::{FromWorker, ToWorker};
use twinrun_proto::{Moment, Seal, limits};

use super::effects::Effects;
use super::pool::{Held, Pool};
use super::threads::{WorkPool, boundary};
use super::turns::count_runs;
use super::watchdog::Watchdog;
use crate::service::{Call, Services};

/// How often the pools are looked at while any of their threads is awake.
const TICK: Duration = Duration::from_millis(1);
/// Runs that wait on a thread which another has held for this long are handed back to their keepers.
const HELD: Duration = Duration::from_millis(100);

pub struct Setting {
    pub app: App,
    pub identity: Identity,
    pub node: Node,
    pub services: Services,
    pub effects: Effects,
    pub watchdog: Watchdog,
    pub cores: u16,
    pub hang_limit: Duration,
}

pub struct Runner {
    setting: Arc<Setting>,
    frontend: RefCell<Frontend>,
    /// For crews' runs, and for preludes. A run that waits cannot leave its thread, and nearly every
    /// prelude waits, so preludes are kept off the threads that a slow turn may hold.
    pools: [Pool; 2],
    bell: Arc<Notify>,
    connections: Cell<u64>,
    links: RefCell<HashMap<LinkId, Sender<FromWorker>>>,
    tasks: RefCell<HashMap<TaskId, AbortHandle>>,
    work: WorkPool,
}

impl Runner {
    /// Runs on the caller's runtime.
    pub fn start(setting: Setting) -> std::io::Result<Rc<Self>> {
        let (setting, bell, boundary) = (Arc::new(setting), Arc::new(Notify::new()), boundary()?);
        let frontend =
            Frontend::new(setting.identity, setting.cores, setting.node.faults().clone());
        let pool = |first| Pool::new(setting.clone(), first, bell.clone(), boundary.clone());
        let (frontend, pools) = (RefCell::new(frontend), [0, Pool::SIZE].map(pool));
        let (work, (connections, links, tasks)) = (WorkPool::new(boundary)?, Default::default());
        let runner =
            Rc::new(Self { setting, frontend, pools, bell, connections, links, tasks, work });
        spawn_local(or_abort(runner.clone().watch_pools()));
        Ok(runner)
    }

    pub fn serve(self: &Rc<Self>, connection: Connection) {
        let (number, (sender, receiver)) = (self.connections.get(), connection.split());
        self.connections.set(number + 1);
        spawn_local(or_abort(self.clone().read(number, sender, receiver)));
    }

    /// Has pongs say that this request stopped one of the worker's threads.
    pub fn name_culprit(&self, culprit: Option<(Seal, Harm)>) {
        if let Some((request, harm)) = culprit {
            self.frontend.borrow_mut().report_incident(request, harm);
        }
    }

    /// Tells every keeper that this worker wants no more work, and why.
    pub fn drain(&self) {
        self.name_culprit(self.setting.watchdog.culprit());
        let mut frontend = self.frontend.borrow_mut();
        frontend.drain();
        let pong = FromWorker::Pong(frontend.pong(self.setting.node.clock().now(), 0));
        self.links.borrow().values().for_each(|link| _ = link.send(&pong));
    }

    pub fn has_links(&self) -> bool {
        !self.links.borrow().is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.frontend.borrow().is_idle()
    }

    async fn watch_pools(self: Rc<Self>) {
        let (mut updates, mut next_inspection) = (Vec::new(), Moment::default());
        loop {
            let now = self.setting.node.clock().now().moment;
            let backlog =
                self.pools.iter().filter_map(|pool| pool.collect(now, &mut updates)).max();
            {
                let mut frontend = self.frontend.borrow_mut();
                updates.drain(..).for_each(|(from, update)| frontend.update(from, update));
                if now >= next_inspection {
                    next_inspection = now + HELD / 4;
                    self.give_up_on_held_threads(&mut frontend, now);
                }
                frontend.flush(now, backlog.unwrap_or_default());
            }
            if self.act(now) {
                continue;
            }
            if backlog.is_some() {
                let _ = timeout(TICK, self.bell.notified()).await;
            } else {
                self.bell.notified().await;
            }
        }
    }

    fn give_up_on_held_threads(&self, frontend: &mut Frontend, now: Moment) {
        for Held { executor, by, is_hung } in self.pools.iter().flat_map(|it| it.held(now, HELD)) {
            frontend.give_up_on(executor, by);
            if let Some(run) = by.filter(|_| is_hung) {
                frontend.update(executor, Update::Ended(run));
            }
        }
    }

    /// Does what the frontend asks, and says whether that gave a pool anything to do. The pool starts
    /// on it when it is next looked at.
    fn act(self: &Rc<Self>, now: Moment) -> bool {
        let mut frontend = self.frontend.borrow_mut();
        while let Some(output) = frontend.poll_output() {
            self.perform(output);
        }
        let mut has_given_work = false;
        while let Some(command) = frontend.poll_command() {
            has_given_work = true;
            match command {
                Command::Queue(batch) => {
                    count_runs(batch.len());
                    self.pools[usize::from(batch.is_preludes())].queue(now, batch);
                }
                Command::Withdraw(link, attempt) => {
                    self.pools.iter().for_each(|pool| pool.withdraw((link, attempt)));
                }
                Command::Notify(executor, notice) => self.notify(executor, notice),
            }
        }
        has_given_work
    }

    fn notify(&self, executor: ExecutorId, notice: Notice) {
        self.pools[usize::from(executor.0 / Pool::SIZE)].notify(executor, notice);
    }

    fn perform(self: &Rc<Self>, output: Output) {
        match output {
            Output::Send(link, message) => {
                _ = self.links.borrow().get(&link).map(|link| link.send(&message))
            }
            Output::Lookup { task, service, request, trace } => {
                let setting = self.setting.clone();
                self.start_task(task, async move {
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
                self.start_task(task, async move {
                    let _ = working.await;
                    Observed::Done
                });
            }
            Output::Cancel(task) => _ = self.tasks.borrow_mut().remove(&task).map(|it| it.abort()),
            Output::Stall(ms) => std::thread::sleep(Duration::from_millis(ms)),
        }
    }

    fn start_task(self: &Rc<Self>, task: TaskId, work: impl Future<Output = Observed> + 'static) {
        let runner = self.clone();
        let running = spawn_local(async move {
            let observed = work.await;
            runner.tasks.borrow_mut().remove(&task);
            runner.notify(task.executor(), Notice::Finished(task, observed));
            runner.bell.notify_one();
        });
        self.tasks.borrow_mut().insert(task, running.abort_handle());
    }

    /// Each channel of a keeper's connection is one of its threads, and a link of its own to the
    /// frontend.
    async fn read(
        self: Rc<Self>,
        connection: u64,
        sender: Sender<FromWorker>,
        mut receiver: Receiver<ToWorker>,
    ) {
        let link_of = |channel: u16| LinkId(connection << u16::BITS | u64::from(channel));
        let (mut channels, clock) = (BTreeSet::new(), self.setting.node.clock());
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
                let now = clock.now();
                self.frontend.borrow_mut().handle(now, link, message);
                if self.act(now.moment) {
                    self.bell.notify_one();
                }
            }
        };
        tracing::debug!(%why, "a keeper's link has ended");
        for link in channels.into_iter().map(link_of) {
            self.links.borrow_mut().remove(&link);
            self.frontend.borrow_mut().link_closed(link);
        }
        self.bell.notify_one();
    }
}

/// A panic here is the runtime's own. The process must not go on to accept work that nobody serves.
async fn or_abort(task: impl Future<Output = ()> + 'static) {
    if spawn_local(task).await.is_err_and(|error| error.is_panic()) {
        std::process::abort();
    }
}
