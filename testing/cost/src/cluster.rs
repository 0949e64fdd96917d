//! Three keepers, some workers and some clients, which each take one pass in every tick.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use twinrun_client::calls::Calls;
use twinrun_client::{Answer, Error, Invocation, Patience, Question};
use twinrun_handler::Wire;
use twinrun_handler::claims::{Claimed, Claims};
use twinrun_handler::engine::{
    self, Command, Executor, ExecutorId, Frontend, Identity, LinkId, Notice,
};
use twinrun_handler::http::HttpResponse;
use twinrun_keeper::{ClientId, Config, Input, Lane, Output, Router, Tuning};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, LaneAsk, ReplicaRole};
use twinrun_proto::client::{Ask, Call, Reply, ToClient};
use twinrun_proto::effect::{ClaimReport, Fate};
use twinrun_proto::fault::Faults;
use twinrun_proto::outcome::Member;
use twinrun_proto::tape::Observed;
use twinrun_proto::version::Versions;
use twinrun_proto::view::{self, Node, Shape, View};
use twinrun_proto::worker::{FromWorker, ToWorker};
use twinrun_proto::{BuildId, Entity, Incarnation, Moment, NodeId, Now, ShardId, Timestamp, codec};
use twinrun_storage::Storage;

use crate::disk::{Log, TickingDisk};
use crate::meter::{Role, as_role, thread_time};
use crate::mix::Operation;
use crate::pace::{Core, TICK};
use crate::wire::{Kind, Port, Traffic};

pub const SHARDS: u16 = 6;
const KEEPERS: usize = 3;
/// One for each shard, and one for the directory.
const LANES: usize = SHARDS as usize + 1;
const TICK_US: u64 = TICK.as_micros() as u64;
const INSPECTOR: ClientId = ClientId(u64::MAX);
const LOOKUP_TICKS: u64 = 2;
const BANK_TICKS: u64 = 30;

pub struct Cluster {
    tick: u64,
    /// How much virtual time a pass takes, for each second of processor time.
    pub pace: f64,
    keepers: Vec<Keeper>,
    workers: Vec<Worker>,
    pub clients: Vec<Calls<u64>>,
    net: Net,
    pub traffic: Traffic,
    /// Written by the shards' leaders.
    pub entries: u64,
    pub finished: Vec<Result<Answer, Error>>,
    /// How many ticks each call has taken, unless it was refused.
    pub latencies: Vec<u64>,

    /// The sum of the leaders' counters, as of the last inspection.
    pub commits: u64,
    /// The processor time of each pass, by the lane's role, its keeper and its number.
    pub passes: BTreeMap<(Role, usize, usize), Vec<Duration>>,
    _dir: tempfile::TempDir,
}

struct Net {
    keepers: Vec<(NodeId, Router)>,
    workers: Vec<NodeId>,
    calls: [Port; KEEPERS],
    lanes: [[Port; LANES]; KEEPERS],
    to_workers: Vec<Port>,
    clients: Vec<Port>,
}

struct Keeper {
    lanes: Vec<(Lane, Role, Arc<Log>)>,
    inputs: [Vec<Input>; LANES],
    outputs: [Vec<Output>; LANES],
    cores: [Core; LANES],
    dispatch: Vec<u8>,
}

struct Worker {
    frontend: Frontend,
    /// For runs, and for preludes.
    executors: [Executor; 2],
    commands: [Vec<Command>; 2],
    claims: Claims<usize>,
    lookups: VecDeque<(u64, engine::TaskId)>,
    payouts: VecDeque<(u64, ClaimReport)>,
    /// What `risk` and `bank` answer.
    answers: [Bytes; 2],
    core: Core,
    inputs: Vec<(usize, ToWorker)>,
    outputs: Vec<(usize, FromWorker)>,
}

pub fn node(role: view::Role, nth: usize) -> Node {
    let name = format!("{role:?}-{nth}").to_lowercase();
    Node {
        address: format!("{name}:7400"),
        machine: name.as_str().into(),
        name: name.into(),
        role,
        zone: None,
        build: (role == view::Role::Worker).then_some(BuildId(1)),
        versions: Versions::OF_THIS_BUILD,
    }
}

fn time(tick: u64) -> Now {
    Now { moment: Moment(tick * TICK_US), wall: Timestamp(1_800_000_000_000_000 + tick * TICK_US) }
}

impl Cluster {
    pub fn new(workers: usize, clients: u64) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let founders: Vec<_> = (0..KEEPERS).map(|nth| node(view::Role::Keeper, nth)).collect();
        let view = Arc::new(View::founding(Shape { copies: 3, shards: SHARDS }, founders.clone()));
        let routers: Vec<_> =
            founders.iter().map(|it| (it.id(), Router::new(LANES as u16))).collect();
        let keeper = |(nth, (node, router)): (usize, &(NodeId, Router))| {
            let storage = Storage::open(dir.path().join(nth.to_string()), Default::default());
            let (storage, bookings) = (storage.unwrap(), twinrun_keeper::Bookings::default());
            let lane = |lane| {
                let config = Config {
                    node: *node,
                    lane,
                    router: router.clone(),
                    bookings: bookings.clone(),
                    versions: Versions::OF_THIS_BUILD,
                    incarnation: Incarnation(1 + nth as u64),
                    seed: [nth as u8; 32],
                    faults: Faults::new(0),
                    forked: Default::default(),
                    last_erasure: Default::default(),
                    round_trips: Default::default(),
                    store_forks: Default::default(),
                    is_on_probation: false,
                    was_called_moved: false,
                    archiving: Default::default(),
                    tuning: Tuning::default(),
                };
                let log = Arc::new(Log::default());
                let disk = Box::new(TickingDisk(storage.lane(|| {}), log.clone()));
                (Lane::new(config, view.clone(), disk, time(0)), Role::Directory, log)
            };
            let (inputs, outputs, cores, dispatch) = Default::default();
            Keeper { lanes: router.lanes().map(lane).collect(), inputs, outputs, cores, dispatch }
        };
        let keepers = routers.iter().enumerate().map(keeper).collect();
        let nodes: Vec<_> = (0..workers).map(|nth| node(view::Role::Worker, nth)).collect();
        let mut clients = Vec::from_iter((0..clients).map(|nth| Calls::new(view.clone(), 7 + nth)));
        for calls in &mut clients {
            founders.iter().for_each(|it| calls.handle_link_up(Moment(0), it.id()));
        }
        let net = Net {
            keepers: routers,
            workers: nodes.iter().map(Node::id).collect(),
            calls: Default::default(),
            lanes: Default::default(),
            to_workers: nodes.iter().map(|_| Port::default()).collect(),
            clients: clients.iter().map(|_| Port::default()).collect(),
        };
        let workers = nodes.iter().map(Worker::new).collect();
        let (tick, traffic, entries, finished, latencies, commits, passes) = Default::default();
        Self {
            tick,
            pace: 0.0,
            keepers,
            workers,
            clients,
            net,
            traffic,
            entries,
            finished,
            latencies,
            commits,
            passes,
            _dir: dir,
        }
    }

    pub fn ask(&mut self, question: Question) {
        self.clients[0].submit(time(self.tick).moment, question, Patience::default(), self.tick);
    }

    /// In the next tick, has each lane say what it has committed so far and whether it leads.
    pub fn inspect(&mut self) {
        self.commits = 0;
        for keeper in &mut self.keepers {
            let ask = Ask::admin(AdminAsk::Lane(LaneAsk::Status));
            keeper.inputs[0].push(Input::Client(INSPECTOR, Call { number: 1, ask }));
        }
    }

    pub fn tick(&mut self, operations: &[Operation]) {
        self.tick += 1;
        let Net { calls, lanes, to_workers, clients, .. } = &mut self.net;
        let ports = calls.iter_mut().chain(lanes.iter_mut().flatten()).chain(to_workers);
        ports.chain(clients).for_each(|port| port.advance(&mut self.traffic));
        (0..KEEPERS).for_each(|nth| self.run_keeper(nth));
        for (nth, worker) in self.workers.iter_mut().enumerate() {
            worker.run((self.tick, self.pace), nth, &mut self.net);
        }
        let share = operations.len().div_ceil(self.clients.len()).max(1);
        let mut shares = operations.chunks(share);
        (0..self.clients.len()).for_each(|nth| self.run_client(nth, shares.next().unwrap_or(&[])));
    }

    fn run_client(&mut self, nth: usize, operations: &[Operation]) {
        let (now, Self { clients, net, finished, latencies, tick, .. }) =
            (time(self.tick).moment, self);
        let calls = &mut clients[nth];
        let prepare = |it: &Operation| {
            let entity = Entity::new("account", &format!("acct-{}", it.account)).unwrap();
            (entity, Bytes::copy_from_slice(it.body.as_bytes()))
        };
        let mut prepared: Vec<_> = operations.iter().map(prepare).collect();
        finished.reserve(1 << 12);
        latencies.reserve(1 << 12);
        as_role(Role::Client, || {
            for (_, from, frame) in net.clients[nth].arrived.iter() {
                calls.handle_message(now, net.keepers[from].0, codec::decode(frame).unwrap());
                while let Some((sent, result)) = calls.poll_finished() {
                    latencies.extend(result.is_ok().then_some(*tick - sent));
                    finished.push(result);
                }
            }
            calls.handle_timeout(now);
            for (Operation { handler, key, .. }, (entity, body)) in
                operations.iter().zip(prepared.drain(..))
            {
                let question = match handler {
                    Some(it) => {
                        Invocation::from_canonical_json(entity, it, key, body).unwrap().into()
                    }
                    None => Question::Read(entity),
                };
                calls.submit(now, question, Patience::default(), *tick);
            }
            calls.drain_sends(|to, call| {
                let to = net.keepers.iter().position(|(id, _)| *id == to).unwrap();
                net.calls[to].sent.push(Kind::Call, nth, |it| codec::encode_into(call, it));
            });
        });
    }

    fn run_keeper(&mut self, nth: usize) {
        let (now, net) = (time(self.tick), &mut self.net);
        let Keeper { lanes, inputs, outputs, cores, dispatch } = &mut self.keepers[nth];
        let ((own, router), view) = (net.keepers[nth].clone(), lanes[0].0.view().clone());
        as_role(Role::LeaderReader, || {
            for (_, from, frame) in net.calls[nth].arrived.iter() {
                let call: Call = codec::decode(frame).unwrap();
                let lanes = router.route_call(&view, &call.ask);
                deliver(inputs, lanes, Input::Client(ClientId(from as u64), call));
            }
        });
        let mut answers = Vec::new();
        for (number, (lane, role, log)) in lanes.iter_mut().enumerate() {
            let written = log.sync();
            self.entries += if *role == Role::Leader { written } else { 0 };
            let reader = match *role {
                Role::Leader => Role::LeaderReader,
                Role::Follower => Role::FollowerReader,
                other => other,
            };
            let began = thread_time();
            as_role(reader, || {
                for (kind, from, frame) in net.lanes[nth][number].arrived.iter() {
                    inputs[number].push(match kind {
                        Kind::Peer => {
                            Input::Keeper(net.keepers[from].0, codec::decode(frame).unwrap())
                        }
                        _ => Input::Worker(net.workers[from], codec::decode(frame).unwrap()),
                    });
                }
            });
            let (core, outputs) = (&mut cores[number], &mut outputs[number]);
            core.tick();
            as_role(*role, || {
                let mut send = |outputs: &mut _, inputs: &mut [_]| {
                    send_outputs((nth, own, number), outputs, (inputs, dispatch, &mut answers), net)
                };
                if core.is_free_within_tick() {
                    send(outputs, inputs);
                    inputs[number].drain(..).for_each(|input| lane.handle(now, input));
                    lane.flush(now, outputs);
                }
                let sending = thread_time();
                core.spend((sending - began).mul_f64(self.pace));
                lane.note_pass(Duration::ZERO, (sending - began).mul_f64(self.pace));
                if core.is_free_within_tick() {
                    send(outputs, inputs);
                    core.spend((thread_time() - sending).mul_f64(self.pace));
                }
            });
            self.passes.entry((*role, nth, number)).or_default().push(thread_time() - began);
        }
        for answer in answers {
            let ToClient::Reply { reply: Reply::Admin(answer), .. } = answer else { continue };
            let AdminAnswer::Parts(parts) = *answer else { unreachable!() };
            for (part, (_, role, _)) in parts.into_iter().zip(&mut *lanes) {
                let AdminAnswer::Status(status) = part else { unreachable!() };
                assert_eq!(status.counters.divergences + status.counters.voided, 0);
                self.commits += status.counters.committed;
                for it in status.shards.iter().filter(|it| it.shard != ShardId::DIRECTORY) {
                    *role =
                        if it.role == ReplicaRole::Leader { Role::Leader } else { Role::Follower };
                }
            }
        }
    }
}

fn deliver(inputs: &mut [Vec<Input>], lanes: std::ops::Range<u16>, input: Input) {
    let lanes = &mut inputs[lanes.start.into()..lanes.end.into()];
    let (last, others) = lanes.split_last_mut().unwrap();
    others.iter_mut().for_each(|inputs| inputs.push(input.clone()));
    last.push(input);
}

/// As the server's `Senders` do, this encodes a dispatch once for its whole crew.
#[inline(never)]
fn send_outputs(
    (nth, own, lane): (usize, NodeId, usize),
    outputs: &mut Vec<Output>,
    (inputs, encoded, answers): (&mut [Vec<Input>], &mut Vec<u8>, &mut Vec<ToClient>),
    net: &mut Net,
) {
    let mut last = std::sync::Weak::new();
    for output in outputs.drain(..) {
        match output {
            Output::Client(INSPECTOR, message) => answers.push(message),
            Output::Client(ClientId(to), message) => {
                net.clients[to as usize]
                    .sent
                    .push(Kind::ToClient, nth, |it| codec::encode_into(&message, it));
            }
            Output::Worker(to, message) => {
                let to = net.workers.iter().position(|id| *id == to).unwrap();
                net.to_workers[to].sent.push(Kind::ToWorker, nth * LANES + lane, |frame| {
                    let ToWorker::Dispatch(dispatch) = &message else {
                        return codec::encode_into(&message, frame);
                    };
                    if last.as_ptr() != Arc::as_ptr(dispatch) {
                        last = Arc::downgrade(dispatch);
                        encoded.clear();
                        codec::encode_into(&message, encoded);
                    }
                    frame.extend_from_slice(encoded);
                });
            }
            Output::Keeper(to, message) => {
                let to = net.keepers.iter().position(|(id, _)| *id == to).unwrap();
                let lanes = net.keepers[to].1.route_peer(&message);
                if to == nth {
                    deliver(inputs, lanes, Input::Keeper(own, message));
                    continue;
                }
                for port in &mut net.lanes[to][lanes.start.into()..lanes.end.into()] {
                    port.sent.push(Kind::Peer, nth, |it| codec::encode_into(&message, it));
                }
            }
            Output::Lane(to, survey) => deliver(inputs, to..to + 1, Input::Survey(survey)),
        }
    }
}

impl Worker {
    fn new(node: &Node) -> Self {
        let member = Member { node: node.id(), machine: node.machine_id() };
        let identity = Identity { member, incarnation: Incarnation(1), build: BuildId(1) };
        let executor =
            |id| Executor::new(ExecutorId(id), twinrun_ledger::app(), identity, Faults::new(0));
        let answer = |body: &str| HttpResponse::new(200, body.to_owned()).to_bytes().unwrap();
        let (commands, lookups, payouts, core, inputs, outputs) = Default::default();
        Self {
            frontend: Frontend::new(identity, 8, Faults::new(0)),
            executors: [0, 1].map(executor),
            claims: Claims::new(member.node, identity.incarnation, Faults::new(0)),
            answers: [r#"{"score":42}"#, r#"{"status":"paid"}"#].map(answer),
            commands,
            lookups,
            payouts,
            core,
            inputs,
            outputs,
        }
    }

    fn run(&mut self, (tick, pace): (u64, f64), nth: usize, net: &mut Net) {
        let began = thread_time();
        as_role(Role::WorkerSocket, || {
            let frames = net.to_workers[nth].arrived.iter();
            self.inputs.extend(frames.map(|(_, link, it)| (link, codec::decode(it).unwrap())));
        });
        self.core.tick();
        if self.core.is_free_within_tick() {
            self.send_outputs(nth, net);
            self.pass(tick);
        }
        self.core.spend((thread_time() - began).mul_f64(pace));
        if self.core.is_free_within_tick() {
            self.send_outputs(nth, net);
        }
    }

    fn send_outputs(&mut self, nth: usize, net: &mut Net) {
        as_role(Role::WorkerSocket, || {
            for (link, message) in self.outputs.drain(..) {
                let port = &mut net.lanes[link / LANES][link % LANES];
                port.sent.push(Kind::FromWorker, nth, |it| codec::encode_into(&message, it));
            }
        });
    }

    fn pass(&mut self, tick: u64) {
        let now = time(tick);
        as_role(Role::WorkerSocket, || {
            let mut inputs = std::mem::take(&mut self.inputs);
            for (link, message) in inputs.drain(..) {
                if let Some(report) = self.receive(tick, link, message) {
                    self.outputs.push((link, FromWorker::ClaimReport(report)));
                }
            }
            self.inputs = inputs;
            while let Some((_, report)) = self.payouts.pop_front_if(|(due, _)| *due <= tick) {
                if let Some((link, report)) = self.claims.finish(report) {
                    self.outputs.push((link, FromWorker::ClaimReport(report)));
                }
            }
            while let Some((_, task)) = self.lookups.pop_front_if(|(due, _)| *due <= tick) {
                let notice = Notice::Finished(task, Observed::Answer(self.answers[0].clone()));
                let on = task.executor();
                self.commands[usize::from(on.0)].push(Command::Notify(on, notice));
            }
            self.sort_commands();
        });
        while self.commands.iter().any(|it| !it.is_empty()) {
            as_role(Role::WorkerRuns, || self.execute(now, 0));
            as_role(Role::WorkerPreludes, || self.execute(now, 1));
            as_role(Role::WorkerSocket, || self.sort_commands());
        }
        as_role(Role::WorkerSocket, || {
            self.frontend.flush(now.moment, Duration::ZERO);
            while let Some(output) = self.frontend.poll_output() {
                match output {
                    engine::Output::Send(link, message) => {
                        self.outputs.push((link.0 as usize, message))
                    }
                    engine::Output::Lookup { task, .. } => {
                        self.lookups.push_back((tick + LOOKUP_TICKS, task));
                    }
                    _ => {}
                }
            }
        });
    }

    fn receive(&mut self, tick: u64, link: usize, message: ToWorker) -> Option<ClaimReport> {
        let now = time(tick);
        match message {
            ToWorker::Claim(claim) => match self.claims.claim(now.moment, link, claim) {
                Claimed::Answer(report) => return Some(report),
                Claimed::Send(permit) => {
                    let fate = Fate::Answered(self.answers[1].clone());
                    let report = ClaimReport::new(permit.token(), permit.key(), fate);
                    assert!(permit.redeem(now, &Faults::new(0)).is_ok());
                    self.payouts.push_back((tick + BANK_TICKS, report));
                }
            },
            ToWorker::Inquire { token, key } => return Some(self.claims.inquire(link, token, key)),
            ToWorker::Forget(tokens) => self.claims.forget(&tokens.open().unwrap()),
            message => self.frontend.handle(now, LinkId(link as u64), message),
        }
        None
    }

    fn sort_commands(&mut self) {
        while let Some(command) = self.frontend.poll_command() {
            let on = match &command {
                Command::Queue(batch) => usize::from(batch.is_preludes()),
                Command::Notify(on, _) => usize::from(on.0),
                Command::Withdraw(..) => continue,
            };
            self.commands[on].push(command);
        }
    }

    fn execute(&mut self, now: Now, on: u16) {
        let (executor, frontend) = (&mut self.executors[usize::from(on)], &mut self.frontend);
        let mut collect = |executor: &mut _| frontend.collect(executor, Duration::from_micros(5));
        for command in self.commands[usize::from(on)].drain(..) {
            match command {
                Command::Queue(batch) => batch.for_each(|work| {
                    executor.start(now, work);
                    collect(executor);
                }),
                Command::Notify(_, notice) => executor.handle(now, notice),
                Command::Withdraw(..) => {}
            }
            collect(executor);
        }
    }
}
