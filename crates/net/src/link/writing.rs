//! Moves a link's queue into its socket, and decides when.
//!
//! A packet costs far more than the bytes in it. So a link that has been quiet is written at once,
//! and a busy one once in each gap, with everything that has gathered meanwhile.
//!
//! While a queue has bytes, exactly one party is to write them: the holder of a [`Due`], the
//! [`Pacer`](super::pacer::Pacer) until the gap is over, or the link's task until the socket has room.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::io::Interest;
use twinrun_proto::limits::FRAME_BYTES;

use super::{Link, UNLEASED_BYTES};
use crate::Throttle;
use crate::backlog::Backlog;
use crate::budget::Lease;
use crate::socket::Socket;

/// While more than this waits to be written, further messages are lost, as on a congested network.
///
/// Closing the link would be worse: the whole burst would be sent again, and overflow again.
pub const QUEUE_BYTES: usize = 2 * FRAME_BYTES;
/// The bounds on the time between two writes of a busy link. Between them it is the link's idle round
/// trip, so that waiting for a write never costs much beside the way itself.
const GAP: (Duration, Duration) = (Duration::from_micros(250), Duration::from_millis(2));
/// The most that is encrypted for one write.
const WRITE_BYTES: usize = 256 << 10;
/// How much of a backlog is given to the socket at a time. Nothing can pass what waits there.
const PORTION_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Queue {
    batch: Batch,
    /// Somebody is to write it.
    is_attended: bool,
}

/// Frames, and the leases under which they are held.
#[derive(Default)]
struct Batch {
    frames: Vec<u8>,
    leases: Vec<Lease>,
}

/// A socket, and what was taken from the queue for it.
pub(crate) struct Writer {
    socket: Arc<Socket>,
    batch: Batch,
    /// `None` if the link keeps the order of all its messages.
    backlog: Option<Backlog>,
    encrypted: usize,
    records: Vec<u8>,
    sent: usize,
    /// By the round trip.
    gap: Duration,
    throttle: Throttle,
}

/// The duty to write a link that has something queued.
pub struct Due(Arc<Link>);

/// Why writing has stopped.
enum Stop {
    Done,
    GapUntil(Instant),
    SocketFull,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.batch.frames.len()
    }
}

impl Link {
    /// Lets `append` add frames to the queue. They are dropped if there is no room for them.
    pub(crate) fn enqueue(self: &Arc<Self>, append: impl FnOnce(&mut Vec<u8>)) -> Option<Due> {
        let Queue { batch: Batch { frames, leases }, is_attended } = &mut *self.queue.lock();
        let start = frames.len();
        if start > QUEUE_BYTES || self.ended.initialized() {
            return None;
        }
        append(frames);
        if let Some((budget, evict)) = self.budget.get().filter(|_| frames.len() > UNLEASED_BYTES) {
            match budget.try_lease(frames.len() - start, evict) {
                Some(lease) => leases.push(lease),
                None => {
                    frames.truncate(start);
                    frames.shrink_to(2 * start);
                }
            }
        }
        (!std::mem::replace(is_attended, true)).then(|| Due(self.clone()))
    }

    /// Never waits for the socket. A link with no connection yet is written when it gets one.
    fn write(&self) -> Stop {
        let written = self.writer.lock().as_mut().map(|writer| writer.write(self));
        written.unwrap_or(Ok(Stop::Done)).unwrap_or_else(|error| {
            self.end(error.into());
            Stop::Done
        })
    }
}

impl Due {
    pub fn write(self) {
        match self.0.write() {
            Stop::Done => {}
            Stop::GapUntil(at) => self.0.pacer.write_at(at, self),
            Stop::SocketFull => self.leave_to_task(),
        }
    }

    pub(crate) fn leave_to_task(self) {
        self.0.bell.notify_one();
    }
}

/// The link's task. It returns once the link has ended and nothing more can be written. The socket is
/// let go when this is dropped.
pub(crate) fn attend(link: Arc<Link>, socket: Arc<Socket>) -> impl Future<Output = ()> {
    struct Release(Arc<Link>);
    impl Drop for Release {
        fn drop(&mut self) {
            self.0.writer.lock().take();
        }
    }
    let gap = socket.round_trip().clamp(GAP.0, GAP.1);
    let throttle = Throttle::new(gap);
    let (batch, encrypted, records, sent) = Default::default();
    let backlog = link.is_shared_fairly.load(Ordering::Relaxed).then(|| {
        socket.limit_unsent(PORTION_BYTES);
        Backlog::default()
    });
    *link.writer.lock() = Some(Writer {
        socket: socket.clone(),
        batch,
        backlog,
        encrypted,
        records,
        sent,
        gap,
        throttle,
    });
    let release = Release(link);
    async move {
        let link = &release.0;
        loop {
            let has_ended = link.ended.initialized();
            match link.write() {
                Stop::Done if has_ended => return socket.finish(),
                Stop::Done => link.bell.notified().await,
                Stop::GapUntil(at) => {
                    link.pacer.write_at(at, Due(link.clone()));
                    link.bell.notified().await;
                }
                Stop::SocketFull => {
                    if let Err(error) = has_room(&socket).await {
                        return link.end(error.into());
                    }
                }
            }
        }
    }
}

async fn has_room(socket: &Socket) -> io::Result<()> {
    socket.watch(Interest::WRITABLE)?.writable().await.map(drop)
}

impl Writer {
    fn write(&mut self, link: &Link) -> io::Result<Stop> {
        let Self { socket, batch, backlog, encrypted, records, sent, gap, throttle } = self;
        loop {
            while *sent < records.len() {
                match socket.send(&records[*sent..]) {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                        return Ok(Stop::SocketFull);
                    }
                    count => *sent += count?,
                }
            }
            *sent = 0;
            records.clear();
            let kept_bytes = link.kept_bytes();
            if let Some(part) =
                batch.frames[*encrypted..].chunks(WRITE_BYTES.min(kept_bytes)).next()
            {
                socket.encrypt(part, records)?;
                *encrypted += part.len();
                continue;
            }
            *encrypted = 0;
            batch.frames.clear();
            batch.frames.shrink_to(kept_bytes);
            batch.leases = Vec::new();

            let mut queue = link.queue.lock();
            let has_backlog = backlog.as_ref().is_some_and(|it| !it.is_empty());
            queue.is_attended = queue.len() > 0 || has_backlog;
            if !queue.is_attended {
                return Ok(Stop::Done);
            }
            if !has_backlog && !link.ended.initialized() {
                let now = Instant::now();
                throttle.set_interval(link.longest_gap.lock().map_or(*gap, |it| it.min(*gap)));
                if let Some(at) = throttle.blocked_until(now) {
                    return Ok(Stop::GapUntil(at));
                }
                throttle.spend(now);
            }
            std::mem::swap(&mut queue.batch, batch);
            drop(queue);
            if let Some(backlog) = backlog
                && (has_backlog || batch.frames.len() > 2 * PORTION_BYTES)
            {
                backlog.add(&batch.frames, QUEUE_BYTES);
                batch.frames.clear();
                backlog.take(PORTION_BYTES, &mut batch.frames);
            }
        }
    }
}
