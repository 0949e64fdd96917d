//! Scores a card payment from 0 to 99, after 1 ms.
//!
//! One query in a hundred scores 90 or more. Which ones depends on the query alone, so examples can
//! be repeated. The exact score changes with every call, so copies that each asked would diverge.

use std::borrow::Cow;
use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use hyper::StatusCode;
use serde::Deserialize;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use xxhash_rust::xxh3::xxh3_64;

use crate::answer::Answer;
use crate::delay::DelayLine;
use crate::server::{Server, Service};

pub const DELAY: Duration = Duration::from_millis(1);
/// A merchant whose name starts with this always scores 90 or more.
pub const RISKY_PREFIX: &str = "risky";
const USUAL_BYTES: usize = 512;
const REQUEST_BYTES: usize = 1 << 20;
const HEADERS: usize = 100;

pub fn start(address: SocketAddr, threads: NonZeroUsize) -> io::Result<Server> {
    let lookups = Arc::new(AtomicU64::new(0));
    Server::start("risk", address, threads, || {
        let scores =
            (0..100).map(|score| Answer::ok(&json!({ "score": score })).to_bytes()).collect();
        Ok(Risk { scores, delay: DelayLine::start(DELAY), lookups: lookups.clone() })
    })
}

struct Risk {
    scores: Vec<Bytes>,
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
    /// It shares its cores with the cluster that a benchmark measures, so a lookup costs one read and
    /// one write here, and no more than `httparse` of an HTTP library.
    async fn converse(&self, mut stream: TcpStream) -> io::Result<()> {
        let mut arrived = Vec::with_capacity(USUAL_BYTES);
        loop {
            let Some(Asked { bytes, line, is_last }) = parse(&arrived)? else {
                match stream.read_buf(&mut arrived).await? {
                    0 => return Ok(()),
                    _ => continue,
                }
            };
            stream.write_all(&self.answer(line).await).await?;
            if is_last {
                return Ok(());
            }
            arrived.drain(..bytes);
        }
    }
}

impl Risk {
    async fn answer(&self, (method, target): (&str, &str)) -> Bytes {
        let answer = match (method, target.split_once('?').unwrap_or((target, ""))) {
            ("GET", ("/score", query)) => match score(query) {
                Ok(score) => {
                    self.lookups.fetch_add(1, Ordering::Relaxed);
                    self.delay.pass().await;
                    return self.scores[score].clone();
                }
                Err(error) => Answer::error(StatusCode::BAD_REQUEST, error),
            },
            ("GET", ("/stats", _)) => {
                Answer::ok(&json!({ "lookups": self.lookups.load(Ordering::Relaxed) }))
            }
            _ => Answer::error(StatusCode::NOT_FOUND, "risk serves GET /score and GET /stats"),
        };
        answer.to_bytes()
    }
}

/// A request that has arrived whole.
struct Asked<'a> {
    /// With its body, which is ignored.
    bytes: usize,
    /// Its method and its target.
    line: (&'a str, &'a str),
    is_last: bool,
}

fn parse(arrived: &[u8]) -> io::Result<Option<Asked<'_>>> {
    if arrived.len() > REQUEST_BYTES {
        return Err(io::Error::other("the request is too large"));
    }
    let (mut room, mut request) =
        ([MaybeUninit::uninit(); HEADERS], httparse::Request::new(&mut []));
    let parsed = request.parse_with_uninit_headers(arrived, &mut room).map_err(io::Error::other)?;
    let httparse::Status::Complete(head_bytes) = parsed else { return Ok(None) };
    let field = |name| {
        let header = request.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name))?;
        str::from_utf8(header.value).ok()
    };
    let body_bytes = field("content-length").map_or(Ok(0), str::parse::<u32>);
    let bytes = head_bytes + body_bytes.map_err(io::Error::other)? as usize;
    // Neither a chunked body nor an answer to `HEAD` is framed here, so closing ends them.
    let is_last = request.version == Some(0)
        || request.method == Some("HEAD")
        || field("transfer-encoding").is_some()
        || field("connection").is_some_and(|it| it.eq_ignore_ascii_case("close"));
    let line = request.method.zip(request.path).filter(|_| bytes <= arrived.len());
    Ok(line.map(|line| Asked { bytes, line, is_last }))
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
