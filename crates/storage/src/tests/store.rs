use proptest::prelude::*;

use super::*;

#[derive(Clone, Debug)]
enum Step {
    Put { table: usize, key: u64, bytes: usize },
    Delete { table: usize, key: u64 },
    Book { keys: (u64, u64), limit: usize },
    Checkpoint,
    Scan,
    Reopen,
    Restart,
}

const KEYS: u64 = 60;

fn key(number: u64) -> Bytes {
    filler(number, if number % 10 == 9 { 200 } else { number as usize })
}

fn step() -> impl Strategy<Value = Step> {
    let row = || (0..Table::AGREED.len(), 0..KEYS);
    let bytes = prop_oneof![4 => Just(40), 4 => 0..130usize, 2 => 250..260usize, 1 => Just(3000)];
    prop_oneof![
        200 => (row(), bytes).prop_map(|((table, key), bytes)| Step::Put { table, key, bytes }),
        80 => row().prop_map(|(table, key)| Step::Delete { table, key }),
        10 => ((0..KEYS, 0..KEYS), 0..20usize).prop_map(|(keys, limit)| Step::Book { keys, limit }),
        6 => Just(Step::Checkpoint),
        2 => Just(Step::Scan),
        1 => Just(Step::Reopen),
        1 => Just(Step::Restart),
    ]
}

fn assert_holds(store: &mut dyn Store, model: &Rows) {
    for (table, key) in Table::AGREED.into_iter().flat_map(|t| (0..KEYS).map(move |k| (t, key(k))))
    {
        store.warm(table, &[store.hasher().key(&key[..]).hash]);
        assert_eq!(
            store.get(table, &key).unwrap().as_deref(),
            model.get(&(table, key)).map(|v| &v[..])
        );
    }
}

proptest! {
    #![proptest_config(seeded(16))]

    #[test]
    fn a_store_matches_a_model(steps in prop::collection::vec(step(), 1..1500)) {
        let dir = tempfile::tempdir().unwrap();
        let mut disk = lane(dir.path());
        let mut store = disk.open(SHARD).store;
        let mut model = Rows::new();
        let mut saved = (None, Rows::new());
        let mut scans = Vec::new();
        for (serial, step) in (0..).zip(steps.into_iter().chain([Step::Restart])) {
            match step {
                Step::Put { table, key: number, bytes } => {
                    store.put(Table::AGREED[table], &key(number), Some(&filler(serial, bytes)));
                    model.insert((Table::AGREED[table], key(number)), filler(serial, bytes));
                }
                Step::Delete { table, key: number } => {
                    store.put(Table::AGREED[table], &key(number), None);
                    model.remove(&(Table::AGREED[table], key(number)));
                }
                Step::Book { keys: (start, end), limit } => {
                    let keys = key(start)..key(end);
                    let rows = store.book(&keys.start..&keys.end, limit).unwrap();
                    let found = rows.into_iter().map(|row| ((row.table, row.key), row.value));
                    let wanted = model.clone().into_iter();
                    let wanted = wanted.filter(|((t, key), _)| *t == Table::Metadata && keys.contains(key));
                    prop_assert!(found.eq(wanted.take(limit)));
                }
                // Later steps run while the checkpoint is being saved and the scan is being read.
                Step::Checkpoint => {
                    eventually(|| !store.is_saving());
                    store.checkpoint(filler(serial, 8));
                    saved = (Some(filler(serial, 8)), model.clone());
                }
                Step::Scan => scans.push((store.scan(), model.clone())),
                Step::Reopen | Step::Restart => {
                    eventually(|| !store.is_saving());
                    drop(store);
                    if matches!(step, Step::Restart) {
                        for (scan, rows) in scans.drain(..) {
                            prop_assert_eq!(drain(scan), Ok(rows));
                        }
                        drop(disk);
                        disk = lane(dir.path());
                    }
                    let opened = disk.open(SHARD);
                    prop_assert_eq!(&opened.head, &saved.0);
                    (store, model) = (opened.store, saved.1.clone());
                }
            }
            assert_holds(&mut *store, &model);
        }
    }
}

fn contents(dir: &Path) -> (Option<Bytes>, Rows) {
    let mut opened = lane(dir).open(SHARD);
    (opened.head, drain(opened.store.scan()).unwrap())
}

#[test]
fn a_staged_store_takes_over_at_its_first_checkpoint() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane(dir.path());
    let (mut old, mut staged) = (disk.open(SHARD).store, disk.stage(SHARD));
    let mut rows = Rows::new();
    fill(&mut *staged, 100..300, &mut rows);
    fill(&mut *old, 0..50, &mut Rows::new());
    save(&mut *old, "old");
    save(&mut *staged, "staged");
    save(&mut *old, "too late");
    assert_eq!(old.get(Table::Ids, &filler(1, 16)), Ok(Some(filler(!1, 40).to_vec().into())));
    drop((old, staged, disk));
    assert_eq!(contents(dir.path()), (Some("staged".into()), rows));
}

#[test]
fn a_staged_store_spills_and_leaves_nothing_if_dropped() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane(dir.path());
    let (mut old, mut staged) = (disk.open(SHARD).store, disk.stage(SHARD));
    let mut rows = Rows::new();
    fill(&mut *old, 0..5, &mut rows);
    save(&mut *old, "old");
    let before = files(dir.path(), ".run");
    fill(&mut *staged, 100..300, &mut Rows::new());
    eventually(|| files(dir.path(), ".run").len() > before.len());
    drop(staged);
    eventually(|| files(dir.path(), ".run") == before);
    drop((old, disk));
    assert_eq!(contents(dir.path()), (Some("old".into()), rows));
}

#[test]
fn a_removed_shard_is_empty_at_once_and_its_files_go() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane(dir.path());
    let mut store = disk.open(SHARD).store;
    fill(&mut *store, 0..200, &mut Rows::new());
    save(&mut *store, "head");
    disk.remove(SHARD, Default::default());
    save(&mut *store, "too late");
    drop(store);
    assert_eq!(disk.open(SHARD).head, None);
    eventually(|| files(dir.path(), "stores").is_empty());
    drop(disk);
    assert_eq!(contents(dir.path()), (None, Rows::new()));
}

#[test]
fn a_value_of_a_mebibyte_survives_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = lane(dir.path()).open(SHARD).store;
    let rows: Rows = Table::AGREED.map(|table| ((table, "key".into()), filler(9, 1 << 20))).into();
    rows.iter().for_each(|((table, key), value)| store.put(*table, key, Some(value)));
    save(&mut *store, "head");
    drop(store);
    assert!(contents(dir.path()).1 == rows);
}
