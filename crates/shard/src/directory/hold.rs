//! The one hold: whatever may have lost commits, or the record of payouts, pauses every service.
//! It also withdraws their declarations, and puts undated keys in doubt.
//!
//! Nothing in a cluster shows what its lost commits have paid, so any work may pay that again. Only an
//! operator can compare the books with the services' records, and so only an operator ends the hold.

use twinrun_proto::order::{Setting, Subject};
use twinrun_proto::version::Version;
use twinrun_proto::view::{Change, OTHER_SERVICES, View};

pub fn is_begun_by(view: &View, change: &Change) -> bool {
    match change {
        Change::NoteLoss => true,
        // The archive may be all that knows of a rollback, and its gate all that keeps the effects back.
        Change::EditRetention(edit) => {
            edit.archive == Some(false)
                && view.retention.archive
                && view.protocol >= Version::ONE_HOLD
        }
        _ => false,
    }
}

/// With these revised, no resumption from before the hold can end it, on its way or in a shard's log.
pub fn subjects(view: &View) -> impl Iterator<Item = Subject> {
    let named = view.services.keys().filter(|it| *it != OTHER_SERVICES).cloned();
    let services = named.chain([OTHER_SERVICES.into()]);
    services.map(|name| Subject::Service(name, Setting::Pause)).chain([Subject::Loss])
}

/// Raises the view's version after a full stop. A restore by an earlier release only paused the services,
/// so if none has been resumed, this completes its hold.
pub fn upgrade(view: &mut View, to: Version) {
    let before = view.protocol;
    view.protocol = before.max(to);
    if before < Version::ONE_HOLD
        && view.protocol >= Version::ONE_HOLD
        && view.are_all_services_paused()
        && view.services.values().any(|policy| policy.paused_by_restore)
    {
        view.note_loss();
    }
}
