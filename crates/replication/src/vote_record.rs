//! What a replica keeps in its machine's memory, so that a restart need not cost it its vote.

use twinrun_proto::disk::LogId;
use twinrun_proto::{Incarnation, Seal, Timestamp};

use crate::membership::DiskId;
use crate::promises::Promises;

/// It is part of the seal, so a build that lays the words out in another way finds no record.
const LAYOUT: Seal = Seal(1);

/// A record as it lies in memory. The last word seals the others, as a kill can tear a write.
pub type RecordWords = [u64; 17];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VoteRecord {
    pub promises: Promises,
    /// When the machine's monotonic clock read zero, by its wall clock when the incarnation began.
    pub booted_at: Timestamp,
    /// What that clock read when the record was last stored, in whole seconds.
    pub stored_at_s: u64,
    /// How many restarts of this incarnation its peers have confirmed.
    pub restarts: u64,
    /// The same for the other electors, as far as they have said.
    pub peers_restarts: [(Incarnation, u64); 3],
}

impl VoteRecord {
    pub fn encode(&self) -> RecordWords {
        let Promises { disk, incarnation, synced_term, latest_term, synced_entry, lineage } =
            self.promises;
        let LogId { term, index } = synced_entry;
        let mut words = RecordWords::default();
        words[..7].copy_from_slice(&[
            disk.0,
            incarnation.0,
            synced_term,
            latest_term,
            term,
            index,
            lineage.0,
        ]);
        words[7..10].copy_from_slice(&[self.booted_at.0, self.stored_at_s, self.restarts]);
        words[10..16].copy_from_slice(
            self.peers_restarts.map(|(peer, count)| [peer.0, count]).as_flattened(),
        );
        words[16] = seal(words);
        words
    }

    /// `None` if the words are blank, torn or damaged.
    pub fn decode(words: RecordWords) -> Option<Self> {
        let [disk, incarnation, synced_term, latest_term, term, index, lineage, rest @ ..] = words;
        let [booted_at, stored_at_s, restarts, peers @ .., found] = rest;
        (found == seal(words)).then(|| Self {
            promises: Promises {
                disk: DiskId(disk),
                incarnation: Incarnation(incarnation),
                synced_term,
                latest_term,
                synced_entry: LogId { term, index },
                lineage: Seal(lineage),
            },
            booted_at: Timestamp(booted_at),
            stored_at_s,
            restarts,
            peers_restarts: [0, 2, 4].map(|at| (Incarnation(peers[at]), peers[at + 1])),
        })
    }
}

fn seal([content @ .., _]: RecordWords) -> u64 {
    Seal::of_words(content).then(LAYOUT).0
}

#[test]
fn a_record_reads_back_unless_it_is_blank_or_any_word_has_changed() {
    let mut words: RecordWords = std::array::from_fn(|at| 100 + at as u64);
    words[16] = seal(words);
    assert_eq!(VoteRecord::decode(words).map(|record| record.encode()), Some(words));
    assert_eq!(VoteRecord::decode(RecordWords::default()), None);
    for at in 0..words.len() {
        let mut torn = words;
        torn[at] ^= 1;
        assert_eq!(VoteRecord::decode(torn), None);
    }
}
