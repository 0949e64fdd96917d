//! A shard's rows: a store that holds only what two replicas agree on, and an overlay above it.

mod cold;
mod conclusions;
mod expiry;
mod indexes;
mod ordered;
mod overlay;
mod shared;
mod spans;
mod state;
mod stored_sends;
mod subtotal;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use smallvec::SmallVec;
use twinrun_proto::commits::Erasable;
use twinrun_proto::disk::{self, Damaged, Hasher, Row, Store, Table};
use twinrun_proto::fault::Faults;
use twinrun_proto::index::entries::Kept;
use twinrun_proto::shared::SharedTable;
use twinrun_proto::{Entity, InvocationId, Seal, codec};

pub use self::cold::{AwaitingStates, Missed};
use self::expiry::DatedChanges;
pub use self::expiry::due_buckets;
pub(crate) use self::indexes::follows_state;
use self::ordered::RangeCopy;
pub use self::ordered::RangeFetch;
pub(crate) use self::ordered::{KeyRange, after};
use self::overlay::Overlay;
pub use self::state::{State, decode_state};
use self::stored_sends::StoredSends;
pub use self::stored_sends::{Addressee, stored_bytes};
pub use self::subtotal::FoundBase;
use self::subtotal::Subtotal;
use crate::address::{Address, EntityRef};
use crate::rows::{
    BookKey, DelegationKey, Deletion, DeletionKey, ErasableKey, Hold, HoldKey, IndexedType,
    IndexedTypeKey, Key, KeyWindow, KeyWindowKey, LaterCallKey, Layout, LayoutKey, LoanKey,
    LostCallKey, PoliciesKey, RawKey, StrikesKey, UndatedDoubtKey, decode,
};
use crate::sum::{Sum, key_seal, row_digest};

// Seeded alike in every process, so that a simulation replays exactly.
pub(crate) type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// How many keys to [`Tables::warm`] at a time: about as many cache misses as a core overlaps.
pub const WARM_KEYS: usize = 32;
/// A portion ends once its rows are this large.
pub(crate) const PORTION_BYTES: usize = 4 << 20;
/// The store copies rows before their size is known, so this bounds how far a portion overshoots.
const COPIED_AT_A_TIME: usize = 16;

/// The kinds of row that keep an invocation from its turn.
const LOCKS: [u8; 6] = [
    HoldKey::PREFIX,
    LoanKey::PREFIX,
    DelegationKey::PREFIX,
    LaterCallKey::PREFIX,
    LostCallKey::PREFIX,
    UndatedDoubtKey::PREFIX,
];

/// One step of a listing.
pub struct Portion<R> {
    /// In key order, with their raw keys.
    pub rows: Vec<(Bytes, R)>,
    /// Those of entities that a split has given to another shard, or has yet to give to this one.
    pub foreign: Vec<R>,
    /// The raw key after which the listing goes on, unless it has ended.
    pub next: Option<Bytes>,
}

/// A row that was read in order to be changed. Write it back before opening the same key again.
pub(crate) struct Slot<R> {
    table: Table,
    key: RawKey,
    hash: u64,
    seal: Seal,
    /// Of the row as it was read.
    digest: u64,
    pub row: Option<R>,
}

impl<R> Slot<R> {
    fn address(&self) -> Address<'_> {
        let key = disk::Key { hash: self.hash, bytes: &self.key };
        Address { table: self.table, key, seal: self.seal }
    }
}

pub struct Tables {
    pub store: Box<dyn Store>,
    hasher: Hasher,
    overlay: Overlay,
    range_copies: Vec<RangeCopy>,
    /// The newest comes first.
    fetched_ahead: [Option<RangeFetch>; 2],
    /// Of the rows as the overlay shows them.
    pub sum: Sum,
    /// As it was before the entry that is being applied.
    pub(crate) sum_before_entry: Sum,
    /// Of the store alone.
    pub stored_sum: Sum,
    subtotal: Subtotal,
    /// Only a leader counts them.
    stored_sends: Option<StoredSends>,
    /// The size of the rows that a split would divide, as a scrub last found it. It is 0 until the
    /// first scrub since the store was opened or has shed rows.
    pub divisible_bytes: u64,
    /// As the overlay shows it. `None` until it has been read.
    layout: Option<Arc<Layout>>,
    /// What a shard's layout is while it has no such row.
    unsplit: Arc<Layout>,
    /// As the overlay shows it. `None` until it has been read.
    key_window: Option<KeyWindow>,
    dated_changes: DatedChanges,
    /// `None` until it has been read.
    shared: Option<SharedTable>,
    /// `None` until they have been read.
    indexed_types: Option<Vec<IndexedType>>,
    /// `None` until the store has been asked.
    may_have_locks: Option<bool>,
    /// `None` while reads may wait for the disk.
    pub(crate) missed: Option<Missed>,
    faults: Faults,
    /// Earlier records, kept only while the `stale_state` fault needs them.
    earlier: Map<Entity, Bytes>,
}

impl Tables {
    pub fn new(store: Box<dyn Store>, sum: Sum, unsplit: Layout, faults: Faults) -> Self {
        Self {
            hasher: store.hasher(),
            store,
            overlay: Overlay::default(),
            range_copies: Vec::new(),
            fetched_ahead: Default::default(),
            sum,
            sum_before_entry: sum,
            stored_sum: sum,
            subtotal: Subtotal::new(sum),
            stored_sends: None,
            divisible_bytes: 0,
            layout: None,
            unsplit: unsplit.into(),
            key_window: None,
            dated_changes: DatedChanges::new(),
            shared: None,
            indexed_types: None,
            may_have_locks: None,
            missed: None,
            faults,
            earlier: Map::default(),
        }
    }

    pub fn layout(&mut self) -> Result<Arc<Layout>, Damaged> {
        self.borrow_layout().cloned()
    }

    #[inline]
    fn borrow_layout(&mut self) -> Result<&Arc<Layout>, Damaged> {
        if self.layout.is_none() {
            self.layout = Some(self.get(&LayoutKey)?.map_or(self.unsplit.clone(), Arc::new));
        }
        Ok(self.layout.as_ref().expect("it was just read"))
    }

    pub(crate) fn set_layout(&mut self, layout: Layout) -> Result<(), Damaged> {
        let slot = self.open(&LayoutKey)?;
        self.replace(&slot, Some(&layout));
        self.layout = Some(layout.into());
        Ok(())
    }

    pub(crate) fn begin_entry(&mut self, index: u64) {
        self.overlay.begin_entry(index);
        self.subtotal.begin_entry(index);
        self.sum_before_entry = self.sum;
    }

    /// Stores the changes of entries up to `index`, which left the rows with this sum.
    pub(crate) fn store_through(&mut self, index: u64, sum: Sum) {
        self.update_range_copies(index);
        let stored_sends = &mut self.stored_sends;
        self.overlay.store_through(index, &mut *self.store, |store, key, new| {
            stored_sends.iter_mut().for_each(|count| count.follow(store, key, new));
        });
        self.subtotal.store_through(index);
        self.stored_sum = sum;
    }

    /// Forgets the changes of entries after `index`, which left the rows with this sum. The last of those
    /// may have been applied only in part.
    pub(crate) fn roll_back(&mut self, index: u64, sum: Sum) {
        self.overlay.roll_back(index);
        self.subtotal.roll_back(index);
        self.dated_changes = DatedChanges::new();
        (self.sum, self.layout, self.key_window) = (sum, None, None);
        (self.shared, self.indexed_types) = (None, None);
    }

    /// The rows that the entry being applied has changed so far, in the order of their last changes.
    pub(crate) fn changed_by_last_entry(&self) -> impl Iterator<Item = (Table, Bytes)> {
        self.overlay.changed_by_last_entry()
    }

    pub(crate) fn hasher(&self) -> Hasher {
        self.hasher
    }

    pub(crate) fn roots(&self) -> u16 {
        self.unsplit.routes.roots()
    }

    pub(crate) fn locate<'a>(&self, entity: &'a Entity) -> EntityRef<'a> {
        EntityRef::new(entity.as_str(), self.hasher)
    }

    /// This, `open` and `list` take a row of the book for absent if its entity is in the other half
    /// of a split. So no timer, effect or send is ever acted on by both halves.
    pub fn get<K: Key>(&mut self, key: &K) -> Result<Option<K::Row>, Damaged> {
        self.get_hashed::<K>(self.hasher.key(&key.raw()))
    }

    /// The same, by a raw key that has been hashed already.
    #[inline]
    pub(crate) fn get_hashed<K: Key>(&mut self, key: disk::Key) -> Result<Option<K::Row>, Damaged> {
        match self.read(K::TABLE, key, |value| value.map(K::decode))? {
            Some(row) => self.unless_foreign::<K>(Some(row?)),
            None => Ok(None),
        }
    }

    /// A row as the store has it, whoever it belongs to.
    pub fn get_agreed<K: Key>(&mut self, key: &K) -> Result<Option<K::Row>, Damaged> {
        self.store.get(K::TABLE, &key.raw())?.as_deref().map(K::decode).transpose()
    }

    /// The length of a row's encoding, or 0 if it is absent.
    pub fn size_of<K: Key>(&mut self, key: &K) -> Result<usize, Damaged> {
        self.read_bytes(K::TABLE, &key.raw(), |value| value.map_or(0, <[u8]>::len))
    }

    pub(crate) fn open<K: Key>(&mut self, key: &K) -> Result<Slot<K::Row>, Damaged> {
        self.open_hashed::<K>(self.hasher.key(&key.raw()))
    }

    /// The same, by a raw key that has been hashed already.
    pub(crate) fn open_hashed<K: Key>(&mut self, key: disk::Key) -> Result<Slot<K::Row>, Damaged> {
        let mut slot = self.open_at(K::TABLE, key, K::decode)?;
        slot.row = self.unless_foreign::<K>(slot.row)?;
        // A foreign row gets no digest, so that saving the slot as it is deletes nothing.
        slot.digest = if slot.row.is_some() { slot.digest } else { 0 };
        Ok(slot)
    }

    /// Opens a row, whoever it belongs to, with only what `read` takes from its encoding.
    #[inline]
    pub(crate) fn open_with<K: Key, R>(
        &mut self,
        key: &K,
        read: impl FnOnce(&[u8]) -> Result<R, Damaged>,
    ) -> Result<Slot<R>, Damaged> {
        self.open_at(K::TABLE, self.hasher.key(&key.raw()), read)
    }

    #[inline]
    pub(crate) fn open_at<R>(
        &mut self,
        table: Table,
        key: disk::Key,
        read: impl FnOnce(&[u8]) -> Result<R, Damaged>,
    ) -> Result<Slot<R>, Damaged> {
        let (seal, raw) = (key_seal(table, key.bytes), RawKey::from_slice(key.bytes));
        let (digest, row) =
            self.read(table, key, |value| (row_digest(seal, value), value.map(read)))?;
        Ok(Slot { table, hash: key.hash, key: raw, seal, digest, row: row.transpose()? })
    }

    /// Writes the slot's row back, or deletes it if it is now `None`.
    pub(crate) fn save<R: Serialize>(&mut self, slot: &Slot<R>) {
        self.replace(slot, slot.row.as_ref());
    }

    /// The same, and the slot can be saved again for as long as nothing else writes its row.
    pub(crate) fn save_and_keep<R: Serialize>(&mut self, slot: &mut Slot<R>) {
        slot.digest = self.write_row(slot.address(), slot.digest, slot.row.as_ref());
    }

    /// Writes another row in place of the slot's.
    pub(crate) fn replace<R: Serialize>(&mut self, slot: &Slot<R>, row: Option<&R>) {
        self.write_row(slot.address(), slot.digest, row);
    }

    pub(crate) fn delete<R>(&mut self, slot: &Slot<R>) {
        self.write_row(slot.address(), slot.digest, None::<&()>);
    }

    /// Writes a row whose key has never been used, without looking first.
    pub(crate) fn insert<K: Key>(&mut self, key: &K, row: &K::Row) {
        self.insert_with(key, |out| codec::encode_into(row, out));
    }

    /// The same, for a row whose encoding `write` appends. Returns that encoding.
    #[inline]
    pub(crate) fn insert_with<K: Key>(
        &mut self,
        key: &K,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> &[u8] {
        self.write(self.address(K::TABLE, &key.raw()), 0, write).0
    }

    /// Deletes a row without decoding it.
    pub(crate) fn remove<K: Key>(&mut self, key: &K) -> Result<(), Damaged> {
        let slot = self.open_with(key, |_| Ok(()))?;
        self.delete(&slot);
        Ok(())
    }

    /// Forgets an invocation's divergences, and returns how many there were.
    pub(crate) fn clear_strikes(&mut self, id: InvocationId) -> Result<u8, Damaged> {
        let slot = self.open(&StrikesKey(id))?;
        self.delete(&slot);
        Ok(slot.row.map_or(0, |strikes| strikes.crews.len()) as u8)
    }

    /// Both halves of a split may hear of a deletion, so the row may be there already.
    pub(crate) fn await_erasure(&mut self, deletion: &Deletion) -> Result<(), Damaged> {
        let slot = self.open(&DeletionKey(deletion))?;
        self.replace(&slot, Some(deletion));
        Ok(())
    }

    pub(crate) fn erasable(&mut self) -> Result<Erasable, Damaged> {
        let policy = self.get(&PoliciesKey)?.map(|it| it.retention).unwrap_or_default();
        Ok(Erasable { policy, already: self.get(&ErasableKey)?.unwrap_or_default() })
    }

    pub fn hold(&mut self, entity: &Entity) -> Result<Option<Hold>, Damaged> {
        if self.may_have_locks()? { self.get(&HoldKey(entity)) } else { Ok(None) }
    }

    #[inline]
    pub(crate) fn is_lent(&mut self, entity: &str) -> Result<bool, Damaged> {
        Ok(self.may_have_locks()? && self.size_of(&LoanKey(entity))? > 0)
    }

    /// Whether there may be a row of one of the kinds in [`LOCKS`]. Every turn asks, and most shards
    /// never have one.
    #[inline]
    pub(crate) fn may_have_locks(&mut self) -> Result<bool, Damaged> {
        self.may_have_locks.map_or_else(|| self.look_for_locks(), Ok)
    }

    #[cold]
    fn look_for_locks(&mut self) -> Result<bool, Damaged> {
        let mut is_found = false;
        for prefix in LOCKS {
            is_found |= !self.store.book(&[prefix][..]..&[prefix + 1][..], 1)?.is_empty();
        }
        Ok(*self.may_have_locks.insert(is_found))
    }

    /// Opens a row of one of the kinds in [`LOCKS`], in order to make it.
    pub(crate) fn open_lock<K: BookKey>(&mut self, key: &K) -> Result<Slot<K::Row>, Damaged> {
        self.may_have_locks = Some(true);
        self.open(key)
    }

    /// Fetches rows into the processor's cache together, which is far quicker than one by one.
    pub fn warm<'a>(&mut self, table: Table, keys: impl Iterator<Item = &'a [u8]>) {
        let hashes: SmallVec<[_; WARM_KEYS]> = keys.map(|key| self.hasher.key(key).hash).collect();
        self.warm_hashed(table, &hashes);
    }

    pub(crate) fn warm_hashed(&mut self, table: Table, hashes: &[u64]) {
        self.overlay.prefetch(hashes);
        self.store.warm(table, hashes);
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

    /// The next agreed rows of one kind after the raw key `after`. It looks at no more than `limit`
    /// rows and about [`PORTION_BYTES`], so that a step of a long listing takes bounded time.
    pub fn portion<K: BookKey>(
        &mut self,
        after: &[u8],
        limit: usize,
    ) -> Result<Portion<K::Row>, Damaged> {
        let mut portion = Portion { rows: Vec::new(), foreign: Vec::new(), next: None };
        let (mut last, end) = (Bytes::copy_from_slice(after), [K::PREFIX + 1]);
        let (mut left, mut bytes) = (limit, 0);
        while left > 0 && bytes < PORTION_BYTES {
            let start = [&last[..], &[0]].concat().max(vec![K::PREFIX]);
            if start[..] >= end[..] {
                return Ok(portion);
            }
            let wanted = left.min(COPIED_AT_A_TIME);
            let rows = self.store.book(&start[..]..&end[..], wanted)?;
            let is_last = rows.len() < wanted;
            for Row { key, value, .. } in rows {
                (last, left, bytes) = (key.clone(), left - 1, bytes + value.len());
                let row = decode(&value)?;
                match self.is_foreign::<K>(&row)? {
                    true => portion.foreign.push(row),
                    false => portion.rows.push((key, row)),
                }
            }
            if is_last {
                return Ok(portion);
            }
        }
        Ok(Portion { next: Some(last), ..portion })
    }

    /// Shows `visit` the rows of one kind after the raw key `after`, in key order and as the overlay has
    /// them, for as long as it returns true. Each comes with its raw key and its size.
    ///
    /// A row of the other half of a split is `None`. Each replica drops those at a time of its own.
    pub(crate) fn walk<K: BookKey>(
        &mut self,
        after: &[u8],
        visit: impl FnMut(Bytes, usize, Option<K::Row>) -> bool,
    ) -> Result<(), Damaged> {
        self.walk_with::<K>(BTreeMap::new(), after, visit)
    }

    /// The same, as if the book had had these `changes` too.
    pub(crate) fn walk_with<K: BookKey>(
        &mut self,
        mut changes: BTreeMap<Bytes, Option<Bytes>>,
        after: &[u8],
        mut visit: impl FnMut(Bytes, usize, Option<K::Row>) -> bool,
    ) -> Result<(), Damaged> {
        let (mut start, end) = ([after, &[0]].concat().max(vec![K::PREFIX]), [K::PREFIX + 1]);
        for (key, value) in self.overlay.changes(Table::Metadata) {
            if (&start[..]..&end[..]).contains(&key) {
                changes.insert(Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
            }
        }
        while start[..] < end[..] {
            let stored = self.store.book(&start[..]..&end[..], COPIED_AT_A_TIME)?;
            let last = stored.get(COPIED_AT_A_TIME - 1);
            start = last.map_or(end.into(), |last| [&last.key, &[0][..]].concat());
            let later = changes.split_off(&start[..]);
            let mut rows =
                BTreeMap::from_iter(stored.into_iter().map(|it| (it.key, Some(it.value))));
            rows.extend(std::mem::replace(&mut changes, later));
            for (key, value) in rows {
                if let Some(value) = value
                    && !visit(key, value.len(), self.unless_foreign::<K>(Some(decode(&value)?))?)
                {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Every agreed row of one kind.
    pub fn all<K: BookKey>(&mut self) -> Result<impl Iterator<Item = K::Row> + use<K>, Damaged> {
        Ok(self.list::<K>(&[], usize::MAX)?.into_iter().map(|(_, row)| row))
    }

    /// As [`Self::all`], with the entries that have no proof yet, and the rows that a split has moved.
    pub fn all_applied<K: BookKey>(&mut self) -> Result<Vec<K::Row>, Damaged> {
        self.book_under(&[K::PREFIX])?.iter().map(|row| crate::rows::decode(&row.value)).collect()
    }

    /// Every row of the book whose key starts with `prefix`, as the overlay shows it, in key order.
    pub(crate) fn book_under(&mut self, prefix: &[u8]) -> Result<Vec<Row>, Damaged> {
        let end = match prefix.iter().rposition(|byte| *byte < u8::MAX) {
            Some(at) => [&prefix[..at], &[prefix[at] + 1]].concat(),
            None => vec![u8::MAX],
        };
        self.book_between(prefix..&end[..], usize::MAX)
    }

    /// The first rows of the book among these keys, as the overlay shows them.
    pub(crate) fn book_between(
        &mut self,
        keys: Range<&[u8]>,
        limit: usize,
    ) -> Result<Vec<Row>, Damaged> {
        let changes = || self.overlay.changes(Table::Metadata).filter(|it| keys.contains(&it.0));
        // Each change may hide one stored row.
        let stored = self.store.book(keys.clone(), limit.saturating_add(changes().count()))?;
        let mut rows: BTreeMap<_, _> = stored.into_iter().map(|row| (row.key, row.value)).collect();
        for (key, value) in changes() {
            match value {
                Some(value) => {
                    rows.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))
                }
                None => rows.remove(key),
            };
        }
        Ok(rows
            .into_iter()
            .take(limit)
            .map(|(key, value)| Row { table: Table::Metadata, key, value })
            .collect())
    }

    pub(crate) fn read_bytes<T>(
        &mut self,
        table: Table,
        key: &[u8],
        look: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, Damaged> {
        self.read(table, self.hasher.key(key), look)
    }

    /// Changes a row from `old` to `new`. `None` is an absent row.
    pub(crate) fn replace_bytes(
        &mut self,
        table: Table,
        key: &[u8],
        old: Option<&[u8]>,
        new: Option<&[u8]>,
    ) {
        // `look_for_locks` asks only the store, which would not know of one that is written here.
        if table == Table::Metadata && key.first().is_some_and(|prefix| LOCKS.contains(prefix)) {
            self.may_have_locks = Some(true);
        }
        if table == Table::Metadata && key.first().is_some_and(|it| shared::PREFIXES.contains(it)) {
            self.shared = None;
        }
        if table == Table::Metadata && key.first() == Some(&IndexedTypeKey::PREFIX) {
            self.indexed_types = None;
        }
        let address = self.address(table, key);
        let old = row_digest(address.seal, old);
        match new {
            Some(new) => _ = self.write(address, old, |out| out.extend_from_slice(new)),
            None => _ = self.write_row(address, old, None::<&()>),
        }
    }

    /// Reads a row as it is stored, whoever it belongs to.
    pub(crate) fn get_raw(&mut self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Damaged> {
        if table == Table::Ordered {
            return self.ordered_row(key);
        }
        self.read_bytes(table, key, |value| value.map(Bytes::copy_from_slice))
    }

    pub(crate) fn put_raw(
        &mut self,
        table: Table,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), Damaged> {
        if (table, key) == (Table::Metadata, &[KeyWindowKey::PREFIX]) {
            return value.map_or(Ok(()), |parents| self.inherit_key_window(decode(parents)?));
        }
        if follows_state(table, key) {
            return Ok(());
        }
        let (old, sum_before) = (self.get_raw(table, key)?, self.sum);
        if old.as_deref() != value && !self.is_dropped(table, key)? {
            self.replace_bytes(table, key, old.as_deref(), value);
            if let (Table::State, Ok(entity)) = (table, str::from_utf8(key)) {
                let [old, new] =
                    [old.as_deref(), value].map(|it| Kept::in_row(it.unwrap_or_default()));
                self.replace_index_rows(entity, old, new);
            } else if let Some(date) = table.date_of(key) {
                self.dated_changes.note(date, sum_before.0, self.sum.0);
            } else if table == Table::History {
                self.note_history_change(key, self.sum.seal() - sum_before.seal())?;
            }
        }
        Ok(())
    }

    fn unless_foreign<K: Key>(&mut self, row: Option<K::Row>) -> Result<Option<K::Row>, Damaged> {
        Ok(match row {
            Some(row) if !self.is_foreign::<K>(&row)? => Some(row),
            _ => None,
        })
    }

    fn is_foreign<K: Key>(&mut self, row: &K::Row) -> Result<bool, Damaged> {
        K::entity(row).map_or(Ok(false), |entity| Ok(!self.borrow_layout()?.owns(entity)))
    }

    fn address<'a>(&self, table: Table, key: &'a [u8]) -> Address<'a> {
        Address::new(table, self.hasher.key(key))
    }

    /// Returns the new digest.
    fn write_row<R: Serialize>(
        &mut self,
        address: Address,
        old_digest: u64,
        row: Option<&R>,
    ) -> u64 {
        if let Some(row) = row {
            return self.write(address, old_digest, |out| codec::encode_into(row, out)).1;
        }
        if old_digest != 0 {
            self.overlay.delete(address.table, address.key);
            self.sum.replace(old_digest, 0);
            self.subtotal.replace(address.table, old_digest, 0);
        }
        0
    }

    /// Returns the value that `write` has appended, and the new digest.
    #[inline]
    fn write(
        &mut self,
        address: Address,
        old_digest: u64,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> (&[u8], u64) {
        let value = self.overlay.put(address.table, address.key, write);
        let digest = row_digest(address.seal, Some(value));
        self.sum.replace(old_digest, digest);
        self.subtotal.replace(address.table, old_digest, digest);
        (value, digest)
    }

    #[inline]
    fn read<T>(
        &mut self,
        table: Table,
        key: disk::Key,
        look: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, Damaged> {
        if self.is_dropped(table, key.bytes)? {
            return Ok(look(None));
        }
        let stored;
        Ok(look(match self.overlay.get(table, key) {
            Some(value) => value,
            None => {
                if table == Table::State {
                    self.require_state(key)?;
                }
                stored = self.store.read(table, key)?;
                stored.as_deref()
            }
        }))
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
