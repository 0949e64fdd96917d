//! Asks a service what became of an unknown effect, in place of the effect's outcome handler.

use std::rc::Rc;

use futures_util::future::LocalBoxFuture;
use twinrun_proto::effect::{EffectKey, LookupBody, LookupResult};
use twinrun_proto::outcome::Ending;

use crate::context::Context;
use crate::error::Unavailable;
use crate::invocation::{Ended, Invocation, line};
use crate::lossless;
use crate::outside::{Effect, Finding, Lookup};
use crate::state::State;
use crate::wire::Wire;

struct Question<E: Effect>(E::Request);

impl<E: Effect> Lookup for Question<E> {
    const SERVICE: &'static str = E::SERVICE;

    type Request = E::Request;
    type Answer = E::Answer;
    type Output = E::Answer;

    fn request(self) -> E::Request {
        self.0
    }

    fn interpret(answer: E::Answer) -> Result<E::Answer, Unavailable> {
        Ok(answer)
    }
}

pub(crate) fn start<S: State, E: Effect>(
    invocation: Rc<Invocation>,
) -> LocalBoxFuture<'static, Ended> {
    let key = invocation.step.request.subject.purpose().and_then(|it| it.effect());
    let key = key.expect("only a lookup of an effect starts here");
    Box::pin(async move { Err(Box::new(Ending::LookedUp(ask::<S, E>(invocation, key).await))) })
}

async fn ask<S: State, E: Effect>(
    invocation: Rc<Invocation>,
    key: EffectKey,
) -> Option<LookupResult> {
    let LookupBody { service, memo } = LookupBody::read(&invocation.step.request.body);
    // Another service would deny an effect that it never got. The right one cannot be asked either, as
    // this build's question, and its way of judging the answer, are meant for the other.
    if service != Some(E::SERVICE) {
        let evidence = match service {
            Some(service) => {
                format!("it went to {service}, and this build would ask {}", E::SERVICE)
            }
            None => "an earlier release began this lookup, so it is made again".into(),
        };
        return Some(LookupResult { performed: None, evidence: line(evidence) });
    }
    let (finding, evidence) =
        match invocation.registry().upgrades().read::<E, E>(memo, lossless::read) {
            Err(loss) => (Finding::Unknown, format!("this build cannot read the effect: {loss}")),
            Ok(effect) => {
                let question = Question::<E>(effect.lookup(&key.to_string())?);
                match Context::<S>::new(invocation.clone()).lookup(question).await {
                    Err(why) => (Finding::Unknown, why.to_string()),
                    Ok(answer) => {
                        let shown = E::Answer::describe(&answer.to_bytes().unwrap_or_default());
                        (effect.judge_lookup(&answer), format!("{} answered {shown}", E::SERVICE))
                    }
                }
            }
        };
    let performed = (finding != Finding::Unknown).then_some(finding == Finding::Performed);
    Some(LookupResult { performed, evidence: line(evidence) })
}
