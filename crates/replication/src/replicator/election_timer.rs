//! When a replica that does not lead should campaign.
//!
//! A wrong guess costs an election, and with pre-votes a follower that alone has lost sight of the
//! leader costs not even that.

use std::time::Duration;

use twinrun_proto::Moment;

use crate::timing::{AFTER_LEADER_LOST, BUSY_TIMEOUT, CALM, QUIET_TIMEOUT};

/// So many changes of leader in a row are ordinary failures, and leave the timeout as it is.
const FREE_CHANGES: u32 = 2;
const MOST_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub struct ElectionTimer {
    /// When the leader was last heard, and whether it was quiet.
    leader_heard: Option<(Moment, bool)>,
    /// Before any delay for this replica's turn.
    expires_at: Moment,
    /// It has neither campaigned nor seen a new term since it last heard a leader.
    is_first_campaign: bool,
    /// It has refused a candidate whose log is behind its own, and so need not wait for its turn.
    is_hurried: bool,
    changes: u32,
    last_change: Moment,
}

impl ElectionTimer {
    pub fn note_leader(&mut self, now: Moment, is_quiet: bool) {
        self.leader_heard = Some((now, is_quiet));
        self.expires_at = now + self.timeout(now, is_quiet);
        (self.is_first_campaign, self.is_hurried) = (true, false);
    }

    /// The leader has abdicated or its link has broken, which is sooner news than its silence.
    pub fn note_leader_lost(&mut self, now: Moment) {
        if self.leader_heard.take().is_some() {
            self.expires_at = now + AFTER_LEADER_LOST;
        }
    }

    pub fn note_stale_candidate(&mut self, now: Moment) {
        if self.is_first_campaign {
            (self.expires_at, self.is_hurried) = (self.expires_at.min(now), true);
        }
    }

    /// A vote was cast, or the lead was lost. Whoever won needs time to say so.
    pub fn note_new_term(&mut self, now: Moment) {
        self.changes = (self.recent_changes(now) + 1).min(FREE_CHANGES + MOST_DOUBLINGS);
        (self.last_change, self.leader_heard) = (now, None);
        self.restart(now + self.timeout(now, false));
    }

    pub fn restart(&mut self, expires_at: Moment) {
        (self.expires_at, self.is_first_campaign, self.is_hurried) = (expires_at, false, false);
    }

    pub fn postpone(&mut self, until: Moment) {
        self.expires_at = self.expires_at.max(until);
    }

    pub fn campaign_at(&self, turn: Duration) -> Moment {
        if self.is_hurried { self.expires_at } else { self.expires_at + turn }
    }

    /// While this holds, pre-votes are ignored.
    pub fn trusts_leader(&self, now: Moment) -> bool {
        self.leader_heard
            .is_some_and(|(heard, is_quiet)| now - heard < self.timeout(now, is_quiet) * 2 / 3)
    }

    /// What to multiply the election timeout and the shortest tenure by.
    ///
    /// A leader under a large backlog misses heartbeats. Its successor is sent the same backlog and
    /// fares no better, while each change throws away the work in hand. So each change of leader
    /// doubles the time that the next is given, and calm halves it.
    pub fn stretch(&self, now: Moment) -> u32 {
        1 << self.recent_changes(now).saturating_sub(FREE_CHANGES)
    }

    fn recent_changes(&self, now: Moment) -> u32 {
        self.changes.saturating_sub((now - self.last_change).div_duration_f32(CALM) as u32)
    }

    fn timeout(&self, now: Moment, is_quiet: bool) -> Duration {
        let busy = BUSY_TIMEOUT * self.stretch(now);
        if is_quiet { busy.max(QUIET_TIMEOUT) } else { busy }
    }
}

#[test]
fn only_changes_in_quick_succession_stretch_the_timeout() {
    let (mut timer, mut now) = (ElectionTimer::default(), Moment::default());
    let mut change_after = |pause| {
        now = now + pause;
        timer.note_new_term(now);
        timer.stretch(now)
    };
    assert_eq!([CALM; 4].map(&mut change_after), [1; 4]);
    assert_eq!([CALM / 5; 7].map(&mut change_after), [1, 2, 4, 8, 16, 32, 32]);
    assert_eq!([0, 1, 4, 5].map(|spans| timer.stretch(now + CALM * spans)), [32, 16, 2, 1]);
}
