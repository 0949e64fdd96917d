//! A request to run a handler, checked and sealed at the caller.

use bytes::Bytes;
use serde::Serialize;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::names::{check_identifier, check_key};
use twinrun_proto::outcome::Refusal;
use twinrun_proto::{Entity, json, limits};

use crate::{Error, Question};

/// A sealed request to run a handler. However often it is sent, it commits at most once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invocation(EncodedRequest);

impl Invocation {
    /// `key` is the idempotency key, which names this invocation among all those of `entity`.
    ///
    /// A `HashSet` is refused, as an equal one would make another request.
    pub fn new(
        entity: Entity,
        handler: &str,
        key: &str,
        input: &(impl Serialize + ?Sized),
    ) -> Result<Self, Error> {
        Self::from_canonical_json(entity, handler, key, json::encode(input)?)
    }

    /// Texts that differ only in white space or in the order of their keys are the same request.
    pub fn from_json(entity: Entity, handler: &str, key: &str, text: &[u8]) -> Result<Self, Error> {
        check_size(text)?;
        Self::from_canonical_json(entity, handler, key, json::canonicalize(text)?)
    }

    /// Skips the parsing, for a caller that already writes sorted keys and no white space.
    pub fn from_canonical_json(
        entity: Entity,
        handler: &str,
        key: &str,
        body: Bytes,
    ) -> Result<Self, Error> {
        check_identifier("handler name", handler)?;
        check_key("idempotency key", key)?;
        check_size(&body)?;
        Ok(Self(EncodedRequest::of_call(entity, key, handler, &body)))
    }

    /// Passes a W3C `traceparent` on to the services that the handler calls. One that is malformed
    /// is dropped, as that standard asks.
    #[must_use]
    pub fn traced(self, traceparent: &str) -> Self {
        Self(self.0.traced(Some(traceparent).filter(|it| crate::traceparent::is_valid(it))))
    }

    pub fn request(&self) -> &EncodedRequest {
        &self.0
    }
}

impl From<Invocation> for Question {
    fn from(invocation: Invocation) -> Self {
        Self::Invoke(invocation.0)
    }
}

pub(crate) fn check_size(body: &[u8]) -> Result<(), Error> {
    if body.len() <= limits::BODY_BYTES {
        return Ok(());
    }
    let message = format!("the body is over the limit of {} bytes", limits::BODY_BYTES);
    Err(Error::Refused { why: Refusal::TooLarge, message })
}
