//! A request to run a read-only handler.

use bytes::Bytes;
use serde::Serialize;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::names::check_identifier;
use twinrun_proto::request::{Origin, Request};
use twinrun_proto::{Entity, Name, Seal, TokenId, json};

use crate::Error;
use crate::invocation::check_size;

/// A request to run a handler that was registered with `App::query`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    entity: Entity,
    name: Name,
    input: Bytes,
    token: Option<TokenId>,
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
        Ok(Self { entity, name: name.into(), input: json::canonicalize(text)?, token: None })
    }

    pub fn entity(&self) -> &Entity {
        &self.entity
    }

    /// See [`EncodedRequest::set_token`].
    pub fn set_token(&mut self, token: Option<TokenId>) {
        self.token = token;
    }

    pub(crate) fn into_request(self, nonce: Seal) -> EncodedRequest {
        let Self { entity, name, input, token } = self;
        let mut request =
            EncodedRequest::new(&Request::new(entity, Origin::Query { nonce }, name, input));
        request.set_token(token);
        request
    }
}
