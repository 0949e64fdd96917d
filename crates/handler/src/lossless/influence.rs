//! Decides whether a stored scalar or key that is not found again still determines what is stored.
//!
//! Other values are tried in its place. One that gives the same result shows that the two can no longer
//! be told apart. One that does not decode shows only that the value is validated, and it may yet be
//! cut short or thrown away.

use std::fmt::Display;

use serde_json::Value;

use super::Loss;
use super::numbered::{self, Found, Identity};
use super::parts::is_same_number;
use super::place::{Place, Trial};

/// Tries some JSON text in place of the stored one.
pub(super) type Try<'a> = &'a dyn Fn(&str) -> Result<Trial, Loss>;

/// `new` is the text that now stands where `old` did, if any does. For a key, `place` is its object.
pub(super) fn is_kept(
    place: &Place,
    old: &str,
    new: Option<&str>,
    trial: Try,
) -> Result<bool, Loss> {
    // A new spelling gives the same result as the stored one. Any other value has moved here.
    let with_new = new.map(trial).transpose()?;
    if matches!(with_new, Some(Trial::Different(_))) {
        return Ok(false);
    }
    match old {
        "true" => all_matter(["false".into()], trial, false),
        "false" => all_matter(["true".into()], trial, false),
        // These hold nothing to cut short.
        "null" | "[]" | "{}" => all_matter(["7".into()], trial, true),
        _ if old.starts_with('"') => {
            let old: String = serde_json::from_str(old)?;
            is_text_kept(place, &old, new, with_new == Some(Trial::Same), trial)
        }
        _ => {
            let unsigned = old.strip_prefix('-').filter(|it| !is_same_number(it, old));
            all_matter(neighbours(old).chain(unsigned.map(String::from)), trial, false)
        }
    }
}

/// `is_interchangeable` says that `new` gives the same result in the place of `old`.
fn is_text_kept(
    place: &Place,
    old: &str,
    new: Option<&str>,
    is_interchangeable: bool,
    trial: Try,
) -> Result<bool, Loss> {
    let new_text = new.and_then(|new| serde_json::from_str::<String>(new).ok());
    let is_padded = new_text.as_ref().map(|new| has_gained_only_zeros(old, new));
    let may_be_alias = is_interchangeable && is_padded == Some(false);
    if may_be_alias
        && let Identity::Type(id) = numbered::identify(place, trial)?
        && !place.is_first_search(id, old, new)
    {
        return Ok(true);
    }
    let found = search_variants(place, old, new, may_be_alias, trial)?;
    let variants = if is_read_as_number(old, new, &found, trial)? { 0 } else { found.same };
    // An alias can be exchanged for its name, whatever fields stand beside the tag. What else a
    // conversion makes of a variant, it may also make of one that the search could not compare.
    let is_replaced = match new_text {
        Some(_) => found.same == 1 && !is_interchangeable,
        None => variants == 1 && found.has_other_shapes && place.loses(&quote(old.into()))?,
    };
    // No enum has this name, and no type that trims, cuts or folds its text leaves it as it is.
    let strange = quote(format!(" Aa{old}Zz? "));
    let has_mattered = match trial(&strange)? {
        Trial::Same => return Ok(false),
        _ if variants > 1 || is_replaced => return Ok(false),
        Trial::Refused(why) if why.starts_with("unknown variant") => {
            return Ok(new.is_some() || any_variant_matters(&why, trial)?);
        }
        _ if variants == 1 => return Ok(true),
        // Another text stands here, and the stored one is no alias.
        _ if is_padded.is_some() => return Ok(is_padded == Some(true)),
        // The type takes any text, and has moved the stored one whole.
        Trial::Different(rewritten) if rewritten.contains(&strange) => return Ok(true),
        Trial::Different(_) => true,
        Trial::Refused(_) => false,
    };
    let others = (neighbours(old).chain(variations(old, other_case)))
        .chain(variations(old, doubled_sign))
        .chain(variations(old, |_| Some("")))
        .map(quote);
    all_matter(others, trial, has_mattered)
}

/// Most texts are no variants, and there are too many of them for a long search of each.
fn search_variants(
    place: &Place,
    old: &str,
    new: Option<&str>,
    may_be_alias: bool,
    trial: Try,
) -> Result<Found, Loss> {
    let goes_on = |same| Ok(same == 1 && place.is_first_search(place.pattern()?, old, new));
    let found = numbered::search(place, trial, &goes_on)?;
    if found.same > 0 || !may_be_alias {
        return Ok(found);
    }
    let priced = |other: &str| {
        place.spend_on_number();
        trial(other)
    };
    numbered::search(place, &priced, &|_| Ok(true))
}

/// A type that takes both `"007"` and `7` would pass for an enum whose variant 7 has that alias.
fn is_read_as_number(
    old: &str,
    new: Option<&str>,
    found: &Found,
    trial: Try,
) -> Result<bool, Loss> {
    let is_numeric = |text: &str| text.trim_matches([' ', '"']).parse::<f64>().is_ok();
    let has_number = is_numeric(old) || new.is_some_and(is_numeric);
    // A variant's name may be a number too, but only a type that parses it takes more zeros before it.
    match old.find(|it: char| it.is_ascii_digit()).filter(|_| found.same == 1 && has_number) {
        Some(at) => {
            let (sign, digits) = old.split_at(at);
            // A type may limit the length, so one zero more, one fewer and one in the place of a
            // plus sign are tried too.
            let shorter = digits.strip_prefix('0').map(|it| quote(format!("{sign}{it}")));
            let unsigned = (sign == "+").then(|| quote(format!("0{digits}")));
            for other in ["0000", "0"]
                .map(|it| quote(format!("{sign}{it}{digits}")))
                .into_iter()
                .chain(shorter)
                .chain(unsigned)
            {
                if trial(&other)? == Trial::Same {
                    return Ok(true);
                }
            }
            Ok(false)
        }
        None => Ok(false),
    }
}

/// As when the amount `12.5` is written as `12.50`, or `12` as `12.00`.
fn has_gained_only_zeros(old: &str, new: &str) -> bool {
    let decimals = match new.strip_prefix(old) {
        Some(added) if !old.contains('.') => added.strip_prefix('.'),
        added => added,
    };
    old.parse::<f64>().is_ok() && decimals.is_some_and(|it| it.bytes().all(|digit| digit == b'0'))
}

/// Whether none of these gives the same result. Unless the value `is_shown` to reach the result, one
/// of them must also decode.
fn all_matter(
    others: impl IntoIterator<Item = String>,
    trial: Try,
    mut is_shown: bool,
) -> Result<bool, Loss> {
    for other in others {
        match trial(&other)? {
            Trial::Same => return Ok(false),
            Trial::Different(_) => is_shown = true,
            Trial::Refused(_) => {}
        }
    }
    Ok(is_shown)
}

/// Tells an enum whose default is left out from one that is thrown away. Only serde's error lists the
/// variants wherever the enum stands, as in "unknown variant `x`, expected `A` or `B`".
fn any_variant_matters(error: &str, trial: Try) -> Result<bool, Loss> {
    let (_, expected) = error.rsplit_once(", expected ").unwrap_or_default();
    for name in expected.split('`').skip(1).step_by(2) {
        if matches!(trial(&quote(name.into()))?, Trial::Different(_)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The text with one character changed, for each that `change` has another for.
fn variations<R: Display>(
    text: &str,
    change: fn(char) -> Option<R>,
) -> impl Iterator<Item = String> {
    text.char_indices().filter_map(move |(at, old)| {
        Some(format!("{}{}{}", &text[..at], change(old)?, &text[at + old.len_utf8()..]))
    })
}

/// The text with one digit raised or lowered. Either alone could cross the edge at which it is rounded.
fn neighbours(text: &str) -> impl Iterator<Item = String> {
    let raised = |old: char| char::from_digit(old.to_digit(10)? + 1, 10);
    let lowered = |old: char| char::from_digit(old.to_digit(10)?.checked_sub(1)?, 10);
    variations(text, raised).chain(variations(text, lowered))
}

fn other_case(old: char) -> Option<char> {
    [old.to_ascii_lowercase(), old.to_ascii_uppercase()].into_iter().find(|other| *other != old)
}

/// For a space, a mark or a letter outside ASCII.
fn doubled_sign(old: char) -> Option<String> {
    (!old.is_ascii_alphanumeric()).then(|| format!("{old}{old}"))
}

pub(super) fn quote(text: String) -> String {
    Value::String(text).to_string()
}
