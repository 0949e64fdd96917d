//! A lane's loop: take everything at hand, handle it, flush once, send.
//!
//! A batch is what arrived since the pass before, so it is one message on an idle keeper and grows
//! with the load. Between passes a busy lane sleeps, or polls if it has a [core](super::cores) of its own.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use twinrun_keeper::{Config, Input, Lane, Output, Tuning};
use twinrun_net::{Throttle, write_due_links};
use twinrun_proto::Now;
use twinrun_proto::disk::Disk;
use twinrun_proto::divergence::Divergence;
use twinrun_proto::view::View;

use super::cores::Claim;
use super::inbox::{Inbox, Mail};
use super::{Condition, Delivery, Shared};
use crate::network::{Senders, Source};

/// The bounds on the time from one pass of a busy lane to the next. Between them it rests for twice as
/// long as it worked. Each pass's log entry, dispatch and batches of sends have a fixed cost, here and on every
/// node that gets them, so a lane that never rested would spend most of its time on that.
const PASS: (Duration, Duration) = (Duration::from_micros(500), Duration::from_micros(2500));
/// The same for a lane with a core of its own. Only new batches wait for it.
const POLLING_PASS: Duration = Duration::from_millis(1);
/// Looking more often would mostly contend for the locks that the lanes share.
const POLL_EVERY: Duration = Duration::from_micros(100);

pub(super) struct Driver<'a> {
    shared: &'a Shared,
    number: u16,
    pub lane: Lane,
    inbox: &'a Inbox,
    mail: Mail,
    claim: Claim<'a>,
    senders: Senders,
    /// For what this lane reads from the links, and what it sends to its own keeper.
    delivery: Delivery<'a>,
    itself: Arc<Source>,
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
            store_forks: shared.store_forks.clone(),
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
            inbox: shared.inboxes.of(number),
            mail: Mail::default(),
            claim: shared.cores.claim(),
            senders: Senders::new(shared.network.clone(), number),
            delivery: shared.inboxes.delivery(),
            itself: Source::itself(node.id()),
            outputs: Vec::new(),
            is_draining: false,
            condition: Condition::Recovering,
            divergences,
        }
    }

    pub fn run(mut self) {
        let clock = self.shared.node.clock();
        let mut passes = Throttle::new(PASS.0);
        loop {
            let began = Instant::now();
            let now = self.pass(Lane::flush);
            let (wake, ended) = (self.lane.next_wake(), Instant::now());
            let leads = !self.lane.is_drained();
            self.claim.review(ended, leads);
            // A timer can wait for the next pass, but work that is left over does not.
            let is_done = wake > now.moment;
            if self.claim.has_core() {
                self.poll_until(if is_done { began + POLLING_PASS } else { ended });
                self.inbox.take(ended, &mut self.mail);
                continue;
            }
            passes.spend_for(began, (3 * (ended - began)).clamp(PASS.0, PASS.1));
            // A lane that leads nothing never rests, as the leaders have batched its work already.
            if let Some(next) = passes.blocked_until(ended).filter(|_| is_done && leads) {
                write_due_links();
                std::thread::sleep(next.saturating_duration_since(Instant::now()));
                self.serve_links();
            }
            self.inbox.take(clock.instant(wake), &mut self.mail);
        }
    }

    /// Handles the mail, ends with `finish`, and sends what that gives. Returns the time that it went by.
    fn pass(&mut self, finish: fn(&mut Lane, Now, &mut Vec<Output>)) -> Now {
        let (began, now) = (Instant::now(), self.shared.node.clock().now());
        if !self.is_draining && self.shared.is_draining.load(Ordering::Relaxed) {
            self.is_draining = true;
            self.lane.drain();
        }
        self.mail.open(&self.shared.network, |input| {
            if let Input::ClientGone(client) = input {
                self.senders.forget_client(client);
            }
            self.lane.handle(now, input);
        });
        finish(&mut self.lane, now, &mut self.outputs);
        self.publish();
        self.send_outputs();
        self.claim.note_work(began.elapsed());
        now
    }

    /// Keeps the core until the next batch is due, and meanwhile moves along those that have begun.
    fn poll_until(&mut self, next_batch: Instant) {
        loop {
            self.serve_links();
            let now = Instant::now();
            if now >= next_batch {
                return;
            }
            if self.inbox.is_woken() {
                self.inbox.take(now, &mut self.mail);
                self.pass(Lane::forward);
            } else {
                let next_look = next_batch.min(now + POLL_EVERY);
                while Instant::now() < next_look {
                    // The kernel may have put another thread here all the same.
                    std::thread::yield_now();
                }
            }
        }
    }

    fn serve_links(&mut self) {
        write_due_links();
        self.shared.network.read_for_lanes(&mut self.delivery);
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
