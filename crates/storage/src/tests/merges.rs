//! What is merged, and what is left alone.

use super::*;

fn stored_bytes(dir: &Path) -> u64 {
    let runs = files(dir, ".run");
    runs.iter().filter_map(|run| run.metadata().ok()).map(|metadata| metadata.len()).sum()
}

/// It does not compress.
fn noise(seed: u64) -> Vec<u8> {
    let word = |number: u64| xxhash_rust::xxh3::xxh3_64_with_seed(&number.to_le_bytes(), seed);
    (0..5).flat_map(|number| word(number).to_le_bytes()).collect()
}

#[test]
fn merges_keep_the_runs_few() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = lane(dir.path()).open(SHARD).store;
    let mut rows = Rows::new();
    // About 80 spills of each table.
    fill(&mut *store, 0..3000, &mut rows);
    eventually(|| {
        save(&mut *store, "head");
        files(dir.path(), ".run").len() < 10 * Table::ALL.len()
    });
    assert_rows(&mut *store, &rows);
    drop(store);
    assert_rows(&mut *lane(dir.path()).open(SHARD).store, &rows);
}

#[test]
fn new_rows_are_written_once_until_their_files_are_many() {
    for table in [Table::State, Table::Ids, Table::History] {
        let dir = tempfile::tempdir().unwrap();
        let mut store = lane(dir.path()).open(SHARD).store;
        for key in 0..9 * 20 {
            // A tombstone has no name, so only this table gets files.
            let row = twinrun_proto::codec::encode(&(
                1u64,
                twinrun_proto::deletion::TOMBSTONE,
                noise(key),
            ));
            store.put(table, &filler(key, 16), Some(&row));
            if key % 20 == 19 {
                save(&mut *store, "head");
            }
        }
        thread::sleep(Duration::from_millis(100));
        save(&mut *store, "head");
        assert_eq!(files(dir.path(), ".run").len(), 9, "{table:?}");
    }
}

#[test]
fn state_that_is_overwritten_or_deleted_gives_its_room_back() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = lane(dir.path()).open(SHARD).store;
    let mut shrinks_to = |bytes: u64, keys: u64, value: fn(u64) -> Option<Vec<u8>>| {
        (0..8 * keys)
            .for_each(|n| store.put(Table::State, &filler(n % keys, 16), value(n).as_deref()));
        let mut serial = 0;
        eventually(|| {
            // Only a spill sets off a merge.
            serial += 1;
            store.put(Table::State, b"clock", Some(&noise(serial)));
            save(&mut *store, "head");
            stored_bytes(dir.path()) < bytes
        });
    };
    shrinks_to(3 * 100 * 56, 100, |serial| Some(noise(serial)));
    shrinks_to(1000, 100, |_| None);
}

#[test]
fn the_newest_version_of_an_id_wins_in_bundles_and_merged_runs() {
    let dir = tempfile::tempdir().unwrap();
    let mut rows = Rows::new();
    for round in 0..12 {
        let mut store = lane(dir.path()).open(SHARD).store;
        assert_rows(&mut *store, &rows);
        for serial in round * 500..(round + 1) * 500 {
            let number = xxhash_rust::xxh3::xxh3_64(&u64::to_le_bytes(serial)) % 1500;
            let row = (Table::Ids, filler(number, 16));
            let value = (serial % 5 > 0).then(|| noise(serial));
            store.put(Table::Ids, &row.1, value.as_deref());
            match value {
                Some(value) => rows.insert(row, value.into()),
                None => rows.remove(&row),
            };
        }
        save(&mut *store, "head");
        for row in (0..1500).map(|number| (Table::Ids, filler(number, 16))) {
            let found = store.get(Table::Ids, &row.1).unwrap();
            assert_eq!(found.as_deref(), rows.get(&row).map(|value| &value[..]));
        }
        save(&mut *store, "head");
    }
}
