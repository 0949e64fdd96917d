//! Dials the other keepers as a caller would, so that each learns whether it can be reached.

use std::time::Duration;

use rand::seq::IteratorRandom;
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
    loop {
        sleep(DIAL_EVERY).await;
        let view = lanes.view();
        // A keeper that nobody can dial hears of it only from peers that it has reason to dial.
        let has_link = |peer: NodeId| {
            let mut held = view.placement.iter().filter(|(_, it)| it.is_held_by(node.id()));
            held.any(|(shard, it)| *shard == ShardId::DIRECTORY || it.is_held_by(peer))
        };
        let peers = view.with_role(Role::Keeper).filter(|(id, _)| *id != node.id());
        let chosen = peers.filter(|(id, _)| has_link(*id)).choose(&mut rand::rng());
        let Some((peer, listed)) = chosen else { continue };
        let (dialer, lanes, address) = (node.dialer(), lanes.clone(), listed.address.clone());
        tokio::spawn(async move {
            let has_connected = dialer.dial(&address, Some(peer), Purpose::Client).await.is_ok();
            lanes.tell_one(Input::Dialled { keeper: peer, has_connected });
        });
    }
}
