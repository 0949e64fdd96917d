//! What a checkpoint keeps beside the rows: the head, and the membership and lineage at it.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::Damaged;
use twinrun_replication::{Checkpoint, Lineage, Membership};
use twinrun_shard::Head;

pub(super) fn stored_head(head: &Head, membership: &Membership, lineage: &Lineage) -> Bytes {
    lineage.wrap(&Checkpoint::wrap(membership, &head.encode()))
}

pub fn read_stored_head(
    shard: ShardId,
    stored: &[u8],
) -> Result<(Head, Membership, Lineage), Damaged> {
    let (lineage, rest) = Lineage::unwrap(stored)?;
    let (membership, head) = Checkpoint::unwrap(rest)?;
    let head = Head::decode(shard, head)?;
    Ok((head, membership, lineage.unwrap_or_else(|| Lineage::unknown(head.last_entry()))))
}
