//! Keys that are hashed once, for the overlay, the sums and the store.

use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::{Hasher, Key, Table};
use twinrun_proto::slots::Slot;
use twinrun_proto::time::Date;
use twinrun_proto::{Entity, InvocationId, Seal};

use crate::sum::key_seal;

/// All that it takes to write a row.
#[derive(Clone, Copy)]
pub struct Address<'a> {
    pub table: Table,
    /// Its hash differs between replicas.
    pub key: Key<'a>,
    /// The same on every replica, so the sums are made of it.
    pub seal: Seal,
}

impl<'a> Address<'a> {
    #[inline]
    pub fn new(table: Table, key: Key<'a>) -> Self {
        Self { table, key, seal: key_seal(table, key.bytes) }
    }
}

#[derive(Clone, Copy)]
pub struct EntityRef<'a> {
    pub name: &'a str,
    /// Gives its slot, and is part of its record's seal and of its row's digest.
    pub seal: Seal,
    pub hash: u64,
}

impl<'a> EntityRef<'a> {
    #[inline]
    pub fn new(name: &'a str, hasher: Hasher) -> Self {
        let Address { key, seal, .. } = Address::new(Table::State, hasher.key(name.as_bytes()));
        Self { name, seal, hash: key.hash }
    }

    /// Of its state row.
    #[inline]
    pub fn address(self) -> Address<'a> {
        let key = Key { hash: self.hash, bytes: self.name.as_bytes() };
        Address { table: Table::State, key, seal: self.seal }
    }

    #[inline]
    pub fn slot(self, roots: u16) -> Slot {
        Slot::of_seal(self.seal, roots)
    }

    pub fn to_entity(self) -> Entity {
        Entity::decoded(self.name)
    }
}

#[derive(Clone, Copy)]
pub struct IdRef {
    pub id: InvocationId,
    pub date: Option<Date>,
    pub hash: u64,
    /// The date, and then the ID.
    bytes: [u8; DATE_BYTES + size_of::<InvocationId>()],
}

const DATE_BYTES: usize = size_of::<Date>();

impl IdRef {
    #[inline]
    pub fn new(KeyId { id, date }: KeyId, hasher: Hasher) -> Self {
        let mut this = Self { id, date, hash: 0, bytes: [0; _] };
        this.bytes[..DATE_BYTES].copy_from_slice(&date.unwrap_or_default().0.to_be_bytes());
        this.bytes[DATE_BYTES..].copy_from_slice(&id.0);
        Self { hash: hasher.key(this.key().bytes).hash, ..this }
    }

    #[inline]
    pub fn key_id(&self) -> KeyId {
        KeyId { id: self.id, date: self.date }
    }

    #[inline]
    pub fn table(&self) -> Table {
        if self.date.is_some() { Table::DatedIds } else { Table::Ids }
    }

    #[inline]
    pub fn key(&self) -> Key<'_> {
        Key { hash: self.hash, bytes: if self.date.is_some() { &self.bytes } else { &self.id.0 } }
    }
}
