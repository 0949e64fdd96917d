//! Bounds the reads of several entities that one leader has open.
//!
//! Each name costs a loan and a part of three surveys, here and at other shards, so reads are charged by
//! their names. As in the leader's budget, one may start while its owner, which is its first entity,
//! would hold no more than is then free. So a flood stops while other reads still have room.

use std::collections::BTreeMap;

use twinrun_proto::Entity;
use twinrun_proto::limits::{READ_ENTITIES, READ_OVERHEAD};

const ROOM: usize = 8 * (READ_ENTITIES + READ_OVERHEAD);

#[derive(Default)]
pub struct ReadRoom {
    used: usize,
    by_owner: BTreeMap<Entity, usize>,
}

impl ReadRoom {
    /// Returns whether a read of these entities may start. If so, it is charged.
    pub fn admit(&mut self, entities: &[Entity]) -> bool {
        let charge = entities.len() + READ_OVERHEAD;
        let held = self.by_owner.get(&entities[0]).unwrap_or(&0) + charge;
        let has_room = held + self.used + charge <= ROOM;
        if has_room {
            self.used += charge;
            self.by_owner.insert(entities[0].clone(), held);
        }
        has_room
    }

    pub fn release(&mut self, entities: &[Entity]) {
        let charge = entities.len() + READ_OVERHEAD;
        let held = self.by_owner.get_mut(&entities[0]).expect("it was admitted");
        (self.used, *held) = (self.used - charge, *held - charge);
        if *held == 0 {
            self.by_owner.remove(&entities[0]);
        }
    }
}
