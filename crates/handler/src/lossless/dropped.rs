//! Decides whether stored text that encodes differently after decoding has lost any data.
//!
//! A difference is often harmless: a new field has its default, an alias has become the field's
//! name, or an empty field is now left out. So each stored key and value that is not found again is
//! altered, and the text is decoded and encoded once more. That shows whether it still has its
//! [influence](super::influence) on what would be stored.
//!
//! No place stands for another, as two places that look alike may belong to different variants. The
//! exception is the search for a merged variant, which is too slow to repeat all along a list.

use std::collections::BTreeSet;

use serde_json::value::RawValue;

use super::Loss;
use super::influence::{is_kept, quote};
use super::numbered::{self, Identity};
use super::parts::{Kind, Member, Parts, is_number, is_same_number};
use super::place::{Container, Place, Rewrite, Spare, Trial, Trials};

const DROPPED: &str = "is stored, and this build would drop it";
const REORDERED: &str = "is stored, and this build would change its order";
/// No struct has this field, and no enum this variant.
const STRANGE_KEY: &str = " AaZz? ";

/// `rewritten` is what `rewrite` makes of `stored`.
#[cold]
pub(super) fn check(stored: &[u8], rewritten: &[u8], rewrite: Rewrite) -> Result<(), Loss> {
    let [stored, rewritten] = [stored, rewritten].map(serde_json::from_slice::<&RawValue>);
    compare(&Place::whole(stored?.get(), rewritten?.get(), &Trials::new(rewrite)))
}

fn compare(place: &Place) -> Result<(), Loss> {
    if place.new == Some(place.old) {
        return Ok(());
    }
    let Some(old) = Parts::of(place.old)? else { return compare_scalars(place) };
    let new = place.new.map(Parts::of).transpose()?.flatten().filter(|new| new.kind == old.kind);
    let old = Container::new(place, old);
    match (old.parts.kind, new) {
        (_, None) if old.parts.members.is_empty() => require_influence(place),
        (Kind::Object, new) => compare_objects(&old, new.as_ref()),
        (Kind::Array, Some(new)) => compare_arrays(&old, &new),
        (Kind::Array, None) => check_moved_array(&old),
    }
}

fn compare_scalars(place: &Place) -> Result<(), Loss> {
    let old = place.old;
    match place.new.filter(|new| is_number(old) && is_number(new)) {
        Some(new) if is_same_number(old, new) => Ok(()),
        Some(new) => Err(place.loss(format_args!("would change from {old} to {new}"))),
        None => require_influence(place),
    }
}

fn require_influence(place: &Place) -> Result<(), Loss> {
    let is_kept = is_kept(place, place.old, place.new, &|other| place.try_value(other))?;
    if is_kept { Ok(()) } else { Err(place.loss(DROPPED)) }
}

fn compare_objects(old: &Container, new: Option<&Parts>) -> Result<(), Loss> {
    let new_members = new.iter().flat_map(|new| &new.members);
    let mut added: Vec<_> = new_members.filter(|it| old.parts.get(&it.key).is_none()).collect();
    for (index, Member { key, .. }) in old.parts.members.iter().enumerate() {
        if let Some(kept) = new.and_then(|new| new.get(key)) {
            compare(&old.member(index, Some(kept)))?;
            continue;
        }
        // A struct refuses a field that it reads twice, under one name or two. A map takes a key
        // twice, and so does a struct that ignores the key.
        let repeat_as = |key: &String| {
            old.try_edit(|parts| {
                let twin = Member { key: key.clone(), ..parts.members[index].clone() };
                parts.members.insert(index, twin);
            })
        };
        let (renamed, is_interchangeable) = take_renamed(old, index, &mut added)?;
        if old.parts.members.len() == 1 && is_variant(&repeat_as, key)? {
            check_variant(old, renamed.filter(|_| is_interchangeable).map(|it| &*it.key))?;
        }
        // Refusing both names shows nothing by itself, as the new one may clash with a third.
        let under_both_names = renamed.filter(|_| is_interchangeable).map(|it| repeat_as(&it.key));
        if !matches!(under_both_names.transpose()?, Some(Trial::Refused(_))) {
            if repeat_as(key)? == Trial::Same {
                check_key(old, index, renamed, new.is_some())?;
            } else if renamed.is_some() {
                // It is no alias, so the new field may have the same value only by chance.
                compare(&old.member(index, None))?;
            }
        }
        compare(&old.member(index, renamed.map(|member| &*member.text)))?;
    }
    Ok(())
}

/// An enum refuses any second key, which would pass for a struct that refuses an alias beside its name.
fn is_variant(
    repeat_as: &dyn Fn(&String) -> Result<Trial, Loss>,
    key: &String,
) -> Result<bool, Loss> {
    Ok(matches!(repeat_as(key)?, Trial::Refused(why) if !why.starts_with("duplicate field"))
        && matches!(repeat_as(&STRANGE_KEY.into())?, Trial::Refused(_)))
}

/// A variant whose name is gone must be neither a fallback, nor one of two that are read alike, nor
/// have given its place to another value. `new_name` gives the same result in the stored one's place.
fn check_variant(old: &Container, new_name: Option<&str>) -> Result<(), Loss> {
    let is_lost = try_key(old, 0, &quote(STRANGE_KEY.into()))? == Trial::Same
        || (new_name.is_none() && is_replaced(old)?)
        || is_merged(old, new_name)?
        || matches!(
            old.place.new.map(|new| old.place.try_value(new)).transpose()?,
            Some(Trial::Different(_))
        );
    if is_lost { Err(old.member(0, None).loss(DROPPED)) } else { Ok(()) }
}

/// Whether a conversion has made something of the variant that does not have its name. A variant with
/// other fields may give the same, and no trial of this one's content would show it.
fn is_replaced(old: &Container) -> Result<bool, Loss> {
    let Member { key, text } = &old.parts.members[0];
    if !old.place.loses(&quote(key.clone()))? {
        return Ok(false);
    }
    let unit = old.place.new.filter(|new| new.starts_with('"'));
    let is_alias_of_a_unit = unit.map(|it| try_key(old, 0, it)).transpose()? == Some(Trial::Same);
    // Inside an untagged enum, a struct that denies unknown fields is taken for a variant. But only
    // a struct does without its key.
    let is_struct = |keyless: &str| old.place.try_value(keyless).map(|it| it == Trial::Same);
    Ok(!(is_alias_of_a_unit || is_struct("{}")? || is_struct(&format!("[{text}]"))?))
}

/// This tries every variant of the enum, which is too slow to repeat all along a list. An alias in an
/// enum whose type is seen is one everywhere. Other places that look alike may have different enums,
/// so they are searched again for as long as there is time to spare.
fn is_merged(old: &Container, new_name: Option<&str>) -> Result<bool, Loss> {
    let place = old.place;
    let search = |is_first: bool| {
        let trial = |other: &str| {
            place.spend_on_number();
            try_key(old, 0, other)
        };
        let same = numbered::search_keys(place, &trial, &|_| Ok(is_first))?.same;
        // A struct's optional fields all read alike when they are null, but no enum does without its key.
        Ok(same > 1 && place.try_value("{}")? != Trial::Same)
    };
    let is_first = |scope| place.is_first_search(scope, &old.parts.members[0].key, new_name);
    let identity = new_name.map(|_| numbered::identify(place, &|it| try_key(old, 0, it)));
    let count = match identity.transpose()? {
        Some(Identity::Type(id)) => return Ok(is_first(id) && search(true)?),
        Some(Identity::Count(count)) => count,
        None => None,
    };
    match is_first(format!("{} {count:?}", place.pattern()?)) {
        true => search(true),
        false => {
            place.with_spare_time(Spare::RepeatedSearch, || search(false)).unwrap_or(Ok(false))
        }
    }
}

/// `other` is JSON text.
fn try_key(old: &Container, index: usize, other: &str) -> Result<Trial, Loss> {
    let other = serde_json::from_str(other)?;
    old.try_edit(|parts| parts.members[index].key = other)
}

/// A key that is gone, and is no struct's field, must have become a key of its own. The exception is
/// a map that is no longer written as an object.
fn check_key(
    old: &Container,
    index: usize,
    renamed: Option<&Member>,
    is_object: bool,
) -> Result<(), Loss> {
    let key_of = |member: &Member| quote(member.key.clone());
    let (key, new) = (key_of(&old.parts.members[index]), renamed.map(key_of));
    let loss = match is_kept(old.place, &key, new.as_deref(), &|other| try_key(old, index, other))?
    {
        false => DROPPED,
        true if renamed.is_none() && is_object => {
            "is stored, and this build would merge it with another key"
        }
        true => return Ok(()),
    };
    Err(old.member(index, None).loss(loss))
}

/// Takes from `added` the member that a stored one has become, whose key is gone. Also says whether
/// the new key gives the same result in the stored one's place.
fn take_renamed<'a>(
    old: &Container,
    index: usize,
    added: &mut Vec<&'a Member<'a>>,
) -> Result<(Option<&'a Member<'a>>, bool), Loss> {
    let has_same_value = |it: &Member| it.text == old.parts.members[index].text;
    let (alike, others): (Vec<_>, Vec<_>) =
        (0..added.len()).partition(|at| has_same_value(added[*at]));
    for &at in alike.iter().chain(&others) {
        if old.try_edit(|parts| parts.members[index].key.clone_from(&added[at].key))? == Trial::Same
        {
            return Ok((Some(added.remove(at)), true));
        }
    }
    // A conversion may have moved the value to another field.
    Ok((alike.first().map(|at| added.remove(*at)), false))
}

/// A list that is not found again may have been moved into a set. That loses nothing only if the list
/// was in a set's order, and had no repeats.
fn check_moved_array(old: &Container) -> Result<(), Loss> {
    let members = &old.parts.members;
    (0..members.len()).try_for_each(|index| compare(&old.member(index, None)))?;
    if old.place.is_rewritten_verbatim()? {
        return Ok(());
    }
    let mut seen = BTreeSet::new();
    if let Some(repeat) = members.iter().position(|it| !seen.insert(&it.text))
        && old.try_edit(|parts| drop(parts.members.remove(repeat)))? == Trial::Same
    {
        return Err(old.place.loss("is stored, and this build would drop its repeats"));
    }
    let rank = |at: usize| (members[at].text.parse::<f64>().ok(), &members[at].text);
    if let Some(at) = (1..members.len()).find(|at| rank(*at) < rank(at - 1))
        && old.try_edit(|parts| parts.members.swap(at - 1, at))? == Trial::Same
        && !is_default_set_of_variants(old)?
    {
        return Err(old.place.loss(REORDERED));
    }
    Ok(())
}

/// A set has its variants in the order of their numbers, and not of their names.
fn is_default_set_of_variants(old: &Container) -> Result<bool, Loss> {
    if !old.place.is_left_out_as_default()? {
        return Ok(false);
    }
    let mut last = None;
    for index in 0..old.parts.members.len() {
        let member = old.member(index, None);
        let number =
            numbered::search(&member, &|other| member.try_value(other), &|_| Ok(false))?.number;
        if !member.old.starts_with('"') || number <= last {
            return Ok(false);
        }
        last = number;
    }
    Ok(true)
}

/// The order of a list is data, so each element must keep its position.
fn compare_arrays(old: &Container, new: &Parts) -> Result<(), Loss> {
    let (before, after) = (old.parts.members.len(), new.members.len());
    if after < before {
        return Err(old.place.loss(format_args!("would shrink from {before} to {after} elements")));
    }
    let mut changed = (0..before).filter(|at| old.parts.members[*at].text != new.members[*at].text);
    let arrived: BTreeSet<_> = changed.clone().map(|at| &new.members[at].text).collect();
    if changed.clone().any(|at| arrived.contains(&old.parts.members[at].text)) {
        return Err(old.place.loss(REORDERED));
    }
    changed.try_for_each(|at| compare(&old.member(at, Some(&new.members[at].text))))
}
