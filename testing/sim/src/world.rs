//! Virtual time, and the processes that live in it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rand::Rng;
use twinrun_proto::{Moment, Name, NodeId, Now, Seal, Timestamp};

use crate::Dice;
use crate::hosts::Chore;
use crate::network::{Network, Packet};
use crate::outside::BankCall;

/// The wall clock when a simulation starts: the first second of 2026.
pub const EPOCH: Timestamp = Timestamp(1_767_225_600_000_000);

/// A keeper, a worker or a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Host(pub(crate) u16);

/// One thread of a host. Only keepers have more than one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Port {
    pub host: Host,
    pub lane: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    Running,
    Paused,
    /// The process is gone, and its machine refuses connections.
    Killed,
    /// The machine is silent.
    PoweredOff,
}

pub(crate) struct Process {
    pub name: Name,
    pub id: NodeId,
    pub status: Status,
    /// Counts its starts.
    pub life: u16,
    /// Counts the times that all its links broke.
    pub links: u16,
    pub started: Moment,
    pub paused_at: Moment,
    pub skew_us: i64,
    /// How far its monotonic clock has jumped ahead.
    pub leap: Duration,
    /// What came while it was paused.
    pub backlog: Vec<(Port, Mail)>,
    /// When each of its threads is next woken.
    pub wakes: Vec<Moment>,
}

/// What a process is handed.
pub(crate) enum Mail {
    /// From another lane of the same keeper.
    Survey(twinrun_keeper::Survey),
    Packet(Packet),
    /// Its links to this host broke, or one could not be made.
    Lost {
        host: Host,
        refused: bool,
    },
    Chore(Chore),
    Wake,
}

pub(crate) enum Event {
    Turn(crate::programs::ProgramId),
    MoveHistory,
    /// A keeper that waits to be admitted asks its peers.
    AskAround(Host),
    /// Dropped unless the process is still in this life.
    Mail {
        to: Port,
        life: u16,
        mail: Mail,
    },
    Arrival(Packet),
    Bank(BankCall),
}

pub(crate) struct World {
    pub now: Moment,
    pub dice: Dice,
    pub processes: Vec<Process>,
    pub network: Network,
    /// A digest of the time and order of all events so far. Equal runs have equal ones.
    pub fingerprint: Seal,
    pub events: u64,
    /// The time, order of scheduling and slot of each event to come.
    agenda: BinaryHeap<Reverse<(Moment, u64, usize)>>,
    slots: slab::Slab<Event>,
    scheduled: u64,
}

impl Host {
    pub(crate) fn port(self, lane: u16) -> Port {
        Port { host: self, lane }
    }

    pub(crate) fn index(self) -> usize {
        self.0.into()
    }
}

impl Process {
    pub fn begin_life(&mut self, started: Moment) {
        (self.status, self.started, self.life) = (Status::Running, started, self.life + 1);
        self.wakes.fill(Moment::NEVER);
    }

    pub fn is_alive(&self) -> bool {
        matches!(self.status, Status::Running | Status::Paused)
    }
}

impl World {
    pub fn new(dice: Dice, network: Network) -> Self {
        let (now, processes, fingerprint, events, agenda, slots, scheduled) = Default::default();
        Self { now, dice, processes, network, fingerprint, events, agenda, slots, scheduled }
    }

    pub fn add_host(&mut self, name: Name, threads: u16) -> Host {
        let (host, id) = (Host(self.processes.len() as u16), NodeId::of(&name));
        self.network.hosts.insert(id, host);
        let (status, wakes) = (Status::Killed, vec![Moment::NEVER; threads.into()]);
        let (life, links, started, paused_at, skew_us, leap, backlog) = Default::default();
        let process = Process {
            name,
            id,
            status,
            life,
            links,
            started,
            paused_at,
            skew_us,
            leap,
            backlog,
            wakes,
        };
        self.processes.push(process);
        host
    }

    pub fn process(&self, host: Host) -> &Process {
        &self.processes[host.index()]
    }

    pub fn process_mut(&mut self, host: Host) -> &mut Process {
        &mut self.processes[host.index()]
    }

    /// What a host's own clocks read.
    pub fn clocks(&self, host: Host) -> Now {
        let Process { started, skew_us, leap, .. } = self.process(host);
        let wall = Timestamp((EPOCH.0 + self.now.0).saturating_add_signed(*skew_us));
        Now { moment: Moment(self.now.0 - started.0) + *leap, wall }
    }

    /// Mostly near `typical`, with a long tail.
    pub fn about(&mut self, typical: Duration) -> Duration {
        if self.network.is_steady {
            return typical.mul_f32(self.dice.random_range(0.9..1.1));
        }
        let tail = if self.dice.random_ratio(1, 50) { 10.0 } else { 1.5 };
        typical.mul_f32(self.dice.random_range(0.5..tail))
    }

    pub fn schedule(&mut self, at: Moment, event: Event) {
        self.scheduled += 1;
        self.agenda.push(Reverse((at, self.scheduled, self.slots.insert(event))));
    }

    pub fn post(&mut self, after: Duration, to: Port, mail: Mail) {
        let life = self.process(to.host).life;
        self.schedule(self.now + after, Event::Mail { to, life, mail });
    }

    pub fn remind(&mut self, after: Duration, to: Port, chore: Chore) {
        self.post(after, to, Mail::Chore(chore));
    }

    /// Wakes a thread no later than this reading of its own monotonic clock.
    pub fn wake_at(&mut self, port: Port, moment: Moment) {
        // Even work that is due at once takes a little time.
        let after = (moment - self.clocks(port.host).moment).max(Duration::from_micros(20));
        let at = self.now + after;
        let wake = &mut self.process_mut(port.host).wakes[usize::from(port.lane)];
        if moment != Moment::NEVER && at < *wake {
            *wake = at;
            self.post(after, port, Mail::Wake);
        }
    }

    /// Whether a wake is the one that its thread waits for, and not one that was moved up.
    pub fn take_wake(&mut self, port: Port) -> bool {
        let now = self.now;
        let wake = &mut self.process_mut(port.host).wakes[usize::from(port.lane)];
        let is_due = *wake <= now;
        if is_due {
            *wake = Moment::NEVER;
        }
        is_due
    }

    /// Moves time on to the next event, or to `limit` if none comes by then.
    pub fn advance(&mut self, limit: Moment) -> Option<Event> {
        if self.agenda.peek().is_none_or(|Reverse((at, ..))| *at > limit) {
            self.now = self.now.max(limit);
            return None;
        }
        let Reverse((at, order, slot)) = self.agenda.pop()?;
        self.now = at;
        self.events += 1;
        self.fingerprint = self.fingerprint.then(Seal(at.0 << 24 ^ order));
        Some(self.slots.remove(slot))
    }
}
