//! What every part of a leader works with.

use twinrun_proto::client::Reply;
use twinrun_proto::{InvocationId, Moment};
use twinrun_shard::Tables;

use super::budget::Budget;
use super::proposal::Proposal;
use super::queues::Queues;
use crate::env::Env;
use crate::out::Out;

/// The parts that all others use. They are kept together so that they can be lent beside any other.
pub struct Core {
    pub queues: Queues,
    pub budget: Budget,
    pub proposal: Proposal,
}

/// The [`Core`], with what the lane lends to its leader for one call.
pub struct Context<'a> {
    pub env: &'a Env,
    pub tables: &'a mut Tables,
    pub out: &'a mut Out,
    pub queues: &'a mut Queues,
    pub budget: &'a mut Budget,
    pub proposal: &'a mut Proposal,
}

impl Core {
    #[inline]
    pub fn context<'a>(
        &'a mut self,
        env: &'a Env,
        tables: &'a mut Tables,
        out: &'a mut Out,
    ) -> Context<'a> {
        let Self { queues, budget, proposal } = self;
        Context { env, tables, out, queues, budget, proposal }
    }
}

impl Context<'_> {
    #[inline]
    pub fn now(&self) -> Moment {
        self.env.now.moment
    }

    /// See [`Queues::turn_away`].
    pub fn turn_away(&mut self, id: InvocationId, reply: &Reply, reason: String) {
        self.queues.turn_away(id, reply, reason, self.budget, self.proposal, self.out);
    }

    /// The same, for a reason that passes. A caller is told it, and may come again.
    pub fn turn_away_for_now(&mut self, id: InvocationId, reason: String) {
        self.turn_away(id, &Reply::Unavailable { message: reason.clone() }, reason);
    }
}
