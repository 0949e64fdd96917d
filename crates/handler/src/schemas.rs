//! JSON schemas of handlers' inputs and results.

use std::borrow::Cow;
use std::collections::BTreeMap;

use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::Serialize;
use twinrun_proto::limits::KEY_BYTES;

use crate::Key;

/// Gives the schemas of one handler's input and result, as JSON text.
pub(crate) type Describe = fn(&mut Schemas) -> (String, String);

/// One type may have two schemas: a field with a default is optional in an input, and always
/// present in a result. So a type `Amount` is named `InputAmount` or `ResultAmount`, which also
/// keeps it apart from the names of the HTTP API's own schemas.
pub(crate) struct Schemas {
    inputs: SchemaGenerator,
    results: SchemaGenerator,
}

impl Schemas {
    pub fn new() -> Self {
        let settings = |prefix: &'static str| {
            SchemaSettings::draft2020_12().with(|it| it.definitions_path = prefix.into())
        };
        Self {
            inputs: settings("/Input").for_deserialize().into_generator(),
            results: settings("/Result").for_serialize().into_generator(),
        }
    }

    pub fn describe<I: JsonSchema, O: JsonSchema>(&mut self) -> (String, String) {
        (text(&self.inputs.subschema_for::<I>()), text(&self.results.subschema_for::<O>()))
    }

    pub fn into_components(self) -> BTreeMap<String, String> {
        let mut components = BTreeMap::new();
        for (prefix, generator) in [("Input", self.inputs), ("Result", self.results)] {
            let named = generator.definitions().iter();
            components.extend(named.map(|(name, it)| (format!("{prefix}{name}"), text(it))));
        }
        components
    }
}

/// A generator can only put its definitions in a folder, so that folder is turned into a prefix.
fn text(schema: &impl Serialize) -> String {
    let text = serde_json::to_string(schema).expect("a schema is JSON");
    text.replace(r##""$ref":"#/Input/"##, r##""$ref":"#/components/schemas/Input"##)
        .replace(r##""$ref":"#/Result/"##, r##""$ref":"#/components/schemas/Result"##)
}

impl JsonSchema for Key {
    fn schema_name() -> Cow<'static, str> {
        "EntityKey".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({
            "description": "An entity's key, such as alice",
            "type": "string",
            "minLength": 1,
            "maxLength": KEY_BYTES,
        })
    }
}
