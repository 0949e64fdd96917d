//! The types in which an application talks to each of its services.

use std::sync::Arc;

use bytes::Bytes;

use super::App;
use crate::error::BadWire;
use crate::wire::{self, Wire, WireType};

impl App {
    /// Fails unless each effect on this service has these types. An effect with types of its own
    /// could read an answer otherwise than the service meant it.
    #[doc(hidden)]
    pub fn check_service<Request: Wire, Answer: Wire>(&self, service: &str) -> Result<(), BadWire> {
        for effect in self.0.effects.iter().filter(|it| it.service == service) {
            for (role, its, own) in [
                ("Request", effect.request, WireType::of::<Request>()),
                ("Answer", effect.answer, WireType::of::<Answer>()),
            ] {
                if its.id != own.id {
                    let (effect, its, own) = (&effect.name, (its.name)(), (own.name)());
                    return Err(BadWire::new(format_args!(
                        "its `{role}` is {own}, but that of the effect {effect} is {its}; \
                         give both the same type"
                    )));
                }
            }
        }
        Ok(())
    }

    /// Declares the type in which a service of this worker gives its answers, unless it has one.
    #[doc(hidden)]
    pub fn expect_answers<Answer: Wire>(&mut self, service: &str) {
        Arc::make_mut(&mut self.0)
            .answers
            .entry(service.into())
            .or_insert(WireType::of::<Answer>());
    }

    /// A stored request as this build reads it, unless it cannot read all of it.
    #[doc(hidden)]
    pub fn readable_request<Request: Wire>(&self, stored: &Bytes) -> Result<Bytes, BadWire> {
        Ok(wire::upgraded::<Request>(stored, self.upgrades())?.unwrap_or_else(|| stored.clone()))
    }
}
