//! Tells the cluster's archive from an outdated copy of it.
//!
//! A shard logs each cut, and a cut is added only where the logged ones are found. Nothing relies on an
//! object until it, or a cut that was written after it, has been logged. So a copy that has the logged
//! cuts has every claim that was sent, and all history that has left the disks.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tokio::task::spawn_local;
use tokio::time::sleep;
use twinrun_client::{Client, Error, Patience};
use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::archive::{CutMark, LastCutAsk};
use twinrun_proto::{Sealed, ShardId};

use crate::choosing;
use crate::keeper::Keeper;
use crate::layout::{Record, record_name};
use crate::timeline::Timeline;

/// It logs every cut while it serves.
const FIRST_SHARD: ShardId = ShardId(0);
/// After that the next shard is asked, as all effects wait meanwhile.
const PATIENCE: Patience = Patience::insisting(Duration::from_secs(1));
const POLL_EVERY: Duration = Duration::from_millis(200);

/// Fails unless the place has this cut, which a shard has logged.
pub async fn check(timeline: &Timeline, logged: Option<CutMark>) -> anyhow::Result<()> {
    let Some(logged) = logged.filter(|it| timeline.is_archive_of(*it)) else { return Ok(()) };
    let name = record_name(logged.number);
    let is_current = match timeline.find(&name).await? {
        Some(record) => matches!(record, Record::Cut(cut) if cut.mark() == logged),
        // That shard has logged none for long, or has been rolled back.
        None => logged.number < choosing::oldest(timeline).await,
    };
    if !is_current {
        timeline.location.check_place().await?;
        bail!(
            "the cluster has logged a cut that is not at {}, so this is an outdated copy of its \
             archive; bring it up to date or, if the original is lost for good, begin another with \
             `twinrun retention --no-archive`",
            timeline.show(&name)
        );
    }
    Ok(())
}

/// Has the first of these shards that answers log a cut, in the place of the one that was checked.
/// So of two keepers that write to different copies, only one goes on.
pub async fn log(
    client: &Client,
    mut checked: impl Iterator<Item = (ShardId, Option<CutMark>)>,
    new: CutMark,
) -> anyhow::Result<()> {
    let client = client.with_patience(PATIENCE);
    while let Some((shard, old)) = checked.next() {
        let replace = LastCutAsk::Replace { old, new: Some(new) };
        let Ok(logged) = ask(&client, shard, replace).await else { continue };
        ensure!(logged == Some(new), "shard {shard} has logged another keeper's cut");
        // These stood in during an outage. Their cuts would otherwise be read back for ever.
        for (shard, old) in checked.filter(|(_, old)| old.is_some()) {
            let (client, clear) = (client.clone(), LastCutAsk::Replace { old, new: None });
            spawn_local(async move { ask(&client, shard, clear).await });
        }
        return Ok(());
    }
    bail!("no shard has logged cut {}", new.number)
}

/// Fails unless the keeper's place has the last cut that was logged, which it returns.
pub async fn check_last(keeper: &Keeper) -> anyhow::Result<Option<CutMark>> {
    let logged = ask(&keeper.client, FIRST_SHARD, LastCutAsk::Read).await;
    let logged = logged.context("cannot tell whether the archive is up to date")?;
    check(&keeper.timeline, logged).await.map(|()| logged)
}

/// Returns once any copy would be refused that was made before this call.
pub async fn outdate_copies(keeper: &Keeper) -> anyhow::Result<()> {
    let (mut last, mut newer) = (check_last(keeper).await?, 0);
    // The next cut to be logged may have been written already.
    while newer < 2 {
        sleep(POLL_EVERY).await;
        let logged = check_last(keeper).await?;
        ensure!(
            logged.is_some_and(|it| keeper.timeline.is_archive_of(it)),
            "the cluster's last cut is not in this archive"
        );
        newer += usize::from(logged != last);
        last = logged;
    }
    Ok(())
}

async fn ask(client: &Client, shard: ShardId, ask: LastCutAsk) -> Result<Option<CutMark>, Error> {
    match client.admin().ask_shard(shard, ShardAsk::LastCut(Sealed::new(ask))).await? {
        AdminAnswer::LastCut(sealed) => sealed.open(),
        _ => None,
    }
    .ok_or_else(|| Error::Unavailable("an answer was damaged on its way".into()))
}
