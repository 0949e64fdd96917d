//! The loop of a thread that runs handlers.
//!
//! One thread reads a dispatch from its socket, runs it and writes the report, so a cheap batch never
//! moves between cores. The thread is confined: the only sockets that it can use are the keepers'
//! links, and only in the way that the runtime does. If a handler keeps it from them, the
//! [`runner`](super::runner) reads and writes in its place.

use std::rc::Rc;
use std::thread::{Thread, park_timeout};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use twinrun_handler::App;
use twinrun_handler::engine::{Executor, ExecutorId, Frontend, Identity, Notice, Work};
use twinrun_net::{Decoder, Due, Flow, Node, Poller, Sender};
use twinrun_proto::worker::FromWorker;
use twinrun_proto::{Moment, Now};

use super::cost::CostMeter;
use super::effects::Effects;
use super::front::{Calls, Front, runs_turns};
use super::pool::Waking;
use super::run_clock::RunClock;
use super::watchdog::{Pulse, Watchdog};
use crate::Allocator;
use crate::service::Services;

/// A thread with a long queue of cheap runs stops this often to send reports and answer pings.
const EXCHANGE_EVERY: Duration = Duration::from_micros(500);
/// A thread that has slept this long is a spare, and may sleep for days.
const SPARE_AFTER: Duration = Duration::from_secs(1);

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

pub struct Shared {
    pub setting: Setting,
    pub front: Mutex<Front>,
    pub links: Poller<KeeperLink>,
    /// Wakes the main thread.
    pub bell: Notify,
}

pub struct KeeperLink {
    pub connection: u64,
    pub sender: Sender<FromWorker>,
    pub decoder: Decoder,
}

enum Job {
    Start(Work),
    Handle(Notice),
}

type Locked<'a> = MutexGuard<'a, Front>;

impl Shared {
    pub fn new(setting: Setting) -> std::io::Result<Self> {
        let frontend =
            Frontend::new(setting.identity, setting.cores, setting.node.faults().clone());
        let waking =
            if setting.app.prepares_threads() { Waking::WITH_ENGINE } else { Waking::BARE_THREAD };
        let front = Mutex::new(Front::new(frontend, setting.cores, waking));
        Ok(Self { setting, front, links: Poller::new()?, bell: Notify::new() })
    }

    pub fn now(&self) -> Now {
        self.setting.node.clock().now()
    }

    pub fn moment(&self) -> Moment {
        self.setting.node.clock().moment()
    }

    pub fn serve(&self, id: ExecutorId, pulse: &Pulse) {
        let Setting { app, identity, node, .. } = &self.setting;
        let mut executor = Executor::new(id, app.clone(), *identity, node.faults().clone());
        let clock = Rc::new(RunClock::new(node.clock().clone()));
        let executors_clock = clock.clone();
        executor.set_clock(move || executors_clock.now());
        let progress = executor.progress();
        pulse.follow(progress.clone());
        let (front, mut meter) = (&mut self.front.lock(), CostMeter::default());
        front.pool(id).note_started();
        let mut now = clock.now();
        // `None` until the first run after the thread has used the sockets.
        let mut running_since = None;
        loop {
            let pool = front.pool(id);
            let (run, job, ends_batch) = match pool.take_notice(id).or_else(|| executor.due(now)) {
                Some(notice) => (executor.run_of(&notice), Job::Handle(notice), true),
                None => match pool.take_work() {
                    Some((work, is_last)) => (Some(work.id()), Job::Start(work), is_last),
                    None => {
                        self.sleep(front, id, executor.next_wake() - now.moment);
                        (now, running_since) = (clock.now(), None);
                        continue;
                    }
                },
            };
            let (began, is_costly) = (now, pool.is_costly());
            pool.note_running(id, began.moment, run);
            let calls = is_costly.then(|| front.staff());
            let spent = MutexGuard::unlocked(front, || {
                calls.into_iter().for_each(|calls| self.make(calls));
                if running_since.is_none() {
                    meter.resume(began.moment);
                }
                let steps_before = progress.steps();
                pulse.during(|| match job {
                    Job::Start(work) => executor.start(began, work),
                    Job::Handle(notice) => executor.handle(began, notice),
                });
                now = clock.now();
                meter.count_run(now.moment - began.moment, (progress.steps() - steps_before) as u32)
            });
            front.time_in_handlers += now.moment - began.moment;
            front.pool(id).note_returned(id, now.moment, spent);
            front.collect(now.moment, &mut executor, now.moment - began.moment);
            let running_for = now.moment - *running_since.get_or_insert(began.moment);
            if is_costly || ends_batch && running_for >= EXCHANGE_EVERY {
                if runs_turns(id) && front.is_deaf(now.moment, EXCHANGE_EVERY) {
                    self.read(front, Duration::ZERO);
                }
                self.flush(front);
                (now, running_since) = (clock.now(), None);
            }
        }
    }

    /// Gives the frontend what the keepers have sent, waiting so long for anything to come.
    pub fn read(&self, front: &mut Locked, patience: Duration) {
        MutexGuard::unlocked(front, || {
            self.links.poll(patience, |KeeperLink { connection, sender, decoder }, frames| {
                let now = self.now();
                while let Some((channel, encoded)) = frames.pop()? {
                    let Some(message) = decoder.decode(encoded) else { continue };
                    let message = self.setting.effects.intercept(sender, channel, message);
                    self.front.lock().handle(now, *connection, channel, message);
                }
                Ok(Flow::Continue)
            });
        });
        front.read_at = self.moment();
    }

    pub fn flush(&self, front: &mut Locked) {
        let calls = front.flush(self.moment());
        MutexGuard::unlocked(front, || self.make(calls));
    }

    pub fn make(&self, Calls { writes, unparks, wakes_listener, wakes_main }: Calls) {
        unparks.iter().for_each(Thread::unpark);
        if wakes_listener {
            self.links.wake();
        }
        if wakes_main {
            self.bell.notify_one();
        }
        writes.into_iter().for_each(Due::write);
    }

    fn sleep(&self, front: &mut Locked, id: ExecutorId, longest: Duration) {
        let listens = front.note_asleep(id);
        // The flush may rouse this very thread. Its bell or its token then ends the wait at once.
        self.flush(front);
        match listens {
            true => self.read(front, longest),
            false => park(front, longest, |front| front.pool(id).is_asleep(id)),
        }
        front.note_awake(id);
        // Pongs must not wait for the runs that came with their pings.
        self.flush(front);
    }
}

/// Sleeps without the lock, until the thread is roused or `longest` has passed.
///
/// Each stall leaves the work with another thread. If the spares kept their memory, a worker would grow
/// by one thread's working set at every stall.
fn park<T>(lock: &mut MutexGuard<T>, longest: Duration, is_asleep: impl Fn(&mut T) -> bool) {
    let began = Instant::now();
    MutexGuard::unlocked(lock, || park_timeout(longest.min(SPARE_AFTER)));
    // A thread that was roused just as its time ran out has used up its token.
    if longest > SPARE_AFTER && began.elapsed() >= SPARE_AFTER && is_asleep(lock) {
        MutexGuard::unlocked(lock, || {
            Allocator::leave_memory_to_other_threads();
            park_timeout(longest - SPARE_AFTER);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::allocator::probe::held_after;

    fn held_after_parking(longest: Duration, is_asleep: bool) -> (usize, usize) {
        held_after(|| park(&mut Mutex::new(()).lock(), longest, |()| is_asleep))
    }

    #[test]
    fn a_spare_thread_holds_no_memory() {
        assert_eq!(held_after_parking(SPARE_AFTER + Duration::from_millis(1), true), (0, 0));
    }

    #[test]
    fn a_thread_that_is_roused_as_its_time_runs_out_goes_back_to_work_with_its_memory() {
        let (cached_bytes, pages) = held_after_parking(Duration::MAX, false);
        assert!(cached_bytes > 0 && pages > 0);
    }
}
