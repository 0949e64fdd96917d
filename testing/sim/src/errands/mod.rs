//! A small application for what the ledger never does: timers, bounces, parked sends, lookups and
//! tasks inside a turn, several effects in one handler, panics, and a handler that is not deterministic.
//!
//! Every handler that commits leaves a stamp on its desk. At the end, the stamps must be exactly
//! those that the replies imply.

mod floods;
mod handlers;
mod order;
#[cfg(test)]
mod recoveries;
mod slow;

use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) use handlers::Desk;
pub(crate) use handlers::Poll;
use handlers::Slip;
pub(crate) use handlers::app;
use rand::Rng;
pub(crate) use slow::take_labour;
use twinrun_check::{BankRequest, PayoutOutcome};
use twinrun_client::calls::Patience;
use twinrun_client::{Answer, Invocation, Question};
use twinrun_handler::State;
use twinrun_proto::admin::ParkedSend;
use twinrun_proto::limits::CLOCK_SKEW;
use twinrun_proto::proof::End;
use twinrun_proto::{Entity, Moment, Name, Timestamp};

use crate::audit::unfinished;
use crate::hosts::{Job, Purpose};
use crate::plan::pick;
use crate::workload::PATIENT;
use crate::world::EPOCH;
use crate::{Cluster, Failure};

const DESKS: [&str; 3] = ["d0", "d1", "d2"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Task {
    Timer,
    /// A send that is declined, and bounces, if its ID is odd.
    Offer,
    /// A send that stays parked until the audit opens its desk.
    Knock,
    Open,
    Survey,
    Wire,
    /// Has another desk do `Wire`.
    Relay,
    /// Makes numbered sends, which must run in order.
    Deal,
    /// An effect whose outcome handler makes an inline effect.
    Chain,
    /// Declines after an inline effect, whose repair makes another.
    Regret,
    Dawdle,
    /// Has another desk do `Dawdle`.
    Delegate,
    Whim,
    Panic,
}

#[derive(Clone, Debug)]
pub(crate) struct Errand {
    task: Task,
    desk: &'static str,
    slip: Slip,
    pub end: Option<End>,
    /// Its send is listed, and can never be run again because it has had effects.
    is_stranded: bool,
}

fn desk(key: &str) -> Entity {
    Entity::new(Desk::TYPE, key).expect("the simulator's names are valid")
}

pub(crate) fn is_wire(payout: &BankRequest) -> bool {
    payout.account == Desk::TYPE
}

impl Errand {
    fn job(&self, patience: Patience) -> Job {
        let (handler, key) = (format!("{:?}", self.task), self.slip.id.to_string());
        let invocation = Invocation::new(desk(self.desk), &handler, &key, &self.slip);
        let question = invocation.expect("the simulator's requests are valid").into();
        Job { question, patience, purpose: Purpose::Errand(self.slip.id) }
    }

    /// The stamps that it must have left, each with its desk.
    fn stamps(&self) -> Vec<(Name, Name, usize)> {
        let Slip { id, to, .. } = &self.slip;
        let sequel = match self.task {
            _ if !matches!(self.end, Some(End::Committed { .. })) => return Vec::new(),
            Task::Timer => Some((self.desk, "rang")),
            Task::Offer if id.is_multiple_of(2) => Some((&**to, "accepted")),
            Task::Offer => Some((self.desk, "returned")),
            Task::Knock => Some((&**to, "entered")),
            Task::Relay if self.is_stranded => None,
            Task::Relay => Some((&**to, "Wire")),
            Task::Delegate => Some((&**to, "Dawdle")),
            Task::Open | Task::Survey | Task::Wire | Task::Deal | Task::Chain | Task::Dawdle => {
                None
            }
            Task::Whim | Task::Panic | Task::Regret => Some((self.desk, "must never commit")),
        };
        let own = (self.desk, &*format!("{:?}", self.task));
        sequel
            .into_iter()
            .chain([own])
            .map(|(desk, what)| (desk.into(), what.into(), *id))
            .collect()
    }
}

impl Cluster {
    pub(crate) fn new_errand(&mut self, task: Task, patience: Patience) -> Job {
        let desk = pick(&mut self.world.dice, &DESKS);
        self.add_errand(task, desk).job(patience)
    }

    /// Has clients invoke a handler that always diverges, evenly over this long.
    pub fn storm(&mut self, count: u32, span: Duration) {
        for nth in 0..count {
            let job = self.new_errand(Task::Whim, Patience::yielding(Duration::from_secs(10)));
            self.submit(span * nth / count, job);
        }
    }

    /// Has clients set so many timers. The audit checks that each rings once, and not early.
    pub fn set_timers(&mut self, count: u32, delay: Duration) {
        for _ in 0..count {
            let desk = pick(&mut self.world.dice, &DESKS);
            let errand = self.add_errand(Task::Timer, desk);
            errand.slip.delay = delay;
            let job = errand.job(PATIENT);
            self.submit(Duration::ZERO, job);
        }
    }

    /// How many errands have been rejected as diverged, by their number of attempts.
    pub fn diverged_errands(&self) -> BTreeMap<usize, usize> {
        let mut counts = BTreeMap::new();
        for errand in &self.record.errands {
            if let Some(End::Diverged { crews }) = &errand.end {
                *counts.entry(crews.len()).or_default() += 1;
            }
        }
        counts
    }

    /// Starts an errand that commits, on a desk that a storm is on. `has_ended` takes its number.
    pub fn sound_errand(&mut self) -> usize {
        let job = self.new_errand(Task::Open, PATIENT);
        self.submit(Duration::ZERO, job);
        self.record.errands.len() - 1
    }

    pub fn has_ended(&self, errand: usize) -> bool {
        self.record.errands[errand].end.is_some()
    }

    fn add_errand(&mut self, task: Task, desk: &'static str) -> &mut Errand {
        let dice = &mut self.world.dice;
        let ms = if dice.random_ratio(1, 100) { 12_000 } else { pick(dice, &[1, 50, 900]) };
        let (id, to) = (self.record.errands.len(), pick(dice, &DESKS).into());
        let delay =
            if task.is_slow() { self.time_for_slow_errand() } else { Duration::from_millis(ms) };
        let slip = Slip { id, to, delay, due: Timestamp(0) };
        self.record.errands.push_mut(Errand { task, desk, slip, end: None, is_stranded: false })
    }

    pub(crate) fn open_doors(&mut self) {
        if self.record.errands.iter().any(|errand| errand.task == Task::Knock) {
            DESKS.into_iter().for_each(|desk| _ = self.add_errand(Task::Open, desk));
        }
    }

    pub(crate) fn conclude_errands(&mut self) -> Result<(), Failure> {
        let mut before = usize::MAX;
        loop {
            let open = self.record.errands.iter().filter(|errand| errand.end.is_none());
            let jobs: Vec<Job> = open.map(|errand| errand.job(PATIENT)).collect();
            if jobs.len() == std::mem::replace(&mut before, jobs.len()) {
                break;
            }
            jobs.into_iter().for_each(|job| self.submit(Duration::ZERO, job));
            self.await_calls();
            self.follow_runbook_for_quarantines();
        }
        let open = self.record.errands.iter().find(|errand| errand.end.is_none());
        open.map_or(Ok(()), |errand| Err(unfinished(errand, "an errand does not end")))
    }

    pub(crate) fn forget_excuses(&mut self) {
        self.record.errands.iter_mut().for_each(|errand| errand.is_stranded = false);
    }

    /// Whether a parked send is one that may stay so.
    pub(crate) fn excuse_parked(&mut self, ParkedSend { send, reason, .. }: &ParkedSend) -> bool {
        let Some(send) = send else { return false };
        let slip = send.input().and_then(|input| serde_json::from_slice::<Slip>(input).ok());
        let has_ended = self.may_be_stranded(reason);
        let Some(Slip { id, .. }) = slip.filter(|_| send.handler == "Wire") else { return false };
        self.record.errands[id].is_stranded = has_ended;
        has_ended
    }

    /// An errand commits, unless it is made not to, or corrupt workers ran it.
    pub(crate) fn check_errands_ends(&self) -> Result<(), Failure> {
        let has_no_cause = |errand: &&Errand| match (&errand.end, errand.task) {
            (None | Some(End::Committed { .. }), _) => false,
            (Some(End::Diverged { crews }), task) => task != Task::Whim && !self.may_diverge(crews),
            (Some(End::Failed { message }), Task::Panic) => !message.contains("as asked"),
            (Some(End::Declined { .. }), Task::Regret) => false,
            (Some(End::Declined { .. }), Task::Wire) => !errand.slip.id.is_multiple_of(5),
            _ => true,
        };
        let failure = |errand| Failure::new("Replies", format!("no fault explains {errand:?}"));
        self.record.errands.iter().find(has_no_cause).map_or(Ok(()), |it| Err(failure(it)))
    }

    /// Each effect is sent at most once and, unless an operator stepped in, told once and truly.
    fn check_wires(&self, told: &[(Name, bool)]) -> Result<(), Failure> {
        let sent: Vec<_> = self.payouts().iter().filter(|payout| is_wire(payout)).collect();
        for reference in sent.iter().map(|p| &p.reference).chain(told.iter().map(|(r, _)| r)) {
            let sent: Vec<_> = sent.iter().filter(|p| p.reference == reference).collect();
            let told: Vec<_> =
                told.iter().filter(|(r, _)| r == reference).map(|(_, p)| *p).collect();
            let is_paid = sent.iter().any(|payout| payout.outcome == PayoutOutcome::Paid);
            let is_settled = self.record.settling.values().any(|settled| settled == reference);
            let is_true = is_settled || told == [is_paid];
            if sent.len() > 1 || told.len() > 1 || !is_true {
                let detail =
                    format!("effect {reference} was sent as {sent:?} and told as {told:?}");
                return Err(Failure::new("Errands", detail));
            }
        }
        let is_told =
            |id: usize, nth: usize| told.iter().any(|(it, _)| *it == (4 * id + nth).to_string());
        let lacks_sequel = |Errand { task, slip: Slip { id, .. }, .. }: &&Errand| {
            matches!(task, Task::Chain | Task::Regret) && is_told(*id, 0) && !is_told(*id, 1)
        };
        let failure = |it| Failure::new("Errands", format!("no second effect is told of {it:?}"));
        self.record.errands.iter().find(lacks_sequel).map_or(Ok(()), |it| Err(failure(it)))
    }

    pub(crate) fn check_errands(&mut self) -> Result<(), Failure> {
        let mut told = Vec::new();
        let mut missing: Vec<_> = self.record.errands.iter().flat_map(Errand::stamps).collect();
        let answers = self.ask(PATIENT, DESKS.map(|key| Question::Read(desk(key))));
        for (key, answer) in DESKS.into_iter().zip(answers) {
            let Ok(Answer::State(record)) = answer else {
                return Err(unfinished(answer, "a desk cannot be read"));
            };
            let state = record.map(|record| serde_json::from_slice::<Desk>(&record.value));
            let state = state.transpose().map_err(|e| Failure::new("Errands", e.to_string()))?;
            let state = state.unwrap_or_default();
            if state.last_turn > EPOCH + (self.world.now - Moment(0)) + CLOCK_SKEW {
                return Err(Failure::new("Errands", format!("desk {key} lives in the future")));
            }
            told.extend(state.told);
            for (what, id) in state.stamps {
                let stamp = (key.into(), what, id);
                let Some(at) = missing.iter().position(|expected| *expected == stamp) else {
                    return Err(Failure::new("Errands", format!("a stamp too many: {stamp:?}")));
                };
                missing.swap_remove(at);
            }
        }
        self.check_wires(&told)?;
        self.check_order()?;
        let failure = |stamp| Failure::new("Errands", format!("a stamp is missing: {stamp:?}"));
        missing.pop().map_or(Ok(()), |stamp| Err(failure(stamp)))
    }
}
