//! Faults under load, each with the figures that it must meet.

mod corruption;
mod growth;
mod handlers;
mod overload;
mod payouts;
mod rebuild;
mod requirement;
mod script;
mod soak;
mod split;
mod stalls;
mod steady_state;

use std::fmt;

pub use self::requirement::Requirement;
pub use self::script::Event;
pub(crate) use self::script::Script;
use self::stalls::{KeeperFault, WorkerFault};
use crate::{Bench, Measured};

/// A scenario's usual load, as a share of the highest rate that the cluster sustains.
pub const LOAD_FACTOR: f64 = 0.7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// One worker is paused for 10 s
    WorkerPaused,
    /// One worker is paused for 50 ms, twice a second
    WorkerStalling,
    WorkerKilled,
    /// One keeper is paused for 10 s
    KeeperPaused,
    KeeperKilled,
    /// One keeper is cut off from the other nodes for 10 s
    KeeperCut,
    /// One keeper is rebuilt from an empty disk
    KeeperRebuilt,
    /// The first shard is halved
    Split,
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
    /// Twelve minutes with an archive, in which keys and history leave the disks after 30 s
    SteadyState,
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
}

impl Load {
    /// A run may be made longer than `least`, and not shorter: its faults need the time.
    fn seconds(self, least: u32) -> u32 {
        self.seconds.unwrap_or(least).max(least)
    }
}

pub struct Played {
    pub measured: Measured,
    pub events: Vec<Event>,
    pub requirements: Vec<Requirement>,
}

impl Scenario {
    /// Sets up a cluster for it.
    pub fn configure(self, options: &mut twinrun_local::Options) {
        use Scenario::*;
        options.allow_faults = true;
        if self == SteadyState {
            steady_state::configure(options);
        }
        if self == Growth {
            options.spare_keepers = growth::KEEPERS.saturating_sub(options.keepers);
        }
        if matches!(self, Nondeterministic | RequestHangs | RequestAborts | RequestEatsMemory) {
            crate::serve_specimens(options);
        }
    }

    /// It leaves the cluster fit to be audited.
    pub async fn play(self, bench: &Bench, load: Load) -> anyhow::Result<Played> {
        match self {
            Self::WorkerPaused => stalls::worker(bench, load, WorkerFault::Pause).await,
            Self::WorkerStalling => stalls::worker(bench, load, WorkerFault::Stutter).await,
            Self::WorkerKilled => stalls::worker(bench, load, WorkerFault::Kill).await,
            Self::KeeperPaused => stalls::keeper(bench, load, KeeperFault::Pause).await,
            Self::KeeperKilled => stalls::keeper(bench, load, KeeperFault::Kill).await,
            Self::KeeperCut => stalls::keeper(bench, load, KeeperFault::Cut).await,
            Self::KeeperRebuilt => rebuild::play(bench, load).await,
            Self::Split => split::play(bench, load).await,
            Self::Growth => growth::play(bench, load).await,
            Self::WorkerCorrupt => corruption::constant(bench, load).await,
            Self::WorkerRarelyCorrupt => corruption::rare(bench, load).await,
            Self::Nondeterministic => handlers::nondeterministic(bench, load).await,
            Self::Soak => soak::play(bench, load).await,
            Self::SteadyState => steady_state::play(bench, load).await,
            Self::PayoutStorm => payouts::storm(bench, load).await,
            Self::Overload => overload::play(bench, load).await,
            Self::RequestHangs => handlers::harmful(bench, load, "hang").await,
            Self::RequestAborts => handlers::harmful(bench, load, "abort").await,
            Self::RequestEatsMemory => handlers::harmful(bench, load, "eat_memory").await,
        }
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(clap::ValueEnum::to_possible_value(self).expect("none is hidden").get_name())
    }
}

/// The timeline. A second's latencies are of the requests that were due in it.
impl fmt::Display for Played {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "second  offered  committed  errors   p50 ms   p99 ms   max ms")?;
        for (index, second) in self.measured.tally.seconds.iter().enumerate() {
            let (latencies, committed) = (&second.latencies, second.committed);
            let (offered, errors) = (latencies.count(), latencies.errors());
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| latencies.quantile(quantile));
            write!(
                f,
                "{index:>6} {offered:>8} {committed:>10} {errors:>7} {p50:>8} {p99:>8} {max:>8}"
            )?;
            for event in self.events.iter().filter(|event| event.at_s as usize == index) {
                write!(f, "  {}.", event.what)?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
