//! What the tests of a leader's parts have in place of a keeper and its store.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, Key, RangeRows, Row, Scan, Store, StoreFork, Table, Walk};
use twinrun_proto::fault::Faults;
use twinrun_proto::proof::Conclusion;
use twinrun_proto::version::Versions;
use twinrun_proto::view::{Node, Role, Shape, View};
use twinrun_proto::{Incarnation, InvocationId, NodeId, Now, ShardId, codec};
use twinrun_shard::rows::BookKey;
use twinrun_shard::{Head, ShardState};

use crate::env::Env;
use crate::{Config, Router};

/// A keeper, and its shard 0 with these rows.
pub fn keeper_with(book: Book) -> (Env, ShardState) {
    let (shape, now, faults) = (Shape { copies: 2, shards: 1 }, Now::default(), Faults::new(0));
    let keeper = Node {
        name: "k0".into(),
        role: Role::Keeper,
        address: "127.0.0.1:1".into(),
        machine: "m0".into(),
        zone: None,
        build: None,
        versions: Default::default(),
    };
    let view = Arc::new(View::founding(shape, vec![keeper]));
    let (node, incarnation, seed) = (NodeId(1), Incarnation(1), [0; 32]);
    let config = Config {
        node,
        lane: 0,
        router: Router::new(1),
        bookings: Default::default(),
        forked: Default::default(),
        last_erasure: Default::default(),
        round_trips: Default::default(),
        store_forks: Default::default(),
        is_on_probation: false,
        was_called_moved: false,
        archiving: Default::default(),
        versions: Versions::OF_THIS_BUILD,
        incarnation,
        seed,
        faults: faults.clone(),
        tuning: Default::default(),
    };
    let state = ShardState::new(ShardId(0), shape, Box::new(book), Head::default(), faults);
    (Env::new(config, view, now), state)
}

/// Nothing is applied here, so the store has only the rows that a test gives it.
#[derive(Default)]
pub struct Book {
    rows: BTreeMap<Bytes, Bytes>,
    conclusions: BTreeMap<Bytes, Bytes>,
}

impl Book {
    pub fn insert<K: BookKey>(&mut self, key: &K, row: &K::Row) {
        self.rows.insert(codec::encode(&(K::PREFIX, key)), codec::encode(row));
    }

    pub fn conclude(&mut self, id: InvocationId, conclusion: &Conclusion) {
        self.conclusions.insert(Bytes::copy_from_slice(&id.0), codec::encode(conclusion));
    }
}

impl Store for Book {
    fn read(&mut self, table: Table, key: Key) -> Result<Option<Cow<'_, [u8]>>, Damaged> {
        let row = match table {
            Table::Metadata => self.rows.get(key.bytes),
            Table::Ids => self.conclusions.get(key.bytes),
            _ => None,
        };
        Ok(row.map(|row| row[..].into()))
    }

    fn write(&mut self, _: Table, _: Key, _: Option<&[u8]>) {}

    fn book(&mut self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Row>, Damaged> {
        let rows =
            self.rows.range::<[u8], _>((Bound::Included(keys.start), Bound::Excluded(keys.end)));
        let rows = rows.take(limit).map(|(key, value)| (key.clone(), value.clone()));
        Ok(rows.map(|(key, value)| Row { table: Table::Metadata, key, value }).collect())
    }

    fn ranges(&mut self, _: Table, _: &[Range<Bytes>], _: Walk) -> Result<RangeRows, Damaged> {
        Ok(RangeRows::default())
    }

    fn checkpoint(&mut self, _: Bytes) {}

    fn is_saving(&self) -> bool {
        false
    }

    fn check(&self) -> Result<(), Damaged> {
        Ok(())
    }

    fn is_congested(&self) -> bool {
        false
    }

    fn fork(&mut self) -> StoreFork {
        unreachable!("these tests split nothing")
    }

    fn scan(&mut self) -> Box<dyn Scan> {
        unreachable!("queues scan nothing")
    }
}
