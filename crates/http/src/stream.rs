//! Reads from a caller. A connection has no buffer of its own, so one that waits takes little memory.

use std::borrow::Cow;
use std::future::{pending, poll_fn};
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::timeout;
use twinrun_net::budget::Lease;
use twinrun_proto::framing::{BadFraming, BodyReader, Length};
use twinrun_proto::limits::BODY_BYTES;

use crate::budget::NoRoom;
use crate::head::{HEAD_BYTES, Head};
use crate::{Caller, Code, Problem};

const BODY_TIME: Duration = Duration::from_secs(30);

pub trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}

/// Appends what one read gives, up to a head's limit in all, and says whether the caller's side is still open.
pub(crate) fn read_more(
    stream: &mut impl Stream,
    bytes: &mut Vec<u8>,
) -> impl Future<Output = io::Result<bool>> {
    poll_fn(move |context| {
        let mut room = [MaybeUninit::uninit(); HEAD_BYTES];
        let mut read = ReadBuf::uninit(&mut room[..HEAD_BYTES.saturating_sub(bytes.len()).max(1)]);
        ready!(Pin::new(&mut *stream).poll_read(context, &mut read))?;
        bytes.extend_from_slice(read.filled());
        Poll::Ready(Ok(!read.filled().is_empty()))
    })
}

/// What follows a request's head: its body, and then perhaps the start of another request.
pub(crate) struct Incoming<'a, S> {
    stream: &'a mut S,
    unread: Cow<'a, [u8]>,
    is_body_read: bool,
}

impl<'a, S: Stream> Incoming<'a, S> {
    /// `arrived` is what came behind the head.
    pub fn new(stream: &'a mut S, head: &Head, arrived: &'a [u8]) -> Self {
        Self { stream, unread: arrived.into(), is_body_read: head.length == Length::Exact(0) }
    }

    /// A large body comes with a lease, to be held for as long as the body is.
    pub async fn read_body(
        &mut self,
        head: &Head<'_>,
        caller: &Caller,
    ) -> Result<(Vec<u8>, Option<Lease>), Problem> {
        if head.field("content-encoding").is_some_and(|coding| coding != b"identity") {
            return Err(Problem::bad_request("a body with a Content-Encoding is not supported"));
        }
        let mut reader = BodyReader::new(head.length).map_err(misframed)?;
        let most = if let Length::Exact(bytes) = head.length { bytes as usize } else { BODY_BYTES };
        let mut lease = caller.reserve(most).map_err(|NoRoom| Problem::no_room_for_body())?;
        self.feed(&mut reader)?;
        if !reader.is_whole() {
            // Boxed, as most bodies come with their heads.
            let rest = Box::pin(timeout(BODY_TIME, self.await_body(head, &mut reader))).await;
            rest.map_err(|_| Problem::bad_request(format!("the body took over {BODY_TIME:?}")))??;
        }
        self.is_body_read = true;
        lease.iter_mut().for_each(Lease::keep);
        Ok((reader.into_body(), lease))
    }

    /// Resolves once the caller has closed its side. Await it only after the request's body is read.
    ///
    /// Only a request that merely waits may end on this. A caller that has closed just its own side
    /// still gets any other answer.
    pub async fn hung_up(&mut self) {
        if !self.unread.is_empty()
            || read_more(self.stream, self.unread.to_mut()).await.unwrap_or(false)
        {
            pending().await
        }
    }

    /// The start of the next request, or `None` if an unread body is in its way.
    pub fn into_next(self) -> Option<Vec<u8>> {
        self.is_body_read.then(|| self.unread.into_owned())
    }

    async fn await_body(
        &mut self,
        head: &Head<'_>,
        reader: &mut BodyReader,
    ) -> Result<(), Problem> {
        if head.awaits_consent() {
            self.stream.write_all(b"HTTP/1.1 100 Continue\r\n\r\n").await.map_err(broke_off)?;
            self.stream.flush().await.map_err(broke_off)?;
        }
        while !reader.is_whole() {
            if !read_more(self.stream, self.unread.to_mut()).await.map_err(broke_off)? {
                return Err(broke_off("the caller closed the connection"));
            }
            self.feed(reader)?;
        }
        Ok(())
    }

    fn feed(&mut self, reader: &mut BodyReader) -> Result<(), Problem> {
        let mut rest = &*self.unread;
        reader.read(&mut rest).map_err(misframed)?;
        self.unread = rest.to_vec().into();
        Ok(())
    }
}

fn misframed(error: BadFraming) -> Problem {
    match error {
        BadFraming::TooLarge => Problem::new(Code::TooLarge, error),
        _ => broke_off(error),
    }
}

fn broke_off(cause: impl std::fmt::Display) -> Problem {
    Problem::bad_request(format!("the body broke off: {cause}"))
}
