//! JSON schemas of handlers' inputs and results.

use std::borrow::Cow;
use std::collections::BTreeMap;

use schemars::generate::SchemaSettings;
use schemars::transform::{RecursiveTransform, Transform};
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::Serialize;
use twinrun_proto::limits::KEY_BYTES;

use crate::Key;

/// Gives the schemas of one handler's input and result, as JSON text.
pub(crate) type Describe = dyn Fn(&mut Schemas) -> (String, String) + Send + Sync;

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
        let mut input = self.inputs.subschema_for::<I>();
        drop_defaults(&mut input);
        (text(&input), text(&self.results.subschema_for::<O>()))
    }

    pub fn into_components(mut self) -> BTreeMap<String, String> {
        let inputs = self.inputs.definitions_mut().values_mut();
        inputs.filter_map(|it| it.try_into().ok()).for_each(drop_defaults);
        let mut components = BTreeMap::new();
        for (prefix, generator) in [("Input", self.inputs), ("Result", self.results)] {
            let named = generator.definitions().iter();
            components.extend(named.map(|(name, it)| (format!("{prefix}{name}"), text(it))));
        }
        components
    }
}

/// Generated types send a field's default when it is left out. But a handler may take a `null` for an
/// order to clear something, and a default such as today's date was computed when the worker started.
pub(crate) fn drop_defaults(schema: &mut Schema) {
    RecursiveTransform(|it: &mut Schema| drop(it.remove("default"))).transform(schema);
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

#[test]
fn an_input_offers_no_default_that_has_a_null() {
    #[derive(Default, Serialize, JsonSchema)]
    #[serde(default)]
    struct Patch {
        limit: Option<Option<u64>>,
        default: u8,
    }
    #[derive(Default, Serialize, JsonSchema)]
    #[serde(default)]
    struct Update {
        card: Patch,
    }
    let mut schemas = Schemas::new();
    schemas.describe::<Update, ()>();
    let components = schemas.into_components();
    let default_of = |kind: &str, field: &str| {
        let schema: serde_json::Value = serde_json::from_str(&components[kind]).unwrap();
        schema["properties"][field].as_object().unwrap().get("default").cloned()
    };
    assert_eq!(default_of("InputPatch", "limit"), None);
    assert_eq!(default_of("InputUpdate", "card"), None);
    assert_eq!(default_of("InputPatch", "default"), None);
}

#[test]
fn an_input_offers_no_default_that_the_handler_computes() {
    fn today() -> u32 {
        20_826
    }
    #[derive(Serialize, JsonSchema)]
    struct Payment {
        #[serde(default = "today")]
        day: u32,
    }
    let mut schemas = Schemas::new();
    schemas.describe::<Payment, ()>();
    let schema: serde_json::Value =
        serde_json::from_str(&schemas.into_components()["InputPayment"]).unwrap();
    assert_eq!(schema["properties"]["day"]["type"], "integer");
    assert_eq!(schema["properties"]["day"].get("default"), None);
    assert_eq!(schema.get("required"), None);
}
