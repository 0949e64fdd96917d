//! Hands each request to the code for its route.

use std::sync::Arc;

use hyper::StatusCode;
use serde_json::json;
use twinrun_client::Client;
use twinrun_net::{Rights, TokenDigest};
use twinrun_proto::TokenId;

use crate::access::Held;
use crate::budget::Room;
use crate::request::Request;
use crate::response::{self, Response};
use crate::route::{HealthCheck, Route};
use crate::{
    Code, Host, Problem, commits, entities, indexes, listings, metrics, openapi, operator, reads,
};

/// One thread's way to the cluster. Give each accepted connection to [`serve_until`](crate::serve_until).
#[derive(Clone)]
pub struct Api {
    pub(crate) client: Client,
    host: Arc<Host>,
}

impl Api {
    /// `client` must be allowed everything. The API checks each request's own token.
    pub fn new(client: Client, host: Host) -> Self {
        Self { client, host: host.into() }
    }

    /// Answers each request that waits for the cluster as if its wait had run out.
    pub fn end_waits(&self) {
        self.client.expire_calls();
    }

    pub(crate) fn rights_of(&self, token: TokenDigest) -> Held {
        (self.host.rights_of)(token).ok_or_else(Problem::invalid_token)
    }

    pub(crate) async fn answer(
        &self,
        (route, rights): (&Route, Option<Arc<Rights>>),
        request: Request<'_>,
        room: &Room,
        hung_up: impl Future<Output = ()>,
    ) -> Result<Response, Problem> {
        let (client, token) = (&self.client, rights.as_ref().map(|it| it.token));
        let reach = |entity| rights.as_ref().and_then(|it| it.reach(entity));
        match route {
            Route::Invoke(entity, handler) => {
                entities::invoke(client, (entity.clone(), handler), token, request).await
            }
            Route::Query(entity, name) => {
                entities::query(client, (entity.clone(), name), token, request).await
            }
            Route::Read(entity) => entities::read(client, entity, request).await,
            Route::Cancel(entity, key) => {
                entities::cancel(client, (entity, key), reach(entity), request).await
            }
            Route::Recall(entity, key) => {
                entities::recall(client, (entity, key), reach(entity), request).await
            }
            Route::Batch => unreachable!("its answer is a stream, which `respond` starts"),
            Route::Health(check) => self.health(*check),
            Route::Dashboard(file) => Ok(file.serve()),
            // Boxed, so that the rare requests do not enlarge the future of every request.
            Route::Delete(entity) => {
                Box::pin(entities::delete(client, entity.clone(), token, request)).await
            }
            _ => Box::pin(self.gather((route, token), request, room, hung_up)).await,
        }
    }

    /// Serves every route that is more than one question to one shard, which that shard would limit.
    async fn gather(
        &self,
        (route, token): (&Route, Option<TokenId>),
        request: Request<'_>,
        room: &Room,
        hung_up: impl Future<Output = ()>,
    ) -> Result<Response, Problem> {
        let (client, charge) =
            (&self.client, room.gathering.admit(&self.client, (route, token), &request).await?);
        // Boxed, so that a request which waits for room is small.
        match route {
            Route::History(entity) => Box::pin(commits::history(client, entity, request)).await,
            Route::Changes { is_posted } => {
                Box::pin(commits::changes(client, *is_posted, request, &charge, hung_up)).await
            }
            Route::ReadAll => Box::pin(reads::read_all(client, request)).await,
            Route::List(kind) => Box::pin(listings::list(client, kind, request)).await,
            Route::Indexes => Box::pin(indexes::list(client, request)).await,
            Route::Lookup { kind, index } => {
                Box::pin(indexes::look_up(client, kind, index, request)).await
            }
            Route::Export => Box::pin(listings::export(client, request)).await,
            Route::Metrics => Box::pin(metrics::scrape(client, &self.host)).await,
            Route::OpenApi => Box::pin(openapi::serve(client)).await,
            Route::Operator(command) => {
                Box::pin(operator::run(client, &self.host, (command.clone(), token), request)).await
            }
            _ => unreachable!("`answer` has served it"),
        }
    }

    /// Whether a load balancer would send new connections here.
    pub(crate) fn is_serving(&self) -> bool {
        (self.host.passes)(HealthCheck::Serving)
    }

    fn health(&self, check: HealthCheck) -> Result<Response, Problem> {
        let (status, lack) = match check {
            HealthCheck::Ready => ("ready", "has a shard with no leader"),
            HealthCheck::Voting => ("voting", "lacks a vote or any shard that serves"),
            HealthCheck::Serving => ("serving", "votes in no shard that serves"),
        };
        if !(self.host.passes)(check) {
            let why = format!("this keeper is recovering, stopping, or {lack}");
            return Err(Problem::new(Code::Unavailable, why));
        }
        let mut health = json!({"status": status});
        if let Some(caveat) = self.host.disk_caveat {
            health["disk"] = caveat.into();
        }
        Ok(response::json(StatusCode::OK, &health))
    }
}
