//! Tells replicas the handler of a call that ends without a commit.

use serde::{Deserialize, Serialize};
use twinrun_proto::Seal;
use twinrun_proto::reach::HandlerId;
use twinrun_proto::request::Request;

/// A key's row keeps this handler for good, so it is tied to the request that the workers attest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedHandler {
    handler: HandlerId,
    seal: Seal,
}

impl NamedHandler {
    /// The request is sealed anew, as it may have been damaged since the workers got it.
    pub fn of(Request { subject, handler, body, .. }: &Request) -> Self {
        let id = HandlerId::of(handler);
        let request = Request::seal_of(&subject.entity, &subject.origin, handler, body);
        Self { handler: id, seal: Seal::of(&(request, id)) }
    }

    /// The handler, if it is that of the request with this seal.
    pub fn checked(self, request: Seal) -> Option<HandlerId> {
        (self.seal == Seal::of(&(request, self.handler))).then_some(self.handler)
    }
}
