//! Foresees how many bytes a call will move between a leader and its crew.
//!
//! A request of a few bytes can have the largest result, and a result takes its memory and its time on
//! the links before the leader sees it. So a call is charged for what its handler has lately returned.

use twinrun_proto::Seal;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::limits::BODY_BYTES;
use twinrun_proto::proof::End;

use super::permit::{Amount, LARGE_BYTES};
use crate::{Map, Set};

/// A query is charged at least this. The weakest token can ask for small results and then for large
/// ones, so only a limit on their number bounds those.
const LEAST_QUERY_BYTES: usize = 2 * LARGE_BYTES;

#[derive(Default)]
pub struct Payloads {
    /// By the kinds of the handlers that have answered.
    results: Map<Seal, usize>,
    /// The kinds that have run on a large state. Only their calls have their states measured on arrival.
    large_states: Set<Seal>,
}

impl Payloads {
    /// Its body and its result, as far as they are large.
    #[inline]
    pub fn foresee(&self, call: &EncodedRequest) -> Amount {
        let result = match self.results.get(&call.kind()).copied().unwrap_or(at_first(call)) {
            bytes if call.is_query() => bytes.max(LEAST_QUERY_BYTES),
            ..=LARGE_BYTES => 0,
            bytes => bytes,
        };
        Amount::bytes(Amount::of_call(call).bytes + result)
    }

    pub fn note_large_state(&mut self, kind: Seal) {
        self.large_states.insert(kind);
    }

    #[inline]
    pub fn has_met_large_state(&self, kind: Seal) -> bool {
        !self.large_states.is_empty() && self.large_states.contains(&kind)
    }

    /// One large result counts at once, and each small one halves what is foreseen.
    #[inline]
    pub fn note_ended(&mut self, call: &EncodedRequest, end: &End) {
        let bytes = match end {
            End::Committed { result, .. } => result.len(),
            End::Declined { .. } | End::Failed { .. } => 0,
            // Its handler may not exist, and callers must not fill the map with names.
            End::Diverged { .. } | End::Cancelled | End::Erased { .. } => return,
        };
        let foreseen = self.results.entry(call.kind()).or_insert(at_first(call));
        *foreseen = bytes.max(*foreseen / 2);
    }
}

/// The payments that have gathered during a failover must not wait for this pool.
#[inline]
fn at_first(call: &EncodedRequest) -> usize {
    if call.is_query() { BODY_BYTES } else { 0 }
}
