//! Moves a link's queue into its socket.
//!
//! A task on the link's own thread does that. A thread that is short of time can have another do
//! it: see [`Writes`].

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use tokio::io::{AsyncWrite, WriteHalf};

use crate::connection::Stream;
use crate::frame::KEPT_BYTES;
use crate::link::Shared;

/// A socket, and the bytes that were taken from the queue for it.
pub(crate) struct Writer {
    stream: WriteHalf<Stream>,
    batch: Vec<u8>,
    written: usize,
}

/// Links that have something to write, each with the waker of its task.
#[derive(Default)]
pub struct Writes(Vec<(Arc<Shared>, Waker)>);

thread_local!(static GATHERED: RefCell<Option<Writes>> = const { RefCell::new(None) });

impl Writes {
    /// What `send` queues on this thread is not written until the result is dropped, on any thread.
    pub fn gather(send: impl FnOnce()) -> Self {
        GATHERED.set(Some(Self::default()));
        send();
        GATHERED.take().unwrap_or_default()
    }
}

impl Drop for Writes {
    /// Never waits for a socket. One that is full wakes the link's task later, which carries on.
    fn drop(&mut self) {
        for (link, task) in self.0.drain(..) {
            if poll_queue(&link, &mut Context::from_waker(&task)).is_ready() {
                task.wake();
            }
        }
    }
}

/// Sees to it that an idle link's queue is written.
pub(crate) fn wake(link: &Arc<Shared>, task: Waker) {
    GATHERED.with_borrow_mut(|gathered| match gathered {
        Some(writes) => writes.0.push((link.clone(), task)),
        None => task.wake(),
    });
}

/// The link's task. The socket is let go when it ends or is aborted.
pub(crate) async fn write_queue(link: Arc<Shared>, stream: WriteHalf<Stream>) {
    struct Release<'a>(&'a Shared);
    impl Drop for Release<'_> {
        fn drop(&mut self) {
            self.0.writer.lock().take();
        }
    }
    *link.writer.lock() = Some(Writer { stream, batch: Vec::new(), written: 0 });
    let _release = Release(&link);
    poll_fn(|context| poll_queue(&link, context)).await;
}

/// Ready once the link has ended and nothing more can be written.
fn poll_queue(link: &Shared, context: &mut Context) -> Poll<()> {
    let mut held = link.writer.lock();
    if let Some(writer) = &mut *held {
        ready!(writer.poll(link, context)).unwrap_or_else(|error| link.end(error.into()));
        *held = None;
    }
    Poll::Ready(())
}

impl Writer {
    fn poll(&mut self, link: &Shared, context: &mut Context) -> Poll<io::Result<()>> {
        let Self { stream, batch, written } = self;
        loop {
            while *written < batch.len() {
                match ready!(Pin::new(&mut *stream).poll_write(context, &batch[*written..]))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    count => *written += count,
                }
            }
            if !batch.is_empty() {
                ready!(Pin::new(&mut *stream).poll_flush(context))?;
                batch.clear();
                batch.shrink_to(KEPT_BYTES);
                *written = 0;
            }
            if !ready!(link.poll_batch(context, batch)) {
                return Pin::new(stream).poll_shutdown(context);
            }
        }
    }
}
