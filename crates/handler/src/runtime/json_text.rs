//! A value that the runtime knows only by its text.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use twinrun_proto::json::{self, BadJson};

/// Canonical JSON. It stands for a state, an input, a result, an event or an effect that has no Rust type.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct JsonText(Box<RawValue>);

impl JsonText {
    /// Rewrites any valid JSON in canonical form.
    pub fn new(text: &[u8]) -> Result<Self, BadJson> {
        let canonical = json::canonicalize(text)?;
        Ok(json::decode(&canonical).expect("canonical text is JSON"))
    }

    pub fn as_str(&self) -> &str {
        self.0.get()
    }
}

impl PartialEq for JsonText {
    fn eq(&self, other: &Self) -> bool {
        self.as_str() == other.as_str()
    }
}
