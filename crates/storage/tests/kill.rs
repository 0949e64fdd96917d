//! Kills a process that is writing, cuts its power or fails its syncs, and checks that all it had
//! confirmed is there.
//!
//! The victim is this test binary, run again with a directory in its environment.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, fs, thread};

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Disk, LogEntry, LogWrite, Opened, Store, Table};
use twinrun_storage::{Options, Storage};

const VICTIM_DIR: &str = "TWINRUN_VICTIM_DIR";
/// Makes the victim save no checkpoints, so that the sync that fails is the log's.
const LOG_ONLY: &str = "log-only";
const SHARD: ShardId = ShardId(0);

fn data(index: u64) -> Bytes {
    index.to_le_bytes().repeat(500).into()
}

/// Entry `index` overwrites one state row, adds an ID, and replaces the previous book row.
fn apply(store: &mut dyn Store, index: u64) {
    store.put(Table::State, b"last", Some(&data(index)));
    store.put(Table::Ids, &index.to_le_bytes(), Some(&data(index)));
    store.put(Table::Metadata, &index.to_le_bytes(), Some(&data(index)));
    store.put(Table::Metadata, &(index - 1).to_le_bytes(), None);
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
        if !opened.store.is_saving() && !dir.ends_with(LOG_ONLY) {
            disk.write(vec![(SHARD, LogWrite::Compact(saving))]);
            opened.store.checkpoint(data(index));
            saving = index;
        }
    }
}

fn check(dir: &Path, confirmed: u64) -> u64 {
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
        assert_eq!(
            get(Table::Metadata, &index.to_le_bytes()),
            (index == saved).then(|| data(index))
        );
    }
    saved
}

/// The victim, and the entries that it confirms.
fn start_a_writer(dir: &Path) -> (Child, impl Iterator<Item = u64> + use<>) {
    let mut victim = Command::new(env::current_exe().unwrap());
    victim.args(["--nocapture", "--quiet"]).env(VICTIM_DIR, dir).stdout(Stdio::piped());
    let mut victim = victim.spawn().unwrap();
    let lines = BufReader::new(victim.stdout.take().unwrap()).lines().map(Result::unwrap);
    (victim, lines.filter_map(|line| line.strip_prefix("confirmed ")?.parse().ok()))
}

/// Returns the last entry that the victim confirmed.
fn kill_a_writer(dir: &Path, most_entries: usize, rng: &mut ChaCha8Rng) -> u64 {
    try_to_kill_a_writer(dir, most_entries, rng).expect("the victim keeps writing").1
}

/// The first and the last entry that the victim confirmed, or `None` if it ended by itself.
fn try_to_kill_a_writer(
    dir: &Path,
    most_entries: usize,
    rng: &mut ChaCha8Rng,
) -> Option<(u64, u64)> {
    let (mut victim, confirmed) = start_a_writer(dir);
    let mut confirmed = confirmed.peekable();
    let first = confirmed.peek().copied();
    let seen = confirmed.nth(rng.random_range(0..most_entries));
    thread::sleep(Duration::from_micros(rng.random_range(0..2000)));
    victim.kill().unwrap();
    victim.wait().unwrap();
    first.zip(seen.map(|seen| confirmed.last().unwrap_or(seen)))
}

/// Until the next mount, some kernels fail every read of a block that they could not write back.
fn has_unreadable_segment(dir: &Path) -> bool {
    let mut files = fs::read_dir(dir.join("log")).unwrap();
    files.any(|file| fs::read(file.unwrap().path()).is_err())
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
        saved = check(dir.path(), kill_a_writer(dir.path(), 100, &mut rng));
    }
    assert!(saved > 0, "no checkpoint was ever saved");
}

fn run(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?} failed");
}

/// An ext4 file system that writes to its image only when it is told to sync.
struct Mounted<'a>(&'a Path);

impl<'a> Mounted<'a> {
    fn new(image: &Path, at: &'a Path) -> Self {
        run(Command::new("mount").args(["-o", "loop,commit=600"]).args([image, at]));
        Self(at)
    }

    fn tmpfs(size: &str, at: &'a Path) -> Self {
        run(Command::new("mount").args(["-t", "tmpfs", "-o", size, "tmpfs"]).arg(at));
        Self(at)
    }
}

impl Drop for Mounted<'_> {
    /// Files that the test has closed can stay open a little longer: in a store's background thread, or
    /// in a child that the other test has forked and that has yet to run its program.
    fn drop(&mut self) {
        for _ in 0..600 {
            if Command::new("umount").arg(self.0).output().unwrap().status.success() {
                return;
            }
            thread::sleep(Duration::from_millis(100));
        }
        run(Command::new("umount").arg(self.0));
    }
}

/// A copy of a mounted image lacks all that was not synced, as a disk does after a power cut.
#[test]
#[ignore = "mounts images, and so needs root"]
fn a_power_cut_loses_nothing_that_was_confirmed() {
    let scratch = tempfile::tempdir().unwrap();
    let [image, cut, at] = ["image", "cut", "at"].map(|name| scratch.path().join(name));
    let copy = |from: &Path, to: &Path| run(Command::new("cp").args([from, to]));
    fs::create_dir(&at).unwrap();
    let eager = "lazy_itable_init=0,lazy_journal_init=0";
    run(Command::new("mkfs.ext4").args(["-q", "-E", eager]).arg(&cut).arg("1G"));

    let (dir, mut rng, mut saved) = (at.join("data"), ChaCha8Rng::seed_from_u64(1), 0);
    for _ in 0..100 {
        // Not the image that was checked, as closing deletes the files that would be reused.
        copy(&cut, &image);
        let powered = Mounted::new(&image, &at);
        let confirmed = kill_a_writer(&dir, 1000, &mut rng);
        copy(&image, &cut);
        drop(powered);

        copy(&cut, &image);
        let _powered = Mounted::new(&image, &at);
        saved = check(&dir, confirmed);
    }
    assert!(saved > 0, "no checkpoint was ever saved");
}

/// The image's free blocks are holes in a file that cannot grow, so writing one of them back fails.
/// Linux then marks the page clean and keeps it, and a later sync of the file succeeds.
#[test]
#[ignore = "mounts images, and so needs root"]
fn a_failed_sync_loses_nothing_that_is_confirmed_before_or_after_it() {
    let scratch = tempfile::tempdir().unwrap();
    let [backing, at] = ["backing", "at"].map(|name| scratch.path().join(name));
    [&backing, &at].into_iter().for_each(|folder| fs::create_dir(folder).unwrap());
    let _backing = Mounted::tmpfs("size=300m", &backing);
    let (image, ballast) = (backing.join("image"), backing.join("ballast"));
    let eager = "lazy_itable_init=0,lazy_journal_init=0";
    run(Command::new("mkfs.ext4").args(["-q", "-b", "4096", "-E", eager]).arg(&image).arg("256M"));
    run(Command::new("fallocate").args(["--length", "256M"]).arg(&image));

    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for dir in [LOG_ONLY, "with-checkpoints"].repeat(10).into_iter().map(|name| at.join(name)) {
        let mounted = Mounted::new(&image, &at);
        run(Command::new("fstrim").arg(&at));
        let (mut victim, mut confirmed) = start_a_writer(&dir);
        let seen = confirmed.nth(rng.random_range(0..100)).expect("the victim keeps writing");
        fs::write(&ballast, vec![0; 300 << 20]).expect_err("the ballast fills the tmpfs");
        let mut confirmed = confirmed.last().unwrap_or(seen);
        assert!(!victim.wait().unwrap().success());
        fs::remove_file(&ballast).unwrap();

        match try_to_kill_a_writer(&dir, 2, &mut rng) {
            Some((first, last)) => {
                assert!(first > confirmed, "the log has gone back from {confirmed} to {first}");
                confirmed = last;
            }
            None => assert!(has_unreadable_segment(&dir), "the victim does not start again"),
        }
        drop(mounted);
        let _remounted = Mounted::new(&image, &at);
        check(&dir, confirmed);
        check(&dir, kill_a_writer(&dir, 2, &mut rng.clone()));
    }
}
