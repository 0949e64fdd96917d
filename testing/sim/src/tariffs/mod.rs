//! Shared data: tariffs that are revised in every way, while shoppers read them in every way.
//!
//! A tariff lists the calls that have revised it, and a shopper all that it has read. So their last states
//! give the order of the commits. The calls go on through disasters, after which every shard must read
//! just what the owners have.

mod handlers;
mod judge;

use std::time::Duration;

pub(crate) use handlers::register;
use handlers::{
    FIRST_BRIEF, Look, NOTICE, Order, Shopper, Tariff, Way, entity_of, seal_of, secret_of,
};
use rand::Rng;
use serde::de::DeserializeOwned;
use twinrun_client::{Answer, Error, Invocation, Patience, Query, Question};
use twinrun_handler::State;
use twinrun_proto::client::Sends;
use twinrun_proto::proof::End;
use twinrun_proto::{Entity, Moment};

use self::judge::{Books, judge};
use crate::audit::{TIME_TO_FINISH, unfinished};
use crate::hosts::{Job, Purpose};
use crate::plan::pick;
use crate::workload::PATIENT;
use crate::{Cluster, Failure};

const SHOPPERS: usize = 6;
/// So many calls share each of the tariffs that are deleted.
const CALLS_PER_BRIEF: usize = 60;
/// No handler reads the notice before this call, so it has been written when it is declared shared.
const FIRST_READ_OF_NOTICE: usize = 40;

const REVISIONS: [Way; 6] = {
    use Way::*;
    [Revise, Touch, ReviseBySend, ReviseByCall, ReviseByCall, ReviseBySentCall]
};
const READS: [Way; 8] = {
    use Way::*;
    [Query, Query, Look, LookAroundLookup, LookAroundSleep, LookInCallee, LookInCallee, LookBySend]
};

#[derive(Default)]
pub(crate) struct Tariffs {
    calls: Vec<Call>,
    /// The first call since the last disaster.
    first_judged: usize,
    just_revised: Option<usize>,
}

#[derive(Debug)]
struct Call {
    order: Order,
    /// When it or a repeat of it was first sent.
    sent: Option<Moment>,
    /// When it or a repeat was first answered as committed, with all its sends.
    succeeded: Option<Moment>,
    /// The result of a `Touch`.
    touched: usize,
    /// The result of a query.
    look: Option<Look>,
}

impl Tariffs {
    pub fn note(&mut self, nth: usize, sent: Moment, now: Moment, result: &Result<Answer, Error>) {
        let call = &mut self.calls[nth];
        call.sent = Some(call.sent.map_or(sent, |it| it.min(sent)));
        let Ok(Answer::Concluded(outcome)) = result else { return };
        let End::Committed { result, .. } = &outcome.conclusion.end else { return };
        match call.order.way {
            Way::Query => call.look = serde_json::from_slice(result).ok(),
            Way::Touch => call.touched = serde_json::from_slice(result).unwrap_or_default(),
            _ => {}
        }
        let is_first = outcome.sends == Sends::Committed && call.succeeded.is_none();
        call.succeeded = call.succeeded.or(is_first.then_some(now));
        if is_first && !READS.contains(&call.order.way) {
            self.just_revised = Some(call.order.tariff);
        }
    }

    fn count(&self) -> usize {
        FIRST_BRIEF + self.calls.len() / CALLS_PER_BRIEF + 1
    }
}

fn shopper(key: impl ToString) -> Entity {
    Entity::new(Shopper::TYPE, &key.to_string()).expect("the simulator's names are valid")
}

fn glance(by: Entity, order: &Order) -> Question {
    Query::new(by, "Glance", order).expect("the simulator's requests are valid").into()
}

fn wrong(detail: String) -> Failure {
    Failure::new("Shared", detail)
}

impl Cluster {
    /// Has `count` calls start at random times between these two from now.
    pub(crate) fn use_tariffs(&mut self, count: usize, from: Duration, to: Duration) {
        if self.record.tariffs.calls.is_empty() {
            self.erase_soon();
        }
        // In a burst, reads meet the writes that spread, and a tariff hosts the calls to it.
        let span = pick(&mut self.world.dice, &[to - from, 30 * self.plan.latency]).min(to - from);
        for _ in 0..count {
            let (brief, dice) = (self.record.tariffs.count() - 1, &mut self.world.dice);
            let (tariff, is_read) =
                (pick(dice, &[NOTICE, 1, 1, 1, 2, brief]), dice.random_ratio(3, 5));
            let way = match is_read {
                true => pick(dice, &READS),
                // A send to a deleted entity would stay parked.
                false if tariff == brief => {
                    pick(dice, &[Way::Revise, Way::ReviseByCall, Way::Delete])
                }
                false => pick(dice, &REVISIONS),
            };
            let after = from + span.mul_f32(dice.random());
            self.order_of_tariff(tariff, way, after);
        }
    }

    /// A read is most likely to miss a write if it follows the answer at once.
    pub(crate) fn read_revised_tariff(&mut self) {
        let Some(tariff) = self.record.tariffs.just_revised.take() else { return };
        for _ in 0..2 {
            self.order_of_tariff(tariff, Way::Query, Duration::ZERO);
        }
    }

    fn order_of_tariff(&mut self, tariff: usize, way: Way, after: Duration) {
        let (call, key) = (self.record.tariffs.calls.len(), self.dated_key(0));
        if tariff == NOTICE && READS.contains(&way) && call < FIRST_READ_OF_NOTICE {
            return;
        }
        let dice = &mut self.world.dice;
        let own = dice.random_range(0..SHOPPERS);
        let other = ((own + dice.random_range(1..SHOPPERS)) % SHOPPERS).to_string();
        let order = Order { call, tariff, other, way };
        let invoke = |entity, handler| {
            Invocation::new(entity, handler, &key, &order)
                .expect("the simulator's requests are valid")
        };
        let question: Question = match way {
            Way::Query => glance(shopper(own), &order),
            Way::Delete => Invocation::of_deletion(entity_of(tariff), &key).into(),
            Way::Revise | Way::Touch => invoke(entity_of(tariff), "Revise").into(),
            _ => invoke(shopper(own), "Shop").into(),
        };
        let repeat = after + (10 * self.plan.latency).mul_f32(dice.random());
        let repeat = (way != Way::Query && dice.random_ratio(1, 3)).then_some(repeat);
        let patience = Patience { wait: Duration::from_secs(3), insists: dice.random() };
        for after in repeat.into_iter().chain([after]) {
            let question = question.clone();
            self.submit(after, Job { question, patience, purpose: Purpose::Tariff(call) });
        }
        let (sent, succeeded, touched, look) = Default::default();
        self.record.tariffs.calls.push(Call { order, sent, succeeded, touched, look });
    }

    /// The commits that a disaster has lost may have been read, so only the calls after it are judged.
    pub(crate) fn check_tariffs_after_disaster(&mut self) -> Result<(), Failure> {
        self.await_calls();
        self.record.tariffs.first_judged = self.record.tariffs.calls.len();
        self.persist(self.world.now + TIME_TO_FINISH, Self::check_tariffs)
    }

    pub(crate) fn check_tariffs(&mut self) -> Result<(), Failure> {
        if self.record.tariffs.calls.is_empty() {
            return Ok(());
        }
        self.await_calls();
        let mut books = Books { tariffs: Vec::new(), shoppers: Vec::new() };
        // The tariffs come last, so that they have every revision that a shopper has read.
        for key in 0..SHOPPERS {
            books
                .shoppers
                .push(self.last_state::<Shopper>(shopper(key))?.unwrap_or_default().looks);
        }
        for tariff in 0..self.record.tariffs.count() {
            let state = self.last_state::<Tariff<false, true>>(entity_of(tariff))?;
            books.tariffs.push(state.map(|it| it.revisions));
        }
        let Tariffs { calls, first_judged, .. } = &self.record.tariffs;
        if let Err(fault) = judge(calls, *first_judged, &books) {
            // No wait would mend it.
            return Err(self.record.failure.get_or_insert(wrong(fault)).clone());
        }
        self.check_copies(&books)?;
        self.check_erased_tariffs(&books)
    }

    /// `None` if the entity is deleted.
    pub(crate) fn last_state<S: DeserializeOwned + Default>(
        &mut self,
        entity: Entity,
    ) -> Result<Option<S>, Failure> {
        match self.ask(PATIENT, [Question::Read(entity)]).remove(0) {
            Ok(Answer::State(None)) => Ok(Some(S::default())),
            Ok(Answer::State(Some(record))) if record.is_deleted() => Ok(None),
            Ok(Answer::State(Some(record))) => {
                serde_json::from_slice(&record.value).map(Some).map_err(|it| wrong(it.to_string()))
            }
            other => Err(unfinished(other, "a last state cannot be read")),
        }
    }

    /// Every shard must read just what the owners have.
    fn check_copies(&mut self, books: &Books) -> Result<(), Failure> {
        let view = self.newest_view();
        for shard in view.slots.shards() {
            let mut readers = (0..100_000).map(|nth| shopper(format_args!("of-{nth}")));
            let Some(reader) = readers.find(|it| view.shard_of(it) == shard) else { continue };
            for (tariff, revisions) in books.tariffs.iter().enumerate() {
                let order = Order { call: 0, tariff, other: String::new(), way: Way::Query };
                let answer = self.ask(PATIENT, [glance(reader.clone(), &order)]).remove(0);
                let look = match &answer {
                    Ok(Answer::Concluded(it))
                        if let End::Committed { result, .. } = &it.conclusion.end =>
                    {
                        serde_json::from_slice::<Look>(result).ok()
                    }
                    _ => return Err(unfinished(answer, "shared data cannot be read")),
                };
                if look.map(|it| it.seal) != Some(seal_of(revisions.as_deref().unwrap_or_default()))
                {
                    return Err(wrong(format!(
                        "shard {shard} has {look:?} of {tariff}: {revisions:?}"
                    )));
                }
            }
        }
        Ok(())
    }

    fn check_erased_tariffs(&mut self, books: &Books) -> Result<(), Failure> {
        let deleted = books.tariffs.iter().enumerate().filter(|(_, it)| it.is_none());
        let secrets = Vec::from_iter(deleted.map(|(tariff, _)| secret_of(tariff)));
        if secrets.is_empty() {
            return Ok(());
        }
        self.erase_soon_unless_ordered();
        self.find_on_disks(&secrets).map_or(Ok(()), |found| Err(wrong(found)))
    }
}
