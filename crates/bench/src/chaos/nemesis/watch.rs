//! The operator on duty: notices what the nemesis did not do, and keeps the pool in service.

use std::time::{Duration, Instant};

use anyhow::ensure;
use tokio::time::sleep;
use twinrun_client::proto::admin::Health;
use twinrun_client::proto::view::Role;

use super::Nemesis;
use crate::chaos::TIME_TO_FINISH;

pub(super) const POLL: Duration = Duration::from_millis(250);

impl Nemesis<'_> {
    /// Returns only if it fails.
    pub(super) async fn watch(&self) -> anyhow::Result<()> {
        loop {
            self.look_around().await?;
            sleep(POLL).await;
        }
    }

    /// No node may end by itself, and no machine that was always sound may be quarantined.
    pub async fn look_around(&self) -> anyhow::Result<()> {
        let ended = self.hands.site.processes()?.reap();
        for (node, status) in ended {
            if self.doomed.lock().take_if(|doomed| *doomed == node).is_none() {
                self.findings.note(format!("{node} ended by itself ({status})"));
            }
            self.hands.start(&node)?;
        }
        let Ok(view) = self.hands.admin.view().await else { return Ok(()) };
        let list = twinrun_client::admin::MachineList::of(&view);
        for machine in list.machines.iter().filter(|machine| machine.trust == "quarantined") {
            if self.hands.admin.release(&machine.name).await.is_ok() {
                self.hands.note(format_args!("{}: released", machine.name));
                self.harm.lock().quarantines += 1;
                let nodes = self.hands.nodes_on(&machine.name);
                if !nodes.iter().any(|node| self.ever_corrupt.lock().contains(node)) {
                    self.findings.note(format!("a sound machine was quarantined: {machine:?}"));
                }
            }
        }
        Ok(())
    }

    /// Waits until every replica votes again and every shard has a leader.
    pub(super) async fn await_keepers(&self) -> anyhow::Result<()> {
        let began = Instant::now();
        loop {
            let cluster = self.hands.admin.cluster().await;
            if let Ok(cluster) = &cluster
                && cluster.nodes.iter().all(|it| it.role != Role::Keeper || it.state == Health::Up)
                && cluster.shards.iter().all(|shard| shard.leader.is_some())
            {
                let took = began.elapsed().as_secs_f64();
                self.hands.note(format_args!("the keepers are up, after {took:.1} s"));
                let slowest = &mut self.harm.lock().slowest_recovery_s;
                *slowest = slowest.max(took);
                return Ok(());
            }
            let state = cluster.map(|cluster| (cluster.warnings, cluster.recovering));
            ensure!(began.elapsed() < TIME_TO_FINISH, "the keepers do not recover: {state:?}");
            sleep(POLL).await;
        }
    }
}
