//! Lets a restored disk begin only one history.
//!
//! A snapshot from before its first start has no history, so it would draw another, which has no cut
//! in the archive to be compared with. But the archive notes the disks that each history began with.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::bail;
use futures_util::future::BoxFuture;
use twinrun_net::Node;
use twinrun_proto::NodeId;
use twinrun_proto::timeline::{Beginning, Filling, RestoreId};
use twinrun_proto::version::Version;
use twinrun_proto::view::View;

use crate::data_dir::{DataDir, Past};

/// Looks in the archive for a history that has begun with a restored disk, or has carried on its books
/// since the restore. It gives the refusal in words.
pub type FindUse = Arc<
    dyn Fn(Filling, Beginning) -> BoxFuture<'static, anyhow::Result<Option<String>>> + Send + Sync,
>;

/// For the view that a restore writes to this keeper's disk.
pub fn note_restore(view: &mut View, keeper: NodeId) {
    view.added.restores.insert(keeper, RestoreId::before_start(Filling(rand::random())));
}

/// Completes a restored disk's ID, before anyone hears of it.
pub fn identify_restore(past: &mut Past, data_dir: &DataDir, node: &Node) -> anyhow::Result<()> {
    let id = past.restore_of(node.id());
    if let Past::Unstarted(view) = past
        && view.beginning.is_backup()
        && !id.is_some_and(RestoreId::has_started)
    {
        // An earlier release may have made the restore, and its views store no such ID.
        view.protocol = view.protocol.max(Version::ADDED_VIEW_FIELDS);
        let filling = id.map_or_else(|| Filling(rand::random()), RestoreId::filling);
        view.added.restores.insert(node.id(), RestoreId::started(filling, rand::random()));
        data_dir.enter(&node.identity(), view)?;
    }
    Ok(())
}

pub struct UseCheck {
    /// `None` unless the keeper has both a restored disk and an archive.
    question: Option<(RestoreId, FindUse)>,
    holds: Beginning,
    is_unused: AtomicBool,
}

impl UseCheck {
    pub fn new(restore: Option<RestoreId>, holds: Beginning, find_use: Option<FindUse>) -> Self {
        Self { question: restore.zip(find_use), holds, is_unused: AtomicBool::new(false) }
    }

    pub fn has_passed(&self) -> bool {
        self.question.is_none() || self.is_unused.load(Ordering::Relaxed)
    }

    /// Fails if the archive shows that this disk is outdated. An archive that cannot be read settles nothing.
    pub async fn run(&self) -> anyhow::Result<()> {
        let Some((restore, find_use)) = self.question.as_ref().filter(|_| !self.has_passed())
        else {
            return Ok(());
        };
        match find_use(restore.filling(), self.holds).await {
            Ok(None) => self.is_unused.store(true, Ordering::Relaxed),
            Ok(Some(refusal)) => bail!(refusal),
            Err(error) => tracing::warn!(
                error = format!("{error:#}"),
                "a restored disk waits for the archive to be read"
            ),
        }
        Ok(())
    }
}
