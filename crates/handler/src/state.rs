//! An entity's state, as its handlers see it.

use std::any::TypeId;
use std::cell::{Cell, RefMut};
use std::ops::{Deref, DerefMut};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::json;
use twinrun_proto::limits::STATE_BYTES;

use crate::error::{Error, Result, panic_text};
use crate::invocation::Invocation;
use crate::lossless::carried::{self, Fields};
use crate::lossless::{self, Loss, Upgrades};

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
    #[doc(hidden)]
    const SHARED: bool = false;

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

/// `None` unless there are carried fields. A later schema carries none along, so that it can remove or
/// rename them as it does any other field.
#[inline]
pub(crate) fn carried_fields<S: State>(
    schema: u32,
    stored: &[u8],
) -> Option<Result<Fields<'_>, Loss>> {
    (carried::is_marked(stored) && schema == S::SCHEMA).then(|| Fields::of::<S>(stored))
}

/// What to store in place of `encoded`, if this build or the `earlier` schema and state has carried fields.
#[inline]
pub(crate) fn with_carried_fields<S: State>(
    encoded: &[u8],
    earlier: Option<(u32, &[u8])>,
) -> Option<Result<Vec<u8>, Loss>> {
    let fields = earlier
        .and_then(|(schema, stored)| carried_fields::<S>(schema, stored))
        .or_else(|| (!S::CARRIED.is_empty()).then(|| Ok(Fields::default())))?;
    Some(fields.and_then(|fields| fields.into_text_to_store(encoded, S::CARRIED)))
}

/// Whether dropping this stored text loses nothing. A user's `PartialEq` cannot tell, as it may leave
/// fields out.
#[cold]
pub(crate) fn is_text_of_default<S: State>(stored: &[u8]) -> bool {
    json::encode(&S::default()).is_ok_and(|text| match with_carried_fields::<S>(&text, None) {
        None => text == stored,
        Some(marked) => marked.is_ok_and(|text| text == stored),
    })
}

#[inline(always)]
pub(crate) fn decode<S: State>(schema: u32, stored: &[u8], upgrades: &Upgrades) -> Result<S> {
    match carried_fields::<S>(schema, stored) {
        None => decode_whole(schema, stored, upgrades),
        Some(Ok(fields)) => decode_whole(schema, &fields.into_text_to_read(), upgrades),
        Some(Err(loss)) => Err(unreadable::<S>(schema, loss)),
    }
}

fn decode_whole<S: State>(schema: u32, stored: &[u8], upgrades: &Upgrades) -> Result<S> {
    let read = || upgrades.read::<S, S>(stored, lossless::read_state).map_err(Error::retry);
    let migrate = || {
        let migrated = S::migrate_text(schema, str::from_utf8(stored)?);
        if NEEDS_UPGRADE.take() == Some(TypeId::of::<S>()) { read() } else { migrated }
    };
    let decoded = catch_unwind(|| if schema == S::SCHEMA { read() } else { migrate() })
        .unwrap_or_else(|panic| {
            Err(Error::retry(format_args!("it panicked: {}", panic_text(&*panic))))
        });
    decoded.map_err(|error| unreadable::<S>(schema, error.message()))
}

/// A corrected build may be able to read it, so the ID is not used up.
#[cold]
fn unreadable<S: State>(schema: u32, cause: impl std::fmt::Display) -> Error {
    Error::retry(format_args!("cannot read {} state of schema {schema}: {cause}", S::TYPE))
}

/// Fails if this build could not store the state again even as it reads it, which is no handler's fault.
#[cold]
pub(crate) fn check_storable<S: State>(
    schema: u32,
    stored: &[u8],
    upgrades: &Upgrades,
) -> Result<()> {
    let state: S = decode(schema, stored, upgrades)?;
    let bytes_to_store = || -> Result<usize, Loss> {
        let text = json::encode(&state)?;
        lossless::check_stored(&state, &text)?;
        let carrying = with_carried_fields::<S>(&text, Some((schema, stored))).transpose()?;
        Ok(carrying.map_or(text.len(), |text| text.len()))
    };
    let why = match bytes_to_store() {
        Err(loss) => loss.to_string(),
        Ok(bytes) if bytes > STATE_BYTES => format!("it would have {bytes} bytes"),
        Ok(_) => return Ok(()),
    };
    Err(Error::retry(format_args!(
        "this build cannot store the {} state that it read: {why}",
        S::TYPE
    )))
}

/// Sole access to the entity's state. Changes are held until the handler commits.
pub struct StateGuard<'a, S> {
    pub(crate) state: RefMut<'a, S>,
    pub(crate) invocation: &'a Invocation,
}

impl<S> Deref for StateGuard<'_, S> {
    type Target = S;

    fn deref(&self) -> &S {
        &self.state
    }
}

impl<S> DerefMut for StateGuard<'_, S> {
    fn deref_mut(&mut self) -> &mut S {
        // Dropping the change in silence would let the author believe that it was made.
        self.invocation.refuse_in_query("change its state");
        &mut self.state
    }
}

impl<S> Drop for StateGuard<'_, S> {
    fn drop(&mut self) {
        self.invocation.turn.wake_waiters();
    }
}
