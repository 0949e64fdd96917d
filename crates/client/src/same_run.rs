//! Keeps a keeper's own client from using a keeper of a running rehearsal, whose proofs are valid too.
//!
//! Each keeper tells the lineages that the directory has had in its run of the cluster. A rehearsal
//! has none in common with production. Only one keeper is faulty, so a run that two show is real.

use std::collections::{BTreeMap, BTreeSet};

use twinrun_proto::{NodeId, Seal};

pub(crate) struct SameRun {
    /// The lineages of the process that this client is part of.
    own: BTreeSet<Seal>,
    /// The keepers that have answered on their current links. One that no directory has yet spoken
    /// to has no lineage.
    shown: BTreeMap<NodeId, BTreeSet<Seal>>,
    verdicts: BTreeMap<NodeId, bool>,
}

impl SameRun {
    pub fn new(own: BTreeSet<Seal>) -> Self {
        Self { own, shown: BTreeMap::new(), verdicts: BTreeMap::new() }
    }

    pub fn set_own(&mut self, lineages: BTreeSet<Seal>) {
        self.own = lineages;
    }

    /// Each of a keeper's lanes speaks for itself.
    pub fn hear(&mut self, link: NodeId, lineages: Vec<Seal>) {
        self.shown.entry(link).or_default().extend(lineages);
    }

    /// The next link may lead to another process.
    pub fn forget(&mut self, link: NodeId) {
        self.shown.remove(&link);
        self.verdicts.remove(&link);
    }

    pub fn admits(&self, link: NodeId) -> bool {
        self.verdicts.get(&link) == Some(&true)
    }

    /// Returns the links whose verdict is new, each with whether it may now be used.
    pub fn judge(&mut self) -> Vec<(NodeId, bool)> {
        let mut changed: Vec<_> =
            self.shown.keys().filter_map(|it| Some((*it, self.verdict(*it)?))).collect();
        changed.retain(|(link, verdict)| self.verdicts.insert(*link, *verdict) != Some(*verdict));
        changed
    }

    /// `None` while no other keeper is known to be of any run.
    fn verdict(&self, link: NodeId) -> Option<bool> {
        let theirs = &self.shown[&link];
        if theirs.is_empty() {
            return Some(true);
        }
        let peers = self.shown.iter().filter(|(other, _)| **other != link).map(|(_, it)| it);
        let mut others = peers.chain([&self.own]).flatten().peekable();
        others.peek()?;
        Some(others.any(|it| theirs.contains(it)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seals<T: FromIterator<Seal>>(numbers: &[u64]) -> T {
        numbers.iter().copied().map(Seal).collect()
    }

    #[test]
    fn a_keeper_that_shows_a_run_is_used_only_if_a_second_is_of_it() {
        type Lineages = &'static [u64];
        let table: [(Lineages, Lineages, Lineages, bool); 7] = [
            (&[1], &[1], &[9], false),
            (&[1], &[], &[9], false),
            (&[], &[1], &[9], false),
            (&[1], &[], &[2, 1], true),
            (&[1], &[2], &[2], true),
            (&[1], &[1], &[], true),
            (&[], &[], &[9], false),
        ];
        for row @ (own, third, theirs, is_admitted) in table {
            let mut run = SameRun::new(seals(own));
            run.hear(NodeId(1), seals(theirs));
            run.hear(NodeId(2), seals(third));
            run.judge();
            assert_eq!(run.admits(NodeId(1)), is_admitted, "{row:?}");
        }
    }

    /// A rehearsal's keeper shows none while its directory is down, and its shards may still serve.
    #[test]
    #[should_panic(expected = "it is believed")]
    fn known_issue_a_rehearsals_keeper_that_shows_no_run_is_not_used() {
        let (mut run, [stray, sound]) = (SameRun::new(seals(&[1])), [1, 2].map(NodeId));
        run.hear(stray, seals(&[]));
        run.hear(sound, seals(&[1]));
        run.judge();
        assert!(!run.admits(stray), "it is believed");
    }

    #[test]
    fn a_link_is_used_once_it_has_answered_and_again_once_this_keeper_has_caught_up() {
        let (mut run, link) = (SameRun::new(seals(&[1])), NodeId(1));
        assert!(run.judge().is_empty() && !run.admits(link));
        run.hear(link, seals(&[2]));
        assert_eq!(run.judge(), [(link, false)]);
        run.set_own(seals(&[2, 1]));
        assert_eq!(run.judge(), [(link, true)]);
        assert!(run.judge().is_empty());
        run.forget(link);
        assert!(!run.admits(link));
    }
}
