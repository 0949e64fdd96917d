//! A worker process: the real engine and the real record of claims, with virtual services.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use twinrun_handler::claims::{Claimed, Claims, LISTEN_TIME, Permit};
use twinrun_handler::engine::{Identity, LinkId, Output};
use twinrun_handler::{App, Engine};
use twinrun_proto::effect::{ClaimReport, Fate, Setback, Token};
use twinrun_proto::fault::Faults;
use twinrun_proto::fence::Fence;
use twinrun_proto::incident::{Harm, Suspect};
use twinrun_proto::outcome::Member;
use twinrun_proto::tape::Observed;
use twinrun_proto::view::Node;
use twinrun_proto::worker::{FromWorker, ToWorker};
use twinrun_proto::{BuildId, Incarnation, Sealed};

use super::Chore;
use crate::network::Message;
use crate::outside::Outside;
use crate::world::{Host, Mail, World};

const THREAD_WORK: Duration = Duration::from_micros(300);
const PUSH_EVERY: Duration = Duration::from_millis(200);

thread_local! {
    /// Work on a thread sets this in place of hanging its worker, which then does nothing until it is restarted.
    pub static HANGS: Cell<bool> = const { Cell::new(false) };
}

pub struct Worker {
    pub host: Host,
    pub node: Node,
    pub faults: Faults,
    /// Whether it was ever made to compute or say anything wrong.
    pub was_corrupt: bool,
    /// Gives each build's handlers, if a script has replaced the usual ones.
    pub program: Option<fn(BuildId) -> App>,
    /// Its file of fences, as its last process left it.
    pub saved_fences: Vec<Sealed<Fence>>,
    /// The request that hung its last process.
    culprit: Option<Suspect>,
    /// Its processes that were ended, each with the claims whose reports a shard had committed.
    ended: BTreeMap<Incarnation, BTreeSet<Token>>,
    running: Option<Running>,
}

struct Running {
    host: Host,
    faults: Faults,
    engine: Engine,
    claims: Claims<u64>,
    incarnation: Incarnation,
    forgotten: BTreeSet<Token>,
    will_push: bool,
    links: BTreeSet<u64>,
    /// Set during a stall: what came meanwhile.
    stalled: Option<Vec<Mail>>,
    hung_by: Option<Suspect>,
    saved_fences: Vec<Sealed<Fence>>,
}

impl Worker {
    pub fn new(host: Host, node: Node, faults: Faults) -> Self {
        let (was_corrupt, program, saved_fences, culprit, ended, running) = Default::default();
        Self { host, node, faults, was_corrupt, program, saved_fences, culprit, ended, running }
    }

    pub fn start(&mut self, world: &mut World, app: App) {
        let member = Member { node: self.node.id(), machine: self.node.machine_id() };
        let incarnation = Incarnation(world.dice.random());
        let build = self.node.build.expect("a worker has a build");
        let app = self.program.map_or(app, |program| program(build));
        let mut engine =
            Engine::new(app, Identity { member, incarnation, build }, self.faults.clone());
        engine.recall_fences(self.saved_fences.clone());
        if let Some(culprit) = self.culprit.take() {
            engine.report_incident(culprit, Harm::Hung);
        }
        self.running = Some(Running {
            host: self.host,
            faults: self.faults.clone(),
            engine,
            claims: Claims::new(member.node, incarnation, self.faults.clone()),
            incarnation,
            forgotten: BTreeSet::new(),
            will_push: false,
            links: BTreeSet::new(),
            stalled: None,
            hung_by: None,
            saved_fences: self.saved_fences.clone(),
        });
    }

    pub fn hung_by(&self) -> Option<Suspect> {
        self.running.as_ref()?.hung_by
    }

    pub fn stop(&mut self) {
        self.culprit = self.hung_by();
        if let Some(running) = self.running.take() {
            self.saved_fences = running.saved_fences;
            self.ended.insert(running.incarnation, running.forgotten);
        }
    }

    /// Whether this claim's process was ended before it knew that its report was committed.
    pub fn has_died_with(&self, token: &Token) -> bool {
        self.ended.get(&token.incarnation).is_some_and(|forgotten| !forgotten.contains(token))
    }

    pub fn drain(&mut self) {
        if let Some(running) = &mut self.running {
            running.engine.drain();
            running.claims.drain();
        }
    }

    /// How many of its reports it would wait for, were it stopping.
    pub fn unforgotten(&self) -> usize {
        self.running.as_ref().map_or(0, |running| running.claims.unforgotten())
    }

    pub fn forget(&mut self, token: Token) {
        self.running.iter_mut().for_each(|running| running.forget(&[token]));
    }

    /// Whether it holds a claim of which more may yet be sent.
    pub fn is_sending(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.claims.open() > 0)
    }

    pub fn handle(&mut self, world: &mut World, outside: &mut Outside, mail: Mail) {
        self.running.as_mut().expect("only a live process gets mail").handle(world, outside, mail);
    }
}

impl Running {
    fn handle(&mut self, world: &mut World, outside: &mut Outside, mail: Mail) {
        let now = world.clocks(self.host);
        match (mail, &mut self.stalled) {
            (Mail::Chore(Chore::StallEnded), stalled) => {
                let backlog = stalled.take().unwrap_or_default();
                self.act(world, outside);
                backlog.into_iter().for_each(|mail| self.handle(world, outside, mail));
            }
            // Effects have a thread of their own, which a stall does not hold up.
            (Mail::Chore(Chore::Connected(permit)), _) => self.perform(world, outside, permit),
            (Mail::Chore(Chore::Overdue(token)), _) => {
                let told = self.claims.overdue(token);
                self.tell(world, told);
            }
            (Mail::Chore(Chore::EffectEnded(report)), _) => {
                let told = self.claims.finish(report);
                self.tell(world, told);
            }
            (Mail::Chore(Chore::PushReports), _) => {
                self.will_push = false;
                let reports = self.claims.unacknowledged(now.moment);
                outside.pushed.extend(reports.into_iter().map(|report| (self.host, report)));
            }
            (mail, Some(backlog)) => backlog.push(mail),
            (Mail::Packet(packet), _) => {
                let link = packet.link();
                let Message::ToWorker(message) = packet.message else { unreachable!() };
                self.receive(world, outside, link, message);
            }
            (Mail::Lost { host, .. }, _) => {
                for link in self.links.extract_if(.., |l| world.is_broken(*l, host, self.host)) {
                    self.engine.link_closed(LinkId(link));
                }
            }
            (Mail::Wake, _) => self.engine.wake(now),
            (Mail::Chore(Chore::TaskEnded(task, seen)), _) => self.engine.finish(now, task, seen),
            (Mail::Chore(_) | Mail::Survey(_), _) => unreachable!("workers have no other chores"),
        }
        if self.claims.unforgotten() > 0 && !std::mem::replace(&mut self.will_push, true) {
            world.remind(PUSH_EVERY, self.host.port(0), Chore::PushReports);
        }
        self.act(world, outside);
    }

    fn receive(&mut self, world: &mut World, outside: &Outside, link: u64, message: ToWorker) {
        self.links.insert(link);
        match message {
            ToWorker::Claim(claim) => {
                match self.claims.claim(world.clocks(self.host).moment, link, claim) {
                    Claimed::Answer(report) => self.tell(world, Some((link, report))),
                    Claimed::Send(permit) => {
                        let connecting = world.about(outside.services.connect);
                        world.remind(connecting, self.host.port(0), Chore::Connected(permit));
                    }
                }
            }
            ToWorker::Inquire { token, key } => {
                let report = self.claims.inquire(link, token, key);
                self.tell(world, Some((link, report)));
            }
            ToWorker::Forget(tokens) => self.forget(&tokens.open().unwrap_or_default()),
            message => self.engine.handle(world.clocks(self.host), LinkId(link), message),
        }
    }

    fn forget(&mut self, tokens: &[Token]) {
        self.claims.forget(tokens);
        self.forgotten.extend(tokens);
    }

    fn perform(&mut self, world: &mut World, outside: &mut Outside, permit: Permit) {
        let (port, token, key) = (self.host.port(0), permit.token(), permit.key());
        let timeout = permit.timeout();
        let ended = |fate| Chore::EffectEnded(ClaimReport::new(token, key, fate));
        let redeemed = permit.redeem(world.clocks(self.host), &self.faults);
        match redeemed.and_then(|(claim, _)| outside.call_bank(world, port, claim)) {
            Ok(()) => {
                world.remind(timeout, port, Chore::Overdue(token));
                let given_up =
                    Fate::Unanswered { why: "no answer".into(), setback: Setback::Transient };
                world.remind(timeout.saturating_add(LISTEN_TIME), port, ended(given_up));
            }
            Err(unsent) => world.remind(Duration::ZERO, port, ended(Fate::Unsent(unsent))),
        }
    }

    fn tell(&self, world: &mut World, told: Option<(u64, ClaimReport)>) {
        if let Some((link, report)) = told {
            let message = Message::FromWorker(FromWorker::ClaimReport(report));
            world.answer(self.host.port(0), link, message);
        }
    }

    /// Does what the engine asks.
    fn act(&mut self, world: &mut World, outside: &mut Outside) {
        let port = self.host.port(0);
        while self.stalled.is_none() {
            match self.engine.poll_output() {
                Some(Output::Send(LinkId(link), message)) => {
                    world.answer(port, link, Message::FromWorker(message));
                }
                Some(Output::Lookup { task, service, request, .. }) => {
                    *outside.lookups.entry(service).or_default() += 1;
                    let (takes, observed) = outside.look_up(world, &request);
                    world.remind(takes, port, Chore::TaskEnded(task, observed));
                }
                Some(Output::Thread { task, work, suspect }) => {
                    work();
                    if HANGS.take() {
                        (self.hung_by, self.stalled) = (Some(suspect), Some(Vec::new()));
                    }
                    let takes = world.about(THREAD_WORK) + crate::errands::take_labour();
                    world.remind(takes, port, Chore::TaskEnded(task, Observed::Done));
                }
                Some(Output::Cancel(_)) => {}
                Some(Output::SaveFences(fences)) => {
                    self.saved_fences = fences;
                    self.engine.note_fences_saved();
                }
                Some(Output::Stall(ms)) => {
                    self.stalled = Some(Vec::new());
                    world.remind(Duration::from_millis(ms), port, Chore::StallEnded);
                }
                None => return world.wake_at(port, self.engine.next_wake()),
            }
        }
    }
}
