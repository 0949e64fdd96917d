//! What the replicas and leaders of one lane share, and their ways of sending.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use smallvec::SmallVec;
use twinrun_proto::activity::Meter;
use twinrun_proto::admin::{AdminAnswer, Counters};
use twinrun_proto::client::{Leadership, Reply, ToClient};
use twinrun_proto::disk::Disk;
use twinrun_proto::proof::{Proven, Statement};
use twinrun_proto::stream::Receipt;
use twinrun_proto::view::{Role, View};
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{Moment, NodeId, Now, Seal, Sealed, ShardId, Timestamp};

use super::Callers;
use super::fitness::Fitness;
use crate::peer::{Peer, PeerMessage};
use crate::{ClientId, Config, Output};
use twinrun_scheduler::Scheduler;

/// Whoever waits for an answer, with the number that they gave their question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    Client(ClientId, u64),
    /// A keeper, which has offered the directory a change.
    Keeper(NodeId, u64),
    /// The balancer, which sees the result in the next view.
    Nobody,
}

pub struct Context {
    pub config: Config,
    pub now: Now,
    /// When the lane last woke much later than it meant to. Nobody is blamed for silence before it.
    pub resumed_at: Moment,
    pub view: Arc<View>,
    /// The seal that the directory's replicas gave the view. It is passed on, never made again.
    pub view_seal: Seal,
    pub rng: ChaCha12Rng,
    pub scheduler: Scheduler,
    pub disk: Box<dyn Disk>,
    /// The disk's state, read once a flush.
    pub synced: u64,
    pub is_disk_full: bool,
    pub fitness: Fitness,
    pub counters: Counters,
    pub meter: Meter,
    /// The latest leader heard of, for each shard of the cluster.
    pub leaders: BTreeMap<ShardId, Leadership>,
    pub subscribers: BTreeSet<ClientId>,
    pub callers: Callers,
    pub outputs: Vec<Output>,
    /// Shards whose leader has changed, for the lane to pass on.
    pub new_leaders: Vec<ShardId>,
    /// A view that this lane's directory replica has proven, for the lane to adopt and spread.
    pub published: Option<(Arc<View>, Seal)>,
}

impl Context {
    pub fn new(config: Config, view: Arc<View>, disk: Box<dyn Disk>, now: Now) -> Self {
        let mut rng = ChaCha12Rng::from_seed(config.seed);
        rng.set_stream(config.lane.into());
        let scheduling = twinrun_scheduler::Config {
            keeper: config.node,
            thread: config.lane,
            incarnation: config.incarnation,
            seed: rng.random(),
            bookings: config.bookings.clone(),
            faults: config.faults.clone(),
        };
        Self {
            scheduler: Scheduler::new(&scheduling, view.clone(), now),
            config,
            now,
            resumed_at: now.moment,
            view_seal: view.seal(),
            view,
            rng,
            disk,
            synced: 0,
            is_disk_full: false,
            fitness: Fitness::default(),
            counters: Counters::default(),
            meter: Meter::default(),
            leaders: BTreeMap::new(),
            subscribers: BTreeSet::new(),
            callers: Callers::default(),
            outputs: Vec::new(),
            new_leaders: Vec::new(),
            published: None,
        }
    }

    /// The time to log and to decide by. One machine's wrong clock must not reach an entity, whose
    /// time could then never be put back.
    pub fn wall(&self) -> Timestamp {
        self.scheduler.witnessed_time(self.now).map_or(self.now.wall, |time| time.at)
    }

    pub fn is_wall_confirmed(&self) -> bool {
        self.scheduler.witnessed_time(self.now).is_some()
    }

    /// Whether this lane should lead.
    pub fn is_fit(&self) -> bool {
        self.may_hold_shards() && !self.fitness.is_distrusted(self.now.moment)
    }

    /// A client's word has no part in this, so that no client can hold up a repair.
    pub fn may_hold_shards(&self) -> bool {
        self.fitness.is_fit(self.now.moment)
            && !self.is_disk_full
            && !self.view.draining.contains(&self.config.node)
            && !self.scheduler.clock_is_wrong()
    }

    pub fn reply(&mut self, asker: Asker, reply: Reply) {
        match (asker, reply) {
            (Asker::Client(client, number), reply) => {
                self.outputs.push(Output::Client(client, ToClient::Reply { number, reply }));
            }
            (Asker::Keeper(to, number), Reply::Admin(_)) => self.send(to, Peer::Changed { number }),
            (Asker::Keeper(to, _), Reply::NotLeader(Some(hint))) => {
                self.send(to, Peer::Leader(Sealed::new(hint)))
            }
            (Asker::Keeper(..) | Asker::Nobody, _) => {}
        }
    }

    /// One message for each client, however many of its calls the receipt is for.
    pub fn give_receipt(&mut self, mut askers: SmallVec<[Asker; 8]>, receipt: &Proven<Receipt>) {
        while let Some(&Asker::Client(client, _)) = askers.first() {
            let mut numbers = SmallVec::new();
            askers.retain(|asker| match *asker {
                Asker::Client(it, number) if it == client => {
                    numbers.extend(Some(number).filter(|_| numbers.last() != Some(&number)));
                    false
                }
                _ => true,
            });
            self.outputs.push(Output::Client(
                client,
                ToClient::Receipt { numbers, receipt: receipt.clone() },
            ));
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
    /// started knows of no leader, and asks all three, as any one of them may be down.
    pub fn send_to_leader(&mut self, shard: ShardId, silences: u32, message: Peer) {
        let known = self.leaders.get(&shard).map(|known| known.leader);
        if let Some(leader) = known.filter(|_| silences.is_multiple_of(2)) {
            return self.send(leader, message);
        }
        let view = self.view.clone();
        for node in view.replicas(shard).filter(|node| Some(*node) != known) {
            self.send(node, message.clone());
        }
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
        self.config.router.lane_of(shard) == self.config.lane
    }

    pub fn announce(&mut self, leadership: Leadership) {
        self.learn_leader(leadership);
        self.broadcast(&Peer::Leader(Sealed::new(leadership)));
    }

    /// Forgets a supposed leader that itself names another. Its term may have come from a damaged
    /// message, and then no true one would be news.
    pub fn note_denial(&mut self, by: NodeId, named: Leadership) {
        if named.leader != by && self.leaders.get(&named.shard).is_some_and(|it| it.leader == by) {
            self.leaders.remove(&named.shard);
        }
    }

    pub fn learn_leader(&mut self, leadership: Leadership) {
        let shard = leadership.shard;
        let is_news = self.leaders.get(&shard).is_none_or(|known| known.term < leadership.term);
        if !is_news || !self.view.placement.contains_key(&shard) {
            return;
        }
        self.leaders.insert(shard, leadership);
        self.new_leaders.push(shard);
        if self.speaks_for(shard) {
            let tell = |client: &ClientId| Output::Client(*client, ToClient::Leader(leadership));
            self.outputs.extend(self.subscribers.iter().map(tell));
        }
    }

    /// For someone who has wrongly taken this lane for the shard's leader.
    pub fn other_leader(&self, shard: ShardId) -> Option<Leadership> {
        self.leaders.get(&shard).copied().filter(|known| known.leader != self.config.node)
    }

    pub fn publish_view(&mut self, view: Arc<View>, seal: Seal) {
        self.published = Some((view, seal));
    }
}
