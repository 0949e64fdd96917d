//! Derives an entity's index entries from the text of its state.
//!
//! No user's code takes part, so two builds that name the same fields derive the same entries.

use twinrun_proto::index::entries::put_derived;
use twinrun_proto::index::{Index, values};
use twinrun_proto::limits::{INDEX_ENTRIES, INDEX_ENTRY_BYTES};

use crate::lossless::Loss;
use crate::lossless::parts::{Key, Parts};

/// Appends the entries of a state with this stored text.
pub(crate) fn derive<'a, F: AsRef<str> + 'a>(
    indexes: impl Iterator<Item = Index<'a, F>>,
    text: &[u8],
    out: &mut Vec<u8>,
) -> Result<(), Loss> {
    let mut indexes = indexes.peekable();
    if indexes.peek().is_none() {
        return Ok(());
    }
    let state = Parts::of(str::from_utf8(text).map_err(Loss::new)?)?;
    let mut room = INDEX_ENTRIES;
    for index in indexes {
        let of_index = |why| Loss::new(format_args!("in the index {}, {why}", index.name));
        let entries = entries_of(&state, index.fields, room).map_err(of_index)?;
        room -= entries.len();
        put_derived(&index, &entries, out);
    }
    Ok(())
}

/// Every combination of the fields' values, in order.
fn entries_of(
    state: &Parts,
    fields: &[impl AsRef<str>],
    room: usize,
) -> Result<Vec<Vec<u8>>, Loss> {
    let mut columns = Vec::with_capacity(fields.len());
    for path in fields.iter().map(AsRef::as_ref) {
        let mut column = Column { path, values: Vec::new() };
        column.add_within(state, path)?;
        column.values.sort_unstable();
        column.values.dedup();
        columns.push(column.values);
    }
    if columns.iter().map(Vec::len).fold(1, usize::saturating_mul) > room {
        return Err(Loss::new(format_args!(
            "the entity passes the limit of {INDEX_ENTRIES} entries"
        )));
    } else if columns.iter().any(Vec::is_empty) {
        return Ok(Vec::new());
    }
    let entries = columns.into_iter().reduce(|starts, column| {
        let with_each = |start| column.iter().map(move |value| [start, &value[..]].concat());
        starts.iter().map(Vec::as_slice).flat_map(with_each).collect()
    });
    let entries = entries.unwrap_or_default();
    match entries.iter().map(Vec::len).find(|bytes| *bytes > INDEX_ENTRY_BYTES) {
        None => Ok(entries),
        Some(bytes) => Err(Loss::new(format_args!(
            "an entry has {bytes} bytes, which is over the limit of {INDEX_ENTRY_BYTES}"
        ))),
    }
}

/// The encoded values that one field has.
struct Column<'a> {
    path: &'a str,
    values: Vec<Vec<u8>>,
}

impl Column<'_> {
    /// `rest` is what is left of the path.
    fn add_within(&mut self, parts: &Parts, rest: &str) -> Result<(), Loss> {
        match parts {
            Parts::Array(items) => items.iter().try_for_each(|it| self.add(it.get(), rest)),
            Parts::Object(members) if !rest.is_empty() => {
                let (name, rest) = rest.split_once('.').unwrap_or((rest, ""));
                members.get(&Key(name.into())).map_or(Ok(()), |it| self.add(it.get(), rest))
            }
            // That is how an enum's variant with data is stored.
            Parts::Object(members) if members.len() == 1 => {
                let value = self.values.push_mut(Vec::new());
                members.keys().for_each(|Key(variant)| values::put_text(variant, value));
                Ok(())
            }
            Parts::Object(_) => Err(self.unfit()),
            Parts::Scalar => Ok(()),
        }
    }

    fn add(&mut self, json: &str, rest: &str) -> Result<(), Loss> {
        match Parts::of(json)? {
            Parts::Scalar if rest.is_empty() && json != "null" => {
                values::put(json, self.values.push_mut(Vec::new())).ok_or_else(|| self.unfit())
            }
            parts => self.add_within(&parts, rest),
        }
    }

    fn unfit(&self) -> Loss {
        Loss::new(format_args!(
            "`{}` is no text, number, boolean or variant, and no list of those",
            self.path
        ))
    }
}
