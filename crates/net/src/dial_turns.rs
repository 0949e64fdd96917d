//! Limits how many links for [questions](crate::ops) a keeper opens at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use twinrun_proto::NodeId;

/// Any token can have questions passed on, and a crowd of handshakes would delay both ends' heartbeats.
const DIALS_AT_ONCE: usize = 4;

/// Each target has a line of its own, so that one which is down holds up no other.
#[derive(Default)]
pub(crate) struct DialTurns(Mutex<BTreeMap<NodeId, Arc<Semaphore>>>);

impl DialTurns {
    pub fn line(&self, target: NodeId) -> Arc<Semaphore> {
        self.0.lock().entry(target).or_insert_with(|| Semaphore::new(DIALS_AT_ONCE).into()).clone()
    }
}
