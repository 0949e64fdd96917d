//! Log items about atomic calls. Their decision is not among them, as that is a turn like any other.

use serde::{Deserialize, Serialize};
use twinrun_proto::atomic::Hosted;
use twinrun_proto::atomic::search::SearchAsk;
use twinrun_proto::stream::SendId;
use twinrun_proto::{Entity, InvocationId, Seal, Sealed};

#[derive(Debug, Serialize, Deserialize)]
pub enum Atomic {
    /// Does nothing if the entity is held for an inline effect. `term` is that of the host's request.
    Lend {
        entity: Entity,
        host: Entity,
        term: u64,
    },
    /// Asks for this entity back in a way that cannot be lost.
    Remind(Entity),
    Return {
        entity: Entity,
        host: Entity,
    },
    /// Takes the [step of a loan](twinrun_proto::atomic::loan::LoanStep) that this queued send holds.
    Deliver(SendId),
    /// Hands a client's invocation to a busy entity that it calls.
    Delegate {
        host: Entity,
        hosted: Box<Hosted>,
        token: Option<twinrun_proto::TokenId>,
    },
    /// Reads these entities, which are all lent to this host of this shard.
    Read {
        host: Entity,
        entities: Vec<Entity>,
        nonce: Seal,
    },
    /// Asks the host of a delegated invocation whether it still has it.
    Inquire(InvocationId),
    /// The shard has just been through a forced recovery, and waits for a search.
    Recovered,
    /// A step or a question of a [search](crate::call_search). It is answered.
    Search(Box<Sealed<SearchAsk>>),
    /// Commits this parked part, if it follows its entity's state.
    Complete(SendId),
    /// Has the host of this entity mark the end of the parts that it has sent so far.
    Probe(Entity, twinrun_proto::atomic::loan::ProbeId),
    /// Answers a search with the shard's status. Only the leader knows of its open calls and its view.
    SearchStatus {
        is_quiet: bool,
        shards: u16,
    },
}
