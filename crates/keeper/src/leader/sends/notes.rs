//! Follows what a proven entry has done to sends.

use twinrun_proto::Entity;
use twinrun_proto::activity::CallResult;
use twinrun_proto::disk::Damaged;
use twinrun_shard::sends::SendNote;

use super::Sends;
use crate::leader::context::Context;

impl Sends {
    #[inline]
    pub fn note(
        &mut self,
        cx: &mut Context,
        note: SendNote,
        note_invocation: impl FnOnce(&Entity),
    ) -> Result<(), Damaged> {
        let now = cx.now();
        let Context { tables, out, queues, budget, proposal, .. } = cx;
        match note {
            SendNote::Settled { to, positions } => {
                self.inquiries.note_settled(to, &positions);
                self.replies.note_ended(now, (to, &positions), None, budget, out);
            }
            SendNote::Outstanding(send) => self.inquiries.note_outstanding(send),
            SendNote::Restated(to) => self.outbox.note_restated(to, proposal),
            SendNote::Ended(send) => {
                if let Some(ended) = queues.close(send.invocation()) {
                    note_invocation(ended.request.entity());
                    budget.load.note_turn();
                    ended.record_stages(&mut out.meter, now);
                    out.meter.record_outcome(
                        &ended.request,
                        CallResult::Delivered,
                        now - ended.arrived,
                    );
                    out.meter.record_ending(now, proposal.shard, ended.request.entity());
                }
                self.inbox.note_ended(send);
                queues.loans.note_ended_send(send);
            }
            SendNote::Parked(send) => {
                queues.close(send.invocation());
                queues.loans.note_parked_send(send, tables)?;
                self.inbox.note_parked(now, send, tables)?;
            }
            SendNote::RetryOne(send) => self.inbox.retry_one(now, send),
            SendNote::Retry(entity) => self.inbox.retry_now(now, &entity),
        }
        Ok(())
    }
}
