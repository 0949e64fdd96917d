//! What a loss of commits does to the operators' policies.
//!
//! The lost commits may have held the withdrawal of a declaration, so none that is older counts. They may
//! also have held the call of any undated key, so those are in doubt until an operator accepts them again.

use std::collections::BTreeMap;

use super::{Policies, Revision, Setting, Subject};
use crate::Name;
use crate::timeline::RestoreKind;
use crate::view::{ServicePolicy, View};

impl View {
    /// Commits may have been lost before the latest revision. A repeat changes nothing.
    pub fn note_loss(&mut self) {
        if !self.is_guarded_against_loss() {
            let revisions = &mut self.added.revisions;
            revisions.recent.insert(Subject::Loss, revisions.latest);
            withdraw_older_declarations(&mut self.services, &revisions.recent);
        }
    }

    /// Whether undated keys are in doubt, and no service is declared to deduplicate.
    pub fn is_guarded_against_loss(&self) -> bool {
        self.doubts_undated_keys()
            && self.services.values().all(|it| it.deduplicates_for_s.is_none())
    }

    /// For the first view of a restored cluster, once it has the backup's services.
    pub fn note_restore(&mut self, kind: RestoreKind) {
        match kind {
            RestoreKind::Replacement => self.note_loss(),
            // A copy loses no caller's commit, but its declarations are as old as its backup.
            RestoreKind::Copy => {
                self.services.values_mut().for_each(|policy| policy.deduplicates_for_s = None)
            }
        }
    }

    pub fn doubts_undated_keys(&self) -> bool {
        doubts_undated_keys(&self.added.revisions.recent)
    }

    pub fn accept_undated_keys(&mut self) {
        let changed = &mut self.added.revisions.recent;
        if let Some(&loss) = changed.get(&Subject::Loss) {
            changed.insert(Subject::UndatedKeys, loss);
        }
    }
}

impl Policies {
    pub fn doubt_undated_keys(&self) -> bool {
        doubts_undated_keys(&self.changed)
    }
}

fn doubts_undated_keys(changed: &BTreeMap<Subject, Revision>) -> bool {
    changed.get(&Subject::UndatedKeys) < changed.get(&Subject::Loss)
}

/// A shard's copy of the policies can list a declaration of which the recovered directory knows nothing.
pub(super) fn withdraw_older_declarations(
    services: &mut BTreeMap<Name, ServicePolicy>,
    changed: &BTreeMap<Subject, Revision>,
) {
    let Some(loss) = changed.get(&Subject::Loss) else { return };
    for (name, policy) in services {
        let declared = changed.get(&Subject::Service(name.clone(), Setting::Deduplication));
        if declared <= Some(loss) {
            policy.deduplicates_for_s = None;
        }
    }
}
