//! A thread that passes over a store's layers ahead of a lane, which so never waits for the disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::task::Poll;

use twinrun_proto::disk::{Damaged, Hasher, Table};

use super::layers::{Layer, Layers};
use super::merge::Source;
use crate::Wake;
use crate::threads::Starter;

/// `None` marks the end, so that a thread that died is not taken for one that finished.
type Batch<T> = Result<Option<T>, Damaged>;

pub struct ReadAhead<T> {
    batches: Receiver<Batch<T>>,
    /// How the pass ended, once that is known.
    end: Option<Result<(), Damaged>>,
    is_waiting: Arc<AtomicBool>,
}

/// What is to be read, and by whom.
pub struct Pass<'a> {
    pub layers: &'a Layers,
    pub tables: &'a [Table],
    pub wake: Wake,
    pub starter: &'a Starter,
}

/// The thread's end.
pub struct Reader<T> {
    pub hasher: Hasher,
    sender: SyncSender<Batch<T>>,
    is_waiting: Arc<AtomicBool>,
    wake: Wake,
}

pub enum Stop {
    Damaged(Damaged),
    Unwanted,
}

impl From<Damaged> for Stop {
    fn from(damage: Damaged) -> Self {
        Self::Damaged(damage)
    }
}

impl<T: Send + 'static> ReadAhead<T> {
    /// `read` is given each table in turn.
    pub fn start(
        Pass { layers, tables, wake, starter }: Pass,
        batches_ahead: usize,
        read: impl Fn(&Reader<T>, Table, &[Source]) -> Result<(), Stop> + Send + 'static,
    ) -> Self {
        let (sender, batches) = sync_channel(batches_ahead);
        let is_waiting = Arc::new(AtomicBool::new(false));
        let reader = Reader { hasher: layers.hasher, sender, is_waiting: is_waiting.clone(), wake };
        let tables = Vec::from_iter(tables.iter().map(|it| (*it, layers.of(*it))));
        starter.start(move || {
            // A scrub takes minutes, and must not keep locators alive that have been replaced.
            let sources =
                tables.into_iter().map(|(table, layers)| (table, Layer::sources(&layers)));
            let sources = Vec::from_iter(sources);
            let _ = match sources.iter().try_for_each(|(table, it)| read(&reader, *table, it)) {
                Ok(()) => reader.pass_on(Ok(None)),
                Err(Stop::Damaged(damage)) => reader.pass_on(Err(damage)),
                Err(Stop::Unwanted) => Ok(()),
            };
        });
        Self { batches, end: None, is_waiting }
    }

    /// After `Pending`, the next batch wakes the lane. The end is given again and again.
    pub fn poll(&mut self) -> Poll<Batch<T>> {
        let end = match self.end.take() {
            Some(end) => end,
            None => {
                // Set first: a batch that arrives just after the look must still wake the lane.
                self.is_waiting.swap(true, Ordering::AcqRel);
                let batch = match self.batches.try_recv() {
                    Ok(batch) => batch,
                    Err(TryRecvError::Empty) => return Poll::Pending,
                    Err(TryRecvError::Disconnected) => {
                        Err(Damaged("a scan stopped before its end".into()))
                    }
                };
                self.is_waiting.store(false, Ordering::Release);
                match batch {
                    Ok(Some(batch)) => return Poll::Ready(Ok(Some(batch))),
                    end => end.map(drop),
                }
            }
        };
        Poll::Ready(self.end.insert(end).clone().map(|()| None))
    }
}

impl<T> Reader<T> {
    pub fn send(&self, batch: T) -> Result<(), Stop> {
        self.pass_on(Ok(Some(batch)))
    }

    fn pass_on(&self, batch: Batch<T>) -> Result<(), Stop> {
        self.sender.send(batch).map_err(|_| Stop::Unwanted)?;
        if self.is_waiting.swap(false, Ordering::AcqRel) {
            (self.wake)();
        }
        Ok(())
    }
}
