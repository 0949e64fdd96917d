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
}
