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

/// A store whose IDs have outgrown a cache of 100 bytes.
fn outgrown(storage: &Storage) -> (Box<dyn Store>, Rows) {
    let (mut store, mut rows) = (storage.lane(|| {}).open(SHARD).store, Rows::new());
    // Its locator has then been written several times, each time with more runs.
    outgrow(storage, &mut *store, &mut rows, 8);
    (store, rows)
}

/// Adds IDs until so many runs share a locator on the disk.
fn outgrow(storage: &Storage, store: &mut dyn Store, rows: &mut Rows, runs: usize) {
    let mut numbers = rows.len() as u64..;
    eventually(|| {
        for key in numbers.by_ref().take(50).map(|number| filler(number, 16)) {
            store.put(Table::Ids, &key, Some(&key[..8]));
            rows.insert((Table::Ids, key.clone()), key.slice(..8));
        }
        save(&mut *store, "head");
        storage.shared.stores.cache.disk_locators().iter().any(|it| it.info.runs >= runs)
    });
    save(store, "head");
}

/// How many times `work` asks the system to read, on this thread.
fn reads_during(work: impl FnOnce()) -> u64 {
    let count = || {
        let (mut file, mut text) = (fs::File::open("/proc/thread-self/io").unwrap(), [0; 512]);
        let length = std::io::Read::read(&mut file, &mut text).unwrap();
        let mut lines = str::from_utf8(&text[..length]).unwrap().lines();
        lines.find_map(|line| line.strip_prefix("syscr: ")?.parse::<u64>().ok()).unwrap()
    };
    let before = count();
    work();
    count() - before - 1
}

fn fetch(store: &mut dyn Store, keys: &[Bytes]) -> u64 {
    let hasher = store.hasher();
    store.fetch(
        &Vec::from_iter(keys.iter().map(|key| (Table::Ids, hasher.key(key)))),
        &Default::default(),
    )
}

#[test]
fn a_new_id_costs_one_read_of_all_merged_runs_and_a_fetched_one_costs_the_lane_none() {
    let dir = tempfile::tempdir().unwrap();
    let (_, rows) = outgrown(&open_with_cache(dir.path(), 100));
    let storage = open_with_cache(dir.path(), 100);
    let mut disk = storage.lane(|| {});
    let mut parent = disk.open(SHARD).store;
    let (mut loading, mut child) = (disk.stage_fork(ShardId(8), &parent.fork()), None);
    eventually(|| loading.poll().unwrap().map(|loaded| child = Some(loaded)).is_some());

    let new = Vec::from_iter((0..400).map(|number| filler(!number, 16)));
    let locators = storage.shared.stores.cache.disk_locators();
    assert_eq!(locators.len(), 2);
    for locator in locators {
        let is_absent = |key: &Bytes| locator.runs_of(parent.hasher().key(key).hash).is_empty();
        // A test's pages are so small that about a third are full, and one then reads the next.
        let reads = reads_during(|| assert!(new.iter().all(is_absent)));
        assert!((400..600).contains(&reads), "{reads}");
    }
    for mut store in [parent, child.unwrap()] {
        assert!(store.reads_often());
        assert_rows(&mut *store, &rows);
        for keys in new.chunks(8) {
            let ticket = fetch(&mut *store, keys);
            eventually(|| store.fetched() == ticket);
            let read = |key: &Bytes| assert_eq!(store.get(Table::Ids, key), Ok(None));
            assert_eq!(reads_during(|| keys.iter().for_each(read)), 0);
        }
    }
}

#[test]
fn a_fetch_hides_no_row_that_is_written_before_during_or_after_it() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = lane(dir.path()).open(SHARD).store;
    let keys = [1, 2, 3].map(|number| filler(number, 16));
    store.put(Table::Ids, &keys[0], Some(b"row"));
    // Once it is in a file, it sends the keys after it to a reader too.
    save(&mut *store, "head");
    let ticket = fetch(&mut *store, &keys);
    thread::sleep(Duration::from_millis(20));
    store.put(Table::Ids, &keys[1], Some(b"row"));
    eventually(|| store.fetched() == ticket);
    store.put(Table::Ids, &keys[2], Some(b"row"));
    save(&mut *store, "head");
    assert_rows(&mut *store, &keys.map(|key| ((Table::Ids, key), "row".into())).into());
}

#[test]
fn a_locator_that_is_damaged_or_missing_loses_no_row_and_is_written_again() {
    let dir = tempfile::tempdir().unwrap();
    let (_, rows) = outgrown(&open_with_cache(dir.path(), 100));
    let locator_of =
        |it: &Storage| it.shared.stores.cache.disk_locators().pop().map(|it| it.info.id);
    for is_missing in [false, true] {
        let manifest = fs::read(&files(dir.path(), "manifest")[0]).unwrap();
        let id = crate::store::Manifest::parse(&manifest, SHARD).unwrap().disk_locator.unwrap().id;
        let file = files(dir.path(), &format!("{id:016x}")).remove(0);
        if is_missing { fs::remove_file(file) } else { fs::write(file, [7; 4000]) }.unwrap();

        let storage = open_with_cache(dir.path(), 100);
        let mut store = storage.lane(|| {}).open(SHARD).store;
        assert_rows(&mut *store, &rows);
        eventually(|| {
            // Only a spill sets off a merge.
            store.put(Table::Ids, b"spilled", None);
            save(&mut *store, "head");
            locator_of(&storage).is_some_and(|new| new != id)
        });
        assert_rows(&mut *store, &rows);
        save(&mut *store, "head");
    }
}

#[test]
fn a_purge_drops_old_versions_of_ids_without_merging_more_than_the_cache_allows() {
    let dir = tempfile::tempdir().unwrap();
    let storage = open_with_cache(dir.path(), 100);
    let secrets = ["ann.smith@example.com", "+44 7700 958123 (Bob)"].map(Bytes::from);
    let mut store = storage.lane(|| {}).open(SHARD).store;
    store.put(Table::Ids, b"early", Some(&secrets[0]));
    store.put(Table::Ids, b"late", Some(&secrets[1]));
    save(&mut *store, "head");
    let mut rows = Rows::new();
    // The first is replaced within the runs that share a locator, and the second after them.
    for (key, runs) in [("early", 4), ("late", 12)] {
        outgrow(&storage, &mut *store, &mut rows, runs);
        store.put(Table::Ids, key.as_bytes(), Some(b"erased"));
        rows.insert((Table::Ids, key.into()), "erased".into());
    }
    let secrets_left = || {
        let files = Vec::from_iter(files(dir.path(), ".run").iter().flat_map(fs::read));
        let is_left =
            |it: &&Bytes| files.iter().any(|file| file.windows(it.len()).any(|part| part == *it));
        secrets.iter().filter(is_left).count()
    };
    assert_eq!(secrets_left(), 2);

    assert!(store.begin_purge(twinrun_proto::Timestamp(1), std::sync::Arc::new(|_, _, _| false)));
    eventually(|| {
        save(&mut *store, "head");
        !store.is_rewriting() && secrets_left() == 0
    });
    let locators = storage.shared.stores.cache.disk_locators();
    assert!(locators.iter().any(|it| it.info.runs >= 12), "all old IDs were merged into one run");
    assert_rows(&mut *store, &rows);
    save(&mut *store, "head");
    drop((store, locators, storage));
    assert_rows(&mut *open_with_cache(dir.path(), 100).lane(|| {}).open(SHARD).store, &rows);
}
