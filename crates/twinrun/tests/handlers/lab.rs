//! A cluster that serves the ledger and the specimens.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::TempDir;
use twinrun_client::admin::sum_counters;
use twinrun_client::{BouncedSend, Client, Committed, Ended, Error, Invocation, Patience};
use twinrun_local::{Cluster, Options};
use twinrun_proto::Entity;
use twinrun_proto::view::Role;
use twinrun_specimens::Specimen;

pub struct Lab {
    pub client: Client,
    /// The first line of each request to the service `tickets`.
    pub tickets: Arc<Mutex<Vec<String>>>,
    pub cluster: Cluster,
    _dir: TempDir,
}

impl Lab {
    pub async fn start(workers: usize, flags: &[&str]) -> Self {
        Self::start_with(workers, &[flags, &["--specimens"]].concat()).await
    }

    /// It serves the specimens only if `flags` say so.
    pub async fn start_with(workers: usize, flags: &[&str]) -> Self {
        Self::start_with_copies(None, workers, flags).await
    }

    pub async fn start_with_copies(copies: Option<u8>, workers: usize, flags: &[&str]) -> Self {
        let (dir, tickets) = (TempDir::new().unwrap(), Arc::default());
        let cluster = Cluster::start(Options {
            workers,
            copies,
            allow_faults: true,
            services: [("tickets".into(), serve_tickets(Arc::clone(&tickets)))].into(),
            worker_args: flags.iter().map(|it| it.to_string()).collect(),
            ..options_in_turn(dir.path())
        })
        .unwrap();
        let client = Client::from_cluster_file(cluster.manifest_file()).await.unwrap();
        let client = client.with_patience(Patience::insisting(Duration::from_secs(60)));
        Self { client, tickets, cluster, _dir: dir }
    }

    pub async fn invoke<R: DeserializeOwned>(
        &self,
        key: &str,
        handler: &str,
        id: impl ToString,
        input: impl Serialize,
    ) -> Ended<R> {
        self.try_invoke(key, handler, id, input).await.unwrap()
    }

    pub async fn try_invoke<R: DeserializeOwned>(
        &self,
        key: &str,
        handler: &str,
        id: impl ToString,
        input: impl Serialize,
    ) -> Result<Ended<R>, Error> {
        let invocation = Invocation::new(specimen(key), handler, &id.to_string(), &input).unwrap();
        self.client.invoke(invocation).await
    }

    pub async fn tally(&self, key: &str, thing: &str) -> u64 {
        let state = self.client.get::<Specimen>(&specimen(key)).await.unwrap();
        state.and_then(|it| it.state.tally.get(thing).copied()).unwrap_or(0)
    }

    pub async fn await_tally(&self, key: &str, thing: &str) {
        for _ in 0..3000 {
            match self.tally(key, thing).await {
                0 => tokio::time::sleep(Duration::from_millis(20)).await,
                count => return assert_eq!(count, 1),
            }
        }
        panic!("{key} never saw {thing:?}");
    }

    /// A status leaves out lanes that are slow to answer, and a partial sum could hide a divergence.
    pub async fn counter(&self, name: &str) -> u64 {
        let (admin, view) = (self.client.admin(), self.client.view());
        for _ in 0..100 {
            let keepers = view.with_role(Role::Keeper).map(|(keeper, _)| admin.lanes_of(keeper));
            let keepers = join_all(keepers).await;
            if keepers.iter().all(|lanes| !lanes.is_empty()) {
                return sum_counters(keepers.iter().flatten())[name];
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        panic!("some lane never gave its status");
    }
}

pub fn options_in_turn(dir: &Path) -> Options {
    crate::turns::await_turn();
    Options::new(env!("CARGO_BIN_EXE_twinrun"), dir)
}

pub fn specimen(key: &str) -> Entity {
    Entity::new("specimen", key).unwrap()
}

pub fn committed<R: std::fmt::Debug>(ended: Ended<R>) -> Committed<R> {
    let Ended::Committed(committed) = ended else { panic!("{ended:?}") };
    committed
}

pub fn bounces(ended: Result<Ended<()>, Error>) -> Vec<BouncedSend> {
    let Err(Error::Bounced(commit)) = ended else { panic!("{ended:?}") };
    commit.bounced
}

/// Answers each request with the next number.
fn serve_tickets(asked: Arc<Mutex<Vec<String>>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let asked = asked.clone();
            std::thread::spawn(move || {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                for request in lines.filter(|line| line.starts_with("GET ")) {
                    let ticket = {
                        let mut asked = asked.lock().unwrap();
                        asked.push(request);
                        asked.len()
                    };
                    let answer = format!("HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\n{ticket:9}");
                    let _ = (&stream).write_all(answer.as_bytes());
                }
            });
        }
    });
    url
}
