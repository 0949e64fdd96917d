//! `twinrun replicas`

use std::time::Duration;

use twinrun_client::Client;
use twinrun_client::admin::ReplicaCount;
use twinrun_http::{Code, Problem};

use super::output::{Output, remark};

const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Give every shard so many while it serves, and wait until that is done
    #[arg(value_name = "3|5", value_parser = crate::init::replica_count)]
    count: Option<usize>,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let admin = client.admin();
    let Some(count) = args.count else { return show(admin.replica_count().await?, output) };
    let mut last_said = String::new();
    let mut wait = async |progress: String| {
        if last_said != progress {
            remark(&progress);
            last_said = progress;
        }
        tokio::time::sleep(POLL).await;
    };
    while !admin.set_replica_count(count).await? {
        wait("The directory is moving, and its size can change only after that.".into()).await;
    }
    loop {
        match admin.replica_count().await? {
            ReplicaCount { replicas, .. } if replicas != count => {
                let why = format!("another command has since asked for {replicas} replicas");
                return Err(Problem::new(Code::Conflict, why).into());
            }
            done @ ReplicaCount { shards_left: 0, .. } => return show(done, output),
            ReplicaCount { shards_left, .. } => {
                wait(format!("{shards_left} shards are left")).await
            }
        }
    }
}

fn show(count: ReplicaCount, output: Output) -> anyhow::Result<()> {
    output.show(&count, || match count {
        ReplicaCount { replicas, shards_left: 0 } => format!("every shard has {replicas} replicas"),
        ReplicaCount { replicas, shards_left } => {
            format!("every shard is to have {replicas} replicas, and {shards_left} are left")
        }
    })
}
