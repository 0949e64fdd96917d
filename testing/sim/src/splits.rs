//! Splits as a trouble, and what an operator must do differently once shards have split.

use rand::Rng;
use tracing::info;
use twinrun_proto::ShardId;
use twinrun_proto::view::Change;

use crate::audit::unfinished;
use crate::plan::pick;
use crate::{Cluster, Failure};

/// Every shard costs the simulation time, and later splits show nothing new.
const MOST_SHARDS: u16 = 9;

impl Cluster {
    /// Starts to split the shard of some entity, just below or just above that entity's slot, or
    /// anywhere. Does nothing while another split is under way.
    pub fn split_somewhere(&mut self) {
        let entities = [Self::account(&self.random_account()), self.random_card_player()];
        let view = self.newest_view();
        let slot = view.slots.slot_of(&pick(&mut self.world.dice, &entities));
        let shard = view.slots.owner(slot);
        let range = view.slots.range_of(shard).expect("it owns a slot");
        let anywhere = self.world.dice.random_range(range.first..=range.last);
        let offsets = [slot.offset, slot.offset, slot.offset.saturating_add(1), anywhere];
        let offset = pick(&mut self.world.dice, &offsets);
        if view.slots.count() < MOST_SHARDS {
            self.split(shard, offset);
        }
    }

    pub fn split(&mut self, shard: ShardId, offset: u16) {
        info!(%shard, offset, "fault: split");
        self.change(Change::Split { shard, offset });
    }

    pub fn shard_count(&self) -> u16 {
        self.newest_view().slots.count()
    }

    pub(crate) fn finish_splits(&mut self) -> Result<(), Failure> {
        let split = self.newest_view().split();
        split.map_or(Ok(()), |split| Err(unfinished(split, "a split does not end")))
    }

    /// The shard to ask next about an effect of this root, as a client's `Admin` would.
    pub(crate) fn next_in_family(&self, root: ShardId, asked: ShardId) -> Option<ShardId> {
        self.newest_view().slots.family(root).filter(|shard| *shard > asked).min()
    }
}
