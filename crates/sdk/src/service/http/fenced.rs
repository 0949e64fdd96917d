//! A stream that refuses to write for an effect whose claim has expired.
//!
//! A process can freeze at any point between taking a claim and the last byte of its request, so the
//! check that counts is the one just before each write. Reading goes on, for a late answer's sake.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::service::ClaimCheck;

/// The claim of the request that a connection now carries, if that is an effect.
pub type Fence = Arc<Mutex<Option<ClaimCheck>>>;

pub struct Fenced<S> {
    pub stream: S,
    pub fence: Fence,
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Fenced<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.fence.lock().as_ref().is_some_and(|ClaimCheck(has_expired)| has_expired()) {
            return Poll::Ready(Err(io::Error::other("the claim expired while it was being sent")));
        }
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Fenced<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

#[tokio::test]
async fn writes_stop_when_the_claim_expires_and_reads_go_on() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let (stream, mut server) = tokio::io::duplex(64);
    let mut fenced = Fenced { stream, fence: Fence::default() };
    fenced.write_all(b"PO").await.unwrap();
    *fenced.fence.lock() = Some(ClaimCheck(Arc::new(|| true)));
    assert!(fenced.write_all(b"ST").await.is_err());
    server.write_u8(7).await.unwrap();
    assert_eq!(fenced.read_u8().await.unwrap(), 7);
}
