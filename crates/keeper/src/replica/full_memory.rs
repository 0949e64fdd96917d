//! What a follower does while its keeper is over its budget of memory. If its disk is behind, it waits for
//! that, and its shard goes on without it. Otherwise it has its leader refuse new calls.

use std::time::Duration;

use super::timing::REPORT_AGAIN;
use super::{Replica, send};
use crate::env::Env;
use crate::out::Out;
use crate::peer::replica::ReplicaMessage;

/// A leader goes by a report for this long, which outlasts a lost one.
const REPORT_HOLDS_FOR: Duration = REPORT_AGAIN.saturating_mul(3);

impl Replica {
    /// Whether it applies no entries for now. The store wakes the lane after each spill.
    pub(super) fn awaits_spills(&self, env: &Env) -> bool {
        env.memory.is_exceeded()
            && !env.is_disk_full
            && !self.replicator.is_leader()
            && self.state.tables.store.is_congested()
    }

    /// It relies on the heartbeat to wake the lane.
    #[inline]
    pub(super) fn report_full_memory(&mut self, env: &Env, out: &mut Out) {
        if env.memory.stays_exceeded()
            && env.now.moment >= self.reports_memory_at
            && let Some(leader) = self.replicator.leader().filter(|it| *it != env.config.node)
        {
            self.reports_memory_at = env.now.moment + REPORT_AGAIN;
            send(out, leader, self.shard, ReplicaMessage::MemoryFull);
        }
    }

    pub(super) fn note_full_memory_of_peer(&mut self, env: &Env) {
        if let Some(leader) = &mut self.leader {
            leader.refuse_new_work_until(env.now.moment + REPORT_HOLDS_FOR);
        }
    }
}
