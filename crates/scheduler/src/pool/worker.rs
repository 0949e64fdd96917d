//! What one scheduler knows of one worker: whether it is there, and whether it is prompt.

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use twinrun_proto::admin::Health;
use twinrun_proto::outcome::Member;
use twinrun_proto::time::ClockReading;
use twinrun_proto::worker::Pong;
use twinrun_proto::{BuildId, Incarnation, Moment};

use super::bookings::WorkersTime;
use crate::clock::Clock;
use crate::timing::{
    AVOID_CORRUPT, DOWN_AFTER, LAG_HALF_LIFE, LONGEST_REST, PING_AGAIN, RELAPSE_WITHIN, SLOW_AFTER,
    UNREACHED_AFTER,
};

const ENDINGS_KEPT: usize = 8;

pub struct Worker {
    pub member: Member,
    /// As the view has it, until the worker says otherwise.
    pub build: Option<BuildId>,
    /// The process that answers on the present link.
    pub process: Option<Incarnation>,
    /// Counts lost links and restarts. What was sent in an earlier epoch will not be answered.
    pub epoch: u32,
    pub heard: Moment,
    /// Steps that it has been given and has not finished.
    pub load: usize,
    /// By all of this keeper's threads, on the monotonic clock.
    pub booked: Arc<WorkersTime>,
    pub cores: u16,
    /// Its index in the keeper's ring.
    pub place: usize,
    pub last_drawn: Moment,
    /// It is used only as a last resort until then.
    pub suspected_until: Moment,
    pub bad_sender_until: Moment,
    corrupt_until: Moment,
    /// The attempt that is trying a dangerous request on it.
    pub probe: Option<u64>,
    pub draining: bool,
    pub skewed: bool,
    pub(super) shared: super::shared::Supplied,
    /// Its last reading of the wall clock, with when that arrived here.
    pub clock: Option<(ClockReading, Moment)>,
    lost: bool,
    unanswered_since: Option<Moment>,
    /// A ping's number is the time at which it was sent, so any pong gives a round trip.
    last_ping: u64,
    last_ping_at: Moment,
    /// Pongs up to this number are stale.
    last_pong: u64,
    lapse: Option<Lapse>,
    relapses: u32,
    rest_until: Moment,
    lag_peak: (Duration, Moment),
    /// When it was last measured against other copies.
    compared_at: Option<Moment>,
    /// Processes that were seen or asked about, each with the last ping before that.
    watched: SmallVec<[Watched; 2]>,
}

struct Lapse {
    since: Moment,
    /// It ends with the answer to a later ping than this, which queues behind the worker's backlog.
    after_ping: u64,
}

struct Watched {
    process: Incarnation,
    after_ping: u64,
    ended: bool,
}

impl Worker {
    pub fn new(
        member: Member,
        build: Option<BuildId>,
        place: usize,
        booked: Arc<WorkersTime>,
        now: Moment,
    ) -> Self {
        let never = Moment::default();
        Self {
            member,
            build,
            process: None,
            epoch: 0,
            heard: never,
            load: 0,
            booked,
            cores: 1,
            place,
            last_drawn: now,
            suspected_until: never,
            bad_sender_until: never,
            corrupt_until: never,
            probe: None,
            draining: false,
            skewed: false,
            shared: Default::default(),
            clock: None,
            lost: false,
            unanswered_since: None,
            last_ping: 0,
            last_ping_at: never,
            last_pong: 0,
            lapse: None,
            relapses: 0,
            rest_until: never,
            lag_peak: (Duration::ZERO, now),
            compared_at: None,
            watched: SmallVec::new(),
        }
    }

    pub fn next_ping(&mut self, clock: &Clock) -> u64 {
        self.last_ping = clock.monotonic().0.max(self.last_ping + 1);
        self.last_ping_at = clock.now();
        self.unanswered_since.get_or_insert(clock.now());
        self.last_ping
    }

    /// When to ping it again, if it owes an answer or is out of service for a reason that may pass.
    /// One whose link is lost is left alone for up to `longest_if_lost`.
    pub fn reping_at(&self, longest_if_lost: Duration) -> Option<Moment> {
        let longest = if self.lost { longest_if_lost } else { PING_AGAIN.longest };
        let waiting_since = self.unanswered_since.or(self.lapse.as_ref().map(|lapse| lapse.since));
        let pause = match waiting_since {
            Some(since) => ((self.last_ping_at - since) / 2).clamp(PING_AGAIN.first, longest),
            None if self.process.is_none() || self.shared.is_underway() => PING_AGAIN.first,
            None if self.skewed || self.draining => PING_AGAIN.longest,
            None => return None,
        };
        Some(self.last_ping_at + pause)
    }

    /// When it was first pinged, if nothing has come from it since.
    pub fn unanswered_since(&self) -> Option<Moment> {
        self.unanswered_since
    }

    pub fn last_ping(&self) -> u64 {
        self.last_ping
    }

    pub fn has_answered(&self, ping: u64) -> bool {
        self.process.is_some() && self.last_pong >= ping
    }

    pub fn handle_message(&mut self, now: Moment) {
        self.heard = now;
        self.unanswered_since = None;
    }

    pub fn handle_pong(&mut self, clock: &Clock, pong: &Pong) {
        if pong.number == 0 && self.process == Some(pong.incarnation) {
            self.draining |= pong.draining;
        }
        if pong.number <= self.last_pong || pong.number > self.last_ping {
            return;
        }
        self.last_pong = pong.number;
        if self.process.is_some_and(|process| process != pong.incarnation) {
            self.begin_epoch();
        }
        self.process = Some(pong.incarnation);
        (self.member.machine, self.build) = (pong.member.machine, Some(pong.build));
        (self.cores, self.draining, self.lost) = (pong.cores, pong.draining, false);
        self.skewed =
            !clock.is_accepted_by(pong.clock.wall, clock.monotonic() - Moment(pong.number));
        self.clock = Some((pong.clock, clock.monotonic()));
        for watched in self.watched.iter_mut().filter(|watched| watched.after_ping < pong.number) {
            watched.ended = watched.process != pong.incarnation;
        }
        self.watch(pong.incarnation, pong.number);
        if let Some(lapse) = self.lapse.take_if(|lapse| lapse.after_ping < pong.number) {
            self.rest(clock.now(), lapse.since);
        }
    }

    pub fn handle_link_lost(&mut self, now: Moment, refused: bool) {
        self.begin_epoch();
        (self.process, self.lost, self.lapse) = (None, true, None);
        self.unanswered_since.get_or_insert(now);
        self.last_pong = self.last_ping;
        if refused {
            let asked = self.watched.iter_mut().filter(|w| w.after_ping < self.last_ping);
            asked.for_each(|watched| watched.ended = true);
        }
    }

    fn begin_epoch(&mut self) {
        self.epoch += 1;
        self.shared = Default::default();
    }

    /// Whether this process has ended. What was seen before it was first heard of does not count,
    /// as it may have started since.
    pub fn has_ended(&self, process: Incarnation) -> Option<bool> {
        self.watched.iter().find(|watched| watched.process == process).map(|watched| watched.ended)
    }

    pub fn watch_from_now(&mut self, process: Incarnation) {
        self.watch(process, self.last_ping);
    }

    fn watch(&mut self, process: Incarnation, after_ping: u64) {
        if self.has_ended(process).is_none() {
            if self.watched.len() == ENDINGS_KEPT {
                self.watched.remove(0);
            }
            self.watched.push(Watched { process, after_ping, ended: false });
        }
    }

    /// It has been behind its crew `since`. Returns whether that is news.
    pub fn lapse(&mut self, since: Moment) -> bool {
        let news = self.lapse.is_none() && self.process.is_some();
        if news {
            self.lapse = Some(Lapse { since, after_ping: self.last_ping });
        }
        news
    }

    pub fn has_lapsed(&self) -> bool {
        self.lapse.is_some()
    }

    /// The rest grows with the outage, so a hiccup costs little and a worker that keeps stalling
    /// is soon out for most of the time.
    fn rest(&mut self, now: Moment, since: Moment) {
        let outage = now - since;
        self.relapses =
            if since - self.rest_until < RELAPSE_WITHIN { (self.relapses + 1).min(4) } else { 0 };
        self.rest_until = now + (outage * (2 << self.relapses)).min(LONGEST_REST);
        self.record_lag(now, outage);
    }

    /// It was found to be corrupt again and again.
    pub fn mark_corrupt(&mut self, now: Moment) {
        self.corrupt_until = now + AVOID_CORRUPT;
    }

    pub fn is_corrupt(&self, now: Moment) -> bool {
        now < self.corrupt_until
    }

    pub fn is_suspect(&self, now: Moment) -> bool {
        now < self.suspected_until || self.is_corrupt(now)
    }

    /// The directory has taken over, and an operator's release must then take effect at once.
    pub fn handle_quarantine(&mut self) {
        (self.suspected_until, self.corrupt_until) = Default::default();
    }

    pub fn is_resting(&self, now: Moment) -> bool {
        now < self.rest_until
    }

    /// Whether its rest is for more than a hiccup.
    pub fn is_ailing(&self, now: Moment) -> bool {
        self.rest_until - now > LONGEST_REST / 4
    }

    pub fn record_lag(&mut self, now: Moment, lag: Duration) {
        self.compared_at = Some(now);
        if lag > self.lag_peak(now) {
            self.lag_peak = (lag, now);
        }
    }

    /// `None` if it has not lately been in a crew, as a worker with no work never lags.
    pub fn recent_lag(&self, now: Moment) -> Option<Duration> {
        self.compared_at.filter(|at| now - *at < LAG_HALF_LIFE).map(|_| self.lag_peak(now))
    }

    /// Its worst recent lag, fading with age.
    fn lag_peak(&self, now: Moment) -> Duration {
        let (lag, at) = self.lag_peak;
        let halvings = (now - at).as_micros() / LAG_HALF_LIFE.as_micros();
        lag / (1 << halvings.min(31))
    }

    /// Whether it can be given work now.
    pub fn is_ready(&self, now: Moment, patience: Duration) -> bool {
        self.process.is_some()
            && !(self.has_lapsed() || self.draining || self.skewed || self.shared.is_underway())
            && self.silence(now) <= patience
    }

    /// Whether it is ready, or nothing yet suggests that it will not be in a moment.
    pub fn is_due(&self, now: Moment, patience: Duration) -> bool {
        !self.has_lapsed() && self.silence(now) < patience
    }

    /// Whether it is not worth waiting for.
    pub fn is_out(&self, now: Moment) -> bool {
        self.is_down(now) || self.draining || self.skewed
    }

    /// Whether it has answered on the present link, and has not since fallen silent.
    pub fn is_reached(&self, now: Moment) -> bool {
        self.process.is_some() && self.silence(now) < UNREACHED_AFTER
    }

    pub fn is_lost(&self) -> bool {
        self.lost
    }

    pub fn is_down(&self, now: Moment) -> bool {
        self.lost || self.silence(now) >= DOWN_AFTER
    }

    pub fn health(&self, now: Moment) -> Health {
        let behind = self.lapse.as_ref().map_or(self.rest_until - now, |lapse| now - lapse.since);
        if self.is_down(now) {
            Health::Down
        } else if self.is_out(now) {
            Health::Recovering
        } else if behind.max(self.silence(now)) > SLOW_AFTER {
            Health::Slow
        } else {
            Health::Up
        }
    }

    fn silence(&self, now: Moment) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |since| now - since)
    }
}
