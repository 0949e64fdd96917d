//! Does what the confined threads cannot: it takes keepers' connections, performs lookups and starts
//! threads.
//!
//! It also watches those threads. It runs none of the user's handlers, so it answers a ping and sends
//! finished reports however long they compute.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::MutexGuard;
use tokio::sync::Notify;
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{Instant, sleep};
use twinrun_handler::boundary::{Boundary, Links};
use twinrun_handler::engine::{Notice, Output, TaskId};
use twinrun_net::{Connection, LINK_FLAGS, outbox};
use twinrun_proto::Sealed;
use twinrun_proto::fence::Fence;
use twinrun_proto::incident::{Harm, Suspect};
use twinrun_proto::tape::Observed;
use twinrun_proto::worker::{FromWorker, ToWorker};
use twinrun_proto::{Moment, limits};

use super::fence_file::FenceFile;
use super::front::{Calls, Front, HELD};
use super::pool::Pool;
use super::serving::{KeeperLink, Setting, Shared};
use super::threads::{WorkPool, boundary, spawn_confined};
use super::turns::count_lookups;
use crate::service::{Call, Failure};

/// How often the handler threads are looked at while runs may be slow, and how long the links may then
/// go unread.
const TICK: Duration = Duration::from_millis(1);
/// The same while all runs have been quick. Each look costs as much as ten cheap handlers. The first slow
/// run delays a pong by this much, which is well under the time after which a keeper repeats lookups.
const CALM_TICK: Duration = Duration::from_millis(8);
/// Ticks go on for this long after the last work, so that steady work never has to start them.
const WATCH_AFTER_WORK: Duration = Duration::from_millis(20);

pub struct Runner {
    shared: Arc<Shared>,
    boundary: Boundary,
    connections: Cell<u64>,
    tasks: RefCell<HashMap<TaskId, JoinHandle<()>>>,
    /// News of tasks, which their executors have yet to be told.
    notices: RefCell<Vec<(TaskId, Observed)>>,
    work: WorkPool,
    hang_up: Arc<Notify>,
    fences: std::sync::mpsc::Sender<Vec<Sealed<Fence>>>,
}

impl Runner {
    /// Runs on the caller's runtime.
    pub fn start(setting: Setting, fence_file: FenceFile) -> std::io::Result<Rc<Self>> {
        let shared = Arc::new(Shared::new(setting)?);
        shared.front.lock().frontend.recall_fences(fence_file.load());
        let waiting = shared.clone();
        let fences = fence_file.save_in_background(move || {
            let front = &mut waiting.front.lock();
            front.frontend.note_fences_saved();
            waiting.flush(front);
        })?;
        let links = Links { poller: shared.links.descriptor(), flags: LINK_FLAGS };
        let (work, boundary) = (WorkPool::new(boundary(None)?)?, boundary(Some(links))?);
        let (connections, tasks, notices, hang_up) = Default::default();
        let runner =
            Rc::new(Self { shared, boundary, connections, tasks, notices, work, hang_up, fences });
        spawn_local(or_abort(runner.clone().watch()));
        Ok(runner)
    }

    pub fn serve(self: &Rc<Self>, link: Connection) {
        let connection = self.connections.replace(self.connections.get() + 1);
        let (shared, (sender, outbox)) = (self.shared.clone(), outbox());
        // A worker only answers, so the keeper's gaps pace it.
        sender.limit_gap(Duration::ZERO);
        let Ok(frames) = link.attach::<_, ToWorker>(outbox) else { return };
        shared.front.lock().add_keeper(connection, &sender);
        let hung_up = self.hang_up.clone().notified_owned();
        spawn_local(or_abort(async move {
            let link = KeeperLink { connection, sender, decoder: frames.decoder() };
            tokio::select! {
                why = shared.links.carry(frames, link, || false) => {
                    tracing::debug!(%why, "a keeper's link has ended");
                }
                () = hung_up => {}
            }
            let front = &mut shared.front.lock();
            front.remove_keeper(connection);
            shared.flush(front);
        }));
    }

    /// Has pongs say that this request stopped one of the worker's threads.
    pub fn name_culprit(&self, culprit: Option<(Suspect, Harm)>) {
        if let Some((suspect, harm)) = culprit {
            self.shared.front.lock().frontend.report_incident(suspect, harm);
        }
    }

    /// Tells every keeper that this worker wants no more work, and why.
    pub fn drain(&self) {
        self.name_culprit(self.shared.setting.watchdog.culprit());
        let front = &mut self.shared.front.lock();
        front.frontend.drain();
        let pong = FromWorker::Pong(front.frontend.pong(self.shared.now(), 0));
        front.frontend.fences().into_iter().chain([pong]).for_each(|it| front.announce(&it));
        self.shared.flush(front);
    }

    /// Ends the keepers' links, so that they count the runs which they have here as lost. They dial again.
    pub fn hang_up(&self) {
        self.hang_up.notify_waiters();
    }

    pub fn has_links(&self) -> bool {
        self.shared.front.lock().has_links()
    }

    pub fn time_in_handlers(&self) -> Duration {
        self.shared.front.lock().time_in_handlers
    }

    pub fn has_had_links(&self) -> bool {
        self.connections.get() > 0
    }

    pub fn is_idle(&self) -> bool {
        self.shared.front.lock().frontend.is_idle()
    }

    async fn watch(self: Rc<Self>) {
        let (mut tasks, mut next_inspection, mut busy_at) = (Vec::new(), Moment(0), Moment(0));
        let mut timer = pin!(sleep(TICK));
        loop {
            let now = self.shared.moment();
            let (calls, tick) = {
                let front = &mut self.shared.front.lock();
                for (task, observed) in self.notices.borrow_mut().drain(..) {
                    let executor = task.executor();
                    front.pool(executor).notify(executor, Notice::Finished(task, observed));
                }
                if now >= next_inspection {
                    next_inspection = now + HELD / 4;
                    front.give_up_on_held_threads(now);
                }
                find_slow_runs(front, now);
                let is_alert = |pool: &Pool| {
                    pool.expects_slow_runs(now) || pool.suspects(now).next().is_some()
                };
                let tick = if front.pools.iter().any(is_alert) { TICK } else { CALM_TICK };
                if front.is_deaf(now, tick) {
                    self.shared.read(front, Duration::ZERO);
                }
                let calls = front.flush(now);
                self.start_threads(front);
                std::mem::swap(&mut front.tasks, &mut tasks);
                let is_at_rest = front.pools.iter().all(Pool::is_at_rest);
                busy_at = if is_at_rest { busy_at.max(front.read_at) } else { now };
                front.is_watched = now - busy_at < WATCH_AFTER_WORK;
                (calls, front.is_watched.then_some(tick))
            };
            self.shared.make(Calls { wakes_main: false, ..calls });
            count_lookups(tasks.len());
            tasks.drain(..).for_each(|task| self.perform(task));
            // Lookups ring the bell far more often than it ticks, so the timer is kept from look to look.
            let due = tick.map(|tick| Instant::now() + tick);
            if let Some(due) = due.filter(|due| timer.is_elapsed() || *due < timer.deadline()) {
                timer.as_mut().reset(due);
            }
            tokio::select! {
                biased;
                () = self.shared.bell.notified() => {}
                () = &mut timer, if tick.is_some() => {}
            }
        }
    }

    fn start_threads(&self, front: &mut Front) {
        for pool in &mut front.pools {
            let Some(id) = pool.vacancy() else { continue };
            let (shared, setting) = (self.shared.clone(), &self.shared.setting);
            let pulse = setting.watchdog.watch(setting.hang_limit);
            let serve = {
                let pulse = pulse.clone();
                move || shared.serve(id, &pulse)
            };
            match spawn_confined("handlers", self.boundary.clone(), serve) {
                Ok(thread) => pool.add(thread, pulse),
                Err(error) => tracing::warn!(%error, "cannot start another thread for handlers"),
            }
        }
    }

    fn perform(self: &Rc<Self>, output: Output) {
        match output {
            Output::Lookup { task, service, request, trace } => {
                let runner = self.clone();
                self.start_task(task, async move {
                    let call = Call { traceparent: trace, ..Call::lookup() };
                    let answer =
                        runner.shared.setting.services.call(&service, &request, &call).await;
                    let failed = |failure: Failure| Observed::NoAnswer(failure.to_string());
                    runner.finish(task, answer.map_or_else(failed, Observed::Answer));
                });
            }
            Output::Thread { task, work, suspect } => {
                let pulse = self.shared.setting.watchdog.watch(limits::ATTEMPT_TIME);
                pulse.work_for(suspect);
                let working = self.work.run(move || pulse.during(work));
                let runner = self.clone();
                self.start_task(task, async move {
                    working.await;
                    runner.finish(task, Observed::Done);
                });
            }
            Output::Cancel(task) => _ = self.tasks.borrow_mut().remove(&task).map(|it| it.abort()),
            Output::SaveFences(fences) => _ = self.fences.send(fences),
            Output::Send(..) | Output::Stall(_) => unreachable!("the front does these itself"),
        }
    }

    fn start_task(&self, task: TaskId, work: impl Future<Output = ()> + 'static) {
        self.tasks.borrow_mut().insert(task, spawn_local(work));
    }

    fn finish(&self, task: TaskId, observed: Observed) {
        self.tasks.borrow_mut().remove(&task);
        let mut notices = self.notices.borrow_mut();
        if notices.is_empty() {
            self.shared.bell.notify_one();
        }
        notices.push((task, observed));
    }
}

/// Asks the kernel what the threads that have been long in one run are doing.
fn find_slow_runs(front: &mut MutexGuard<Front>, now: Moment) {
    front.pools.iter_mut().for_each(|pool| pool.presume_slow(now));
    for suspect in Vec::from_iter(front.pools.iter().flat_map(|pool| pool.suspects(now))) {
        // Outside the user's code, a thread may be blocked on the very lock that is let go here.
        let (was_running, used) =
            MutexGuard::unlocked(front, || (suspect.pulse.is_running(), suspect.used()));
        if was_running && suspect.pulse.is_running() {
            front.pool(suspect.executor).judge(now, &suspect, used);
        }
    }
}

/// A panic here is the runtime's own. The process must not go on to accept work that nobody serves.
async fn or_abort(task: impl Future<Output = ()> + 'static) {
    if spawn_local(task).await.is_err_and(|error| error.is_panic()) {
        std::process::abort();
    }
}
