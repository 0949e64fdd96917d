//! Keys that are hashed once, for the overlay, the sums and the store.

use twinrun_proto::disk::{Hasher, Key, Table};
use twinrun_proto::slots::Slot;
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
    pub hash: u64,
}

impl IdRef {
    #[inline]
    pub fn new(id: InvocationId, hasher: Hasher) -> Self {
        Self { id, hash: hasher.key(&id.0).hash }
    }

    #[inline]
    pub fn key(&self) -> Key<'_> {
        Key { hash: self.hash, bytes: &self.id.0 }
    }
}
