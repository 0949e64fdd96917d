use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::channel;

use parking_lot::Mutex;
use proptest::prelude::*;
use twinrun_proto::disk::{Ballot, LogId, Tombstone};

use super::*;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ModelLog {
    pub ballot: Ballot,
    pub entries: Vec<LogEntry>,
    pub tombstone: Tombstone,
}

impl ModelLog {
    pub fn read(disk: &mut dyn Disk, shard: ShardId) -> Self {
        let opened = disk.open(shard);
        let mut entries = Vec::new();
        let mut rest = opened.log;
        while !rest.is_empty() {
            let read = disk.read(shard, rest.clone(), 700).unwrap();
            rest.start += read.len() as u64;
            entries.extend(read);
        }
        Self { ballot: opened.ballot, entries, tombstone: opened.tombstone }
    }

    pub fn apply(&mut self, write: &LogWrite) {
        match write {
            LogWrite::Append(entries) => {
                self.entries.retain(|held| held.index < entries[0].index);
                self.entries.extend_from_slice(entries);
            }
            LogWrite::Ballot(ballot) => self.ballot = *ballot,
            LogWrite::Compact(through) => self.entries.retain(|held| held.index > *through),
            LogWrite::Clear => self.entries.clear(),
        }
    }
}

#[derive(Clone, Debug)]
enum Step {
    Append { replacing: u64, sizes: Vec<usize> },
    Vote(u64),
    Compact { keeping: u64 },
    Clear,
    Remove,
    Check,
    Reopen,
}

fn step() -> impl Strategy<Value = (u16, Step)> {
    let sizes = || prop::collection::vec(0..1500usize, 1..5);
    let step = prop_oneof![
        30 => sizes().prop_map(|sizes| Step::Append { replacing: 0, sizes }),
        5 => (0..9u64, sizes()).prop_map(|(replacing, sizes)| Step::Append { replacing, sizes }),
        4 => any::<u64>().prop_map(Step::Vote),
        15 => (0..3u64).prop_map(|keeping| Step::Compact { keeping }),
        1 => Just(Step::Clear),
        1 => Just(Step::Remove),
        15 => Just(Step::Check),
        3 => Just(Step::Reopen),
    ];
    // The quiet shards leave stragglers in old segments.
    (prop_oneof![30 => Just(0), 1 => 1..3u16], step)
}

proptest! {
    #![proptest_config(seeded(24))]

    #[test]
    fn the_log_matches_a_model(steps in prop::collection::vec(step(), 1..400)) {
        let dir = tempfile::tempdir().unwrap();
        let mut disk = lane(dir.path());
        let mut models = BTreeMap::<ShardId, ModelLog>::new();
        for (term, (shard, step)) in (1..).zip(steps.into_iter().chain([(0, Step::Reopen)])) {
            let shard = ShardId(shard);
            let model = models.entry(shard).or_default();
            let first = model.entries.first().map_or(term * 10, |entry| entry.index);
            let end = first + model.entries.len() as u64;
            let write = match step {
                Step::Append { replacing, sizes } => {
                    let indexes = end.saturating_sub(replacing).max(first)..;
                    LogWrite::Append(indexes.zip(sizes).map(|(i, n)| entry(i, term, n)).collect())
                }
                Step::Vote(vote) => LogWrite::Ballot(Ballot { term, disk: vote }),
                Step::Compact { keeping } => LogWrite::Compact(end - 1 - keeping),
                Step::Clear => LogWrite::Clear,
                Step::Remove => {
                    let tombstone = Tombstone { term, last: LogId { term, index: end } };
                    disk.remove(shard, tombstone);
                    *model = ModelLog { tombstone, ..ModelLog::default() };
                    prop_assert_eq!(&ModelLog::read(&mut *disk, shard), model);
                    continue;
                }
                Step::Check | Step::Reopen => {
                    let ticket = disk.write(Vec::new());
                    eventually(|| disk.synced() == ticket);
                    if matches!(step, Step::Reopen) {
                        drop(disk);
                        disk = lane(dir.path());
                    }
                    for (&shard, model) in &models {
                        prop_assert_eq!(&ModelLog::read(&mut *disk, shard), model);
                    }
                    continue;
                }
            };
            model.apply(&write);
            disk.write(vec![(shard, write)]);
        }
    }
}

#[test]
fn a_ticket_waits_for_its_sync_and_then_wakes_the_lane() {
    let dir = tempfile::tempdir().unwrap();
    let (at_sync, reached_sync) = channel();
    let (release, released) = channel();
    let released = Mutex::new(released);
    let before_sync = move |_: &fs::File, _| {
        at_sync.send(()).unwrap();
        released.lock().recv().map_err(std::io::Error::other)
    };
    let options = Options { before_sync: Some(Arc::new(before_sync)), ..Options::default() };
    let (wake, woken) = channel();
    let mut disk = Storage::open(dir.path(), options).unwrap().lane(move || wake.send(()).unwrap());

    let mut append = |i| disk.write(vec![(SHARD, LogWrite::Append(vec![entry(i, 1, 10)]))]);
    assert_eq!(append(1), 1);
    reached_sync.recv().unwrap();
    assert_eq!([append(2), append(3)], [2, 3]);
    assert_eq!(disk.synced(), 0);
    assert!(disk.read(SHARD, 1..2, 100).is_err());

    // The two later writes share the second sync.
    for expected in [1, 3] {
        release.send(()).unwrap();
        woken.recv().unwrap();
        assert_eq!(disk.synced(), expected);
    }
}

#[test]
fn a_ticket_for_no_writes_waits_for_a_sync_too_and_changes_no_log() {
    let dir = tempfile::tempdir().unwrap();
    let (at_sync, syncs) = channel();
    let before_sync = move |_: &fs::File, _| at_sync.send(()).map_err(std::io::Error::other);
    let options = Options { before_sync: Some(Arc::new(before_sync)), ..Options::default() };
    let mut disk = Storage::open(dir.path(), options).unwrap().lane(|| {});
    write(&mut disk, SHARD, LogWrite::Append(vec![entry(1, 1, 10)]));
    let (log, _) = (ModelLog::read(&mut disk, SHARD), syncs.try_iter().count());

    let ticket = disk.write(Vec::new());
    eventually(|| disk.synced() == ticket);
    assert_eq!(syncs.try_iter().count(), 1);
    drop(disk);
    assert_eq!(ModelLog::read(&mut *lane(dir.path()), SHARD), log);
}

#[test]
fn a_ticket_for_no_writes_shares_a_running_sync_but_overtakes_no_write() {
    let dir = tempfile::tempdir().unwrap();
    let (at_sync, reached_sync) = channel();
    let (release, released) = channel::<()>();
    let released = Mutex::new(released);
    let before_sync = move |_: &fs::File, _| {
        _ = at_sync.send(());
        _ = released.lock().recv();
        Ok(())
    };
    let options = Options { before_sync: Some(Arc::new(before_sync)), ..Options::default() };
    let storage = Storage::open(dir.path(), options).unwrap();
    let [mut first, mut idle, mut busy] = [(); 3].map(|()| storage.lane(|| {}));
    // It is dropped first, so that a failure does not leave the writer waiting.
    let release = release;

    first.write(Vec::new());
    reached_sync.recv().unwrap();
    idle.write(Vec::new());
    busy.write(vec![(SHARD, LogWrite::Append(vec![entry(1, 1, 10)]))]);
    busy.write(Vec::new());
    release.send(()).unwrap();
    reached_sync.recv().unwrap();
    assert_eq!([first.synced(), idle.synced(), busy.synced()], [1, 1, 0]);
    drop(release);
    eventually(|| busy.synced() == 2);
    assert_eq!(ModelLog::read(&mut busy, SHARD).entries, [entry(1, 1, 10)]);
}

#[test]
fn a_quiet_shard_does_not_hold_on_to_old_segments() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane(dir.path());
    let ballot = Ballot { term: 3, disk: 2 };
    let tombstone = Tombstone { term: 2, last: LogId { term: 1, index: 9 } };
    let mut quiet = ModelLog { ballot, entries: Vec::new(), tombstone };
    disk.remove(SHARD, tombstone);
    write(&mut *disk, SHARD, LogWrite::Ballot(ballot));
    for index in 1..=200 {
        if index % 20 == 1 {
            let append = LogWrite::Append(vec![entry(index / 20 + 1, 3, 50)]);
            quiet.apply(&append);
            write(&mut *disk, SHARD, append);
        }
        write(&mut *disk, ShardId(0), LogWrite::Append(vec![entry(index, 1, 3000)]));
        write(&mut *disk, ShardId(0), LogWrite::Compact(index));
    }
    drop(disk);
    assert!(files(dir.path(), ".segment").len() < 15);
    assert_eq!(ModelLog::read(&mut *lane(dir.path()), SHARD), quiet);
}

#[test]
fn the_size_of_the_log_counts_compacted_entries_that_another_shard_pins() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane(dir.path());
    for index in 1..=50 {
        write(&mut *disk, SHARD, LogWrite::Append(vec![entry(index, 1, 1000)]));
        write(&mut *disk, ShardId(0), LogWrite::Append(vec![entry(index, 1, 2000)]));
        write(&mut *disk, ShardId(0), LogWrite::Compact(index));
    }
    // Only 50,000 bytes are live. The last entry of a segment may overrun the size that is counted.
    assert!((100_000..250_000).contains(&disk.log_bytes()), "{}", disk.log_bytes());
}

#[test]
fn a_few_old_entries_do_not_make_a_long_log_longer() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane(dir.path());
    write(&mut *disk, SHARD, LogWrite::Append(vec![entry(1, 1, 10)]));
    for index in 1..=100 {
        // Each fills a segment, and the last 30 are live.
        write(&mut *disk, ShardId(0), LogWrite::Append(vec![entry(index, 1, 4096)]));
        write(&mut *disk, ShardId(0), LogWrite::Compact(index.saturating_sub(30)));
    }
    drop(disk);
    assert!(files(dir.path(), ".segment").len() < 40);
    assert_eq!(ModelLog::read(&mut *lane(dir.path()), SHARD).entries, [entry(1, 1, 10)]);
}
