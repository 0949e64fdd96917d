//! The parts of atomic calls that were decided before a cut, and had yet to reach their entities.
//!
//! A restored cluster delivers them like any send. An export counts them as stored, so that it never
//! shows half of a call.

use std::collections::BTreeMap;

use anyhow::bail;
use twinrun_keeper::image::{Content, EffectRow, Queued, Stage, Timer};
use twinrun_proto::atomic::Part;
use twinrun_proto::atomic::loan::LoanStep;
use twinrun_proto::effect::{EffectKey, Salt};
use twinrun_proto::outcome::{Commit, Ending, Outcome, Outgoing};
use twinrun_proto::request::{Purpose, Record, Subject};
use twinrun_proto::stream::{Epoch, PendingSend, StreamId};
use twinrun_proto::timer::TimerId;
use twinrun_proto::{Entity, Name, ShardId, codec};
use twinrun_shard::call_search::step_with_part;
use twinrun_shard::rows::{DecidedEffect, DecidedEffectKey, TimerKey, TimerName};

#[derive(Clone)]
pub struct Decided {
    subject: Subject,
    commit: Commit,
    cause: Option<Name>,
}

impl Decided {
    /// The part that this send carries, if it carries one.
    pub fn in_send(send: &PendingSend) -> anyhow::Result<Option<Self>> {
        // The line that lists a half-done call has the purpose of a step, and is none.
        let step = step_with_part(send);
        let Some((_, Part { subject, outcome })) = step.as_ref().and_then(LoanStep::commit) else {
            return Ok(None);
        };
        let Ending::Commit(commit) = codec::decode::<Outcome>(outcome)?.ending else {
            bail!("a part of an atomic call is not a commit");
        };
        Ok(Some(Self { subject: subject.clone(), commit, cause: send.cause.clone() }))
    }

    /// What it adds to the number of entities. A delegated deletion's part leaves a tombstone, and no
    /// part follows one, as a deleted entity turns away clients and calls.
    pub(crate) fn added_entities(&self) -> i64 {
        i64::from(!self.commit.record.is_tombstone()) - i64::from(self.version() > 1)
    }

    /// The timers that it cancels.
    pub fn cancels(&self) -> impl Iterator<Item = TimerName> {
        let ids = self.commit.sends.iter().filter_map(Outgoing::cancelled_timer);
        ids.map(|id| TimerName::new(self.entity(), id))
    }

    /// The sends, timers and effects that it will issue, in a cluster founded with `roots` shards.
    /// A later part may cancel such a timer.
    pub fn issues(&self, salt: Salt, roots: u16) -> impl Iterator<Item = Content> {
        // Every field is named, so that the compiler asks about a new one. A cut shows no history or
        // reply, and `settle` takes the findings.
        let Commit { record, sends, effects: _, handler: _, events: _, result: _, findings: _ } =
            &self.commit;
        let (from, at) = (&self.subject.entity, record.at);
        let sends = sends.iter().cloned().enumerate();
        let sends =
            sends.filter(|(_, it)| it.cancelled_timer().is_none()).map(move |(place, send)| {
                let (from, cause) = (from.clone(), self.cause.clone());
                if let Some(delay) = send.delay {
                    let key = TimerKey { due: (at + delay).0, set: (0, 0) };
                    let id =
                        send.is_timer_of(&from).then(|| TimerId::new(self.subject.seal, place));
                    return Content::Timer(Timer { key, from, send, cause, id });
                }
                let Outgoing { to, handler, body, bounce, delay: _ } = send;
                let (purpose, bounce) = Outgoing::purpose_of(bounce.as_deref());
                let (bounce, is_direct) = (bounce.map(Into::into), false);
                let send =
                    PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct };
                self.unsent(send)
            });
        sends.chain(self.effects(salt, roots).map(|row| Content::Effect(Box::new(row))))
    }

    pub fn effects(&self, salt: Salt, roots: u16) -> impl Iterator<Item = EffectRow> {
        let Self { subject, commit, cause } = self;
        commit.effects.iter().cloned().map(move |effect| {
            let key = EffectKey::new(subject.entity.shard(roots), subject.id(), effect.ordinal);
            let issuer = (subject.entity.clone(), subject.idempotency_key().cloned());
            let row =
                EffectRow::new(key.salted(salt), issuer, effect, Stage::Open, commit.record.at);
            EffectRow { cause: cause.clone().or(row.cause), ..row }
        })
    }

    pub fn settles_any(&self) -> bool {
        !self.commit.findings.settled.is_empty()
    }

    /// Applies its handler's settlements of this effect. Returns the send that tells the outcome handler.
    pub(crate) fn settle(&self, row: &mut EffectRow) -> Option<Content> {
        let (at, mut is_told) = (self.commit.record.at, false);
        for &(id, performed) in &self.commit.findings.settled {
            is_told |= id == row.key.id && row.anticipate_settlement(performed, at);
        }
        is_told.then(|| {
            self.unsent(PendingSend {
                from: row.entity.clone(),
                to: row.entity.clone(),
                handler: row.effect.on_outcome.clone(),
                // An export shows no input of an outcome.
                body: Default::default(),
                purpose: Purpose::Outcome(row.key),
                bounce: None,
                cause: row.cause.clone(),
                is_direct: false,
            })
        })
    }

    /// One of the sends that it will make. That has no position yet, and an export shows none.
    fn unsent(&self, send: PendingSend) -> Content {
        let id = StreamId { from: ShardId(0), to: ShardId(0), epoch: Epoch(0) }.at(0);
        Content::Queued(Box::new(Queued { id, send, since: self.commit.record.at, parked: None }))
    }

    pub(crate) fn version(&self) -> u64 {
        self.commit.record.version
    }

    /// The same effects, as a restore names them to their shard.
    pub fn effects_to_doubt(&self, salt: Salt, roots: u16) -> impl Iterator<Item = DecidedEffect> {
        self.effects(salt, roots).map(|EffectRow { key, entity, effect, issued, .. }| {
            let issued_as = DecidedEffectKey(self.subject.id(), effect.ordinal);
            DecidedEffect { entity, issued_as, key, issued }
        })
    }

    pub fn entity(&self) -> &Entity {
        &self.subject.entity
    }
}

/// The state in which these parts leave each of their entities.
pub fn newest_states<'a>(parts: impl Iterator<Item = &'a Decided>) -> BTreeMap<Entity, Record> {
    let mut parts: Vec<_> = parts.collect();
    parts.sort_by_key(|part| part.commit.record.version);
    let mut states = BTreeMap::new();
    states
        .extend(parts.iter().map(|part| (part.subject.entity.clone(), part.commit.record.clone())));
    states
}

/// Whether a cut lists such a send as one in flight. Of the steps of calls, it lists only a part that is
/// parked, which follows a commit that is lost and so does not count as stored.
pub(crate) fn is_listed(purpose: Purpose, is_parked: bool) -> bool {
    !purpose.is_step_of_call() || purpose == Purpose::Loan && is_parked
}
