//! Every worker that may be given work, in the order in which one keeper reaches for them.
//!
//! Each keeper begins at its own *share* of the ring, so that the links and heartbeats of a worker do
//! not grow with the size of the cluster. It reaches further when workers are down or overloaded.

use std::collections::BTreeMap;

use twinrun_proto::outcome::Member;
use twinrun_proto::view::{Role, View};
use twinrun_proto::{BuildId, Moment, NodeId};

use crate::timing::{LINGER, WIDEN_EVERY};

/// The fewest workers of each build that a scheduler keeps in reach, however small its share.
pub const LEAST_REACH: usize = 16;

pub struct Ring {
    pub listed: Vec<Listed>,
    /// So many first ones are this keeper's own.
    pub share: usize,
    /// How many live workers of each build are kept in reach.
    pub reach: usize,
    widened_at: Moment,
}

#[derive(Clone, Copy)]
pub struct Listed {
    pub member: Member,
    pub build: Option<BuildId>,
    /// Its index in the ring, or `usize::MAX` if it is not in it.
    pub place: usize,
}

impl Ring {
    pub fn new(view: &View, keeper: NodeId) -> Self {
        let is_usable = |listed: &Listed| !view.is_quarantined(listed.member.machine);
        let workers = view.with_role(Role::Worker).filter_map(|(node, _)| unplaced(view, node));
        let mut listed: Vec<_> = workers.filter(is_usable).collect();

        let keepers: Vec<_> = view.with_role(Role::Keeper).map(|(node, _)| node).collect();
        let rank = keepers.iter().position(|node| *node == keeper).unwrap_or(0);
        let [start, end] = [rank, rank + 1].map(|rank| rank * listed.len() / keepers.len().max(1));
        listed.rotate_left(start);
        listed.iter_mut().enumerate().for_each(|(place, listed)| listed.place = place);
        let share = end - start;
        Self { listed, share, reach: share.max(LEAST_REACH), widened_at: Moment::default() }
    }

    /// Any node of the view, in the ring or not.
    pub fn find(&self, view: &View, node: NodeId) -> Option<Listed> {
        self.listed
            .iter()
            .copied()
            .find(|it| it.member.node == node)
            .or_else(|| unplaced(view, node))
    }

    /// The first workers of each build. Those that are out of service do not count, and are passed.
    pub fn within_reach(&self, is_out: impl Fn(NodeId) -> bool) -> Vec<Listed> {
        let mut live: BTreeMap<Option<BuildId>, usize> = BTreeMap::new();
        let is_wanted = |listed: &Listed| {
            let count = live.entry(listed.build).or_default();
            let is_wanted = *count < self.reach;
            *count += usize::from(!is_out(listed.member.node));
            is_wanted
        };
        self.listed.iter().copied().filter(is_wanted).collect()
    }

    /// Returns whether the reach has grown.
    pub fn widen(&mut self, now: Moment) -> bool {
        let grows = self.reach < self.listed.len() && now - self.widened_at >= WIDEN_EVERY;
        if grows {
            (self.reach, self.widened_at) = (2 * self.reach, now);
        }
        grows
    }

    /// Goes back to the keeper's share, if nothing has widened the reach for long.
    pub fn narrow(&mut self, now: Moment) {
        if now - self.widened_at > LINGER {
            self.reach = self.share.max(LEAST_REACH);
        }
    }
}

fn unplaced(view: &View, node: NodeId) -> Option<Listed> {
    let about = view.nodes.get(&node)?;
    let member = Member { node, machine: about.machine_id() };
    Some(Listed { member, build: about.build, place: usize::MAX })
}
