//! Starts a cluster of processes, and talks HTTP to it.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;
use twinrun_local::{Cluster, Options};
use twinrun_mocks::bank::{Action, LogPage};
use twinrun_net::provision::Folder;
use twinrun_sdk::http::content_digest;
use ureq::http::HeaderMap;

use crate::openapi;
use crate::turns::await_turn;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_twinrun");
const TRIES_IN_DOUBT: usize = 4;

pub struct Rig {
    pub cluster: Cluster,
    /// Requests go to these in turn.
    pub keepers: Vec<String>,
    turn: AtomicUsize,
    pub agent: ureq::Agent,
    dir: TempDir,
}

pub struct Request<'a> {
    rig: &'a Rig,
    request: ureq::http::request::Builder,
    token: Option<String>,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    /// A string, if it is not JSON.
    pub body: Value,
}

impl Rig {
    pub fn start(adjust: impl FnOnce(&mut Options)) -> Self {
        await_turn();
        let dir = TempDir::new().unwrap();
        let mut options = Options::new(PROGRAM, dir.path());
        (options.workers, options.shards) = (6, Some(4));
        adjust(&mut options);
        let cluster = Cluster::start(options).unwrap();
        let keepers = cluster.manifest().keepers().map(|keeper| keeper.name.clone()).collect();
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = agent.timeout_global(Some(Duration::from_secs(90))).build().into();
        Self { cluster, keepers, turn: AtomicUsize::new(0), agent, dir }
    }

    /// With faults allowed, and the specimen handlers beside the ledger.
    pub fn faulty(copies: u8, workers: usize) -> Self {
        Self::start(|options| {
            (options.copies, options.workers, options.allow_faults) = (Some(copies), workers, true);
            options.worker_args.push("--specimens".into());
        })
    }

    /// Its bank's answers prove nothing, so every payout ends as unknown.
    pub fn with_a_senseless_bank() -> (Self, twinrun_mocks::Server) {
        let not_a_bank =
            twinrun_mocks::risk::start(([127, 0, 0, 1], 0).into(), 1.try_into().unwrap());
        let not_a_bank = not_a_bank.unwrap();
        (
            Self::start(|options| _ = options.services.insert("bank".into(), not_a_bank.url())),
            not_a_bank,
        )
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn token(&self) -> String {
        self.cluster.manifest().token.expose().into()
    }

    /// What commits and the audit log call [`Self::token`].
    pub fn token_id(&self) -> String {
        format!("admin:{:.6}", self.cluster.manifest().token.digest().to_string())
    }

    pub fn new_token(&self, scope: &str) -> String {
        self.named_token(&format!("test-{scope}"), scope, None)
    }

    /// Returns once every keeper accepts it.
    pub fn named_token(&self, name: &str, scope: &str, handlers: Option<&[&str]>) -> String {
        let folder = Folder::at(self.dir().join("config"));
        let handlers = handlers.map(|names| names.iter().map(|it| (*it).into()).collect());
        folder
            .add_token(name, serde_json::from_value(scope.into()).unwrap(), handlers, None)
            .unwrap();
        let token = std::fs::read_to_string(folder.token_file(name)).unwrap().trim().to_owned();
        let accepted =
            |_| self.request("GET", "/metrics").token(Some(&token)).send("").status != 401;
        eventually("the token is accepted", || self.keepers.iter().all(accepted).then_some(()));
        token
    }

    pub fn url(&self) -> &str {
        let keeper = &self.keepers[self.turn.fetch_add(1, Ordering::Relaxed) % self.keepers.len()];
        self.cluster.manifest().node(keeper).unwrap().http.as_ref().unwrap()
    }

    pub fn request(&self, method: &str, path: &str) -> Request<'_> {
        self.request_to(self.url(), method, path)
    }

    pub fn request_to(&self, url: &str, method: &str, path: &str) -> Request<'_> {
        let request = ureq::http::Request::builder().method(method).uri(format!("{url}{path}"));
        Request { rig: self, request, token: Some(self.token()) }
    }

    pub fn get(&self, path: &str) -> Answer {
        self.request("GET", path).send("")
    }

    pub fn post(&self, path: &str, body: Value) -> Answer {
        self.request("POST", path).send(body.to_string())
    }

    /// Posts an operator's change as of the present revision.
    pub fn order(&self, path: &str, body: Value) -> Answer {
        let read = self.get("/v1/revision");
        if read.status != 200 {
            return read;
        }
        let revision = &read.ok()["revision"];
        self.post(&format!("{path}?revision={revision}"), body)
    }

    /// `target` is such as `account/alice/deposit`.
    pub fn invocation(&self, target: &str, key: &str) -> Request<'_> {
        self.request("POST", &format!("/v1/entities/{target}")).header("idempotency-key", key)
    }

    pub fn invoke(&self, target: &str, key: &str, body: Value) -> Answer {
        self.invocation(target, key).header("prefer", "wait=60").send(body.to_string())
    }

    pub fn fund(&self, account: &str, amount: u64) {
        self.invoke(&format!("account/{account}/deposit"), "funds", json!({"amount": amount})).ok();
    }

    pub fn balance(&self, account: &str) -> u64 {
        self.get(&format!("/v1/entities/account/{account}")).ok()["state"]["balance"]
            .as_u64()
            .unwrap()
    }

    pub fn await_balance(&self, account: &str, balance: u64) {
        eventually("the balance is right", || (self.balance(account) == balance).then_some(()));
    }

    /// Waits until just so many are listed under `name`.
    pub fn await_list(&self, path: &str, name: &str, length: usize) -> Vec<Value> {
        eventually(path, || {
            self.get(path).ok()[name].as_array().filter(|it| it.len() == length).cloned()
        })
    }

    pub fn state_of(&self, node: &str) -> Value {
        let cluster = self.get("/v1/cluster").ok();
        cluster["nodes"].as_array().unwrap().iter().find(|it| it["name"] == node).unwrap()["state"]
            .clone()
    }

    /// Summed over the keepers.
    pub fn metric(&self, series: &str) -> f64 {
        let of_one = |_| {
            let text = self.get("/metrics").ok();
            let mut lines = text.as_str().unwrap().lines();
            lines.find_map(|line| line.strip_prefix(series)?.trim().parse().ok()).unwrap_or(0.0)
        };
        self.keepers.iter().map(of_one).sum()
    }

    /// Repeats some calls, with a new number for their keys, until no leader changes during them. A
    /// leader neither times nor traces a call that the one before it had logged.
    pub fn under_steady_leaders<T>(&self, calls: impl Fn(u64) -> T) -> T {
        eventually("no leader changes during the calls", || {
            let (elections, result) =
                (self.metric("twinrun_elections_total"), calls(rand::random()));
            (self.metric("twinrun_elections_total") == elections).then_some(result)
        })
    }

    /// All that the bank was asked.
    pub fn bank_log(&self) -> Vec<Action> {
        let url = format!("{}/log?from=0", self.cluster.manifest().services["bank"]);
        let page = self.agent.get(url).call().unwrap().body_mut().read_to_vec().unwrap();
        let page: LogPage = serde_json::from_slice(&page).unwrap();
        page.entries.into_iter().map(|entry| entry.action).collect()
    }
}

impl Request<'_> {
    pub fn header(mut self, name: &str, value: &str) -> Self {
        self.request = self.request.header(name, value.as_bytes());
        self
    }

    pub fn token(mut self, token: Option<&str>) -> Self {
        self.token = token.map(Into::into);
        self
    }

    /// Panics unless the answer matches its digest and the OpenAPI document.
    pub fn send(mut self, body: impl Into<Vec<u8>>) -> Answer {
        if let Some(token) = self.token.take() {
            self = self.header("authorization", &format!("Bearer {token}"));
        }
        let request = self.request.body(body.into()).unwrap();
        // If the leader changes meanwhile, a keeper cannot vouch for a refusal, and a caller asks again.
        // Such a try takes all of its wait, so a limit on time could leave no room for a second.
        let is_certain = |answer: &Answer| {
            let detail = answer.body["detail"].as_str().unwrap_or_default();
            !detail.contains("an earlier send may have started, though")
        };
        let mut answers = (0..TRIES_IN_DOUBT).map(|_| self.rig.exchange(request.clone()));
        answers.find(is_certain).expect("each try has left an earlier send in doubt")
    }
}

impl Rig {
    fn exchange(&self, request: ureq::http::Request<Vec<u8>>) -> Answer {
        let (method, path) = (request.method().to_string(), request.uri().path().to_owned());
        let (head, mut body) = self.agent.run(request).unwrap().into_parts();
        let bytes = body.read_to_vec().unwrap();
        assert_eq!(head.headers["content-digest"], content_digest(&bytes));
        let body = serde_json::from_slice(&bytes).unwrap_or(String::from_utf8_lossy(&bytes).into());
        let (status, kind) = (head.status.as_u16(), head.headers["content-type"].to_str().unwrap());
        if let Err(why) = openapi::check(&method, &path, status, kind, &body) {
            panic!("{method} {path} answered {status} {body}, which is not as documented: {why}");
        }
        Answer { status, headers: head.headers, body }
    }
}

impl Answer {
    #[track_caller]
    pub fn ok(self) -> Value {
        assert_eq!(self.status, 200, "{}", self.body);
        self.body
    }

    /// `cause` is a part of the problem's detail.
    #[track_caller]
    pub fn problem(self, status: u16, code: &str, cause: &str) -> Value {
        let body = self.body;
        assert!(
            self.status == status && body["status"] == status && body["code"] == code,
            "{body}"
        );
        assert!(body["detail"].as_str().unwrap().contains(cause), "{body} does not name {cause}");
        body
    }
}

#[track_caller]
pub fn eventually<T>(what: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = probe() {
            return found;
        }
        assert!(start.elapsed() < Duration::from_secs(60), "gave up waiting: {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// An unknown effect is looked up by itself after a second, and its detail then gains the answer.
pub fn without_lookups(mut effect: Value) -> Value {
    let detail = effect["detail"].as_str().expect("an effect has a detail");
    effect["detail"] = detail.split("; lookup ").next().into();
    effect
}
