//! What the runtime needs to know of an entity type, and the rules for its stored text.

use std::panic::{AssertUnwindSafe, catch_unwind};

use twinrun_proto::index::Index;
use twinrun_proto::json::{self, BadJson};
use twinrun_proto::limits::STATE_BYTES;

use super::{Stored, index_entries};
use crate::error::{Error, Result, panic_text};
use crate::lossless::carried::{self, Fields};
use crate::lossless::{self, Loss, Upgrades};

/// What [`State`](crate::State) says in constants, for a type that may be known only at run time.
pub trait StateType: Clone + Send + Sync + 'static {
    type Value: Stored + 'static;
    type FieldName: AsRef<str>;

    fn name(&self) -> &str;
    fn schema(&self) -> u32;
    fn is_shared(&self) -> bool;
    fn carried(&self) -> &[Self::FieldName];
    fn indexes(&self) -> impl Iterator<Item = Index<'_, Self::FieldName>> {
        std::iter::empty()
    }
    /// The names and aliases of its top-level fields, or `None` unless it is an object of fixed fields.
    fn fields(&self) -> Option<&[Self::FieldName]>;
    fn default(&self) -> Self::Value;

    /// JSON that has every top-level field which it ever writes.
    fn outline(&self) -> Result<String, BadJson> {
        json::outline(&self.default())
    }

    /// Reads a text of this schema or an earlier one, from which the fields that it carries along are
    /// gone. It must fail if writing the value again would lose any of the text.
    fn read(&self, schema: u32, stored: &[u8], upgrades: &Upgrades) -> Result<Self::Value>;
}

pub(crate) fn check_carried_names(of: &impl StateType) -> Result<(), Loss> {
    let check = |name: &str| carried::check_name(name, of.fields(), &of.outline()?);
    of.carried().iter().map(AsRef::as_ref).try_for_each(check)
}

/// `None` unless there are carried fields. A later schema carries none along, so that it can remove or
/// rename them as it does any other field.
#[inline]
fn carried_fields<'a>(
    of: &impl StateType,
    schema: u32,
    stored: &'a [u8],
) -> Option<Result<Fields<'a>, Loss>> {
    (carried::is_marked(stored) && schema == of.schema()).then(|| Fields::of(stored, of.fields()))
}

/// What to store in place of `encoded`, if this build or the `earlier` schema and state has carried fields.
#[inline]
pub(crate) fn with_carried_fields(
    of: &impl StateType,
    encoded: &[u8],
    earlier: Option<(u32, &[u8])>,
) -> Option<Result<Vec<u8>, Loss>> {
    let fields = earlier
        .and_then(|(schema, stored)| carried_fields(of, schema, stored))
        .or_else(|| (!of.carried().is_empty()).then(|| Ok(Fields::default())))?;
    Some(fields.and_then(|fields| fields.into_text_to_store(encoded, of.carried())))
}

/// Whether dropping this stored text loses nothing. A user's `PartialEq` cannot tell, as it may leave
/// fields out.
#[cold]
pub(super) fn is_text_of_default(of: &impl StateType, stored: &[u8]) -> bool {
    json::encode(&of.default()).is_ok_and(|text| match with_carried_fields(of, &text, None) {
        None => text == stored,
        Some(marked) => marked.is_ok_and(|text| text == stored),
    })
}

#[inline(always)]
pub(crate) fn decode<T: StateType>(
    of: &T,
    schema: u32,
    stored: &[u8],
    upgrades: &Upgrades,
) -> Result<T::Value> {
    match carried_fields(of, schema, stored) {
        None => decode_whole(of, schema, stored, upgrades),
        Some(Ok(fields)) => decode_whole(of, schema, &fields.into_text_to_read(), upgrades),
        Some(Err(loss)) => Err(unreadable(of.name(), schema, loss)),
    }
}

fn decode_whole<T: StateType>(
    of: &T,
    schema: u32,
    stored: &[u8],
    upgrades: &Upgrades,
) -> Result<T::Value> {
    let decoded = catch_unwind(AssertUnwindSafe(|| of.read(schema, stored, upgrades)))
        .unwrap_or_else(|panic| {
            Err(Error::retry(format_args!("it panicked: {}", panic_text(&*panic))))
        });
    decoded.map_err(|error| unreadable(of.name(), schema, error.message()))
}

/// A corrected build may be able to read it, so the ID is not used up.
#[cold]
fn unreadable(kind: &str, schema: u32, cause: impl std::fmt::Display) -> Error {
    Error::retry(format_args!("cannot read {kind} state of schema {schema}: {cause}"))
}

/// Fails if this build could not store the state again even as it reads it, which is no handler's fault.
#[cold]
pub(crate) fn check_storable(
    of: &impl StateType,
    schema: u32,
    stored: &[u8],
    upgrades: &Upgrades,
) -> Result<()> {
    let state = decode(of, schema, stored, upgrades)?;
    let bytes_to_store = || -> Result<usize, Loss> {
        let text = json::encode(&state)?;
        lossless::check_stored(&state, &text)?;
        let carrying = with_carried_fields(of, &text, Some((schema, stored))).transpose()?;
        let text = carrying.as_deref().unwrap_or(&text);
        index_entries::derive(of.indexes(), text, &mut Vec::new())?;
        Ok(text.len())
    };
    let why = match bytes_to_store() {
        Err(loss) => loss.to_string(),
        Ok(bytes) if bytes > STATE_BYTES => format!("it would have {bytes} bytes"),
        Ok(_) => return Ok(()),
    };
    let kind = of.name();
    Err(Error::retry(format_args!("this build cannot store the {kind} state that it read: {why}")))
}
