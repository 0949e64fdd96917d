//! Which keepers should hold one shard.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{REPLICAS, Replicas};
use crate::NodeId;

/// In [`Placement::joined`], marks a holder that was one when the shard was last at rest.
const NO_NEWCOMER: u64 = 0;

/// Where the directory wants a shard. Who votes is in the shard's own log, and its leader changes
/// that, one safe step at a time, until it matches.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    pub replicas: Replicas,
    /// The position in `replicas` of the one that should lead while it is well.
    pub preferred: u8,
    /// Counts the changes to `replicas`.
    pub epoch: u64,
    /// While the shard moves or changes its size: those of `replicas` that have yet to be seen voting,
    pub joining: Vec<NodeId>,
    /// and the keepers that are to go, which keep their copies until then.
    pub leaving: Vec<NodeId>,
    /// The shard has been seen to serve, so replicas that are all empty have lost their data.
    pub has_started: bool,
    /// See [`Placement::joined_at`]. The `encoding` module writes it after the view's other fields.
    #[serde(skip)]
    pub joined: BTreeMap<NodeId, u64>,
}

impl Placement {
    /// For a shard that has yet to start.
    pub fn new(replicas: impl IntoIterator<Item = NodeId>) -> Self {
        let replicas = replicas.into_iter().collect();
        let (preferred, epoch, joining, leaving, has_started, joined) = Default::default();
        Self { replicas, preferred, epoch, joining, leaving, has_started, joined }
    }

    /// Every keeper that has a replica, or is to get one.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.replicas.iter().chain(&self.leaving).copied()
    }

    pub fn is_held_by(&self, keeper: NodeId) -> bool {
        self.holders().any(|holder| holder == keeper)
    }

    pub fn is_moving(&self) -> bool {
        !self.leaving.is_empty() || !self.joining.is_empty()
    }

    /// For a holder that was none when the shard was last at rest: the epoch in which it became one,
    /// even if that move has been called off. An older membership that lists it means an earlier replica.
    pub fn joined_at(&self, keeper: NodeId) -> Option<u64> {
        if !self.joined.is_empty() {
            return self.joined.get(&keeper).copied().filter(|epoch| *epoch != NO_NEWCOMER);
        }
        // The move is from before `Version::ADDED_VIEW_FIELDS`. Each keeper that is leaving has added one to the
        // epoch, and so has calling the move off.
        let is_called_off = self.joining.is_empty();
        let newcomers = if is_called_off { &self.leaving } else { &self.joining };
        let moves = self.leaving.len() as u64 + u64::from(is_called_off);
        newcomers.contains(&keeper).then(|| (self.epoch + 1).saturating_sub(moves))
    }

    /// Whether this keeper has been seen voting and is to stay, so that only a fault can empty its log.
    pub fn counts_on_log_of(&self, keeper: NodeId) -> bool {
        self.has_started && self.replicas.contains(&keeper) && self.joined_at(keeper).is_none()
    }

    /// Begins a move, or calls one off if `to` was leaving.
    pub fn replace(&mut self, from: NodeId, to: NodeId) {
        if self.joined.is_empty() {
            self.joined = self.holders().filter_map(|it| Some((it, self.joined_at(it)?))).collect();
        }
        self.joined.extend((!self.is_held_by(to)).then_some((to, self.epoch + 1)));
        self.replicas.iter_mut().filter(|node| **node == from).for_each(|node| *node = to);
        self.joining.retain(|node| *node != from);
        match self.leaving.iter().position(|node| *node == to) {
            Some(at) => _ = self.leaving.remove(at),
            None => self.joining.push(to),
        }
        self.leaving.push(from);
        self.epoch += 1;
    }

    /// Begins a change of size from rest, or calls off one that was to add replicas.
    pub fn resize(&mut self, replicas: Replicas) {
        let (preferred, before) = (self.preferred_node(), self.replicas);
        (self.replicas, self.epoch) = (replicas, self.epoch + 1);
        self.preferred = replicas.iter().position(|it| *it == preferred).unwrap_or(0) as u8;
        self.joining.retain(|it| replicas.contains(it));
        for newcomer in replicas.into_iter().filter(|it| !before.contains(it)) {
            self.joining.push(newcomer);
            self.joined.insert(newcomer, self.epoch);
        }
        for leaver in before.into_iter().filter(|it| !replicas.contains(it)) {
            self.leaving.push(leaver);
            // With no entry, it would be taken for the newcomer of an old move that was called off.
            self.joined.entry(leaver).or_insert(NO_NEWCOMER);
        }
    }

    /// Whether [`Placement::resize`] may be called. Five can go back to three without keepers that are gone
    /// for good, which keep a shard from ending its growth, and a split's child from counting as started.
    pub fn may_resize(&self) -> bool {
        match self.replicas.len() > REPLICAS {
            true => !self.is_moving() || self.is_resizing(),
            false => !self.is_moving() && self.has_started,
        }
    }

    pub fn is_resizing(&self) -> bool {
        self.size_at_rest() != self.replicas.len()
    }

    /// How many replicas it had when it was last at rest.
    pub fn size_at_rest(&self) -> usize {
        match self.joined.is_empty() {
            true => self.replicas.len(),
            false => self.holders().filter(|it| self.joined_at(*it).is_none()).count(),
        }
    }

    pub fn preferred_node(&self) -> NodeId {
        self.replicas[usize::from(self.preferred) % self.replicas.len()]
    }
}

#[test]
fn a_shard_keeps_its_old_size_and_knows_its_newcomers_until_it_has_settled() {
    let nodes = |ids: &[u32]| ids.iter().copied().map(NodeId).collect::<Replicas>();
    let mut growing = Placement { preferred: 2, ..Placement::new(nodes(&[1, 2, 3])) };
    growing.resize(nodes(&[3, 1, 2, 4, 5]));
    growing.replace(NodeId(5), NodeId(6));
    assert!(growing.is_moving() && growing.preferred_node() == NodeId(3));
    assert_eq!(growing.size_at_rest(), 3);
    assert_eq!(
        [3, 4, 5, 6].map(|it| growing.joined_at(NodeId(it))),
        [None, Some(1), Some(1), Some(2)]
    );

    growing.resize(nodes(&[1, 2, 4]));
    assert_eq!((growing.size_at_rest(), &growing.joining[..]), (3, &[NodeId(4)][..]));
    assert_eq!([3, 6].map(|it| growing.joined_at(NodeId(it))), [None, Some(2)]);

    let mut shrinking = Placement::new(nodes(&[1, 2, 3, 4, 5]));
    shrinking.resize(nodes(&[1, 2, 3]));
    shrinking.replace(NodeId(3), NodeId(4));
    assert_eq!(shrinking.size_at_rest(), 5);
    assert!(shrinking.holders().all(|it| shrinking.joined_at(it).is_none()));
}
