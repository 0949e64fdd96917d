//! A keeper process: real lanes on a virtual disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use twinrun_keeper::{ClientId, Config, Input, Lane, LaneAddress, Output};
use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::view::View;
use twinrun_proto::{Incarnation, Moment};

use super::Chore;
use crate::disk::{LaneDisk, SharedDrive};
use crate::network::{Message, Packet};
use crate::plan::Plan;
use crate::world::{Host, Mail, Port, World};

pub struct Keeper {
    pub host: Host,
    pub drive: SharedDrive,
    pub faults: Faults,
    /// Whether its rows or its messages were ever made wrong.
    pub was_corrupt: bool,
    /// Empty while the process is down.
    threads: Vec<Thread>,
    is_saving: bool,
}

struct Thread {
    lane: Lane,
    clients: BTreeSet<u64>,
    is_syncing: bool,
}

impl Keeper {
    pub fn new(host: Host, faults: Faults) -> Self {
        let (drive, was_corrupt, threads, is_saving) = Default::default();
        Self { host, drive, faults, was_corrupt, threads, is_saving }
    }

    pub fn start(&mut self, world: &mut World, plan: &Plan, founding: &Arc<View>) {
        let view = self.drive.lock().image.view.clone().unwrap_or_else(|| founding.clone());
        let (node, incarnation) = (world.process(self.host).id, Incarnation(world.dice.random()));
        for lane in 0..view.shape.lanes {
            let (seed, faults, tuning) =
                (world.dice.random(), self.faults.clone(), plan.tuning.clone());
            let config = Config { node, lane, incarnation, seed, faults, tuning };
            let disk = Box::new(LaneDisk { drive: self.drive.clone(), lane });
            world.wake_at(self.host.port(lane), Moment(0));
            let lane = Lane::new(config, view.clone(), disk, world.clocks(self.host));
            self.threads.push(Thread { lane, clients: BTreeSet::new(), is_syncing: false });
        }
    }

    pub fn stop(&mut self, world: &mut World) {
        self.drive.lock().crash(&mut world.dice);
        self.threads.clear();
        self.is_saving = false;
    }

    pub fn lanes(&self) -> impl Iterator<Item = &Lane> {
        self.threads.iter().map(|thread| &thread.lane)
    }

    pub fn is_ready(&self) -> bool {
        !self.threads.is_empty() && self.lanes().all(Lane::is_ready)
    }

    pub fn drain(&mut self, world: &mut World) {
        self.threads.iter_mut().for_each(|thread| thread.lane.drain());
        self.wake_all(world);
    }

    pub fn wake_all(&self, world: &mut World) {
        (0..self.threads.len() as u16).for_each(|n| world.wake_at(self.host.port(n), Moment(0)));
    }

    pub fn handle(&mut self, world: &mut World, plan: &Plan, port: Port, mail: Mail) {
        let now = world.clocks(self.host);
        let thread = &mut self.threads[usize::from(port.lane)];
        match mail {
            Mail::Wake => return self.flush(world, plan, port),
            Mail::Packet(packet) => {
                let input = thread.admit(world, packet);
                thread.lane.handle(now, input);
            }
            Mail::Lost { host, refused } => {
                let is_gone = |link: &u64| world.is_broken(*link, host, port.host);
                for link in thread.clients.extract_if(.., is_gone) {
                    thread.lane.handle(now, Input::ClientGone(ClientId(link)));
                }
                let node = world.process(host).id;
                let input = if refused { Input::Refused(node) } else { Input::LinkLost(node) };
                thread.lane.handle(now, input);
            }
            Mail::Chore(Chore::Synced(ticket)) => {
                thread.is_syncing = false;
                self.drive.lock().sync(port.lane, ticket);
            }
            Mail::Chore(Chore::Saved) => {
                self.is_saving = false;
                self.drive.lock().save();
                self.wake_all(world);
            }
            Mail::Chore(_) => unreachable!("keepers have no other chores"),
        }
        if plan.batching.is_zero() {
            self.flush(world, plan, port);
        } else {
            world.wake_at(port, now.moment + plan.batching);
        }
    }

    fn flush(&mut self, world: &mut World, plan: &Plan, port: Port) {
        let Thread { lane, is_syncing, .. } = &mut self.threads[usize::from(port.lane)];
        let mut outputs = Vec::new();
        lane.flush(world.clocks(self.host), &mut outputs);
        world.wake_at(port, lane.next_wake());
        for output in outputs {
            send(world, lane.view(), port, output);
        }

        let mut drive = self.drive.lock();
        if drive.image.view.as_ref().is_none_or(|saved| saved.version < lane.view().version) {
            drive.image.view = Some(lane.view().clone());
        }
        if std::mem::take(&mut drive.scan_ran_dry) {
            world.wake_at(port, world.clocks(self.host).moment + plan.sync);
        }
        if let Some(ticket) = drive.unsynced(port.lane).filter(|_| !*is_syncing && !drive.is_full) {
            *is_syncing = true;
            let slowed = self.faults.chance(FaultKind::SlowDisk, None).map_or(0, |hit| hit.ms);
            let takes = world.about(plan.sync) + Duration::from_millis(slowed.unsigned_abs());
            world.remind(takes, port, Chore::Synced(ticket));
        }
        if drive.is_saving() && !self.is_saving && !drive.is_full {
            self.is_saving = true;
            let takes = world.about(plan.save);
            world.remind(takes, port, Chore::Saved);
        }
    }
}

impl Thread {
    fn admit(&mut self, world: &World, packet: Packet) -> Input {
        let (link, from) = (packet.link(), packet.from.port);
        let node = world.process(from.host).id;
        match packet.message {
            Message::Call(call) => {
                self.clients.insert(link);
                Input::Client(ClientId(link), call)
            }
            Message::Peer(message) => Input::Keeper(LaneAddress { node, lane: from.lane }, message),
            Message::FromWorker(message) => Input::Worker(node, message),
            Message::ToClient(_) | Message::ToWorker(_) => unreachable!("not for a keeper"),
        }
    }
}

fn send(world: &mut World, view: &View, from: Port, output: Output) {
    let (node, lane, message) = match output {
        Output::Client(ClientId(link), message) => {
            return world.answer(from, link, Message::ToClient(message));
        }
        Output::Keeper(to, message) => (to.node, to.lane, Message::Peer(message)),
        Output::Worker(node, message) => (node, 0, Message::ToWorker(message)),
    };
    // Only a node in the view has an address, and only a node of the right role takes the link.
    let role = view.nodes.get(&node).map(|node| node.role);
    let fits = role.is_some_and(|role| {
        (role == twinrun_proto::view::Role::Keeper) == matches!(message, Message::Peer(_))
    });
    if let Some(host) = world.network.hosts.get(&node).filter(|_| fits && lane < view.shape.lanes) {
        world.send(from, host.port(lane), message);
    }
}
