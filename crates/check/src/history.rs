//! The record of a run.
//!
//! A recorder notes every exchange. Once faults have stopped, it repeats each invocation until it
//! has a final answer, waits for sends and effects to come to rest, lists those that are left, and
//! last of all reads every account that it named. Amounts must stay clear of overflow.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use twinrun_proto::admin::EffectState;
use twinrun_proto::proof::{Conclusion, End};
use twinrun_proto::request::Record;
use twinrun_proto::{MachineId, Name, NodeId, Seal};

/// Microseconds on the recorder's one monotonic clock.
pub type Micros = u64;

/// Accounts are named by their key, such as `alice`. Only the feed needs to be in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// How many copies the cluster runs.
    pub copies: usize,
    /// Each worker's machine.
    pub machines: BTreeMap<NodeId, MachineId>,
    /// Accounts that existed before the history began.
    pub opening: Vec<(Name, State)>,
    pub calls: Vec<Call>,
    pub reads: Vec<Read>,
    #[serde(default)]
    pub snapshots: Vec<Snapshot>,
    /// Groups of accounts whose money moves only among themselves, and only by atomic payments.
    #[serde(default)]
    pub circles: Vec<Vec<Name>>,
    /// All that a consumer got from the change feed, from its start to its end, if there was one.
    #[serde(default)]
    pub feed: Option<Vec<FeedCommit>>,
    /// Every request that reached the bank.
    pub bank: Vec<BankRequest>,
    /// The operator's settlements that the cluster accepted.
    pub settlements: Vec<Settled>,
    /// Effects that were pending, unknown, orphaned or in conflict at the end.
    pub effects: Vec<ListedEffect>,
    /// Credits that were parked at the end.
    pub parked: Vec<ParkedCredit>,
    /// Calls, by account and key, whose credits a forced recovery lost although it kept their debits.
    #[serde(default)]
    pub lost_credits: Vec<(Name, Name)>,
    /// Calls whose credits a forced recovery kept although it lost their debits.
    #[serde(default)]
    pub lost_debits: Vec<Call>,
    /// Every account that a call names, read last of all.
    pub closing: Vec<(Name, State)>,
}

/// An account that was never written has the default state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub version: u64,
    pub balance: i64,
}

/// One exchange about an invocation. A repeat, a recall or a cancellation is another call with the same key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub account: Name,
    pub key: Name,
    pub operation: Operation,
    pub sent: Micros,
    pub answered: Micros,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Deposit {
        amount: i64,
    },
    Withdraw {
        amount: i64,
    },
    Transfer {
        to: Name,
        amount: i64,
    },
    Split {
        legs: Vec<(Name, i64)>,
    },
    /// No leg goes to the payer.
    Pay {
        legs: Vec<(Name, i64)>,
    },
    Authorize {
        merchant: Name,
        amount: i64,
    },
    Payout {
        destination: Name,
        amount: i64,
    },
    PayoutNow {
        destination: Name,
        amount: i64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// `delivered` is false if a send was still on its way (HTTP's 202).
    Committed {
        commit: Committed,
        delivered: bool,
    },
    Declined {
        reason: Name,
    },
    Diverged {
        attempts: u8,
        crews: Vec<Vec<NodeId>>,
    },
    Failed,
    Cancelled,
    /// A cancellation found the invocation under way.
    Underway,
    KeyReused,
    /// The key is too old to run, and any outcome that it had is forgotten.
    Expired,
    /// Refused or overloaded: this call started nothing.
    NotRun,
    /// A recall found no outcome.
    Unused,
    /// Unavailable, timed out or cut off.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    pub state: State,
    /// The `outcome` in the result of `payout_now`.
    pub outcome: Option<PayoutOutcome>,
    /// The seal of the whole result.
    pub result: Seal,
    pub copies: SmallVec<[NodeId; 3]>,
    pub attempts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PayoutOutcome {
    Paid,
    Refused,
    Unknown,
}

/// A read that was answered. Those that failed are not recorded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub account: Name,
    pub sent: Micros,
    pub answered: Micros,
    pub state: State,
}

/// A read of several accounts as of one instant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub sent: Micros,
    pub answered: Micros,
    pub states: Vec<(Name, State)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedCommit {
    pub account: Name,
    pub version: u64,
    /// The account on which a client began the invocation that led to it.
    pub origin: Option<Name>,
    pub idempotency_key: Option<Name>,
    pub events: SmallVec<[Posting; 1]>,
}

/// The ledger's event.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Posting {
    pub amount: i64,
    pub balance: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BankRequest {
    pub account: Name,
    /// The caller's idempotency key.
    pub reference: Name,
    pub destination: Name,
    pub amount: i64,
    /// What the bank answered, whether or not the answer arrived. `Unknown` is any other answer.
    pub outcome: PayoutOutcome,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settled {
    pub account: Name,
    pub key: Name,
    pub performed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedEffect {
    pub account: Name,
    /// The caller's idempotency key.
    pub key: Name,
    pub state: EffectState,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ParkedCredit {
    pub to: Name,
    pub amount: i64,
}

/// The fields that the checks read from a result or a state.
#[derive(Deserialize)]
struct Fields {
    balance: i64,
    outcome: Option<PayoutOutcome>,
}

impl History {
    /// When any call first had this one's ID.
    pub fn began(&self, account: &str, key: &str) -> Option<Micros> {
        let calls = self.calls.iter().filter(|it| it.key == key && it.account == account);
        calls.map(|it| it.sent).min()
    }
}

impl State {
    pub fn of(record: Option<&Record>) -> serde_json::Result<Self> {
        let Some(record) = record else { return Ok(Self::default()) };
        let Fields { balance, .. } = serde_json::from_slice(&record.value)?;
        Ok(Self { version: record.version, balance })
    }
}

impl FeedCommit {
    /// The ID of the invocation that led to it.
    pub fn cause(&self) -> Option<(&str, &str)> {
        self.origin.as_deref().zip(self.idempotency_key.as_deref())
    }
}

impl Committed {
    /// `result` is the handler's result as JSON.
    pub fn new(
        result: &[u8],
        version: u64,
        copies: impl IntoIterator<Item = NodeId>,
        attempts: u8,
    ) -> serde_json::Result<Self> {
        let Fields { balance, outcome } = serde_json::from_slice(result)?;
        let (state, copies) = (State { version, balance }, copies.into_iter().collect());
        Ok(Self { state, outcome, result: Seal::of_bytes(result), copies, attempts })
    }
}

impl Answer {
    pub fn of(conclusion: &Conclusion, delivered: bool) -> serde_json::Result<Self> {
        let attempts = conclusion.attempts;
        Ok(match &conclusion.end {
            End::Committed { result, version, copies, .. } => {
                let commit = Committed::new(result, *version, copies.clone(), attempts)?;
                Self::Committed { commit, delivered }
            }
            End::Declined { reason } => Self::Declined { reason: reason.into() },
            End::Diverged { crews } => Self::Diverged { attempts, crews: crews.clone() },
            End::Failed { .. } => Self::Failed,
            End::Cancelled => Self::Cancelled,
            End::Erased { .. } => {
                return Err(serde::de::Error::custom("its account was never deleted"));
            }
        })
    }

    /// Whether this is the outcome of its ID for good.
    pub fn is_final(&self) -> bool {
        !matches!(
            self,
            Self::KeyReused
                | Self::Expired
                | Self::NotRun
                | Self::Unused
                | Self::Underway
                | Self::Unknown
        )
    }
}

impl Operation {
    /// The name of the ledger's handler.
    pub fn handler(&self) -> &'static str {
        match self {
            Self::Deposit { .. } => "deposit",
            Self::Withdraw { .. } => "withdraw",
            Self::Transfer { .. } => "transfer",
            Self::Split { .. } => "split",
            Self::Pay { .. } => "pay",
            Self::Authorize { .. } => "authorize",
            Self::Payout { .. } => "payout",
            Self::PayoutNow { .. } => "payout_now",
        }
    }

    /// The body of the request.
    pub fn body(&self) -> serde_json::Value {
        use serde_json::json;
        match self {
            Self::Deposit { amount } | Self::Withdraw { amount } => json!({"amount": amount}),
            Self::Transfer { to, amount } => json!({"to": to, "amount": amount}),
            Self::Split { legs } | Self::Pay { legs } => {
                let legs = legs.iter().map(|(to, amount)| json!({"to": to, "amount": amount}));
                json!({"legs": legs.collect::<Vec<_>>()})
            }
            Self::Authorize { merchant, amount } => {
                json!({"merchant": merchant, "amount": amount, "currency": "EUR"})
            }
            Self::Payout { destination, amount } | Self::PayoutNow { destination, amount } => {
                json!({"amount": amount, "destination": destination})
            }
        }
    }

    /// What it takes from its own account. Negative for a deposit.
    pub fn debit(&self) -> i64 {
        match self {
            Self::Deposit { amount } => -amount,
            Self::Split { legs } | Self::Pay { legs } => {
                legs.iter().map(|(_, amount)| amount).sum()
            }
            Self::Withdraw { amount }
            | Self::Transfer { amount, .. }
            | Self::Authorize { amount, .. }
            | Self::Payout { amount, .. }
            | Self::PayoutNow { amount, .. } => *amount,
        }
    }

    /// The credits that it sends, or makes by atomic calls.
    pub fn credits(&self) -> SmallVec<[(&Name, i64); 1]> {
        match self {
            Self::Transfer { to, amount } | Self::Authorize { merchant: to, amount } => {
                [(to, *amount)].into()
            }
            Self::Split { legs } | Self::Pay { legs } => {
                legs.iter().map(|(to, amount)| (to, *amount)).collect()
            }
            _ => SmallVec::new(),
        }
    }
}
