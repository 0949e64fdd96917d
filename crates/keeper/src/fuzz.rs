//! Ways in for a fuzzer, which could never guess the seals in front of these parsers.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, LogEntry, Row, Store};
use twinrun_proto::fault::Faults;
use twinrun_proto::proof::Place;
use twinrun_proto::view::Shape;

use crate::machine::entry::seal_at;
use crate::machine::{Head, Machine};

/// Takes `rows` for a snapshot of shard 0, and applies `log` to it as if each entry's seal held.
/// Returns how many items were void.
pub fn restore_and_apply(
    shape: Shape,
    mut store: Box<dyn Store>,
    (head, rows): (&[u8], Vec<Row>),
    log: &[Bytes],
) -> Result<u64, Damaged> {
    let shard = ShardId(0);
    for row in rows {
        store.put(row.table, &row.key, Some(&row.value));
    }
    let head = Head::decode(shard, head).unwrap_or_default();
    let mut machine = Machine::new(shard, shape, store, head, Faults::new(0));
    log.iter().try_fold(0, |voided, data| {
        let (term, index) = (1, machine.applied() + 1);
        let mut data = data.to_vec();
        if let Some((content, seal)) = data.split_last_chunk_mut() {
            *seal = seal_at(Place { shard, term, index }, content).0.to_le_bytes();
        }
        Ok(voided + machine.apply(&LogEntry { index, term, data: data.into() }, true)?.voided)
    })
}
