//! Collects what a lane's replicas and leaders want done, and knows whom each message is for.

mod detours;
mod leaders;

use std::collections::BTreeSet;
use std::sync::Arc;

use smallvec::SmallVec;
use twinrun_proto::activity::Meter;
use twinrun_proto::admin::{AdminAnswer, Counters};
use twinrun_proto::bundle::Bundle;
use twinrun_proto::client::{Leadership, Reply, ToClient};
use twinrun_proto::proof::{Proven, Statement};
use twinrun_proto::stream::Receipt;
use twinrun_proto::trace::TracedCall;
use twinrun_proto::view::{Change, Role, View};
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{NodeId, Seal, Sealed, ShardId};

use self::detours::Detours;
use self::leaders::Leaders;
use crate::asker::Asker;
use crate::callers::Callers;
use crate::peer::streams::Envelope;
use crate::peer::{Peer, PeerMessage};
use crate::view_trust::ViewTrust;
use crate::{ClientId, Config, Output, Router};

pub struct Out {
    pub counters: Counters,
    pub meter: Meter,
    /// `None` unless this keeper sends spans.
    pub traced_calls: Option<Vec<TracedCall>>,
    pub callers: Callers,
    pub detours: Detours,
    /// The shards whose streams may send nothing for now. They repeat what is not answered.
    pub held_streams: BTreeSet<ShardId>,
    outputs: Vec<Output>,
    news: News,
    node: NodeId,
    lane: (Router, u16),
    view: Arc<View>,
    view_seal: Seal,
    view_trust: ViewTrust,
    leaders: Leaders,
    subscribers: BTreeSet<ClientId>,
}

/// What the lane itself must act on.
#[derive(Default)]
pub struct News {
    /// Shards whose leader has changed.
    pub new_leaders: Vec<ShardId>,
    /// Shards that this lane has stopped leading.
    pub resigned: Vec<ShardId>,
    /// A view that this lane's directory replica has proven, with the seal that its replicas gave it.
    pub published: Option<(Arc<View>, Seal)>,
}

impl Out {
    pub fn new(config: &Config, view: Arc<View>) -> Self {
        let (counters, meter, callers, detours, outputs, news, leaders, subscribers) =
            Default::default();
        let (node, lane) = (config.node, (config.router.clone(), config.lane));
        let view_seal = view.seal();
        Self {
            counters,
            meter,
            traced_calls: None,
            callers,
            detours,
            held_streams: BTreeSet::new(),
            outputs,
            news,
            node,
            lane,
            view,
            view_seal,
            view_trust: ViewTrust::Unproven,
            leaders,
            subscribers,
        }
    }

    pub fn drain_into(&mut self, outputs: &mut Vec<Output>) {
        // Outputs are large, so the fewer are moved.
        if outputs.is_empty() {
            std::mem::swap(outputs, &mut self.outputs);
        }
        outputs.append(&mut self.outputs);
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn take_news(&mut self) -> News {
        std::mem::take(&mut self.news)
    }

    /// For a view that is trusted.
    pub fn set_view(&mut self, view: Arc<View>, seal: Seal, trust: ViewTrust) {
        self.view_seal = seal;
        let old = std::mem::replace(&mut self.view, view);
        if !std::mem::replace(&mut self.view_trust, trust).is_trusted()
            || (&old.placement, &old.slots) != (&self.view.placement, &self.view.slots)
        {
            self.show_view_to_subscribers();
        }
    }

    /// See [`ViewTrust::run`].
    pub fn run(&self) -> Seal {
        self.view_trust.run(self.view_seal)
    }

    fn show_view_to_subscribers(&mut self) {
        self.subscribers.clone().into_iter().for_each(|client| self.show_view(client, 0));
    }

    fn show_view(&mut self, client: ClientId, number: u64) {
        if !self.speaks_for(ShardId::DIRECTORY) {
            return;
        }
        let reply = if self.view_trust.is_trusted() {
            Reply::View(self.view.clone(), self.view_seal)
        } else {
            // The client needs an answer to see that this keeper is up.
            let view = self.view.unranked();
            let seal = view.seal();
            Reply::View(view.into(), seal)
        };
        self.reply(Asker::Client(client, number), reply);
    }

    /// Tells a client the view and the leaders, now and whenever they change.
    pub fn subscribe(&mut self, client: ClientId, number: u64) {
        self.subscribers.insert(client);
        self.show_view(client, number);
        let here: Vec<_> = self.leaders.all().filter(|it| self.speaks_for(it.shard)).collect();
        self.outputs
            .extend(here.into_iter().map(|it| Output::Client(client, ToClient::Leader(it))));
    }

    pub fn forget_client(&mut self, client: ClientId) {
        self.subscribers.remove(&client);
        self.callers.forget(client);
    }

    pub fn push(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn reply(&mut self, asker: Asker, reply: Reply) {
        match (asker, reply) {
            (Asker::Client(client, number), reply) => {
                self.outputs.push(Output::Client(client, ToClient::reply(number, None, reply)));
            }
            (Asker::Keeper(to, number), Reply::Admin(_)) => self.send(to, Peer::Changed { number }),
            (Asker::Keeper(to, _), Reply::NotLeader(Some(hint))) => {
                self.send(to, Peer::Leader(Sealed::new(hint)))
            }
            (Asker::Keeper(..) | Asker::Nobody, _) => {}
        }
    }

    /// Answers an invocation that is turned away. Its client believes that nothing ran only if the
    /// reply names the seal of its request.
    pub fn refuse(&mut self, asker: Asker, request: Seal, reply: Reply) {
        if let Asker::Client(client, number) = asker {
            self.push(Output::Client(client, ToClient::reply(number, Some(request), reply)));
        }
    }

    /// Passes on another shard's receipt, in one message for each client, however many calls it is for.
    pub fn give_receipt(&mut self, mut askers: SmallVec<[Asker; 8]>, receipt: &Proven<Receipt>) {
        while let Some(&Asker::Client(client, _)) = askers.first() {
            let mut numbers = SmallVec::<[_; 8]>::new();
            askers.retain(|asker| match *asker {
                Asker::Client(it, number) if it == client => {
                    numbers.extend(Some(number).filter(|_| numbers.last() != Some(&number)));
                    false
                }
                _ => true,
            });
            self.push(Output::Client(client, ToClient::Proven(Bundle::of(&numbers, receipt))));
        }
    }

    pub fn reply_admin(&mut self, asker: Asker, answer: AdminAnswer) {
        self.reply(asker, Reply::Admin(Box::new(answer)));
    }

    pub fn send(&mut self, to: NodeId, message: Peer) {
        self.outputs.push(Output::Keeper(to, PeerMessage(message)));
    }

    /// `silences` counts the times that this message has gone unanswered. Every other time it goes
    /// to the followers, which know of a newer leader if there is one. A lane that has just
    /// started knows of no leader, and asks them all, as any one of them may be down.
    pub fn send_to_leader(&mut self, shard: ShardId, silences: u32, message: Peer) {
        let known = self.leaders.of(shard).map(|known| known.leader);
        if let Some(leader) = known.filter(|_| silences.is_multiple_of(2)) {
            return self.send(leader, message);
        }
        let view = self.view.clone();
        for node in view.replicas(shard).filter(|node| Some(*node) != known) {
            self.send(node, message.clone());
        }
    }

    /// To `keeper` or else to the receiving shard's leader, round a broken link if a way is known.
    pub fn send_stream(&mut self, keeper: Option<NodeId>, silences: u32, envelope: Envelope) {
        if self.held_streams.contains(&envelope.from) {
            return;
        }
        let target = keeper.or_else(|| Some(self.leaders.of(envelope.to)?.leader));
        let Some(target) = target.filter(|_| silences.is_multiple_of(2)) else {
            target.into_iter().for_each(|silent| self.detours.forget(silent));
            return self.send_to_leader(envelope.to, silences, Peer::Stream(envelope));
        };
        match self.detours.via(target) {
            Some(via) => self.send(
                via,
                Peer::Relayed { origin: self.node, target, envelope: Box::new(envelope) },
            ),
            None => self.send(target, Peer::Stream(envelope)),
        }
    }

    /// Offers the directory a change whose only answer is the next view.
    pub fn suggest(&mut self, change: Change, silences: u32) {
        self.offer_change(u64::MAX, change, silences);
    }

    pub fn offer_change(&mut self, number: u64, change: Change, silences: u32) {
        let (change, lineage) = (Box::new(change), self.view_trust.lineage());
        let message = Peer::Change { number, change, lineage };
        self.send_to_leader(ShardId::DIRECTORY, silences, message);
    }

    pub fn send_to_worker(&mut self, worker: NodeId, message: ToWorker) {
        self.outputs.push(Output::Worker(worker, message));
    }

    /// To every keeper, this one included.
    pub fn broadcast(&mut self, message: &Peer) {
        let view = self.view.clone();
        view.with_role(Role::Keeper).for_each(|(node, _)| self.send(node, message.clone()));
    }

    /// Whether this is the lane that the shard's messages are routed to.
    pub fn speaks_for(&self, shard: ShardId) -> bool {
        self.lane.0.lane_of(shard) == self.lane.1
    }

    pub fn announce(&mut self, leadership: Leadership) {
        self.learn_leader(leadership);
        self.broadcast(&Peer::Leader(Sealed::new(leadership)));
    }

    /// For what this lane's own replica has heard from its leader.
    pub fn learn_leader(&mut self, leadership: Leadership) {
        self.hear_of_leader(leadership.leader, leadership);
    }

    pub fn hear_of_leader(&mut self, from: NodeId, leadership: Leadership) {
        let shard = leadership.shard;
        // A keeper that wrongly took itself for the leader could be told better by nobody.
        let is_hearsay_of_self = leadership.leader == self.node && from != self.node;
        if is_hearsay_of_self
            || !self.view.placement.contains_key(&shard)
            || !self.leaders.hear(from, leadership)
        {
            return;
        }
        self.news.new_leaders.push(shard);
        if self.speaks_for(shard) {
            let tell = |client: &ClientId| Output::Client(*client, ToClient::Leader(leadership));
            self.outputs.extend(self.subscribers.iter().map(tell));
        }
    }

    pub fn knows_leader(&self, shard: ShardId) -> bool {
        self.leaders.of(shard).is_some()
    }

    /// For someone who has wrongly taken this lane for the shard's leader.
    pub fn other_leader(&self, shard: ShardId) -> Option<Leadership> {
        self.leaders.of(shard).filter(|known| known.leader != self.node)
    }

    pub fn publish_view(&mut self, view: Arc<View>, seal: Seal) {
        self.news.published = Some((view, seal));
    }

    pub fn resign(&mut self, shard: ShardId) {
        self.news.resigned.push(shard);
    }
}
