//! Lanes on threads.

mod driver;
mod inbound;
mod outbound;
mod pace;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use twinrun_keeper::{Input, LaneAddress, PeerMessage, Tuning};
use twinrun_net::{Connection, LinkError, Message, Node, Peer, Purpose, Receiver, Writes};
use twinrun_proto::view::View;
use twinrun_storage::Storage;

use self::driver::Driver;
use self::outbound::Ended;
use crate::data_dir::DataDir;
use crate::threads;

/// A reader lets the lane take a turn after this many messages, so that one busy link cannot delay
/// the others for long.
/// It is high, because a request that is left in its socket cannot be refused quickly either.
const MESSAGES_PER_TURN: u32 = 8192;

/// Everything that wakes a lane, but its timer.
enum Event {
    Input(Input),
    /// A link that a client has dialled.
    Client(Connection),
    /// A link that another keeper's lane has dialled.
    Keeper(LaneAddress, Connection),
    Ended(Ended),
    DiskProgress,
    Drain,
}

/// It needs no bound: the readers that fill it share the lane's thread, so they stop while the lane
/// is busy, and the lane empties it at every turn.
type Inbox = mpsc::UnboundedSender<Event>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Condition {
    Recovering,
    Ready,
    Draining,
    Drained,
}

/// What a keeper's threads share. Clones are cheap.
#[derive(Clone)]
pub(crate) struct Lanes(Arc<Shared>);

struct Shared {
    node: Node,
    inboxes: Vec<Inbox>,
    conditions: watch::Sender<Vec<Condition>>,
    /// The newest that any lane has.
    view: watch::Sender<Arc<View>>,
    /// The main thread's runtime, for work that would hold up a lane.
    background: Handle,
    /// To a thread that writes to the links of lanes that are short of time.
    scribe: std::sync::mpsc::Sender<Writes>,
}

impl Lanes {
    pub fn start(
        node: &Node,
        storage: &Storage,
        data_dir: &DataDir,
        view: Arc<View>,
        turn: Duration,
        tuning: Tuning,
    ) -> io::Result<Self> {
        let count = view.shape.lanes;
        let (inboxes, events): (Vec<_>, Vec<_>) =
            (0..count).map(|_| mpsc::unbounded_channel()).unzip();
        let (scribe, writes) = std::sync::mpsc::channel();
        std::thread::Builder::new()
            .name("scribe".into())
            .spawn(|| writes.into_iter().for_each(drop))?;
        let lanes = Self(Arc::new(Shared {
            node: node.clone(),
            inboxes,
            conditions: watch::Sender::new(vec![Condition::Recovering; count.into()]),
            view: watch::Sender::new(view.clone()),
            background: Handle::current(),
            scribe,
        }));
        for (number, events) in (0..count).zip(events) {
            let inbox = lanes.0.inboxes[usize::from(number)].clone();
            let disk = Box::new(storage.lane(move || drop(inbox.send(Event::DiskProgress))));
            let (shared, view, tuning) = (lanes.0.clone(), view.clone(), tuning.clone());
            let (divergences, to_save) = watch::channel(Vec::new());
            let saved = data_dir.divergences(number);
            tokio::spawn(data_dir.clone().keep_divergences(number, to_save));
            let start = move || {
                let mut driver = Driver::new(shared, number, view, disk, turn, divergences, tuning);
                driver.lane.restore_divergences(saved);
                driver.run(events)
            };
            threads::spawn(format!("lane-{number}"), start)?;
        }
        Ok(lanes)
    }

    /// Gives a link to the lane that it was dialled for.
    pub fn adopt(&self, link: Connection) {
        match (link.purpose, link.peer.id()) {
            (Purpose::Client { lane }, _) => self.0.tell(lane, Event::Client(link)),
            (Purpose::Peer { from, to }, Some(node)) => {
                self.0.tell(to, Event::Keeper(LaneAddress { node, lane: from }, link))
            }
            _ => {}
        }
    }

    pub fn view(&self) -> Arc<View> {
        self.0.view.borrow().clone()
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<View>> {
        self.0.view.subscribe()
    }

    /// Until the view has this keeper's address, no Rust client could reach it.
    pub fn are_ready(&self) -> bool {
        let node = &self.0.node;
        self.view().nodes.get(&node.id()).is_some_and(|known| known.address == node.address())
            && self.0.conditions.borrow().iter().all(|lane| *lane == Condition::Ready)
    }

    /// Returns once no lane leads anything.
    pub async fn drain(&self) {
        self.0.inboxes.iter().for_each(|inbox| drop(inbox.send(Event::Drain)));
        let mut conditions = self.0.conditions.subscribe();
        let _ = conditions.wait_for(|all| all.iter().all(|lane| *lane == Condition::Drained)).await;
    }
}

impl Shared {
    fn tell(&self, lane: u16, event: Event) {
        if let Some(inbox) = self.inboxes.get(usize::from(lane)) {
            let _ = inbox.send(event);
        }
    }
}

/// A [`PeerMessage`] on a link.
#[derive(Serialize, Deserialize)]
struct KeeperMessage(PeerMessage);

impl Message for KeeperMessage {}

/// Hands over each message of a link, until it ends.
async fn read_all<T: Message>(from: Peer, mut link: Receiver<T>, mut deliver: impl FnMut(T)) {
    loop {
        for _ in 0..MESSAGES_PER_TURN {
            match link.recv().await {
                Ok(message) => deliver(message),
                Err(why @ (LinkError::Closed | LinkError::Io(_))) => {
                    return tracing::debug!(%from, %why, "a link ended");
                }
                Err(why) => return tracing::warn!(%from, %why, "closed a link"),
            }
        }
        tokio::task::yield_now().await;
    }
}
