//! Writes a value as the compact JSON that `serde_json` would, and notes whether that is canonical.
//!
//! A struct's field names are constants, so with these methods inlined the compiler escapes them
//! and checks their order. Floats, escapes, the keys of maps and raw text are left to `serde_json`.

use std::any::type_name;
use std::ops::Range;

use serde::Serialize;
use serde::ser::{self, Error as _, Serializer};
use serde_json::{Error, Result};

use super::BadJson;
use super::rewrite::RESERVED_KEY;
use crate::limits::NESTING;

/// Starts the names of the structs that stand for raw text, such as a `RawValue`.
const RAW: &str = "$serde_json::private::";

/// The name under which a [`ReadBack`](super::ReadBack) passes its value.
pub(super) const READ_BACK: &str = "$twinrun::ReadBack";

const NO_FIXED_ORDER: &str = "a hash set, or a list that is made from a hash map, has no fixed order, \
    so a repeat of this call would be another request; use a BTreeSet, a BTreeMap or a sorted Vec";

type Name = &'static str;

/// How the lists of one value are written, and which kinds it has had.
#[derive(Clone, Copy, Default)]
pub(super) struct Lists {
    pub sorting: Sorting,
    pub has_sorted: bool,
    /// Whether one was left in the order of an iterator over a hash set or a hash map.
    pub has_unsorted: bool,
    /// Whether writing fails at a list that would be left in the order of its hashes.
    pub refuses_unsorted: bool,
    /// Whether one of two elements or more came out of serde's buffer, as in a variant of a flattened
    /// enum. A hash set arrives as such a list, and so cannot be sorted.
    pub has_buffered: bool,
    /// If given, the second element of each buffered list is written twice. Nested lists would double
    /// at each level, so writing fails once the repeats have taken this many bytes.
    pub room_for_repeats: Option<usize>,
}

/// Which lists are sorted, of those that have the order of their hashes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sorting {
    Nothing,
    /// Whole sets and maps with random keys. Copies would disagree on a list that was paired with one.
    #[default]
    Collections,
    /// Those with a fixed hasher too, which may be paired with a list, but not with one that has random keys.
    FixedCollections,
    /// Their iterators too. Two of those may be columns that belong together, such as a map's keys
    /// and its values, so this is safe only for a value that is read back and compared.
    Iterators,
}

pub(super) struct Writer<'a> {
    out: &'a mut Vec<u8>,
    depth: usize,
    /// A key was reserved or not above the one before it, or the value brought text of its own.
    pub needs_rewrite: bool,
    pub lists: Lists,
}

impl<'a> Writer<'a> {
    #[inline]
    pub fn new(out: &'a mut Vec<u8>, depth: usize, lists: Lists) -> Self {
        Self { out, depth, needs_rewrite: false, lists }
    }

    /// A hash set's own order differs between processes, and may change each time it is read.
    fn hash_set(&mut self, items: impl IntoIterator<Item: Serialize>) -> Result<()> {
        self.enter("[")?;
        let mut elements = Vec::new();
        for item in items {
            let mut text = Vec::new();
            super::write(&item, &mut text, self.depth, &mut self.lists).map_err(Error::custom)?;
            elements.push(text);
        }
        elements.sort_by(|a, b| a.iter().map(rank).cmp(b.iter().map(rank)));
        self.out.extend(elements.join(&b','));
        self.leave("]")
    }

    #[cold]
    fn buffered_list(&mut self, items: impl IntoIterator<Item: Serialize>) -> Result<()> {
        let mut array = self.serialize_seq(None)?;
        for (nth, item) in items.into_iter().enumerate() {
            array.writer.lists.has_buffered |= nth > 0;
            let start = array.writer.out.len();
            ser::SerializeSeq::serialize_element(&mut array, &item)?;
            let Writer { out, lists, .. } = &mut *array.writer;
            if let (1, Some(room)) = (nth, &mut lists.room_for_repeats) {
                let left = room.checked_sub(out.len() - start);
                *room = left.ok_or_else(|| Error::custom("there is no room for the repeats"))?;
                out.extend_from_within(start..);
            }
        }
        ser::SerializeSeq::end(array)
    }

    #[inline(always)]
    fn put(&mut self, text: &str) -> Result<()> {
        self.out.extend_from_slice(text.as_bytes());
        Ok(())
    }

    #[inline(always)]
    fn string(&mut self, text: &str) -> Result<()> {
        if !is_plain(text) {
            return serde_json::to_writer(&mut *self.out, text);
        }
        self.out.push(b'"');
        self.put(text)?;
        self.put("\"")
    }

    fn float(&mut self, number: impl Serialize + Copy + Into<f64>) -> Result<()> {
        match number.into() {
            wide if wide.is_finite() => serde_json::to_writer(&mut *self.out, &number),
            // Naming the value would make copies differ, as each meets a hash map's in its own order.
            _ => Err(Error::custom("NaN and infinities have no JSON form")),
        }
    }

    /// Stops a deep value before it overflows the stack.
    #[inline(always)]
    fn enter(&mut self, bracket: &str) -> Result<()> {
        if self.depth == NESTING {
            return Err(Error::custom(BadJson::too_deep()));
        }
        self.depth += 1;
        self.put(bracket)
    }

    #[inline(always)]
    fn enter_variant(&mut self, name: Name) -> Result<()> {
        self.enter("{")?;
        self.string(name)?;
        self.put(":")
    }

    #[inline(always)]
    fn leave(&mut self, brackets: &str) -> Result<()> {
        self.depth -= brackets.len();
        self.put(brackets)
    }
}

/// A byte's place in the order of a hash set's elements.
///
/// An object's `}` becomes a `,` when its type gains a last field. With the two next to each other,
/// the elements keep their order: `{"id":1}` is before `{"id":10}`, with that field and without.
fn rank(byte: &u8) -> (u8, bool) {
    if *byte == b'}' { (b',', true) } else { (*byte, false) }
}

/// The least sorting that covers this type, if it is a hash set or a hash map, or yields one item for
/// each of theirs.
#[inline]
fn sorting_for(type_name: &str) -> Option<Sorting> {
    const ONE_FOR_ONE: [&str; 3] = ["::Map", "::Copied", "::Cloned"];
    const HASHED: [&str; 4] =
        ["std::collections::hash::", "hashbrown::set::", "hashbrown::map::", "ahash::hash_"];
    let is_adapter = |it: &&str| {
        it.starts_with("core::iter::") && ONE_FOR_ONE.iter().any(|end| it.ends_with(end))
    };
    let mut outermost_first = type_name.split('<').map(|it| it.trim_start_matches('&'));
    let source = outermost_first.find(|it| !is_adapter(it)).unwrap_or_default();
    let outermost = type_name.split('<').next().unwrap_or_default();
    HASHED.iter().any(|module| source.starts_with(module)).then(|| {
        let mut kinds = [("HashSet", 1), ("HashMap", 2)].into_iter();
        let Some((_, before_hasher)) = kinds.find(|(kind, _)| outermost.ends_with(kind)) else {
            return Sorting::Iterators;
        };
        match type_argument(type_name, before_hasher) {
            Some(hasher) if !hasher.ends_with("::RandomState") => Sorting::FixedCollections,
            _ => Sorting::Collections,
        }
    })
}

/// A type's name leaves out the arguments that have their default.
fn type_argument(type_name: &str, nth: usize) -> Option<&str> {
    let mut depth = 0;
    let ends_argument = |it| {
        depth += i32::from(matches!(it, '<' | '(')) - i32::from(matches!(it, '>' | ')'));
        it == ',' && depth == 0
    };
    type_name.split_once('<')?.1.strip_suffix('>')?.split(ends_argument).nth(nth)
}

/// Whether it needs no escape. With no early exit, many bytes are checked at a time.
#[inline(always)]
fn is_plain(text: &str) -> bool {
    text.bytes().fold(true, |plain, byte| plain & !matches!(byte, ..b' ' | b'"' | b'\\'))
}

macro_rules! integers {
    ($($method:ident($type:ty))*) => {$(
        #[inline]
        fn $method(self, number: $type) -> Result<()> {
            self.put(itoa::Buffer::new().format(number))
        }
    )*};
}

impl<'w, 'a> Serializer for &'w mut Writer<'a> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Array<'w, 'a>;
    type SerializeTuple = Array<'w, 'a>;
    type SerializeTupleStruct = Array<'w, 'a>;
    type SerializeTupleVariant = Array<'w, 'a>;
    type SerializeMap = Map<'w, 'a>;
    type SerializeStruct = Struct<'w, 'a>;
    type SerializeStructVariant = Struct<'w, 'a>;

    integers! {
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
    }

    fn serialize_f32(self, number: f32) -> Result<()> {
        self.float(number)
    }

    fn serialize_f64(self, number: f64) -> Result<()> {
        self.float(number)
    }

    #[inline]
    fn serialize_bool(self, value: bool) -> Result<()> {
        if value { self.put("true") } else { self.put("false") }
    }

    fn serialize_char(self, value: char) -> Result<()> {
        self.serialize_str(value.encode_utf8(&mut [0; 4]))
    }

    fn serialize_str(self, text: &str) -> Result<()> {
        self.string(text)
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Result<()> {
        self.collect_seq(bytes)
    }

    #[inline]
    fn serialize_none(self) -> Result<()> {
        self.serialize_unit()
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        value.serialize(self)
    }

    #[inline]
    fn serialize_unit(self) -> Result<()> {
        self.put("null")
    }

    #[inline]
    fn serialize_unit_struct(self, _: Name) -> Result<()> {
        self.serialize_unit()
    }

    #[inline]
    fn serialize_unit_variant(self, _: Name, _: u32, name: Name) -> Result<()> {
        self.string(name)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Result<()> {
        if name == READ_BACK {
            self.lists.sorting = Sorting::Iterators;
        }
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        _: u32,
        name: Name,
        value: &T,
    ) -> Result<()> {
        self.enter_variant(name)?;
        value.serialize(&mut *self)?;
        self.leave("}")
    }

    /// Serde has no type for sets. It passes the whole collection here, so its name tells.
    #[inline]
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Result<()> {
        let mut items = items.into_iter();
        if let Some(needed) = sorting_for(type_name::<I>()) {
            if needed <= self.lists.sorting {
                // Noted afterwards, or an element would be written again in place of the whole value.
                return self.hash_set(items).map(|()| self.lists.has_sorted = true);
            }
            if self.lists.refuses_unsorted && items.size_hint().1.is_none_or(|most| most > 1) {
                return Err(Error::custom(NO_FIXED_ORDER));
            }
            self.lists.has_unsorted |= needed == Sorting::Iterators;
        } else if type_name::<I::Item>().starts_with("&serde::") {
            return self.buffered_list(items);
        }
        let mut array = self.serialize_seq(None)?;
        items.try_for_each(|item| ser::SerializeSeq::serialize_element(&mut array, &item))?;
        ser::SerializeSeq::end(array)
    }

    #[inline]
    fn serialize_seq(self, _: Option<usize>) -> Result<Array<'w, 'a>> {
        self.enter("[")?;
        Ok(Array { writer: self, is_empty: true, end: "]" })
    }

    #[inline]
    fn serialize_tuple(self, _: usize) -> Result<Array<'w, 'a>> {
        self.serialize_seq(None)
    }

    #[inline]
    fn serialize_tuple_struct(self, _: Name, _: usize) -> Result<Array<'w, 'a>> {
        self.serialize_seq(None)
    }

    #[inline]
    fn serialize_tuple_variant(
        self,
        _: Name,
        _: u32,
        name: Name,
        _: usize,
    ) -> Result<Array<'w, 'a>> {
        self.enter_variant(name)?;
        Ok(Array { end: "]}", ..self.serialize_seq(None)? })
    }

    #[inline]
    fn serialize_map(self, _: Option<usize>) -> Result<Map<'w, 'a>> {
        self.enter("{")?;
        Ok(Map { writer: self, latest_key: None })
    }

    #[inline(always)]
    fn serialize_struct(self, name: Name, _: usize) -> Result<Struct<'w, 'a>> {
        if name.starts_with(RAW) {
            return Ok(Struct { writer: self, raw: Some(name), latest_field: None, end: "" });
        }
        self.enter("{")?;
        Ok(Struct { writer: self, raw: None, latest_field: None, end: "}" })
    }

    #[inline(always)]
    fn serialize_struct_variant(
        self,
        _: Name,
        _: u32,
        name: Name,
        _: usize,
    ) -> Result<Struct<'w, 'a>> {
        self.enter_variant(name)?;
        Ok(Struct { end: "}}", ..self.serialize_struct(name, 0)? })
    }
}

pub(super) struct Array<'w, 'a> {
    writer: &'w mut Writer<'a>,
    is_empty: bool,
    end: &'static str,
}

macro_rules! arrays {
    ($($trait:ident::$method:ident)*) => {$(
        impl ser::$trait for Array<'_, '_> {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
                if !std::mem::take(&mut self.is_empty) {
                    self.writer.put(",")?;
                }
                value.serialize(&mut *self.writer)
            }

            #[inline]
            fn end(self) -> Result<()> {
                self.writer.leave(self.end)
            }
        }
    )*};
}

arrays! {
    SerializeSeq::serialize_element SerializeTuple::serialize_element
    SerializeTupleStruct::serialize_field SerializeTupleVariant::serialize_field
}

pub(super) struct Map<'w, 'a> {
    writer: &'w mut Writer<'a>,
    /// Where it stands in the output, without its quotes.
    latest_key: Option<Range<usize>>,
}

impl ser::SerializeMap for Map<'_, '_> {
    type Ok = ();
    type Error = Error;

    /// `serde_json` writes a key only after a brace of its own. That takes the place of this map's
    /// brace before the first key, and becomes the comma before any other.
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        let out = &mut *self.writer.out;
        let brace = out.len() - usize::from(self.latest_key.is_none());
        out.truncate(brace);
        serde_json::Serializer::new(&mut *out).serialize_map(None)?.serialize_key(key)?;
        let key = brace + 2..out.len() - 1;
        self.writer.needs_rewrite |= out[key.clone()] == *RESERVED_KEY.as_bytes();
        if let Some(earlier) = self.latest_key.replace(key.clone()) {
            out[brace] = b',';
            self.writer.needs_rewrite |= out[earlier] >= out[key];
        }
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        self.writer.put(":")?;
        value.serialize(&mut *self.writer)
    }

    fn end(self) -> Result<()> {
        self.writer.leave("}")
    }
}

pub(super) struct Struct<'w, 'a> {
    writer: &'w mut Writer<'a>,
    /// Its name, if it stands for raw text.
    raw: Option<Name>,
    latest_field: Option<Name>,
    end: &'static str,
}

impl Struct<'_, '_> {
    #[inline(always)]
    fn field(&mut self, name: Name, value: &(impl Serialize + ?Sized)) -> Result<()> {
        let writer = &mut *self.writer;
        if let Some(raw) = self.raw {
            writer.needs_rewrite = true;
            let mut inner = serde_json::Serializer::new(&mut *writer.out);
            let mut fields = inner.serialize_struct(raw, 1)?;
            ser::SerializeStruct::serialize_field(&mut fields, name, value)?;
            return ser::SerializeStruct::end(fields);
        }
        // Keys are sorted with their escapes.
        writer.needs_rewrite |= !is_plain(name);
        if let Some(earlier) = self.latest_field.replace(name) {
            writer.needs_rewrite |= earlier >= name;
            writer.put(",")?;
        }
        writer.string(name)?;
        writer.put(":")?;
        value.serialize(writer)
    }
}

macro_rules! structs {
    ($($trait:ident)*) => {$(
        impl ser::$trait for Struct<'_, '_> {
            type Ok = ();
            type Error = Error;

            #[inline(always)]
            fn serialize_field<T: Serialize + ?Sized>(&mut self, name: Name, value: &T) -> Result<()> {
                self.field(name, value)
            }

            #[inline(always)]
            fn end(self) -> Result<()> {
                self.writer.leave(self.end)
            }
        }
    )*};
}

structs!(SerializeStruct SerializeStructVariant);
