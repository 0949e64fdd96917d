//! Shows the archive's last cut to the shards that wait for it after a cold start.
//!
//! It only reads, so copies of the disks that start by mistake cannot stop production.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use twinrun_proto::admin::{ReplicaRole, ShardStatus};
use twinrun_proto::archive::{ArchiveAsk, ArchiveEnd, ArchiveWait, ArchivedLog};
use twinrun_proto::{Sealed, ShardId, codec};

use crate::cutting::tell_replicas;
use crate::fencing::is_fenced;
use crate::keeper::Keeper;
use crate::layout::Part;

/// While one of the keeper's shards may be about to ask. A full restart takes this much longer.
const LOOK_EVERY: Duration = Duration::from_millis(50);
const IDLE_LOOK_EVERY: Duration = Duration::from_secs(1);
const WARN_EVERY: Duration = Duration::from_secs(5);

pub async fn answer_waiting_shards(keeper: Keeper) {
    let mut quiet_until = Instant::now();
    loop {
        let lanes = keeper.client.admin().lanes_of(keeper.id).await;
        let replicas = Vec::from_iter(lanes.iter().flat_map(|lane| &lane.shards));
        let mut is_urgent = lanes.is_empty() || replicas.iter().any(|it| is_starting(it));
        // One that lacks the cut is told again, as the operator may put another archive in this place.
        let waiting = replicas.iter().filter(|it| it.archive_wait.is_some());
        if let Err(error) = show_last_cut(&keeper, waiting.map(|it| it.shard).collect()).await {
            is_urgent = false;
            if Instant::now() >= quiet_until {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "shards wait for the archive to be read"
                );
                quiet_until = Instant::now() + WARN_EVERY;
            }
        }
        is_urgent &= replicas.iter().all(|it| it.archive_wait != Some(ArchiveWait::Forgotten));
        sleep(if is_urgent { LOOK_EVERY } else { IDLE_LOOK_EVERY }).await;
    }
}

fn is_starting(replica: &ShardStatus) -> bool {
    replica.leader.is_none()
        || replica.archive_wait.is_some()
        || matches!(replica.role, ReplicaRole::Recovering(_))
}

async fn show_last_cut(keeper: &Keeper, shards: Vec<ShardId>) -> anyhow::Result<()> {
    if shards.is_empty() {
        return Ok(());
    }
    let archive_id = keeper.retention().archive_id;
    let bound = archive_id.map(|id| keeper.timeline.bound_to(id));
    let timeline = bound.as_ref().unwrap_or(&keeper.timeline);
    let last = timeline.last_cut().await?;
    if let Some(last) = &last {
        anyhow::ensure!(!is_fenced(timeline, last).await?, "a restore has replaced this cluster");
    }
    let end_of = |shard| {
        let log = last.as_ref().and_then(|cut| cut.part(shard)).map(log_of);
        (shard, ArchiveAsk::End(Box::new(Sealed::new(ArchiveEnd { archive_id, log }))))
    };
    tell_replicas(&keeper.client, shards.into_iter().map(end_of).collect()).await;
    Ok(())
}

fn log_of(Part { head, last_seal, lineage, .. }: &Part) -> ArchivedLog {
    ArchivedLog { last: head.last_entry(), last_seal: *last_seal, lineage: codec::encode(lineage) }
}
