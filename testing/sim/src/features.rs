//! The features that a seed draws from. To join, a feature adds a variant here, and an arm to each
//! `match` below that concerns it.

use std::time::Duration;

use clap::ValueEnum;

use crate::coins::Way;
use crate::{Cluster, Failure, Plan, Trouble};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Feature {
    /// Coins that take any way to the bank. A disaster has them in any case.
    Coins,
    /// Atomic calls, postings and reads of several entities.
    Purses,
    /// Queries and cancelled timers.
    Diaries,
    /// Entities that are deleted, and their erasure.
    Lockers,
    /// Dated keys that expire. Some keepers must fetch keys from their disks.
    Tickets,
    /// Every keeper runs the archiver, and effects wait for it.
    Archive,
    /// History leaves the disks after a second, and expires at the end.
    ColdHistory,
    /// Keepers boot on copies of their disks.
    CopiedDisks,
    /// A spare shard, as a split that release 0.4 cancelled has left. The first split copies its rows.
    Spare,
    /// Most keepers have room for a few states only, and fetch the others from their disks.
    ColdStates,
    /// The shards begin with five replicas or grow to them, and may change their size again. Two keepers fail at once.
    FiveReplicas,
    /// Shared data, which goes on being written and read through disasters.
    Tariffs,
    /// An index, which builds define differently. It too goes on through disasters.
    Dockets,
}

impl Feature {
    /// The share of the seeds that have it.
    pub(crate) fn share(self) -> f64 {
        match self {
            Self::ColdStates => 0.5,
            Self::Archive => 0.4,
            Self::Tariffs | Self::Dockets => 0.3,
            Self::Coins | Self::Purses | Self::Diaries | Self::Lockers | Self::Tickets => 0.3,
            Self::ColdHistory | Self::CopiedDisks | Self::Spare | Self::FiveReplicas => 0.2,
        }
    }

    /// Changes a plan that has just been given it.
    pub(crate) fn shape(self, plan: &mut Plan) {
        match self {
            Self::Archive => {
                // Logs that are never held for it would leave a gap before each cut.
                plan.tuning.log_hold_time = plan.tuning.log_hold_time.max(Duration::from_secs(2));
                plan.add_trouble(Trouble::ArchiveOutage, 8);
            }
            Self::CopiedDisks => plan.add_trouble(Trouble::CopiedDisks, 4),
            Self::ColdStates => plan.add_trouble(Trouble::FullMemory, 8),
            Self::Dockets if plan.seed.is_multiple_of(2) => {
                plan.add_trouble(Trouble::Deployment, 8)
            }
            Self::Spare => plan.add_trouble(Trouble::Split, 4),
            Self::FiveReplicas => {
                plan.keepers += 2;
                plan.first_replicas = if plan.seed % 4 < 2 { 5 } else { 3 };
                plan.zones = if plan.seed.is_multiple_of(3) { 0 } else { 3 };
                plan.add_trouble(Trouble::TwoKeepers, 4);
                plan.add_trouble(Trouble::Resize, 8);
            }
            _ => {}
        }
    }

    /// Sets it up in a cluster that has just formed.
    pub(crate) fn begin(self, cluster: &mut Cluster) {
        match self {
            Self::Archive => _ = cluster.await_archive(),
            Self::ColdHistory => cluster.start_moving_history(),
            Self::FiveReplicas => {
                assert!(cluster.resize(5), "the shards do not grow to five replicas")
            }
            _ => {}
        }
    }

    /// Has about `count` calls start at random times between these two from now.
    pub(crate) fn load(self, cluster: &mut Cluster, count: usize, from: Duration, to: Duration) {
        match self {
            Self::Coins => cluster.mint_coins(count, from, to),
            Self::Purses => cluster.use_purses(count, from, to),
            Self::Diaries => cluster.write_diaries(count, from, to),
            Self::Lockers => cluster.use_lockers(count, from, to),
            Self::Tickets => cluster.show_tickets(count, from, to),
            Self::Tariffs => cluster.use_tariffs(count, from, to),
            Self::Dockets => cluster.use_dockets(count, from, to),
            _ => {}
        }
    }

    /// Its step of the audit, which is repeated until it passes. A script may have used the workload
    /// of a feature that its plan lacks, so every audit takes every step.
    pub(crate) fn check(self) -> fn(&mut Cluster) -> Result<(), Failure> {
        match self {
            Self::Coins => |cluster| cluster.end_keys(Way::Invoke),
            Self::Purses => Cluster::close_purses,
            Self::Diaries => Cluster::check_diaries,
            Self::Lockers => Cluster::check_lockers,
            Self::Tickets => Cluster::check_tickets,
            Self::Tariffs => Cluster::check_tariffs,
            Self::Dockets => Cluster::check_dockets,
            _ => |_| Ok(()),
        }
    }
}
