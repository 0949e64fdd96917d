//! Reads the runs of a dispatch where they lie.
//!
//! The frontend only finds where each run starts. A step is decoded when its handler is about to
//! run, on that thread, and its body and its state stay slices of the dispatch.

use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use twinrun_proto::cursor::{Cursor, as_text};
use twinrun_proto::limits::STAMP_LIFE;
use twinrun_proto::request::{Origin, Purpose, Record, RecordRef, Request, Subject};
use twinrun_proto::request_tail::TailRef;
use twinrun_proto::shared::SharedTable;
use twinrun_proto::stream::Epoch;
use twinrun_proto::worker::{Dispatch, Runs, Step};
use twinrun_proto::{Entity, Moment, Now, Seal, ShardId, codec, encoded_record};

use super::LinkId;
use crate::invocation::{Role, Seals};

/// A dispatch, as it came to this worker.
pub(super) struct Received {
    pub dispatch: Arc<Dispatch>,
    pub link: LinkId,
    pub role: Role,
    pub shared: SharedTable,
    pub arrived: Moment,
}

pub(super) struct DispatchedRun {
    pub of: Arc<Received>,
    pub index: u32,
    /// Where it starts in the encoding of the runs.
    pub start: u32,
}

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
    of: Arc<Received>,
    run: u32,
    next: u32,
    count: u32,
    /// Where the next step starts in the encoding.
    start: usize,
}

impl DispatchedSteps {
    /// Also sets `record` to the state that the run was dispatched with.
    #[inline]
    pub fn new(
        DispatchedRun { of, index, start }: DispatchedRun,
        record: &mut Option<Record>,
    ) -> Option<Self> {
        let encoded = &of.dispatch.runs.encoded;
        let mut rest = Cursor(&encoded[start as usize..]);
        let (stored, count) = read_head(&mut rest)?;
        *record = stored.map(|RecordRef { version, schema, at, value, seal }| Record {
            version,
            schema,
            at,
            value: encoded.slice_ref(value),
            seal,
        });
        let start = encoded.len() - rest.0.len();
        Some(Self { of, run: index, next: 0, count, start })
    }

    /// Whether the dispatch's clock reading is still fit to give a handler.
    #[inline]
    pub fn is_fresh(&self, now: Now) -> bool {
        now.moment - self.of.arrived <= STAMP_LIFE && self.of.dispatch.stamp.clock.is_near(now.wall)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.next == self.count
    }

    pub fn is_timer_next(&self) -> bool {
        let next = StepRef::read(&mut Cursor(&self.of.dispatch.runs.encoded[self.start..]));
        next.is_some_and(|it| {
            matches!(it.origin, OriginRef::Send { purpose: Purpose::Timer(_), .. })
        })
    }

    /// Decodes the next step over `step`, field by field, as a step is too large to move cheaply.
    pub fn take_into(&mut self, step: &mut Step) -> Option<Seals> {
        if self.is_empty() {
            return None;
        }
        let Dispatch { stamp, runs: Runs { encoded, .. }, .. } = &*self.of.dispatch;
        let mut rest = Cursor(&encoded[self.start..]);
        let next = StepRef::read(&mut rest)?;
        next.decode_into(&mut step.request, encoded)?;
        let tape = match next.tape {
            None => None,
            Some(tape) => stamp.dated(codec::decode(tape).ok()?, next.resumed),
        };
        step.tape = tape.unwrap_or_else(|| stamp.tape(self.run, self.next));
        step.resumed = next.resumed;
        (self.next, self.start) = (self.next + 1, encoded.len() - rest.0.len());
        Some(next.seals())
    }
}

/// A run's state, and how many steps follow.
#[inline(always)]
fn read_head<'a>(from: &mut Cursor<'a>) -> Option<(Option<RecordRef<'a>>, u32)> {
    let record = if from.flag()? { Some(encoded_record::read(from)?) } else { None };
    Some((record, from.count()?.try_into().ok()?))
}

/// An encoded [`StepSpec`](twinrun_proto::worker::StepSpec), in pieces. Its texts are checked only
/// when they are decoded.
struct StepRef<'a> {
    /// The encoding of the entity, the origin and the seal.
    subject: &'a [u8],
    entity: &'a [u8],
    origin: OriginRef<'a>,
    seal: Seal,
    /// The encoding of the handler and the body.
    call: &'a [u8],
    handler: &'a [u8],
    body: &'a [u8],
    tail: TailRef<'a>,
    tape: Option<&'a [u8]>,
    resumed: bool,
}

enum OriginRef<'a> {
    Client { key: &'a [u8] },
    Send { from: ShardId, to: ShardId, epoch: Epoch, position: u64, purpose: Purpose },
    Query { nonce: Seal },
}

impl<'a> StepRef<'a> {
    #[inline(always)]
    fn read(from: &mut Cursor<'a>) -> Option<Self> {
        let start = *from;
        let (entity, origin, seal) = (from.bytes()?, read_origin(from)?, Seal(from.word()?));
        let (subject, start) = (from.since(start), *from);
        let (handler, body) = (from.bytes()?, from.bytes()?);
        let call = from.since(start);
        let tail = TailRef::read(from)?;
        let tape = if from.flag()? { Some(read_tape(from)?) } else { None };
        let resumed = from.flag()?;
        Some(Self { subject, entity, origin, seal, call, handler, body, tail, tape, resumed })
    }

    #[inline(always)]
    fn decode_into(&self, request: &mut Request, within: &Bytes) -> Option<()> {
        let Request { subject: Subject { entity, origin, seal }, handler, body, trace, caller } =
            request;
        *entity = Entity::decoded(as_text(self.entity)?);
        *origin = match self.origin {
            OriginRef::Client { key } => Origin::Client { key: as_text(key)?.into() },
            OriginRef::Send { from, to, epoch, position, purpose } => {
                Origin::Send { from, to, epoch, position, purpose }
            }
            OriginRef::Query { nonce } => Origin::Query { nonce },
        };
        *seal = self.seal;
        *handler = as_text(self.handler)?.into();
        *body = within.slice_ref(self.body);
        *caller = self.tail.caller()?;
        *trace = match self.tail.trace {
            Some(trace) => Some(as_text(trace)?.into()),
            None => None,
        };
        Some(())
    }

    #[inline(always)]
    fn seals(&self) -> Seals {
        let named = &self.subject[..self.subject.len() - size_of::<Seal>()];
        let due = match self.origin {
            OriginRef::Query { .. } => Request::seal_of_encoded_query(named, self.call),
            _ => Seal::of_pieces([named, self.call]),
        };
        Seals { is_intact: due == self.seal, subject: Seal::of_bytes(self.subject) }
    }
}

#[inline(always)]
fn read_origin<'a>(from: &mut Cursor<'a>) -> Option<OriginRef<'a>> {
    Some(match from.varint()? {
        0 => OriginRef::Client { key: from.bytes()? },
        1 => OriginRef::Send {
            from: from.shard()?,
            to: from.shard()?,
            epoch: Epoch(from.word()?),
            position: from.varint()?,
            purpose: match () {
                () if from.skip([0]) => Purpose::Plain,
                () if from.skip([1]) => Purpose::Bouncing,
                () => decode_rare(from)?,
            },
        },
        2 => OriginRef::Query { nonce: Seal(from.word()?) },
        _ => return None,
    })
}

/// The codec gets a copy of the cursor, so that the caller's can stay in registers.
#[inline(always)]
fn decode_rare<T: DeserializeOwned>(from: &mut Cursor) -> Option<T> {
    let mut copy = *from;
    copy.decode().inspect(|_| *from = copy)
}

/// Passes over a [`Tape`](twinrun_proto::tape::Tape), and gives its encoding.
#[inline(always)]
fn read_tape<'a>(from: &mut Cursor<'a>) -> Option<&'a [u8]> {
    const DONE: u64 = 2;
    const ATTEMPT: u64 = 4;
    let start = *from;
    let (_began, _turn, _seed) = (from.word()?, from.word()?, [from.word()?, from.word()?]);
    let _prelude = if from.flag()? { Some(from.varint()?) } else { None };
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
    use twinrun_proto::token::SealedToken;
    use twinrun_proto::worker::{Run, Stamp, StepSpec};
    use twinrun_proto::{BuildId, InvocationId, NodeId, Timestamp, TokenId};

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
        let sends = [Purpose::Plain, Purpose::Bouncing, Purpose::Bounce, Purpose::Repair(effect)]
            .map(|purpose| Origin::Send { from, to, epoch, position, purpose });
        let request =
            |origin| Request::new(entity.clone(), origin, "pay".into(), "1".repeat(200).into());
        let asked = request(Origin::Client { key: "ké".repeat(20).into() });
        let events = observations().map(|it| Event::new(200, Seal(1), Timestamp(2), it)).collect();
        let tape = Tape { prelude: Some(200), events, ..Tape::blank(Timestamp(7), [3; 16]) };
        let caller = TokenId::decoded("shop:3fa9c1").map(SealedToken::new);
        let steps = vec![
            Step { request: asked.clone(), tape, resumed: true }.into(),
            StepSpec::fresh(Request { trace: Some("trace".into()), ..asked.clone() }),
            StepSpec::fresh(Request { trace: Some("trace".into()), caller, ..asked.clone() }),
            StepSpec::fresh(Request { caller, ..asked.clone() }),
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
        // Each is decoded over the last, of which nothing may remain.
        let (mut step, mut record) = (stamp.complete(0, 0, runs()[0].steps[1].clone()), None);
        for ((index, run), start) in (0..).zip(runs()).zip(starts) {
            let first = run.steps.first().map(|step| step.request.subject.entity.clone());
            assert_eq!(entity(&dispatch.runs, start), first);
            let (link, role, (shared, arrived)) = (LinkId(0), Role::Lead, Default::default());
            let of = Arc::new(Received { dispatch: dispatch.clone(), link, role, shared, arrived });
            let mut steps =
                DispatchedSteps::new(DispatchedRun { of, index, start }, &mut record).unwrap();
            assert_eq!(record, run.record);
            for (at, spec) in (0..).zip(run.steps) {
                assert_eq!(steps.take_into(&mut step), Some(Seals::of(&spec.request)));
                assert_eq!(step, stamp.complete(index, at, spec));
            }
            assert!(steps.is_empty() && steps.take_into(&mut step).is_none());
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
