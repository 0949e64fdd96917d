//! Once faults have stopped, everything must finish, and the record must pass every check.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use clap::ValueEnum;
use twinrun_check::{Answer as Noted, BankRequest, Call, ListedEffect, PayoutOutcome, Settled};
use twinrun_proto::admin::{AdminAnswer, EffectState};
use twinrun_proto::effect::BY_LOOKUP;
use twinrun_proto::{Moment, Name};

use crate::brakes::Brake;
use crate::coins::is_coin;
use crate::errands::is_wire;
use crate::workload::{self, PATIENT};
use crate::{Cluster, Feature, marks};

/// How long a healthy cluster has for all that is left. It covers an effect's timeout, the window
/// for its late answer, an attempt's deadline, and the backoff of a parked send.
pub(crate) const TIME_TO_FINISH: Duration = Duration::from_secs(300);
/// How long the books must stay right, so that a late second delivery shows.
const AFTERGLOW: Duration = Duration::from_millis(600);
/// Between two tries of a step that keeps failing.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
const NOTICE_STOP_AFTER: Duration = Duration::from_secs(12);

/// The first check that a simulation failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    pub check: String,
    pub detail: String,
}

impl Failure {
    pub fn new(check: &str, detail: String) -> Self {
        Self { check: check.into(), detail }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.check, self.detail)
    }
}

impl std::error::Error for Failure {}

pub(crate) fn unfinished(what: impl fmt::Debug, state: &str) -> Failure {
    Failure::new("Progress", format!("{state}: {what:?}"))
}

type Step = fn(&mut Cluster) -> Result<(), Failure>;

impl Cluster {
    pub fn audit(&mut self) -> Result<(), Failure> {
        self.calm_down();
        self.look_for_stranded_retries();
        let deadline = self.world.now + TIME_TO_FINISH;
        self.await_calls();
        self.open_doors();
        self.end_pauses();
        let steps: [Step; _] = [
            Self::recover,
            Self::search_for_half_done_calls,
            Self::finish_splits,
            Self::conclude_invocations,
            Self::conclude_errands,
        ];
        let of_features = Feature::value_variants().iter().map(|feature| feature.check());
        for step in steps.into_iter().chain(of_features).chain([Self::close_books as Step]) {
            self.persist(deadline, step)?;
        }
        if self.world.now > deadline + 2 * PATIENT.wait {
            return Err(unfinished(TIME_TO_FINISH, "everything ended, but not within"));
        }
        self.run_for(AFTERGLOW);
        self.persist(deadline, Self::close_purses)?;
        self.persist(deadline, Self::close_books)?;
        self.persist(deadline, Self::check_past_commits)?;
        self.persist(deadline, Self::recover)?;
        self.check_effects()?;
        self.check_rejections()?;
        self.check_views()?;
        self.persist(deadline, |it| it.check_orders())?;
        self.check_blame()
    }

    /// No audit can follow this one, as it may let all history expire.
    pub(crate) fn last_audit(&mut self) -> Result<(), Failure> {
        self.audit()?;
        match self.plan.has(Feature::ColdHistory) {
            true => self.persist(self.world.now + TIME_TO_FINISH, Self::check_history_expiry),
            false => Ok(()),
        }
    }

    /// Repeats a step until it passes. What is still wrong at the deadline is the failure.
    pub(crate) fn persist(&mut self, deadline: Moment, step: Step) -> Result<(), Failure> {
        let (mut pause, began) = (Duration::from_millis(20), self.world.now);
        loop {
            self.correct_builds();
            let result = step(self);
            self.record.failure.clone().map_or(Ok(()), Err)?;
            if result.is_ok() || self.world.now > deadline {
                return result;
            }
            self.follow_runbook_for_forks();
            // A round takes long if the operator's questions go to a shard that has stopped.
            if self.world.now >= began + NOTICE_STOP_AFTER {
                self.follow_runbook_for_empty_thirds();
                self.follow_runbook_for_the_quota();
            }
            self.follow_runbook_after_recovery();
            self.follow_runbook_for_stranded_handlers();
            self.follow_runbook_for_quarantines();
            self.run_for(pause);
            pause = (pause * 3 / 2).min(LONGEST_PAUSE);
        }
    }

    pub(crate) fn recover(&mut self) -> Result<(), Failure> {
        let waiting = self.keepers().into_iter().find(|keeper| !self.is_ready(*keeper));
        waiting.map_or(Ok(()), |keeper| Err(unfinished(keeper, "a keeper is not ready")))
    }

    fn conclude_invocations(&mut self) -> Result<(), Failure> {
        let (mut open, mut before) = (self.open_invocations(), usize::MAX);
        // A small door lets in a few at a time, so only a round in which none ends is a setback.
        while open.len() < std::mem::replace(&mut before, open.len()) {
            for call in &open {
                self.submit(Duration::ZERO, workload::repeat(call, PATIENT));
            }
            self.await_calls();
            self.follow_runbook_for_quarantines();
            open = self.open_invocations();
        }
        open.pop().map_or(Ok(()), |call| Err(unfinished(call, "an invocation does not end")))
    }

    /// A call of each invocation that has no final answer, or whose sends are not known to be in.
    fn open_invocations(&self) -> Vec<Call> {
        let mut open = BTreeMap::<&Name, Option<&Call>>::new();
        for call in &self.record.history.calls {
            let is_pending = matches!(call.answer, Noted::Committed { delivered: false, .. });
            let first = open.entry(&call.key).or_insert(Some(call));
            first.take_if(|_| {
                call.answer.is_final() && !is_pending || call.answer == Noted::Expired
            });
        }
        open.into_values().flatten().cloned().collect()
    }

    /// Only an unknown effect may need the operator. Every other must end by itself.
    fn end_effects(&mut self) -> Result<(), Failure> {
        if let Some(sender) = self.sender() {
            return Err(unfinished(sender, "a worker is still sending"));
        }
        let unanswered = || unfinished((), "a list is not answered");
        let unknown = self.effects(EffectState::Unknown).ok_or_else(unanswered)?;
        for effect in &unknown {
            if !self.may_be_unknown(effect.key)
                && !self.outside.inherited.has_stopped(effect)
                && !self.may_be_doubted_by_recovery(effect)
            {
                let detail = format!("its sender lived and the bank answered, yet {effect:?}");
                return Err(Failure::new("Doubt", detail));
            }
            self.settle(PATIENT, effect, false);
        }
        // In the order in which an effect can pass through them.
        for state in [EffectState::Pending, EffectState::Orphaned, EffectState::Unknown] {
            if let Some(effect) = self.effects(state).ok_or_else(unanswered)?.pop() {
                return Err(unfinished(effect, "an effect does not end"));
            }
        }
        self.discard_lost_delegations()?;
        let parked = self.parked_sends().ok_or_else(unanswered)?;
        self.forget_excuses();
        let parked = parked.into_iter().find(|send| !self.excuse_parked(send));
        parked.map_or(Ok(()), |send| Err(unfinished(send, "a send stays parked")))
    }

    /// A settlement may have been committed although its answer was lost, so each is read back.
    fn note_settlements(&mut self) -> Result<(), Failure> {
        let (mut settlements, mut listed) = (Vec::new(), Vec::new());
        for (key, reference) in self.record.settling.clone() {
            let answer =
                self.effect(key).ok_or_else(|| unfinished(key, "no answer on an effect"))?;
            let AdminAnswer::Effect(effect) = answer else { continue };
            let (account, key) = (Name::from(effect.entity.key()), reference);
            if effect.state == EffectState::Conflict {
                tracing::info!("operator: sees a conflict");
                let (account, key) = (account.clone(), key.clone());
                listed.push(ListedEffect { account, key, state: effect.state });
            }
            let is_paid =
                |it: &BankRequest| it.reference == key && it.outcome == PayoutOutcome::Paid;
            if let Some(settlement) = effect.settlement.as_ref().filter(|it| it.by == BY_LOOKUP)
                && settlement.performed != self.outside.payouts.iter().any(is_paid)
            {
                let detail = format!("the bank's books contradict {settlement:?} of {key}");
                return Err(Failure::new("Lookups", detail));
            }
            let performed = effect.settlement.map(|settlement| settlement.performed);
            settlements.extend(performed.map(|performed| Settled { account, key, performed }));
        }
        (self.record.history.settlements, self.record.history.effects) = (settlements, listed);
        Ok(())
    }

    fn close_books(&mut self) -> Result<(), Failure> {
        // A timer or a send may have led to more effects since.
        self.end_effects()?;
        self.note_settlements()?;
        let history = &self.record.history;
        let named = history.calls.iter().flat_map(|call| {
            call.operation.credits().into_iter().map(|(to, _)| to).chain([&call.account])
        });
        let accounts: BTreeSet<Name> = named.cloned().collect();
        let first_read = history.reads.len();
        accounts.iter().for_each(|account| self.read(account));
        self.await_calls();
        let history = &mut self.record.history;
        let of_accounts = self.outside.payouts.iter().filter(|it| !is_wire(it) && !is_coin(it));
        history.bank = of_accounts.cloned().collect();
        let reads = history.reads[first_read..].iter();
        history.closing = reads.map(|read| (read.account.clone(), read.state)).collect();
        if let Some(violation) = twinrun_check::check(history).violations.first() {
            let detail = format!("account {}: {}", violation.account, violation.detail);
            return Err(Failure::new(&format!("{:?}", violation.check), detail));
        }
        self.check_errands()?;
        self.check_coins()
    }

    /// Crashes, pauses and lost messages must never pass for corruption.
    fn check_blame(&self) -> Result<(), Failure> {
        let is_guilty =
            |machine| self.workers.iter().any(|w| w.was_corrupt && w.node.machine_id() == machine);
        let mut standings = self.views().flat_map(|view| &view.machines);
        // Only an operator gives a sound machine a standing, and that has no strikes.
        let is_braked = |machine| {
            self.brakes().iter().any(|brake| {
            matches!(brake, Brake::Machine(name) if self.machine_named(name) == machine)
        })
        };
        let is_excused = |id, strikes: &[_]| is_guilty(id) || strikes.is_empty() && is_braked(id);
        if let Some(struck) = standings.find(|(id, it)| !is_excused(**id, &it.strikes)) {
            return Err(Failure::new("Blame", format!("a sound machine was struck: {struck:?}")));
        }
        let marks = marks::counted();
        let mut alarms = Vec::new();
        if self.keepers.iter().all(|keeper| !keeper.was_corrupt) {
            alarms.extend([
                "a replica rebuilds its store",
                "a replica rechecks itself",
                "a log item is void",
            ]);
            if self.workers.iter().all(|worker| !worker.was_corrupt) {
                alarms.extend([
                    "client: committed after a divergence",
                    "client: rejected as diverged",
                ]);
            }
        }
        let may_fork = self.plan.loses_commits
            || !self.record.coins.losses.is_empty()
            || marks.contains_key("fault: a rehearsal");
        if !may_fork && self.keepers.iter().all(|keeper| !keeper.was_corrupt) {
            alarms.push("a peer's log has forked from this one, and is refused");
        }
        let alarm = alarms.into_iter().find(|alarm| marks.contains_key(*alarm));
        alarm.map_or(Ok(()), |alarm| Err(Failure::new("Blame", format!("a false alarm: {alarm}"))))
    }

    fn check_effects(&self) -> Result<(), Failure> {
        if self.outside.mangled > 0 {
            return Err(Failure::new("Payouts", "a damaged request reached the bank".into()));
        }
        for (key, sent_before) in &self.record.fenced {
            if self.outside.sent[*sent_before..].contains(key) {
                let detail = format!("{key} was sent after it was settled as not performed");
                return Err(Failure::new("Fencing", detail));
            }
        }
        let is_unknown = |call: &&Call| {
            matches!(&call.answer, Noted::Committed { commit, .. }
                if commit.outcome == Some(PayoutOutcome::Unknown))
        };
        match self.record.history.calls.iter().find(is_unknown) {
            Some(call) if self.plan.has_only_failovers() => {
                Err(Failure::new("Doubt", format!("only keepers failed, yet {call:?}")))
            }
            _ => Ok(()),
        }
    }
}
