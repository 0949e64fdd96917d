//! State rows: an entity's sealed record, followed by the links into its history.
//!
//! A row that release 0.1 wrote ends after the record, and so has no history yet.

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::fault::FaultKind;
use twinrun_proto::request::Record;
use twinrun_proto::{Entity, codec};

use super::{Tables, row_digest};
use crate::history::Links;
use crate::overlay::Address;

/// How many earlier rows the `stale_state` fault remembers.
const EARLIER_ROWS: usize = 10_000;

/// An entity's row as it was read. Read it again after any write to it.
#[derive(Default)]
pub struct State {
    pub row: Option<Record>,
    pub links: Links,
    digest: u64,
}

/// Decodes a state row, and checks its seal.
pub fn decode_state(entity: &Entity, value: &[u8]) -> Result<(Record, Links), Damaged> {
    let decoded = postcard::take_from_bytes::<Record>(value).ok().and_then(|(record, rest)| {
        let links = if rest.is_empty() { Links::default() } else { codec::decode(rest).ok()? };
        record.is_intact(entity).then_some((record, links))
    });
    decoded.ok_or_else(|| Damaged(format!("the record of {:?} fails its seal", entity.as_str())))
}

impl Tables {
    /// An entity's record, with its seal checked.
    pub fn record(&mut self, entity: &Entity) -> Result<State, Damaged> {
        let address = address(entity);
        let parse = |value: Option<&[u8]>| {
            let Some(value) = value else { return Ok(State::default()) };
            let (record, links) = decode_state(entity, value)?;
            Ok(State { row: Some(record), links, digest: row_digest(address.hash, Some(value)) })
        };
        let state = self.read(address, parse)??;
        let Some(damaged) = self.expose_to_faults(entity, &state) else { return Ok(state) };
        self.store.put(Table::State, address.key, damaged.as_deref());
        parse(damaged.as_deref())
    }

    /// The length of an entity's row, or 0 if it has none.
    pub fn state_size(&mut self, entity: &Entity) -> Result<usize, Damaged> {
        self.read(address(entity), |value| value.map_or(0, <[u8]>::len))
    }

    pub fn replace_state(&mut self, entity: &Entity, old: &State, record: &Record, links: &Links) {
        self.write(address(entity), old.digest, Some(&(record, links)));
    }

    /// What an injected fault turns the stored row into. It stays so until it is repaired.
    fn expose_to_faults(&mut self, entity: &Entity, state: &State) -> Option<Option<Bytes>> {
        let (record, links) = (state.row.as_ref()?, &state.links);
        if let Some(hit) = self.faults.chance(FaultKind::FlipState, Some(entity)) {
            let flipped = [hit.corrupt(&codec::encode(record)), codec::encode(links)];
            return Some(Some(flipped.concat().into()));
        }
        if !self.faults.is_armed(FaultKind::StaleState) {
            return None;
        }
        let value = codec::encode(&(record, links));
        if self.faults.chance(FaultKind::StaleState, Some(entity)).is_some() {
            // Failing a remembered one, the oldest valid value of any entity is its absence.
            return Some(self.earlier.remove(entity).filter(|earlier| *earlier != value));
        }
        if self.earlier.len() < EARLIER_ROWS {
            self.earlier.entry(entity.clone()).or_insert(value);
        }
        None
    }
}

fn address(entity: &Entity) -> Address<'_> {
    Address::new(Table::State, entity.as_str().as_bytes())
}
