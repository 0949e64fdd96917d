//! Records the operators' changes that are made while a shard has no leader, and so no log to take them.

use twinrun_proto::audit::Operation;
use twinrun_proto::disk::{Damaged, TERMS_PER_RECOVERY};
use twinrun_proto::{ShardId, TokenId};
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::RecordedKey;

use super::proposal::Proposal;
use crate::asker::Asker;
use crate::env::Env;

/// A forced recovery shows in the term, and a restore in the view. So any leader can record them, before
/// it logs anything for a caller. Only the replica that was ordered to recover knows the token.
pub fn record_interruptions(
    env: &Env,
    recovered_by: Option<TokenId>,
    tables: &mut Tables,
    proposal: &mut Proposal,
) -> Result<(), Damaged> {
    let (shard, recoveries) = (proposal.shard, proposal.term / TERMS_PER_RECOVERY);
    let recovery =
        (recoveries > 0).then(|| Operation::of_recovery(shard, recoveries, recovered_by));
    let is_restored = shard == ShardId::DIRECTORY && env.view.beginning.is_backup();
    let restore = is_restored.then(|| Operation::of_restore(env.view.history));
    for operation in recovery.into_iter().chain(restore) {
        if tables.get(&RecordedKey(operation.id))?.is_none() {
            proposal.questions.audit(Asker::Nobody, operation);
            proposal.questions.push(env, Asker::Nobody, 0);
            proposal.push(Item::Barrier);
        }
    }
    Ok(())
}
