//! An upgrade applies the end of the earlier release's log again. If one entry then gives another
//! digest, even by the text of a refusal, every replica takes itself for damaged and the shard stops.
//!
//! Each release's own tests and simulator made these logs. `docs/internals/formats.md` says how.

use std::fs::File;
use std::io::Read;

use flate2::read::GzDecoder;
use serde::Deserialize;
use twinrun_proto::disk::{LogId, Store, Table};
use twinrun_proto::effect::Salt;
use twinrun_proto::fault::Faults;
use twinrun_proto::proof::{Agreement, Place, Proof};
use twinrun_proto::timeline::Beginning;
use twinrun_proto::view::Shape;
use twinrun_proto::{NodeId, Seal, ShardId};

use crate::rig::MemoryStore;
use crate::{Head, ShardState};

/// What one replica began with, and each entry that it went on to store.
#[derive(Deserialize)]
struct Log<'a> {
    shard: ShardId,
    shape: Shape,
    salt: u64,
    head: &'a [u8],
    rows: Vec<(usize, &'a [u8], &'a [u8])>,
    entries: Vec<Logged<'a>>,
}

#[derive(Deserialize)]
struct Logged<'a> {
    term: u64,
    seal: Seal,
    data: &'a [u8],
    digest: Seal,
}

/// Describes the first entry that does not give the digest that it gave then.
fn replay(
    Log { shard, shape, salt, head, rows, entries }: Log,
    is_restored: bool,
) -> Result<(), String> {
    let mut store = MemoryStore::default();
    rows.iter().for_each(|(table, key, value)| store.put(Table::ALL[*table], key, Some(value)));
    let head = Head::decode(shard, head).unwrap();
    let beginning = match is_restored {
        true => Beginning::SaltedBackup(Seal::default(), Salt::new(salt)),
        false => Beginning::Founding(Salt::new(salt)),
    };
    let mut state =
        ShardState::new(shard, shape, Box::new(store), head, Faults::new(0)).begun_from(beginning);
    for Logged { term, seal, data, digest } in entries {
        let index = state.applied() + 1;
        let applied = state.apply((LogId { term, index }, seal), data, true);
        let applied = applied.map_err(|damaged| format!("entry {index}: {damaged}"))?;
        if applied.digest() != digest {
            return Err(format!("entry {index} of shard {shard} gives {:?}", applied.statements));
        }
        let proof = Proof::of(Place { shard, term, index }, [1, 2].map(NodeId), digest);
        state.agree(Agreement { digest, proof }).unwrap();
    }
    Ok(())
}

fn assert_replays(release: &str) {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released-logs");
    let file = File::open(format!("{folder}/release-{release}.tar.gz")).unwrap();
    let (mut count, mut failures) = (0, Vec::new());
    for file in tar::Archive::new(GzDecoder::new(file)).entries().unwrap() {
        let (mut file, mut bytes) = (file.unwrap(), Vec::new());
        file.read_to_end(&mut bytes).unwrap();
        // From release 0.4 on, a last byte says whether the cluster began with a restore.
        let (log, rest) = postcard::take_from_bytes(&bytes).unwrap();
        let failure = replay(log, rest == [1]).err();
        failures
            .extend(failure.map(|why| format!("{}: {why:.400}", file.path().unwrap().display())));
        count += 1;
    }
    assert!(count > 0 && failures.is_empty(), "of {count} logs:\n{}", failures.join("\n"));
}

#[test]
fn the_logs_of_release_0_2_give_the_digests_that_they_gave_then() {
    assert_replays("0.2");
}

#[test]
fn the_logs_of_release_0_3_give_the_digests_that_they_gave_then() {
    assert_replays("0.3");
}

#[test]
fn the_logs_of_release_0_4_give_the_digests_that_they_gave_then() {
    assert_replays("0.4");
}

#[test]
fn the_logs_of_release_0_5_give_the_digests_that_they_gave_then() {
    assert_replays("0.5");
}

#[test]
fn the_logs_of_release_0_6_give_the_digests_that_they_gave_then() {
    assert_replays("0.6");
}
