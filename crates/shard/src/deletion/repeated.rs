//! Repeats a deletion that came after the cut which this cluster was restored to.
//!
//! The old deletion's commit was computed on a later state, so it cannot be applied to this one, whole
//! or in part. The entity is closed as it is, and its deletion handler is sent that state.

use twinrun_proto::admin::SendAction;
use twinrun_proto::deletion::{DELETED, HANDLER, NO_STATE, TOMBSTONE};
use twinrun_proto::disk::Damaged;
use twinrun_proto::outcome::{Commit, Ending, Outcome};
use twinrun_proto::request::{Purpose, Record};
use twinrun_proto::stream::{PendingSend, SendId};
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, Name, Seal, codec};

use super::{await_erasure, begin};
use crate::context::Context;
use crate::history::Writer;
use crate::in_place::CommitRef;
use crate::indexes;
use crate::rows::{Closure, ClosureKey, InterventionKey, Layout, LoanKey};
use crate::sends::{Control, Outbox};
use crate::tables::Tables;

pub(crate) const HELD_TIMER: &str = "its entity was deleted after the cut that this cluster was \
    restored to, so this timer may have been cancelled; retry it to have it run, or discard it";

/// From now on the entity takes no call or send, and its past is erased.
pub(crate) fn close_again(
    cx: &mut Context,
    outbox: &mut Outbox,
    history: &mut Writer,
    entity: &Entity,
) -> Result<(), Damaged> {
    if !cx.layout().owns(entity) {
        // The message goes round until a split's child has adopted the slot.
        let Layout { routes, owned } = cx.layout();
        let next =
            if owned.is_some() { routes.shard_of(entity) } else { routes.slot_of(entity).root };
        return Control::DeleteAgain(entity.clone()).send(cx, outbox, next);
    }
    // A part that is on its way belongs to a call that has committed, so it must be stored first.
    let mut slot = cx.tables.open(&LoanKey(entity.as_str()))?;
    if let Some(loan) = &mut slot.row {
        loan.ends_in_deletion = true;
        cx.tables.save(&slot);
        return Ok(());
    }
    match cx.tables.record(entity)? {
        Some(record) if cx.entry.version >= Version::WHOLE_LATER_DELETIONS => {
            close_with_state(cx, outbox, entity, record)
        }
        record => write_tombstone(cx, outbox, history, entity, record),
    }
}

/// The state does not change, and so nor does its version.
fn close_with_state(
    cx: &mut Context,
    outbox: &mut Outbox,
    entity: &Entity,
    record: Record,
) -> Result<(), Damaged> {
    let Record { version, schema, at, value, .. } = record;
    let closed = Record::new(entity, version, schema | DELETED, at, value);
    let located = cx.tables.locate(entity);
    let mut state = cx.tables.state(located)?;
    if schema & DELETED == 0 {
        state.links.clear();
    }
    indexes::erase_entries(cx, entity.as_str(), &mut state);
    cx.tables.replace_state(located, &mut state, &codec::encode(&closed));
    crate::shared::review(cx, outbox, entity)?;

    let slot = cx.tables.open(&ClosureKey(entity.as_str()))?;
    cx.tables.replace(&slot, Some(&Closure { entity: entity.clone(), at: cx.entry.at }));
    await_erasure(cx, outbox, entity.clone(), version)
}

fn write_tombstone(
    cx: &mut Context,
    outbox: &mut Outbox,
    history: &mut Writer,
    entity: &Entity,
    before: Option<Record>,
) -> Result<(), Damaged> {
    let (version, at) = before.map(|it| (it.version, it.at)).unwrap_or_default();
    let record = Record::new(entity, version + 1, TOMBSTONE, at.max(cx.entry.at), NO_STATE.into());
    let (events, result, sends, effects, findings) = Default::default();
    let commit =
        Commit { record, handler: HANDLER.into(), events, result, sends, effects, findings };
    let outcome = codec::encode(&Outcome::new(Ending::Commit(commit), Seal::default()));
    let arena = bumpalo::Bump::new();
    let commit = CommitRef::of(&outcome, &arena).expect("it was just encoded");

    let located = cx.tables.locate(entity);
    let mut state = cx.tables.state(located)?;
    begin(cx, outbox, (entity.clone(), None), &commit, &mut state.links)?;
    history.append(cx, entity.as_str(), None, &commit, &mut state.links)?;
    indexes::erase_entries(cx, entity.as_str(), &mut state);
    cx.tables.replace_state(located, &mut state, commit.encoded_record);
    Ok(())
}

/// If the handler declines, the send is parked for an operator. It has the old deletion's cause, by
/// which the effects that it leads to are known as repeats.
pub(crate) fn send_to_handler(
    cx: &mut Context,
    outbox: &mut Outbox,
    to: Entity,
    cause: Option<Name>,
) -> Result<(), Damaged> {
    let (from, handler, body) = (to.clone(), HANDLER.into(), "null".into());
    let (purpose, bounce, is_direct) = (Purpose::Plain, None, false);
    let send = PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct };
    outbox.post(cx, &send).map(drop)
}

impl Tables {
    /// Whether this send is a timer of an entity that a restore has closed, and no operator has let it
    /// run. Any of the lost commits may have cancelled it, and no call can do that again.
    #[inline]
    pub fn is_held_timer(
        &mut self,
        id: SendId,
        to: &str,
        purpose: Purpose,
    ) -> Result<bool, Damaged> {
        let Purpose::Timer(_) = purpose else { return Ok(false) };
        let Some(closure) = self.get(&ClosureKey(to))? else { return Ok(false) };
        let retry = self.get(&InterventionKey::new(id, SendAction::Retry))?;
        Ok(retry.is_none_or(|it| it.at <= closure.at))
    }
}
