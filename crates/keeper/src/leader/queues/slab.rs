//! Holds values under keys that name nothing once their value is gone.
//!
//! `slotmap` does that too, but chains its free slots through the slots themselves. Those have left the
//! cache by the time that they are used again, so each insertion would wait for one miss to learn of
//! the next. Here they are listed apart, and fetched ahead.

use std::marker::PhantomData;
use std::ops::{Index, IndexMut};

use slotmap::{Key, KeyData};
use twinrun_proto::prefetch;

/// A free slot is fetched so many insertions before its own.
const FETCHED_AHEAD: usize = 3;

pub struct Slab<K, T> {
    slots: Vec<Slot<T>>,
    /// The one that was freed last is used first.
    free: Vec<u32>,
    key: PhantomData<K>,
}

struct Slot<T> {
    /// Of its value's key, or of the next one's. It is odd, as those of [`KeyData`] are.
    version: u32,
    value: Option<T>,
}

impl<K, T> Default for Slab<K, T> {
    fn default() -> Self {
        Self { slots: Vec::new(), free: Vec::new(), key: PhantomData }
    }
}

impl<K: Key, T> Slab<K, T> {
    #[inline]
    pub fn insert(&mut self, value: T) -> K {
        let index = self.free.pop().unwrap_or_else(|| {
            self.slots.push(Slot { version: 1, value: None });
            self.slots.len() as u32 - 1
        });
        if let Some(later) = self.free.iter().nth_back(FETCHED_AHEAD - 1) {
            prefetch(&self.slots[*later as usize]);
        }
        let slot = &mut self.slots[index as usize];
        slot.value = Some(value);
        key_of(index as usize, slot.version)
    }

    #[inline]
    pub fn remove(&mut self, key: K) -> Option<T> {
        let (index, version) = parts_of(key);
        let slot = self.slots.get_mut(index).filter(|it| it.version == version)?;
        slot.value.as_ref()?;
        slot.version = version.wrapping_add(2);
        self.free.push(index as u32);
        slot.value.take()
    }

    #[inline]
    pub fn get(&self, key: K) -> Option<&T> {
        let (index, version) = parts_of(key);
        self.slots.get(index).filter(|it| it.version == version)?.value.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, key: K) -> Option<&mut T> {
        let (index, version) = parts_of(key);
        self.slots.get_mut(index).filter(|it| it.version == version)?.value.as_mut()
    }

    /// Unlike a prefetch of what [`Self::get`] gives, this does not first wait for the slot's version.
    #[inline]
    pub fn prefetch(&self, key: K) {
        self.slots.get(parts_of(key).0).into_iter().for_each(prefetch);
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.slots.iter().filter_map(|slot| slot.value.as_ref())
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.iter_mut().map(|(_, value)| value)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (K, &mut T)> {
        let slots = self.slots.iter_mut().enumerate();
        slots.filter_map(|(index, it)| Some((key_of(index, it.version), it.value.as_mut()?)))
    }

    #[cfg(test)]
    pub fn keys(&self) -> impl Iterator<Item = K> {
        let slots = self.slots.iter().enumerate().filter(|(_, slot)| slot.value.is_some());
        slots.map(|(index, slot)| key_of(index, slot.version))
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl<K: Key, T> Index<K> for Slab<K, T> {
    type Output = T;

    #[inline]
    fn index(&self, key: K) -> &T {
        self.get(key).expect("its value is not gone")
    }
}

impl<K: Key, T> IndexMut<K> for Slab<K, T> {
    #[inline]
    fn index_mut(&mut self, key: K) -> &mut T {
        self.get_mut(key).expect("its value is not gone")
    }
}

#[inline]
fn key_of<K: Key>(index: usize, version: u32) -> K {
    KeyData::from_ffi(u64::from(version) << 32 | index as u64).into()
}

#[inline]
fn parts_of(key: impl Key) -> (usize, u32) {
    let bits = key.data().as_ffi();
    (bits as u32 as usize, (bits >> 32) as u32)
}

#[test]
fn a_key_names_nothing_once_its_slot_is_used_again() {
    let mut slab = Slab::<slotmap::DefaultKey, _>::default();
    let [first, second] = ['a', 'b'].map(|it| slab.insert(it));
    assert_eq!((slab.remove(first), slab.remove(first)), (Some('a'), None));
    let third = slab.insert('c');
    assert_eq!((slab.get(first), slab.get(third)), (None, Some(&'c')));
    assert_eq!((slab.remove(first), slab.slots.len()), (None, 2));
    assert_eq!(Vec::from_iter(slab.keys()), [third, second]);
}
