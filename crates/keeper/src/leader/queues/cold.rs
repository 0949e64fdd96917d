//! Puts off whatever would read a state that is not in memory, until the store has fetched it.

use twinrun_proto::Entity;
use twinrun_shard::Tables;

use super::entities::QueueId;
use super::{Queues, Slot};

pub enum ColdWork {
    Run(Entity),
    Prelude(Slot),
    /// It holds up the whole dispatch, which goes on by itself.
    Loans,
}

impl Queues {
    /// Whether this queue's next run may read its state. If not, it is woken when it may.
    #[inline]
    pub(super) fn has_state_for_run(&mut self, id: QueueId, tables: &mut Tables) -> bool {
        let entity = &self.entities[id].entity;
        let has_state = tables.has_state(entity);
        if !has_state {
            self.cold.push(entity.clone(), ColdWork::Run(entity.clone()));
        }
        has_state
    }

    /// The same for an invocation that is expected to start with a prelude.
    pub(super) fn has_state_for_prelude(&mut self, slot: Slot, tables: &mut Tables) -> bool {
        let entity = self.open[slot].request.entity();
        let has_state = tables.has_state(entity);
        if !has_state {
            self.cold.push(entity.clone(), ColdWork::Prelude(slot));
        }
        has_state
    }

    /// The same for the hosts whose invocations may be about to have all their loans.
    #[inline]
    pub(super) fn has_states_for_loans(&mut self, tables: &mut Tables) -> bool {
        if !tables.store.has_cold_states() {
            return true;
        }
        let hosts = Vec::from_iter(self.loans.hosts_of_new_loans());
        let has_states = hosts.iter().all(|host| tables.has_state(host));
        if !has_states && !self.cold.waiting().iter().any(|it| matches!(it, ColdWork::Loans)) {
            self.cold.push_for_all(hosts.into_iter().cloned(), ColdWork::Loans);
        }
        has_states
    }

    /// Starts new fetches, and lets the work go on whose states have come.
    #[inline]
    pub(super) fn poll_cold_work(&mut self, tables: &mut Tables) {
        for work in self.cold.poll(tables) {
            match work {
                ColdWork::Run(entity) => self.wake(entity),
                ColdWork::Prelude(slot) => self.preludes.expected.push(slot),
                ColdWork::Loans => {}
            }
        }
    }
}
