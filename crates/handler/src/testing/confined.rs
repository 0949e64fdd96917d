//! Keeps the crew on a thread of its own, behind the same boundary as a worker's handlers.
//!
//! A thread can never leave that boundary, so the test's own thread will not do. The two take turns,
//! and fake services still run on the test's thread, where they may do anything.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::fault::Faults;
use twinrun_proto::request::Record;
use twinrun_proto::shared::SharedTable;
use twinrun_proto::worker::Step;
use twinrun_proto::{Name, Timestamp};

use super::crew::{Attempted, Crew};
use super::fakes::Fakes;
use crate::App;
use crate::boundary::{Boundary, STACK_BYTES};

pub(super) struct ConfinedCrew {
    pub clock: Timestamp,
    pub faults: Vec<Faults>,
    orders: Sender<Order>,
    reports: Receiver<Report>,
}

enum Order {
    Deploy(App),
    Attempt(Timestamp, Step, Option<Record>, SharedTable),
}

enum Report {
    Lookup(Name, Bytes, Sender<Option<(Duration, Bytes)>>),
    Ended(Timestamp, thread::Result<Attempted>),
}

impl ConfinedCrew {
    pub fn new(app: App, copies: usize, seed: u64, clock: Timestamp) -> Self {
        let ((orders, inbox), (outbox, reports)) = (channel(), channel());
        let (started, start) = channel();
        let run = move || {
            let crew = Crew::new(app, copies, seed, clock);
            let confined =
                Boundary::new(&Default::default()).and_then(|boundary| boundary.confine());
            drop(started.send(confined.map(|()| crew.faults.clone())));
            serve(crew, inbox, &outbox);
        };
        let builder = thread::Builder::new().name("handlers".into()).stack_size(STACK_BYTES);
        let faults = builder.spawn(run).and_then(|_| start.recv().expect("the thread reports"));
        Self { clock, faults: faults.expect("the kit's thread must start"), orders, reports }
    }

    pub fn deploy(&mut self, app: App) {
        self.order(Order::Deploy(app));
    }

    /// # Panics
    /// If the handler is not deterministic.
    pub fn attempt(
        &mut self,
        step: Step,
        record: Option<&Record>,
        shared: &SharedTable,
        fakes: &mut Fakes,
    ) -> Attempted {
        self.order(Order::Attempt(self.clock, step, record.cloned(), shared.clone()));
        loop {
            match self.reports.recv().expect("the crew outlives the kit") {
                Report::Lookup(service, request, answer) => {
                    drop(answer.send(fakes.call(&service, &request)));
                }
                Report::Ended(clock, attempted) => {
                    self.clock = clock;
                    return attempted.unwrap_or_else(|panic| resume_unwind(panic));
                }
            }
        }
    }

    fn order(&self, order: Order) {
        assert!(self.orders.send(order).is_ok(), "the crew outlives the kit");
    }
}

fn serve(mut crew: Crew, orders: Receiver<Order>, reports: &Sender<Report>) {
    let look_up = |service, request| {
        let (answer, answered) = channel();
        drop(reports.send(Report::Lookup(service, request, answer)));
        answered.recv().ok().flatten()
    };
    for order in orders {
        match order {
            Order::Deploy(app) => crew.deploy(app),
            Order::Attempt(clock, step, record, shared) => {
                crew.clock = clock;
                crew.share(shared);
                let attempt = AssertUnwindSafe(|| crew.attempt(step, record.as_ref(), &look_up));
                let attempted = catch_unwind(attempt);
                drop(reports.send(Report::Ended(crew.clock, attempted)));
            }
        }
    }
}
