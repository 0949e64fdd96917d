//! HTTP/2 for lookups, so that those of a batch share one write and one read.
//!
//! Each thread has at most one such connection to a service, and opens it in the background. A lookup
//! never waits for it: whatever it cannot take goes over HTTP/1.1. Effects never use it, because a
//! connection that others share goes on writing after a claim has expired.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use h2::client::{self, ResponseFuture, SendRequest};
use h2::{Ping, Reason, RecvStream};
use hyper::Uri;
use hyper::header::HOST;
use hyper::http::response::Parts;
use hyper::http::uri::{Authority, Scheme};
use parking_lot::Mutex;
use thread_local::ThreadLocal;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, sleep, timeout};
use twinrun_handler::http::{HEAD_BYTES, HttpResponse};
use twinrun_proto::limits::BODY_BYTES;

use super::endpoint::{CONNECT_TIME, Endpoint, LIFETIME};
use super::message::{self, Outgoing};
use super::pool::IDLE_MAX;
use crate::service::Failure;

/// A connection with this many open lookups takes no more once it has answered nothing for this long, as
/// it may be dead. A mere limit would send a backlog over HTTP/1.1, just when its cost hurts most.
const MANY_STREAMS: usize = 256;
const SILENCE: Duration = Duration::from_millis(100);
/// The least time from one connection's opening to the next one's, and from a failed attempt to the next.
const REOPEN_AFTER: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(60);
/// Flow control holds back no answer that is within the limit, unless many large ones come at once.
const STREAM_WINDOW: u32 = 2 * BODY_BYTES as u32;
const CONNECTION_WINDOW: u32 = 8 * STREAM_WINDOW;

#[derive(Default)]
pub struct Multiplexer {
    threads: ThreadLocal<Arc<Mutex<Local>>>,
    /// Set for good once the server has broken the protocol, as nginx does by passing on `Upgrade`,
    /// or has sent trailers that may have been cut.
    is_given_up: AtomicBool,
}

#[derive(Default)]
struct Local {
    connection: Option<Multiplexed>,
    next_attempt: Option<Instant>,
}

/// Once this is dropped, the connection closes as soon as its last stream has ended.
struct Multiplexed {
    sender: SendRequest<Bytes>,
    origin: (Scheme, Authority),
    /// Each open stream holds a reference.
    health: Arc<Health>,
    /// The count of answers when it last had many streams, and when that count was first seen.
    progress: Option<(u64, Instant)>,
}

#[derive(Default)]
struct Health {
    answers: AtomicU64,
    is_suspect: AtomicBool,
}

/// A lookup that has been sent.
pub struct Stream<'a> {
    multiplexer: &'a Multiplexer,
    response: ResponseFuture,
    health: Arc<Health>,
    answers_before: u64,
}

impl Multiplexer {
    /// Gives `None` if the request has not been sent, and so must go over HTTP/1.1.
    pub fn send(&self, request: impl FnOnce() -> Option<Outgoing>) -> Option<Stream<'_>> {
        let Local { connection, .. } = &mut *self.threads.get()?.lock();
        let Multiplexed { sender, origin, health, progress } = connection.as_mut()?;
        let readiness = sender.poll_ready(&mut Context::from_waker(Waker::noop()));
        let is_unfit = health.is_suspect.load(Relaxed) || self.is_given_up.load(Relaxed);
        if is_unfit || matches!(readiness, Poll::Ready(Err(_))) {
            *connection = None;
            return None;
        }
        let open = Arc::strong_count(health) - 1;
        if readiness.is_pending() || open >= sender.current_max_send_streams() {
            return None;
        }
        if open >= MANY_STREAMS {
            let (answers, now) = (health.answers.load(Relaxed), Instant::now());
            progress.take_if(|(seen, _)| *seen != answers);
            if now - progress.get_or_insert((answers, now)).1 >= SILENCE {
                return None;
            }
        }
        let mut body = Bytes::new();
        let mut head = request()?.map(|it| body = it);
        let mut uri = std::mem::take(head.uri_mut()).into_parts();
        (uri.scheme, uri.authority) = Some(origin.clone()).unzip();
        *head.uri_mut() = Uri::from_parts(uri).ok()?;
        head.headers_mut().remove(HOST);
        let (response, mut sending) = sender.send_request(head, body.is_empty()).ok()?;
        if !body.is_empty() {
            // This fails only if the stream has, which its response then says.
            let _ = sending.send_data(body, true);
        }
        let answers_before = health.answers.load(Relaxed);
        Some(Stream { multiplexer: self, response, health: health.clone(), answers_before })
    }

    fn give_up(&self, why: impl std::fmt::Display) {
        if !self.is_given_up.swap(true, Relaxed) {
            tracing::warn!(%why, "a service's lookups go over HTTP/1.1 from now on");
        }
    }

    /// Starts to open this thread's connection, unless it has one or has tried lately.
    pub fn open(&self, endpoint: &Arc<Endpoint>, host: &[u8]) {
        let shared = self.threads.get_or_default();
        let (mut local, now) = (shared.lock(), Instant::now());
        if local.connection.is_some()
            || local.next_attempt > Some(now)
            || self.is_given_up.load(Relaxed)
        {
            return;
        }
        local.next_attempt = Some(now + RETRY_AFTER);
        let Ok(authority) = Authority::try_from(host) else { return };
        Opener { endpoint: endpoint.clone(), authority, local: Arc::downgrade(shared) }.start();
    }
}

/// Opens one thread's connection, which takes the place of any that it has.
#[derive(Clone)]
struct Opener {
    endpoint: Arc<Endpoint>,
    authority: Authority,
    local: Weak<Mutex<Local>>,
}

impl Opener {
    fn start(self) {
        tokio::spawn(async move {
            if let Err(error) = connect(&self).await {
                tracing::debug!(%error, "a service's lookups go over HTTP/1.1");
            }
        });
    }
}

/// Returns once the connection has closed.
async fn connect(opener: &Opener) -> anyhow::Result<()> {
    let endpoint = &opener.endpoint;
    let Some(tls) = &endpoint.tls else {
        let (stream, _permit) = endpoint.connect(CONNECT_TIME, |it| async { Ok(it) }).await?;
        return drive(stream, Scheme::HTTP, opener).await;
    };
    let (stream, _permit) = endpoint.connect(CONNECT_TIME, |it| tls.connect_for_http2(it)).await?;
    drive(stream, Scheme::HTTPS, opener).await
}

async fn drive(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    scheme: Scheme,
    opener: &Opener,
) -> anyhow::Result<()> {
    let (sender, mut connection) = client::Builder::new()
        .enable_push(false)
        .initial_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_header_list_size(HEAD_BYTES as u32)
        .header_table_size(HEAD_BYTES as u32)
        // Late answers to lookups that have timed out would count as the server's errors.
        .max_local_error_reset_streams(None)
        .handshake(stream)
        .await?;
    // A server sends its settings before any pong. So it does speak HTTP/2, and its limits are known.
    let mut pings = connection.ping_pong().expect("nobody has taken them yet");
    tokio::select! {
        pong = timeout(CONNECT_TIME, pings.ping(Ping::opaque())) => { pong??; }
        closed = &mut connection => return Ok(closed?),
    }
    let (health, origin) = (Arc::default(), (scheme, opener.authority.clone()));
    let closing = close_when_idle_or_old(opener, Arc::downgrade(&health));
    *opener.local.upgrade().ok_or(io::Error::other("the service is gone"))?.lock() = Local {
        connection: Some(Multiplexed { sender, origin, health, progress: None }),
        next_attempt: Some(Instant::now() + REOPEN_AFTER),
    };
    tokio::select! {
        closed = &mut connection => Ok(closed?),
        () = closing => Ok(connection.await?),
    }
}

async fn close_when_idle_or_old(opener: &Opener, health: Weak<Health>) {
    let (answers, mut before) = (|| health.upgrade().map(|it| it.answers.load(Relaxed)), None);
    let idling = async {
        while std::mem::replace(&mut before, answers()) != before {
            sleep(IDLE_MAX / 2).await;
        }
    };
    if timeout(LIFETIME, idling).await.is_err() {
        // It serves until its successor is open, or a busy thread would fall back to HTTP/1.1.
        opener.clone().start();
        sleep(CONNECT_TIME).await;
    }
    if let Some(local) = opener.local.upgrade() {
        local.lock().connection.take_if(|it| Arc::as_ptr(&it.health) == health.as_ptr());
    }
}

impl Stream<'_> {
    /// Gives `None` if the server says that it has not processed the request (RFC 9113, section 8.7),
    /// or if its answer is not valid HTTP/2 or may have lost its digest.
    /// Its owner never asked for that protocol, so no lookup may fail by it.
    pub async fn answer(mut self) -> Option<Result<HttpResponse, Failure>> {
        let (head, body) = match (&mut self.response).await {
            Ok(response) => response.into_parts(),
            Err(error) if is_unprocessed(&error) => return None,
            Err(error) if error.is_library() => {
                self.multiplexer.give_up(format_args!("its HTTP/2 is not valid: {error}"));
                return None;
            }
            Err(error) => return Some(Err(message::broken(error.into()))),
        };
        self.health.answers.fetch_add(1, Relaxed);
        let answer = read_answer(&head, body).await.transpose();
        if answer.is_none() {
            self.multiplexer.give_up("its trailers have no digest, or are too large to show it");
        }
        answer
    }
}

impl Drop for Stream<'_> {
    /// If nothing has been answered in all of this lookup's time, the server may be gone.
    fn drop(&mut self) {
        if self.health.answers.load(Relaxed) == self.answers_before {
            self.health.is_suspect.store(true, Relaxed);
        }
    }
}

fn is_unprocessed(error: &h2::Error) -> bool {
    error.is_remote()
        && match error.reason() {
            Some(Reason::NO_ERROR) => error.is_go_away(),
            Some(Reason::REFUSED_STREAM | Reason::HTTP_1_1_REQUIRED) => true,
            _ => false,
        }
}

/// Gives `None` for an answer that has trailers and no digest. From the first trailer that passes its
/// limit on size, h2 drops them all, and leaves no sign of that.
async fn read_answer(
    head: &Parts,
    mut stream: RecvStream,
) -> Result<Option<HttpResponse>, Failure> {
    let cut = |error: h2::Error| message::incomplete(head, Some(error.into()));
    let mut body = Vec::new();
    while let Some(chunk) = stream.data().await.transpose().map_err(cut)? {
        if body.len() + chunk.len() > BODY_BYTES {
            return Err(message::incomplete(head, None));
        }
        stream.flow_control().release_capacity(chunk.len()).map_err(cut)?;
        body.extend_from_slice(&chunk);
    }
    let trailers = stream.trailers().await.map_err(cut)?;
    let answer = message::answer(head, body.into(), trailers.as_ref());
    Ok(Some(answer).filter(|it| trailers.is_none() || it.header("content-digest").is_some()))
}
