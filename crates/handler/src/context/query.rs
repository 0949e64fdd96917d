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
        // Its destructor is user code, which may still change the state.
        drop(result);
        // Dropping the change in silence would let the author believe that it was made.
        if self.is_state_changed() {
            invocation.refuse_in_query("change its state");
        }
        let damaged = invocation.chance(FaultKind::WrongResult).map(|damage| damage.json(&json));
        Ending::Answer { result: damaged.unwrap_or(Bytes::from(json)) }
    }

    fn is_state_changed(&self) -> bool {
        let Some(state) = &*self.state.borrow() else { return false };
        let encoded = |state: &S| {
            let mut json = Vec::new();
            self.invocation.encode("the state", state, usize::MAX, &mut json);
            json
        };
        let now = encoded(state);
        // A state that was migrated, or never written, differs from its record without any change.
        self.invocation.stored().is_none_or(|record| record.value != now)
            && now != encoded(&self.load())
    }
}
