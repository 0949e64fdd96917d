//! Finds the entities that are too busy to be lent.
//!
//! A loan keeps its entity for about four round trips, so one that every payment calls would cap the
//! whole cluster at a hundred a second. Its leader therefore answers a request with an invitation, and
//! the caller's leader delegates its invocations to that entity from then on. The busy entity runs
//! thousands in one run, and borrows the quiet ones.

use twinrun_proto::{Entity, Moment};

use crate::Map;
use crate::leader::timing::{DEMAND_HALF_LIFE, INVITATION_LASTS};

/// The least demand at which an entity invites: 20 to 40 calls a second.
const BUSY: u32 = 4;

#[derive(Default)]
pub struct Demand {
    /// For this shard's entities: how many atomic calls have lately involved each.
    counts: Map<Entity, u32>,
    /// For any entity: how many of this shard's invocations have lately called it.
    calls: Map<Entity, u32>,
    halve_at: Moment,
    invitations: Map<Entity, Invitation>,
}

struct Invitation {
    demand: u32,
    /// That of the host's leader.
    term: u64,
    since: Moment,
    is_being_renewed: bool,
}

/// Only a clear difference counts, so that two busy entities do not invite each other.
pub fn should_host(demand: u32, callers_demand: u32) -> bool {
    demand >= BUSY && demand / 2 > callers_demand
}

impl Demand {
    /// Counts one more call, and returns the entity's demand.
    pub fn count(&mut self, entity: &Entity) -> u32 {
        let count = self.counts.entry(entity.clone()).or_default();
        *count = count.saturating_add(1);
        *count
    }

    pub fn note_invitation(&mut self, since: Moment, entity: Entity, demand: u32, term: u64) {
        self.invitations
            .insert(entity, Invitation { demand, term, since, is_being_renewed: false });
    }

    /// Counts one more of this shard's invocations that calls these entities.
    pub fn count_calls(&mut self, called: &[Entity]) {
        called.iter().for_each(|entity| *self.calls.entry(entity.clone()).or_default() += 1);
    }

    /// The entity that an invocation which calls these should be delegated to, if any.
    ///
    /// Only the one that this shard calls most will do, whichever has invited first. Any other would have
    /// to borrow it, and a few hundred such hosts can keep it from its own work for many seconds.
    pub fn host_among(
        &self,
        called: &[Entity],
        callers_demand: u32,
        shards: u16,
    ) -> Option<Entity> {
        let rank = |entity| {
            let calls = self.calls.get(entity).copied().unwrap_or(0);
            (calls, self.invitations.get(entity).map(|it| it.demand), entity)
        };
        let (calls, invited_at, host) = called.iter().map(rank).max()?;
        // An overloaded host counts only the calls that are let through, and would seem no busier than
        // its busiest callers. So this shard's other callers stand for those of all shards.
        let offered = calls.saturating_sub(callers_demand).saturating_mul(shards.into());
        should_host(offered.max(invited_at?), callers_demand).then(|| host.clone())
    }

    pub fn term_of(&self, host: &Entity) -> Option<u64> {
        Some(self.invitations.get(host)?.term)
    }

    /// Whether this one invocation should ask to borrow its host, to learn if that is still busy.
    pub fn should_renew(&mut self, now: Moment, host: &Entity) -> bool {
        self.invitations.get_mut(host).is_some_and(|it| {
            now - it.since > INVITATION_LASTS / 2
                && !std::mem::replace(&mut it.is_being_renewed, true)
        })
    }

    /// A leader that has been idle catches up, so it need not wake for this.
    pub fn fade(&mut self, now: Moment) {
        if now >= self.halve_at {
            let halvings = 1 + (now - self.halve_at).div_duration_f32(DEMAND_HALF_LIFE) as u32;
            self.halve_at = now + DEMAND_HALF_LIFE;
            for counts in [&mut self.counts, &mut self.calls] {
                counts.retain(|_, count| {
                    *count = count.checked_shr(halvings).unwrap_or(0);
                    *count > 0
                });
                crate::tighten(counts);
            }
            self.invitations.retain(|_, it| now - it.since < INVITATION_LASTS);
        }
    }
}
