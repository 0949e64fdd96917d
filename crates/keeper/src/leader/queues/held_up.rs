//! Finds the sends that wait behind one which the quota holds.

use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_shard::Addressee;

use super::starting::kind_of;
use super::{Queues, Slot, name_of};

impl Queues {
    /// One of these handlers, other than its own, for which sends wait behind a held one. Adds to
    /// `searched` how many sends it may have looked at.
    pub fn held_up_by<'a>(
        &self,
        held: Slot,
        mut handlers: impl Iterator<Item = &'a Addressee>,
        searched: &mut usize,
    ) -> Option<&'a Addressee> {
        let held = &self.open[held];
        let (entity, from) = (held.request.entity(), held.sender?.entity);
        let sends = &self.entities[self.entities.find(name_of(held))?].sends;
        handlers.find(|addressee| {
            let Some(handler) = addressee.handler_of(entity) else { return false };
            let kind = EncodedRequest::kind_of(entity, handler);
            kind != held.request.kind() && {
                *searched += sends.len();
                let mut behind = sends.iter().filter(|(it, _)| it.entity == from && !it.is_owed);
                behind.any(|(_, send)| kind_of(send, &self.open) == kind)
            }
        })
    }
}
