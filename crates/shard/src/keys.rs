//! Items about an idempotency key that run no handler.
//!
//! [`crate::lost_keys`] has the rule for those that may have run in commits which are lost.

use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::Damaged;
use twinrun_proto::limits::{CLOCK_SKEW, KEY_LEAD};
use twinrun_proto::proof::{Barred, Concluded, Conclusion, End, Expired, Taken, Underway, Unused};
use twinrun_proto::reach::{HandlerId, Reach};
use twinrun_proto::request::{Cancellation, Origin, Request};
use twinrun_proto::time::{Date, WitnessedTime};
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, InvocationId, Name, Seal, TimelineId, Timestamp};

use crate::context::{Context, Halt, ensure};
use crate::output::Answer;
use crate::rows::{
    Bar, DelegationKey, KeyRow, KeyWindow, LostKeysKey, Uncancelled, UncancelledKey,
};
use crate::tables::Tables;
use crate::{Denial, deletion, lost_keys, sends};

const DAMAGED_REACH: &str = "a damaged list of handlers";

/// The spellings under which release 0.1 may have stored a key that now arrives without its spaces.
///
/// HTTP drops the spaces round a header's value before a keeper sees it. IDs are hashes, so they cannot
/// be searched, and each spelling costs every new invocation a lookup. These have up to four spaces.
pub fn paddings_of(key: &str) -> impl Iterator<Item = Name> {
    const SPACES: &str = "    ";
    let counts = (1..=SPACES.len()).flat_map(|all| (0..=all).map(move |it| (it, all - it)));
    counts.map(move |(before, after)| {
        [&SPACES[..before], key, &SPACES[..after]].into_iter().collect()
    })
}

impl Tables {
    /// How this very request ended, if it was made under the key `padded`.
    pub fn conclusion_under(
        &mut self,
        padded: &Name,
        Request { subject, handler, body, .. }: &Request,
    ) -> Result<Option<Conclusion>, Damaged> {
        let entity = &subject.entity;
        let seal =
            || Request::seal_of(entity, &Origin::Client { key: padded.clone() }, handler, body);
        let found = self.conclusion(entity, KeyId::of(entity, padded))?;
        Ok(found.filter(|it| it.request == seal()))
    }
}

/// Whether no request with this key can start, although nobody knows how an earlier one has ended.
fn is_closed(cx: &mut Context, key: KeyId) -> Result<bool, Damaged> {
    Ok(cx.tables.has_expired(key)?
        || (cx.entry.version >= Version::ENDED_LOST_KEYS && cx.tables.is_lost(key.id)?))
}

pub fn recall(cx: &mut Context, entity: Entity, key: KeyId, nonce: Seal) -> Result<(), Damaged> {
    let answer = match cx.tables.conclusion(&entity, key)? {
        Some(conclusion) => concluded(cx, entity, key, conclusion)?,
        None if is_closed(cx, key)?
            && !is_suspended(cx, &entity, key.id)?
            && cx.tables.size_of(&DelegationKey(key.id))? == 0 =>
        {
            Answer::Expired(Expired { key })
        }
        None if cx.tables.may_have_run(key)? => Answer::Lost(key.id),
        None => Answer::Unused(Unused { id: key.id, nonce: key.nonce_of_answer(nonce) }),
    };
    cx.output.answer(answer);
    Ok(())
}

/// Answers a limited token, to which a key is cancelled once none of its handlers can use it.
pub fn recall_within(
    cx: &mut Context,
    (entity, key): (Entity, KeyId),
    nonce: Seal,
    reach: &Reach,
) -> Result<(), Halt> {
    ensure(reach.is_intact(), DAMAGED_REACH)?;
    let answer = match cx.tables.key_row(&entity, key)? {
        Some(row) if row.bars(&reach.handlers) => {
            Answer::Barred(Barred { id: key.id, question: nonce })
        }
        Some(KeyRow::Ended(conclusion, handler, _))
            if conclusion.end != End::Cancelled
                && !handler.is_some_and(|it| reach.handlers.contains(&it)) =>
        {
            Answer::OutOfReach(key.id)
        }
        _ => return Ok(recall(cx, entity, key, nonce)?),
    };
    cx.output.answer(answer);
    Ok(())
}

/// The handler is compared too, as a caller can make a request that has another's seal.
pub fn repeat(
    cx: &mut Context,
    (entity, key): (Entity, KeyId),
    request: Seal,
    (handler, token): (HandlerId, Option<HandlerId>),
) -> Result<(), Damaged> {
    let answer = match cx.tables.key_row(&entity, key)? {
        Some(row) if row.bars_request(handler, token) => {
            Answer::Barred(Barred::of_request(key.id, request, handler))
        }
        Some(KeyRow::Ended(conclusion, used_by, _)) => {
            let is_own = conclusion.request == request && used_by.is_none_or(|it| it == handler);
            match is_own || conclusion.end == End::Cancelled {
                true => concluded(cx, entity, key, conclusion)?,
                false => Answer::Taken(Taken { id: key.id, request, handler }),
            }
        }
        Some(KeyRow::Barred(_)) if !is_closed(cx, key)? => Answer::NoRepeat(key.id),
        _ => return recall(cx, entity, key, Seal::default()),
    };
    cx.output.answer(answer);
    Ok(())
}

pub fn exempt(cx: &mut Context, request: &Request) -> Result<(), Halt> {
    ensure(request.is_intact(), "a damaged request")?;
    let (entity, key) = (&request.subject.entity, request.subject.key_id());
    ensure(cx.layout().owns(entity), "another shard's entity")?;
    if let Some(KeyRow::Barred(bar)) = cx.tables.key_row(entity, key)?
        && !bar.handlers.contains(&HandlerId::of(&request.handler))
        && !cx.tables.has_expired(key)?
        && handler_underway(cx, entity, key.id)?.is_none()
    {
        cx.tables.put_bar(entity, key, &Bar { exempt: request.subject.seal, ..bar })?;
    }
    Ok(())
}

/// Answers a recall or a cancellation with the outcome that its key has under the spelling `padded`.
pub fn recall_padded(cx: &mut Context, entity: Entity, padded: &Name) -> Result<(), Halt> {
    let stored = cx.tables.conclusion(&entity, KeyId::of(&entity, padded))?;
    let stored = stored.ok_or(Halt::Void("a recall of no padded key"))?;
    let key = KeyId::of(&entity, padded.trim_matches(' '));
    let answer = concluded(cx, entity, key, stored)?;
    cx.output.answer(answer);
    Ok(())
}

fn concluded(
    cx: &mut Context,
    entity: Entity,
    key @ KeyId { id, date }: KeyId,
    mut conclusion: Conclusion,
) -> Result<Answer, Damaged> {
    if conclusion.end == End::Cancelled && cx.tables.is_lost(id)? {
        return Ok(Answer::Expired(Expired { key }));
    }
    if cx.entry.version >= Version::DELETIONS && cx.tables.is_deleted(&entity)? {
        deletion::erase_reply(&mut conclusion);
    }
    let root = entity.shard(cx.entry.shape.shards);
    let sends = sends::progress(cx.tables, root, &conclusion)?;
    Ok(Answer::Concluded(entity, date, Concluded { id, conclusion, sends }))
}

/// A cancelled key has an ID row like any other, so whatever keeps an ID from running twice keeps
/// this one from running at all: through failovers, splits, backups and restores.
///
/// That of a limited token comes with its nonce and its handlers.
pub fn cancel(
    cx: &mut Context,
    cancellation: Cancellation,
    limited: Option<(Seal, &Reach)>,
) -> Result<(), Halt> {
    ensure(limited.is_none_or(|(_, reach)| reach.is_intact()), DAMAGED_REACH)?;
    ensure(cancellation.is_intact(), "a damaged cancellation")?;
    let (key @ KeyId { id, .. }, entity) = (cancellation.key_id(), cancellation.entity);
    ensure(cx.layout().owns(&entity), "another shard's entity")?;
    if let Some((nonce, reach)) = limited
        && cx.tables.key_row(&entity, key)?.is_some_and(|it| it.is_cancelled_by(reach))
    {
        return recall_within(cx, (entity, key), nonce, reach);
    }
    if let Some((_, reach)) = limited
        && handler_underway(cx, &entity, id)?.is_some_and(|it| !reach.covers(&it))
    {
        cx.output.answer(Answer::OutOfReach(id));
        return Ok(());
    }
    if is_suspended(cx, &entity, id)? {
        let slot = cx.tables.open(&UncancelledKey(&entity))?;
        cx.tables.replace(&slot, Some(&Uncancelled { entity }));
        cx.output.answer(Answer::Underway(Underway { id }));
        return Ok(());
    }
    let mut delegation = cx.tables.open(&DelegationKey(id))?;
    if let Some(row) = &mut delegation.row {
        row.is_uncancelled = true;
        cx.tables.save(&delegation);
        cx.output.answer(Answer::Underway(Underway { id }));
        return Ok(());
    }

    if let Some((nonce, reach)) = limited {
        bar(cx, (&entity, key), reach)?;
        return recall_within(cx, (entity, key), nonce, reach);
    }
    end_for_all(cx, &entity, key)?;
    Ok(recall(cx, entity, key, Seal::default())?)
}

/// Keeps every request from a key, unless it has ended or expired.
pub fn end_for_all(cx: &mut Context, entity: &Entity, key: KeyId) -> Result<(), Damaged> {
    if cx.tables.conclusion(entity, key)?.is_none() && !cx.tables.has_expired(key)? {
        let conclusion = Conclusion::cancelled(cx.tables.clear_strikes(key.id)?);
        cx.tables.insert_conclusion(cx.entry.version, (entity, key), None, &conclusion)?;
        cx.output.denied.push(Denial { entity: entity.clone(), key });
        if cx.tables.is_in_doubt(key)? {
            lost_keys::note_as_lost(cx, entity, key.id)?;
        }
    }
    Ok(())
}

/// Keeps this token and its handlers from a key, unless it has ended or expired, or may have run in lost
/// commits. Nothing says which handler ran then, so it may have been one of these, or another's.
///
/// The key's divergences stay, as they may be those of another handler's request.
fn bar(cx: &mut Context, (entity, key): (&Entity, KeyId), reach: &Reach) -> Result<(), Damaged> {
    let mut handlers = match cx.tables.key_row(entity, key)? {
        _ if cx.tables.has_expired(key)? || cx.tables.may_have_run(key)? => {
            return Ok(());
        }
        Some(KeyRow::Ended(..)) => return Ok(()),
        Some(KeyRow::Barred(bar)) => bar.handlers,
        None => Vec::new(),
    };
    handlers.retain(|it| !reach.handlers.contains(it) && *it != reach.token);
    handlers.extend(reach.handlers.iter().chain([&reach.token]));
    cx.output.denied.push(Denial { entity: entity.clone(), key });
    // The request that was exempt may be of one of these.
    cx.tables.put_bar(entity, key, &Bar { handlers, ..Bar::default() })
}

pub fn unpad(cx: &mut Context, request: &Request, padded: &Name) -> Result<(), Halt> {
    let subject = &request.subject;
    let is_padding = subject.idempotency_key().is_some_and(|it| it == padded.trim_matches(' '));
    ensure(request.is_intact() && is_padding, "a damaged request")?;
    ensure(cx.layout().owns(&subject.entity), "another shard's entity")?;
    let stored = cx.tables.conclusion_under(padded, request)?;
    let stored = stored.ok_or(Halt::Void("a repeat of no invocation"))?;
    let (entity, key) = (&subject.entity, subject.key_id());
    if cx.tables.conclusion(entity, key)?.is_none() && !is_suspended(cx, entity, key.id)? {
        let conclusion = Conclusion { request: subject.seal, ..stored };
        let handler = Some(HandlerId::of(&request.handler));
        cx.tables.insert_conclusion(cx.entry.version, (entity, key), handler, &conclusion)?;
    }
    Ok(())
}

/// The time is that of two machines, and the policy is the replica's own. So nothing that is wrong with
/// the leader can expire a key more than [`CLOCK_SKEW`] early.
pub fn expire(cx: &mut Context, floor: Date, time: WitnessedTime) -> Result<(), Halt> {
    let keep_s = cx.tables.key_window()?.keep_s;
    let is_due = time.get().is_some_and(|now| floor <= Date::of(now).minus(keep_s));
    ensure(is_due, "keys that have time left")?;
    Ok(cx.tables.expire_keys(floor)?)
}

/// The rows that the backup has stay for their time, and go on answering repeats.
pub fn refuse_lost(
    cx: &mut Context,
    timeline: TimelineId,
    time: WitnessedTime,
) -> Result<(), Halt> {
    let now = time.get().filter(|_| cx.entry.is_restored);
    let now = now.ok_or(Halt::Void("a refusal of keys that no restore has lost"))?;
    let window = cx.tables.key_window()?;
    if window.restored_as != Some(timeline) {
        let floor = window.floor.max(floor_after_restore(now));
        cx.tables.set_key_window(KeyWindow { floor, restored_as: Some(timeline), ..window })?;
    }
    Ok(())
}

/// A call that is lost whole leaves nothing behind, so only its key's date can keep it from paying again.
pub fn refuse_lost_in_recovery(cx: &mut Context, time: WitnessedTime) -> Result<(), Halt> {
    let slot = cx.tables.open(&LostKeysKey)?;
    let now = slot.row.and(time.get());
    let now = now.ok_or(Halt::Void("a refusal of keys that no recovery has lost"))?;
    cx.tables.delete(&slot);
    let window = cx.tables.key_window()?;
    let floor = window.floor.max(floor_after_restore(now));
    Ok(cx.tables.set_key_window(KeyWindow { floor, ..window })?)
}

/// A date after that of every key which a cluster can have taken before `now`. That cluster's time may
/// have been ahead of the true one, and `now` may be behind it.
pub fn floor_after_restore(now: Timestamp) -> Date {
    Date::of(now + KEY_LEAD + 2 * CLOCK_SKEW).plus(1)
}

fn is_suspended(cx: &mut Context, entity: &Entity, id: InvocationId) -> Result<bool, Damaged> {
    Ok(suspended_handler(cx, entity, id)?.is_some())
}

fn suspended_handler(
    cx: &mut Context,
    entity: &Entity,
    id: InvocationId,
) -> Result<Option<Name>, Damaged> {
    let suspended = cx.tables.hold(entity)?.and_then(|hold| hold.suspended);
    Ok(suspended.filter(|it| it.request.subject.id() == id).map(|it| it.request.handler))
}

/// The handler of an invocation that has logged a step, and has yet to end.
pub(crate) fn handler_underway(
    cx: &mut Context,
    entity: &Entity,
    id: InvocationId,
) -> Result<Option<Name>, Damaged> {
    let delegated = cx.tables.get(&DelegationKey(id))?.map(|it| it.request.handler);
    Ok(delegated.or(suspended_handler(cx, entity, id)?))
}
