//! A pass over a store's layers. A thread reads ahead, so the lane never waits for the disk.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};

use bytes::BytesMut;
use twinrun_proto::disk::{Damaged, Hasher, Row, RowFn, Scan, Table};

use super::layers::{Layer, Layers};
use super::merge::{Source, merge};
use crate::Wake;
use crate::threads::Starter;

const BATCH_BYTES: usize = 64 << 10;
const BATCHES_AHEAD: usize = 32;

/// `None` marks the end, so that a thread that died is not taken for one that finished.
type Batch = Result<Option<Vec<Row>>, Damaged>;

pub struct LayerScan {
    batches: Receiver<Batch>,
    ready: VecDeque<Row>,
    /// How the scan ended, once that is known.
    end: Option<Result<(), Damaged>>,
    is_waiting: Arc<AtomicBool>,
}

impl LayerScan {
    pub fn start(
        layers: &Layers,
        tables: &[Table],
        is_picked: Option<RowFn<bool>>,
        wake: Wake,
        starter: &Starter,
    ) -> Self {
        let (sender, batches) = sync_channel(BATCHES_AHEAD);
        let is_waiting = Arc::new(AtomicBool::new(false));
        let reader = Reader { sender, is_waiting: is_waiting.clone(), is_picked, wake };
        let (tables, hasher) =
            (Vec::from_iter(tables.iter().map(|it| (*it, layers.of(*it)))), layers.hasher);
        starter.start(move || {
            // A scrub takes minutes, and must not keep locators alive that have been replaced.
            let sources =
                tables.into_iter().map(|(table, layers)| (table, Layer::sources(&layers)));
            reader.run(&Vec::from_iter(sources), hasher)
        });
        Self { batches, ready: VecDeque::new(), end: None, is_waiting }
    }

    /// Returns false if no batch is ready.
    fn receive(&mut self) -> bool {
        // Set first: a batch that arrives just after the look must still wake the lane.
        self.is_waiting.swap(true, Ordering::AcqRel);
        match self.batches.try_recv() {
            Ok(Ok(Some(rows))) => self.ready = rows.into(),
            Ok(end) => self.end = Some(end.map(drop)),
            Err(TryRecvError::Empty) => return false,
            Err(TryRecvError::Disconnected) => {
                self.end = Some(Err(Damaged("a scan stopped before its end".into())));
            }
        }
        self.is_waiting.store(false, Ordering::Release);
        true
    }
}

impl Scan for LayerScan {
    fn next(&mut self, max_bytes: usize) -> Result<Option<Vec<Row>>, Damaged> {
        let mut rows = Vec::new();
        let mut bytes = 0;
        while rows.is_empty() || bytes < max_bytes {
            if let Some(row) = self.ready.pop_front() {
                bytes += row.key.len() + row.value.len();
                rows.push(row);
            } else if self.end.is_some() || !self.receive() {
                break;
            }
        }
        match &self.end {
            Some(end) if rows.is_empty() => end.clone().map(|()| None),
            _ => Ok(Some(rows)),
        }
    }
}

struct Reader {
    sender: SyncSender<Batch>,
    is_waiting: Arc<AtomicBool>,
    is_picked: Option<RowFn<bool>>,
    wake: Wake,
}

enum Stop {
    Damaged(Damaged),
    Unwanted,
}

impl From<Damaged> for Stop {
    fn from(damage: Damaged) -> Self {
        Self::Damaged(damage)
    }
}

impl Reader {
    fn run(&self, tables: &[(Table, Vec<Source>)], hasher: Hasher) {
        let read =
            tables.iter().try_for_each(|(table, sources)| self.read(*table, sources, hasher));
        let _ = match read {
            Ok(()) => self.send(Ok(None)),
            Err(Stop::Damaged(damage)) => self.send(Err(damage)),
            Err(Stop::Unwanted) => Ok(()),
        };
    }

    fn read(&self, table: Table, sources: &[Source], hasher: Hasher) -> Result<(), Stop> {
        let mut rows = Vec::new();
        // The rows of a batch share one allocation.
        let mut buffer = BytesMut::new();
        merge::<Stop>(sources, hasher, |key, value| {
            let Some(value) = value else { return Ok(()) };
            if self.is_picked.as_ref().is_some_and(|is_picked| !is_picked(table, key.bytes, value))
            {
                return Ok(());
            }
            let bytes = key.bytes.len() + value.len();
            if buffer.capacity() < bytes {
                self.send(Ok(Some(mem::take(&mut rows))))?;
                buffer = BytesMut::with_capacity(bytes.max(BATCH_BYTES));
            }
            let mut copy = |bytes: &[u8]| {
                buffer.extend_from_slice(bytes);
                buffer.split().freeze()
            };
            rows.push(Row { table, key: copy(key.bytes), value: copy(value) });
            Ok(())
        })?;
        self.send(Ok(Some(rows)))
    }

    fn send(&self, batch: Batch) -> Result<(), Stop> {
        self.sender.send(batch).map_err(|_| Stop::Unwanted)?;
        if self.is_waiting.swap(false, Ordering::AcqRel) {
            (self.wake)();
        }
        Ok(())
    }
}
