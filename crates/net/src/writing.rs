//! Moves a link's queue into its socket, and decides when.
//!
//! A packet costs far more than the bytes in it. So a link that has been quiet is written at once,
//! and a busy one once in each [`GAP`], with everything that has gathered meanwhile. The writes of
//! busy links are made by a [`Pacer`] thread, which keeps encryption and system calls off the threads
//! that send.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use tokio::io::{AsyncWrite, WriteHalf};

use crate::Throttle;
use crate::connection::Stream;
use crate::link::{Batch, Shared};
use crate::pacer::Pacer;

/// The time between two writes of a busy link.
const GAP: Duration = Duration::from_micros(500);

/// A socket, and the bytes that were taken from the queue for it.
pub(crate) struct Writer {
    stream: WriteHalf<Stream>,
    batch: Batch,
    written: usize,
    throttle: Throttle,
    pacer: &'static Pacer,
}

/// A link that has something to write, with the waker of its task.
pub(crate) struct Due(Arc<Shared>, Waker);

thread_local!(static CORKED: RefCell<Option<Vec<Due>>> = const { RefCell::new(None) });

/// Holds back what `send` queues on this thread until it returns, so that its messages for one quiet
/// link share a packet. Then this thread writes those links, which is sooner than waking another.
pub fn corked(send: impl FnOnce()) {
    CORKED.set(Some(Vec::new()));
    send();
    CORKED.take().into_iter().flatten().for_each(Due::write);
}

impl Due {
    /// Never waits for a socket. One that is full wakes the link's task later, which carries on.
    pub fn write(self) {
        let Self(link, task) = self;
        if poll_queue(&link, &mut Context::from_waker(&task)).is_ready() {
            task.wake();
        }
    }
}

/// Sees to it that an idle link's queue is written.
pub(crate) fn wake(link: &Arc<Shared>, task: Waker) {
    CORKED.with_borrow_mut(|corked| match corked {
        Some(held) => held.push(Due(link.clone(), task)),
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
    let (throttle, pacer) = (Throttle::new(crate::knob("GAP", GAP)), Pacer::next());
    *link.writer.lock() =
        Some(Writer { stream, batch: Batch::default(), written: 0, throttle, pacer });
    let _release = Release(&link);
    poll_fn(|context| poll_queue(&link, context)).await;
}

/// Ready once the link has ended and nothing more can be written.
fn poll_queue(link: &Arc<Shared>, context: &mut Context) -> Poll<()> {
    let mut held = link.writer.lock();
    if let Some(writer) = &mut *held {
        ready!(writer.poll(link, context)).unwrap_or_else(|error| link.end(error.into()));
        *held = None;
    }
    Poll::Ready(())
}

impl Writer {
    fn poll(&mut self, link: &Arc<Shared>, context: &mut Context) -> Poll<io::Result<()>> {
        let Self { stream, batch, written, throttle, pacer } = self;
        loop {
            while *written < batch.bytes.len() {
                match ready!(Pin::new(&mut *stream).poll_write(context, &batch.bytes[*written..]))?
                {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    count => *written += count,
                }
            }
            if !batch.bytes.is_empty() {
                ready!(Pin::new(&mut *stream).poll_flush(context))?;
                batch.bytes.clear();
                batch.bytes.shrink_to(link.kept_bytes());
                batch.leases = Vec::new();
                *written = 0;
            }
            let now = Instant::now();
            if let Some(at) = throttle.blocked_until(now) {
                pacer.write_at(at, Due(link.clone(), context.waker().clone()));
                return Poll::Pending;
            }
            if !ready!(link.poll_batch(context, batch)) {
                return Pin::new(stream).poll_shutdown(context);
            }
            throttle.spend(now);
        }
    }
}
