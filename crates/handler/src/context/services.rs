//! Calls that reach outside services: lookups and effects.

use bytes::Bytes;
use twinrun_proto::effect::EffectId;
use twinrun_proto::fault::FaultKind;
use twinrun_proto::limits::BODY_BYTES;
use twinrun_proto::names::check_identifier;
use twinrun_proto::outcome::Ending;
use twinrun_proto::tape::Observed;
use twinrun_proto::{Name, Seal, effect};

use super::{Context, Handler};
use crate::error::Unavailable;
use crate::invocation::{Call, Invocation, Invoker, Question, Rules, ShowWire, finding_of};
use crate::outside::{Effect, Lookup, Outcome, rule};
use crate::state::State;
use crate::wire::{Wire, WireType};

impl<S: State> Context<S> {
    /// Asks a service. One copy performs the lookup, and every copy gets that answer.
    pub fn lookup<L: Lookup>(
        &self,
        lookup: L,
    ) -> impl Future<Output = Result<L::Output, Unavailable>> + use<S, L> {
        let invocation = self.invocation.clone();
        async move {
            let question = Question::Lookup {
                service: L::SERVICE,
                request: encode_request(&invocation, L::SERVICE, &lookup.request()),
                timeout: L::TIMEOUT,
                answer_limit: L::Answer::MAX_BYTES,
                reader: WireType::of::<L::Answer>(),
                show: ShowWire::of::<L::Request, L::Answer>(),
            };
            let interpret = |observed| match observed {
                Observed::Answer(raw) => {
                    L::Answer::from_part_of(&raw).map_err(Unavailable::from).and_then(L::interpret)
                }
                Observed::NoAnswer(why) | Observed::NotSent(why) => Err(Unavailable::new(why)),
                _ => Err(Unavailable::new("no answer")),
            };
            let output = invocation.look_up(question, interpret).await;
            output.map_err(|why| Unavailable::new(format_args!("{}: {why}", L::SERVICE)))
        }
    }

    /// Commits an effect with this handler's writes. It is performed afterwards, and `on_outcome`
    /// is invoked on this entity once it is known whether it happened.
    pub fn effect<E: Effect, H: Handler<S, Outcome<E>>>(&self, effect: E, _on_outcome: H) {
        let invocation = &*self.invocation;
        let on_outcome = invocation.name_of::<H>(Invoker::Outcome).clone();
        let mut held = prepare(invocation, &effect, invocation.take_ordinal(), on_outcome, None);
        let describe = || format!("{} {}", E::SERVICE, E::Request::describe(&held.request));
        invocation.call(Call::Effect, Seal::of(&held), describe);
        // The trace is set after the seal is taken, because the seal must not cover it.
        held.trace = invocation.step.request.trace.clone();
        invocation.writes.borrow_mut().effects.push(held);
    }

    /// The ID of the effect that the next call of [`Self::effect`] or [`Self::effect_now`] makes,
    /// whenever that is awaited. Keep it in the state, or put it in the
    /// effect's request, in order to [settle](Self::settle) the effect later.
    pub fn next_effect_id(&self) -> EffectId {
        let invocation = &*self.invocation;
        if !invocation.salt.is_intact() {
            invocation.halt(Ending::BadInput { what: "salt".into() });
        }
        let ordinal = invocation.writes.borrow().ordinals;
        EffectId::new(invocation.step.request.subject.id(), ordinal).salted(invocation.salt)
    }

    /// Settles one of this entity's effects, whose outcome the handler has learned some other way,
    /// as from a webhook. It commits with the handler's writes. The effect is not sent again, and its
    /// outcome handler runs once, so leave any refund to that.
    ///
    /// It does nothing if the effect has had its outcome, or is another entity's. "Not performed"
    /// takes hold only once no request for the effect can still be on its way.
    pub fn settle(&self, effect: EffectId, performed: bool) {
        let invocation = &*self.invocation;
        invocation.hold(size_of::<EffectId>());
        let describe = || format!("{effect} performed {performed}");
        invocation.call(Call::Settle, Seal::of(&(effect, performed)), describe);
        invocation.writes.borrow_mut().findings.settled.push((effect, performed));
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
        let invocation = self.invocation.clone();
        // `next_effect_id` has promised this ordinal, and other effects may be made before the first poll.
        let ordinal = (invocation.rules == Rules::Current).then(|| invocation.take_ordinal());
        async move {
            let ordinal = ordinal.unwrap_or_else(|| invocation.take_ordinal());
            let on_outcome = invocation.name_of::<H>(Invoker::Outcome).clone();
            let on_orphan = Some(invocation.name_of::<R>(Invoker::Repair).clone());
            let question = Question::Effect {
                effect: Box::new(prepare(&invocation, &effect, ordinal, on_outcome, on_orphan)),
                rule: rule::<E>,
                reader: WireType::of::<E::Answer>(),
                show: ShowWire::of::<E::Request, E::Answer>(),
            };
            invocation.turn.ask();
            let observed = invocation.read(question).await;
            let (finding, answer) = finding_of(&observed, rule::<E>);
            Outcome::new(effect, finding, answer)
        }
    }
}

fn encode_request(invocation: &Invocation, service: &str, request: &impl Wire) -> Bytes {
    invocation.require(check_identifier("name of a service", service));
    let bytes = invocation.require(request.to_checked_bytes());
    invocation.limit("a request to a service", bytes.len(), BODY_BYTES);
    match invocation.chance(FaultKind::FlipCall) {
        Some(damage) => damage.bytes(&bytes),
        None => bytes,
    }
}

fn prepare<E: Effect>(
    invocation: &Invocation,
    effect: &E,
    ordinal: u16,
    on_outcome: Name,
    on_orphan: Option<Name>,
) -> effect::Effect {
    let request = encode_request(invocation, E::SERVICE, &effect.request());
    let memo = invocation.encode_checked("an effect", effect);
    invocation.hold(request.len() + memo.len());
    let (service, timeout) = (E::SERVICE.into(), E::TIMEOUT);
    effect::Effect { ordinal, service, request, timeout, on_outcome, on_orphan, memo, trace: None }
}
