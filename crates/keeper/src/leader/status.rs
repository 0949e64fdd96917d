//! What a leader tells its lane about its work.

use std::collections::BTreeSet;

use twinrun_proto::Name;
use twinrun_proto::admin::ServiceQueue;

use super::Leader;
use super::budget::{Class, Urgency};
use crate::env::Env;

impl Leader {
    /// What operators are shown. It includes calls that have waited long, or a hang would look idle.
    pub fn unanswered(&self) -> usize {
        (self.core.budget.in_use(Class::Call) + self.core.budget.aside(Class::Call)).count
    }

    pub fn are_calls_paused(&self) -> bool {
        self.core.queues.loans.are_calls_paused()
    }

    /// Those for which the quota refuses calls, or has stopped sends.
    pub fn over_quota(&self, env: &Env) -> Vec<Name> {
        let refusing = self.core.budget.quota.full_for(self.core.proposal.shard, Urgency::Awaited);
        let addressees = refusing.chain(self.waits.for_quota.stuck_addressees(env.now.moment));
        BTreeSet::from_iter(addressees).into_iter().map(|it| it.to_string().into()).collect()
    }

    pub fn load(&self) -> u32 {
        self.core.budget.load.turns_per_second()
    }

    pub fn stretch(&self) -> f64 {
        self.core.budget.load.stretch.factor()
    }

    /// Where the shard would best be split, unless a restore has yet to mark its open work.
    pub fn best_cut(&self, env: &Env) -> Option<u16> {
        self.splitter.best_cut(env).filter(|_| !self.takeover.is_awaited)
    }

    pub fn is_busy(&self) -> bool {
        self.core.queues.open.len() > 0 || !self.sends.replies.is_empty()
    }

    pub fn service_queues(&self, env: &Env) -> Vec<ServiceQueue> {
        self.effects.claims.status(env.now.moment, &self.effects.view)
    }
}
