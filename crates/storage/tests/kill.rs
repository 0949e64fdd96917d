//! Kills a process that is writing, and checks that all it had confirmed is there.
//!
//! The victim is this test binary, run again with a directory in its environment.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, thread};

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Disk, LogEntry, LogWrite, Opened, Store, Table};
use twinrun_storage::{Options, Storage};

const VICTIM_DIR: &str = "TWINRUN_VICTIM_DIR";
const SHARD: ShardId = ShardId(0);

fn data(index: u64) -> Bytes {
    index.to_le_bytes().repeat(500).into()
}

/// Entry `index` overwrites one state row, adds an ID, and replaces the previous book row.
fn apply(store: &mut dyn Store, index: u64) {
    store.put(Table::State, b"last", Some(&data(index)));
    store.put(Table::Ids, &index.to_le_bytes(), Some(&data(index)));
    store.put(Table::Book, &index.to_le_bytes(), Some(&data(index)));
    store.put(Table::Book, &(index - 1).to_le_bytes(), None);
}

fn checkpointed(opened: &Opened) -> u64 {
    opened.head.as_ref().map_or(0, |head| u64::from_le_bytes(*head.first_chunk().unwrap()))
}

fn write_until_killed(dir: &str) {
    let this = thread::current();
    let mut disk = Storage::open(dir, Options::default()).unwrap().lane(move || this.unpark());
    let mut opened = disk.open(SHARD);
    let mut saving = checkpointed(&opened);
    let next = opened.log.end.max(saving + 1);
    (saving + 1..next).for_each(|index| apply(&mut *opened.store, index));
    for index in next.. {
        let entry = LogEntry { index, term: 1, data: data(index) };
        let ticket = disk.write(vec![(SHARD, LogWrite::Append(vec![entry]))]);
        while disk.synced() < ticket {
            thread::park();
        }
        println!("confirmed {index}");
        apply(&mut *opened.store, index);
        if !opened.store.is_saving() {
            disk.write(vec![(SHARD, LogWrite::Compact(saving))]);
            opened.store.checkpoint(data(index));
            saving = index;
        }
    }
}

fn check(dir: &std::path::Path, confirmed: u64) -> u64 {
    let mut disk = Storage::open(dir, Options::default()).unwrap().lane(|| {});
    let mut opened = disk.open(SHARD);
    let saved = checkpointed(&opened);
    for index in saved + 1..=confirmed {
        assert!(opened.log.contains(&index));
        assert_eq!(disk.read(SHARD, index..index + 1, 0).unwrap()[0].data, data(index));
    }
    let mut get = |table, key: &[u8]| {
        opened.store.get(table, key).unwrap().map(|value| Bytes::copy_from_slice(&value))
    };
    assert_eq!(get(Table::State, b"last"), (saved > 0).then(|| data(saved)));
    for index in 1..confirmed + 10 {
        assert_eq!(get(Table::Ids, &index.to_le_bytes()), (index <= saved).then(|| data(index)));
        assert_eq!(get(Table::Book, &index.to_le_bytes()), (index == saved).then(|| data(index)));
    }
    saved
}

#[test]
fn a_killed_process_loses_nothing_that_it_confirmed() {
    if let Ok(dir) = env::var(VICTIM_DIR) {
        return write_until_killed(&dir);
    }
    let dir = tempfile::tempdir().unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut saved = 0;
    for _ in 0..20 {
        let mut victim = Command::new(env::current_exe().unwrap());
        victim.args(["--nocapture", "--quiet"]).env(VICTIM_DIR, dir.path()).stdout(Stdio::piped());
        let mut victim = victim.spawn().unwrap();
        let lines = BufReader::new(victim.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut confirmed = lines.filter_map(|line| line.strip_prefix("confirmed ")?.parse().ok());
        let seen = confirmed.nth(rng.random_range(0..100)).expect("the victim keeps writing");
        thread::sleep(Duration::from_micros(rng.random_range(0..2000)));
        victim.kill().unwrap();
        victim.wait().unwrap();
        saved = check(dir.path(), confirmed.last().unwrap_or(seen));
    }
    assert!(saved > 0, "no checkpoint was ever saved");
}
