//! What a cut as a whole says about a shard, and that shard's own rows do not.

use twinrun_proto::ShardId;
use twinrun_proto::effect::Salt;
use twinrun_proto::stream::SendId;
use twinrun_shard::rows::{AfterCut, UnendedSend};

use crate::cut::Cut;
use crate::survey::Survey;

impl Cut {
    /// What every restore must log for this shard. `salt` is that of the cluster which was cut.
    pub fn loose_ends(&self, shard: ShardId, salt: Salt) -> Vec<AfterCut> {
        let survey = &self.surveys()[usize::from(shard.0)];
        let parts = self.decided().filter(|part| survey.owns(part.entity()));
        let effects = parts.flat_map(|part| part.effects_to_doubt(salt, survey.shards));
        let effects = effects.map(|it| AfterCut::DecidedEffect(Box::new(it)));
        let sends =
            self.ended_too_early(survey).map(|it| AfterCut::UnendedSend(Box::new(it.clone())));
        effects.chain(sends).collect()
    }

    /// The sends whose end this shard has logged, although their receivers have yet to run them.
    fn ended_too_early(&self, sender: &Survey) -> impl Iterator<Item = &UnendedSend> {
        let unended = self.surveys().iter().flat_map(|receiver| &receiver.held().unended);
        unended.filter(|UnendedSend { send, .. }| {
            sender.owns(&send.from)
                && self.is_acknowledged(send.id)
                && !sender.held().outstanding.contains(&send.id.into())
        })
    }

    /// A stream stays with its shard, even if a split has since moved the entity that sent this.
    fn is_acknowledged(&self, SendId { stream, position }: SendId) -> bool {
        let origin = self.surveys().get(usize::from(stream.from.0));
        origin.and_then(|it| it.sent.get(&stream.to)).is_some_and(|it| position < it.acknowledged)
    }
}
