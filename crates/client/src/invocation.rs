//! A request to run a handler, checked and sealed at the caller.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::Timestamp;
use twinrun_proto::dated::dated_key;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::names::{check_identifier, check_key};
use twinrun_proto::outcome::Refusal;
use twinrun_proto::trace::TraceParent;
use twinrun_proto::{Entity, json, limits};

use crate::Error;

/// A new idempotency key that carries the present time. The cluster keeps it for a set time, three days
/// by default, and then answers it with [`Error::KeyExpired`].
///
/// Make one for each payment, save it with the payment, and use it for every repeat.
pub fn new_key() -> String {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    dated_key(Timestamp::default() + now, rand::random()).into()
}

/// A sealed request to run a handler. However often it is sent, it commits at most once.
///
/// Store it with serde before it is sent, and a repeat after a restart is the same request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "StoredInvocation", try_from = "StoredInvocation")]
pub struct Invocation(pub(crate) EncodedRequest);

/// The Python and TypeScript clients store the same fields. A `traceparent` is no part of a request's identity.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredInvocation {
    entity: String,
    handler: String,
    key: String,
    body: String,
}

impl From<Invocation> for StoredInvocation {
    fn from(Invocation(request): Invocation) -> Self {
        Self {
            entity: request.entity().to_string(),
            handler: request.handler().into(),
            key: request.idempotency_key().unwrap_or_default().into(),
            body: String::from_utf8_lossy(&request.decode().body).into(),
        }
    }
}

impl TryFrom<StoredInvocation> for Invocation {
    type Error = Error;

    fn try_from(stored: StoredInvocation) -> Result<Self, Error> {
        Self::from_json(
            stored.entity.parse()?,
            &stored.handler,
            &stored.key,
            stored.body.as_bytes(),
        )
    }
}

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

    /// What [`Client::delete`](crate::Client::delete) sends.
    pub fn of_deletion(entity: Entity, key: &str) -> Self {
        Self(EncodedRequest::of_call(entity, key, twinrun_proto::deletion::HANDLER, b"null"))
    }

    /// Stores an entity's state again as the active build writes it, which migrates it and gives it its
    /// index entries. It is declined if the entity has no state.
    pub fn of_rewrite(entity: Entity, key: &str) -> Result<Self, Error> {
        check_key("idempotency key", key)?;
        Ok(Self(EncodedRequest::of_call(entity, key, twinrun_proto::index::REWRITE, b"null")))
    }

    /// Puts the call in the trace of a W3C `traceparent`, with the services that its handler calls. One
    /// that is malformed is dropped, as that standard asks.
    #[must_use]
    pub fn traced(self, traceparent: &str) -> Self {
        Self(self.0.traced(Some(traceparent).filter(|it| TraceParent::parse(it).is_some())))
    }

    pub fn request(&self) -> &EncodedRequest {
        &self.0
    }
}

pub(crate) fn check_size(body: &[u8]) -> Result<(), Error> {
    if body.len() <= limits::BODY_BYTES {
        return Ok(());
    }
    let message = format!("the body is over the limit of {} bytes", limits::BODY_BYTES);
    Err(Error::Refused { why: Refusal::TooLarge, message })
}

#[test]
fn a_stored_invocation_is_the_same_request() {
    let alice = Entity::new("account", "alice").unwrap();
    let invocation = Invocation::new(alice, "pay", "k ", &(u128::MAX, 0.5)).unwrap();
    let stored = format!(
        r#"{{"entity":"account/alice","handler":"pay","key":"k ","body":"[{},0.5]"}}"#,
        u128::MAX
    );
    assert_eq!(serde_json::to_string(&invocation).unwrap(), stored);
    assert_eq!(serde_json::from_str::<Invocation>(&stored).unwrap(), invocation);
    assert!(serde_json::from_str::<Invocation>(&stored.replace(']', "")).is_err());
}
