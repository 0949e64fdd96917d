//! The checks that a replica and its peers are what they seem: not copied, replaced or reverted.

use rand::Rng;
use twinrun_proto::disk::LogId;
use twinrun_proto::fence::Fence;
use twinrun_proto::{Incarnation, NodeId};

use super::reverts::{RevertWatch, Screening};
use super::{Host, Replicator};
use crate::forks::Forks;
use crate::message::Ages;
use crate::{Lineage, Log};

pub struct Origin {
    pub forks: Forks,
    /// See [`Replicator::set_abstains`].
    pub abstains: bool,
    /// The latest that a worker has shown.
    pub known_fence: Option<Fence>,
    /// Names a cold start that has forgotten commits which the archive has.
    pub refused_start: Option<twinrun_proto::Seal>,
    pub revert_watch: RevertWatch,
    /// The last term that this process has led, and how far any follower has said that it has the log.
    pub shared: Option<LogId>,
    /// A term that begins at or before this index may have been logged without an election.
    pub doubted: Option<u64>,
}

impl Origin {
    /// `stored` is the lineage of the checkpoint that the log continues.
    pub fn new(stored: Lineage, log: &Log) -> Self {
        Self {
            forks: Forks::new(stored, log),
            abstains: false,
            known_fence: None,
            refused_start: None,
            revert_watch: RevertWatch::default(),
            shared: None,
            doubted: Some(u64::MAX),
        }
    }
}

impl Replicator {
    pub(super) fn admits_ages(&mut self, host: &Host, from: NodeId, ages: Ages) -> bool {
        let (own, members) = ((host.now, self.me().incarnation), self.consensus.log().membership());
        let is_elector =
            |process| members.is_some_and(|all| all.electors().any(|it| it.incarnation == process));
        let screening = self.origin.revert_watch.screen(own, (from, ages), is_elector);
        if screening == Screening::Reincarnate {
            let cause = "its machine was reverted or suspended, or a peer's clock has leapt";
            self.give_up_vote(host, cause);
        }
        screening == Screening::Admit
    }

    /// A reverted leader may have given new entries the IDs of ones that it has forgotten. So it also
    /// drops those of its own that no follower has acknowledged, none of which it can have proven.
    pub fn give_up_vote(&mut self, host: &Host, cause: &str) {
        let (incarnation, log) = (Incarnation(self.rng.random()), self.consensus.log());
        tracing::warn!(shard = %log.shard(), cause, "a replica has lost time, and gives up its vote");
        let shared = self.origin.shared.filter(|it| it.term == log.last().term);
        match shared.map(|it| it.index.max(log.committed().index)) {
            Some(kept) if kept < log.last().index => {
                self.consensus.drop_from(kept + 1, incarnation)
            }
            _ => self.consensus.reincarnate(incarnation, None),
        }
        self.follow_consensus(host);
    }
}
