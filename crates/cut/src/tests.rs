//! Cuts of one shard, with rows that a real cluster has only for a moment or after a loss.

use bytes::Bytes;
use twinrun_keeper::image::{Content, Head};
use twinrun_proto::disk::Row;
use twinrun_proto::request::Purpose;
use twinrun_proto::slots::SlotMap;
use twinrun_proto::stream::{Epoch, PendingSend, StreamId};
use twinrun_proto::{Entity, ShardId, codec};
use twinrun_shard::rows::{Key, Parked, Queued, QueuedKey, Retry};

use crate::cut::Cut;
use crate::survey::Survey;

const SHARD: ShardId = ShardId(0);

fn ann() -> Entity {
    Entity::new("account", "ann").unwrap()
}

fn row<K: Key>(key: &K, value: &K::Row) -> Row {
    Row { table: K::TABLE, key: Bytes::copy_from_slice(&key.raw()), value: codec::encode(value) }
}

/// From Ann to herself.
fn queued(purpose: Purpose, (handler, body): (&str, Bytes), parked: Option<Parked>) -> Row {
    let (from, to, handler) = (ann(), ann(), handler.into());
    let send = PendingSend {
        from,
        to,
        handler,
        body,
        purpose,
        bounce: None,
        cause: None,
        is_direct: false,
    };
    let id = StreamId { from: SHARD, to: SHARD, epoch: Epoch(1) }.at(0);
    row(&QueuedKey(id), &Queued { id, send, since: Default::default(), parked })
}

fn cut_of(rows: &[Row]) -> Cut {
    let mut survey = Survey::new(SHARD, &SlotMap::unsplit(1), None, Head::default());
    survey.note(rows).unwrap();
    Cut::check(vec![survey]).unwrap()
}

#[test]
fn a_half_done_call_that_release_0_5_listed_is_a_parked_part() {
    let parked = Some(Parked::new("half done".into(), Retry::Never));
    let rows = [queued(Purpose::Loan, ("(half done)", Bytes::new()), parked)];
    let cut = cut_of(&rows);
    let sends = cut.sends_in(Content::of(&rows[0]).unwrap()).unwrap();
    assert_eq!(Vec::from_iter(sends.iter().map(|it| it.kind)), ["part"]);
    assert_eq!(cut.sends_in_flight(), 1);
}
