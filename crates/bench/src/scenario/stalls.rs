//! A node that stops, for a while or for good.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use twinrun_client::admin::FaultOrder;
use twinrun_client::proto::ShardId;
use twinrun_client::proto::fault::FaultKind;
use twinrun_client::proto::view::Role;

use super::script::{LENGTH, ONSET, SECONDS};
use super::{Load, Played, Requirement, Script};
use crate::measure::{Latencies, Millis, Watch};
use crate::workload::Schedule;
use crate::{Bench, LATENCY_GOAL};

pub enum WorkerFault {
    Pause,
    Stutter,
    Kill,
}

pub enum KeeperFault {
    Pause,
    Kill,
    Cut,
}

pub async fn worker(bench: &Bench, load: Load, fault: WorkerFault) -> anyhow::Result<Played> {
    let script = Script::new(bench, Schedule::steady(load.rate, load.seconds(SECONDS))).await?;
    let worker = script.victim(Role::Worker);
    let faults = async {
        script.at(ONSET).await;
        match fault {
            WorkerFault::Pause => pause(&script, &worker).await,
            WorkerFault::Kill => script.kill(&worker),
            WorkerFault::Stutter => {
                script.note(format!("{worker} starts to stall"));
                for stall in 1..=(2.0 * LENGTH) as u32 {
                    script.pause(&worker, Duration::from_millis(50)).await?;
                    script.at(ONSET + f64::from(stall) / 2.0).await;
                }
                script.note(format!("{worker} is well"));
                Ok(())
            }
        }
    };
    let (measured, ()) = script.play(faults).await?;
    let tally = &measured.tally;
    let requirements = vec![
        Requirement::steady_p99(tally),
        Requirement::within("p99.9", tally.invocations().quantile(0.999), Millis(50.0)),
        Requirement::no_errors(tally),
        Requirement::shown("invocations abandoned", script.counters().await?["abandoned"]),
    ];
    Ok(script.finish(measured, requirements))
}

pub async fn keeper(bench: &Bench, load: Load, fault: KeeperFault) -> anyhow::Result<Played> {
    let mut script = Script::new(bench, Schedule::steady(load.rate, load.seconds(SECONDS))).await?;
    let keeper = script.victim(Role::Keeper);
    let led = led_by(&script, &keeper).await?;
    ensure!(!led.is_empty(), "{keeper} leads no shard; try another seed");
    let (accounts, shards) = (bench.books.accounts.clone(), bench.client.view().shape.shards);
    script.stage.watch = Some(Watch::new(accounts, shards, &led, &script.stage.schedule));
    let faults = async {
        script.at(ONSET - 0.5).await;
        let unmoved = led_by(&script, &keeper).await? == led;
        script.at(ONSET).await;
        match fault {
            KeeperFault::Pause => pause(&script, &keeper).await?,
            KeeperFault::Kill => script.kill(&keeper)?,
            KeeperFault::Cut => {
                script.note(format!("{keeper} cut off"));
                script.inject(FaultOrder::new(&keeper, FaultKind::Cut)).await?;
                script.at(ONSET + LENGTH).await;
                script.note(format!("{keeper} reconnected"));
                script.admin.clear_faults().await?;
            }
        }
        Ok(unmoved)
    };
    let (measured, unmoved) = script.play(faults).await?;
    let (tally, watch) = (&measured.tally, measured.tally.watch.as_ref().expect("it was set"));
    let bystanders = Millis::worst(watch.bystanders.iter().map(Latencies::p99));
    let other_seconds = tally.seconds.iter().enumerate().filter(|(at, _)| *at != ONSET as usize);
    let other_seconds = Millis::worst(other_seconds.map(|(_, second)| second.latencies.p99()));
    let requirements = vec![
        Requirement::new("it led the same shards until the fault", led.len(), unmoved),
        Requirement::within("each of them serves again", watch.longest_silence(), Millis(300.0)),
        Requirement::within("every account is answered", tally.longest_wait.0, Millis(300.0)),
        Requirement::within("every other second's p99", other_seconds, LATENCY_GOAL),
        Requirement::within("other shards' one-second p99", bystanders, LATENCY_GOAL),
        Requirement::no_errors(tally),
    ];
    Ok(script.finish(measured, requirements))
}

async fn pause(script: &Script<'_>, node: &str) -> anyhow::Result<()> {
    script.note(format!("{node} paused"));
    script.pause(node, Duration::from_secs_f64(LENGTH)).await?;
    script.note(format!("{node} resumed"));
    Ok(())
}

async fn led_by(script: &Script<'_>, keeper: &str) -> anyhow::Result<BTreeSet<ShardId>> {
    let shards = script.admin.cluster().await?.shards.into_iter();
    let led = shards.filter(|report| report.leader.as_deref() == Some(keeper));
    Ok(led.map(|report| report.shard).filter(|shard| *shard != ShardId::DIRECTORY).collect())
}
