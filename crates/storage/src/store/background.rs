//! Work on a whole store, done by a thread of its own while the lane looks in from time to time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, TryRecvError, channel};

use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, RowFn, Table, Task};

use super::layers::{Layer, Layers};
use super::merge::merge;
use super::saver::Job;
use crate::Shared;

pub struct Background<T: Send + 'static> {
    result: Receiver<Result<T, Damaged>>,
    is_unwanted: Arc<AtomicBool>,
    shard: ShardId,
    shared: Arc<Shared>,
}

impl<T: Send + 'static> Background<T> {
    /// `work` is given a flag that is set once nobody waits for its result.
    pub fn start(
        shared: &Arc<Shared>,
        shard: ShardId,
        work: impl FnOnce(&AtomicBool) -> Result<T, Damaged> + Send + 'static,
    ) -> Self {
        let ((sender, result), is_unwanted) = (channel(), Arc::<AtomicBool>::default());
        let flag = is_unwanted.clone();
        shared.stores.scanners.start(move || _ = sender.send(work(&flag)));
        Self { result, is_unwanted, shard, shared: shared.clone() }
    }
}

impl<T: Send + 'static> Task<T> for Background<T> {
    fn poll(&mut self) -> Result<Option<T>, Damaged> {
        match self.result.try_recv() {
            Ok(result) => result.map(Some),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(Damaged("a thread stopped early".into())),
        }
    }
}

impl<T: Send + 'static> Drop for Background<T> {
    /// A result that was never taken may be too large to free on a lane.
    fn drop(&mut self) {
        self.is_unwanted.store(true, Ordering::Relaxed);
        let result = std::mem::replace(&mut self.result, channel().1);
        self.shared.stores.queue(self.shard, Job::Discard(Box::new(result)));
    }
}

/// See [`Store::add_up`](twinrun_proto::disk::Store::add_up).
pub fn add_up(
    shared: &Arc<Shared>,
    layers: &Layers,
    tables: &[Table],
    term: RowFn<u64>,
) -> Background<u64> {
    let tables = Vec::from_iter(tables.iter().map(|&it| (it, Layer::sources(&layers.of(it)))));
    let hasher = layers.hasher;
    Background::start(shared, layers.shard, move |is_unwanted| {
        let mut sum = 0u64;
        for (table, sources) in &tables {
            merge(sources, hasher, |key, value| {
                if is_unwanted.load(Ordering::Relaxed) {
                    return Err(Damaged("nobody waits for this sum".into()));
                }
                sum = sum.wrapping_add(value.map_or(0, |value| term(*table, key.bytes, value)));
                Ok(())
            })?;
        }
        Ok(sum)
    })
}
