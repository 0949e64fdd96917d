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
const UNMARKED: &str = "no keeper could mark the archive as given up, and their logs say why. If it \
    still exists, never start disks from before now, as they would repeat the effects since";

#[derive(Clone, Debug, serde::Serialize)]
pub struct RetentionReport {
    #[serde(flatten)]
    pub policy: Retention,
    /// A restore or a forced recovery may have lost their calls, and no operator has accepted them since.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub undated_keys_in_doubt: bool,
    /// What the operator must know about the edit that led to this policy.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub warning: Option<&'static str>,
}

impl Admin {
    pub async fn retention_report(&self) -> Result<RetentionReport, Error> {
        let view = self.directory_view().await?;
        Ok(RetentionReport {
            policy: view.retention,
            undated_keys_in_doubt: view.doubts_undated_keys(),
            warning: None,
        })
    }

    pub async fn retention(&self) -> Result<Retention, Error> {
        Ok(self.directory_view().await?.retention)
    }

    /// Returns the resulting policy once every shard has logged it. Before an edit turns the archive off,
    /// the keepers that can reach it mark it as given up. It goes ahead even if none can, as the archive may
    /// be lost for good.
    pub async fn set_retention(&self, edit: RetentionEdit) -> Result<RetentionReport, Error> {
        edit.applied_to(Retention::default()).map_err(Error::bad_request)?;
        let gives_up_archive = edit.archive == Some(false) && self.retention().await?.archive;
        let warning = (gives_up_archive && !self.mark_archive().await).then_some(UNMARKED);
        self.change(Change::EditRetention(edit)).await?;
        Ok(RetentionReport { warning, ..self.retention_report().await? })
    }

    /// Whether any keeper has done so. One that fails logs why.
    async fn mark_archive(&self) -> bool {
        let admin = Self { client: self.client.with_patience(MARK_PATIENCE), ..self.clone() };
        let ask = |keeper| {
            admin.ask(Destination::Keeper(keeper), AdminAsk::Node(keeper, NodeAsk::MarkArchive))
        };
        let view = self.client.view();
        let answers = join_all(view.with_role(Role::Keeper).map(|(keeper, _)| ask(keeper))).await;
        answers.iter().any(Result::is_ok)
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
