//! Moves a link's queue into its socket, and decides when.
//!
//! A packet costs far more than the bytes in it. So a link that has been quiet is written at once,
//! and a busy one once in each gap, with everything that has gathered meanwhile. The writes of
//! busy links are made by a [`Pacer`](crate::pacer::Pacer) thread, which keeps encryption and system calls off the threads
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

/// The bounds on the time between two writes of a busy link. Between them it is half the link's round
/// trip, so that waiting for a write never costs much beside the way itself.
const GAP: (Duration, Duration) = (Duration::from_micros(250), Duration::from_millis(1));

/// A socket, and the bytes that were taken from the queue for it.
pub(crate) struct Writer {
    stream: WriteHalf<Stream>,
    batch: Batch,
    written: usize,
    throttle: Throttle,
}

/// A link that has something to write, with the waker of its task.
pub(crate) struct Due(Arc<Shared>, Waker);

thread_local!(static CORKED: RefCell<Option<Vec<Due>>> = const { RefCell::new(None) });

/// The links that [`corked`] has held back. Dropping this writes them on the calling thread, which is
/// sooner than waking another.
pub struct Corked(Vec<Due>);

/// Holds back what `send` queues on this thread, so that its messages for one quiet link share a packet.
pub fn corked(send: impl FnOnce()) -> Corked {
    CORKED.set(Some(Vec::new()));
    send();
    Corked(CORKED.take().unwrap_or_default())
}

impl Corked {
    /// Leaves the writing to the pacers, for a thread that is short of time.
    pub fn hand_over(mut self) {
        let now = Instant::now();
        self.0.drain(..).for_each(|due| due.0.pacer.write_at(now, due));
    }
}

impl Drop for Corked {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Due::write);
    }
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
pub(crate) async fn write_queue(
    link: Arc<Shared>,
    stream: WriteHalf<Stream>,
    round_trip: Duration,
) {
    struct Release<'a>(&'a Shared);
    impl Drop for Release<'_> {
        fn drop(&mut self) {
            self.0.writer.lock().take();
        }
    }
    let throttle = Throttle::new((round_trip / 2).clamp(GAP.0, GAP.1));
    *link.writer.lock() = Some(Writer { stream, batch: Batch::default(), written: 0, throttle });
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
        let Self { stream, batch, written, throttle } = self;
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
                link.pacer.write_at(at, Due(link.clone(), context.waker().clone()));
                return Poll::Pending;
            }
            if !ready!(link.poll_batch(context, batch)) {
                return Pin::new(stream).poll_shutdown(context);
            }
            throttle.spend(now);
        }
    }
}
