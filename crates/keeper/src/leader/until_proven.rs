//! Holds back what a leader says on its own word, until the log has shown that it still leads.
//!
//! A leader that is deposed and does not know it yet cannot see what its successor has committed. It
//! would refuse a key that is used as overload, or say that a send is queued when that has committed.

use std::collections::VecDeque;

/// Each word with the number of the entry whose proof lets it out.
pub struct UntilProven<T>(VecDeque<(u64, T)>);

impl<T> Default for UntilProven<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> UntilProven<T> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn hold(&mut self, entry: u64, word: T) {
        self.0.push_back((entry, word));
    }

    pub fn release(&mut self, proven: u64, mut say: impl FnMut(T)) {
        while let Some((_, word)) = self.0.pop_front_if(|(entry, _)| *entry < proven) {
            say(word);
        }
        if let Some(size) = crate::tighter(self.0.capacity(), self.0.len()) {
            self.0.shrink_to(size);
        }
    }
}
