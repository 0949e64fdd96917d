//! The state of a shard's streams. Nearly every entry changes it, so it is read from its rows once.

use smallvec::SmallVec;
use twinrun_proto::ShardId;
use twinrun_proto::disk::Damaged;

/// Finds a shard's place in a list with no search, as a search's end is never predicted.
#[derive(Default)]
pub struct Places(SmallVec<[Option<u16>; 32]>);

impl Places {
    #[inline]
    pub fn get(&self, shard: ShardId) -> Option<usize> {
        self.0.get(Self::index(shard)).copied()?.map(usize::from)
    }

    /// A place beyond the number of shards that there can be is not kept.
    pub fn set(&mut self, shard: ShardId, place: usize) {
        let index = Self::index(shard);
        self.0.resize(self.0.len().max(index + 1), None);
        self.0[index] = place.try_into().ok();
    }

    /// The directory has the highest number, and comes first.
    #[inline]
    fn index(shard: ShardId) -> usize {
        shard.0.wrapping_add(1).into()
    }
}

pub struct ByShard<T> {
    places: Places,
    /// Each with whether it is among the `touched`.
    values: Vec<(T, bool)>,
    /// In the order in which this entry first used them. Verdicts depend on that order, so it must
    /// not depend on what a replica has kept from earlier entries.
    touched: Vec<usize>,
}

impl<T> Default for ByShard<T> {
    fn default() -> Self {
        Self { places: Places::default(), values: Vec::new(), touched: Vec::new() }
    }
}

impl<T> ByShard<T> {
    pub fn get(&self, shard: ShardId) -> Option<&T> {
        Some(&self.values[self.places.get(shard)?].0)
    }

    #[inline]
    pub fn touch(
        &mut self,
        shard: ShardId,
        read: impl FnOnce() -> Result<T, Damaged>,
    ) -> Result<&mut T, Damaged> {
        let at = self.places.get(shard).map_or_else(|| self.add(shard, read), Ok)?;
        let (value, is_touched) = &mut self.values[at];
        if !std::mem::replace(is_touched, true) {
            self.touched.push(at);
        }
        Ok(value)
    }

    pub fn for_each_touched(&mut self, mut visit: impl FnMut(&mut T)) {
        self.touched.iter().for_each(|&at| visit(&mut self.values[at].0));
    }

    /// The same, and afterwards none counts as touched.
    pub fn take_touched(&mut self, visit: impl FnMut(&mut T)) {
        self.for_each_touched(visit);
        self.touched.drain(..).for_each(|at| self.values[at].1 = false);
    }

    #[cold]
    fn add(
        &mut self,
        shard: ShardId,
        read: impl FnOnce() -> Result<T, Damaged>,
    ) -> Result<usize, Damaged> {
        self.values.push((read()?, false));
        self.places.set(shard, self.values.len() - 1);
        Ok(self.values.len() - 1)
    }
}
