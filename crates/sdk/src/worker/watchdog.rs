//! Notices handlers that hang, crash or eat memory, and names their requests. A thread cannot
//! be killed, so the cure is a restart.
//!
//! Time is counted in the watchdog's own ticks, so a process that was paused blames no handler.
//! A thread that wants a core is charged only what it got, so neither does one that is overloaded.

use std::sync::atomic::{
    AtomicBool, AtomicI32, AtomicU64, AtomicUsize, Ordering::Relaxed, Ordering::Release,
    Ordering::SeqCst,
};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use twinrun_handler::engine::Activity;
use twinrun_proto::incident::{Harm, Suspect};

use super::halt::Halting;
use super::{crashes, last_resort, thread_time};
use crate::allocator::Allocated;

const TICK: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Watchdog(Arc<Shared>);

struct Shared {
    memory_limit: usize,
    watched: Mutex<Vec<Watched>>,
    culprit: Mutex<Option<(Suspect, Harm)>>,
    /// A request has been named for a thread that has crashed or hung, and keeps whatever locks it held.
    has_lost_a_thread: AtomicBool,
    /// Zero until the user's code is halted. Then the memory at which that has clearly not helped.
    ceiling: AtomicUsize,
    /// The threads that have been told to halt, and still run.
    halting: Mutex<Vec<(Arc<Pulse>, Halting)>>,
    asleep: AtomicBool,
    bell: Notify,
}

#[derive(Default)]
struct Watched {
    pulse: Weak<Pulse>,
    patience: Duration,
    beats_seen: u64,
    still_for: Duration,
    /// Its thread's processor time at the last tick, if it was still and wanted a core then.
    used: Option<Duration>,
    /// What its thread had touched at the first tick that saw the latest sign of life.
    touched_before: Option<usize>,
    /// The last tick was the one that found it hung.
    has_just_stopped: bool,
}

/// The signs of life of one thread that runs the user's code.
pub struct Pulse {
    /// Odd while that code runs.
    beats: AtomicU64,
    /// The thread that last ran it.
    thread: AtomicI32,
    progress: OnceLock<Arc<Activity>>,
    /// For work on a thread: the request that it belongs to.
    request: OnceLock<Suspect>,
    /// Set by the thread itself, which then stops for good.
    crashed: AtomicBool,
    /// The same, for a thread that is halted.
    parked: AtomicBool,
    /// The watchdog has found that it will not go on.
    hung: AtomicBool,
    /// Counts nothing unless the program uses the SDK's allocator.
    allocated: Allocated,
    watchdog: Watchdog,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Alarm {
    /// Raised once for each [`Pulse`] that stops.
    Hung,
    OverMemory,
    /// A quarter over the limit, so none of the user's handlers runs any more. Raised once.
    FarOverMemory,
    /// It has gone on growing all the same, so there is no time to finish anything.
    OutOfMemory,
    /// A process serves one history only, and the cluster that it should serve has another.
    AnotherHistory,
}

impl Watchdog {
    pub fn new(memory_limit: usize) -> Self {
        let (watched, culprit, has_lost_a_thread, ceiling, halting, asleep, bell) =
            Default::default();
        Self(Arc::new(Shared {
            memory_limit,
            watched,
            culprit,
            has_lost_a_thread,
            ceiling,
            halting,
            asleep,
            bell,
        }))
    }

    /// Watches until the pulse is dropped.
    pub fn watch(&self, patience: Duration) -> Arc<Pulse> {
        let (beats, thread, progress, request, crashed, parked, hung, allocated) =
            Default::default();
        let pulse = Arc::new(Pulse {
            beats,
            thread,
            progress,
            request,
            crashed,
            parked,
            hung,
            allocated,
            watchdog: self.clone(),
        });
        let watched = Watched { pulse: Arc::downgrade(&pulse), patience, ..Watched::default() };
        self.0.watched.lock().push(watched);
        pulse
    }

    /// Has no timer while nothing runs.
    pub async fn alarm(&self) -> Alarm {
        loop {
            // Set before looking, so that a beat is either seen here or rings the bell.
            self.0.asleep.store(true, SeqCst);
            if !last_resort::is_armed() && self.0.watched.lock().iter().all(Watched::is_at_rest) {
                self.0.bell.notified().await;
            }
            self.0.asleep.store(false, SeqCst);
            tokio::time::sleep(TICK).await;
            last_resort::put_off();
            if let Some(alarm) = self.inspect(thread_time::used_if_runnable) {
                self.name_culprit(alarm);
                if alarm == Alarm::FarOverMemory {
                    self.halt();
                }
                if alarm == Alarm::Hung {
                    let (request, harm) =
                        self.culprit().unwrap_or((Suspect::default(), Harm::Hung));
                    last_resort::arm(request, harm);
                }
                return alarm;
            }
        }
    }

    /// The request behind the latest alarm that had one.
    pub fn culprit(&self) -> Option<(Suspect, Harm)> {
        *self.0.culprit.lock()
    }

    fn pulses(&self) -> Vec<Arc<Pulse>> {
        self.0.watched.lock().iter().filter_map(|it| it.pulse.upgrade()).collect()
    }

    fn name_culprit(&self, alarm: Alarm) {
        let culprit = if alarm == Alarm::Hung {
            // Any later hang may be a sound handler's wait for a lock that the first thread keeps.
            self.stopped_request().filter(|_| !self.0.has_lost_a_thread.swap(true, SeqCst))
        } else {
            // Handlers that wait hold memory too, so being at work when the limit is passed proves nothing.
            let (watched, most) = (self.0.watched.lock(), self.0.memory_limit / 2);
            let request = watched.iter().find_map(|it| it.request_over(most));
            request.map(|request| (request, Harm::OutOfMemory))
        };
        let mut latest = self.0.culprit.lock();
        *latest = culprit.or(*latest);
    }

    /// A crash comes before a hang, which it may have caused.
    fn stopped_request(&self) -> Option<(Suspect, Harm)> {
        let watched = self.0.watched.lock();
        let blamed = watched.iter().filter(|it| it.has_just_stopped).filter_map(|it| {
            let pulse = it.pulse.upgrade()?;
            let harm = if pulse.crashed.load(SeqCst) { Harm::Crashed } else { Harm::Hung };
            // Of all who wait for one lock, the first is likeliest to hold it too. That may be a
            // closure of `cx.thread`, which has more time and so has not been found hung yet.
            let lock = it.awaited_lock();
            let waiters = watched.iter().filter(|it| lock.is_some() && it.awaited_lock() == lock);
            let first = waiters.max_by_key(|it| it.still_for).unwrap_or(it);
            first.pulse.upgrade()?.request().map(|request| (request, harm))
        });
        blamed.min_by_key(|(_, harm)| *harm != Harm::Crashed)
    }

    fn inspect(&self, used_if_runnable: fn(i32) -> Option<Duration>) -> Option<Alarm> {
        let used = memory_used();
        if let ceiling @ 1.. = self.0.ceiling.load(SeqCst) {
            self.finish_halting();
            return (used > ceiling).then_some(Alarm::OutOfMemory);
        }
        let watched = &mut *self.0.watched.lock();
        watched.retain_mut(|it| {
            it.pulse.upgrade().map(|pulse| it.tick(&pulse, used_if_runnable)).is_some()
        });
        let hung = watched.iter().any(|it| it.has_just_stopped);
        let limit = self.0.memory_limit;
        match used {
            _ if used > limit + limit / 4 => Some(Alarm::FarOverMemory),
            _ if hung => Some(Alarm::Hung),
            _ => (used > limit).then_some(Alarm::OverMemory),
        }
    }

    /// Keeps the process from growing, so that it has the time to finish its effects.
    fn halt(&self) {
        self.0.ceiling.store(usize::MAX, SeqCst);
        // A thread may be halted while it holds a lock.
        last_resort::arm(Suspect::default(), Harm::Hung);
        let running = self.pulses().into_iter().filter(|pulse| pulse.may_grow());
        // A thread that cannot be signalled goes on, and the ceiling then ends the process.
        let start = |pulse: Arc<Pulse>| {
            Halting::start(pulse.thread.load(Relaxed)).ok().map(|halting| (pulse, halting))
        };
        self.0.halting.lock().extend(running.filter_map(start));
    }

    /// Sets the ceiling only once every thread has stopped, as they grow until then.
    fn finish_halting(&self) {
        let mut halting = self.0.halting.lock();
        halting.retain(|(pulse, _)| pulse.may_grow());
        if halting.is_empty() && self.0.ceiling.load(SeqCst) == usize::MAX {
            self.0.ceiling.store(memory_used() + self.0.memory_limit / 4, SeqCst);
        }
    }
}

pub fn memory_used() -> usize {
    memory_stats::memory_stats().map_or(0, |used| used.physical_mem)
}

impl Watched {
    fn is_at_rest(&self) -> bool {
        let beats = self.pulse.upgrade().map(|pulse| pulse.read());
        beats == Some(self.beats_seen) && self.beats_seen.is_multiple_of(2)
    }

    fn awaited_lock(&self) -> Option<u64> {
        thread_time::awaited_lock(self.pulse.upgrade().filter(|it| it.is_running())?.thread())
    }

    /// Its request, if the code that is running has taken over this much memory since it last awaited.
    fn request_over(&self, bytes: usize) -> Option<Suspect> {
        let pulse = self.pulse.upgrade()?;
        let (beats, request) = (pulse.read(), pulse.request());
        let touched_before = self.touched_before.filter(|_| beats == self.beats_seen);
        let touched = touched_before.and_then(|before| pulse.touched()?.checked_sub(before));
        let taken = pulse.allocated.bytes().max(touched.unwrap_or(0));
        request.filter(|_| taken > bytes && beats % 2 == 1 && pulse.read() == beats)
    }

    fn tick(&mut self, pulse: &Pulse, used_if_runnable: fn(i32) -> Option<Duration>) {
        let beats = pulse.read();
        let still = beats == self.beats_seen && !beats.is_multiple_of(2);
        self.beats_seen = beats;
        if !still {
            self.touched_before = pulse.is_running().then(|| pulse.touched()).flatten();
        }
        let used = still.then(|| used_if_runnable(pulse.thread.load(Relaxed))).flatten();
        let charge = match (std::mem::replace(&mut self.used, used), used) {
            (_, None) => TICK,
            (before, Some(now)) => now.saturating_sub(before.unwrap_or(now)),
        };
        self.still_for = if still { self.still_for + charge } else { Duration::ZERO };
        self.has_just_stopped = (self.still_for >= self.patience || pulse.crashed.load(SeqCst))
            && !pulse.hung.swap(true, SeqCst);
    }
}

impl Pulse {
    pub fn during<T>(&self, users_code: impl FnOnce() -> T) -> T {
        self.thread.store(thread_time::current_thread(), Relaxed);
        let beats = self.beats.fetch_add(1, SeqCst) + 1;
        if self.watchdog.0.asleep.load(SeqCst) {
            self.watchdog.0.bell.notify_one();
        }
        let unless_halted = || {
            // Checked this late so that a halt is either seen here or signalled to this thread.
            if self.is_halted() {
                crashes::sleep_for_ever();
            }
            users_code()
        };
        let result = crashes::flagging(self, || self.allocated.count(unless_halted));
        // Only this thread writes, and it need not wait until the others can see this beat.
        self.beats.store(beats + 1, Release);
        result
    }

    /// Takes each step of an engine as a sign of life, so that a long batch is not a hang. Nor is a
    /// step charged for the memory that earlier ones took.
    pub fn follow(&self, progress: Arc<Activity>) {
        progress.call_at_each_step(Allocated::count_afresh);
        let _ = self.progress.set(progress);
    }

    /// Changes with every sign of life, and is odd while the user's code runs.
    fn read(&self) -> u64 {
        self.beats.load(SeqCst) + 2 * self.progress.get().map_or(0, |progress| progress.steps())
    }

    /// Says which request the work on this thread belongs to.
    pub fn work_for(&self, request: Suspect) {
        let _ = self.request.set(request);
    }

    fn touched(&self) -> Option<usize> {
        thread_time::bytes_touched(self.thread.load(Relaxed))
    }

    /// The kernel's ID of the thread that last ran the user's code.
    pub fn thread(&self) -> i32 {
        self.thread.load(Relaxed)
    }

    pub fn is_running(&self) -> bool {
        self.read() % 2 == 1
    }

    /// Its own thread calls this, perhaps in a signal handler.
    pub fn flag_crash(&self) {
        self.crashed.store(true, SeqCst);
        last_resort::arm(self.request().unwrap_or_default(), Harm::Crashed);
    }

    /// Its own thread calls this in a signal handler, and then sleeps for ever.
    pub fn flag_parked(&self) {
        self.parked.store(true, SeqCst);
    }

    fn may_grow(&self) -> bool {
        self.is_running() && !self.parked.load(SeqCst) && !self.crashed.load(SeqCst)
    }

    /// A signal handler may call it.
    pub fn is_halted(&self) -> bool {
        self.watchdog.0.ceiling.load(SeqCst) > 0
    }

    pub fn is_hung(&self) -> bool {
        self.hung.load(SeqCst)
    }

    fn request(&self) -> Option<Suspect> {
        self.progress.get().map(|progress| progress.suspect()).or(self.request.get().copied())
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::Seal;

    use super::*;

    #[test]
    fn only_code_that_stays_put_is_hung() {
        let watchdog = Watchdog::new(usize::MAX / 2);
        let pulse = watchdog.watch(3 * TICK);
        let ticks =
            |count| (0..count).filter_map(|_| watchdog.inspect(|_| None)).collect::<Vec<_>>();
        assert_eq!(ticks(10), [], "idle");
        for _ in 0..10 {
            pulse.during(|| assert_eq!(ticks(3), [], "busy"));
        }
        pulse.during(|| assert_eq!(ticks(10), [Alarm::Hung]));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn memory_is_blamed_only_on_code_that_took_most_of_it() {
        const LIMIT: usize = 8 << 20;
        let take = |bytes| {
            use std::alloc::{GlobalAlloc, Layout};
            // SAFETY: the size is not zero. The block is never used.
            #[allow(unsafe_code, reason = "this test's process has another global allocator")]
            unsafe {
                crate::Allocator.alloc(Layout::from_size_align(bytes, 8).unwrap())
            };
        };
        for (bytes, culprit) in
            [(LIMIT / 8, None), (LIMIT, Some((Seal(7).into(), Harm::OutOfMemory)))]
        {
            let watchdog = Watchdog::new(LIMIT);
            let pulse = watchdog.watch(Duration::MAX);
            pulse.work_for(Seal(7).into());
            pulse.during(|| {
                take(bytes);
                watchdog.inspect(|_| None);
                watchdog.name_culprit(Alarm::OverMemory);
            });
            assert_eq!(watchdog.culprit(), culprit);
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_halted_thread_keeps_no_lock_of_the_allocator() {
        use std::hint::black_box;
        use std::sync::mpsc;

        // A block of this size bypasses the thread's cache, so freeing it takes its arena's lock.
        let block = || black_box(Vec::<u8>::with_capacity(4000));
        super::super::halt::install();
        for _ in 0..20 {
            let watchdog = Watchdog::new(usize::MAX / 2);
            let (pulse, (give, given)) = (watchdog.watch(Duration::MAX), mpsc::channel());
            let allocate_for_ever = move || {
                give.send(block()).unwrap();
                loop {
                    drop(block());
                }
            };
            std::thread::spawn(move || pulse.during(allocate_for_ever));
            let (its_block, (free, freed)) = (given.recv().unwrap(), mpsc::channel());
            std::thread::sleep(TICK / 10);
            watchdog.halt();
            while watchdog.0.ceiling.load(SeqCst) == usize::MAX {
                std::thread::sleep(TICK / 10);
                watchdog.inspect(|_| None);
            }
            std::thread::spawn(move || {
                drop(its_block);
                free.send(())
            });
            freed.recv_timeout(Duration::from_secs(60)).expect("the lock is kept");
        }
    }

    #[test]
    fn a_request_that_may_wait_for_a_crashed_ones_lock_is_not_blamed() {
        for hangs_at_the_same_tick in [false, true] {
            let watchdog = Watchdog::new(usize::MAX / 2);
            let [sound, bad] = [1, 2].map(|request| {
                let pulse = watchdog.watch(TICK);
                pulse.work_for(Seal(request).into());
                pulse
            });
            let tick = || watchdog.inspect(|_| None).inspect(|it| watchdog.name_culprit(*it));
            sound.during(|| {
                if hangs_at_the_same_tick {
                    assert_eq!(tick(), None);
                }
                bad.crashed.store(true, SeqCst);
                while !sound.is_hung() {
                    assert_eq!(tick(), Some(Alarm::Hung));
                }
            });
            assert_eq!(watchdog.culprit(), Some((Seal(2).into(), Harm::Crashed)));
        }
    }

    /// The request that is named when a closure of request 1 blocks, and then a handler of request 2.
    /// They go on once `held` is dropped.
    #[cfg(target_os = "linux")]
    fn named_for_a_hang<Guard>(held: Guard, [closure, handler]: [&(dyn Fn() + Sync); 2]) -> u64 {
        let watchdog = Watchdog::new(usize::MAX / 2);
        let alarm_within = |ticks| (0..ticks).find_map(|_| watchdog.inspect(|_| None));
        std::thread::scope(|scope| {
            let _held = held;
            for (request, code, patience, ticks, alarm) in
                [(1, closure, 600, 10, None), (2, handler, 50, 60, Some(Alarm::Hung))]
            {
                let pulse = watchdog.watch(patience * TICK);
                pulse.work_for(Seal(request).into());
                let waiter = pulse.clone();
                scope.spawn(move || waiter.during(code));
                while !pulse.is_running() || thread_time::awaited_lock(pulse.thread()).is_none() {
                    std::thread::yield_now();
                }
                assert_eq!(alarm_within(ticks), alarm);
            }
            watchdog.name_culprit(Alarm::Hung);
        });
        (1..=2).find(|it| watchdog.culprit() == Some((Seal(*it).into(), Harm::Hung))).unwrap()
    }

    /// Leaders withhold only what is named, so an unnamed closure would start again on each new process.
    #[cfg(target_os = "linux")]
    #[test]
    fn an_older_closure_is_named_for_a_hang_only_if_both_wait_for_one_lock() {
        for (handlers_lock, named) in [(0, 1), (1, 2)] {
            let locks = &[(); 2].map(std::sync::Mutex::new);
            let held = locks.each_ref().map(|lock| lock.lock());
            let [closure, handler] = [0, handlers_lock].map(|it| move || drop(locks[it].lock()));
            assert_eq!(named_for_a_hang(held, [&closure, &handler]), named);
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    #[should_panic(expected = "the sound handler is named")]
    fn known_issue_a_closure_that_hangs_while_it_holds_a_handlers_lock_is_named() {
        let [shared, other] = [(); 2].map(std::sync::Mutex::new);
        let closure = || drop([shared.lock(), other.lock()]);
        let named = named_for_a_hang(other.lock(), [&closure, &|| drop(shared.lock())]);
        assert_eq!(named, 1, "the sound handler is named");
    }

    #[cfg(target_os = "linux")]
    #[test]
    #[should_panic(expected = "the sound handler is named")]
    fn known_issue_an_older_closure_that_waits_for_the_same_lock_of_parking_lot_is_named() {
        let lock = Mutex::new(());
        let wait = || drop(lock.lock());
        assert_eq!(named_for_a_hang(lock.lock(), [&wait, &wait]), 1, "the sound handler is named");
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn sound_code_that_waits_for_a_core_is_not_hung() {
        use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
        use rustix::time::{ClockId, clock_gettime};

        let (watchdog, mut core) = (Watchdog::new(usize::MAX / 2), CpuSet::new());
        core.set(sched_getcpu());
        let share_the_core = (0..16).map(|_| {
            let pulse = watchdog.watch(6 * TICK);
            let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
            tokio::task::spawn_blocking(move || {
                sched_setaffinity(None, &core).unwrap();
                pulse.during(|| while used() < TICK {});
            })
        });
        tokio::select! {
            alarm = watchdog.alarm() => panic!("{alarm:?}"),
            _ = futures_util::future::try_join_all(share_the_core) => {}
        }
    }
}
