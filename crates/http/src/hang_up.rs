//! Lets a request that only waits notice that its caller has gone.
//!
//! hyper can watch for that itself, but then takes a second read buffer for every request, and drops
//! the answer to a caller that has merely closed its own side.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A stream that hyper and a request share. They are on one task, so the lock is never contended.
pub(crate) struct Watched<S>(Mutex<Shared<S>>);

struct Shared<S> {
    stream: S,
    /// The start of a pipelined request, which the watch has read.
    early: Option<u8>,
    is_closing: bool,
}

impl<S: AsyncRead + Unpin> Watched<S> {
    pub fn new(stream: S) -> Self {
        Self(Mutex::new(Shared { stream, early: None, is_closing: false }))
    }

    /// Ends the watch, for a server that stops. The caller must then poll the request again.
    pub fn close(&self) {
        self.0.lock().is_closing = true;
    }

    /// Resolves once the caller has closed its side, or the server stops. Await it only after the request's body is read.
    pub async fn hung_up(&self) {
        poll_fn(|cx| {
            let (mut shared, mut byte) = (self.0.lock(), [0]);
            let mut buffer = ReadBuf::new(&mut byte);
            if shared.early.is_none()
                && let Poll::Ready(read) = Pin::new(&mut shared.stream).poll_read(cx, &mut buffer)
            {
                shared.early = read.ok().and(buffer.filled().first().copied());
                if shared.early.is_none() {
                    return Poll::Ready(());
                }
            }
            if shared.is_closing { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for &Watched<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut shared = self.0.lock();
        match shared.early.take_if(|_| buffer.remaining() > 0) {
            Some(byte) => buffer.put_slice(&[byte]),
            None => return Pin::new(&mut shared.stream).poll_read(cx, buffer),
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for &Watched<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.lock().stream).poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().stream).poll_shutdown(cx)
    }
}
