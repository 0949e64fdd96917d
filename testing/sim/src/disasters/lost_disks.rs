//! The disasters that end in `twinrun recover`.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tracing::info;
use twinrun_proto::{Moment, ShardId};

use super::SECOND;
use crate::audit::{TIME_TO_FINISH, unfinished};
use crate::coins::{Loss, Remains};
use crate::plan::pick;
use crate::{Cluster, Failure, Feature, Host, Image};

impl Cluster {
    /// The survivor stops getting each log at a time of its own, before or during a split, or never.
    pub(super) fn lose_disks(&mut self) -> Result<(), Failure> {
        let since = self.let_replicas_catch_up()?;
        let view = self.newest_view();
        let shard = ShardId(self.world.dice.random_range(0..view.slots.count()));
        let replicas = view.placement[&shard].replicas;
        let mut holders = Vec::from_iter(replicas.iter().map(|it| self.world.network.hosts[it]));
        holders.shuffle(&mut self.world.dice);
        let mut logs = vec![shard, shard, shard, view.slots.next_shard(), ShardId::DIRECTORY];
        logs.extend(view.slots.shards());
        let mut withheld = BTreeSet::new();
        for step in 0..3 {
            if step == 1 && self.world.happens(0.3) {
                let owned = view.slots.range_of(shard).expect("it is in the map");
                self.split(shard, owned.middle());
            }
            self.stir();
            let log = pick(&mut self.world.dice, &logs);
            if withheld.insert(log)
                && let Some(owned) = self.newest_view().slots.range_of(log)
            {
                self.record.cut_off_replicas.insert((log, holders[0]), owned);
            }
            self.withhold_logs(Vec::from_iter(withheld.clone()), holders[0]);
        }
        self.stir();
        // If the shard has moved meanwhile, these disks are not its own, and it would lose nothing.
        let placement = self.newest_view().placement[&shard].clone();
        if replicas.iter().any(|it| !placement.replicas.contains(it)) {
            self.world.network.tampering = None;
            self.record.cut_off_replicas.clear();
            return self.lose_disks();
        }

        info!("fault: a shard loses commits");
        let empty = self.disk_after_loss(holders.len());
        self.cut_power(holders[0]);
        self.world.network.tampering = None;
        holders[1..].iter().for_each(|keeper| self.swap_disk(*keeper, empty.clone()));
        self.note_loss(since, Remains::OneLog, true);
        holders.into_iter().for_each(|keeper| self.restart(keeper));
        Ok(())
    }

    pub(super) fn move_to_torn_copies(&mut self) -> Result<(), Failure> {
        let since = self.let_replicas_catch_up()?;
        let mut keepers = self.keepers();
        keepers.shuffle(&mut self.world.dice);
        self.stir();
        let mut copies: Vec<(Host, Image)> = Vec::new();
        for keeper in keepers {
            let gap = pick(&mut self.world.dice, &[0, 5, 50]) * SECOND / 1000;
            self.load(2, Duration::ZERO, gap);
            self.run_for(gap);
            copies.push((keeper, self.image(keeper).copied()));
        }
        self.stir();

        info!("fault: keepers move to copies from different moments");
        copies.into_iter().for_each(|(keeper, copy)| self.swap_disk(keeper, copy));
        self.note_loss(since, Remains::TornCopies, true);
        for keeper in self.keepers() {
            self.restart(keeper);
            self.declare_moved(keeper);
        }
        Ok(())
    }

    /// Gives a time up to which every disk has all commits.
    pub(super) fn let_replicas_catch_up(&mut self) -> Result<Moment, Failure> {
        self.calm_down();
        self.persist(self.world.now + TIME_TO_FINISH, Self::recover)?;
        let since = self.world.now;
        self.load(10, Duration::ZERO, SECOND);
        self.run_for(SECOND);
        Ok(since)
    }

    /// The commits since then may be lost, and their last answers are on their way.
    pub(super) fn note_loss(&mut self, since: Moment, remains: Remains, may_be_archived: bool) {
        let is_archived = may_be_archived && self.plan.has(Feature::Archive);
        let until = self.world.now + SECOND / 10;
        self.record.coins.note_loss(Loss { since, until, remains, is_archived });
        self.forget_orders_that_a_loss_overrides();
        self.run_for(SECOND / 10);
    }

    /// The command may be killed before its last steps, and be run again much later.
    pub(super) fn suffer_and_recover(
        &mut self,
        loss: fn(&mut Self) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let archived = self.plan.has(Feature::Archive).then(|| self.await_point()).transpose()?;
        loss(self)?;
        self.load(8, Duration::ZERO, 3 * SECOND);
        self.repeat_open_keys(6 * SECOND);
        self.run_for(3 * SECOND);
        if self.world.happens(0.3) {
            let first = ShardId(self.world.dice.random_range(0..self.shard_count().min(4)));
            _ = self.recover_shards(&[first]);
            self.run_for(3 * SECOND);
        }
        let deadline = self.world.now + TIME_TO_FINISH;
        let is_ready = |it: &Cluster| it.keepers().into_iter().all(|host| it.is_ready(host));
        loop {
            let planned = self.recover_all();
            if self.run_until(3 * SECOND, is_ready) {
                break;
            } else if self.world.now > deadline {
                return Err(unfinished(planned, "a forced recovery does not end"));
            }
        }
        self.record.cut_off_replicas.clear();
        let interruption = pick(&mut self.world.dice, &[0, 0, 2, 30]) * SECOND;
        self.repeat_open_keys(interruption);
        self.run_for(interruption);
        self.persist(deadline + interruption, Self::hold_and_search)?;
        archived.map_or(Ok(()), |point| self.restore_if_archive_has_more(point))
    }
}
