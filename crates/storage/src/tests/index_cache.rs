use super::*;

const CACHE_BYTES: u64 = 12_000;

fn open_with_cache(dir: &Path, bytes: u64) -> Storage {
    let options = Options { index_cache_bytes: Some(bytes), ..Options::default() };
    Storage::open_sized(dir, options, TINY).unwrap()
}

fn used_bytes(storage: &Storage) -> u64 {
    storage.shared.stores.cache.used_bytes()
}

#[test]
fn ids_outgrow_the_cache_and_every_answer_stays_right() {
    let dir = tempfile::tempdir().unwrap();
    let mut rows = Rows::new();
    for keys in [0..2000, 2000..6000, 6000..20_000] {
        let storage = open_with_cache(dir.path(), CACHE_BYTES);
        let mut store = storage.lane(|| {}).open(SHARD).store;
        assert!(used_bytes(&storage) <= CACHE_BYTES * 11 / 10, "{}", used_bytes(&storage));
        for number in keys {
            let (key, value) = (filler(number, 16), filler(!number, 8));
            assert_eq!(store.get(Table::Ids, &key), Ok(None));
            store.put(Table::Ids, &key, Some(&value));
            rows.insert((Table::Ids, key), value);
            eventually(|| !store.is_congested());
        }
        eventually(|| {
            save(&mut *store, "head");
            used_bytes(&storage) <= CACHE_BYTES
        });
        assert_rows(&mut *store, &rows);
        save(&mut *store, "head");
    }

    // The files lost no precision.
    let storage = open_with_cache(dir.path(), u64::MAX);
    let mut store = storage.lane(|| {}).open(SHARD).store;
    assert_rows(&mut *store, &rows);
    assert!(used_bytes(&storage) > 3 * CACHE_BYTES, "{}", used_bytes(&storage));
}
