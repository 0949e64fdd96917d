//! Stands between a deserializer and a type, and takes notes on the structs that the type asks for,
//! and on the values that serde buffers.

use std::cell::{Cell, Ref, RefCell};
use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::marker::PhantomData;
use std::mem::discriminant;

use serde::de::value::StrDeserializer;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};
use smallvec::SmallVec;
use twinrun_proto::json;

use super::numbered::Numbered;
use super::variants::Buffered;

type Name = &'static str;

/// A struct or a struct variant, as its `Deserialize` describes it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Struct {
    /// For a variant, the name of its enum.
    pub name: Name,
    /// With their aliases.
    pub fields: &'static [Name],
    /// Tells apart two types that have the same name and fields.
    visitor: Name,
}

impl Struct {
    /// Quicker to compare than the names. One struct may have several addresses.
    #[inline]
    pub fn address(&self) -> [usize; 2] {
        [self.visitor.as_ptr().addr(), self.fields.as_ptr().addr()]
    }
}

#[derive(Default)]
pub(super) struct Notes {
    structs: RefCell<SmallVec<[Struct; 4]>>,
    /// Stops decoding at this struct, to ask which of its fields has this name.
    question: Option<(Struct, Name)>,
    answer: Cell<Option<u64>>,
    /// `None` until serde buffers something.
    buffered: RefCell<Option<Buffered>>,
    /// Serde has filled a buffer, and has not yet returned the value that it makes of it.
    has_buffer: Cell<bool>,
    /// Whether a text may stand for a [`Numbered`] variant.
    has_numbered: bool,
}

impl Notes {
    pub fn with_numbered_variant() -> Self {
        Self { has_numbered: true, ..Self::default() }
    }

    #[inline]
    fn watch<D>(&self, inner: D) -> Watch<'_, D> {
        Watch { inner, notes: self, within: "" }
    }

    pub fn decode<T: DeserializeOwned>(&self, text: &[u8]) -> serde_json::Result<T> {
        json::decode_with(text, |text| {
            // Checking the UTF-8 once costs less than checking it for each key.
            let text = str::from_utf8(text).map_err(serde_json::Error::custom)?;
            self.watch(PhantomData::<T>).deserialize(&mut serde_json::Deserializer::from_str(text))
        })
    }

    #[inline]
    pub fn buffered(&self) -> Option<Ref<'_, Buffered>> {
        Ref::filter_map(self.buffered.borrow(), Option::as_ref).ok()
    }

    #[cold]
    fn note_buffered<T>(&self) {
        self.has_buffer.set(false);
        self.buffered.borrow_mut().get_or_insert_default().add::<T>();
    }

    #[inline]
    pub fn structs(&self) -> Ref<'_, SmallVec<[Struct; 4]>> {
        self.structs.borrow()
    }

    /// A number that stands for the field which has this name, in a struct that `text` contains.
    pub fn identify<T: DeserializeOwned>(text: &[u8], within: Struct, name: Name) -> Option<u64> {
        let notes = Self { question: Some((within, name)), ..Self::default() };
        drop(notes.decode::<T>(text));
        notes.answer.get()
    }

    /// Notes a struct. If the question is about it, gives the name that is asked after.
    #[inline]
    fn meet<V>(&self, name: Name, fields: &'static [Name]) -> Option<Question<'_>> {
        let met = Struct { name, fields, visitor: std::any::type_name::<V>() };
        let mut structs = self.structs.borrow_mut();
        if !structs.iter().any(|known| known.address() == met.address()) {
            structs.push(met);
        }
        self.question.filter(|(about, _)| *about == met).map(|(_, name)| Question(name, self))
    }
}

/// Offers a struct one key. A derived `Deserialize` turns it into an enum with a variant for each
/// field, whose discriminant is the answer.
struct Question<'a>(Name, &'a Notes);

impl Question<'_> {
    #[cold]
    fn ask<'de, V: Visitor<'de>, E: Error>(self, visitor: V) -> Result<V::Value, E> {
        visitor.visit_map(self).map_err(E::custom)
    }
}

impl<'de> MapAccess<'de> for Question<'_> {
    type Error = serde::de::value::Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, Self::Error> {
        let field = seed.deserialize(StrDeserializer::new(self.0))?;
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        self.1.answer.set(Some(hasher.hash_one(discriminant(&field))));
        Err(Error::custom("only a question"))
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, _: V) -> Result<V::Value, Self::Error> {
        Err(Error::custom("only a question"))
    }
}

/// Wraps each of serde's decoding traits, so that nested values are watched too.
pub(super) struct Watch<'a, X> {
    inner: X,
    notes: &'a Notes,
    /// The name of the innermost struct or enum, or nothing at the top.
    within: Name,
}

impl<'a, X> Watch<'a, X> {
    #[inline]
    fn wrap<Y>(&self, inner: Y) -> Watch<'a, Y> {
        Watch { inner, notes: self.notes, within: self.within }
    }
}

/// Methods of `Deserializer` or `VariantAccess` for values that may have others inside.
macro_rules! nested {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value, X::Error> {
            let visitor = self.wrap(visitor);
            self.inner.$method($($argument,)* visitor)
        }
    )*};
}

impl<'de, X: Deserializer<'de>> Deserializer<'de> for Watch<'_, X> {
    type Error = X::Error;

    nested! {
        deserialize_bool() deserialize_char() deserialize_f32() deserialize_f64()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
        deserialize_identifier() deserialize_option() deserialize_unit() deserialize_seq()
        deserialize_ignored_any()
        deserialize_map() deserialize_tuple(length: usize) deserialize_unit_struct(name: Name)
        deserialize_newtype_struct(name: Name) deserialize_tuple_struct(name: Name, length: usize)
    }

    /// Serde's own visitors come here only to fill a buffer, for a `flatten` field or an enum that
    /// has no external tag. What is then decoded from that buffer cannot be watched.
    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, X::Error> {
        if std::any::type_name::<V>().starts_with("serde::") && !self.notes.has_numbered {
            self.notes.has_buffer.set(true);
            return self.inner.deserialize_any(visitor);
        }
        let visitor = self.wrap(visitor);
        self.inner.deserialize_any(visitor)
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: Name,
        fields: &'static [Name],
        visitor: V,
    ) -> Result<V::Value, X::Error> {
        if let Some(question) = self.notes.meet::<V>(name, fields) {
            return question.ask(visitor);
        }
        let visitor = Watch { within: name, ..self.wrap(visitor) };
        self.inner.deserialize_struct(name, fields, visitor)
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: Name,
        variants: &'static [Name],
        visitor: V,
    ) -> Result<V::Value, X::Error> {
        let visitor = Watch { within: name, ..self.wrap(visitor) };
        self.inner.deserialize_enum(name, variants, visitor)
    }
}

macro_rules! scalars {
    ($($method:ident($($value:ident: $type:ty)?))*) => {$(
        #[inline]
        fn $method<E: Error>(self, $($value: $type)?) -> Result<X::Value, E> {
            self.inner.$method($($value)?)
        }
    )*};
}

macro_rules! containers {
    ($($method:ident($access:ident))*) => {$(
        #[inline]
        fn $method<A: $access<'de>>(self, access: A) -> Result<X::Value, A::Error> {
            let access = self.wrap(access);
            self.inner.$method(access)
        }
    )*};
}

impl<'de, X: Visitor<'de>> Visitor<'de> for Watch<'_, X> {
    type Value = X::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    // These are all that `serde_json` calls.
    scalars! {
        visit_bool(value: bool) visit_i64(value: i64) visit_i128(value: i128) visit_u64(value: u64)
        visit_u128(value: u128) visit_f64(value: f64)
        visit_borrowed_str(value: &'de str) visit_string(value: String) visit_bytes(value: &[u8])
        visit_borrowed_bytes(value: &'de [u8]) visit_none() visit_unit()
    }

    /// The stand-in for a numbered variant has an escape, so it is never borrowed.
    #[inline]
    fn visit_str<E: Error>(self, text: &str) -> Result<X::Value, E> {
        match self.notes.has_numbered.then(|| Numbered::parse(text)).flatten() {
            Some(variant) => variant.visit(self.inner),
            None => self.inner.visit_str(text),
        }
    }

    containers! {
        visit_some(Deserializer) visit_newtype_struct(Deserializer) visit_seq(SeqAccess)
        visit_map(MapAccess) visit_enum(EnumAccess)
    }
}

impl<'de, X: DeserializeSeed<'de>> DeserializeSeed<'de> for Watch<'_, X> {
    type Value = X::Value;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<X::Value, D::Error> {
        let deserializer = self.wrap(deserializer);
        let value = self.inner.deserialize(deserializer);
        if self.notes.has_buffer.get() {
            self.notes.note_buffered::<X::Value>();
        }
        value
    }
}

impl<'de, X: SeqAccess<'de>> SeqAccess<'de> for Watch<'_, X> {
    type Error = X::Error;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, X::Error> {
        self.inner.next_element_seed(self.wrap(seed))
    }
}

impl<'de, X: MapAccess<'de>> MapAccess<'de> for Watch<'_, X> {
    type Error = X::Error;

    #[inline]
    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, X::Error> {
        self.inner.next_key_seed(self.wrap(seed))
    }

    #[inline]
    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, X::Error> {
        self.inner.next_value_seed(self.wrap(seed))
    }
}

impl<'a, 'de, X: EnumAccess<'de>> EnumAccess<'de> for Watch<'a, X> {
    type Error = X::Error;
    type Variant = Watch<'a, X::Variant>;

    #[inline]
    fn variant_seed<V: DeserializeSeed<'de>>(
        self,
        seed: V,
    ) -> Result<(V::Value, Self::Variant), X::Error> {
        let seed = self.wrap(seed);
        let Self { inner, notes, within } = self;
        inner.variant_seed(seed).map(|(variant, inner)| (variant, Watch { inner, notes, within }))
    }
}

impl<'de, X: VariantAccess<'de>> VariantAccess<'de> for Watch<'_, X> {
    type Error = X::Error;

    nested!(tuple_variant(length: usize));

    #[inline]
    fn unit_variant(self) -> Result<(), X::Error> {
        self.inner.unit_variant()
    }

    #[inline]
    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, X::Error> {
        let seed = self.wrap(seed);
        self.inner.newtype_variant_seed(seed)
    }

    #[inline]
    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [Name],
        visitor: V,
    ) -> Result<V::Value, X::Error> {
        if let Some(question) = self.notes.meet::<V>(self.within, fields) {
            return question.ask(visitor);
        }
        let visitor = self.wrap(visitor);
        self.inner.struct_variant(fields, visitor)
    }
}
