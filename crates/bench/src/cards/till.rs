//! One thread's open loop of payments.

use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use tokio::sync::Semaphore;
use twinrun_client::proto::proof::End;
use twinrun_client::{Answer, Client, Error};

use super::Cards;
use super::books::{Payment, Request, Status};
use super::names::PaymentId;
use super::steps::{FollowUp, Step, Steps};
use crate::load::{BURST, Beat, MAX_OPEN};
use crate::measure::Tally;
use crate::reply::Reply;
use crate::workload::{Arrivals, Key, Kind, Operation, Schedule};

/// Few payments have been captured only in a run's first seconds, when a refund may find none.
const REFUND_DRAWS: usize = 100;

pub(crate) struct Till {
    pub cards: Arc<Cards>,
    pub number: usize,
    /// When the warm-up starts.
    pub start: Instant,
    pub client: Client,
    pub tally: Arc<Mutex<Tally>>,
}

#[derive(Deserialize)]
struct Receipt {
    status: Status,
    rate: u32,
}

impl Till {
    /// Returns once every request has ended. `rate` is this thread's highest.
    pub async fn run(
        self: Arc<Self>,
        authorizations: Arrivals,
        schedule: Schedule,
        rate: f64,
    ) -> std::io::Result<()> {
        let earlier = {
            let payments = &mut self.cards.payments[self.number].lock().payments;
            // To move them would pause the load.
            payments.reserve((rate * schedule.length().as_secs_f64()) as usize);
            payments.len() as u32
        };
        let mut rng = ChaCha8Rng::seed_from_u64(self.cards.seed ^ u64::from(earlier));
        rng.set_stream(u64::MAX - self.number as u64);
        let steps = Steps {
            authorizations: authorizations.peekable(),
            next_payment: earlier,
            capture_within: self.cards.capture_within,
            end: schedule.length(),
            rng: ChaCha8Rng::from_rng(&mut rng),
            follow_ups: BinaryHeap::new(),
        };
        let (mut beat, mut steps) =
            (Beat::new(self.start, rate, Duration::ZERO)?, steps.peekable());
        let room = Arc::new(Semaphore::new(MAX_OPEN as usize));
        while let Some((next, _)) = steps.peek() {
            let now = beat.wait_for(*next).await;
            for (due, step) in std::iter::from_fn(|| steps.next_if(|it| it.0 <= now)).take(BURST) {
                self.tally.lock().send_lag.record(now - due);
                if let Some((request, payment)) = self.begin(step, due, &mut rng) {
                    self.send(request, payment, due, &room);
                }
            }
        }
        drop(room.acquire_many(MAX_OPEN).await);
        Ok(())
    }

    fn begin(&self, step: Step, due: Duration, rng: &mut impl Rng) -> Option<(Request, Payment)> {
        let payments = &mut self.cards.payments[self.number].lock().payments;
        let is = |payment: &Payment, status| payment.status == status && !payment.is_open;
        let (kind, number) = match step {
            Step::Authorize(Operation { account: card, payee, amount, .. }) => {
                let (merchant, amount) = (payee?, amount as u32);
                let status = Status::Absent;
                payments.push(Payment { card, merchant, amount, rate: 0, status, is_open: false });
                (Kind::Authorize, payments.len() - 1)
            }
            Step::FollowUp(FollowUp::Capture(number)) => {
                let payment = &payments[number as usize];
                if !is(payment, Status::Authorized) {
                    let unsent = Reply::NotRun("not authorized in time".into());
                    self.record(Kind::Capture, payment, &unsent, due);
                    return None;
                }
                (Kind::Capture, number as usize)
            }
            Step::FollowUp(FollowUp::Refund) => {
                let mut draws = (0..REFUND_DRAWS).map(|_| rng.random_range(0..payments.len()));
                (Kind::Refund, draws.find(|it| is(&payments[*it], Status::Captured))?)
            }
        };
        payments[number].is_open = true;
        let id = PaymentId { till: self.number as u32, number: number as u32 };
        let (key, rates_in_force) = (Key::random().dated(), self.cards.rates.in_force());
        Some((Request { kind, id, key, rates_in_force }, payments[number]))
    }

    fn send(
        self: &Arc<Self>,
        request: Request,
        payment: Payment,
        due: Duration,
        room: &Arc<Semaphore>,
    ) {
        let Ok(slot) = room.clone().try_acquire_owned() else {
            self.cards.settle(request, Err(Error::Overloaded));
            return self.record(request.kind, &payment, &Reply::too_many_open(), due);
        };
        let till = self.clone();
        self.client.submit(request.invocation(&payment, &self.cards.names), move |answer| {
            till.record(request.kind, &payment, &till.cards.settle(request, answer), due);
            drop(slot);
        });
    }

    fn record(&self, kind: Kind, payment: &Payment, reply: &Reply, due: Duration) {
        let operation = Operation::new(kind, payment.card, None, payment.amount.into());
        self.tally.lock().record(&operation, reply, due, self.start.elapsed());
    }
}

impl Cards {
    /// Enters an answer in the books, and checks what it says.
    pub(super) fn settle(&self, request: Request, answer: Result<Answer, Error>) -> Reply {
        let result = match &answer {
            Ok(Answer::Concluded(outcome)) => match &outcome.conclusion.end {
                End::Committed { result, .. } => serde_json::from_slice::<Receipt>(result).ok(),
                _ => None,
            },
            _ => None,
        };
        let reply = Reply::of_answer(request.kind, answer);
        let mut book = self.payments[request.id.till as usize].lock();
        if let Reply::InDoubt(_) = reply {
            book.doubts.push(request);
            return reply;
        }
        let payment = &mut book.payments[request.id.number as usize];
        payment.is_open = false;
        let mistake = match (&reply, result) {
            (Reply::Committed { .. }, Some(Receipt { status, rate }))
                if status == request.aim() =>
            {
                let is_right = match request.kind {
                    Kind::Authorize => {
                        self.rates.may_have_given(payment.currency(), rate, request.rates_in_force)
                    }
                    _ => rate == payment.rate,
                };
                (payment.status, payment.rate) = (status, rate);
                (!is_right).then(|| format!("had the rate {rate}, which was not in force"))
            }
            // Every card has the funds, every merchant is open, and each request follows the last.
            (Reply::Committed { .. } | Reply::Declined, _) => Some("was declined".into()),
            _ => None,
        };
        if let Some(mistake) = mistake {
            let (handler, entity) = (request.kind.name(), self.names.payment(request.id));
            self.note_wrong_answer(format!("{handler} on {entity} {mistake}"));
        }
        reply
    }
}
