//! Dials the other keepers as a caller would, so that each learns whether it can be reached.

use std::time::Duration;

use tokio::time::sleep;
use twinrun_keeper::Input;
use twinrun_net::{Node, Purpose};
use twinrun_proto::view::Role;
use twinrun_proto::{NodeId, ShardId};

use crate::lane::Lanes;

/// This is also about how often each keeper is dialled, however many there are.
const DIAL_EVERY: Duration = Duration::from_millis(500);

/// Never returns.
pub async fn dial_peers(node: Node, lanes: Lanes) {
    let mut last = node.id();
    loop {
        sleep(DIAL_EVERY).await;
        let view = lanes.view();
        // A keeper that nobody can dial hears of it only from peers that it has reason to dial.
        let has_link = |peer: NodeId| {
            let mut held = view.placement.iter().filter(|(_, it)| it.is_held_by(node.id()));
            held.any(|(shard, it)| *shard == ShardId::DIRECTORY || it.is_held_by(peer))
        };
        let peers = view.with_role(Role::Keeper).filter(|(id, _)| *id != node.id());
        let linked = peers.map(|(id, _)| id).filter(|id| has_link(*id));
        let Some(peer) = next_in_turn(last, linked) else { continue };
        last = peer;
        let (dialer, lanes) = (node.dialer(), lanes.clone());
        let address = view.nodes[&peer].address.clone();
        tokio::spawn(async move {
            let has_connected = dialer.dial(&address, Some(peer), Purpose::Client).await.is_ok();
            lanes.tell_one(Input::Dialled { keeper: peer, has_connected });
        });
    }
}

/// Between two failures of one broken dialler, a keeper must hear from each sound one. A random choice
/// leaves gaps, in which it would take itself for unreachable.
fn next_in_turn(last: NodeId, peers: impl Iterator<Item = NodeId>) -> Option<NodeId> {
    peers.min_by_key(|peer| (*peer <= last, *peer))
}

#[test]
fn each_peer_is_dialled_once_before_any_is_dialled_again() {
    let next = |last: &NodeId| next_in_turn(*last, [7, 2, 9].map(NodeId).into_iter());
    let turns: Vec<_> = std::iter::successors(Some(NodeId(5)), next).skip(1).take(6).collect();
    assert_eq!(turns, [7, 9, 2, 7, 9, 2].map(NodeId));
}
