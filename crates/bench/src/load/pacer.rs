//! One thread's open loop: it sends each request when it is due, whatever became of the others.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use twinrun_client::{Client, Question};

use super::{BURST, Beat, Http, MAX_OPEN};
use crate::audit::Books;
use crate::measure::Tally;
use crate::reply::Reply;
use crate::traces::Sampling;
use crate::workload::{Arrivals, Kind, Operation};

/// A batch costs as much as several calls, whatever its size.
const BATCH_TURN: Duration = Duration::from_millis(1);

pub struct Pacer {
    /// When the warm-up starts.
    pub start: Instant,
    pub books: Arc<Books>,
    pub tally: Arc<Mutex<Tally>>,
    pub client: Client,
    /// If set, used in place of `client`.
    pub http: Option<Arc<Http>>,
    /// Whether all that is due in one turn goes over HTTP as one batch.
    pub batches: bool,
    pub sampling: Option<Sampling>,
    /// Where to keep the invocations that are due before this time, and end.
    pub kept: Option<(Duration, Kept)>,
}

pub type Kept = Arc<Mutex<Vec<Operation>>>;

impl Pacer {
    /// Returns once every request has ended. `rate` is this thread's highest.
    pub async fn run(self: Arc<Self>, arrivals: Arrivals, rate: f64) -> std::io::Result<()> {
        let least_turn = if self.batches { BATCH_TURN } else { Duration::ZERO };
        let (mut beat, mut arrivals) =
            (Beat::new(self.start, rate, least_turn)?, arrivals.peekable());
        let room = Arc::new(Semaphore::new(MAX_OPEN as usize));
        while let Some((next, _)) = arrivals.peek() {
            let now = beat.wait_for(*next).await;
            let mut batch = Vec::new();
            for (due, operation) in
                std::iter::from_fn(|| arrivals.next_if(|(due, _)| *due <= now)).take(BURST)
            {
                self.tally.lock().send_lag.record(now - due);
                if self.batches {
                    batch.push((due, operation));
                } else if let Err(refusal) = self.send(operation, due, &room) {
                    self.finish(&operation, due, &refusal);
                }
            }
            if !batch.is_empty() {
                self.send_batch(batch, &room);
            }
        }
        drop(room.acquire_many(MAX_OPEN).await);
        Ok(())
    }

    /// An error is the reply to a request that ends here.
    fn send(
        self: &Arc<Self>,
        operation: Operation,
        due: Duration,
        room: &Arc<Semaphore>,
    ) -> Result<(), Reply> {
        let open = || {
            let slot = room.clone().try_acquire_owned();
            Ok((self.clone(), slot.map_err(|_| Reply::too_many_open())?))
        };
        if self.http.is_some() {
            let (pacer, slot) = open()?;
            tokio::spawn(async move {
                let http = pacer.http.as_ref().expect("checked above");
                pacer.finish(
                    &operation,
                    due,
                    &http.perform(&operation, &pacer.books.accounts).await,
                );
                drop(slot);
            });
            return Ok(());
        }
        let entity = self.books.accounts.entity(operation.account);
        if self.client.would_refuse(&entity) {
            return Err(Reply::Overloaded);
        }
        let (pacer, slot) = open()?;
        let question = match (operation.kind, self.sampling) {
            (Kind::Read, _) => Question::Read(entity),
            (_, None) => operation.invocation_of(entity, &self.books.accounts).into(),
            (_, Some(it)) => it.apply(operation.invocation_of(entity, &self.books.accounts)).into(),
        };
        self.client.submit(question, move |answer| {
            pacer.finish(&operation, due, &Reply::of_answer(operation.kind, answer));
            drop(slot);
        });
        Ok(())
    }

    fn send_batch(self: &Arc<Self>, batch: Vec<(Duration, Operation)>, room: &Arc<Semaphore>) {
        let Ok(slots) = room.clone().try_acquire_many_owned(batch.len() as u32) else {
            return batch
                .iter()
                .for_each(|(due, it)| self.finish(it, *due, &Reply::too_many_open()));
        };
        let pacer = self.clone();
        tokio::spawn(async move {
            let http = pacer.http.as_ref().expect("batches go over HTTP");
            let finish = |(due, it): &(Duration, Operation), reply| pacer.finish(it, *due, &reply);
            http.perform_batch(&batch, &pacer.books.accounts, finish).await;
            drop(slots);
        });
    }

    fn finish(&self, operation: &Operation, due: Duration, reply: &Reply) {
        self.tally.lock().record(operation, reply, due, self.start.elapsed());
        self.books.record(operation, reply);
        if self.books.closings.is_about(operation.payee) {
            self.books.check_status(operation, reply, self.start + due..Instant::now());
        }
        if let Some((until, kept)) = &self.kept
            && due < *until
            && matches!(reply, Reply::Committed { .. } | Reply::Declined | Reply::Rejected { .. })
        {
            kept.lock().push(*operation);
        }
    }
}
