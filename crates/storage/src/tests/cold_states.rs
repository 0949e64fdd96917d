//! Stores whose states do not fit in memory.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use twinrun_proto::disk::Pin;

use super::damage::flip_a_bit;
use super::forks::staged;
use super::*;

const BUDGET: u64 = 128 << 10;

fn lane_within(dir: &Path, bytes: u64) -> Box<dyn Disk> {
    let options = Options {
        memory_bytes: Some(bytes),
        index_cache_bytes: Some((bytes / 8).max(2 << 10)),
        ..Options::default()
    };
    // A small budget spills at a 64th of this.
    let sizes = Sizes { spill_bytes: 64 * TINY.spill_bytes, ..TINY };
    Box::new(Storage::open_sized(dir, options, sizes).unwrap().lane(|| {}))
}

fn name(number: u64) -> Bytes {
    filler(number, 16)
}

fn put(store: &mut dyn Store, rows: &mut Rows, number: u64, value: Option<Bytes>) {
    store.put(Table::State, &name(number), value.as_deref());
    match value {
        Some(value) => rows.insert((Table::State, name(number)), value),
        None => rows.remove(&(Table::State, name(number))),
    };
}

/// As a snapshot is copied in, with no other call.
fn add_states(store: &mut dyn Store, numbers: Range<u64>, rows: &mut Rows) {
    for number in numbers {
        put(store, rows, number, Some(filler(!number, 48)));
        eventually(|| !store.is_congested());
    }
}

fn has(store: &mut dyn Store, number: u64) -> bool {
    store.has_state(store.hasher().key(&name(number)))
}

fn fetch(store: &mut dyn Store, number: u64, pin: &Pin) -> u64 {
    store.fetch(&[(Table::State, store.hasher().key(&name(number)))], pin)
}

/// Reads a state as a lane does.
fn read(store: &mut dyn Store, number: u64) -> Result<Option<Bytes>, Damaged> {
    let pin = Pin::default();
    if !has(store, number) {
        let ticket = fetch(store, number, &pin);
        eventually(|| store.fetched() >= ticket);
        assert!(has(store, number));
    }
    Ok(store.get(Table::State, &name(number))?.map(|value| value.to_vec().into()))
}

#[track_caller]
fn assert_states(store: &mut dyn Store, numbers: Range<u64>, rows: &Rows) {
    for number in numbers {
        assert_eq!(read(store, number).unwrap().as_ref(), rows.get(&(Table::State, name(number))));
    }
}

#[test]
fn a_cache_of_a_few_rows_matches_a_model_while_fetches_race_with_writes() {
    const KEYS: u64 = 200;
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let mut rows = Rows::new();
    for _restart in 0..4 {
        let mut disk = lane_within(dir.path(), 16 << 10);
        let (mut store, mut fetches) = (disk.open(SHARD).store, VecDeque::new());
        for serial in 0..10_000 {
            let number = rng.random_range(0..KEYS);
            let value = Some(filler(serial, rng.random_range(0..300))).filter(|_| serial % 7 > 0);
            match rng.random_range(0..100) {
                0..40 => put(&mut *store, &mut rows, number, value),
                40..60 if store.has_cold_states() => {
                    let pin = Pin::default();
                    fetches.push_back((number, fetch(&mut *store, number, &pin), pin));
                    if rng.random() {
                        put(&mut *store, &mut rows, number, value);
                    }
                }
                // Its fetch may still be on its way.
                60..65 => _ = fetches.pop_back(),
                65..68 => {
                    for (number, ticket, _pin) in fetches.drain(..fetches.len() / 2) {
                        eventually(|| store.fetched() >= ticket);
                        assert!(has(&mut *store, number), "a pinned row has left");
                    }
                }
                68..70 => eventually(|| !store.is_congested()),
                _ => {
                    let found = store.get(Table::State, &name(number)).unwrap();
                    let expected = rows.get(&(Table::State, name(number)));
                    assert_eq!(found.as_deref(), expected.map(|it| &it[..]));
                }
            }
        }
        assert!(store.has_cold_states());
        assert_states(&mut *store, 0..KEYS, &rows);
        assert!(drain(store.scan()).unwrap() == rows);
        save(&mut *store, "head");
    }
}

#[test]
fn states_stay_within_the_budget_and_a_restart_loads_them_only_if_they_fit() {
    let (dir, mut rows) = (tempfile::tempdir().unwrap(), Rows::new());
    let mut disk = lane_within(dir.path(), BUDGET);
    let mut store = disk.open(SHARD).store;
    for start in (0..5000).step_by(100) {
        add_states(&mut *store, start..start + 100, &mut rows);
        assert!(disk.memory().unwrap().states < BUDGET);
    }
    save(&mut *store, "head");
    drop((store, disk));
    for (budget, is_cold) in [(BUDGET, true), (64 * BUDGET, false)] {
        let mut disk = lane_within(dir.path(), budget);
        let mut store = disk.open(SHARD).store;
        assert_eq!(store.has_cold_states(), is_cold);
        assert_eq!(disk.memory().unwrap().states == 0, is_cold);
        assert_states(&mut *store, 0..6000, &rows);
        let memory = disk.memory().unwrap();
        assert!(memory.states < budget && memory.unfetched_states == 0, "{memory:?}");
        assert_eq!(memory.fetched_states >= 5000, is_cold);
    }
}

#[test]
fn busy_states_stay_while_an_idle_store_gives_up_its_room() {
    let (dir, mut rows) = (tempfile::tempdir().unwrap(), Rows::new());
    let mut disk = lane_within(dir.path(), 4 * BUDGET);
    let (mut busy, mut idle) = (disk.open(SHARD).store, disk.open(ShardId(1)).store);
    add_states(&mut *idle, 0..1000, &mut Rows::new());
    save(&mut *idle, "head");
    assert!(!idle.has_cold_states());
    for number in 0..8000 {
        add_states(&mut *busy, number..number + 1, &mut rows);
        read(&mut *busy, number % 20).unwrap();
        while idle.evict() {}
    }
    // A complete cache does not note what is read, so each may have left once.
    assert!(disk.memory().unwrap().fetched_states <= 20);
    assert!((0..1000).all(|number| !has(&mut *idle, number)));
}

#[test]
fn a_state_that_cannot_be_read_is_damaged_and_never_absent() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = lane_within(dir.path(), BUDGET).open(SHARD).store;
    add_states(&mut *store, 0..2000, &mut Rows::new());
    save(&mut *store, "head");
    drop(store);
    let mut store = lane_within(dir.path(), BUDGET).open(SHARD).store;
    for run in files(dir.path(), ".run") {
        // A merge may have just deleted it.
        _ = fs::metadata(&run).map(|_| flip_a_bit(&run, 40));
    }
    let reads = Vec::from_iter((0..2000).map(|number| read(&mut *store, number)));
    assert!(reads.iter().any(Result::is_err) && !reads.contains(&Ok(None)));
}

#[test]
fn a_fork_of_a_cold_store_has_its_unsaved_changes_and_sheds_cold_rows() {
    let (dir, mut rows) = (tempfile::tempdir().unwrap(), Rows::new());
    let mut disk = lane_within(dir.path(), BUDGET);
    let mut parent = disk.open(SHARD).store;
    add_states(&mut *parent, 0..4000, &mut rows);
    for number in 0..10 {
        put(&mut *parent, &mut rows, number, (number > 4).then(|| "new".into()));
    }
    let mut child = staged(&mut *disk, &parent.fork());
    assert!(child.has_cold_states());
    assert_states(&mut *child, 0..4100, &rows);

    let whole = 4000 * 64;
    let comes_to = |store: &mut dyn Store, bytes: u64| {
        eventually(|| !store.evict() && store.state_bytes() > 0);
        assert!((bytes / 2..bytes * 2).contains(&store.state_bytes()), "{}", store.state_bytes());
    };
    comes_to(&mut *child, whole);
    child.shed(Arc::new(|_, key, _| key[0] % 4 > 0));
    assert_eq!(child.state_bytes(), 0);
    comes_to(&mut *child, whole / 4);
}

#[test]
fn the_states_of_the_oldest_format_can_be_cold() {
    let dir = copy_of(Path::new(super::formats::FORMAT_2));
    let mut store = lane_within(dir.path(), 2 << 10).open(SHARD).store;
    assert!(store.has_cold_states());
    assert_states(&mut *store, 0..50, &numbered_rows(0..40).collect());
    // Its runs have no locators until they are merged.
    eventually(|| (1000..1100).any(|number| has(&mut *store, number)));
    assert_states(&mut *store, 0..50, &numbered_rows(0..40).collect());
}

#[test]
fn a_book_that_outgrows_the_budget_exceeds_it_until_it_shrinks() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane_within(dir.path(), BUDGET);
    let mut store = disk.open(SHARD).store;
    for value in [Some(&[7; 100][..]), None] {
        (0..300).for_each(|number| store.put(Table::Metadata, &name(number), value));
        save(&mut *store, "head");
        store.evict();
        assert_eq!(disk.memory().unwrap().is_exceeded(), value.is_some());
    }
}

#[test]
fn a_lenient_fetch_brings_only_some_bytes() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = lane_within(dir.path(), BUDGET).open(SHARD).store;
    add_states(&mut *store, 0..2000, &mut Rows::new());
    save(&mut *store, "head");
    drop(store);
    let mut store = lane_within(dir.path(), BUDGET).open(SHARD).store;
    let (names, hasher) = (Vec::from_iter((0..100).map(name)), store.hasher());
    let keys = Vec::from_iter(names.iter().map(|it| (Table::State, hasher.key(it))));
    for (pin, expected) in [(Pin::lenient(), 1024_usize.div_ceil(48)), (Pin::default(), 100)] {
        let ticket = store.fetch(&keys, &pin);
        eventually(|| store.fetched() == ticket);
        assert_eq!((0..100).filter(|number| has(&mut *store, *number)).count(), expected);
    }
}
