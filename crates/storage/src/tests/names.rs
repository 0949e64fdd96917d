//! The names that a store derives from its states.

use twinrun_proto::deletion::TOMBSTONE;
use twinrun_proto::request::Record;
use twinrun_proto::{Timestamp, codec};

use super::formats::FORMAT_2;
use super::*;

fn names(store: &mut dyn Store) -> Vec<Bytes> {
    let all = [Bytes::new()..vec![u8::MAX; 300].into()];
    let mut task = store.ranges_apart(Table::Names, &all, twinrun_proto::disk::Walk::WHOLE);
    let mut found = None;
    eventually(|| {
        found = task.poll().unwrap();
        found.is_some()
    });
    found.unwrap().rows.into_iter().map(|row| row.key).collect()
}

#[test]
fn a_name_comes_and_goes_with_its_state_through_merges_and_restarts() {
    let dir = tempfile::tempdir().unwrap();
    let mut listed = std::collections::BTreeSet::new();
    for round in 0..4u32 {
        let mut store = lane(dir.path()).open(SHARD).store;
        assert_eq!(names(&mut *store), Vec::from_iter(listed.clone()));
        for step in 0..2000 {
            let (name, kind) = (format!("account/{}", step * 7 % 300), (step / 13 + round) % 4);
            let schema = if kind == 0 { TOMBSTONE } else { 1 };
            let record =
                Record::new(&name.parse().unwrap(), 300, schema, Timestamp(1), "{}".into());
            let row = Some(codec::encode(&record)).filter(|_| kind != 1);
            store.put(Table::State, name.as_bytes(), row.as_deref());
            let name = Bytes::from(name);
            if kind > 1 {
                listed.insert(name)
            } else {
                listed.remove(&name)
            };
        }
        assert_eq!(names(&mut *store), Vec::from_iter(listed.clone()));
        assert!(drain(store.scan()).unwrap().keys().all(|(table, _)| *table == Table::State));
        save(&mut *store, "head");
    }
}

#[test]
fn a_store_of_an_earlier_release_has_its_names_whenever_it_is_opened() {
    let dir = copy_of(Path::new(FORMAT_2));
    let mut expected = Vec::from_iter((0..40).map(|key| filler(key, 16)));
    expected.sort();
    for saves in [false, true, false] {
        let mut disk = lane(dir.path());
        for _ in 0..2 {
            let mut store = disk.open(SHARD).store;
            assert_eq!(names(&mut *store), expected);
            if saves {
                save(&mut *store, "head");
            }
        }
    }
}
