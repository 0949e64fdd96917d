//! Lets a stored row gain fields.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Comes before the fields. Reading one byte can only fail at the row's end, which tells a row with
/// no extras from one whose extras are malformed.
const MARKER: u8 = 1;

/// The fields that a row has gained since it was first released. `F` is an enum with a variant for each.
///
/// With no fields it takes no bytes, so an earlier release's row reads, and is written again, exactly
/// as it was. It must therefore be the very last thing in the encoding, and never in a list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extras<F>(Vec<F>);

impl<F> Extras<F> {
    /// The first value that `pick` finds.
    pub fn get<'a, T>(&'a self, pick: impl FnMut(&'a F) -> Option<T>) -> Option<T> {
        self.0.iter().find_map(pick)
    }

    pub fn get_mut<'a, T>(&'a mut self, pick: impl FnMut(&'a mut F) -> Option<T>) -> Option<T> {
        self.0.iter_mut().find_map(pick)
    }

    pub fn remove(&mut self, is_it: impl Fn(&F) -> bool) {
        self.0.retain(|field| !is_it(field));
    }

    /// Replaces any field of the same variant.
    pub fn set(&mut self, field: F) {
        let variant = std::mem::discriminant(&field);
        match self.0.iter_mut().find(|it| std::mem::discriminant(*it) == variant) {
            Some(earlier) => *earlier = field,
            None => self.0.push(field),
        }
    }
}

impl<F> Default for Extras<F> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<F: Serialize> Serialize for Extras<F> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if self.0.is_empty() { to.serialize_unit() } else { (MARKER, &self.0).serialize(to) }
    }
}

impl<'de, F: Deserialize<'de>> Deserialize<'de> for Extras<F> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, MarkedFields(PhantomData)).map(Self)
    }
}

struct MarkedFields<F>(PhantomData<F>);

impl<'de, F: Deserialize<'de>> Visitor<'de> for MarkedFields<F> {
    type Value = Vec<F>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a row's extra fields, or its end")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Vec<F>, A::Error> {
        let Ok(marker) = parts.next_element::<u8>() else { return Ok(Vec::new()) };
        let fields = parts.next_element::<Vec<F>>()?;
        let fields = fields.filter(|it| marker == Some(MARKER) && !it.is_empty());
        fields.ok_or_else(|| Error::custom("malformed extra fields"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Field {
        Count(u64),
        Note(String),
    }
    type Row = (u32, Extras<Field>);

    #[test]
    fn a_row_without_extras_keeps_its_bytes() {
        let (old, new): (_, Row) = (encode(&7_u32), (7, Extras::default()));
        assert_eq!(encode(&new), old);
        assert_eq!(decode(&old), Ok(new));
    }

    #[test]
    fn extras_are_read_whole_or_not_at_all() {
        let mut row: Row = (7, Extras::default());
        for field in [Field::Count(1), Field::Note("late".into()), Field::Count(300)] {
            row.1.set(field);
        }
        assert_eq!(row.1.0, [Field::Count(300), Field::Note("late".into())]);
        let bytes = encode(&row);
        assert_eq!(decode(&bytes), Ok(row));
        assert!((2..bytes.len()).all(|length| decode::<Row>(&bytes[..length]).is_err()));
        for malformed in [&[7, MARKER, 0][..], &[7, MARKER, 1, 9, 0], &[7, 2, 1, 0, 0]] {
            assert!(decode::<Row>(malformed).is_err(), "{malformed:?}");
        }
    }
}
