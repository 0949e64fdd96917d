//! Asks a service what became of an unknown effect, in place of the effect's outcome handler.

use twinrun_proto::effect::{LookupBody, LookupResult};
use twinrun_proto::outcome::Ending;

use super::effect_type::EffectType;
use super::{Ended, LOOKUP_TIME, Runtime};
use crate::finding::Finding;
use crate::invocation::line;
use crate::wire::Wire;

pub(super) async fn look_up(runtime: Runtime, of: impl EffectType) -> Ended {
    Err(Box::new(Ending::LookedUp(ask(&runtime, &of).await)))
}

async fn ask<E: EffectType>(runtime: &Runtime, of: &E) -> Option<LookupResult> {
    let (request, ours) = (&runtime.0.step.request, of.service());
    let key = request.subject.purpose().and_then(|it| it.effect());
    let key = key.expect("only a lookup of an effect starts here");
    let LookupBody { service, memo } = LookupBody::read(&request.body);
    // Another service would deny an effect that it never got. The right one cannot be asked either, as
    // this build's question, and its way of judging the answer, are meant for the other.
    if service != Some(ours) {
        let evidence = match service {
            Some(service) => {
                format!("it went to {service}, and this build would ask {ours}")
            }
            None => "an earlier release began this lookup, so it is made again".into(),
        };
        return Some(LookupResult { performed: None, evidence: line(evidence) });
    }
    let (finding, evidence) = match of.read(memo, runtime.upgrades()) {
        Err(loss) => (Finding::Unknown, format!("this build cannot read the effect: {loss}")),
        Ok(effect) => {
            let question = of.lookup(&effect, &key.to_string())?;
            match runtime.lookup(ours, LOOKUP_TIME, question, Ok::<E::Answer, _>).await {
                Err(why) => (Finding::Unknown, why.to_string()),
                Ok(answer) => {
                    let shown = E::Answer::describe(&answer.to_bytes().unwrap_or_default());
                    (of.judge_lookup(&effect, &answer), format!("{ours} answered {shown}"))
                }
            }
        }
    };
    let performed = (finding != Finding::Unknown).then_some(finding == Finding::Performed);
    Some(LookupResult { performed, evidence: line(evidence) })
}
