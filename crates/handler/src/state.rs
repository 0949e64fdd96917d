//! An entity's state, as its handlers see it.

use std::any::TypeId;
use std::cell::Cell;
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::index::Index;

use crate::error::{Error, Result};
use crate::lossless::{self, Upgrades};
use crate::runtime::StateType;

/// The state of one type of entity. It is stored as JSON, and starts as its `Default`.
///
/// A handler commits only if the state that is read back from its JSON is equal to it.
pub trait State: Serialize + DeserializeOwned + PartialEq + Default + 'static {
    /// The entity type, such as `account`.
    const TYPE: &'static str;

    /// Raise this whenever the stored shape changes, except by a new [carried](Self::CARRIED) field. A
    /// build never runs a handler on state of a later schema than its own: it asks to be tried again.
    const SCHEMA: u32 = 1;

    /// The stored names of top-level fields that other builds of this schema may lack. Those leave them
    /// unread and write them back unchanged, so adding such a field can be rolled back.
    ///
    /// Name only what every handler may safely ignore, such as a note. A build that knew nothing of a
    /// hold or a limit would spend the money that it guards.
    const CARRIED: &'static [&'static str] = &[];

    /// Lets any handler read entities of this type with [`Context::shared`](crate::Context::shared).
    /// Every shard and worker keeps a copy of them all, so it suits data that is small and seldom changes.
    const SHARED: bool = false;

    /// Lets callers find entities by the values of stored fields. An entity has no entry while one of an
    /// index's fields is null or absent, and an entry for each item of a field that is a list.
    const INDEXES: &'static [Index<'static>] = &[];

    /// Reads state that was written under the earlier schema `from`. Nothing checks what an
    /// implementation of this, or of [`Self::migrate_text`], keeps of the stored data.
    ///
    /// Without one, the state is decoded as the current shape, which suits new fields that have
    /// defaults. If that would drop any of it, it needs an [upgrade](crate::App::upgrade).
    fn migrate(from: u32, stored: serde_json::Value) -> Result<Self> {
        let _ = from;
        WITHOUT_MIGRATION.set(Some(TypeId::of::<Self>()));
        Ok(serde_json::from_value(stored)?)
    }

    /// Like [`Self::migrate`], but given the stored JSON text. Implement this one if the state
    /// holds integers of more than 64 bits or decimals with more digits than an `f64` has, which a
    /// `serde_json::Value` cannot.
    fn migrate_text(from: u32, stored: &str) -> Result<Self> {
        let (value, rounded) =
            (serde_json::from_str(stored)?, lossless::rounded_by_value(stored, ""));
        WITHOUT_MIGRATION.set(None);
        // A migration may well panic on a float where it expects an integer.
        let migrated = catch_unwind(AssertUnwindSafe(|| Self::migrate(from, value)));
        if WITHOUT_MIGRATION.get() == Some(TypeId::of::<Self>()) {
            return lossless::read_state(stored.as_bytes()).map_err(|loss| {
                NEEDS_UPGRADE.set(Some(TypeId::of::<Self>()));
                Error::retry(loss)
            });
        }
        if let Some(rounded) = rounded {
            let advice = "so State::migrate would get it rounded: implement State::migrate_text";
            return Err(Error::retry(format_args!("{rounded}, {advice}")));
        }
        migrated.unwrap_or_else(|panic| resume_unwind(panic))
    }
}

thread_local! {
    /// The type whose default `migrate` ran last. Rust has no other way to tell whether a trait's
    /// method was overridden.
    static WITHOUT_MIGRATION: Cell<Option<TypeId>> = const { Cell::new(None) };
    /// The type whose default `migrate_text`, which cannot reach the hooks, has just refused a text.
    static NEEDS_UPGRADE: Cell<Option<TypeId>> = const { Cell::new(None) };
}

/// A [`State`] as the runtime knows it.
pub(crate) struct TypeOfState<S>(PhantomData<fn() -> S>);

impl<S: State> TypeOfState<S> {
    pub const IT: &'static Self = &Self(PhantomData);
}

impl<S> Clone for TypeOfState<S> {
    fn clone(&self) -> Self {
        Self(PhantomData)
    }
}

impl<S: State> StateType for TypeOfState<S> {
    type Value = S;
    type FieldName = &'static str;

    fn name(&self) -> &str {
        S::TYPE
    }

    fn schema(&self) -> u32 {
        S::SCHEMA
    }

    fn is_shared(&self) -> bool {
        S::SHARED
    }

    fn indexes(&self) -> impl Iterator<Item = Index<'_, &'static str>> {
        S::INDEXES.iter().map(|it| Index::new(it.name, it.fields))
    }

    fn carried(&self) -> &[&'static str] {
        S::CARRIED
    }

    fn fields(&self) -> Option<&[&'static str]> {
        lossless::fields_of::<S>()
    }

    fn default(&self) -> S {
        S::default()
    }

    #[inline]
    fn read(&self, schema: u32, stored: &[u8], upgrades: &Upgrades) -> Result<S> {
        if schema != S::SCHEMA {
            let migrated = S::migrate_text(schema, str::from_utf8(stored)?);
            if NEEDS_UPGRADE.take() != Some(TypeId::of::<S>()) {
                return migrated;
            }
        }
        upgrades.read::<S, S>(stored, lossless::read_state).map_err(Error::retry)
    }
}
