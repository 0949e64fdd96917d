//! A keeper's [`MachineMemory`]: a shared memory segment, with a vote record for each shard.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use twinrun_keeper::{MachineMemory, RecordSlot, RecordWords};
use twinrun_net::Node;
use twinrun_proto::{Moment, ShardId};
use twinrun_shm::{Key, Segment};

const RECORD_WORDS: usize = size_of::<RecordWords>() / size_of::<u64>();
const SEGMENT_WORDS: usize = RECORD_WORDS << u16::BITS;
/// Every lease in a segment has ended long before this.
const REMOVE_AFTER: Duration = Duration::from_secs(120);

struct VoteRecords {
    segment: Arc<Segment>,
    uptime_at_start: Duration,
}

struct Slot(Arc<Segment>, ShardId);

/// A keeper is as safe without them, and so starts all the same.
pub(crate) fn open(node: &Node, data_dir: &Path) -> Option<Arc<dyn MachineMemory>> {
    twinrun_shm::remove_idle(SEGMENT_WORDS, REMOVE_AFTER);
    let warn = |error: &_| tracing::warn!(%error, "cannot use System V shared memory, so a restart counts as a reboot");
    let segment = Segment::attach(Key::of(node.id(), data_dir), SEGMENT_WORDS);
    let segment = Arc::new(segment.inspect_err(warn).ok()?);
    // Unlike `CLOCK_BOOTTIME`, this clock leaves out the time for which the machine was suspended.
    let uptime = Duration::try_from(clock_gettime(ClockId::Monotonic)).ok()?;
    let uptime_at_start = uptime.saturating_sub(node.clock().now().moment - Moment(0));
    Some(Arc::new(VoteRecords { segment, uptime_at_start }))
}

impl MachineMemory for VoteRecords {
    fn uptime_at_start(&self) -> Duration {
        self.uptime_at_start
    }

    fn open(&self, shard: ShardId) -> (Box<dyn RecordSlot>, RecordWords) {
        let slot = Slot(self.segment.clone(), shard);
        let words = slot.words().each_ref().map(|word| word.load(Relaxed));
        (Box::new(slot), words)
    }
}

impl Slot {
    fn words(&self) -> &[AtomicU64; RECORD_WORDS] {
        let Self(segment, ShardId(shard)) = self;
        &segment.words().as_chunks().0[usize::from(*shard)]
    }
}

impl RecordSlot for Slot {
    fn store(&mut self, words: RecordWords) {
        self.words().iter().zip(words).for_each(|(place, word)| place.store(word, Relaxed));
    }
}
