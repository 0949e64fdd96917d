//! The HTTP API that every keeper serves.
//!
//! It has no way into a keeper but a [`Client`], so its answers pass the same proof checks as any
//! Rust caller's, and any keeper can answer for any shard.

mod connection;
mod dashboard;
mod entities;
mod metrics;
mod operator;
mod problem;
mod request;
mod response;
mod route;
mod turns;

use std::sync::Arc;

use hyper::StatusCode;
use hyper::body::Incoming;
use serde_json::json;
use twinrun_client::Client;
use twinrun_net::Scope;
use twinrun_proto::NodeId;

pub use crate::problem::{Code, Problem};
use crate::request::Request;
use crate::response::Response;
use crate::route::Route;
pub use crate::turns::take_turns;

/// What the API needs to know of the keeper that serves it.
pub struct Host {
    pub keeper: NodeId,
    pub allows_faults: bool,
    /// Its running time must reveal nothing about the valid tokens.
    pub scope_of: Box<ScopeOf>,
    pub is_ready: Box<dyn Fn() -> bool + Send + Sync>,
}

type ScopeOf = dyn Fn(&str) -> Option<Scope> + Send + Sync;

/// Cheap to clone. Give each accepted connection to [`Api::serve`].
#[derive(Clone)]
pub struct Api {
    client: Client,
    host: Arc<Host>,
}

impl Api {
    /// `client` must be allowed everything. The API checks each request's own token.
    pub fn new(client: Client, host: Host) -> Self {
        Self { client, host: Arc::new(host) }
    }

    async fn respond(&self, request: hyper::Request<Incoming>) -> Response {
        let response = self.answer(request).await.unwrap_or_else(Response::from);
        metrics::count_response(response.status());
        response
    }

    async fn answer(&self, request: hyper::Request<Incoming>) -> Result<Response, Problem> {
        // The body is read even if the request is refused, so that the connection stays usable.
        let (head, body) = request.into_parts();
        let body = request::read_body(&head, body).await;
        let route = Route::parse(&head.method, head.uri.path());
        if let Some(needed) = route.as_ref().map_or(Some(Scope::Read), Route::scope) {
            self.authorize(&head, needed)?;
        }
        let (route, request) = (route?, Request::new(&head, body?)?);
        let client = &self.client;
        match route {
            Route::Invoke(entity, handler) => {
                entities::invoke(client, entity, &handler, request).await
            }
            Route::Read(entity) => entities::read(client, &entity, request).await,
            Route::Recall(entity, key) => entities::recall(client, &entity, &key, request).await,
            Route::Health => self.health(),
            Route::Dashboard(file) => Ok(file.serve()),
            // Boxed, so that the rare requests do not enlarge the future of every request.
            Route::Metrics => Box::pin(metrics::scrape(client, &self.host)).await,
            Route::Operator(command) => {
                Box::pin(operator::run(client, &self.host, command, request)).await
            }
        }
    }

    fn authorize(&self, head: &hyper::http::request::Parts, needed: Scope) -> Result<(), Problem> {
        let invalid = || Problem::new(Code::Unauthorized, "the bearer token is not valid");
        let scope = (self.host.scope_of)(request::bearer_token(head)?).ok_or_else(invalid)?;
        if scope < needed {
            let why = format!("this needs a token with the {needed} scope, and yours has {scope}");
            return Err(Problem::new(Code::Forbidden, why));
        }
        Ok(())
    }

    fn health(&self) -> Result<Response, Problem> {
        if !(self.host.is_ready)() {
            let why = "this keeper is recovering, stopping, or has a shard with no leader";
            return Err(Problem::new(Code::Unavailable, why));
        }
        Ok(response::json(StatusCode::OK, &json!({"status": "ready"})))
    }
}
