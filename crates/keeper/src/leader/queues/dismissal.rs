//! Takes an invocation that will not run out of its queue.

use twinrun_proto::client::Reply;
use twinrun_proto::{InvocationId, limits};
use twinrun_shard::entry::Item;
use twinrun_shard::sends::Receiving;

use super::Queues;
use crate::leader::budget::Budget;
use crate::leader::observation::note_turned_away;
use crate::leader::proposal::Proposal;
use crate::out::Out;

impl Queues {
    /// Ends an invocation with no outcome. A send is parked for this reason, and a client gets the reply.
    pub fn turn_away(
        &mut self,
        id: InvocationId,
        reply: &Reply,
        mut reason: String,
        budget: &mut Budget,
        proposal: &mut Proposal,
        out: &mut Out,
    ) {
        if let Some(slot) = self.open.find(id)
            && let Some(send) = self.open[slot].request.send_id()
        {
            self.note_uncommitted(slot);
            reason.truncate(reason.floor_char_boundary(limits::MESSAGE_BYTES));
            let park = Item::Receiving(Receiving::Park { send, reason });
            return proposal.push_sized(park, limits::MESSAGE_BYTES);
        }
        let Some(invocation) = self.dismiss(id) else { return };
        note_turned_away(&invocation, reply, proposal.shard, out);
        budget.release(invocation.permit);
        let in_time =
            invocation.rare.as_ref().and_then(|it| it.refused_askers).unwrap_or(usize::MAX);
        for (nth, (asker, seal)) in invocation.askers.iter().enumerate() {
            // Another request under the same ID has not been tried yet, and should come again.
            let is_meant = *seal == invocation.request.seal() && nth < in_time;
            proposal.refuse(
                *asker,
                *seal,
                if is_meant { reply.clone() } else { Reply::Garbled },
                out,
            );
        }
    }
}
