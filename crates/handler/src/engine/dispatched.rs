//! Reads the runs of a dispatch where they lie.
//!
//! The frontend only finds where each run starts. A step is decoded when its handler is about to
//! run, on that thread, and its body and its state stay slices of the dispatch.

use std::sync::Arc;

use bytes::Bytes;
use twinrun_proto::cursor::Cursor;
use twinrun_proto::limits::STAMP_LIFE;
use twinrun_proto::request::{Origin, Purpose, Record, RecordRef, Request, Subject};
use twinrun_proto::stream::Epoch;
use twinrun_proto::worker::{Dispatch, Runs, Step, StepSpec};
use twinrun_proto::{Entity, Moment, Now, Seal, Timestamp, codec};

use crate::invocation::Seals;

/// Where each run starts in the encoding, or `None` if that is malformed.
pub(super) fn starts(runs: &Runs) -> Option<Vec<u32>> {
    let mut rest = Cursor(&runs.encoded);
    let mut starts = Vec::with_capacity(rest.0.len().min(runs.count as usize));
    for _ in 0..runs.count {
        starts.push((runs.encoded.len() - rest.0.len()).try_into().ok()?);
        for _ in 0..read_head(&mut rest)?.1 {
            StepRef::read(&mut rest)?;
        }
    }
    rest.0.is_empty().then_some(starts)
}

/// The entity of the run that starts here.
pub(super) fn entity(runs: &Runs, start: u32) -> Option<Entity> {
    let mut rest = Cursor(&runs.encoded[start as usize..]);
    read_head(&mut rest).filter(|(_, steps)| *steps > 0).and_then(|_| rest.decode())
}

/// The steps of one run that have not started.
pub(super) struct DispatchedSteps {
    dispatch: Arc<Dispatch>,
    arrived: Moment,
    run: u32,
    next: u32,
    count: u32,
    unread_bytes: usize,
}

impl DispatchedSteps {
    /// Also gives the state that the run was dispatched with.
    #[inline]
    pub fn new(
        dispatch: Arc<Dispatch>,
        arrived: Moment,
        run: u32,
        start: u32,
    ) -> Option<(Self, Option<Record>)> {
        let encoded = &dispatch.runs.encoded;
        let mut rest = Cursor(&encoded[start as usize..]);
        let (record, count) = read_head(&mut rest)?;
        let record = record.map(|RecordRef { version, schema, at, value, seal }| Record {
            version,
            schema,
            at,
            value: encoded.slice_ref(value),
            seal,
        });
        let unread_bytes = rest.0.len();
        Some((Self { dispatch, arrived, run, next: 0, count, unread_bytes }, record))
    }

    /// Whether the dispatch's clock reading is still fit to give a handler.
    pub fn is_fresh(&self, now: Now) -> bool {
        now.moment - self.arrived <= STAMP_LIFE && self.dispatch.stamp.clock.is_near(now.wall)
    }

    pub fn is_empty(&self) -> bool {
        self.next == self.count
    }

    #[inline]
    pub fn take(&mut self) -> Option<(Step, Seals)> {
        if self.is_empty() {
            return None;
        }
        let Dispatch { stamp, runs: Runs { encoded, .. }, .. } = &*self.dispatch;
        let mut rest = Cursor(&encoded[encoded.len() - self.unread_bytes..]);
        let step = StepRef::read(&mut rest)?;
        let completed = stamp.complete(self.run, self.next, step.decode(encoded)?);
        (self.next, self.unread_bytes) = (self.next + 1, rest.0.len());
        Some((completed, step.seals()))
    }
}

/// A run's state, and how many steps follow.
#[inline(always)]
fn read_head<'a>(from: &mut Cursor<'a>) -> Option<(Option<RecordRef<'a>>, u32)> {
    let record = match from.flag()? {
        false => None,
        true => Some(RecordRef {
            version: from.varint()?,
            schema: from.varint()?.try_into().ok()?,
            at: Timestamp(from.word()?),
            value: from.bytes()?,
            seal: Seal(from.word()?),
        }),
    };
    Some((record, from.count()?.try_into().ok()?))
}

/// An encoded [`StepSpec`], in pieces.
struct StepRef<'a> {
    /// The encoding of the entity, the origin and the seal.
    subject: &'a [u8],
    origin: OriginRef<'a>,
    seal: Seal,
    /// The encoding of the handler and the body.
    call: &'a [u8],
    body: &'a [u8],
    trace: Option<&'a str>,
    tape: Option<&'a [u8]>,
    resumed: bool,
}

enum OriginRef<'a> {
    Client { key: &'a str },
    Other(Origin),
}

impl<'a> StepRef<'a> {
    #[inline(always)]
    fn read(from: &mut Cursor<'a>) -> Option<Self> {
        let start = *from;
        let _entity = from.bytes()?;
        let (origin, seal) = (read_origin(from)?, Seal(from.word()?));
        let (subject, start) = (from.since(start), *from);
        let (_handler, body) = (from.bytes()?, from.bytes()?);
        let (call, trace) = (from.since(start), from.optional_text()?);
        let tape = if from.flag()? { Some(read_tape(from)?) } else { None };
        Some(Self { subject, origin, seal, call, body, trace, tape, resumed: from.flag()? })
    }

    #[inline(always)]
    fn decode(&self, within: &Bytes) -> Option<StepSpec> {
        let origin = match &self.origin {
            OriginRef::Client { key } => Origin::Client { key: (*key).into() },
            OriginRef::Other(origin) => origin.clone(),
        };
        let request = Request {
            subject: Subject {
                entity: Entity::decoded(Cursor(self.subject).text()?),
                origin,
                seal: self.seal,
            },
            handler: Cursor(self.call).text()?.into(),
            body: within.slice_ref(self.body),
            trace: self.trace.map(Box::from),
        };
        let tape = self.tape.map(codec::decode).transpose().ok()?;
        Some(StepSpec { request, tape, resumed: self.resumed })
    }

    #[inline(always)]
    fn seals(&self) -> Seals {
        let named = &self.subject[..self.subject.len() - size_of::<Seal>()];
        let sealed = |out: &mut Vec<u8>| [named, self.call].iter().for_each(|it| out.extend(*it));
        let due = match self.origin {
            OriginRef::Other(Origin::Query { .. }) => {
                Request::seal_of_encoded_query(named, self.call)
            }
            _ => codec::with_written(sealed, Seal::of_bytes),
        };
        Seals { is_intact: due == self.seal, subject: Seal::of_bytes(self.subject) }
    }
}

#[inline(always)]
fn read_origin<'a>(from: &mut Cursor<'a>) -> Option<OriginRef<'a>> {
    Some(match from.varint()? {
        0 => OriginRef::Client { key: from.text()? },
        1 => OriginRef::Other(Origin::Send {
            from: from.shard()?,
            to: from.shard()?,
            epoch: Epoch(from.word()?),
            position: from.varint()?,
            purpose: from.decode::<Purpose>()?,
        }),
        2 => OriginRef::Other(Origin::Query { nonce: Seal(from.word()?) }),
        _ => return None,
    })
}

/// Passes over a [`Tape`](twinrun_proto::tape::Tape), and gives its encoding.
fn read_tape<'a>(from: &mut Cursor<'a>) -> Option<&'a [u8]> {
    const DONE: u64 = 2;
    const ATTEMPT: u64 = 4;
    let start = *from;
    let (_began, _turn, _seed) = (from.word()?, from.word()?, [from.word()?, from.word()?]);
    let _prelude: Option<u32> = from.decode()?;
    for _ in 0..from.count()? {
        let (_call, _asked, _at) = (from.varint()?, from.word()?, from.word()?);
        match from.varint()? {
            DONE => {}
            ATTEMPT => _ = (from.bytes()?, from.flag()?),
            _ => _ = from.bytes()?,
        }
        let _seal = from.word()?;
    }
    Some(from.since(start))
}

#[cfg(test)]
mod tests {
    use twinrun_proto::effect::{EffectId, EffectKey};
    use twinrun_proto::outcome::AttemptId;
    use twinrun_proto::tape::{Event, Observed, Tape};
    use twinrun_proto::worker::{Run, Stamp};
    use twinrun_proto::{BuildId, InvocationId, NodeId, ShardId};

    use super::*;

    /// One of each variant. The `match` stops compiling when there is a new one to read.
    fn observations() -> impl Iterator<Item = Observed> {
        std::iter::successors(Some(Observed::Answer("a".into())), |latest| match latest {
            Observed::Answer(_) => Some(Observed::NoAnswer("b".repeat(200))),
            Observed::NoAnswer(_) => Some(Observed::Done),
            Observed::Done => Some(Observed::NotSent("c".into())),
            Observed::NotSent(_) => Some(Observed::Attempt { answer: "d".into(), is_sole: true }),
            Observed::Attempt { .. } => Some(Observed::Inconclusive("e".into())),
            Observed::Inconclusive(_) => Some(Observed::Lent("f".into())),
            Observed::Lent(_) => Some(Observed::Shared("g".into())),
            Observed::Shared(_) => None,
        })
    }

    fn runs() -> Vec<Run> {
        let entity = Entity::new("account", "änn").unwrap();
        let effect = EffectKey { shard: ShardId(300), id: EffectId::new(InvocationId([1; 16]), 2) };
        let (from, to, epoch, position) = (ShardId(1), ShardId(300), Epoch(9), 1 << 40);
        let sends = [Purpose::Plain, Purpose::Bounce, Purpose::Repair(effect)]
            .map(|purpose| Origin::Send { from, to, epoch, position, purpose });
        let request =
            |origin| Request::new(entity.clone(), origin, "pay".into(), "1".repeat(200).into());
        let asked = request(Origin::Client { key: "ké".repeat(20).into() });
        let events = observations().map(|it| Event::new(200, Seal(1), Timestamp(2), it)).collect();
        let tape = Tape { prelude: Some(200), events, ..Tape::blank(Timestamp(7), [3; 16]) };
        let steps = vec![
            Step { request: asked.clone(), tape, resumed: true }.into(),
            StepSpec::fresh(Request { trace: Some("trace".into()), ..asked.clone() }),
            StepSpec::fresh(Request { body: Bytes::new(), ..asked }),
        ];
        let record = Some(Record::new(&entity, 300, 200, Timestamp(5), "{}".into()));
        let sent = sends.map(|origin| StepSpec::fresh(request(origin))).into();
        vec![
            Run { record, steps },
            Run { record: None, steps: vec![] },
            Run { record: None, steps: sent },
        ]
    }

    #[test]
    fn runs_read_in_place_as_the_codec_decodes_them() {
        let attempt = AttemptId { shard: ShardId(0), term: 1, number: 1 };
        let stamp = Stamp { clock: Timestamp(9), seed: [5; 16], salt: Default::default() };
        let dispatch = Arc::new(Dispatch::new(attempt, BuildId(0), stamp, NodeId(1), runs()));
        let starts = starts(&dispatch.runs).unwrap();
        assert_eq!(starts.len(), 3);
        for ((index, run), start) in (0..).zip(runs()).zip(starts) {
            let first = run.steps.first().map(|step| step.request.subject.entity.clone());
            assert_eq!(entity(&dispatch.runs, start), first);
            let (mut steps, record) =
                DispatchedSteps::new(dispatch.clone(), Moment(0), index, start).unwrap();
            assert_eq!(record, run.record);
            for (at, spec) in (0..).zip(run.steps) {
                let seals = Seals::of(&spec.request);
                assert_eq!(steps.take(), Some((stamp.complete(index, at, spec), seals)));
            }
            assert!(steps.is_empty() && steps.take().is_none());
        }
    }

    /// Alone, because the next event's first varint could swallow a byte that was left unread.
    #[test]
    fn a_tape_is_passed_over_exactly_whatever_its_last_event() {
        for observed in observations() {
            let events = vec![Event::new(0, Seal(1), Timestamp(2), observed)];
            let encoded = codec::encode(&Tape { events, ..Tape::blank(Timestamp(7), [3; 16]) });
            assert_eq!(read_tape(&mut Cursor(&encoded)), Some(&encoded[..]));
        }
    }

    #[test]
    fn runs_that_are_cut_short_or_miscounted_are_malformed() {
        let Runs { count, encoded } = runs().into();
        for length in 0..encoded.len() {
            assert_eq!(starts(&Runs { count, encoded: encoded.slice(..length) }), None);
        }
        for count in [count - 1, count + 1, u32::MAX] {
            assert_eq!(starts(&Runs { count, encoded: encoded.clone() }), None);
        }
    }
}
