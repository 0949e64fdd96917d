//! Serves HTTP/1.1 on one connection.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::exchange::respond;
use crate::hang_up::Watched;
use crate::request::HEAD_BYTES;
use crate::response::Response;
use crate::{Api, Caller, Code, Problem, binding};

/// A connection that brings no whole request head for this long is closed. It is longer than the
/// idle time of common pools and load balancers, so that they close first.
pub const IDLE_TIME: Duration = Duration::from_secs(120);
/// How long a refused upload is read and discarded.
const LINGER: Duration = Duration::from_secs(2);

/// `api` gives the one that belongs to the thread on which a request arrives. Once `closing` resolves, the
/// request in progress is answered and the connection ends.
pub async fn serve_until<'a>(
    api: impl Fn() -> &'a Api,
    io: impl AsyncRead + AsyncWrite + Unpin,
    caller: &Caller,
    closing: impl Future<Output = ()>,
) {
    let io = Watched::new(io);
    let service = service_fn(|request| async {
        Ok::<_, Infallible>(respond(api(), caller, request, io.hung_up()).await)
    });
    let served = {
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIME)
            .max_buf_size(HEAD_BYTES)
            // Copying a small answer beside its head is cheaper than a vectored write.
            .writev(false)
            // An invocation cannot be withdrawn, and a request that waits watches for itself.
            .half_close(true)
            .serve_connection(TokioIo::new(&io), service);
        let mut connection = pin!(connection);
        tokio::select! {
            biased;
            served = &mut connection => served,
            () = closing => {
                io.close();
                connection.as_mut().graceful_shutdown();
                return drop(connection.await);
            }
        }
    };
    if let Err(error) = served {
        tracing::debug!(%error, "an HTTP connection ended badly");
    }
    linger(&io).await;
}

/// For a keeper that serves nothing yet: answers one request with 503, and closes the connection.
pub async fn refuse(mut io: impl AsyncRead + AsyncWrite + Unpin, reason: &str) {
    let service = service_fn(|request: hyper::Request<_>| {
        let mut response = Response::from(Problem::new(Code::Unavailable, reason));
        binding::bind_answer(&request.into_parts().0, &mut response);
        std::future::ready(Ok::<_, Infallible>(response.into_message(None)))
    });
    let mut server = http1::Builder::new();
    server.keep_alive(false).max_buf_size(HEAD_BYTES);
    _ = server.serve_connection(TokioIo::new(&mut io), service).await;
    linger(io).await;
}

/// Closing a socket with unread input resets it, which can destroy the answer on its way to a client
/// that is still sending (RFC 9112, section 9.6).
async fn linger(mut io: impl AsyncRead + Unpin) {
    _ = tokio::time::timeout(LINGER, tokio::io::copy(&mut io, &mut tokio::io::sink())).await;
}
