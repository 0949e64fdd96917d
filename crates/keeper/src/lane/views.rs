//! Keeps a lane's view current, and carries its changes to the directory.
//!
//! The newest view wins, and one on a disk from a rehearsal may be the newest. So a lane works from
//! the view that its keeper started with, but passes it on only once it is *corroborated*: the
//! directory or another keeper has the same one.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use twinrun_proto::proof::Statement;
use twinrun_proto::view::{Change, Role, View};
use twinrun_proto::{Moment, NodeId, Seal, ShardId};

use super::Lane;
use crate::out::Asker;
use crate::peer::Peer;
use crate::replica::Replica;
use crate::routing::shards_of;

/// Views that follow each other faster than this are spread as one, as when many workers start.
const SPREAD_EVERY: Duration = Duration::from_millis(40);
/// How often a lane compares versions with another, in case it missed a view.
const COMPARE_EVERY: Duration = Duration::from_secs(1);
const FIRST_COMPARISONS: usize = 3;
const OFFER_EVERY: Duration = Duration::from_millis(150);
/// A directory that has no leader corroborates nothing, and it may be waiting for a keeper whose view
/// is too old to list it there. Its replicas have compared their logs long before this time is up.
const HELP_DIRECTORY_AFTER: Duration = Duration::from_secs(10);
/// Changes beyond this many are dropped while the directory is down. Each is evidence of a fault
/// that, if it lasts, gives more.
const PENDING_CHANGES: usize = 256;

#[derive(Default)]
pub struct Views {
    /// Since the start, some peer has shown a view that this lane's is at least as new as.
    pub is_confirmed: bool,
    /// Since when each keeper has been refused an uncorroborated view.
    withheld_since: BTreeMap<NodeId, Moment>,
    /// From then on, a new view is taken to be news, and not something missed before the start.
    current_from: Option<Moment>,
    spread_at: Moment,
    has_unspread: bool,
    compare_at: Moment,
    /// By number, each with how often it has been offered and when to offer it next.
    changes: BTreeMap<u64, (Change, u32, Moment)>,
    next_change: u64,
}

impl Views {
    pub fn next_wake(&self) -> Moment {
        let spread_at = if self.has_unspread { self.spread_at } else { Moment::NEVER };
        self.changes.values().map(|(.., at)| *at).fold(spread_at.min(self.compare_at), Moment::min)
    }

    pub fn note_changed(&mut self, number: u64) {
        self.changes.remove(&number);
    }
}

impl Lane {
    pub(super) fn change_view(&mut self, asker: Asker, change: Change) {
        self.ask_leader(asker, ShardId::DIRECTORY, |leader, env, _, _, out| {
            leader.handle_change(env, asker, change, out);
            Ok(())
        });
    }

    pub(super) fn compare_views(&mut self, with: NodeId, version: u64, seal: Seal) {
        self.out.corroborate_view(seal);
        let (own, seal) = (self.env.view.version, self.env.view_seal);
        if version > own {
            self.out.send(with, Peer::ViewVersion((own, seal)));
        } else if version < own && (self.out.is_view_corroborated() || self.must_share_view(with)) {
            self.out.send(with, Peer::View { view: self.env.view.clone(), seal });
        }
    }

    /// Whether the directory may depend on this keeper's getting a view that is not corroborated.
    fn must_share_view(&mut self, keeper: NodeId) -> bool {
        let (env, withheld_since) = (&self.env, &mut self.views.withheld_since);
        let holds_directory = |node| env.view.replicas(ShardId::DIRECTORY).any(|it| it == node);
        let now = env.now.moment;
        if env.config.forked.is_disputed(now) {
            withheld_since.clear();
        }
        if now - *withheld_since.entry(keeper).or_insert(now) < HELP_DIRECTORY_AFTER {
            return false;
        }
        let must_share = holds_directory(env.config.node) && holds_directory(keeper);
        if !must_share {
            withheld_since.clear();
            tracing::warn!(
                cause = "this disk is from another run of the cluster, or the directory is down",
                "this keeper started with a view that no other keeper has"
            );
        }
        must_share
    }

    /// Returns whether the view was new and sound.
    pub(super) fn adopt_view(&mut self, view: Arc<View>, seal: Seal) -> bool {
        let Self { env, scheduler, out, views, .. } = self;
        let is_news = view.version > env.view.version;
        out.corroborate_view(seal);
        // A view has the keeper delete replicas, and an outvoted disk is left as it is.
        if !is_news && views.is_confirmed
            || env.config.forked.is_outvoted(env.now.moment)
            || !view.is_of_the_cluster_of(&env.view)
            || view.seal() != seal
        {
            return false;
        }
        views.is_confirmed = true;
        views.current_from.get_or_insert(env.now.moment + COMPARE_EVERY);
        if !is_news {
            return false;
        }
        (env.view, env.view_seal) = (view.clone(), seal);
        out.set_view(view.clone(), seal);
        scheduler.set_view(env.now, view);
        self.open_replicas();
        true
    }

    /// Opens a replica of each shard that the view gives this lane, and deletes every other.
    pub(super) fn open_replicas(&mut self) {
        let Self { env, local, out, views, .. } = self;
        let view = &env.view;
        let (node, lane, router) = (env.config.node, env.config.lane, env.config.router.clone());
        router.place(shards_of(view, node));
        for (&shard, placement) in
            view.placement.iter().filter(|(s, _)| router.lane_of(**s) == lane)
        {
            match (self.replicas.entry(shard), placement.is_held_by(node)) {
                (Entry::Occupied(mut held), true) => {
                    held.get_mut().set_placement(placement.clone())
                }
                (Entry::Vacant(new), true) => {
                    let replica = new.insert(Replica::open(env, local, shard, placement.clone()));
                    if views.current_from.is_some_and(|from| env.now.moment >= from) {
                        replica.note_newcomer();
                    }
                }
                (Entry::Occupied(held), false) => {
                    tracing::info!(%shard, "a replica has moved to another keeper");
                    held.remove().delete(local, out);
                }
                (Entry::Vacant(_), false) => {}
            }
        }
    }

    /// Adopts a view that this lane's directory replica has proven, and passes it on.
    pub(super) fn spread_view(&mut self, view: Arc<View>, seal: Seal) {
        self.views.has_unspread |= self.adopt_view(view, seal);
    }

    pub(super) fn poll_views(&mut self) {
        let Self { env, local, scheduler, out, views, .. } = self;
        let now = env.now.moment;
        if views.has_unspread && now >= views.spread_at {
            out.broadcast(&Peer::View { view: env.view.clone(), seal: env.view_seal });
            (views.has_unspread, views.spread_at) = (false, now + SPREAD_EVERY);
        }
        if now >= views.compare_at {
            // A keeper that has just started may have missed much, and any one peer may be down.
            // It asks as if it were a version behind, so that it gets an answer even if it is not.
            let (count, period) = if views.is_confirmed {
                (1, COMPARE_EVERY)
            } else {
                (FIRST_COMPARISONS, OFFER_EVERY)
            };
            let version = env.view.version.saturating_sub((!views.is_confirmed).into());
            views.compare_at = now.next_multiple_of(period);
            if !views.is_confirmed || out.speaks_for(ShardId::DIRECTORY) {
                let keepers = env.view.with_role(Role::Keeper).map(|(node, _)| node);
                let others = keepers.filter(|node| *node != env.config.node);
                for node in others.choose_multiple(&mut local.rng, count) {
                    out.send(node, Peer::ViewVersion((version, env.view_seal)));
                }
            }
        }
        for change in scheduler.take_changes() {
            if views.changes.len() < PENDING_CHANGES {
                // Every lane hears the answer, so no two lanes may use one number.
                let number = views.next_change << u16::BITS | u64::from(env.config.lane);
                views.changes.insert(number, (change, 0, now));
                views.next_change += 1;
            }
        }
        for (&number, (change, offers, at)) in
            views.changes.iter_mut().filter(|(_, (.., at))| *at <= now)
        {
            let change = Box::new(change.clone());
            out.send_to_leader(ShardId::DIRECTORY, *offers, Peer::Change { number, change });
            (*offers, *at) = (offers.wrapping_add(1), now + OFFER_EVERY);
        }
    }
}
