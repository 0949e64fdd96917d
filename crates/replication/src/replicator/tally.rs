//! A leader's count of verdicts. A quorum that match its own result prove an entry.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::{Proof, Scope, Verdict, Verdicts};
use twinrun_proto::view::REPLICAS;
use twinrun_proto::{Moment, NodeId, Quorum, Seal};

use crate::Log;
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
    pub fn has_several_verdicts(&self, index: u64) -> bool {
        self.verdicts.get(&index).is_some_and(|given| given.len() >= Quorum::ONE_IS_SOUND)
    }

    /// Proves that an entry gave rise to statements whose seals add up to `total`. Fails if two other
    /// voters agree with each other, and not with that, as one of them is sound.
    pub fn prove(&mut self, scope: Scope, total: Seal) -> Result<Option<Proof>, Damaged> {
        let Scope { place, electorate, needed } = scope;
        let given = self.verdicts.get(&place.index).map_or(&[][..], SmallVec::as_slice);
        // A damaged verdict would make a proof that its receiver refuses for the rest of the term.
        let agreeing =
            (given.iter().map(|(keeper, it)| Verdict { keeper: *keeper, seal: it.seal }))
                .filter(|verdict| *verdict == Verdict::new(verdict.keeper, scope, total));
        let verdicts: Verdicts = agreeing.take(needed).collect();
        if verdicts.keepers().len() == needed {
            (self.proven, self.waiting_since) = (place.index, None);
            while self.verdicts.first_key_value().is_some_and(|(index, _)| *index <= place.index) {
                self.verdicts.pop_first();
            }
            return Ok(Some(Proof { place, electorate, rest: Seal::default(), verdicts }));
        }
        let dissent = given.iter().map(|(_, it)| it.total).filter(|other| *other != total);
        let is_shared =
            |one| dissent.clone().filter(|it| *it == one).count() >= Quorum::ONE_IS_SOUND;
        match dissent.clone().any(is_shared) {
            true => Err(Damaged(format!("two followers disagree at entry {}", place.index))),
            false => Ok(None),
        }
    }

    /// For how long the next entry has been seen to wait.
    pub fn waited(&mut self, now: Moment) -> Duration {
        now - *self.waiting_since.get_or_insert(now)
    }

    pub fn is_disputed(&self, index: u64, total: Seal) -> bool {
        self.verdicts.get(&index).is_some_and(|given| given.iter().any(|(_, it)| it.total != total))
    }

    /// Whether a later entry has its verdicts, as when a voter died just after it was replaced.
    pub fn is_overtaken(&self, index: u64, log: &Log) -> bool {
        self.verdicts.range(index + 1..).any(|(later, given)| {
            log.membership_at(*later).is_some_and(|it| given.len() >= it.quorum().verdicts())
        })
    }
}

#[test]
fn a_quorum_of_matching_verdicts_proves_and_two_that_match_only_each_other_outvote() {
    let place = twinrun_proto::proof::Place { shard: twinrun_proto::ShardId(0), term: 1, index: 7 };
    // Each verdict is a voter, the total that it states, and the total that it sealed.
    for (needed, verdicts, expected) in [
        (2, &[(1, 5, 5)][..], Ok(false)),
        (2, &[(1, 5, 5), (1, 5, 5)], Ok(false)),
        (2, &[(1, 5, 5), (2, 5, 5)], Ok(true)),
        (2, &[(1, 5, 5), (2, 5, 6)], Ok(false)),
        (2, &[(1, 5, 5), (2, 6, 6), (3, 5, 5)], Ok(true)),
        (2, &[(1, 5, 5), (2, 6, 6), (3, 7, 7)], Ok(false)),
        (2, &[(1, 5, 5), (2, 6, 6), (3, 6, 6)], Err(())),
        (2, &[(1, 5, 5), (2, 6, 6), (2, 5, 5)], Ok(true)),
        (3, &[(1, 5, 5), (2, 5, 5)], Ok(false)),
        (3, &[(1, 5, 5), (2, 5, 5), (3, 6, 6)], Ok(false)),
        (3, &[(1, 5, 5), (2, 5, 5), (3, 6, 6), (4, 5, 5), (5, 5, 5)], Ok(true)),
        (3, &[(1, 5, 5), (2, 7, 7), (3, 6, 6), (4, 6, 6)], Err(())),
    ] {
        let (mut tally, scope) =
            (Tally::default(), Scope { place, electorate: Default::default(), needed });
        for &(voter, total, sealed) in verdicts {
            let seal = Verdict::new(NodeId(voter), scope, Seal(sealed)).seal;
            tally.record(NodeId(voter), EntryVerdict { index: 7, total: Seal(total), seal });
        }
        let proof = tally.prove(scope, Seal(5));
        let proves =
            proof.map(|it| it.is_some_and(|it| it.proves(place.shard, Seal(5)))).map_err(drop);
        assert_eq!(proves, expected, "{verdicts:?}");
    }
}
