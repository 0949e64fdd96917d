//! The logic of a keeper, as a state machine with no sockets, disks, clocks or threads.
//!
//! | Module | Job |
//! | --- | --- |
//! | `lane` | One thread's share of a keeper. Routes every input to one of the parts below. |
//! | `replica` | One shard's log and state, with its snapshots and its scrub. |
//! | `leader` | What only the leader does: queues, replies, sends, timers and claims. |
//! | `env`, `out` | What those parts read, and where they put what they want sent. |
//! | `peer` | Every message that keepers send each other. |
//! | `directory` | Where shards and leaders should be. |
//! | [`arrival`] | Whether a keeper whose disk may be a copy can start. |
//! | [`image`] | What a copy of a store means, for backups. |

pub mod arrival;
mod asker;
mod busy_share;
mod callers;
mod census;
mod config;
mod directory;
mod env;
mod forked;
#[doc(hidden)]
pub mod fuzz;
pub mod image;
mod io;
mod lane;
mod last_erasure;
mod leader;
mod out;
mod peer;
pub mod recovery;
mod replica;
mod restored_log;
mod round_trips;
mod routing;
mod store_forks;
mod view_trust;

pub use asker::ClientId;
pub use census::Room;
pub use config::{Archiving, Config, SplitLimits, Tuning};
pub use forked::Forked;
pub use io::{Input, Output, Survey};
pub use lane::Lane;
pub use last_erasure::LastErasure;
pub use peer::PeerMessage;
pub use round_trips::RoundTrips;
pub use routing::Router;
pub use store_forks::StoreForks;
pub use twinrun_scheduler::Bookings;
pub use view_trust::ViewRank;

// Seeded alike in every process, so that a simulation replays exactly.
type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
type Set<T> = std::collections::HashSet<T, foldhash::fast::FixedState>;

/// Shrinks a map that a burst has left nearly empty, or each use of it would miss the cache.
fn tighten<K: Eq + std::hash::Hash, V>(map: &mut Map<K, V>) {
    if let Some(size) = tighter(map.capacity(), map.len()) {
        map.shrink_to(size);
    }
}

/// The size to shrink a table to, if it is nearly empty.
fn tighter(capacity: usize, used: usize) -> Option<usize> {
    (capacity > 8 * used.max(256)).then(|| 2 * used.max(256))
}
