//! Copies of the keepers' disks that run for a while as a cluster of their own.

use std::time::Duration;

use rand::Rng;
use twinrun_check::Operation;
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
        self.rehearse_and(rehearsal, |_| {})
    }

    /// `look` is shown the copies' cluster at its end.
    fn rehearse_and(&mut self, rehearsal: Rehearsal, look: impl FnOnce(&mut Self)) -> Vec<Image> {
        tracing::info!(?rehearsal, "fault: a rehearsal");
        let plan =
            Plan { seed: self.world.dice.random(), shows_events: false, ..self.plan.clone() };
        marks::aside(|| {
            let mut copy = Self::unstarted(plan, Some(self.newest_view()), self.world.now);
            for (keeper, original) in copy.keepers.iter_mut().zip(&self.keepers) {
                keeper.drive.lock().image = self.image(original.host).copied();
                keeper.versions = original.versions;
            }
            copy.outside.archive = self.outside.archive.copied();
            let disks = copy.run_rehearsal(rehearsal);
            look(&mut copy);
            disks
        })
    }

    /// Copies stand in for the disks of all keepers but the `spared`, under load, and are then thrown
    /// away. Whatever they had confirmed would be lost.
    pub(crate) fn boot_from_copies(&mut self, spared: Option<Host>, span: Duration) {
        // A second process would be one more keeper at home, and then one copy is rightly admitted.
        if self.twin.is_some() {
            return;
        }
        tracing::info!("fault: keepers boot on copies of their disks");
        let mut keepers = self.keepers();
        keepers.retain(|it| Some(*it) != spared && self.world.process(*it).is_alive());
        keepers.iter().for_each(|keeper| self.cut_power(*keeper));
        // A disk that has saved no view belongs to no cluster, and neither would its copy.
        let own = keepers.iter().map(|keeper| (*keeper, self.image(*keeper)));
        let own: Vec<_> = own.filter(|(_, disk)| disk.view.is_some()).collect();
        for (keeper, disk) in &own {
            self.keepers[keeper.index()].drive.lock().image = disk.copied();
            self.restart(*keeper);
        }
        self.load(8, Duration::ZERO, span);
        self.run_for(span);
        for (keeper, disk) in own {
            self.cut_power(keeper);
            self.keepers[keeper.index()].drive.lock().image = disk;
        }
        keepers.into_iter().for_each(|keeper| self.restart(keeper));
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
    pub fn check_views(&self) -> Result<(), Failure> {
        let of_clients = self.clients.iter().map(|client| -> &View { client.calls.view() });
        match self.views().chain(of_clients).any(|it| it.services.contains_key(REHEARSED_SERVICE)) {
            true => Err(Failure::new("Rehearsal", "a rehearsal's view has spread".into())),
            false => Ok(()),
        }
    }

    fn run_rehearsal(&mut self, rehearsal: Rehearsal) -> Vec<Image> {
        let Rehearsal { starts, deposits, recovers, loses } = rehearsal;
        for _ in 0..starts {
            self.keepers().into_iter().for_each(|keeper| self.cut_power(keeper));
            for node in self.nodes() {
                self.restart(node);
                self.let_pass_for_original(node);
            }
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
            // A rehearsal that cannot be recovered leaves disks to try as well.
            _ = self.recover_all();
        }
        self.run_until(10 * SECOND, Self::has_formed);
        if let Some(keeper) = loses {
            self.cut_power(keeper);
            self.run_for(3 * SECOND);
        }
        self.keepers().into_iter().map(|keeper| self.image(keeper)).collect()
    }
}

/// One worker restarts with the file of fences that it would have if the rehearsal had reached it.
#[test]
#[should_panic(expected = "production has stopped")]
fn known_issue_production_goes_on_after_a_rehearsals_recovery_has_reached_a_worker() {
    let serves_if = |is_reached| {
        let mut cluster = Cluster::start(Plan::calm(0));
        let (worker, mut fences) = (cluster.workers()[0], Vec::new());
        cluster.run_for(SECOND);
        let rehearsal = Rehearsal { starts: 1, deposits: 1, recovers: true, loses: None };
        cluster.rehearse_and(rehearsal, |copy| {
            copy.run_for(5 * SECOND);
            copy.kill(worker);
            fences = copy.worker(worker).saved_fences.clone();
        });
        cluster.kill(worker);
        if is_reached {
            cluster.worker(worker).saved_fences = fences;
        }
        cluster.restart(worker);
        cluster.run_for(10 * SECOND);
        cluster.read("ann");
        cluster.await_calls();
        !cluster.history().reads.is_empty()
    };
    assert!(serves_if(false));
    assert!(serves_if(true), "production has stopped");
}
