//! Takes one HTTP request from its head to its answer.

use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, HeaderValue};
use hyper::{Method, StatusCode};

use crate::access::Need;
use crate::api::Api;
use crate::batch::Batch;
use crate::body::read_body;
use crate::budget::{Caller, NoRoom};
use crate::line::Shared;
use crate::request::{self, Request};
use crate::response::{Message, Response};
use crate::route::Route;
use crate::{Problem, binding, metrics, preconditions};

enum Answer {
    Whole(Response),
    Streamed(Message),
}

impl Answer {
    /// A batch's head leaves before any of its calls has an answer.
    fn may_say_unavailable(&self) -> bool {
        match self {
            Self::Whole(response) => response.status == StatusCode::SERVICE_UNAVAILABLE,
            Self::Streamed(_) => true,
        }
    }
}

pub(crate) async fn respond(
    api: &Api,
    caller: &Caller,
    request: hyper::Request<Incoming>,
    hung_up: impl Future<Output = ()>,
) -> Message {
    let (head, mut body) = request.into_parts();
    let mut is_body_read = body.is_end_stream();
    let mut is_damaged = false;
    let answered = async {
        request::check_host(&head)?;
        let token = request::bearer_token(&head);
        let rights = || api.rights_of(token.ok_or_else(Problem::no_token)?);
        let route = Route::parse(&head.method, head.uri.path());
        let need = Need::of(&head.method, route.as_ref().ok());
        need.check(rights().inspect(|_| caller.note_valid_token()))?;
        let route = route.as_ref().map_err(Problem::clone)?;
        let (body, lease) = match route.scope() {
            Some(_) => read_body(&head, &mut body, route.body_limit(), caller).await?,
            // Nothing that is open to strangers takes a body.
            None => Default::default(),
        };
        is_body_read |= route.scope().is_some();
        let request = Request::new(&head, &body).inspect_err(|_| is_damaged = true)?;
        request.check_parameters(route.parameters())?;
        // The token may have been withdrawn while the body came.
        let token_id = need.check(rights())?;
        preconditions::check_before_running(&head)?;
        if let (Route::Batch, Some(token)) = (route, token) {
            let shared = Shared {
                request_digest: binding::stated_digest(&head).into(),
                wait: request.preferred_wait(),
                traceparent: request.traceparent().map(Into::into),
            };
            let batch = Batch { api: api.clone(), token, room: caller.room.clone(), shared };
            return Box::pin(batch.start(request, lease)).await.map(Answer::Streamed);
        }
        let answer = api.answer((route, token_id), request, &caller.room, hung_up).await;
        need.check_after_running(rights())?;
        preconditions::apply_to_read(&head, answer?).map(Answer::Whole)
    };
    let answer = answered.await.unwrap_or_else(|problem| Answer::Whole(problem.into()));
    // A TCP balancer moves no open connection, so its caller would come back here for ever.
    let should_move = answer.may_say_unavailable() && !api.is_serving();
    let mut message = match answer {
        Answer::Streamed(message) => message,
        Answer::Whole(mut response) => {
            let mut lease = None;
            if head.method == Method::HEAD {
                response.leave_out_body();
            } else if caller.is_known() {
                match caller.room.reserve(response.body.len()) {
                    Ok(granted) => lease = granted,
                    Err(NoRoom) => response = Problem::no_room_for_answer(&head.method).into(),
                }
            }
            // The refusal of a damaged request does not answer the one that the caller sent.
            if !is_damaged {
                binding::bind_answer(&head, &mut response);
            }
            response.into_message(lease)
        }
    };
    if should_move || !is_body_read {
        message.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    metrics::count_response(&head.method, head.uri.path(), message.status());
    message
}
