//! Calls the ledger as a plain HTTP caller would: any keeper, and another if that one fails.

use std::mem::take;
use std::time::Duration;

use futures_util::future::join_all;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use serde_json::value::RawValue;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use twinrun_client::Entity;

use super::WAIT;
use super::batch::{self, Batch};
use crate::Site;
use crate::reply::Reply;
use crate::web::{Answer, Request, Web};
use crate::workload::{Accounts, Key, Kind, Operation};

/// To each keeper. Each open request holds one. Others wait, and their wait counts as latency.
const CONNECTIONS: usize = 384;
/// Connections for this much of the load are opened before it starts.
const READY_FOR: Duration = Duration::from_millis(30);
/// After this, the same request goes to the next keeper, as this one may be paused.
const TRY: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(10);

pub struct Http {
    keepers: Vec<(Web, Semaphore)>,
}

/// What makes a request an invocation, and not a read.
#[derive(Clone, Copy)]
pub struct Post<'a> {
    pub handler: &'a str,
    pub key: &'a str,
    pub body: &'a [u8],
}

#[derive(Deserialize)]
struct Success<'a> {
    #[serde(borrow)]
    result: &'a RawValue,
}

#[derive(Deserialize)]
struct Problem {
    code: String,
    #[serde(default)]
    effects: Vec<IgnoredAny>,
}

impl Http {
    pub fn new(site: &Site) -> anyhow::Result<Self> {
        let keepers = site.keeper_urls();
        anyhow::ensure!(!keepers.is_empty(), "the cluster file gives no keeper's `http` address");
        let access = site.access();
        let connect = |url: &String| {
            let web = Web::new(url, &access.ca)?.with_token(access.token.expose())?;
            anyhow::Ok((web, Semaphore::new(CONNECTIONS)))
        };
        Ok(Self { keepers: keepers.iter().map(connect).collect::<Result<_, _>>()? })
    }

    /// Fills the pools for so many requests a second, as those of a running service are.
    pub(crate) async fn fill_pools(&self, rate: f64) {
        let count = (rate * READY_FOR.as_secs_f64()) as usize / self.keepers.len();
        let fill = async |web: &Web| {
            for _ in 0..count.clamp(1, CONNECTIONS) {
                timeout(TRY, web.add_connection(&Request::get(&["/healthz"]))).await??;
            }
            anyhow::Ok(())
        };
        // The load will find out about a keeper that does not answer.
        join_all(self.keepers.iter().map(|(web, _)| fill(web))).await;
    }

    pub(crate) async fn perform(&self, operation: &Operation, accounts: &Accounts) -> Reply {
        let first = rand::random_range(0..self.keepers.len());
        self.perform_from(first, 0, Instant::now() + WAIT, operation, accounts).await
    }

    /// Sends the operations as one batch, and gives each reply to `finish` as it comes. Those that
    /// are left in doubt go on singly.
    pub(crate) async fn perform_batch<T: Sync>(
        &self,
        operations: &[(T, Operation)],
        accounts: &Accounts,
        finish: impl Fn(&(T, Operation), Reply),
    ) {
        let (first, deadline) = (rand::random_range(0..self.keepers.len()), Instant::now() + WAIT);
        let (web, connections) = &self.keepers[first];
        let mut open: Vec<_> = operations.iter().map(Some).collect();
        let mut answer = |index: usize, status, body: &[u8]| {
            let Some(operation) = open.get_mut(index).and_then(Option::take) else { return };
            match read(operation.1.kind, status, body) {
                Reply::InDoubt(_) => open[index] = Some(operation),
                reply => finish(operation, reply),
            }
        };
        if let Ok(_connection) = timeout_at(deadline, connections.acquire()).await {
            let mut batch = Batch::of(operations.iter().map(|(_, it)| it), accounts);
            let (body, headers) = (take(&mut batch.body), take(&mut batch.headers));
            let request = Request { method: "POST", body: &body, ..Request::get(&[batch::PATH]) };
            let sent = web.send_for_lines(&request, &headers, |line| {
                batch.read(line).map(|(index, status, body)| answer(index, status, body.as_bytes()))
            });
            if let Ok(Ok(Some(refusal))) = timeout(TRY, sent).await
                && refusal.status >= 400
            {
                (0..operations.len()).for_each(|it| answer(it, refusal.status, refusal.body()));
            }
        }
        let repeats = open.into_iter().flatten().map(async |operation| {
            finish(operation, self.perform_from(first, 1, deadline, &operation.1, accounts).await);
        });
        join_all(repeats.collect::<Vec<_>>()).await;
    }

    /// `failed` tries have been made already, of which the earliest went to the keeper `first`.
    async fn perform_from(
        &self,
        first: usize,
        failed: usize,
        deadline: Instant,
        operation: &Operation,
        accounts: &Accounts,
    ) -> Reply {
        let (name, body) = (accounts.name(operation.account), operation.body(accounts));
        let mut key = Key::BUFFER;
        let key = operation.key.text(&mut key);
        let post = Post { handler: operation.kind.name(), key, body: &body };
        let post = (operation.kind != Kind::Read).then_some(post);
        for tried in failed.. {
            if let Ok(answer) = self.try_until(deadline, first + tried, &name, post).await {
                match read(operation.kind, answer.status, answer.body()) {
                    Reply::InDoubt(_) => {}
                    // An earlier try may have started it, whatever this one did not.
                    Reply::Overloaded | Reply::NotRun(_) if tried > 0 => {}
                    reply => return reply,
                }
            }
            sleep(PAUSE).await;
            if Instant::now() >= deadline {
                break;
            }
        }
        Reply::InDoubt("unavailable".into())
    }

    /// One request about an account, to one keeper.
    pub async fn send(
        &self,
        keeper: usize,
        account: &str,
        post: Option<Post<'_>>,
    ) -> anyhow::Result<Answer> {
        let (web, connections) = &self.keepers[keeper % self.keepers.len()];
        let _connection = connections.acquire().await;
        send(web, account, post).await
    }

    /// One read of several entities, to one keeper.
    pub async fn read_all(&self, keeper: usize, entities: &[Entity]) -> anyhow::Result<Answer> {
        let (web, connections) = &self.keepers[keeper % self.keepers.len()];
        let _connection = connections.acquire().await;
        let entities: Vec<_> = entities.iter().map(Entity::to_string).collect();
        let (path, body) = (&["/v1/reads"], &serde_json::to_vec(&json!({"entities": entities}))?);
        web.send(&Request { method: "POST", path, idempotency_key: None, body }).await
    }

    /// The wait for a connection is not part of [`TRY`]. Otherwise, behind a backlog, every request
    /// would run out just after it was sent, and close its connection.
    async fn try_until(
        &self,
        deadline: Instant,
        keeper: usize,
        account: &str,
        post: Option<Post<'_>>,
    ) -> anyhow::Result<Answer> {
        let (web, connections) = &self.keepers[keeper % self.keepers.len()];
        // A timer is set only by a future that has to wait, so most requests set one.
        let _connection = timeout_at(deadline, connections.acquire()).await?;
        timeout_at(deadline.min(Instant::now() + TRY), send(web, account, post)).await?
    }
}

async fn send(web: &Web, account: &str, post: Option<Post<'_>>) -> anyhow::Result<Answer> {
    let path = ["/v1/entities/account/", account, "/", post.map_or("", |post| post.handler)];
    let request = match post {
        None => Request::get(&path[..2]),
        Some(Post { key, body, .. }) => {
            Request { method: "POST", path: &path, idempotency_key: Some(key), body }
        }
    };
    web.send(&request).await
}

fn read(kind: Kind, status: u16, body: &[u8]) -> Reply {
    let reply = match status {
        200 if kind == Kind::Read => Ok(Reply::Read),
        200 => serde_json::from_slice(body)
            .map(|Success { result }| Reply::committed(kind, result.get().as_bytes())),
        202 => Ok(Reply::credit_outstanding()),
        424 => Ok(Reply::credit_bounced()),
        _ => serde_json::from_slice(body).map(|Problem { code, effects }| match code.as_str() {
            "declined" => Reply::Declined,
            "overloaded" => Reply::Overloaded,
            "diverged" | "handler_failed" => {
                Reply::Rejected { cause: code, orphans: !effects.is_empty() }
            }
            _ if (400..500).contains(&status) => Reply::NotRun(code),
            _ => Reply::InDoubt(code),
        }),
    };
    reply.unwrap_or_else(|_| Reply::InDoubt(format!("an unreadable answer with status {status}")))
}
