//! Fires delayed sends when they are due by a time that two machines bear out.

use std::time::Duration;

use twinrun_proto::disk::Damaged;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::{Moment, Timestamp};
use twinrun_scheduler::Scheduler;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::{HorizonKey, Key, TimerKey};
use twinrun_shard::sends::{FiringOrder, NextTimers};

use super::loader::Loader;
use crate::env::Env;
use crate::leader::context::Context;

/// How many fire at a time, so that a backlog does not crowd out requests.
const BATCH: usize = 256;

pub struct Timers {
    /// No timer is due before this.
    earliest: Option<Timestamp>,
    /// Logged as fired and not yet proven. Until they are, the store still lists them.
    firing: usize,
    /// How far this keeper's time was ahead of the workers' when a timer was last due by it. A clock
    /// that was slow when it set a timer must not also be fast when it fires it.
    lead: Duration,
    order: FiringOrder,
    loader: Loader,
}

impl Timers {
    pub fn new() -> Self {
        let (earliest, order) = (Some(Timestamp::default()), FiringOrder::default());
        Self { earliest, firing: 0, lead: Duration::ZERO, order, loader: Loader::default() }
    }

    pub fn note_set(&mut self, due: Timestamp) {
        self.earliest = Some(self.earliest.map_or(due, |earliest| earliest.min(due)));
        self.order.note_set(due);
    }

    pub fn note_distant(&mut self, due: Timestamp) {
        self.loader.note_set(due);
        // The listing at that time gives the loader room, if it has none.
        self.earliest = Some(self.earliest.map_or(due, |earliest| earliest.min(due)));
    }

    pub fn note_fired(&mut self) {
        self.firing = self.firing.saturating_sub(1);
    }

    fn note_lead(&mut self, time: WitnessedTime, lead: impl FnOnce() -> Duration) {
        let is_due = self.earliest.is_some_and(|earliest| earliest <= time.at);
        self.lead = if is_due { lead() } else { Duration::ZERO };
    }

    pub fn poll(&mut self, cx: &mut Context, scheduler: &Scheduler) -> Result<(), Damaged> {
        self.loader.begin(cx)?;
        let Some(time) = cx.env.witnessed else { return Ok(()) };
        self.note_lead(time, || scheduler.lead_of(time.at, cx.env.now));
        self.loader.note_proofs(cx.proposal.proven());
        self.fire(cx, time)?;
        self.loader.poll(cx, time.at)
    }

    fn fire(&mut self, cx: &mut Context, time: WitnessedTime) -> Result<(), Damaged> {
        let Context { tables, proposal, .. } = cx;
        if self.wait(time) != Some(Duration::ZERO) {
            return Ok(());
        }
        let mut timers = match self.order.next(tables, time.at, BATCH)? {
            NextTimers::Listed(timers) => timers,
            NextTimers::NoneBefore(due) => {
                self.earliest = Some(due);
                self.loader.note_next(Some(&TimerKey { due: due.0, set: (0, 0) }.raw()));
                return Ok(());
            }
            NextTimers::Sorting => return Ok(()),
        };
        // A distant timer may come before the rest. The load that passes them sets `earliest` again.
        if let Some(horizon) = tables.get_agreed(&HorizonKey)? {
            timers.truncate(timers.iter().take_while(|timer| timer.raw()[..] < horizon).count());
        }
        self.loader.note_next(timers.first().map(Key::raw).as_deref());
        self.earliest = timers.first().map(|timer| Timestamp(timer.due));
        timers.retain(|timer| Timestamp(timer.due) + self.lead <= time.at);
        self.firing = timers.len();
        if !timers.is_empty() {
            proposal.push(Item::Fire { timers, time });
        }
        Ok(())
    }

    pub fn next_wake(&self, env: &Env) -> Moment {
        let Some(time) = env.witnessed else { return Moment::NEVER };
        let wait =
            self.wait(time).into_iter().chain(self.loader.wait(&env.config.tuning, time.at)).min();
        wait.map_or(Moment::NEVER, |wait| env.now.moment + wait)
    }

    /// How long from `time` until it should be polled, if it waits for nothing else.
    fn wait(&self, time: WitnessedTime) -> Option<Duration> {
        self.earliest.filter(|_| self.firing == 0).map(|earliest| earliest + self.lead - time.at)
    }
}

#[test]
fn a_timer_that_is_due_only_by_a_fast_clock_waits() {
    let (second, due) = (Duration::from_secs(1), Timestamp(1_000_000_000));
    let mut timers = Timers { earliest: Some(due), ..Timers::new() };
    let time = WitnessedTime::agreed(due + second);
    for (lead, wait) in [(4, 3), (0, 0)] {
        timers.note_lead(time, || lead * second);
        assert_eq!(timers.wait(time), Some(wait * second));
    }
}
