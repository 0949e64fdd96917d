//! The checksum of a shard's rows.

use serde::{Deserialize, Serialize};
use twinrun_proto::Seal;
use twinrun_proto::disk::{Damaged, Row, Scan, Table};

/// An order-free checksum of a set of rows. It is kept up from the values as they were written, so
/// a pass over the stored rows that gives another sum has found damage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum(pub(crate) u64);

impl Sum {
    pub(crate) fn of(rows: &[Row]) -> Self {
        let mut sum = Self::default();
        sum.add_rows(rows);
        sum
    }

    pub fn add_rows(&mut self, rows: &[Row]) {
        for row in rows {
            self.replace(0, Self::term(row.table, &row.key, &row.value));
        }
    }

    /// Adds a row of which only the value's seal is known.
    pub(crate) fn add_sealed(&mut self, table: Table, key: &[u8], value: Seal) {
        self.replace(0, key_seal(table, key).then(value).0);
    }

    /// What one row adds to [`Sum::seal`].
    pub fn term(table: Table, key: &[u8], value: &[u8]) -> u64 {
        row_digest(key_seal(table, key), Some(value))
    }

    pub fn seal(self) -> Seal {
        Seal(self.0)
    }

    pub(crate) fn replace(&mut self, old: u64, new: u64) {
        self.0 = self.0.wrapping_sub(old).wrapping_add(new);
    }
}

/// A scan that ends only if its rows have the expected sum.
pub(crate) struct CheckedScan {
    rows: Box<dyn Scan>,
    expected: Sum,
    found: Sum,
}

impl CheckedScan {
    pub fn new(rows: Box<dyn Scan>, expected: Sum) -> Self {
        Self { rows, expected, found: Sum::default() }
    }
}

impl Scan for CheckedScan {
    fn next(&mut self, max_bytes: usize) -> Result<Option<Vec<Row>>, Damaged> {
        let rows = self.rows.next(max_bytes)?;
        match &rows {
            Some(rows) => self.found.add_rows(rows),
            None if self.found == self.expected => {}
            None => return Err(Damaged("its rows do not add up to its head".into())),
        }
        Ok(rows)
    }
}

/// For a state row, this is also the seal of its entity's name.
#[inline]
pub fn key_seal(table: Table, key: &[u8]) -> Seal {
    const { assert!(Table::State as u64 == 0) };
    Seal(Seal::of_bytes(key).0 ^ table as u64)
}

/// An absent row counts for nothing.
#[inline]
pub fn row_digest(key: Seal, value: Option<&[u8]>) -> u64 {
    value.map_or(0, |value| key.then(Seal::of_bytes(value)).0)
}
