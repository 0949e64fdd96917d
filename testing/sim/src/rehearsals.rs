//! Copies of the keepers' disks that run for a while as a cluster of their own.

use std::time::Duration;

use rand::Rng;
use twinrun_check::Operation;
use twinrun_proto::admin::{ReplicaRole, ShardStatus};
use twinrun_proto::view::{Change, ServicePolicy, View};
use twinrun_proto::{Moment, ShardId};

use crate::{Cluster, Failure, Host, Image, Plan, marks};

const SECOND: Duration = Duration::from_secs(1);
/// Only a rehearsal sets a policy for this service, so it shows where a rehearsal's view has got to.
const REHEARSED_SERVICE: &str = "rehearsed";

/// What is done to the copies.
#[derive(Clone, Copy, Debug)]
pub struct Rehearsal {
    /// Of every keeper at once. Each raises the terms.
    pub starts: usize,
    /// After each start, one after the other. So many times the view is changed too.
    pub deposits: usize,
    /// It ends with two lost disks and a forced recovery.
    pub recovers: bool,
    /// This keeper dies before the end, so that its shards are left with two voters.
    pub loses: Option<Host>,
}

impl Cluster {
    /// Runs copies of the disks as they are now, and returns them. No time passes for this cluster.
    pub fn rehearse(&mut self, rehearsal: Rehearsal) -> Vec<Image> {
        tracing::info!(?rehearsal, "fault: a rehearsal");
        let plan =
            Plan { seed: self.world.dice.random(), shows_events: false, ..self.plan.clone() };
        marks::aside(|| {
            let mut copy = Self::unstarted(plan, Some(self.newest_view()), self.world.now);
            for (keeper, original) in copy.keepers.iter_mut().zip(&self.keepers) {
                keeper.drive.lock().image = self.image(original.host);
                keeper.versions = original.versions;
            }
            copy.run_rehearsal(rehearsal)
        })
    }

    /// An empty disk, with the view that a real keeper fetches from its peers before it opens a replica.
    /// On [`Image::default`] a keeper starts from the founding view, as on a disk from that time.
    pub fn rejoined_disk(&self) -> Image {
        let mut disk = Image::default();
        disk.view = Some(self.newest_view());
        disk
    }

    pub fn shard_of(&self, account: &str) -> ShardId {
        self.newest_view().shard_of(&Self::account(account))
    }

    /// Whether any running keeper or any client works from a rehearsal's view.
    pub(crate) fn check_views(&self) -> Result<(), Failure> {
        let of_clients = self.clients.iter().map(|client| -> &View { client.calls.view() });
        match self.views().chain(of_clients).any(|it| it.services.contains_key(REHEARSED_SERVICE)) {
            true => Err(Failure::new("Rehearsal", "a rehearsal's view has spread".into())),
            false => Ok(()),
        }
    }

    /// The next step for a shard that cannot tell an old disk from a rehearsal's. It is taken only if
    /// the status has named, for ten seconds, the keeper that really has the wrong disk, and the disks
    /// show one of the stops that `docs/replication.md` lists as limits. Any other must end by itself.
    pub(crate) fn follow_runbook_for_forks(&mut self) {
        let Some(keeper) = self.record.on_wrong_disk else { return };
        let (advice, mut stopped) = (format!("or {}'s is old", self.name(keeper)), Vec::new());
        for _ in 0..10 {
            stopped = self.lane_statuses().into_iter().flat_map(|lane| lane.shards).collect();
            stopped.retain(|it| {
                matches!(&it.role, ReplicaRole::Recovering(why) if why.contains(&advice))
                    && self.has_election_on_one_disk(it.shard)
            });
            if stopped.is_empty() {
                return;
            }
            self.run_for(SECOND);
        }
        let disk = self.image(keeper);
        if !std::mem::replace(&mut self.record.has_emptied_disk, true) {
            tracing::info!("an operator empties an old disk");
            self.swap_disk(keeper, self.rejoined_disk());
            return self.restart(keeper);
        }
        for ShardStatus { shard, .. } in stopped {
            if disk.end(shard).1.is_none() && self.may_be_sound_and_empty(keeper, shard) {
                tracing::info!("an operator recovers a shard that has no witness");
                self.keepers().into_iter().for_each(|keeper| self.force_replica(keeper, shard));
            }
        }
    }

    /// Whether some keeper's process found an election on its disk that no other disk has.
    fn has_election_on_one_disk(&self, shard: ShardId) -> bool {
        self.keepers.iter().any(|holder| {
            let found = holder.drive.lock().elections_found.get(&shard).copied().unwrap_or(0);
            let mut others = self.keepers.iter().filter(|it| it.host != holder.host);
            others.all(|it| it.drive.lock().image.election_term(shard) < found)
        })
    }

    /// Whether the shard has never had three voters, or is moving to this keeper or from it.
    fn may_be_sound_and_empty(&self, keeper: Host, shard: ShardId) -> bool {
        self.newest_view().placement.get(&shard).is_some_and(|placement| {
            let mut movers = placement.joining.iter().chain(&placement.leaving);
            !placement.has_started || movers.any(|node| self.world.network.hosts[node] == keeper)
        })
    }

    fn run_rehearsal(&mut self, rehearsal: Rehearsal) -> Vec<Image> {
        let Rehearsal { starts, deposits, recovers, loses } = rehearsal;
        for _ in 0..starts {
            self.keepers().into_iter().for_each(|keeper| self.cut_power(keeper));
            self.nodes().into_iter().for_each(|node| self.restart(node));
            self.run_until(10 * SECOND, Self::has_formed);
            for _ in 0..deposits {
                let account = self.random_account();
                self.invoke(&account, Operation::Deposit { amount: 1_000_000 });
                let Moment(unique) = self.world.now;
                let policy =
                    ServicePolicy { deduplicates_for_s: Some(unique), ..Default::default() };
                self.order(Change::SetService(REHEARSED_SERVICE.into(), policy));
                self.run_until(SECOND / 10, |it| it.record.open_calls == 0);
            }
        }
        if recovers {
            let holders = self.newest_view().placement[&ShardId(0)].replicas;
            for lost in &holders[1..] {
                let lost = self.world.network.hosts[lost];
                self.swap_disk(lost, Image::default());
                self.restart(lost);
            }
            self.run_for(3 * SECOND);
            let (survivor, view) = (self.world.network.hosts[&holders[0]], self.newest_view());
            view.placement.keys().for_each(|shard| self.force_replica(survivor, *shard));
        }
        self.run_until(10 * SECOND, Self::has_formed);
        if let Some(keeper) = loses {
            self.cut_power(keeper);
            self.run_for(3 * SECOND);
        }
        self.keepers().into_iter().map(|keeper| self.image(keeper)).collect()
    }
}
