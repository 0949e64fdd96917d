//! The episode in which a shard splits.

use rand::Rng;
use twinrun_client::proto::ShardId;

use super::{Dice, Nemesis};

/// A long run would otherwise end with hundreds.
const MOST_SHARDS: u16 = 48;

impl Nemesis<'_> {
    /// It does not wait for the split to end, so the other tracks meet every step of it.
    pub(super) async fn split(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let shards = self.caller.client().view().slots.count();
        let shard = ShardId(dice.0.random_range(0..shards));
        // It is refused while another split is under way or the directory is down.
        if shards < MOST_SHARDS && self.caller.client().admin().split(shard).await.is_ok() {
            self.hands.note(format_args!("shard {shard}: split"));
            self.count_other("split".into());
        }
        Ok(())
    }
}
