//! The effects that a replaced cluster issued after the cut that this one was restored to.

use serde::{Deserialize, Serialize};
use twinrun_proto::effect::{Effect, EffectKey};
use twinrun_proto::{Entity, Extras, InvocationId, Name, Seal, Timestamp};

use super::{EffectRow, UnendedSend};

/// What a restore tells a shard about the old cluster's life after the cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AfterCut {
    /// Every shard is told that there are later effects. The name is `*`, or up to release 0.6 their service's.
    Service(Name),
    /// One of this shard's entities issued it.
    Effect(Box<IssuedEffect>),
    /// The old cluster goes on with the invocation that is suspended on this entity. A copy ends it, as
    /// under the copy's salt it would be given other IDs for the effects that it has issued.
    Resumed(Entity),
    /// This entity was deleted after the cut, so it is closed.
    Deletion(Entity),
    /// The old cluster went on to store the part that issues it.
    DecidedEffect(Box<DecidedEffect>),
    /// And its deletion handler runs again, on the restored state.
    DeletionHandler { entity: Entity, cause: Option<Name> },
    /// This shard had heard how it ended, and its receiver's copy is from before that.
    UnendedSend(Box<UnendedSend>),
    /// The old cluster may have told this effect's outcome to a handler, and sent that handler's effects.
    MayBeTold(EffectKey),
    /// That life began at the time of this entry.
    Began,
    /// It may have sent effects that the cut lacks.
    UnlistedEffects,
    /// Any restore ends the invocation that is suspended on this entity, as the entity was deleted later.
    /// `cause` is that deletion's, if it is known.
    ResumedAndDeleted { entity: Entity, cause: Option<Name> },
    /// A client's call of this entity led to such an effect.
    Call { entity: Entity, id: InvocationId },
    /// As `Effect`, for one that [the books may have](EffectRow::may_be_booked).
    StoppedEffect(Box<IssuedEffect>),
    /// Its callers come here, so any undated key may have run. A copy ends a doubt that its backup has.
    UndatedKeys { are_in_doubt: bool },
}

/// The last time that a leader has logged as proven. A forced recovery counts the lost time from it.
#[derive(Serialize)]
pub struct ReachedKey;

/// Its row has the sum of the times that restores and forced recoveries have lost, once those have ended.
#[derive(Serialize)]
pub struct LostTimeKey;

#[derive(Serialize)]
pub struct LostSinceKey;

/// A restore's lost time that has yet to be ended. The shard runs no handler while it has this row.
#[derive(Serialize, Deserialize)]
pub struct LostSince {
    pub cut: Timestamp,
    pub has_unlisted_effects: bool,
}

/// An effect's invocation and ordinal. Unlike its key, those are the same in a copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DecidedEffectKey(pub InvocationId, pub u16);

/// An effect that a restored cut has, in a part of an atomic call that has yet to reach its entity.
/// It is a row until that part is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DecidedEffect {
    pub entity: Entity,
    pub issued_as: DecidedEffectKey,
    /// The one that it had in the old cluster, and that its handler was given.
    pub key: EffectKey,
    /// The time of its call. By this a later restore knows that it was not issued in this cluster.
    pub issued: Timestamp,
}

/// What an effect's row says of its making. A whole row cannot be logged, as it must end its encoding.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IssuedEffect {
    pub key: EffectKey,
    pub entity: Entity,
    pub idempotency_key: Option<Name>,
    pub cause: Option<Name>,
    pub effect: Effect,
    pub issued: Timestamp,
}

impl From<EffectRow> for AfterCut {
    fn from(row: EffectRow) -> Self {
        let variant = if row.may_be_booked() { Self::StoppedEffect } else { Self::Effect };
        let EffectRow { key, entity, idempotency_key, cause, effect, issued, .. } = row;
        variant(Box::new(IssuedEffect { key, entity, idempotency_key, cause, effect, issued }))
    }
}

/// It has a row from a restore with such effects until the books have them. See [`AfterCut::Service`].
#[derive(Serialize)]
pub struct UnbookedKey;

/// This call led the replaced cluster to an effect that the cut lacks.
#[derive(Serialize)]
pub struct LaterCallKey(pub InvocationId);

/// A forced recovery has lost this call and kept some of its sends or parts, or it was cancelled while in doubt.
#[derive(Serialize)]
pub struct LostCallKey(pub InvocationId);

/// The shard has this row while undated keys are in doubt. Its own policies cannot say so, as those of a
/// restored shard are of another timeline until an operator changes one.
#[derive(Serialize)]
pub struct UndatedDoubtKey;

#[derive(Serialize, Deserialize)]
pub struct LaterCall {
    pub entity: Entity,
}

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
    /// Oldest first. Each stops one new effect, whatever its request, as a repeat may word that otherwise.
    pub keys: Vec<EffectKey>,
    pub extras: Extras<LaterExtra>,
}

#[derive(Serialize, Deserialize)]
pub enum LaterExtra {
    /// The key and the request's seal of each one whose very request has not been issued again.
    Unrepeated(Vec<(EffectKey, Seal)>),
}

impl LaterEffects {
    pub fn add_unrepeated(&mut self, key: EffectKey, request: Seal) {
        match self.extras.get_mut(|LaterExtra::Unrepeated(it)| Some(it)) {
            Some(unrepeated) => unrepeated.push((key, request)),
            None => self.extras.set(LaterExtra::Unrepeated(vec![(key, request)])),
        }
    }

    /// The one that a new effect may repeat. If its request is another, it goes on guarding its own.
    pub fn take(&mut self, new: EffectKey, request: Seal) -> Option<EffectKey> {
        let repeated = self.extras.get_mut(|LaterExtra::Unrepeated(all)| {
            let exact = all.iter().position(|it| *it == (new, request));
            let at = exact.or_else(|| all.iter().position(|it| it.1 == request))?;
            Some(all.remove(at).0)
        });
        let at = self.keys.iter().position(|key| *key == repeated.unwrap_or(new));
        let oldest = (repeated.is_none() && !self.keys.is_empty()).then_some(0);
        at.or(oldest).map(|at| self.keys.remove(at)).or(repeated)
    }

    pub fn is_spent(&self) -> bool {
        self.keys.is_empty() && self.extras.get(|LaterExtra::Unrepeated(it)| it.first()).is_none()
    }
}
