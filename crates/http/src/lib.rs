//! The HTTP API that every keeper serves.
//!
//! It has no way into a keeper but a [`Client`], so its answers pass the same proof checks as any
//! Rust caller's, and any keeper can answer for any shard.

mod binding;
mod budget;
mod cancel;
mod commits;
mod connection;
mod dashboard;
mod entities;
mod hang_up;
mod metrics;
mod openapi;
mod operator;
mod preconditions;
mod problem;
mod relay;
mod request;
mod response;
mod route;
mod turns;

use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use serde_json::json;
use twinrun_client::Client;
use twinrun_net::Scope;
use twinrun_proto::NodeId;

pub use crate::budget::{Budgets, Caller, Eviction};
pub use crate::connection::{IDLE_TIME, refuse, serve_until};
pub use crate::metrics::{Vitals, invocation_answers};
pub use crate::problem::{Code, Problem};
use crate::request::Request;
use crate::response::Response;
use crate::route::Route;
pub use crate::turns::{busy_time, take_turns};
pub use cancel::CancelAnswer;

/// What the API needs to know of the keeper that serves it.
pub struct Host {
    pub keeper: NodeId,
    pub allows_faults: bool,
    /// What an operator should know about its disk, which does not keep it from serving.
    pub disk_caveat: Option<&'static str>,
    /// Its running time must reveal nothing about the valid tokens.
    pub scope_of: Box<ScopeOf>,
    pub is_ready: Box<dyn Fn() -> bool + Send + Sync>,
    pub vitals: Box<dyn Fn() -> Vitals + Send + Sync>,
}

type ScopeOf = dyn Fn(&str) -> Option<Scope> + Send + Sync;

/// One thread's way to the cluster. Give each accepted connection to [`serve_until`].
pub struct Api {
    client: Client,
    host: Host,
}

impl Api {
    /// `client` must be allowed everything. The API checks each request's own token.
    pub fn new(client: Client, host: Host) -> Self {
        Self { client, host }
    }

    async fn respond(
        &self,
        caller: &Caller,
        request: hyper::Request<Incoming>,
        hung_up: impl Future<Output = ()>,
    ) -> Response {
        let (head, mut body) = request.into_parts();
        let mut is_body_read = body.is_end_stream();
        let mut is_damaged = false;
        let answered = async {
            request::check_host(&head)?;
            let route = self.route(caller, &head)?;
            let (body, _lease) = match route.scope() {
                Some(_) => request::read_body(&head, &mut body, caller).await?,
                // Nothing that is open to strangers takes a body.
                None => Default::default(),
            };
            is_body_read |= route.scope().is_some();
            let request = Request::new(&head, body).inspect_err(|_| is_damaged = true)?;
            request.check_parameters(route.parameters())?;
            // The token may have been withdrawn while the body came, or while the request waited.
            self.route(caller, &head)?;
            preconditions::check_before_running(&head)?;
            let is_write = !matches!(head.method, Method::GET | Method::HEAD)
                && !matches!(route, Route::Changes { .. });
            let answer = self.answer(route, request, hung_up).await;
            match self.route(caller, &head) {
                Ok(_) => preconditions::apply_to_read(&head, answer?),
                // A 401 or a 403 would say that nothing ran.
                Err(_) if is_write => {
                    let why =
                        "the token was withdrawn while this ran, and its outcome is not shown";
                    Err(Problem::new(Code::Unavailable, why))
                }
                Err(denial) => Err(denial),
            }
        };
        let mut response = answered.await.unwrap_or_else(Response::from);
        if head.method == Method::HEAD {
            response::leave_out_body(&mut response);
            binding::unbind_answer(&mut response);
        } else if caller.is_known() && response.body_mut().reserve(caller).is_err() {
            response = Problem::no_room_for_answer(&head.method).into();
        }
        if !is_body_read {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        // The refusal of a damaged request does not answer the one that the caller sent.
        if !is_damaged {
            binding::bind_answer(&head, &mut response);
        }
        metrics::count_response(&head, response.status());
        response
    }

    /// Checks the token before it says anything about the path.
    fn route(&self, caller: &Caller, head: &Parts) -> Result<Route, Problem> {
        let route = Route::parse(&head.method, head.uri.path());
        let scope = request::bearer_token(head)
            .and_then(|token| (self.host.scope_of)(token).ok_or_else(Problem::invalid_token))
            .inspect(|_| caller.note_valid_token());
        if let Some(needed) = route.as_ref().map_or(Some(Scope::Metrics), Route::scope) {
            let scope = scope?;
            if !scope.includes(needed) {
                let why =
                    format!("this needs a token with the {needed} scope, and yours has {scope}");
                return Err(Problem::new(Code::Forbidden, why));
            }
        }
        route
    }

    async fn answer(
        &self,
        route: Route,
        request: Request<'_>,
        hung_up: impl Future<Output = ()>,
    ) -> Result<Response, Problem> {
        let client = &self.client;
        match route {
            Route::Invoke(entity, handler) => {
                entities::invoke(client, entity, &handler, request).await
            }
            Route::Query(entity, name) => entities::query(client, entity, &name, request).await,
            Route::Read(entity) => entities::read(client, &entity, request).await,
            Route::Cancel(entity, key) => entities::cancel(client, &entity, &key, request).await,
            Route::Recall(entity, key) => entities::recall(client, &entity, &key, request).await,
            Route::Health => self.health(),
            Route::Dashboard(file) => Ok(file.serve()),
            // Boxed, so that the rare requests do not enlarge the future of every request.
            Route::History(entity) => Box::pin(commits::history(client, &entity, request)).await,
            Route::Changes { is_posted } => {
                Box::pin(commits::changes(client, is_posted, request, hung_up)).await
            }
            Route::Metrics => Box::pin(metrics::scrape(client, &self.host)).await,
            Route::OpenApi => Box::pin(openapi::serve(client)).await,
            Route::Operator(command) => {
                Box::pin(operator::run(client, &self.host, command, request)).await
            }
        }
    }

    fn health(&self) -> Result<Response, Problem> {
        if !(self.host.is_ready)() {
            let why = "this keeper is recovering, stopping, or has a shard with no leader";
            return Err(Problem::new(Code::Unavailable, why));
        }
        let mut health = json!({"status": "ready"});
        if let Some(caveat) = self.host.disk_caveat {
            health["disk"] = caveat.into();
        }
        Ok(response::json(StatusCode::OK, &health))
    }
}
