//! Calls that reach outside services: lookups and effects.

use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::effect::{Effect, EffectId};
use twinrun_proto::fault::FaultKind;
use twinrun_proto::limits::BODY_BYTES;
use twinrun_proto::names::check_identifier;
use twinrun_proto::outcome::Ending;
use twinrun_proto::tape::Observed;
use twinrun_proto::{Name, Seal};

use super::effect_type::{EffectType, Judged, rule};
use super::{HandlerName, Runtime};
use crate::error::Unavailable;
use crate::invocation::{Call, Invocation, Question, Rules, ShowWire, finding_of};
use crate::wire::{Wire, WireType};

impl Runtime {
    /// If `interpret` fails, the lookup counts as one that has failed.
    pub async fn lookup<Q: Wire, A: Wire, T>(
        &self,
        service: &str,
        timeout: Duration,
        request: Q,
        interpret: impl FnOnce(A) -> Result<T, Unavailable>,
    ) -> Result<T, Unavailable> {
        let question = Question::Lookup {
            service: service.into(),
            request: encode_request(&self.0, service, &{ request }),
            timeout,
            answer_limit: A::MAX_BYTES,
            reader: WireType::of::<A>(),
            show: ShowWire::of::<Q, A>(),
        };
        let interpret = |observed| match observed {
            Observed::Answer(raw) => {
                A::from_part_of(&raw).map_err(Unavailable::from).and_then(interpret)
            }
            Observed::NoAnswer(why) | Observed::NotSent(why) => Err(Unavailable::new(why)),
            _ => Err(Unavailable::new("no answer")),
        };
        let output = self.0.look_up(question, interpret).await;
        output.map_err(|why| Unavailable::new(format_args!("{service}: {why}")))
    }

    pub fn effect<E: EffectType>(&self, of: &E, effect: &E::Value, on_outcome: HandlerName) {
        let invocation = &*self.0;
        let mut held = self.prepare(of, effect, invocation.take_ordinal(), on_outcome.0.clone());
        let describe = || format!("{} {}", of.service(), E::Request::describe(&held.request));
        invocation.call(Call::Effect, Seal::of(&held), describe);
        // The trace is set after the seal is taken, because the seal must not cover it.
        held.trace = invocation.step.request.trace.clone();
        invocation.writes.borrow_mut().effects.push(held);
    }

    pub fn next_effect_id(&self) -> EffectId {
        let invocation = &*self.0;
        if !invocation.salt.is_intact() {
            invocation.halt(Ending::BadInput { what: "salt".into() });
        }
        let ordinal = invocation.writes.borrow().ordinals;
        EffectId::new(invocation.step.request.subject.id(), ordinal).salted(invocation.salt)
    }

    pub fn settle(&self, effect: EffectId, performed: bool) {
        let invocation = &*self.0;
        invocation.hold(size_of::<EffectId>());
        let describe = || format!("{effect} performed {performed}");
        invocation.call(Call::Settle, Seal::of(&(effect, performed)), describe);
        invocation.writes.borrow_mut().findings.settled.push((effect, performed));
    }

    /// At the first poll, `handlers` gives the one for a late outcome and then the one for an orphan.
    pub fn effect_now<E: EffectType, F: FnOnce(&Self) -> [HandlerName<'_>; 2]>(
        &self,
        of: &E,
        effect: E::Value,
        handlers: F,
    ) -> impl Future<Output = Judged<E>> + use<E, F> {
        let (runtime, of) = (self.clone(), of.clone());
        // `next_effect_id` has promised this ordinal, and other effects may be made before the first poll.
        let ordinal = (self.0.rules == Rules::Current).then(|| self.0.take_ordinal());
        async move {
            let ordinal = ordinal.unwrap_or_else(|| runtime.0.take_ordinal());
            let [on_outcome, on_orphan] = handlers(&runtime).map(|it| it.0.clone());
            let held = runtime.prepare(&of, &effect, ordinal, on_outcome);
            let rule = move |answer: &Bytes, received| rule(&of, answer, received);
            let question = Question::Effect {
                effect: Box::new(Effect { on_orphan: Some(on_orphan), ..held }),
                rule: Box::new(rule.clone()),
                reader: WireType::of::<E::Answer>(),
                show: ShowWire::of::<E::Request, E::Answer>(),
            };
            runtime.0.turn.ask();
            let observed = runtime.0.read(question).await;
            let (finding, answer) = finding_of(&observed, rule);
            Judged::new(effect, finding, answer)
        }
    }

    fn prepare<E: EffectType>(
        &self,
        of: &E,
        effect: &E::Value,
        ordinal: u16,
        on_outcome: Name,
    ) -> Effect {
        let request = encode_request(&self.0, of.service(), &of.request(effect));
        let memo = self.0.encode_checked("an effect", effect);
        self.0.hold(request.len() + memo.len());
        let (service, timeout) = (of.service().into(), of.timeout());
        Effect {
            ordinal,
            service,
            request,
            timeout,
            on_outcome,
            on_orphan: None,
            memo,
            trace: None,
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
