//! How a query ends.

use bytes::Bytes;
use serde::Serialize;
use twinrun_proto::fault::FaultKind;
use twinrun_proto::limits::BODY_BYTES;
use twinrun_proto::outcome::Ending;

use super::Context;
use crate::state::State;

impl<S: State> Context<S> {
    #[cold]
    pub(super) fn answer(&self, result: impl Serialize) -> Ending {
        let (invocation, mut json) = (&*self.invocation, Vec::new());
        invocation.encode("the result", &result, BODY_BYTES, &mut json);
        let damaged = invocation.chance(FaultKind::WrongResult).map(|damage| damage.json(&json));
        Ending::Answer { result: damaged.unwrap_or(Bytes::from(json)) }
    }
}
