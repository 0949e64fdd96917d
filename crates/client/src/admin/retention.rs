//! How long shards keep idempotency keys.

use twinrun_proto::retention::{Retention, RetentionEdit};
use twinrun_proto::view::Change;

use super::Admin;
use crate::Error;

impl Admin {
    pub async fn retention(&self) -> Result<Retention, Error> {
        Ok(self.directory_view().await?.retention)
    }

    /// Returns the resulting policy once every shard has logged it.
    pub async fn set_retention(&self, edit: RetentionEdit) -> Result<Retention, Error> {
        edit.applied_to(Retention::default()).map_err(Error::bad_request)?;
        self.change(Change::EditRetention(edit)).await?;
        self.retention().await
    }

    /// Returns once every shard has logged that its effects wait for the archive. It makes no change if
    /// the policy says so already, as that would be audited, and would overtake operators' edits.
    pub async fn require_archive(&self) -> Result<(), Error> {
        let policies = self.current_policies().await?;
        if policies.retention.archive {
            return self.log_in_shards(&policies).await;
        }
        let change = Change::EditRetention(RetentionEdit::requiring_archive());
        self.clone().as_of(policies.revision).change(change).await
    }
}
