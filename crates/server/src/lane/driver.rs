//! A lane's loop: take everything at hand, handle it, flush once, send.
//!
//! A batch is what arrived since the turn before, so it is one message on an idle keeper and grows
//! with the load. Only a busy lane waits for more: see [`Pace`].

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::watch;
use tokio::task::yield_now;
use tokio::time::sleep_until;
use twinrun_keeper::{Config, Input, Lane, LaneAddress, Output, Tuning};
use twinrun_net::Writes;
use twinrun_proto::disk::Disk;
use twinrun_proto::divergence::Divergence;
use twinrun_proto::view::View;
use twinrun_proto::{Moment, Now};

use super::inbound::Inbound;
use super::outbound::Outbound;
use super::pace::Pace;
use super::{Condition, Event, Shared};
use crate::threads;

/// After a turn this long, a leader leaves encrypting and writing to another thread. For shorter
/// turns the hand-over costs more than it saves.
const LONG_TURN: Duration = Duration::from_micros(750);

pub(super) struct Driver {
    shared: Arc<Shared>,
    address: LaneAddress,
    pub lane: Lane,
    inbound: Inbound,
    outbound: Outbound,
    outputs: Vec<Output>,
    pace: Pace,
    is_draining: bool,
    /// What the other threads were last told.
    condition: Condition,
    view_version: u64,
    is_leading: bool,
    divergences: watch::Sender<Vec<Arc<Divergence>>>,
}

impl Driver {
    pub fn new(
        shared: Arc<Shared>,
        lane: u16,
        view: Arc<View>,
        disk: Box<dyn Disk>,
        turn: Duration,
        divergences: watch::Sender<Vec<Arc<Divergence>>>,
        tuning: Tuning,
    ) -> Self {
        let node = &shared.node;
        let config = Config {
            node: node.id(),
            lane,
            incarnation: node.incarnation(),
            seed: rand::random(),
            faults: node.faults().clone(),
            tuning,
        };
        Self {
            address: LaneAddress { node: node.id(), lane },
            view_version: view.version,
            lane: Lane::new(config, view, disk, node.clock().now()),
            inbound: Inbound::new(shared.clone(), lane),
            outbound: Outbound::new(shared.clone(), lane),
            outputs: Vec::new(),
            pace: Pace::new(turn),
            is_draining: false,
            is_leading: false,
            condition: Condition::Recovering,
            divergences,
            shared,
        }
    }

    pub async fn run(mut self, mut inbox: UnboundedReceiver<Event>) {
        let clock = self.shared.node.clock().clone();
        let mut events = Vec::new();
        let mut alarm = Moment::NEVER;
        let mut timer = pin!(sleep_until(clock.instant(alarm).into()));
        loop {
            let now = clock.now();
            events.drain(..).for_each(|event| self.handle(now, event));
            self.flush(now);

            let wake = self.lane.next_wake();
            let paced = self.pace.next_turn(now.moment);
            // A timer can wait for the next turn, but work that is left over does not.
            if let Some(turn) = paced.filter(|turn| wake > now.moment && *turn > clock.now().moment)
            {
                // Write first. Then the whole thread sleeps, so that no arrival wakes it early.
                yield_now().await;
                std::thread::sleep(turn - clock.now().moment);
            }
            if paced.is_some() || wake <= clock.now().moment || !inbox.is_empty() {
                // The links' tasks must get their turn even if the lane always has more to do.
                yield_now().await;
                events.extend((0..inbox.len()).map_while(|_| inbox.try_recv().ok()));
                continue;
            }
            // Setting a timer can cost a system call, and waking early costs only an empty turn.
            if wake < alarm {
                alarm = wake;
                timer.as_mut().reset(clock.instant(alarm).into());
            }
            tokio::select! {
                biased;
                _ = inbox.recv_many(&mut events, usize::MAX) => {}
                () = &mut timer => {}
            }
            if timer.is_elapsed() {
                alarm = Moment::NEVER;
                timer.as_mut().reset(clock.instant(alarm).into());
            }
        }
    }

    fn handle(&mut self, now: Now, event: Event) {
        match event {
            Event::Input(input) => {
                match input {
                    Input::Client(..) => self.pace.count_call(),
                    Input::ClientGone(client) => self.inbound.forget(client),
                    _ => {}
                }
                self.lane.handle(now, input);
            }
            Event::Client(link) => self.inbound.adopt(link),
            Event::Keeper(from, link) => self.outbound.adopt(self.lane.view(), from, link),
            Event::Ended(ended) => {
                if let Some(input) = self.outbound.ended(self.lane.view(), ended) {
                    self.lane.handle(now, input);
                }
            }
            Event::DiskProgress => {}
            Event::Drain => {
                self.is_draining = true;
                self.lane.drain();
            }
        }
    }

    fn flush(&mut self, now: Now) {
        self.lane.flush(now, &mut self.outputs);
        self.publish_view();
        self.publish_condition();
        self.publish_role();
        if let Some(reports) = self.lane.changed_divergences() {
            self.divergences.send_replace(reports);
        }
        let took = self.shared.node.clock().now().moment - now.moment;
        if self.is_leading && took > LONG_TURN {
            let writes = Writes::gather(|| self.send_outputs());
            let _ = self.shared.scribe.send(writes);
        } else {
            self.send_outputs();
        }
    }

    fn send_outputs(&mut self) {
        let view = self.lane.view();
        for output in self.outputs.drain(..) {
            match output {
                Output::Client(client, message) => self.inbound.send(client, &message),
                Output::Worker(worker, message) => {
                    self.outbound.send_to_worker(view, worker, &message)
                }
                Output::Keeper(to, message) if to.node == self.address.node => {
                    self.shared.tell(to.lane, Event::Input(Input::Keeper(self.address, message)));
                }
                Output::Keeper(to, message) => self.outbound.send_to_keeper(view, to, message),
            }
        }
    }

    fn publish_view(&mut self) {
        let view = self.lane.view();
        if std::mem::replace(&mut self.view_version, view.version) == view.version {
            return;
        }
        self.outbound.close_outdated(view);
        self.shared.view.send_if_modified(|newest| {
            let is_newer = view.version > newest.version;
            if is_newer {
                *newest = view.clone();
            }
            is_newer
        });
    }

    /// The thread's name tells an operator, or `twinrun dev`, which lanes need a core of their own.
    fn publish_role(&mut self) {
        let is_leading = self.lane.leads_entities();
        if std::mem::replace(&mut self.is_leading, is_leading) != is_leading {
            let role = if is_leading { "leader" } else { "lane" };
            threads::rename(&format!("{role}-{}", self.address.lane));
        }
    }

    fn publish_condition(&mut self) {
        let condition = match self.is_draining {
            false if self.lane.is_ready() => Condition::Ready,
            false => Condition::Recovering,
            true if self.lane.is_drained() => Condition::Drained,
            true => Condition::Draining,
        };
        if std::mem::replace(&mut self.condition, condition) != condition {
            tracing::info!(lane = self.address.lane, ?condition, "a lane's condition changed");
            let lane = usize::from(self.address.lane);
            self.shared.conditions.send_modify(|all| all[lane] = condition);
        }
    }
}
