//! How many of a shard's keepers it takes to do each thing.

use serde::{Deserialize, Serialize};

/// The numbers that follow from a membership's count of seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    seats: usize,
}

impl Quorum {
    /// Only one keeper of a shard is faulty at a time, however many it has. So what this many show is real.
    pub const ONE_IS_SOUND: usize = 2;
    /// No membership has more, so that a proof needs no allocation.
    pub const MOST_SEATS: usize = 7;

    pub const fn of(seats: usize) -> Self {
        Self { seats }
    }

    pub const fn seats(self) -> usize {
        self.seats
    }

    /// So many disks hold each commit, and so many listed voters elect. Any two such sets meet.
    pub const fn majority(self) -> usize {
        self.seats / 2 + 1
    }

    /// So many voters may fail at once.
    pub const fn spare(self) -> usize {
        self.seats.saturating_sub(self.majority())
    }

    /// So many voters prove an entry: enough to commit it, and never one machine alone.
    pub const fn verdicts(self) -> usize {
        if self.majority() > Self::ONE_IS_SOUND { self.majority() } else { Self::ONE_IS_SOUND }
    }

    /// So many nodes elect by any of their processes, as a majority is left without the faulty one.
    /// Two seats have no node to spare, but both hold every commit.
    pub fn cold(self) -> usize {
        self.seats.min(self.majority() + 1)
    }
}

#[test]
fn every_two_quorums_share_a_sound_keeper() {
    for seats in 2..=Quorum::MOST_SEATS {
        let quorum = Quorum::of(seats);
        let shared = |one: usize, other: usize| one + other - seats;
        assert!(shared(quorum.majority(), quorum.verdicts()) >= 1, "{seats}");
        assert!(shared(quorum.cold(), quorum.verdicts()) >= Quorum::ONE_IS_SOUND, "{seats}");
    }
    let numbers = |seats| (Quorum::of(seats).verdicts(), Quorum::of(seats).cold());
    assert_eq!([2, 3, 4, 5, 6].map(numbers), [(2, 2), (2, 3), (3, 4), (3, 4), (4, 5)]);
}
