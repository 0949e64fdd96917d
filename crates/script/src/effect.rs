//! A script's type of effect, as the runtime knows it.
//!
//! Copies differ in how often they judge an answer, so each judgement has a session of its own.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::time::Duration;

use twinrun_handler::Finding;
use twinrun_handler::http::{HttpRequest, HttpResponse};
use twinrun_handler::runtime::{EFFECT_TIME, EffectType, JsonText, Judged, Loss, Upgrades};

use crate::engine::{Session, Value};
use crate::http;
use crate::manifest::Effect;
use crate::program::Program;

#[derive(Clone)]
pub struct ScriptEffect {
    pub program: Arc<Program>,
    pub index: usize,
    /// A handler that makes an effect has computed this in its own session.
    pub request: Option<HttpRequest>,
}

const TRY_LATER: &str = "try_later";
const FINDINGS: [(&str, Finding); 3] = [
    ("performed", Finding::Performed),
    ("refused", Finding::Refused),
    ("unknown", Finding::Unknown),
];

impl ScriptEffect {
    pub fn effect(&self) -> &Effect {
        &self.program.manifest.effects[self.index]
    }

    /// Makes an `Outcome`.
    pub fn outcome<'s>(
        &self,
        session: &'s Session,
        judged: &Judged<Self>,
    ) -> Result<Value<'s>, String> {
        let outcome = session.object()?;
        let finding =
            FINDINGS.iter().find(|(_, it)| *it == judged.finding).expect("all are listed");
        outcome.set("effect", self.value_of(session, &judged.effect)?)?;
        outcome.set("finding", session.string(finding.0)?)?;
        if let Some(answer) = &judged.answer {
            outcome.set("answer", http::answer(session, &self.effect().answer, answer)?)?;
        }
        Ok(outcome)
    }

    fn value_of<'s>(&self, session: &'s Session, effect: &JsonText) -> Result<Value<'s>, String> {
        self.effect().input.read(session, effect.as_str().as_bytes()).map_err(|it| it.to_string())
    }

    /// An exception counts as a panic in the same function would in Rust.
    fn compute<T>(&self, work: impl FnOnce(&Session) -> Result<T, String>) -> T {
        work(&self.program.session())
            .unwrap_or_else(|why| resume_unwind(Box::new(self.program.traces.locate(&why))))
    }

    fn judgement(&self, session: &Session, answer: &HttpResponse) -> Result<String, String> {
        let Effect { judge, answer: form, .. } = self.effect();
        Ok(judge.compute(&[http::answer(session, form, answer)?])?.to_text()?)
    }
}

fn finding_named(name: &str) -> Result<Finding, String> {
    let finding = FINDINGS.iter().find(|(it, _)| *it == name).map(|(_, finding)| *finding);
    finding.ok_or_else(|| format!("{name:?} is no finding"))
}

impl EffectType for ScriptEffect {
    type Value = JsonText;
    type Request = HttpRequest;
    type Answer = HttpResponse;

    fn name(&self) -> &str {
        "of a TypeScript handler"
    }

    fn service(&self) -> &str {
        &self.effect().service
    }

    fn timeout(&self) -> Duration {
        self.effect().timeout.map_or(EFFECT_TIME, Duration::from_millis)
    }

    fn read(&self, stored: &[u8], _: &Upgrades) -> Result<JsonText, Loss> {
        self.program.read_stored(&self.effect().input, stored)
    }

    fn request(&self, _: &JsonText) -> HttpRequest {
        self.request.clone().expect("only a handler makes an effect")
    }

    fn judge(&self, answer: &HttpResponse) -> Finding {
        self.compute(|session| match &*self.judgement(session, answer)? {
            TRY_LATER => Ok(Finding::Unknown),
            name => finding_named(name),
        })
    }

    fn try_later(&self, answer: &HttpResponse) -> bool {
        self.compute(|session| self.judgement(session, answer)) == TRY_LATER
    }

    fn lookup(&self, effect: &JsonText, key: &str) -> Option<HttpRequest> {
        let lookup = self.effect().lookup?;
        Some(self.compute(|session| {
            let request =
                lookup.compute(&[self.value_of(session, effect)?, session.string(key)?])?;
            http::request(request, "GET")
        }))
    }

    fn judge_lookup(&self, effect: &JsonText, answer: &HttpResponse) -> Finding {
        let Effect { judge_lookup: Some(judge), answer: form, .. } = self.effect() else {
            return Finding::Unknown;
        };
        self.compute(|session| {
            let with = [self.value_of(session, effect)?, http::answer(session, form, answer)?];
            finding_named(&judge.compute(&with)?.to_text()?)
        })
    }
}
