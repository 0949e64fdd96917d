//! Decides whether a stored scalar or key that is not found again still determines what is stored.
//!
//! Other values are tried in its place. One that gives the same result shows that the two can no longer
//! be told apart. One that does not decode shows only that the value is validated, and it may yet be
//! cut short or thrown away.

use std::fmt::Display;

use serde_json::Value;

use super::Loss;
use super::place::Trial;

/// Tries some JSON text in place of the stored one.
type Try<'a> = &'a dyn Fn(&str) -> Result<Trial, Loss>;

/// `new` is the text that now stands where `old` did, if any does.
pub(super) fn is_kept(old: &str, new: Option<&str>, trial: Try) -> Result<bool, Loss> {
    match old {
        "true" => all_matter(["false".into()], trial, false),
        "false" => all_matter(["true".into()], trial, false),
        // These hold nothing to cut short.
        "null" | "[]" | "{}" => all_matter(["7".into()], trial, true),
        _ if old.starts_with('"') => {
            is_text_kept(&serde_json::from_str::<String>(old)?, new, trial)
        }
        _ => all_matter(variations(old, next_digit), trial, false),
    }
}

fn is_text_kept(old: &str, new: Option<&str>, trial: Try) -> Result<bool, Loss> {
    let is_respelt = new.is_some_and(|new| new.starts_with('"'));
    // No enum has this name, and no type that trims, cuts or folds its text leaves it as it is.
    let strange = quote(format!(" Aa{old}Zz? "));
    let others = (variations(old, next_digit).chain(variations(old, other_case)))
        .chain(variations(old, doubled_sign))
        .map(quote)
        .filter(|other| Some(&**other) != new);
    let has_mattered = match trial(&strange)? {
        Trial::Same => return Ok(false),
        // The type takes any text. It has moved the stored one whole, or knows it as an alias.
        Trial::Different(rewritten) if rewritten.contains(&strange) => {
            return Ok(!is_respelt || all_come_back(others, trial)?);
        }
        // An enum gives one fallback for all that it does not know. Any other type has edited the text.
        first @ Trial::Different(_) => {
            if is_respelt && trial(&quote(format!(" Bb7{old}Yy! ")))? != first {
                return Ok(false);
            }
            true
        }
        Trial::Refused(why) if why.starts_with("unknown variant") => {
            return Ok(new.is_some() || any_variant_matters(&why, trial)?);
        }
        Trial::Refused(_) => false,
    };
    all_matter(others, trial, has_mattered || is_respelt)
}

/// Tells an enum with a variant for any other text from a type that edits text of some form.
fn all_come_back(others: impl Iterator<Item = String>, trial: Try) -> Result<bool, Loss> {
    let mut is_shown = false;
    for other in others {
        if !matches!(trial(&other)?, Trial::Different(rewritten) if rewritten.contains(&other)) {
            return Ok(false);
        }
        is_shown = true;
    }
    Ok(is_shown)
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

fn next_digit(old: char) -> Option<char> {
    old.to_digit(10).and_then(|digit| char::from_digit(if digit == 9 { 8 } else { digit + 1 }, 10))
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
