//! Follows the undelayed sends of a client's invocation, on which its answer depends.

use std::collections::BTreeMap;

use twinrun_proto::request::Bounce;

use super::{BouncedSend, Rejection, Value};

#[derive(Default)]
pub(super) struct DirectSends {
    /// The index of each send that has not ended, by its position in the kit's stream.
    open: BTreeMap<u64, usize>,
    bounced: Vec<BouncedSend>,
}

impl DirectSends {
    /// All of a commit's sends are added before the first of them runs.
    pub fn add(&mut self, position: u64) {
        self.open.insert(position, self.open.len());
    }

    pub fn note_committed(&mut self, position: u64) {
        self.open.remove(&position);
    }

    pub fn note_bounced(&mut self, position: u64, Bounce { to, handler, reason, .. }: &Bounce) {
        self.bounced.extend(self.open.remove(&position).map(|index| BouncedSend {
            index,
            to: to.clone(),
            handler: handler.to_string(),
            reason: reason.clone(),
        }));
    }

    /// What a cluster tells the caller of an invocation that has committed with this result.
    pub fn answer(self, result: Value) -> Result<Value, Rejection> {
        if !self.open.is_empty() {
            return Err(Rejection::Pending { result });
        }
        if !self.bounced.is_empty() {
            return Err(Rejection::Bounced { result, sends: self.bounced });
        }
        Ok(result)
    }
}
