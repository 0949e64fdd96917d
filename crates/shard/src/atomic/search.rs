//! A shard's part in the [search for half-done calls](twinrun_proto::atomic::search).
//!
//! A recovered shard may hold invocations that it has run already, in commits that it has lost. So it is
//! *paused*, and takes part in no atomic call, until a search has listed the calls that are half done.
//! Nor does it take a new key until then, as it cannot tell one from the repeat of a key that it has lost.
//!
//! Such a call is listed as a parked send to its caller. So it moves, is backed up, raises an alert and is
//! discarded as any other is. Until then a send that started it makes no atomic call when it runs again.
//! An invocation that is lost, while what it sent remains, is listed in the same way. A client's key of
//! either kind [has ended](crate::lost_keys).

use std::collections::BTreeSet;

use twinrun_proto::admin::{AdminAnswer, SendAction};
use twinrun_proto::atomic::loan::LoanStep;
use twinrun_proto::atomic::search::{
    Caller, FoundCall, KeptParts, SearchAnswer, SearchId, SearchStep, Sequel,
};
use twinrun_proto::commits::Cause;
use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::limits::MISDATED_BY;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::{Epoch, PendingSend, StreamId};
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, Name, Seal, ShardId, codec};

use super::decision::follows_state;
use crate::context::Context;
use crate::output::Note;
use crate::rows::{
    BatchKey, BookKey, CallPause, CallPauseKey, InterventionKey, Key, LoanKey, Parked, Queued,
    QueuedKey, Retry,
};
use crate::split::note_searched;
use crate::tables::Tables;
use crate::{lost_keys, reruns};

/// The first item of a recovered shard.
pub(super) fn note_recovery(cx: &mut Context) -> Result<(), Damaged> {
    // A part that was decided before the log's end and had yet to arrive was for an entity that is lent.
    let mut since = reruns::lost_from(cx)?;
    for row in cx.tables.book_under(&[LoanKey::PREFIX])? {
        let loan = LoanKey::decode(&row.value)?;
        // The rows of a split's other half are only in some replicas' stores.
        if cx.layout().owns(&loan.entity) {
            since = since.min(loan.since);
        }
    }
    since.0 = since.0.saturating_sub(MISDATED_BY.as_micros() as u64);
    let slot = cx.tables.open(&CallPauseKey)?;
    let earlier = slot.row.and_then(|pause| pause.lost_since);
    let lost_since = Some(earlier.map_or(since, |earlier| earlier.min(since)));
    cx.tables.replace(&slot, Some(&CallPause { lost_since, search: None }));
    lost_keys::note_loss(cx)
}

pub(super) fn take_step(
    cx: &mut Context,
    search: SearchId,
    step: SearchStep,
) -> Result<AdminAnswer, Damaged> {
    let slot = cx.tables.open(&CallPauseKey)?;
    let is_followed = slot.row.is_some_and(|pause| pause.search == Some(search));
    let ends_search = step == SearchStep::Resume;
    match step {
        SearchStep::Pause => {
            let lost_since = slot.row.and_then(|pause| pause.lost_since);
            cx.tables.replace(&slot, Some(&CallPause { lost_since, search: Some(search) }));
        }
        SearchStep::List(calls) if is_followed => {
            calls.into_iter().try_for_each(|kept| list(cx, &FoundCall::new(None, kept)))?
        }
        SearchStep::ListFound(calls) if is_followed => {
            calls.iter().try_for_each(|it| list(cx, it))?
        }
        SearchStep::ListLost(sequels) if is_followed => {
            let listed = half_done_calls(cx.tables)?.iter().map(|it| it.id.position).collect();
            sequels.iter().try_for_each(|it| list_if_lost(cx, it, &listed))?
        }
        SearchStep::ConfirmSlots if is_followed => cx.output.note(Note::SlotsConfirmed),
        SearchStep::Resume if is_followed => cx.tables.delete(&slot),
        SearchStep::Resume if slot.row.is_none() => {}
        _ => return Ok(AdminAnswer::Refused("another recovery has begun meanwhile".into())),
    }
    if ends_search {
        note_searched(cx)?;
    }
    cx.output.note(Note::CallSearch);
    Ok(AdminAnswer::Done)
}

fn list(cx: &mut Context, found: &FoundCall) -> Result<(), Damaged> {
    let KeptParts { call, parts } = &found.kept;
    let holder = match call.caller() {
        Some(caller) => Some((caller.entity(), Seal::of(&caller))),
        // All that remains of the call is erased, and no longer names its caller.
        None if cx.entry.version >= Version::CALL_IDS => {
            parts.first().map(|(entity, _)| (entity.clone(), Seal::default()))
        }
        None => None,
    };
    let Some(holder) = holder else { return Ok(()) };
    if let Some(Caller::Client { key, .. }) = call.caller() {
        lost_keys::note_remains(cx, &holder.0, KeyId::of(&holder.0, key))?;
    }
    let mut reason = format!(
        "{}{} is half done, as a shard has lost commits; of its {} parts, these remain: {}",
        name_call(call.cause()),
        if call.decision.send.is_some() { ", which a send or a timer has started," } else { "" },
        call.decision.parts,
        name_commits(parts),
    );
    if found.id.is_none() && call.decision.send.is_some() && cx.entry.version >= Version::CALL_IDS {
        reason += "; an earlier release gave it no ID, so these are also the parts of any equal \
            call of the same instant";
    }
    if !found.of_other_runs.is_empty() {
        reason += &format!(
            "; it has run more than once, and another run has kept {}, so it may be whole already: \
             compare the amounts of all these commits before you correct any",
            name_commits(&found.of_other_runs)
        );
    }
    add_line(cx, (holder, found.line()), ("(half done)", call.cause.clone()), reason)
}

fn name_commits(commits: &[(Entity, u64)]) -> String {
    let names = commits.iter().map(|(entity, version)| format!("version {version} of {entity}"));
    Vec::from_iter(names).join(", ")
}

/// `listed` has the seals of the callers that a line holds up already.
fn list_if_lost(cx: &mut Context, sequel: &Sequel, listed: &BTreeSet<u64>) -> Result<(), Damaged> {
    let Sequel { origin, key, entity, version, .. } = sequel;
    let id = KeyId::of(origin, key);
    let caller = Seal::of(&Caller::Client { entity: origin.as_str(), key });
    let window = cx.tables.key_window()?;
    // Neither a key whose outcome has been dropped nor a call to a deleted entity can run again.
    if !cx.layout().owns(origin)
        || id.date.is_some_and(|it| it < window.dropped_before.max(window.dropped_by_parent))
    {
        return Ok(());
    }
    lost_keys::note_remains(cx, origin, id)?;
    if listed.contains(&caller.0)
        || cx.tables.conclusion(origin, id)?.is_some()
        || cx.tables.is_deleted(origin)?
    {
        return Ok(());
    }
    let kept = match version {
        Some(version) => format!("version {version} of {entity}"),
        None => format!("a send that waited for {entity}"),
    };
    let repeat = match cx.entry.version >= Version::ENDED_LOST_KEYS {
        true => "its key never runs again",
        false => "a repeat would send that again",
    };
    let reason = format!(
        "the invocation under the key {key:?} of {origin} is gone, as its shard has lost commits; \
         what it sent remains, such as {kept}, and {repeat}"
    );
    let cause = Cause::new(None, key, origin.as_str(), cx.entry.version).text("");
    let holder = (origin.clone(), caller);
    add_line(cx, (holder, sequel.line()), ("(lost call)", Some(cause)), reason)
}

/// The caller only hears that its key has expired, so an operator must look at what the callees have kept.
pub(super) fn list_lost_at_host(
    cx: &mut Context,
    subject: &twinrun_proto::request::Subject,
    delegation: twinrun_proto::stream::SendId,
) -> Result<(), Damaged> {
    let (origin, Some(key)) = (&subject.entity, subject.idempotency_key()) else { return Ok(()) };
    let reason = format!(
        "the invocation under the key {key:?} of {origin} is gone, as a shard that it needed has lost \
         commits; the entities that it calls may have kept their parts, and its key never runs again"
    );
    let caller = Seal::of(&Caller::Client { entity: origin.as_str(), key });
    let cause = Cause::new(None, key, origin.as_str(), cx.entry.version).text("");
    let line = ((origin.clone(), caller), delegation.stream.epoch);
    add_line(cx, line, ("(lost call)", Some(cause)), reason)
}

/// `epoch` tells this line from one about another run of the same caller.
fn add_line(
    cx: &mut Context,
    ((entity, caller), epoch): ((Entity, Seal), Epoch),
    (handler, cause): (&str, Option<Name>),
    reason: String,
) -> Result<(), Damaged> {
    let Some(owned) = cx.layout().owned else { return Ok(()) };
    // The directory makes no sends, so no send has this ID.
    let id = StreamId { from: ShardId::DIRECTORY, to: owned.root, epoch }.at(caller.0);
    let is_known = cx.tables.size_of(&QueuedKey(id))? > 0
        || cx.tables.size_of(&InterventionKey::new(id, SendAction::Discard))? > 0;
    if is_known || !cx.layout().owns(&entity) {
        return Ok(());
    }
    let send = PendingSend {
        from: entity.clone(),
        to: entity,
        handler: handler.into(),
        body: Default::default(),
        purpose: Purpose::Loan,
        bounce: None,
        cause,
        is_direct: false,
    };
    let parked = Some(Parked::new(reason, Retry::Never));
    cx.tables.insert(&QueuedKey(id), &Queued { id, send, since: cx.entry.at, parked });
    Ok(())
}

/// Names a call to an operator as its parts' histories do.
pub(super) fn name_call(cause: Option<Cause>) -> String {
    match cause {
        Some(Cause { idempotency_key: key, origin: Some(origin), .. }) => {
            format!("an atomic call under the key {key:?} of {origin}")
        }
        _ => "an atomic call".into(),
    }
}

/// The lines that list half-done calls. The position of each is the seal of its caller.
pub fn half_done_calls(tables: &mut Tables) -> Result<Vec<Queued>, Damaged> {
    let layout = tables.layout()?;
    let Some(owned) = layout.owned else { return Ok(Vec::new()) };
    let prefix = [&QueuedKey::prefix_of(owned.root)[..], &ShardId::DIRECTORY.0.to_be_bytes()];
    let rows = tables.book_under(&prefix.concat())?;
    let mut lines =
        rows.iter().map(|row| QueuedKey::decode(&row.value)).collect::<Result<Vec<_>, _>>()?;
    // The rows of a split's other half are only in some replicas' stores.
    lines.retain(|line| layout.owns(&line.send.to));
    Ok(lines)
}

/// A line moves with its caller, and the record of its discard stays. So a search asks every shard.
pub(super) fn known_lines(tables: &mut Tables) -> Result<SearchAnswer, Damaged> {
    let listed = half_done_calls(tables)?.iter().map(|line| line.id.stream.epoch).collect();
    let prefix = [&[InterventionKey::PREFIX][..], &codec::encode(&ShardId::DIRECTORY)].concat();
    let mut discarded = Vec::new();
    for row in tables.book_under(&prefix)? {
        let order = InterventionKey::decode(&row.value)?.order;
        discarded.extend((order.action == SendAction::Discard).then_some(order.id.stream.epoch));
    }
    Ok(SearchAnswer::Lines { listed, discarded })
}

/// What a shard's rows hold of atomic calls that have not come to rest.
#[derive(Default)]
pub struct Unfinished {
    /// A delegation or a part is on its way.
    pub has_steps: bool,
    /// The parked parts that follow their entities' states, and so can be completed.
    pub parts: Vec<Queued>,
}

/// It reads the whole queue and every stream.
pub fn unfinished_calls(tables: &mut Tables) -> Result<Unfinished, Damaged> {
    let (mut unfinished, layout) = (Unfinished::default(), tables.layout()?);
    let counts =
        |send: &PendingSend| send.purpose == Purpose::Hosted || step_with_part(send).is_some();
    for row in tables.book_under(&[BatchKey::PREFIX])? {
        let batch = BatchKey::decode(&row.value)?.batch;
        unfinished.has_steps |= batch.sends().flatten().any(|(_, send)| counts(&send));
    }
    let mut parked = Vec::new();
    for row in tables.book_under(&[QueuedKey::PREFIX])? {
        let queued = QueuedKey::decode(&row.value)?;
        if !layout.owns(&queued.send.to) {
            continue;
        } else if queued.parked.is_none() {
            unfinished.has_steps |= counts(&queued.send);
        } else if let Some(step) = step_with_part(&queued.send) {
            parked.push((queued, step));
        }
    }
    tables.require(parked.iter().map(|(it, _)| (Table::State, it.send.to.as_str().as_bytes())))?;
    for (queued, step) in parked {
        if let Some((decided, part)) = step.commit()
            && follows_state(tables, decided, part)?
        {
            unfinished.parts.push(queued);
        }
    }
    Ok(unfinished)
}

/// The step that this send holds, if that brings a commit.
pub fn step_with_part(send: &PendingSend) -> Option<LoanStep> {
    let body = Some(&send.body).filter(|_| send.purpose == Purpose::Loan)?;
    codec::decode::<LoanStep>(body).ok().filter(|step| step.commit().is_some())
}
