//! Cuts of one shard, with rows that a real cluster has only for a moment or after a loss.

use bytes::Bytes;
use twinrun_keeper::image::{Content, EffectRow, Head, Stage};
use twinrun_proto::admin::EffectState;
use twinrun_proto::atomic::Part;
use twinrun_proto::atomic::loan::{Decided, LoanId, LoanStep};
use twinrun_proto::atomic::search::Decision;
use twinrun_proto::disk::Row;
use twinrun_proto::effect::{Effect, EffectKey, Findings};
use twinrun_proto::outcome::{Commit, Ending, Outcome, Outgoing};
use twinrun_proto::request::{Purpose, Record};
use twinrun_proto::slots::SlotMap;
use twinrun_proto::stream::{Epoch, PendingSend, StreamId};
use twinrun_proto::timer::TimerId;
use twinrun_proto::{BuildId, Entity, InvocationId, Seal, ShardId, codec};
use twinrun_shard::rows::{
    Key, LiveTimer, LiveTimerKey, Parked, Queued, QueuedKey, Retry, TimerKey,
};

use crate::cut::Cut;
use crate::survey::Survey;

const SHARD: ShardId = ShardId(0);

fn ann() -> Entity {
    Entity::new("account", "ann").unwrap()
}

fn row<K: Key>(key: &K, value: &K::Row) -> Row {
    Row { table: K::TABLE, key: Bytes::copy_from_slice(&key.raw()), value: codec::encode(value) }
}

/// From Ann to herself.
fn queued(purpose: Purpose, (handler, body): (&str, Bytes), parked: Option<Parked>) -> Row {
    let (from, to, handler) = (ann(), ann(), handler.into());
    let send = PendingSend {
        from,
        to,
        handler,
        body,
        purpose,
        bounce: None,
        cause: None,
        is_direct: false,
    };
    let id = StreamId { from: SHARD, to: SHARD, epoch: Epoch(1) }.at(0);
    row(&QueuedKey(id), &Queued { id, send, since: Default::default(), parked })
}

fn cut_of(rows: &[Row]) -> Cut {
    let mut survey = Survey::new(SHARD, &SlotMap::unsplit(1), None, Head::default());
    survey.note(rows).unwrap();
    Cut::check(vec![survey]).unwrap()
}

#[test]
fn a_half_done_call_that_release_0_5_listed_is_a_parked_part() {
    let parked = Some(Parked::new("half done".into(), Retry::Never));
    let rows = [queued(Purpose::Loan, ("(half done)", Bytes::new()), parked)];
    let cut = cut_of(&rows);
    let sends = cut.sends_in(Content::of(&rows[0]).unwrap()).unwrap();
    assert_eq!(Vec::from_iter(sends.iter().map(|it| it.kind)), ["part"]);
    assert_eq!(cut.sends_in_flight(), 1);
}

/// A part that waits in Ann's queue, and that does only this.
fn part_with(send: Outgoing) -> Row {
    part_that_settles(vec![send], Findings::default())
}

fn part_that_settles(sends: Vec<Outgoing>, findings: Findings) -> Row {
    let (at, handler, events, result, effects) = Default::default();
    let record = Record::new(&ann(), 2, 1, at, "{}".into());
    let commit = Commit { record, handler, events, result, sends, effects, findings };
    let outcome = codec::encode(&Outcome::new(Ending::Commit(commit), Seal(0)));
    let subject = Part::request(InvocationId([1; 16]), 1, (ann(), "capture"), "1".into()).subject;
    let decision = Decision { at, parts: 2, send: None };
    let decided = Decided { loan: LoanId(Seal(1)), base: Seal(1), decision };
    let step = LoanStep::Commit(decided, Part { subject, outcome }, BuildId(1), Default::default());
    queued(Purpose::Loan, (step.name(), codec::encode(&step)), None)
}

#[test]
fn a_fired_timer_is_in_flight_unless_a_stored_commit_or_a_part_has_cancelled_it() {
    let [id, other] = [0, 1].map(|place| TimerId::new(Seal(7), place));
    let fired = queued(Purpose::Timer(id), ("expire", "30".into()), None);
    let key = TimerKey { due: 0, set: (0, 0) };
    let live = row(&LiveTimerKey(&ann(), id), &LiveTimer::new(ann(), key));
    for (others, in_flight) in [
        (vec![], 0),
        (vec![live.clone()], 1),
        (vec![live.clone(), part_with(other.cancellation(ann()))], 1),
        (vec![live, part_with(id.cancellation(ann()))], 0),
    ] {
        let cut = cut_of(&[others, vec![fired.clone()]].concat());
        let listed = cut.sends_in(Content::of(&fired).unwrap()).unwrap().len() as u64;
        assert_eq!([listed, cut.sends_in_flight()], [in_flight; 2]);
    }
}

#[test]
fn an_effect_is_settled_once_a_part_that_settles_it_is_decided() {
    let [key, other] = [0, 1].map(|it| EffectKey::new(SHARD, InvocationId([2; 16]), it));
    for (settled, state, outcomes) in [
        (vec![(other.id, true)], EffectState::Pending, 0),
        (vec![(key.id, true)], EffectState::Settled, 1),
        (vec![(key.id, false)], EffectState::Settled, 1),
        (vec![(key.id, true), (key.id, false)], EffectState::Conflict, 1),
    ] {
        let (ordinal, service, request, timeout, on_outcome, on_orphan, memo, trace) =
            Default::default();
        let effect =
            Effect { ordinal, service, request, timeout, on_outcome, on_orphan, memo, trace };
        let open = EffectRow::new(key, (ann(), None), effect, Stage::Open, Default::default());
        let part = part_that_settles(Vec::new(), Findings { settled, ..Findings::default() });
        let cut = cut_of(&[part]);
        let (row, sends) = cut.settled(open);
        assert_eq!(row.state(), state);
        // The refund is in no state yet, so its send must be listed.
        let sends = sends.into_iter().flat_map(|it| cut.sends_in(it).unwrap());
        let sends = Vec::from_iter(sends.map(|it| (it.kind, it.effect)));
        assert_eq!(sends, vec![("outcome", Some(key.to_string())); outcomes]);
        assert!(cut.settled(row).1.is_empty(), "the outcome handler is told twice");
    }
}
