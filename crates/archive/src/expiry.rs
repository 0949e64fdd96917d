//! Deletes what the retention policy no longer wants from the cluster's own timeline.
//!
//! The keeper that leads the directory does so. Two may at once, as they delete the same objects.

use std::collections::BTreeMap;
use std::time::Duration;

use twinrun_client::admin::wall_clock;
use twinrun_proto::{ShardId, Timestamp};

use crate::keeper::Keeper;
use crate::layout::{BASES, Base, BasePart, CUTS, Cut, FAN_OUT, OLDEST_CUT};
use crate::timeline::Timeline;
use crate::{choosing, history};

/// An object outlives its time by up to this part of it, or by the longest pause.
const LOOKS_PER_LIFETIME: u32 = 8;
const LONGEST_PAUSE_S: u32 = 600;

pub async fn run(keeper: Keeper) {
    let mut deleted_before = BTreeMap::new();
    loop {
        let policy = keeper.retention();
        let lifetime_s =
            [policy.keep_archive_s, policy.keep_history_s].into_iter().filter(|it| *it > 0).min();
        if lifetime_s.is_some() && keeper.led_shards().await.contains(&ShardId::DIRECTORY) {
            let outcomes =
                [expire_history(&keeper, &mut deleted_before).await, expire_cuts(&keeper).await];
            for error in outcomes.into_iter().filter_map(Result::err) {
                tracing::warn!(error = format!("{error:#}"), "expired objects stay in the archive");
            }
        }
        let pause_s = lifetime_s.map_or(u32::MAX, |it| it.div_ceil(LOOKS_PER_LIFETIME));
        keeper.pause(pause_s.min(LONGEST_PAUSE_S)).await;
    }
}

/// Deletes the spans that have expired on every shard that had them.
async fn expire_history(
    keeper: &Keeper,
    deleted_before: &mut BTreeMap<ShardId, u64>,
) -> anyhow::Result<()> {
    let (admin, shards) = (keeper.client.admin(), keeper.client.view().slots.count());
    let (extents, view) = (admin.all_extents().await?, admin.directory_view().await?);
    // A child that was not asked has the spans that its parent had at the fork.
    if extents.iter().any(Vec::is_empty) || view.split().is_some() || view.slots.count() != shards {
        return Ok(());
    }
    for origin in view.slots.shards() {
        let holders = extents.iter().flatten().filter(|extent| extent.origin == origin);
        let page = holders.map(|extent| extent.kept_from).min().unwrap_or(0);
        if page > deleted_before.get(&origin).copied().unwrap_or(0) {
            history::delete_before(&keeper.timeline, origin, page).await?;
            deleted_before.insert(origin, page);
        }
    }
    Ok(())
}

async fn expire_cuts(keeper: &Keeper) -> anyhow::Result<()> {
    // This keeper's own view may lack a change that has made the time longer.
    let keep_s = keeper.client.admin().retention().await?.keep_archive_s;
    let Some(last) = keeper.timeline.last_cut().await?.filter(|_| keep_s > 0) else {
        return Ok(());
    };
    let now = last.time().min(wall_clock());
    let since =
        Timestamp(now.0.saturating_sub(Duration::from_secs(keep_s.into()).as_micros() as u64));
    keep_cuts_since(&keeper.timeline, &last, since).await
}

/// Deletes the bases, log and cuts that no restore to this time or a later one needs.
async fn keep_cuts_since(timeline: &Timeline, last: &Cut, since: Timestamp) -> anyhow::Result<()> {
    // Only the old log can tell what a cluster has paid for commits that it has forgotten.
    if last.chain.abandoned.is_some() {
        return Ok(());
    }
    let known = choosing::oldest(timeline).await;
    let oldest =
        timeline.cut(choosing::last_by(timeline, known, last, since).await?.max(known)).await?;
    let Some(base) = oldest.chain.latest_base else { return Ok(()) };
    let is_older =
        move |name: &str| field(name, 0).is_some_and(|after_cut| after_cut < base.after_cut);
    if !timeline.list(BASES).await?.iter().any(|name| is_older(name)) {
        return Ok(());
    }
    // An earlier base is the only way round damage to this one.
    let Base { heads } = timeline.read(&base.manifest_name()).await?;
    for shard in (0..heads.len() as u16).map(ShardId) {
        let mut part = 0;
        while !timeline.read::<BasePart>(&base.part_name(shard, part)).await?.is_last {
            part += 1;
        }
    }

    timeline.replace(OLDEST_CUT, &oldest.number).await?;
    let start = timeline.cut(base.after_cut).await?;
    for (shard, part) in start.manifest.shards().zip(&start.parts) {
        let head = part.head.index();
        let ends_before = move |name: &str| field(name, 1).is_some_and(|last| last <= head);
        timeline.delete_under(&format!("log/{}", shard.0), ends_before).await?;
    }
    let is_earlier = move |name: &str| {
        let number =
            name.split('/').try_fold(0, |all, it| Some(all * FAN_OUT + it.parse::<u64>().ok()?));
        number.is_some_and(|it| it < base.after_cut)
    };
    timeline.delete_under(CUTS, is_earlier).await?;
    // These go last, so that an expiry which is interrupted is begun again.
    timeline.delete_under(BASES, is_older).await
}

/// One of the numbers between the hyphens of a name.
fn field(name: &str, nth: usize) -> Option<u64> {
    name.split('-').nth(nth)?.parse().ok()
}
