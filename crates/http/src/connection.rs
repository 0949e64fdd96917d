//! Serves HTTP/1.1 on one connection, a request at a time.

use std::io;
use std::pin::{Pin, pin};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use http::Method;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, Sleep, sleep, timeout};

use crate::head::Head;
use crate::response::{self, Manner};
use crate::stream::{Incoming, Stream, read_more};
use crate::{Api, Caller};

/// A connection that brings no whole request head for this long is closed. It is longer than the
/// idle time of common pools and load balancers, so that they close first.
pub const IDLE_TIME: Duration = Duration::from_secs(120);
/// How long a refused upload is read and discarded.
const LINGER: Duration = Duration::from_secs(2);

/// `api` gives the one that belongs to the thread on which a request arrives. Once `closing` resolves, the
/// request in progress is answered and the connection ends.
pub async fn serve_until<'a>(
    api: impl Fn() -> &'a Api,
    mut stream: impl Stream,
    caller: &Caller,
    closing: impl Future<Output = ()>,
) {
    // This polls `closing` only when it is woken, as every thread's connections may share a lock there.
    let mut closing = FuturesUnordered::from_iter([closing]);
    if let Err(error) = converse(api, &mut stream, caller, &mut closing).await {
        tracing::debug!(%error, "an HTTP connection ended badly");
    }
    // Closing a socket with unread input resets it, which can destroy the answer on its way to
    // a client that is still sending (RFC 9112, section 9.6).
    let linger = async {
        stream.shutdown().await?;
        while closing.next().now_or_never().is_none()
            && read_more(&mut stream, &mut Vec::new()).await?
        {}
        io::Result::Ok(())
    };
    _ = Box::pin(timeout(LINGER, linger)).await;
}

async fn converse<'a>(
    api: impl Fn() -> &'a Api,
    stream: &mut impl Stream,
    caller: &Caller,
    closing: &mut FuturesUnordered<impl Future<Output = ()>>,
) -> io::Result<()> {
    let (mut arrived, mut idle) = (Vec::new(), pin!(sleep(IDLE_TIME)));
    let mut idle_since = Instant::now();
    loop {
        let (head, rest) = match Head::parse(&arrived) {
            Ok(Some(parsed)) => parsed,
            Err(status) => return response::refuse(stream, status).await,
            partial @ Ok(None) => {
                drop(partial);
                let is_open = tokio::select! {
                    biased;
                    is_open = read_more(stream, &mut arrived) => is_open?,
                    _ = closing.next() => false,
                    () = until(idle.as_mut(), idle_since + IDLE_TIME) => false,
                };
                if is_open { continue } else { return Ok(()) }
            }
        };
        let mut incoming = Incoming::new(stream, &head, rest);
        let response = api().respond(caller, &head, &mut incoming).await;
        let next = incoming.into_next().filter(|_| head.keeps_alive);
        let next = next.filter(|_| closing.next().now_or_never().is_none());
        let (is_old, is_to_head) = (head.is_old, head.method == Method::HEAD);
        response.write(stream, Manner { is_old, is_to_head, is_last: next.is_none() }).await?;
        drop(head);
        let Some(next) = next else { return Ok(()) };
        (arrived, idle_since) = (next, Instant::now());
    }
}

/// Moves the timer only when it fires too early, which is far more seldom than a request comes.
async fn until(mut timer: Pin<&mut Sleep>, deadline: Instant) {
    timer.as_mut().await;
    timer.as_mut().reset(deadline);
    timer.await;
}
