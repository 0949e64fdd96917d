//! An ordered set that allocates nothing for its first member. Most loans have only one waiter.

use std::collections::BTreeSet;

pub struct Waiters<T> {
    /// `None` only if `rest` is empty too.
    first: Option<T>,
    rest: BTreeSet<T>,
}

impl<T> Default for Waiters<T> {
    fn default() -> Self {
        Self { first: None, rest: BTreeSet::new() }
    }
}

impl<T: Ord> Waiters<T> {
    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    pub fn len(&self) -> usize {
        usize::from(self.first.is_some()) + self.rest.len()
    }

    pub fn first(&self) -> Option<&T> {
        self.first.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.first.iter().chain(&self.rest)
    }

    pub fn contains(&self, waiter: &T) -> bool {
        self.first() == Some(waiter) || self.rest.contains(waiter)
    }

    /// Returns whether it is new.
    pub fn insert(&mut self, waiter: T) -> bool {
        match &mut self.first {
            None => self.first.replace(waiter).is_none(),
            Some(first) if waiter < *first => self.rest.insert(std::mem::replace(first, waiter)),
            Some(first) => waiter != *first && self.rest.insert(waiter),
        }
    }

    pub fn pop_first(&mut self) -> Option<T> {
        std::mem::replace(&mut self.first, self.rest.pop_first())
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, waiter: &T) -> bool {
        match self.first() == Some(waiter) {
            true => self.pop_first().is_some(),
            false => self.rest.remove(waiter),
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(&T) -> bool) {
        self.rest.retain(&is_kept);
        if self.first().is_some_and(|first| !is_kept(first)) {
            self.pop_first();
        }
    }
}

#[test]
fn it_agrees_with_a_tree_after_any_four_changes() {
    for script in 0..9u32.pow(4) {
        let (mut waiters, mut tree) = (Waiters::default(), BTreeSet::new());
        for step in (0..4).map(|nth| script / 9u32.pow(nth) % 9) {
            let member = step % 3;
            match step / 3 {
                0 => assert_eq!(waiters.insert(member), tree.insert(member)),
                1 => assert_eq!(waiters.remove(&member), tree.remove(&member)),
                _ => _ = (waiters.retain(|it| *it != member), tree.retain(|it| *it != member)),
            }
            assert!(waiters.iter().eq(&tree) && waiters.first() == tree.first());
            assert_eq!((waiters.len(), waiters.contains(&1)), (tree.len(), tree.contains(&1)));
        }
    }
}
