//! Slows down sends that multiply.
//!
//! A handler that makes two sends for each that it gets would fill a shard's memory in a minute. It
//! cannot be told from a large batch by the size of its backlog, but only by what running it does. So
//! while the backlog is large and background sends make more sends than they end, ever fewer of them
//! run at a time. That leaves an operator time to pause the handler, and a batch still drains at speed.
//! If nobody does, [`Multipliers`] stops that handler.
//!
//! Timers are sends too. But a periodic timer that sets itself again and also makes a send does not
//! multiply, so the sends that are due soon and those that are due later are judged apart. Those
//! that a handler makes for itself are also added up, whenever they are due.
//!
//! Sends to other handlers most often end there, as a billing run's payments do. They may also come
//! back round, so they count too, but only once the backlog is several times as large.
//!
//! One shard may pass on so many of those sends that its own backlog stays small. So a shard that is
//! flooded tells the shards that send to it, and they slow their sends too if those multiply.

use twinrun_proto::{Moment, Name, Seal};
use twinrun_shard::sends::Offspring;

use super::backlog::{BYTES_PER_SEND, SendBacklog};
use super::multipliers::{Multipliers, Pressure};
use crate::leader::timing::BRAKE_WINDOW;

/// For how many windows a receiver's word holds. It repeats it in each.
const WARNING_WINDOWS: u32 = 4;

/// How many times the threshold a backlog must be for sends to other handlers to count, and for a
/// handler to be stopped.
const BENEFIT_OF_DOUBT: usize = 8;

pub struct Brake {
    /// How many background sends may be at the workers: at most, and now.
    ceiling: usize,
    limit: usize,
    /// The backlog beyond which it acts.
    threshold: usize,
    window_ends: Moment,
    /// A shard that this one sends to has a large backlog that multiplies.
    warned_until: Moment,
    ended: usize,
    made: Offspring,
    /// How many sends handlers have made for themselves, less the timers that they have cancelled.
    repeated: isize,
    pub multipliers: Multipliers,
}

impl Brake {
    pub fn new(ceiling: usize, threshold: usize) -> Self {
        Self {
            ceiling,
            limit: ceiling,
            threshold,
            window_ends: Moment::default(),
            warned_until: Moment::default(),
            ended: 0,
            made: Offspring::default(),
            repeated: 0,
            multipliers: Multipliers::new(threshold, BENEFIT_OF_DOUBT * threshold),
        }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn next_wake(&self) -> Moment {
        if self.multipliers.has_restrained() { self.window_ends } else { Moment::NEVER }
    }

    pub fn note_ended(&mut self, kind: Seal, name: impl FnOnce() -> Name) {
        self.ended += 1;
        self.multipliers.note_ended(kind, name);
    }

    pub fn note_sent(&mut self, by: Seal, to: Seal, bytes: usize) {
        self.repeated += isize::from(by == to);
        self.multipliers.note_made(by, to, bytes);
    }

    pub fn note_cancelled(&mut self, by: Seal) {
        self.repeated -= 1;
        self.multipliers.note_cancelled(by);
    }

    pub fn note_made(&mut self, Offspring { soon, later, passed_on, bytes }: Offspring) {
        self.made.soon += soon;
        self.made.later += later;
        self.made.passed_on += passed_on;
        self.made.bytes += bytes;
    }

    pub fn note_flooded_receiver(&mut self, now: Moment) {
        self.warned_until = now + BRAKE_WINDOW * WARNING_WINDOWS;
    }

    /// Returns whether the shards that send to this one are to be told that it is flooded.
    pub fn poll(&mut self, now: Moment, backlog: impl FnOnce() -> SendBacklog) -> bool {
        if now < self.window_ends {
            return false;
        }
        let (Offspring { soon, later, passed_on, bytes }, waiting) =
            (std::mem::take(&mut self.made), backlog());
        let backlog = waiting.sends;
        // A backlog of large sends fills the memory sooner.
        let weighted =
            backlog * (bytes / (soon + later).max(1)).max(BYTES_PER_SEND) / BYTES_PER_SEND;
        let (is_large, is_warned) = (weighted > self.threshold, now < self.warned_until);
        let excused = if weighted > BENEFIT_OF_DOUBT * self.threshold { 0 } else { passed_on };
        let repeated = std::mem::take(&mut self.repeated).max(0) as usize;
        let multiplies_unwarned = later.max(soon - excused).max(repeated) > self.ended;
        let multiplies = multiplies_unwarned || (is_warned && soon > self.ended);
        let is_wary = is_large || is_warned;
        if is_wary && multiplies {
            if self.limit == self.ceiling {
                tracing::warn!(
                    backlog,
                    "sends multiply, and are slowed down (see `twinrun handler pause`)"
                );
            }
            self.limit = self.limit.div_ceil(4);
        } else if self.ended > 0 || !is_wary {
            self.limit = self.ceiling.min(2 * self.limit);
        }
        (self.window_ends, self.ended) = (now + BRAKE_WINDOW, 0);
        let is_fully_braked = self.limit == 1;
        self.multipliers.end_window(Pressure {
            backlog: waiting,
            is_wary,
            is_warned,
            is_fully_braked,
        });
        // Shards that warn each other must not keep that up with nothing but each other's word.
        is_large && multiplies_unwarned || self.multipliers.is_stopped_by_own(backlog)
    }
}

#[test]
fn only_a_large_backlog_that_grows_by_being_run_is_slowed() {
    for (backlog, made_by_each, limit) in [(999, 2, 64), (5000, 0, 64), (5000, 1, 64), (5000, 2, 1)]
    {
        let (mut brake, mut now) = (Brake::new(64, 1000), Moment::default());
        let mut run = |brake: &mut Brake, made_by_each| {
            for _ in 0..10 {
                brake.note_ended(Seal(1), Name::default);
                brake.note_made(Offspring { soon: made_by_each, ..Offspring::default() });
                now = now + BRAKE_WINDOW;
                brake.poll(now, || SendBacklog::of(backlog, 0));
            }
            brake.limit()
        };
        assert_eq!(
            run(&mut brake, made_by_each),
            limit,
            "{backlog} waiting, {made_by_each} made by each"
        );
        assert_eq!(run(&mut brake, 0), 64, "it lets go");
    }
}

#[test]
fn a_flooded_receiver_slows_only_sends_that_multiply_and_its_word_is_not_passed_on() {
    for (made, limit) in [(1, 64), (2, 16)] {
        let (mut brake, now) = (Brake::new(64, 1000), Moment::default());
        brake.note_flooded_receiver(now);
        brake.note_ended(Seal(1), Name::default);
        brake.note_made(Offspring { soon: made, ..Offspring::default() });
        assert_eq!((brake.poll(now, SendBacklog::default), brake.limit()), (false, limit));
    }
}

#[test]
fn timers_count_as_sends_and_large_sends_count_for_more() {
    for (backlog, soon, later, bytes, limit) in [
        (5000, 0, 2, 100, 16),
        (5000, 1, 1, 100, 64),
        (500, 2, 0, 100, 64),
        (999, 2, 0, 1000, 64),
        (500, 2, 0, 4000, 16),
        (500, 2, 0, 20_000, 16),
    ] {
        let mut brake = Brake::new(64, 1000);
        brake.note_ended(Seal(1), Name::default);
        brake.note_made(Offspring { soon, later, bytes, passed_on: 0 });
        brake.poll(Moment::default(), || SendBacklog::of(backlog, 0));
        assert_eq!(brake.limit(), limit, "{backlog} waiting, {soon} and {later} made");
    }
}

#[test]
fn sends_to_other_handlers_count_only_in_a_far_larger_backlog() {
    for (backlog, limit) in [(5000, 64), (9000, 16)] {
        let mut brake = Brake::new(64, 1000);
        brake.note_ended(Seal(1), Name::default);
        brake.note_made(Offspring { soon: 2, later: 1, passed_on: 2, bytes: 100 });
        let warns = brake.poll(Moment::default(), || SendBacklog::of(backlog, 0));
        assert_eq!((brake.limit(), warns), (limit, limit < 64), "{backlog} waiting");
    }
}
