//! Calls the ledger as a plain HTTP caller would: any keeper, and another if that one fails.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use hyper::{Request, Response, StatusCode};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::WAIT;
use crate::Site;
use crate::reply::Reply;
use crate::web::Web;
use crate::workload::{Accounts, Kind, Operation};

/// Each open request holds a connection. Others wait, and their wait counts as latency.
const CONNECTIONS: usize = 1024;
/// After this, the same request goes to the next keeper, as this one may be paused.
const TRY: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(10);

pub struct Http {
    web: Web,
    keepers: Vec<String>,
    authorization: HeaderValue,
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
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", access.token.expose()))?;
        authorization.set_sensitive(true);
        let (web, room) = (Web::new(&access.ca)?, Semaphore::new(CONNECTIONS));
        Ok(Self { web, keepers, authorization, room })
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
    ) -> anyhow::Result<Response<Bytes>> {
        let base = &self.keepers[keeper % self.keepers.len()];
        let (request, body) = match call {
            None => (Request::get(format!("{base}/v1/entities/account/{account}")), Bytes::new()),
            Some((handler, body)) => {
                let post = Request::post(format!("{base}/v1/entities/account/{account}/{handler}"));
                (post.header("idempotency-key", key).header(CONTENT_TYPE, "application/json"), body)
            }
        };
        let request = request.header(AUTHORIZATION, self.authorization.clone());
        self.web.send(request.body(Full::new(body))?).await
    }
}

fn read(kind: Kind, response: &Response<Bytes>) -> Reply {
    let (status, body) = (response.status(), response.body());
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
