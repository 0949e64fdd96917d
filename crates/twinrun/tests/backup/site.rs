//! A cluster of processes, a client of it, and the command line.

#[path = "../api/turns.rs"]
mod turns;

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tokio::runtime::Runtime;
use twinrun_client::{Client, Ended, Error, Invocation, Patience};
use twinrun_local::{Cluster, Options};
use twinrun_mocks::bank::{Action, Entry, LogPage};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_twinrun");
const PATIENCE: Duration = Duration::from_secs(60);
const ATTEMPTS: u32 = 300;
const TIME_FOR_ATTEMPTS: Duration = Duration::from_secs(600);

pub struct Site {
    pub client: Client,
    pub runtime: Runtime,
    pub cluster: Cluster,
    dir: PathBuf,
}

pub fn options(dir: &Path) -> Options {
    turns::await_turn();
    let mut options = Options::new(PROGRAM, dir);
    (options.workers, options.copies, options.allow_faults) = (6, Some(2), true);
    options.shards = Some(4);
    options.worker_args.push("--specimens".into());
    options
}

impl Site {
    /// The operator of a restored cluster accepts undated keys at once, and cancels none first.
    pub fn start(dir: &Path, adjust: impl FnOnce(&mut Options)) -> Self {
        let site = Self::start_unattended(dir, adjust);
        if site.client.view().doubts_undated_keys() {
            site.accept_undated_keys();
        }
        site
    }

    pub fn accept_undated_keys(&self) {
        self.run("retention --undated-keys accept");
    }

    pub fn give_up_archive(&self) {
        self.run("retention --no-archive");
        self.accept_undated_keys();
    }

    pub fn start_unattended(dir: &Path, adjust: impl FnOnce(&mut Options)) -> Self {
        let mut options = options(dir);
        adjust(&mut options);
        let (cluster, runtime) = (Cluster::start(options).unwrap(), Runtime::new().unwrap());
        let client = runtime.block_on(Client::from_cluster_file(cluster.manifest_file())).unwrap();
        let client = client.with_patience(Patience::insisting(PATIENCE));
        Self { client, runtime, cluster, dir: dir.into() }
    }

    pub fn restore(backup: &Path, dir: &Path, adjust: impl FnOnce(&mut Options)) -> Self {
        Self::restore_as("--replaces", backup, dir, adjust)
    }

    pub fn restore_as(
        kind: &str,
        backup: &Path,
        dir: &Path,
        adjust: impl FnOnce(&mut Options),
    ) -> Self {
        twinrun(&[&"restore", &kind, &backup, &"--dir", &dir]).unwrap();
        Self::start(dir, adjust)
    }

    /// Runs a command on this cluster. `words` is split at spaces.
    #[track_caller]
    pub fn run(&self, words: &str) -> String {
        let words: Vec<&str> = words.split(' ').collect();
        let words: Vec<&dyn AsRef<OsStr>> = words.iter().map(|word| word as _).collect();
        self.try_run(&words).unwrap()
    }

    pub fn try_run(&self, args: &[&dyn AsRef<OsStr>]) -> Result<String, String> {
        twinrun(&[args, &[&"--cluster", &self.dir, &"--wait", &"60"]].concat())
    }

    pub fn middle_of(&self, shard: u16) -> u16 {
        self.runtime
            .block_on(self.client.admin().slots_of(twinrun_proto::ShardId(shard)))
            .unwrap()
            .middle()
    }

    pub fn halve(&self, shard: u16) {
        self.run(&format!("shard split {shard} --at {}", self.middle_of(shard)));
    }

    pub fn backup(&self, to: &Path) {
        self.try_run(&[&"backup", &to]).unwrap();
    }

    pub fn export(&self) -> Export {
        Export::parse(&self.run("export"))
    }

    /// `target` is such as `account/alice deposit`. Gives the result of a commit.
    #[track_caller]
    pub fn invoke(&self, target: &str, key: &str, input: Value) -> Value {
        match self.runtime.block_on(self.client.invoke(invocation(target, key, input))).unwrap() {
            Ended::Committed(committed) => committed.result,
            other => panic!("{target} ended as {other:?}"),
        }
    }

    /// Repeats a call until it commits. A keeper with little memory refuses calls while its disk is behind.
    #[track_caller]
    pub fn insist(&self, target: &str, key: &str, input: Value) {
        let call = || self.client.invoke::<Value>(invocation(target, key, input.clone()));
        let ended = self.runtime.block_on(twinrun_bench::load::insist(call));
        assert!(matches!(ended, Ok(Ended::Committed(_))), "{target} ended as {ended:?}");
    }

    /// Repeats a call whose key is known to have run in lost commits, and so must never run again.
    #[track_caller]
    pub fn repeat_in_vain(&self, target: &str, key: &str, input: Value) {
        let ended =
            self.runtime.block_on(self.client.invoke::<Value>(invocation(target, key, input)));
        assert!(matches!(ended, Err(Error::KeyExpired)), "{key}: {ended:?}");
    }

    /// Does not wait for an answer.
    pub fn submit(&self, target: &str, key: &str, input: Value) {
        self.client.submit(invocation(target, key, input), drop);
    }

    pub fn effect_keys(&self, state: &str) -> Vec<String> {
        let export = self.export();
        let effects = export.all("effect").into_iter().filter(|it| it["state"] == state);
        Vec::from_iter(effects.map(|it| it["key"].as_str().unwrap().to_owned()))
    }

    pub fn fund(&self, account: &str, amount: u64) {
        self.invoke(&format!("account/{account} deposit"), "funds", json!({"amount": amount}));
    }

    pub fn balance(&self, account: &str) -> u64 {
        let entity = format!("account/{account}").parse().unwrap();
        let state = self.runtime.block_on(self.client.get::<Value>(&entity)).unwrap();
        state.map_or(0, |state| state.state["balance"].as_u64().unwrap())
    }

    /// How many payouts this cluster's own mock bank has been sent.
    pub fn payouts(&self) -> usize {
        self.payout_keys().len()
    }

    /// The `Idempotency-Key` of each.
    pub fn payout_keys(&self) -> Vec<String> {
        self.bank_log().into_iter().map(|entry| entry.key).collect()
    }

    /// The account and the invocation's key, for each that was paid.
    pub fn payout_references(&self) -> Vec<(String, String)> {
        let paid = |entry: Entry| match entry.action {
            Action::Paid(it) => Some((it.account, it.reference)),
            _ => None,
        };
        self.bank_log().into_iter().filter_map(paid).collect()
    }

    fn bank_log(&self) -> Vec<Entry> {
        let url = format!("{}/log?from=0", self.cluster.manifest().services["bank"]);
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let log = agent.get(url).call().unwrap().body_mut().read_to_vec().unwrap();
        let log: LogPage = serde_json::from_slice(&log).unwrap();
        log.entries
    }
}

pub fn invocation(target: &str, key: &str, input: Value) -> Invocation {
    let (entity, handler) = target.split_once(' ').unwrap();
    Invocation::new(entity.parse().unwrap(), handler, key, &input).unwrap()
}

/// Gives standard output or, if the command fails, standard error.
pub fn twinrun(args: &[&dyn AsRef<OsStr>]) -> Result<String, String> {
    let output = Command::new(PROGRAM).args(args).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

pub struct Export(Vec<Value>);

impl Export {
    pub fn of(backup: &Path) -> Self {
        Self::parse(&twinrun(&[&"export", &backup]).unwrap())
    }

    fn parse(text: &str) -> Self {
        let export = Self(text.lines().map(|line| serde_json::from_str(line).unwrap()).collect());
        let (first, last) = (&export.0[0], export.0.last().unwrap());
        assert_eq!([&first["type"], &last["type"]], ["cut", "end"]);
        for (kind, count) in [
            ("entity", "entities"),
            ("send", "sends_in_flight"),
            ("timer", "timers"),
            ("effect", "effects"),
        ] {
            assert_eq!(first[count], export.all(kind).len(), "{count}");
        }
        export
    }

    pub fn all(&self, kind: &str) -> Vec<&Value> {
        self.0.iter().filter(|line| line["type"] == kind).collect()
    }

    /// The balances, plus the money in flight.
    pub fn money(&self) -> u128 {
        let amount = |line: &Value| {
            line["state"]["balance"].as_u64().or(line["input"]["amount"].as_u64()).unwrap_or(0)
        };
        self.0.iter().map(amount).map(u128::from).sum()
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting: {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Repeats an attempt that sets up a test by winning a race. A busy host fits only two or three in a
/// minute, so the limit on time is long. It keeps a broken set-up from using up all of CI's.
#[track_caller]
pub fn by_chance(what: &str, mut attempt: impl FnMut() -> bool) {
    turns::await_turn();
    let start = Instant::now();
    let mut attempts = (0..ATTEMPTS).take_while(|_| start.elapsed() < TIME_FOR_ATTEMPTS);
    assert!(attempts.any(|_| attempt()), "not in {:?}: {what}", start.elapsed());
}
