//! Opens the replicas that the view gives a lane, and deletes those that their shards have left.
//!
//! No view alone destroys data. A replica that the view does not place here goes on running until
//! the shard's own leader has shown a committed log that does without it and holds all that it has.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use twinrun_proto::view::{Placement, Role, View};
use twinrun_proto::{Moment, NodeId, Sealed, ShardId};

use super::Lane;
use super::views::COMPARE_EVERY;
use crate::peer::Peer;
use crate::peer::replica::Discharge;
use crate::replica::Replica;
use crate::routing::shards_of;

const ASK_DISCHARGE_EVERY: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct Holdings {
    /// From then on, a new view is taken to be news, and not something missed before the start.
    current_from: Option<Moment>,
    /// The replicas that wait for their view to be saved, each with whether it came as news.
    unopened: BTreeMap<ShardId, bool>,
    /// Set while the lane has a replica that a proven view does not give it.
    ask_discharge_at: Option<Moment>,
    /// What the disk had of this lane's shards at the start, and no replica has opened since.
    unclaimed: BTreeMap<ShardId, Unclaimed>,
}

#[derive(PartialEq)]
enum Unclaimed {
    /// The view may yet come to know the shard.
    Unexamined,
    /// A proven view lacks the shard, and this may be its last copy.
    Kept,
}

impl Holdings {
    /// The shards that have data here, and no replica to erase any of it.
    pub fn strays(&self) -> impl Iterator<Item = ShardId> {
        self.unclaimed.iter().filter(|(_, it)| **it == Unclaimed::Kept).map(|(shard, _)| *shard)
    }

    pub fn next_wake(&self) -> Moment {
        self.ask_discharge_at.unwrap_or(Moment::NEVER)
    }

    /// Whether a shard may already count on a replica that has yet to be opened.
    pub fn lacks_replica(&self, view: &View, keeper: NodeId) -> bool {
        self.unopened.iter().any(|(shard, is_news)| !is_news || view.counts_on(*shard, keeper))
    }
}

impl Lane {
    /// Must follow each change of the view, of the trust in it, or of the saved view.
    pub(super) fn follow_placements(&mut self) {
        let Self { env, local, replicas, holdings, .. } = self;
        let (node, router, now) = (env.config.node, &env.config.router, env.now.moment);
        router.place(shards_of(&env.view, node));
        let is_news = holdings.current_from.is_some_and(|from| now >= from);
        if env.view_trust.is_trusted() {
            holdings.current_from.get_or_insert(now + COMPARE_EVERY);
        }
        // The child of a cancelled split has no log, and its fork holds nothing that the parent lacks.
        let is_cancelled = |shard: &_, it: &mut Replica| {
            it.is_unstarted() && !env.view.placement.contains_key(shard)
        };
        replicas.extract_if(.., is_cancelled).for_each(|(_, child)| child.remove_files(local));
        let waiting = std::mem::take(&mut holdings.unopened);
        let here = env.view.placement.iter().filter(|it| router.lane_of(*it.0) == env.config.lane);
        for (&shard, placement) in here {
            let is_news = waiting.get(&shard).copied().unwrap_or(is_news);
            match replicas.entry(shard) {
                Entry::Occupied(mut held) => held.get_mut().set_placement(placement.clone()),
                Entry::Vacant(_) if !placement.is_held_by(node) => {}
                // A shard may come to need this replica's vote, so a restart must open it again.
                Entry::Vacant(_) if !env.saved_view.gives(shard, node) => {
                    holdings.unopened.insert(shard, is_news);
                }
                Entry::Vacant(new) => {
                    let replica = new.insert(Replica::open(env, local, shard, placement.clone()));
                    if is_news {
                        replica.note_newcomer();
                    }
                }
            }
        }
        self.claim_leftovers();
        let Self { env, replicas, holdings, .. } = self;
        let keepers = env.view.with_role(Role::Keeper);
        let machines = Arc::new(keepers.map(|(id, node)| (id, node.machine_id())).collect());
        replicas.values_mut().for_each(|replica| replica.set_machines(Arc::clone(&machines)));
        replicas.values_mut().for_each(|replica| replica.note_slots(&env.view.slots));
        holdings.ask_discharge_at = Some(now);
    }

    /// For a lane that has just opened the replicas which its view gives it.
    pub(super) fn find_leftovers(&mut self) {
        let (config, shards) = (&self.env.config, self.local.disk.shards());
        config.router.place(shards.iter().map(|shard| (*shard, false)));
        let own = shards.into_iter().filter(|shard| config.router.lane_of(*shard) == config.lane);
        self.holdings.unclaimed = own.map(|shard| (shard, Unclaimed::Unexamined)).collect();
        self.claim_leftovers();
    }

    /// A replica that its shard has left may not have been discharged before a restart, or only half
    /// deleted. It may also have commits that a recovery gave up, which only an open replica can report.
    fn claim_leftovers(&mut self) {
        let view = self.env.view.clone();
        for (shard, mut state) in std::mem::take(&mut self.holdings.unclaimed) {
            match view.placement.get(&shard) {
                Some(placement) if !placement.is_held_by(self.env.config.node) => {
                    self.open_unplaced(shard, placement)
                }
                None if state == Unclaimed::Unexamined
                    && self.env.view_trust.is_proven()
                    && !self.replicas.contains_key(&shard) =>
                {
                    if Replica::remove_if_only_forked(&mut self.local, shard) {
                        continue;
                    }
                    state = Unclaimed::Kept;
                }
                _ => {}
            }
            if !self.replicas.contains_key(&shard) {
                self.holdings.unclaimed.insert(shard, state);
            }
        }
    }

    /// For a view that is not believed. Nothing else is taken from it, and it is not saved.
    pub(super) fn open_directory_as_in(&mut self, view: &View) {
        if view.gives(ShardId::DIRECTORY, self.env.config.node) {
            self.open_unplaced(ShardId::DIRECTORY, &view.placement[&ShardId::DIRECTORY]);
        }
    }

    /// Opens a replica that this lane's view does not give it, unless it belongs to another lane.
    fn open_unplaced(&mut self, shard: ShardId, placement: &Placement) {
        let Self { env, local, replicas, .. } = self;
        let config = &env.config;
        config.router.place([(shard, false)].into_iter());
        if config.router.lane_of(shard) == config.lane {
            replicas
                .entry(shard)
                .or_insert_with(|| Replica::open(env, local, shard, placement.clone()));
        }
    }

    pub(super) fn poll_holdings(&mut self) {
        let now = self.env.now.moment;
        if self.holdings.ask_discharge_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let left: Vec<_> = self.replicas.keys().copied().filter(|it| self.has_left(*it)).collect();
        for shard in left {
            self.holdings.ask_discharge_at = Some(now + ASK_DISCHARGE_EVERY);
            for keeper in self.env.view.replicas(shard) {
                self.out.send(keeper, Peer::AskDischarge(shard));
            }
        }
    }

    pub(super) fn offer_discharge(&mut self, keeper: NodeId, shard: ShardId) {
        if let Some(discharge) = self.replicas.get(&shard).and_then(|it| it.discharge(keeper)) {
            self.out.send(keeper, Peer::Discharge(shard, Sealed::new(discharge)));
        }
    }

    pub(super) fn accept_discharge(&mut self, shard: ShardId, discharge: &Discharge) {
        let is_outvoted = self.env.config.forked.is_outvoted(self.env.now.moment);
        if self.has_left(shard)
            && !is_outvoted
            && let Entry::Occupied(held) = self.replicas.entry(shard)
            && held.get().is_discharged_by(discharge, self.env.config.node)
        {
            tracing::info!(%shard, "a replica has moved to another keeper");
            held.remove().delete(discharge, &mut self.local, &mut self.out);
            self.erasures.may_have_left_entries = true;
        }
    }

    fn has_left(&self, shard: ShardId) -> bool {
        self.env.view_trust.is_proven() && !self.env.view.gives(shard, self.env.config.node)
    }
}
