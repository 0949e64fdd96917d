//! Faults under load, each with the figures that it must meet.
//!
//! A scenario has three parts. Its timetable acts on processes. Its director, which runs on the
//! first generator, does all that a client or an operator can. Its limits judge the load's figures.

mod corruption;
mod growth;
mod handlers;
mod keepers;
mod limits;
mod neighbours;
mod operations;
mod overload;
mod payouts;
mod requirement;
mod script;
mod soak;
mod timetable;

use std::fmt;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use twinrun_client::proto::view::{Role, View};

use self::Scenario::*;
pub use self::requirement::Requirement;
pub use self::script::Event;
use self::script::SECONDS;
pub(crate) use self::script::Script;
pub use self::timetable::Step;
use crate::workload::Schedule;
use crate::{Bench, Measured, sweep};

/// What is found out while a scenario plays, other than by the load itself.
type Findings = anyhow::Result<Vec<Requirement>>;

/// A scenario's usual load, as a share of the highest rate that the cluster sustains.
pub const LOAD_FACTOR: f64 = 0.7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Scenario {
    /// One worker is paused for 10 s
    WorkerPaused,
    /// One worker is paused for 50 ms, twice a second
    WorkerStalling,
    WorkerKilled,
    /// One keeper is paused for 10 s
    KeeperPaused,
    /// One keeper is killed, and starts again after 10 s
    KeeperKilled,
    /// One keeper falls silent with its connections open, and boots again after 10 s
    KeeperUnplugged,
    /// One keeper is cut off from the other nodes for 10 s
    KeeperCut,
    /// One keeper is rebuilt from an empty disk
    KeeperRebuilt,
    /// One keeper is paused for 40 ms, four times a second
    KeeperStalling,
    /// One keeper's syncs take 50 ms
    KeeperSlowDisk,
    /// Two keepers are cut off from each other
    LinkBroken,
    /// One keeper is cut off from every worker
    KeeperWithoutWorkers,
    /// The busiest shard is split
    Split,
    /// A backup is taken
    Backup,
    /// Each keeper restarts in turn
    RollingRestart,
    /// Every node is upgraded in turn, rolled back, and upgraded again
    Upgrade,
    /// Two accounts wait for a silent bank, and each is sent 9,000 credits
    SilentBank,
    /// A handler's sends double at each hop
    SendsMultiply,
    /// 250,000 sends are made at once
    SendBatch,
    /// A send aborts every worker that runs it
    SendAborts,
    /// 2,000 deposits on accounts of 1 MiB
    LargeStates,
    /// 6,000 requests of 256 KiB
    LargeBodies,
    /// The cluster grows to 12 keepers, splitting its shards, and shrinks back
    Growth,
    /// One worker corrupts every handler
    WorkerCorrupt,
    /// One worker corrupts 1 handler in 10,000
    WorkerRarelyCorrupt,
    /// Handlers read the system clock, the host's name and a HashSet's order
    Nondeterministic,
    /// An hour of pauses, skew and overload, with no corruption
    Soak,
    /// Thousands of inline payouts are retried while a keeper fails
    PayoutStorm,
    /// Three times the load that the cluster can take
    Overload,
    /// A request hangs every worker that runs it
    RequestHangs,
    /// A request aborts every worker that runs it
    RequestAborts,
    /// A request exhausts the memory of every worker that runs it
    RequestEatsMemory,
}

/// The load under which a scenario is played.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub rate: u32,
    /// In place of the scenario's own length.
    pub seconds: Option<u32>,
    /// The most that the cluster commits in a second. If a scenario needs it, it is else measured.
    pub peak: Option<u32>,
}

/// What a scenario adds to the figures of its load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Played {
    pub scenario: Scenario,
    pub events: Vec<Event>,
    pub findings: Vec<Requirement>,
}

impl Scenario {
    /// Sets up a cluster for it.
    pub fn configure(self, options: &mut twinrun_local::Options) {
        crate::serve_specimens(options);
        if self == Growth {
            options.spare_keepers = growth::KEEPERS.saturating_sub(options.keepers);
        }
    }

    /// What it does to processes, which the machines of a running cluster must carry out.
    pub fn timetable(self, view: &View, seed: u64, load: Load) -> Vec<Step> {
        timetable::steps(self, view, seed, self.seconds(view, load))
    }

    /// Sends this generator's part of the load, from `start` if there are several. It leaves the
    /// cluster fit to be audited.
    pub async fn play(
        self,
        bench: &Bench,
        load: Load,
        start: Option<SystemTime>,
    ) -> anyhow::Result<(Measured, Played)> {
        let view = bench.client.admin().directory_view().await?;
        let steps = self.timetable(&view, bench.options.workload.seed, load);
        if bench.site.processes().is_err() {
            ensure!(!matches!(self, Growth | Upgrade | Soak), "{self} needs a cluster of its own");
            let advice = "play it through testing/on-machines, or on a cluster of its own";
            ensure!(steps.is_empty() || start.is_some(), "{self} acts on processes: {advice}");
        }
        let mut script = Script::new(bench, self.schedule(bench, &view, load).await?).await?;
        if matches!(self, KeeperPaused | KeeperKilled | KeeperCut | KeeperUnplugged) {
            script.stage.watch = Some(keepers::watch(&script).await?);
        }
        let lead_in = steps.first().map_or(0.0, |first| -first.at_s).max(0.1);
        let soon = SystemTime::now() + Duration::from_secs_f64(lead_in);
        script.stage.start_at(start.unwrap_or(soon))?;
        let direct = async {
            match bench.options.part.index() {
                0 => {
                    Ok(tokio::try_join!(timetable::follow(&script, &steps), self.direct(&script))?
                        .1)
                }
                _ => Ok(Vec::new()),
            }
        };
        let (measured, findings) = script.play(Box::pin(direct)).await?;
        Ok((measured, Played { scenario: self, events: script.into_events(), findings }))
    }

    /// A run may be made longer than its usual length, and not shorter: its faults need the time.
    fn seconds(self, view: &View, load: Load) -> u32 {
        let least = match self {
            Growth | Upgrade => 90,
            Split | Backup => 30,
            PayoutStorm => 25,
            RollingRestart => 4 + 6 * view.with_role(Role::Keeper).count() as u32,
            WorkerRarelyCorrupt => corruption::seconds_for_rare(view, load.rate),
            // A worker takes some seconds to give up on a hung handler, and several crews must.
            RequestHangs | RequestAborts | RequestEatsMemory => 40,
            _ => SECONDS,
        };
        load.seconds.unwrap_or(least).max(least)
    }

    async fn schedule(self, bench: &Bench, view: &View, load: Load) -> anyhow::Result<Schedule> {
        let peak = async || match load.peak {
            Some(peak) => Ok(peak),
            None if bench.options.part.count() > 1 => anyhow::bail!("{self} in parts needs --peak"),
            None => sweep::capacity(bench, load.rate).await,
        };
        Ok(match self {
            Overload => overload::schedule(load.rate, peak().await?),
            Soak => soak::schedule(load, peak().await?),
            _ => Schedule::steady(load.rate, self.seconds(view, load)),
        })
    }

    async fn direct(self, script: &Script<'_>) -> Findings {
        match self {
            WorkerPaused | WorkerStalling | WorkerKilled => {
                script.end().await;
                let abandoned = script.counters().await?["abandoned"];
                Ok(vec![Requirement::shown("invocations abandoned", abandoned)])
            }
            KeeperPaused | KeeperKilled | KeeperUnplugged => keepers::fails(script).await,
            KeeperCut => keepers::is_cut_off(script).await,
            KeeperStalling => keepers::makes_way(script).await,
            KeeperSlowDisk => keepers::has_a_slow_disk(script).await,
            LinkBroken => keepers::loses_a_link(script).await,
            KeeperWithoutWorkers => keepers::loses_its_workers(script).await,
            KeeperRebuilt => operations::rebuild(script).await,
            Split => operations::split(script).await,
            Backup => operations::backup(script).await,
            RollingRestart => operations::rolling_restart(script).await,
            Upgrade => operations::upgrade(script).await,
            Growth => growth::play(script).await,
            SilentBank => neighbours::silent_bank(script).await,
            SendsMultiply => neighbours::sends_multiply(script).await,
            SendBatch => neighbours::send_batch(script).await,
            SendAborts => neighbours::send_aborts(script).await,
            LargeStates => neighbours::large_states(script).await,
            LargeBodies => neighbours::large_bodies(script).await,
            WorkerCorrupt => corruption::constant(script).await,
            WorkerRarelyCorrupt => corruption::rare(script).await,
            Nondeterministic => handlers::nondeterministic(script).await,
            RequestHangs => handlers::harmful(script, "hang").await,
            RequestAborts => handlers::harmful(script, "abort").await,
            RequestEatsMemory => handlers::harmful(script, "eat_memory").await,
            Soak => soak::play(script).await,
            PayoutStorm => payouts::storm(script).await,
            Overload => overload::mark(script).await,
        }
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(clap::ValueEnum::to_possible_value(self).expect("none is hidden").get_name())
    }
}
