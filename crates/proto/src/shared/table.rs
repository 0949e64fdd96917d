//! All of one shard's shared data at one moment.

use std::sync::Arc;

use super::{SharedState, SharedType};
use crate::request::Record;
use crate::{Entity, Seal};

/// A change copies one of so many parts, and leaves the rest to the earlier table too.
const PARTS: usize = 128;

/// The states that have records, sorted by the seals of their names.
type Part = Vec<(Seal, Arc<SharedState>)>;

/// A clone costs as little as a pointer's, and is not touched by later changes.
#[derive(Clone, Debug, Default)]
pub struct SharedTable(Option<Arc<Content>>);

#[derive(Clone, Debug)]
struct Content {
    /// The sum of the seals of all its types and states.
    digest: Seal,
    /// What the states with no record add to that. Nothing else is kept of them, and yet no table
    /// has the digest of an earlier one.
    erased: Seal,
    bytes: usize,
    types: Vec<SharedType>,
    parts: Vec<Arc<Part>>,
}

impl SharedTable {
    pub const EMPTY: &Self = &Self(None);

    /// The default seal if it is empty.
    #[inline]
    pub fn digest(&self) -> Seal {
        self.0.as_ref().map_or(Seal::default(), |it| it.digest)
    }

    /// Becomes a clone of `other`, unless it has that content already.
    #[inline]
    pub fn follow(&mut self, other: &Self) {
        if self.digest() != other.digest() {
            *self = other.clone();
        }
    }

    /// What counts against the limit on all shared data.
    pub fn bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |it| it.bytes)
    }

    /// Changes whenever an entity is deleted.
    pub fn erased(&self) -> Seal {
        self.0.as_ref().map_or(Seal::default(), |it| it.erased)
    }

    #[inline]
    pub fn types(&self) -> &[SharedType] {
        self.0.as_ref().map_or(&[], |it| &it.types)
    }

    #[inline]
    pub fn type_named(&self, name: &str) -> Option<&SharedType> {
        self.types().iter().find(|it| it.name == name)
    }

    /// Whether the entity of this name has its writes copied.
    #[inline]
    pub fn copies(&self, entity: &str) -> bool {
        self.0.is_some()
            && self.type_named(Entity::kind_of(entity)).is_some_and(|it| !it.is_too_large)
    }

    #[inline]
    pub fn state(&self, entity: &str) -> Option<&SharedState> {
        let name = Seal::of_bytes(entity.as_bytes());
        let part = &self.0.as_ref()?.parts[part_of(name)];
        place_in(part, name, entity).ok().map(|at| &*part[at].1)
    }

    #[inline]
    pub fn record(&self, entity: &str) -> Option<&Record> {
        self.state(entity)?.record.as_ref()
    }

    pub fn set_type(&mut self, new: SharedType) {
        let Content { digest, types, .. } = self.content_mut();
        for old in types.extract_if(.., |it| it.name == new.name) {
            *digest = *digest - Seal::of(&old);
        }
        *digest = *digest + Seal::of(&new);
        types.push(new);
    }

    /// Its entity must have no state in the table.
    pub fn add(&mut self, state: SharedState) {
        let content = self.content_mut();
        (content.digest, content.bytes) =
            (content.digest + state.seal(), content.bytes + state.bytes());
        if state.record.is_none() {
            content.erased = content.erased + state.seal();
            return;
        }
        let name = Seal::of_bytes(state.entity.as_str().as_bytes());
        let part = Arc::make_mut(&mut content.parts[part_of(name)]);
        let (Ok(at) | Err(at)) = place_in(part, name, state.entity.as_str());
        part.insert(at, (name, Arc::new(state)));
    }

    /// Takes out a state that was added.
    pub fn remove(&mut self, state: &SharedState) {
        match state.record {
            Some(_) => self.remove_record(&state.entity),
            None => self.set_erased(self.erased() - state.seal()),
        }
    }

    pub(super) fn without_types(&self) -> Self {
        let mut table = self.clone();
        let Content { digest, types, .. } = table.content_mut();
        types.drain(..).for_each(|old| *digest = *digest - Seal::of(&old));
        table
    }

    pub(super) fn remove_record(&mut self, entity: &Entity) {
        let (content, name) = (self.content_mut(), Seal::of_bytes(entity.as_str().as_bytes()));
        let part = &mut content.parts[part_of(name)];
        if let Ok(at) = place_in(part, name, entity.as_str()) {
            let (_, state) = Arc::make_mut(part).remove(at);
            (content.digest, content.bytes) =
                (content.digest - state.seal(), content.bytes - state.bytes());
        }
    }

    pub(super) fn set_erased(&mut self, erased: Seal) {
        let content = self.content_mut();
        (content.digest, content.erased) = (content.digest - content.erased + erased, erased);
    }

    /// The states of this table that `other` lacks, or has otherwise.
    pub(super) fn states_not_in<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = &'a SharedState> {
        let is_common = |(at, part): &(usize, &Arc<Part>)| {
            other.0.as_ref().is_some_and(|it| Arc::ptr_eq(&it.parts[*at], part))
        };
        let parts = self.0.iter().flat_map(|it| it.parts.iter().enumerate());
        let states = parts.filter(move |it| !is_common(it)).flat_map(|(_, part)| part.iter());
        states.map(|(_, state)| &**state).filter(|state| {
            other.state(state.entity.as_str()).is_none_or(|it| {
                (it.stamp, Record::seal_of(it.record.as_ref()))
                    != (state.stamp, Record::seal_of(state.record.as_ref()))
            })
        })
    }

    fn content_mut(&mut self) -> &mut Content {
        Arc::make_mut(self.0.get_or_insert_with(|| {
            let (digest, erased, bytes, types) = Default::default();
            let parts = std::iter::repeat_n(Arc::default(), PARTS).collect();
            Arc::new(Content { digest, erased, bytes, types, parts })
        }))
    }
}

#[inline]
fn part_of(name: Seal) -> usize {
    name.0 as usize % PARTS
}

#[inline]
fn place_in(part: &Part, name: Seal, entity: &str) -> Result<usize, usize> {
    part.binary_search_by(|(it, state)| {
        it.cmp(&name).then_with(|| state.entity.as_str().cmp(entity))
    })
}
