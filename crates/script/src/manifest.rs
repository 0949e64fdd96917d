//! What a script has declared. `sdk/src/engine/describe.ts` writes it.

use std::collections::BTreeMap;

use serde::Deserialize;
use twinrun_handler::runtime::{Invoker, Schema};

use crate::exports::Function;
use crate::form::Form;

#[derive(Deserialize)]
pub struct Manifest {
    pub entities: Vec<Entity>,
    pub handlers: Vec<Handler>,
    pub lookups: Vec<Lookup>,
    pub effects: Vec<Effect>,
}

#[derive(Deserialize)]
pub struct Entity {
    pub name: String,
    pub schema: u32,
    pub shared: bool,
    pub carried: Vec<String>,
    pub indexes: BTreeMap<String, Vec<String>>,
    pub fields: Option<Vec<String>>,
    pub state: Form,
    pub migrate: Option<Function>,
}

#[derive(Deserialize)]
pub struct Handler {
    pub entity: usize,
    pub name: String,
    pub kind: Kind,
    pub input: Form,
    pub result: Option<Form>,
    /// That of an outcome or a repair.
    pub effect: Option<usize>,
    pub schemas: Option<Schemas>,
    /// `None` if the handler is written in Rust.
    pub run: Option<Function>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Public,
    Internal,
    Query,
    Posting,
    Bounce,
    Outcome,
    Repair,
    Deletion,
}

#[derive(Deserialize)]
pub struct Schemas {
    pub input: Schema,
    pub result: Schema,
}

#[derive(Deserialize)]
pub struct Lookup {
    pub service: String,
    pub timeout: Option<u64>,
    pub answer: Form,
    pub interpret: Function,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Effect {
    pub service: String,
    pub timeout: Option<u64>,
    pub input: Form,
    pub answer: Form,
    pub judge: Function,
    pub lookup: Option<Function>,
    pub judge_lookup: Option<Function>,
}

impl Kind {
    pub fn invoker(self) -> Invoker {
        match self {
            Self::Public | Self::Internal => Invoker::Send,
            Self::Query => Invoker::Query,
            Self::Posting => Invoker::Posting,
            Self::Bounce => Invoker::Bounce,
            Self::Outcome => Invoker::Outcome,
            Self::Repair => Invoker::Repair,
            Self::Deletion => Invoker::Deletion,
        }
    }
}
