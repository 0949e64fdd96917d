//! What every replica does with its store for a split: it offers the fork to the child, and later
//! vouches for the child's adoption, adds up the other half's rows and frees their memory.

use std::sync::Arc;

use twinrun_proto::disk::Damaged;
use twinrun_proto::view::View;
use twinrun_proto::{Moment, NodeId, Sealed, ShardId};
use twinrun_shard::ShardState;
use twinrun_shard::split::{LayoutKey, SurplusSum};

use super::Replica;
use super::timing::{EVICTION_PACE, REPORT_AGAIN};
use crate::env::Env;
use crate::out::Out;
use crate::peer::{Peer, SplitReport};
use crate::store_forks::OfferedFork;

#[derive(Default)]
pub struct SplitUpkeep {
    fork: Option<Arc<OfferedFork>>,
    sum: Option<SurplusSum>,
    reports: u32,
    is_evicting: bool,
    poll_at: Moment,
    /// An index by which the agreed entries had given the shard its slots.
    adopted_by: Option<u64>,
}

impl Replica {
    /// It says nothing unless a recovery could go on from this disk alone, with the shard's slots.
    pub(super) fn report_adoption(
        &self,
        env: &Env,
        (leader, parent): (NodeId, ShardId),
        out: &mut Out,
    ) {
        let durable = self.replicator.log().durable();
        if self.can_apply() && self.split_upkeep.adopted_by.is_some_and(|index| index <= durable) {
            let report = SplitReport::Adoption(Sealed::new((env.config.node, self.shard)));
            out.send(leader, Peer::Split(parent, report));
        }
    }
}

impl SplitUpkeep {
    #[inline]
    pub fn poll(
        &mut self,
        env: &Env,
        (shard, state): (ShardId, &mut ShardState),
        out: &mut Out,
    ) -> Result<(), Damaged> {
        if let Some((child, id, rows)) = state.take_fork() {
            self.fork = Some(env.config.store_forks.offer(OfferedFork { child, id, rows }));
        }
        if env.now.moment < self.poll_at {
            return Ok(());
        }
        if self.adopted_by.is_none() {
            let layout = state.tables.get_agreed(&LayoutKey)?;
            let owned = layout.and_then(|it| it.without_parents_slots(shard).owned);
            self.adopted_by = owned.map(|_| state.head().index());
        }
        let view = &env.view;
        self.fork.take_if(|it| view.version >= it.id.view_version && !view.is_forking(it.child));
        self.is_evicting = state.tables.store.evict();
        self.poll_at = env.now.moment + if self.is_evicting { EVICTION_PACE } else { REPORT_AGAIN };
        if self.is_evicting { Ok(()) } else { self.report_surplus(env, (shard, state), out) }
    }

    /// With nothing to do, it relies on the heartbeat to wake the lane.
    pub fn next_wake(&self) -> Moment {
        if self.is_evicting || self.sum.is_some() { self.poll_at } else { Moment::NEVER }
    }

    fn report_surplus(
        &mut self,
        env: &Env,
        (shard, state): (ShardId, &mut ShardState),
        out: &mut Out,
    ) -> Result<(), Damaged> {
        // Until the directory shows the split as finished, the child may not have taken over. Until
        // the child has had all its voters, the parent's rows are what a recovery would fall back on.
        let View { slots, placement, .. } = &*env.view;
        let has_started = |shard| placement.get(&shard).is_some_and(|it| it.has_started);
        let finished = slots.range_of(shard).filter(|it| slots.family(it.root).all(has_started));
        let surplus = state.tables.settled_surplus()?.filter(|it| Some(it.owned) == finished);
        self.sum.take_if(|sum| Some(sum.surplus) != surplus);
        let Some(surplus) = surplus else { return Ok(()) };
        let sum = self.sum.get_or_insert_with(|| state.tables.add_up(surplus));
        if let Some(report) = sum.report(env.config.node)? {
            let message = Peer::Split(shard, SplitReport::Shed(Sealed::new(report)));
            out.send_to_leader(shard, self.reports, message);
            self.reports = self.reports.wrapping_add(1);
        }
        Ok(())
    }
}
