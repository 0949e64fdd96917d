//! What an operator does, timed so that other troubles meet it.

use std::time::Duration;

use rand::Rng;
use twinrun_client::calls::Patience;
use twinrun_proto::BuildId;
use twinrun_proto::admin::EffectState;
use twinrun_proto::view::Placement;

use super::{Nemesis, SECOND};
use crate::{Cluster, Host, Trouble, marks};

impl Nemesis<'_> {
    /// The last command holds the work back, and calls follow as soon as it is confirmed.
    pub(super) fn race_commands(&mut self, keeper: Host) {
        tracing::info!("fault: commands race");
        let brakes = self.cluster.brakes();
        let brake = self.pick(&brakes);
        let step = self.cluster.plan.latency + self.cluster.plan.sync;
        for is_on in [true, false, true, false, true].into_iter().skip(self.pick(&[0, 1, 3])) {
            self.cluster.set_brake(&brake, is_on);
            let gap = step.mul_f32(self.cluster.world.dice.random()) * self.pick(&[0, 2, 6, 20]);
            self.pass(gap);
        }
        if self.cluster.world.happens(0.5) {
            let trouble =
                self.pick(&[Trouble::KeeperCrash, Trouble::KeeperPause, Trouble::Isolation]);
            self.strike(trouble, keeper);
        }
        self.pass_until(SECOND, |it| it.is_confirmed(brake.name()));
        let span = self.span();
        self.cluster.load(12, Duration::ZERO, span);
        self.pass(span);
        self.later(move |it| it.set_brake(&brake, false));
    }

    /// Moves the shards off a keeper. Sometimes another is drained next, so that they return to it.
    pub(super) fn evacuate(&mut self, keeper: Host) {
        self.strike_during_move(keeper);
        if self.cluster.world.happens(0.3) {
            let is_at_rest =
                |it: &Cluster| !it.newest_view().placement.values().any(Placement::is_moving);
            self.pass_until(2 * SECOND, is_at_rest);
            self.cluster.evacuate(keeper, false);
            let next = self.pick(&self.cluster.keepers());
            self.strike_during_move(next);
        }
    }

    /// The directory changes first, and the shards follow at the balancer's next turns.
    pub(super) fn resize(&mut self) {
        let size = self.cluster.newest_view().replica_count();
        self.cluster.order_size(if size == 5 { 3 } else { 5 });
        let steps = || marks::count_of("a seat is added") + marks::count_of("a seat is removed");
        let awaited = steps() + self.pick(&[1, 2, 3, 4]);
        self.cluster.load(20, Duration::ZERO, 6 * SECOND);
        self.pass_until(6 * SECOND, |_| steps() >= awaited);
        let lag = self.pick(&[0, 1, 3]) * (self.cluster.plan.latency + self.cluster.plan.sync);
        self.pass(lag);
        let trouble = self.pick(&self.cluster.plan.troubles.clone());
        if trouble != Trouble::Resize {
            let keeper = self.pick(&self.cluster.keepers());
            self.strike(trouble, keeper);
        }
    }

    fn strike_during_move(&mut self, drained: Host) {
        self.cluster.evacuate(drained, true);
        // The balancer looks once a second, and the next strike should meet what it starts.
        let placement = self.cluster.newest_view().placement.clone();
        let has_moved = |it: &Cluster| it.views().any(|view| view.placement != placement);
        self.cluster.load(10, Duration::ZERO, 2 * SECOND);
        // The voters change within a few round trips, which a strike at a random time would miss.
        if self.pass_until(2 * SECOND, has_moved) && self.cluster.world.happens(0.5) {
            let sharings = || marks::count_of("a seat is shared");
            let before = sharings();
            self.pass_until(SECOND, |_| sharings() != before);
            let lag = self.pick(&[0, 1, 3]) * (self.cluster.plan.latency + self.cluster.plan.sync);
            self.pass(lag);
        }
        for _ in 0..self.pick(&[1, 1, 2]) {
            let trouble = self.pick(&self.cluster.plan.troubles.clone());
            if trouble != Trouble::Evacuation {
                let other = self.pick(&self.cluster.keepers());
                self.strike(trouble, other);
            }
        }
        let at = self.cluster.world.now + SECOND * self.pick(&[0, 2, 5]);
        self.undos.push((at, Box::new(move |it| it.evacuate(drained, false))));
    }

    /// The handover takes a few round trips, which calls and troubles at random times would miss.
    pub(super) fn split(&mut self) {
        let begun = || marks::count_of("a shard begins to split");
        let before = begun();
        self.cluster.split_somewhere();
        if self.cluster.world.happens(0.8) {
            self.pass_until(2 * SECOND, |_| begun() != before);
        }
        let span = self.pick(&[10, 40, 100]) * (self.cluster.plan.latency + self.cluster.plan.sync);
        self.cluster.load(20, Duration::ZERO, span);
        if !self.cluster.record.coins.are_alone {
            self.cluster.deal(30, 2 * span);
        }
        let into_split = span.mul_f32(self.cluster.world.dice.random());
        self.pass(into_split);
        let [keeper, other] = [(); 2].map(|()| self.pick(&self.cluster.keepers()));
        match self.pick(&self.cluster.plan.troubles.clone()) {
            Trouble::Split | Trouble::Evacuation => {}
            trouble if self.cluster.world.happens(0.5) => self.strike(trouble, keeper),
            _ => {
                self.cluster.block(&[keeper], &[other]);
                self.heal_later();
            }
        }
    }

    pub(super) fn deploy(&mut self) {
        let build = BuildId(self.cluster.world.now.0);
        for worker in self.cluster.workers() {
            if self.cluster.world.happens(0.6) {
                self.cluster.drain(worker);
                self.later(move |it| it.deploy(worker, build));
            }
        }
    }

    pub(super) fn upgrade(&mut self, node: Host) {
        if self.is_finishing_upgrade {
            self.cluster.install(node, false);
            self.later(move |it| it.install(node, true));
        } else if self.cluster.world.happens(0.7) {
            let is_next = self.pick(&[true, true, false]);
            self.cluster.install(node, is_next);
        } else {
            for node in self.cluster.nodes() {
                self.cluster.install(node, true);
                let rest = self.span() / 4;
                self.cluster.load(1, Duration::ZERO, rest);
                self.pass(rest);
            }
            self.is_finishing_upgrade = self.cluster.world.happens(0.6);
            if self.is_finishing_upgrade {
                self.pass(SECOND);
                self.cluster.finish_upgrade();
            }
        }
    }

    pub(super) fn settle_in_haste(&mut self) {
        let patience = Patience::yielding(Duration::from_millis(50));
        let state = self.pick(&[EffectState::Unknown, EffectState::Unknown, EffectState::Orphaned]);
        for effect in self.cluster.effects_within(patience, state).unwrap_or_default() {
            let [presumes, rival_presumes] =
                [(); 2].map(|()| state == EffectState::Unknown && self.cluster.world.happens(0.5));
            if self.cluster.world.happens(0.5) {
                self.cluster.settle_late(&effect, rival_presumes);
            }
            self.cluster.settle(patience, &effect, presumes);
        }
    }
}
