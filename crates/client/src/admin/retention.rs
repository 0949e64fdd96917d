//! How long shards keep idempotency keys.

use std::time::Duration;

use futures_util::future::join_all;
use twinrun_proto::admin::{AdminAsk, NodeAsk};
use twinrun_proto::retention::{Retention, RetentionEdit};
use twinrun_proto::view::{Change, Role};

use super::Admin;
use crate::calls::Destination;
use crate::{Error, Patience};

/// A keeper whose archive is silent says so within this time.
const MARK_PATIENCE: Patience = Patience::yielding(Duration::from_secs(10));

#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct RetentionReport {
    #[serde(flatten)]
    pub policy: Retention,
    /// A restore or a forced recovery may have lost their calls, and no operator has accepted them since.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub undated_keys_in_doubt: bool,
}

impl Admin {
    pub async fn retention_report(&self) -> Result<RetentionReport, Error> {
        let view = self.directory_view().await?;
        Ok(RetentionReport {
            policy: view.retention,
            undated_keys_in_doubt: view.doubts_undated_keys(),
        })
    }

    pub async fn retention(&self) -> Result<Retention, Error> {
        Ok(self.directory_view().await?.retention)
    }

    /// Returns the resulting policy once every shard has logged it. Before an edit turns the archive off,
    /// the keepers that can reach it mark it as given up.
    pub async fn set_retention(&self, edit: RetentionEdit) -> Result<Retention, Error> {
        edit.applied_to(Retention::default()).map_err(Error::bad_request)?;
        if edit.archive == Some(false) && self.retention().await?.archive {
            self.mark_archive().await;
        }
        self.change(Change::EditRetention(edit)).await?;
        self.retention().await
    }

    /// A keeper that fails logs why.
    async fn mark_archive(&self) {
        let admin = Self { client: self.client.with_patience(MARK_PATIENCE), ..self.clone() };
        let ask = |keeper| {
            admin.ask(Destination::Keeper(keeper), AdminAsk::Node(keeper, NodeAsk::MarkArchive))
        };
        let view = self.client.view();
        join_all(view.with_role(Role::Keeper).map(|(keeper, _)| ask(keeper))).await;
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
