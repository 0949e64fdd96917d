//! When a replica that does not lead should campaign.
//!
//! A wrong guess costs an election, and with pre-votes a follower that alone has lost sight of the
//! leader costs not even that.

use std::time::Duration;

use rand::Rng;
use twinrun_proto::Moment;

use crate::timing::{AFTER_LEADER_LOST, CALM, ELECTION_TIMEOUT, LEADER_TIMEOUT, STAGGER};

/// So many changes of leader in a row are ordinary failures, and stretch nothing.
const FREE_CHANGES: u32 = 2;
const MOST_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub struct ElectionTimer {
    leader_heard: Option<Moment>,
    /// Before any delay for this replica's turn.
    expires_at: Moment,
    /// While a new term is on its way to the disk: how long to wait for a leader once it is there.
    wait_once_durable: Option<Duration>,
    /// The term has had a leader, so no election is under way that a new campaign could spoil.
    was_led: bool,
    /// It has refused a candidate whose log is behind its own, and so need not wait for its turn.
    is_hurried: bool,
    /// Of the new terms that no hand-over explains.
    failures: Unrest,
}

impl ElectionTimer {
    pub fn note_leader(&mut self, now: Moment) {
        (self.leader_heard, self.was_led) = (Some(now), true);
        self.restart(now + LEADER_TIMEOUT);
    }

    /// The leader has abdicated, or its link has broken.
    pub fn note_leader_lost(&mut self, now: Moment) {
        if self.leader_heard.take().is_some() {
            self.expires_at = now + AFTER_LEADER_LOST;
        }
    }

    /// Not even keepalives come from the leader's process. A machine that is starved of processor
    /// time looks the same, so leaders that keep failing this way are given longer.
    pub fn note_leader_silent(&mut self, now: Moment) {
        if self.leader_heard.take().is_some() {
            self.expires_at = self.expires_at.min(now + AFTER_LEADER_LOST + self.backoff(now));
        }
    }

    /// The most that recent failures add to a wait.
    pub fn backoff(&self, now: Moment) -> Duration {
        ELECTION_TIMEOUT * (self.failures.stretch(now) - 1)
    }

    pub fn note_stale_candidate(&mut self, now: Moment) {
        if self.was_led {
            (self.expires_at, self.is_hurried) = (self.expires_at.min(now), true);
        }
    }

    /// A vote was cast, or the lead was lost. Whoever won needs time to say so.
    pub fn note_new_term(&mut self, now: Moment, rng: &mut impl Rng) {
        if !self.trusts_leader(now) {
            self.failures.note(now);
        }
        (self.leader_heard, self.was_led) = (None, false);
        self.restart(now);
        self.wait_once_durable = Some(random_wait(self.failures.stretch(now), rng));
    }

    /// No vote counts until its term is on disk, so a slow disk must not use up the election's time.
    pub fn note_term_durable(&mut self, now: Moment) {
        if let Some(wait) = self.wait_once_durable.take() {
            self.expires_at = now + wait;
        }
    }

    /// It has refused a candidate, so nobody can win an election that needs every vote. The replicas
    /// try again soon, in a fixed order in which `ahead` others come before this one. Each election
    /// that fails sets them further apart.
    pub fn note_spoiled_election(&mut self, now: Moment, ahead: u32) {
        if !self.was_led {
            let wait = ELECTION_TIMEOUT + STAGGER * ahead * self.failures.stretch(now);
            self.wait_once_durable = Some(wait);
        }
    }

    pub fn restart(&mut self, expires_at: Moment) {
        (self.expires_at, self.wait_once_durable, self.is_hurried) = (expires_at, None, false);
    }

    pub fn postpone(&mut self, until: Moment) {
        self.expires_at = self.expires_at.max(until);
    }

    /// A replica that is hurried skips its `turn`, but not the `delay` for its health.
    pub fn campaign_at(&self, turn: Duration, delay: Duration) -> Moment {
        match self.wait_once_durable {
            Some(_) => Moment::NEVER,
            None if self.is_hurried => self.expires_at + delay,
            None => self.expires_at + turn + delay,
        }
    }

    /// Until it has, no replica's turn has come.
    pub fn has_expired(&self, now: Moment) -> bool {
        now >= self.campaign_at(Duration::ZERO, Duration::ZERO)
    }

    /// While this holds, pre-votes are ignored.
    pub fn trusts_leader(&self, now: Moment) -> bool {
        self.leader_heard.is_some_and(|heard| now - heard < LEADER_TIMEOUT * 2 / 3)
    }
}

/// All replicas enter a term at about the same moment, so with equal waits two that have tied would
/// tie again if either missed the other's candidacy. Their turns keep them apart on quick links. On
/// slow ones this spread does, which grows with each election that fails.
fn random_wait(stretch: u32, rng: &mut impl Rng) -> Duration {
    match stretch {
        1 => ELECTION_TIMEOUT,
        _ => rng.random_range(ELECTION_TIMEOUT * (stretch / 2)..ELECTION_TIMEOUT * stretch),
    }
}

/// Each change of leader throws away the work in hand, and the next may fare no better. So changes
/// in quick succession double the time that a leader is given, and calm halves it.
#[derive(Default)]
struct Unrest {
    count: u32,
    last: Moment,
}

impl Unrest {
    /// What to multiply that time by.
    fn stretch(&self, now: Moment) -> u32 {
        1 << self.recent(now).saturating_sub(FREE_CHANGES)
    }

    fn note(&mut self, now: Moment) {
        (self.count, self.last) = ((self.recent(now) + 1).min(FREE_CHANGES + MOST_DOUBLINGS), now);
    }

    fn recent(&self, now: Moment) -> u32 {
        self.count.saturating_sub((now - self.last).div_duration_f32(CALM) as u32)
    }
}

#[test]
fn only_changes_in_quick_succession_stretch_the_timeout() {
    let (mut unrest, mut now) = (Unrest::default(), Moment::default());
    let mut change_after = |pause| {
        now = now + pause;
        unrest.note(now);
        unrest.stretch(now)
    };
    assert_eq!([CALM; 4].map(&mut change_after), [1; 4]);
    assert_eq!([CALM / 5; 7].map(&mut change_after), [1, 2, 4, 8, 16, 32, 32]);
    assert_eq!([0, 1, 4, 5].map(|spans| unrest.stretch(now + CALM * spans)), [32, 16, 2, 1]);
}
