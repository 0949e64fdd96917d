//! Reading and writing values by a script's schema, under the runtime's rule for stored data.

use serde::Deserialize;
use twinrun_handler::runtime::{JsonText, Loss, check_containment, read_upgraded};

use crate::engine::{Session, Thrown, Value};
use crate::exports::{Export, Function};
use crate::json::{Purpose, Shape, decode, decode_any_numbers, encode};

#[derive(Deserialize)]
pub struct Form {
    pub shape: Shape,
    /// Gives the value that the schema makes of another, or throws.
    parse: Function,
    upgrade: Option<Function>,
}

/// A value, and the text that would be stored for it.
pub struct Whole<'s> {
    pub value: Value<'s>,
    pub text: Vec<u8>,
}

impl Form {
    pub fn has_schema_of(&self, other: &Self) -> bool {
        self.parse == other.parse
    }

    /// The schema may leave some of the text unread.
    pub fn read<'s>(&self, session: &'s Session, text: &[u8]) -> Result<Value<'s>, Loss> {
        self.parse(decode(session, &self.shape, text).map_err(Loss::new)?)
    }

    /// For a service's text, in which only the numbers that the schema keeps have to be exact.
    pub fn read_answer<'s>(&self, session: &'s Session, text: &[u8]) -> Option<Value<'s>> {
        if let Ok(exact) = decode(session, &self.shape, text) {
            return self.parse(exact).ok();
        }
        let kept = self.parse(decode_any_numbers(session, &self.shape, text).ok()?).ok()?;
        // The encoder refuses a NaN, which `z.unknown()` would keep.
        encode(kept, Purpose::Showing).is_ok().then_some(kept)
    }

    /// Fails if storing the value again would lose any of the text, even after an upgrade.
    pub fn read_stored<'s>(&self, session: &'s Session, text: &[u8]) -> Result<Whole<'s>, Loss> {
        let read = |text: &[u8]| self.read_whole(session, text);
        read(text).or_else(|loss| {
            let upgrade = self.upgrade.map(|it| move |text: &str| rewrite(session, it, text, None));
            read_upgraded(text, &loss, "the option `upgrade`", upgrade, read)
        })
    }

    pub fn read_whole<'s>(&self, session: &'s Session, stored: &[u8]) -> Result<Whole<'s>, Loss> {
        let read = self.read_keeping(session, stored)?;
        if read.text == stored {
            return Ok(read);
        }
        // A schema does not check its own defaults, and two fields may have been given one object.
        Ok(Whole { value: self.read_keeping(session, &read.text)?.value, ..read })
    }

    /// Fails unless a later invocation would read all of this value back, and so reads it as that would.
    pub fn write(&self, value: Value) -> Result<JsonText, Loss> {
        self.read_whole(value.session, &self.text_of(value)?).map(Whole::into_json)
    }

    fn read_keeping<'s>(&self, session: &'s Session, given: &[u8]) -> Result<Whole<'s>, Loss> {
        let value = self.read(session, given)?;
        let text = self.text_of(value)?;
        check_containment(given, &text)?;
        Ok(Whole { value, text })
    }

    fn text_of(&self, value: Value) -> Result<Vec<u8>, Loss> {
        encode(value, Purpose::Storing(&self.shape)).map_err(Loss::new)
    }

    /// The schema may leave some of the value out.
    pub fn parse<'s>(&self, value: Value<'s>) -> Result<Value<'s>, Loss> {
        self.parse.compute(&[value]).map_err(|thrown| Loss::new(explain(thrown)))
    }
}

#[cold]
fn explain(thrown: Thrown) -> String {
    let Thrown::Value(error) = thrown else { return thrown.describe() };
    let misfit = Export::Explain.call(error.session, &[error]).ok().and_then(Value::defined);
    misfit.and_then(|it| it.to_text().ok()).unwrap_or_else(|| thrown.describe())
}

impl Whole<'_> {
    pub fn into_json(self) -> JsonText {
        canonical(self.text)
    }
}

/// For a result or an event, which no handler's schema reads back.
pub fn show(value: Value) -> Result<JsonText, String> {
    encode(value, Purpose::Showing).map(canonical)
}

fn canonical(text: Vec<u8>) -> JsonText {
    serde_json::from_slice(&text).expect("the encoder writes JSON")
}

/// What an upgrade, or a migration from this schema, makes of a stored text.
pub fn rewrite(
    session: &Session,
    hook: Function,
    stored: &str,
    schema: Option<u32>,
) -> twinrun_handler::Result<String> {
    let rewritten = || {
        let value = decode(session, Shape::exact(), stored.as_bytes())?;
        // A decimal may have more digits than a `number` holds.
        let exact = check_containment(stored.as_bytes(), &encode(value, Purpose::Showing)?);
        exact.map_err(|loss| loss.to_string())?;
        let schema = schema.map_or(session.undefined(), |it| session.number(it.into()));
        show(hook.compute(&[value, schema])?)
    };
    rewritten().map(|it| it.as_str().into()).map_err(twinrun_handler::Error::retry)
}
