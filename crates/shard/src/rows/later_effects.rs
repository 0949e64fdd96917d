//! The effects that a replaced cluster issued after the cut that this one was restored to.

use serde::{Deserialize, Serialize};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::{Entity, Name};

use super::EffectRow;

/// What a restore tells a shard about the old cluster's life after the cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AfterCut {
    /// Every shard is told of each service that had a later effect.
    Service(Name),
    /// One of this shard's entities issued it.
    Effect(Box<EffectRow>),
    /// The old cluster goes on with the invocation that is suspended on this entity. A copy ends it, as
    /// under the copy's salt it would be given other IDs for the effects that it has issued.
    Resumed(Entity),
}

/// Its row has the services that had such effects, and have not been resumed since.
#[derive(Serialize)]
pub struct UnbookedKey;

/// What an effect has in common with its repeat. Its key is not that, as the sends and timers that run
/// again after a restore get new IDs.
#[derive(Serialize)]
pub struct LaterEffectsKey<'a> {
    pub entity: &'a Entity,
    pub service: &'a Name,
    /// Without its token, as a restored cluster has new ones.
    pub cause: Option<&'a str>,
}

#[derive(Serialize, Deserialize)]
pub struct LaterEffects {
    pub entity: Entity,
    /// Of those that have not been repeated yet, oldest first.
    pub keys: Vec<EffectKey>,
}
