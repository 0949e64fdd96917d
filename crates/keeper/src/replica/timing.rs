//! The timeouts of copying and checking a store. Those of the log are in `twinrun_replication`.

use std::time::Duration;

use twinrun_proto::Backoff;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Between the rebuilds of a replica that keeps finding its store wrong. Each has a healthy peer
/// read out a whole store, but the shard has no spare meanwhile, so the pause must stay short.
pub const REBUILD: Backoff = Backoff::new(ms(10), ms(5000));
/// A store that has lasted this long was a cure, and the next rebuild starts at once.
pub const CURED_AFTER: Duration = ms(10_000);

/// A disk is stuck if a sync of the log takes this long. A busy one can take a second or two.
pub const STUCK_AFTER: Duration = ms(3000);
/// A lane that has synced nothing else in this time tries its disk.
pub const PROBE_DISK_EVERY: Duration = ms(1000);
/// A copy has stalled if it has taken no chunk for this long. Saving a large one takes many seconds.
pub const STALLED_AFTER: Duration = ms(60_000);

/// A request for a chunk that gets no answer is repeated after this long, or on a slow link after
/// as much as the second. That is well within the time for which a source keeps a session.
pub const RESEND_AFTER: Duration = ms(200);
pub const RESEND_AT_LATEST: Duration = ms(5000);
/// A source that is silent for so many of those waits is given up for another.
pub const WAITS_FOR_SOURCE: u32 = 5;
/// A chunk that is acknowledged later than this has stood in a queue, so fewer are sent ahead.
pub const QUEUED_AFTER: Duration = ms(100);
/// The pause when the source has no rows at hand, or the receiver's disk is behind.
pub const BREATHER: Duration = ms(2);
/// The pause before another source is tried, so that peers with no snapshot are not flooded.
pub const NEXT_SOURCE_AFTER: Duration = ms(20);
/// How long a source keeps an idle session, which holds old files on its disk.
pub const SESSION_TIMEOUT: Duration = ms(10_000);
/// How often a receiver that waits for its disk tells the source that it is still there.
pub const KEEP_ALIVE: Duration = ms(2000);
/// While its shard is at work, a source pauses this long for each byte of a parcel: 100 MB a second at most.
pub const BUSY_PACE: Duration = Duration::from_nanos(10);

/// The scrub reads a piece of a chunk this often, so that no turn of its thread gets much longer.
pub const SCRUB_PACE: Duration = ms(2);

/// How often a split's child looks at its fork, until it has started.
pub const CHILD_POLL: Duration = ms(5);
/// What a replica tells a splitting shard's leader is repeated after this long, and gets no answer.
pub const REPORT_AGAIN: Duration = ms(200);
/// After a split, the memory of a page of the other half's rows is freed this often.
pub const EVICTION_PACE: Duration = ms(2);
