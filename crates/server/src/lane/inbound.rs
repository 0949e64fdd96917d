//! The links that clients have dialled to a lane.

use std::sync::Arc;

use foldhash::HashMap;
use tokio::sync::Semaphore;
use twinrun_keeper::{ClientId, Input};
use twinrun_net::{Connection, Peer, Receiver, Sender, ops};
use twinrun_proto::NodeId;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, NodeAsk};
use twinrun_proto::client::{Ask, Call, Reply, ToClient};

use super::{Event, Shared, read_all};
use crate::permission;

/// Questions for other nodes that one link may have open. Each holds a socket.
const RELAYS_PER_CLIENT: usize = 1024;

pub(super) struct Inbound {
    shared: Arc<Shared>,
    lane: u16,
    clients: HashMap<ClientId, Sender<ToClient>>,
    accepted: u64,
}

impl Inbound {
    pub fn new(shared: Arc<Shared>, lane: u16) -> Self {
        Self { shared, lane, clients: HashMap::default(), accepted: 0 }
    }

    pub fn adopt(&mut self, link: Connection) {
        let (shared, lane) = (self.shared.clone(), self.lane);
        self.accepted += 1;
        let (id, caller) = (ClientId(self.accepted), link.peer.clone());
        let (replies, calls) = link.split();
        self.clients.insert(id, replies.clone());
        let relays = Arc::new(Semaphore::new(RELAYS_PER_CLIENT));
        tokio::spawn(Client { shared, lane, id, caller, replies, relays }.serve(calls));
    }

    pub fn send(&self, client: ClientId, message: &ToClient) {
        if let Some(link) = self.clients.get(&client) {
            link.send(message);
        }
    }

    pub fn forget(&mut self, client: ClientId) {
        self.clients.remove(&client);
    }
}

struct Client {
    shared: Arc<Shared>,
    lane: u16,
    id: ClientId,
    caller: Peer,
    replies: Sender<ToClient>,
    relays: Arc<Semaphore>,
}

impl Client {
    async fn serve(self, calls: Receiver<Call>) {
        read_all(self.caller.clone(), calls, |call| self.admit(call)).await;
        self.shared.tell(self.lane, Event::Input(Input::ClientGone(self.id)));
    }

    fn admit(&self, call: Call) {
        let number = call.number;
        if let Err(message) = permission::check(&self.caller, &call.ask) {
            self.replies.send(&ToClient::Reply { number, reply: Reply::Forbidden { message } });
        } else if let Ask::Admin(admin) = &call.ask
            && let AdminAsk::Node(target, ask) = &**admin
        {
            self.relay(number, *target, ask.clone());
        } else {
            self.shared.tell(self.lane, Event::Input(Input::Client(self.id, call)));
        }
    }

    fn relay(&self, number: u64, target: NodeId, ask: NodeAsk) {
        let (shared, replies) = (self.shared.clone(), self.replies.clone());
        let slot = self.relays.clone().try_acquire_owned();
        self.shared.background.spawn(async move {
            let reply = match slot {
                Ok(_held) => ask_node(&shared, target, ask).await,
                Err(_) => Reply::Overloaded,
            };
            replies.send(&ToClient::Reply { number, reply });
        });
    }
}

async fn ask_node(shared: &Shared, target: NodeId, ask: NodeAsk) -> Reply {
    let Some(target) = shared.view.borrow().nodes.get(&target).cloned() else {
        return Reply::Admin(Box::new(AdminAnswer::NotFound("there is no such node".into())));
    };
    match ops::ask(&shared.node, &target, ask).await {
        Ok(answer) => Reply::Admin(Box::new(answer)),
        Err(error) => Reply::Unavailable { message: format!("{}: {error}", target.name) },
    }
}
