//! Room for the answers that a keeper gathers in many steps.
//!
//! Such a request is a few bytes, and holds a growing answer for as long as its shards take. So it is
//! charged what it may come to hold before it asks anything. A batch has only a share of the room, and
//! so has a token, so that neither can shut other callers out. Requests that wait for different things have
//! different rooms, so that those for a stopped shard do not either.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use twinrun_client::calls::Question;
use twinrun_client::{Client, Patience};
use twinrun_net::Scope;
use twinrun_proto::admin::ShardAsk;
use twinrun_proto::commits::{HistoryAsk, PastAsk};
use twinrun_proto::limits::{READ_ENTITIES, READ_OVERHEAD};
use twinrun_proto::{Name, ShardId, TokenId};

use crate::paging::export_cursor;
use crate::request::Request;
use crate::route::{Command, Route};
use crate::{Code, Problem, relay};

const PORT_BYTES: usize = 128 << 20;
const TOKEN_BYTES: usize = PORT_BYTES / 2;
const CONNECTION_BYTES: usize = TOKEN_BYTES / 2;
/// A full page, and the shards' answers that it is checked against.
const PAGE_BYTES: usize = 2 << 20;
/// For each name in a read of several. At this rate one batch never has more open than a shard takes,
/// so its reads wait here and are not refused there.
const NAME_BYTES: usize = 10 << 10;

/// What a request waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    OneShard,
    FewEntities,
    MostShards,
    Nodes,
    /// The end of other exports, whose pages must get past it.
    ExportsPlace,
}

/// The rooms of one HTTP port.
#[derive(Default)]
pub(crate) struct Gathering {
    all: Mutex<BTreeMap<Kind, Arc<Semaphore>>>,
    by_token: Mutex<BTreeMap<(Kind, Name), Arc<Semaphore>>>,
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
        Arc::default()
    }

    pub fn share(self: &Arc<Self>) -> Share {
        Share { own: Semaphore::new(CONNECTION_BYTES).into(), port: self.clone() }
    }
}

impl Share {
    /// Waits for room, for as long as the request waits for anything.
    pub async fn admit(
        &self,
        client: &Client,
        (route, token): (&Route, Option<TokenId>),
        request: &Request<'_>,
    ) -> Result<Charge, Problem> {
        let token = token.as_ref().map_or("", TokenId::as_str).into();
        let bytes = bytes_of(route, request);
        let (kind, of) =
            (kind_of(route, request, bytes), |bytes| move || Semaphore::new(bytes).into());
        let of_port = self.port.all.lock().entry(kind).or_insert_with(of(PORT_BYTES)).clone();
        let of_token =
            self.port.by_token.lock().entry((kind, token)).or_insert_with(of(TOKEN_BYTES)).clone();
        let is_crowded = of_token.available_permits() <= TOKEN_BYTES / 2
            || of_port.available_permits() <= PORT_BYTES / 2;
        let charge = Charge {
            bytes: bytes as u32,
            lines: [self.own.clone(), of_token, of_port],
            held: Mutex::default(),
        };
        let take = async {
            // The other half is kept for requests that have nothing to wait for.
            if is_crowded {
                Box::pin(probe(client, route, request)).await;
            }
            charge.take().await
        };
        let why = "this keeper has no room to gather another answer just now";
        let taken = tokio::time::timeout(request.wait(), take).await;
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

/// Waits for what a request would wait for, by questions whose answers are short.
async fn probe(client: &Client, route: &Route, request: &Request<'_>) {
    let admin = client.with_patience(Patience::insisting(2 * request.wait())).admin();
    match route {
        // It matches no commit, but waits for its entity if that is lent.
        Route::History(entity) => {
            let ask = HistoryAsk { entity: entity.clone(), through: 0, before: None, limit: 1 };
            let shard = client.view().slots.shard_of(entity);
            _ = admin.ask_shard(shard, ShardAsk::Past(PastAsk::History(ask))).await;
        }
        Route::ReadAll => {
            for shard in shards_to_read(client, request) {
                _ = admin.ask_shard(shard, ShardAsk::Slots).await;
            }
        }
        _ => {}
    }
}

fn shards_to_read(client: &Client, request: &Request) -> BTreeSet<ShardId> {
    let Ok(Some(Question::ReadAll { first, others })) = relay::read_all(request) else {
        return BTreeSet::new();
    };
    let view = client.view();
    others.iter().chain([&first]).map(|entity| view.slots.shard_of(entity)).collect()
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

fn kind_of(route: &Route, request: &Request, bytes: usize) -> Kind {
    use Command::{Audit, Effect, Effects, Sends, Timers};
    match route {
        Route::Export if export_cursor(request).is_ok_and(|it| it.is_none()) => Kind::ExportsPlace,
        Route::History(_) => Kind::OneShard,
        Route::ReadAll if bytes < PAGE_BYTES => Kind::FewEntities,
        Route::Operator(Effects | Effect(_) | Sends | Timers | Audit) => Kind::MostShards,
        Route::Operator(_) | Route::Metrics | Route::OpenApi | Route::Indexes => Kind::Nodes,
        _ => Kind::MostShards,
    }
}
