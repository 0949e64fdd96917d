//! When to send heartbeats, to campaign, to hand over and to step down.
//!
//! None of this bears on safety. A wrong guess costs an election, and with pre-votes a follower
//! that alone has lost sight of the leader costs not even that.

use std::time::Duration;

use rand::Rng;
use twinrun_proto::Moment;
use twinrun_proto::view::REPLICAS;

use super::consensus::Consensus;
use super::seats::Seats;
use super::tally::Tally;
use super::unrest::Unrest;
use crate::lane::Context;

const BUSY_BEAT: Duration = Duration::from_millis(25);
const BUSY_TIMEOUT: Duration = Duration::from_millis(150);
const QUIET_BEAT: Duration = Duration::from_millis(200);
const QUIET_TIMEOUT: Duration = Duration::from_millis(600);
/// A leader with no work for this long turns quiet, so that an idle cluster costs next to nothing.
const QUIET_AFTER: Duration = Duration::from_secs(2);
/// Between one follower's campaign and the next one's, so that they seldom split the vote.
const STAGGER: Duration = Duration::from_millis(20);
/// How much later an unfit replica campaigns. It still does, as it may have the only complete log.
const UNFIT_DELAY: Duration = Duration::from_millis(300);
/// The same for one that has just been caught. Even unfit peers of a quiet leader go before it.
const CAUGHT_DELAY: Duration = Duration::from_millis(1200);
/// A leader that hears from no follower for this long steps down.
const ISOLATION: Duration = Duration::from_secs(1);
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(150);
/// How long the preferred seat must have been well before it is given the lead back.
const PREFERRED_WELL_FOR: Duration = Duration::from_secs(3);
/// A leader's disk is slow if a sync takes this long, and so many times as long as at both peers.
const SLOW_SYNC: Duration = Duration::from_millis(10);
const SLOW_FACTOR: u32 = 4;
const SHORTEST_TENURE: Duration = Duration::from_secs(1);

pub struct Election {
    /// When the leader was last heard, and whether it was quiet.
    leader_heard: Option<(Moment, bool)>,
    unrest: Unrest,
    campaign_at: Moment,
    next_beat: Moment,
    busy_at: Moment,
    leading_since: Moment,
    handing_over_since: Option<Moment>,
}

impl Election {
    pub fn new(cx: &Context, seats: &Seats) -> Self {
        let now = cx.now.moment;
        // A leader that is already there makes itself heard within one heartbeat.
        let rank = (seats.mine + REPLICAS - usize::from(seats.placement.preferred)) % REPLICAS;
        Self {
            leader_heard: None,
            unrest: Unrest::default(),
            campaign_at: now + BUSY_TIMEOUT * rank as u32 + unfit_delay(cx),
            next_beat: now,
            busy_at: now,
            leading_since: now,
            handing_over_since: None,
        }
    }

    pub fn note_leader(&mut self, cx: &Context, seats: &Seats, leader: usize, quiet: bool) {
        self.leader_heard = Some((cx.now.moment, quiet));
        self.campaign_at =
            cx.now.moment + self.timeout(cx.now.moment, quiet) + turn_after(cx, seats, leader);
    }

    /// The leader's link has broken, which is sooner news than its silence.
    pub fn note_leader_lost(&mut self, cx: &Context, seats: &Seats, leader: usize) {
        if self.leader_heard.take().is_some() {
            self.campaign_at =
                cx.now.moment + Duration::from_millis(2) + turn_after(cx, seats, leader);
        }
    }

    /// A vote was cast, or the lead was lost. Whoever won needs time to say so.
    pub fn note_new_term(&mut self, cx: &Context, seats: &Seats) {
        let now = cx.now.moment;
        self.unrest.note_fall(now);
        self.leader_heard = None;
        self.campaign_at = now + self.timeout(now, false) + turn_after(cx, seats, 0);
    }

    pub fn note_elected(&mut self, now: Moment) {
        (self.leading_since, self.busy_at, self.next_beat) = (now, now, now);
        self.handing_over_since = None;
    }

    pub fn note_busy(&mut self, now: Moment) {
        self.busy_at = now;
        self.next_beat = self.next_beat.min(now + BUSY_BEAT);
    }

    pub fn is_quiet(&self, now: Moment) -> bool {
        now - self.busy_at > QUIET_AFTER
    }

    pub fn is_handing_over(&self) -> bool {
        self.handing_over_since.is_some()
    }

    /// While this holds, pre-votes are ignored.
    pub fn trusts_leader(&self, now: Moment) -> bool {
        self.leader_heard
            .is_some_and(|(heard, quiet)| now - heard < self.timeout(now, quiet) * 2 / 3)
    }

    pub fn poll_follower(&mut self, cx: &mut Context, consensus: &mut Consensus) {
        // A lane that was itself paused has not given the leader a chance to be heard.
        self.campaign_at = self.campaign_at.max(cx.resumed_at + BUSY_BEAT * 2);
        if cx.now.moment >= self.campaign_at {
            consensus.campaign();
            let pause = STAGGER * cx.rng.random_range(30..90) / 10;
            self.campaign_at = cx.now.moment + pause + unfit_delay(cx);
        }
    }

    /// Returns whether a heartbeat was due.
    pub fn poll_leader(
        &mut self,
        cx: &Context,
        seats: &mut Seats,
        consensus: &mut Consensus,
        tally: &Tally,
    ) -> bool {
        let now = cx.now.moment;
        let heard = seats.peers().map(|seat| seats.peer[seat].heard).into_iter().max();
        let heard = heard.unwrap_or_default().max(self.leading_since).max(cx.resumed_at);
        let is_stuck = self.handing_over_since.is_some_and(|since| now - since > HANDOVER_TIMEOUT);
        if is_stuck || now - heard > ISOLATION {
            tracing::info!(shard = %seats.shard, is_stuck, "a leader steps down");
            consensus.step_down();
            return false;
        }
        let is_due = now >= self.next_beat;
        if is_due {
            // A follower refuses heartbeats that take it to hold more than it does, as they would
            // after one damaged acknowledgement. So one that stays silent is probed afresh.
            let is_silent = |seat: &usize| now - seats.peer[*seat].heard > ISOLATION;
            for seat in seats.peers().into_iter().filter(is_silent) {
                consensus.forget_progress(seat);
            }
            consensus.heartbeat(seats);
            // On a grid, so that all of a lane's heartbeats to one peer share a packet.
            self.next_beat =
                now.next_multiple_of(if self.is_quiet(now) { QUIET_BEAT } else { BUSY_BEAT });
        }
        if !self.is_handing_over() && (is_due || !cx.is_fit()) {
            self.consider_handover(cx, seats, consensus, tally, false);
        }
        is_due
    }

    /// A leader that `must` go steps down even if no follower is fit, and leaves it to an election.
    pub fn consider_handover(
        &mut self,
        cx: &Context,
        seats: &Seats,
        consensus: &mut Consensus,
        tally: &Tally,
        must: bool,
    ) {
        let now = cx.now.moment;
        let silence = if self.is_quiet(now) { QUIET_BEAT * 2 } else { BUSY_TIMEOUT / 2 };
        let well_for = |seat: usize| {
            let peer = &seats.peer[seat];
            // One that was restored from a snapshot of a quiet shard has nothing to give verdicts on.
            let is_level = self.is_quiet(now) && consensus.is_matched_by(seat);
            let is_current = now - peer.heard < silence && (tally.is_caught_up(seat) || is_level);
            peer.fit_since.filter(|_| is_current).map(|since| now - since)
        };
        let preferred = usize::from(seats.placement.preferred);
        let (own_sync, tenure) = (cx.fitness.sync_time(), now - self.leading_since);
        let well = seats.peers().into_iter().filter(|seat| well_for(*seat).is_some());
        let heir = if must || !cx.is_fit() {
            well.max_by_key(|seat| *seat == preferred)
        } else if own_sync > SLOW_SYNC && tenure > SHORTEST_TENURE * self.unrest.stretch(now) {
            // Disks that are all slow, or take turns at it, must not pass the lead round and round.
            let outpaces = |seat: &usize| seats.peer[*seat].sync_time * SLOW_FACTOR < own_sync;
            let quickest = well.min_by_key(|seat| seats.peer[*seat].sync_time);
            quickest.filter(|_| seats.peers().iter().all(outpaces))
        } else {
            // A shard's first leader won only by starting first.
            let probation = if consensus.term() == 1 { BUSY_TIMEOUT } else { PREFERRED_WELL_FOR };
            let is_well = preferred != seats.mine
                && well_for(preferred) > Some(probation)
                && seats.peer[preferred].sync_time < SLOW_SYNC;
            (tenure > probation && is_well).then_some(preferred)
        };
        if let Some(heir) = heir {
            tracing::info!(shard = %seats.shard, heir, "a leader hands over");
            consensus.hand_over(heir);
            self.handing_over_since = Some(now);
            self.note_busy(now);
        } else if must {
            consensus.step_down();
        }
    }

    pub fn next_wake(&self, is_leader: bool) -> Moment {
        if is_leader { self.next_beat } else { self.campaign_at }
    }

    fn timeout(&self, now: Moment, quiet: bool) -> Duration {
        let busy = BUSY_TIMEOUT * self.unrest.stretch(now);
        if quiet { busy.max(QUIET_TIMEOUT) } else { busy }
    }
}

/// The two followers take turns, in an order that differs between shards to share out the load.
fn turn_after(cx: &Context, seats: &Seats, leader: usize) -> Duration {
    let is_next = (leader + 1) % REPLICAS == seats.mine;
    let goes_first = is_next == seats.shard.0.is_multiple_of(2);
    unfit_delay(cx) + if goes_first { Duration::ZERO } else { STAGGER }
}

fn unfit_delay(cx: &Context) -> Duration {
    match () {
        () if cx.fitness.was_just_caught(cx.now.moment) => CAUGHT_DELAY,
        () if cx.is_fit() => Duration::ZERO,
        () => UNFIT_DELAY,
    }
}
