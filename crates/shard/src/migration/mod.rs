//! Carries a shard on from the data of release 0.1.
//!
//! The release's entries are replayed by its own logic, [`twinrun_released`]. The first entry of the
//! current format then converts the book before it does anything else. That entry starts the first
//! new leader's term, so all replicas convert the same rows at the same place in the log. The
//! conversion is an entry's changes like any other: it goes through the overlay, is undone if the
//! entry is replaced, is repeated after a crash, and is stored only once two replicas agree on it.
//!
//! State rows and ID rows are not touched, so the work does not grow with their number.
//!
//! Every field is named here, so that a change to a stored type does not compile until it says what
//! becomes of the release's data.

pub mod divergence;
mod effects;
mod sends;
pub mod view;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::disk::{Damaged, Row, Table};
use twinrun_proto::outcome::Member;
use twinrun_proto::{ShardId, codec};
use twinrun_released as released;
use twinrun_released::rows::BookRow;

use crate::rows::{BookKey, HoldKey, Key, Strikes, StrikesKey, ViewKey};
use crate::tables::Tables;

/// The current form of a released shard's whole book, in key order.
pub fn convert(shard: ShardId, rows: &[Row]) -> Result<Vec<Row>, Damaged> {
    let (mut book, mut traffic) = (Book::default(), sends::Traffic::default());
    for row in rows {
        match BookRow::decode(&row.key, &row.value)? {
            BookRow::Block { from, number, block } => {
                traffic.received.entry(from).or_default().blocks.insert(number, block);
            }
            BookRow::FullBlocks { from, blocks } => {
                traffic.received.entry(from).or_default().full_blocks = blocks;
            }
            BookRow::NextPosition { to, position } => {
                traffic.sent.entry(to).or_default().next_position = position;
            }
            BookRow::Send(key, send) => {
                traffic.sent.entry(key.to).or_default().pending.insert(key.position, send);
            }
            BookRow::Timer(old) => {
                let timer = sends::timer(old);
                book.insert(&timer.key, &timer);
            }
            BookRow::Effect(old) => {
                let effect = effects::row(old);
                book.insert(&effect.key, &effect);
            }
            BookRow::Hold(old) => {
                let hold = effects::hold(old)?;
                book.insert(&HoldKey(&hold.entity), &hold);
            }
            BookRow::Strikes(released::rows::Strikes { id, crews }) => {
                let member = |released::outcome::Member { node, machine }| Member { node, machine };
                let crews = crews.into_iter().map(|crew| crew.into_iter().map(member).collect());
                book.insert(&StrikesKey(id), &Strikes { id, crews: crews.collect() });
            }
            BookRow::View(old) => book.insert(&ViewKey, &view::view(old)),
        }
    }
    traffic.convert(shard, &mut book)?;
    Ok(book.0.into_iter().map(|(key, value)| Row { table: Table::Metadata, key, value }).collect())
}

/// Converts the book as part of the entry that is being applied. Rows that come out the same are
/// not written.
pub(crate) fn convert_in_place(shard: ShardId, tables: &mut Tables) -> Result<(), Damaged> {
    let old = tables.book_under(&[])?;
    let new = convert(shard, &old)?;
    let mut old: BTreeMap<_, _> = old.iter().map(|row| (&row.key[..], &row.value[..])).collect();
    for Row { key, value, .. } in &new {
        let before = old.remove(&key[..]);
        if before != Some(value) {
            tables.replace_bytes(Table::Metadata, key, before, Some(value));
        }
    }
    for (key, before) in old {
        tables.replace_bytes(Table::Metadata, key, Some(before), None);
    }
    Ok(())
}

/// The converted rows.
#[derive(Default)]
struct Book(BTreeMap<Bytes, Bytes>);

impl Book {
    fn insert<K: BookKey>(&mut self, key: &K, row: &<K as BookKey>::Row) {
        self.0.insert(Bytes::copy_from_slice(&key.raw()), codec::encode(row));
    }
}

/// For a value whose encoding is promised never to change.
fn unchanged<T: DeserializeOwned>(old: &impl Serialize) -> T {
    codec::decode(&codec::encode(old)).expect("its encoding is the release's")
}
