//! A cluster of hundreds of workers: does any node's share of links and messages grow with it?

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_proto::view::Shape;

use crate::network::Traffic;
use crate::workload::Kind;
use crate::{Cluster, Failure, Host, Plan};

const PHASE: Duration = Duration::from_secs(1);

/// What a large simulation measured.
pub struct Scale {
    /// Each phase with its length and its messages by kind.
    pub phases: Vec<(&'static str, Duration, BTreeMap<&'static str, Traffic>)>,
    /// The most workers that any one lane talked to.
    pub workers_per_lane: usize,
    /// The most lanes that talked to any one worker.
    pub lanes_per_worker: usize,
    pub workers_used: usize,
    /// From the corruption of a worker until every lane of every keeper has it in quarantine.
    pub quarantine: Option<Duration>,
}

/// Starts every worker at once, idles, serves `rate` calls a second, and then goes on serving while
/// one worker is corrupt, another is paused and a keeper has lost power. It ends with the audit.
pub fn scale(seed: u64, keepers: usize, workers: usize, rate: usize) -> Result<Scale, Failure> {
    use Kind::*;
    let shape = Shape { copies: 3, shards: 4 * keepers as u16 };
    let kinds = vec![Transfer, Transfer, Transfer, Authorize, Authorize, Deposit, Payout, Read];
    let (worker_machines, clients, accounts) = (workers, 4, 1000);
    let mut cluster = Cluster::start(Plan {
        shape,
        most_lanes: 4,
        keepers,
        workers,
        worker_machines,
        clients,
        accounts,
        kinds,
        ..Plan::calm(seed)
    });
    let (mut phases, mut began) = (Vec::new(), Moment(0));
    let mut end_phase = |cluster: &mut Cluster, name| {
        let took = cluster.world.now - std::mem::replace(&mut began, cluster.world.now);
        phases.push((name, took, std::mem::take(&mut cluster.world.network.sent)));
    };
    end_phase(&mut cluster, "start");
    cluster.fund();
    // Every lane meets the first workers that join, and takes half a minute to let go of them.
    cluster.run_for(40 * PHASE);
    end_phase(&mut cluster, "fund");
    let settled = cluster.world.now;
    cluster.run_for(4 * PHASE);
    end_phase(&mut cluster, "idle");
    cluster.load(rate, Duration::ZERO, PHASE);
    cluster.run_for(PHASE);
    end_phase(&mut cluster, "load");

    let [corrupt, paused] = cluster.last_crew();
    cluster.inject(corrupt, Fault::always(FaultKind::FlipWrite));
    cluster.pause(paused);
    cluster.load(2 * rate, Duration::ZERO, 2 * PHASE);
    let struck = cluster.world.now;
    let machine = cluster.worker(corrupt).node.machine_id();
    let is_shunned = |cluster: &Cluster| cluster.views().all(|view| view.is_quarantined(machine));
    let quarantine = cluster.run_until(PHASE, is_shunned).then(|| cluster.world.now - struck);
    cluster.cut_power(cluster.keepers()[0]);
    cluster.run_for(struck + 2 * PHASE - cluster.world.now);
    end_phase(&mut cluster, "faults");

    let (mut of_lane, mut of_worker) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
    let workers = BTreeSet::from_iter(cluster.workers());
    for ((lane, worker), last_used) in &cluster.world.network.arrivals {
        if *last_used > settled && workers.contains(&worker.host) {
            *of_lane.entry(*lane).or_default() += 1;
            *of_worker.entry(*worker).or_default() += 1;
        }
    }
    cluster.audit()?;
    Ok(Scale {
        phases,
        workers_used: of_worker.len(),
        workers_per_lane: of_lane.into_values().max().unwrap_or(0),
        lanes_per_worker: of_worker.into_values().max().unwrap_or(0),
        quarantine,
    })
}

impl Cluster {
    /// Two workers that are in use, as a fault on an idle one would show nothing.
    fn last_crew(&self) -> [Host; 2] {
        let crew = self.history().calls.iter().rev().find_map(|call| match &call.answer {
            twinrun_check::Answer::Committed { commit, .. } => Some(&commit.copies),
            _ => None,
        });
        let crew = crew.expect("something has committed");
        [crew[0], crew[1]].map(|worker| self.world.network.hosts[&worker])
    }
}

impl fmt::Display for Scale {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, took, traffic) in &self.phases {
            write!(f, "{name:6} {took:7.2?}")?;
            for (kind, Traffic { messages, bytes, .. }) in traffic {
                write!(f, "  {kind} {messages} ({} kB)", bytes / 1000)?;
            }
            writeln!(f)?;
        }
        let Self { workers_per_lane, lanes_per_worker, workers_used, quarantine, .. } = self;
        writeln!(f, "{workers_used} workers in use")?;
        writeln!(
            f,
            "at most {workers_per_lane} workers a lane, {lanes_per_worker} lanes a worker"
        )?;
        write!(f, "the corrupt worker was in quarantine everywhere after {quarantine:.1?}")
    }
}
