//! A keeper that stops, is slow, or loses some of its links.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use tokio::time::sleep;
use twinrun_client::admin::FaultOrder;
use twinrun_client::proto::ShardId;
use twinrun_client::proto::fault::FaultKind;
use twinrun_client::proto::view::Role;

use super::script::{LENGTH, ONSET, POLL, SETTLING};
use super::{Findings, Requirement, Script};
use crate::measure::{Millis, Watch};

const SLOW_SYNC_MS: i64 = 50;

/// Tells the work of the shards that the victim leads from all other work.
pub async fn watch(script: &Script<'_>) -> anyhow::Result<Watch> {
    let (keeper, led) = (script.victim(Role::Keeper), led_by_victim(script).await?);
    ensure!(!led.is_empty(), "{keeper} leads no shard; try another seed");
    let (accounts, view) = (script.bench.books.accounts.clone(), script.bench.client.view());
    Ok(Watch::new(accounts, view.slots.clone(), &led, &script.stage.schedule))
}

pub async fn fails(script: &Script<'_>) -> Findings {
    script.at(ONSET - 0.5).await;
    let led = led_by_victim(script).await?;
    let is_unmoved = script.stage.watch.as_ref().is_some_and(|watch| watch.shards() == led);
    Ok(vec![Requirement::new("it led the same shards until the fault", led.len(), is_unmoved)])
}

pub async fn is_cut_off(script: &Script<'_>) -> Findings {
    let findings = fails(script).await?;
    cut(script, None).await?;
    Ok(findings)
}

/// The peer is one with which it shares shards, so that both sends and logs lose their way.
pub async fn loses_a_link(script: &Script<'_>) -> Findings {
    let (keeper, shards) = (script.victim(Role::Keeper), script.admin.cluster().await?.shards);
    let shared = shards.iter().filter(|shard| shard.replicas.contains(&keeper));
    let peer = shared.flat_map(|shard| &shard.replicas).find(|peer| **peer != keeper);
    cut(script, Some(peer.context("its victim holds no shard")?)).await?;
    Ok(Vec::new())
}

pub async fn loses_its_workers(script: &Script<'_>) -> Findings {
    let (mut findings, ()) = tokio::try_join!(makes_way(script), cut(script, Some("workers")))?;
    // It is judged by whether the calls are served, whichever keeper does that.
    findings.iter_mut().for_each(|finding| finding.met = None);
    Ok(findings)
}

pub async fn has_a_slow_disk(script: &Script<'_>) -> Findings {
    let order = FaultOrder::new(&script.victim(Role::Keeper), FaultKind::SlowDisk);
    let order = FaultOrder { ms: Some(SLOW_SYNC_MS), ..order };
    let fault = script.inject_for_a_while(order, format!("syncs take {SLOW_SYNC_MS} ms"));
    Ok(tokio::try_join!(makes_way(script), fault)?.0)
}

/// Measures up to the first poll after which the victim was never again seen to lead.
pub async fn makes_way(script: &Script<'_>) -> Findings {
    script.at(ONSET - 0.5).await;
    let led = led_by_victim(script).await?.len();
    let mut free_since = None;
    while script.now() < ONSET + LENGTH - 0.5 {
        let leads_nothing = led_by_victim(script).await?.is_empty();
        free_since = free_since.or(Some(script.now())).filter(|_| leads_nothing);
        sleep(POLL).await;
    }
    let took = free_since.map_or(Millis::INFINITE, |at| Millis((at - ONSET) * 1000.0));
    Ok(vec![
        Requirement::new("it led shards before the fault", led, led > 0),
        Requirement::within("it leads nothing", took, SETTLING.into()),
    ])
}

async fn cut(script: &Script<'_>, peer: Option<&str>) -> anyhow::Result<()> {
    let order = FaultOrder::new(&script.victim(Role::Keeper), FaultKind::Cut);
    let order = FaultOrder { peers: peer.map(|it| vec![it.into()]), ..order };
    script.inject_for_a_while(order, format!("cut off from {}", peer.unwrap_or("all"))).await
}

async fn led_by_victim(script: &Script<'_>) -> anyhow::Result<BTreeSet<ShardId>> {
    let (keeper, shards) = (script.victim(Role::Keeper), script.admin.cluster().await?.shards);
    let led = shards.into_iter().filter(|report| report.leader.as_ref() == Some(&keeper));
    Ok(led.map(|report| report.shard).filter(|shard| *shard != ShardId::DIRECTORY).collect())
}
