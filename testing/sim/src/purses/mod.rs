//! Atomic calls among a few purses, which pay each other in cycles, and reads of all of them at once.
//!
//! Each part that commits leaves a line in its purse. So the closing states give the order of every
//! purse's writes, and the checks need no search.

mod checks;
mod handlers;
#[cfg(test)]
mod reader_tests;
#[cfg(test)]
mod search_tests;
#[cfg(test)]
mod tests;
mod torn;

use std::time::Duration;

pub(crate) use handlers::register;
use handlers::{Leg, Purse};
use rand::Rng;
use rand::seq::SliceRandom;
use twinrun_backup::Cut;
use twinrun_client::calls::Patience;
use twinrun_client::{Answer, Error, Invocation, Question};
use twinrun_handler::State;
use twinrun_keeper::image::{Content, Head};
use twinrun_proto::admin::ParkedSend;
use twinrun_proto::atomic::EntityState;
use twinrun_proto::commits::Cause;
use twinrun_proto::disk::Row;
use twinrun_proto::proof::End;
use twinrun_proto::{Entity, Moment, Name};

use self::checks::ensure;
use crate::audit::unfinished;
use crate::hosts::{Job, Purpose};
use crate::plan::pick;
use crate::workload::{PATIENT, random_gap, random_patience};
use crate::{Cluster, Dice, Failure};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PurseTask {
    Pay,
    /// The first purse gets a part of it, and so is soon busy.
    PayWithFee,
    /// A send makes the calls.
    Post,
    /// A payment, and a cancellation that races with it.
    Cancel,
    ReadAll,
    ReadOne,
}

impl PurseTask {
    const MIX: &[Self] = &[
        Self::Pay,
        Self::Pay,
        Self::PayWithFee,
        Self::PayWithFee,
        Self::Post,
        Self::Cancel,
        Self::ReadAll,
        Self::ReadAll,
        Self::ReadOne,
    ];
}

/// Stands for the end of an order whose key expired at a loss of no commits.
const EXPIRED: &str = "expired";
/// Starts the keys of the two purses that take most postings.
const JAR: &str = "jar";

/// What clients have asked of the purses, and seen.
#[derive(Default)]
pub(crate) struct Purses {
    orders: Vec<Order>,
    reads: Vec<Snapshot>,
    /// Lost commits may tear an order, so other purses are used from then on.
    generation: usize,
    pub may_be_torn: bool,
}

#[derive(Debug)]
struct Order {
    leg: Leg,
    is_posted: bool,
    is_cancelled: bool,
    /// When it was first sent, and when a client first learned how it ended.
    sent: Moment,
    end: Option<(Moment, End)>,
    /// A client was told that it may have run in lost commits, and never runs again.
    is_lost: bool,
    was_open_at_loss: bool,
    /// An operator has seen a line that lists it as a lost call.
    is_listed: bool,
}

#[derive(Debug)]
struct Snapshot {
    purses: Vec<(Name, Purse)>,
    is_of_all: bool,
    sent: Moment,
    answered: Moment,
}

fn purse(key: &str) -> Entity {
    Entity::new(Purse::TYPE, key).expect("the simulator's names are valid")
}

fn jars(generation: usize) -> [Name; 2] {
    ["", "b"].map(|suffix| format!("{JAR}{generation}{suffix}").into())
}

impl Order {
    fn new(leg: Leg) -> Self {
        Self {
            leg,
            is_posted: false,
            is_cancelled: false,
            sent: Moment::NEVER,
            end: None,
            is_lost: false,
            was_open_at_loss: false,
            is_listed: false,
        }
    }

    fn is_open(&self) -> bool {
        self.end.is_none() && !self.is_lost
    }

    fn job(&self, patience: Patience) -> Job {
        let (handler, key) = (if self.is_posted { "post" } else { "pay" }, self.leg.order);
        let invocation = Invocation::new(purse(&self.leg.to), handler, &key.to_string(), &self.leg);
        let question = invocation.expect("the simulator's requests are valid").into();
        Job { question, patience, purpose: Purpose::Payment(key) }
    }
}

impl Purses {
    pub fn note_order(
        &mut self,
        order: usize,
        (sent, now): (Moment, Moment),
        result: Result<Answer, Error>,
    ) -> Result<(), Failure> {
        let order = &mut self.orders[order];
        order.sent = order.sent.min(sent);
        match result {
            Ok(Answer::Concluded(outcome)) => {
                let (_, first) = order.end.get_or_insert((now, outcome.conclusion.end.clone()));
                if *first != outcome.conclusion.end && !self.may_be_torn {
                    let detail = format!("one ID had two outcomes: {first:?} and {outcome:?}");
                    return Err(Failure::new("Repeats", detail));
                }
                Ok(())
            }
            Err(Error::KeyExpired) if self.may_be_torn => {
                order.is_lost = true;
                Ok(())
            }
            // The cluster cannot know that it has lost nothing. The books must lack the order.
            Err(Error::KeyExpired) if order.was_open_at_loss => {
                let expired = End::Failed { message: EXPIRED.into() };
                let (_, first) = order.end.get_or_insert((now, expired.clone()));
                let detail = || format!("one ID expired after it had ended as {first:?}");
                ensure(*first == expired, "Repeats", detail)
            }
            Ok(Answer::Underway) | Err(Error::Overloaded | Error::Unavailable(_)) => Ok(()),
            other => Err(Failure::new("Replies", format!("an order was answered with {other:?}"))),
        }
    }

    /// A restore or a forced recovery is ordered, whether or not it loses anything.
    pub fn note_loss(&mut self) {
        let open = self.orders.iter_mut().filter(|it| it.is_open());
        open.for_each(|order| order.was_open_at_loss = true);
    }

    pub fn note_lines(&mut self, lines: &[ParkedSend]) {
        let lost = lines.iter().flat_map(|it| &it.send).filter(|it| it.handler == "(lost call)");
        for cause in lost.filter_map(|it| it.cause.as_deref()) {
            let order = Cause::parse(cause, "").idempotency_key.parse::<usize>().ok();
            order
                .and_then(|it| self.orders.get_mut(it))
                .into_iter()
                .for_each(|it| it.is_listed = true);
        }
    }

    pub fn is_unended_and_cancelled(&self, order: usize) -> bool {
        let Order { is_cancelled, end, .. } = &self.orders[order];
        *is_cancelled && matches!(end, None | Some((_, End::Cancelled)))
    }

    pub fn note_cancelled(&mut self, order: usize, now: Moment) {
        let order = &mut self.orders[order];
        order.sent = order.sent.min(now);
        order.end.get_or_insert((now, End::Cancelled));
    }

    /// `one` is the purse that was asked for, unless all were.
    pub fn note_read(
        &mut self,
        one: Option<Entity>,
        (sent, answered): (Moment, Moment),
        result: Result<Answer, Error>,
    ) -> Result<(), Failure> {
        let is_of_all = one.is_none();
        let states = match (result, one) {
            (Ok(Answer::States(states)), None) => states,
            (Ok(Answer::State(record)), Some(entity)) => vec![EntityState { entity, record }],
            (Err(Error::Overloaded | Error::Unavailable(_)), _) => return Ok(()),
            (other, _) => return Err(Failure::new("Replies", format!("a read gave {other:?}"))),
        };
        let parse = |EntityState { entity, record }| {
            let purse = record.map(|record| serde_json::from_slice(&record.value)).transpose();
            let purse = purse.map_err(|error| Failure::new("Replies", error.to_string()))?;
            Ok((entity.key().into(), purse.unwrap_or_default()))
        };
        let purses = states.into_iter().map(parse).collect::<Result<_, _>>()?;
        self.reads.push(Snapshot { purses, is_of_all, sent, answered });
        Ok(())
    }
}

impl Cluster {
    /// Has `count` calls start at random times between these two from now.
    pub(crate) fn use_purses(&mut self, count: usize, from: Duration, to: Duration) {
        // Atomic calls meet each other, and make an entity busy, only in a burst.
        let span = pick(&mut self.world.dice, &[to - from, 60 * self.plan.latency]).min(to - from);
        for _ in 0..count {
            let dice = &mut self.world.dice;
            let (after, task) = (from + span.mul_f32(dice.random()), pick(dice, PurseTask::MIX));
            let (patience, gap) = (random_patience(dice), random_gap(dice));
            let job = self.purse_job(task, patience);
            if let (PurseTask::Cancel, Purpose::Payment(order)) = (task, &job.purpose) {
                self.submit(after + gap, self.cancel_order(*order, patience));
            }
            self.submit(after, job);
        }
    }

    /// Starts so many payments among the purses, at random times within this span.
    pub fn pay_in_cycles(&mut self, count: usize, span: Duration) {
        for _ in 0..count {
            let task = pick(&mut self.world.dice, &[PurseTask::Pay, PurseTask::PayWithFee]);
            let (job, share) = (self.purse_job(task, PATIENT), self.world.dice.random());
            self.submit(span.mul_f32(share), job);
        }
    }

    /// Starts a payment that both calls the jar and posts a fee to it.
    pub fn call_and_post_to_jar(&mut self) {
        let Purses { generation, ref orders, .. } = self.record.purses;
        let (order, keys) = (orders.len(), self.purse_keys(generation));
        let payer = random_leg(&mut self.world.dice, order, &keys, &[]);
        let payer = Leg { amount: 0, onward: Vec::new(), ..payer };
        let [jar, _] = jars(generation);
        let onward = vec![Leg { to: jar.clone(), ..payer.clone() }];
        let leg = Leg { jar: Some(jar), onward, ..payer };
        let job = self.record.purses.orders.push_mut(Order::new(leg)).job(PATIENT);
        self.submit(Duration::ZERO, job);
    }

    /// Starts a payment that only posts a fee: to either jar, or else to its own payer.
    pub fn post_fee(&mut self, is_to_payer: bool) {
        self.pay_with_no_call(|dice, payer, jars| {
            let jar = Some(if is_to_payer { payer.to.clone() } else { pick(dice, &jars) });
            Leg { jar, ..payer }
        });
    }

    /// Starts a payment that posts a fee to the first jar, whatever the dice say.
    pub fn post_fee_to_first_jar(&mut self) {
        self.pay_with_no_call(|_, payer, [jar, _]| Leg { jar: Some(jar), refuses: false, ..payer });
    }

    fn pay_with_no_call(&mut self, add_fee: impl FnOnce(&mut Dice, Leg, [Name; 2]) -> Leg) {
        let Purses { generation, ref orders, .. } = self.record.purses;
        let (order, keys) = (orders.len(), self.purse_keys(generation));
        let dice = &mut self.world.dice;
        let payer = random_leg(dice, order, &keys, &[]);
        let leg = add_fee(dice, Leg { amount: 0, onward: Vec::new(), ..payer }, jars(generation));
        let job = self.record.purses.orders.push_mut(Order::new(leg)).job(PATIENT);
        self.submit(Duration::ZERO, job);
    }

    /// How many reads of the purses have been answered with their states.
    pub fn answered_reads(&self) -> usize {
        self.record.purses.reads.len()
    }

    /// How many of those payments no client knows the end of.
    pub fn open_orders(&self) -> usize {
        self.record.purses.orders.iter().filter(|order| order.is_open()).count()
    }

    pub fn read_purses(&mut self) {
        let job = self.read_all(self.record.purses.generation, true, PATIENT);
        self.submit(Duration::ZERO, job);
    }

    fn purse_job(&mut self, task: PurseTask, patience: Patience) -> Job {
        let (generation, order) = (self.record.purses.generation, self.record.purses.orders.len());
        let keys = self.purse_keys(generation);
        let dice = &mut self.world.dice;
        if task == PurseTask::ReadAll {
            let with_jars = dice.random_ratio(2, 3);
            return self.read_all(generation, with_jars, patience);
        } else if task == PurseTask::ReadOne {
            let entity = purse(&pick(dice, &keys));
            let question = Question::Read(entity.clone());
            return Job { question, patience, purpose: Purpose::Purses(Some(entity)) };
        }
        let looks_up = dice.random_ratio(1, 8);
        // Some fees go to an ordinary purse, which may be the one that pays them.
        let receivers = if dice.random_ratio(1, 4) { &keys[..] } else { &jars(generation) };
        let jar = dice.random_bool(0.5).then(|| pick(dice, receivers));
        let mut leg = Leg { amount: 0, jar, looks_up, ..random_leg(dice, order, &keys, &[]) };
        if task != PurseTask::Pay && leg.to != keys[0] {
            let fee = Leg { order, amount: 3, onward: Vec::new(), looks_up: false, ..leg.clone() };
            leg.onward.push(Leg { to: keys[0].clone(), refuses: false, ..fee });
        }
        let (is_posted, is_cancelled) = (task == PurseTask::Post, task == PurseTask::Cancel);
        let order = Order { is_posted, is_cancelled, ..Order::new(leg) };
        self.record.purses.orders.push_mut(order).job(patience)
    }

    /// The cancellation of the order that this job makes.
    fn cancel_order(&self, order: usize, patience: Patience) -> Job {
        let entity = purse(&self.record.purses.orders[order].leg.to);
        let question = Question::Cancel { entity, key: order.to_string().into(), reach: None };
        Job { question, patience, purpose: Purpose::Payment(order) }
    }

    fn conclude_orders(&mut self) -> Result<(), Failure> {
        let mut before = usize::MAX;
        while self.open_orders() < std::mem::replace(&mut before, self.open_orders()) {
            let open = self.record.purses.orders.iter().filter(|order| order.is_open());
            let jobs: Vec<Job> = open.map(|order| order.job(PATIENT)).collect();
            jobs.into_iter().for_each(|job| self.submit(Duration::ZERO, job));
            self.await_calls();
        }
        let open = self.record.purses.orders.iter().find(|order| order.is_open());
        open.map_or(Ok(()), |order| Err(unfinished(order, "an order does not end")))
    }

    /// Every order must end, and every purse must be free, even one that lost commits have torn.
    pub(crate) fn close_purses(&mut self) -> Result<(), Failure> {
        if self.record.purses.orders.is_empty() && self.record.purses.generation == 0 {
            return Ok(());
        }
        self.conclude_orders()?;
        self.discard_lost_delegations()?;
        for earlier in 0..self.record.purses.generation {
            self.discard_torn_parts();
            let question = self.read_all(earlier, false, PATIENT).question;
            let answer = self.ask(PATIENT, [question]).remove(0);
            answer.map_err(|error| unfinished(error, "a purse stays lent after lost commits"))?;
        }
        let earlier_reads = self.record.purses.reads.len();
        self.read_purses();
        self.await_calls();
        match self.record.purses.reads.get(earlier_reads) {
            Some(closing) => checks::check(&self.record.purses, closing),
            None => Err(unfinished((), "the purses cannot be read")),
        }
    }

    /// An export of a backup shows no half of an order. `shards` has each shard's rows.
    pub(crate) fn check_purses_in(
        &self,
        cut: &Cut,
        shards: &[(Head, Vec<Row>)],
    ) -> Result<(), Failure> {
        let mut states = cut.newest_states();
        if !states.is_empty() {
            tracing::info!("a cut has parts of atomic calls on their way");
        }
        for (survey, (_, rows)) in cut.surveys().iter().zip(shards) {
            for row in rows {
                let content = Content::of(row).expect("it has been surveyed");
                if survey.holds(row, &content).expect("it has been surveyed")
                    && let Content::Entity(entity, record) = content
                {
                    states.entry(entity).or_insert(record);
                }
            }
        }
        let keys = self.purse_keys(self.record.purses.generation);
        let records = keys.iter().filter_map(|key| states.get(&purse(key)));
        let purses =
            records.filter_map(|record| serde_json::from_slice::<Purse>(&record.value).ok());
        match purses.map(|purse| purse.balance).sum() {
            0 => Ok(()),
            total => Err(Failure::new("Total", format!("the purses hold {total} in a backup"))),
        }
    }

    fn purse_keys(&self, generation: usize) -> Vec<Name> {
        (0..self.plan.accounts + 2).map(|nth| format!("p{generation}-{nth}").into()).collect()
    }

    /// Names the purses in any order.
    fn read_all(&mut self, generation: usize, with_jars: bool, patience: Patience) -> Job {
        let jars = jars(generation).into_iter().filter(|_| with_jars);
        let keys = self.purse_keys(generation).into_iter().chain(jars);
        let mut purses: Vec<_> = keys.map(|key| purse(&key)).collect();
        purses.shuffle(&mut self.world.dice);
        let question = Question::read_all(&purses).expect("the purses are few");
        Job { question, patience, purpose: Purpose::Purses(None) }
    }
}

/// A call to one of its `callers` is declined, so few legs make one.
fn random_leg(dice: &mut Dice, order: usize, keys: &[Name], callers: &[Name]) -> Leg {
    let draws: [Name; 4] = std::array::from_fn(|_| pick(dice, keys));
    let to = draws.iter().find(|it| !callers.contains(it)).unwrap_or(&draws[0]).clone();
    let count = match callers.len() {
        0 => pick(dice, &[1, 1, 2, 3]),
        1 | 2 => pick(dice, &[0, 0, 0, 1, 2]),
        _ => 0,
    };
    let callers = [callers, std::slice::from_ref(&to)].concat();
    Leg {
        order,
        number: 0,
        to,
        amount: dice.random_range(1..1000),
        onward: (0..count).map(|_| random_leg(dice, order, keys, &callers)).collect(),
        is_optional: dice.random(),
        refuses: dice.random_ratio(1, 10),
        sends_thanks: dice.random_ratio(1, 6),
        is_sequential: dice.random_ratio(1, 5),
        looks_up: false,
        jar: None,
    }
}
