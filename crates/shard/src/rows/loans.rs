//! The rows of atomic calls. Those of an entity move with it in a split.

use serde::{Deserialize, Serialize};
use twinrun_proto::atomic::EntityState;
use twinrun_proto::atomic::loan::LoanId;
use twinrun_proto::atomic::search::SearchId;
use twinrun_proto::request::Request;
use twinrun_proto::stream::SendId;
use twinrun_proto::{Entity, InvocationId, Timestamp};

#[derive(Serialize)]
pub struct LoanKey<'a>(pub &'a str);

/// An entity is lent. Its state row may be behind its host's copy, so nothing reads it or runs on it.
#[derive(Serialize, Deserialize)]
pub struct Loan {
    pub entity: Entity,
    pub host: Entity,
    pub id: LoanId,
    pub since: Timestamp,
    /// A restore has a later deletion of the entity to repeat, which waits for the parts that are on their way.
    pub ends_in_deletion: bool,
}

#[derive(Serialize)]
pub struct BorrowedKey<'a> {
    pub host: &'a Entity,
    pub entity: &'a Entity,
}

/// The present state of an entity that is lent to a host of this shard.
#[derive(Serialize, Deserialize)]
pub struct Borrowed {
    pub host: Entity,
    pub loan: LoanId,
    pub state: EntityState,
}

#[derive(Serialize)]
pub struct DelegationKey(pub InvocationId);

/// A client's invocation has been handed to a host, and only that host can end it.
#[derive(Serialize, Deserialize)]
pub struct Delegation {
    pub request: Request,
    pub host: Entity,
    /// The send that has taken it there.
    pub send: SendId,
    /// A caller was told that it is too late to cancel it, so it may no longer be forgotten.
    pub is_uncancelled: bool,
    pub token: Option<twinrun_proto::TokenId>,
}

#[derive(Serialize)]
pub struct CallPauseKey;

/// The shard takes part in no atomic call until a [search](crate::call_search) has ended. A split copies it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CallPause {
    /// It may have lost parts of the calls that were decided from this time on.
    pub lost_since: Option<Timestamp>,
    pub search: Option<SearchId>,
}

/// So many forced recoveries need no more search. A shard has this row only until it has slots, and
/// with them [its count](super::Salvage::recoveries).
#[derive(Serialize)]
pub struct SearchedKey;
