//! Pays or refuses a payout, answers 100 ms later, and logs everything that it was asked.
//!
//! By default it does not deduplicate, so a payout that is sent twice is paid twice, and the
//! log shows it. A [`Behaviour`] makes it throttle, deduplicate, stall or lose answers.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::{HeaderMap, Method, Request, StatusCode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::answer::{Answer, CONTENT_DIGEST, content_digest};
pub use crate::gateway::Behaviour;
use crate::gateway::{Gateway, Passage, refusal};
use crate::server::{Server, Service};

pub const DELAY: Duration = Duration::from_millis(100);
/// A destination that starts with this is refused.
pub const REFUSED_PREFIX: &str = "refuse";
/// A key follows it.
const PAYOUT_PATH: &str = "/payouts/";
const BODY_BYTES: usize = 1 << 20;
const PAGE_ENTRIES: usize = 5000;

/// The body of `POST /payouts`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payout {
    pub account: String,
    pub reference: String,
    pub amount: u64,
    pub destination: String,
}

/// One `POST /payouts`. It is logged, and the money moves, on arrival.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The `Idempotency-Key` header.
    pub key: String,
    /// Whether it was made to stall, or to lose its answer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub troubled: bool,
    #[serde(flatten)]
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Action {
    Paid(Payout),
    Refused(Payout),
    /// Malformed or damaged, and answered with 400.
    Invalid {
        why: String,
    },
}

/// The answer to `GET /log?from=N`. The log has been read to its end when a page is empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogPage {
    pub entries: Vec<Entry>,
    pub next: usize,
}

/// The answer to `GET /stats`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    /// The length of the log.
    pub received: usize,
    /// Payouts that are logged and not yet answered.
    pub in_flight: usize,
    /// The most at once since the delay was last set.
    pub peak_in_flight: usize,
    pub delay_ms: u64,
    /// Requests that were answered in front of the bank, and are not in its log.
    #[serde(default)]
    pub turned_away: usize,
    /// Payouts that are held, and not yet logged.
    #[serde(default)]
    pub stalled: usize,
}

/// The body of `PUT /delay`. It applies to payouts that arrive later.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Delay {
    pub ms: u64,
}

pub fn start(address: SocketAddr, delay: Duration) -> io::Result<Server> {
    let stats = Stats { delay_ms: delay.as_millis() as u64, ..Stats::default() };
    let books = Arc::new(Mutex::new(Books { stats, ..Books::default() }));
    Server::start("bank", address, NonZeroUsize::MIN, || Ok(Bank(books.clone())))
}

struct Bank(Arc<Mutex<Books>>);

#[derive(Default)]
struct Books {
    log: Vec<Entry>,
    /// Where in the log each key was first paid or refused.
    decided: HashMap<String, usize>,
    stats: Stats,
    gateway: Gateway,
}

impl Service for Bank {
    async fn answer(&self, request: Request<Incoming>) -> Answer {
        let (head, body) = request.into_parts();
        let body = match Limited::new(body, BODY_BYTES).collect().await {
            Ok(body) => body.to_bytes(),
            Err(error) => return Answer::error(StatusCode::BAD_REQUEST, error),
        };
        match (&head.method, head.uri.path()) {
            (&Method::POST, "/payouts") => self.pay(&head.headers, body).await,
            (&Method::GET, path) if path.starts_with(PAYOUT_PATH) => {
                self.look_up(&path[PAYOUT_PATH.len()..])
            }
            (&Method::GET, "/log") => self.log(head.uri.query().unwrap_or_default()),
            (&Method::GET, "/stats") => Answer::ok(&self.0.lock().stats),
            (&Method::PUT, "/delay") => self.set_delay(&body),
            (&Method::PUT, "/behaviour") => self.set_behaviour(&body),
            _ => Answer::error(
                StatusCode::NOT_FOUND,
                "bank serves POST /payouts, GET /payouts/KEY, GET /log, GET /stats, \
                 PUT /delay and PUT /behaviour",
            ),
        }
    }
}

impl Bank {
    async fn pay(&self, headers: &HeaderMap, body: Bytes) -> Answer {
        let key = headers.get("idempotency-key").and_then(|key| key.to_str().ok());
        let action = match (key, read_payout(headers, &body)) {
            (None, _) => Action::Invalid { why: "Idempotency-Key is missing".into() },
            (_, Err(why)) => Action::Invalid { why },
            (Some(key), Ok(payout))
                if payout.destination.starts_with(REFUSED_PREFIX) || self.0.lock().bars(key) =>
            {
                Action::Refused(payout)
            }
            (_, Ok(payout)) => Action::Paid(payout),
        };
        let answer = match &action {
            Action::Paid(_) => Answer::ok(&json!({ "status": "paid" })),
            Action::Refused(_) => refusal(),
            Action::Invalid { why } => Answer::error(StatusCode::BAD_REQUEST, why),
        };
        let key = key.unwrap_or_default().to_owned();
        // A damaged request never reaches the gateway's memory, so a sound repeat is not a duplicate.
        let passage = match action {
            Action::Invalid { .. } => {
                Passage::Through { stall: Duration::ZERO, loses_answer: false }
            }
            _ => self.0.lock().gateway.admit(&key),
        };
        let (stall, loses_answer) = match passage {
            Passage::Through { stall, loses_answer } => (stall, loses_answer),
            Passage::TurnedAway(answer) => {
                self.0.lock().stats.turned_away += 1;
                return answer;
            }
        };
        if !stall.is_zero() {
            self.0.lock().stats.stalled += 1;
            tokio::time::sleep(stall).await;
            self.0.lock().stats.stalled -= 1;
        }
        let troubled = loses_answer || !stall.is_zero();
        let delay = self.0.lock().enter(Entry { key, troubled, action }, &answer);
        tokio::time::sleep(delay).await;
        self.0.lock().stats.in_flight -= 1;
        answer.lost(loses_answer)
    }

    /// A payout that is stalled is not found, although it will be paid.
    fn look_up(&self, key: &str) -> Answer {
        let books = self.0.lock();
        let Behaviour { is_down, hides_payouts, .. } = books.gateway.behaviour;
        match books.decision(key) {
            _ if is_down => Answer::error(StatusCode::SERVICE_UNAVAILABLE, "try again later"),
            Some(entry) if !hides_payouts => Answer::ok(entry),
            _ => Answer::error(StatusCode::NOT_FOUND, "no payout has this key"),
        }
    }

    fn set_behaviour(&self, body: &[u8]) -> Answer {
        match serde_json::from_slice(body) {
            Ok(behaviour) => {
                self.0.lock().gateway.behaviour = behaviour;
                Answer::ok(&behaviour)
            }
            Err(error) => Answer::error(StatusCode::BAD_REQUEST, error),
        }
    }

    fn log(&self, query: &str) -> Answer {
        #[derive(Deserialize)]
        struct Query {
            #[serde(default)]
            from: usize,
        }
        match serde_urlencoded::from_str(query) {
            Ok(Query { from }) => {
                let entries: Vec<_> =
                    self.0.lock().log.iter().skip(from).take(PAGE_ENTRIES).cloned().collect();
                Answer::ok(&LogPage { next: from + entries.len(), entries })
            }
            Err(error) => Answer::error(StatusCode::BAD_REQUEST, format!("from: {error}")),
        }
    }

    fn set_delay(&self, body: &[u8]) -> Answer {
        match serde_json::from_slice(body) {
            Ok(Delay { ms }) => {
                let stats = &mut self.0.lock().stats;
                (stats.delay_ms, stats.peak_in_flight) = (ms, stats.in_flight);
                Answer::ok(stats)
            }
            Err(error) => Answer::error(StatusCode::BAD_REQUEST, error),
        }
    }
}

impl Books {
    fn decision(&self, key: &str) -> Option<&Entry> {
        self.decided.get(key).map(|at| &self.log[*at])
    }

    /// A refusal is final, so that a lookup can rely on it.
    fn bars(&self, key: &str) -> bool {
        self.decision(key).is_some_and(|it| matches!(it.action, Action::Refused(_)))
    }

    /// Returns how long its answer must wait.
    fn enter(&mut self, entry: Entry, answer: &Answer) -> Duration {
        if !matches!(entry.action, Action::Invalid { .. }) {
            self.gateway.remember(entry.key.clone(), answer.clone());
            self.decided.entry(entry.key.clone()).or_insert(self.log.len());
        }
        self.log.push(entry);
        self.stats.received = self.log.len();
        self.stats.in_flight += 1;
        self.stats.peak_in_flight = self.stats.peak_in_flight.max(self.stats.in_flight);
        Duration::from_millis(self.stats.delay_ms)
    }
}

fn read_payout(headers: &HeaderMap, body: &[u8]) -> Result<Payout, String> {
    let digests = headers.get(CONTENT_DIGEST).and_then(|digests| digests.to_str().ok());
    let expected = content_digest(body);
    if !digests.ok_or("Content-Digest is missing")?.split(',').any(|one| one.trim() == expected) {
        return Err("Content-Digest does not hold the body's sha-256".into());
    }
    serde_json::from_slice(body).map_err(|error| error.to_string())
}
