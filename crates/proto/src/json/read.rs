//! A short cut through `serde_json` for structs, lists, integers and strings without escapes.
//!
//! `serde_json` alone decides what a text means. This reader makes the very calls to a visitor that it
//! would make, a word at a time and with no line numbers, and hands it every other kind of value. After
//! any error, even one that the type swallows, the result is dropped and `serde_json` reads the text.

use serde::de::{self, DeserializeSeed, Deserializer, Error as _, IgnoredAny, Visitor};
use serde_json::de::StrRead;
use serde_json::{Error, Result};

use super::digits;
use super::write::RAW;

const WORD: usize = size_of::<u64>();
/// `serde_json` refuses to nest this deep. A text with fewer opening brackets cannot, so neither
/// reader needs to know how deep the other is.
const TOO_DEEP: usize = 128;
/// The rest of a string is searched with vectors, which take longer to start.
const LONG_STRING: usize = 8 * WORD;

type Name = &'static str;

/// `None` unless `serde_json` would give this very value.
#[inline]
pub(super) fn read<'de, S: DeserializeSeed<'de>>(seed: S, text: &'de str) -> Option<S::Value> {
    if text.len() < WORD || text.len() >= TOO_DEEP && may_nest_too_deep(text) {
        return None;
    }
    let mut reader = Reader { text, at: 0, is_in_doubt: false };
    let value = seed.deserialize(&mut reader).ok()?;
    (!reader.is_in_doubt && reader.peek().is_none()).then_some(value)
}

fn may_nest_too_deep(text: &str) -> bool {
    memchr::memchr2_iter(b'[', b'{', text.as_bytes()).nth(TOO_DEEP - 1).is_some()
}

/// How many bytes come before a quote or an escape, unless one of them is a control character.
#[inline(never)]
fn plain_bytes(text: &[u8]) -> Option<usize> {
    let length = memchr::memchr2(b'"', b'\\', text)?;
    text[..length].iter().fold(true, |plain, byte| plain & (*byte >= b' ')).then_some(length)
}

struct Reader<'de> {
    /// At least a word long.
    text: &'de str,
    at: usize,
    is_in_doubt: bool,
}

const fn each_byte(byte: u8) -> u64 {
    u64::from_le_bytes([byte; WORD])
}

/// How many of a word's first bytes do not have their high bit set in `marks`.
#[inline(always)]
fn unmarked(marks: u64) -> usize {
    (marks & each_byte(0x80)).trailing_zeros() as usize / 8
}

/// Marks the first byte that is below `limit`, and none before it.
#[inline(always)]
fn below(word: u64, limit: u8) -> u64 {
    word.wrapping_sub(each_byte(limit)) & !word
}

impl<'de> Reader<'de> {
    #[inline(always)]
    fn byte_at(&self, at: usize) -> Option<u8> {
        self.text.as_bytes().get(at).copied()
    }

    /// Has zeros past the end of the text.
    #[inline(always)]
    fn word_at(&self, at: usize) -> u64 {
        let start = at.min(self.text.len() - WORD);
        let word = self.text.as_bytes()[start..].first_chunk().expect("the text has a word");
        u64::from_le_bytes(*word).unbounded_shr(8 * (at - start) as u32)
    }

    /// Passes white space, which canonical text does not have.
    #[inline(always)]
    fn peek(&mut self) -> Option<u8> {
        match self.byte_at(self.at)? {
            ..=b' ' => self.peek_past_space(),
            byte => Some(byte),
        }
    }

    #[cold]
    fn peek_past_space(&mut self) -> Option<u8> {
        while matches!(self.byte_at(self.at), Some(b' ' | b'\n' | b'\t' | b'\r')) {
            self.at += 1;
        }
        self.byte_at(self.at)
    }

    #[inline(always)]
    fn skip(&mut self, mark: u8) -> bool {
        let is_next = self.peek() == Some(mark);
        self.at += usize::from(is_next);
        is_next
    }

    /// The string that comes next, if it has no escape.
    fn plain_string(&mut self) -> Option<&'de str> {
        self.peek().filter(|it| *it == b'"')?;
        let (start, mut end) = (self.at + 1, self.at + 1);
        loop {
            let word = self.word_at(end);
            let [quote, backslash] = [b'"', b'\\'].map(|it| below(word ^ each_byte(it), 1));
            let plain = unmarked(quote | backslash | below(word, b' '));
            end += plain;
            if plain < WORD {
                break;
            } else if end - start >= LONG_STRING {
                end += plain_bytes(&self.text.as_bytes()[end..])?;
                break;
            }
        }
        self.byte_at(end).filter(|it| *it == b'"')?;
        let string = self.text.get(start..end)?;
        self.at = end + 1;
        Some(string)
    }

    /// The number that comes next, if it is a `u64` with no sign, fraction or exponent.
    fn natural(&mut self) -> Option<u64> {
        const POWERS: [u64; WORD + 1] =
            [1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];
        let (mut value, mut end) = (0_u64, self.at);
        loop {
            let digits = self.word_at(end) ^ each_byte(b'0');
            let count = unmarked(digits | digits.wrapping_add(each_byte(0x80 - 10)));
            let part = digits::value_of(digits.unbounded_shl(8 * (WORD - count) as u32));
            value = value.checked_mul(POWERS[count])?.checked_add(part)?;
            end += count;
            if count < WORD {
                break;
            }
        }
        let has_leading_zero = end > self.at + 1 && self.byte_at(self.at) == Some(b'0');
        let goes_on = matches!(self.byte_at(end), Some(b'.' | b'e' | b'E'));
        if end == self.at || has_leading_zero || goes_on {
            return None;
        }
        self.at = end;
        Some(value)
    }

    #[inline(never)]
    fn hand_over<T>(
        &mut self,
        read: impl FnOnce(&mut serde_json::Deserializer<StrRead<'de>>) -> Result<T>,
    ) -> Result<T> {
        let mut library =
            serde_json::Deserializer::from_str(self.text.get(self.at..).unwrap_or(""));
        let result = read(&mut library);
        self.at += library.into_iter::<IgnoredAny>().byte_offset();
        self.noting(result)
    }

    #[inline(always)]
    fn noting<T>(&mut self, result: Result<T>) -> Result<T> {
        result.inspect_err(|_| self.is_in_doubt = true)
    }

    #[cold]
    fn bad_syntax(&mut self) -> Error {
        self.is_in_doubt = true;
        Error::custom("the text is not JSON")
    }

    /// Passes the bracket after the items from which a visitor has made its `result`.
    #[inline(always)]
    fn close<T>(&mut self, bracket: u8, result: Result<T>) -> Result<T> {
        let is_closed = self.skip(bracket);
        let value = self.noting(result)?;
        if is_closed { Ok(value) } else { Err(self.bad_syntax()) }
    }
}

macro_rules! handed_over {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value> {
            self.hand_over(|library| library.$method($($argument,)* visitor))
        }
    )*};
}

macro_rules! scalars {
    ($read:ident, $visit:ident: $($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            match self.$read() {
                Some(value) => self.noting(visitor.$visit(value)),
                None => self.hand_over(|library| library.$method(visitor)),
            }
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Reader<'de> {
    type Error = Error;

    handed_over! {
        deserialize_any() deserialize_ignored_any() deserialize_bool() deserialize_char()
        deserialize_i128() deserialize_u128() deserialize_f32() deserialize_f64()
        deserialize_bytes() deserialize_byte_buf() deserialize_unit() deserialize_map()
        deserialize_unit_struct(name: Name) deserialize_tuple(length: usize)
        deserialize_tuple_struct(name: Name, length: usize)
        deserialize_enum(name: Name, variants: &'static [Name])
    }

    scalars! { natural, visit_u64:
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64
    }

    scalars! { plain_string, visit_borrowed_str:
        deserialize_str deserialize_string deserialize_identifier
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.peek() {
            Some(b'n') => self.hand_over(|library| library.deserialize_option(visitor)),
            _ => visitor.visit_some(self),
        }
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: Name,
        visitor: V,
    ) -> Result<V::Value> {
        if name.starts_with(RAW) {
            return self.hand_over(|library| library.deserialize_newtype_struct(name, visitor));
        }
        visitor.visit_newtype_struct(self)
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if !self.skip(b'[') {
            return self.hand_over(|library| library.deserialize_seq(visitor));
        }
        let result = visitor.visit_seq(Items { reader: self, is_first: true });
        self.close(b']', result)
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: Name,
        fields: &'static [Name],
        visitor: V,
    ) -> Result<V::Value> {
        if !self.skip(b'{') {
            return self.hand_over(|library| library.deserialize_struct(name, fields, visitor));
        }
        let result = visitor.visit_map(Items { reader: self, is_first: true });
        self.close(b'}', result)
    }
}

/// The elements of a list, or the fields of a struct.
struct Items<'a, 'de> {
    reader: &'a mut Reader<'de>,
    is_first: bool,
}

impl Items<'_, '_> {
    /// Passes any comma, and gives the first byte of the next item.
    #[inline(always)]
    fn next(&mut self, bracket: u8) -> Result<Option<u8>> {
        if self.reader.peek() == Some(bracket) {
            return Ok(None);
        }
        let may_follow = std::mem::take(&mut self.is_first) || self.reader.skip(b',');
        match self.reader.peek() {
            Some(first) if may_follow && first != bracket => Ok(Some(first)),
            _ => Err(self.reader.bad_syntax()),
        }
    }
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.next(b']')?.map(|_| seed.deserialize(&mut *self.reader)).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        match self.next(b'}')? {
            None => Ok(None),
            Some(b'"') => seed.deserialize(FieldName(self.reader)).map(Some),
            Some(_) => Err(self.reader.bad_syntax()),
        }
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        if !self.reader.skip(b':') {
            return Err(self.reader.bad_syntax());
        }
        seed.deserialize(&mut *self.reader)
    }
}

struct FieldName<'a, 'de>(&'a mut Reader<'de>);

impl<'de> Deserializer<'de> for FieldName<'_, 'de> {
    type Error = Error;

    #[inline]
    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.0.deserialize_identifier(visitor)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.0.deserialize_str(visitor)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.0.deserialize_string(visitor)
    }

    /// `serde_json` has rules of its own for a key that is asked for as anything but text.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.0.is_in_doubt = true;
        self.0.deserialize_str(visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map struct enum ignored_any
    }
}
