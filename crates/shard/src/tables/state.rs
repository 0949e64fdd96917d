//! State rows: an entity's sealed record, followed by the links into its history.
//!
//! A row that release 0.1 wrote ends after the record, and so has no history yet.

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::fault::FaultKind;
use twinrun_proto::request::{Record, RecordRef};
use twinrun_proto::{Entity, Seal};

use super::{Tables, row_digest};
use crate::history::Links;
use crate::in_place::{self, Cursor};
use crate::overlay::Address;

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
    /// The seal of the entity's name, which is also the hash of the row's address.
    pub name: Seal,
    digest: u64,
}

/// Decodes a state row, and checks its seal.
pub fn decode_state(entity: &Entity, value: &[u8]) -> Result<Record, Damaged> {
    parse(address(entity), value).map(|(record, _)| record.to_record())
}

impl Tables {
    /// An entity's record, with its seal checked.
    pub fn record(&mut self, entity: &Entity) -> Result<Option<Record>, Damaged> {
        let address = address(entity);
        let record = self.read_state(entity, address, |value| {
            value.map(|value| Ok(parse(address, value)?.0.to_record()))
        })?;
        record.transpose()
    }

    /// As [`Tables::record`], but the value is checked where it lies and is not copied.
    pub fn state(&mut self, entity: &Entity) -> Result<State, Damaged> {
        let address = address(entity);
        self.read_state(entity, address, |value| {
            let (name, digest) = (address.hash, row_digest(address.hash, value));
            let Some(value) = value else { return Ok(State { name, ..State::default() }) };
            let (RecordRef { version, seal, .. }, links) = parse(address, value)?;
            let links =
                if links.is_empty() { Some(Links::new()) } else { in_place::links(Cursor(links)) };
            let links = links.ok_or_else(|| Damaged("a state row's links are malformed".into()))?;
            Ok(State { version, seal, links, name, digest })
        })?
    }

    /// The length of an entity's row, or 0 if it has none.
    pub fn state_size(&mut self, entity: &Entity) -> Result<usize, Damaged> {
        self.read(address(entity), |value| value.map_or(0, <[u8]>::len))
    }

    /// Writes this encoded record, and `state`'s links, over the row that `state` was read from.
    pub fn replace_state(&mut self, entity: &Entity, state: &State, record: &[u8]) {
        let key = entity.as_str().as_bytes();
        let write = |row: &mut Vec<u8>| {
            row.extend_from_slice(record);
            in_place::put_links(&state.links, row);
        };
        let row =
            self.overlay.put(Address { table: Table::State, key, hash: state.name }, Some(write));
        self.sum.replace(state.digest, row_digest(state.name, row));
    }

    #[inline]
    fn read_state<T>(
        &mut self,
        entity: &Entity,
        address: Address,
        look: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, Damaged> {
        if [FaultKind::FlipState, FaultKind::StaleState].iter().any(|it| self.faults.is_armed(*it))
            && let Some(row) = self.read(address, |value| value.map(Bytes::copy_from_slice))?
            && let Some(damaged) = self.expose_to_faults(entity, row)?
        {
            self.store.put(Table::State, address.key, damaged.as_deref());
            return Ok(look(damaged.as_deref()));
        }
        self.read(address, look)
    }

    /// What an injected fault turns the stored row into. It stays so until it is repaired.
    #[cold]
    fn expose_to_faults(
        &mut self,
        entity: &Entity,
        row: Bytes,
    ) -> Result<Option<Option<Bytes>>, Damaged> {
        let (_, links) = parse(address(entity), &row)?;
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

/// A row's record, with its seal checked, and its encoded links.
#[inline]
fn parse<'a>(address: Address, row: &'a [u8]) -> Result<(RecordRef<'a>, &'a [u8]), Damaged> {
    let mut rest = Cursor(row);
    let record = in_place::record(&mut rest).filter(|record| record.is_intact(address.hash));
    record.map(|record| (record, rest.0)).ok_or_else(|| {
        Damaged(format!("the record of {:?} fails its seal", String::from_utf8_lossy(address.key)))
    })
}

fn address(entity: &Entity) -> Address<'_> {
    const { assert!(Table::State as u64 == 0, "so its addresses' hashes are their keys' seals") };
    Address::new(Table::State, entity.as_str().as_bytes())
}
