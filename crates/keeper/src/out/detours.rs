//! Ways round a broken link between two keepers, for the streams between the shards that they lead.
//!
//! An offer that goes unanswered is made to the receiver's followers, and they pass it on. Whoever gets
//! a message by way of a third keeper answers by the same way, and keeps to it until a ping has come
//! back over the direct link.

use std::collections::BTreeMap;
use std::time::Duration;

use twinrun_proto::{Moment, NodeId};

const PING_EVERY: Duration = Duration::from_millis(200);
/// A detour that has brought nothing for this long is no longer needed, or is itself broken.
const UNUSED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Detours(BTreeMap<NodeId, Detour>);

struct Detour {
    via: NodeId,
    heard: Moment,
    ping_at: Moment,
}

impl Detours {
    pub fn via(&self, to: NodeId) -> Option<NodeId> {
        self.0.get(&to).map(|detour| detour.via)
    }

    /// Of two keepers that pass on the same messages, the first stays the way, so that order is kept.
    pub fn note_relayed(&mut self, now: Moment, origin: NodeId, via: NodeId) {
        let detour = self.0.entry(origin).or_insert_with(|| {
            tracing::debug!("streams take a detour");
            Detour { via, heard: now, ping_at: now }
        });
        if detour.via == via || now - detour.heard >= PING_EVERY {
            (detour.via, detour.heard) = (via, now);
        }
    }

    /// The direct link works, or the detour does not.
    pub fn forget(&mut self, to: NodeId) {
        self.0.remove(&to);
    }

    /// The keepers to ping now.
    pub fn poll(&mut self, now: Moment) -> Vec<NodeId> {
        self.0.retain(|_, detour| now - detour.heard < UNUSED_FOR);
        let due = self.0.iter_mut().filter(|(_, detour)| detour.ping_at <= now);
        due.map(|(to, detour)| {
            detour.ping_at = now + PING_EVERY;
            *to
        })
        .collect()
    }
}
