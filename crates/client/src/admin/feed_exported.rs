//! The commits that an export has, although they lie after its place in the feed.
//!
//! An export has all of an atomic call or none, so it has parts that their shards have yet to store.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twinrun_proto::commits::PastCommit;
use twinrun_proto::{Entity, Name, Seal};

/// Each such entity's version in the export, by its type and the seal of its name, which keeps a cursor short.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Exported(BTreeMap<Name, BTreeMap<Seal, u64>>);

impl Exported {
    pub(super) fn new<'a>(versions: impl Iterator<Item = (&'a Entity, u64)>) -> Self {
        let mut by_type = BTreeMap::<Name, BTreeMap<_, _>>::new();
        for (entity, version) in versions {
            let of_type = by_type.entry(entity.kind().into()).or_default();
            of_type.insert(Seal::of(&entity.as_str()), version);
        }
        Self(by_type)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn has(&self, commit: &PastCommit) -> bool {
        let of_type = self.0.get(Entity::kind_of(&commit.entity));
        let version = of_type.and_then(|it| it.get(&Seal::of(&&*commit.entity)));
        version.is_some_and(|it| commit.version <= *it)
    }

    /// Forgets the commit's entity, if the export has no later commit of it.
    pub(super) fn pass(&mut self, commit: &PastCommit) {
        let kind = Entity::kind_of(&commit.entity);
        let Some(of_type) = self.0.get_mut(kind) else { return };
        let name = Seal::of(&&*commit.entity);
        if of_type.get(&name).is_some_and(|it| *it <= commit.version) {
            of_type.remove(&name);
            self.0.retain(|_, it| !it.is_empty());
        }
    }

    /// A reader of one type never passes the others.
    pub(super) fn keep_type(&mut self, entity_type: &str) {
        self.0.retain(|kind, _| kind == entity_type);
    }
}
