//! Reads a sample of stored data as this build's handlers would, and runs none of them.

use std::panic::{AssertUnwindSafe, catch_unwind};

use twinrun_proto::deployment::StateSchemas;
use twinrun_proto::sample::{StoredAs, StoredValue};

use super::App;
use crate::error::{message, panic_text};
use crate::invocation::registry::RegisteredEffect;
use crate::wire::WireType;

impl App {
    pub(super) fn state_schemas(&self) -> StateSchemas {
        self.0.types.iter().map(|(kind, it)| ((**kind).into(), it.schema)).collect()
    }

    /// Fails at the first value that this build could not use, with its entity and the path in it.
    #[doc(hidden)]
    pub fn read_sample(&self, sample: &[StoredValue]) -> Result<(), String> {
        sample.iter().try_for_each(|value| {
            catch_unwind(AssertUnwindSafe(|| self.read_stored(value)))
                .unwrap_or_else(|panic| Err(format!("it panicked: {}", panic_text(&*panic))))
                .map_err(|why| format!("{}: {}", describe(value), message(why)))
        })
    }

    fn read_stored(&self, value: &StoredValue) -> Result<(), String> {
        let (bytes, upgrades) = (&value.bytes, self.upgrades());
        let entity_type = self.0.types.get(value.entity.kind());
        let read_wire = |service: &str, wire: fn(&RegisteredEffect) -> &WireType| {
            (self.0.effects.iter().filter(|it| it.service == service))
                .try_for_each(|effect| (wire(effect).upgraded)(bytes, upgrades).map(drop))
                .map_err(|why| why.to_string())
        };
        match &value.stored_as {
            StoredAs::State { schema } => {
                // Entities are never deleted, so a type that has been retired must not hold up builds.
                let Some(entity_type) = entity_type else { return Ok(()) };
                entity_type.check_schema(*schema)?;
                (entity_type.check_state)(*schema, bytes, upgrades)
                    .map_err(|it| it.message().into())
            }
            StoredAs::Input { handler } => {
                let check =
                    entity_type.and_then(|it| it.handlers.get(&**handler)?.check_input.as_ref());
                let check = check.ok_or("this build has no such handler; keep it registered")?;
                check(bytes, upgrades).map_err(|loss| loss.to_string())
            }
            StoredAs::Request { service } => read_wire(service, |effect| effect.request),
            StoredAs::Answer { service } => read_wire(service, |effect| effect.answer),
        }
    }
}

fn describe(StoredValue { entity, stored_as, .. }: &StoredValue) -> String {
    match stored_as {
        StoredAs::State { .. } => format!("the state of {entity}"),
        StoredAs::Input { handler } => format!("a pending input of {entity}'s handler {handler}"),
        StoredAs::Request { service } => format!("a request from {entity} to {service}"),
        StoredAs::Answer { service } => format!("an answer from {service} to {entity}"),
    }
}
