//! Makes sure that a server has a new connection before an effect is written to it.
//!
//! A server whose queue of connections is full drops the last packet of a handshake, and the client
//! is connected all the same. A request that is then written is never acknowledged, which does not
//! prove it unsent. So its first byte goes ahead, and the rest waits until that is acknowledged.
//! Over TLS, the handshake shows the same.

use std::io;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use twinrun_proto::Backoff;

/// The kernel wakes nobody for an acknowledgement.
const LOOK_AGAIN: Backoff = Backoff::new(Duration::from_millis(1), Duration::from_millis(100));

/// A connection whose server has the first byte of the request that will be written to it.
pub struct Begun {
    stream: TcpStream,
    /// Until the request's writer has come past it.
    first_byte: Option<u8>,
}

impl Begun {
    pub async fn with(first_byte: u8, mut stream: TcpStream) -> io::Result<Self> {
        stream.write_u8(first_byte).await?;
        for looks in 0.. {
            let is_acknowledged = unacknowledged_bytes(&stream)? == 0;
            if let Some(error) = stream.take_error()? {
                return Err(error);
            }
            if is_acknowledged {
                break;
            }
            tokio::time::sleep(LOOK_AGAIN.pause(looks)).await;
        }
        Ok(Self { stream, first_byte: Some(first_byte) })
    }
}

#[allow(unsafe_code, reason = "no safe library reads a socket's queue")]
fn unacknowledged_bytes(stream: &TcpStream) -> io::Result<libc::c_int> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the kernel writes one integer.
    match unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } {
        0 => Ok(bytes),
        _ => Err(io::Error::last_os_error()),
    }
}

impl AsyncWrite for Begun {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match self.first_byte {
            None => Pin::new(&mut self.stream).poll_write(cx, bytes),
            Some(sent) if bytes.first() == Some(&sent) => {
                self.first_byte = None;
                Poll::Ready(Ok(1))
            }
            Some(_) => Poll::Ready(Err(io::Error::other("another request was begun"))),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

impl AsyncRead for Begun {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}
