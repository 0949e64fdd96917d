//! Makes a type shared, although it may have entities already.
//!
//! The first handler that needs the type has its shard declare it, and that news spreads like any other.
//! A shard that has it copies every later write. Its leader looks for the entities that were written
//! before, has them copied, and then adds the shard's slots to the type. Handlers wait until it has all slots.

use twinrun_proto::atomic::loan::LoanId;
use twinrun_proto::disk::{Damaged, Table, Task};
use twinrun_proto::limits::{SHARED_BYTES, SHARED_STATE_BYTES};
use twinrun_proto::shared::{SharedState, SharedType};
use twinrun_proto::{Entity, Name, codec};

use super::keep_own;
use super::spread::{News, learn};
use crate::context::Context;
use crate::entry::Fit;
use crate::in_place::{self, Cursor};
use crate::rows::{BookKey, Loan, LoanKey, SharedStateKey, SharedTypeKey};
use crate::sends::Outbox;
use crate::tables::Tables;

/// A shard's entities of one type.
#[derive(Default)]
pub struct Existing {
    /// Each with the bytes of its copy. Not all of them, if they do not fit.
    pub entities: Vec<(Entity, usize)>,
    /// Their hosts may have written them without knowing of the declaration. The end of a loan copies that.
    pub loans: Vec<(Entity, LoanId)>,
    /// Of those that had no copy.
    uncopied_bytes: usize,
    has_large_state: bool,
}

impl Existing {
    /// `shared_bytes` is the size of the table when the search began.
    pub fn fit(&self, shared_bytes: usize) -> Fit {
        let passes_limit =
            self.uncopied_bytes > 0 && shared_bytes + self.uncopied_bytes > SHARED_BYTES;
        if passes_limit || self.has_large_state { Fit::TooLarge } else { Fit::WithinLimits }
    }
}

impl Tables {
    /// Looks through the agreed rows in the background.
    pub fn existing_of_type(&mut self, name: &str) -> Result<Box<dyn Task<Existing>>, Damaged> {
        let (layout, copies, prefix) = (self.layout()?, self.shared()?.clone(), format!("{name}/"));
        let is_wanted = move |name: &str| name.starts_with(&prefix) && layout.owns_name(name);
        self.gather_checked(move |found: &mut Existing, table, key, row| {
            if table == Table::State
                && let Some(name) = str::from_utf8(key).ok().filter(|it| is_wanted(it))
                && let Some(record) =
                    in_place::record(&mut Cursor(row)).filter(|it| !it.is_deleted())
                && found.uncopied_bytes <= SHARED_BYTES
            {
                let bytes = SharedState::bytes_of(name, record.value);
                found.entities.push((Entity::decoded(name), bytes));
                found.has_large_state |= record.value.len() > SHARED_STATE_BYTES;
                if copies.state(name).is_none() {
                    found.uncopied_bytes += bytes;
                }
            } else if (table, key.first()) == (Table::Metadata, Some(&LoanKey::PREFIX))
                && let Ok(Loan { entity, id, .. }) = codec::decode(row)
                && is_wanted(entity.as_str())
            {
                found.loans.push((entity, id));
            }
        })
    }
}

pub(super) fn declare(cx: &mut Context, outbox: &mut Outbox, name: Name) -> Result<(), Damaged> {
    spread(cx, outbox, SharedType::new(name, cx.entry.shape.shards))
}

/// These copies have the lowest stamp, so that they give way to any write. An entity may be lent, and
/// its host may just have made one.
pub(super) fn copy(
    cx: &mut Context,
    outbox: &mut Outbox,
    mut entities: Vec<Entity>,
) -> Result<(), Damaged> {
    keep_own(cx, &mut entities)?;
    let mut states = Vec::new();
    for entity in entities {
        if cx.tables.size_of(&SharedStateKey(entity.as_str()))? == 0
            && let Some(record) = cx.tables.record(&entity)?.filter(|it| !it.is_deleted())
        {
            states.push(SharedState { entity, stamp: 0, record: Some(record) });
        }
    }
    learn(cx, outbox, None, News { states, types: Vec::new() }).map(drop)
}

pub(super) fn note_copied(
    cx: &mut Context,
    outbox: &mut Outbox,
    name: &str,
    fit: Fit,
) -> Result<(), Damaged> {
    let (declared, owned) = (cx.tables.get(&SharedTypeKey(name))?, cx.layout().owned);
    let Some((declared, owned)) = declared.zip(owned).filter(|(it, _)| !it.is_settled()) else {
        return Ok(());
    };
    let mut copied = declared.with_copied(owned);
    copied.is_too_large = fit == Fit::TooLarge;
    spread(cx, outbox, copied)
}

fn spread(cx: &mut Context, outbox: &mut Outbox, shared: SharedType) -> Result<(), Damaged> {
    learn(cx, outbox, None, News { states: Vec::new(), types: vec![shared] }).map(drop)
}
