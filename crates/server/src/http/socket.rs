//! A caller's socket, which follows its connection from one of the port's threads to another.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::threads;

/// The kernel ends a connection whose caller has taken none of its answer for this long.
const WRITE_TIME: Duration = Duration::from_secs(30);
/// The kernel would otherwise take megabytes of an unread answer, which no budget would count.
const UNSENT_BYTES: u32 = 64 << 10;

pub(super) struct Socket {
    /// `None` if a move failed.
    stream: Option<TcpStream>,
    /// The thread whose runtime watches it.
    thread: usize,
}

impl Socket {
    pub fn new(accepted: std::net::TcpStream) -> io::Result<Self> {
        accepted.set_nodelay(true)?;
        SockRef::from(&accepted).set_tcp_user_timeout(Some(WRITE_TIME))?;
        SockRef::from(&accepted).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        Ok(Self { stream: Some(TcpStream::from_std(accepted)?), thread: threads::current() })
    }

    /// Waits until the caller has sent something, or has closed its side.
    pub async fn readable(&self) -> io::Result<()> {
        self.stream.as_ref().ok_or(io::ErrorKind::NotConnected)?.peek(&mut [0]).await.map(drop)
    }

    /// The stream, watched by this thread's runtime, so that no other thread wakes for it.
    fn here(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if self.thread != threads::current()
            && let Some(stream) = self.stream.take()
        {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
            self.thread = threads::current();
        }
        Ok(Pin::new(self.stream.as_mut().ok_or(io::ErrorKind::NotConnected)?))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.here()?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.here()?.poll_write(cx, bytes)
    }

    /// TLS writes its records this way.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        pieces: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.here()?.poll_write_vectored(cx, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.here()?.poll_shutdown(cx)
    }
}
