//! An operator's changes to the view, made in the steps of the real commands.
//!
//! The operator gives a command up when it issues the next on the same matter, and the network
//! brings a second copy of each order long afterwards. Nobody corrects what such a copy does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use twinrun_client::calls::{Destination, Patience};
use twinrun_client::{Answer, Error, Question};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, ShardAsk};
use twinrun_proto::deployment::Fence;
use twinrun_proto::order::{Order, Policies};
use twinrun_proto::retention::RetentionEdit;
use twinrun_proto::view::{Change, ServicePolicy};
use twinrun_proto::{BuildId, Name, Sealed, ShardId};

use crate::hosts::{Job, Purpose};
use crate::{Cluster, Failure};

const PATIENCE: Patience = Patience::insisting(Duration::from_secs(600));
pub(crate) const PATIENCE_OF_A_STEP: Duration = Duration::from_secs(30);
pub(crate) const LATEST_COPY: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct Orders {
    /// The last command on each service, handler, machine and keeper, and on `builds`.
    latest: BTreeMap<Name, Command>,
    issued: u64,
    /// The steps that ended when the clients were held.
    pub given_up: Vec<(Step, Result<Answer, Error>)>,
}

struct Command {
    number: u64,
    change: Change,
    /// The shards that have been asked to log it, and those that have.
    asked: u16,
    logged: BTreeSet<ShardId>,
    /// How many idempotency keys had been given out when it was confirmed.
    confirmed_at: Option<usize>,
}

/// A call that a command has made.
#[derive(Clone)]
pub struct Step {
    number: u64,
    change: Change,
    stage: Stage,
}

#[derive(Clone)]
enum Stage {
    Reading,
    Ordering,
    Logging(ShardId, Policies),
}

pub(crate) fn acceptance() -> Change {
    Change::EditRetention(RetentionEdit { refuse_undated_keys: Some(false), ..Default::default() })
}

fn matter(change: &Change) -> Option<Name> {
    match change {
        Change::SetService(name, _)
        | Change::PauseHandler { name, .. }
        | Change::Quarantine { machine: name, .. }
        | Change::Release { machine: name }
        | Change::Drain { keeper: name, .. } => Some(name.clone()),
        Change::ActivateBuild(_) | Change::TryBuild(_) | Change::RollBack(_) => {
            Some("builds".into())
        }
        Change::EditRetention(edit) if edit.refuse_undated_keys.is_some() => {
            Some("undated keys".into())
        }
        Change::EditRetention(_) => Some("retention".into()),
        Change::SetSendQuota(_) => Some("quota".into()),
        Change::NoteLoss => Some("loss".into()),
        _ => None,
    }
}

impl Cluster {
    pub fn order(&mut self, change: Change) {
        let number = self.note_latest(&change);
        let step = Step { number, change, stage: Stage::Reading };
        self.ask_directory(Duration::ZERO, Change::Nothing, Purpose::Order(Box::new(step)));
    }

    /// Puts up a fence for a change of builds that never comes, as if its command had been killed.
    pub fn fence_off(&mut self, build: BuildId, lasts: Duration) {
        let view = self.newest_view();
        let (timeline, issued_at) = (view.history, view.added.revisions.latest);
        let ((id, until), active) = (Default::default(), build);
        let fence = Fence { id, timeline, builds: [build].into(), issued_at, until, active };
        for shard in (0..self.shard_count()).map(ShardId) {
            let ask = AdminAsk::Shard(shard, ShardAsk::Fence(Sealed::new((fence.clone(), lasts))));
            self.ask_leader(Duration::ZERO, shard, ask, Purpose::Unheeded);
        }
    }

    /// Whether every shard has logged the last command on this matter.
    pub fn is_confirmed(&self, name: &str) -> bool {
        self.orders.latest.get(name).is_some_and(|command| command.confirmed_at.is_some())
    }

    pub(crate) fn forget_order(&mut self, name: &str) {
        self.orders.latest.remove(name);
    }

    /// Each command that is confirmed and has had no successor is in force, whatever came late.
    pub(crate) fn check_orders(&self) -> Result<(), Failure> {
        let view = self.newest_view();
        for command in self.orders.latest.values().filter(|it| it.confirmed_at.is_some()) {
            self.check_held(command)?;
            let is_in_force = match &command.change {
                Change::SetService(name, policy) => view.policy(name) == *policy,
                Change::PauseHandler { name, is_paused } => {
                    view.paused_handlers.contains(name) == *is_paused
                }
                Change::Quarantine { machine, .. } => {
                    view.is_quarantined(self.machine_named(machine))
                }
                Change::EditRetention(edit) => {
                    edit.applied_to(view.retention) == Ok(view.retention)
                }
                Change::SetSendQuota(quota) => view.added.send_quota == *quota,
                _ => true,
            };
            if !is_in_force {
                return Err(Failure::new("Orders", format!("{:?} is undone", command.change)));
            }
        }
        Ok(())
    }

    fn check_held(&self, Command { change, confirmed_at, .. }: &Command) -> Result<(), Failure> {
        confirmed_at.map_or(Ok(()), |keys| self.check_brake(change, keys))
    }

    /// A restored cluster has no drains and no commands under way, and has paused the bank.
    pub(crate) fn note_restore(&mut self) {
        self.record.may_doubt_keys = true;
        self.repeat_orders();
        let policy = ServicePolicy { paused: true, ..self.outside.policy };
        self.note_latest(&Change::SetService("bank".into(), policy));
    }

    /// The operator cancels no key first.
    pub fn accept_undated_keys(&mut self) {
        self.order(acceptance());
        self.run_until(PATIENCE_OF_A_STEP, |it| it.is_confirmed("undated keys"));
    }

    /// Ends a hold, unless the operator had paused the bank before it.
    pub fn resume_after_hold(&mut self) {
        let own = self.orders.latest.get("bank").map(|command| &command.change);
        if !matches!(own, Some(Change::SetService(_, policy)) if policy.paused) {
            self.set_bank_paused(false);
            self.run_until(PATIENCE_OF_A_STEP, |it| it.is_confirmed("bank"));
        }
    }

    /// A loss may have undone any of them.
    pub(crate) fn repeat_orders(&mut self) {
        self.forget_orders_that_a_loss_overrides();
        let changes = self.orders.latest.values().map(|command| command.change.clone());
        changes.collect::<Vec<_>>().into_iter().for_each(|change| self.order(change));
    }

    pub(crate) fn forget_orders_that_a_loss_overrides(&mut self) {
        ["bank", "loss", "undated keys"].into_iter().for_each(|name| self.forget_order(name));
    }

    /// Resumes what the operator has left paused, by its own record and not by the cluster's.
    pub(crate) fn end_pauses(&mut self) {
        let changes = self.orders.latest.values().map(|command| command.change.clone());
        for change in changes.collect::<Vec<_>>() {
            match change {
                Change::SetService(_, policy) if policy.paused => self.set_bank_paused(false),
                // Its sends multiply without end.
                Change::PauseHandler { name, is_paused: true } if name != "sack/double" => {
                    self.set_handler_paused(&name, false)
                }
                _ => {}
            }
        }
    }

    pub(crate) fn continue_order(&mut self, step: Step, result: &Result<Answer, Error>) {
        let Step { number, change, stage } = step;
        let command = matter(&change).and_then(|name| self.orders.latest.get_mut(&name));
        if matter(&change).is_some() && command.as_ref().is_none_or(|it| it.number != number) {
            return;
        }
        let answer = if let Ok(Answer::Admin(answer)) = result { Some(&**answer) } else { None };
        let open = |sealed: &Sealed<Policies>| sealed.clone().open().expect("a reply has a seal");
        match (stage, answer, command) {
            (Stage::Reading, Some(AdminAnswer::Policies(sealed)), _) => {
                let Policies { history, revision: issued_at, .. } = open(sealed);
                let order = Order { change: change.clone(), history, issued_at };
                let order = Change::Order(Box::new(Sealed::new(order)));
                let step = Box::new(Step { number, change, stage: Stage::Ordering });
                self.ask_directory(Duration::ZERO, order.clone(), Purpose::Order(step));
                let delay = LATEST_COPY.mul_f32(self.world.dice.random());
                self.ask_directory(delay, order, Purpose::Unheeded);
            }
            (Stage::Ordering, Some(AdminAnswer::Policies(sealed)), _) if change.is_of_policy() => {
                self.log_in_shards(number, &change, &open(sealed), self.founding.slots.count());
            }
            (
                Stage::Logging(shard, policies),
                Some(AdminAnswer::PoliciesLogged { shards, .. }),
                Some(command),
            ) => {
                command.logged.insert(shard);
                if command.logged.len() == usize::from(command.asked.max(*shards)) {
                    command.confirmed_at.get_or_insert(self.record.keys);
                }
                self.log_in_shards(number, &change, &policies, *shards);
            }
            (Stage::Ordering, Some(AdminAnswer::Refused(why)), Some(_))
                if why.contains("repeat the command") =>
            {
                self.order(change)
            }
            (_, None, Some(_)) => self.order(change),
            _ => {}
        }
    }

    pub(crate) fn ask_directory(&mut self, delay: Duration, change: Change, purpose: Purpose) {
        self.ask_leader(delay, ShardId::DIRECTORY, AdminAsk::Directory(change), purpose);
    }

    fn ask_leader(&mut self, delay: Duration, shard: ShardId, ask: AdminAsk, purpose: Purpose) {
        let question = Question::Admin(Destination::Leader(shard), Box::new(ask));
        self.submit(delay, Job { question, patience: PATIENCE, purpose });
    }

    fn note_latest(&mut self, change: &Change) -> u64 {
        self.orders.issued += 1;
        let number = self.orders.issued;
        if let Some(name) = matter(change) {
            let (change, asked, logged) = (change.clone(), 0, BTreeSet::new());
            let command = Command { number, change, asked, logged, confirmed_at: None };
            if let Some(Err(failure)) =
                self.orders.latest.insert(name, command).map(|it| self.check_held(&it))
            {
                self.record.failure.get_or_insert(failure);
            }
        }
        number
    }

    /// Asks those of the first `shards` shards that have not been asked yet.
    fn log_in_shards(&mut self, number: u64, change: &Change, policies: &Policies, shards: u16) {
        let command = matter(change).and_then(|name| self.orders.latest.get_mut(&name));
        let asked = &mut command.expect("every policy has a matter").asked;
        for shard in (std::mem::replace(asked, shards.max(*asked))..shards).map(ShardId) {
            let ask = AdminAsk::Shard(shard, ShardAsk::LogPolicies(Sealed::new(policies.clone())));
            let stage = Stage::Logging(shard, policies.clone());
            let step = Box::new(Step { number, change: change.clone(), stage });
            self.ask_leader(Duration::ZERO, shard, ask, Purpose::Order(step));
        }
    }
}
