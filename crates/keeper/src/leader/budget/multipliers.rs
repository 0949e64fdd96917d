//! Finds the handlers whose sends multiply, and holds those back before they fill the memory.
//!
//! A handler multiplies if its sends come back to it, at once or by way of other handlers, in greater
//! numbers than it has run. That excess is its *surplus*. A batch has none however large it is, as its
//! payments end elsewhere. Nor has a periodic timer, which comes back once. So neither is ever stopped.
//!
//! A tree of sends that does end cannot be told from one that does not. Only an operator knows, and
//! says so by resuming the handler.

use twinrun_proto::view::View;
use twinrun_proto::{Name, Seal};

use super::backlog::{BYTES_PER_SEND, SendBacklog};
use crate::Map;

/// How many sends of a multiplying handler may end in one window, once the brake is fully on. One at
/// a time is no crawl where a round trip is short.
const CRAWL: usize = 32;

/// Through how many other handlers the way back is followed.
const LONGEST_DETOUR: usize = 8;

pub struct Multipliers {
    /// The surplus beyond which a handler is to blame for a backlog.
    threshold: usize,
    /// The backlog beyond which such a handler is stopped.
    cap: usize,
    /// By their kinds.
    handlers: Map<Seal, Handler>,
    has_restrained: bool,
}

#[derive(Default)]
struct Handler {
    name: Name,
    /// Since the shard was last at ease, and in this window.
    total: Tally,
    window: Tally,
    surplus: f64,
    /// How many sends wait by the last count, in which large ones count for more.
    waiting: f64,
    /// The cap that an operator has given it.
    raised_cap: f64,
    pace: Pace,
}

#[derive(Default)]
struct Tally {
    ended: usize,
    /// By the handler that they are for.
    made: Map<Seal, usize>,
    bytes: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Pace {
    #[default]
    Free,
    Crawling,
    Stopped,
}

/// What the brake knows of the shard at the end of a window.
#[derive(Clone, Copy)]
pub struct Pressure {
    pub backlog: SendBacklog,
    /// The backlog is large, here or at a receiver.
    pub is_wary: bool,
    /// It is large at a receiver.
    pub is_warned: bool,
    pub is_fully_braked: bool,
}

impl Multipliers {
    pub fn new(threshold: usize, cap: usize) -> Self {
        Self { threshold, cap, handlers: Map::default(), has_restrained: false }
    }

    pub fn note_ended(&mut self, kind: Seal, name: impl FnOnce() -> Name) {
        let handler = self.handlers.entry(kind).or_default();
        if handler.name.is_empty() {
            handler.name = name();
        }
        handler.window.ended += 1;
    }

    /// A timer that a handler cancels is as good as one of its own sends that has ended.
    pub fn note_cancelled(&mut self, by: Seal) {
        self.handlers.entry(by).or_default().window.ended += 1;
    }

    pub fn note_made(&mut self, by: Seal, to: Seal, bytes: usize) {
        let window = &mut self.handlers.entry(by).or_default().window;
        *window.made.entry(to).or_default() += 1;
        window.bytes += bytes;
    }

    /// Whether no background send of this handler may start.
    #[inline]
    pub fn holds_back(&self, kind: Seal) -> bool {
        self.has_restrained
            && self.handlers.get(&kind).is_some_and(|it| match it.pace {
                Pace::Free => false,
                Pace::Crawling => it.window.ended >= CRAWL,
                Pace::Stopped => true,
            })
    }

    /// Whether the end of the window may let a send start.
    pub fn has_restrained(&self) -> bool {
        self.has_restrained
    }

    pub fn stopped(&self) -> impl Iterator<Item = &Name> {
        self.handlers.values().filter(|it| it.pace == Pace::Stopped).map(|it| &it.name)
    }

    /// Whether a handler is stopped for this shard's own backlog, and not only for a receiver's.
    pub fn is_stopped_by_own(&self, backlog: usize) -> bool {
        let is_large = |it: &Handler| backlog as f64 * it.total.weight() > self.threshold as f64;
        self.handlers.values().any(|it| it.pace == Pace::Stopped && is_large(it))
    }

    /// A stopped handler that an operator resumes may double the backlog.
    pub fn follow_pauses(&mut self, before: &View, after: &View) {
        for name in before.paused_handlers.difference(&after.paused_handlers) {
            let is_it = |it: &&mut Handler| it.pace == Pace::Stopped && it.name == *name;
            self.handlers.values_mut().filter(is_it).for_each(|it| it.raised_cap = 2. * it.waiting);
        }
    }

    pub fn end_window(&mut self, pressure: Pressure) {
        self.handlers.values_mut().for_each(|it| it.total.add(&it.window));
        let growths = Vec::from_iter(self.handlers.keys().map(|it| (*it, self.growth_of(*it))));
        for (kind, growth) in growths {
            let handler = self.handlers.get_mut(&kind).expect("it was just listed");
            handler.judge(growth, pressure, (self.threshold as f64, self.cap as f64));
        }
        self.has_restrained = self.handlers.values().any(|it| it.pace != Pace::Free);
        if !pressure.is_wary && self.handlers.values().all(|it| it.surplus < 1.) {
            self.handlers.clear();
        }
    }

    /// What this window adds to a handler's surplus.
    fn growth_of(&self, kind: Seal) -> f64 {
        let window = &self.handlers[&kind].window;
        // What share of each handler's sends leads back to this one.
        let mut shares = Map::from_iter([(kind, 1.)]);
        for _ in 0..if window.made.is_empty() { 0 } else { LONGEST_DETOUR } {
            for (other, Handler { total, .. }) in self.handlers.iter().filter(|it| *it.0 != kind) {
                let share = total.returning(&shares) / total.ended.max(1) as f64;
                shares.insert(*other, share.min(1.));
            }
        }
        window.returning(&shares) - window.ended as f64
    }
}

impl Handler {
    fn judge(&mut self, growth: f64, pressure: Pressure, (threshold, cap): (f64, f64)) {
        let Pressure { backlog, is_warned, is_fully_braked, .. } = pressure;
        self.surplus = (self.surplus + growth).max(0.);
        // What neither waits here nor floods a receiver has ended in other shards.
        if !is_warned {
            self.surplus = self.surplus.min(backlog.sends as f64);
        }
        let weight = self.total.weight();
        // The surplus may wait in other shards, and the backlog may be from before this leader.
        self.waiting = (self.surplus * weight).max(backlog.weight() as f64);
        let is_over = self.surplus * weight > threshold && self.waiting > cap.max(self.raised_cap);
        if is_over && self.pace != Pace::Stopped {
            let handler = self.name.as_str();
            tracing::error!(
                handler,
                backlog = backlog.sends,
                "sends multiply, and are stopped (see `twinrun status`)"
            );
        }
        self.pace = match is_over {
            true => Pace::Stopped,
            false if is_fully_braked && growth > 0. => Pace::Crawling,
            false => Pace::Free,
        };
        self.window = Tally::default();
    }
}

impl Tally {
    fn add(&mut self, more: &Self) {
        self.ended += more.ended;
        self.bytes += more.bytes;
        more.made.iter().for_each(|(to, count)| *self.made.entry(*to).or_default() += count);
    }

    /// For how many sends each of these counts.
    fn weight(&self) -> f64 {
        let made: usize = self.made.values().sum();
        (self.bytes as f64 / (made.max(1) * BYTES_PER_SEND) as f64).max(1.)
    }

    fn returning(&self, shares: &Map<Seal, f64>) -> f64 {
        self.made.iter().map(|(to, count)| *count as f64 * shares.get(to).unwrap_or(&0.)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HUGE: Pressure = Pressure {
        backlog: SendBacklog { sends: 9000, excess_bytes: 0 },
        is_wary: true,
        is_warned: false,
        is_fully_braked: false,
    };

    fn kind(name: char) -> Seal {
        Seal::of(&name)
    }

    /// In `100a>bb`, 100 sends of `a` end, and each makes two for `b`. A `-` cancels a timer.
    fn run(it: &mut Multipliers, script: &str, bytes: usize) {
        for word in script.split(' ') {
            let (runs, made) = word.split_once('>').unwrap();
            let (count, by) = runs.split_at(runs.len() - 1);
            let by = by.chars().next().unwrap();
            for _ in 0..count.parse().unwrap() {
                it.note_ended(kind(by), || by.to_string().into());
                for to in made.chars() {
                    match to {
                        '-' => it.note_cancelled(kind(by)),
                        _ => it.note_made(kind(by), kind(to), bytes),
                    }
                }
            }
        }
    }

    fn stopped_after(script: &str, bytes: usize, pressure: Pressure) -> String {
        let mut it = Multipliers::new(1000, 8000);
        for _ in 0..100 {
            run(&mut it, script, bytes);
            it.end_window(pressure);
        }
        assert!(it.stopped().all(|name| it.holds_back(kind(name.chars().next().unwrap()))));
        it.stopped().map(Name::as_str).collect()
    }

    #[test]
    fn only_a_handler_whose_sends_come_back_in_greater_numbers_is_stopped() {
        for (script, stopped, what) in [
            ("100a>aa 100b>", "a", "it doubles"),
            ("100a>bb 100b>c 100c>a", "a", "it doubles by way of two others"),
            ("100a>bb", "", "a batch"),
            ("100a>abb 1b>", "", "periodic timers that pay"),
            ("100a>ab 999b> 1b>a", "", "a payment seldom sets its timer again"),
            ("100a>aa-", "", "each step replaces its timeout"),
            ("1a>bbbbbbbbbb 100b>a", "", "the answers go to other shards"),
            ("20a>bbbbbbbbbb 200b>c 180c> 20c>a", "", "pages of work, each begun by the last"),
            ("100a>aa 100a>", "", "the leaves of a tree keep up"),
        ] {
            assert_eq!(stopped_after(script, 10, HUGE), stopped, "{what}");
        }
    }

    #[test]
    fn the_cap_counts_large_sends_for_more_and_those_that_flood_a_receiver() {
        for (backlog, bytes, is_warned, stopped) in
            [(7000, 10, false, ""), (3000, 2048, false, "a"), (5, 10, true, "a")]
        {
            let pressure = Pressure { backlog: SendBacklog::of(backlog, bytes), is_warned, ..HUGE };
            assert_eq!(stopped_after("100a>aa", bytes, pressure), stopped, "{backlog} waiting");
        }
    }

    #[test]
    fn a_backlog_from_before_this_leader_counts_by_its_size() {
        let mut it = Multipliers::new(1000, 8000);
        run(&mut it, "11a>aa", 100 * BYTES_PER_SEND);
        it.end_window(Pressure { backlog: SendBacklog::of(81, 100 * BYTES_PER_SEND), ..HUGE });
        assert!(it.holds_back(kind('a')));
    }

    #[test]
    fn small_sends_that_wait_do_not_weigh_as_much_as_another_handlers_large_ones() {
        let (mut it, large) = (Multipliers::new(1000, 8000), 100 * BYTES_PER_SEND);
        run(&mut it, "20a>aa", large);
        it.end_window(Pressure {
            backlog: SendBacklog::of(20, large) + SendBacklog::of(400, 10),
            ..HUGE
        });
        assert!(!it.holds_back(kind('a')));
    }

    #[test]
    fn a_fully_braked_handler_ends_only_a_few_sends_in_a_window_while_it_multiplies() {
        let (mut it, braked) =
            (Multipliers::new(1000, 8000), Pressure { is_fully_braked: true, ..HUGE });
        run(&mut it, "1a>aa 1b>cc", 10);
        it.end_window(braked);
        run(&mut it, "31a> 100b>cc", 10);
        assert!(!it.holds_back(kind('a')) && !it.holds_back(kind('b')));
        run(&mut it, "1a>", 10);
        assert!(it.holds_back(kind('a')));
        it.end_window(braked);
        run(&mut it, "100a>", 10);
        assert!(!it.holds_back(kind('a')));
    }
}
