//! Keeps what came of each effect that a client's invocation issued, for whoever looks up its key.

use twinrun_proto::admin::{AdminAnswer, EffectState};
use twinrun_proto::commits::{EffectOutcome, EffectsAsk, EffectsPart, IssuedEffect};
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::version::Version;
use twinrun_proto::{Sealed, limits};

use crate::context::Context;
use crate::rows::{ClosedEffect, ClosedEffectKey, EffectRow, Stage};

/// For an effect whose row is about to be deleted.
pub(super) fn record(cx: &mut Context, row: &EffectRow, performed: bool) -> Result<(), Damaged> {
    if cx.entry.version < Version::SECOND || row.idempotency_key.is_none() {
        return Ok(());
    }
    let (service, attempts) = (row.effect.service.clone(), row.attempts);
    let settlement = if let Stage::Settled(it) = &row.stage { Some(it.clone()) } else { None };
    let closed = ClosedEffect { service, performed, attempts, settlement };
    cx.tables.put(&ClosedEffectKey(row.key), &closed)
}

/// An effect's key follows from its invocation and its ordinal, so this tries every ordinal.
pub(crate) fn issued_effects(cx: &mut Context, asked: EffectsAsk) -> Result<AdminAnswer, Damaged> {
    let (root, mut effects) = (asked.entity.shard(cx.entry.shape.shards), Vec::new());
    for ordinal in 0..limits::SENDS as u16 {
        let key = EffectKey::new(root, asked.id, ordinal).salted(cx.entry.salt);
        effects.extend(match cx.tables.get(&key)? {
            Some(row) => Some(of_open(row)),
            None => cx.tables.get(&ClosedEffectKey(key))?.map(|closed| of_closed(key, closed)),
        });
    }
    Ok(AdminAnswer::IssuedEffects(Sealed::new(EffectsPart { asked, effects })))
}

fn of_open(row: EffectRow) -> IssuedEffect {
    let (attempts, info) = (row.attempts, row.describe());
    let (outcome, detail) = match info.state {
        EffectState::Pending => (EffectOutcome::Pending, info.detail),
        EffectState::Unknown => (EffectOutcome::Unknown, info.detail),
        EffectState::Orphaned => (EffectOutcome::Orphaned, info.detail),
        EffectState::Conflict => (EffectOutcome::Conflict, info.detail),
        EffectState::Settled => {
            (decided(info.settlement.as_ref().is_some_and(|it| it.performed)), String::new())
        }
    };
    let (key, service, settlement) = (info.key, info.service, info.settlement);
    IssuedEffect { key, service, outcome, attempts, detail, settlement }
}

fn of_closed(key: EffectKey, closed: ClosedEffect) -> IssuedEffect {
    let ClosedEffect { service, performed, attempts, settlement } = closed;
    IssuedEffect {
        key,
        service,
        outcome: decided(performed),
        attempts,
        detail: String::new(),
        settlement,
    }
}

fn decided(performed: bool) -> EffectOutcome {
    if performed { EffectOutcome::Performed } else { EffectOutcome::Refused }
}
