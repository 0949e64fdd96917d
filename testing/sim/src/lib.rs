//! A whole cluster in one thread: the production keeper, worker, client and ledger code, on virtual
//! time, networks and disks. A seed decides everything, so it replays a failure exactly.
//!
//! | Module | Job |
//! | --- | --- |
//! | `plan`, `features` | what a seed's cluster looks like, what it uses, and which troubles it meets |
//! | `world`, `network`, `disk`, `outside` | time, links, disks and services |
//! | `hosts`, `cluster` | processes around the production cores, and the loop that runs them |
//! | `arrivals` | keepers that wait to be admitted on copies of disks |
//! | `verbs`, `trouble`, `nemesis`, `clocks`, `garble` | what can be done to a cluster, and who does it at random |
//! | `programs`, `archive`, `restores` | the production code that needs Tokio: archivers, backups and commands |
//! | `cold_history` | a stand-in for the tasks that move history to the archive |
//! | `workload`, `errands`, `diaries`, `tickets`, `lockers`, `purses`, `tariffs`, `dockets`, `operator` | what clients and an operator ask |
//! | `coins`, `disasters` | the operations that lose commits, and the one workload that goes on through them |
//! | `audit` | everything must finish, and the record must pass every check |
//! | `excuses`, `runbook`, `lost_commits` | what the audit lets pass, and after which fault |
//! | [`fuzz`] | what the fuzz targets run |
//! | `scale` | one scripted run with hundreds of workers |
//! | `timing` | latencies of the ledger's handlers at a chosen round trip |

mod archive;
mod arrivals;
mod audit;
mod bank_faults;
mod brakes;
mod clocks;
mod cluster;
mod coins;
mod cold_history;
mod diaries;
mod disasters;
mod disk;
mod dockets;
mod errands;
mod excuses;
mod exports;
mod features;
pub mod fuzz;
mod garble;
mod hosts;
mod inherited;
mod liveness;
mod lockers;
mod lost_commits;
mod machine_snapshots;
mod marks;
mod nemesis;
mod network;
mod operator;
mod orders;
mod outside;
mod past_commits;
mod plan;
mod programs;
mod purses;
mod record;
mod recoveries;
mod rehearsals;
mod restores;
mod runbook;
mod scale;
mod side_by_side;
mod sizes;
mod splits;
#[cfg(test)]
mod staged;
mod standby;
mod tariffs;
mod tickets;
#[cfg(test)]
mod tills;
mod timing;
mod trouble;
mod twins;
mod upgrades;
mod verbs;
mod workload;
mod world;

pub use audit::Failure;
pub use cluster::{Cluster, Tally};
pub use disasters::Disaster;
pub use disk::{Damage, Image};
pub use features::Feature;
pub use machine_snapshots::MachineSnapshot;
pub use marks::Marks;
pub use network::{Traffic, Weather};
pub use outside::Services;
pub use plan::Plan;
pub use rehearsals::Rehearsal;
pub use scale::{Scale, scale};
pub use side_by_side::side_by_side;
pub use timing::{Load, Timing, Trial, time};
pub use trouble::Trouble;
pub use world::Host;

type Dice = rand_chacha::ChaCha8Rng;

/// Runs a plan's traffic and troubles, and then its audit.
pub fn run(plan: Plan) -> (Tally, Result<(), Failure>) {
    let mut cluster = Cluster::start(plan);
    let mut disasters = cluster.plan.disasters.clone().into_iter();
    let lost = if cluster.plan.loses_commits { cluster.lose_commits() } else { Ok(()) };
    if let Err(failure) = lost.and_then(|()| disasters.try_for_each(|it| cluster.survive(it))) {
        return (cluster.tally(), Err(failure));
    }
    nemesis::torment(&mut cluster);
    let verdict = if cluster.plan.troubles.contains(&Trouble::Garbling) {
        cluster.calm_down();
        cluster.run_for(std::time::Duration::from_secs(2));
        Ok(())
    } else {
        cluster.last_audit()
    };
    (cluster.tally(), verdict)
}
