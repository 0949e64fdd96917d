//! A client process: the real client core.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use twinrun_check::Operation;
use twinrun_client::calls::{Calls, Patience};
use twinrun_client::{Answer, Error, Question};
use twinrun_proto::view::View;
use twinrun_proto::{Entity, Moment, Name, NodeId};

use super::Chore;
use crate::network::Message;
use crate::world::{Host, Mail, World};

const REDIAL: Duration = Duration::from_millis(100);

pub struct Job {
    pub question: Question,
    pub patience: Patience,
    pub purpose: Purpose,
}

/// Where a call's result is to be noted.
#[derive(Clone)]
pub enum Purpose {
    Ledger {
        account: Name,
        key: Name,
        operation: Operation,
    },
    Read(Name),
    Errand(usize),
    Diary(usize),
    Ticket(usize),
    Locker(usize),
    Tariff(usize),
    Docket(usize),
    Coin(usize, crate::coins::Way),
    /// The order with this number among the purses.
    Payment(usize),
    /// A read of this purse, or of them all.
    Purses(Option<Entity>),
    /// The simulator itself waits for it, under this number.
    Awaited(usize),
    /// A worker's report on a claim, which the worker forgets once it is committed.
    Report(Host, twinrun_proto::ShardId, twinrun_proto::effect::ClaimReport),
    Order(Box<crate::orders::Step>),
    /// A program's question with this number.
    Program(crate::programs::ProgramId, usize),
    /// A step in moving one of this shard's spans of history, with that span once it is known.
    Move(twinrun_proto::ShardId, Option<Box<twinrun_proto::commits::Span>>),
    Unheeded,
}

impl Purpose {
    /// Whether the simulator waits for such a call to end.
    pub fn is_counted(&self) -> bool {
        !matches!(
            self,
            Self::Unheeded | Self::Program(..) | Self::Move(..) | Self::Report(..) | Self::Order(_)
        )
    }
}

pub struct Finished {
    pub purpose: Purpose,
    pub sent: Moment,
    pub result: Result<Answer, Error>,
}

pub struct Client {
    pub host: Host,
    pub calls: Calls<(Purpose, Moment)>,
    known: BTreeSet<NodeId>,
    down: BTreeSet<NodeId>,
    is_held: bool,
}

impl Client {
    pub fn new(world: &mut World, host: Host, view: Arc<View>, seed: u64) -> Self {
        let (known, down) = Default::default();
        let mut client = Self { host, calls: Calls::new(view, seed), known, down, is_held: false };
        client.dial_new_links(world);
        client
    }

    /// Gives up every open call, and puts off new ones for as long as it is held. The simulator's own
    /// questions still pass.
    pub fn hold(&mut self, is_held: bool) {
        self.is_held = is_held;
        if is_held {
            self.calls.handle_timeout(Moment::NEVER);
        }
    }

    fn dial_new_links(&mut self, world: &mut World) {
        for link in self.calls.links().filter(|link| self.known.insert(*link)) {
            self.down.insert(link);
            world.remind(Duration::ZERO, self.host.port(0), Chore::Redial(link));
        }
    }

    pub fn handle(&mut self, world: &mut World, mail: Mail) {
        let (port, now) = (self.host.port(0), world.clocks(self.host).moment);
        match mail {
            Mail::Packet(packet) => {
                let link = world.process(packet.from.port.host).id;
                let Message::ToClient(message) = packet.message else { unreachable!() };
                let version = self.calls.view().version;
                self.calls.handle_message(now, link, message);
                if self.calls.view().version != version {
                    self.dial_new_links(world);
                }
            }
            Mail::Lost { host, .. } => {
                let keeper = world.process(host).id;
                let links: Vec<NodeId> = self.calls.links().filter(|it| *it == keeper).collect();
                for link in links.into_iter().filter(|link| self.down.insert(*link)) {
                    self.calls.handle_link_lost(now, link);
                    let after = world.about(REDIAL / 10);
                    world.remind(after, port, Chore::Redial(link));
                }
            }
            Mail::Chore(Chore::Redial(link)) => {
                let keeper = world.network.hosts.get(&link);
                if keeper.is_some_and(|keeper| world.process(*keeper).is_alive()) {
                    self.down.remove(&link);
                    self.calls.handle_link_up(now, link);
                } else {
                    world.remind(REDIAL, port, Chore::Redial(link));
                }
            }
            Mail::Chore(Chore::Submit(job))
                if self.is_held
                    && !matches!(job.purpose, Purpose::Awaited(_) | Purpose::Program(..)) =>
            {
                world.remind(REDIAL, port, Chore::Submit(job));
            }
            Mail::Chore(Chore::Submit(job)) => {
                self.calls.submit(now, job.question, job.patience, (job.purpose, world.now));
            }
            Mail::Wake => self.calls.handle_timeout(now),
            Mail::Chore(_) | Mail::Survey(_) => unreachable!("clients have no other chores"),
        }
        self.calls.drain_sends(|link, call| {
            // A garbled view can name a worker, whose certificate a real client would refuse.
            let is_keeper = |host: &&Host| world.process(**host).name.starts_with("keeper");
            if let Some(keeper) = world.network.hosts.get(&link).filter(is_keeper) {
                world.send(port, keeper.port(0), Message::Call(call.clone()));
            }
        });
        world.wake_at(port, self.calls.next_wake());
    }

    pub fn poll_finished(&mut self) -> Option<Finished> {
        let ((purpose, sent), result) = self.calls.poll_finished()?;
        Some(Finished { purpose, sent, result })
    }
}
