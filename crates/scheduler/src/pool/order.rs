//! The order in which equally healthy workers are chosen.
//!
//! Between machines a packet costs far more than a cheap handler does. So a busy keeper *packs* cheap
//! work onto as few workers as can carry it, where all its threads' dispatches share each packet.
//! Costly work is *spread*, as a batch that waits behind another loses more than a packet saves. A
//! quiet keeper *scatters* its work, so that every worker is exercised and a faulty one shows.

use std::time::Duration;

use twinrun_proto::Timestamp;

use super::{Demand, LEAST_REACH, Pool, Worker};
use crate::timing::{PACKED_UP_TO, PER_BATCH, SHIFT_EVERY, SPILL_AFTER};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// From this many places after the start of the shift.
    Packed {
        skipping: u64,
    },
    /// In turn among the first that work is packed on, whose links carry packets anyway.
    BesidePacked,
    Spread,
    Scattered,
}

impl Order {
    /// A worker that is booked further ahead is chosen only if none in reach has more room.
    pub fn booking_limit(self) -> Duration {
        if matches!(self, Self::Packed { .. }) { PACKED_UP_TO } else { SPILL_AFTER }
    }
}

/// What a batch is expected to cost each of its workers.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    /// To read, answer and perform lookups for, which one thread does.
    pub carrying: Duration,
    /// In costly handlers, which share all the cores.
    pub computing: Duration,
}

impl Pool {
    pub(super) fn order_for(&self, demand: &Demand) -> Order {
        // Preludes are kept off the packed crew. They would fill one member after another, and each
        // change of crew is one more dispatch in every pass, for the hot entities that stay behind.
        let skipping = if demand.away_from_keeper { self.copies() as u64 } else { 0 };
        match self.is_busy() {
            _ if demand.is_costly => Order::Spread,
            true => Order::Packed { skipping },
            false => Order::Scattered,
        }
    }

    pub(super) fn order_for_senders(&self) -> Order {
        if self.is_busy() { Order::BesidePacked } else { Order::Scattered }
    }

    fn is_busy(&self) -> bool {
        self.bookings.is_busy(self.clock.monotonic())
    }

    /// Gives each worker a key, by which the least is chosen first.
    pub(super) fn ranking(&self, order: Order) -> impl Fn(&Worker) -> (u64, u64) {
        let now = self.clock.monotonic();
        let circle = self.ring.listed.len().clamp(1, LEAST_REACH) as u64;
        let shift = shift_at(self.clock.wall()) % circle;
        let size = self.ring.listed.len().max(1) as u64;
        move |worker| {
            let (place, booked) = (worker.place as u64, worker.booked.until());
            match order {
                Order::Packed { .. } if booked - now > PACKED_UP_TO => (booked.0, 0),
                Order::Packed { skipping } if place < circle => {
                    (0, (place + 2 * circle - shift - skipping % circle) % circle)
                }
                Order::Packed { .. } => (0, place),
                Order::BesidePacked if place < circle => {
                    let (rank, crew) = ((place + circle - shift) % circle, self.copies() as u64);
                    (rank / crew, (rank + self.turn) % crew)
                }
                Order::BesidePacked => (place, 0),
                Order::Spread if worker.place < self.ring.share => (booked.0, 0),
                Order::Spread => (booked.max(now + SPILL_AFTER).0, booked.0),
                Order::Scattered => {
                    let spoke = self.turn % self.ring.reach.min(size as usize) as u64;
                    (worker.load as u64, (place % size + size - spoke) % size)
                }
            }
        }
    }

    /// A hot entity stays with its crew only within one shift, or each would in time have a crew of
    /// its own. Moving costs it one wait for the run in flight.
    pub fn is_same_shift(&self, then: Timestamp) -> bool {
        shift_at(then) == shift_at(self.clock.wall())
    }

    pub fn count_steps(&self, steps: usize) {
        self.bookings.count_steps(self.clock.monotonic(), steps);
    }
}

fn shift_at(wall: Timestamp) -> u64 {
    wall.0 / SHIFT_EVERY.as_micros() as u64
}

impl Cost {
    pub fn on(self, worker: &Worker) -> Duration {
        PER_BATCH + self.carrying + self.computing / u32::from(worker.cores.max(1))
    }
}

impl std::ops::AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        self.carrying += other.carrying;
        self.computing += other.computing;
    }
}
