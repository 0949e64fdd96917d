//! Stands between a deserializer and a type, and takes notes on the structs that the type asks for,
//! on the values that serde buffers, and if asked on the names of fields and variants.

use std::cell::{Cell, Ref, RefCell};
use std::fmt;
use std::marker::PhantomData;

use serde::de::value::StrDeserializer;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};
use smallvec::SmallVec;
use twinrun_proto::cursor::as_text;
use twinrun_proto::json;

use super::names::{Meaning, Names};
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
    answer: Cell<Option<Meaning>>,
    /// `None` until serde buffers something.
    buffered: RefCell<Option<Buffered>>,
    /// Serde has filled a buffer, and has not yet returned the value that it makes of it.
    has_buffer: Cell<bool>,
    /// `None` unless they are wanted.
    names: Option<RefCell<Names>>,
}

impl Notes {
    #[inline]
    pub fn decode<T: DeserializeOwned>(&self, text: &[u8]) -> serde_json::Result<T> {
        let text = as_text(text).ok_or_else(|| serde_json::Error::custom("invalid UTF-8"))?;
        json::decode_seed(self.seed(), text)
    }

    fn decode_in_place<T: DeserializeOwned>(&self, text: &str) -> serde_json::Result<T> {
        self.seed().deserialize(&mut serde_json::Deserializer::from_str(text))
    }

    #[inline]
    fn seed<T>(&self) -> Watch<'_, PhantomData<T>> {
        Watch { inner: PhantomData, notes: self, within: "", declared: &[] }
    }

    /// The strings of this text that a `T` takes for names of its fields and variants.
    pub fn names_in<T: DeserializeOwned>(text: &str) -> serde_json::Result<Names> {
        let notes = Self { names: Some(RefCell::default()), ..Self::default() };
        notes.decode_in_place::<T>(text)?;
        Ok(notes.names.unwrap_or_default().into_inner())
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

    /// The names and aliases of a `T`'s own fields. Serde lists none for a struct with a flattened field.
    pub fn fields_of<T: DeserializeOwned>() -> Option<&'static [Name]> {
        let notes = Self::default();
        // The text ends before any inner struct is met, and before any default or conversion runs.
        drop(notes.decode_in_place::<T>("{"));
        notes.structs.into_inner().first().map(|it| it.fields)
    }

    /// The field which has this name, in a struct that `text` contains.
    pub fn identify<T: DeserializeOwned>(
        text: &[u8],
        within: Struct,
        name: Name,
    ) -> Option<Meaning> {
        let notes = Self { question: Some((within, name)), ..Self::default() };
        drop(notes.decode::<T>(text));
        notes.answer.get()
    }

    /// The field which has this name in each struct that `text` contains, even if the text omits it.
    #[cold]
    pub fn fields_named<T: DeserializeOwned>(text: &[u8], name: &str) -> Vec<Meaning> {
        let notes = Self::default();
        drop(notes.decode::<T>(text));
        let field_of = |within: Struct| {
            Self::identify::<T>(text, within, within.fields.iter().find(|it| **it == name)?)
        };
        notes.structs.into_inner().into_iter().filter_map(field_of).collect()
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
        self.1.answer.set(Some(Meaning::of(&field)));
        Err(Error::custom("only a question"))
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, _: V) -> Result<V::Value, Self::Error> {
        Err(Error::custom("only a question"))
    }
}

/// Wraps each of serde's decoding traits, so that nested values are watched too.
#[derive(Clone, Copy)]
pub(super) struct Watch<'a, X> {
    inner: X,
    notes: &'a Notes,
    /// The name of the innermost struct or enum, or nothing at the top.
    within: Name,
    /// The names and aliases of the fields or variants that a string here may stand for.
    declared: &'static [Name],
}

impl<'a, X> Watch<'a, X> {
    #[inline]
    fn wrap<Y>(&self, inner: Y) -> Watch<'a, Y> {
        Watch { inner, notes: self.notes, within: self.within, declared: self.declared }
    }
}

/// Methods of `Deserializer` or `VariantAccess` for values that may have others inside.
macro_rules! nested {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value, X::Error> {
            let visitor = Watch { declared: &[], ..self.wrap(visitor) };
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
        deserialize_option() deserialize_unit() deserialize_seq()
        deserialize_ignored_any()
        deserialize_map() deserialize_tuple(length: usize) deserialize_unit_struct(name: Name)
        deserialize_newtype_struct(name: Name) deserialize_tuple_struct(name: Name, length: usize)
    }

    #[inline]
    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, X::Error> {
        let visitor = self.wrap(visitor);
        self.inner.deserialize_identifier(visitor)
    }

    /// Serde's own visitors come here only to fill a buffer, for a `flatten` field or an enum that
    /// has no external tag. What is then decoded from that buffer cannot be watched.
    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, X::Error> {
        if std::any::type_name::<V>().starts_with("serde::") {
            self.notes.has_buffer.set(true);
            return self.inner.deserialize_any(visitor);
        }
        let visitor = Watch { declared: &[], ..self.wrap(visitor) };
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
        let visitor = Watch { within: name, declared: fields, ..self.wrap(visitor) };
        self.inner.deserialize_struct(name, fields, visitor)
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: Name,
        variants: &'static [Name],
        visitor: V,
    ) -> Result<V::Value, X::Error> {
        let visitor = Watch { within: name, declared: variants, ..self.wrap(visitor) };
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
        visit_str(value: &str) visit_string(value: String) visit_bytes(value: &[u8])
        visit_borrowed_bytes(value: &'de [u8]) visit_none() visit_unit()
    }

    #[inline]
    fn visit_borrowed_str<E: Error>(self, text: &'de str) -> Result<X::Value, E> {
        let value = self.inner.visit_borrowed_str(text)?;
        if let Some(names) = &self.notes.names {
            names.borrow_mut().note(text, self.declared, &value);
        }
        Ok(value)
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
        let Self { inner, notes, within, declared } = self;
        inner
            .variant_seed(seed)
            .map(|(variant, inner)| (variant, Watch { inner, notes, within, declared }))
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
        let visitor = Watch { declared: fields, ..self.wrap(visitor) };
        self.inner.struct_variant(fields, visitor)
    }
}
