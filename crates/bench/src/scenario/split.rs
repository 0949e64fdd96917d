//! One shard splits under load. `--accounts` and `--shards` set its size.

use std::time::Duration;

use tokio::time::Instant;
use twinrun_client::proto::ShardId;

use super::script::{ONSET, SECONDS};
use super::{Load, Played, Requirement, Script};
use crate::Bench;
use crate::measure::Millis;
use crate::workload::Schedule;

const SHARD: ShardId = ShardId(0);
const LIMIT: Duration = Duration::from_secs(5);

pub async fn play(bench: &Bench, load: Load) -> anyhow::Result<Played> {
    let script = Script::new(bench, Schedule::steady(load.rate, load.seconds(SECONDS))).await?;
    let split = async {
        script.at(ONSET).await;
        script.note(format!("shard {SHARD} splits"));
        let (admin, started) = (&script.admin, Instant::now());
        let slot = admin.split(SHARD, admin.slots_of(SHARD).await?.middle()).await?;
        script.note(format!("shard {} serves", admin.await_split(SHARD, slot).await?));
        Ok(started.elapsed())
    };
    let (measured, took) = script.play(split).await?;
    let requirements = vec![
        Requirement::within("the split ends", took, Millis::from(LIMIT)),
        Requirement::no_errors(&measured.tally),
    ];
    Ok(script.finish(measured, requirements))
}
