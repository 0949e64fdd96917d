//! Calls that reach outside services: lookups and effects.

use futures_util::FutureExt;
use twinrun_proto::effect::EffectId;

use super::{Context, Handler};
use crate::error::Unavailable;
use crate::outside::{Effect, Lookup, Outcome, TypeOfEffect};
use crate::runtime::Invoker;
use crate::state::State;

impl<S: State> Context<S> {
    /// Asks a service. One copy performs the lookup, and every copy gets that answer.
    pub fn lookup<L: Lookup>(
        &self,
        lookup: L,
    ) -> impl Future<Output = Result<L::Output, Unavailable>> + use<S, L> {
        let runtime = self.runtime.clone();
        async move { runtime.lookup(L::SERVICE, L::TIMEOUT, lookup.request(), L::interpret).await }
    }

    /// Commits an effect with this handler's writes. It is performed afterwards, and `on_outcome`
    /// is invoked on this entity once it is known whether it happened.
    pub fn effect<E: Effect, H: Handler<S, Outcome<E>>>(&self, effect: E, _on_outcome: H) {
        let on_outcome = self.runtime.handler_of::<H>(Invoker::Outcome);
        self.runtime.effect(TypeOfEffect::IT, &effect, on_outcome);
    }

    /// The ID of the effect that the next call of [`Self::effect`] or [`Self::effect_now`] makes,
    /// whenever that is awaited. Keep it in the state, or put it in the
    /// effect's request, in order to [settle](Self::settle) the effect later.
    pub fn next_effect_id(&self) -> EffectId {
        self.runtime.next_effect_id()
    }

    /// Settles one of this entity's effects, whose outcome the handler has learned some other way,
    /// as from a webhook. It commits with the handler's writes. The effect is not sent again, and its
    /// outcome handler runs once, so leave any refund to that.
    ///
    /// It does nothing if the effect has had its outcome, or is another entity's. "Not performed"
    /// takes hold only once no request for the effect can still be on its way.
    pub fn settle(&self, effect: EffectId, performed: bool) {
        self.runtime.settle(effect, performed);
    }

    /// Performs an effect now, once every copy has asked for it, and holds the entity meanwhile.
    ///
    /// The handler then runs again from its start, and every call up to here gives what it gave
    /// before. If the finding is unknown, `on_late_outcome` is invoked once it is known. If the
    /// invocation never commits, `on_orphan` is invoked to make up for the effect.
    pub fn effect_now<E: Effect, H: Handler<S, Outcome<E>>, R: Handler<S, Outcome<E>>>(
        &self,
        effect: E,
        _on_late_outcome: H,
        _on_orphan: R,
    ) -> impl Future<Output = Outcome<E>> + use<S, E, H, R> {
        let judged = self.runtime.effect_now(TypeOfEffect::IT, effect, |runtime| {
            [runtime.handler_of::<H>(Invoker::Outcome), runtime.handler_of::<R>(Invoker::Repair)]
        });
        judged.map(Outcome::from)
    }
}
