//! Which shard holds an entity.
//!
//! An entity hashes to a [`Slot`], for good, and the [`SlotMap`] gives each shard one range of
//! slots. A cluster starts with a few *root* shards of 65,536 slots each. A split cuts one shard's
//! range in two, so every later shard descends from exactly one root.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Entity, Seal, Sealed, ShardId, TimelineId};

/// The unit in which entities move between shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot {
    /// The shard that held this slot when the cluster was founded.
    pub root: ShardId,
    pub offset: u16,
}

impl Slot {
    /// `roots` is the number of shards that the cluster was founded with.
    pub fn of(entity: &Entity, roots: u16) -> Self {
        Self::of_name(entity.as_str(), roots)
    }

    pub fn of_name(entity: impl AsRef<[u8]>, roots: u16) -> Self {
        Self::of_seal(Seal::of_bytes(entity.as_ref()), roots)
    }

    /// From the seal of the bytes of an entity's name.
    #[inline]
    pub fn of_seal(Seal(hash): Seal, roots: u16) -> Self {
        Self { root: ShardId((hash % u64::from(roots)) as u16), offset: (hash >> 48) as u16 }
    }
}

/// The slots of one shard: consecutive offsets of one root, with both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SlotRange {
    pub root: ShardId,
    pub first: u16,
    pub last: u16,
}

impl SlotRange {
    pub fn whole(root: ShardId) -> Self {
        Self { root, first: 0, last: u16::MAX }
    }

    pub fn contains(self, slot: Slot) -> bool {
        slot.root == self.root && self.has_offset(slot.offset)
    }

    pub fn holds(self, entity: &Entity, roots: u16) -> bool {
        self.contains(Slot::of(entity, roots))
    }

    pub fn has_offset(self, offset: u16) -> bool {
        (self.first..=self.last).contains(&offset)
    }

    /// The first offset of its upper half.
    pub fn middle(self) -> u16 {
        self.first + (self.count() / 2) as u16
    }

    pub fn count(self) -> u32 {
        u32::from(self.last - self.first) + 1
    }

    /// The slots before `offset`, and those from it on. `None` if either part would be empty.
    pub fn split_at(self, offset: u16) -> Option<(Self, Self)> {
        (self.first < offset && offset <= self.last)
            .then(|| (Self { last: offset - 1, ..self }, Self { first: offset, ..self }))
    }
}

impl fmt::Display for SlotRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}-{}", self.root, self.first, self.last)
    }
}

/// The slots of `parent` from `offset` on are moving to `child`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    pub parent: ShardId,
    pub child: ShardId,
    pub offset: u16,
}

/// An operator's wish to call off a split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancellation {
    pub split: Split,
    /// The last view that ordered the split. The very same split may be ordered again in a later one.
    pub history: TimelineId,
    pub view_version: u64,
}

impl Cancellation {
    /// Whether a split that this view of this history orders has been called off by now.
    pub fn covers(&self, history: TimelineId, view_version: u64) -> bool {
        self.history == history && self.view_version >= view_version
    }
}

/// A split whose child is to start from a fork of its parent's store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkOrder {
    pub split: Split,
    /// Of the view that first had this order. A later order has a higher one.
    pub view_version: u64,
}

/// What the directory wants of the one split that may be under way. Release 0.2 stored an `Option`
/// here, whose encoding is that of the first two variants.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SplitOrder {
    #[default]
    None,
    /// The child is founded like any other shard: an earlier release made it, or a backup holds it.
    Proceed(Sealed<Split>),
    /// Calls off a `Proceed`. The parent decides, as only its log knows whether it is too late.
    Cancel(Sealed<Cancellation>),
    Fork(Sealed<ForkOrder>),
    /// Calls off a `Fork` in the same way.
    CancelFork(Sealed<Cancellation>),
}

impl SplitOrder {
    pub fn fork(split: Split, view_version: u64) -> Self {
        Self::Fork(Sealed::new(ForkOrder { split, view_version }))
    }

    pub fn split(&self) -> Option<Split> {
        match self.clone() {
            Self::None => None,
            Self::Proceed(split) => split.open(),
            Self::Fork(order) => Some(order.open()?.split),
            Self::Cancel(sealed) | Self::CancelFork(sealed) => Some(sealed.open()?.split),
        }
    }

    pub fn cancellation(&self) -> Option<&Sealed<Cancellation>> {
        let (Self::Cancel(sealed) | Self::CancelFork(sealed)) = self else { return None };
        Some(sealed)
    }
}

/// The owner of every slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct SlotMap {
    roots: u16,
    /// The first slot of each shard, in order. A shard's range ends where the next one starts.
    starts: Vec<(Slot, ShardId)>,
}

impl SlotMap {
    pub fn unsplit(roots: u16) -> Self {
        let start = |root| (Slot { root, offset: 0 }, root);
        Self { roots, starts: (0..roots).map(ShardId).map(start).collect() }
    }

    /// The number of shards that the cluster was founded with.
    pub fn roots(&self) -> u16 {
        self.roots
    }

    /// Shards are numbered from 0 in the order in which they were made, and none ever goes.
    pub fn count(&self) -> u16 {
        self.starts.len() as u16
    }

    /// The child of the next split.
    pub fn next_shard(&self) -> ShardId {
        ShardId(self.count())
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.count()).map(ShardId)
    }

    pub fn slot_of(&self, entity: &Entity) -> Slot {
        Slot::of(entity, self.roots)
    }

    pub fn shard_of(&self, entity: &Entity) -> ShardId {
        self.owner(self.slot_of(entity))
    }

    pub fn shard_of_name(&self, entity: &[u8]) -> ShardId {
        self.owner(Slot::of_name(entity, self.roots))
    }

    pub fn owner(&self, slot: Slot) -> ShardId {
        self.starts[self.starts.partition_point(|(start, _)| *start <= slot) - 1].1
    }

    pub fn range_of(&self, shard: ShardId) -> Option<SlotRange> {
        let at = self.starts.iter().position(|(_, owner)| *owner == shard)?;
        let Slot { root, offset: first } = self.starts[at].0;
        let next = self.starts.get(at + 1).filter(|(next, _)| next.root == root);
        Some(SlotRange { root, first, last: next.map_or(u16::MAX, |(next, _)| next.offset - 1) })
    }

    /// The root and every shard that descends from it.
    pub fn family(&self, root: ShardId) -> impl Iterator<Item = ShardId> {
        self.starts.iter().filter(move |(start, _)| start.root == root).map(|(_, shard)| *shard)
    }

    /// The shard that this one was split from, and the slots that it got then. `None` for a root.
    pub fn origin_of(&self, child: ShardId) -> Option<(ShardId, SlotRange)> {
        let starts = self.starts.iter().filter(|(_, shard)| *shard <= child).copied().collect();
        let then = Self { roots: self.roots, starts };
        let range = then.range_of(child)?;
        Some((then.owner(Slot { root: range.root, offset: range.first.checked_sub(1)? }), range))
    }

    /// As it will be after this split, if that is the next.
    #[must_use]
    pub fn with_split(mut self, split: Option<Split>) -> Self {
        if let Some(split) = split.filter(|split| split.child == self.next_shard()) {
            self.split(split.parent, split.offset);
        }
        self
    }

    /// Gives the slots of `parent` from `offset` on to a new shard, and returns that shard.
    pub fn split(&mut self, parent: ShardId, offset: u16) -> Option<ShardId> {
        let (_, moved) = self.range_of(parent)?.split_at(offset)?;
        let child = Some(self.next_shard()).filter(|child| *child != ShardId::DIRECTORY)?;
        let start = Slot { root: moved.root, offset };
        self.starts.insert(self.starts.partition_point(|(it, _)| *it < start), (start, child));
        Some(child)
    }
}

#[derive(Deserialize)]
struct Unchecked {
    roots: u16,
    starts: Vec<(Slot, ShardId)>,
}

/// A map in which some slot has no owner does not decode, so no lookup can fail.
impl TryFrom<Unchecked> for SlotMap {
    type Error = &'static str;

    fn try_from(Unchecked { roots, starts }: Unchecked) -> Result<Self, Self::Error> {
        let firsts = starts.iter().filter(|(start, _)| start.offset == 0);
        let is_sound = roots > 0
            && starts.is_sorted_by(|a, b| a.0 < b.0)
            && firsts.map(|(start, _)| start.root.0).eq(0..roots);
        is_sound.then_some(Self { roots, starts }).ok_or("a slot has no owner")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn accounts() -> impl Iterator<Item = Entity> {
        (0..20_000).map(|n| Entity::new("account", &n.to_string()).unwrap())
    }

    #[test]
    fn a_map_tells_how_each_shard_began() {
        let mut map = SlotMap::unsplit(1);
        for (parent, offset) in [(0, 100), (1, 200), (0, 50)] {
            map.split(ShardId(parent), offset);
        }
        let origins = [0, 1, 2, 3, 4].map(|child| {
            map.origin_of(ShardId(child)).map(|(parent, it)| (parent.0, it.first, it.last))
        });
        let last = u16::MAX;
        assert_eq!(
            origins,
            [None, Some((0, 100, last)), Some((1, 200, last)), Some((0, 50, 99)), None]
        );
    }

    #[test]
    fn an_unsplit_map_keeps_every_entity_where_format_2_stored_it() {
        for roots in [1, 7, 12, 4096] {
            let map = SlotMap::unsplit(roots);
            for entity in accounts() {
                let stored =
                    xxhash_rust::xxh3::xxh3_64(entity.as_str().as_bytes()) % u64::from(roots);
                assert_eq!(map.shard_of(&entity), ShardId(stored as u16));
            }
        }
    }

    #[test]
    fn a_split_moves_only_the_upper_slots_of_its_parent() {
        let (before, mut map) = (SlotMap::unsplit(4), SlotMap::unsplit(4));
        assert_eq!(map.split(ShardId(1), 1 << 15), Some(ShardId(4)));
        let moved: Vec<_> =
            accounts().filter(|it| map.shard_of(it) != before.shard_of(it)).collect();
        assert!((2_300..2_700).contains(&moved.len()), "{} moved", moved.len());
        for entity in &moved {
            assert_eq!((before.shard_of(entity), map.shard_of(entity)), (ShardId(1), ShardId(4)));
        }
        assert_eq!(map.family(ShardId(1)).collect::<Vec<_>>(), [ShardId(1), ShardId(4)]);
        assert_eq!(crate::codec::decode(&crate::codec::encode(&map)).ok(), Some(map));
    }

    #[test]
    fn an_order_is_stored_as_release_0_2_stored_it() {
        use crate::codec::encode;
        let split = Sealed::new(Split { parent: ShardId(1), child: ShardId(4), offset: 700 });
        assert_eq!(encode(&SplitOrder::None), encode(&None::<Sealed<Split>>));
        assert_eq!(encode(&SplitOrder::Proceed(split.clone())), encode(&Some(split)));
    }

    #[test]
    fn two_splits_give_a_slot_a_shard_to_itself_which_cannot_split_again() {
        let mut map = SlotMap::unsplit(2);
        let alone = map.split(ShardId(0), 700).unwrap();
        let rest = map.split(alone, 701).unwrap();
        let range = |first, last| Some(SlotRange { root: ShardId(0), first, last });
        assert_eq!(map.range_of(ShardId(0)), range(0, 699));
        assert_eq!(map.range_of(alone), range(700, 700));
        assert_eq!(map.range_of(rest), range(701, u16::MAX));
        for offset in [0, 700, 701] {
            assert_eq!(map.split(alone, offset), None);
        }
    }
}
