//! How far each keeper has come through what was sent to it.

use std::collections::BTreeMap;

use twinrun_proto::{Moment, NodeId};

use super::open::{Open, SILENCE};

#[derive(Default)]
pub(super) struct LastReplies(BTreeMap<NodeId, LastReply>);

#[derive(Default)]
struct LastReply {
    /// When the newest call that has had a reply was sent.
    reached: Moment,
    heard: Moment,
}

impl LastReplies {
    pub fn note_reply<T>(&mut self, call: &Open<T>, now: Moment) {
        // A reply to a call that was sent twice does not say which send it answers.
        if let Some(link) = call.sent_on.filter(|_| call.tries == 1) {
            let last = self.0.entry(link).or_default();
            (last.reached, last.heard) = (last.reached.max(call.sent_at), now);
        }
    }

    /// Whether the call's keeper is still answering calls that are no newer.
    ///
    /// Then the call is in a queue, and not lost. Sending it again would lengthen the queue, and
    /// would turn its "overloaded, and nothing started" into "not known".
    pub fn is_on_the_way_to<T>(&self, call: &Open<T>, now: Moment) -> bool {
        let last = call.sent_on.and_then(|link| self.0.get(&link));
        last.is_some_and(|last| last.reached <= call.sent_at && now - last.heard < SILENCE)
    }
}
