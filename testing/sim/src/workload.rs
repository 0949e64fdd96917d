//! What clients ask of the ledger.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use twinrun_check::{Answer, BankRequest, Call, History, Operation};
use twinrun_client::calls::Patience;
use twinrun_client::{Invocation, Question};
use twinrun_proto::client::Sends;
use twinrun_proto::{Entity, Name};

use crate::errands::Task;
use crate::hosts::{Job, Purpose};
use crate::plan::pick;
use crate::{Cluster, Dice, Feature};

/// The patience of a script's calls and the audit's.
pub(crate) const PATIENT: Patience = Patience::insisting(Duration::from_secs(10));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Deposit,
    Withdraw,
    Transfer,
    Split,
    Authorize,
    Payout,
    PayoutNow,
    Read,
    /// An earlier request again.
    Repeat,
    Recall,
    /// A new request of another kind, and a cancellation that races with it.
    Cancel,
    /// An earlier key with another request.
    Reuse,
    Errand(Task),
}

impl Kind {
    pub const LEDGER: &[Self] = &[
        Self::Deposit,
        Self::Withdraw,
        Self::Transfer,
        Self::Split,
        Self::Authorize,
        Self::Payout,
        Self::PayoutNow,
        Self::Read,
        Self::Read,
        Self::Repeat,
        Self::Recall,
        Self::Cancel,
        Self::Reuse,
    ];

    pub const ERRANDS: &[Self] = &[
        Self::Errand(Task::Timer),
        Self::Errand(Task::Offer),
        Self::Errand(Task::Knock),
        Self::Errand(Task::Survey),
        Self::Errand(Task::Wire),
        Self::Errand(Task::Relay),
        Self::Errand(Task::Deal),
        Self::Errand(Task::Chain),
        Self::Errand(Task::Regret),
        Self::Errand(Task::Dawdle),
        Self::Errand(Task::Delegate),
        Self::Errand(Task::Whim),
        Self::Errand(Task::Panic),
    ];
}

impl Cluster {
    pub fn account(key: &str) -> Entity {
        Entity::new("account", key).expect("the simulator's names are valid")
    }

    pub fn history(&self) -> &History {
        &self.record.history
    }

    /// Every request that has reached the bank.
    pub fn payouts(&self) -> &[BankRequest] {
        &self.outside.payouts
    }

    /// Starts an invocation, and returns its idempotency key.
    pub fn invoke(&mut self, account: &str, operation: Operation) -> Name {
        let key = self.new_key();
        self.invoke_with_key(account, &key, operation);
        key
    }

    pub fn invoke_with_key(&mut self, account: &str, key: &str, operation: Operation) {
        self.submit(Duration::ZERO, invoke(account, key, operation, PATIENT));
    }

    /// Starts an invocation whose client stops repeating it before any election can end.
    pub fn invoke_and_give_up(&mut self, account: &str, operation: Operation) {
        let (key, patience) = (self.new_key(), Patience::yielding(Duration::from_millis(10)));
        self.submit(Duration::ZERO, invoke(account, &key, operation, patience));
    }

    /// Sends the request of the latest call again.
    pub fn repeat_last(&mut self) {
        let job = repeat(self.record.history.calls.last().expect("a call has ended"), PATIENT);
        self.submit(Duration::ZERO, job);
    }

    /// Starts to cancel the key of an invocation that may or may not have been started.
    pub fn cancel(&mut self, account: &str, key: &str, operation: Operation) {
        self.submit(Duration::ZERO, cancel(&invoke(account, key, operation, PATIENT)));
    }

    /// The final answer to an invocation, if one has come.
    pub fn answer(&self, key: &str) -> Option<&Answer> {
        let calls = self.record.history.calls.iter().filter(|call| call.key == key);
        calls.map(|call| &call.answer).find(|answer| answer.is_final())
    }

    /// What a recall says of the sends of an invocation, if it gives its outcome.
    pub fn recall_sends(&mut self, account: &str, key: &str) -> Option<Sends> {
        let recall =
            Question::Recall { entity: Self::account(account), key: key.into(), reach: None };
        match self.ask(PATIENT, [recall]).remove(0) {
            Ok(twinrun_client::Answer::Concluded(outcome)) => Some(outcome.sends),
            _ => None,
        }
    }

    /// Starts a read.
    pub fn read(&mut self, account: &str) {
        self.submit(Duration::ZERO, read(account, PATIENT));
    }

    /// Runs until no call is open. That takes no longer than the calls' patience.
    pub fn await_calls(&mut self) {
        let are_done = self.run_until(Duration::from_secs(600), |it| it.record.open_calls == 0);
        assert!(are_done, "a call outlived its patience");
    }

    /// Gives every account some money.
    pub fn fund(&mut self) {
        for nth in 0..self.plan.accounts {
            self.invoke(&format!("a{nth}"), Operation::Deposit { amount: 5000 });
        }
    }

    /// Has `count` random calls start at random times between these two from now.
    pub fn load(&mut self, count: usize, from: Duration, to: Duration) {
        if self.record.coins.are_alone {
            for feature in [Feature::Tariffs, Feature::Dockets] {
                if self.plan.has(feature) {
                    feature.load(self, count, from, to);
                }
            }
            return self.mint_coins(count, from, to);
        }
        for feature in self.plan.features.clone() {
            feature.load(self, count, from, to);
        }
        for _ in 0..count {
            let after = from + (to - from).mul_f32(self.world.dice.random());
            let kind = pick(&mut self.world.dice, &self.plan.kinds);
            let job = self.random_job(kind);
            if kind == Kind::Cancel {
                let gap = random_gap(&mut self.world.dice);
                self.submit(after + gap, cancel(&job));
                if let Purpose::Ledger { key, .. } = &job.purpose {
                    self.record.cancelled.insert(key.clone());
                }
            }
            self.submit(after, job);
        }
    }

    pub(crate) fn random_account(&mut self) -> Name {
        // The lower of two draws, so that some accounts are hot.
        let mut draw = || self.world.dice.random_range(0..self.plan.accounts);
        format!("a{}", draw().min(draw())).into()
    }

    pub(crate) fn new_key(&mut self) -> Name {
        self.record.keys += 1;
        format!("k{}", self.record.keys).into()
    }

    fn random_job(&mut self, kind: Kind) -> Job {
        let (account, other) = (self.random_account(), self.random_account());
        let dice = &mut self.world.dice;
        let patience = random_patience(dice);
        let amount = dice.random_range(1..2000);
        let destination = Name::from(pick(dice, &["iban", "iban", "refuse"]));
        let earlier = self.record.history.calls.rchunks(8).next().and_then(|c| c.choose(dice));
        let operation = match (kind, earlier) {
            (Kind::Cancel, _) => {
                let kinds = [Kind::Deposit, Kind::Transfer, Kind::Authorize, Kind::PayoutNow];
                let kind = pick(dice, &kinds);
                return self.random_job(kind);
            }
            (Kind::Read, _) => return read(&account, patience),
            (Kind::Errand(task), _) => return self.new_errand(task, patience),
            (Kind::Repeat, Some(call)) => return repeat(call, patience),
            (Kind::Recall, Some(call)) if self.answer_is_own(call) => {
                return recall(call, patience);
            }
            (Kind::Reuse, Some(call)) if call.answer.is_final() => {
                let other = Operation::Deposit { amount: 1 << 30 };
                return invoke(&call.account, &call.key, other, patience);
            }
            (Kind::Withdraw, _) => Operation::Withdraw { amount },
            (Kind::Transfer, _) => Operation::Transfer { to: other, amount },
            (Kind::Authorize, _) => Operation::Authorize { merchant: other, amount },
            (Kind::Payout, _) => Operation::Payout { destination, amount },
            (Kind::PayoutNow, _) => Operation::PayoutNow { destination, amount },
            // Enough sends to fill a whole block of the receiver's record of positions.
            (Kind::Split, _) if amount < 10 => Operation::Split { legs: vec![(other, 1); 300] },
            (Kind::Split, _) => {
                let legs = vec![(other, amount), (self.random_account(), 7), ("fees".into(), 3)];
                Operation::Split { legs }
            }
            (Kind::Deposit | Kind::Repeat | Kind::Recall | Kind::Reuse, _) => {
                Operation::Deposit { amount: 2 * amount }
            }
        };
        invoke(&account, &self.new_key(), operation, patience)
    }

    /// A recall names only a key, so it would bring back the outcome of the key's first request.
    fn answer_is_own(&self, call: &Call) -> bool {
        let first = self.record.history.calls.iter().find(|first| first.key == call.key);
        first.is_some_and(|first| first.operation == call.operation)
    }
}

pub(crate) fn random_patience(dice: &mut Dice) -> Patience {
    let wait = Duration::from_millis(pick(dice, &[20, 500, 3000, 3000]));
    Patience { wait, insists: dice.random() }
}

/// How long after a request its cancellation comes.
pub(crate) fn random_gap(dice: &mut Dice) -> Duration {
    Duration::from_millis(pick(dice, &[0, 1, 4, 30, 1000])).mul_f32(dice.random())
}

fn invoke(account: &str, key: &str, operation: Operation, patience: Patience) -> Job {
    let invocation =
        Invocation::new(Cluster::account(account), operation.handler(), key, &operation.body());
    let question = invocation.expect("the simulator's requests are valid").into();
    let purpose = Purpose::Ledger { account: account.into(), key: key.into(), operation };
    Job { question, patience, purpose }
}

pub(crate) fn repeat(call: &Call, patience: Patience) -> Job {
    invoke(&call.account, &call.key, call.operation.clone(), patience)
}

pub(crate) fn recall(call: &Call, patience: Patience) -> Job {
    let question = Question::Recall {
        entity: Cluster::account(&call.account),
        key: call.key.clone(),
        reach: None,
    };
    Job { question, ..repeat(call, patience) }
}

fn cancel(Job { patience, purpose, .. }: &Job) -> Job {
    let Purpose::Ledger { account, key, .. } = purpose else { unreachable!("it has no key") };
    let question =
        Question::Cancel { entity: Cluster::account(account), key: key.clone(), reach: None };
    Job { question, patience: *patience, purpose: purpose.clone() }
}

fn read(account: &str, patience: Patience) -> Job {
    let question = Question::Read(Cluster::account(account));
    Job { question, patience, purpose: Purpose::Read(account.into()) }
}
