use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_proto::disk::Ballot;

use super::log::ModelLog;
use super::*;
use crate::Error;
use crate::directory::{FORMAT, format_line};

fn damage(path: &Path, rng: &mut ChaCha8Rng) {
    let mut bytes = fs::read(path).unwrap();
    let at = rng.random_range(0..bytes.len());
    let sector = at..bytes.len().min(at + 512);
    match rng.random_range(0..7) {
        0 => return fs::remove_file(path).unwrap(),
        1 => bytes.truncate(at),
        2 => bytes[sector].fill(0),
        3 => rng.fill(&mut bytes[sector]),
        4 => bytes.copy_within(sector, at / 2),
        _ => bytes[at] ^= 1 << rng.random_range(0..8),
    }
    fs::write(path, bytes).unwrap();
}

fn damaged_copy(original: &Path, part: &str, seed: u64) -> tempfile::TempDir {
    let copy = copy_of(original);
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    for _ in 0..rng.random_range(1..=2) {
        let mut victims = files(copy.path(), part);
        victims.retain(|file| file.metadata().unwrap().len() > 0);
        damage(victims.choose(&mut rng).unwrap(), &mut rng);
    }
    copy
}

pub fn flip_a_bit(path: &Path, at: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[at] ^= 2;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_damaged_log_is_part_of_a_state_that_it_once_had() {
    let original = tempfile::tempdir().unwrap();
    let mut disk = lane(original.path());
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut history = vec![ModelLog::default()];
    let mut next = 1;
    for term in 1..300 {
        let change = match rng.random_range(0..20) {
            0 => LogWrite::Ballot(Ballot { term, disk: 1 }),
            1 if next > 50 => LogWrite::Compact(next - 50),
            choice => {
                // Some appends replace a tail, which a log with a hole in it would bring back.
                next = if choice == 2 && next > 5 { next - 4 } else { next + 1 };
                LogWrite::Append(vec![entry(next, term, 300)])
            }
        };
        history.push(history.last().unwrap().clone());
        history.last_mut().unwrap().apply(&change);
        write(&mut *disk, SHARD, change);
    }
    drop(disk);

    let mut partly_kept = 0;
    for seed in 0..100 {
        let copy = damaged_copy(original.path(), ".segment", seed);
        let mut disk = lane(copy.path());
        let mut found = ModelLog::read(&mut *disk, SHARD);
        let matches =
            |then: &ModelLog| then.ballot == found.ballot && then.entries.ends_with(&found.entries);
        assert!(history.iter().any(matches), "seed {seed}");
        partly_kept += u32::from(!found.entries.is_empty() && Some(&found) != history.last());

        // What was cut off must not come back, and must not hide what is written now.
        let next = found.entries.last().map_or(1, |last| last.index + 1);
        let append = LogWrite::Append(vec![entry(next, 1000, 300)]);
        found.apply(&append);
        write(&mut *disk, SHARD, append);
        drop(disk);
        assert_eq!(ModelLog::read(&mut *lane(copy.path()), SHARD), found, "seed {seed}");
    }
    assert!(partly_kept > 30, "only {partly_kept} logs were partly kept");
}

#[test]
fn an_entry_that_rots_after_the_start_is_not_served() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane(dir.path());
    write(&mut *disk, SHARD, LogWrite::Append(vec![entry(1, 1, 1000), entry(2, 1, 1000)]));
    flip_a_bit(&files(dir.path(), ".segment")[0], 500);
    assert!(disk.read(SHARD, 1..3, 10_000).unwrap_err().0.contains("entry 1 of shard 7"));
    assert_eq!(disk.read(SHARD, 2..3, 10_000), Ok(vec![entry(2, 1, 1000)]));
}

#[test]
fn a_damaged_store_is_empty_or_says_so() {
    let original = tempfile::tempdir().unwrap();
    let mut store = lane(original.path()).open(SHARD).store;
    let mut rows = Rows::new();
    fill(&mut *store, 0..70, &mut rows);
    save(&mut *store, "head");
    drop(store);

    let (mut empty, mut refused) = (0, 0);
    for seed in 0..100 {
        let copy = damaged_copy(original.path(), "stores", seed);
        let mut disk = lane(copy.path());
        let mut opened = disk.open(SHARD);
        let expected = if opened.head.is_some() { rows.clone() } else { Rows::new() };
        for row @ (table, key) in rows.keys() {
            if let Ok(value) = opened.store.get(*table, key) {
                assert_eq!(value.as_deref(), expected.get(row).map(|v| &v[..]), "seed {seed}");
            }
        }
        match drain(opened.store.scan()) {
            Ok(found) => assert_eq!(found, expected, "seed {seed}"),
            Err(_) => refused += 1,
        }
        empty += u32::from(opened.head.is_none());

        let mut repaired = disk.stage(SHARD);
        save(&mut *repaired, "repaired");
        drop((repaired, opened.store, disk));
        assert_eq!(lane(copy.path()).open(SHARD).head, Some("repaired".into()), "seed {seed}");
        assert!(files(copy.path(), ".run").is_empty(), "seed {seed}");
    }
    assert!(empty > 0 && refused > 0, "{empty} were empty and {refused} refused");
}

#[test]
fn damage_that_a_merge_finds_fails_every_read() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane(dir.path());
    let mut store = disk.open(SHARD).store;
    fill(&mut *store, 0..5, &mut Rows::new());
    save(&mut *store, "head");
    files(dir.path(), ".run").iter().for_each(|run| flip_a_bit(run, 40));
    fill(&mut *store, 5..200, &mut Rows::new());
    eventually(|| store.get(Table::State, b"any key").is_err());
    assert!(store.check().is_err());

    // Its own checkpoint never ends, and does not stand in the way of its replacement's.
    store.checkpoint("lost".into());
    let mut repaired = disk.stage(SHARD);
    save(&mut *repaired, "repaired");
    assert!(store.is_saving());
    drop((store, repaired, disk));
    assert_eq!(lane(dir.path()).open(SHARD).head, Some("repaired".into()));
}

#[test]
fn a_newer_format_is_refused_and_a_flipped_bit_is_not() {
    let dir = tempfile::tempdir().unwrap();
    write(&mut *lane(dir.path()), SHARD, LogWrite::Append(vec![entry(1, 1, 10)]));
    let format = dir.path().join("format");
    flip_a_bit(&format, "twinrun-storage ".len());
    assert_eq!(lane(dir.path()).open(SHARD).log, 1..2);
    assert_eq!(fs::read_to_string(&format).unwrap(), format_line(FORMAT));

    fs::write(&format, format_line(FORMAT + 1)).unwrap();
    let refusal = Storage::open(dir.path(), Options::default()).err();
    assert!(matches!(refusal, Some(Error::UnknownFormat { found, .. }) if found == FORMAT + 1));
}

#[test]
fn a_directory_is_locked_until_its_last_store_is_dropped() {
    let dir = tempfile::tempdir().unwrap();
    let store = lane(dir.path()).open(SHARD).store;
    assert!(matches!(Storage::open(dir.path(), Options::default()), Err(Error::Locked(_))));
    drop(store);
    assert!(Storage::open(dir.path(), Options::default()).is_ok());
}
