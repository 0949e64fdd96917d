//! For how long a replica's vote may pass to a later process.
//!
//! A forced recovery can replace two keepers whose processes have ended. If both originals could then
//! start again with their votes, they would serve their old data. So a vote passes on only under a lease,
//! which contact with the group renews, and a recovery first waits until such leases have ended.
//!
//! Times are read from the machine's monotonic clock, which goes on from one process to the next.

use std::time::Duration;

use crate::timing::{ABSENT_AFTER, LEASE, LEASE_SLACK};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lease {
    /// In whole seconds, so that it seldom changes the vote record.
    renewed_at_s: u64,
    /// An earlier process held it, and this one has yet to renew it.
    is_inherited: bool,
    /// The first and the last contact since the last silence.
    in_touch: (Duration, Duration),
}

impl Lease {
    /// That of a new incarnation, which gets a vote only by later contact with a leader.
    pub fn beginning(now: Duration) -> Self {
        Self { renewed_at_s: now.as_secs(), is_inherited: false, in_touch: (now, now) }
    }

    pub fn inherited(renewed_at_s: u64, now: Duration) -> Self {
        Self { renewed_at_s, is_inherited: true, ..Self::beginning(now) }
    }

    pub fn renewed_at_s(&self) -> u64 {
        self.renewed_at_s
    }

    /// The replica has heard its leader, or as the leader a follower. Messages that have waited through a
    /// pause or a partition come all at once, so only contact that lasts renews the lease.
    #[inline]
    pub fn note_contact(&mut self, now: Duration) {
        let (since, last) = self.in_touch;
        let since = if now > last + ABSENT_AFTER { now } else { since };
        self.in_touch = (since, now);
        if now > since + ABSENT_AFTER {
            (self.renewed_at_s, self.is_inherited) = (now.as_secs(), false);
        }
    }

    /// Whether this process must give up the vote that it has inherited.
    #[inline]
    pub fn has_lapsed(&self, now: Duration) -> bool {
        self.is_inherited && now > Duration::from_secs(self.renewed_at_s) + LEASE
    }

    /// For how much longer its peers' leases may last, when a replica has had no leader for this long.
    pub fn left_to_peers(leaderless_for: Duration) -> Duration {
        (LEASE + LEASE_SLACK).saturating_sub(leaderless_for)
    }
}
