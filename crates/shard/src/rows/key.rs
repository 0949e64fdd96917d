//! How a typed key finds its row.

use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;
use twinrun_proto::disk::{Damaged, Row, Table};
use twinrun_proto::{Entity, codec};

pub type RawKey = SmallVec<[u8; 48]>;

/// A key, which also says what kind of row it finds.
pub trait Key {
    type Row: Serialize + DeserializeOwned;
    const TABLE: Table;

    fn raw(&self) -> RawKey;

    /// The entity that a row of the book moves with in a split.
    fn entity(_: &Self::Row) -> Option<&Entity> {
        None
    }

    fn decode(value: &[u8]) -> Result<Self::Row, Damaged> {
        decode(value)
    }
}

/// A key in the book: one byte for its kind, then its encoding.
pub trait BookKey: Serialize {
    type Row: Serialize + DeserializeOwned;
    const PREFIX: u8;

    fn entity(_: &Self::Row) -> Option<&Entity> {
        None
    }

    /// Decodes a row, if it is of this kind.
    fn read(row: &Row) -> Result<Option<Self::Row>, Damaged> {
        let is_of_kind = row.table == Table::Metadata && row.key.first() == Some(&Self::PREFIX);
        is_of_kind.then(|| decode(&row.value)).transpose()
    }
}

impl<K: BookKey> Key for K {
    type Row = K::Row;
    const TABLE: Table = Table::Metadata;

    fn raw(&self) -> RawKey {
        let (key, mut bytes) = ((K::PREFIX, self), [0; _]);
        match postcard::to_slice(&key, &mut bytes).map(|it| it.len()) {
            Ok(length) => RawKey::from_buf_and_len(bytes, length),
            Err(_) => codec::with_encoded(&key, RawKey::from_slice),
        }
    }

    fn entity(row: &K::Row) -> Option<&Entity> {
        <K as BookKey>::entity(row)
    }
}

pub(crate) fn decode<R: DeserializeOwned>(value: &[u8]) -> Result<R, Damaged> {
    codec::decode(value).map_err(|error| Damaged(format!("a stored row: {error}")))
}
