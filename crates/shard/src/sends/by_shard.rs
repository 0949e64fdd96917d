//! The state of a shard's streams. Nearly every entry changes it, so it is read from its rows once.

use twinrun_proto::ShardId;
use twinrun_proto::disk::Damaged;

pub struct ByShard<T> {
    shards: Vec<ShardId>,
    /// In the same order, each with whether it is among the `touched`.
    values: Vec<(T, bool)>,
    /// In the order in which this entry first used them. Verdicts depend on that order, so it must
    /// not depend on what a replica has kept from earlier entries.
    touched: Vec<usize>,
}

impl<T> Default for ByShard<T> {
    fn default() -> Self {
        Self { shards: Vec::new(), values: Vec::new(), touched: Vec::new() }
    }
}

impl<T> ByShard<T> {
    pub fn get(&self, shard: ShardId) -> Option<&T> {
        Some(&self.values[self.position(shard)?].0)
    }

    #[inline]
    pub fn touch(
        &mut self,
        shard: ShardId,
        read: impl FnOnce() -> Result<T, Damaged>,
    ) -> Result<&mut T, Damaged> {
        let at = self.position(shard).map_or_else(|| self.add(shard, read), Ok)?;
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

    #[inline]
    fn position(&self, shard: ShardId) -> Option<usize> {
        self.shards.iter().position(|it| *it == shard)
    }

    #[cold]
    fn add(
        &mut self,
        shard: ShardId,
        read: impl FnOnce() -> Result<T, Damaged>,
    ) -> Result<usize, Damaged> {
        self.values.push((read()?, false));
        self.shards.push(shard);
        Ok(self.shards.len() - 1)
    }
}
