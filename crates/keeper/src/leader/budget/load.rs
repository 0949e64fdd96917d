//! How much work a leader keeps open.
//!
//! A queue inside the cluster adds nothing to throughput. It outgrows the processor's caches, and holds up
//! refusals and heartbeats. So while work finishes late the limit shrinks, and otherwise it grows back.
//! That refuses no burst, as calls beyond the limit first wait in line.
//!
//! Refusing work cannot shorten a slow network's round trips, so they do not make work late. They
//! are read off the quickest thing that this leader has ever finished. A more recent measure would
//! grow with the queue on a host that is short of processors, and each queue would excuse a longer one.
//!
//! Nor can it speed up a disk or a handler that has become slow, and a tight limit would then only leave
//! cores idle. So the limit is tight only under [`Pressure`], here or at a shard that gets this one's
//! sends. As soon as there is none, the limit loosens again.

use std::mem;
use std::time::Duration;

use twinrun_proto::Moment;

use super::stretch::Stretch;
use crate::busy_share::Pressure;
use crate::leader::timing::{LATE, LATE_WHILE_FULL, LOAD_WINDOW, OVERLOAD_AFTER};

/// The network's share is this many times the quickest wait. A send takes more round trips than that
/// did, and they are slower under load.
const NETWORK_FACTOR: u32 = 3;
/// A window is late if more than one in so many of the things finished in it were.
const LATE_ONE_IN: u32 = 8;
/// The limit is never less than its ceiling divided by this,
const FLOOR_DIVISOR: usize = 16;
/// or by this under pressure, while calls are being refused anyway.
const TIGHT_FLOOR_DIVISOR: usize = 64;
const AVERAGED_WINDOWS: u32 = 32;
/// A window that finishes no more than this share of the average was held up, as by a disk or a pause.
const STALLED_SHARE: f64 = 0.9;
/// The same under pressure, as an overload itself can cost a shard nearly half its pace.
const STALLED_SHARE_UNDER_PRESSURE: f64 = 0.25;

pub struct Load {
    pub stretch: Stretch,
    ceiling: usize,
    limit: usize,
    window: Window,
    quickest: Option<Duration>,
    /// A moving average of how much a window finishes.
    per_window: f64,
    /// The same for the calls and the sends that end here, which are its thread's work.
    turns_per_window: f64,
    /// How many windows those cover. A new leader must not look idle, or the balancer moves others.
    averaged: u32,
    has_stalled: bool,
    /// The pressure that made the last window late, if any did.
    late_for: Pressure,
    /// The same at receivers, and until when that is believed.
    at_receivers: (Pressure, Moment),
    refuses_until: Moment,
    /// The wait beyond which work is late in this window, besides the network's share.
    late_after: Duration,
}

#[derive(Default)]
struct Window {
    ends: Moment,
    turns: u32,
    finished: u32,
    late: u32,
    /// How many of the late ones waited several times too long.
    very_late: u32,
}

impl Load {
    pub fn new(ceiling: usize) -> Self {
        Self {
            stretch: Stretch::PLAIN,
            ceiling,
            limit: ceiling,
            window: Window::default(),
            quickest: None,
            per_window: 0.0,
            turns_per_window: 0.0,
            averaged: 0,
            has_stalled: false,
            late_for: Pressure::None,
            at_receivers: (Pressure::None, Moment::default()),
            refuses_until: Moment::default(),
            late_after: LATE,
        }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn per_second(&self) -> u32 {
        (self.per_window / LOAD_WINDOW.as_secs_f64()) as u32
    }

    /// Whether the last window was held up by something other than its load.
    pub fn has_stalled(&self) -> bool {
        self.has_stalled
    }

    /// Whether a call has lately been refused for an overload of the whole shard.
    pub fn is_refusing(&self, now: Moment) -> bool {
        now < self.refuses_until
    }

    /// What this shard's senders should hear, as it cannot refuse their sends.
    pub fn news_for_senders(&self) -> Option<Pressure> {
        Some(self.late_for).filter(|it| *it != Pressure::None)
    }

    pub fn turns_per_second(&self) -> u32 {
        (self.turns_per_window / LOAD_WINDOW.as_secs_f64()) as u32
    }

    #[inline]
    pub fn note_turn(&mut self) {
        self.window.turns += 1;
    }

    /// A receiver repeats its news in each of its windows.
    pub fn note_pressed_receiver(&mut self, now: Moment, pressure: Pressure) {
        if pressure >= self.pressure_at_receivers(now) {
            self.at_receivers = (pressure, now + 2 * LOAD_WINDOW);
        }
    }

    /// A call was refused for an overload of the whole shard.
    pub fn note_refusal(&mut self, now: Moment) {
        self.refuses_until = now + OVERLOAD_AFTER;
    }

    #[inline]
    pub fn note_finished(&mut self, waited: Duration) {
        let quickest = self.quickest.map_or(waited, |before| before.min(waited));
        self.quickest = Some(quickest);
        let late = self.late_after + quickest * NETWORK_FACTOR;
        self.window.finished += 1;
        self.window.late += u32::from(waited > late);
        self.window.very_late += u32::from(waited > 4 * late);
    }

    /// Returns whether a window has ended.
    pub fn poll(&mut self, now: Moment, open: usize, own: Pressure) -> bool {
        if now < self.window.ends {
            return false;
        }
        let next = Window { ends: now + LOAD_WINDOW, ..Window::default() };
        let Window { turns, finished, late, very_late, .. } = mem::replace(&mut self.window, next);
        let pressure = own.max(self.pressure_at_receivers(now));
        let share =
            if pressure == Pressure::None { STALLED_SHARE } else { STALLED_SHARE_UNDER_PRESSURE };
        self.has_stalled = f64::from(finished) <= share * self.per_window;
        self.averaged = AVERAGED_WINDOWS.min(self.averaged + 1);
        self.per_window += (f64::from(finished) - self.per_window) / f64::from(self.averaged);
        self.turns_per_window +=
            (f64::from(turns) - self.turns_per_window) / f64::from(self.averaged);

        let is_late = late * LATE_ONE_IN > finished;
        self.late_for = if is_late { own } else { Pressure::None };
        self.stretch.end_window(pressure);
        let late_after = if pressure == Pressure::FullLane { LATE_WHILE_FULL } else { LATE };
        self.late_after = late_after + self.stretch.added_wait();
        let grown = self.limit + self.limit.div_ceil(16);
        // A limit that is in use has been lowered for an overload that is still on.
        let is_shedding = self.limit < self.ceiling && open > self.limit / 2;
        self.limit = if is_late {
            let eighths = if very_late * 2 > finished { 4 } else { 7 };
            (self.limit.min(open) / 8 * eighths).max(self.floor(now, pressure).min(grown))
        } else if is_shedding {
            grown
        } else {
            2 * self.limit
        };
        self.limit = self.limit.min(self.ceiling);
        true
    }

    fn pressure_at_receivers(&self, now: Moment) -> Pressure {
        let (pressure, until) = self.at_receivers;
        if now < until { pressure } else { Pressure::None }
    }

    /// A passing stall must not leave a busy shard less than it needs for its usual rate.
    fn floor(&self, now: Moment, pressure: Pressure) -> usize {
        let is_lowered = pressure != Pressure::None && self.is_refusing(now);
        let divisor = if is_lowered { TIGHT_FLOOR_DIVISOR } else { FLOOR_DIVISOR };
        let span = (self.late_after * 2 / 3).min(LATE / 2);
        let usual = self.per_window * span.div_duration_f64(LOAD_WINDOW);
        self.ceiling.div_ceil(divisor).max(usual as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(load: &mut Load, now: &mut Moment, windows: u32, waited: Duration) {
        for _ in 0..windows {
            *now = *now + LOAD_WINDOW;
            load.note_finished(waited);
            load.poll(*now, if waited > LATE { load.limit() } else { 1 }, Pressure::None);
        }
    }

    #[test]
    fn an_overload_is_cut_and_the_limit_comes_back() {
        let (mut load, mut now) = (Load::new(3200), Moment::default());
        run(&mut load, &mut now, 1, Duration::from_millis(1));
        run(&mut load, &mut now, 40, LATE * 2);
        assert_eq!(load.limit(), 200);
        run(&mut load, &mut now, 5, LATE / 2);
        assert_eq!(load.limit(), 3200);
    }

    /// The mean limit once it has settled, for a leader that is offered more than it can finish.
    fn limit_in_overload(per_second: u32, network: Duration) -> usize {
        limit_under(per_second, network, |_, _| Pressure::None)
    }

    /// `pressure` may also tell the leader of receivers and refusals, in each window.
    fn limit_under(
        per_second: u32,
        network: Duration,
        pressure: impl Fn(&mut Load, Moment) -> Pressure,
    ) -> usize {
        let (mut load, mut now) = (Load::new(16_384), Moment::default());
        run(&mut load, &mut now, 1, network);
        let window = |_| {
            now = now + LOAD_WINDOW;
            let open = load.limit();
            load.note_finished(network.max(Duration::from_secs(open as u64) / per_second));
            let own = pressure(&mut load, now);
            load.poll(now, open, own);
            open
        };
        let limits: Vec<usize> = (0..2000).map(window).collect();
        limits[1000..].iter().sum::<usize>() / 1000
    }

    #[test]
    fn a_slow_network_is_kept_full() {
        // It holds 3,000 at that pace.
        let limit = limit_in_overload(30_000, Duration::from_millis(100));
        assert!((3000..12_000).contains(&limit), "{limit}");
    }

    #[test]
    fn a_queue_that_stands_never_becomes_the_usual_wait() {
        let limit = limit_in_overload(50_000, Duration::from_millis(1));
        assert!((2000..3000).contains(&limit), "{limit}");
    }

    #[test]
    fn a_starved_host_stays_at_the_floor() {
        assert_eq!(limit_in_overload(5000, Duration::from_millis(1)), 1024);
    }

    fn refusing(own: Pressure) -> impl Fn(&mut Load, Moment) -> Pressure {
        move |load, now| {
            load.note_refusal(now);
            own
        }
    }

    #[test]
    fn a_full_lane_keeps_only_a_few_beats_of_work_open_and_so_do_its_senders() {
        let network = Duration::from_millis(1);
        let own = limit_under(50_000, network, refusing(Pressure::FullLane));
        assert!((600..900).contains(&own), "{own}");
        let senders = limit_under(50_000, network, |load, now| {
            load.note_pressed_receiver(now, Pressure::FullLane);
            refusing(Pressure::None)(load, now)
        });
        assert_eq!(senders, own);
    }

    #[test]
    fn the_floor_is_lowered_only_while_calls_are_refused_and_something_is_pressed() {
        let network = Duration::from_millis(1);
        assert_eq!(limit_under(2000, network, refusing(Pressure::ShortOfCores)), 256);
        assert_eq!(limit_under(2000, network, refusing(Pressure::None)), 1024);
        assert_eq!(limit_under(2000, network, |_, _| Pressure::FullLane), 1024);
    }

    #[test]
    fn a_full_lane_among_many_shards_keeps_enough_open_for_its_longer_beats() {
        let limit = limit_under(50_000, Duration::from_millis(1), |load, now| {
            load.stretch.note_shards(24);
            refusing(Pressure::FullLane)(load, now)
        });
        assert!((4000..6000).contains(&limit), "{limit}");
    }

    #[test]
    fn half_the_usual_pace_is_a_stall_unless_a_lane_is_full() {
        let has_stalled = |finished, pressure| {
            let mut load = Load::new(3200);
            for (window, finished) in [(1, 100), (2, finished)] {
                (0..finished).for_each(|_| load.note_finished(Duration::ZERO));
                load.poll(Moment::default() + window * LOAD_WINDOW, 0, pressure);
            }
            load.has_stalled()
        };
        assert!(!has_stalled(100, Pressure::None) && has_stalled(50, Pressure::None));
        assert!(!has_stalled(50, Pressure::FullLane) && has_stalled(0, Pressure::FullLane));
    }

    #[test]
    fn a_full_lane_keeps_a_slow_network_full() {
        let limit = limit_under(30_000, Duration::from_millis(100), refusing(Pressure::FullLane));
        assert!(limit >= 3000, "{limit}");
    }
}
