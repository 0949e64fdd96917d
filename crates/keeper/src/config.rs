//! What a lane is told when it starts.

use std::time::Duration;

use twinrun_proto::fault::Faults;
use twinrun_proto::version::Versions;
use twinrun_proto::{Incarnation, NodeId};

#[derive(Clone)]
pub struct Config {
    pub node: NodeId,
    pub lane: u16,
    pub router: crate::Router,
    pub bookings: crate::Bookings,
    pub forked: crate::Forked,
    pub last_erasure: crate::LastErasure,
    pub round_trips: crate::RoundTrips,
    pub store_forks: crate::StoreForks,
    pub versions: Versions,
    pub incarnation: Incarnation,
    /// The disk may be a copy, and has yet to vote where it is now. Its replicas then take new disk IDs,
    /// which fences the original. Otherwise the originals of disks that were moved one by one could
    /// start together, and serve without the commits that followed.
    pub is_on_probation: bool,
    /// An operator has let this process start, by `twinrun disk moved`. Copies that pass for being at home
    /// may follow it and keep their IDs, so the workers are told to [fence](twinrun_proto::fence) the originals.
    pub was_called_moved: bool,
    pub archiving: Archiving,
    /// Seeds nonces and the random draws of handlers. It must be secret, and new at each start.
    pub seed: [u8; 32],
    pub faults: Faults,
    pub tuning: Tuning,
}

/// Whether effects, and shards after a cold start, wait for an archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Archiving {
    #[default]
    ByPolicy,
    /// This keeper runs an archiver. They then wait before the view says so, as the disks may have been
    /// rolled back to a time before the archive began.
    Always,
    /// It has opened a copy of another cluster's disk for a backup, and that cluster's archive has gone on.
    Never,
}

impl Archiving {
    pub fn is_required_under(self, view: &twinrun_proto::view::View) -> bool {
        match self {
            Self::ByPolicy => view.retention.archive,
            Self::Always => true,
            Self::Never => false,
        }
    }
}

/// Sizes and intervals. The simulator shrinks them to reach rare paths often.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// A shard is checkpointed once it has logged this much since its last checkpoint,
    pub checkpoint_bytes: u64,
    /// or once it has logged anything and this long has passed.
    pub checkpoint_interval: Duration,
    /// How much log a shard keeps behind its checkpoint, for peers that lag.
    pub retained_log_bytes: u64,
    /// For how long a shard keeps all of its log for a replica that is away, if the disk has room.
    pub log_hold_time: Duration,
    /// How long a new leader waits before it logs a time. The simulator raises it for logs like those of 0.5.
    pub first_time_mark: Duration,
    /// How much of the end of a shard's log stays in memory.
    pub cached_log_bytes: usize,
    /// The size of one piece of a snapshot, or of a log that is copied during recovery.
    pub chunk_bytes: usize,
    /// The pause between two scrubs of a replica.
    pub scrub_interval: Duration,
    /// A timer with at least this delay waits on the disk.
    pub distant_delay: Duration,
    /// How many calls one caller may have under way to one handler of a shard.
    pub open_invocations: usize,
    /// How many more may wait for those. It bounds the burst that is taken with no refusal.
    pub waiting_calls: usize,
    /// How large the bodies of one shard's open calls may be, together, before it refuses large ones.
    pub open_bytes: usize,
    /// How large the answers to one shard's open reads may be, together, before it puts more off.
    pub answer_bytes: usize,
    /// How long a keeper may be silent before its shards are given to other keepers.
    pub keeper_dead_after: Duration,
    pub split: SplitLimits,
}

/// When a shard is split.
#[derive(Clone, Debug)]
pub struct SplitLimits {
    /// A lane is strained if it works for this share of its time. Admission keeps a full one near 0.85.
    pub busy_share: f64,
    /// For how many seconds. A split cannot be undone, so a burst must not split every shard.
    pub busy_seconds: usize,
    /// The same for a shard that is far busier than the others, all of which wait for it.
    pub hot_seconds: usize,
    /// The next rate counts the invocations and sends that a shard runs in a second, over this long.
    pub window: Duration,
    /// While there are more keepers than shards, any steady use is enough.
    pub rate_with_idle_keepers: f64,
    /// Of the entities' states. They are merged whole, from up to 2.5 times as much, and a merge takes at most 32 GiB.
    pub state_bytes: u64,
    /// Of all the rows that a split would divide, most of which are idempotency keys on the disk. This
    /// bounds the time that a move or a rebuild takes, and keeps shards small enough to even out disks.
    pub divisible_bytes: u64,
}

impl Tuning {
    /// How many bytes of rows a split lists in one step, so that the shard goes on serving.
    pub(crate) fn listed_bytes(&self) -> usize {
        self.chunk_bytes / 8
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            checkpoint_bytes: 128 << 20,
            checkpoint_interval: Duration::from_secs(60),
            retained_log_bytes: 64 << 20,
            log_hold_time: Duration::from_secs(30 * 60),
            first_time_mark: Duration::ZERO,
            cached_log_bytes: 4 << 20,
            chunk_bytes: 128 << 10,
            scrub_interval: Duration::from_secs(600),
            distant_delay: Duration::from_secs(60),
            open_invocations: 16_384,
            waiting_calls: 131_072,
            open_bytes: 16 << 20,
            answer_bytes: 16 << 20,
            keeper_dead_after: Duration::from_secs(120),
            split: SplitLimits {
                busy_share: 0.75,
                busy_seconds: 60,
                hot_seconds: 3,
                window: Duration::from_secs(5),
                rate_with_idle_keepers: 10.0,
                state_bytes: 8 << 30,
                divisible_bytes: 32 << 30,
            },
        }
    }
}
