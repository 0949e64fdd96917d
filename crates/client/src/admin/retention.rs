//! How long shards keep idempotency keys.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use twinrun_proto::admin::{AdminAsk, NodeAsk};
use twinrun_proto::retention::{Retention, RetentionEdit};
use twinrun_proto::view::{Change, Role};

use super::Admin;
use crate::calls::Destination;
use crate::{Error, Patience};

/// A keeper whose archive is silent says so within this time.
const MARK_PATIENCE: Patience = Patience::yielding(Duration::from_secs(10));

impl Admin {
    pub async fn retention(&self) -> Result<Retention, Error> {
        Ok(self.directory_view().await?.retention)
    }

    /// Returns the resulting policy once every shard has logged it. An edit that turns the archive off
    /// is refused unless a keeper can mark that archive as given up, or will begin another.
    pub async fn set_retention(&self, edit: RetentionEdit) -> Result<Retention, Error> {
        self.edit_retention(edit, false).await
    }

    /// As [`Self::set_retention`], even if the archive cannot be marked. A restore from it must then be
    /// told that it lacks later effects.
    pub async fn set_retention_despite_lost_archive(
        &self,
        edit: RetentionEdit,
    ) -> Result<Retention, Error> {
        self.edit_retention(edit, true).await
    }

    async fn edit_retention(
        &self,
        edit: RetentionEdit,
        is_archive_lost: bool,
    ) -> Result<Retention, Error> {
        edit.applied_to(Retention::default()).map_err(Error::bad_request)?;
        if edit.archive == Some(false)
            && let Retention { archive: true, archive_id, .. } = self.retention().await?
            && let Err(why) = self.mark_archive(archive_id).await
            // One that never began has no cut that could mislead a restore.
            && archive_id.is_some()
            && !is_archive_lost
        {
            return Err(Error::Conflict(format!(
                "no keeper can mark the archive as given up, so a restore from it would hide later \
                 effects; let the keepers reach it again or, if it is lost, run \
                 `twinrun retention --no-archive --lost`: {why}"
            )));
        }
        self.change(Change::EditRetention(edit)).await?;
        self.retention().await
    }

    /// The error has each keeper's reason.
    async fn mark_archive(&self, id: Option<u32>) -> Result<(), String> {
        let admin = Self { client: self.client.with_patience(MARK_PATIENCE), ..self.clone() };
        let ask = |keeper| {
            admin.ask(Destination::Keeper(keeper), AdminAsk::Node(keeper, NodeAsk::MarkArchive(id)))
        };
        let view = self.client.view();
        let mut answers =
            FuturesUnordered::from_iter(view.with_role(Role::Keeper).map(|it| ask(it.0)));
        let mut reasons = Vec::new();
        while let Some(answer) = answers.next().await {
            let Err(error) = answer else { return Ok(()) };
            reasons.push(error.to_string());
        }
        Err(reasons.join("; "))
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
