//! Fires delayed sends when they are due by a time that two machines bear out.

use std::time::Duration;

use twinrun_proto::Timestamp;
use twinrun_proto::disk::Damaged;
use twinrun_proto::time::WitnessedTime;

use super::proposal::Proposal;
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::sends::{FiringOrder, NextTimers};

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
}

impl Timers {
    pub fn new() -> Self {
        let (earliest, order) = (Some(Timestamp::default()), FiringOrder::default());
        Self { earliest, firing: 0, lead: Duration::ZERO, order }
    }

    pub fn note_set(&mut self, due: Timestamp) {
        self.earliest = Some(self.earliest.map_or(due, |earliest| earliest.min(due)));
    }

    pub fn note_fired(&mut self) {
        self.firing = self.firing.saturating_sub(1);
    }

    /// Call this before [`Self::poll`].
    pub fn note_lead(&mut self, time: WitnessedTime, lead: impl FnOnce() -> Duration) {
        let is_due = self.earliest.is_some_and(|earliest| earliest <= time.at);
        self.lead = if is_due { lead() } else { Duration::ZERO };
    }

    pub fn poll(
        &mut self,
        time: WitnessedTime,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        if self.wait(time) != Some(Duration::ZERO) {
            return Ok(());
        }
        let NextTimers::Listed(mut timers) = self.order.next(tables, time.at, BATCH)? else {
            return Ok(());
        };
        self.earliest = timers.first().map(|timer| Timestamp(timer.due));
        timers.retain(|timer| Timestamp(timer.due) + self.lead <= time.at);
        self.firing = timers.len();
        if !timers.is_empty() {
            proposal.push(Item::Fire { timers, time });
        }
        Ok(())
    }

    /// How long from `time` until it should be polled, if it waits for nothing else.
    pub fn wait(&self, time: WitnessedTime) -> Option<Duration> {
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
