//! A keeper process: real lanes on a virtual disk.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use twinrun_keeper::arrival::Arrival;
use twinrun_keeper::{
    Archiving, Bookings, ClientId, Config, Forked, Input, Lane, Output, Router, ViewRank,
};
use twinrun_proto::client::Ask;
use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::version::Versions;
use twinrun_proto::view::View;
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{Incarnation, Moment, Now};

use super::Chore;
use crate::Feature;
use crate::disk::{Image, LaneDisk, SharedDrive};
use crate::network::{Message, Packet};
use crate::plan::Plan;
use crate::world::{Host, Mail, Port, World};

pub struct Keeper {
    pub host: Host,
    pub drive: SharedDrive,
    pub faults: Faults,
    /// Of the build that it starts with.
    pub versions: Versions,
    /// Whether its rows or its messages were ever made wrong.
    pub was_corrupt: bool,
    /// Set while it waits to be admitted, on a disk that is away from home.
    pub arrival: Option<Arrival>,
    /// For its next start.
    pub was_called_moved: bool,
    /// Empty while the process is down.
    threads: Vec<Thread>,
    router: Router,
    clients: BTreeSet<u64>,
    is_saving: bool,
    /// Of the view that this process last saved.
    saved_rank: ViewRank,
    /// While this is set, no view reaches its disk.
    pub holds_back_views: bool,
    /// Whether it takes a complaint as it does an administrator's.
    pub believes_clients: bool,
}

struct Thread {
    lane: Lane,
    is_syncing: bool,
}

/// A keeper's process in a snapshot of its machine, with the writes that were on their way to its disk.
pub struct FrozenKeeper {
    threads: Vec<Thread>,
    router: Router,
    drive: SharedDrive,
}

impl FrozenKeeper {
    pub fn image(&self) -> Image {
        self.drive.lock().image.clone()
    }
}

impl Keeper {
    pub fn new(host: Host, faults: Faults) -> Self {
        let (drive, was_corrupt, threads, clients, is_saving) = Default::default();
        Self {
            host,
            drive,
            faults,
            versions: Versions::OF_THIS_BUILD,
            was_corrupt,
            arrival: None,
            was_called_moved: false,
            threads,
            router: Router::new(1),
            clients,
            is_saving,
            saved_rank: ViewRank::default(),
            holds_back_views: false,
            believes_clients: true,
        }
    }

    pub fn start(&mut self, world: &mut World, plan: &Plan, founding: &Arc<View>) {
        let view = self.drive.lock().image.view.clone().unwrap_or_else(|| founding.clone());
        let (node, incarnation) = (world.process(self.host).id, Incarnation(world.dice.random()));
        // A keeper may come back on a machine of another size.
        self.router = Router::new(world.dice.random_range(plan.least_lanes..=plan.most_lanes));
        let (bookings, forked): (Bookings, Forked) = Default::default();
        let last_erasure = twinrun_keeper::LastErasure::default();
        let round_trips = twinrun_keeper::RoundTrips::default();
        let store_forks = twinrun_keeper::StoreForks::default();
        self.drive.lock().fetches_ids = plan.has(Feature::Tickets) && world.dice.random();
        // Replicas' caches differ, and their verdicts must not.
        let cached_states = [Some(0), Some(0), Some(2), Some(8), None];
        self.drive.lock().cached_states = match plan.has(Feature::ColdStates) {
            true => cached_states[world.dice.random_range(0..cached_states.len())],
            false => None,
        };
        let is_on_probation = self.drive.lock().image.is_away();
        let was_called_moved = std::mem::take(&mut self.was_called_moved);
        for lane in self.router.lanes() {
            let (bookings, forked) = (bookings.clone(), forked.clone());
            let (seed, faults, tuning) =
                (world.dice.random(), self.faults.clone(), plan.tuning.clone());
            let router = self.router.clone();
            let config = Config {
                node,
                lane,
                router,
                bookings,
                forked,
                last_erasure: last_erasure.clone(),
                round_trips: round_trips.clone(),
                store_forks: store_forks.clone(),
                versions: self.versions,
                incarnation,
                is_on_probation,
                was_called_moved,
                archiving: if plan.has(Feature::Archive) {
                    Archiving::Always
                } else {
                    Archiving::ByPolicy
                },
                seed,
                faults,
                tuning,
            };
            let disk = Box::new(LaneDisk { drive: self.drive.clone(), lane });
            world.wake_at(self.host.port(lane), Moment(0));
            let lane = Lane::new(config, view.clone(), disk, world.clocks(self.host));
            self.threads.push(Thread { lane, is_syncing: false });
        }
    }

    pub fn stop(&mut self, world: &mut World) {
        self.drive.lock().crash(&mut world.dice);
        self.threads.clear();
        self.clients.clear();
        (self.is_saving, self.saved_rank) = (false, ViewRank::default());
    }

    pub fn freeze(&mut self) -> FrozenKeeper {
        let drive = std::mem::take(&mut self.drive);
        self.drive.lock().image = drive.lock().image.clone();
        FrozenKeeper {
            threads: std::mem::take(&mut self.threads),
            router: self.router.clone(),
            drive,
        }
    }

    pub fn thaw(&mut self, world: &mut World, frozen: FrozenKeeper) {
        (self.threads, self.router, self.drive) = (frozen.threads, frozen.router, frozen.drive);
        self.threads.iter_mut().for_each(|thread| thread.is_syncing = false);
        self.wake_all(world);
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

    /// Clients and keepers reach port 0. A worker answers the port of the lane that asked.
    pub fn handle(&mut self, world: &mut World, plan: &Plan, port: Port, mail: Mail) {
        let (own, all) = (port.lane..port.lane + 1, self.router.lanes());
        if !all.contains(&port.lane) {
            return;
        }
        let mut inputs = Vec::new();
        let lanes = match mail {
            Mail::Wake => return self.flush(world, plan, port),
            Mail::Packet(packet) => {
                let (lanes, input) = self.route(world, packet);
                inputs.push(input);
                lanes.unwrap_or(own)
            }
            Mail::Survey(survey) => {
                inputs.push(Input::Survey(survey));
                own
            }
            Mail::Lost { host, refused } => {
                let is_gone = |link: &u64| world.is_broken(*link, host, port.host);
                let gone = self.clients.extract_if(.., is_gone);
                inputs.extend(gone.map(|link| Input::ClientGone(ClientId(link))));
                let node = world.process(host).id;
                inputs.push(if refused { Input::Refused(node) } else { Input::LinkLost(node) });
                if world.process(host).name.starts_with("worker") { own } else { all }
            }
            Mail::Chore(Chore::Synced(ticket)) => {
                self.threads[usize::from(port.lane)].is_syncing = false;
                self.drive.lock().sync(port.lane, ticket);
                own
            }
            Mail::Chore(Chore::Listen(speaker)) => {
                inputs.extend(world.listen(speaker, self.host));
                all
            }
            Mail::Chore(Chore::Dial(peer)) => {
                inputs.push(world.dial(self.host, peer));
                own
            }
            Mail::Chore(Chore::Stalled(span)) => {
                inputs.push(Input::Stalled(span));
                all
            }
            Mail::Chore(Chore::Saved) => {
                self.is_saving = false;
                self.drive.lock().save();
                self.wake_all(world);
                own
            }
            Mail::Chore(_) => unreachable!("keepers have no other chores"),
        };
        let now = world.clocks(self.host);
        for number in lanes {
            let lane = &mut self.threads[usize::from(number)].lane;
            inputs.iter().for_each(|input| lane.handle(now, input.clone()));
            if let Some(work) = plan.input_work {
                lane.note_pass(Duration::ZERO, work * inputs.len() as u32);
            }
            if plan.batching.is_zero() {
                self.flush(world, plan, self.host.port(number));
            } else {
                world.wake_at(self.host.port(number), now.moment + plan.batching);
                // As a lane that polls between its beats does.
                if plan.forwards {
                    self.pass(world, self.host.port(number), Lane::forward);
                }
            }
        }
    }

    fn route(&mut self, world: &World, packet: Packet) -> (Option<Range<u16>>, Input) {
        let (link, node) = (packet.link(), world.process(packet.from.port.host).id);
        match packet.message {
            Message::Call(mut call) => {
                if let (Ask::Distrust(shard), false) = (&call.ask, self.believes_clients) {
                    call.ask = Ask::Doubt(*shard);
                }
                self.clients.insert(link);
                let newest = self.lanes().max_by_key(|lane| lane.view_rank()).map(Lane::view);
                let lanes = newest.map(|view| self.router.route_call(view, &call.ask));
                (lanes, Input::Client(ClientId(link), call))
            }
            Message::Peer(message) => {
                (Some(self.router.route_peer(&message)), Input::Keeper(node, message))
            }
            Message::FromWorker(message) => (None, Input::Worker(node, message)),
            Message::ToClient(_) | Message::ToWorker(_) => unreachable!("not for a keeper"),
        }
    }

    fn pass(&mut self, world: &mut World, port: Port, kind: fn(&mut Lane, Now, &mut Vec<Output>)) {
        let (lane, mut outputs) = (&mut self.threads[usize::from(port.lane)].lane, Vec::new());
        kind(lane, world.clocks(self.host), &mut outputs);
        for output in outputs {
            match output {
                Output::Lane(to, survey) => {
                    world.post(Duration::ZERO, self.host.port(to), Mail::Survey(survey));
                }
                output => send(world, lane.view(), port, output),
            }
        }
    }

    fn flush(&mut self, world: &mut World, plan: &Plan, port: Port) {
        if plan.forwards && !plan.batching.is_zero() {
            self.pass(world, port, Lane::log_ahead);
        }
        self.pass(world, port, Lane::flush);
        let Thread { lane, is_syncing, .. } = &mut self.threads[usize::from(port.lane)];
        world.wake_at(port, lane.next_wake());
        let mut drive = self.drive.lock();
        let is_unsaved = drive.image.view.is_none() || self.saved_rank < lane.view_rank();
        let saved = (is_unsaved && !self.holds_back_views).then(|| lane.view().clone());
        if saved.is_some() {
            (drive.image.view, self.saved_rank) = (saved.clone(), lane.view_rank());
        }
        if std::mem::take(&mut drive.owes_wake) {
            world.wake_at(port, world.clocks(self.host).moment + plan.sync);
        }
        if let Some(ticket) = drive.unsynced(port.lane).filter(|_| !*is_syncing && !drive.is_full) {
            *is_syncing = true;
            let slowed = self.faults.chance(FaultKind::SlowDisk, None).map_or(0, |hit| hit.ms);
            let takes = world.about(plan.sync) + Duration::from_millis(slowed.unsigned_abs());
            drive.sync_times.insert(port.lane, takes);
            world.remind(takes, port, Chore::Synced(ticket));
        }
        if drive.is_saving() && !self.is_saving && !drive.is_full {
            self.is_saving = true;
            let takes = world.about(plan.save);
            world.remind(takes, port, Chore::Saved);
        }
        let is_on_probation = drive.image.is_away();
        drop(drive);
        if is_on_probation && self.is_ready() {
            self.drive.lock().image.settle();
        }
        if let Some(view) = saved {
            let (now, input) = (world.clocks(self.host), Input::ViewSaved(view));
            self.threads.iter_mut().for_each(|thread| thread.lane.handle(now, input.clone()));
            self.wake_all(world);
        }
    }
}

fn note_claim(world: &mut World, message: &ToWorker) {
    let (key, token) = match message {
        ToWorker::Claim(claim) => {
            world.network.handed_claims.push((claim.statement.key, claim.proof.place));
            (claim.statement.key, claim.statement.token)
        }
        ToWorker::Inquire { token, key } => (*key, *token),
        _ => return,
    };
    world.network.claims.entry(key).or_default().insert(token);
}

fn send(world: &mut World, view: &View, lane: Port, output: Output) {
    let shared = lane.host.port(0);
    let (from, node, message) = match output {
        Output::Client(ClientId(link), message) => {
            return world.answer(shared, link, Message::ToClient(message));
        }
        Output::Keeper(node, message) => (shared, node, Message::Peer(message)),
        Output::Worker(node, message) => {
            note_claim(world, &message);
            (lane, node, Message::ToWorker(message))
        }
        Output::Lane(..) => unreachable!("it does not leave the keeper"),
    };
    // Only a node in the view has an address, and only a node of the right role takes the link.
    let role = view.nodes.get(&node).map(|node| node.role);
    let fits = role.is_some_and(|role| {
        (role == twinrun_proto::view::Role::Keeper) == matches!(message, Message::Peer(_))
    });
    if let Some(host) = world.network.hosts.get(&node).filter(|_| fits) {
        world.send(from, host.port(0), message);
    }
}
