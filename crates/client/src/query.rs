//! Runs read-only handlers.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::names::check_identifier;
use twinrun_proto::request::{Origin, Request};
use twinrun_proto::{Entity, Name, Seal, json};

use crate::invocation::check_size;
use crate::{Client, Committed, Ended, Error, Question};

/// A request to run a handler that was registered with `App::query`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    entity: Entity,
    name: Name,
    input: Bytes,
}

/// What a query gave, and the version of the state that it saw.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Queried<R> {
    pub result: R,
    /// 0 for an entity that was never written.
    pub version: u64,
}

impl Query {
    pub fn new(
        entity: Entity,
        name: &str,
        input: &(impl Serialize + ?Sized),
    ) -> Result<Self, Error> {
        Self::from_json(entity, name, &json::encode(input)?)
    }

    pub fn from_json(entity: Entity, name: &str, text: &[u8]) -> Result<Self, Error> {
        check_identifier("query name", name)?;
        check_size(text)?;
        let bad = |why| Error::bad_request(format_args!("the input is not acceptable JSON: {why}"));
        Ok(Self { entity, name: name.into(), input: json::canonicalize(text).map_err(bad)? })
    }

    pub(crate) fn into_request(self, nonce: Seal) -> EncodedRequest {
        let Self { entity, name, input } = self;
        EncodedRequest::new(&Request::new(entity, Origin::Query { nonce }, name, input))
    }
}

impl From<Query> for Question {
    fn from(query: Query) -> Self {
        Self::Query(query)
    }
}

impl<R> From<Committed<R>> for Queried<R> {
    fn from(Committed { result, version, .. }: Committed<R>) -> Self {
        Self { result, version }
    }
}

impl Client {
    /// Runs a read-only handler on a state that has every commit which was acknowledged before this
    /// call. [`Ended::Committed`] means that it answered, and has the version that it saw.
    ///
    /// No ending is kept, so a repeat runs the handler again.
    pub async fn query<R: DeserializeOwned>(&self, query: Query) -> Result<Ended<R>, Error> {
        let shard = self.shard_of(&query.entity);
        self.decode(shard, self.outcome_of(query.into()).await?).await
    }
}
