//! Damage that only a restart would read is found while the keeper runs.

use std::os::unix::fs::FileExt;

use super::log::ModelLog;
use super::*;

fn flip_in_place(path: &Path, at: usize) {
    let byte = fs::read(path).unwrap()[at] ^ 4;
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[byte], at as u64).unwrap();
}

fn flip_near_the_end(path: &Path) {
    flip_in_place(path, fs::read(path).unwrap().iter().rposition(|it| *it != 0).unwrap() - 2);
}

fn delete(path: &Path) {
    fs::remove_file(path).unwrap();
}

#[test]
fn a_checkpoint_that_would_not_load_fails_its_store() {
    for part in ["manifest", ".run"] {
        for damage in [flip_near_the_end, delete] {
            let dir = tempfile::tempdir().unwrap();
            let mut disk = lane(dir.path());
            let mut store = disk.stage(SHARD);
            fill(&mut *store, 0..5, &mut Rows::new());
            save(&mut *store, "first");
            store.verify_checkpoint();
            // Jobs run in order, so this one ends after the check.
            save(&mut *store, "second");
            store.check().unwrap();

            files(dir.path(), part).iter().for_each(|file| damage(file));
            store.verify_checkpoint();
            eventually(|| store.check().is_err());
        }
    }
}

#[test]
fn a_damaged_log_segment_is_replaced_before_a_restart_can_cut_the_log_there() {
    let header: fn(&Path) = |path| flip_in_place(path, 10);
    for (damage, entries) in [(header, 1), (header, 30), (delete, 1), (delete, 30)] {
        let dir = tempfile::tempdir().unwrap();
        let sizes = Sizes { scrub_interval: Duration::from_millis(5), ..TINY };
        let mut disk =
            Storage::open_sized(dir.path(), Options::default(), sizes).unwrap().lane(|| {});
        let written: Vec<_> = (1..=entries).map(|index| entry(index, 1, 300)).collect();
        for entry in &written {
            write(&mut disk, SHARD, LogWrite::Append(vec![entry.clone()]));
        }
        let segments = files(dir.path(), ".segment");
        let victim = &segments[segments.len() / 2];
        damage(victim);

        eventually(|| files(dir.path(), ".segment").first().is_some_and(|oldest| oldest > victim));
        // A deleted segment does not show when it has left the log. That takes two batches at most.
        (0..2).for_each(|_| write(&mut disk, SHARD, LogWrite::Compact(0)));
        drop(disk);
        assert!(ModelLog::read(&mut *lane(dir.path()), SHARD).entries == written);
    }
}
