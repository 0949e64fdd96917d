//! What came of the effects of one invocation.

use serde::Serialize;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::commits::{EffectOutcome, EffectsAsk, IssuedEffect, PastAsk};
use twinrun_proto::names::check_key;
use twinrun_proto::{Entity, InvocationId, Name};

use super::commits::opened;
use super::{Admin, SettlementReport};
use crate::Error;
use crate::client::unexpected;

#[derive(Clone, Debug, Serialize)]
pub struct OutcomeReport {
    pub key: String,
    pub service: Name,
    pub outcome: EffectOutcome,
    /// How many requests may have reached the service.
    pub attempts: u32,
    /// Why it has no outcome yet.
    pub detail: String,
    /// If the outcome is somebody's word, and not the service's answer.
    pub settlement: Option<SettlementReport>,
}

impl Admin {
    /// The effects that the invocation with this idempotency key has issued itself, in order.
    pub async fn effects_of(
        &self,
        entity: &Entity,
        key: &str,
    ) -> Result<Vec<OutcomeReport>, Error> {
        check_key("idempotency key", key)?;
        // An invocation is stored under its key with or without the spaces round it.
        let mut effects = self.issued_under(entity, key).await?;
        if effects.is_empty() && key != key.trim_matches(' ') {
            effects = self.issued_under(entity, key.trim_matches(' ')).await?;
        }
        Ok(effects.into_iter().map(OutcomeReport::from).collect())
    }

    async fn issued_under(&self, entity: &Entity, key: &str) -> Result<Vec<IssuedEffect>, Error> {
        let ask = EffectsAsk { entity: entity.clone(), id: InvocationId::of(entity, key) };
        match self.ask_owner(entity, PastAsk::Effects(ask.clone())).await? {
            AdminAnswer::IssuedEffects(sealed) => Ok(opened(sealed, |it| it.asked == ask)?.effects),
            other => Err(unexpected(&other)),
        }
    }
}

impl From<IssuedEffect> for OutcomeReport {
    fn from(effect: IssuedEffect) -> Self {
        let IssuedEffect { key, service, outcome, attempts, detail, settlement } = effect;
        let (key, settlement) = (key.to_string(), settlement.map(Into::into));
        Self { key, service, outcome, attempts, detail, settlement }
    }
}
