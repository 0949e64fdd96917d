//! Copies the directory's part of the audit log into shard 0, as backups and archives hold only shards.

use std::time::Duration;

use twinrun_client::admin::Admin;
use twinrun_client::{Client, Error};
use twinrun_net::{Node, Retries};
use twinrun_proto::ShardId;
use twinrun_proto::admin::ShardAsk;

use crate::lane::Lanes;

/// So many records with the longest notes still fit in one call.
const RECORDS_PER_CALL: usize = 16;
const RETRY_AT_LEAST_EVERY: Duration = Duration::from_secs(2);

/// Each of the directory's keepers does this after every change, so that none need take over from
/// another. A copy that shard 0 has already changes nothing.
pub(crate) async fn keep_copied(node: Node, lanes: Lanes) {
    let (mut views, mut copied_as_of) = (lanes.watch_shown_view(), None);
    let mut retries = Retries::up_to(RETRY_AT_LEAST_EVERY);
    loop {
        let view = views.borrow_and_update().0.clone();
        let revision = view.added.revisions.latest;
        let as_of = (revision > 0 || view.beginning.is_backup()).then_some(revision);
        if as_of != copied_as_of && view.gives(ShardId::DIRECTORY, node.id()) {
            match copy(&Client::from_view(view, node.dialer()).admin()).await {
                Ok(()) => copied_as_of = as_of,
                Err(error) => {
                    tracing::debug!(%error, "cannot copy the directory's audit log yet");
                    retries.wait().await;
                }
            }
        } else if views.changed().await.is_err() {
            return;
        }
    }
}

async fn copy(admin: &Admin) -> Result<(), Error> {
    for records in admin.uncopied_audit_records().await?.chunks(RECORDS_PER_CALL) {
        admin.ask_shard(ShardId(0), ShardAsk::KeepAudit(records.into())).await?;
    }
    Ok(())
}
