//! The queues of the entities that have something to run.
//!
//! Most entities have a queue for one invocation only, so a queue that falls idle goes to the next
//! entity, with its buffers. It is never idle while a run or a list names it.

use std::ops::{Index, IndexMut};

use hashbrown::HashTable;
use twinrun_proto::{Entity, Seal, prefetch};

use super::queue::Queue;

/// When all are idle and there are more than this, they are dropped.
const MOST_IDLE: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct QueueId(u32);

#[derive(Default)]
pub struct Entities {
    queues: Vec<Queue>,
    idle: Vec<QueueId>,
    by_name: HashTable<QueueId>,
    /// Those that may be able to start a run.
    pub ready: Vec<QueueId>,
}

/// An entity, with the seal of the bytes of its name.
#[derive(Clone, Copy)]
pub struct Named<'a>(pub &'a Entity, pub Seal);

impl<'a> From<&'a Entity> for Named<'a> {
    fn from(entity: &'a Entity) -> Self {
        Self(entity, Seal::of_bytes(entity.as_str().as_bytes()))
    }
}

impl Entities {
    #[inline]
    pub fn find(&self, Named(entity, hash): Named) -> Option<QueueId> {
        self.by_name.find(spread(hash), |id| self[*id].entity == *entity).copied()
    }

    /// The queue of an entity that is about to have something more to run.
    #[inline]
    pub fn wake(&mut self, name: Named) -> &mut Queue {
        let id = self.find(name).unwrap_or_else(|| self.add(name));
        self.list_as_ready(id);
        &mut self[id]
    }

    #[inline]
    pub fn list_as_ready(&mut self, id: QueueId) {
        if !std::mem::replace(&mut self[id].is_ready, true) {
            self.ready.push(id);
        }
    }

    pub fn release_if_idle(&mut self, id: QueueId) {
        if self[id].is_idle()
            && let Ok(entry) = self.by_name.find_entry(spread(self[id].hash), |it| *it == id)
        {
            entry.remove();
            self.idle.push(id);
        }
    }

    #[cfg(test)]
    pub fn is_vacant(&self) -> bool {
        self.by_name.is_empty() && self.idle.len() == self.queues.len()
    }

    /// Gives back what a burst has left unused.
    pub fn tighten(&mut self) {
        let Self { queues, by_name, .. } = self;
        if by_name.is_empty() && queues.len() > MOST_IDLE {
            *self = Self::default();
        } else if let Some(size) = crate::tighter(by_name.capacity(), by_name.len()) {
            by_name.shrink_to(size, |id| spread(queues[id.0 as usize].hash));
        }
    }

    fn add(&mut self, Named(entity, hash): Named) -> QueueId {
        let Self { queues, idle, by_name, .. } = self;
        let id = idle.pop().unwrap_or(QueueId(queues.len() as u32));
        // A queue is fetched two turns ahead, and its buffers, which only it leads to, one.
        if let [.., after_next, next] = idle[..] {
            prefetch(&queues[after_next.0 as usize]);
            queues[next.0 as usize].prefetch_buffers();
        }
        match queues.get_mut(id.0 as usize) {
            Some(queue) => queue.reuse(entity.clone(), hash),
            None => queues.push(Queue::new(entity.clone(), hash)),
        }
        by_name.insert_unique(spread(hash), id, |id| spread(queues[id.0 as usize].hash));
        id
    }
}

impl Index<QueueId> for Entities {
    type Output = Queue;

    #[inline]
    fn index(&self, id: QueueId) -> &Queue {
        &self.queues[id.0 as usize]
    }
}

impl IndexMut<QueueId> for Entities {
    #[inline]
    fn index_mut(&mut self, id: QueueId) -> &mut Queue {
        &mut self.queues[id.0 as usize]
    }
}

/// Both ends of the hash chose the shard, so they vary little here, and the table reads both ends.
#[inline]
fn spread(hash: Seal) -> u64 {
    hash.0.rotate_left(32)
}
