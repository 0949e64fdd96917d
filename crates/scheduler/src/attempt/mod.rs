//! Work that has been sent to workers and has not ended.

mod compare;
mod conclude;
mod crew;
mod open_run;
mod prelude;
mod stall;

use std::time::Duration;

pub use conclude::Handover;
pub use crew::CrewAttempt;
pub use open_run::OpenRun;
pub use prelude::{PreludeAttempt, PreludeBatch};
use twinrun_proto::incident::Incident;
use twinrun_proto::limits::ATTEMPT_TIME;
use twinrun_proto::outcome::{AttemptId, Member};
use twinrun_proto::tape::Event;
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{Incarnation, Moment, NodeId};

use super::pool::{Cost, Pool};
use super::{PreludeEnd, Stop};
use crate::timing::{AVOID_DAMAGER, DOWN_AFTER, LONGEST_QUIET, OVERDUE_GRACE, ROLL_CALL};

/// Why work comes back with no result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Setback {
    Abandoned,
    Casualty,
    Fatal(Vec<Incident>),
    Withheld(&'static str),
}

/// One worker's part in an attempt.
#[derive(Clone, Copy)]
pub struct Assignment {
    pub member: Member,
    pub process: Incarnation,
    pub epoch: u32,
    since: Moment,
    /// The load that it adds to the worker.
    steps: usize,
    /// It is alive and will not do the work: its clock is off, or a message was lost.
    excused: bool,
    /// The work has survived a probe. Were it given up as soon as before, it could go round for ever.
    is_cleared: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Presence {
    Present,
    Excused,
    /// Its link or its process is gone, perhaps because of the work.
    Vanished,
}

/// An attempt's age, and the timers that follow from it.
struct Age {
    began: Moment,
    expected_by: Moment,
    began_monotonic: Moment,
    next_roll_call: Moment,
    /// Of the patience for crews.
    doublings: u32,
}

impl From<Setback> for Stop {
    fn from(setback: Setback) -> Self {
        match setback {
            Setback::Abandoned => Self::Abandoned,
            Setback::Casualty => Self::Casualty,
            Setback::Fatal(incidents) => Self::Fatal(incidents),
            Setback::Withheld(why) => Self::Withheld(why),
        }
    }
}

impl From<Setback> for PreludeEnd {
    fn from(setback: Setback) -> Self {
        match setback {
            Setback::Abandoned => Self::Abandoned,
            Setback::Casualty => Self::Casualty,
            Setback::Fatal(incidents) => Self::Fatal(incidents),
            Setback::Withheld(why) => Self::Withheld(why),
        }
    }
}

impl Assignment {
    fn new(pool: &mut Pool, member: Member, steps: usize, cost: Cost) -> Self {
        let now = pool.clock.monotonic();
        let (mut process, mut epoch) = (Incarnation(0), 0);
        pool.update(member.node, |worker| {
            worker.load += steps;
            cost.book(now, worker);
            (process, epoch) = (worker.process.unwrap_or(process), worker.epoch);
        });
        Self { member, process, epoch, since: pool.now(), steps, excused: false, is_cleared: false }
    }

    fn node(&self) -> NodeId {
        self.member.node
    }

    fn unload(&mut self, pool: &mut Pool, steps: usize) {
        let steps = steps.min(self.steps);
        self.steps -= steps;
        pool.update(self.node(), |worker| worker.load = worker.load.saturating_sub(steps));
    }

    /// `unfinished` says that the worker may still hold some of the work.
    fn dismiss(&mut self, pool: &mut Pool, attempt: AttemptId, unfinished: bool) {
        self.unload(pool, self.steps);
        if unfinished && self.presence(pool) != Presence::Vanished {
            pool.send(self.node(), ToWorker::Cancel(attempt));
        }
    }

    fn excuse(&mut self, pool: &mut Pool) {
        self.excused = true;
        pool.lapse(self.node(), pool.now());
        pool.clock.wake_now();
    }

    fn presence(&self, pool: &Pool) -> Presence {
        match pool.get(self.node()) {
            Some(worker) if worker.epoch == self.epoch && self.excused => Presence::Excused,
            Some(worker) if worker.epoch == self.epoch => Presence::Present,
            _ => Presence::Vanished,
        }
    }

    /// Whether it has ignored a ping for `limit`. Older work is asked after less often.
    fn is_silent(&self, pool: &mut Pool, limit: Duration) -> bool {
        let quiet =
            ((pool.now() - self.since) / 4).min(LONGEST_QUIET).max(pool.patience.for_answers());
        pool.is_silent(self.node(), quiet, limit)
    }

    fn has_stopped(&self, pool: &mut Pool) -> bool {
        self.is_given_up(pool, pool.patience.for_lookups())
    }

    /// Old work is waited for longer than `patience`. It meets so many pings that one of them is
    /// bound to be late, and it would start again each time.
    fn is_given_up(&self, pool: &mut Pool, patience: Duration) -> bool {
        let earned = match self.is_cleared {
            true => DOWN_AFTER,
            false => ((pool.now() - self.since) / 8).min(DOWN_AFTER),
        };
        self.is_silent(pool, patience.max(earned))
    }
}

impl Age {
    fn new(pool: &mut Pool, cost: Cost) -> Self {
        let began = pool.now();
        let expected_by = began + pool.patience.for_answers() + cost.computing.min(LONGEST_QUIET);
        pool.clock.wake_by(expected_by);
        Self {
            began,
            expected_by,
            began_monotonic: pool.clock.monotonic(),
            next_roll_call: began + ROLL_CALL.first,
            doublings: pool.patience.doublings(began),
        }
    }

    /// Nearly every attempt ends while it is this young, and costs its review nothing.
    fn is_young(&self, pool: &mut Pool) -> bool {
        !pool.clock.reached(self.expected_by)
    }

    /// The step in hand may have begun as late as `last_start` into the attempt.
    fn is_overdue(&self, pool: &mut Pool, last_start: Duration) -> bool {
        pool.clock.reached(self.began + last_start + ATTEMPT_TIME + OVERDUE_GRACE)
    }

    fn is_roll_call_due(&mut self, pool: &mut Pool) -> bool {
        let due = pool.clock.reached(self.next_roll_call);
        if due {
            let pause = (pool.now() - self.began).clamp(ROLL_CALL.first, ROLL_CALL.longest);
            self.next_roll_call = pool.now() + pause;
            pool.clock.wake_by(self.next_roll_call);
        }
        due
    }

    /// Whether events are intact and were recorded at a believable time. If not, their recorder is
    /// set aside.
    fn accepts(&self, pool: &mut Pool, recorder: NodeId, events: &[Event]) -> bool {
        let age = pool.clock.monotonic() - self.began_monotonic;
        if !events.iter().all(Event::is_intact) {
            pool.suspect(recorder, AVOID_DAMAGER);
        } else if events.iter().all(|event| pool.clock.believes(event.at, age)) {
            return true;
        }
        pool.lapse(recorder, self.began);
        false
    }
}
