//! Notes how an invocation ended, for its handler's metrics and its caller's trace. No decision reads this.

use twinrun_proto::activity::{CallResult, handler_name};
use twinrun_proto::client::Reply;
use twinrun_proto::proof::End;
use twinrun_proto::trace::{TraceParent, TracedCall};
use twinrun_proto::{Moment, NodeId, ShardId};

use super::invocation::Invocation;
use crate::out::Out;

#[inline]
pub fn note_concluded(call: &Invocation, end: &End, shard: ShardId, now: Moment, out: &mut Out) {
    let (result, crew) = match end {
        End::Committed { copies, .. } if call.request.is_query() => {
            (CallResult::Answered, &copies[..])
        }
        End::Committed { copies, .. } => (CallResult::Committed, &copies[..]),
        End::Erased { has_committed: true } => (CallResult::Committed, &[][..]),
        End::Declined { .. } | End::Erased { .. } => (CallResult::Declined, &[][..]),
        End::Diverged { .. } => (CallResult::Rejected, &[][..]),
        End::Failed { .. } => (CallResult::Failed, &[][..]),
        End::Cancelled => (CallResult::Cancelled, &[][..]),
    };
    out.meter.record_outcome(&call.request, result, now - call.arrived);
    if out.traced_calls.is_some() {
        trace(call, result, crew, shard, out);
    }
}

pub fn note_turned_away(call: &Invocation, reply: &Reply, shard: ShardId, out: &mut Out) {
    let result = match reply {
        Reply::Unavailable { .. } | Reply::Overloaded | Reply::Shed => CallResult::Unavailable,
        _ => CallResult::Refused,
    };
    out.meter.record_turned_away(&call.request, result);
    if out.traced_calls.is_some() {
        trace(call, result, &[], shard, out);
    }
}

fn trace(call: &Invocation, result: CallResult, crew: &[NodeId], shard: ShardId, out: &mut Out) {
    let Some(caller) = call.request.trace().and_then(TraceParent::if_sampled) else { return };
    let crew = crew.iter().filter_map(|worker| Some(out.view().nodes.get(worker)?.name.clone()));
    let traced = TracedCall {
        caller,
        handler: handler_name(&call.request),
        shard,
        result,
        divergences: call.past().diverged.len(),
        crew: crew.collect(),
        began: [call.arrived, call.queued, call.started, call.agreed],
    };
    out.traced_calls.get_or_insert_default().push(traced);
}
