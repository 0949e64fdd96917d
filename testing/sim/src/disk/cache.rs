//! Which of a store's states count as being in memory. It evicts as early as a real store may.

use std::collections::VecDeque;
use std::sync::Weak;

use bytes::Bytes;
use twinrun_proto::disk::Pin;

/// How many states a fetch with a lenient pin brings.
const LENIENT_STATES: usize = 4;

pub struct Cache {
    room: usize,
    /// Oldest first.
    states: VecDeque<Bytes>,
    pins: Vec<(Weak<()>, Vec<Bytes>)>,
    on_their_way: Vec<Bytes>,
}

impl Cache {
    pub fn new(room: usize) -> Self {
        Self { room, states: VecDeque::new(), pins: Vec::new(), on_their_way: Vec::new() }
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.states.iter().any(|it| it == key)
    }

    pub fn put(&mut self, key: &[u8]) {
        self.insert(Bytes::copy_from_slice(key));
        self.evict();
    }

    pub fn fetch<'a>(&mut self, keys: impl Iterator<Item = &'a [u8]>, pin: &Pin) {
        let keys = Vec::from_iter(keys.map(Bytes::copy_from_slice));
        let most = if pin.is_lenient { LENIENT_STATES } else { usize::MAX };
        let cold = Vec::from_iter(keys.iter().filter(|key| !self.has(key)).take(most).cloned());
        self.on_their_way.extend(cold);
        self.pins.push((pin.watch(), keys));
        self.evict();
    }

    pub fn end_fetches(&mut self) {
        std::mem::take(&mut self.on_their_way).into_iter().for_each(|key| self.insert(key));
    }

    fn insert(&mut self, key: Bytes) {
        self.states.retain(|it| *it != key);
        self.states.push_back(key);
    }

    fn evict(&mut self) {
        self.pins.retain(|(pin, _)| pin.strong_count() > 0);
        let mut surplus = self.states.len().saturating_sub(self.room);
        self.states.retain(|key| {
            let leaves = surplus > 0 && !self.pins.iter().any(|(_, keys)| keys.contains(key));
            surplus -= usize::from(leaves);
            !leaves
        });
    }
}
