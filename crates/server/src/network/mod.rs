//! A keeper's links: one to each client, worker and other keeper, shared by all its lanes.
//!
//! A few threads read the links, and sort what arrives into the lanes' inboxes. Lanes encode what they
//! send straight into the links' queues.

mod clients;
mod liveness;
mod nodes;
mod senders;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch;
use twinrun_keeper::{Input, PeerMessage};
use twinrun_net::{Connection, LinkError, Message, Node, Peer, Purpose, Receiver};
use twinrun_proto::view::View;

use self::clients::Clients;
use self::nodes::Nodes;
pub(crate) use self::senders::Senders;
use crate::lane::Inboxes;
use crate::threads;

/// One thread can decrypt and decode about what this many cores consume.
const CORES_PER_READER: usize = 8;

pub(crate) struct Network {
    node: Node,
    inboxes: Arc<Inboxes>,
    view: watch::Receiver<Arc<View>>,
    clients: Clients,
    nodes: Nodes,
    readers: Vec<Handle>,
    links_dealt: AtomicUsize,
    /// The main thread's runtime, for handshakes and other work that would hold up a reader.
    background: Handle,
}

#[derive(Serialize, Deserialize)]
enum KeeperMessage {
    Peer(PeerMessage),
    /// See [`liveness`].
    Keepalive,
}

impl Message for KeeperMessage {}

impl Network {
    pub fn start(
        node: &Node,
        inboxes: Arc<Inboxes>,
        view: watch::Receiver<Arc<View>>,
    ) -> io::Result<Arc<Self>> {
        let count = twinrun_net::cores().div_ceil(CORES_PER_READER);
        let readers = (0..count).map(|nth| threads::spawn_runtime(format!("link-reader-{nth}")));
        let lanes = inboxes.clone();
        crate::stalls::watch(move |span| lanes.tell_all(&Input::Stalled(span)))?;
        Ok(Arc::new(Self {
            node: node.clone(),
            inboxes,
            view,
            clients: Clients::default(),
            nodes: Nodes::default(),
            readers: readers.collect::<Result<_, _>>()?,
            links_dealt: AtomicUsize::new(0),
            background: Handle::current(),
        }))
    }

    pub fn adopt(self: &Arc<Self>, link: Connection) {
        match (link.purpose, link.peer.id()) {
            (Purpose::Client, _) => self.spawn_reader(clients::serve(self.clone(), link)),
            (Purpose::Peer, Some(keeper)) => nodes::adopt(self, keeper, link),
            _ => {}
        }
    }

    /// Closes the links to nodes that have left the view or moved.
    pub fn close_outdated(&self) {
        self.nodes.close_outdated(&self.view());
    }

    fn view(&self) -> Arc<View> {
        self.view.borrow().clone()
    }

    fn spawn_reader(&self, reading: impl Future<Output = ()> + Send + 'static) {
        let nth = self.links_dealt.fetch_add(1, Ordering::Relaxed);
        self.readers[nth % self.readers.len()].spawn(reading);
    }

    /// Hands each message of a link to the lanes that `route` names for it, until the link ends.
    async fn read_all<T: Message>(
        &self,
        from: &Peer,
        mut link: Receiver<T>,
        mut route: impl FnMut(&View, u16, T) -> Option<(Range<u16>, Input)>,
    ) {
        let mut delivery = self.inboxes.delivery();
        let why = loop {
            let mut next = link.recv().await.map(Some);
            let view = self.view();
            while let Ok(Some(message)) = next {
                if let Some((lanes, input)) = route(&view, link.channel(), message) {
                    delivery.add(lanes, input);
                }
                next = link.try_recv();
            }
            delivery.flush();
            if let Err(why) = next {
                break why;
            }
            if from.id().is_none() {
                clients::wait_for_stalled_lanes(&self.inboxes).await;
            }
        };
        match why {
            LinkError::Closed | LinkError::Io(_) => tracing::debug!(%from, %why, "a link ended"),
            _ => tracing::warn!(%from, %why, "closed a link"),
        }
    }
}
