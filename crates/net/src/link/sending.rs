//! The sending half of a link.
//!
//! Messages are encoded into the link's queue, and all that has gathered there is written in one go.
//! So sending never waits, and the threads of a process can share one connection to a peer.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use twinrun_proto::fault::Faults;
use twinrun_proto::{NodeId, codec};

use super::writing::Due;
use super::{Closer, Cut, Link, UNLEASED_BYTES};
use crate::budget::Budget;
use crate::{LinkError, Message, frame};

/// Clones may be used from any thread.
pub struct Sender<T>(Arc<Link>, u16, PhantomData<fn(T)>);

/// Holds what a [`Sender`] sends until there is a connection. Dropping it closes the link.
pub struct Outbox<T>(pub(crate) Closer, PhantomData<fn(T)>);

/// One thread's messages for a link, encoded in a buffer of its own. The thread takes the link's lock
/// once for all of them, and writes them itself.
pub struct Batcher<T> {
    sender: Sender<T>,
    frames: Vec<u8>,
    due: Option<Due>,
}

/// A sender that can be used before its connection exists. See [`crate::Connection::attach`].
pub fn outbox<T>() -> (Sender<T>, Outbox<T>) {
    let outbox = Outbox(Closer(Arc::default()), PhantomData);
    (outbox.sender(), outbox)
}

impl<T> Outbox<T> {
    /// Applies this node's `cut` fault to its link with `peer`.
    pub fn cut_by(self, faults: &Faults, peer: NodeId) -> Self {
        self.0.0.cut.get_or_init(|| Cut { faults: faults.clone(), peer });
        self
    }

    pub fn sender(&self) -> Sender<T> {
        Sender(self.0.0.clone(), 0, PhantomData)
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

    pub fn batcher(&self) -> Batcher<T> {
        Batcher { sender: self.clone(), frames: Vec::new(), due: None }
    }

    /// Makes the link's backlog, both ways, count against `budget`. While that is used up, messages
    /// that would add to the backlog are lost, and the links that have stalled longest are ended.
    pub fn limit_by(&self, budget: &Budget) {
        let link = Arc::downgrade(&self.0);
        let evict = move || link.upgrade().into_iter().for_each(|it| it.end(LinkError::Evicted));
        _ = self.0.budget.set((budget.clone(), Arc::new(evict)));
    }

    /// Has the link written at least this often while it is busy, whatever its round trip.
    pub fn limit_gap(&self, longest: Duration) {
        *self.0.longest_gap.lock() = Some(longest);
    }

    /// Lets the messages of one channel pass another's backlog. Channel 0 then goes first, and the
    /// [bulk channels](crate::BULK_CHANNELS) give way. Both ends must ask for it, before the link has a connection.
    pub fn share_fairly(&self) {
        self.0.is_shared_fairly.store(true, Ordering::Relaxed);
    }

    /// Bytes that wait behind the write in progress. See [`QUEUE_BYTES`](crate::QUEUE_BYTES).
    pub fn queued(&self) -> usize {
        self.0.queue.lock().len()
    }

    pub fn is_closed(&self) -> bool {
        self.0.ended.initialized()
    }

    pub fn close(&self) {
        self.0.end(LinkError::Closed);
    }
}

impl<T: Message> Sender<T> {
    /// Queues a message for the link's task to write. False means that the link has ended, and its
    /// receiver says why.
    pub fn send(&self, message: &T) -> bool {
        self.queue(message).into_iter().for_each(Due::leave_to_task);
        !self.is_closed()
    }

    /// As [`Sender::send`], but a link that is not busy is written by the calling thread.
    pub fn send_now(&self, message: &T) {
        self.queue(message).into_iter().for_each(Due::write);
    }

    fn queue(&self, message: &T) -> Option<Due> {
        let encode = |buffer: &mut _| codec::encode_into(message, buffer);
        self.0.enqueue(|frames| self.frame(self.1, message, encode, frames))
    }

    fn frame(
        &self,
        channel: u16,
        message: &T,
        encode: impl FnOnce(&mut Vec<u8>),
        to: &mut Vec<u8>,
    ) {
        let encode = |buffer: &mut Vec<u8>| {
            buffer.extend_from_slice(&channel.to_le_bytes());
            encode(buffer);
        };
        if !self.0.loses(message) {
            frame::append_with(encode, T::MAX_BYTES, to).unwrap_or_else(|why| self.0.end(why));
        }
    }
}

impl<T: Message> Batcher<T> {
    pub fn sender(&self) -> &Sender<T> {
        &self.sender
    }

    /// Whether [`Batcher::finish`] has nothing to do.
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty() && self.due.is_none()
    }

    pub fn push(&mut self, channel: u16, message: &T) {
        self.push_with(channel, message, |buffer| codec::encode_into(message, buffer));
    }

    /// For a message that goes to several links, and was encoded once.
    pub fn push_encoded(&mut self, channel: u16, message: &T, encoded: &[u8]) {
        self.push_with(channel, message, |buffer| buffer.extend_from_slice(encoded));
    }

    /// Queues all that was pushed. The caller must write the link if it is returned.
    #[must_use]
    pub fn finish(&mut self) -> Option<Due> {
        if !self.frames.is_empty() {
            self.enqueue();
        }
        self.due.take()
    }

    fn push_with(&mut self, channel: u16, message: &T, encode: impl FnOnce(&mut Vec<u8>)) {
        self.sender.frame(channel, message, encode, &mut self.frames);
        // A link that is full loses all that is queued at once, so that must never be much.
        if self.frames.len() >= UNLEASED_BYTES {
            self.enqueue();
        }
    }

    fn enqueue(&mut self) {
        let due = self.sender.0.enqueue(|frames| frames.extend_from_slice(&self.frames));
        self.due = self.due.take().or(due);
        self.frames.clear();
        self.frames.shrink_to(2 * UNLEASED_BYTES);
    }
}

impl<T> Drop for Batcher<T> {
    fn drop(&mut self) {
        self.due.take().into_iter().for_each(Due::leave_to_task);
    }
}
