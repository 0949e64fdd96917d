//! The held claims that wait for a cut, and the times at which a cut lets them go.
//!
//! A cut holds a second's claims. If they went out at once, their requests, answers and outcome handlers
//! would delay every other call, and the service would get a second's load in an instant. So they are
//! spread over half of the time between two cuts, unless there are too few for that to matter.

use std::collections::VecDeque;
use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_proto::archive::LONGEST_CUT_PERIOD;
use twinrun_proto::effect::EffectKey;

use super::timing::LONGEST_RELEASE_GAP;

#[derive(Default)]
pub struct Unarchived {
    /// With the index of its entry, oldest first.
    claims: VecDeque<(u64, EffectKey)>,
    /// How many of them a cut holds.
    archived: usize,
    last_cut: Moment,
    next: Moment,
    gap: Duration,
}

impl Unarchived {
    pub fn push(&mut self, index: u64, key: EffectKey) {
        self.claims.push_back((index, key));
    }

    pub fn note_cut(&mut self, now: Moment, through: u64, shards: u16) {
        self.archived = self.claims.partition_point(|(index, _)| *index <= through);
        let spread = (now - self.last_cut).min(LONGEST_CUT_PERIOD) / 2;
        self.gap = (spread / self.archived.max(1) as u32).min(LONGEST_RELEASE_GAP * shards.into());
        (self.last_cut, self.next) = (now, now);
    }

    pub fn next_release(&self) -> Moment {
        if self.archived > 0 { self.next } else { Moment::NEVER }
    }

    pub fn release(&mut self, now: Moment) -> Option<EffectKey> {
        let is_due = self.next_release() <= now;
        let (_, key) = self.claims.pop_front_if(|_| is_due)?;
        (self.archived, self.next) = (self.archived - 1, self.next + self.gap);
        Some(key)
    }

    pub fn drain(&mut self) -> impl Iterator<Item = EffectKey> + use<> {
        self.archived = 0;
        std::mem::take(&mut self.claims).into_iter().map(|(_, key)| key)
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::{InvocationId, ShardId};

    use super::*;

    /// When each is released, in microseconds after a cut that comes after a second and lacks one more.
    fn releases(claims: u64) -> Vec<u64> {
        let (mut waiting, cut) = (Unarchived::default(), Moment(1_000_000));
        for nth in 0..=claims {
            waiting.push(nth + 1, EffectKey::new(ShardId(0), InvocationId([0; 16]), nth as u16));
        }
        waiting.note_cut(cut, claims, 8);
        let release = || {
            let due = Some(waiting.next_release()).filter(|it| *it != Moment::NEVER)?;
            assert!(waiting.release(Moment(due.0 - 1)).is_none());
            waiting.release(due).map(|_| due.0 - cut.0)
        };
        std::iter::from_fn(release).collect()
    }

    #[test]
    fn a_cut_lets_many_claims_go_at_twice_their_rate_and_a_few_almost_at_once() {
        assert!(releases(1000).into_iter().eq((0..1000).map(|nth| nth * 500)));
        assert_eq!(releases(3), [0, 2000, 4000]);
    }
}
