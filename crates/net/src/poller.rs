//! A set of links that any thread can read, so that the thread which needs a message can fetch it.
//!
//! Handing a message to another thread costs a waking, and then a wait for a core. A thread that is
//! about to start on a batch of work reads the sockets itself, and spares both.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use slab::Slab;
use tokio::sync::Notify;

use crate::budget::RECHECK;
use crate::link::LINGER;
use crate::socket::Found;
use crate::{Frames, LinkError};

/// More links than this that are ready wait for the next poll. The kernel takes them in turn.
const READY_AT_A_TIME: usize = 256;
const BELL: u64 = u64::MAX;
/// A longer wait would need a system call that older kernels lack.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

/// Each link has an `S`, which is its owner's to use.
pub struct Poller<S> {
    epoll: OwnedFd,
    bell: OwnedFd,
    links: RwLock<Slab<Arc<Polled<S>>>>,
}

/// Whether a link is to be read again at once.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Flow {
    Continue,
    /// What arrives stays in the socket for some milliseconds.
    Pause,
}

struct Polled<S> {
    /// `None` once the link is no longer carried.
    reader: Mutex<Option<Reader<S>>>,
    /// Rung when the link has been taken out of the set.
    stopped: Notify,
}

struct Reader<S> {
    frames: Frames,
    state: S,
    watch: Watch,
}

enum Watch {
    /// Frames may have come with the hello, which its socket would not report. So until the first
    /// read it is also watched for room to write, which it has.
    Fresh,
    Reading,
    Paused,
    Ended(LinkError),
}

impl<S> Poller<S> {
    pub fn new() -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        // Each write is an edge, so the bell need never be read.
        epoll::add(&epoll, &bell, EventData::new_u64(BELL), EventFlags::IN | EventFlags::ET)?;
        Ok(Self { epoll, bell, links: RwLock::default() })
    }

    /// The descriptor that [`Poller::poll`] waits on and changes.
    pub fn descriptor(&self) -> RawFd {
        self.epoll.as_raw_fd()
    }

    /// Ends one thread's wait in [`Poller::poll`], or else the next such wait.
    pub fn wake(&self) {
        let _ = rustix::io::write(&self.bell, &1_u64.to_ne_bytes());
    }

    /// Keeps a link in the set until it ends. Once this has returned or been dropped, no thread is
    /// given any more of its frames. A pause lasts for as long as `is_held` says.
    pub async fn carry(&self, frames: Frames, state: S, is_held: impl Fn() -> bool) -> LinkError {
        let link = frames.link.0.clone();
        let reader = Mutex::new(Some(Reader { frames, state, watch: Watch::Paused }));
        let polled = Arc::new(Polled { reader, stopped: Notify::new() });
        let key = self.links.write().insert(polled.clone());
        let _member = Member(self, key);
        let reading = async {
            loop {
                if let Some(Err(why)) = polled.reader.lock().as_mut().map(|it| self.resume(key, it))
                {
                    return why;
                }
                polled.stopped.notified().await;
                let mut is_paused =
                    matches!(*polled.reader.lock(), Some(Reader { watch: Watch::Paused, .. }));
                while is_paused {
                    tokio::time::sleep(RECHECK).await;
                    is_paused = is_held();
                }
            }
        };
        let ending = async {
            let why = link.ended.wait().await;
            // A failed write does not stop us from reading what the other end had already sent.
            if matches!(why, LinkError::Io(_)) {
                tokio::time::sleep(LINGER).await;
            }
            why.clone()
        };
        tokio::select! {
            why = reading => why,
            why = ending => why,
        }
    }

    /// Waits up to `patience`, rounded up to a millisecond, until a link has something. Then reads each
    /// such link once, and has `take` pop its frames. No two threads are ever in `take` for one link.
    pub fn poll(
        &self,
        patience: Duration,
        mut take: impl FnMut(&mut S, &mut Frames) -> Result<Flow, LinkError>,
    ) {
        let mut events = [MaybeUninit::uninit(); READY_AT_A_TIME];
        let timeout = Timespec::try_from(patience.min(LONGEST_WAIT)).unwrap_or_default();
        // Only a signal makes it fail.
        let Ok((events, _)) = epoll::wait(&self.epoll, &mut events, Some(&timeout)) else { return };
        for event in events {
            let key = { event.data }.u64() as usize;
            if key == BELL as usize && patience.is_zero() {
                // It was meant for a thread that is about to wait.
                self.wake();
            }
            let Some(polled) = self.links.read().get(key).cloned() else { continue };
            // A caller that has other work does not wait for the thread that is reading this link.
            let patient = || (!patience.is_zero()).then(|| polled.reader.lock());
            let Some(mut reader) = polled.reader.try_lock().or_else(patient) else { continue };
            let Some(reader @ Reader { watch: Watch::Fresh | Watch::Reading, .. }) = &mut *reader
            else {
                continue;
            };
            reader.watch = match self.read(key, reader, &mut take) {
                Ok(Flow::Continue) => continue,
                Ok(Flow::Pause) => Watch::Paused,
                Err(why) => Watch::Ended(why),
            };
            let _ = epoll::delete(&self.epoll, &reader.frames.socket);
            polled.stopped.notify_one();
        }
    }

    fn read(
        &self,
        key: usize,
        Reader { frames, state, watch }: &mut Reader<S>,
        take: impl FnOnce(&mut S, &mut Frames) -> Result<Flow, LinkError>,
    ) -> Result<Flow, LinkError> {
        if matches!(std::mem::replace(watch, Watch::Reading), Watch::Fresh) {
            epoll::modify(
                &self.epoll,
                &frames.socket,
                EventData::new_u64(key as u64),
                EventFlags::IN,
            )
            .map_err(io::Error::from)?;
        }
        let found = frames.fill();
        let flow = take(state, frames)?;
        match found? {
            Some(Found::All | Found::Part) => Ok(flow),
            Some(Found::End) => Err(LinkError::Closed),
            None => Ok(Flow::Pause),
        }
    }

    fn resume(&self, key: usize, reader: &mut Reader<S>) -> Result<(), LinkError> {
        if let Watch::Ended(why) = std::mem::replace(&mut reader.watch, Watch::Fresh) {
            reader.watch = Watch::Paused;
            return Err(why);
        }
        let (data, flags) = (EventData::new_u64(key as u64), EventFlags::IN | EventFlags::OUT);
        Ok(epoll::add(&self.epoll, &reader.frames.socket, data, flags).map_err(io::Error::from)?)
    }
}

/// Takes a link out of its set. Its socket is thus closed by the link's own task, and never by a
/// thread that only polls.
struct Member<'a, S>(&'a Poller<S>, usize);

impl<S> Drop for Member<'_, S> {
    fn drop(&mut self) {
        let polled = self.0.links.write().remove(self.1);
        if let Some(reader) = polled.reader.lock().take() {
            let _ = epoll::delete(&self.0.epoll, &reader.frames.socket);
        }
    }
}
