//! The order in which equally healthy workers are chosen.
//!
//! Between machines a packet costs far more than a cheap handler does. So a busy keeper *packs* cheap
//! work onto as few workers as can carry it, where all its threads' dispatches share each packet.
//! Costly work is *spread*, as a batch that waits behind another loses more than a packet saves. A
//! quiet keeper *scatters* its work, so that every worker is exercised and a faulty one shows.

use std::time::Duration;

use smallvec::SmallVec;
use twinrun_proto::outcome::Member;
use twinrun_proto::{Moment, Timestamp};

use super::{Demand, LEAST_REACH, Pool, Worker};
use crate::timing::{PACKED_UP_TO, PER_BATCH, SHIFT_EVERY, SPILL_AFTER};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// This thread's last crew while that has room, and then from the start of the shift.
    Packed,
    /// Packed too, but beginning behind the shift's first crew.
    Lookups,
    /// In turn among the first that work is packed on, whose links carry packets anyway.
    BesidePacked,
    Spread,
    Scattered,
}

impl Order {
    /// A worker that is booked further ahead is chosen only if none in reach has more room.
    pub fn booking_limit(self) -> Duration {
        if matches!(self, Self::Packed | Self::Lookups) { PACKED_UP_TO } else { SPILL_AFTER }
    }

    pub fn booked_until(self, Worker { booked, .. }: &Worker) -> Moment {
        let lookups =
            if self == Self::Lookups { booked.lookups.until() } else { Moment::default() };
        booked.handlers.until().max(lookups)
    }
}

/// The crew that a thread last packed work on. If it went back to the shift's first crew whenever that
/// had room, two busy threads would both keep changing crews. Each change leaves hot entities behind, and
/// so costs every pass another dispatch and as many more writes as a crew has members.
#[derive(Default)]
pub struct PackedCrew {
    /// Counted from the start of the shift, so that the crew moves on with it.
    ranks: SmallVec<[u64; 3]>,
    /// They are forgotten once the shifts have gone round, in case the load has fallen.
    round: u64,
}

/// What a batch is expected to cost each of its workers.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    /// To read, run and answer, which one thread does.
    pub carrying: Duration,
    /// In costly handlers, which share all the cores.
    pub computing: Duration,
    pub looking_up: Duration,
}

/// Where the present shift stands.
#[derive(Clone, Copy)]
struct Shift {
    /// How many workers it moves among.
    circle: u64,
    start: u64,
    round: u64,
}

impl Shift {
    fn rank_of(self, worker: &Worker) -> u64 {
        let place = worker.place as u64;
        if place < self.circle { (place + self.circle - self.start) % self.circle } else { place }
    }
}

impl Pool {
    pub(super) fn order_for(&self, demand: &Demand) -> Order {
        match self.is_busy() {
            _ if demand.is_costly => Order::Spread,
            true if demand.away_from_keeper => Order::Lookups,
            true => Order::Packed,
            false => Order::Scattered,
        }
    }

    pub(super) fn order_for_senders(&self) -> Order {
        if self.is_busy() { Order::BesidePacked } else { Order::Scattered }
    }

    pub(super) fn is_busy(&self) -> bool {
        self.bookings.is_busy(self.clock.monotonic())
    }

    /// Gives each worker a key, by which the least is chosen first.
    pub(super) fn ranking(&self, order: Order) -> impl Fn(&Worker) -> (u64, u64) {
        let now = self.clock.monotonic();
        let (shift, crew) = (self.shift(), self.copies() as u64);
        let size = self.ring.listed.len().max(1) as u64;
        let kept = if self.packed.round == shift.round { &self.packed.ranks[..] } else { &[] };
        move |worker| {
            let (place, booked) = (worker.place as u64, order.booked_until(worker));
            let (rank, circle) = (shift.rank_of(worker), shift.circle);
            match order {
                Order::Packed | Order::Lookups if booked - now > PACKED_UP_TO => (booked.0, 0),
                Order::Packed if kept.contains(&rank) => (0, rank),
                Order::Packed => (1, rank),
                Order::Lookups if place < circle => (0, (rank + circle - crew % circle) % circle),
                Order::Lookups => (0, place),
                Order::BesidePacked if kept.contains(&rank) => (0, (rank + self.turn) % crew),
                Order::BesidePacked if place < circle => {
                    (1 + rank / crew, (rank + self.turn) % crew)
                }
                Order::BesidePacked => (1 + place, 0),
                Order::Spread if worker.place < self.ring.share => (booked.0, 0),
                Order::Spread => (booked.max(now + SPILL_AFTER).0, booked.0),
                Order::Scattered => {
                    let spoke = self.turn % self.ring.reach.min(size as usize) as u64;
                    (worker.load as u64, (place % size + size - spoke) % size)
                }
            }
        }
    }

    pub(super) fn keep_packing_on(&mut self, crew: &[Member]) {
        let shift = self.shift();
        let ranks = crew.iter().filter_map(|it| self.get(it.node)).map(|it| shift.rank_of(it));
        self.packed = PackedCrew { ranks: ranks.collect(), round: shift.round };
    }

    fn shift(&self) -> Shift {
        let circle = self.ring.listed.len().clamp(1, LEAST_REACH) as u64;
        let number = shift_at(self.clock.wall());
        Shift { circle, start: number % circle, round: number / circle }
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
    pub fn book(self, now: Moment, Worker { booked, cores, .. }: &Worker) {
        let computing = self.computing / u32::from((*cores).max(1));
        booked.handlers.add(now, PER_BATCH + self.carrying + computing);
        if !self.looking_up.is_zero() {
            booked.lookups.add(now, self.looking_up);
        }
    }
}

impl std::ops::AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        self.carrying += other.carrying;
        self.computing += other.computing;
        self.looking_up += other.looking_up;
    }
}
