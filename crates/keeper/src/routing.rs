//! Which of a keeper's lanes holds which shard, and so gets which input.
//!
//! The choice is the keeper's own. Other nodes address the keeper, and never learn of its lanes.

use std::ops::Range;
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, Mutex};

use serde::Deserialize;
use twinrun_proto::admin::{AdminAsk, LaneAsk, RecoveryOrder};
use twinrun_proto::client::Ask;
use twinrun_proto::view::View;
use twinrun_proto::{Entity, NodeId, ShardId, codec};

use crate::census::Room;
use crate::peer::{Peer, PeerMessage};

/// A leader does about this many times the work of a follower.
const LEADER_WEIGHT: u32 = 3;
const UNPLACED: u16 = u16::MAX;

/// One for each keeper process. Clones share their placements.
#[derive(Clone)]
pub struct Router(Arc<Placements>);

struct Placements {
    /// By shard. A shard keeps its lane for the life of the process, so no message is overtaken.
    lanes: Box<[AtomicU16]>,
    /// The weight of the shards that each lane has been given.
    loads: Mutex<Vec<u32>>,
    count: u16,
    room: Mutex<Room>,
}

impl Router {
    pub fn new(count: u16) -> Self {
        let lanes = (0..=u16::MAX).map(|_| AtomicU16::new(UNPLACED)).collect();
        let loads = Mutex::new(vec![0; count.into()]);
        let room = Mutex::new(Room { usual: count.into(), utmost: count.into() });
        Self(Arc::new(Placements { lanes, loads, count, room }))
    }

    /// The shell says what room the keeper has now.
    pub fn limit_leaders(&self, room: Room) {
        let [usual, utmost] = [room.usual, room.utmost].map(|it| it.min(self.0.count.into()));
        *self.0.room.lock().expect("a keeper does not outlive a panic") = Room { usual, utmost };
    }

    pub(crate) fn room(&self) -> Room {
        *self.0.room.lock().expect("a keeper does not outlive a panic")
    }

    pub fn lanes(&self) -> Range<u16> {
        0..self.0.count
    }

    /// The first lane speaks for the shards that this keeper does not hold.
    pub fn lane_of(&self, shard: ShardId) -> u16 {
        Some(self.slot(shard).load(Ordering::Acquire)).filter(|it| *it != UNPLACED).unwrap_or(0)
    }

    /// Gives the least loaded lane each of these shards that has none yet. Each comes with whether
    /// this keeper is to lead it.
    pub(crate) fn place(&self, shards: impl Iterator<Item = (ShardId, bool)>) {
        let weigh = |(shard, leads)| match shard {
            ShardId::DIRECTORY => (0, shard),
            _ => (if leads { LEADER_WEIGHT } else { 1 }, shard),
        };
        let mut shards: Vec<_> = shards.map(weigh).collect();
        shards.sort_unstable_by(|a, b| b.cmp(a));
        let mut loads = self.0.loads.lock().expect("a keeper does not outlive a panic");
        for (weight, shard) in shards {
            if self.slot(shard).load(Ordering::Acquire) == UNPLACED {
                let lane = self.lanes().min_by_key(|lane| loads[usize::from(*lane)]).unwrap_or(0);
                loads[usize::from(lane)] += weight;
                self.slot(shard).store(lane, Ordering::Release);
            }
        }
    }

    /// The lanes that get a client's call.
    pub fn route_call(&self, view: &View, ask: &Ask) -> Range<u16> {
        self.route(match ask {
            Ask::Invoke(request) => Some(view.shard_of(request.entity())),
            Ask::Read { entity, .. } | Ask::Recall { entity, .. } => Some(view.shard_of(entity)),
            Ask::ReadAll { first, .. } => Some(view.shard_of(first)),
            Ask::Cancel(cancellation, ..) => Some(view.shard_of(&cancellation.entity)),
            Ask::Distrust(shard) | Ask::Doubt(shard) => Some(*shard),
            Ask::Subscribe | Ask::Introduce(_) => None,
            Ask::Admin(ask, ..) => match &**ask {
                AdminAsk::Shard(shard, _)
                | AdminAsk::Backup(_, shard, _)
                | AdminAsk::Export(_, shard, ..)
                | AdminAsk::Archive(shard, _)
                | AdminAsk::Lane(LaneAsk::EmptyReplica(shard))
                | AdminAsk::Lane(LaneAsk::Recover(RecoveryOrder { shard, .. })) => Some(*shard),
                AdminAsk::Directory(_) => Some(ShardId::DIRECTORY),
                AdminAsk::Lane(_) | AdminAsk::Node(..) => return 0..1,
            },
        })
    }

    /// The lane that gets a call about an entity, which is most calls, without decoding the call.
    /// `None` for any other.
    pub fn route_encoded_call(&self, view: &View, encoded: &[u8]) -> Option<u16> {
        /// How the first variants of [`Ask`] begin.
        #[derive(Deserialize)]
        enum Start {
            /// Its encoding has its length in front.
            Invoke((usize, Entity)),
            Read(Entity),
        }
        let (_number, Start::Invoke((_, entity)) | Start::Read(entity)) =
            codec::decode_start::<(u64, Start)>(encoded)?;
        Some(self.lane_of(view.shard_of(&entity)))
    }

    /// The lanes that get a keeper's message.
    pub fn route_peer(&self, message: &PeerMessage) -> Range<u16> {
        self.route(message.shard())
    }

    /// What concerns no one shard goes to every lane.
    fn route(&self, shard: Option<ShardId>) -> Range<u16> {
        shard.map(|shard| self.lane_of(shard)).map_or(self.lanes(), |lane| lane..lane + 1)
    }

    fn slot(&self, shard: ShardId) -> &AtomicU16 {
        &self.0.lanes[usize::from(shard.0)]
    }
}

impl PeerMessage {
    /// Whether it only times a link.
    pub fn is_probe(&self) -> bool {
        matches!(self.0, Peer::Probe(..) | Peer::ProbeAnswer(..))
    }

    /// The shard whose lane gets this, or `None` if every lane does.
    pub fn shard(&self) -> Option<ShardId> {
        match &self.0 {
            Peer::Replica(shard, _) => Some(*shard),
            Peer::Stream(envelope) => Some(envelope.to),
            Peer::Relayed { envelope, .. } => Some(envelope.to),
            Peer::Ping => Some(ShardId::DIRECTORY),
            Peer::Pong | Peer::ArchiveCut(_) => None,
            Peer::Probe(shard, _) | Peer::ProbeAnswer(shard, _) => Some(*shard),
            Peer::Effects(shard, _) | Peer::PassedEffects(shard, _) => Some(*shard),
            Peer::AskClock(shard, _) | Peer::Clock { shard, .. } => Some(*shard),
            Peer::Split(shard, _) => Some(*shard),
            Peer::AskDischarge(shard) | Peer::Discharge(shard, _) => Some(*shard),
            Peer::Lineages(_) | Peer::AvoidSender(_) | Peer::Withheld(_) | Peer::Dialled { .. } => {
                None
            }
            Peer::Change { .. } | Peer::Census(_) | Peer::ViewSummary(_) | Peer::AskView(_) => {
                Some(ShardId::DIRECTORY)
            }
            Peer::Leader(_) | Peer::Changed { .. } | Peer::View { .. } | Peer::Cut(_) => None,
        }
    }

    /// Whether it must keep its place among its shard's appends.
    pub fn is_in_log_order(&self) -> bool {
        match &self.0 {
            Peer::Replica(_, message) => message.is_in_log_order(),
            // It must feel the delay that they do.
            Peer::Probe(..) => true,
            _ => false,
        }
    }

    /// Whether it is part of a stream of sends or of a snapshot, which other messages may pass.
    pub fn is_bulk(&self) -> bool {
        match &self.0 {
            Peer::Stream(envelope) => envelope.is_bulk(),
            Peer::Relayed { envelope, .. } => envelope.is_bulk(),
            Peer::Replica(_, message) => message.is_bulk(),
            _ => false,
        }
    }
}

/// The shards that the view gives or promises a keeper, each with whether it is to lead it.
pub(crate) fn shards_of(view: &View, keeper: NodeId) -> impl Iterator<Item = (ShardId, bool)> {
    view.placement.iter().filter_map(move |(shard, placement)| {
        placement.is_held_by(keeper).then_some((*shard, placement.preferred_node() == keeper))
    })
}

#[cfg(test)]
mod tests {
    use twinrun_proto::Seal;
    use twinrun_proto::client::Call;
    use twinrun_proto::encoded_request::EncodedRequest;
    use twinrun_proto::view::{Node, Role, Shape};

    use super::*;

    #[test]
    fn an_encoded_call_goes_where_the_decoded_one_would() {
        let founder = |nth| {
            let (name, (address, zone, build, versions)) =
                (format!("k{nth}").into(), Default::default());
            Node {
                machine: Clone::clone(&name),
                name,
                role: Role::Keeper,
                address,
                zone,
                build,
                versions,
            }
        };
        let view = View::founding(Shape { copies: 3, shards: 9 }, (0..3).map(founder).collect());
        let router = Router::new(9);
        router.place((0..9).map(|shard| (ShardId(shard), true)));
        let route =
            |ask| router.route_encoded_call(&view, &codec::encode(&Call { number: 300, ask }));
        for key in 0..50 {
            let (entity, nonce) = (Entity::new("account", &key.to_string()).unwrap(), Seal(7));
            let request = EncodedRequest::of_call(entity.clone(), "k", "deposit", b"{}");
            for ask in [Ask::Invoke(request), Ask::Read { entity, nonce }] {
                assert_eq!(route(ask.clone()), Some(router.route_call(&view, &ask).start));
            }
        }
        assert_eq!(route(Ask::Subscribe), None);
    }

    #[test]
    fn leaders_get_lanes_of_their_own_and_no_shard_changes_lane() {
        let router = Router::new(3);
        let shards = |count| (0..count).map(|shard| (ShardId(shard), shard % 3 == 0));
        let lanes = |count| shards(count).map(|(it, _)| router.lane_of(it)).collect::<Vec<_>>();
        router.place(shards(6));
        let before = lanes(6);
        assert_eq!(before, [1, 0, 2, 0, 2, 2]);
        router.place(shards(9).map(|(shard, leads)| (shard, !leads)));
        assert_eq!(lanes(6), before);
    }
}
