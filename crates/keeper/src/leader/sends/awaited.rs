//! Who waits for which of a stream's sends.

use std::collections::VecDeque;
use std::ops::Range;

use twinrun_proto::positions::Positions;

/// By position. Sends mostly start and end in order, so a sorted queue costs less than a map.
pub struct Awaited<T>(VecDeque<(u64, T)>);

impl<T> Default for Awaited<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Awaited<T> {
    pub fn insert(&mut self, position: u64, waiter: T) {
        match self.0.back() {
            Some((last, _)) if *last > position => {
                self.0.insert(self.place(position), (position, waiter))
            }
            _ => self.0.push_back((position, waiter)),
        }
    }

    pub fn within(&self, positions: Range<u64>) -> impl Iterator<Item = &(u64, T)> {
        self.0.range(self.place(positions.start)..self.place(positions.end))
    }

    /// Removes the waiters for these positions, in order.
    pub fn take(&mut self, positions: &Positions, mut each: impl FnMut(u64, T)) {
        for range in positions.ranges() {
            let places = self.place(range.start)..self.place(range.end);
            self.0.drain(places).for_each(|(position, waiter)| each(position, waiter));
        }
    }

    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.0.retain(|(_, waiter)| keep(waiter));
    }

    /// Drops waiters from the front, which are the oldest.
    pub fn drop_while(&mut self, is_stale: impl Fn(&T) -> bool) {
        while self.0.pop_front_if(|(_, waiter)| is_stale(waiter)).is_some() {}
    }

    /// Positions seldom have gaps, so this first tries where it would be without any.
    fn place(&self, position: u64) -> usize {
        let distance = self.0.front().map_or(0, |(first, _)| position.saturating_sub(*first));
        let guess = distance.min(self.0.len() as u64) as usize;
        let is_before = |place: usize| self.0.get(place).is_some_and(|(it, _)| *it < position);
        if guess == 0 || is_before(guess - 1) && !is_before(guess) {
            return guess;
        }
        self.0.partition_point(|(it, _)| *it < position)
    }
}
