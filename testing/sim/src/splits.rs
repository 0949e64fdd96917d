//! Splits as a trouble, and what an operator must do differently once shards have split.

use std::time::Duration;

use rand::Rng;
use tracing::info;
use twinrun_proto::ShardId;
use twinrun_proto::view::Change;

use crate::audit::unfinished;
use crate::plan::pick;
use crate::{Cluster, Failure, marks};

/// Every shard costs the simulation time, and later splits show nothing new.
const MOST_SHARDS: u16 = 9;

impl Cluster {
    /// Starts a split. At times it is cancelled at some step, and others are asked for meanwhile.
    pub fn split_somewhere(&mut self) {
        let begun = || marks::count_of("a shard begins to split");
        let before = begun();
        self.order_split(Duration::ZERO);
        if self.world.happens(0.3) {
            let patience = Duration::from_millis(pick(&mut self.world.dice, &[30, 1000, 1000]));
            self.run_until(patience, |_| begun() != before);
            let step = self.plan.latency + self.plan.sync;
            let span = step * pick(&mut self.world.dice, &[3, 15, 60]);
            self.load(10, Duration::ZERO, span);
            let into_split = span.mul_f32(self.world.dice.random());
            self.run_for(into_split);
            self.cancel_split();
            for steps in [10, 30, 100] {
                self.order_split(step * steps);
            }
        }
    }

    /// Splits the shard of some entity, just below or just above that entity's slot, or anywhere.
    /// Does nothing if another split is under way by then.
    fn order_split(&mut self, after: Duration) {
        let entities = [Self::account(&self.random_account()), self.random_card_player()];
        let view = self.newest_view();
        let slot = view.slots.slot_of(&pick(&mut self.world.dice, &entities));
        let shard = view.slots.owner(slot);
        let range = view.slots.range_of(shard).expect("it owns a slot");
        let anywhere = self.world.dice.random_range(range.first..=range.last);
        let offsets = [slot.offset, slot.offset, slot.offset.saturating_add(1), anywhere];
        let offset = pick(&mut self.world.dice, &offsets);
        if view.slots.count() < MOST_SHARDS {
            info!(%shard, offset, "fault: split");
            self.change_after(after, Change::Split { shard, offset });
        }
    }

    pub fn split(&mut self, shard: ShardId, offset: u16) {
        info!(%shard, offset, "fault: split");
        self.change(Change::Split { shard, offset });
    }

    pub fn cancel_split(&mut self) {
        if let Some(split) = self.newest_view().split() {
            info!(?split, "fault: a split is cancelled");
            self.order(Change::CancelSplit(split));
        }
    }

    pub fn is_splitting(&self) -> bool {
        self.newest_view().split().is_some()
    }

    pub fn shard_count(&self) -> u16 {
        self.newest_view().slots.count()
    }

    pub(crate) fn finish_splits(&mut self) -> Result<(), Failure> {
        let view = self.newest_view();
        // A keeper is ready without the spare, so no other check would miss it.
        if let Some(spare) = view.shards().find(|shard| view.is_unstarted_child(*shard)) {
            return Err(unfinished(spare, "a split's child does not start"));
        }
        view.split().map_or(Ok(()), |split| Err(unfinished(split, "a split does not end")))
    }

    pub(crate) fn root_of(&self, shard: ShardId) -> ShardId {
        let (view, mut roots) = (self.newest_view(), (0..self.plan.shape.shards).map(ShardId));
        roots.find(|root| view.slots.family(*root).any(|it| it == shard)).unwrap_or(shard)
    }

    /// The shard to ask next about an effect of this root, as a client's `Admin` would.
    pub(crate) fn next_in_family(&self, root: ShardId, asked: ShardId) -> Option<ShardId> {
        self.newest_view().slots.family(root).filter(|shard| *shard > asked).min()
    }
}
