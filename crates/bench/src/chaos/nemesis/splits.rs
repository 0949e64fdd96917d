//! The episode in which a shard splits, or begins to.

use std::time::Duration;

use rand::Rng;
use tokio::time::timeout;
use twinrun_client::proto::ShardId;
use twinrun_client::proto::slots::SlotRange;

use super::{Dice, Nemesis};

/// A long run would otherwise end with hundreds.
const MOST_SHARDS: u16 = 48;
/// A cancellation that other faults hold up for longer goes on unwatched.
const TIME_TO_CANCEL: Duration = Duration::from_secs(5);

impl Nemesis<'_> {
    /// It does not wait for the split to end, so the other tracks meet every step of it.
    pub(super) async fn split(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let shards = self.caller.client().view().slots.count();
        let shard = ShardId(dice.0.random_range(0..shards));
        let middle = self.caller.client().view().slots.range_of(shard).map_or(0, SlotRange::middle);
        // It is refused while another split is under way or the directory is down.
        if shards < MOST_SHARDS && self.caller.client().admin().split(shard, middle).await.is_ok() {
            self.hands.note(format_args!("shard {shard}: split"));
            self.count_other("split".into());
            if dice.0.random_ratio(1, 3) {
                dice.wait(0..300).await;
                self.cancel_split().await;
            }
        }
        Ok(())
    }

    /// It may come too late, or find that the split has ended.
    async fn cancel_split(&self) {
        let admin = self.caller.client().admin();
        if let Ok(Ok(split)) = timeout(TIME_TO_CANCEL, admin.cancel_split()).await {
            self.hands.note(format_args!("shard {}: split cancelled", split.parent));
            self.count_other("cancel a split".into());
        }
    }
}
