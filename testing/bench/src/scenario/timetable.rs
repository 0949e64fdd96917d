//! What a scenario does to processes, and when.
//!
//! It follows from the seed and the list of nodes alone. So on separate machines each can work out
//! its own share and carry it out by its clock, and none needs a way to give orders to another.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, bail};
use tokio::time::{Instant, sleep};
use twinrun_client::proto::view::{Role, View};
use twinrun_local::Signal;

use super::Scenario::{self, *};
use super::script::{LENGTH, ONSET, POLL, Script, nodes, victim};

/// A failover has scenarios of its own, so before a rebuild it is left to end ahead of the warm-up.
const BEFORE_THE_LOAD: f64 = -3.0;
const RESTART_TIME: Duration = Duration::from_secs(180);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Pause,
    Resume,
    Kill,
    /// Kills a keeper, and deletes its data.
    Erase,
    Start,
    /// Waits until the node is safe to stop, lets it drain, and starts it again.
    Restart,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// From the end of the warm-up.
    pub at_s: f64,
    pub node: String,
    pub action: Action,
}

/// In order of time. Every node runs again after the last step.
pub(super) fn steps(scenario: Scenario, view: &View, seed: u64, seconds: u32) -> Vec<Step> {
    use Action::*;
    let (over, end) = (ONSET + LENGTH, f64::from(seconds));
    let stalls = |each_s: f64, per_s: f64| {
        let starts = (0..(LENGTH * per_s) as u32).map(|nth| ONSET + f64::from(nth) / per_s);
        starts.flat_map(|at| [(at, Pause), (at + each_s, Resume)]).collect()
    };
    let (role, actions) = match scenario {
        WorkerPaused => (Role::Worker, vec![(ONSET, Pause), (over, Resume)]),
        WorkerStalling => (Role::Worker, stalls(0.05, 2.0)),
        WorkerKilled => (Role::Worker, vec![(ONSET, Kill), (end, Start)]),
        KeeperPaused => (Role::Keeper, vec![(ONSET, Pause), (over, Resume)]),
        KeeperKilled => (Role::Keeper, vec![(ONSET, Kill), (over, Start)]),
        KeeperUnplugged => (Role::Keeper, vec![(ONSET, Pause), (over, Kill), (over, Start)]),
        KeeperStalling => (Role::Keeper, stalls(0.04, 4.0)),
        KeeperRebuilt => (Role::Keeper, vec![(BEFORE_THE_LOAD, Erase), (ONSET, Start)]),
        PayoutStorm => (Role::Keeper, vec![(super::payouts::FAILOVER_AT, Kill), (end, Start)]),
        RollingRestart => {
            let keepers = nodes(view, Role::Keeper);
            let gap = (end - ONSET) / keepers.len() as f64;
            let at = |nth: usize| ONSET + gap * nth as f64;
            let step = |(nth, node)| Step { at_s: at(nth), node, action: Restart };
            return keepers.into_iter().enumerate().map(step).collect();
        }
        _ => return Vec::new(),
    };
    let node = victim(view, role, seed);
    actions.into_iter().map(|(at_s, action)| Step { at_s, node: node.clone(), action }).collect()
}

/// Carries the steps out on a cluster of the bench's own. Any other's machines do so themselves.
pub(super) async fn follow(script: &Script<'_>, steps: &[Step]) -> anyhow::Result<()> {
    let repeats = |step: &Step| steps.iter().filter(|it| it.action == step.action).count() > 1;
    for (nth, step @ Step { at_s, node, action }) in steps.iter().enumerate() {
        script.at(*at_s).await;
        if nth == 0 || !repeats(step) || *action == Action::Restart {
            script.note(format!("{node}: {action}"));
        }
        if script.bench.site.processes().is_ok() {
            perform(script, node, *action).await?;
        }
    }
    Ok(())
}

pub(super) async fn perform(script: &Script<'_>, node: &str, action: Action) -> anyhow::Result<()> {
    let processes = || script.bench.site.processes();
    match action {
        Action::Pause => processes()?.signal(node, Signal::STOP),
        Action::Resume => processes()?.signal(node, Signal::CONT),
        // Waiting for a large process to go would hold up the measuring.
        Action::Kill => processes()?.signal(node, Signal::KILL),
        Action::Erase => {
            let mut cluster = processes()?;
            cluster.kill(node)?;
            let dir = cluster.manifest().node(node)?.data_dir.as_ref().context("it has no disk")?;
            Ok(std::fs::remove_dir_all(dir)?)
        }
        Action::Start => processes()?.restart(node),
        Action::Restart => {
            let deadline = Instant::now() + RESTART_TIME;
            while let Some(risk) = script.admin.risks_of_stopping(node).await?.pop() {
                if Instant::now() > deadline {
                    bail!("{node} is not safe to stop: {risk}");
                }
                sleep(POLL).await;
            }
            processes()?.signal(node, Signal::TERM)?;
            while !processes()?.has_exited(node)? {
                anyhow::ensure!(Instant::now() < deadline, "{node} does not stop");
                sleep(POLL / 10).await;
            }
            processes()?.restart(node)
        }
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// As `testing/on-machines` reads it.
impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.0} {} {}", self.at_s * 1000.0, self.node, self.action)
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;
    use twinrun_client::proto::view::{Node, Shape};

    use super::*;

    #[test]
    fn every_timetable_is_in_order_and_leaves_all_nodes_running() {
        let keepers = ["k0", "k1", "k2"].map(|name| Node::named(name, Role::Keeper));
        let mut view = View::founding(Shape { copies: 3, shards: 1 }, keepers.into());
        let worker = Node::named("w0", Role::Worker);
        view.nodes.insert(worker.id(), worker);
        for scenario in Scenario::value_variants() {
            let steps = steps(*scenario, &view, 7, 30);
            assert!(steps.is_sorted_by(|a, b| a.at_s <= b.at_s), "{scenario}");
            let stops =
                |it: &Step| matches!(it.action, Action::Pause | Action::Kill | Action::Erase);
            assert!(!steps.last().is_some_and(stops), "{scenario}");
        }
    }
}
