//! What an entity and the entity that borrows it tell each other.
//!
//! A [`LoanStep`] changes rows. It is the body of a send from one to the other. So it is proven by two replicas, is taken
//! exactly once and in order, and follows its receiver through a split.
//!
//! A [`Signal`] only prompts a leader to log a step. It goes straight from one leader to the other,
//! which saves a round of the log, and is repeated until it has had its effect.

use serde::{Deserialize, Serialize};

use super::Part;
use super::search::{CallId, Decision, Identity};
use crate::outcome::Crew;
use crate::proof::End;
use crate::request::Record;
use crate::stream::SendId;
use crate::{BuildId, Entity, Extras, InvocationId, Seal, Timestamp, codec};

/// Tells one loan of an entity from its others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoanId(pub Seal);

/// How a host came to a part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decided {
    pub loan: LoanId,
    /// The seal of the state that the part follows.
    pub base: Seal,
    pub decision: Decision,
}

/// Ends a step that brings a commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartExtra {
    Call(CallId),
    /// Some part of the call is of a shared entity, so its answer must wait for that to spread.
    WritesShared,
}

impl Identity {
    pub fn in_step(decided: Decided, extras: &Extras<PartExtra>) -> Self {
        let id = extras.get(|it| if let PartExtra::Call(id) = it { Some(*id) } else { None });
        Self { decision: decided.decision, id }
    }

    /// What a step carries of it besides the decision.
    pub fn extras(&self) -> Extras<PartExtra> {
        let mut extras = Extras::default();
        self.id.into_iter().for_each(|id| extras.set(PartExtra::Call(id)));
        extras
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoanStep {
    /// To the host, which alone may change this state until it returns the loan. It answers a request
    /// that the host's leader made in this term.
    Lend { term: u64, loan: LoanId, record: Option<Record> },
    /// To the host, from a lender that has waited long. A host that has no such loan returns it anyway.
    Remind(LoanId),
    /// To the lender: the host has decided on this commit, which this build has computed.
    Commit(Decided, Part, BuildId, Extras<PartExtra>),
    /// To the lender. It follows the commits up to this version.
    Return { loan: LoanId, version: u64 },
    /// To the entity of a [hosted](crate::atomic::Hosted) invocation, which has ended.
    Conclude { id: InvocationId, diverged: Vec<Crew>, end: HostedEnd },
    /// To the host, about an invocation that this send has brought it and that has long had no end.
    Inquire { id: InvocationId, send: SendId },
    /// To the host, which sends it back as an `Echo`. The loan goes on.
    Probe(ProbeId),
    /// To the lender. It follows every commit that the host had decided when the probe was sent.
    Echo(ProbeId),
}

/// The term of a lender's leader, and how many readers had come to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeId {
    pub term: u64,
    pub readers: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostedEnd {
    Committed(Decided, Part, BuildId, Crew, Extras<PartExtra>),
    Rejected(End),
    /// It has no outcome and never will, for this reason. Its ID is not used up.
    Withdrawn(String),
    /// The answer to an inquiry: the host does not have this send. It follows any other end, so it
    /// counts only if a forced recovery has lost the send or that end.
    Unknown(SendId),
}

impl LoanStep {
    pub const LEND: &str = "(lend)";
    pub const REMIND: &str = "(remind)";
    pub const RETURN: &str = "(return)";
    pub const CONCLUDE: &str = "(conclude)";
    pub const ECHO: &str = "(echo)";

    /// These two are as a commit or a conclusion that a return follows.
    pub const COMMIT_AND_RETURN: &str = "(commit, return)";
    pub const CONCLUDE_AND_RETURN: &str = "(conclude, return)";

    /// Stands for the handler in its send, so a leader need not decode the step to follow a loan.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Lend { .. } => Self::LEND,
            Self::Remind(_) => Self::REMIND,
            Self::Commit(..) => "(commit)",
            Self::Return { .. } => Self::RETURN,
            Self::Conclude { .. } => Self::CONCLUDE,
            Self::Inquire { .. } => "(inquire)",
            Self::Probe(_) => "(probe)",
            Self::Echo(_) => Self::ECHO,
        }
    }

    /// Whether a step whose send has this name ends its loan.
    pub fn returns_loan(name: &str) -> bool {
        matches!(name, Self::RETURN | Self::COMMIT_AND_RETURN | Self::CONCLUDE_AND_RETURN)
    }

    /// The term in an encoded [`LoanStep::Lend`]. Far quicker than decoding it.
    pub fn term_of_request(encoded: &[u8]) -> Option<u64> {
        codec::decode_start::<(u32, _)>(encoded).map(|(_variant, term)| term)
    }

    /// The ID in an encoded [`LoanStep::Conclude`]. Far quicker than decoding it.
    pub fn concluded_id(encoded: &[u8]) -> Option<InvocationId> {
        codec::decode_start::<(u32, _)>(encoded).map(|(_variant, id)| id)
    }

    /// The commit that it brings to its receiver.
    pub fn commit(&self) -> Option<(&Decided, &Part)> {
        match self {
            Self::Commit(decided, part, ..)
            | Self::Conclude { end: HostedEnd::Committed(decided, part, ..), .. } => {
                Some((decided, part))
            }
            _ => None,
        }
    }
}

/// Of two that want one entity, the lesser has waited longer and goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Priority {
    pub since: Timestamp,
    /// Two of equal age would each give way to the other for ever.
    pub tie_breaker: Seal,
}

impl Priority {
    pub fn since(since: Timestamp) -> Self {
        Self { since, tie_breaker: Seal::default() }
    }
}

/// An entity, and another that has borrowed it or wants to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Parties {
    pub entity: Entity,
    pub host: Entity,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// To the lender. A host that could delegate its invocation says how much it is in demand itself.
    Borrow {
        term: u64,
        priority: Priority,
        host_demand: Option<u32>,
        is_repeat: bool,
        is_read: bool,
    },
    /// To the host: something with this priority waits for the entity.
    Recall(Priority),
    /// To the host, in place of a loan: the entity is in this much demand, so delegate to it. Loans to it
    /// may name this term without a request.
    Invite { demand: u32, term: u64 },
    /// To the host, in place of a loan: the read with this priority asks for more than a read may have.
    TooLarge(Priority),
}
