//! Between JSON text and an engine's values. No number is rounded, and nothing is dropped in silence.

mod decode;
mod encode;

use std::collections::BTreeMap;

use serde::Deserialize;

pub use self::decode::{decode, decode_any_numbers};
pub use self::encode::{Purpose, encode};

/// The largest integer that a `number` holds, along with all below it.
const SAFE: u64 = (1 << 53) - 1;
/// Reading a `bigint` takes the square of its length.
const DIGITS: usize = 100;

/// Where a schema has its `bigint`s. Any other integer is read as a `number`, if that holds it.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Shape {
    bigint: bool,
    /// Of an object, or of a tuple by its places.
    fields: BTreeMap<String, Shape>,
    /// That of any other field or item.
    rest: Option<Box<Shape>>,
    #[serde(skip)]
    is_own_rest: bool,
}

impl Shape {
    pub fn unknown() -> &'static Self {
        static IT: Shape = Shape::uniform(false);
        &IT
    }

    /// Every integer is a `bigint`.
    pub fn exact() -> &'static Self {
        static IT: Shape = Shape::uniform(true);
        &IT
    }

    const fn uniform(bigint: bool) -> Self {
        Self { bigint, fields: BTreeMap::new(), rest: None, is_own_rest: true }
    }

    fn field(&self, name: &str) -> &Self {
        self.fields.get(name).unwrap_or_else(|| self.rest())
    }

    fn item(&self, index: u32) -> &Self {
        if self.fields.is_empty() { self.rest() } else { self.field(&index.to_string()) }
    }

    fn rest(&self) -> &Self {
        self.rest.as_deref().unwrap_or(if self.is_own_rest { self } else { Self::unknown() })
    }
}
