//! The bodies of the fuzz targets, and real inputs for them to start from.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use twinrun_proto::disk::{Disk, Row};
use twinrun_proto::{ShardId, codec};

use crate::disk::LaneDisk;
use crate::garble::mutate;
use crate::network::Message;
use crate::workload::Kind;
use crate::{Cluster, Dice, Plan};

type Snapshot = (Bytes, Vec<Row>);

/// What one shard went through in a run with no trouble.
struct Sample {
    messages: Vec<Bytes>,
    log: Vec<Bytes>,
    snapshot: Snapshot,
}

static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    let mut plan = Plan { kinds: [Kind::LEDGER, Kind::ERRANDS].concat(), ..Plan::calm(0) };
    plan.tuning.checkpoint_bytes = 10_000;
    let mut cluster = Cluster::start(plan);
    cluster.world.network.tap = Some(Vec::new());
    cluster.fund();
    cluster.load(60, Duration::ZERO, Duration::from_millis(50));
    cluster.run_for(Duration::from_millis(200));

    let mut disk = LaneDisk { drive: cluster.keepers[0].drive.clone(), lane: 0 };
    let mut opened = disk.open(ShardId(0));
    let log = disk.read(ShardId(0), opened.log, usize::MAX).expect("nothing damaged it");
    let mut scan = opened.store.scan();
    let rows = std::iter::from_fn(|| scan.next(usize::MAX).expect("nothing damaged it"));
    Sample {
        messages: cluster.world.network.tap.take().unwrap_or_default(),
        log: log.into_iter().map(|entry| entry.data).collect(),
        snapshot: (opened.head.expect("a checkpoint was saved"), rows.flatten().collect()),
    }
});

/// Hands one message to every process that could get it, in a cluster that is at work.
pub fn frames(bytes: &[u8]) {
    let Ok(message) = codec::decode::<Message>(bytes) else { return };
    let mut cluster = Cluster::start(Plan::calm(0));
    cluster.fund();
    cluster.run_for(Duration::from_millis(1));
    let (keepers, worker, client) =
        (cluster.keepers(), cluster.workers()[0], cluster.clients[0].host);
    for (nth, keeper) in keepers.iter().copied().enumerate() {
        let (from, to) = match message {
            Message::Call(_) => (client, keeper),
            Message::ToClient(_) => (keeper, client),
            Message::Peer(_) => (keepers[(nth + 1) % keepers.len()], keeper),
            Message::ToWorker(_) => (keeper, worker),
            Message::FromWorker(_) => (worker, keeper),
        };
        cluster.world.send(from.port(0), to.port(0), message.clone());
    }
    cluster.run_for(Duration::from_millis(30));
}

/// The first byte says which entry of a real log the rest replaces.
pub fn log_entry(bytes: &[u8]) {
    let Some((at, entry)) = bytes.split_first() else { return };
    let mut log = SAMPLE.log.clone();
    let at = usize::from(*at) % log.len();
    log[at] = Bytes::copy_from_slice(entry);
    apply(Snapshot::default(), &log);
}

/// Applies a real log to a snapshot's head and rows.
pub fn snapshot(bytes: &[u8]) {
    if let Ok(snapshot) = codec::decode(bytes) {
        apply(snapshot, &SAMPLE.log);
    }
}

/// Whether the log applied with no damage found and no void item.
fn apply((head, rows): Snapshot, log: &[Bytes]) -> bool {
    let store = LaneDisk { drive: Default::default(), lane: 0 }.stage(ShardId(0));
    twinrun_keeper::fuzz::restore_and_apply(Plan::calm(0).shape, store, (&head, rows), log) == Ok(0)
}

/// A fuzz target's name, its body, and sound inputs.
pub type Target = (&'static str, fn(&[u8]), Vec<Vec<u8>>);

pub fn targets() -> [Target; 3] {
    assert!(apply(Snapshot::default(), &SAMPLE.log), "the sample gets past every check");
    let messages = SAMPLE.messages.iter().map(|message| message.to_vec()).collect();
    let entries = (0..=u8::MAX).zip(&SAMPLE.log).map(|(at, entry)| [&[at], &entry[..]].concat());
    let snapshots = vec![codec::encode(&SAMPLE.snapshot).to_vec()];
    [
        ("frames", frames, messages),
        ("log_entry", log_entry, entries.collect()),
        ("snapshot", snapshot, snapshots),
    ]
}

/// Runs each target on so many seeded mutations of its sound inputs.
pub fn run_mutations(count: usize) {
    let dice = &mut Dice::seed_from_u64(0);
    for (_, target, inputs) in targets() {
        (0..count).for_each(|_| target(&mutate(&crate::plan::pick(dice, &inputs), dice)));
    }
}
