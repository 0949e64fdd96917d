//! One thread of callers: an open loop of requests, each repeated until it has its outcome.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures_util::future::{join, join_all};
use parking_lot::Mutex;
use rand::Rng;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use twinrun_check::{Answer, Call, History, Micros, Operation, Read, Snapshot};
use twinrun_client::Client;
use twinrun_client::proto::Name;

use super::TIME_TO_FINISH;
use super::circles::Round;
use super::exchange::{Exchange, Verb};
use super::findings::Findings;
use super::workload::{Request, Workload};

/// With this many open, new requests are left unsent, so that memory has a bound.
const MAX_OPEN: usize = 300_000;
/// Beside so many ordinary requests comes one round of atomic payments.
const REQUESTS_PER_ROUND: u64 = 16;
/// Payments among a few accounts wait for each other, so a long queue of them would only age.
const MAX_ROUNDS: usize = 200;
const TICK: Duration = Duration::from_millis(2);

pub struct Caller {
    exchange: Exchange,
    /// The zero of the record's clock, which all callers share.
    start: Instant,
    calls: Mutex<Vec<Call>>,
    reads: Mutex<Vec<Read>>,
    snapshots: Mutex<Vec<Snapshot>>,
    open: AtomicUsize,
    rounds: Arc<Semaphore>,
    /// How many requests to send all at once at the next tick.
    flood: AtomicUsize,
}

impl Caller {
    pub fn new(exchange: Exchange, start: Instant) -> Self {
        let (calls, reads, snapshots, open, flood) = Default::default();
        let rounds = Arc::new(Semaphore::new(MAX_ROUNDS));
        Self { exchange, start, calls, reads, snapshots, open, rounds, flood }
    }

    pub fn client(&self) -> &Client {
        &self.exchange.client
    }

    pub fn open(&self) -> usize {
        self.open.load(SeqCst)
    }

    pub fn flood(&self, requests: usize) {
        self.flood.store(requests, SeqCst);
    }

    pub async fn offer(
        self: Arc<Self>,
        mut workload: Workload,
        rate: f64,
        duration: Duration,
        atomic: bool,
    ) {
        let (mut offered, mut payments) = (0, workload.for_payments());
        while let elapsed = self.start.elapsed()
            && elapsed < duration
        {
            let due = (elapsed.as_secs_f64() * rate) as u64;
            (offered..due).for_each(|_| self.offer_one(&mut workload));
            for _ in (offered / REQUESTS_PER_ROUND..due / REQUESTS_PER_ROUND).filter(|_| atomic) {
                self.offer_round(Round::draw(&mut payments));
            }
            offered = due;
            for _ in 0..self.flood.swap(0, SeqCst) {
                let request = workload.flooding_request();
                self.spawn(|this| async move { this.conclude(request, true).await });
            }
            sleep(TICK).await;
        }
    }

    /// Waits for the open requests, and moves all that was recorded.
    pub async fn finish_into(&self, history: &mut History, findings: &Findings) {
        let deadline = Instant::now() + TIME_TO_FINISH;
        while self.open() > 0 && Instant::now() < deadline {
            sleep(Duration::from_millis(50)).await;
        }
        if let open @ 1.. = self.open() {
            findings.note(format!("{open} requests had no outcome long after the faults stopped"));
        }
        history.calls.extend(std::mem::take(&mut *self.calls.lock()));
        history.reads.extend(std::mem::take(&mut *self.reads.lock()));
        history.snapshots.extend(std::mem::take(&mut *self.snapshots.lock()));
    }

    fn offer_one(self: &Arc<Self>, workload: &mut Workload) {
        let request = workload.request();
        let (read, roll) = (workload.account(), workload.rng.random_range(0..100));
        let (twin, gives_up) = (request.clone(), workload.rng.random_ratio(1, 8));
        self.spawn(|this| async move {
            let account = request.account.clone();
            this.conclude(request, gives_up).await;
            // A read that follows a reply is the one that a stale replica gets wrong.
            if roll >= 90 {
                this.read(account).await;
            }
        });
        match roll {
            0..10 => self.spawn(|this| async move { this.read(read).await }),
            10 => self.spawn(|this| async move { this.conclude(twin, false).await }),
            11 => self.spawn(|this| async move { _ = this.ask(Verb::Recall, &twin).await }),
            12..16 => self.revisit(Verb::Invoke, None),
            16 => self.revisit(Verb::Recall, None),
            17 => self.revisit(Verb::Invoke, Some(Operation::Deposit { amount: 1 << 20 })),
            18 => self.spawn(|this| async move { this.cancel(twin).await }),
            _ => {}
        }
    }

    /// Sends a round's payments at once. It reads their accounts meanwhile, and again afterwards.
    fn offer_round(self: &Arc<Self>, Round { payments, accounts }: Round) {
        let Ok(room) = self.rounds.clone().try_acquire_owned() else { return };
        for twin in payments.iter().cloned() {
            match rand::random_range(0..30) {
                0 => self.spawn(|this| async move { this.conclude(twin, false).await }),
                1 => self.spawn(|this| async move { _ = this.ask(Verb::Recall, &twin).await }),
                2 => self.spawn(|this| async move { this.cancel(twin).await }),
                3 => self.spawn(|this| async move { this.read(twin.account).await }),
                _ => {}
            }
        }
        self.spawn(|this| async move {
            let paying = join_all(payments.into_iter().map(|payment| this.pay(payment)));
            let reading = async {
                sleep(Duration::from_micros(rand::random_range(0..20_000))).await;
                this.read_all(&accounts).await;
            };
            join(paying, reading).await;
            this.read_all(&accounts).await;
            drop(room);
        });
    }

    /// A payee that is read just after the reply is likely still lent, and its own row behind.
    async fn pay(&self, payment: Request) {
        let payee = payment.operation.credits()[0].0.clone();
        self.conclude(payment, false).await;
        if rand::random_ratio(1, 3) {
            self.read(payee).await;
        }
    }

    /// Races with the invocation, and goes on until it knows the key's outcome.
    async fn cancel(&self, request: Request) {
        sleep(Duration::from_micros(rand::random_range(0..4000))).await;
        while !self.ask(Verb::Cancel, &request).await.is_final() {
            sleep(Duration::from_millis(rand::random_range(50..1500))).await;
        }
    }

    /// Asks about an ID that has ended, of any age, and with another request if one is given.
    fn revisit(self: &Arc<Self>, verb: Verb, other: Option<Operation>) {
        let calls = self.calls.lock();
        let age = (calls.len() as f64).powf(rand::random()) as usize;
        let old = calls.iter().rev().nth(age).filter(|call| call.answer.is_final());
        let Some(Call { account, key, operation, .. }) = old.cloned() else { return };
        let request = Request { account, key, operation: other.unwrap_or(operation) };
        self.spawn(|this| async move { _ = this.ask(verb, &request).await });
    }

    fn spawn<F>(self: &Arc<Self>, work: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        if self.open() < MAX_OPEN {
            self.open.fetch_add(1, SeqCst);
            let (this, work) = (self.clone(), work(self.clone()));
            tokio::spawn(async move {
                work.await;
                this.open.fetch_sub(1, SeqCst);
            });
        }
    }

    /// One that `gives_up` takes a first "overloaded" at its word, which the books then test.
    async fn conclude(&self, request: Request, mut gives_up: bool) {
        loop {
            match self.ask(Verb::Invoke, &request).await {
                Answer::NotRun if gives_up => return,
                Answer::NotRun | Answer::Unknown | Answer::Committed { delivered: false, .. } => {}
                _ => return,
            }
            gives_up = false;
            sleep(Duration::from_millis(rand::random_range(50..1500))).await;
        }
    }

    async fn ask(&self, verb: Verb, request: &Request) -> Answer {
        let sent = self.now();
        let answer = self.exchange.ask(verb, request).await;
        let (answered, Request { account, key, operation }) = (self.now(), request.clone());
        let call = Call { account, key, operation, sent, answered, answer: answer.clone() };
        // The record would take an unanswered recall for a request that may have run.
        if verb == Verb::Invoke || answer != Answer::Unknown {
            self.calls.lock().push(call);
        }
        answer
    }

    async fn read(&self, account: Name) {
        let sent = self.now();
        if let Some(state) = self.exchange.read(&account).await {
            self.reads.lock().push(Read { account, sent, answered: self.now(), state });
        }
    }

    async fn read_all(&self, accounts: &[Name]) {
        let sent = self.now();
        if let Some(states) = self.exchange.read_all(accounts).await {
            let (answered, states) = (self.now(), accounts.iter().cloned().zip(states).collect());
            self.snapshots.lock().push(Snapshot { sent, answered, states });
        }
    }

    fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }
}
