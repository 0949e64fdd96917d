//! Ways in for a fuzzer, which could never guess the seals in front of these parsers.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, LogEntry, Row, Store};
use twinrun_proto::fault::Faults;
use twinrun_proto::view::Shape;
use twinrun_replication::entry;
use twinrun_shard::ShardState;

use crate::replica;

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
    let (head, ..) = replica::read_stored_head(shard, head).unwrap_or_default();
    let mut state = ShardState::new(shard, shape, store, head, Faults::new(0));
    log.iter().try_fold(0, |voided, data| {
        let logged = LogEntry { index: state.applied() + 1, term: 1, data: data.clone() };
        let (id, parts) = (entry::id(&logged), replica::parse(&logged)?);
        Ok(voided + replica::apply(&mut state, id, parts, true)?.voided)
    })
}
