//! Keeps a copy of every shared entity in every shard.
//!
//! **The rule: a shard that logs a later copy tells every other shard, on its streams and in the same
//! entry.** It does so whether it has made the write or has heard of it. Whoever may write an entity
//! makes its copy: its owner, or the host that has borrowed it.
//!
//! | Promise | Why it holds |
//! | --- | --- |
//! | A 200 waits for the spread | The call's conclusion lists a position behind the news on each stream, as it lists its sends. A direct send is [confirmed](spread) only once such positions are taken. |
//! | No reader waits for another shard | It reads its own shard's table. |
//! | Versions never go back | A shard's copies only advance. An entity runs elsewhere only through a loan or a split, and those travel on the streams behind the news. |
//! | One machine cannot supply a wrong state | Copies attest the digest of the table, and each replica has its own. |
//! | Lost commits leave no wrong copy | The shard [compares](comparison) its copies with all others'. An owner that hears of a copy which is not its state makes a later one. |
//!
//! A type is shared from its [declaration](declaration) on, whichever build writes it.

pub(crate) mod comparison;
mod declaration;
mod spread;

use twinrun_proto::atomic::Joint;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::outcome::AttemptId;
use twinrun_proto::request::{Record, RecordRef};
use twinrun_proto::shared::SharedState;
use twinrun_proto::{Entity, Seal, ShardId};

pub use self::declaration::Existing;
use self::spread::{News, learn};
pub use self::spread::{are_taken, has_spread};
pub(crate) use self::spread::{await_spread, inherit, note_adoption};
use crate::context::{Context, Halt, ensure};
use crate::entry::SharedStep;
use crate::rows::{ComparisonKey, SharedStateKey, SharingKey};
use crate::sends::{Inbox, Outbox, SharedMessage};

pub(crate) fn step(
    cx: &mut Context,
    inbox: &mut Inbox,
    outbox: &mut Outbox,
    step: SharedStep,
) -> Result<(), Halt> {
    const DAMAGED: Halt = Halt::Void("a damaged item about shared data");
    match step {
        SharedStep::Table(digest) => cx.shared.table = digest,
        SharedStep::Limit(limits) => limit_replaced(cx, limits)?,
        SharedStep::Declare(name) => declaration::declare(cx, outbox, name.open().ok_or(DAMAGED)?)?,
        SharedStep::Copy(it) => declaration::copy(cx, outbox, it.open().ok_or(DAMAGED)?)?,
        SharedStep::Copied(it) => {
            let (name, fit) = it.open().ok_or(DAMAGED)?;
            declaration::note_copied(cx, outbox, &name, fit)?
        }
        SharedStep::Compare { shards } => comparison::ask(cx, outbox, shards)?,
        SharedStep::Confirm(sends) => spread::confirm(cx, inbox, sends)?,
    }
    Ok(())
}

pub(crate) fn receive(
    cx: &mut Context,
    outbox: &mut Outbox,
    from: ShardId,
    message: SharedMessage,
) -> Result<(), Damaged> {
    match message {
        SharedMessage::News { states, types } => {
            let learned = learn(cx, outbox, Some(from), News { states, types })?;
            if comparison::is_sure_of_slots(cx)? { correct(cx, outbox, learned) } else { Ok(()) }
        }
        SharedMessage::Compare { question, digest } => {
            comparison::answer(cx, outbox, from, question, digest)
        }
        SharedMessage::Compared { question } => comparison::note_answer(cx, outbox, from, question),
    }
}

/// Checks that this attempt can have been given the table that the entry names.
#[inline]
pub(crate) fn check_table(cx: &mut Context, attempt: AttemptId) -> Result<(), Halt> {
    // A handler that asks the empty table for anything ends with nothing to log.
    if cx.shared.table == Seal::default() { Ok(()) } else { check_named_table(cx, attempt) }
}

fn check_named_table(cx: &mut Context, attempt: AttemptId) -> Result<(), Halt> {
    let digest = cx.shared.table;
    let is_given = cx.tables.shared()?.digest() == digest || {
        let replaced = cx.tables.get(&SharingKey)?.unwrap_or_default().replaced;
        replaced.get(&digest).is_some_and(|limit| attempt.number < *limit)
    };
    ensure(is_given && cx.tables.size_of(&ComparisonKey)? == 0, "a turn on other shared data")
}

fn limit_replaced(cx: &mut Context, limits: Vec<(Seal, u64)>) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&SharingKey)?;
    if let Some(sharing) = &mut slot.row {
        for (digest, limit) in limits {
            sharing.replaced.entry(digest).and_modify(|it| *it = limit.min(*it));
        }
        sharing.replaced.retain(|_, limit| *limit > 0);
    }
    cx.tables.save(&slot);
    Ok(())
}

/// For a commit that is no part of an atomic call. Returns whether its entity is shared.
#[inline]
pub(crate) fn note_commit(
    cx: &mut Context,
    outbox: &mut Outbox,
    entity: &str,
    record: RecordRef,
) -> Result<bool, Damaged> {
    let is_shared = cx.tables.is_shared(entity)?;
    if is_shared {
        publish(cx, outbox, vec![(Entity::decoded(entity), Some(record.to_record()))])?;
    }
    Ok(is_shared)
}

/// For an atomic call that is about to commit. Only its last state of each entity is copied, and all in
/// one piece. Returns whether any of its entities is shared.
#[inline]
pub(crate) fn note_call(
    cx: &mut Context,
    outbox: &mut Outbox,
    joint: &Joint,
) -> Result<bool, Damaged> {
    let mut written: Vec<(Entity, Option<Record>)> = Vec::new();
    for part in joint.all_parts() {
        if cx.tables.is_shared(part.subject.entity.as_str())? {
            written.retain(|(entity, _)| *entity != part.subject.entity);
            written.push((part.subject.entity.clone(), part.record().map(RecordRef::to_record)));
        }
    }
    if written.is_empty() { Ok(false) } else { publish(cx, outbox, written).map(|()| true) }
}

/// For an entity whose state may have changed in any other way, or whose loan has ended.
#[inline]
pub(crate) fn review(
    cx: &mut Context,
    outbox: &mut Outbox,
    entity: &Entity,
) -> Result<(), Damaged> {
    match cx.tables.is_shared(entity.as_str())? {
        true => correct(cx, outbox, vec![entity.clone()]),
        false => Ok(()),
    }
}

/// Makes the copies of these entities equal to their states, as far as this shard may write them.
fn correct(
    cx: &mut Context,
    outbox: &mut Outbox,
    mut entities: Vec<Entity>,
) -> Result<(), Damaged> {
    keep_own(cx, &mut entities)?;
    let mut states = Vec::new();
    for entity in entities {
        if !cx.tables.is_lent(entity.as_str())? {
            let record = cx.tables.record(&entity)?;
            states.push((entity, record));
        }
    }
    publish(cx, outbox, states)
}

/// Leaves those that this shard owns, and has their states fetched together.
fn keep_own(cx: &mut Context, entities: &mut Vec<Entity>) -> Result<(), Damaged> {
    entities.retain(|it| cx.layout().owns(it));
    cx.tables.require(entities.iter().map(|it| (Table::State, it.as_str().as_bytes())))
}

/// Spreads those of these states that differ from their copies.
#[cold]
fn publish(
    cx: &mut Context,
    outbox: &mut Outbox,
    written: Vec<(Entity, Option<Record>)>,
) -> Result<(), Damaged> {
    let mut states = Vec::new();
    for (entity, record) in written {
        let record = record.filter(|it| !it.is_deleted());
        let copy = cx.tables.get(&SharedStateKey(entity.as_str()))?;
        let content = |it: &Record| (it.schema, it.value.clone());
        if copy.as_ref().and_then(|it| it.record.as_ref()).map(content)
            != record.as_ref().map(content)
        {
            // By the clock, a write is later even than the copies of lost commits that it knows nothing of.
            let stamp = copy.map_or(0, |it| it.stamp + 1).max(cx.entry.at.0);
            states.push(SharedState { entity, stamp, record });
        }
    }
    learn(cx, outbox, None, News { states, types: Vec::new() }).map(drop)
}
