//! Scores a card payment from 0 to 99, after 1 ms.
//!
//! One query in a hundred scores 90 or more. Which ones depends on the query alone, so examples can
//! be repeated. The exact score changes with every call, so copies that each asked would diverge.

use std::borrow::Cow;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::FutureExt;
use h2::server::SendResponse;
use hyper::body::Incoming;
use hyper::{Method, Request, StatusCode};
use serde::Deserialize;
use serde_json::json;
use tokio::net::TcpStream;
use xxhash_rust::xxh3::xxh3_64;

use crate::answer::Answer;
use crate::delay::DelayLine;
use crate::server::{Server, Service};

pub const DELAY: Duration = Duration::from_millis(1);
/// A merchant whose name starts with this always scores 90 or more.
pub const RISKY_PREFIX: &str = "risky";

pub fn start(address: SocketAddr, threads: NonZeroUsize) -> io::Result<Server> {
    let lookups = Arc::new(AtomicU64::new(0));
    Server::start("risk", address, threads, || {
        let scores = (0..100).map(|score| Answer::ok(&json!({ "score": score }))).collect();
        Ok(Risk { scores, delay: DelayLine::start(DELAY)?, lookups: lookups.clone() })
    })
}

struct Risk {
    scores: Vec<Answer>,
    delay: DelayLine,
    lookups: Arc<AtomicU64>,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "a query that lacks any of these is refused")]
struct Query<'a> {
    #[serde(borrow)]
    account: Cow<'a, str>,
    #[serde(borrow)]
    merchant: Cow<'a, str>,
    amount: u64,
    #[serde(borrow)]
    currency: Cow<'a, str>,
}

fn score(query: &str) -> Result<usize, serde_urlencoded::de::Error> {
    let Query { merchant, .. } = serde_urlencoded::from_str(query)?;
    Ok(rand::random_range(if is_risky(&merchant, query) { 90..100 } else { 0..90 }))
}

/// Whether this query string, which names `merchant`, scores 90 or more.
pub fn is_risky(merchant: &str, query: &str) -> bool {
    merchant.starts_with(RISKY_PREFIX) || xxh3_64(query.as_bytes()).is_multiple_of(100)
}

impl Service for Risk {
    async fn answer(&self, request: Request<Incoming>) -> Answer {
        let (arrived, answer) = (Instant::now(), self.decide(&request));
        self.delay.pass(arrived).await;
        answer.offering_http2()
    }

    /// Requests that came in one read wait together, so their answers leave in one write.
    async fn multiplex(self: Arc<Self>, stream: TcpStream) -> Result<(), h2::Error> {
        let mut connection = h2::server::handshake(stream).await?;
        while let Some(first) = connection.accept().await {
            let (arrived, risk) = (Instant::now(), self.clone());
            let rest = std::iter::from_fn(|| connection.accept().now_or_never().flatten());
            let decide = |(request, caller)| (self.decide(&request), caller);
            let batch = [first].into_iter().chain(rest).map(|accepted| accepted.map(decide));
            let batch: Vec<_> = batch.collect::<Result<_, _>>()?;
            tokio::spawn(async move {
                risk.delay.pass(arrived).await;
                batch.into_iter().for_each(|(answer, caller)| _ = respond(answer, caller));
            });
        }
        Ok(())
    }
}

/// Gives `None` if the caller has given up.
fn respond(answer: Answer, mut caller: SendResponse<Bytes>) -> Option<()> {
    let mut body = Bytes::new();
    let head = answer.into_response().ok()?.map(|it| body = it);
    caller.send_response(head, false).ok()?.send_data(body, true).ok()
}

impl Risk {
    fn decide<B>(&self, request: &Request<B>) -> Answer {
        match (request.method(), request.uri().path()) {
            (&Method::GET, "/score") => match score(request.uri().query().unwrap_or_default()) {
                Ok(score) => {
                    self.lookups.fetch_add(1, Ordering::Relaxed);
                    self.scores[score].clone()
                }
                Err(error) => Answer::error(StatusCode::BAD_REQUEST, error),
            },
            (&Method::GET, "/stats") => {
                Answer::ok(&json!({ "lookups": self.lookups.load(Ordering::Relaxed) }))
            }
            _ => Answer::error(StatusCode::NOT_FOUND, "risk serves GET /score and GET /stats"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn about_one_query_in_a_hundred_is_risky() {
        let query =
            |amount: u32| format!("account=alice&merchant=shop&amount={amount}&currency=EUR");
        let risky = (1..=100_000).filter(|&amount| score(&query(amount)).unwrap() >= 90).count();
        assert!((800..1200).contains(&risky), "{risky} of 100,000");
    }
}
