//! `twinrun status`

use std::collections::BTreeMap;

use twinrun_client::Client;
use twinrun_client::admin::{Cluster, NodeReport, word};
use twinrun_proto::view::Role;

use super::output::{Output, fields, or_blank, table};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {}

pub async fn run(_: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let cluster = client.admin().cluster().await?;
    output.show(&cluster, || describe(&cluster))
}

fn describe(cluster: &Cluster) -> String {
    let row = |node: &NodeReport| {
        let led = cluster.shards.iter().filter(|it| it.leader.as_deref() == Some(&node.name));
        let leads = (node.role == Role::Keeper).then(|| led.count());
        let (name, machine) = (node.name.to_string(), node.machine.to_string());
        [name, word(&node.state), machine, or_blank(&leads), or_blank(&node.build)]
    };
    let headings = ["NODE", "STATE", "MACHINE", "LEADS", "BUILD"];
    let counters = cluster.counters.iter().map(|(name, count)| (name.as_str(), count.to_string()));
    let mut parts = vec![table(headings, cluster.nodes.iter().map(row), ""), fields(counters)];
    parts.extend(Some(describe_spares(cluster)).filter(|lines| !lines.is_empty()));
    parts.extend(super::service::describe_queues(&cluster.effects));
    if !cluster.recovering.is_empty() {
        let waiting = cluster.recovering.iter();
        let rows =
            waiting.map(|it| [it.keeper.clone(), it.shard.to_string(), it.waits_for.clone()]);
        parts.push(table(["RECOVERING", "SHARD", "WAITS FOR"], rows, ""));
    }
    parts.extend(cluster.archive.as_ref().and_then(|it| it.describe()));
    let disk = |node: &NodeReport| Some(format!("{}: {}", node.name, node.disk.as_ref()?));
    parts.extend(cluster.nodes.iter().filter_map(disk));
    let days = |node: &NodeReport| {
        let cause = node.disk_grows_by.map(|part| format!(" (most by {part})")).unwrap_or_default();
        Some(format!("{} {}{cause}", node.name, node.disk_full_in_days?))
    };
    let days = Vec::from_iter(cluster.nodes.iter().filter_map(days));
    parts.extend(
        (!days.is_empty()).then(|| format!("days until a disk is full: {}", days.join(", "))),
    );
    parts.extend(cluster.warnings.iter().map(|warning| format!("warning: {warning}")));
    parts.join("\n\n")
}

/// One line for each number of faults, which names its shards unless it has them all.
fn describe_spares(cluster: &Cluster) -> String {
    let mut by_spares = BTreeMap::<_, Vec<_>>::new();
    for shard in cluster.shards.iter().filter(|it| it.leader.is_some()) {
        by_spares.entry(shard.spare_replicas).or_default().push(shard.shard.to_string());
    }
    let line = |(spare, shards): (usize, Vec<String>)| match shards.len() == cluster.shards.len() {
        true => format!("every shard can bear {}", faults(spare)),
        false => format!("these shards can bear {}: {}", faults(spare), shards.join(", ")),
    };
    Vec::from_iter(by_spares.into_iter().map(line)).join("\n")
}

pub fn faults(spare_replicas: usize) -> String {
    match spare_replicas {
        0 => "no more faults".into(),
        1 => "1 more fault".into(),
        count => format!("{count} more faults"),
    }
}
