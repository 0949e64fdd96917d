//! A leader's count of verdicts. Two that match its own result prove an entry.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::{Place, Proof, Quorum, Verdict};
use twinrun_proto::view::REPLICAS;
use twinrun_proto::{Moment, NodeId, Seal};

use crate::message::EntryVerdict;

#[derive(Default)]
pub struct Tally {
    /// By index, for the entries that are not yet proven.
    verdicts: BTreeMap<u64, SmallVec<[(NodeId, EntryVerdict); REPLICAS]>>,
    proven: u64,
    /// Since when the next entry has waited.
    waiting_since: Option<Moment>,
}

impl Tally {
    pub fn has_proven(&self) -> bool {
        self.proven > 0
    }

    /// A repeat replaces what it repeats.
    pub fn record(&mut self, voter: NodeId, verdict: EntryVerdict) {
        if verdict.index > self.proven {
            let given = self.verdicts.entry(verdict.index).or_default();
            match given.iter_mut().find(|(other, _)| *other == voter) {
                Some((_, earlier)) => *earlier = verdict,
                None => given.push((voter, verdict)),
            }
        }
    }

    /// Until it has, [`Tally::prove`] can neither prove the entry nor fail.
    pub fn has_two_verdicts(&self, index: u64) -> bool {
        self.verdicts.get(&index).is_some_and(|given| given.len() >= 2)
    }

    /// Proves that the entry at `place` gave rise to statements whose seals add up to `total`.
    /// Fails if two other voters agree with each other, and not with that.
    pub fn prove(
        &mut self,
        (place, quorum): (Place, Quorum),
        total: Seal,
    ) -> Result<Option<Proof>, Damaged> {
        let given = self.verdicts.get(&place.index).map_or(&[][..], SmallVec::as_slice);
        // A damaged verdict would make a proof that its receiver refuses for the rest of the term.
        let mut agreeing =
            (given.iter().map(|(keeper, it)| Verdict { keeper: *keeper, seal: it.seal }))
                .filter(|verdict| *verdict == Verdict::new(verdict.keeper, place, quorum, total));
        if let Some(verdicts) = agreeing.next().zip(agreeing.next()).map(<[_; 2]>::from) {
            (self.proven, self.waiting_since) = (place.index, None);
            while self.verdicts.first_key_value().is_some_and(|(index, _)| *index <= place.index) {
                self.verdicts.pop_first();
            }
            return Ok(Some(Proof { place, quorum, rest: Seal::default(), verdicts }));
        }
        let mut dissent = given.iter().map(|(_, it)| it.total).filter(|other| *other != total);
        match dissent.next().zip(dissent.next()) {
            Some((one, other)) if one == other => {
                Err(Damaged(format!("both followers disagree at entry {}", place.index)))
            }
            _ => Ok(None),
        }
    }

    /// For how long the next entry has been seen to wait.
    pub fn waited(&mut self, now: Moment) -> Duration {
        now - *self.waiting_since.get_or_insert(now)
    }

    pub fn is_disputed(&self, index: u64, total: Seal) -> bool {
        self.verdicts.get(&index).is_some_and(|given| given.iter().any(|(_, it)| it.total != total))
    }

    /// Whether a later entry has two verdicts, as when a voter died just after it was replaced.
    pub fn is_overtaken(&self, index: u64) -> bool {
        self.verdicts.range(index + 1..).any(|(_, given)| given.len() >= 2)
    }
}

#[test]
fn two_matching_verdicts_prove_and_two_that_match_only_each_other_outvote() {
    let (place, quorum) =
        (Place { shard: twinrun_proto::ShardId(0), term: 1, index: 7 }, Quorum::default());
    // Each verdict is a voter, the total that it states, and the total that it sealed.
    for (verdicts, expected) in [
        (&[(1, 5, 5)][..], Ok(false)),
        (&[(1, 5, 5), (1, 5, 5)], Ok(false)),
        (&[(1, 5, 5), (2, 5, 5)], Ok(true)),
        (&[(1, 5, 5), (2, 5, 6)], Ok(false)),
        (&[(1, 5, 5), (2, 6, 6), (3, 5, 5)], Ok(true)),
        (&[(1, 5, 5), (2, 6, 6), (3, 7, 7)], Ok(false)),
        (&[(1, 5, 5), (2, 6, 6), (3, 6, 6)], Err(())),
        (&[(1, 5, 5), (2, 6, 6), (2, 5, 5)], Ok(true)),
    ] {
        let mut tally = Tally::default();
        for &(voter, total, sealed) in verdicts {
            let seal = Verdict::new(NodeId(voter), place, quorum, Seal(sealed)).seal;
            tally.record(NodeId(voter), EntryVerdict { index: 7, total: Seal(total), seal });
        }
        let proof = tally.prove((place, quorum), Seal(5));
        let proves =
            proof.map(|it| it.is_some_and(|it| it.proves(place.shard, Seal(5)))).map_err(drop);
        assert_eq!(proves, expected, "{verdicts:?}");
    }
}
