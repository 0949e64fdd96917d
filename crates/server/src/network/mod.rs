//! A keeper's links: one to each client, worker and other keeper, shared by all its lanes.
//!
//! Only bytes cross between threads. Whichever thread reads a link sorts its frames into the lanes'
//! inboxes, and each lane decodes its own. A busy lane reads the links itself before each turn, and
//! writes them after it, so that under load no message waits for another thread to wake. One more
//! thread, the listener, reads them while no lane does. With a core to spare, it is their [`carrier`].

mod carrier;
mod clients;
mod liveness;
mod nodes;
mod seeking;
mod senders;
mod source;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch;
use twinrun_keeper::{Input, PeerMessage};
use twinrun_net::{
    Connection, Due, Flow, Frames, LinkError, Message, Node, Peer, Poller, Purpose, write_due_links,
};
use twinrun_proto::view::View;

use self::carrier::Carrier;
use self::clients::Clients;
use self::nodes::Nodes;
pub(crate) use self::senders::Senders;
use self::source::Party;
pub(crate) use self::source::Source;
use crate::lane::{Delivery, Inboxes, Polling};
use crate::threads;

/// While lanes read the links, the listener only looks this often, in case they have stopped.
const LISTENER_NAP: Duration = Duration::from_millis(1);
/// The shortest round of a carrier. More would mostly contend for the locks that it shares with lanes.
const CARRY_EVERY: Duration = Duration::from_micros(10);

pub(crate) struct Network {
    node: Node,
    inboxes: Arc<Inboxes>,
    view: watch::Receiver<Arc<View>>,
    clients: Clients,
    nodes: Nodes,
    poller: Poller<Arc<Source>>,
    /// A lane has read the links since the listener last looked.
    is_read_by_lanes: AtomicBool,
    listener: OnceLock<Thread>,
    carrier: Carrier<Due>,
    /// Has each link's task, which sees to its end, its keepalives, and writes that found no room.
    link_tasks: Handle,
    /// The main thread's runtime, for handshakes and other work that would hold up a keepalive.
    background: Handle,
}

#[derive(Serialize, Deserialize)]
enum KeeperMessage {
    Peer(PeerMessage),
    /// See [`liveness`].
    Keepalive,
    /// Answers a keepalive, and asks for no answer.
    Alive,
}

impl Message for KeeperMessage {}

impl Network {
    pub fn start(
        node: &Node,
        inboxes: Arc<Inboxes>,
        view: watch::Receiver<Arc<View>>,
        polling: Arc<Polling>,
    ) -> io::Result<Arc<Self>> {
        let lanes = inboxes.clone();
        crate::stalls::watch(move |span| lanes.tell_all(&Input::Stalled(span)))?;
        let network = Arc::new(Self {
            node: node.clone(),
            inboxes,
            view,
            clients: Clients::default(),
            nodes: Nodes::default(),
            poller: Poller::new()?,
            is_read_by_lanes: AtomicBool::new(false),
            listener: OnceLock::new(),
            carrier: Carrier::new(Instant::now()),
            link_tasks: threads::spawn_runtime("link-tasks".into())?,
            background: Handle::current(),
        });
        let listener = network.clone();
        let thread = std::thread::Builder::new().name("link-listener".into());
        _ = network.listener.set(thread.spawn(move || listener.listen(&polling))?.thread().clone());
        Ok(network)
    }

    pub fn adopt(self: &Arc<Self>, link: Connection) {
        match (link.purpose, link.peer.id()) {
            (Purpose::Client, _) => _ = self.link_tasks.spawn(clients::serve(self.clone(), link)),
            (Purpose::Peer, Some(keeper)) => nodes::adopt(self, keeper, link),
            _ => {}
        }
    }

    /// Closes the links to nodes that have left the view or moved.
    pub fn close_outdated(&self) {
        self.nodes.close_outdated(&self.view());
    }

    /// For a lane that will soon do so again. Returns false if a carrier has made that needless.
    pub fn serve_for_lanes(self: &Arc<Self>, delivery: &mut Delivery) -> bool {
        if self.carrier.keeps_up(Instant::now()) {
            return false;
        }
        self.is_read_by_lanes.store(true, Ordering::Relaxed);
        self.serve(self.carrier.relieve(), delivery);
        true
    }

    /// For a lane that has read the links, and now stops.
    pub fn leave_to_listener(&self) {
        self.is_read_by_lanes.store(false, Ordering::Relaxed);
        self.listener.get().into_iter().for_each(Thread::unpark);
    }

    fn view(&self) -> Arc<View> {
        self.view.borrow().clone()
    }

    fn listen(self: Arc<Self>, polling: &Polling) {
        let mut delivery = self.inboxes.delivery();
        polling.enrol_carrier();
        loop {
            if polling.wants_carrier() {
                self.carry_links(polling, &mut delivery);
            } else if self.is_read_by_lanes.swap(false, Ordering::Relaxed) {
                std::thread::park_timeout(LISTENER_NAP);
            } else {
                self.read(Duration::MAX, &mut delivery);
            }
        }
    }

    fn carry_links(self: &Arc<Self>, polling: &Polling, delivery: &mut Delivery) {
        let mut duties = Vec::new();
        while polling.wants_carrier() {
            let began = Instant::now();
            self.carrier.begin_round(began, &mut duties);
            self.serve(duties.drain(..), delivery);
            while began.elapsed() < CARRY_EVERY {
                std::thread::yield_now();
            }
        }
        self.serve(self.carrier.stop(), delivery);
    }

    fn serve(self: &Arc<Self>, duties: impl IntoIterator<Item = Due>, delivery: &mut Delivery) {
        duties.into_iter().for_each(Due::write);
        write_due_links();
        self.read(Duration::ZERO, delivery);
    }

    fn read(self: &Arc<Self>, patience: Duration, delivery: &mut Delivery) {
        self.poller.poll(patience, |source, frames| {
            let sorted = source.sort(self, frames, delivery);
            // Before the link is let go, so that the next thread to read it cannot overtake this one.
            let is_stalled = delivery.post();
            sorted.map(
                |()| if is_stalled && source.is_client() { Flow::Pause } else { Flow::Continue },
            )
        });
        delivery.wake();
    }

    /// Has a link read until it ends.
    async fn carry(&self, from: &Peer, frames: Frames, source: Arc<Source>) {
        let is_client = source.is_client();
        match self.poller.carry(frames, source, || is_client && self.inboxes.is_any_stalled()).await
        {
            why @ (LinkError::Closed | LinkError::Io(_)) => {
                tracing::debug!(%from, %why, "a link ended")
            }
            why => tracing::warn!(%from, %why, "closed a link"),
        }
    }
}
