//! Tells an archive that its cluster has left it from one whose cluster was lost.
//!
//! Both just end, but only the second has every effect that was sent. So keepers mark an archive before
//! the order to give it up takes effect. They have no `--archive` by then, so each keeps a list of the
//! places that it was given. A cluster that runs on makes a mark void with its next cuts, so one does
//! no harm there if the order fails, or if a rehearsal's keepers make it. A cluster that has restarted
//! since may have been rolled back to before the order, so it waits for an operator.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::timeout;
use twinrun_client::admin::rfc3339;
use twinrun_net::{Node, files};
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::{TimelineId, Timestamp};

use crate::Location;
use crate::layout::{Cut, GIVEN_UP, identity_name};
use crate::timeline::{Flaw, Timeline};

/// Less than a client waits, so that the order follows the mark.
const MARK_TIME: Duration = Duration::from_secs(5);

/// Names the last cut that the marking keeper found.
#[derive(Serialize, Deserialize)]
struct Mark {
    time: Timestamp,
    number: u64,
    archive_id: u32,
}

impl Mark {
    fn of(cut: &Cut) -> Self {
        Self { time: cut.time(), number: cut.number, archive_id: cut.archive_id }
    }

    /// Whether it still holds if this cut is the last. A keeper that was frozen may finish one more cut,
    /// which says nothing of the time since. Only one keeper can have that number.
    fn holds_at(&self, last: &Cut) -> bool {
        last.archive_id == self.archive_id && last.number <= self.number + 1
    }
}

/// The file in which a keeper lists the places that it has had as `--archive`, with the latest last.
#[derive(Clone)]
pub struct Places(PathBuf);

impl Places {
    pub fn in_data_dir(dir: &Path) -> Self {
        Self(dir.join("archive-places"))
    }

    pub fn may_have_any(&self) -> bool {
        twinrun_files::exists(&self.0).unwrap_or(true)
    }

    /// Has this keeper's process mark them when it is asked to, on the present runtime.
    pub fn serve(self, node: &Node, timeline: TimelineId, present: Option<&Location>) {
        if let Some(Err(error)) = present.map(|it| self.add(it.address())) {
            tracing::warn!(error = format!("{error:#}"), "cannot note where the archive is");
        }
        let runtime = Handle::current();
        _ = node.archive_marker().set(Box::new(move || {
            let marking = runtime.spawn(self.clone().mark(timeline));
            Box::pin(async move {
                let Err(error) = marking.await.unwrap_or_else(|stopped| Err(stopped.into())) else {
                    return AdminAnswer::Done;
                };
                let error = format!("{error:#}");
                tracing::warn!(error, "cannot mark the archive as given up");
                AdminAnswer::Refused(error)
            })
        }));
    }

    fn read(&self) -> anyhow::Result<Vec<String>> {
        serde_json::from_str(&files::read(&self.0)?)
            .with_context(|| format!("{} is damaged", self.0.display()))
    }

    fn add(&self, address: String) -> anyhow::Result<()> {
        let mut all = self.read().unwrap_or_default();
        if all.last() == Some(&address) {
            return Ok(());
        }
        all.retain(|it| *it != address);
        all.push(address);
        files::replace(&self.0, serde_json::to_vec(&all)?)
    }

    /// Gives the outcome for the latest place. The earlier ones may be long gone.
    async fn mark(self, id: TimelineId) -> anyhow::Result<()> {
        let mark = |address: String| async move {
            let timeline = Timeline { location: Location::parse(&address)?, id };
            let marking = timeout(MARK_TIME, mark(&timeline));
            marking.await.map_err(|_| anyhow!("{address} does not answer in time"))?
        };
        let mut outcomes = join_all(self.read()?.into_iter().map(mark)).await;
        outcomes.pop().context("it has had no --archive")?
    }
}

async fn mark(timeline: &Timeline) -> anyhow::Result<()> {
    let last = timeline.last_cut().await?;
    let last = last.with_context(|| format!("{} has no cut", timeline.show("")))?;
    timeline.replace(GIVEN_UP, &Mark::of(&last)).await
}

async fn has_identity(timeline: &Timeline, archive_id: u32) -> anyhow::Result<bool> {
    Ok(!matches!(timeline.examine::<()>(&identity_name(archive_id)).await?, Err(Flaw::Missing)))
}

/// Fails if a cluster that has restarted since this cut, and still takes the archive for its own, may have
/// given it up and forgotten that. Its next cuts would repeat the effects since, and hide them from a restore.
pub async fn check_may_go_on(timeline: &Timeline, last: &Cut) -> anyhow::Result<()> {
    let may_hold = match timeline.examine::<Mark>(GIVEN_UP).await? {
        Ok((mark, _)) => mark.holds_at(last),
        Err(Flaw::Missing) => false,
        // Nothing shows that a damaged mark was void.
        Err(_) => true,
    };
    ensure!(
        !may_hold,
        "{} was given up after {time}, but the keepers' disks know of no such order. If they were \
         rolled back, they would repeat the effects since, so restore it with `--replaces --until \
         {time} --ignore-later`. If the order failed or was a rehearsal's, repeat `twinrun retention \
         --no-archive`, which begins another archive",
        timeline.show(""),
        time = rfc3339(last.time())
    );
    Ok(())
}

/// Fails if the cluster may have gone on to send effects after this cut, which is the timeline's last.
pub async fn check_not_left(timeline: &Timeline, last: &Cut) -> anyhow::Result<()> {
    let time = rfc3339(last.time());
    ensure!(
        timeline.find::<Mark>(GIVEN_UP).await?.is_none_or(|mark| !mark.holds_at(last)),
        "{} was given up after {time}, so it lacks the effects since",
        timeline.show("")
    );
    ensure!(
        has_identity(timeline, last.archive_id).await?,
        "{} is missing, so the archive may have moved elsewhere after {time}; restore the copy or, \
         if no keeper was given one, put that object back",
        timeline.show(&identity_name(last.archive_id))
    );
    Ok(())
}
