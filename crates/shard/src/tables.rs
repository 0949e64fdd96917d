//! A shard's rows: a store that holds only what two replicas agree on, and an overlay above it.

mod state;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Damaged, Row, Store, Table};
use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::proof::Conclusion;
use twinrun_proto::{Entity, InvocationId, Seal, codec};

pub use self::state::{State, decode_state};
use super::overlay::{Address, Overlay};
use super::rows::{BookKey, Hold, HoldKey, Key, RawKey};
use super::split::{IdRow, Layout, LayoutKey};

// Seeded alike in every process, so that a simulation replays exactly.
type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// How many keys to [`Tables::warm`] at a time: about as many cache misses as a core overlaps.
pub const WARM_KEYS: usize = 32;

/// An order-free checksum of a set of rows. It is kept up from the values as they were written, so
/// a pass over the stored rows that gives another sum has found damage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum(pub(crate) u64);

impl Sum {
    pub fn add_rows(&mut self, rows: &[Row]) {
        for row in rows {
            self.replace(0, row_digest(Address::new(row.table, &row.key).hash, Some(&row.value)));
        }
    }

    /// Adds a row of which only the value's seal is known.
    pub(crate) fn add_sealed(&mut self, table: Table, key: &[u8], value: Seal) {
        self.replace(0, Address::new(table, key).hash.then(value).0);
    }

    pub fn seal(self) -> Seal {
        Seal(self.0)
    }

    fn replace(&mut self, old: u64, new: u64) {
        self.0 = self.0.wrapping_sub(old).wrapping_add(new);
    }
}

/// An absent row counts for nothing.
fn row_digest(address: Seal, value: Option<&[u8]>) -> u64 {
    value.map_or(0, |value| address.then(Seal::of_bytes(value)).0)
}

/// A row that was read in order to be changed. Write it back before opening the same key again.
pub struct Slot<R> {
    table: Table,
    key: RawKey,
    hash: Seal,
    /// Of the row as it was read.
    digest: u64,
    pub row: Option<R>,
}

impl<R> Slot<R> {
    fn vacant(table: Table, key: RawKey) -> Self {
        Self { table, hash: Address::new(table, &key).hash, key, digest: 0, row: None }
    }

    fn address(&self) -> Address<'_> {
        Address { table: self.table, key: &self.key, hash: self.hash }
    }
}

pub struct Tables {
    pub store: Box<dyn Store>,
    pub overlay: Overlay,
    /// Of the rows as the overlay shows them.
    pub sum: Sum,
    /// Of the store alone.
    pub stored_sum: Sum,
    /// As the overlay shows it. `None` until it has been read.
    layout: Option<Arc<Layout>>,
    /// What a shard's layout is while it has no such row.
    unsplit: Arc<Layout>,
    /// `None` until the store has been asked.
    may_have_holds: Option<bool>,
    faults: Faults,
    /// Earlier records, kept only while the `stale_state` fault needs them.
    earlier: Map<Entity, Bytes>,
}

impl Tables {
    pub fn new(store: Box<dyn Store>, sum: Sum, unsplit: Layout, faults: Faults) -> Self {
        Self {
            store,
            overlay: Overlay::default(),
            sum,
            stored_sum: sum,
            layout: None,
            unsplit: unsplit.into(),
            may_have_holds: None,
            faults,
            earlier: Map::default(),
        }
    }

    pub fn layout(&mut self) -> Result<Arc<Layout>, Damaged> {
        if self.layout.is_none() {
            self.layout = Some(self.get(&LayoutKey)?.map_or(self.unsplit.clone(), Arc::new));
        }
        Ok(self.layout.clone().expect("it was just read"))
    }

    pub(crate) fn set_layout(&mut self, layout: Layout) -> Result<(), Damaged> {
        let slot = self.open(&LayoutKey)?;
        self.replace(&slot, Some(&layout));
        self.layout = Some(layout.into());
        Ok(())
    }

    /// Forgets the changes of entries after `index`, which left the rows with this sum.
    pub(crate) fn roll_back(&mut self, index: u64, sum: Sum) {
        self.overlay.roll_back(index);
        (self.sum, self.layout) = (sum, None);
    }

    /// This, `open` and `list` take a row of the book for absent if its entity is in the other half
    /// of a split. So no timer, effect or send is ever acted on by both halves.
    pub fn get<K: Key>(&mut self, key: &K) -> Result<Option<K::Row>, Damaged> {
        let row = self
            .read(Address::new(K::TABLE, &key.raw()), |value| value.map(K::decode).transpose())??;
        self.unless_foreign::<K>(row)
    }

    /// The length of a row's encoding, or 0 if it is absent.
    pub fn size_of<K: Key>(&mut self, key: &K) -> Result<usize, Damaged> {
        self.read(Address::new(K::TABLE, &key.raw()), |value| value.map_or(0, <[u8]>::len))
    }

    pub fn open<K: Key>(&mut self, key: &K) -> Result<Slot<K::Row>, Damaged> {
        let mut slot = Slot::vacant(K::TABLE, key.raw());
        let (digest, row) = self.read(slot.address(), |value| {
            (row_digest(slot.hash, value), value.map(K::decode).transpose())
        })?;
        slot.row = self.unless_foreign::<K>(row?)?;
        // A foreign row gets no digest, so that saving the slot as it is deletes nothing.
        slot.digest = if slot.row.is_some() { digest } else { 0 };
        Ok(slot)
    }

    /// Writes the slot's row back, or deletes it if it is now `None`.
    pub fn save<R: Serialize>(&mut self, slot: &Slot<R>) {
        self.replace(slot, slot.row.as_ref());
    }

    /// Writes another row in place of the slot's.
    pub fn replace<R: Serialize>(&mut self, slot: &Slot<R>, row: Option<&R>) {
        self.write(slot.address(), slot.digest, row);
    }

    /// Writes a row whose key has never been used, without looking first.
    pub fn insert<K: Key>(&mut self, key: &K, row: &K::Row) {
        self.write(Address::new(K::TABLE, &key.raw()), 0, Some(row));
    }

    /// Deletes a row without decoding it.
    pub fn remove<K: Key>(&mut self, key: &K) -> Result<(), Damaged> {
        let key = key.raw();
        let address = Address::new(K::TABLE, &key);
        let digest = self.read(address, |value| row_digest(address.hash, value))?;
        self.write(address, digest, None::<&()>);
        Ok(())
    }

    /// Every turn asks, and in most shards no entity is ever held.
    pub fn hold(&mut self, entity: &Entity) -> Result<Option<Hold>, Damaged> {
        if self.may_have_holds.is_none() {
            self.may_have_holds = Some(
                !self.store.book(&[HoldKey::PREFIX][..]..&[HoldKey::PREFIX + 1][..], 1)?.is_empty(),
            );
        }
        if self.may_have_holds == Some(true) { self.get(&HoldKey(entity)) } else { Ok(None) }
    }

    pub fn open_hold(&mut self, entity: &Entity) -> Result<Slot<Hold>, Damaged> {
        self.may_have_holds = Some(true);
        self.open(&HoldKey(entity))
    }

    pub fn conclusion(
        &mut self,
        entity: &Entity,
        id: InvocationId,
    ) -> Result<Option<Conclusion>, Damaged> {
        let found = self.get(&id)?;
        Ok(found.filter(|_| self.faults.chance(FaultKind::ForgetId, Some(entity)).is_none()))
    }

    /// Fetches rows into the processor's cache together, which is far quicker than one by one.
    pub fn warm<'a>(&mut self, table: Table, mut keys: impl Iterator<Item = &'a [u8]>) {
        self.store.warm(table, &mut keys);
    }

    /// Agreed rows of one kind whose raw keys come after `after`, in key order, with those keys.
    pub fn list<K: BookKey>(
        &mut self,
        after: &[u8],
        limit: usize,
    ) -> Result<Vec<(Bytes, K::Row)>, Damaged> {
        let (mut start, end) = ([after, &[0]].concat().max(vec![K::PREFIX]), [K::PREFIX + 1]);
        let mut listed = Vec::new();
        while start[..] < end[..] && listed.len() < limit {
            let wanted = limit - listed.len();
            let rows = self.store.book(&start[..]..&end[..], wanted)?;
            start = rows.get(wanted - 1).map_or(end.into(), |last| [&last.key, &[0][..]].concat());
            for Row { key, value, .. } in rows {
                listed
                    .extend(self.unless_foreign::<K>(Some(decode(&value)?))?.map(|row| (key, row)));
            }
        }
        Ok(listed)
    }

    /// Every agreed row of one kind.
    pub fn all<K: BookKey>(&mut self) -> Result<impl Iterator<Item = K::Row> + use<K>, Damaged> {
        Ok(self.list::<K>(&[], usize::MAX)?.into_iter().map(|(_, row)| row))
    }

    /// Every row of the book as the overlay shows it, in key order.
    pub(crate) fn whole_book(&mut self) -> Result<Vec<Row>, Damaged> {
        let stored = self.store.book(&[0][..]..&[u8::MAX][..], usize::MAX)?;
        let mut rows: BTreeMap<_, _> = stored.into_iter().map(|row| (row.key, row.value)).collect();
        for (key, value) in self.overlay.changes(Table::Book) {
            match value {
                Some(value) => {
                    rows.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))
                }
                None => rows.remove(key),
            };
        }
        Ok(rows.into_iter().map(|(key, value)| Row { table: Table::Book, key, value }).collect())
    }

    pub(crate) fn read_bytes<T>(
        &mut self,
        table: Table,
        key: &[u8],
        look: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, Damaged> {
        self.read(Address::new(table, key), look)
    }

    /// Changes a row from `old` to `new`. `None` is an absent row.
    pub(crate) fn replace_bytes(
        &mut self,
        table: Table,
        key: &[u8],
        old: Option<&[u8]>,
        new: Option<&[u8]>,
    ) {
        // `hold` asks only the store, which would not know of a hold that is written here.
        if table == Table::Book && key.first() == Some(&HoldKey::PREFIX) {
            self.may_have_holds = Some(true);
        }
        if old.is_some() || new.is_some() {
            let address = Address::new(table, key);
            self.overlay
                .put(address, new.map(|new| move |buffer: &mut Vec<u8>| buffer.extend(new)));
            self.sum.replace(row_digest(address.hash, old), row_digest(address.hash, new));
        }
    }

    /// Reads a row as it is stored, whoever it belongs to.
    pub(crate) fn get_raw(&mut self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Damaged> {
        self.read_bytes(table, key, |value| value.map(Bytes::copy_from_slice))
    }

    pub(crate) fn put_raw(
        &mut self,
        table: Table,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), Damaged> {
        let old = self.get_raw(table, key)?;
        if old.as_deref() != value {
            self.replace_bytes(table, key, old.as_deref(), value);
        }
        Ok(())
    }

    /// Writes the row of a client's invocation that has ended.
    pub(crate) fn insert_conclusion(
        &mut self,
        entity: &Entity,
        id: InvocationId,
        conclusion: &Conclusion,
    ) {
        let row = IdRow::of(conclusion, self.unsplit.routes.slot_of(entity));
        self.write(Address::new(Table::Ids, &id.0), 0, Some(&row));
    }

    fn unless_foreign<K: Key>(&mut self, row: Option<K::Row>) -> Result<Option<K::Row>, Damaged> {
        let is_foreign = match row.as_ref().and_then(K::entity) {
            Some(entity) => !self.layout()?.owns(entity),
            None => false,
        };
        Ok(row.filter(|_| !is_foreign))
    }

    fn write<R: Serialize>(&mut self, address: Address, old_digest: u64, row: Option<&R>) {
        if row.is_some() || old_digest != 0 {
            let write = row.map(|row| |buffer: &mut _| codec::encode_into(row, buffer));
            let value = self.overlay.put(address, write);
            self.sum.replace(old_digest, row_digest(address.hash, value));
        }
    }

    fn read<T>(
        &mut self,
        address: Address,
        look: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, Damaged> {
        Ok(match self.overlay.get(address) {
            Some(value) => look(value),
            None => look(self.store.get(address.table, address.key)?.as_deref()),
        })
    }
}

impl twinrun_released::Rows for Tables {
    fn get(&mut self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, Damaged> {
        self.read_bytes(table, key, |value| value.map(<[u8]>::to_vec))
    }

    fn replace(&mut self, table: Table, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>) {
        self.replace_bytes(table, key, old, new);
    }
}

pub(crate) fn decode<R: DeserializeOwned>(value: &[u8]) -> Result<R, Damaged> {
    codec::decode(value).map_err(|error| Damaged(format!("a stored row: {error}")))
}
