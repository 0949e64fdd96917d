//! `twinrun node`

use std::time::Duration;

use anyhow::bail;
use twinrun_client::Client;

use super::output::{Output, remark};
use super::status::faults;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Say whether a node can be stopped now with every shard and crew still whole. Exits 0 if so
    SafeToStop { name: String },
    /// Move every shard off a keeper, dead or alive, and wait until that is done
    Drain { keeper: String },
    /// Let a drained keeper hold shards again
    Undrain { keeper: String },
    /// Forget a worker, or a keeper that holds no shards. Stop its process first
    Remove { name: String },
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let admin = client.admin();
    let done = match args.action {
        Action::SafeToStop { name } => {
            let risks = admin.risks_of_stopping(&name).await?;
            if !risks.is_empty() {
                bail!("{name} is not safe to stop: {}", risks.join("; "));
            }
            if let Some(spare) = admin.spare_replicas_without(&name).await? {
                remark(&format!("While it is stopped, its shards can bear {}.", faults(spare)));
            }
            format!("{name} is safe to stop")
        }
        Action::Drain { keeper } => {
            admin.drain(&keeper, true).await?;
            let mut reported = 0;
            while let left @ 1.. = admin.shards_left_on(&keeper).await? {
                if std::mem::replace(&mut reported, left) != left {
                    eprintln!("{left} shards are still moving");
                }
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            format!("{keeper} holds no shards")
        }
        Action::Undrain { keeper } => {
            admin.drain(&keeper, false).await?;
            format!("{keeper} may hold shards")
        }
        Action::Remove { name } => {
            admin.remove(&name).await?;
            format!("{name} is removed")
        }
    };
    output.show(&serde_json::json!({ "done": done }), || done.clone())
}
