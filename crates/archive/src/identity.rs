//! Tells the cluster's archive from any other place that is given its name.
//!
//! A folder whose volume is not mounted looks like an archive that has yet to begin. History that moved
//! there would be lost, and cuts there would release effects that no restore finds. So an archive begins
//! with an object whose random name the cluster logs, and keepers write only where they find that.

use anyhow::{Context, ensure};
use twinrun_client::admin::RetentionEdit;
use twinrun_proto::view::Role;

use crate::keeper::Keeper;
use crate::layout::{KEEPERS, identity_name};
use crate::used_disks;

/// The ID of the archive that the cluster has logged. If it has none, this begins one.
pub async fn find_or_begin(keeper: &Keeper) -> anyhow::Result<u32> {
    if let Some(id) = keeper.retention().archive_id {
        return Ok(id);
    }
    check_shared(keeper).await?;
    let admin = keeper.client.admin();
    let policies = admin.current_policies().await?;
    let mut logged = policies.retention.archive_id;
    if logged.is_none() {
        used_disks::note(keeper).await?;
        let id = keeper.client.draw() as u32;
        keeper.timeline.create(&identity_name(id), &()).await?;
        let edit = RetentionEdit { archive_id: Some(id), ..RetentionEdit::default() };
        logged = admin.as_of(policies.revision).set_retention(edit).await?.policy.archive_id;
    }
    logged.context("the archive is turned off")
}

/// Records that this keeper reaches the place, and fails until most have. Otherwise one whose volume is
/// not mounted could begin the archive on its own disk.
async fn check_shared(Keeper { id, client, timeline }: &Keeper) -> anyhow::Result<()> {
    timeline.create(&format!("{KEEPERS}/{}", id.0), &()).await?;
    let (view, names) = (client.view(), timeline.list(KEEPERS).await?);
    let keepers = || view.with_role(Role::Keeper);
    let present = keepers().filter(|(it, _)| names.contains(&it.0.to_string())).count();
    ensure!(
        present > keepers().count() / 2,
        "only {present} of {} keepers have reached {}; they must all share it",
        keepers().count(),
        timeline.show("")
    );
    Ok(())
}
