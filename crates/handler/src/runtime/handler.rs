//! A handler as it is registered.

use std::pin::Pin;
use std::sync::Arc;

use schemars::Schema;

use super::effect_lookup::look_up;
use super::effect_type::EffectType;
use super::{Ended, Invoker, Runtime};
use crate::invocation::registry::{Entry, RegisteredEffect, Start};
use crate::lossless::{Loss, Upgrades};
use crate::schemas::drop_defaults;
use crate::wire::WireType;

/// What [`App::handler`](crate::App::handler) takes.
#[must_use]
pub struct NamedHandler {
    pub(crate) entry: Entry,
    pub(crate) effect: Option<RegisteredEffect>,
}

impl NamedHandler {
    /// `run` takes its input from the runtime, and ends with [`Runtime::conclude`].
    pub fn new<F: Future<Output = Ended> + 'static>(
        name: &str,
        invoker: Invoker,
        run: impl Fn(Runtime) -> F + Send + Sync + 'static,
    ) -> Self {
        let (name, start) = (name.into(), boxed(run));
        let (public, describe, look_up, check_input) = Default::default();
        let entry = Entry { name, invoker, public, describe, start, look_up, check_input };
        Self { entry, effect: None }
    }

    /// Lets clients invoke it too.
    pub fn public(mut self) -> Self {
        self.entry.public = true;
        self
    }

    /// A new build is tried on stored inputs with this, which is what `run` reads them with.
    pub fn reading_stored<I>(
        mut self,
        read: impl Fn(&Upgrades, &[u8]) -> Result<I, Loss> + Send + Sync + 'static,
    ) -> Self {
        self.entry.check_input =
            Some(Arc::new(move |text, upgrades| read(upgrades, text).map(drop)));
        self
    }

    /// For the handler of an effect's outcome or of its repair.
    pub fn of_effect<E: EffectType>(mut self, of: &E) -> Self {
        let (request, answer) = (WireType::of::<E::Request>(), WireType::of::<E::Answer>());
        let (name, service) = (of.name().into(), of.service().into());
        self.effect = Some(RegisteredEffect { name, service, request, answer });
        let (asked, read) = (of.clone(), of.clone());
        if self.entry.invoker == Invoker::Outcome {
            self.entry.look_up = Some(boxed(move |runtime| look_up(runtime, asked.clone())));
        }
        self.reading_stored(move |upgrades, text| read.read(text, upgrades))
    }

    /// Gives callers the JSON schemas of its input and its result.
    pub fn with_schemas(mut self, mut input: Schema, result: &Schema) -> Self {
        drop_defaults(&mut input);
        let [input, result] = [&input, result].map(|it| it.as_value().to_string());
        self.entry.describe = Some(Arc::new(move |_| (input.clone(), result.clone())));
        self
    }
}

fn boxed<F: Future<Output = Ended> + 'static>(
    run: impl Fn(Runtime) -> F + Send + Sync + 'static,
) -> Arc<Start> {
    Arc::new(move |invocation| {
        // With the memory at hand first, the future is built in place and not copied.
        let room = Box::new_uninit();
        let future = Box::write(room, run(Runtime(invocation)));
        Pin::from(future)
    })
}
