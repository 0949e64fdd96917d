//! Tells an alias from a conversion that turns two variants into one, or that edits a text.
//!
//! By name the two look alike: `"Frozen"` is read, and `"Open"` is written. But serde also takes a
//! variant by its number, and an alias has no number of its own. So each number is tried in the
//! name's place. JSON cannot spell that, and a special text stands in for it.
//!
//! An enum that reads the text itself is seen, and tells its type and how many variants it has. One
//! that reads from serde's buffer, as inside a tagged or untagged enum, is known only by its results.

use std::any::type_name;
use std::mem::discriminant;

use serde::de::value::MapDeserializer;
use serde::de::{DeserializeOwned, Error, Expected, Visitor};
use twinrun_proto::json;

use super::Loss;
use super::influence::{Try, quote};
use super::place::{Place, Spare, Trial};
use super::watch::Notes;

const MARK: &str = "\0twinrun variant ";
/// How [`MARK`] starts in JSON.
const ESCAPED_MARK: &str = r"\u0000twinrun variant ";
/// No enum has a variant with this number, or with a higher one.
const BEYOND: u32 = u32::MAX / 3;
/// Serde's words before the count, when it refuses a number.
const COUNT: &str = "variant index 0 <= i < ";
const TYPE: &str = " in the enum ";
/// Behind a buffer, neither an enum with a fallback nor one inside an untagged enum says how many
/// variants it has. It is taken to have ended once this many numbers in a row are of no use.
const MISSES: u32 = 256;
/// The same for a search that is repeated at many places.
const FEW_MISSES: u32 = 16;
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
            false if self.number >= BEYOND && is_derived_for_variants(&visitor) => {
                describe(visitor.visit_u64(number))
            }
            false => visitor.visit_u64(number),
        }
    }
}

/// Such a visitor gives a value of an enum `__Field`, which has a variant for each of the real one's.
fn is_derived_for_variants<'de, V: Visitor<'de>>(visitor: &V) -> bool {
    type_name::<V::Value>().ends_with("::__Field")
        && (visitor as &dyn Expected).to_string() == "variant identifier"
}

/// Turns what an enum makes of a number beyond its end into an error that has its count and its type.
fn describe<F, E: Error>(beyond: Result<F, E>) -> Result<F, E> {
    let count = match &beyond {
        // Serde allows `#[serde(other)]` only on the last variant.
        Ok(fallback) => (format!("{:?}", discriminant(fallback)))
            .trim_matches(|it: char| !it.is_ascii_digit())
            .parse()
            .ok()
            .map(|last: u32| last + 1),
        Err(error) => count_of_variants(&error.to_string()),
    };
    let Some(count) = count else { return beyond };
    Err(E::custom(format_args!("{COUNT}{count}{TYPE}{:?};", typeid::of::<F>())))
}

/// Decodes the text of a trial, which may hold a stand-in.
pub(super) fn decode<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    match text.contains(ESCAPED_MARK) {
        true => Notes::with_numbered_variant().decode(text.as_bytes()),
        false => json::decode(text.as_bytes()),
    }
}

/// Says whether a search whose enum may have ended should go on, given how many it has found.
pub(super) type GoesOn<'a> = &'a dyn Fn(u8) -> Result<bool, Loss>;

/// What tells the enum that reads a name from other enums.
pub(super) enum Identity {
    Type(String),
    /// Behind a buffer there is at most the number of its variants.
    Count(Option<u32>),
}

pub(super) fn identify(place: &Place, trial: Try) -> Result<Identity, Loss> {
    let beyond = || trial(&Numbered { number: BEYOND, is_key: false }.text());
    // A trial that shows the type saves a whole search, so it does not use up the budget.
    let shows_type =
        |it: &Result<_, _>| matches!(it, Ok(Trial::Refused(why)) if why.contains(TYPE));
    let Some(Trial::Refused(why)) =
        place.with_spare_time_unless(Spare::Sharing, beyond, shows_type).transpose()?
    else {
        return Ok(Identity::Count(None));
    };
    Ok(match why.split_once(TYPE).and_then(|(_, rest)| rest.split_once(';')) {
        Some((id, _)) => Identity::Type(id.into()),
        None => Identity::Count(count_of_variants(&why)),
    })
}

#[derive(Default)]
pub(super) struct Found {
    /// How many variants give the same result as the stored one does, up to two. An alias has one.
    pub same: u8,
    /// The number of the last of those.
    pub number: Option<u32>,
    /// Whether there may be a variant that refuses the stored one's content, and so was not compared.
    pub has_other_shapes: bool,
}

/// Tries every variant in the place of a text.
pub(super) fn search(place: &Place, trial: Try, goes_on: GoesOn) -> Result<Found, Loss> {
    let search = |is_key| {
        search_by(place, |number| trial(&Numbered { number, is_key }.text()), false, goes_on)
    };
    match search(false)? {
        Found { same: 0, .. } => search(true),
        found => Ok(found),
    }
}

/// The same for the name of a variant with content.
pub(super) fn search_keys(place: &Place, trial: Try, goes_on: GoesOn) -> Result<Found, Loss> {
    search_by(place, |number| trial(&Numbered { number, is_key: false }.text()), true, goes_on)
}

fn search_by(
    place: &Place,
    trial: impl Fn(u32) -> Result<Trial, Loss>,
    has_content: bool,
    goes_on: GoesOn,
) -> Result<Found, Loss> {
    let beyond = trial(u32::MAX)?;
    let count = match &beyond {
        Trial::Refused(why) if why.contains("variant index") => count_of_variants(why),
        Trial::Refused(why) if why.contains("did not match any variant") => None,
        // The number has selected a fallback, which takes no content.
        Trial::Refused(_) if has_content => None,
        // An enum gives one fallback for all that it does not know.
        Trial::Different(_) if beyond == trial(BEYOND)? => None,
        _ => return Ok(Found::default()),
    };
    let (mut found, mut misses, mut most_misses) = (Found::default(), 0, FEW_MISSES);
    for number in 0..count.unwrap_or(UNCOUNTED_VARIANTS) {
        let result = match most_misses {
            FEW_MISSES => Some(trial(number)),
            _ => place.with_spare_time(Spare::LongSearch, || trial(number)),
        };
        let Some(result) = result.transpose()? else { break };
        if result == Trial::Same {
            (found.same, found.number) = (found.same + 1, Some(number));
        }
        // A variant of another shape refuses the content, just as a number beyond the end may.
        let is_refused = matches!(result, Trial::Refused(_));
        found.has_other_shapes |= is_refused;
        misses = if count.is_none() && (is_refused || result == beyond) { misses + 1 } else { 0 };
        if misses == FEW_MISSES && most_misses == FEW_MISSES && goes_on(found.same)? {
            most_misses = MISSES;
        }
        if found.same == 2 || misses == most_misses {
            break;
        }
    }
    Ok(found)
}

/// From serde's "invalid value: integer `9`, expected variant index 0 <= i < 4".
fn count_of_variants(error: &str) -> Option<u32> {
    error.split_once(COUNT)?.1.split(' ').next()?.parse().ok()
}
