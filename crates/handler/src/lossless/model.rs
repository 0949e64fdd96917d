//! Folds a value, as `Serialize` presents it, into a summary.
//!
//! That view keeps distinctions which JSON drops, such as `Some(None)` from `None`, or a `u32` from
//! a `u64`. So two values can have the same JSON and still be told apart.

use std::marker::PhantomData;

use serde::Serialize;
use serde::ser::{self, Serializer};
use serde_json::Error;

use super::variants::Variants;

/// The name under which `serde_json` passes a `RawValue`, whose text is rewritten when it is stored.
const RAW_VALUE: &str = "$serde_json::private::RawValue";

/// One node of serde's data model, without its parts.
#[derive(Clone, Copy, Debug)]
pub(super) enum Node<'a> {
    Bool(bool),
    Unsigned {
        bits: u32,
        value: u128,
    },
    Signed {
        bits: u32,
        value: i128,
    },
    Float(f64),
    Text(&'a str),
    Bytes(&'a [u8]),
    Unit,
    None,
    Some,
    /// A field that `skip_serializing_if` left out.
    Skipped,
    Sequence,
    Tuple,
    Map,
    Struct(&'static str),
    Variant {
        of: &'static str,
        index: u32,
        name: &'static str,
    },
}

/// Where a part stands in its node.
pub(super) enum Place<S> {
    /// The content of a `Some` or of a newtype variant.
    Inside,
    /// An element of a sequence. Sets are sequences too, and may read back in another order.
    Element,
    Position,
    Field(&'static str),
    Key(S),
}

pub(super) trait Summary: Sized {
    fn new(node: Node) -> Self;
    fn add(&mut self, place: Place<Self>, part: Self);
    /// Adds a number that stands for the node's variant, which serde's data model does not show.
    fn add_variant(&mut self, variant: u64);
}

#[inline(always)]
pub(super) fn summarize<S: Summary>(
    value: &(impl Serialize + ?Sized),
    variants: impl Variants,
) -> Result<S, Error> {
    let mut summary: S = value.serialize(Fold(variants, PhantomData))?;
    if let Some(variant) = variants.of(value) {
        summary.add_variant(variant);
    }
    Ok(summary)
}

struct Fold<S, V>(V, PhantomData<S>);

/// A node whose parts are still arriving.
struct Open<S, V> {
    summary: S,
    key: Option<S>,
    is_raw: bool,
    variants: V,
}

impl<S: Summary, V: Variants> Fold<S, V> {
    #[inline(always)]
    fn leaf(self, node: Node) -> S {
        S::new(node)
    }

    #[inline(always)]
    fn open(self, node: Node) -> Open<S, V> {
        let is_raw = matches!(node, Node::Struct(RAW_VALUE));
        Open { summary: S::new(node), key: None, is_raw, variants: self.0 }
    }

    #[inline(always)]
    fn around(self, node: Node, part: &(impl Serialize + ?Sized)) -> Result<S, Error> {
        let mut open = self.open(node);
        open.add(Place::Inside, part).map(|()| open.summary)
    }
}

impl<S: Summary, V: Variants> Open<S, V> {
    #[inline(always)]
    fn add(&mut self, place: Place<S>, part: &(impl Serialize + ?Sized)) -> Result<(), Error> {
        if !self.is_raw {
            self.summary.add(place, summarize(part, self.variants)?);
        }
        Ok(())
    }
}

/// Defines methods that each start one node.
macro_rules! nodes {
    ($start:ident -> $output:ty: $($method:ident($($argument:tt: $type:ty),*) => $node:expr;)*) => {$(
        #[inline(always)]
        fn $method(self, $($argument: $type),*) -> Result<$output, Error> {
            Ok(self.$start($node))
        }
    )*};
}

type Name = &'static str;

impl<S: Summary, V: Variants> Serializer for Fold<S, V> {
    type Ok = S;
    type Error = Error;
    type SerializeSeq = Open<S, V>;
    type SerializeTuple = Open<S, V>;
    type SerializeTupleStruct = Open<S, V>;
    type SerializeTupleVariant = Open<S, V>;
    type SerializeMap = Open<S, V>;
    type SerializeStruct = Open<S, V>;
    type SerializeStructVariant = Open<S, V>;

    nodes! { leaf -> S:
        serialize_bool(value: bool) => Node::Bool(value);
        serialize_u8(value: u8) => Node::Unsigned { bits: 8, value: value.into() };
        serialize_u16(value: u16) => Node::Unsigned { bits: 16, value: value.into() };
        serialize_u32(value: u32) => Node::Unsigned { bits: 32, value: value.into() };
        serialize_u64(value: u64) => Node::Unsigned { bits: 64, value: value.into() };
        serialize_u128(value: u128) => Node::Unsigned { bits: 128, value };
        serialize_i8(value: i8) => Node::Signed { bits: 8, value: value.into() };
        serialize_i16(value: i16) => Node::Signed { bits: 16, value: value.into() };
        serialize_i32(value: i32) => Node::Signed { bits: 32, value: value.into() };
        serialize_i64(value: i64) => Node::Signed { bits: 64, value: value.into() };
        serialize_i128(value: i128) => Node::Signed { bits: 128, value };
        serialize_f32(value: f32) => Node::Float(value.into());
        serialize_f64(value: f64) => Node::Float(value);
        serialize_char(value: char) => Node::Text(value.encode_utf8(&mut [0; 4]));
        serialize_str(value: &str) => Node::Text(value);
        serialize_bytes(value: &[u8]) => Node::Bytes(value);
        serialize_none() => Node::None;
        serialize_unit() => Node::Unit;
        serialize_unit_struct(name: Name) => Node::Struct(name);
        serialize_unit_variant(of: Name, index: u32, name: Name) => Node::Variant { of, index, name };
    }

    nodes! { open -> Open<S, V>:
        serialize_seq(_: Option<usize>) => Node::Sequence;
        serialize_tuple(_: usize) => Node::Tuple;
        serialize_map(_: Option<usize>) => Node::Map;
        serialize_struct(name: Name, _: usize) => Node::Struct(name);
        serialize_tuple_struct(name: Name, _: usize) => Node::Struct(name);
        serialize_tuple_variant(of: Name, index: u32, name: Name, _: usize) => Node::Variant { of, index, name };
        serialize_struct_variant(of: Name, index: u32, name: Name, _: usize) => Node::Variant { of, index, name };
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<S, Error> {
        self.around(Node::Some, value)
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        name: Name,
        value: &T,
    ) -> Result<S, Error> {
        self.around(Node::Struct(name), value)
    }

    #[inline(always)]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        of: Name,
        index: u32,
        name: Name,
        value: &T,
    ) -> Result<S, Error> {
        self.around(Node::Variant { of, index, name }, value)
    }
}

/// Implements one of serde's traits for the parts of a node.
macro_rules! parts {
    ($trait:ident { $($methods:tt)* }) => {
        impl<S: Summary, V: Variants> ser::$trait for Open<S, V> {
            type Ok = S;
            type Error = Error;

            $($methods)*

            #[inline(always)]
            fn end(self) -> Result<S, Error> {
                Ok(self.summary)
            }
        }
    };
    ($trait:ident::$method:ident at $place:expr) => {
        parts! { $trait {
            #[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
                self.add($place, value)
            }
        } }
    };
    ($trait:ident by name) => {
        parts! { $trait {
            #[inline(always)]
            fn serialize_field<T: Serialize + ?Sized>(&mut self, name: Name, value: &T) -> Result<(), Error> {
                self.add(Place::Field(name), value)
            }

            #[inline(always)]
            fn skip_field(&mut self, name: Name) -> Result<(), Error> {
                self.summary.add(Place::Field(name), S::new(Node::Skipped));
                Ok(())
            }
        } }
    };
}

parts!(SerializeSeq::serialize_element at Place::Element);
parts!(SerializeTuple::serialize_element at Place::Position);
parts!(SerializeTupleStruct::serialize_field at Place::Position);
parts!(SerializeTupleVariant::serialize_field at Place::Position);
parts!(SerializeStruct by name);
parts!(SerializeStructVariant by name);
parts! { SerializeMap {
    #[inline(always)]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Error> {
        summarize(key, self.variants).map(|key| self.key = Some(key))
    }

    #[inline(always)]
    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        let key = self.key.take().ok_or_else(|| ser::Error::custom("a map's value has no key"))?;
        self.add(Place::Key(key), value)
    }
} }
