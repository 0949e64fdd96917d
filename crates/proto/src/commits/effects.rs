//! What came of the effects of one invocation.

use serde::{Deserialize, Serialize};

use crate::effect::{EffectKey, Settlement};
use crate::{Entity, InvocationId, Name};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EffectsAsk {
    pub entity: Entity,
    pub id: InvocationId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EffectsPart {
    pub asked: EffectsAsk,
    /// In the order in which the handler issued them.
    pub effects: Vec<IssuedEffect>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedEffect {
    pub key: EffectKey,
    pub service: Name,
    pub outcome: EffectOutcome,
    /// How many requests may have reached the service.
    pub attempts: u32,
    /// Why it has no outcome yet.
    pub detail: String,
    /// If the outcome is somebody's word, and not the service's answer.
    pub settlement: Option<Settlement>,
}

/// The last four are as in [`EffectState`](crate::admin::EffectState).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EffectOutcome {
    Performed,
    Refused,
    Pending,
    Unknown,
    Orphaned,
    Conflict,
}
