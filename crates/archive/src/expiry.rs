//! Deletes what the retention policy no longer wants from the cluster's own timeline.
//!
//! The keeper that leads the directory does so. Two may at once, as they delete the same objects.

use std::collections::BTreeMap;
use std::iter::successors;
use std::time::Duration;

use twinrun_client::admin::{KEPT_VERSIONS, wall_clock};
use twinrun_proto::disk::{Row, Table};
use twinrun_proto::slots::SlotMap;
use twinrun_proto::{ShardId, Timestamp, codec};
use twinrun_shard::rows::{BookKey, ExtentKey, Key};

use crate::keeper::Keeper;
use crate::layout::{BASES, Base, BaseId, BasePart, CUTS, Cut, FAN_OUT, MANIFEST, OLDEST_CUT};
use crate::timeline::Timeline;
use crate::{choosing, history};

/// An object outlives its time by up to this part of it, or by the longest pause.
const LOOKS_PER_LIFETIME: u32 = 8;
const LONGEST_PAUSE_S: u32 = 600;

pub async fn run(keeper: Keeper) {
    loop {
        let lifetime_s = Some(keeper.retention().keep_archive_s).filter(|it| *it > 0);
        if lifetime_s.is_some()
            && let Some(keeper) = keeper.bound_to_archive()
            && keeper.led_shards().await.contains(&ShardId::DIRECTORY)
            && let Err(error) = expire_cuts(&keeper).await
        {
            tracing::warn!(error = format!("{error:#}"), "expired objects stay in the archive");
        }
        let pause_s = lifetime_s.map_or(u32::MAX, |it| it.div_ceil(LOOKS_PER_LIFETIME));
        keeper.pause(pause_s.min(LONGEST_PAUSE_S)).await;
    }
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
    keep_cuts_since(&keeper.timeline.clone().patient(), &last, since).await
}

/// Deletes the bases, log, cuts and history that no restore to this time or a later one needs.
async fn keep_cuts_since(timeline: &Timeline, last: &Cut, since: Timestamp) -> anyhow::Result<()> {
    // Only the old log can tell what a cluster has paid for commits that it has forgotten.
    if last.chain.abandoned.is_some() {
        return Ok(());
    }
    let known = choosing::oldest(timeline).await;
    let oldest = match choosing::first_needed(timeline, known, last, since).await? {
        Some(cut) => cut,
        // An expiry that was interrupted is finished.
        None => timeline.cut(known).await?,
    };
    let Some(base) = oldest.chain.latest_base else { return Ok(()) };
    let is_older =
        move |name: &str| field(name, 0).is_some_and(|after_cut| after_cut < base.after_cut);
    if !timeline.list(BASES).await?.iter().any(|name| is_older(name)) {
        return Ok(());
    }
    // An earlier base is the only way round damage to this one.
    let slots = last.manifest.slots.clone().with_split(last.manifest.split);
    let first_pages = read_back(timeline, base, &slots).await?;

    if timeline.location.keeps_versions() {
        tracing::warn!("{}", KEPT_VERSIONS);
    }
    // A full archive takes no write until these have made room.
    timeline.delete_under(BASES, move |name| is_older(name) && !name.ends_with(MANIFEST)).await?;
    let start = timeline.cut(base.after_cut).await?;
    for (shard, part) in start.manifest.shards().zip(&start.parts) {
        let head = part.head.index();
        let ends_before = move |name: &str| field(name, 1).is_some_and(|last| last <= head);
        timeline.delete_under(&format!("log/{}", shard.0), ends_before).await?;
    }
    timeline.replace(OLDEST_CUT, &oldest.last_whole).await?;
    let is_earlier = move |name: &str| {
        let number =
            name.split('/').try_fold(0, |all, it| Some(all * FAN_OUT + it.parse::<u64>().ok()?));
        number.is_some_and(|it| it < base.after_cut)
    };
    timeline.delete_under(CUTS, is_earlier).await?;
    for (origin, page) in first_pages {
        history::delete_before(timeline, origin, page).await?;
    }
    // Their manifests go last, so that an expiry which is interrupted is begun again.
    timeline.delete_under(BASES, is_older).await
}

/// Reads a whole base, and gives each origin's first page that any of its shards has not expired.
///
/// No later cut names an earlier page. The running shards cannot say what a restore needs, as their
/// policy may be a mistake that it is to undo, or that of disks which were rolled back.
async fn read_back(
    timeline: &Timeline,
    base: BaseId,
    slots: &SlotMap,
) -> anyhow::Result<BTreeMap<ShardId, u64>> {
    let manifest: Base = timeline.read(&base.manifest_name()).await?;
    let mut first_pages = BTreeMap::new();
    for parts in manifest.parts(base) {
        let parent = |child: &ShardId| slots.origin_of(*child).map(|(parent, _)| parent);
        let mut kept_from =
            BTreeMap::from_iter(successors(Some(parts.shard), parent).map(|it| (it, 0)));
        for number in 0.. {
            let part: BasePart = timeline.read(&parts.name(number)).await?;
            for chunk in &part.chunks {
                for Row { table, key, value } in codec::decode::<Vec<Row>>(chunk)? {
                    if table == Table::Metadata && key.starts_with(&[ExtentKey::PREFIX]) {
                        let extent = ExtentKey::decode(&value)?;
                        kept_from.insert(extent.origin, extent.kept_from);
                    }
                }
            }
            if part.is_last {
                break;
            }
        }
        for (origin, page) in kept_from {
            first_pages.entry(origin).and_modify(|it| *it = page.min(*it)).or_insert(page);
        }
    }
    Ok(first_pages)
}

/// One of the numbers between the hyphens of a name.
fn field(name: &str, nth: usize) -> Option<u64> {
    name.split('-').nth(nth)?.parse().ok()
}
