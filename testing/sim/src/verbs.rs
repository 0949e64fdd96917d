//! What a script or the nemesis can do to a cluster.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tracing::info;
use twinrun_client::calls::{Destination, Patience};
use twinrun_client::{Answer, Question};
use twinrun_keeper::PeerMessage;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, LaneAsk, LaneStatus, ShardAsk};
use twinrun_proto::client::{Ask, Call};
use twinrun_proto::fault::{Fault, FaultKind, Faults};
use twinrun_proto::view::{Change, ServicePolicy, View};
use twinrun_proto::{BuildId, Entity, Name, ShardId};

use crate::cluster::keeper_node;
use crate::hosts::{Client, Purpose, Worker};
use crate::network::Message;
use crate::workload::PATIENT;
use crate::world::Status;
use crate::{Cluster, Damage, Host, Image, Services, Weather, errands};

impl Cluster {
    pub fn pause(&mut self, host: Host) {
        if self.world.process(host).status == Status::Running {
            info!(host = %self.name(host), "fault: pause");
            self.world.process_mut(host).status = Status::Paused;
            self.world.process_mut(host).paused_at = self.world.now;
            self.expect_silence(&[host], &self.keepers());
        }
    }

    pub fn resume(&mut self, host: Host) {
        if self.world.process(host).status == Status::Paused {
            info!(host = %self.name(host), "fault: resume");
            self.world.process_mut(host).status = Status::Running;
            for (port, mail) in std::mem::take(&mut self.world.process_mut(host).backlog) {
                self.deliver(port, mail);
            }
            self.note_stall(host);
        }
    }

    /// Ends the process. Its machine closes its links and refuses new ones.
    pub fn kill(&mut self, host: Host) {
        if self.stop(host, Status::Killed) {
            info!(host = %self.name(host), "fault: kill");
            self.world.break_links(host);
        }
    }

    /// Kills a worker, and starts it without the file that it has saved.
    pub fn renew_worker(&mut self, host: Host) {
        self.kill(host);
        self.workers.iter_mut().filter(|it| it.host == host).for_each(|it| it.saved_fences.clear());
        self.restart(host);
    }

    /// Replaces the clients with ones that have seen no recovery.
    pub fn renew_clients(&mut self) {
        for client in &mut self.clients {
            let seed = self.world.dice.random();
            *client = Client::new(&mut self.world, client.host, self.founding.clone(), seed);
        }
    }

    /// Ends the process, and nobody is told.
    pub fn cut_power(&mut self, host: Host) {
        if self.stop(host, Status::PoweredOff) {
            info!(host = %self.name(host), "fault: power cut");
            self.expect_silence(&[host], &self.keepers());
        }
    }

    /// Starts a node, if it is down.
    pub fn restart(&mut self, host: Host) {
        if !self.world.process(host).is_alive() && !self.holds_back(host) {
            self.start_process(host);
        }
    }

    pub(crate) fn start_process(&mut self, host: Host) {
        if self.world.process(host).status == Status::PoweredOff {
            self.world.break_links(host);
        }
        self.head_events(|world| world.process(host).name.to_string());
        info!("a process starts");
        let now = self.world.now;
        self.world.process_mut(host).begin_life(now);
        match self.keepers.get_mut(host.index()) {
            Some(keeper) => {
                keeper.start(&mut self.world, &self.plan, &self.founding);
                let (versions, name) = (keeper.versions, self.name(host).clone());
                let node = keeper_node(&self.plan, name);
                self.change(Change::Join(twinrun_proto::view::Node { versions, ..node }));
                self.start_archiver(host);
            }
            None => self.start_worker(host),
        }
    }

    /// Asks a keeper to hand over all that it leads, or a worker to take no more work.
    pub fn drain(&mut self, host: Host) {
        info!(host = %self.name(host), "fault: drain");
        match self.keepers.get_mut(host.index()) {
            Some(keeper) => keeper.drain(&mut self.world),
            None => self.workers[host.index() - self.plan.keepers].drain(),
        }
    }

    /// Restarts a worker with another build of the same program.
    pub fn deploy(&mut self, worker: Host, build: BuildId) {
        if self.worker(worker).node.build.replace(build) != Some(build) {
            info!(host = %self.name(worker), "fault: a new build");
            self.kill(worker);
            self.restart(worker);
        }
    }

    /// Starts or stops moving every shard off a keeper.
    pub fn evacuate(&mut self, keeper: Host, is_draining: bool) {
        info!(host = %self.name(keeper), is_draining, "fault: evacuation");
        self.order(Change::Drain { keeper: self.name(keeper).clone(), is_draining });
    }

    pub fn set_bank_paused(&mut self, paused: bool) {
        let policy = ServicePolicy { paused, ..self.outside.policy };
        self.order(Change::SetService("bank".into(), policy));
    }

    /// Drops what the first hosts send to the second.
    pub fn block(&mut self, from: &[Host], to: &[Host]) {
        info!(?from, ?to, "fault: partition");
        self.expect_silence(from, to);
        let pairs = from.iter().flat_map(|from| to.iter().map(move |to| (*from, *to)));
        self.world.network.blocked.extend(pairs.filter(|(from, to)| from != to));
    }

    /// Cuts the link between two hosts, both ways.
    pub fn sever(&mut self, [one, other]: [Host; 2]) {
        if one != other {
            self.block(&[one], &[other]);
            self.block(&[other], &[one]);
        }
    }

    /// Cuts these hosts off from all other nodes, both ways. Clients still reach them.
    pub fn isolate(&mut self, hosts: &[Host]) {
        let mut others = self.nodes();
        others.retain(|host| !hosts.contains(host));
        self.block(hosts, &others);
        self.block(&others, hosts);
    }

    /// Cuts a keeper off from all but so many workers, both ways. It still reaches its peers.
    pub fn cut_from_workers(&mut self, keeper: Host, reached: usize) {
        let workers = self.workers().split_off(reached);
        self.block(&[keeper], &workers);
        self.block(&workers, &[keeper]);
    }

    /// Lets a script change messages between keepers, as JSON. It is told the sender and receiver.
    pub fn tamper(&mut self, mut change: impl FnMut(Host, Host, &mut serde_json::Value) + 'static) {
        self.intercept(move |from, to, message| {
            let Ok(mut json) = serde_json::to_value(&*message) else { return };
            change(from, to, &mut json);
            *message = serde_json::from_value(json).expect("a script leaves a message well formed");
        });
    }

    /// The same for every message, as one that holds a view has no JSON.
    pub fn intercept(&mut self, change: impl FnMut(Host, Host, &mut PeerMessage) + 'static) {
        self.world.network.tampering = Some(Box::new(change));
    }

    /// Keeps one shard's log from this keeper, until the next `tamper`.
    pub fn withhold_log(&mut self, shard: ShardId, keeper: Host) {
        self.withhold_logs(vec![shard], keeper);
    }

    pub fn withhold_logs(&mut self, shards: Vec<ShardId>, keeper: Host) {
        self.withhold_logs_on(shards, move |link| link.contains(&keeper));
    }

    /// Keeps one shard's log from all keepers, so that it alone has no leader until the next `tamper`.
    pub fn stop_shard(&mut self, shard: ShardId) {
        self.withhold_logs_on(vec![shard], |_| true);
    }

    fn withhold_logs_on(
        &mut self,
        shards: Vec<ShardId>,
        is_cut: impl Fn([Host; 2]) -> bool + 'static,
    ) {
        self.tamper(move |from, to, message| {
            let is_its_log =
                shards.iter().any(|it| message.pointer("/Replica/0") == Some(&it.0.into()))
                    && message.pointer("/Replica/1/Log").is_some();
            if is_its_log && is_cut([from, to]) {
                *message = "Pong".into();
            }
        });
    }

    /// Gives a keeper a message from another simulation, in the name of one of its peers.
    pub fn smuggle(&mut self, from: Host, to: Host, message: PeerMessage) {
        self.world.smuggle(from, to, message);
    }

    /// Sets the time that a message takes from one machine to another.
    pub fn set_latency(&mut self, latency: Duration) {
        self.world.network.latency = latency;
    }

    /// Sets how many bytes a second each link carries.
    pub fn set_bandwidth(&mut self, bandwidth: Option<u32>) {
        self.world.network.bandwidth = bandwidth;
    }

    /// Sets how many bytes a second one machine can send, on all its links together.
    pub fn set_uplink(&mut self, host: Host, bandwidth: Option<u32>) {
        self.world.network.narrow_uplink = bandwidth.map(|it| (host, it, self.world.now));
    }

    pub fn heal(&mut self) {
        info!("fault: heal");
        self.world.heal_network();
    }

    pub fn inject(&mut self, host: Host, fault: Fault) {
        info!(host = %self.name(host), ?fault, "fault: inject");
        if !matches!(fault.kind, FaultKind::Stall | FaultKind::SlowDisk) {
            self.note_corrupt(host);
        }
        self.faults(host).inject(fault);
    }

    pub fn clear_faults(&mut self, host: Host) {
        for fired in self.faults(host).list().iter().filter(|fired| fired.fired > 0) {
            info!("fault: {:?} fired", fired.fault.kind);
        }
        self.faults(host).clear();
    }

    pub fn set_services(&mut self, services: Services) {
        self.outside.services = services;
    }

    pub fn set_disk_full(&mut self, keeper: Host, is_full: bool) {
        let keeper = &self.keepers[keeper.index()];
        if std::mem::replace(&mut keeper.drive.lock().is_full, is_full) != is_full {
            info!(host = %self.name(keeper.host), is_full, "fault: full disk");
            keeper.wake_all(&mut self.world);
        }
    }

    /// All disks are full but for their reserves, as when a cluster has outgrown them.
    pub fn set_disks_on_reserve(&mut self, has_only_reserve: bool) {
        for keeper in &self.keepers {
            if std::mem::replace(&mut keeper.drive.lock().has_only_reserve, has_only_reserve)
                != has_only_reserve
            {
                info!(host = %self.name(keeper.host), has_only_reserve, "fault: only the reserve is left");
                keeper.wake_all(&mut self.world);
            }
        }
    }

    pub fn set_memory_full(&mut self, keeper: Host, is_full: bool) {
        info!(host = %self.name(keeper), is_full, "fault: full memory");
        self.keepers[keeper.index()].drive.lock().is_memory_full = is_full;
    }

    /// Keeps a keeper's views from reaching its disk, or lets them again.
    pub fn hold_back_views(&mut self, keeper: Host, holds_back: bool) {
        self.keepers[keeper.index()].holds_back_views = holds_back;
    }

    /// A copy of what is on a keeper's disk now.
    pub fn image(&self, keeper: Host) -> Image {
        self.keepers[keeper.index()].drive.lock().image.clone()
    }

    /// Cuts a keeper's power, and gives it another disk.
    pub fn swap_disk(&mut self, keeper: Host, image: Image) {
        self.cut_power(keeper);
        info!(host = %self.name(keeper), "fault: an old or empty disk");
        let taken = std::mem::replace(&mut self.keepers[keeper.index()].drive.lock().image, image);
        self.note_forgotten(keeper, &taken);
    }

    /// Only an entry can go bad under a running keeper, which holds its rows in memory.
    pub fn damage_disk(&mut self, keeper: Host, damage: Damage) {
        if damage != Damage::UnreadableEntry {
            self.cut_power(keeper);
        }
        info!(host = %self.name(keeper), "fault: {damage:?}");
        self.note_corrupt(keeper);
        self.record.damaged_disks.push(keeper);
        let sound = self.image(keeper);
        self.keepers[keeper.index()].drive.lock().image.damage(damage, &mut self.world.dice);
        if damage == Damage::TornLog {
            self.note_forgotten(keeper, &sound);
        }
    }

    /// So many of a keeper's next checkpoints run into damage, as when a merge finds some.
    pub fn spoil_checkpoints(&mut self, keeper: Host, count: u32) {
        info!(host = %self.name(keeper), count, "fault: spoiled checkpoints");
        self.note_corrupt(keeper);
        self.keepers[keeper.index()].drive.lock().checkpoints_to_spoil = count;
    }

    /// A running keeper loses all rows of one kind in this entity's shard, and nothing tells it so.
    pub fn lose_rows<K: twinrun_shard::rows::BookKey>(&mut self, keeper: Host, entity: &Entity) {
        info!(host = %self.name(keeper), "fault: lost rows");
        self.note_corrupt(keeper);
        let shard = self.newest_view().shard_of(entity);
        self.keepers[keeper.index()].drive.lock().rows_to_lose = Some((shard, K::PREFIX));
    }

    /// The same, for all rows of a table that is read by range.
    pub fn lose_table(&mut self, keeper: Host, entity: &Entity, table: twinrun_proto::disk::Table) {
        info!(host = %self.name(keeper), "fault: lost rows");
        self.note_corrupt(keeper);
        let shard = self.newest_view().shard_of(entity);
        self.keepers[keeper.index()].drive.lock().table_to_lose = Some((shard, table));
    }

    /// Ends every fault, and starts every node.
    pub fn calm_down(&mut self) {
        self.stop_twin();
        self.heal();
        self.world.network.weather = Weather::default();
        self.world.network.scribbler = None;
        self.world.network.tampering = None;
        self.outside.services = Services::SOUND;
        self.set_archive_down(false);
        self.set_disks_on_reserve(false);
        self.keepers().into_iter().for_each(|keeper| self.set_disk_full(keeper, false));
        for host in self.nodes() {
            self.clear_faults(host);
            self.world.process_mut(host).skew_us = 0;
            self.resume(host);
            self.restart(host);
        }
        if let Some(newest) = self.workers.iter().filter_map(|worker| worker.node.build).max() {
            self.workers().into_iter().for_each(|worker| self.deploy(worker, newest));
        }
    }

    /// Whom a client takes for the leader of an entity's shard.
    pub fn leader(&self, entity: &Entity) -> Option<Host> {
        let leader = self.clients[0].calls.leader(self.clients[0].calls.view().shard_of(entity))?;
        self.world.network.hosts.get(&leader).copied()
    }

    pub fn is_ready(&self, keeper: Host) -> bool {
        let (keeper, newest) = (&self.keepers[keeper.index()], self.newest_view());
        // On an old view, it may not yet know of all the shards that it holds.
        keeper.is_ready() && keeper.lanes().all(|lane| lane.view().placement == newest.placement)
    }

    /// As `/healthz/voting` answers, which keeps a keeper in the chart's service.
    pub fn is_voting(&self, keeper: Host) -> bool {
        let mut lanes = self.keepers[keeper.index()].lanes();
        lanes.all(|lane| lane.is_ready() || lane.keeps_its_votes())
    }

    /// Whether a keeper that was asked to drain may now stop.
    pub fn is_drained(&self, keeper: Host) -> bool {
        self.keepers[keeper.index()].lanes().all(|lane| lane.is_drained())
    }

    pub(crate) fn newest_view(&self) -> Arc<View> {
        let saved = self.keepers.iter().filter_map(|keeper| keeper.drive.lock().image.view.clone());
        saved.max_by_key(|view| view.version).unwrap_or_else(|| self.founding.clone())
    }

    /// A worker that holds a claim of which more may yet be sent.
    pub fn sender(&self) -> Option<Host> {
        self.workers.iter().find(|worker| worker.is_sending()).map(|worker| worker.host)
    }

    /// The copies of handlers that the keepers have dispatched.
    pub fn executions(&mut self) -> u64 {
        self.lane_statuses().iter().map(|status| status.counters.executions).sum()
    }

    /// As the keepers' metrics have it.
    pub fn counted_commits(&mut self) -> u64 {
        self.lane_statuses().iter().map(|status| status.counters.committed).sum()
    }

    /// What `twinrun status` is told by the keepers that answer.
    pub fn lane_statuses(&mut self) -> Vec<LaneStatus> {
        let links = self.keepers.iter().map(|keeper| self.world.process(keeper.host).id);
        let status = || Box::new(AdminAsk::Lane(LaneAsk::Status));
        let asks: Vec<_> =
            links.map(|link| Question::Admin(Destination::Keeper(link), status())).collect();
        let of_lane = |part| match part {
            AdminAnswer::Status(status) => Some(status),
            _ => None,
        };
        let parts = |answer| match answer {
            Ok(Answer::Admin(answer)) => match *answer {
                AdminAnswer::Parts(lanes) => lanes,
                _ => Vec::new(),
            },
            _ => Vec::new(),
        };
        self.ask(PATIENT, asks).into_iter().flat_map(parts).filter_map(of_lane).collect()
    }

    /// Whether the shard's leader says within `wait` that its store has all that clients were told.
    pub fn catches_up(&mut self, shard: ShardId, wait: Duration) -> bool {
        let ask = Box::new(AdminAsk::Shard(shard, ShardAsk::CatchUp));
        let question = Question::Admin(Destination::Leader(shard), ask);
        self.ask(Patience::insisting(wait), [question])[0].is_ok()
    }

    /// How many accounts of effects the workers have not been told are committed.
    pub fn unforgotten(&self) -> usize {
        self.workers.iter().map(Worker::unforgotten).sum()
    }

    /// From now on, clients' tokens have less than the `admin` scope.
    pub fn disbelieve_clients(&mut self) {
        self.keepers.iter_mut().for_each(|keeper| keeper.believes_clients = false);
    }

    /// Sends a client's complaint that a reply for this shard failed its proof.
    pub fn distrust(&mut self, keeper: Host, shard: ShardId) {
        let call = Message::Call(Call { number: 0, ask: Ask::Distrust(shard) });
        self.world.send(self.clients[0].host.port(0), keeper.port(0), call);
    }

    pub(crate) fn note_corrupt(&mut self, host: Host) {
        match self.keepers.get_mut(host.index()) {
            Some(keeper) => keeper.was_corrupt = true,
            None => self.worker(host).was_corrupt = true,
        }
    }

    pub fn name(&self, host: Host) -> &Name {
        &self.world.process(host).name
    }

    pub(crate) fn worker(&mut self, host: Host) -> &mut Worker {
        &mut self.workers[host.index() - self.plan.keepers]
    }

    fn faults(&self, host: Host) -> &Faults {
        match self.keepers.get(host.index()) {
            Some(keeper) => &keeper.faults,
            None => &self.workers[host.index() - self.plan.keepers].faults,
        }
    }

    /// What a real worker does every 30 seconds.
    pub(crate) fn correct_builds(&mut self) {
        let view = self.newest_view();
        let nodes = self.workers.iter().map(|worker| worker.node.clone());
        let overtaken: Vec<_> = nodes.filter(|node| view.has_earlier_build_of(node)).collect();
        overtaken.into_iter().for_each(|node| self.change(Change::Join(node)));
    }

    fn start_worker(&mut self, host: Host) {
        let worker = &mut self.workers[host.index() - self.plan.keepers];
        let build = worker.node.build.expect("a worker has a build");
        worker.start(&mut self.world, self.record.dockets.register(errands::app(host), build));
        let join = Change::Join(worker.node.clone());
        self.change(join);
    }

    pub(crate) fn change(&mut self, change: Change) {
        self.change_after(Duration::ZERO, change);
    }

    pub(crate) fn change_after(&mut self, delay: Duration, change: Change) {
        self.ask_directory(delay, change, Purpose::Unheeded);
    }

    fn stop(&mut self, host: Host, status: Status) -> bool {
        if let Some(keeper) = self.keepers.get_mut(host.index()) {
            keeper.arrival = None;
        }
        let process = self.world.process_mut(host);
        if !process.is_alive() {
            return false;
        }
        process.status = status;
        process.backlog.clear();
        if let Some(keeper) = self.keepers.get_mut(host.index()) {
            keeper.stop(&mut self.world);
            self.end_programs_of(host);
        } else {
            self.worker(host).stop();
        }
        true
    }
}
