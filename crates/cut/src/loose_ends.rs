//! What a cut as a whole says about a shard, and that shard's own rows do not.

use twinrun_proto::ShardId;
use twinrun_proto::effect::Salt;
use twinrun_shard::rows::AfterCut;

use crate::cut::Cut;

impl Cut {
    /// What every restore must log for this shard. `salt` is that of the cluster which was cut.
    pub fn loose_ends(&self, shard: ShardId, salt: Salt) -> Vec<AfterCut> {
        let survey = &self.surveys()[usize::from(shard.0)];
        let parts = self.decided().filter(|part| survey.owns(part.entity()));
        let effects = parts.flat_map(|part| part.effects_to_doubt(salt, survey.shards));
        effects.map(|it| AfterCut::DecidedEffect(Box::new(it))).collect()
    }
}
