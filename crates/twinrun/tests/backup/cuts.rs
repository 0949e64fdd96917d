//! Cuts taken while money moves.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::task::JoinSet;
use twinrun_client::{Client, Invocation, Outcome};
use twinrun_ledger::Amount;

use crate::refusals::{assert_refused, edit_manifest};
use crate::site::{Export, Site, by_chance, eventually, invocation};

const ACCOUNTS: u64 = 40;
const FUNDS: u64 = 1_000_000;
const CALLERS: u64 = 32;
/// The account `full` declines every credit, so that some of the money in flight is bouncing.
pub const MONEY: u128 = (ACCOUNTS * FUNDS) as u128 + Amount::MAX as u128;

/// Transfers, until it is dropped.
pub struct Load {
    errors: Arc<AtomicUsize>,
    acknowledged: Arc<Mutex<Vec<(Invocation, Outcome)>>>,
    _callers: JoinSet<()>,
}

impl Load {
    pub fn start(site: &Site) -> Self {
        (0..ACCOUNTS).for_each(|account| site.fund(&account.to_string(), FUNDS));
        site.fund("full", Amount::MAX);
        let (acknowledged, mut callers) = (Arc::<Mutex<Vec<_>>>::default(), JoinSet::new());
        let errors = Arc::<AtomicUsize>::default();
        for seed in 0..CALLERS {
            let caller = call(site.client.clone(), seed, acknowledged.clone(), errors.clone());
            callers.spawn_on(caller, site.runtime.handle());
        }
        Self { errors, acknowledged, _callers: callers }
    }

    fn count(&self) -> usize {
        self.acknowledged.lock().unwrap().len()
    }

    pub fn errors(&self) -> usize {
        self.errors.load(Ordering::Relaxed)
    }

    pub fn await_more(&self) {
        let enough = self.count() + 300;
        eventually("transfers are acknowledged", || self.count() >= enough);
    }
}

async fn call(
    client: Client,
    seed: u64,
    acknowledged: Arc<Mutex<Vec<(Invocation, Outcome)>>>,
    errors: Arc<AtomicUsize>,
) {
    let mut rng = StdRng::seed_from_u64(seed);
    for number in 0u64.. {
        let [from, to] = [(); 2].map(|()| rng.random_range(0..ACCOUNTS).to_string());
        let to = if rng.random_ratio(1, 4) { "full" } else { &to };
        let input = json!({"to": to, "amount": rng.random_range(1..1000)});
        let transfer =
            invocation(&format!("account/{from} transfer"), &format!("{seed}-{number}"), input);
        match client.invoke_raw(transfer.clone()).await {
            Ok(outcome) => acknowledged.lock().unwrap().push((transfer, outcome)),
            Err(_) => _ = errors.fetch_add(1, Ordering::Relaxed),
        }
    }
}

#[test]
fn a_cut_under_load_adds_up_and_so_does_the_cluster_restored_from_it() {
    let dir = TempDir::new().unwrap();
    let old = Site::start(&dir.path().join("old"), |_| {});
    let (load, backup) = (Load::start(&old), dir.path().join("backup"));
    load.await_more();

    let mut before_the_cut = 0;
    by_chance("a cut catches a credit and a refund on their way", || {
        _ = fs::remove_dir_all(&backup);
        before_the_cut = load.count();
        old.backup(&backup);
        let export = Export::of(&backup);
        assert_eq!(export.money(), MONEY);
        let has = |kind: &str| export.all("send").iter().any(|it| it["kind"] == kind);
        has("send") && has("bounce")
    });
    assert_eq!(old.export().money(), MONEY);
    let acknowledged = load.acknowledged.lock().unwrap()[..before_the_cut].to_vec();
    drop((load, old));

    let new = Site::restore(&backup, &dir.path().join("new"), |_| {});
    eventually("the sends arrive", || new.export().all("send").is_empty());
    let settled = new.export();
    assert_eq!(settled.money(), MONEY);
    for repeats in acknowledged.chunks(256) {
        let repeats = repeats.iter().map(async |(transfer, outcome)| {
            let repeat = new.client.invoke_raw(transfer.clone()).await.unwrap();
            assert_eq!(repeat.conclusion, outcome.conclusion);
        });
        new.runtime.block_on(futures_util::future::join_all(repeats));
    }
    assert_eq!(sorted(new.export().all("entity")), sorted(settled.all("entity")));
    new.invoke("account/0 transfer", "new", json!({"to": "fresh", "amount": 1}));
    assert_eq!(new.balance("fresh"), 1);
}

#[test]
fn cuts_add_up_while_keepers_are_killed() {
    let dir = TempDir::new().unwrap();
    let mut site = Site::start(&dir.path().join("cluster"), |_| {});
    let load = Load::start(&site);
    for keeper in ["keeper-0", "keeper-1", "keeper-2"] {
        load.await_more();
        let (backup, cluster) = (dir.path().join(keeper), dir.path().join("cluster"));
        std::thread::scope(|scope| {
            let taking = scope.spawn(|| {
                crate::site::twinrun(&[&"backup", &backup, &"--cluster", &cluster, &"--rate", &"1"])
            });
            eventually("the copy begins", || {
                twinrun_files::exists(&backup.join("shard-0.rows")).unwrap()
            });
            site.cluster.kill(keeper).unwrap();
            taking.join().unwrap().unwrap();
        });
        assert_eq!(Export::of(&backup).money(), MONEY);
        assert_eq!(site.export().money(), MONEY, "with {keeper} down");
        site.cluster.restart(keeper).unwrap();
        site.cluster.wait_until_ready().unwrap();
    }
}

#[test]
fn shards_of_different_cuts_are_refused() {
    let dir = TempDir::new().unwrap();
    let site = Site::start(&dir.path().join("cluster"), |_| {});
    let load = Load::start(&site);
    let [early, late] = ["early", "late"].map(|name| {
        load.await_more();
        site.backup(&dir.path().join(name));
        dir.path().join(name)
    });
    drop((load, site));

    fs::copy(late.join("shard-1.rows"), early.join("shard-1.rows")).unwrap();
    assert_refused(&early, "from another backup");
    // Now each shard is intact and proven, and only the sends between them can tell.
    edit_manifest(&early, |backup| backup["heads"][1] = heads(&late)[1].take());
    assert_refused(&early, "the cut is inconsistent");
}

fn heads(backup: &Path) -> Value {
    let manifest = fs::read(backup.join("manifest.json")).unwrap();
    serde_json::from_slice::<Value>(&manifest).unwrap()["backup"]["heads"].take()
}

fn sorted(lines: Vec<&Value>) -> std::collections::BTreeSet<String> {
    lines.into_iter().map(Value::to_string).collect()
}

#[test]
fn a_cut_stays_open_while_a_slow_copy_waits_for_its_turn() {
    let dir = TempDir::new().unwrap();
    let site = Site::start(dir.path(), |options| options.shards = Some(1));
    (0..20).for_each(|account| site.fund(&account.to_string(), 1));
    let (fast, slow) = (dir.path().join("fast"), dir.path().join("slow"));
    site.backup(&fast);
    // The one chunk then costs more time than a keeper keeps a cut that is not used.
    let rate = fs::metadata(fast.join("shard-0.rows")).unwrap().len() / 15;
    let source = twinrun_backup::Source {
        client: site.client.clone(),
        cluster: "any".into(),
        bytes_per_second: rate.try_into().unwrap(),
        copies_opened: None,
    };
    site.runtime
        .block_on(twinrun_backup::take(
            &source,
            &slow,
            twinrun_backup::ArchivedHistory::Copy,
            |_| {},
        ))
        .unwrap();
    assert_eq!(Export::of(&slow).money(), 20);
}
