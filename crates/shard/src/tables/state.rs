//! State rows: an entity's sealed record, followed by the links into its history and any index entries.
//!
//! A row that release 0.1 wrote ends after the record, and so has no history yet.

use std::sync::Arc;

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, Table, visit_all};
use twinrun_proto::fault::FaultKind;
use twinrun_proto::request::{Record, RecordRef};
use twinrun_proto::{Entity, Seal};

use super::Tables;
use crate::address::EntityRef;
use crate::in_place::{self, Cursor};
use crate::rows::Links;
use crate::sum::row_digest;

/// How many earlier rows the `stale_state` fault remembers.
const EARLIER_ROWS: usize = 10_000;

/// What a turn needs of an entity's row. Read it again after any write to that row.
#[derive(Default)]
pub struct State {
    /// 0 for an entity that was never written.
    pub version: u64,
    /// The record's, or the default if there is none.
    pub seal: Seal,
    pub links: Links,
    /// As [`Kept`](twinrun_proto::index::entries::Kept) encodes them, or empty.
    pub kept_entries: Vec<u8>,
    digest: u64,
}

/// Decodes a state row, and checks its seal.
pub fn decode_state(entity: &Entity, value: &[u8]) -> Result<Record, Damaged> {
    let entity = EntityRef::new(entity.as_str(), Default::default());
    parse(entity, value).map(|row| row.record.to_record())
}

/// A state row whose record's seal has been checked.
pub struct StateRow<'a> {
    pub record: RecordRef<'a>,
    pub encoded_record: &'a [u8],
    links: &'a [u8],
}

impl Tables {
    /// An entity's record, with its seal checked.
    pub fn record(&mut self, entity: &Entity) -> Result<Option<Record>, Damaged> {
        self.with_state_row(self.locate(entity), |row| row.map(|row| row.record.to_record()))
    }

    pub fn is_deleted(&mut self, entity: &Entity) -> Result<bool, Damaged> {
        self.with_state_row(self.locate(entity), |row| row.is_some_and(|it| it.record.is_deleted()))
    }

    /// Each with its record's version and seal. It waits for a pass over every agreed state row.
    pub fn deleted_entities(&mut self) -> Result<Vec<(Entity, u64, Seal)>, Damaged> {
        let (mut deleted, is_deleted) = (Vec::new(), |_, _: &[u8], row: &[u8]| {
            in_place::record(&mut Cursor(row)).is_some_and(|it| it.is_deleted())
        });
        visit_all(self.store.scan_picked(&[Table::State], Arc::new(is_deleted)), |row| {
            if let Some(record) = in_place::record(&mut Cursor(&row.value))
                && let Ok(name) = str::from_utf8(&row.key)
            {
                deleted.push((Entity::decoded(name), record.version, record.seal));
            }
        })?;
        Ok(deleted)
    }

    /// Lends an entity's [encoded record](twinrun_proto::encoded_record), with its seal checked.
    #[inline]
    pub fn with_record<T>(
        &mut self,
        entity: &Entity,
        look: impl FnOnce(&[u8]) -> T,
    ) -> Result<T, Damaged> {
        self.with_state_row(self.locate(entity), |row| {
            look(row.map_or(&[], |it| it.encoded_record))
        })
    }

    /// Lends an entity's row where it lies.
    #[inline]
    pub(crate) fn with_state_row<T>(
        &mut self,
        entity: EntityRef,
        look: impl FnOnce(Option<StateRow>) -> T,
    ) -> Result<T, Damaged> {
        self.read_state(entity, |value| Ok(look(value.map(|it| parse(entity, it)).transpose()?)))?
    }

    pub(crate) fn state(&mut self, entity: EntityRef) -> Result<State, Damaged> {
        let mut state = State::default();
        self.fill_state(entity, &mut state).map(|()| state)
    }

    /// The same, without moving the result. `state` starts as the default.
    #[inline]
    pub(crate) fn fill_state(
        &mut self,
        entity: EntityRef,
        state: &mut State,
    ) -> Result<(), Damaged> {
        self.read_state(entity, |value| {
            let Some(value) = value else { return Ok(()) };
            let StateRow { record, links, .. } = parse(entity, value)?;
            (state.version, state.seal) = (record.version, record.seal);
            state.digest = row_digest(entity.seal, Some(value));
            if !links.is_empty() {
                match in_place::read_links(Cursor(links), &mut state.links) {
                    Some([]) => {}
                    Some(entries) => state.kept_entries.extend_from_slice(entries),
                    None => return Err(Damaged("a state row's links are malformed".into())),
                }
            }
            Ok(())
        })?
    }

    /// The length of an entity's row, or 0 if it has none.
    pub fn state_size(&mut self, entity: &Entity) -> Result<usize, Damaged> {
        self.read_bytes(Table::State, entity.as_str().as_bytes(), |it| it.map_or(0, <[u8]>::len))
    }

    /// Writes this encoded record, and `state`'s links and entries, over the row that `state` was read from.
    #[inline]
    pub(crate) fn replace_state(&mut self, entity: EntityRef, state: &mut State, record: &[u8]) {
        (_, state.digest) = self.write(entity.address(), state.digest, |row| {
            row.extend_from_slice(record);
            in_place::put_links(&state.links, row);
            if !state.kept_entries.is_empty() {
                row.extend_from_slice(&state.kept_entries);
            }
        });
    }

    #[inline]
    fn read_state<T>(
        &mut self,
        entity: EntityRef,
        look: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, Damaged> {
        let key = entity.address().key;
        if [FaultKind::FlipState, FaultKind::StaleState].iter().any(|it| self.faults.is_armed(*it))
            && let Some(row) = self.get_raw(Table::State, key.bytes)?
            && let Some(damaged) = self.expose_to_faults(&entity.to_entity(), row)?
        {
            self.store.write(Table::State, key, damaged.as_deref());
            return Ok(look(damaged.as_deref()));
        }
        self.read(Table::State, key, look)
    }

    /// What an injected fault turns the stored row into. It stays so until it is repaired.
    #[cold]
    fn expose_to_faults(
        &mut self,
        entity: &Entity,
        row: Bytes,
    ) -> Result<Option<Option<Bytes>>, Damaged> {
        let links = parse(self.locate(entity), &row)?.links;
        if let Some(hit) = self.faults.chance(FaultKind::FlipState, Some(entity)) {
            let record = hit.corrupt(&row[..row.len() - links.len()]);
            return Ok(Some(Some([&record, links].concat().into())));
        }
        if self.faults.chance(FaultKind::StaleState, Some(entity)).is_some() {
            // Failing a remembered one, the oldest valid value of any entity is its absence.
            return Ok(Some(self.earlier.remove(entity).filter(|earlier| *earlier != row)));
        }
        if self.faults.is_armed(FaultKind::StaleState) && self.earlier.len() < EARLIER_ROWS {
            self.earlier.entry(entity.clone()).or_insert(row);
        }
        Ok(None)
    }
}

#[inline(always)]
fn parse<'a>(entity: EntityRef, row: &'a [u8]) -> Result<StateRow<'a>, Damaged> {
    let mut rest = Cursor(row);
    match in_place::record(&mut rest).filter(|record| record.is_intact(entity.seal)) {
        Some(record) => {
            Ok(StateRow { record, encoded_record: rest.since(Cursor(row)), links: rest.0 })
        }
        None => Err(Damaged(format!("the record of {:?} fails its seal", entity.name))),
    }
}
