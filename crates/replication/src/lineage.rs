//! Tells a log from one that has run on by itself from the same past, as copies of a cluster's
//! disks do in a rehearsal.
//!
//! Such logs have one history ID, and may give different entries the same term and index. But copies
//! can only start with a cold election, whose first entry lists the random incarnations of the
//! processes that took part. So a replica remembers those entries, also after it has compacted them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Damaged, LogId, TERMS_PER_RECOVERY};
use twinrun_proto::fence::Fence;
use twinrun_proto::{NodeId, Seal, codec};

use crate::membership::ReplicaId;
use crate::{Log, Membership};

/// Each takes a restart of most of a shard's keepers at once, so this covers a cluster's life.
const GENERATIONS_KEPT: usize = 1024;
/// The first byte of a stored head that has a lineage in front of it.
const HEAD_MARKER: u8 = 0x82;
/// The same in releases 0.3 and 0.4, whose lineages list no recoveries.
const EARLIER_HEAD_MARKER: u8 = 0x81;

/// The entry that begins a term with no voters, as the winner of a cold election does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Generation {
    pub begins: LogId,
    /// Of the entry's membership.
    seal: Seal,
    /// The nodes whose word joins it to the log before it: one that voted as the very process which that
    /// log lists, or else all that voted. Release 0.5 and earlier always stored all.
    supporters: Vec<NodeId>,
    /// Voters were promoted in that term. The entry was secured by then, so every later leader
    /// has it too, whether or not this replica has seen a proof.
    is_established: bool,
}

impl Generation {
    fn name(&self) -> Seal {
        self.seal + Seal(self.begins.term)
    }

    /// Whether it rests on disks alone, as no process from before it is known to have voted.
    pub fn is_cold_start(&self) -> bool {
        self.supporters.len() != 1
    }

    pub fn rests_on(&self, node: NodeId) -> bool {
        self.supporters.contains(&node)
    }

    /// Whether nothing can have committed in its term, and no keeper was done without.
    pub fn came_to_nothing(&self) -> bool {
        !self.is_established && !self.begins.term.is_multiple_of(TERMS_PER_RECOVERY)
    }
}

/// A forced election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Recovery {
    term: u64,
    /// The end of the log that it went on from.
    source: LogId,
}

/// Where one log comes from, and how far it has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// Every one that begins after the index `known_after`, in order.
    generations: Vec<Generation>,
    known_after: u64,
    last_term: u64,
    committed: u64,
    last_index: u64,
    /// In order. None is ever forgotten, as a disk that one did without may return at any time.
    forced: Vec<Recovery>,
}

impl Lineage {
    /// Of a store that ends with this entry, and does not say what came before.
    pub fn unknown(last: LogId) -> Self {
        let LogId { term, index } = last;
        let (known_after, committed, last_index) = (index, index, index);
        Self { known_after, last_term: term, committed, last_index, ..Self::default() }
    }

    /// Of a split's child that begins with this membership. A rehearsal that makes the same split lists
    /// other incarnations, so the charter tells the two apart as a founding election would.
    pub fn chartered(membership: &Membership) -> Self {
        let (begins, seal) = (LogId::FIRST, membership.seal());
        let generation = Generation { begins, seal, supporters: Vec::new(), is_established: true };
        Self { generations: vec![generation], known_after: 0, ..Self::unknown(begins) }
    }

    /// The seal of the charter that this log is known to begin with. Unlike an election, it had no votes.
    pub(crate) fn charter(&self) -> Option<Seal> {
        let first = self.generations.first()?;
        (first.begins == LogId::FIRST && first.supporters.is_empty()).then_some(first.seal)
    }

    /// Whether this is the membership of its first entry.
    pub(crate) fn begins_with(&self, membership: &Membership) -> bool {
        let first = self.generations.first();
        first.is_some_and(|it| it.begins == LogId::FIRST && it.seal == membership.seal())
    }

    /// What to store with a checkpoint that is otherwise described by `head`.
    pub fn wrap(&self, head: &[u8]) -> Bytes {
        codec::encode(&(HEAD_MARKER, self, head))
    }

    /// The reverse. A restored store has no lineage, and neither has one of an earlier release.
    pub fn unwrap(stored: &[u8]) -> Result<(Option<Self>, &[u8]), Damaged> {
        let decoded = match stored {
            [HEAD_MARKER, rest @ ..] => codec::decode(rest),
            [EARLIER_HEAD_MARKER, rest @ ..] => {
                codec::decode(rest).map(|(generations, known_after, term, index, head)| {
                    (
                        Self { generations, known_after, ..Self::unknown(LogId { term, index }) },
                        head,
                    )
                })
            }
            _ => return Ok((None, stored)),
        };
        decoded.map(|(lineage, head)| (Some(lineage), head)).map_err(|it| Damaged(it.to_string()))
    }

    /// Of the part of the log that ends with this committed entry.
    pub fn through(&self, last: LogId) -> Self {
        let count = self.generations.partition_point(|it| it.begins.index <= last.index);
        let (generations, known_after) = (self.generations[..count].to_vec(), self.known_after);
        let forced = self.forced.iter().copied().filter(|it| it.term <= last.term).collect();
        Self {
            generations,
            forced,
            known_after: known_after.min(last.index),
            ..Self::unknown(last)
        }
    }

    /// Reads the generations that the log holds, and keeps those that it has compacted.
    pub(crate) fn follow(&mut self, log: &Log) {
        let base = log.base();
        if self.committed < base.index {
            *self = Self::unknown(base);
        }
        self.generations.retain(|it| it.begins.index <= base.index);
        self.forced.retain(|it| it.term <= base.term);
        let compacted = self.generations.len();
        let has_voters =
            |index| log.membership_at(index).is_some_and(|it| it.voters().next().is_some());
        let mut end = log.last();
        while end.term > base.term
            && let Some(before) = log.last_not_after(LogId { term: end.term - 1, index: end.index })
        {
            let begins = LogId { term: end.term, index: before.index + 1 };
            if let Some(members) = log.membership_at(begins.index)
                && members.is_founded()
                && !has_voters(begins.index)
            {
                let (seal, is_established) = (members.seal(), has_voters(end.index));
                let listed = log.membership_at(before.index);
                let is_listed = |it: &ReplicaId| listed.is_some_and(|all| all.is_elector(*it));
                let supporters = match members.named().find(is_listed) {
                    Some(process) => vec![process.node],
                    None => members.named().map(|it| it.node).collect(),
                };
                self.generations.push(Generation { begins, seal, supporters, is_established });
            }
            if begins.term.is_multiple_of(TERMS_PER_RECOVERY) {
                self.forced.push(Recovery { term: begins.term, source: before });
            }
            end = before;
        }
        self.forced.sort_by_key(|it| it.term);
        self.generations[compacted..].reverse();
        if let Some(at_base) = self.generations.iter_mut().find(|it| it.begins.term == base.term) {
            at_base.is_established |= has_voters(end.index);
        }
        self.known_after = self.known_after.min(base.index);
        let surplus = self.generations.len().saturating_sub(GENERATIONS_KEPT);
        if let Some(forgotten) = self.generations.drain(..surplus).next_back() {
            self.known_after = forgotten.begins.index;
        }
        self.advance(log);
    }

    /// Enough in place of [`Lineage::follow`] while the log's last term and membership are the same.
    pub(crate) fn advance(&mut self, log: &Log) {
        LogId { term: self.last_term, index: self.last_index } = log.last();
        self.committed = log.committed().index;
    }

    /// Names the last generation. Two logs with the same one have not forked.
    pub fn tip(&self) -> Seal {
        self.generations.last().map_or(Seal::default(), Generation::name)
    }

    /// Every tip that a replica of this run can have had at a commit so far. `None` if there may be more,
    /// because the beginning is not known or a forced recovery may have given up a generation.
    pub fn tips_so_far(&self) -> Option<Vec<Seal>> {
        let tips = self.generations.iter().map(Generation::name).chain([Seal::default()]);
        (!self.is_partial() && self.last_term < TERMS_PER_RECOVERY).then(|| tips.collect())
    }

    /// Of the last generation, established or not.
    pub fn election_term(&self) -> u64 {
        self.generations.last().map_or(0, |it| it.begins.term)
    }

    /// The term of the last generation that the other log has too, or 0. One that the other has no record
    /// of counts only if the two are known to have the `same_past`.
    pub(crate) fn last_shared_election(&self, other: &Self, same_past: bool) -> u64 {
        let is_shared = |it: &&Generation| if same_past { !other.lacks(it) } else { other.has(it) };
        self.generations.iter().rfind(is_shared).map_or(0, |it| it.begins.term)
    }

    /// Whether the log has a beginning of which this says nothing.
    pub(crate) fn is_partial(&self) -> bool {
        self.known_after > 0
    }

    pub(crate) fn elections_after(&self, term: u64) -> &[Generation] {
        &self.generations[self.generations.partition_point(|it| it.begins.term <= term)..]
    }

    pub(crate) fn last_cold_start(&self, through_term: u64) -> Option<&Generation> {
        self.generations.iter().rfind(|it| it.begins.term <= through_term && it.is_cold_start())
    }

    pub(crate) fn last_established(&self) -> Option<&Generation> {
        self.generations.iter().rfind(|it| it.is_established)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.last_term == 0
    }

    /// Whether a log with this lineage continues one with that.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.committed >= other.committed && other.leads_to(self)
    }

    /// The end of the log.
    pub fn last(&self) -> LogId {
        LogId { term: self.last_term, index: self.last_index }
    }

    /// The number of this log's last forced recovery. Its term may show a later one, which only another
    /// run of the cluster has had.
    pub fn recoveries(&self) -> u64 {
        self.forced.last().map_or(0, |last| last.term / TERMS_PER_RECOVERY)
    }

    /// The entry and the membership of the last election that shuts out former disks. That is the first
    /// to have lasted since a forced recovery, or on a disk that `was_moved`, the latest of all.
    pub(crate) fn fencing_election(&self, was_moved: bool) -> Option<(LogId, Seal)> {
        let mut established = self.generations.iter().filter(|it| it.is_established);
        let election = match was_moved {
            true => established.next_back(),
            false => self
                .forced
                .last()
                .and_then(|forced| established.find(|it| it.begins.term >= forced.term)),
        };
        election.map(|it| (it.begins, it.seal))
    }

    /// Whether this log lacks the fence's election, and no operator has chosen it since.
    pub(crate) fn is_shut_out_by(&self, fence: &Fence) -> bool {
        let (begins, seal) = (fence.election, fence.membership);
        self.lacks(&Generation { begins, seal, supporters: Vec::new(), is_established: true })
            && self.forced.last().is_none_or(|forced| forced.term <= begins.term)
    }

    /// Whether a forced recovery of this log did without a better one, which ends at `last`. Any entry
    /// of that one may have been confirmed, as a replica learns of a commit only from a later entry.
    pub fn gave_up(&self, last: LogId) -> bool {
        self.forced.iter().any(|it| last > it.source && last.term < it.term)
    }

    /// Whether this log parts from the other only at a forced recovery that gave that one up. A
    /// rehearsal has parted from production before, at the election that started its copies.
    pub(crate) fn overrules(&self, other: &Self) -> bool {
        let parting = self.generations.iter().find(|it| !it.came_to_nothing() && other.lacks(it));
        self.gave_up(other.last())
            && parting.is_some_and(|it| it.begins.term.is_multiple_of(TERMS_PER_RECOVERY))
    }

    /// Whether no one run of the group can have written both logs, or one was given up for the other.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.gave_up(other.last())
            || other.gave_up(self.last())
            || self.generations.iter().any(|it| other.rules_out(it))
            || other.generations.iter().any(|it| self.rules_out(it))
    }

    /// For the lineages of two committed logs: the last index that they share, if this log has gone on from
    /// there in place of entries that the `earlier` one has. A log that is only behind has not.
    pub fn diverges_after(&self, earlier: &Self) -> Option<u64> {
        let first_own = |one: &Self, other: &Self| {
            one.generations.iter().find(|it| other.lacks(it)).map(|it| it.begins.index)
        };
        let own = first_own(self, earlier).filter(|index| *index <= earlier.committed)?;
        Some(first_own(earlier, self).map_or(own, |theirs| theirs.min(own)) - 1)
    }

    /// Names the last election that rested on disks alone, which may have been old ones or copies. `None`
    /// if that founded the group, or if an operator has chosen this log since.
    pub fn unforced_cold_start(&self) -> Option<Seal> {
        self.last_unforced_cold_start().map(Generation::name)
    }

    fn last_unforced_cold_start(&self) -> Option<&Generation> {
        let last = self.generations.iter().rposition(Generation::is_cold_start)?;
        let (before, start) = (&self.generations[..last], &self.generations[last]);
        let is_forced = self.forced.last().is_some_and(|it| it.term >= start.begins.term);
        let is_restart = before.iter().any(|it| it.is_established);
        (is_restart && !is_forced).then_some(start)
    }

    /// Whether that election has gone on without entries of this committed log, and no operator has
    /// accepted their loss. `has_other_end` says that this log has another entry in place of its last.
    pub fn has_forgotten(&self, committed: &Self, has_other_end: bool) -> bool {
        let Some(start) = self.last_unforced_cold_start() else { return false };
        !committed.has(start)
            && self.recoveries() <= committed.recoveries()
            && (has_other_end || !self.through(start.begins).supersedes(committed))
    }

    /// Whether only one of the two logs can have begun this term with a certain generation. If both have
    /// entries of the term, those are different entries, although they may have the same IDs.
    pub(crate) fn differs_in_term(&self, other: &Self, term: u64) -> bool {
        let has_more = |one: &Self, other: &Self| {
            one.generations.iter().any(|it| it.begins.term == term && other.lacks(it))
        };
        has_more(self, other) || has_more(other, self)
    }

    /// Whether this log lacks the other's last established generation.
    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        other.last_established().is_some_and(|it| self.lacks(it))
    }

    /// Whether a store with this lineage can hold the beginning of a log with that one.
    pub(crate) fn leads_to(&self, log: &Self) -> bool {
        !self.conflicts_with(log) && !self.generations.iter().any(|it| log.lacks(it))
    }

    pub(crate) fn lacks(&self, generation: &Generation) -> bool {
        let LogId { term, index } = generation.begins;
        (index > self.known_after || term > self.last_term) && !self.has(generation)
    }

    pub(crate) fn has(&self, generation: &Generation) -> bool {
        let found = self.generations.binary_search_by_key(&generation.begins, |it| it.begins);
        found.is_ok_and(|at| self.generations[at].seal == generation.seal)
    }

    /// A log that is only behind has no entry of that term or a later one, and no commit in its place.
    /// A later term may have replaced a generation that was not established. But even that one had the
    /// only leader of its term, whose log held every earlier commit.
    fn rules_out(&self, generation: &Generation) -> bool {
        let LogId { term, index } = generation.begins;
        let has_passed = self.last_term >= term || self.committed >= index;
        let may_have_replaced = !generation.is_established && self.last_term > term;
        has_passed && !may_have_replaced && self.lacks(generation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each generation is a term, an index and a seal, and is established unless that is 0.
    fn lineage(generations: &[(u64, u64, u64)], last_term: u64, committed: u64) -> Lineage {
        let generation = |&(term, index, seal)| Generation {
            begins: LogId { term, index },
            seal: Seal(seal),
            supporters: Vec::new(),
            is_established: seal != 0,
        };
        let generations = generations.iter().map(generation).collect();
        let last = LogId { term: last_term, index: committed };
        Lineage { generations, known_after: 0, ..Lineage::unknown(last) }
    }

    #[test]
    fn a_log_diverges_where_either_has_an_election_of_its_own() {
        let (founding, restart) = ((1, 1, 7), (2, 50, 8));
        let earlier = lineage(&[founding, restart], 2, 100);
        for (case, log, expected) in [
            ("behind", lineage(&[founding], 1, 40), None),
            ("restarted", lineage(&[founding, restart, (3, 101, 9)], 3, 200), None),
            ("one entry lost", lineage(&[founding, restart, (3, 100, 9)], 3, 200), Some(99)),
            ("the same IDs again", lineage(&[founding, (2, 50, 9)], 2, 200), Some(49)),
            ("a tail that was replaced", lineage(&[founding, (2, 55, 9)], 2, 60), Some(49)),
        ] {
            assert_eq!(log.diverges_after(&earlier), expected, "{case}");
        }
    }

    #[test]
    fn a_cold_start_has_forgotten_what_no_operator_has_given_up() {
        let (founding, restart, term) = ((1, 1, 7), (2, 50, 8), TERMS_PER_RECOVERY);
        let archived = lineage(&[founding, restart], 2, 100);
        let recovered = |since: &[(u64, u64, u64)]| Lineage {
            forced: vec![Recovery { term, source: LogId { term: 1, index: 40 } }],
            ..lineage(&[&[founding, (term, 41, 9)], since].concat(), term + 1, 60)
        };
        for (case, log, is_checked, has_forgotten) in [
            ("restored", lineage(&[founding], 1, 40), false, false),
            ("a follower that is behind", lineage(&[founding, restart], 2, 60), true, false),
            ("restarted", lineage(&[founding, restart, (3, 101, 9)], 3, 102), true, false),
            ("one entry lost", lineage(&[founding, restart, (3, 100, 9)], 3, 102), true, true),
            ("not committed", lineage(&[founding, restart, (3, 101, 0)], 3, 89), true, false),
            ("longer, from an old disk", lineage(&[founding, (5, 150, 9)], 5, 200), true, true),
            ("recovered", recovered(&[]), false, false),
            ("recovered, and restarted", recovered(&[(term + 1, 50, 6)]), true, false),
        ] {
            assert_eq!(log.unforced_cold_start().is_some(), is_checked, "{case}");
            assert_eq!(log.has_forgotten(&archived, false), has_forgotten, "{case}");
        }
        let replaced = lineage(&[founding, (2, 45, 5)], 2, 500);
        assert!(replaced.has_forgotten(&recovered(&[]), false));
        let other_tail = lineage(&[founding, restart, (3, 101, 9)], 3, 102);
        assert!(other_tail.has_forgotten(&archived, true));
    }

    #[test]
    fn only_logs_that_no_one_run_can_have_written_conflict() {
        let founding = (1, 1, 7);
        let ours = lineage(&[founding, (4, 50, 8)], 6, 90);
        let unknown = |term, index| Lineage::unknown(LogId { term, index });
        for (case, theirs, conflicts) in [
            ("empty", Lineage::default(), false),
            ("behind", lineage(&[founding], 3, 49), false),
            ("behind, after a vain election", lineage(&[founding, (3, 50, 0)], 3, 49), false),
            (
                "a vain election in our last term",
                lineage(&[founding, (4, 50, 8), (6, 95, 0)], 6, 60),
                true,
            ),
            (
                "a vain election that lacks commits",
                lineage(&[founding, (4, 50, 8), (7, 90, 0)], 7, 60),
                true,
            ),
            (
                "a vain election that lacks none",
                lineage(&[founding, (4, 50, 8), (7, 91, 0)], 7, 60),
                false,
            ),
            ("ahead", lineage(&[founding, (4, 50, 8), (7, 91, 9)], 9, 200), false),
            ("with no store", unknown(5, 70), false),
            ("another election in that term", lineage(&[founding, (4, 50, 9)], 4, 49), true),
            ("shorter, with lower terms", lineage(&[founding, (2, 40, 9)], 2, 39), true),
            ("shorter, with higher terms", lineage(&[founding, (8, 40, 9)], 8, 39), true),
            ("longer, with lower terms", lineage(&[founding, (2, 95, 9)], 2, 500), true),
            ("longer, with higher terms", lineage(&[founding, (8, 95, 9)], 8, 500), true),
            ("never restarted", lineage(&[founding], 1, 50), true),
            ("forked since", lineage(&[founding, (4, 50, 8), (7, 90, 9)], 7, 89), true),
            ("with no store, and too old a term", unknown(3, 70), true),
        ] {
            let found = [ours.conflicts_with(&theirs), theirs.conflicts_with(&ours)];
            assert_eq!(found, [conflicts; 2], "{case}");
        }
    }

    #[test]
    fn a_log_supersedes_only_its_own_past() {
        let founding = (1, 1, 7);
        let ours = lineage(&[founding, (4, 50, 8)], 6, 90);
        let recovered = (TERMS_PER_RECOVERY, 9, 9);
        for (case, theirs, supersedes) in [
            ("shorter", lineage(&[founding, (4, 50, 8)], 6, 89), false),
            ("continued", lineage(&[founding, (4, 50, 8), (7, 91, 9)], 9, 200), true),
            ("forked", lineage(&[founding, (8, 40, 9)], 8, 500), false),
            ("recovered", lineage(&[founding, recovered], TERMS_PER_RECOVERY, 200), false),
        ] {
            assert_eq!(theirs.supersedes(&ours), supersedes, "{case}");
        }
    }

    #[test]
    fn a_recovery_conflicts_with_every_log_that_is_ahead_of_its_source() {
        let (founding, term) = ((1, 1, 7), TERMS_PER_RECOVERY);
        let forced = vec![Recovery { term, source: LogId { term: 3, index: 50 } }];
        let recovered = Lineage { forced, ..lineage(&[founding, (term, 51, 9)], term, 90) };
        for (case, last_term, last_index, conflicts) in [
            ("level", 3, 50, false),
            ("behind", 3, 45, false),
            ("longer, in a term that the source has left", 2, 70, false),
            ("one entry more, not known to be committed", 3, 51, true),
            ("shorter, in a later term", 4, 45, true),
        ] {
            let theirs = Lineage { last_index, ..lineage(&[founding], last_term, 40) };
            let found = [recovered.conflicts_with(&theirs), theirs.conflicts_with(&recovered)];
            assert_eq!(found, [conflicts; 2], "{case}");
        }
    }

    #[test]
    fn a_head_of_an_earlier_release_is_read() {
        let stored = lineage(&[(1, 1, 7)], 2, 9);
        let fields = (&stored.generations, 0_u64, 2_u64, 9_u64);
        let head = codec::encode(&(EARLIER_HEAD_MARKER, fields, &b"head"[..]));
        assert_eq!(Lineage::unwrap(&head), Ok((Some(stored), &b"head"[..])));
    }

    #[test]
    fn a_head_is_read_with_a_lineage_or_without() {
        let stored = lineage(&[(1, 1, 7)], 2, 9);
        assert_eq!(Lineage::unwrap(&stored.wrap(b"head")), Ok((Some(stored), &b"head"[..])));
        assert_eq!(Lineage::unwrap(b"\x80head"), Ok((None, &b"\x80head"[..])));
    }
}
