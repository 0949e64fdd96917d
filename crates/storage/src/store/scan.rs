//! A pass over a store's layers that gives its rows.

use std::collections::VecDeque;
use std::mem;
use std::task::Poll;

use bytes::BytesMut;
use twinrun_proto::disk::{Damaged, Row, RowFn, Scan, Table};

use super::merge::{Source, merge};
use super::read_ahead::{Pass, ReadAhead, Reader, Stop};

const BATCH_BYTES: usize = 64 << 10;
const BATCHES_AHEAD: usize = 32;

pub struct LayerScan {
    batches: ReadAhead<Vec<Row>>,
    ready: VecDeque<Row>,
}

impl LayerScan {
    pub fn start(pass: Pass, is_picked: Option<RowFn<bool>>) -> Self {
        let batches = ReadAhead::start(pass, BATCHES_AHEAD, move |reader, table, sources| {
            read(reader, table, sources, is_picked.as_ref())
        });
        Self { batches, ready: VecDeque::new() }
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
                continue;
            }
            match self.batches.poll() {
                Poll::Ready(Ok(Some(batch))) => self.ready = batch.into(),
                Poll::Ready(end) if rows.is_empty() => return end,
                _ => break,
            }
        }
        Ok(Some(rows))
    }
}

fn read(
    reader: &Reader<Vec<Row>>,
    table: Table,
    sources: &[Source],
    is_picked: Option<&RowFn<bool>>,
) -> Result<(), Stop> {
    let mut rows = Vec::new();
    // The rows of a batch share one allocation.
    let mut buffer = BytesMut::new();
    merge::<Stop>(sources, reader.hasher, |key, value| {
        let Some(value) = value else { return Ok(()) };
        if is_picked.is_some_and(|is_picked| !is_picked(table, key.bytes, value)) {
            return Ok(());
        }
        let bytes = key.bytes.len() + value.len();
        if buffer.capacity() < bytes {
            reader.send(mem::take(&mut rows))?;
            buffer = BytesMut::with_capacity(bytes.max(BATCH_BYTES));
        }
        let mut copy = |bytes: &[u8]| {
            buffer.extend_from_slice(bytes);
            buffer.split().freeze()
        };
        rows.push(Row { table, key: copy(key.bytes), value: copy(value) });
        Ok(())
    })?;
    reader.send(rows)
}
