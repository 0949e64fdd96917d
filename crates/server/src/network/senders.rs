//! One lane's handles on the keeper's links.

use std::hash::Hash;
use std::sync::{Arc, Weak};
use std::time::Instant;

use foldhash::HashMap;
use twinrun_keeper::{ClientId, PeerMessage};
use twinrun_net::{Batcher, Due, Message, Sender};
use twinrun_proto::client::ToClient;
use twinrun_proto::worker::{Dispatch, ToWorker};
use twinrun_proto::{NodeId, codec};

use super::source::channel_of;
use super::{KeeperMessage, Network, nodes};

/// A message for which there is no link is dropped, as a network might drop it.
pub(crate) struct Senders {
    network: Arc<Network>,
    /// The channel on which workers answer this lane.
    lane: u16,
    clients: Batchers<ClientId, ToClient>,
    keepers: Batchers<NodeId, KeeperMessage>,
    workers: Batchers<NodeId, ToWorker>,
    /// The last dispatch and its encoding, as each goes to a whole crew.
    dispatch: (Weak<Dispatch>, Vec<u8>),
    duties: Vec<Due>,
}

/// The links of one kind.
struct Batchers<K, T> {
    open: HashMap<K, Batcher<T>>,
    /// Those that were given a message in this turn.
    used: Vec<K>,
}

impl Senders {
    pub fn new(network: Arc<Network>, lane: u16) -> Self {
        let (clients, keepers, workers) = (Batchers::new(), Batchers::new(), Batchers::new());
        let (dispatch, duties) = Default::default();
        Self { network, lane, clients, keepers, workers, dispatch, duties }
    }

    pub fn tell_client(&mut self, to: ClientId, message: &ToClient) {
        if let Some(link) = self.clients.get(to, || self.network.clients.sender(to)) {
            link.push(0, message);
        }
    }

    pub fn forget_client(&mut self, client: ClientId) {
        self.clients.open.remove(&client);
    }

    pub fn tell_keeper(&mut self, to: NodeId, message: PeerMessage) {
        if let Some(link) = self.keepers.get(to, || nodes::keeper(&self.network, to)) {
            link.push(channel_of(&message), &KeeperMessage::Peer(message));
        }
    }

    pub fn tell_worker(&mut self, to: NodeId, message: &ToWorker) {
        let Some(link) = self.workers.get(to, || nodes::worker(&self.network, to)) else { return };
        if let ToWorker::Dispatch(dispatch) = message {
            let (last, encoded) = &mut self.dispatch;
            if last.as_ptr() != Arc::as_ptr(dispatch) {
                *last = Arc::downgrade(dispatch);
                encoded.clear();
                codec::encode_into(message, encoded);
            }
            link.push_encoded(self.lane, message, encoded);
        } else {
            link.push(self.lane, message);
        }
    }

    /// Ends a turn. A link that is busy is written when its gap is over.
    pub fn write(&mut self) {
        self.keepers.finish(&mut self.duties);
        self.workers.finish(&mut self.duties);
        self.clients.finish(&mut self.duties);
        self.network.carrier.accept(Instant::now(), &mut self.duties);
        self.duties.drain(..).for_each(Due::write);
    }
}

impl<K: Copy + Eq + Hash, T: Message> Batchers<K, T> {
    fn new() -> Self {
        Self { open: HashMap::default(), used: Vec::new() }
    }

    fn get(&mut self, to: K, open: impl FnOnce() -> Option<Sender<T>>) -> Option<&mut Batcher<T>> {
        let link = self.open.get(&to);
        if link.is_none_or(Batcher::is_empty) {
            if link.is_none_or(|link| link.sender().is_closed()) {
                self.open.remove(&to);
                self.open.insert(to, open()?.batcher());
            }
            self.used.push(to);
        }
        self.open.get_mut(&to)
    }

    fn finish(&mut self, duties: &mut Vec<Due>) {
        for to in self.used.drain(..) {
            duties.extend(self.open.get_mut(&to).and_then(Batcher::finish));
        }
    }
}
