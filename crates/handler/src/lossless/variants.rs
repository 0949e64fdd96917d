//! Tells apart the variants of an untagged enum, which `Serialize` may present identically.
//!
//! `Credit { amount }` and `Debit { amount }` make the same calls with the same arguments, so serde's
//! data model has no trace of which one a value is. Only the enum's discriminant tells.
//!
//! That can be read only for a type that a deserializer gets to see: the whole value, a field, an
//! element, a map's key or value, or the content of a tagged variant. `Option`, `Box` and newtype
//! structs decode their content out of its sight, and so does serde once it has filled a buffer.

#![allow(unsafe_code, reason = "a serializer is not told that its values are `Sized`")]

use std::any::{TypeId, type_name};
use std::hash::BuildHasher;
use std::mem::discriminant;

use foldhash::fast::FixedState;

/// What a summary knows of variants beyond serde's data model.
pub(super) trait Variants: Copy {
    /// A number that stands for this value's variant, if that is known.
    fn of<T: ?Sized>(self, value: &T) -> Option<u64>;
}

/// For a value with no untagged enum in it. This compiles to nothing.
#[derive(Clone, Copy)]
pub(super) struct AllTagged;

impl Variants for AllTagged {
    #[inline(always)]
    fn of<T: ?Sized>(self, _: &T) -> Option<u64> {
        None
    }
}

/// Must be given the address of a value of the type that it was made for.
type VariantAt = unsafe fn(*const ()) -> u64;

/// The types that serde decoded from a buffer, which is how it decodes an untagged enum.
///
/// `discriminant` needs a `Sized` type, and a serializer's methods take `T: ?Sized`. A deserializer's
/// values are `Sized`, so the function is made while decoding, and found again by its type's ID.
#[derive(Default)]
pub(super) struct Buffered(Vec<(TypeId, VariantAt)>);

impl Buffered {
    pub fn add<T>(&mut self) {
        // A `Cow` always reads back as `Owned`, and is the same value.
        let is_cow = type_name::<T>().starts_with("alloc::borrow::Cow<");
        if is_cow || self.find::<T>().is_some() {
            return;
        }
        // SAFETY: `of` calls each only with the address of a value of the type beside it. The IDs
        // leave out lifetimes, on which no discriminant depends.
        self.0.push((typeid::of::<T>(), |at| variant_number(unsafe { &*at.cast::<T>() })));
        // Collections hand their elements to a serializer by reference.
        self.0.push((typeid::of::<&T>(), |at| variant_number(unsafe { *at.cast::<&T>() })));
    }

    fn find<T: ?Sized>(&self) -> Option<VariantAt> {
        let wanted = typeid::of::<T>();
        self.0.iter().find(|(id, _)| *id == wanted).map(|(_, variant_at)| *variant_at)
    }
}

impl Variants for &Buffered {
    fn of<T: ?Sized>(self, value: &T) -> Option<u64> {
        // SAFETY: the function was found by this value's type.
        self.find::<T>().map(|variant_at| unsafe { variant_at(std::ptr::from_ref(value).cast()) })
    }
}

/// The same for all values of a type that is no enum.
pub(super) fn variant_number<T>(value: &T) -> u64 {
    FixedState::default().hash_one(discriminant(value))
}
