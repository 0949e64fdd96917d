//! What the callers of an HTTP port may hold of a keeper's memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures_util::FutureExt;
use futures_util::future::{AbortHandle, AbortRegistration, Abortable};
use parking_lot::Mutex;
use twinrun_net::budget::{Budget, Evict, Lease};

use crate::gathering::{Gathering, Share};

/// Connections with no valid token yet that are in a handshake or a request, and so have buffers.
const TALKING_STRANGERS: usize = 2048;
/// Of all request bodies and answers that are over [`SMALL_BYTES`].
const LARGE_BYTES: usize = 128 << 20;
/// A connection serves one request at a time, so the limit on connections bounds these.
pub(crate) const SMALL_BYTES: usize = 4 << 10;

/// Of all batches together, from when they are read until their answers have been sent.
const BATCHED_CALLS: usize = 65_536;

/// The budgets of one HTTP port, shared by its threads.
pub struct Budgets {
    strangers: Budget,
    talking: Budget,
    bytes: Budget,
    calls: Budget,
    gathering: Arc<Gathering>,
}

impl Budgets {
    /// Half of the port's connections are kept for callers that have shown a valid token.
    pub fn new(connections: usize) -> Self {
        let [strangers, talking, bytes, calls] =
            [connections / 2, TALKING_STRANGERS, LARGE_BYTES, BATCHED_CALLS].map(Budget::new);
        Self { strangers, talking, bytes, calls, gathering: Gathering::new() }
    }

    /// Waits until there is room for a new connection.
    pub async fn admit(&self) -> (Caller, Eviction) {
        let (abort, registration) = AbortHandle::new_pair();
        let evict: Evict = Arc::new(move || abort.abort());
        let as_stranger = Mutex::new([Some(self.strangers.lease(1, &evict).await), None]);
        let gathering = self.gathering.share();
        let room = Room { evict, bytes: self.bytes.clone(), calls: self.calls.clone(), gathering };
        let caller =
            Caller { is_known: false.into(), as_stranger, talking: self.talking.clone(), room };
        (caller, Eviction(registration))
    }
}

/// How the budgets close one connection.
pub struct Eviction(AbortRegistration);

impl Eviction {
    /// Runs `connection` until it ends or is evicted.
    pub fn ends(self, connection: impl Future<Output = ()>) -> impl Future<Output = ()> {
        Abortable::new(connection, self.0).map(drop)
    }
}

/// One connection's standing with the budgets.
pub struct Caller {
    is_known: AtomicBool,
    /// Its leases as a stranger, and as one that is talking.
    as_stranger: Mutex<[Option<Lease>; 2]>,
    talking: Budget,
    pub(crate) room: Room,
}

/// The budgets from which one connection's requests and answers take room.
#[derive(Clone)]
pub(crate) struct Room {
    evict: Evict,
    bytes: Budget,
    calls: Budget,
    pub gathering: Share,
}

/// The budget is used up, by callers that are not stalling.
pub(crate) struct NoRoom;

impl Caller {
    /// Waits until there is room to read what the caller has begun to send.
    pub async fn begin_talking(&self) {
        let lease = self.talking.lease(1, &self.room.evict).await;
        self.as_stranger.lock()[1] = Some(lease);
    }

    /// A pool may open its connections long before it uses them.
    pub fn fall_silent(&self) {
        self.as_stranger.lock()[1] = None;
    }

    pub(crate) fn is_known(&self) -> bool {
        self.is_known.load(Relaxed)
    }

    pub(crate) fn note_valid_token(&self) {
        if !self.is_known() {
            self.is_known.store(true, Relaxed);
            *self.as_stranger.lock() = [None, None];
        }
    }
}

impl Room {
    /// Places for calls that wait for the keeper, so the connection is not closed to free them.
    pub(crate) fn reserve_calls(&self, count: usize) -> Result<Lease, NoRoom> {
        let mut places = self.calls.try_lease(count, &self.evict).ok_or(NoRoom)?;
        places.keep();
        Ok(places)
    }

    /// A part of a lease, for which the keeper now waits for the caller.
    pub(crate) fn split(&self, lease: &mut Lease, amount: usize) -> Lease {
        lease.split_off(amount, &self.evict)
    }

    /// Room for a body or an answer. A small one needs no lease.
    pub(crate) fn reserve(&self, bytes: usize) -> Result<Option<Lease>, NoRoom> {
        let lease = || self.bytes.try_lease(bytes, &self.evict).ok_or(NoRoom);
        (bytes > SMALL_BYTES).then(lease).transpose()
    }
}
