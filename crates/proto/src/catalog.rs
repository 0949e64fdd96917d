//! What a build tells callers about its public handlers and its queries.

use std::borrow::Cow;
use std::collections::BTreeMap;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Serialize};

use crate::{BuildId, Entity, Name, Timestamp};

/// The schemas are JSON text. They refer to one another as an OpenAPI document's components do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    pub build: BuildId,
    /// Those with no public handler too.
    pub entity_types: Vec<Name>,
    pub handlers: Vec<Signature>,
    /// The schemas of named types, by their names under `#/components/schemas/`.
    pub components: BTreeMap<String, String>,
    /// Each as `type/handler`, whether it is public or not.
    pub handler_names: Vec<Name>,
    /// Workers of one build may differ in these.
    pub services: Vec<Name>,
    pub state_schemas: crate::deployment::StateSchemas,
    /// By entity type. A type with none is left out.
    pub indexes: BTreeMap<Name, Vec<crate::index::Definition>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    pub entity_type: Name,
    pub handler: Name,
    pub is_query: bool,
    /// Of the input and of the result, if the handler was registered with them.
    pub schemas: Option<(String, String)>,
}

impl JsonSchema for Timestamp {
    fn schema_name() -> Cow<'static, str> {
        "Timestamp".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({
            "description": "Microseconds since 1970, in UTC",
            "type": "integer",
            "format": "uint64",
            "minimum": 0,
        })
    }
}

impl JsonSchema for crate::effect::EffectId {
    fn schema_name() -> Cow<'static, str> {
        "EffectId".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({"description": "An effect's ID, or its whole key", "type": "string"})
    }
}

impl JsonSchema for crate::timer::TimerId {
    fn schema_name() -> Cow<'static, str> {
        "TimerId".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({"description": "A timer's ID", "type": "string"})
    }
}

impl JsonSchema for Entity {
    fn schema_name() -> Cow<'static, str> {
        "Entity".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({"description": "A type and a key, such as account/alice", "type": "string"})
    }
}
