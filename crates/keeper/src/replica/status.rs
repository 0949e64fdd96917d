//! What a replica tells operators and the directory about itself.

use twinrun_proto::admin::{ReplicaRole, ShardStatus};
use twinrun_proto::disk::Table;
use twinrun_proto::fence::Fence;
use twinrun_proto::view::{ShardEpoch, View};
use twinrun_proto::{Moment, NodeId, Quorum};
use twinrun_replication::{Fork, Membership, VotingStatus};

use super::Replica;
use crate::env::Env;

impl Replica {
    pub fn is_leader(&self) -> bool {
        self.replicator.is_leader()
    }

    /// Whether the shard would stay down if this keeper rebooted now, for want of a demotion.
    pub fn awaits_demotion(&self, now: Moment) -> bool {
        self.replicator.is_voter() && self.replicator.misses_elector(now)
    }

    pub fn unreachable_newcomers(&self) -> impl Iterator<Item = NodeId> {
        self.replicator.unreachable_newcomers()
    }

    /// The work that it finishes in a second, if it leads and takes requests.
    pub fn load(&self) -> Option<u32> {
        self.leader.as_ref().map(|leader| leader.load())
    }

    /// If it leads.
    pub fn stretch(&self) -> Option<f64> {
        self.leader.as_ref().map(|leader| leader.stretch())
    }

    /// If it leads.
    pub fn best_cut(&self, env: &Env) -> Option<u16> {
        self.leader.as_ref()?.best_cut(env)
    }

    /// Whether it votes in a group that has a leader, and has a store to give verdicts from.
    pub fn is_voting(&self, now: Moment) -> bool {
        self.replicator.standing(now) == VotingStatus::Voter && self.can_apply()
    }

    /// Whether the shard is moving to or from this keeper, and does not count on it meanwhile.
    pub fn is_in_transit(&self, now: Moment, keeper: NodeId) -> bool {
        let placement = self.replicator.placement();
        (placement.joining.contains(&keeper) || placement.leaving.contains(&keeper))
            && !self.replicator.is_voter()
            && self.replicator.is_spared(now)
    }

    /// See [`Replicator::note_newcomer`](twinrun_replication::Replicator::note_newcomer).
    pub fn note_newcomer(&mut self) {
        self.replicator.note_newcomer();
    }

    pub fn file_bytes(&self) -> u64 {
        Table::ALL.into_iter().map(|table| self.table_bytes(table)).sum()
    }

    pub fn table_bytes(&self, table: Table) -> u64 {
        self.state.tables.store.file_bytes(table)
    }

    pub fn is_new_on_disk(&self) -> bool {
        self.is_new_on_disk
    }

    /// As a split's child: its log has begun, and does not list this process as a voter.
    pub fn is_left_out(&self) -> bool {
        self.replicator.log().last().index > 0 && !self.replicator.is_voter()
    }

    pub fn is_ready(&self, now: Moment, keeper: NodeId) -> bool {
        self.is_in_transit(now, keeper) || self.serves(now)
    }

    pub fn serves(&self, now: Moment) -> bool {
        self.is_voting(now) && self.replicator.has_served_lately(now)
    }

    /// Whether its shard has stopped, although this replica has its vote and its store.
    pub fn awaits_peers(&self, now: Moment) -> bool {
        self.replicator.is_voter() && self.can_apply() && !self.replicator.has_served_lately(now)
    }

    /// From a leader whose committed voters are the very ones that the directory wants, if the
    /// directory has yet to hear that.
    pub fn settlement(&self) -> Option<ShardEpoch> {
        let placement = self.replicator.placement();
        let is_awaited = self.leader.is_some() && (placement.is_moving() || !placement.has_started);
        let membership = self.replicator.settled_membership().filter(|_| is_awaited)?;
        let wanted = membership.voters().filter(|voter| placement.replicas.contains(&voter.node));
        let counts = [wanted.count(), membership.quorum().seats()];
        (counts == [placement.replicas.len(); 2] && membership.epoch == placement.epoch)
            .then_some(ShardEpoch { shard: self.shard, epoch: placement.epoch })
    }

    /// See [`Replicator::followers_runs`](twinrun_replication::Replicator::followers_runs).
    pub fn followers_runs(&self) -> impl Iterator<Item = twinrun_proto::Seal> {
        self.replicator.followers_runs()
    }

    /// See [`Replicator::fence`](twinrun_replication::Replicator::fence).
    pub fn fence(&self, env: &Env) -> Option<Fence> {
        self.replicator.fence(env.now.moment, env.config.was_called_moved)
    }

    pub fn fork(&self, now: Moment) -> Option<Fork> {
        self.replicator.fork(now)
    }

    /// See [`Replicator::is_doubted_by`](twinrun_replication::Replicator::is_doubted_by).
    pub fn is_doubted_by(&self, now: Moment, peer: NodeId) -> bool {
        self.replicator.is_doubted_by(now, peer)
    }

    /// See [`Replicator::set_abstains`](twinrun_replication::Replicator::set_abstains).
    pub fn set_abstains(&mut self, abstains: bool) {
        self.replicator.set_abstains(abstains);
    }

    pub fn status(&self, env: &Env) -> ShardStatus {
        let (now, view) = (env.now.moment, &*env.view);
        let cause = match (env.is_disk_full, env.is_disk_stuck) {
            (true, _) => self.leader.is_none().then(|| "waiting for room on its disk".into()),
            (false, true) => Some("waiting for its disk, which does not finish writes".into()),
            (false, false) => None,
        };
        let cause = cause.or_else(|| self.waits_for_fork(now, view));
        let role = match cause.or_else(|| self.waits_for(now, view)) {
            Some(cause) => ReplicaRole::Recovering(cause),
            None if self.leader.is_some() => ReplicaRole::Leader,
            None => ReplicaRole::Follower,
        };
        let members = self.replicator.log().membership();
        ShardStatus {
            shard: self.shard,
            role,
            term: self.replicator.term(),
            leader: self.replicator.leader().filter(|_| !self.is_leaderless(now)),
            agreed: self.state.head().index(),
            open: self.leader.as_ref().map_or(0, |leader| leader.unanswered() as u64),
            voters: members.into_iter().flat_map(|it| it.voters()).map(|it| it.node).collect(),
            quorum: members.map_or(Quorum::of(0), Membership::quorum),
            failing: self.replicator.unable_voters().collect(),
            restorable: self.restorable(now),
            needs_restore: self.upkeep.archived.needs_restore,
            is_base_late: self.upkeep.archived.is_base_late,
            archive_wait: self.archive_wait(env),
            is_erasure_late: self.upkeep.purge.is_late(
                env.now.wall,
                std::time::Duration::from_secs(view.retention.erase_within_s.into()),
            ),
            are_calls_paused: self.leader.as_ref().is_some_and(|it| it.are_calls_paused()),
            over_quota: self.leader.iter().flat_map(|it| it.over_quota(env)).collect(),
        }
    }

    pub fn is_leaderless(&self, now: Moment) -> bool {
        matches!(self.replicator.standing(now), VotingStatus::Leaderless(_))
    }

    /// A replica that goes on with its leader has nothing to say of a third keeper's disk.
    fn waits_for_fork(&self, now: Moment, view: &View) -> Option<String> {
        let fork = self.fork(now).filter(|_| self.is_leaderless(now));
        Some(match self.replicator.abstains().then_some(Fork::Outvoted).or(fork)? {
            Fork::Outvoted if self.replicator.was_given_up(now) => {
                "it has commits that a recovery gave up: keep this disk, which may have their only \
                 copy, and start the keeper on a new one"
                    .into()
            }
            Fork::Outvoted if self.fork(now).is_none() => {
                "its disk is outvoted in another shard: set it aside".into()
            }
            Fork::Outvoted => "its disk is from another run of the cluster: set it aside".into(),
            Fork::With(peer) => format!(
                "its disk or {}'s is from another run of the cluster: set the wrong one aside",
                view.name_of(peer)
            ),
            Fork::Unwitnessed(peer) => format!(
                "its disk is from another run of the cluster, or {}'s is old: start every keeper, \
                 or set the wrong disk aside, or run `twinrun recover` if the others are lost",
                view.name_of(peer)
            ),
        })
    }

    fn waits_for(&self, now: Moment, view: &View) -> Option<String> {
        let source = self.import.as_ref().and_then(|import| import.source());
        Some(match (self.replicator.standing(now), source) {
            _ if self.leader.is_some() && self.replicator.is_voter() => return None,
            // A new disk can win an election while the membership still lists the one that it replaces.
            _ if self.leader.is_some() => "it leads, and has yet to become a voter".into(),
            _ if self.is_unstarted() => "waiting for its parent to start it".into(),
            _ if self.needs_newer_build() => {
                "its log is of a newer version: run a newer build".into()
            }
            (VotingStatus::Fenced, _) => {
                "another disk has replaced this one: stop this process".into()
            }
            _ if self.replicator.is_cold_start_refused() => {
                "its disk has forgotten commits that the archive has".into()
            }
            (VotingStatus::Leaderless(_), _) if self.replicator.is_shut_out() => {
                "the shard went on without this disk, by `recover` or `disk moved`: start the \
                 keepers on the disks that took over, or if those are lost, run `twinrun recover`"
                    .into()
            }
            // It lacks nothing, and may only be cut off.
            (VotingStatus::Leaderless(_), None) if self.replicator.is_voter() => return None,
            (VotingStatus::Leaderless(silent), _) if !silent.is_empty() => {
                let names: Vec<_> = silent.into_iter().map(|node| view.name_of(node)).collect();
                format!("waiting for {} to answer", names.join(" and "))
            }
            (VotingStatus::Leaderless(_), _) => match self.replicator.third_with_no_log() {
                Some(third) if self.replicator.placement().has_started => format!(
                    "both voters have restarted, and {} has no log to show that they were not \
                     replaced: if it has another disk, start it on that one, or else run \
                     `twinrun recover`",
                    view.name_of(third)
                ),
                _ => {
                    "waiting for an election, which takes `twinrun recover` if two disks are lost \
                      or have moved"
                        .into()
                }
            },
            (_, Some(source)) => format!("copying a snapshot from {}", view.name_of(source)),
            _ if self.is_copying() => "waiting to copy a snapshot".into(),
            (VotingStatus::Learner, _) => "catching up with the leader".into(),
            (VotingStatus::Voter, _) => return None,
        })
    }
}
