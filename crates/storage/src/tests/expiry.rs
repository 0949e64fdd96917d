//! Dated rows go as whole files.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_proto::disk::Expiry;
use twinrun_proto::time::Date;

use super::*;

const KEEP_S: u32 = 16;

fn key(date: u32, number: u64) -> Bytes {
    [&date.to_be_bytes()[..], &filler(number, 16)].concat().into()
}

#[test]
fn a_dated_table_levels_off_and_keeps_every_row_that_has_not_expired() {
    let dir = tempfile::tempdir().unwrap();
    let mut rows = Rows::new();
    for seconds in [100..150, 150..200] {
        let mut store = lane(dir.path()).open(SHARD).store;
        for now in seconds {
            let before = Date(now - KEEP_S);
            store.expire(Table::DatedIds, Expiry { before, period_s: 4 });
            for number in 0..100 {
                // A few keys come late.
                let date = if number == 7 { before.0 } else { now };
                let key = key(date, u64::from(now) << 8 | number);
                store.put(Table::DatedIds, &key, Some(&filler(number, 8)));
                rows.insert((Table::DatedIds, key), filler(number, 8));
            }
            rows.retain(|(table, key), _| table.date_of(key) >= Some(before));
            eventually(|| !store.is_congested());
        }
        save(&mut *store, "head");
        for ((table, key), value) in &rows {
            assert_eq!(store.get(*table, key).unwrap().as_deref(), Some(&value[..]));
        }
        let stored = drain(store.scan()).unwrap().len();
        assert!(stored <= 100 * (KEEP_S as usize + 6), "{stored}");
    }
}

#[test]
fn runs_of_rows_that_do_not_compress_reuse_the_files_of_expired_ones() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let mut store = lane(dir.path()).open(SHARD).store;
    for now in 1..=30 {
        store.expire(Table::DatedIds, Expiry { before: Date(now), period_s: 1 });
        store.put(Table::DatedIds, &key(now, 0), Some(&rng.random::<[u8; 1000]>()));
        save(&mut *store, "head");
    }
    let spares = files(dir.path(), ".spare").len();
    assert!(spares < 10, "{spares}");
}

#[test]
fn a_file_is_deleted_only_by_the_first_checkpoint_after_its_expiry() {
    let dir = tempfile::tempdir().unwrap();
    for is_saved_afterwards in [false, true] {
        let mut store = lane(dir.path()).open(SHARD).store;
        store.put(Table::DatedIds, &key(5, 1), Some(b"row"));
        store.checkpoint("head".into());
        store.expire(Table::DatedIds, Expiry { before: Date(6), period_s: 1 });
        eventually(|| !store.is_saving());
        if is_saved_afterwards {
            save(&mut *store, "later");
        }
        drop(store);
        let stored = drain(lane(dir.path()).open(SHARD).store.scan()).unwrap().len();
        let expected = usize::from(!is_saved_afterwards);
        assert_eq!((stored, files(dir.path(), ".run").len()), (expected, expected));
    }
}
