//! `twinrun status`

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
    parts.extend(super::service::describe_queues(&cluster.effects));
    if !cluster.recovering.is_empty() {
        let waiting = cluster.recovering.iter();
        let rows =
            waiting.map(|it| [it.keeper.clone(), it.shard.to_string(), it.waits_for.clone()]);
        parts.push(table(["RECOVERING", "SHARD", "WAITS FOR"], rows, ""));
    }
    let restorable_to = cluster.archive.as_ref().and_then(|it| it.restorable_to.as_ref());
    parts.extend(restorable_to.map(|time| format!("archive: can be restored to {time}")));
    let disk = |node: &NodeReport| Some(format!("{}: {}", node.name, node.disk.as_ref()?));
    parts.extend(cluster.nodes.iter().filter_map(disk));
    let days = |node: &NodeReport| Some(format!("{} {}", node.name, node.disk_full_in_days?));
    let days = Vec::from_iter(cluster.nodes.iter().filter_map(days));
    parts.extend(
        (!days.is_empty()).then(|| format!("days until a disk is full: {}", days.join(", "))),
    );
    parts.extend(cluster.warnings.iter().map(|warning| format!("warning: {warning}")));
    parts.join("\n\n")
}
