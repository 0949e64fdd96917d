//! A leader's count of verdicts. Two that match its own result prove an entry.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::{Place, Proof, Verdict};
use twinrun_proto::view::REPLICAS;
use twinrun_proto::{Moment, NodeId, Seal};

use super::seats::Seats;
use crate::machine::entry::Agreement;
use crate::machine::{Applied, Machine, Note, Said};
use crate::peer::{EntryVerdicts, ReplicaMessage};

/// How many entries a follower may be behind and still be handed the lead.
const CAUGHT_UP_ENTRIES: u64 = 64;
const REPEAT_AFTER: Duration = Duration::from_millis(40);
const RECHECK_AFTER: Duration = Duration::from_millis(500);

/// What a proven entry gave rise to.
pub struct Proofs {
    pub said: Vec<(Said, Seal, Proof)>,
    pub notes: Vec<Note>,
}

pub struct Tally {
    term: u64,
    /// By seat: verdicts on entries that are not yet proven, in order.
    verdicts: [VecDeque<EntryVerdicts>; REPLICAS],
    /// By seat: the last entry that it has given verdicts on.
    reached: [u64; REPLICAS],
    proven: u64,
    /// Since when the next entry has waited.
    waiting_since: Option<Moment>,
}

/// One replica's verdicts on an entry that it has applied and synced.
pub fn verdicts_on(applied: &Applied, seats: &Seats) -> EntryVerdicts {
    let place = Place { shard: seats.shard, term: applied.term, index: applied.index };
    let verdict = |statement: &Seal| Verdict::new(seats.node(seats.mine), place, *statement).seal;
    let digest = applied.digest();
    let on_said = applied.seals.iter().map(verdict).collect();
    EntryVerdicts { index: applied.index, digest, on_digest: verdict(&digest), on_said }
}

impl Tally {
    pub fn new(term: u64) -> Self {
        let (verdicts, reached) = Default::default();
        Self { term, verdicts, reached, proven: 0, waiting_since: None }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// A repeat replaces what it repeats. `last` is the last index in the leader's log.
    pub fn record(&mut self, seat: usize, entries: Vec<EntryVerdicts>, last: u64) {
        for entry in entries.into_iter().filter(|entry| entry.index <= last) {
            self.reached[seat] = self.reached[seat].max(entry.index);
            let kept = &mut self.verdicts[seat];
            match kept.binary_search_by_key(&entry.index, |kept| kept.index) {
                Ok(at) => kept[at] = entry,
                Err(at) if entry.index > self.proven => kept.insert(at, entry),
                Err(_) => {}
            }
        }
    }

    pub fn forget(&mut self, seat: usize) {
        self.reached[seat] = 0;
    }

    pub fn is_caught_up(&self, seat: usize) -> bool {
        self.reached[seat] > 0 && self.reached[seat] + CAUGHT_UP_ENTRIES >= self.proven
    }

    /// Proves the next entry of this term, if it can, and with it all of earlier terms.
    /// Fails if the followers agree with each other and not with this replica.
    pub fn prove_next(
        &mut self,
        seats: &Seats,
        machine: &mut Machine,
    ) -> Result<Option<Proofs>, Damaged> {
        let Some(next) = machine.pending.iter().find(|applied| applied.term == self.term) else {
            return Ok(None);
        };
        let place = Place { shard: seats.shard, term: self.term, index: next.index };
        let given = self.given(seats, place.index);
        // A damaged verdict would make a proof that its receiver refuses for the rest of the term.
        let agrees = |(keeper, verdicts): &&(NodeId, &EntryVerdicts)| {
            let due = |statement: &Seal| Verdict::new(*keeper, place, *statement).seal;
            verdicts.digest == next.digest()
                && verdicts.on_digest == due(&verdicts.digest)
                && next.seals.iter().map(due).eq(verdicts.on_said.iter().copied())
        };
        let mut agreeing = given.iter().filter(agrees);
        let pair = match (agreeing.next(), agreeing.next()) {
            (Some(first), Some(second)) => [*first, *second],
            _ => {
                let others = |(node, _): &&(NodeId, _)| *node != seats.node(seats.mine);
                return match given.iter().filter(others).collect::<Vec<_>>()[..] {
                    [(_, a), (_, b)] if a.digest == b.digest && a.digest != next.digest() => {
                        Err(Damaged(format!("both followers disagree at entry {}", place.index)))
                    }
                    _ => Ok(None),
                };
            }
        };
        let proof = |pick: &dyn Fn(&EntryVerdicts) -> Seal| {
            let verdicts = pair.map(|(keeper, verdicts)| Verdict { keeper, seal: pick(verdicts) });
            Proof { place, verdicts }
        };
        let agreement = Agreement { digest: next.digest(), proof: proof(&|v| v.on_digest) };
        let Some(Applied { said, seals, notes, .. }) = machine.agree(agreement)? else {
            return Ok(None);
        };
        let said = said.into_iter().zip(seals).enumerate();
        let said = said.map(|(at, (said, seal))| (said, seal, proof(&|v| v.on_said[at]))).collect();
        drop(given);

        (self.proven, self.waiting_since) = (place.index, None);
        for verdicts in &mut self.verdicts {
            while verdicts.pop_front_if(|verdicts| verdicts.index <= place.index).is_some() {}
        }
        Ok(Some(Proofs { said, notes }))
    }

    /// Called at each heartbeat. Chases verdicts that are overdue, and returns true if the replicas
    /// have disagreed for so long, with no majority, that all of them should look for damage.
    pub fn chase(&mut self, now: Moment, seats: &mut Seats, machine: &Machine) -> bool {
        let Some(next) = machine.pending.iter().find(|applied| applied.term == self.term) else {
            return false;
        };
        let waited = now - *self.waiting_since.get_or_insert(now);
        let is_split = self.given(seats, next.index).iter().any(|(_, v)| v.digest != next.digest());
        let must_recheck = is_split && waited > RECHECK_AFTER;
        for seat in seats.peers() {
            if must_recheck {
                seats.send(seat, ReplicaMessage::Recheck);
            } else if waited > REPEAT_AFTER {
                seats.send(seat, ReplicaMessage::RepeatVerdicts { after: next.index - 1 });
            }
        }
        must_recheck
    }

    fn given(&self, seats: &Seats, index: u64) -> SmallVec<[(NodeId, &EntryVerdicts); REPLICAS]> {
        let of_seat = |seat: usize| {
            let verdicts = self.verdicts[seat].iter().find(|verdicts| verdicts.index >= index)?;
            (verdicts.index == index).then(|| (seats.node(seat), verdicts))
        };
        (0..REPLICAS).filter_map(of_seat).collect()
    }
}
