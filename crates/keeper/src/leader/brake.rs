//! Slows down sends that multiply.
//!
//! A handler that makes two sends for each that it gets would fill a shard's memory in a minute. It
//! cannot be told from a large batch by the size of its backlog, but only by what running it does. So
//! while the backlog is large and background sends make more sends than they end, ever fewer of them
//! run at a time. That leaves an operator hours to pause the handler, and a batch still drains at speed.
//!
//! One shard may pass on so many of those sends that its own backlog stays small. So a shard that is
//! flooded tells the shards that send to it, and they slow their sends too if those multiply.

use twinrun_proto::Moment;

use super::timing::BRAKE_WINDOW;

/// For how many windows a receiver's word holds. It repeats it in each.
const WARNING_WINDOWS: u32 = 4;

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
    made: usize,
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
            made: 0,
        }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn note_ended(&mut self) {
        self.ended += 1;
    }

    pub fn note_made(&mut self, sends: usize) {
        self.made += sends;
    }

    pub fn note_flooded_receiver(&mut self, now: Moment) {
        self.warned_until = now + BRAKE_WINDOW * WARNING_WINDOWS;
    }

    /// Returns whether the shards that send to this one are to be told that it is flooded.
    pub fn poll(&mut self, now: Moment, backlog: usize) -> bool {
        if now < self.window_ends {
            return false;
        }
        let (is_large, multiplies) = (backlog > self.threshold, self.made > self.ended);
        let is_wary = is_large || now < self.warned_until;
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
        (self.window_ends, self.ended, self.made) = (now + BRAKE_WINDOW, 0, 0);
        is_large && multiplies
    }
}

#[test]
fn only_a_large_backlog_that_grows_by_being_run_is_slowed() {
    for (backlog, made_by_each, limit) in [(999, 2, 64), (5000, 0, 64), (5000, 1, 64), (5000, 2, 1)]
    {
        let (mut brake, mut now) = (Brake::new(64, 1000), Moment::default());
        let mut run = |brake: &mut Brake, made_by_each| {
            for _ in 0..10 {
                brake.note_ended();
                brake.note_made(made_by_each);
                now = now + BRAKE_WINDOW;
                brake.poll(now, backlog);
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
        brake.note_ended();
        brake.note_made(made);
        assert_eq!((brake.poll(now, 0), brake.limit()), (false, limit));
    }
}
