use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread::{JoinHandle, sleep};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use twinrun_local::{Cluster, Manifest, Member, Options};

pub const TWINRUN: &str = env!("CARGO_BIN_EXE_twinrun");

pub fn options_in_turn(dir: &Path) -> Options {
    crate::turns::await_turn();
    Options::new(TWINRUN, dir)
}

pub fn small_cluster(dir: &Path) -> Cluster {
    let small = Options { workers: 7, shards: Some(4), ..options_in_turn(dir) };
    Cluster::start(small).unwrap()
}

pub fn data_dir(cluster: &Cluster, keeper: &str) -> PathBuf {
    cluster.manifest().node(keeper).unwrap().data_dir.clone().unwrap()
}

pub fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Copies a data directory so that its keeper cannot tell.
pub fn copy_unnoticed(from: &Path, to: &Path) {
    copy_folder(from, to);
    twinrun_local::disguise_as_original(to).unwrap();
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < Duration::from_secs(120), "never happened: {what}");
        sleep(Duration::from_millis(20));
    }
}

/// Runs `twinrun`, and gives its output, or its complaint if it failed.
pub fn twinrun(dir: &Path, args: &[impl AsRef<OsStr>]) -> Result<String, String> {
    let output = Command::new(TWINRUN).current_dir(dir).args(args).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

/// Dropping it kills the process.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn run(command: &mut Command) -> Running {
    Running(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
}

/// Starts a node's command with other values for some flags, or with more flags.
pub fn run_with(node: &Member, flags: &[(&str, &str)]) -> Running {
    let mut argv = node.argv.clone();
    for (flag, value) in flags {
        match argv.iter().position(|it| it == flag) {
            Some(at) => argv[at + 1] = value.to_string(),
            None => argv.extend([flag.to_string(), value.to_string()]),
        }
    }
    run(Command::new(&argv[0]).args(&argv[1..]))
}

/// It stays claimed until the tests end. A port of the kernel's choosing could go to another socket
/// before the node starts.
pub fn free_address() -> String {
    std::mem::ManuallyDrop::new(twinrun_local::Ports::claim(None, 1).unwrap())
        .addresses()
        .next()
        .unwrap()
}

/// One keeper's HTTP API.
#[derive(Clone)]
pub struct Http {
    agent: ureq::Agent,
    url: String,
    pub token: String,
}

impl Http {
    pub fn of(manifest: &Manifest, keeper: &str) -> Self {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let url = manifest.node(keeper).unwrap().http.clone().unwrap();
        Self { agent: config.build().new_agent(), url, token: manifest.token.expose().into() }
    }

    pub fn at(&self, url: &str) -> Self {
        Self { url: url.into(), ..self.clone() }
    }

    /// The status is 0 if the keeper did not answer.
    fn request(&self, method: &str, path: &str, key: &str, body: String) -> (u16, Value) {
        let request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.url))
            .header("authorization", format!("Bearer {}", self.token))
            .header("idempotency-key", key)
            .header("prefer", "wait=60");
        let Ok(mut response) = self.agent.run(request.body(body).unwrap()) else {
            return (0, Value::Null);
        };
        let body = serde_json::from_reader(response.body_mut().as_reader());
        (response.status().as_u16(), body.unwrap_or_default())
    }

    pub fn get(&self, path: &str) -> (u16, Value) {
        self.request("GET", path, "unused", String::new())
    }

    /// Deposits 1.
    pub fn deposit(&self, account: &str, key: &str) -> (u16, Value) {
        let path = format!("/v1/entities/account/{account}/deposit");
        self.request("POST", &path, key, json!({"amount": 1}).to_string())
    }

    pub fn balance(&self, account: &str) -> Value {
        self.get(&format!("/v1/entities/account/{account}")).1["state"]["balance"].take()
    }

    pub fn state_of(&self, node: &str) -> Value {
        let nodes = self.get("/v1/cluster").1["nodes"].take();
        let mut nodes = nodes.as_array().into_iter().flatten();
        nodes.find(|it| it["name"] == node).map(|it| it["state"].clone()).unwrap_or_default()
    }
}

/// Callers that each deposit into an account of their own, and take any error as a failure.
pub struct Traffic {
    stop: Arc<AtomicBool>,
    callers: Vec<JoinHandle<()>>,
}

impl Traffic {
    pub fn start(http: &Http) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        static RUNS: AtomicU32 = AtomicU32::new(0);
        let run = RUNS.fetch_add(1, Ordering::Relaxed);
        let caller = |number| {
            let (http, stop, account) = (http.clone(), stop.clone(), format!("{run}-{number}"));
            std::thread::spawn(move || {
                for count in 1.. {
                    let (status, body) = http.deposit(&account, &count.to_string());
                    assert_eq!(
                        (status, &body["result"]["balance"]),
                        (200, &json!(count)),
                        "{body}"
                    );
                    if stop.load(Ordering::Relaxed) {
                        return assert_eq!(http.balance(&account), count);
                    }
                    sleep(Duration::from_millis(2));
                }
            })
        };
        Self { callers: (0..8).map(caller).collect(), stop }
    }

    pub fn assert_undisturbed(self) {
        self.stop.store(true, Ordering::Relaxed);
        self.callers.into_iter().for_each(|caller| caller.join().expect("a caller saw an error"));
    }
}
