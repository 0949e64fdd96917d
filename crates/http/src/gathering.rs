//! Room for the answers that a keeper gathers in many steps.
//!
//! Such a request is a few bytes, and holds a growing answer for as long as its shards take. So it is
//! charged what it may come to hold before it asks anything. A batch has only a share of the room, and
//! so has a token, so that neither can shut other callers out.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use twinrun_net::Scope;
use twinrun_proto::limits::{READ_ENTITIES, READ_OVERHEAD};
use twinrun_proto::{Name, TokenId};

use crate::request::Request;
use crate::route::Route;
use crate::{Code, Problem};

const PORT_BYTES: usize = 128 << 20;
const TOKEN_BYTES: usize = PORT_BYTES / 2;
const CONNECTION_BYTES: usize = TOKEN_BYTES / 2;
/// A full page, and the shards' answers that it is checked against.
const PAGE_BYTES: usize = 2 << 20;
/// For each name in a read of several. At this rate one batch never has more open than a shard takes,
/// so its reads wait here and are not refused there.
const NAME_BYTES: usize = 10 << 10;

/// The room of one HTTP port.
pub(crate) struct Gathering {
    all: Arc<Semaphore>,
    by_token: Mutex<BTreeMap<Name, Arc<Semaphore>>>,
}

/// One connection's way into that room.
#[derive(Clone)]
pub(crate) struct Share {
    own: Arc<Semaphore>,
    port: Arc<Gathering>,
}

/// What one request is charged, until this is dropped.
pub(crate) struct Charge {
    bytes: u32,
    /// The narrowest comes first, so that a flood waits in its own line.
    lines: [Arc<Semaphore>; 3],
    held: Mutex<Vec<OwnedSemaphorePermit>>,
}

impl Gathering {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { all: Semaphore::new(PORT_BYTES).into(), by_token: Mutex::default() })
    }

    pub fn share(self: &Arc<Self>) -> Share {
        Share { own: Semaphore::new(CONNECTION_BYTES).into(), port: self.clone() }
    }
}

impl Share {
    /// Waits for room, for as long as the request waits for anything.
    pub async fn admit(
        &self,
        (route, token): (&Route, Option<TokenId>),
        request: &Request<'_>,
    ) -> Result<Charge, Problem> {
        let token = token.as_ref().map_or("", TokenId::as_str).into();
        let new = || Semaphore::new(TOKEN_BYTES).into();
        let of_token = self.port.by_token.lock().entry(token).or_insert_with(new).clone();
        let charge = Charge {
            bytes: bytes_of(route, request) as u32,
            lines: [self.own.clone(), of_token, self.port.all.clone()],
            held: Mutex::default(),
        };
        let why = "this keeper has no room to gather another answer just now";
        let taken = tokio::time::timeout(request.wait(), charge.take()).await;
        taken.map(|()| charge).map_err(|_| Problem::new(Code::Overloaded, why))
    }
}

impl Charge {
    async fn take(&self) {
        let mut held = Vec::new();
        for line in self.lines.clone() {
            held.push(line.acquire_many_owned(self.bytes).await.expect("it is never closed"));
        }
        *self.held.lock() = held;
    }

    /// Gives the room up at once, for a request that holds nothing. The future takes it again.
    pub fn suspend(&self) -> impl Future<Output = ()> {
        self.held.lock().clear();
        self.take()
    }
}

fn bytes_of(route: &Route, request: &Request) -> usize {
    match route {
        // Its states come in one answer, which their shard limits. Until then it costs by its names.
        Route::ReadAll => {
            let names = request.body().unwrap_or_default().split(|byte| *byte == b',');
            (names.take(READ_ENTITIES).count() + READ_OVERHEAD) * NAME_BYTES
        }
        // An operator's order has a short answer, and may be what ends an overload.
        _ if route.scope() == Some(Scope::Admin) => 0,
        _ => PAGE_BYTES,
    }
}
