//! What a crew is given for an atomic call, and what it returns.
//!
//! One crew runs a handler together with all the handlers that it calls. The states of the other
//! entities are on its tape, as [`Loans`]. A handler that calls one which is not there ends with
//! [`Ending::Borrow`], and runs again once its shard has borrowed that entity. Otherwise it ends with
//! a [`Joint`] outcome, which is logged as one turn.

pub mod loan;
pub mod search;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::outcome::{Ending, Outcome};
use crate::request::{Origin, Purpose, Record, RecordRef, Request, Subject};
use crate::stream::Epoch;
use crate::tape::{Event, Observed, Tape};
use crate::{Entity, InvocationId, Name, Seal, ShardId, Timestamp, codec};

/// The first byte of an encoded [`Outcome`] whose ending is [`Ending::Joint`].
pub const JOINT_TAG: u8 = 12;

/// An entity with its state, or with none if it was never written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntityState {
    pub entity: Entity,
    pub record: Option<Record>,
}

impl EntityState {
    pub fn is_intact(&self) -> bool {
        self.record.as_ref().is_none_or(|record| record.is_intact(&self.entity))
    }
}

/// The borrowed entities that a handler may call. They are the first event after its prelude.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loans {
    pub states: Vec<EntityState>,
    /// The handlers that an operator has paused, as `type/handler`. Only a copy knows which are called.
    pub paused: Vec<Name>,
}

impl Loans {
    /// `tape` has no events but those of a prelude.
    pub fn put_on(&self, tape: &mut Tape) {
        tape.events.push(self.to_event());
    }

    /// Empty if the tape has none, or they are malformed.
    pub fn on(tape: &Tape) -> Self {
        match tape.events.get(tape.prelude_len()).map(|event| &event.observed) {
            Some(Observed::Lent(encoded)) => codec::decode(encoded).unwrap_or_default(),
            _ => Self::default(),
        }
    }

    fn to_event(&self) -> Event {
        // It answers no call, and does not move the clock.
        let (call, asked, at) = (u32::MAX, Seal::default(), Timestamp::default());
        Event::new(call, asked, at, Observed::Lent(codec::encode(self)))
    }
}

/// What a handler must have on its tape before it can end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    /// Those that it has used so far, and those that it lacks.
    pub entities: Vec<Entity>,
    /// Its next run must draw the same random numbers, or it might call other entities every time.
    pub seed: [u8; 16],
}

/// The outcome of a handler and of all that it has called.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joint {
    /// The state in which it leaves the entity whose run it is in, if it has changed that. It comes
    /// first, so that it is [found](crate::encoded_record::written_by) as quickly as a commit's.
    pub written: Option<Record>,
    /// The seal of each borrowed state that it depends on. Every replica compares them with its own.
    pub read: Vec<(Entity, Seal)>,
    /// The calls that commit, in the order in which they ended. None, unless the caller commits.
    pub parts: Vec<Part>,
    /// The caller's own commit, decline or failure.
    pub own: Part,
}

/// What one handler of an atomic call did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub subject: Subject,
    /// An encoded [`Outcome`], as that of a handler which makes no call.
    pub outcome: Bytes,
}

impl Joint {
    /// `None` unless this encoded outcome is a joint one.
    pub fn of(outcome: &[u8]) -> Option<Self> {
        let outcome = Some(outcome).filter(|it| it.first() == Some(&JOINT_TAG))?;
        let Ending::Joint(joint) = codec::decode::<Outcome>(outcome).ok()?.ending else {
            return None;
        };
        Some(*joint)
    }

    /// The callees' parts, and then the caller's.
    pub fn all_parts(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().chain([&self.own])
    }
}

impl Part {
    /// The request for the call with this number, among all those of the invocation `caller`. Its ID
    /// is the same in every run, so the keys of its effects are too.
    pub fn request(
        caller: InvocationId,
        number: u32,
        (to, handler): (Entity, &str),
        body: Bytes,
    ) -> Request {
        let hash = u128::from_le_bytes(crate::seal::unique(&(1u8, caller, number)));
        let (epoch, position) = (Epoch(hash as u64), (hash >> 64) as u64);
        // The directory makes no sends, so no send has this ID.
        let (from, purpose) = (ShardId::DIRECTORY, Purpose::Plain);
        let origin = Origin::Send { from, to: from, epoch, position, purpose };
        Request::new(to, origin, handler.into(), body)
    }

    /// The state that it leaves, if it is a commit.
    pub fn record(&self) -> Option<RecordRef<'_>> {
        Outcome::record(&self.outcome)
    }
}

/// The body of a send that hands a client's invocation to a busy entity, which runs it among its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hosted {
    pub request: Request,
    /// What its first run wanted, so that the host need not find that out again.
    pub wanted: Wanted,
    /// When it first had to borrow. Of two invocations that want one entity, the older goes first.
    pub since: Timestamp,
    /// Its own entity will be lent to the host without a request.
    pub brings_loan: bool,
}

/// The borrowed states that the steps of a run have written so far.
///
/// A run's tapes are all made before its first step. Whoever runs or replays a later step brings its
/// loans up to date with this, just as it starts from the state that the step before has left.
#[derive(Default)]
pub struct Rewritten(Option<BTreeMap<Entity, Record>>);

impl Rewritten {
    /// Takes the encoded outcome of the next step.
    #[inline]
    pub fn note(&mut self, outcome: &[u8]) {
        if outcome.first() == Some(&JOINT_TAG) {
            self.note_joint(outcome);
        }
    }

    #[inline]
    pub fn update(&self, tape: &mut Tape) {
        if let Some(states) = &self.0 {
            Self::update_loans(states, tape);
        }
    }

    fn note_joint(&mut self, outcome: &[u8]) {
        for part in Joint::of(outcome).iter().flat_map(Joint::all_parts) {
            if let Some(record) = part.record() {
                self.0
                    .get_or_insert_default()
                    .insert(part.subject.entity.clone(), record.to_record());
            }
        }
    }

    fn update_loans(states: &BTreeMap<Entity, Record>, tape: &mut Tape) {
        let (mut loans, mut is_changed) = (Loans::on(tape), false);
        for EntityState { entity, record } in &mut loans.states {
            if let Some(newer) = states.get(entity) {
                (*record, is_changed) = (Some(newer.clone()), true);
            }
        }
        let at = tape.prelude_len();
        // A damaged event must not get a sound seal.
        if is_changed && tape.events[at].is_intact() {
            tape.events[at] = loans.to_event();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoded_record::written_by;
    use crate::outcome::CommitRef;

    fn state(key: &str, version: u64) -> EntityState {
        let entity = Entity::new("account", key).unwrap();
        let record = Record::new(&entity, version, 1, Timestamp(5), "{}".into());
        EntityState { entity, record: Some(record) }
    }

    fn commit(EntityState { entity, record }: EntityState) -> Part {
        let version = record.unwrap().version;
        let record = RecordRef::new(&entity, version, 1, Timestamp(5), b"{}");
        let (handler, events, result, effects) = Default::default();
        let (sends, findings) = (&Default::default(), &Default::default());
        let mut outcome = Vec::new();
        CommitRef { record, handler, events, result, sends, effects, findings }
            .encode_into(&mut outcome);
        let request = Part::request(InvocationId([0; 16]), 0, (entity, "credit"), Bytes::new());
        Part { subject: request.subject, outcome: outcome.into() }
    }

    fn encode(written: Option<Record>, parts: Vec<Part>, own: Part) -> Bytes {
        let joint = Box::new(Joint { written, read: Vec::new(), parts, own });
        codec::encode(&Outcome::new(Ending::Joint(joint), Seal(0)))
    }

    #[test]
    fn a_joint_outcome_shows_what_it_has_written_to_its_own_entity() {
        for written in [state("ann", 2).record, None] {
            let outcome = encode(written.clone(), Vec::new(), commit(state("ann", 2)));
            assert_eq!(outcome[0], JOINT_TAG);
            assert_eq!(written_by(&outcome), written.map(|it| codec::encode(&it)).as_deref());
        }
    }

    #[test]
    fn a_later_step_gets_the_last_state_that_earlier_ones_wrote() {
        let mut rewritten = Rewritten::default();
        let parts = vec![commit(state("bob", 2)), commit(state("bob", 3))];
        rewritten.note(&encode(None, parts, commit(state("ann", 8))));

        let mut tape = Tape::blank(Timestamp(9), [0; 16]);
        let states = vec![state("ann", 7), state("bob", 1), state("cy", 1)];
        Loans { states, paused: Vec::new() }.put_on(&mut tape);
        let mut damaged = tape.clone();
        rewritten.update(&mut tape);
        assert_eq!(Loans::on(&tape).states, [state("ann", 8), state("bob", 3), state("cy", 1)]);

        damaged.events[0].seal.0 ^= 1;
        rewritten.update(&mut damaged);
        assert!(tape.events[0].is_intact() && !damaged.events[0].is_intact());
    }
}
