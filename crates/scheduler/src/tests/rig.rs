//! One scheduler, its workers, the links between them and a directory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_proto::admin::{AdminAnswer, Health, LaneAsk};
use twinrun_proto::divergence::Divergence;
use twinrun_proto::fault::{Fault, FaultKind, Faults};
use twinrun_proto::view::{Change, Node, Role, Shape, View};
use twinrun_proto::worker::{FromWorker, ToWorker};
use twinrun_proto::{BuildId, Incarnation, Moment, NodeId, Now, Timestamp};

use super::host::Host;
use super::leader::{End, Invocation, Leader, step};
use super::ms;
use crate::Config;
use crate::{Ended, Scheduler};

const EPOCH: u64 = 1_800_000_000_000_000;

enum Packet {
    To(ToWorker),
    From(FromWorker),
    LinkLost { refused: bool },
}

pub struct Rig {
    pub scheduler: Scheduler,
    pub leader: Leader,
    pub hosts: Vec<Host>,
    pub view: View,
    pub faults: Faults,
    pub rng: ChaCha8Rng,
    pub moment: Moment,
    pub paused_until: Moment,
    pub skew_s: i64,
    /// The shares of messages that are lost and repeated.
    pub loss: f64,
    pub repeats: f64,
    /// The most that a message is delayed beyond the wire's own time. It may overtake others.
    pub jitter: Duration,
    /// The least time that a message takes.
    pub latency: Duration,
    /// Workers whose messages do not reach the keeper.
    pub muted: BTreeSet<usize>,
    /// If set, what ends is left here and not given to the leader.
    pub captured: Option<Vec<Ended>>,
    wire: BTreeMap<(Moment, u64), (usize, Packet)>,
    posted: u64,
}

pub fn node(name: &str, role: Role, machine: &str, build: Option<u64>) -> Node {
    let (name, machine, build) = (name.into(), machine.into(), build.map(BuildId));
    Node {
        name,
        role,
        address: "127.0.0.1:1".into(),
        machine,
        zone: None,
        build,
        versions: Default::default(),
    }
}

impl Rig {
    /// Each worker is a machine of its own, and runs build 1.
    pub fn new(copies: u8, workers: usize) -> Self {
        let keepers = ["k0", "k1", "k2"].map(|name| node(name, Role::Keeper, name, None));
        let view = View::founding(Shape { copies, shards: 64 }, keepers.into());
        let faults = Faults::new(0);
        let (keeper, incarnation) = (NodeId::of("k0"), Incarnation(1));
        let config = Config {
            keeper,
            thread: 0,
            incarnation,
            seed: [0; 32],
            bookings: Default::default(),
            faults: faults.clone(),
        };
        let now = Now { moment: Moment(0), wall: Timestamp(EPOCH) };
        let mut rig = Self {
            scheduler: Scheduler::new(&config, Arc::new(view.clone()), now),
            leader: Leader::default(),
            hosts: Vec::new(),
            view,
            faults,
            rng: ChaCha8Rng::seed_from_u64(1),
            moment: now.moment,
            paused_until: now.moment,
            skew_s: 0,
            loss: 0.0,
            repeats: 0.0,
            jitter: Duration::ZERO,
            latency: Duration::from_micros(100),
            muted: BTreeSet::new(),
            captured: None,
            wire: BTreeMap::new(),
            posted: 0,
        };
        (0..workers).for_each(|index| rig.add_worker(&format!("m{index}"), 1));
        rig.run_for(ms(10));
        rig
    }

    pub fn add_worker(&mut self, machine: &str, build: u64) {
        let index = self.hosts.len();
        let node = node(&format!("w{index}"), Role::Worker, machine, Some(build));
        self.hosts.push(Host::new(index, node.clone()));
        self.change(Change::Join(node));
    }

    pub fn change(&mut self, change: Change) {
        let now = self.now();
        twinrun_shard::directory::apply(&mut self.view, &change, now.wall).unwrap();
        self.scheduler.set_view(now, Arc::new(self.view.clone()));
    }

    /// As the keeper reads it.
    pub fn now(&self) -> Now {
        let wall = (EPOCH + self.moment.0).saturating_add_signed(self.skew_s * 1_000_000);
        Now { moment: self.moment, wall: Timestamp(wall) }
    }

    pub fn invoke(&mut self, key: &str, handler: &str, body: &str) -> usize {
        let now = self.now();
        let step = step(key, handler, body, self.leader.invocations.len());
        self.leader.invoke(&mut self.scheduler, now, step)
    }

    /// Invokes each of `handlers` once a millisecond, each time on a new entity.
    pub fn load(&mut self, handlers: &[&str], span: Duration) {
        for _ in 0..span.as_millis() {
            for handler in handlers {
                self.invoke(&self.leader.invocations.len().to_string(), handler, "1000");
            }
            self.run_for(ms(1));
        }
    }

    /// Runs until every invocation has ended.
    pub fn settle(&mut self) {
        let deadline = self.moment + Duration::from_secs(200);
        while self.leader.open > 0 {
            assert!(self.moment < deadline, "{} invocations never ended", self.leader.open);
            self.run_for(ms(1));
        }
    }

    pub fn assert_all_committed(&mut self) {
        self.settle();
        let other = self.leader.invocations.iter().find(|i| i.end != Some(End::Committed));
        assert_eq!(other.map(|invocation| &invocation.end), None);
    }

    pub fn total(&self, count: impl Fn(&Invocation) -> usize) -> usize {
        self.leader.invocations.iter().map(count).sum()
    }

    pub fn divergences(&self) -> usize {
        self.total(|invocation| invocation.past.diverged.len())
    }

    pub fn longest_wait(&self) -> Duration {
        self.leader.invocations.iter().map(|invocation| invocation.latency).max().unwrap()
    }

    pub fn inject(&mut self, worker: usize, kind: FaultKind, count: Option<u64>) {
        self.hosts[worker].faults.inject(Fault { count, ..Fault::always(kind) });
    }

    pub fn kill(&mut self, worker: usize) {
        self.hosts[worker].dead = true;
        self.post(worker, Packet::LinkLost { refused: false });
    }

    pub fn id(&self, worker: usize) -> NodeId {
        self.hosts[worker].node.id()
    }

    pub fn health(&self, worker: usize) -> Health {
        self.scheduler.health().into_iter().find(|(node, _)| *node == self.id(worker)).unwrap().1
    }

    pub fn quarantined(&self) -> Vec<usize> {
        let is_quarantined =
            |at: &usize| self.view.is_quarantined(self.hosts[*at].node.machine_id());
        (0..self.hosts.len()).filter(is_quarantined).collect()
    }

    pub fn reports(&self) -> Vec<Divergence> {
        match self.scheduler.answer(&LaneAsk::Divergences) {
            Some(AdminAnswer::Divergences(reports)) => reports,
            other => panic!("{other:?}"),
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        let until = self.moment + span;
        let mut turns_at_once = 0;
        loop {
            let packets = self.wire.iter().map(|((at, _), (_, packet))| self.arrival(*at, packet));
            let packet =
                packets.take(if self.moment < self.paused_until { usize::MAX } else { 1 }).min();
            let hosts = self.hosts.iter().map(Host::next_wake).chain(packet);
            let next = hosts.fold(self.scheduler.next_wake().max(self.paused_until), Moment::min);
            if next > until {
                return self.moment = until;
            }
            turns_at_once = if next <= self.moment { turns_at_once + 1 } else { 0 };
            assert!(turns_at_once < 1000, "the scheduler spins");
            self.moment = self.moment.max(next);
            self.turn();
        }
    }

    fn arrival(&self, at: Moment, packet: &Packet) -> Moment {
        if matches!(packet, Packet::To(_)) { at } else { at.max(self.paused_until) }
    }

    fn turn(&mut self) {
        // A keeper that wakes from a pause may well look at its timers before its sockets.
        if self.moment == self.paused_until {
            self.flush();
        }
        let due = self.wire.range(..(self.moment, u64::MAX));
        let due = due.filter(|((at, _), (_, packet))| self.arrival(*at, packet) <= self.moment);
        for key in due.map(|(key, _)| *key).collect::<Vec<_>>() {
            let (worker, packet) = self.wire.remove(&key).unwrap();
            let (now, node) = (self.now(), self.id(worker));
            match packet {
                Packet::To(_) if self.hosts[worker].dead => {
                    self.hosts[worker].refused_dials += 1;
                    self.post(worker, Packet::LinkLost { refused: true });
                }
                Packet::To(message) => self.hosts[worker].inbox.push_back(message),
                Packet::From(message) => self.scheduler.handle(now, node, message),
                Packet::LinkLost { refused } => self.scheduler.handle_link_lost(now, node, refused),
            }
        }
        for worker in 0..self.hosts.len() {
            let was_dead = self.hosts[worker].dead;
            let now = Now { moment: self.moment, wall: Timestamp(EPOCH + self.moment.0) };
            for message in self.hosts[worker].run(now) {
                if !self.muted.contains(&worker) {
                    self.transmit(worker, || Packet::From(message.clone()));
                }
            }
            if self.hosts[worker].dead && !was_dead {
                self.kill(worker);
            }
        }
        if self.moment >= self.paused_until {
            self.flush();
        }
    }

    fn flush(&mut self) {
        let (now, mut ended, mut outputs) = (self.now(), Vec::new(), Vec::new());
        self.scheduler.poll(now, &mut ended);
        match &mut self.captured {
            Some(captured) => captured.extend(ended),
            None => ended.into_iter().for_each(|e| self.leader.handle(&mut self.scheduler, now, e)),
        }
        self.scheduler.take_changes().into_iter().for_each(|change| self.change(change));
        self.scheduler.flush(now, |to, message| outputs.push((to, message)));
        for (to, message) in outputs {
            let worker =
                self.hosts.iter().position(|host| host.identity.member.node == to).unwrap();
            if matches!(message, ToWorker::Dispatch(_) | ToWorker::Preludes(_)) {
                self.hosts[worker].last_dispatch = self.moment;
            }
            self.transmit(worker, || Packet::To(message.clone()));
        }
    }

    fn transmit(&mut self, worker: usize, packet: impl Fn() -> Packet) {
        for chance in [1.0 - self.loss, self.repeats] {
            if self.rng.random_bool(chance) {
                self.post(worker, packet());
            }
        }
    }

    fn post(&mut self, worker: usize, packet: Packet) {
        let delay = self.latency + Duration::from_micros(20 * (worker as u64 % 5));
        let at = self.moment + delay + self.jitter.mul_f64(self.rng.random());
        self.posted += 1;
        self.wire.insert((at, self.posted), (worker, packet));
    }
}
