use std::sync::Arc;

use twinrun_proto::Seal;
use twinrun_proto::parcels::Filled;

use super::*;

fn term(table: Table, key: &[u8], value: &[u8]) -> u64 {
    Seal::of(&(table, key, value)).0
}

fn sum_of(rows: &Rows) -> u64 {
    rows.iter().fold(0, |sum, ((table, key), value)| sum.wrapping_add(term(*table, key, value)))
}

fn is_left_out(_: Table, key: &[u8], _: &[u8]) -> bool {
    key[0].is_multiple_of(5)
}

/// Returns them with the rows that they should have.
fn parcels_of_a_store() -> (Vec<Bytes>, Rows) {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane(dir.path());
    let (mut store, mut rows) = (disk.open(SHARD).store, Rows::new());
    fill(&mut *store, 0..300, &mut rows);
    let ((table, deleted), _) = rows.pop_last().unwrap();
    store.put(table, &deleted, None);
    let mut packing = store.parcels(Arc::new(is_left_out), 500);
    fill(&mut *store, 300..400, &mut Rows::new());

    let mut parcels = Vec::new();
    eventually(|| packing.next().unwrap().map(|it| parcels.push(it)).is_none());
    rows.retain(|(table, key), value| !is_left_out(*table, key, value));
    (parcels, rows)
}

fn unpacked(disk: &mut dyn Disk, parcels: Vec<Bytes>) -> Filled {
    let mut filling = disk.stage_filling(SHARD, Arc::new(term));
    for parcel in parcels {
        eventually(|| !filling.is_congested());
        filling.add(parcel);
    }
    assert!(filling.poll().unwrap().is_none(), "it has ended before it was closed");
    filling.close();
    let mut filled = None;
    eventually(|| {
        filled = filling.poll().unwrap();
        filled.is_some()
    });
    filled.unwrap()
}

#[test]
fn a_store_that_is_filled_from_parcels_has_the_rows_of_one_moment_after_a_restart() {
    let ((parcels, rows), dir) = (parcels_of_a_store(), tempfile::tempdir().unwrap());
    let mut disk = lane(dir.path());
    let Filled { mut store, sum } = unpacked(&mut *disk, parcels);
    assert_eq!(sum, sum_of(&rows));
    save(&mut *store, "head");
    drop((store, disk));
    assert_rows(&mut *lane(dir.path()).open(SHARD).store, &rows);
}

#[test]
fn a_damaged_or_missing_parcel_shows_in_the_sum() {
    let ((mut parcels, rows), dir) = (parcels_of_a_store(), tempfile::tempdir().unwrap());
    parcels.retain(|it| !it.is_empty());
    let mut disk = lane(dir.path());
    let sound = &parcels[1];
    let flipped = |at: usize| {
        let mut bytes = sound.to_vec();
        bytes[at] ^= 0x40;
        Bytes::from(bytes)
    };
    for damaged in
        [Bytes::new(), sound.slice(..9), flipped(0), flipped(4), flipped(sound.len() - 1)]
    {
        let mut parcels = parcels.clone();
        parcels[1] = damaged;
        assert_ne!(unpacked(&mut *disk, parcels).sum, sum_of(&rows));
    }
}
