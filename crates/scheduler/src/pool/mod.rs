//! The workers that one scheduler talks to.
//!
//! | Part | Job |
//! | --- | --- |
//! | `ring` | which workers are in reach |
//! | `worker` | what is known of each |
//! | `patience` | how long they are waited for |
//! | `draw`, `order`, `bookings` | which of them get a batch |
//! | `clocks` | whether their clocks bear out the keeper's |
//! | `shared` | which tables of shared data they have |

mod bookings;
mod clocks;
mod draw;
mod order;
mod patience;
mod ring;
mod shared;
mod worker;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use bookings::Bookings;
pub use draw::{Demand, Shortage};
pub use order::Cost;
use patience::Patience;
use ring::{LEAST_REACH, Listed, Ring};
use smallvec::SmallVec;
use twinrun_proto::admin::Health;
use twinrun_proto::outcome::{AttemptId, Member};
use twinrun_proto::view::View;
use twinrun_proto::worker::{FromWorker, ToWorker};
use twinrun_proto::{Incarnation, MachineId, Moment, NodeId, Now, ShardId};
pub use worker::Worker;

use super::clock::Clock;
use crate::Config;
use crate::timing::{
    AVOID_ACCUSED, BACKLOG_WARNING, CUT_OFF_AFTER, HEARTBEAT, LINGER, PATIENCE_REFRESH, PING_AGAIN,
};

pub struct Pool {
    pub clock: Clock,
    pub patience: Patience,
    keeper: NodeId,
    thread: u16,
    view: Arc<View>,
    ring: Ring,
    bookings: Bookings,
    workers: BTreeMap<NodeId, Worker>,
    patience_set: Moment,
    next_heartbeat: Moment,
    last_survey: Option<Moment>,
    /// Rotates the choice among equally good workers.
    turn: u64,
    packed: order::PackedCrew,
    attempts: u64,
    pub lacks_of_shared: u64,
    /// Since when work has been waiting for workers.
    backlog_since: Option<Moment>,
    /// Since when it has reached too few workers for a crew, although the view has enough.
    short_since: Option<Moment>,
    /// False only if no worker is skewed. It spares each input a look at every worker.
    may_be_skewed: bool,
    /// False only if no table of shared data is underway. It spares each message a look at its worker.
    may_be_supplying: bool,
    outbox: Vec<(NodeId, ToWorker)>,
}

impl Pool {
    pub fn new(config: &Config, view: Arc<View>, now: Now) -> Self {
        let mut pool = Self {
            clock: Clock::new(now),
            keeper: config.keeper,
            thread: config.thread,
            view: view.clone(),
            ring: Ring::new(&view, config.keeper),
            bookings: config.bookings.clone(),
            workers: BTreeMap::new(),
            patience: Patience::new(),
            patience_set: now.moment,
            next_heartbeat: now.moment + HEARTBEAT,
            last_survey: None,
            turn: 0,
            packed: Default::default(),
            attempts: 0,
            lacks_of_shared: 0,
            backlog_since: None,
            short_since: None,
            may_be_skewed: false,
            may_be_supplying: false,
            outbox: Vec::new(),
        };
        pool.set_view(view);
        pool
    }

    pub fn set_view(&mut self, view: Arc<View>) {
        self.ring = Ring::new(&view, self.keeper);
        self.workers.retain(|node, _| view.nodes.contains_key(node));
        for worker in self.workers.values_mut() {
            let Member { node, machine } = worker.member;
            worker.place = self.ring.find(&view, node).map_or(worker.place, |it| it.place);
            if view.is_quarantined(machine) {
                worker.handle_quarantine();
            } else if view.remands.get(&machine) != self.view.remands.get(&machine) {
                worker.suspected_until =
                    worker.suspected_until.max(self.clock.now() + AVOID_ACCUSED);
            }
        }
        self.view = view;
        self.restock();
        self.clock.wake_now();
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn keeper(&self) -> NodeId {
        self.keeper
    }

    /// The machine that this keeper runs on, once it has joined.
    pub fn machine(&self) -> Option<MachineId> {
        self.view.nodes.get(&self.keeper).map(|node| node.machine_id())
    }

    pub fn copies(&self) -> usize {
        usize::from(self.view.shape.copies)
    }

    pub fn now(&self) -> Moment {
        self.clock.now()
    }

    pub fn get(&self, node: NodeId) -> Option<&Worker> {
        self.workers.get(&node)
    }

    pub fn processes(&self) -> impl Iterator<Item = (NodeId, Incarnation)> {
        self.workers.iter().filter_map(|(node, worker)| Some((*node, worker.process?)))
    }

    pub fn update(&mut self, node: NodeId, change: impl FnOnce(&mut Worker)) {
        self.workers.get_mut(&node).map(change);
    }

    /// One counter serves every shard, and a term has one leader, so no ID is used twice.
    pub fn new_attempt(&mut self, shard: ShardId, term: u64) -> AttemptId {
        self.attempts += 1;
        AttemptId { shard, term, number: self.attempts }
    }

    pub fn next_attempt(&self) -> u64 {
        self.attempts + 1
    }

    /// Says so in the log when work keeps finding no workers.
    pub fn note_backlog(&mut self, waiting: bool) {
        let now = self.now();
        if waiting && self.backlog_since.is_none() {
            self.clock.wake_by(now + PING_AGAIN.first);
        }
        self.backlog_since = waiting.then(|| self.backlog_since.unwrap_or(now));
        if self.backlog_since.take_if(|since| now - *since > BACKLOG_WARNING).is_some() {
            let ready = self
                .workers
                .values()
                .filter(|w| w.is_ready(now, self.patience.for_answers()))
                .count();
            tracing::warn!(
                thread = self.thread,
                ready,
                needed = self.copies(),
                "handlers wait for workers of the active build (see `twinrun build`)"
            );
        }
    }

    pub fn send(&mut self, node: NodeId, message: ToWorker) {
        if self.may_be_supplying {
            return self.send_in_turn(node, message);
        }
        self.outbox.push((node, message));
    }

    pub fn has_output(&self) -> bool {
        !self.outbox.is_empty()
    }

    pub fn drain_output(&mut self, mut send: impl FnMut(NodeId, ToWorker)) {
        self.outbox.drain(..).for_each(|(node, message)| send(node, message));
    }

    /// Returns the ping's number.
    pub fn ping(&mut self, node: NodeId) -> u64 {
        let Some(number) = self.number_ping(node) else { return 0 };
        self.send(node, ToWorker::Ping(number));
        number
    }

    /// Starts a ping that the caller sends.
    pub fn number_ping(&mut self, node: NodeId) -> Option<u64> {
        let worker = self.workers.get_mut(&node)?;
        let number = worker.next_ping(&self.clock);
        self.clock.wake_by(worker.reping_at(PING_AGAIN.longest).unwrap_or(Moment::NEVER));
        Some(number)
    }

    /// Pings every worker that has been quiet `since`, unless that was done since then.
    pub fn survey(&mut self, since: Moment) {
        if self.last_survey.is_none_or(|last| last < since) {
            self.last_survey = Some(self.now());
            self.ping_each(|worker| worker.heard < since && worker.unanswered_since().is_none());
        }
    }

    /// Whether a worker has ignored a ping for `limit`. One is sent after `quiet` of silence.
    pub fn is_silent(&mut self, node: NodeId, quiet: Duration, limit: Duration) -> bool {
        let Some(worker) = self.workers.get(&node) else { return true };
        if let Some(since) = worker.unanswered_since() {
            return self.clock.reached(since + limit);
        }
        if self.clock.reached(worker.heard + quiet) {
            self.ping(node);
            self.clock.wake_by(self.clock.now() + limit.min(quiet));
        }
        false
    }

    /// Gives a worker no more work until it has caught up, and then rests it.
    pub fn lapse(&mut self, node: NodeId, since: Moment) {
        if self.workers.get_mut(&node).is_some_and(|worker| worker.lapse(since)) {
            self.ping(node);
        }
    }

    /// Uses a worker only as a last resort for `span`. Zero clears it of suspicion.
    pub fn suspect(&mut self, node: NodeId, span: Duration) {
        let until = self.now() + span;
        self.update(node, |worker| worker.suspected_until = until);
    }

    pub fn handle_message(&mut self, from: NodeId, message: &FromWorker) {
        let Some(worker) = self.workers.get_mut(&from) else { return };
        // Effects have a thread of their own, which goes on while the one for links is stalled.
        if !matches!(message, FromWorker::ClaimReport(_)) {
            worker.handle_message(self.clock.now());
        }
        if let FromWorker::Pong(pong) = message
            && pong.member.node == from
            && pong.is_intact()
        {
            let (epoch, skewed) = (worker.epoch, worker.skewed);
            worker.handle_pong(&self.clock, pong);
            if worker.epoch != epoch || worker.probe.is_some() {
                self.clock.wake_now();
            }
            if worker.skewed && !skewed {
                self.may_be_skewed = true;
                // Only the others can say whether it is their clock or ours.
                self.survey(self.now());
            }
            if self.may_be_supplying {
                self.go_on_supplying(from);
            }
        }
    }

    pub fn handle_link_lost(&mut self, node: NodeId, refused: bool) {
        if let Some(worker) = self.workers.get_mut(&node) {
            let was_up = worker.process.is_some();
            worker.handle_link_lost(self.clock.now(), refused);
            self.clock.wake_now();
            if was_up {
                self.ping(node);
                self.restock();
            }
        }
    }

    pub fn review(&mut self) {
        let now = self.now();
        if self.clock.reached(self.next_heartbeat) {
            self.beat();
        }
        let pause = self.longest_pause_for_lost();
        self.ping_each(|worker| worker.reping_at(pause).is_some_and(|at| at <= now));
        let repings = self.workers.values().filter_map(|worker| worker.reping_at(pause));
        self.clock.wake_by(repings.min().unwrap_or(Moment::NEVER));
        self.may_be_skewed = self.may_be_skewed && self.workers.values().any(|it| it.skewed);
        self.short_since = self.is_short().then(|| self.short_since.unwrap_or(now));
        if let Some(since) = self.short_since {
            self.clock.reached(since + CUT_OFF_AFTER);
        }
        if now - self.patience_set >= PATIENCE_REFRESH {
            let in_service = self.workers.values().filter(|worker| !worker.is_out(now));
            self.patience.observe(in_service.filter_map(|worker| worker.recent_lag(now)).collect());
            self.patience_set = now;
        }
    }

    /// Each ping of a lost worker is a dial, whose failure wakes every lane. So however many are lost,
    /// only a few are tried in each pause, unless work waits for workers.
    fn longest_pause_for_lost(&self) -> Duration {
        let lost = self.workers.values().filter(|worker| worker.is_lost()).count();
        let turns = if self.backlog_since.is_some() { 1 } else { lost.div_ceil(LEAST_REACH) };
        PING_AGAIN.longest * turns.max(1) as u32
    }

    pub fn is_cut_off(&self) -> bool {
        self.short_since.is_some_and(|since| self.now() - since >= CUT_OFF_AFTER) && self.is_short()
    }

    fn is_short(&self) -> bool {
        let (now, active) = (self.now(), self.view.builds.active);
        let reached = self.workers.values().filter(|it| it.build == active && it.is_reached(now));
        // A worker that is too far from this keeper's clock may be near enough to another keeper's.
        let reached = reached.filter(|it| !it.skewed);
        let listed = self.ring.listed.iter().filter(|listed| listed.build == active);
        !self.are_a_crew(reached.map(|it| it.member)) && self.are_a_crew(listed.map(|it| it.member))
    }

    /// Whether these workers are on enough machines.
    fn are_a_crew(&self, mut workers: impl Iterator<Item = Member>) -> bool {
        let mut machines = SmallVec::<[MachineId; 3]>::new();
        workers.any(|Member { machine, .. }| {
            machines.extend(Some(machine).filter(|it| !machines.contains(it)));
            machines.len() == self.copies()
        })
    }

    pub fn is_gone(&mut self, node: NodeId, process: Incarnation) -> bool {
        let Some(listed) = self.ring.find(&self.view, node) else { return false };
        self.admit(listed);
        if let Some(ended) = self.workers.get(&node).and_then(|worker| worker.has_ended(process)) {
            return ended;
        }
        let now = self.now();
        self.update(node, |worker| {
            worker.watch_from_now(process);
            worker.last_drawn = now;
        });
        self.ping(node);
        false
    }

    /// How many workers in the whole cluster are not known to be out of service.
    pub fn in_service(&self) -> usize {
        self.ring.listed.iter().filter(|listed| !self.is_out(listed.member.node)).count()
    }

    fn is_out(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|worker| worker.is_out(self.now()))
    }

    /// How many workers have been heard from `since`.
    pub fn heard_since(&self, since: Moment) -> usize {
        self.workers.values().filter(|worker| worker.heard >= since).count()
    }

    pub fn health(&self) -> Vec<(NodeId, Health)> {
        let health = |worker: &Worker| match self.view.is_quarantined(worker.member.machine) {
            true => Health::Quarantined,
            false => worker.health(self.now()),
        };
        self.workers.iter().map(|(node, worker)| (*node, health(worker))).collect()
    }

    /// Brings into reach enough live workers of each build, and lets go of idle extras.
    fn restock(&mut self) {
        let now = self.now();
        let wanted = self.ring.within_reach(|node| self.is_out(node));
        self.workers.retain(|node, worker| {
            let in_use = worker.load > 0 || now - worker.last_drawn < LINGER;
            in_use || wanted.iter().any(|listed| listed.member.node == *node)
        });
        wanted.into_iter().for_each(|listed| self.admit(listed));
    }

    fn admit(&mut self, Listed { member, build, place }: Listed) {
        if !self.workers.contains_key(&member.node) {
            let booked = self.bookings.of(member.node);
            self.workers.insert(member.node, Worker::new(member, build, place, booked, self.now()));
            self.ping(member.node);
        }
    }

    /// Pings the workers whose turn it is, a few at a time so that a large pool causes no burst.
    /// Busy ones are pinged too, as only a pong shows a worker's clock.
    fn beat(&mut self) {
        self.ring.narrow(self.now());
        self.restock();
        let beats = self.workers.len().div_ceil(LEAST_REACH).max(1);
        self.next_heartbeat = self.now() + HEARTBEAT / beats as u32;
        self.clock.wake_by(self.next_heartbeat);
        let answering = self.workers.values().filter(|it| it.unanswered_since().is_none());
        let mut turns: Vec<_> = answering.map(|it| (it.last_ping(), it.member.node)).collect();
        turns.sort_unstable();
        turns.into_iter().take(LEAST_REACH).for_each(|(_, node)| _ = self.ping(node));
    }

    fn ping_each(&mut self, wanted: impl Fn(&Worker) -> bool) {
        let due = self.workers.iter().filter(|(_, worker)| wanted(worker));
        for node in due.map(|(node, _)| *node).collect::<Vec<_>>() {
            self.ping(node);
        }
    }
}
