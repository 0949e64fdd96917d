//! Decides whether a keeper that starts in a new place may open its replicas.
//!
//! Copies of a cluster's disks and credentials would form a second cluster whose proofs are valid in
//! the first, and no message could tell the two apart. So they must not start. Replication is safe
//! with one wrong disk in each shard. A disk that is away from its [`Home`] is therefore admitted
//! only on evidence that it is the only such disk: all its peers answer, and each is at home.
//! Silence admits nothing, as the silent peer may be another copy.
//!
//! Some copies pass for being at home: those of an earlier release, and those of a volume whose clones
//! keep its serial number. But a second cluster within reach of the first needs other addresses. So
//! a keeper at a new address starts only beside one that already runs, and never beside its original.

mod home;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use twinrun_proto::timeline::Affiliation;
use twinrun_proto::view::{Role, View};
use twinrun_proto::{Name, NodeId, ShardId};

pub use self::home::Home;

/// A keeper that has opened no replica yet.
pub struct Arrival {
    keeper: NodeId,
    machine: Name,
    saved_view: Arc<View>,
    /// The newest that a peer has shown in the last round of answers.
    heard_view: Option<Arc<View>>,
    is_away: bool,
    has_new_address: bool,
    /// This is never unset. Copies that wait within reach of their cluster would otherwise replace
    /// its keepers one by one, during a rolling restart.
    has_met_original: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Admission {
    Granted,
    /// Another process runs as this keeper, or has since this one started.
    OriginalRuns,
    /// These keepers have yet to answer, from their own homes if this disk is away.
    Awaits(Vec<String>),
    /// It has a new address, and no other keeper runs.
    AwaitsCluster,
    /// This peer runs on the same machine, so their two replicas could confirm writes that no other
    /// machine holds.
    SharesMachine(String),
}

impl Arrival {
    /// `is_away` if the disk is not in its recorded home.
    pub fn new(keeper: NodeId, machine: Name, saved_view: Arc<View>, is_away: bool) -> Self {
        let (heard_view, has_new_address, has_met_original) = Default::default();
        Self { keeper, machine, saved_view, heard_view, is_away, has_new_address, has_met_original }
    }

    /// For a keeper that has run on this disk before, and now has this address.
    #[must_use]
    pub fn returning_at(self, address: &str) -> Self {
        let listed = self.saved_view.nodes.get(&self.keeper);
        let has_new_address = listed.is_some_and(|it| !is_same_place(&it.address, address));
        Self { has_new_address, ..self }
    }

    pub fn may_be_copy(&self) -> bool {
        self.is_away || self.has_new_address
    }

    /// Where to ask in the next round.
    pub fn addresses(&self) -> BTreeSet<String> {
        let views = self.heard_view.iter().chain([&self.saved_view]);
        views.flat_map(|it| it.with_role(Role::Keeper)).map(|(_, it)| it.address.clone()).collect()
    }

    /// Whether one of the answers is from another process that has opened this keeper's replicas.
    pub fn finds_original(&self, answers: &[(NodeId, Affiliation)]) -> bool {
        self.of_this_timeline(answers).any(|(from, it)| {
            *from == self.keeper
                && matches!(it, Affiliation::Member { .. } | Affiliation::Viewless(_))
        })
    }

    /// Takes one round of answers. With none, it admits a keeper that is where it was.
    pub fn judge(&mut self, answers: &[(NodeId, Affiliation)]) -> Admission {
        self.has_met_original |= self.may_be_copy() && self.finds_original(answers);
        let views = self.of_this_timeline(answers).filter_map(|(_, answer)| match answer {
            Affiliation::Member { view, .. } => Some(view),
            _ => None,
        });
        self.heard_view = views.max_by_key(|view| view.version).cloned();
        if self.has_met_original {
            return Admission::OriginalRuns;
        }

        // A copy's own view may have any version, as it may have run elsewhere.
        let is_better = |it: &&Arc<View>| self.is_away || it.version > self.saved_view.version;
        let view = self.heard_view.as_ref().filter(is_better).unwrap_or(&self.saved_view);
        let has_moved = view.nodes.get(&self.keeper).is_some_and(|it| it.machine != self.machine);
        let says = |peer: NodeId, such: &dyn Fn(&Affiliation) -> bool| {
            self.of_this_timeline(answers).any(|(from, answer)| *from == peer && such(answer))
        };
        let peers = view.nodes.keys().copied().filter(|it| view.share_a_shard(self.keeper, *it));
        let mut awaited = BTreeSet::new();
        if has_moved {
            let is_here = |answer: &Affiliation| answer.voting_machine() == Some(&self.machine);
            if let Some(peer) = peers.clone().find(|peer| says(*peer, &is_here)) {
                return Admission::SharesMachine(view.name_of(peer));
            }
            // A peer that is listed on this machine starts without asking, so it must be heard to
            // have left. Any other makes this same check before it votes here. Some peer must
            // answer, as the saved view may be too old to say who is listed here.
            let is_silent = |peer: &NodeId| !says(*peer, &|it| it.voting_machine().is_some());
            let are_all_silent = peers.clone().all(|peer| is_silent(&peer));
            let is_needed = |it: &NodeId| are_all_silent || view.nodes[it].machine == self.machine;
            awaited.extend(peers.clone().filter(is_silent).filter(is_needed));
        }
        if self.is_away {
            // The directory's keepers have the cluster's view, and so know who the peers are.
            let judges = peers.chain(view.replicas(ShardId::DIRECTORY));
            let is_at_home =
                |it: &Affiliation| matches!(it, Affiliation::Member { is_on_probation: false, .. });
            awaited.extend(judges.filter(|it| *it != self.keeper && !says(*it, &is_at_home)));
        }
        let mut names: Vec<_> = awaited.into_iter().map(|keeper| view.name_of(keeper)).collect();
        names.sort();
        if !names.is_empty() {
            Admission::Awaits(names)
        } else if self.has_new_address && self.heard_view.is_none() {
            Admission::AwaitsCluster
        } else {
            Admission::Granted
        }
    }

    /// A keeper with an empty disk counts too. It may be waiting for this one's view, as at a founding.
    fn of_this_timeline<'a>(
        &self,
        answers: &'a [(NodeId, Affiliation)],
    ) -> impl Iterator<Item = &'a (NodeId, Affiliation)> + use<'a> {
        let timeline = self.saved_view.history;
        answers.iter().filter(move |(_, answer)| answer.history().is_none_or(|it| it == timeline))
    }
}

/// The port of a loopback address does not count, as `twinrun dev` may choose others at each start.
fn is_same_place(listed: &str, address: &str) -> bool {
    match [listed, address].map(str::parse::<SocketAddr>) {
        [Ok(listed), Ok(address)] if listed.ip().is_loopback() => listed.ip() == address.ip(),
        _ => listed == address,
    }
}
