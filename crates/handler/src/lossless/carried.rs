//! The fields of a state that a build without them carries along unread.
//!
//! That build was compiled first, so the stored text must tell it which they are. They come first, each
//! with a space before its name: `{ "note":"x","balance":1}`. Canonical JSON has no such space, so no
//! value can forge the mark, and every other reader sees an ordinary field.

use super::Loss;
use super::parts::{Key, Members};

const ONLY_STRUCTS: &str = "only a struct with no flattened field can have carried fields";

#[inline]
pub(crate) fn is_marked(stored: &[u8]) -> bool {
    stored.starts_with(b"{ ")
}

/// A stored state's fields, as one build divides them.
#[derive(Default)]
pub(crate) struct Fields<'a> {
    read: Members<'a>,
    unread: Members<'a>,
}

impl<'a> Fields<'a> {
    /// Leaves a field unread if it is marked, and is not among the `known` names and aliases.
    pub fn of(stored: &'a [u8], known: Option<&[impl AsRef<str>]>) -> Result<Self, Loss> {
        let known =
            known.ok_or_else(|| Loss(format!("it has a carried field, and {ONLY_STRUCTS}")))?;
        let mut fields = Self::default();
        let (mut rest, mut marked) = (&stored[1..], Vec::new());
        for (key, value) in serde_json::from_slice::<Members>(stored)? {
            // Marked fields are sorted too, so this one is marked only if it is the next in the text.
            marked.clear();
            push_field(&mut marked, " ", &key, value.get());
            let after = rest.strip_prefix(&*marked);
            rest = after.map_or(rest, |after| &after[1..]);
            match after.is_some() && !has(known, &key.0) {
                true => fields.unread.insert(key, value),
                false => fields.read.insert(key, value),
            };
        }
        Ok(fields)
    }

    /// What the build must read whole.
    pub fn into_text_to_read(self) -> Vec<u8> {
        join(&Members::new(), &self.read)
    }

    /// The build's `encoded` state, with the unread fields back in it. Those and the `named` are marked.
    pub fn into_text_to_store(
        self,
        encoded: &'a [u8],
        named: &[impl AsRef<str>],
    ) -> Result<Vec<u8>, Loss> {
        let written: Members = serde_json::from_slice(encoded)
            .map_err(|_| Loss(format!("it is written as no object, and {ONLY_STRUCTS}")))?;
        if let Some(Key(name)) = self.unread.keys().find(|it| written.contains_key(*it)) {
            return Err(Loss::at(name, "is carried along, and this build would overwrite it"));
        }
        let (mut marked, plain): (Members, Members) =
            written.into_iter().partition(|(key, _)| has(named, &key.0));
        marked.extend(self.unread);
        Ok(join(&marked, &plain))
    }
}

/// Fails unless a type that `reads` these fields, and has this outline, both reads and writes a
/// top-level field of this name.
pub(crate) fn check_name(
    name: &str,
    reads: Option<&[impl AsRef<str>]>,
    outline: &str,
) -> Result<(), Loss> {
    let reads = reads.ok_or_else(|| Loss(ONLY_STRUCTS.into()))?;
    let written: Members = serde_json::from_str(outline).unwrap_or_default();
    if has(reads, name) && written.contains_key(&Key(name.into())) {
        return Ok(());
    }
    Err(Loss(format!("`{name}` is not the stored name of a top-level field")))
}

fn has(names: &[impl AsRef<str>], name: &str) -> bool {
    names.iter().any(|it| it.as_ref() == name)
}

fn join(marked: &Members, plain: &Members) -> Vec<u8> {
    let mut text = vec![b'{'];
    for (mark, members) in [(" ", marked), ("", plain)] {
        for (key, value) in members {
            push_field(&mut text, mark, key, value.get());
            text.push(b',');
        }
    }
    text.pop_if(|last| *last == b',');
    text.push(b'}');
    text
}

fn push_field(text: &mut Vec<u8>, mark: &str, Key(name): &Key, value: &str) {
    text.extend_from_slice(mark.as_bytes());
    serde_json::to_writer(&mut *text, name).expect("a string has a JSON form");
    text.push(b':');
    text.extend_from_slice(value.as_bytes());
}
