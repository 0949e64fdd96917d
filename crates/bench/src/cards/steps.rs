//! When each authorization, capture and refund is due. All of it follows from the seed.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter::Peekable;
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::{CAPTURED_SHARE, REFUNDED_SHARE};
use crate::workload::{Arrivals, Operation};

pub(super) enum Step {
    /// Of the next payment.
    Authorize(Operation),
    FollowUp(FollowUp),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FollowUp {
    /// Of the payment with this number.
    Capture(u32),
    /// Of any earlier payment.
    Refund,
}

pub(super) struct Steps {
    pub authorizations: Peekable<Arrivals>,
    pub next_payment: u32,
    pub capture_within: u32,
    /// What is due after this is never sent.
    pub end: Duration,
    pub rng: ChaCha8Rng,
    pub follow_ups: BinaryHeap<Reverse<(Duration, FollowUp)>>,
}

impl Steps {
    fn plan(&mut self, authorized: Duration, share: f64, follow_up: FollowUp) {
        let delay = self.rng.random_range(1.0..=f64::from(self.capture_within));
        let due = authorized + Duration::from_secs_f64(delay);
        if self.rng.random_bool(share) && due < self.end {
            self.follow_ups.push(Reverse((due, follow_up)));
        }
    }
}

impl Iterator for Steps {
    type Item = (Duration, Step);

    fn next(&mut self) -> Option<Self::Item> {
        let follow_up_due = self.follow_ups.peek().map_or(Duration::MAX, |Reverse((due, _))| *due);
        let Some((due, payment)) = self.authorizations.next_if(|(due, _)| *due < follow_up_due)
        else {
            return self.follow_ups.pop().map(|Reverse((due, it))| (due, Step::FollowUp(it)));
        };
        self.plan(due, CAPTURED_SHARE, FollowUp::Capture(self.next_payment));
        self.plan(due, REFUNDED_SHARE, FollowUp::Refund);
        self.next_payment += 1;
        Some((due, Step::Authorize(payment)))
    }
}

#[test]
fn after_the_warm_up_the_steps_come_at_the_rate_and_in_the_stated_shares() {
    use rand::SeedableRng;

    use crate::workload::{Accounts, Mix, Schedule, Workload};

    let workload = Workload::new(Mix::Cards, Accounts::new("a", 100).unwrap(), 5);
    let schedule = Schedule { warmup: super::CAPTURE_WITHIN, rates: vec![19_100; 10] };
    let steps = Steps {
        authorizations: Arrivals::new(&workload, &schedule, 0, 1.0).peekable(),
        next_payment: 0,
        capture_within: super::CAPTURE_WITHIN,
        end: schedule.length(),
        rng: ChaCha8Rng::seed_from_u64(1),
        follow_ups: BinaryHeap::new(),
    };
    let (mut authorized, mut counts) = (Vec::new(), [0_u32; 3]);
    for (due, step) in steps {
        let kind = match step {
            Step::Authorize(_) => {
                authorized.push(due);
                0
            }
            Step::FollowUp(FollowUp::Capture(number)) => {
                let delay = due - authorized[number as usize];
                assert!((1.0..=30.0).contains(&delay.as_secs_f64()));
                1
            }
            Step::FollowUp(FollowUp::Refund) => 2,
        };
        counts[kind] += u32::from(due >= schedule.warmup());
    }
    for (found, stated) in counts.into_iter().zip([100_000, 90_000, 1000]) {
        assert!(found.abs_diff(stated) < 100 + stated / 100, "{counts:?}");
    }
}
