//! The deletions that one erasure covers.

use std::collections::BTreeMap;

use twinrun_proto::Seal;

use crate::history::Commit;
use crate::rows::Deletion;

/// The latest of each entity's deletions in one erasure, by the seal of its name.
pub struct Due(BTreeMap<Seal, Vec<Deletion>>);

impl Due {
    pub fn new(deletions: &[Deletion]) -> Self {
        let mut by_name = BTreeMap::<_, Vec<Deletion>>::new();
        for deletion in deletions.iter().filter(|it| it.erases_rows()) {
            let alike = by_name.entry(seal_of(deletion.entity.as_str())).or_default();
            match alike.iter_mut().find(|it| it.entity == deletion.entity) {
                Some(known) if known.version >= deletion.version => {}
                Some(earlier) => *earlier = deletion.clone(),
                None => alike.push(deletion.clone()),
            }
        }
        Self(by_name)
    }

    pub fn of_name(&self, name: Seal) -> Option<&Deletion> {
        self.0.get(&name)?.first()
    }

    pub fn of_commit(&self, commit: &Commit) -> Option<&Deletion> {
        let mut alike = self.0.get(&seal_of(commit.entity))?.iter();
        alike.find(|it| it.entity.as_str() == commit.entity && commit.version <= it.version)
    }
}

fn seal_of(entity: &str) -> Seal {
    Seal::of_bytes(entity.as_bytes())
}
