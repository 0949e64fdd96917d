//! A lane's loop: take everything at hand, handle it, flush once, send.
//!
//! A batch is what arrived since the turn before, so it is one message on an idle keeper and grows
//! with the load.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use twinrun_keeper::{Config, Input, Lane, Output, Tuning, ViewRank};
use twinrun_net::{Throttle, write_due_links};
use twinrun_proto::disk::Disk;
use twinrun_proto::divergence::Divergence;
use twinrun_proto::incident::Withheld;
use twinrun_proto::view::View;

use super::inbox::Mail;
use super::{Condition, Delivery, Shared};
use crate::network::{Senders, Source};

/// The bounds on the time from one turn of a busy lane to the next. Between them it rests for as long as
/// it worked. Each turn's log entry, dispatch and batches of sends have a fixed cost, here and on every
/// node that gets them, so a lane that never rested would spend most of its time on that.
const TURN: (Duration, Duration) = (Duration::from_micros(500), Duration::from_micros(1500));

pub(super) struct Driver<'a> {
    shared: &'a Shared,
    number: u16,
    pub lane: Lane,
    senders: Senders,
    /// For what this lane reads from the links, and what it sends to its own keeper.
    delivery: Delivery<'a>,
    itself: Arc<Source>,
    outputs: Vec<Output>,
    is_draining: bool,
    /// What the other threads were last told.
    condition: Condition,
    view_rank: ViewRank,
    divergences: watch::Sender<Vec<Arc<Divergence>>>,
    withheld: watch::Sender<Withheld>,
}

impl<'a> Driver<'a> {
    pub fn new(
        shared: &'a Shared,
        number: u16,
        view: Arc<View>,
        disk: Box<dyn Disk>,
        divergences: watch::Sender<Vec<Arc<Divergence>>>,
        withheld: watch::Sender<Withheld>,
    ) -> Self {
        let node = &shared.node;
        let config = Config {
            node: node.id(),
            lane: number,
            router: shared.inboxes.router.clone(),
            bookings: shared.bookings.clone(),
            forked: shared.forked.clone(),
            store_forks: shared.store_forks.clone(),
            versions: node.versions(),
            incarnation: node.incarnation(),
            is_on_probation: shared.probation.load(Ordering::Relaxed),
            seed: rand::random(),
            faults: node.faults().clone(),
            tuning: Tuning::default(),
        };
        let lane = Lane::new(config, view, disk, node.clock().now());
        Self {
            shared,
            number,
            view_rank: lane.view_rank(),
            lane,
            senders: Senders::new(shared.network.clone(), number),
            delivery: shared.inboxes.delivery(),
            itself: Source::itself(node.id()),
            outputs: Vec::new(),
            is_draining: false,
            condition: Condition::Recovering,
            divergences,
            withheld,
        }
    }

    pub fn run(mut self) {
        let (clock, inbox) = (self.shared.node.clock(), self.shared.inboxes.of(self.number));
        let (network, mut mail) = (&self.shared.network, Mail::default());
        let mut turns = Throttle::new(TURN.0);
        loop {
            let began = Instant::now();
            let now = clock.now();
            if !self.is_draining && self.shared.is_draining.load(Ordering::Relaxed) {
                self.is_draining = true;
                self.lane.drain();
            }
            mail.open(network, |input| {
                if let Input::ClientGone(client) = input {
                    self.senders.forget_client(client);
                }
                self.lane.handle(now, input);
            });
            self.lane.flush(now, &mut self.outputs);
            self.publish();
            self.send_outputs();

            let (wake, ended) = (self.lane.next_wake(), Instant::now());
            turns.spend_for(began, (2 * (ended - began)).clamp(TURN.0, TURN.1));
            // A timer can wait for the next turn, but work that is left over does not. A lane that
            // leads nothing never rests, as the leaders have batched its work already.
            let may_rest = wake > now.moment && !self.lane.is_drained();
            if let Some(turn) = turns.blocked_until(ended).filter(|_| may_rest) {
                write_due_links();
                std::thread::sleep(turn.saturating_duration_since(Instant::now()));
                write_due_links();
                network.read_for_lanes(&mut self.delivery);
            }
            inbox.take(clock.instant(wake), &mut mail);
        }
    }

    fn send_outputs(&mut self) {
        let (own, router) = (self.shared.node.id(), &self.shared.inboxes.router);
        for output in self.outputs.drain(..) {
            match output {
                Output::Client(client, message) => self.senders.tell_client(client, &message),
                Output::Worker(worker, message) => self.senders.tell_worker(worker, &message),
                Output::Keeper(to, message) if to == own => {
                    self.itself.tell_own_lanes(router, message, &mut self.delivery);
                }
                Output::Keeper(to, message) => self.senders.tell_keeper(to, message),
                Output::Lane(to, survey) => self.delivery.add(to..to + 1, Input::Survey(survey)),
            }
        }
        self.delivery.post();
        self.senders.write();
        self.delivery.wake();
    }

    fn publish(&mut self) {
        self.publish_view();
        self.publish_condition();
        if let Some(reports) = self.lane.changed_divergences() {
            self.divergences.send_replace(reports);
        }
        if let Some(withheld) = self.lane.changed_withheld() {
            self.withheld.send_replace(withheld);
        }
    }

    fn publish_view(&mut self) {
        let rank = self.lane.view_rank();
        if std::mem::replace(&mut self.view_rank, rank) != rank {
            self.shared.offer_view(self.lane.view(), self.lane.view_seal(), rank);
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
