//! What a worker's threads share under one lock: the frontend, its links, and the pools.
//!
//! Nothing here makes a system call. Those that are needed come back as [`Calls`], for the thread to
//! make once it has let go of the lock.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::Thread;
use std::time::Duration;

use smallvec::SmallVec;
use twinrun_handler::engine::{Command, Executor, ExecutorId, Frontend, LinkId, Output};
use twinrun_net::{Batcher, Due, Sender};
use twinrun_proto::worker::{FromWorker, ToWorker};
use twinrun_proto::{Moment, Now};

use super::pool::{Held, Pool, Waking};

/// Runs that wait on a thread which another has held for this long may be handed back to their keepers.
pub const HELD: Duration = Duration::from_millis(100);
const TURNS: usize = 0;

pub struct Front {
    pub frontend: Frontend,
    /// For crews' runs, and for preludes while those are slow. A run that waits cannot leave its thread,
    /// and nearly every prelude waits, so preludes are kept off the threads that a slow turn may hold.
    pub pools: [Pool; 2],
    /// By connection.
    keepers: BTreeMap<u64, Keeper>,
    /// The sleeping thread that waits for the links, and not on a futex.
    listener: Option<ExecutorId>,
    /// When the links were last read.
    pub read_at: Moment,
    /// Lookups and work for threads, which only the main thread can start.
    pub tasks: Vec<Output>,
    /// Whether the main thread looks here at each tick.
    pub is_watched: bool,
    pub time_in_handlers: Duration,
}

/// Each channel of a keeper's connection is one of its threads, and a link of its own to the frontend.
struct Keeper {
    batcher: Batcher<FromWorker>,
    channels: BTreeSet<u16>,
}

/// The system calls that a change to the [`Front`] has led to.
#[derive(Default)]
#[must_use]
pub struct Calls {
    pub writes: SmallVec<[Due; 4]>,
    pub unparks: SmallVec<[Thread; 2]>,
    pub wakes_listener: bool,
    pub wakes_main: bool,
}

impl Front {
    pub fn new(frontend: Frontend, cores: u16, waking: Waking) -> Self {
        let pools = [0, Pool::SIZE].map(|first| Pool::new(first, cores, waking));
        let (keepers, listener, read_at, tasks, is_watched, time_in_handlers) = Default::default();
        Self { frontend, pools, keepers, listener, read_at, tasks, is_watched, time_in_handlers }
    }

    pub fn pool(&mut self, executor: ExecutorId) -> &mut Pool {
        &mut self.pools[usize::from(executor.0 / Pool::SIZE)]
    }

    pub fn add_keeper(&mut self, connection: u64, sender: &Sender<FromWorker>) {
        self.keepers.insert(connection, Keeper { batcher: sender.batcher(), channels: [].into() });
    }

    pub fn remove_keeper(&mut self, connection: u64) {
        let channels = self.keepers.remove(&connection).into_iter().flat_map(|it| it.channels);
        channels.for_each(|channel| self.frontend.link_closed(link(connection, channel)));
    }

    pub fn has_links(&self) -> bool {
        self.keepers.values().any(|keeper| !keeper.channels.is_empty())
    }

    pub fn handle(&mut self, now: Now, connection: u64, channel: u16, message: Option<ToWorker>) {
        self.keepers.entry(connection).and_modify(|keeper| _ = keeper.channels.insert(channel));
        if let Some(message) = message {
            self.frontend.handle(now, link(connection, channel), message);
            self.obey(now.moment);
        }
    }

    pub fn collect(&mut self, now: Moment, executor: &mut Executor, busy: Duration) {
        self.frontend.collect(executor, busy);
        self.obey(now);
    }

    /// Tells every thread of every keeper.
    pub fn announce(&mut self, message: &FromWorker) {
        for Keeper { batcher, channels } in self.keepers.values_mut() {
            channels.iter().for_each(|channel| batcher.push(*channel, message));
        }
    }

    pub fn give_up_on_held_threads(&mut self, now: Moment) {
        for held @ Held { executor, by, is_hung, .. } in
            self.pools.iter().flat_map(|it| it.held(now, HELD))
        {
            if let Some(since) = held.displaces_since(now) {
                self.frontend.give_up_on(executor, by, since);
            }
            if let Some(run) = by.filter(|_| is_hung) {
                self.frontend.drop_run(run);
            }
        }
    }

    /// Counts a thread as asleep, and says whether it is the one to wait for the links.
    pub fn note_asleep(&mut self, executor: ExecutorId) -> bool {
        self.pool(executor).note_asleep(executor);
        let listens = self.listener.is_none() && runs_turns(executor);
        self.listener = self.listener.or(listens.then_some(executor));
        listens
    }

    pub fn note_awake(&mut self, executor: ExecutorId) {
        self.pool(executor).note_awake(executor);
        self.listener.take_if(|listener| *listener == executor);
    }

    /// Whether the links have gone unread for this long.
    pub fn is_deaf(&self, now: Moment, span: Duration) -> bool {
        self.listener.is_none() && now - self.read_at >= span
    }

    /// Sends the reports that are ready, and [staffs](Self::staff) the pools.
    pub fn flush(&mut self, now: Moment) -> Calls {
        let backlog = self.pools.iter().map(|pool| pool.backlog(now)).max();
        self.frontend.flush(now, backlog.unwrap_or_default());
        self.obey(now);
        let writes = self.keepers.values_mut().filter_map(|keeper| keeper.batcher.finish());
        Calls { writes: writes.collect(), ..self.staff() }
    }

    /// Wakes the threads that have something to do.
    pub fn staff(&mut self) -> Calls {
        let mut calls = Calls::default();
        for pool in 0..self.pools.len() {
            while let Some(thread) = self.pools[pool].rouse() {
                self.wake(thread, &mut calls);
            }
        }
        // What arrives during a costly run should start at once, on another core.
        let turns = &mut self.pools[TURNS];
        if self.listener.is_none() && turns.is_costly() && !turns.is_at_rest() {
            turns.rouse_any().into_iter().for_each(|thread| self.wake(thread, &mut calls));
        }
        let needs_watching = !self.is_watched && !self.pools.iter().all(Pool::is_at_rest);
        self.is_watched |= needs_watching;
        calls.wakes_main = needs_watching
            || !self.tasks.is_empty()
            || self.pools.iter().any(|pool| pool.vacancy().is_some());
        calls
    }

    fn wake(&self, (executor, thread): (ExecutorId, Thread), calls: &mut Calls) {
        match self.listener == Some(executor) {
            true => calls.wakes_listener = true,
            false => calls.unparks.push(thread),
        }
    }

    /// Does what the frontend has asked for.
    fn obey(&mut self, now: Moment) {
        while let Some(output) = self.frontend.poll_output() {
            match output {
                Output::Send(LinkId(link), message) => {
                    if let Some(keeper) = self.keepers.get_mut(&(link >> u16::BITS)) {
                        keeper.batcher.push(link as u16, &message);
                    }
                }
                // With the lock held, so that every thread stands still.
                Output::Stall(ms) => std::thread::sleep(Duration::from_millis(ms)),
                task => self.tasks.push(task),
            }
        }
        while let Some(command) = self.frontend.poll_command() {
            match command {
                Command::Queue(batch) => {
                    let is_apart = batch.is_preludes() && self.pools[TURNS].expects_slow_runs(now);
                    self.pools[usize::from(is_apart)].queue(now, batch)
                }
                Command::Withdraw(link, attempt) => {
                    self.pools.iter_mut().for_each(|pool| pool.withdraw((link, attempt)));
                }
                Command::Notify(executor, notice) => self.pool(executor).notify(executor, notice),
            }
        }
    }
}

pub fn runs_turns(executor: ExecutorId) -> bool {
    usize::from(executor.0 / Pool::SIZE) == TURNS
}

fn link(connection: u64, channel: u16) -> LinkId {
    LinkId(connection << u16::BITS | u64::from(channel))
}
