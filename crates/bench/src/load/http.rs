//! Calls the ledger as a plain HTTP caller would: any keeper, and another if that one fails.

use std::time::Duration;

use bytes::Bytes;
use hyper::StatusCode;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use twinrun_sdk::Service;
use twinrun_sdk::http::{HttpRequest, HttpResponse};
use twinrun_sdk::service::{self, Call};

use super::WAIT;
use crate::Site;
use crate::reply::Reply;

use crate::workload::{Accounts, Kind, Operation};

/// Each open request holds a connection. Others wait, and their wait counts as latency.
const CONNECTIONS: usize = 1024;
/// After this, the same request goes to the next keeper, as this one may be paused.
const TRY: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(10);

pub struct Http {
    /// The workers' own HTTP client. A general one took twice the CPU, and fell behind in bursts.
    keepers: Vec<service::Http>,
    room: Semaphore,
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
        let authority = tempfile::NamedTempFile::new()?;
        std::fs::write(&authority, &access.ca)?;
        let connect = |url: &String| {
            let keeper = match url.starts_with("https:") {
                true => service::Http::trusting(url, authority.path()),
                false => service::Http::new(url),
            };
            keeper?.header("authorization", &format!("Bearer {}", access.token.expose()))
        };
        let keepers = keepers.iter().map(connect).collect::<Result<_, _>>()?;
        Ok(Self { keepers, room: Semaphore::new(CONNECTIONS) })
    }

    pub(crate) async fn perform(&self, operation: &Operation, accounts: &Accounts) -> Reply {
        let (name, body) = (accounts.name(operation.account), operation.body(accounts));
        let call = (operation.kind != Kind::Read).then(|| (operation.kind.name(), body));
        let key = operation.key.to_string();
        let tries = async {
            let _connection = self.room.acquire().await;
            let first = rand::random_range(0..self.keepers.len());
            for tried in 0.. {
                let sending = self.send(first + tried, &name, call.clone(), &key);
                if let Ok(Ok(response)) = timeout(TRY, sending).await {
                    match read(operation.kind, &response) {
                        Reply::InDoubt(_) => {}
                        // An earlier try may have started it, whatever this one did not.
                        Reply::Overloaded | Reply::NotRun(_) if tried > 0 => {}
                        reply => return reply,
                    }
                }
                sleep(PAUSE).await;
            }
            unreachable!("the wait ends first")
        };
        timeout(WAIT, tries).await.unwrap_or_else(|_| Reply::InDoubt("unavailable".into()))
    }

    /// One request about an account, to one keeper. With no handler and body, it is a read.
    pub async fn send(
        &self,
        keeper: usize,
        account: &str,
        call: Option<(&str, Bytes)>,
        key: &str,
    ) -> anyhow::Result<HttpResponse> {
        let request = match call {
            None => HttpRequest::get(["/v1/entities/account/", account].concat()),
            Some((handler, body)) => {
                HttpRequest::post(["/v1/entities/account/", account, "/", handler].concat())
                    .header("idempotency-key", key)
                    .body("application/json", body)
            }
        };
        Ok(self.keepers[keeper % self.keepers.len()].call(request, &Call::lookup()).await?)
    }
}

fn read(kind: Kind, response: &HttpResponse) -> Reply {
    let status = StatusCode::from_u16(response.status).expect("hyper has parsed it");
    let body = &response.body;
    let reply = match status {
        StatusCode::OK if kind == Kind::Read => Ok(Reply::Read),
        StatusCode::OK => serde_json::from_slice(body)
            .map(|Success { result }| Reply::committed(kind, result.get().as_bytes())),
        StatusCode::ACCEPTED => Ok(Reply::credit_outstanding()),
        _ => serde_json::from_slice(body).map(|Problem { code, effects }| match code.as_str() {
            "declined" => Reply::Declined,
            "overloaded" => Reply::Overloaded,
            "diverged" | "handler_failed" => {
                Reply::Rejected { cause: code, orphans: !effects.is_empty() }
            }
            _ if status.is_client_error() => Reply::NotRun(code),
            _ => Reply::InDoubt(code),
        }),
    };
    reply.unwrap_or_else(|_| Reply::InDoubt(format!("an unreadable answer with status {status}")))
}
