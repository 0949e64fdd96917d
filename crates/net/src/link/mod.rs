//! Messages over a connection: what a link's two halves share, and its life.
//!
//! Each message is on a *channel*, a number that lets the other end sort it without decoding it.

pub(crate) mod pacer;
pub(crate) mod reading;
pub(crate) mod sending;
pub(crate) mod writing;

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};
use tokio::time::timeout;
use twinrun_proto::NodeId;
use twinrun_proto::fault::Faults;

use self::pacer::Pacer;
use self::reading::Frames;
use self::writing::{Queue, Writer};
use crate::budget::{Budget, Evict};
use crate::socket::Socket;
use crate::tls::Stream;
use crate::{LinkError, Message, frame};

/// What each of a link's buffers may hold without a lease, if the link has a [`Budget`].
pub(crate) const UNLEASED_BYTES: usize = 32 << 10;
/// How long a link that has ended may take to write what it had queued, or to read what had arrived.
pub(crate) const LINGER: Duration = Duration::from_secs(1);

/// The `cut` fault, on a link between two nodes.
pub(crate) struct Cut {
    pub faults: Faults,
    pub peer: NodeId,
}

#[derive(Default)]
pub(crate) struct Link {
    pub queue: Mutex<Queue>,
    /// Locked before `queue`, if both are.
    pub writer: Mutex<Option<Writer>>,
    /// Tells the link's task to write.
    pub bell: Notify,
    pub pacer: &'static Pacer,
    pub longest_gap: Mutex<Option<Duration>>,
    pub is_shared_fairly: AtomicBool,
    pub ended: SetOnce<LinkError>,
    pub budget: OnceLock<(Budget, Evict)>,
    pub cut: OnceLock<Cut>,
}

impl Link {
    /// The first reason stands.
    pub fn end(&self, why: LinkError) {
        let _ = self.ended.set(why);
    }

    /// How much room a buffer keeps for its next use.
    pub fn kept_bytes(&self) -> usize {
        self.budget.get().map_or(frame::KEPT_BYTES, |_| UNLEASED_BYTES)
    }

    pub fn is_cut(&self) -> bool {
        self.cut.get().is_some_and(|cut| cut.faults.cuts(cut.peer))
    }

    pub fn loses(&self, message: &impl Message) -> bool {
        self.is_cut() && !message.passes_cut()
    }
}

/// Closes its link when it is dropped.
pub(crate) struct Closer(pub Arc<Link>);

impl Drop for Closer {
    fn drop(&mut self) {
        self.0.end(LinkError::Closed);
    }
}

/// Starts the link's task on the current runtime. It only does the writing that no sender does.
pub(crate) fn start(
    stream: Stream,
    closer: Closer,
    frame_bytes: usize,
    distrusted: impl Future<Output = ()> + Send + 'static,
) -> io::Result<Frames> {
    let (socket, arrived) = Socket::take_over(stream)?;
    let (socket, link) = (Arc::new(socket), closer.0.clone());
    let writing = writing::attend(link.clone(), socket.clone());
    tokio::spawn(async move {
        let mut writing = std::pin::pin!(writing);
        tokio::select! {
            () = &mut writing => {}
            () = distrusted => link.end(LinkError::Distrusted),
            why = link.ended.wait() => if matches!(why, LinkError::Closed) {
                link.bell.notify_one();
                let _ = timeout(LINGER, writing).await;
            },
        }
    });
    Ok(Frames::new(closer, socket, arrived, frame_bytes))
}
