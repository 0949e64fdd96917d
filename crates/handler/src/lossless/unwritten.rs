//! Finds a field that a struct reads and never writes, as with `#[serde(skip_serializing)]`.
//!
//! `Serialize` does not mention such a field, so its value is lost without changing any
//! fingerprint. Only `Deserialize` lists it. A sound type may leave out a field too, so this only
//! names a loss that `==` has found.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Loss;
use super::model::summarize;
use super::names::Meaning;
use super::tree::Tree;
use super::variants::AllTagged;
use super::watch::{Notes, Struct};

/// `structs` are those that were met while `text`, the encoding of `value`, was decoded.
#[cold]
pub(super) fn check<T: Serialize + DeserializeOwned>(
    value: &T,
    text: &[u8],
    structs: &[Struct],
) -> Result<(), Loss> {
    let tree = summarize(value, AllTagged)?;
    for declared in structs {
        check_struct(declared, &tree, &|name| Notes::identify::<T>(text, *declared, name))?;
    }
    Ok(())
}

/// Aliases are listed among a struct's fields. `identify` gives the same for all names of a field.
#[cold]
fn check_struct(
    declared: &Struct,
    tree: &Tree,
    identify: &dyn Fn(&'static str) -> Option<Meaning>,
) -> Result<(), Loss> {
    let (mut is_sound, mut first_unwritten) = (false, None);
    tree.each_of_type(declared.name, "", &mut |path, written| {
        // Other variants of an enum have its name too.
        let is_other = !written.iter().all(|it| declared.fields.contains(it));
        if is_sound || is_other {
            return;
        }
        let (written, rest): (Vec<&str>, Vec<&str>) =
            declared.fields.iter().partition(|name| written.contains(name));
        let is_alias = |name| written.iter().any(|written| identify(written) == identify(name));
        match rest.into_iter().find(|name| !is_alias(name)) {
            Some(name) => _ = first_unwritten.get_or_insert_with(|| format!("{path}.{name}")),
            None => is_sound = true,
        }
    });
    match first_unwritten.filter(|_| !is_sound) {
        Some(path) => {
            Err(Loss::at(&path, "is read but never written; remove its #[serde(skip_serializing)]"))
        }
        None => Ok(()),
    }
}
