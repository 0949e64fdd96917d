//! Messages over a connection.
//!
//! A sender encodes straight into the link's queue, and all that has gathered there is written in one
//! go. So sending never waits, and the threads of a process can share one connection to a peer.
//!
//! Each message is on a *channel*, a number that the dialling end may use to tell its threads' traffic
//! apart. The other end answers on the channel that the question came by.

use std::io;
use std::marker::PhantomData;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::ReadHalf;
use tokio::sync::SetOnce;
use twinrun_proto::NodeId;
use twinrun_proto::admin::{AdminAnswer, NodeAsk};
use twinrun_proto::client::{Ask, Call, Reply, ToClient};
use twinrun_proto::codec::{self, Malformed};
use twinrun_proto::fault::Faults;
use twinrun_proto::history::{StandingAsk, StandingReply};
use twinrun_proto::limits::{BODY_BYTES, FRAME_BYTES};
use twinrun_proto::worker::{FromWorker, ToWorker};

use crate::budget::{Budget, Evict, Lease};
use crate::connection::{Stream, round_trip};
use crate::frame::{self, Deframer};
use crate::pacer::Pacer;
use crate::writing::{self, Writer};

/// While more than this waits to be written, further messages are lost, as on a congested network.
///
/// Closing the link would be worse: the whole burst would be sent again, and overflow again.
pub const QUEUE_BYTES: usize = 2 * FRAME_BYTES;
/// What each of a link's buffers may hold without a lease, if the link has a [`Budget`].
const UNLEASED_BYTES: usize = 32 << 10;
/// How long a link that was closed on purpose may take to write what it had queued.
const LINGER: Duration = Duration::from_secs(1);

/// Why a link has ended.
#[derive(Clone, Debug, thiserror::Error)]
pub enum LinkError {
    #[error("the link was closed")]
    Closed,
    #[error("the other end's token or certificate is no longer accepted")]
    Distrusted,
    #[error("the other end stalled while memory was short")]
    Evicted,
    #[error("a message of {0} bytes is too large for this link")]
    TooLarge(usize),
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("{0}")]
    Io(Arc<io::Error>),
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> Self {
        // A process that exits does not say goodbye in TLS.
        let ended = error.kind() == io::ErrorKind::UnexpectedEof;
        if ended { Self::Closed } else { Self::Io(Arc::new(error)) }
    }
}

pub trait Message: Serialize + DeserializeOwned + 'static {
    /// A longer frame ends the link.
    const MAX_BYTES: usize = FRAME_BYTES;

    /// Operators' traffic passes an injected `cut`, or nobody could watch or end one.
    fn passes_cut(&self) -> bool {
        false
    }
}

impl Message for ToWorker {}

impl Message for FromWorker {}

impl Message for Call {
    /// Decoding can multiply a frame's size, so clients get no more room than they need.
    const MAX_BYTES: usize = 4 * BODY_BYTES;

    fn passes_cut(&self) -> bool {
        matches!(self.ask, Ask::Admin(_) | Ask::Subscribe)
    }
}

impl Message for ToClient {
    fn passes_cut(&self) -> bool {
        use Reply::{Admin, Forbidden, NotLeader, View};
        matches!(
            self,
            Self::Reply { reply: Admin(_) | View(..) | NotLeader(_) | Forbidden { .. }, .. }
        )
    }
}

impl Message for StandingAsk {
    const MAX_BYTES: usize = 64;

    fn passes_cut(&self) -> bool {
        true
    }
}

impl Message for StandingReply {
    fn passes_cut(&self) -> bool {
        true
    }
}

impl Message for NodeAsk {
    fn passes_cut(&self) -> bool {
        true
    }
}

impl Message for AdminAnswer {
    fn passes_cut(&self) -> bool {
        true
    }
}

/// The `cut` fault, on a link between two nodes.
#[derive(Clone)]
pub(crate) struct Cut {
    pub faults: Faults,
    pub peer: NodeId,
}

fn is_cut(cut: Option<&Cut>, message: &impl Message) -> bool {
    cut.is_some_and(|cut| !message.passes_cut() && cut.faults.cuts(cut.peer))
}

#[derive(Default)]
pub(crate) struct Shared {
    queue: Mutex<Queue>,
    /// Locked before `queue`, if both are.
    pub writer: Mutex<Option<Writer>>,
    pub pacer: &'static Pacer,
    ended: SetOnce<LinkError>,
    budget: OnceLock<(Budget, Evict)>,
}

/// Encoded messages, and the leases under which they are held.
#[derive(Default)]
pub(crate) struct Batch {
    pub bytes: Vec<u8>,
    pub leases: Vec<Lease>,
}

#[derive(Default)]
struct Queue {
    batch: Batch,
    writer: Option<Waker>,
    cut: Option<Cut>,
}

impl Shared {
    /// The first reason stands.
    pub fn end(&self, why: LinkError) {
        let _ = self.ended.set(why);
    }

    /// Swaps the queue into the empty `batch`. False once the link has ended and nothing is left.
    pub fn poll_batch(&self, context: &Context, batch: &mut Batch) -> Poll<bool> {
        let mut queue = self.queue.lock();
        if queue.batch.bytes.is_empty() && !self.ended.initialized() {
            queue.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        std::mem::swap(&mut queue.batch, batch);
        Poll::Ready(!batch.bytes.is_empty())
    }

    /// How much room a buffer keeps for its next use.
    pub fn kept_bytes(&self) -> usize {
        self.budget.get().map_or(frame::KEPT_BYTES, |_| UNLEASED_BYTES)
    }

    /// Drops the message that starts at `start` if it needs a lease and gets none.
    fn lease_or_drop(&self, batch: &mut Batch, start: usize) {
        let Some((budget, evict)) = self.budget.get() else { return };
        if batch.bytes.len() <= UNLEASED_BYTES {
            return;
        }
        match budget.try_lease(batch.bytes.len() - start, evict) {
            Some(lease) => batch.leases.push(lease),
            None => {
                batch.bytes.truncate(start);
                batch.bytes.shrink_to(2 * start);
            }
        }
    }
}

/// The sending half of a link. Clones may be used from any thread.
pub struct Sender<T>(Arc<Shared>, u16, PhantomData<fn(T)>);

/// Holds what a [`Sender`] sends until there is a connection. Dropping it closes the link.
pub struct Outbox<T>(Closer, PhantomData<fn(T)>);

/// The receiving half of a link. Dropping it closes the link.
pub struct Receiver<T> {
    link: Closer,
    stream: ReadHalf<Stream>,
    frames: Deframer,
    /// For a large frame that has begun to arrive.
    lease: Option<Lease>,
    channel: u16,
    cut: Option<Cut>,
    message: PhantomData<fn() -> T>,
}

struct Closer(Arc<Shared>);

impl Drop for Closer {
    fn drop(&mut self) {
        self.0.end(LinkError::Closed);
    }
}

/// A sender that can be used before its connection exists. See [`crate::Connection::attach`].
pub fn outbox<T>() -> (Sender<T>, Outbox<T>) {
    let shared = Arc::new(Shared::default());
    (Sender(shared.clone(), 0, PhantomData), Outbox(Closer(shared), PhantomData))
}

impl<T> Outbox<T> {
    /// Applies `node`'s `cut` fault to what is sent before the connection exists.
    pub fn between(self, node: &crate::Node, peer: NodeId) -> Self {
        self.0.0.queue.lock().cut = Some(Cut { faults: node.faults().clone(), peer });
        self
    }

    pub fn sender(&self) -> Sender<T> {
        Sender(self.0.0.clone(), 0, PhantomData)
    }

    pub(crate) fn fail(&self, why: LinkError) {
        self.0.0.end(why);
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        self.on_channel(self.1)
    }
}

impl<T> Sender<T> {
    /// A sender on the same link, whose messages are on this channel. The first is on channel 0.
    #[must_use]
    pub fn on_channel(&self, channel: u16) -> Self {
        Self(self.0.clone(), channel, PhantomData)
    }

    /// Makes the link's backlog, both ways, count against `budget`. While that is used up, messages
    /// that would add to the backlog are lost, and the links that have stalled longest are ended.
    pub fn limit_by(&self, budget: &Budget) {
        let link = Arc::downgrade(&self.0);
        let evict = move || link.upgrade().into_iter().for_each(|it| it.end(LinkError::Evicted));
        _ = self.0.budget.set((budget.clone(), Arc::new(evict)));
    }
}

impl<T: Message> Sender<T> {
    /// Queues a message. False means that the link has ended, and its receiver says why.
    pub fn send(&self, message: &T) -> bool {
        self.queue(message, |buffer| codec::encode_into(message, buffer))
    }

    /// As [`Sender::send`], for a message that goes to several links and was encoded once.
    pub fn send_encoded(&self, message: &T, encoded: &[u8]) -> bool {
        self.queue(message, |buffer| buffer.extend_from_slice(encoded))
    }

    fn queue(&self, message: &T, encode: impl FnOnce(&mut Vec<u8>)) -> bool {
        if self.is_closed() {
            return false;
        }
        let mut queue = self.0.queue.lock();
        let start = queue.batch.bytes.len();
        if start > QUEUE_BYTES || is_cut(queue.cut.as_ref(), message) {
            return true;
        }
        let encode = |buffer: &mut Vec<u8>| {
            buffer.extend_from_slice(&self.1.to_le_bytes());
            encode(buffer);
        };
        let queued = frame::append_with(encode, T::MAX_BYTES, &mut queue.batch.bytes);
        self.0.lease_or_drop(&mut queue.batch, start);
        let writer = queue.writer.take();
        drop(queue);
        writer.into_iter().for_each(|task| writing::wake(&self.0, task));
        queued.map_err(|why| self.0.end(why)).is_ok()
    }

    /// Bytes that wait behind the write in progress. See [`QUEUE_BYTES`].
    pub fn queued(&self) -> usize {
        self.0.queue.lock().batch.bytes.len()
    }

    pub fn is_closed(&self) -> bool {
        self.0.ended.initialized()
    }

    pub fn close(&self) {
        self.0.end(LinkError::Closed);
    }
}

impl<T: Message> Receiver<T> {
    /// The next message. After an error the link is of no more use. Cancelling loses nothing.
    pub async fn recv(&mut self) -> Result<T, LinkError> {
        loop {
            if let Some(message) = self.try_recv()? {
                return Ok(message);
            }
            let ended = &self.link.0.ended;
            // A failed write does not stop us from reading what the other end had already sent.
            if let Some(why) = ended.get().filter(|why| !matches!(why, LinkError::Io(_))) {
                return Err(why.clone());
            }
            let fill = async {
                let (link, needed) = (&self.link.0, self.frames.next_bytes());
                if let Some((budget, evict)) = link.budget.get()
                    && needed > UNLEASED_BYTES
                    && self.lease.is_none()
                {
                    self.lease = Some(budget.lease(needed, evict).await);
                }
                self.frames.fill(&mut self.stream, link.kept_bytes()).await
            };
            tokio::select! {
                biased;
                read = fill => if read? == 0 {
                    return Err(LinkError::Closed);
                },
                why = ended.wait() => return Err(why.clone()),
            }
        }
    }

    /// The channel of the message that was last received.
    pub fn channel(&self) -> u16 {
        self.channel
    }

    /// A message that has already been read from the socket.
    pub fn try_recv(&mut self) -> Result<Option<T>, LinkError> {
        while let Some(frame) = self.frames.next(T::MAX_BYTES)? {
            self.lease = None;
            let (channel, message) = codec::decode(frame)?;
            self.channel = u16::from_le_bytes(channel);
            if !is_cut(self.cut.as_ref(), &message) {
                return Ok(Some(message));
            }
        }
        Ok(None)
    }
}

pub(crate) fn start<Out, In>(
    stream: Stream,
    Outbox(link, _): Outbox<Out>,
    cut: Option<Cut>,
    distrusted: impl Future<Output = ()> + Send + 'static,
) -> Receiver<In> {
    let round_trip = round_trip(stream.get_ref().0.get_ref());
    let (reading, half) = tokio::io::split(stream);
    let shared = link.0.clone();
    shared.queue.lock().cut = cut.clone();
    let writer = tokio::spawn(writing::write_queue(shared.clone(), half, round_trip));
    // A task of its own, so that the writer's many wake-ups do not poll these rare events.
    tokio::spawn(async move {
        tokio::select! {
            () = distrusted => shared.end(LinkError::Distrusted),
            why = shared.ended.wait() => if matches!(why, LinkError::Closed) {
                let idle_writer = shared.queue.lock().writer.take();
                idle_writer.into_iter().for_each(Waker::wake);
                tokio::time::sleep(LINGER).await;
            },
        }
        writer.abort();
    });
    Receiver {
        link,
        stream: reading,
        frames: Deframer::default(),
        lease: None,
        channel: 0,
        cut,
        message: PhantomData,
    }
}
