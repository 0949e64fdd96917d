//! The links that clients have dialled.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use parking_lot::RwLock;
use tokio::sync::Semaphore;
use twinrun_keeper::{ClientId, Input};
use twinrun_net::budget::Budget;
use twinrun_net::{Connection, Peer, Sender, SocketUse, ops, outbox};
use twinrun_proto::NodeId;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, NodeAsk};
use twinrun_proto::client::{Ask, Call, Reply, ToClient};

use super::{Network, Party, Source};
use crate::permission;

/// Questions for other nodes that one link may have open. Each holds a socket.
const RELAYS_PER_CLIENT: usize = 1024;
/// What all the links that show only a token may have half read or waiting to be written.
const BACKLOG_BYTES: usize = 128 << 20;

pub(super) struct Clients {
    links: RwLock<HashMap<ClientId, Sender<ToClient>>>,
    accepted: AtomicU64,
    backlog: Budget,
}

pub(super) struct Client {
    id: ClientId,
    pub caller: Peer,
    replies: Sender<ToClient>,
    relays: Arc<Semaphore>,
}

impl Default for Clients {
    fn default() -> Self {
        Self { links: RwLock::default(), accepted: 0.into(), backlog: Budget::new(BACKLOG_BYTES) }
    }
}

impl Clients {
    pub fn sender(&self, client: ClientId) -> Option<Sender<ToClient>> {
        self.links.read().get(&client).cloned()
    }
}

pub(super) async fn serve(network: Arc<Network>, link: Connection) {
    let Network { clients, inboxes, .. } = &*network;
    let id = ClientId(clients.accepted.fetch_add(1, Ordering::Relaxed));
    let (caller, (replies, outbox)) = (link.peer.clone(), outbox());
    let _permit;
    if caller.id().is_none() {
        let Some(permit) = SocketUse::ClientLink.permit() else {
            return tracing::debug!("closed a client's link, as there are too many");
        };
        _permit = permit;
        replies.limit_by(&clients.backlog);
    }
    let Ok(frames) = link.attach::<_, Call>(outbox) else { return };
    clients.links.write().insert(id, replies.clone());
    let relays = Arc::new(Semaphore::new(RELAYS_PER_CLIENT));
    let client = Client { id, caller: caller.clone(), replies, relays };
    let source = Source::of_link(Party::Client(client), &frames);
    network.carry(&caller, frames, source).await;
    clients.links.write().remove(&id);
    inboxes.tell_all(&Input::ClientGone(id));
}

impl Client {
    /// Gives back a call that is for the lanes, and itself answers any other.
    pub fn admit(&self, network: &Arc<Network>, mut call: Call) -> Option<Input> {
        let number = call.number;
        if call.ask.is_damaged_admin() {
            self.replies.send(&call.answer(Reply::Garbled));
            return None;
        }
        permission::weigh_complaint(&self.caller, &mut call.ask);
        if let Err(message) = permission::check(&self.caller, &call.ask)
            && !permission::is_check_before_joining(&self.caller, &call.ask, &network.view())
        {
            if matches!(call.ask, Ask::Invoke(_)) {
                network.node.refused_callers().note_forbidden_invocation();
            }
            self.replies.send(&call.answer(Reply::Forbidden { message }));
            return None;
        }
        permission::attribute(&self.caller, &mut call.ask);
        if let Ask::Admin(admin, ..) = &call.ask
            && let AdminAsk::Node(target, ask) = &**admin
        {
            let slot = self.relays.clone().try_acquire_owned().ok();
            let (slot, replies) =
                (slot.zip(SocketUse::RelayedQuestion.permit()), self.replies.clone());
            let asking = ask_node(network.clone(), *target, ask.clone());
            network.background.spawn(async move {
                let reply = if slot.is_some() { asking.await } else { Reply::Overloaded };
                replies.send(&ToClient::reply(number, None, reply));
                drop(slot);
            });
            return None;
        }
        Some(Input::Client(self.id, call))
    }
}

async fn ask_node(network: Arc<Network>, target: NodeId, ask: NodeAsk) -> Reply {
    let Some(target) = network.view().nodes.get(&target).cloned() else {
        return Reply::Admin(Box::new(AdminAnswer::NotFound("there is no such node".into())));
    };
    match ops::ask(&network.node, &target, ask).await {
        Ok(answer) => Reply::Admin(Box::new(answer)),
        Err(error) => Reply::Unavailable { message: format!("{}: {error}", target.name) },
    }
}
