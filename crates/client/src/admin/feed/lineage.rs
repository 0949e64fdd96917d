//! Which shard split off which. An entity's commits are in the feed of each shard that has held it.

use twinrun_proto::ShardId;
use twinrun_proto::slots::{Slot, SlotMap};

/// The shards that split off this one, each with its first slot.
pub fn children(slots: &SlotMap, parent: ShardId) -> impl Iterator<Item = (ShardId, Slot)> {
    let family = slots.range_of(parent).into_iter().flat_map(|it| slots.family(it.root));
    family.filter(move |it| parent_of(slots, *it) == Some(parent)).filter_map(|child| {
        let range = slots.range_of(child)?;
        Some((child, Slot { root: range.root, offset: range.first }))
    })
}

/// Whether a reader has begun on a shard that took this entity over from `shard`. That happens only
/// if the later shard has dropped commits, so this older one would come after a gap, and out of order.
pub fn is_overtaken(
    slots: &SlotMap,
    shard: ShardId,
    entity: &str,
    is_begun: impl Fn(ShardId) -> bool,
) -> bool {
    let owner = slots.shard_of_name(entity.as_bytes());
    let holders = std::iter::successors(Some(owner), |holder| parent_of(slots, *holder));
    owner > shard && holders.take_while(|holder| *holder > shard).any(is_begun)
}

fn parent_of(slots: &SlotMap, child: ShardId) -> Option<ShardId> {
    // A family is in the order of its slots, and shards are numbered in the order of their making.
    let family = slots.family(slots.range_of(child)?.root);
    family.take_while(|it| *it != child).filter(|older| *older < child).last()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_shard_is_the_child_of_the_one_that_it_split_off() {
        let mut slots = SlotMap::unsplit(2);
        let splits = [(0, 100), (2, 200), (0, 50), (1, 9), (4, 70), (2, 150)];
        let made =
            splits.map(|(parent, at)| (parent, slots.split(ShardId(parent), at).unwrap(), at));
        for parent in slots.shards() {
            let found: BTreeSet<_> =
                children(&slots, parent).map(|(it, slot)| (it, slot.offset)).collect();
            let own = made.iter().filter(|(of, ..)| *of == parent.0);
            assert_eq!(found, own.map(|(_, child, at)| (*child, *at)).collect());
        }
    }

    #[test]
    fn a_commit_is_overtaken_only_by_a_later_holder_of_its_own_entity() {
        let (mut slots, entity) = (SlotMap::unsplit(1), "account/ann");
        let offset = Slot::of_name(entity, 1).offset;
        // The entity goes from shard 0 to 1 and then to 2. Shard 3 never has it.
        for (parent, at) in [(0, offset - 1), (1, offset), (2, offset + 1)] {
            slots.split(ShardId(parent), at).unwrap();
        }
        for (shard, begun, expected) in [
            (0, 0, false),
            (0, 1, true),
            (0, 2, true),
            (0, 3, false),
            (1, 1, false),
            (1, 2, true),
            (2, 3, false),
        ] {
            let found = is_overtaken(&slots, ShardId(shard), entity, |it| it.0 == begun);
            assert_eq!(found, expected, "{shard} with {begun}");
        }
    }
}
