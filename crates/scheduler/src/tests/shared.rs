//! A table of shared data on its way to a worker.

use twinrun_proto::limits::{BATCH_BYTES, SHARED_BYTES, SHARED_STATE_BYTES};
use twinrun_proto::outcome::AttemptId;
use twinrun_proto::request::Record;
use twinrun_proto::shared::{SharedState, SharedTable, SharedType, Updating};
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{ShardId, Timestamp, codec};

use super::rig::Rig;
use super::{ms, payer};

fn full_table() -> SharedTable {
    let mut table = SharedTable::default();
    table.set_type(SharedType::whole("account".into()));
    for entity in (1..SHARED_BYTES / SHARED_STATE_BYTES).map(payer) {
        let value = vec![b'1'; SHARED_STATE_BYTES].into();
        let record = Some(Record::new(&entity, 1, 1, Timestamp(0), value));
        table.add(SharedState { entity, stamp: 1, record });
    }
    table
}

#[test]
fn a_full_table_goes_in_parts_that_a_link_has_room_for_and_ahead_of_later_messages() {
    let (mut rig, table) = (Rig::new(3, 3), full_table());
    let (worker, attempt) = (rig.id(0), AttemptId { shard: ShardId(0), term: 1, number: 1 });
    rig.scheduler.cx.pool.supply(worker, &table);
    rig.scheduler.cx.pool.send(worker, ToWorker::RollCall(attempt));

    let (mut updating, mut made) = (Updating::from(SharedTable::EMPTY), None);
    let mut unconfirmed_bytes = 0;
    for round in 0..2000 {
        rig.moment = rig.moment + ms(1);
        let (now, mut sent) = (rig.now(), Vec::new());
        rig.scheduler.poll(now, &mut Vec::new());
        rig.scheduler.flush(now, |to, message| sent.extend((to == worker).then_some(message)));
        for message in sent {
            unconfirmed_bytes += codec::encode(&message).len();
            assert!(unconfirmed_bytes < BATCH_BYTES / 2, "64 lanes would overflow the link");
            match message {
                ToWorker::Shared(part) => made = updating.take(*part),
                ToWorker::RollCall(_) => return assert!(made.is_some(), "it passed the table"),
                _ if round % 3 == 0 => {} // This ping is lost.
                ping => rig.hosts[0].inbox.push_back(ping),
            }
        }
        for answer in rig.hosts[0].run(now) {
            unconfirmed_bytes = 0;
            rig.scheduler.handle(now, worker, answer);
        }
    }
    panic!("the table has not arrived");
}
