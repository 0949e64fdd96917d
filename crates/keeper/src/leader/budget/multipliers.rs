//! Finds the handlers whose sends multiply, and holds those back before they fill the memory.
//!
//! A handler multiplies if its sends come back to it, at once or by way of other handlers, in greater
//! numbers than it has run. That excess is its *surplus*. A batch has none however large it is, as its
//! payments end elsewhere. Nor has a periodic timer, which comes back once. So neither is ever stopped.
//!
//! An effect is a send to its outcome handler by way of a service, which may keep it for any time. So
//! a batch whose outcomes only report back would seem to multiply for as long as its bank is slow.
//! Effects therefore count only for the runs that outcomes have provably led to.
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

/// How many of one run's effects count. Two show that it multiplies, and a payroll's thousand must not
/// weigh as much as a thousand runs.
const COUNTED_EFFECTS: usize = 2;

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
    /// The part of it that it would have without effects.
    surplus_of_sends: f64,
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
    /// How many runs have issued effects, and those effects by their outcome handlers.
    issuers: usize,
    issued: Map<Seal, usize>,
}

#[derive(Clone, Copy)]
struct Growth {
    /// What a window adds to a handler's surplus, and what it would add without effects.
    surplus: f64,
    of_sends: f64,
    /// What share of its runs that issue effects come from the outcomes of its effects.
    bred: f64,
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

    /// One run has issued effects for these outcome handlers.
    pub fn note_issued(&mut self, by: Seal, to: Vec<Seal>) {
        let window = &mut self.handlers.entry(by).or_default().window;
        window.issuers += 1;
        to.into_iter().for_each(|to| *window.issued.entry(to).or_default() += 1);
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
        let growth_of = |kind: &Seal| (*kind, self.growth_of(*kind, pressure.backlog));
        let growths = Vec::from_iter(self.handlers.keys().map(growth_of));
        for (kind, growth) in growths {
            let handler = self.handlers.get_mut(&kind).expect("it was just listed");
            handler.judge(growth, pressure, (self.threshold as f64, self.cap as f64));
        }
        self.has_restrained = self.handlers.values().any(|it| it.pace != Pace::Free);
        let is_at_ease = !pressure.is_wary && pressure.backlog.effects <= self.threshold;
        if is_at_ease && self.handlers.values().all(|it| it.surplus < 1.) {
            self.handlers.clear();
        }
    }

    fn growth_of(&self, kind: Seal, backlog: SendBacklog) -> Growth {
        let Handler { window, total, .. } = &self.handlers[&kind];
        // What share of each handler's sends leads back to this one.
        let mut shares = Map::from_iter([(kind, 1.)]);
        for _ in
            0..if window.made.is_empty() && total.issued.is_empty() { 0 } else { LONGEST_DETOUR }
        {
            for (other, Handler { total, .. }) in self.handlers.iter().filter(|it| *it.0 != kind) {
                let share = total.returning(&shares) / total.ended.max(1) as f64;
                shares.insert(*other, share.min(1.));
            }
        }
        let bred = self.share_bred(kind, &shares, backlog);
        let sends_for_each = |to: &Seal| match self.handlers.get(to) {
            _ if *to == kind => 1.,
            Some(Handler { total, .. }) => total.returning(&shares) / total.ended.max(1) as f64,
            None => 0.,
        };
        let to_return = window.issued.iter().map(|(to, count)| *count as f64 * sends_for_each(to));
        let by_effects = to_return.sum::<f64>().min((COUNTED_EFFECTS * window.issuers) as f64);
        let of_sends = window.returning(&shares) - window.ended as f64;
        Growth { surplus: of_sends + bred * by_effects, of_sends, bred }
    }

    /// The least share of a handler's runs with effects that the outcomes of its effects have led to.
    fn share_bred(&self, kind: Seal, shares: &Map<Seal, f64>, backlog: SendBacklog) -> f64 {
        let total = &self.handlers[&kind].total;
        let (mut own_outcomes, mut sent_back, mut untold) = (0, 0., 0);
        for (to, issued) in &total.issued {
            let told = self.handlers.get(to).map(|it| &it.total);
            untold += issued.saturating_sub(told.map_or(0, |it| it.ended));
            match told {
                Some(it) if *to == kind => own_outcomes = it.ended,
                Some(it) => sent_back += it.returning(shares),
                None => {}
            }
        }
        // What was sent back may still wait, unless the waiting sends are outcomes. And any run that
        // has issued nothing may be one of those.
        let may_wait = backlog.sends.saturating_sub(untold.saturating_sub(backlog.effects));
        let came_back = own_outcomes as f64 + (sent_back - may_wait as f64).max(0.);
        let idle = total.ended.saturating_sub(total.issuers) as f64;
        ((came_back - idle) / total.issuers.max(1) as f64).clamp(0., 1.)
    }
}

impl Handler {
    fn judge(&mut self, growth: Growth, pressure: Pressure, (threshold, cap): (f64, f64)) {
        let Pressure { backlog, is_warned, is_fully_braked, .. } = pressure;
        let effects = growth.bred * backlog.effects as f64;
        self.surplus = (self.surplus + growth.surplus).max(0.);
        // What neither waits here nor floods a receiver has ended in other shards.
        if !is_warned {
            self.surplus = self.surplus.min(backlog.sends as f64 + effects);
        }
        self.surplus_of_sends = (self.surplus_of_sends + growth.of_sends).clamp(0., self.surplus);
        // The size of its sends says nothing about its effects.
        let weighed = self.surplus + self.surplus_of_sends * (self.total.weight() - 1.);
        // The surplus may wait in other shards, and the backlog may be from before this leader.
        self.waiting = weighed.max(backlog.weight() as f64 + effects);
        let is_over = weighed > threshold && self.waiting > cap.max(self.raised_cap);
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
            false if is_fully_braked && growth.surplus > 0. => Pace::Crawling,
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
        self.issuers += more.issuers;
        more.issued.iter().for_each(|(to, count)| *self.issued.entry(*to).or_default() += count);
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
        backlog: SendBacklog { sends: 9000, excess_bytes: 0, effects: 0 },
        is_wary: true,
        is_warned: false,
        is_fully_braked: false,
    };

    fn kind(name: char) -> Seal {
        Seal::of(&name)
    }

    /// In `100a>bb`, 100 sends of `a` end, and each makes two for `b`. A `-` cancels a timer, and
    /// a `B` is an effect whose outcome handler is `b`.
    fn run(it: &mut Multipliers, script: &str, bytes: usize) {
        for word in script.split(' ') {
            let (runs, made) = word.split_once('>').unwrap();
            let (count, by) = runs.split_at(runs.len() - 1);
            let by = by.chars().next().unwrap();
            for _ in 0..count.parse().unwrap() {
                it.note_ended(kind(by), || by.to_string().into());
                let effects = made.chars().filter(char::is_ascii_uppercase);
                let effects = Vec::from_iter(effects.map(|to| kind(to.to_ascii_lowercase())));
                if !effects.is_empty() {
                    it.note_issued(kind(by), effects);
                }
                for to in made.chars().filter(|it| !it.is_ascii_uppercase()) {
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
    fn effects_count_only_for_the_runs_that_outcomes_have_led_to() {
        let payroll = format!("1a>{} 500b>a 400a>", "B".repeat(1000));
        for (script, stopped, what) in [
            ("100a>BB 100b>a", "a", "it doubles"),
            ("100a>AA", "a", "an outcome handler doubles"),
            ("100a>B 50b>aa", "a", "the outcome handler doubles it"),
            ("100a>aB 100b>a", "a", "both it and the outcome handler set its timer again"),
            ("100a>BB 100b>c 100c>a", "a", "it doubles by way of two others"),
            ("100a>BB 10b>", "", "a batch for a slow bank"),
            ("100a>aB", "", "standing orders for a bank that is down"),
            ("100a>B 100b>a", "", "each outcome sets the next timer"),
            ("100a>BC 100b>a 100c>", "", "the same with a receipt for each"),
            ("100a>A", "", "an outcome handler tries again"),
            ("100a>aB 10b>a 10a>", "", "a slow bank's outcomes report back"),
            ("100a>aBB 90b>a 90a>", "", "the same with two payouts each"),
            ("100a>aB 90b> 10b>a", "", "a refused payout is tried again later"),
            (&payroll, "", "a payroll's outcomes report back, and it lags behind them"),
        ] {
            let at_the_bank = SendBacklog { effects: 9000, ..SendBacklog::default() };
            let pressure = Pressure { backlog: at_the_bank, is_wary: false, ..HUGE };
            assert_eq!(stopped_after(script, 10, pressure), stopped, "{what}");
        }
        let all_may_wait = "45a>BB 90b>a";
        assert_eq!(stopped_after(all_may_wait, 10, HUGE), "", "reports wait behind their batch");
        assert_eq!(stopped_after("450a>BB 900b>a", 10, HUGE), "a");
    }

    #[test]
    fn effects_do_not_weigh_as_much_as_their_handlers_large_sends() {
        let at_the_bank = SendBacklog { effects: 600, ..SendBacklog::default() };
        // The effects may also have become outcomes that wait.
        for backlog in [at_the_bank, SendBacklog::of(600, 10)] {
            let pressure = Pressure { backlog, is_wary: false, ..HUGE };
            assert_eq!(stopped_after("99a>AA 1a>AAb 1b>", 200_000, pressure), "");
        }
    }

    #[test]
    #[should_panic(expected = "nothing stops them")]
    fn known_issue_sends_that_double_by_way_of_two_effects_in_a_row_are_stopped() {
        let stopped = stopped_after("400a>BB 800b>C 800c>a", 10, HUGE);
        assert!(!stopped.is_empty(), "nothing stops them");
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
