//! One lane's handles on the keeper's links.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use twinrun_keeper::{ClientId, PeerMessage};
use twinrun_net::{Message, Sender};
use twinrun_proto::client::ToClient;
use twinrun_proto::worker::{Dispatch, ToWorker};
use twinrun_proto::{NodeId, codec};

use super::{KeeperMessage, Network, nodes};

/// A message for which there is no link is dropped, as a network might drop it.
pub(crate) struct Senders {
    network: Arc<Network>,
    /// The channel on which workers answer this lane.
    lane: u16,
    /// The last client that was answered. Replies come in runs, and clients come and go.
    client: Option<(ClientId, Sender<ToClient>)>,
    keepers: HashMap<NodeId, Sender<KeeperMessage>>,
    workers: HashMap<NodeId, Sender<ToWorker>>,
    /// The last dispatch and its encoding, as each goes to a whole crew.
    dispatch: (Weak<Dispatch>, Vec<u8>),
}

impl Senders {
    pub fn new(network: Arc<Network>, lane: u16) -> Self {
        let (client, keepers, workers, dispatch) = Default::default();
        Self { network, lane, client, keepers, workers, dispatch }
    }

    pub fn tell_client(&mut self, to: ClientId, message: &ToClient) {
        if self.client.as_ref().is_none_or(|(last, _)| *last != to) {
            self.client = self.network.clients.sender(to).map(|link| (to, link));
        }
        if let Some((_, link)) = &self.client {
            link.send(message);
        }
    }

    pub fn tell_keeper(&mut self, to: NodeId, message: PeerMessage) {
        if let Some(link) = cached(&mut self.keepers, to, || nodes::keeper(&self.network, to)) {
            link.send(&KeeperMessage::Peer(message));
        }
    }

    pub fn tell_worker(&mut self, to: NodeId, message: &ToWorker) {
        let open = || Some(nodes::worker(&self.network, to)?.on_channel(self.lane));
        let Some(link) = cached(&mut self.workers, to, open) else { return };
        if let ToWorker::Dispatch(dispatch) = message {
            let (last, encoded) = &mut self.dispatch;
            if last.as_ptr() != Arc::as_ptr(dispatch) {
                *last = Arc::downgrade(dispatch);
                encoded.clear();
                codec::encode_into(message, encoded);
            }
            link.send_encoded(message, encoded);
        } else {
            link.send(message);
        }
    }
}

fn cached<T: Message>(
    links: &mut HashMap<NodeId, Sender<T>>,
    node: NodeId,
    open: impl FnOnce() -> Option<Sender<T>>,
) -> Option<&Sender<T>> {
    if links.get(&node).is_none_or(Sender::is_closed) {
        links.remove(&node);
        links.insert(node, open()?);
    }
    links.get(&node)
}
