//! Where calls go: the view, each shard's leader, and which links are up.

use std::collections::BTreeMap;
use std::sync::Arc;

use twinrun_proto::client::Leadership;
use twinrun_proto::disk::TERMS_PER_RECOVERY;
use twinrun_proto::proof::{Place, Statement};
use twinrun_proto::slots::SlotMap;
use twinrun_proto::view::{Role, View};
use twinrun_proto::{NodeId, Seal, Sealed, ShardId};

use super::Destination;

pub(super) struct Routes {
    view: Arc<View>,
    /// The version and map of the newest view that came with its keeper's seal, as the first does not.
    /// No shard would notice if the feed went by a damaged map, and left a shard out.
    slots: Option<(u64, Sealed<SlotMap>)>,
    leaders: BTreeMap<ShardId, Leadership>,
    /// The last leadership of each shard that its own keeper denied.
    denied: BTreeMap<ShardId, Leadership>,
    /// How many forced recoveries each shard has proven, if it has had any.
    recoveries: BTreeMap<ShardId, u64>,
    /// Whether each link is up. One that is missing is on its first dial.
    links: BTreeMap<NodeId, bool>,
}

impl Routes {
    pub fn new(view: Arc<View>) -> Self {
        let (leaders, denied, recoveries, links) = Default::default();
        Self { slots: None, view, leaders, denied, recoveries, links }
    }

    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    pub fn sealed_slots(&self) -> Option<Sealed<SlotMap>> {
        self.slots.as_ref().map(|(_, slots)| slots.clone())
    }

    /// Takes the view if it is newer. Returns whether it matches `seal`, which its keeper made.
    pub fn adopt(&mut self, view: &Arc<View>, seal: Seal) -> bool {
        // The map is sealed before the view is checked, so that damage at any moment breaks a seal.
        let slots = Sealed::copy_of(&view.slots);
        if view.seal() != seal {
            return false;
        }
        if view.is_of_the_cluster_of(&self.view) {
            if self.slots.as_ref().is_none_or(|(version, _)| view.version > *version) {
                self.slots = Some((view.version, slots));
            }
            if view.version > self.view.version {
                // A recovered directory may have forgotten a split, and then gives out its number again.
                if view.added.recoveries != self.view.added.recoveries {
                    self.recoveries.retain(|shard, _| shard.0 < view.shape.shards);
                }
                self.view = view.clone();
            }
        }
        true
    }

    /// Whether a split may have moved an entity from one of these shards to the other.
    pub fn may_be_halves(&self, a: ShardId, b: ShardId) -> bool {
        let later = a.max(b);
        a != b && later.0 >= self.view.shape.shards && self.view.shards().any(|it| it == later)
    }

    pub fn links(&self) -> impl Iterator<Item = NodeId> {
        self.view.with_role(Role::Keeper).map(|(keeper, _)| keeper)
    }

    pub fn set_up(&mut self, link: NodeId, up: bool) {
        self.links.insert(link, up);
    }

    pub fn is_up(&self, link: NodeId) -> bool {
        self.links.get(&link) == Some(&true)
    }

    pub fn has_failed(&self, link: NodeId) -> bool {
        self.links.get(&link) == Some(&false)
    }

    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.leaders.get(&shard).map(|leadership| leadership.leader)
    }

    pub fn term(&self, shard: ShardId) -> Option<u64> {
        self.leaders.get(&shard).map(|leadership| leadership.term)
    }

    /// Takes the place of a valid proof. False if a later forced recovery has replaced its keepers.
    pub fn is_current(&mut self, Place { shard, term, .. }: Place) -> bool {
        let (shown, known) =
            (term / TERMS_PER_RECOVERY, *self.recoveries.get(&shard).unwrap_or(&0));
        if shown > known {
            self.recoveries.insert(shard, shown);
        }
        shown >= known
    }

    /// Returns whether this is news.
    pub fn learn(&mut self, heard: Leadership, from: NodeId) -> bool {
        // Until the next election, followers go on naming a leader that has stepped down.
        if from != heard.leader && self.denied.get(&heard.shard) == Some(&heard) {
            return false;
        }
        let is_news = self.leaders.get(&heard.shard).is_none_or(|known| heard.term > known.term);
        if is_news {
            self.leaders.insert(heard.shard, heard);
        }
        is_news
    }

    /// `keeper` says that it does not lead. Its term is forgotten too, so that one wrong term
    /// cannot make the client deaf to every later leader.
    pub fn depose(&mut self, shard: ShardId, keeper: NodeId) {
        if self.leader(shard) == Some(keeper) {
            self.denied.extend(self.leaders.remove_entry(&shard));
        }
    }

    /// The links that are up to the replicas of a shard, the preferred leader first.
    pub fn replicas(&self, shard: ShardId) -> impl Iterator<Item = NodeId> + Clone {
        self.view.replicas(shard).filter(|link| self.is_up(*link))
    }

    /// The link for a call's try number `turn`. With no leader in reach, replicas take turns.
    pub fn pick(&self, destination: Destination, turn: u32) -> Option<NodeId> {
        let shard = match destination {
            Destination::Keeper(link) => return self.is_up(link).then_some(link),
            Destination::Leader(shard) => shard,
        };
        let leader = self.leader(shard);
        leader.filter(|link| self.is_up(*link)).or_else(|| {
            let mut replicas = self.replicas(shard);
            let count = replicas.clone().count();
            replicas.nth((turn as usize).checked_rem(count)?)
        })
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::view::{Node, Shape};

    use super::*;

    fn view(version: u64) -> Arc<View> {
        let keepers = ["a", "b", "c"].map(|name| Node::named(name, Role::Keeper)).into();
        Arc::new(View { version, ..View::founding(Shape { copies: 3, shards: 2 }, keepers) })
    }

    fn damaged(view: &View) -> Arc<View> {
        Arc::new(View { slots: SlotMap::unsplit(1), ..view.clone() })
    }

    #[test]
    fn a_map_that_was_damaged_before_the_client_sealed_it_is_not_taken() {
        let (first, next) = (view(1), view(2));
        let mut routes = Routes::new(damaged(&first));
        let opened = |routes: &Routes| routes.sealed_slots().and_then(Sealed::open);
        assert_eq!(opened(&routes), None);
        assert!(routes.adopt(&first, first.seal()));
        assert!(!routes.adopt(&damaged(&next), next.seal()));
        assert_eq!(opened(&routes), Some(first.slots.clone()));
        assert!(routes.adopt(&next, next.seal()) && routes.view().version == 2);
    }
}
