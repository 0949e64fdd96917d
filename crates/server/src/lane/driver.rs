//! A lane's loop: take everything at hand, handle it, flush once, send.
//!
//! A batch is what arrived since the turn before, so it is one message on an idle keeper and grows
//! with the load.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use twinrun_keeper::{Config, Input, Lane, Output, Tuning};
use twinrun_net::Throttle;
use twinrun_proto::disk::Disk;
use twinrun_proto::divergence::Divergence;
use twinrun_proto::view::View;

use super::{Condition, Delivery, Shared};
use crate::network::Senders;

/// The bounds on the time from one turn of a busy lane to the next. Between them it rests for as long as
/// it worked. Each turn's log entry, dispatch and batches of sends have a fixed cost, here and on every
/// node that gets them, so a lane that never rested would spend most of its time on that.
const TURN: (Duration, Duration) = (Duration::from_micros(250), Duration::from_micros(1500));
/// After a turn this long, a lane leaves encrypting and writing to another thread. For shorter turns
/// the hand-over costs more than it saves.
const LONG_TURN: Duration = Duration::from_micros(300);

pub(super) struct Driver<'a> {
    shared: &'a Shared,
    number: u16,
    pub lane: Lane,
    senders: Senders,
    /// For what this lane sends to its own keeper.
    local: Delivery<'a>,
    outputs: Vec<Output>,
    is_draining: bool,
    /// What the other threads were last told.
    condition: Condition,
    view_version: u64,
    divergences: watch::Sender<Vec<Arc<Divergence>>>,
}

impl<'a> Driver<'a> {
    pub fn new(
        shared: &'a Shared,
        number: u16,
        view: Arc<View>,
        disk: Box<dyn Disk>,
        divergences: watch::Sender<Vec<Arc<Divergence>>>,
    ) -> Self {
        let node = &shared.node;
        let config = Config {
            node: node.id(),
            lane: number,
            router: shared.inboxes.router.clone(),
            bookings: shared.bookings.clone(),
            forked: shared.forked.clone(),
            versions: node.versions(),
            incarnation: node.incarnation(),
            seed: rand::random(),
            faults: node.faults().clone(),
            tuning: Tuning::default(),
        };
        Self {
            shared,
            number,
            view_version: view.version,
            lane: Lane::new(config, view, disk, node.clock().now()),
            senders: Senders::new(shared.network.clone(), number),
            local: shared.inboxes.delivery(),
            outputs: Vec::new(),
            is_draining: false,
            condition: Condition::Recovering,
            divergences,
        }
    }

    pub fn run(mut self) {
        let (clock, inbox) = (self.shared.node.clock(), self.shared.inboxes.of(self.number));
        let (mut inputs, mut turns) = (Vec::new(), Throttle::new(TURN.0));
        loop {
            let began = Instant::now();
            let now = clock.now();
            if !self.is_draining && self.shared.is_draining.load(Ordering::Relaxed) {
                self.is_draining = true;
                self.lane.drain();
            }
            inputs.drain(..).for_each(|input| self.lane.handle(now, input));
            self.lane.flush(now, &mut self.outputs);
            self.publish();
            let links = twinrun_net::corked(|| self.send_outputs());
            if began.elapsed() > LONG_TURN {
                links.hand_over()
            } else {
                drop(links)
            }

            let (wake, ended) = (self.lane.next_wake(), Instant::now());
            turns.spend_for(began, (2 * (ended - began)).clamp(TURN.0, TURN.1));
            // A timer can wait for the next turn, but work that is left over does not.
            if let Some(turn) = turns.blocked_until(ended).filter(|_| wake > now.moment) {
                std::thread::sleep(turn - ended);
            }
            inbox.take(clock.instant(wake), &mut inputs);
        }
    }

    fn send_outputs(&mut self) {
        let (own, router) = (self.shared.node.id(), &self.shared.inboxes.router);
        for output in self.outputs.drain(..) {
            match output {
                Output::Client(client, message) => self.senders.tell_client(client, &message),
                Output::Worker(worker, message) => self.senders.tell_worker(worker, &message),
                Output::Keeper(to, message) if to == own => {
                    self.local.add(router.route_peer(&message), Input::Keeper(own, message));
                }
                Output::Keeper(to, message) => self.senders.tell_keeper(to, message),
                Output::Lane(to, survey) => self.local.add(to..to + 1, Input::Survey(survey)),
            }
        }
        self.local.flush();
    }

    fn publish(&mut self) {
        self.publish_view();
        self.publish_condition();
        if let Some(reports) = self.lane.changed_divergences() {
            self.divergences.send_replace(reports);
        }
    }

    fn publish_view(&mut self) {
        let view = self.lane.view();
        if std::mem::replace(&mut self.view_version, view.version) == view.version {
            return;
        }
        let is_news = self.shared.view.send_if_modified(|newest| {
            let is_newer = view.version > newest.version;
            if is_newer {
                *newest = view.clone();
            }
            is_newer
        });
        if is_news {
            self.shared.network.close_outdated();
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
            tracing::info!(lane = self.number, ?condition, "a lane's condition changed");
            self.shared.conditions.send_modify(|all| all[usize::from(self.number)] = condition);
        }
    }
}
