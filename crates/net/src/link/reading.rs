//! The receiving half of a link.

use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::io::Interest;
use twinrun_proto::codec;

use super::{Closer, Link, UNLEASED_BYTES};
use crate::budget::{Lease, RECHECK};
use crate::fragments::Joiner;
use crate::frame::{self, Deframer};
use crate::socket::{Found, Socket, Watched};
use crate::{LinkError, Message};

/// The messages that have arrived on a link, still encoded. Dropping it closes the link.
pub struct Frames {
    pub(crate) link: Closer,
    pub(crate) socket: Arc<Socket>,
    deframer: Deframer,
    /// Only a link that is shared fairly has fragments.
    joiner: Option<Box<Joiner>>,
    frame_bytes: usize,
    /// For a large frame that has begun to arrive.
    lease: Option<Lease>,
}

/// Decodes a link's messages, on whichever thread is to use them.
pub struct Decoder(Arc<Link>);

/// Reads a link on an async runtime. Dropping it closes the link.
pub struct Receiver<T>(Result<(Frames, Watched), LinkError>, PhantomData<fn() -> T>);

impl Frames {
    pub(crate) fn new(link: Closer, socket: Arc<Socket>, arrived: Vec<u8>, most: usize) -> Self {
        let mut deframer = Deframer::default();
        *deframer.make_room(0) = arrived;
        let joiner = link.0.is_shared_fairly.load(Ordering::Relaxed).then(Box::default);
        Self { link, socket, deframer, joiner, frame_bytes: most, lease: None }
    }

    /// The channel and the encoding of the next message that has been read from the socket.
    pub fn pop(&mut self) -> Result<Option<(u16, &[u8])>, LinkError> {
        let frame = match &mut self.joiner {
            Some(joiner) => joiner.next(&mut self.deframer, self.frame_bytes)?,
            None => self.deframer.next(self.frame_bytes)?,
        };
        let Some(frame) = frame else { return Ok(None) };
        self.lease = None;
        Ok(Some(frame::open(frame)?))
    }

    pub fn decoder(&self) -> Decoder {
        Decoder(self.link.0.clone())
    }

    /// Reads once. `None` if the frame that is arriving must wait for the link's budget.
    pub(crate) fn fill(&mut self) -> io::Result<Option<Found>> {
        let (link, needed) = (&self.link.0, self.deframer.next_bytes());
        if let Some((budget, evict)) = link.budget.get()
            && (UNLEASED_BYTES + 1..=self.frame_bytes).contains(&needed)
            && self.lease.is_none()
        {
            self.lease = budget.try_lease(needed, evict);
            if self.lease.is_none() {
                return Ok(None);
            }
        }
        // Half, so that a read fits beside a part of a frame in the room that the buffer keeps.
        let kept_bytes = link.kept_bytes();
        self.socket.read(kept_bytes / 2, self.deframer.make_room(kept_bytes)).map(Some)
    }
}

impl Decoder {
    /// `None` if an injected cut loses the message, or if it is malformed, which ends the link.
    pub fn decode<T: Message>(&self, encoded: &[u8]) -> Option<T> {
        let message = codec::decode(encoded).map_err(|why| self.0.end(why.into())).ok()?;
        (!self.0.loses(&message)).then_some(message)
    }

    /// Whether an injected cut now loses what arrives.
    pub fn is_cut(&self) -> bool {
        self.0.is_cut()
    }
}

impl<T: Message> Receiver<T> {
    pub(crate) fn new(frames: io::Result<Frames>) -> Self {
        let watch = |frames: Frames| {
            let readiness = frames.socket.watch(Interest::READABLE)?;
            Ok((frames, readiness))
        };
        Self(frames.and_then(watch).map_err(LinkError::from), PhantomData)
    }

    /// The next message. After an error the link is of no more use. Cancelling loses nothing.
    pub async fn recv(&mut self) -> Result<T, LinkError> {
        loop {
            if let Some(message) = self.try_recv()? {
                return Ok(message);
            }
            let (frames, readiness) = self.0.as_mut().map_err(|why| why.clone())?;
            let ended = &frames.link.0.ended;
            // A failed write does not stop us from reading what the other end had already sent.
            if let Some(why) = ended.get().filter(|why| !matches!(why, LinkError::Io(_))) {
                return Err(why.clone());
            }
            let mut ready = tokio::select! {
                biased;
                ready = readiness.readable() => ready?,
                why = ended.wait() => return Err(why.clone()),
            };
            match frames.fill()? {
                Some(Found::All) => ready.clear_ready(),
                Some(Found::Part) => {}
                Some(Found::End) => return Err(LinkError::Closed),
                None => tokio::time::sleep(RECHECK).await,
            }
        }
    }

    /// A message that has already been read from the socket.
    pub fn try_recv(&mut self) -> Result<Option<T>, LinkError> {
        let (frames, _) = self.0.as_mut().map_err(|why| why.clone())?;
        while let Some((_, encoded)) = frames.pop()? {
            let message = codec::decode(encoded)?;
            if !frames.link.0.loses(&message) {
                return Ok(Some(message));
            }
        }
        Ok(None)
    }
}
