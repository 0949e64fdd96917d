//! Reads the commonest parts of compact JSON, in a third of the instructions that `serde_json` takes.
//!
//! `serde_json` still decides what any text means. This reads structs, arrays, integers and strings
//! without escapes, and calls a visitor just as `serde_json` would. It has `serde_json` read any other
//! value in place. At white space, or at an error of any kind, it gives the whole text up.

use std::cell::Cell;
use std::fmt;

use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, Visitor};
use serde_json::de::SliceRead;

use crate::cursor::{Cursor, as_text};

/// Deeper values are left to `serde_json`, whose own limit on depth starts from there.
const DEPTH: usize = 8;
/// So many digits cannot overflow an `i64`.
const DIGITS: usize = 18;

type Name = &'static str;
type Result<T> = std::result::Result<T, GivenUp>;

thread_local! {
    /// A type may catch an error and go on with a default. So errors are counted as they are made.
    static ERRORS: Cell<u64> = const { Cell::new(0) };
}

/// The value that `serde_json` would give, or `None` if it must be asked.
#[inline]
pub(super) fn read<'de, S: DeserializeSeed<'de>>(seed: S, text: &'de [u8]) -> Option<S::Value> {
    let (mut reader, errors) = (Reader { rest: Cursor(text), depth: 0 }, ERRORS.get());
    let value = seed.deserialize(&mut reader).ok();
    value.filter(|_| reader.rest.0.is_empty() && ERRORS.get() == errors)
}

/// It needs no message, as `serde_json` reads the text again.
#[derive(Debug, thiserror::Error)]
#[error("the text must be read again")]
struct GivenUp(());

impl GivenUp {
    #[cold]
    fn new() -> Self {
        ERRORS.set(ERRORS.get() + 1);
        Self(())
    }
}

impl de::Error for GivenUp {
    fn custom<T: fmt::Display>(_: T) -> Self {
        Self::new()
    }
}

struct Reader<'de> {
    rest: Cursor<'de>,
    depth: usize,
}

impl<'de> Reader<'de> {
    #[inline(never)]
    fn by_serde_json<T>(
        &mut self,
        read: impl FnOnce(&mut serde_json::Deserializer<SliceRead<'de>>) -> serde_json::Result<T>,
    ) -> Result<T> {
        let mut reader = serde_json::Deserializer::from_slice(self.rest.0);
        let value = read(&mut reader).map_err(|_| GivenUp::new())?;
        self.rest.0 = &self.rest.0[reader.into_iter::<IgnoredAny>().byte_offset()..];
        Ok(value)
    }

    #[inline(always)]
    fn expect(&mut self, byte: u8) -> Result<()> {
        if self.rest.skip([byte]) { Ok(()) } else { Err(GivenUp::new()) }
    }

    /// Passes a string that has no escape, if one comes next.
    #[inline(never)]
    fn plain_string(&mut self) -> Option<&'de str> {
        let inside = self.rest.0.strip_prefix(b"\"")?;
        let (text, rest) = inside.split_at_checked(plain_length(inside))?;
        let (text, rest) = (as_text(text)?, rest.strip_prefix(b"\"")?);
        self.rest.0 = rest;
        Some(text)
    }

    /// Passes an integer that is not near the limits of its type, if one comes next.
    #[inline(never)]
    fn small_integer(&mut self) -> Option<i64> {
        let mut rest = self.rest;
        let is_negative = rest.skip(*b"-");
        let (mut number, mut digits) = (0_i64, 0);
        while let Some(digit @ b'0'..=b'9') = rest.0.get(digits) {
            number = number.wrapping_mul(10).wrapping_add(i64::from(digit - b'0'));
            digits += 1;
        }
        // A zero is an integer only alone: `-0` is a float, and `01` is an error.
        let is_integer = (1..=DIGITS).contains(&digits)
            && (rest.0[0] != b'0' || digits == 1 && !is_negative)
            && !matches!(rest.0.get(digits), Some(b'.' | b'e' | b'E'));
        is_integer.then(|| {
            self.rest.0 = &rest.0[digits..];
            if is_negative { -number } else { number }
        })
    }

    #[inline(always)]
    fn enters(&mut self, bracket: u8) -> bool {
        self.depth < DEPTH && self.rest.skip([bracket])
    }

    /// Visits the items of the object or array that has just been entered.
    #[inline(always)]
    fn within<T>(&mut self, end: u8, visit: impl FnOnce(Items<'_, 'de>) -> Result<T>) -> Result<T> {
        self.depth += 1;
        let value = visit(Items { reader: self, is_first: true })?;
        self.depth -= 1;
        self.expect(end).map(|()| value)
    }
}

/// How many bytes come before the first quote, backslash or control character.
#[inline(always)]
fn plain_length(bytes: &[u8]) -> usize {
    const ONES: u64 = u64::MAX / 255;
    // Sets the high bit of the first byte that is below the limit, and of none before it.
    let below =
        |word: u64, limit: u8| word.wrapping_sub(ONES * u64::from(limit)) & !word & ONES << 7;
    let equal = |word: u64, byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
    let (words, tail) = bytes.as_chunks();
    for (index, word) in words.iter().map(|word| u64::from_le_bytes(*word)).enumerate() {
        let found = below(word, b' ') | equal(word, b'"') | equal(word, b'\\');
        if found != 0 {
            return 8 * index + found.trailing_zeros() as usize / 8;
        }
    }
    let is_plain = |byte: &&u8| !matches!(byte, ..b' ' | b'"' | b'\\');
    8 * words.len() + tail.iter().take_while(is_plain).count()
}

macro_rules! by_serde_json {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value> {
            self.by_serde_json(|reader| reader.$method($($argument,)* visitor))
        }
    )*};
}

macro_rules! integers {
    ($($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            match self.small_integer() {
                Some(number @ 0..) => visitor.visit_u64(number.cast_unsigned()),
                Some(number) => visitor.visit_i64(number),
                None => self.by_serde_json(|reader| reader.$method(visitor)),
            }
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Reader<'de> {
    type Error = GivenUp;

    by_serde_json! {
        deserialize_any() deserialize_ignored_any() deserialize_identifier() deserialize_bool()
        deserialize_i128() deserialize_u128() deserialize_f32() deserialize_f64() deserialize_char()
        deserialize_bytes() deserialize_byte_buf() deserialize_unit() deserialize_map()
        deserialize_unit_struct(name: Name) deserialize_tuple(length: usize)
        deserialize_tuple_struct(name: Name, length: usize)
        deserialize_enum(name: Name, variants: &'static [Name])
    }

    integers! {
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64
    }

    #[inline]
    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.plain_string() {
            Some(text) => visitor.visit_borrowed_str(text),
            None => self.by_serde_json(|reader| reader.deserialize_str(visitor)),
        }
    }

    #[inline]
    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_str(visitor)
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.rest.0.first() {
            _ if self.rest.skip(*b"null") => visitor.visit_none(),
            None | Some(b'n' | ..=b' ') => Err(GivenUp::new()),
            Some(_) => visitor.visit_some(self),
        }
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: Name,
        visitor: V,
    ) -> Result<V::Value> {
        match name.starts_with(super::RAW) {
            true => self.by_serde_json(|reader| reader.deserialize_newtype_struct(name, visitor)),
            false => visitor.visit_newtype_struct(self),
        }
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.enters(b'[') {
            true => self.within(b']', |items| visitor.visit_seq(items)),
            false => self.by_serde_json(|reader| reader.deserialize_seq(visitor)),
        }
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: Name,
        fields: &'static [Name],
        visitor: V,
    ) -> Result<V::Value> {
        match self.enters(b'{') {
            true => self.within(b'}', |items| visitor.visit_map(items)),
            false => self.by_serde_json(|reader| reader.deserialize_struct(name, fields, visitor)),
        }
    }
}

struct Items<'a, 'de> {
    reader: &'a mut Reader<'de>,
    is_first: bool,
}

impl Items<'_, '_> {
    /// Passes the comma before the next item, if there is such an item.
    #[inline(always)]
    fn has_next(&mut self, end: u8) -> Result<bool> {
        if self.reader.rest.0.first() == Some(&end) {
            return Ok(false);
        }
        if !std::mem::take(&mut self.is_first) {
            self.reader.expect(b',')?;
        }
        Ok(true)
    }
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = GivenUp;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        match (self.has_next(b']')?, self.reader.rest.0.first()) {
            (false, _) => Ok(None),
            (true, None | Some(b']' | ..=b' ')) => Err(GivenUp::new()),
            (true, Some(_)) => seed.deserialize(&mut *self.reader).map(Some),
        }
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = GivenUp;

    #[inline]
    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        if !self.has_next(b'}')? {
            return Ok(None);
        }
        seed.deserialize(Field(self.reader.plain_string().ok_or_else(GivenUp::new)?)).map(Some)
    }

    #[inline]
    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        self.reader.expect(b':')?;
        seed.deserialize(&mut *self.reader)
    }
}

/// A struct's key, which a derived `Deserialize` asks for as an identifier.
struct Field<'de>(&'de str);

impl<'de> Deserializer<'de> for Field<'de> {
    type Error = GivenUp;

    #[inline]
    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_borrowed_str(self.0)
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(GivenUp::new())
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option
        unit unit_struct newtype_struct seq tuple tuple_struct map struct enum ignored_any
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::marker::PhantomData;

    use proptest::prelude::*;
    use serde::Deserialize;
    use serde_json::Value;
    use serde_json::value::RawValue;

    use super::*;

    #[derive(Debug, Default, Deserialize)]
    #[serde(default)]
    struct Sample {
        a: u64,
        b: i8,
        c: String,
        d: Option<Wrapper>,
        e: Vec<Option<Sample>>,
        f: BTreeMap<u8, Value>,
        g: (f64, bool, Option<Box<RawValue>>),
        h: Option<std::result::Result<u128, ()>>,
        #[serde(deserialize_with = "or_its_error")]
        i: String,
    }

    #[derive(Debug, Deserialize)]
    #[expect(dead_code, reason = "the field is compared as `Debug` shows it")]
    struct Wrapper(i64);

    fn or_its_error<'de, D: Deserializer<'de>>(from: D) -> std::result::Result<String, D::Error> {
        Ok(u8::deserialize(from).map_or_else(|error| error.to_string(), |it| it.to_string()))
    }

    const TEXTS: [&str; 5] = [
        r#"{"a":0,"b":-128,"c":"an ordinary name","d":-999999999999999999,"e":[],"i":25}"#,
        r#"{"a":18446744073709551615,"c":"é\"\n\u00e9","d":null,"other":{"a":[1]}}"#,
        r#"{"e":[null,{"e":[{"e":[{"e":[{"e":[{"a":10}]}]}]}]},[1,2]],"c":"ännchen von"}"#,
        r#"{"f":{"1":[1.5,"x"]},"g":[1e3,true,{"a": 1}],"h":{"Ok":18446744073709551616}}"#,
        r#"{"d":-9223372036854775808,"b":0,"c":""}"#,
    ];

    /// Says whether this reader took the text.
    fn agrees_with_serde_json(text: &[u8]) -> bool {
        let theirs = serde_json::from_slice::<Sample>(text).ok().map(|it| format!("{it:?}"));
        let ours = read(PhantomData::<Sample>, text).map(|it| format!("{it:?}"));
        assert!(ours.is_none() || ours == theirs, "{}: {ours:?}", text.escape_ascii());
        ours.is_some()
    }

    #[test]
    fn no_change_of_one_byte_reads_otherwise_than_in_serde_json() {
        for text in TEXTS.map(str::as_bytes) {
            assert!(agrees_with_serde_json(text), "{} was given up", text.escape_ascii());
            for (before, after) in (0..text.len()).map(|at| text.split_at(at)) {
                agrees_with_serde_json(before);
                agrees_with_serde_json(&[before, &after[1..]].concat());
                for byte in 0..=u8::MAX {
                    agrees_with_serde_json(&[before, &[byte], after].concat());
                    agrees_with_serde_json(&[before, &[byte], &after[1..]].concat());
                }
            }
        }
    }

    proptest! {
        #[test]
        fn any_number_or_string_reads_as_in_serde_json(
            key in "[a-i]",
            value in r#"-?[0-9]{0,21}[.eE]?[0-9]?|"([ -~é]|\\n|\x1f){0,20}""#,
        ) {
            agrees_with_serde_json(format!(r#"{{"{key}":{value}}}"#).as_bytes());
        }
    }
}
