//! What a sending shard's rows say of an invocation's direct sends.

use twinrun_proto::client::Sends;
use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::{Conclusion, End};
use twinrun_proto::stream::Undelivered;
use twinrun_proto::{InvocationId, ShardId};

use crate::rows::{OutboundKey, OutstandingKey, UndeliveredKey, UndeliveredRow};
use crate::tables::Tables;

/// A page of the disk for each send's lookups, which is also more than any bounce adds to the answer.
const SEND_BYTES: usize = 4096;

pub fn sends_of(conclusion: &Conclusion) -> impl Iterator<Item = OutstandingKey> {
    let sends: &[(ShardId, u64)] = match &conclusion.end {
        End::Committed { sends, .. } => sends,
        _ => &[],
    };
    sends.iter().map(|&(to, position)| OutstandingKey { to, position })
}

/// Whether the log has yet to learn how this send ended.
pub fn is_pending(tables: &mut Tables, send: OutstandingKey) -> Result<bool, Damaged> {
    let stream = tables.get(&OutboundKey(send.to))?;
    let is_on_its_way =
        stream.is_some_and(|it| (it.acknowledged..it.next).contains(&send.position));
    Ok(is_on_its_way || tables.size_of(&send)? > 0)
}

#[derive(Default)]
pub struct RecallBytes {
    /// What it took to find this out.
    pub row: usize,
    pub all: usize,
}

/// What a recall is charged. Its sends count alike whether they have bounced or not, as each must be
/// looked up. To find out which have would take the leader as long as to answer.
pub fn recall_bytes(tables: &mut Tables, key: KeyId) -> Result<RecallBytes, Damaged> {
    let Some((conclusion, row)) = tables.sized_conclusion(key)? else {
        return Ok(RecallBytes::default());
    };
    let sends = sends_of(&conclusion).count();
    Ok(RecallBytes { row: row.max(SEND_BYTES), all: row + sends * SEND_BYTES })
}

/// `root` is the shard that held the invocation's entity when the cluster was founded.
pub(crate) fn progress(
    tables: &mut Tables,
    root: ShardId,
    conclusion: &Conclusion,
) -> Result<Sends, Damaged> {
    let mut undelivered = Vec::new();
    for (index, send) in (0..).zip(sends_of(conclusion)) {
        if is_pending(tables, send)? {
            return Ok(Sends::Pending);
        }
        if let Some(UndeliveredRow { to, handler, reason }) = tables.get(&UndeliveredKey(send))? {
            undelivered.push(Undelivered { index, target: Some((to, handler)), reason });
        } else if let Some(row) =
            tables.get(&InvocationId::of_send(root, send.to, send.position))?
        {
            // This is how release 0.1 recorded a bounce.
            let reason = refusal(&row.end).unwrap_or_default();
            undelivered.push(Undelivered { index, target: None, reason });
        }
    }
    Ok(if undelivered.is_empty() { Sends::Committed } else { Sends::Bounced(undelivered) })
}

/// Why an invocation did not commit, for its sender.
pub(crate) fn refusal(end: &End) -> Option<String> {
    match end {
        End::Committed { .. } => None,
        End::Declined { reason } => Some(reason.clone()),
        End::Erased { has_committed } => (!has_committed).then(|| "erased".into()),
        End::Cancelled => Some("cancelled".into()),
        End::Diverged { .. } => Some("diverged".into()),
        End::Failed { message } => Some(format!("handler_failed: {message}")),
    }
}
