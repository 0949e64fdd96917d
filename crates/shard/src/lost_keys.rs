//! The idempotency keys that may have run in commits which a restore or a forced recovery has lost.
//!
//! None is said to be unused or cancelled, as its caller would pay again under another.
//!
//! - A dated key expires.
//! - An undated key with no outcome is in doubt, and does not start, until an operator accepts such keys again.
//! - A key that is known to have run, or that was cancelled while in doubt, is answered as an expired one is:
//!   it never runs again, and may have committed.
//! - So is a key whose call was delegated at the loss, unless that call goes on to commit.
//! - So is a key that was denied in the unproven end of a log, if a recovery has kept it and lost most others.

use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::End;
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, InvocationId};

use crate::context::Context;
use crate::rows::{
    DelegationKey, LaterCall, LaterCallKey, LostCallKey, LostKeysKey, UndatedDoubtKey,
};
use crate::tables::Tables;

impl Tables {
    /// Whether a restore has listed an effect of this key, a forced recovery has found its remains, or
    /// it was cancelled while in doubt.
    #[inline]
    pub fn is_lost(&mut self, id: InvocationId) -> Result<bool, Damaged> {
        Ok(self.may_have_locks()?
            && (self.size_of(&LaterCallKey(id))? > 0 || self.size_of(&LostCallKey(id))? > 0))
    }

    /// For a key that has no outcome.
    #[inline]
    pub fn is_in_doubt(&mut self, key: KeyId) -> Result<bool, Damaged> {
        Ok(key.date.is_none() && self.may_have_locks()? && self.size_of(&UndatedDoubtKey)? > 0)
    }

    pub(crate) fn may_have_run(&mut self, key: KeyId) -> Result<bool, Damaged> {
        Ok(self.is_in_doubt(key)? || self.is_lost(key.id)?)
    }
}

/// The commits after this log's end may be lost. The next witnessed time ends the dated keys of theirs.
pub fn note_loss(cx: &mut Context) -> Result<(), Damaged> {
    // A child is told again once it has its slots.
    if cx.entry.version >= Version::REFUSED_LOST_KEYS && cx.layout().owned.is_some() {
        let slot = cx.tables.open(&LostKeysKey)?;
        cx.tables.replace(&slot, Some(&cx.entry.term));
    }
    note_delegated_calls(cx)
}

/// A restored copy is not in doubt, as it has lost no caller's commit.
pub fn begin_hold(cx: &mut Context, is_in_doubt: bool) -> Result<(), Damaged> {
    set_doubt(cx, is_in_doubt)?;
    if is_in_doubt { note_delegated_calls(cx) } else { Ok(()) }
}

/// A delegated call runs on at its host after a loss, and on other state may end otherwise than it did.
fn note_delegated_calls(cx: &mut Context) -> Result<(), Damaged> {
    if cx.entry.version < Version::ENDED_LOST_KEYS {
        return Ok(());
    }
    for delegation in cx.tables.all_applied::<DelegationKey>()? {
        let subject = delegation.request.subject;
        if cx.layout().owns(&subject.entity) {
            note_as_lost(cx, &subject.entity, subject.id())?;
        }
    }
    Ok(())
}

pub fn set_doubt(cx: &mut Context, is_in_doubt: bool) -> Result<(), Damaged> {
    if is_in_doubt {
        let slot = cx.tables.open_lock(&UndatedDoubtKey)?;
        cx.tables.replace(&slot, Some(&true));
    } else if cx.tables.size_of(&UndatedDoubtKey)? > 0 {
        cx.tables.remove(&UndatedDoubtKey)?;
    }
    Ok(())
}

/// A search has found what this key's invocation has left elsewhere. That outlasts the line which lists it.
pub fn note_remains(cx: &mut Context, entity: &Entity, key: KeyId) -> Result<(), Damaged> {
    if cx.entry.version >= Version::REMEMBERED_LOST_CALLS
        && cx.layout().owns(entity)
        && cx.tables.conclusion(entity, key)?.is_none_or(|it| it.end == End::Cancelled)
    {
        note_as_lost(cx, entity, key.id)?;
    }
    Ok(())
}

pub fn note_as_lost(cx: &mut Context, entity: &Entity, id: InvocationId) -> Result<(), Damaged> {
    let slot = cx.tables.open_lock(&LostCallKey(id))?;
    cx.tables.replace(&slot, Some(&LaterCall { entity: entity.clone() }));
    Ok(())
}
