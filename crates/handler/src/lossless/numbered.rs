//! Tells an alias from a conversion that turns two variants into one, or that edits a text.
//!
//! By name the two look alike: `"Frozen"` is read, and `"Open"` is written. But serde also takes a
//! variant by its number, and an alias has no number of its own. So each number is tried in the
//! name's place. JSON cannot spell that, and a special text stands in for it.

use serde::de::value::MapDeserializer;
use serde::de::{DeserializeOwned, Error, Visitor};
use twinrun_proto::json;

use super::Loss;
use super::influence::{Try, quote};
use super::place::Trial;
use super::watch::Notes;

const MARK: &str = "\0twinrun variant ";
/// How [`MARK`] starts in JSON.
const ESCAPED_MARK: &str = r"\u0000twinrun variant ";
/// An enum with a fallback does not say how many variants it has. It is taken to have ended once
/// this many numbers in a row give what one beyond its end does.
const FALLBACKS: u32 = 16;
/// Ends the search in a type that makes something else of each number.
const UNCOUNTED_VARIANTS: u32 = 512;

#[derive(Clone, Copy)]
pub(super) struct Numbered {
    number: u32,
    /// Once serde has buffered a variant without content, it takes its number only as a map's key.
    is_key: bool,
}

impl Numbered {
    fn text(self) -> String {
        quote(format!("{MARK}{} {}", self.number, self.is_key))
    }

    #[cold]
    pub fn parse(text: &str) -> Option<Self> {
        let (number, is_key) = text.strip_prefix(MARK)?.split_once(' ')?;
        Some(Self { number: number.parse().ok()?, is_key: is_key.parse().ok()? })
    }

    pub fn visit<'de, V: Visitor<'de>, E: Error>(self, visitor: V) -> Result<V::Value, E> {
        let number = u64::from(self.number);
        match self.is_key {
            true => visitor.visit_map(MapDeserializer::new([(number, ())].into_iter())),
            false => visitor.visit_u64(number),
        }
    }
}

/// Decodes the text of a trial, which may hold a stand-in.
pub(super) fn decode<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    match text.contains(ESCAPED_MARK) {
        true => Notes::with_numbered_variant().decode(text.as_bytes()),
        false => json::decode(text.as_bytes()),
    }
}

/// How many variants give the same result as the stored text does, up to two. An alias has one.
pub(super) fn count_same(trial: Try) -> Result<u8, Loss> {
    let count = |is_key| count_same_by(|number| trial(&Numbered { number, is_key }.text()), false);
    match count(false)? {
        0 => count(true),
        same => Ok(same),
    }
}

/// The same for the name of a variant with content.
pub(super) fn count_same_keys(trial: Try) -> Result<u8, Loss> {
    count_same_by(|number| trial(&Numbered { number, is_key: false }.text()), true)
}

fn count_same_by(
    trial: impl Fn(u32) -> Result<Trial, Loss>,
    has_content: bool,
) -> Result<u8, Loss> {
    let beyond = trial(u32::MAX)?;
    let count = match &beyond {
        Trial::Refused(why) if why.contains("variant index") => count_of_variants(why),
        Trial::Refused(why) if why.contains("did not match any variant") => None,
        // The number has selected a fallback, which takes no content.
        Trial::Refused(_) if has_content => None,
        // An enum gives one fallback for all that it does not know.
        Trial::Different(_) if beyond == trial(u32::MAX / 3)? => None,
        _ => return Ok(0),
    };
    let (mut same, mut fallbacks) = (0, 0);
    for number in 0..count.unwrap_or(UNCOUNTED_VARIANTS) {
        let result = trial(number)?;
        let is_fallback = result == beyond || matches!(result, Trial::Refused(_));
        same += u8::from(result == Trial::Same);
        fallbacks = if is_fallback && count.is_none() { fallbacks + 1 } else { 0 };
        if same == 2 || fallbacks == FALLBACKS {
            break;
        }
    }
    Ok(same)
}

/// From serde's "invalid value: integer `9`, expected variant index 0 <= i < 4".
fn count_of_variants(error: &str) -> Option<u32> {
    error.split_once("variant index 0 <= i < ")?.1.split(' ').next()?.parse().ok()
}
