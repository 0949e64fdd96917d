//! Writes a value as the compact JSON that `serde_json` would, and notes whether that is canonical.
//!
//! A struct's field names are constants, so with these methods inlined the compiler escapes them
//! and checks their order. Floats, escapes, the keys of maps and raw text are left to `serde_json`.

use std::any::type_name;
use std::ops::Range;

use serde::Serialize;
use serde::ser::{self, Error as _, Serializer};
use serde_json::{Error, Result};

use super::rewrite::RESERVED_KEY;
use super::{BadJson, HAS_MAP_ENTRIES, digits};
use crate::limits::NESTING;

/// Starts the names of the structs that stand for raw text, such as a `RawValue`.
pub(super) const RAW: &str = "$serde_json::private::";

type Name = &'static str;

/// Concerns the lists that come out of serde's buffer, as in a variant of a flattened enum. A hash set
/// arrives as such a list, and so cannot be recognised by its type.
#[derive(Clone, Copy, Default)]
pub(super) struct BufferedLists {
    /// Whether the value has had one of two elements or more.
    pub has_buffered: bool,
    /// If given, the second element of each buffered list is written twice. Nested lists would double
    /// at each level, so writing fails once the repeats have taken this many bytes.
    pub room_for_repeats: Option<usize>,
}

pub(super) struct Writer<'a> {
    out: &'a mut Vec<u8>,
    depth: usize,
    /// A key was reserved or not above the one before it, or the value brought text of its own.
    pub needs_rewrite: bool,
    pub lists: BufferedLists,
    /// Whether it writes an [outline](super::outline).
    pub is_outline: bool,
}

impl<'a> Writer<'a> {
    #[inline]
    pub fn new(out: &'a mut Vec<u8>, lists: BufferedLists) -> Self {
        Self { out, depth: 0, needs_rewrite: false, lists, is_outline: false }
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
        self.key(name)
    }

    /// The compiler makes one constant of a short name and its punctuation.
    #[inline(always)]
    fn key(&mut self, name: Name) -> Result<()> {
        let mut room = [b'"'; 32];
        match room.get_mut(..name.len() + 3) {
            Some(key) if is_plain(name) => {
                key[1..=name.len()].copy_from_slice(name.as_bytes());
                key[name.len() + 2] = b':';
                self.out.extend_from_slice(key);
                Ok(())
            }
            _ => self.string(name).and_then(|()| self.put(":")),
        }
    }

    #[inline(always)]
    fn leave(&mut self, brackets: &str) -> Result<()> {
        self.depth -= brackets.len();
        self.put(brackets)
    }
}

/// Whether this type is a hash set or a hash map, or yields one item for each of theirs.
#[inline]
fn has_hash_order(type_name: &str) -> bool {
    const ONE_FOR_ONE: [&str; 3] = ["::Map", "::Copied", "::Cloned"];
    const HASHED: [&str; 4] =
        ["std::collections::hash::", "hashbrown::set::", "hashbrown::map::", "ahash::hash_"];
    let is_adapter = |it: &&str| {
        it.starts_with("core::iter::") && ONE_FOR_ONE.iter().any(|end| it.ends_with(end))
    };
    let mut outermost_first = type_name.split('<').map(|it| it.trim_start_matches('&'));
    let source = outermost_first.find(|it| !is_adapter(it)).unwrap_or_default();
    HASHED.iter().any(|module| source.starts_with(module))
}

#[cold]
fn no_fixed_order(type_name: &str) -> Error {
    let name = type_name.trim_start_matches('&');
    Error::custom(format_args!(
        "{name:.200} has no fixed order; use a BTreeSet, a BTreeMap or a sorted Vec"
    ))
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
            let wide = i128::from(number);
            if wide < 0 {
                self.put("-")?;
            }
            digits::write(wide.unsigned_abs() as u64, self.out);
            Ok(())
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
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64)
    }

    fn serialize_i128(self, number: i128) -> Result<()> {
        self.put(itoa::Buffer::new().format(number))
    }

    fn serialize_u128(self, number: u128) -> Result<()> {
        self.put(itoa::Buffer::new().format(number))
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
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> Result<()> {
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
        if has_hash_order(type_name::<I>()) {
            return Err(no_fixed_order(type_name::<I>()));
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
        Ok(Map { writer: self, latest_key: None, has_entries: false })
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
    /// Noted only for an outline. A struct with a flattened field is written as a map too, but the
    /// names of its own fields are of the type `str`, which a map's keys cannot be.
    has_entries: bool,
}

impl ser::SerializeMap for Map<'_, '_> {
    type Ok = ();
    type Error = Error;

    /// `serde_json` writes a key only after a brace of its own. That takes the place of this map's
    /// brace before the first key, and becomes the comma before any other.
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        self.has_entries |= self.writer.is_outline && type_name::<T>() != "str";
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

    fn end(mut self) -> Result<()> {
        if self.has_entries {
            self.serialize_entry(HAS_MAP_ENTRIES, &())?;
        }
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
        writer.key(name)?;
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
            fn skip_field(&mut self, name: Name) -> Result<()> {
                if self.writer.is_outline { self.field(name, &()) } else { Ok(()) }
            }

            #[inline(always)]
            fn end(self) -> Result<()> {
                self.writer.leave(self.end)
            }
        }
    )*};
}

structs!(SerializeStruct SerializeStructVariant);
