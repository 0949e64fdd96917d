//! The processes of one simulation, and the loop that hands them their events.

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use tracing::subscriber::DefaultGuard;
use twinrun_client::calls::Patience;
use twinrun_client::{Answer, Error, Question};
use twinrun_proto::effect::Salt;
use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::timeline::Beginning;
use twinrun_proto::view::{Node, Role, View};
use twinrun_proto::{BuildId, Moment, Name, Seal};

use crate::hosts::{Chore, Client, Job, Keeper, Purpose, Worker};
use crate::network::Network;
use crate::outside::Outside;
use crate::record::Record;
use crate::world::{Event, Host, Mail, Port, Status, World};
use crate::{Dice, Feature, Marks, Plan, marks};

/// So many events within one virtual second mean that something spins.
const EVENTS_PER_SECOND_PER_HOST: u64 = 100_000;

pub struct Cluster {
    pub(crate) plan: Plan,
    pub(crate) world: World,
    pub(crate) founding: Arc<View>,
    /// Hosts are numbered in this order: keepers, workers, clients.
    pub(crate) keepers: Vec<Keeper>,
    pub(crate) workers: Vec<Worker>,
    pub(crate) clients: Vec<Client>,
    /// A second process under some keeper's name. Its host comes after all of those.
    pub(crate) twin: Option<Keeper>,
    pub(crate) programs: crate::programs::Programs,
    pub(crate) outside: Outside,
    pub(crate) record: Record,
    pub(crate) orders: crate::orders::Orders,
    /// Whoever was last handed anything.
    pub(crate) last_host: Host,
    /// The current virtual second, and the count of events when it began.
    second: (u64, u64),
    _listening: DefaultGuard,
}

/// What a simulation did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tally {
    pub fingerprint: Seal,
    pub elapsed: Duration,
    pub events: u64,
    pub calls: usize,
    pub marks: Marks,
}

pub(crate) fn node(name: Name, role: Role, machine: Name) -> Node {
    let build = (role == Role::Worker).then_some(BuildId(1));
    Node {
        address: format!("{name}:7400"),
        name,
        role,
        machine,
        zone: None,
        build,
        versions: Default::default(),
    }
}

pub(crate) fn keeper_node(plan: &Plan, name: Name) -> Node {
    let number = name.strip_prefix("keeper-").and_then(|it| it.parse::<usize>().ok());
    let zone =
        number.and_then(|it| it.checked_rem(plan.zones)).map(|it| format!("zone-{it}").into());
    Node { zone, ..node(name.clone(), Role::Keeper, plan.machine_of_keeper(&name)) }
}

impl Cluster {
    /// Starts every process, and runs until the cluster has formed.
    pub fn start(plan: Plan) -> Self {
        let mut cluster = Self::unstarted(plan, None, Moment(0));
        cluster.nodes().into_iter().for_each(|host| cluster.restart(host));
        cluster.outside.answers_lookups = cluster.plan.bank_answers_lookups;
        if cluster.plan.bank_deduplicates {
            cluster.outside.deduplicates = true;
            cluster.outside.policy.deduplicates_for_s = Some(45);
            cluster.set_bank_paused(false);
        }
        cluster.run_until(Duration::from_secs(30), Self::has_formed);
        for feature in cluster.plan.features.clone() {
            feature.begin(&mut cluster);
        }
        cluster
    }

    /// Clients, and keepers with empty disks, start from `view` or else from a founding one.
    pub(crate) fn unstarted(plan: Plan, view: Option<Arc<View>>, now: Moment) -> Self {
        let _listening = marks::listen();
        let mut network = Network::default();
        (network.latency, network.is_steady) = (plan.latency, plan.is_steady);
        let mut world = World::new(Dice::seed_from_u64(plan.seed), network);
        world.now = now;
        let names = |role, count| (0..count).map(move |nth| Name::from(format!("{role}-{nth}")));

        let founders =
            names("keeper", plan.keepers - plan.newcomers).map(|name| keeper_node(&plan, name));
        let slots = twinrun_proto::slots::SlotMap::unsplit(plan.shape.shards);
        let mut founding = View {
            // Every other cluster is one that was founded without a salt.
            beginning: match plan.seed % 2 {
                0 => Beginning::Empty,
                _ => Beginning::Founding(Salt::new(plan.seed)),
            },
            ..View::dealt(plan.shape.copies, plan.first_replicas, slots, None, founders.collect())
        };
        if plan.has(Feature::Spare) {
            founding.placement.insert(
                founding.slots.next_shard(),
                founding.placement[&twinrun_proto::ShardId(0)].clone(),
            );
        }
        founding.inherit_send_quota(plan.send_quota);
        let founding = view.unwrap_or(Arc::new(founding));
        let keepers = names("keeper", plan.keepers).map(|name| {
            Keeper::new(world.add_host(name, plan.most_lanes), Faults::new(world.dice.random()))
        });
        let keepers = keepers.collect();
        let machines = names("machine", plan.worker_machines).cycle();
        let mut stuck_bits = Vec::new();
        let workers = names("worker", plan.workers).zip(machines).map(|(name, machine)| {
            let host = world.add_host(name.clone(), 1);
            let faults = unlike_others(&mut world.dice, &mut stuck_bits);
            Worker::new(host, node(name, Role::Worker, machine), faults)
        });
        let workers: Vec<Worker> = workers.collect();
        let clients = names("client", plan.clients).map(|name| {
            let (host, seed) = (world.add_host(name, 1), world.dice.random());
            world.process_mut(host).status = Status::Running;
            Client::new(&mut world, host, founding.clone(), seed)
        });
        let clients = clients.collect();

        let mut record = Record::default();
        record.history.copies = plan.shape.copies.into();
        record.history.machines =
            workers.iter().map(|w| (w.node.id(), w.node.machine_id())).collect();
        let (outside, second) = (Outside::new(), (0, 0));
        Self {
            plan,
            world,
            founding,
            keepers,
            workers,
            clients,
            twin: None,
            programs: Default::default(),
            outside,
            record,
            orders: Default::default(),
            last_host: Host(0),
            second,
            _listening,
        }
    }

    /// Whether every keeper is ready and knows of every worker.
    pub fn has_formed(&self) -> bool {
        let nodes = self.keepers.len() + self.workers.len();
        self.keepers.iter().all(Keeper::is_ready)
            && self.views().all(|view| view.nodes.len() == nodes)
    }

    pub fn keepers(&self) -> Vec<Host> {
        self.keepers.iter().map(|keeper| keeper.host).collect()
    }

    pub fn workers(&self) -> Vec<Host> {
        self.workers.iter().map(|worker| worker.host).collect()
    }

    pub fn nodes(&self) -> Vec<Host> {
        [self.keepers(), self.workers()].concat()
    }

    /// The view of each lane that runs.
    pub fn views(&self) -> impl Iterator<Item = &View> {
        self.keepers.iter().flat_map(Keeper::lanes).map(|lane| &**lane.view())
    }

    pub fn tally(&self) -> Tally {
        let history = &self.record.history;
        Tally {
            fingerprint: self.world.fingerprint.then(Seal::of(history)),
            elapsed: self.world.now - Moment(0),
            events: self.world.events,
            calls: history.calls.len() + history.reads.len(),
            marks: marks::counted(),
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// Stops at the first event after which `is_done` holds, and says whether there was one.
    pub fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) -> bool {
        let limit = self.world.now + limit;
        while !is_done(self) {
            let Some(event) = self.world.advance(limit) else { return false };
            self.guard_against_spinning();
            match event {
                Event::AskAround(keeper) => self.ask_around(keeper),
                Event::MoveHistory => self.move_history(),
                Event::Turn(program) => self.give_turn(program),
                Event::Bank(call) => self.outside.serve(&mut self.world, call),
                Event::Arrival(packet) if self.world.is_current(packet.to) => {
                    self.deliver(packet.to.port, Mail::Packet(packet));
                }
                Event::Mail { to, life, mail } if self.world.process(to.host).life == life => {
                    self.deliver(to, mail);
                }
                Event::Arrival(_) | Event::Mail { .. } => {}
            }
        }
        self.head_events(|_| "simulator".into());
        true
    }

    pub(crate) fn submit(&mut self, after: Duration, job: Job) {
        let client = self.clients[self.world.dice.random_range(0..self.clients.len())].host;
        self.record.open_calls += usize::from(job.purpose.is_counted());
        self.world.remind(after, client.port(0), Chore::Submit(Box::new(job)));
    }

    /// Asks all the questions at once, and runs until each has its result.
    pub fn ask(
        &mut self,
        patience: Patience,
        questions: impl IntoIterator<Item = Question>,
    ) -> Vec<Result<Answer, Error>> {
        for question in questions {
            let purpose = Purpose::Awaited(self.record.awaited.len());
            self.record.awaited.push(None);
            self.submit(Duration::ZERO, Job { question, patience, purpose });
        }
        self.run_until(2 * patience.wait, |it| it.record.awaited.iter().all(Option::is_some));
        self.record.awaited.drain(..).map(|result| result.expect("patience has an end")).collect()
    }

    pub(crate) fn deliver(&mut self, to: Port, mut mail: Mail) {
        if let Mail::Lost { host, refused } = &mut mail {
            // A link reports in order, so a refusal never arrives after the next life's messages.
            *refused &= !self.world.process(*host).is_alive();
        }
        match self.world.process(to.host).status {
            Status::Running => {}
            Status::Paused => return self.world.process_mut(to.host).backlog.push((to, mail)),
            Status::Killed | Status::PoweredOff => return,
        }
        if matches!(mail, Mail::Wake) && !self.world.take_wake(to) {
            return;
        }
        self.show(to, &mail);
        self.last_host = to.host;
        let (world, index) = (&mut self.world, to.host.index());
        if let Mail::Packet(packet) = &mail {
            world.note_speaker(packet.from.port.host, to.host);
        }
        let twin = self.twin.as_mut().filter(|twin| twin.host == to.host);
        if let Some(keeper) = self.keepers.get_mut(index).or(twin) {
            keeper.handle(world, &self.plan, to, mail);
            self.check_handed_claims();
            self.tend_standby();
        } else if let Some(worker) = self.workers.get_mut(index - self.plan.keepers) {
            worker.handle(world, &mut self.outside, mail);
            self.relay_outside_calls();
        } else {
            let client = &mut self.clients[index - self.plan.keepers - self.plan.workers];
            client.handle(world, mail);
            for finished in std::iter::from_fn(|| client.poll_finished()).collect::<Vec<_>>() {
                if let (Purpose::Report(host, shard, report), Ok(_)) =
                    (&finished.purpose, &finished.result)
                {
                    self.note_pushed(*host, *shard, report.clone());
                }
                if let Purpose::Move(shard, span) = &finished.purpose {
                    self.continue_move(*shard, span.as_deref().copied(), &finished.result);
                }
                if let Purpose::Program(id, question) = finished.purpose {
                    self.answer_program(id, question, finished.result);
                    continue;
                }
                if let Purpose::Order(step) = &finished.purpose {
                    self.continue_order((**step).clone(), &finished.result);
                }
                self.record.note(self.world.now, finished);
                self.read_revised_tariff();
                self.look_up_stamped_docket();
            }
        }
    }

    fn show(&self, to: Port, mail: &Mail) {
        let name =
            |world: &World, port: Port| format!("{}.{}", world.process(port.host).name, port.lane);
        self.head_events(|world| name(world, to));
        if let (true, Mail::Packet(packet)) = (self.plan.shows_messages, mail) {
            let (from, message) = (name(&self.world, packet.from.port), &packet.message);
            tracing::trace!(from, content = ?message, "received");
        }
    }

    pub(crate) fn head_events(&self, place: impl FnOnce(&World) -> String) {
        if self.plan.shows_events {
            let seconds = (self.world.now - Moment(0)).as_secs_f64();
            marks::print_under(format!("{seconds:10.6} {:11}", place(&self.world)));
        }
    }

    fn guard_against_spinning(&mut self) {
        let (second, events) = (self.world.now.0 / 1_000_000, self.world.events);
        if second != self.second.0 {
            self.second = (second, events);
        }
        let budget = EVENTS_PER_SECOND_PER_HOST * self.world.processes.len() as u64;
        assert!(events - self.second.1 < budget, "the cluster spins without time passing");
    }
}

/// Faults whose stuck bits differ from those of the last 100 workers. Two machines that fail in the
/// very same way are outside the promises.
fn unlike_others(dice: &mut Dice, stuck_bits: &mut Vec<u8>) -> Faults {
    use twinrun_proto::fault::{Fault, Pattern};
    loop {
        let faults = Faults::new(dice.random());
        faults.inject(Fault { pattern: Pattern::Mask, ..Fault::always(FaultKind::FlipWrite) });
        let bits =
            faults.chance(FaultKind::FlipWrite, None).expect("it always fires").corrupt(&[0])[0];
        faults.clear();
        if !stuck_bits.iter().rev().take(100).any(|taken| *taken == bits) {
            stuck_bits.push(bits);
            return faults;
        }
    }
}
