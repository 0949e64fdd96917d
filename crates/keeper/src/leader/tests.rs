//! What a new leader does with the many sends that an earlier one has left.

use std::time::Duration;

use twinrun_proto::admin::{AdminAnswer, Intervention, SendAction, ShardAsk};
use twinrun_proto::dated::KeyId;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::limits::{BATCH_BYTES, BODY_BYTES};
use twinrun_proto::proof::{Conclusion, End};
use twinrun_proto::request::{Origin, Purpose, Request};
use twinrun_proto::stream::{Epoch, PendingSend, StreamId};
use twinrun_proto::tape::Tape;
use twinrun_proto::{BuildId, Entity, Moment, Seal, Sealed, ShardId, Timestamp};
use twinrun_scheduler::Scheduler;
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::{Awaited, Hold, HoldKey, Parked, Queued, QueuedKey, Retry, Suspended};

use super::background::Background;
use super::budget::{Amount, Budget, Class, STARTS_IN_A_FLUSH};
use super::context::Core;
use super::effects::Effects;
use super::invocation::Invocation;
use super::operator;
use super::proposal::Proposal;
use super::queues::{Queues, Remainder, STUCK_CALLS, Suspensions};
use super::rig::{Book, keeper_with};
use super::sends::Inbox;
use super::timing::LONG_WAIT;
use super::waiting_calls::WaitingCalls;
use crate::Config;
use crate::asker::Asker;
use crate::env::Env;
use crate::out::Out;

const STREAM: StreamId = StreamId { from: ShardId(1), to: ShardId(0), epoch: Epoch(7) };

fn account(number: u64) -> Entity {
    format!("account/{number}").parse().unwrap()
}

fn payout_by_send(position: u64) -> Request {
    let StreamId { from, to, epoch } = STREAM;
    let origin = Origin::Send { from, to, epoch, position, purpose: Purpose::Plain };
    Request::new(account(position), origin, "pay".into(), "".into())
}

fn arrival(request: EncodedRequest) -> Invocation {
    Invocation::of_call(request, Asker::Nobody, Moment(0))
}

fn payout_by_call(number: u64) -> Request {
    Request::new(account(number), Origin::Client { key: "1".into() }, "pay".into(), "".into())
}

/// Each of them holds its entity, and waits for an effect.
fn holds_of(requests: impl Iterator<Item = Request>) -> Book {
    with_holds(Book::default(), requests, false)
}

fn with_holds(mut book: Book, requests: impl Iterator<Item = Request>, is_answered: bool) -> Book {
    for request in requests {
        let key = EffectKey::new(STREAM.to, request.subject.id(), 0);
        let (entity, awaits) = (
            request.subject.entity.clone(),
            (!is_answered).then_some(Awaited { key, call: 0, asked: Seal(0) }),
        );
        let (build, tape) = (BuildId(1), Tape::blank(Default::default(), [0; 16]));
        let (effects, next_ordinal) = Default::default();
        let suspended =
            Some(Box::new(Suspended { request, build, tape, awaits, effects, next_ordinal }));
        let hold = Hold { entity, suspended, orphans: Vec::new(), extras: Default::default() };
        book.insert(&HoldKey(&hold.entity), &hold);
    }
    book
}

pub(super) fn scheduler_of(env: &Env) -> Scheduler {
    let Config { node, incarnation, seed, ref faults, .. } = env.config;
    let scheduling = twinrun_scheduler::Config {
        keeper: node,
        thread: 0,
        incarnation,
        seed,
        bookings: Default::default(),
        faults: faults.clone(),
    };
    Scheduler::new(&scheduling, env.view.clone(), env.now)
}

/// Also returns how many portions that took.
pub(super) fn load(env: &Env, tables: &mut Tables) -> (Queues, (Budget, usize)) {
    let mut suspensions = Suspensions::new(tables).unwrap();
    let portions = (1..).find(|_| suspensions.read_portion(env, tables).unwrap()).unwrap();
    let mut budget = Budget::new(&env.config.tuning);
    (
        Queues::load(env, tables, (STREAM.to, 1), &mut budget, suspensions).unwrap(),
        (budget, portions),
    )
}

#[test]
fn holds_are_read_in_portions_and_none_is_missed() {
    let (env, mut state) = keeper_with(holds_of((0..10_000).map(payout_by_send)));
    let (queues, (_, portions)) = load(&env, &mut state.tables);
    assert!(portions >= 3, "they are read in {portions} steps");
    assert!((0..10_000).all(|it| queues.open.contains(payout_by_send(it).subject.id())));
}

#[test]
fn holds_that_wait_for_their_effects_give_the_first_dispatch_nothing_to_do() {
    let (env, mut state) = keeper_with(holds_of((0..3).map(payout_by_send)));
    let (queues, (budget, _)) = load(&env, &mut state.tables);
    assert_eq!(queues.next_wake(Moment(0), &budget), Moment::NEVER);
}

#[test]
fn sends_whose_holds_are_all_ready_resume_only_as_the_budget_allows() {
    let (env, mut state) =
        keeper_with(with_holds(parked_sends(), (0..3000).map(payout_by_send), true));
    let (mut queues, (mut budget, _)) = load(&env, &mut state.tables);
    let mut scheduler = scheduler_of(&env);
    for expected in [1024, 1024, 952] {
        queues.dispatch(&env, &mut budget, &mut scheduler, &mut state.tables).unwrap();
        let runs: Vec<_> = queues.runs.keys().collect();
        assert_eq!(runs.len(), expected);
        runs.into_iter().for_each(|run| drop(queues.take_run(run, &mut budget)));
    }
}

#[test]
fn suspended_sends_take_no_room_from_the_callers_of_their_handler() {
    let requests = (0..100).map(payout_by_send).chain((100..103).map(payout_by_call));
    let (env, mut state) = keeper_with(holds_of(requests));
    let (_, (budget, _)) = load(&env, &mut state.tables);
    assert_eq!((budget.aside(Class::Call).count, budget.in_use(Class::Call).count), (3, 0));
}

/// Queues a send, lets it run unless `book` has it suspended, and orders it to be bounced.
fn order_a_bounce(mut book: Book) -> (Queues, Proposal) {
    let (id, from, to, (body, cause)) = (STREAM.at(0), account(1), account(0), Default::default());
    let (handler, purpose, bounce) = ("pay".into(), Purpose::Plain, Some("refund".into()));
    let send = PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct: true };
    book.insert(&QueuedKey(id), &Queued { id, send, since: Timestamp(0), parked: None });
    let (env, mut state) = keeper_with(book);
    let tables = &mut state.tables;
    let (mut queues, proposal) = (load(&env, tables).0, Proposal::new(STREAM.to, 1));
    queues.add_stored_send(env.now.moment, tables.get(&QueuedKey(id)).unwrap().unwrap());
    queues
        .dispatch(&env, &mut Budget::new(&env.config.tuning), &mut scheduler_of(&env), tables)
        .unwrap();

    let order =
        Intervention { id, action: SendAction::Bounce, by: "ops".into(), note: "slow".into() };
    let mut core = Core { queues, budget: Budget::new(&env.config.tuning), proposal };
    ask_as_operator(&env, &mut core, tables, ShardAsk::Intervene(Sealed::new(order)));
    (core.queues, core.proposal)
}

fn ask_as_operator(env: &Env, core: &mut Core, tables: &mut Tables, ask: ShardAsk) {
    let effects = Effects::load(env, STREAM.to, 1, tables).unwrap();
    let mut background = Background::load(env, tables).unwrap();
    let out = &mut Out::new(&env.config, env.view.clone());
    let (cx, nonce) = (&mut core.context(env, tables, out), Default::default());
    operator::handle(cx, Asker::Nobody, ask, nonce, &effects, &mut background).unwrap();
}

#[test]
fn a_bounce_takes_its_send_out_of_a_run_that_never_ends() {
    let (queues, mut proposal) = order_a_bounce(Book::default());
    let run = queues.runs.values().next().expect("the send has started");
    assert_eq!((run.steps.len(), run.void_from), (0, Some(0)));
    let (entry, _) = proposal.take().pop().expect("the order is logged");
    assert!(matches!(Vec::from_iter(entry.items())[..], [Item::Intervene(_)]));
}

#[test]
fn a_bounce_is_refused_for_good_while_its_send_waits_for_an_inline_effect() {
    let (_, mut proposal) = order_a_bounce(holds_of([payout_by_send(0)].into_iter()));
    let answer = proposal.questions.pop().and_then(|(_, held)| held).expect("it is to be repeated");
    assert!(matches!(&*answer, AdminAnswer::Refused(why) if why.contains("inline effect")));
}

const PARKED: u64 = 30_000;

fn parked_sends() -> Book {
    let mut book = Book::default();
    for position in 0..PARKED {
        let (id, from, to) = (STREAM.at(position), account(0), account(position));
        let (handler, purpose, (body, bounce, cause)) =
            ("pay".into(), Purpose::Plain, Default::default());
        let send = PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct: true };
        let parked = Some(Parked::new("no".into(), Retry::Automatic));
        book.insert(&QueuedKey(id), &Queued { id, send, since: Timestamp(0), parked });
    }
    book
}

#[test]
fn many_parked_sends_are_tried_a_few_at_a_time_and_all_within_a_minute() {
    let (env, mut state) = keeper_with(parked_sends());
    let (mut queues, _) = load(&env, &mut state.tables);
    let mut inbox = Inbox::new();
    let mut tried = 0;
    for tenth in 0..600 {
        let now = env.now.moment + Duration::from_millis(100 * tenth);
        while inbox.next_wake(now) <= now {
            inbox.poll(now, &mut state.tables, &mut queues).unwrap();
        }
        // Each is for an entity of its own.
        let at_once = queues.ready_entities() - tried;
        assert!(at_once <= 1000, "{at_once} are tried at once");
        tried += at_once;
    }
    assert_eq!(tried as u64, PARKED);
}

/// Each leader lasts 5 s, and begins with the same rows.
#[test]
fn parked_sends_are_tried_within_a_minute_although_leaders_change() {
    let (env, mut state) = keeper_with(parked_sends());
    let (first, last) = (STREAM.at(0), STREAM.at(PARKED - 1));
    let mut tried = [false; 2];
    for leader in 0..12 {
        let (mut queues, mut inbox) = (load(&env, &mut state.tables).0, Inbox::new());
        for seconds in [0, 5] {
            let now = env.now.moment + Duration::from_secs(5 * leader + seconds);
            while inbox.next_wake(now) <= now {
                inbox.poll(now, &mut state.tables, &mut queues).unwrap();
            }
        }
        tried = [0, 1].map(|nth| tried[nth] || !inbox.awaits_retry([first, last][nth]));
    }
    assert!(tried[0], "none is tried");
    assert!(tried[1], "no leader tries the last");
}

#[test]
fn a_burst_starts_over_several_flushes_and_none_of_it_is_refused() {
    let (env, mut state) = keeper_with(Book::default());
    let (mut queues, (mut budget, _)) = load(&env, &mut state.tables);
    let mut waiting = WaitingCalls::default();
    let burst = 2 * STARTS_IN_A_FLUSH + 1;
    for number in 0..burst as u64 {
        let call = EncodedRequest::new(&payout_by_call(number));
        waiting.admit(&env, arrival(call), &mut queues, &mut budget).unwrap();
    }
    let mut started = vec![budget.in_use(Class::Call).count];
    while waiting.has_ready(&env, &queues, &budget) {
        assert!(waiting.poll(&env, &mut queues, &mut budget).is_empty());
        started.push(budget.in_use(Class::Call).count);
    }
    assert_eq!(started, [STARTS_IN_A_FLUSH, 2 * STARTS_IN_A_FLUSH, burst]);
}

fn query(number: u64) -> Request {
    Request::new(account(number), Origin::Query { nonce: Seal(number) }, "look".into(), "".into())
}

/// Admits 300 calls once their handler has given results of these sizes, and counts those in runs.
fn started_of_300(call: impl Fn(u64) -> Request, results: &[usize]) -> usize {
    let (env, mut state) = keeper_with(Book::default());
    let (mut queues, (mut budget, _)) = load(&env, &mut state.tables);
    let (mut waiting, mut scheduler) = (WaitingCalls::default(), scheduler_of(&env));
    for bytes in results {
        let (version, copies, sends) = Default::default();
        let end = End::Committed { result: vec![b'0'; *bytes].into(), version, copies, sends };
        budget.payloads.note_ended(&EncodedRequest::new(&call(0)), &end);
    }
    for number in 0..300 {
        let call = EncodedRequest::new(&call(number));
        waiting.admit(&env, arrival(call), &mut queues, &mut budget).unwrap();
    }
    queues.dispatch(&env, &mut budget, &mut scheduler, &mut state.tables).unwrap();
    let started = queues.runs.len();

    let later = env.now.moment + LONG_WAIT;
    assert!(queues.set_slow_work_aside(later, &scheduler, &mut budget).is_empty());
    let has_room = |account| budget.has_room_aside(account, Amount::count(16_383), Amount::ONE);
    assert!(has_room(STUCK_CALLS), "they take the room of calls to held entities");
    started
}

#[test]
fn calls_start_only_as_far_as_there_is_room_for_their_bodies_and_results() {
    let with_body = |number| {
        let Request { subject, handler, .. } = payout_by_call(number);
        Request::new(subject.entity, subject.origin, handler, vec![b'0'; 50_000].into())
    };
    assert_eq!(started_of_300(query, &[]), 4, "its results may be the largest");
    assert_eq!(started_of_300(query, &[10, 10, 200_000]), 6);
    assert_eq!(started_of_300(query, &[10; 20]), 256, "its next results may be large");
    assert_eq!(started_of_300(with_body, &[10]), 21);
    assert_eq!(started_of_300(payout_by_call, &[]), 300, "a new leader holds no payment back");
    assert_eq!(started_of_300(payout_by_call, &[10]), 300);
    assert_eq!(started_of_300(payout_by_call, &[200_000]), 6);
    assert_eq!(started_of_300(payout_by_call, &[4000, 10]), 300, "a large result is forgotten");
}

#[test]
#[should_panic(expected = "their results may have 75 MiB")]
fn known_issue_calls_whose_results_turn_large_at_once_are_bounded_as_queries_are() {
    let started = [&[][..], &[10]].map(|results| started_of_300(payout_by_call, results));
    assert!(started[0].max(started[1]) <= 256, "their results may have 75 MiB");
}

/// The same call, but to another account and with a body of this size.
fn redirected(call: Request, to: u64, bytes: usize) -> EncodedRequest {
    let Request { subject, handler, .. } = call;
    let call = Request::new(account(to), subject.origin, handler, vec![b'0'; bytes].into());
    EncodedRequest::new(&call)
}

/// Gives each slow entity so many calls with bodies of this size, and then another entity one. No run ends.
fn expect_room_beside(slow: u64, call: fn(u64) -> Request, count: u64, bytes: usize) {
    let (env, mut state) = keeper_with(Book::default());
    let (mut queues, (mut budget, _)) = load(&env, &mut state.tables);
    let (mut waiting, mut scheduler) = (WaitingCalls::default(), scheduler_of(&env));
    let mut runs_before = 0;
    for to in 0..=slow {
        for number in 0..if to < slow { count } else { 1 } {
            let call = redirected(call(number), to, bytes);
            waiting.admit(&env, arrival(call), &mut queues, &mut budget).unwrap();
        }
        runs_before = queues.runs.len();
        queues.dispatch(&env, &mut budget, &mut scheduler, &mut state.tables).unwrap();
    }
    assert!(queues.runs.len() > runs_before, "it waits behind {count} calls of {bytes} bytes");
}

fn payout_with_key(number: u64) -> Request {
    let origin = Origin::Client { key: number.to_string().into() };
    Request::new(account(0), origin, "pay".into(), "".into())
}

#[test]
fn calls_that_wait_for_one_entity_leave_their_handler_room_for_another() {
    expect_room_beside(1, payout_with_key, 300, 0);
    expect_room_beside(1, payout_with_key, 6, 200_000);
    expect_room_beside(1, query, 300, 0);
    expect_room_beside(1, query, 6, BODY_BYTES);
}

/// It waits until their runs are set aside.
#[test]
#[should_panic(expected = "it waits behind 6 calls")]
fn known_issue_calls_that_wait_for_several_entities_leave_their_handler_room_for_another() {
    expect_room_beside(3, payout_with_key, 6, 200_000);
}

#[test]
fn an_entity_that_is_busy_when_its_turn_for_room_comes_keeps_that_turn() {
    let (env, mut state) = keeper_with(Book::default());
    let (mut queues, (mut budget, _)) = load(&env, &mut state.tables);
    let (mut waiting, mut scheduler) = (WaitingCalls::default(), scheduler_of(&env));
    let mut dispatch = |queues: &mut Queues, budget: &mut Budget| {
        queues.dispatch(&env, budget, &mut scheduler, &mut state.tables).unwrap();
    };
    let account = Class::Payload.of(EncodedRequest::new(&query(0)).kind());
    let flood = |budget: &mut Budget| budget.issue(account, None, Amount::bytes(BATCH_BYTES));

    let others = flood(&mut budget);
    for call in [payout_by_call(0), query(0), query(1)] {
        waiting.admit(&env, arrival(redirected(call, 0, 0)), &mut queues, &mut budget).unwrap();
    }
    dispatch(&mut queues, &mut budget);
    queues.runs.values_mut().for_each(|run| run.is_closed = true);
    budget.release([others]);
    dispatch(&mut queues, &mut budget);
    let _others = flood(&mut budget);

    // The second run stops before the query, as one does behind an inline effect.
    for is_tried in [true, false] {
        let id = queues.runs.keys().next().unwrap();
        let run = queues.take_run(id, &mut budget).unwrap();
        let untried = if is_tried { &[][..] } else { &run.steps };
        let remainder = Remainder { untried, stopped_after: None, is_whole: true };
        queues.end_run(run.queue, remainder, &mut budget);
        dispatch(&mut queues, &mut budget);
        let steps = Vec::from_iter(queues.runs.values().map(|run| run.steps.len()));
        assert_eq!(steps, [1], "a turn is for one call");
    }
}

/// In the end the entity has room, but the flush has started all that it may.
#[test]
fn a_call_that_has_waited_for_its_entity_stays_in_that_entitys_line() {
    let (env, mut state) = keeper_with(Book::default());
    let (mut queues, (mut budget, _)) = load(&env, &mut state.tables);
    let mut waiting = WaitingCalls::default();
    // Other work leaves the entity room for 100 calls.
    let others = Amount::count(3 * (env.config.tuning.open_invocations - 100) / 2);
    let others =
        budget.issue(Class::Call.of(EncodedRequest::new(&payout_by_call(0)).kind()), None, others);
    for number in 0..3 * STARTS_IN_A_FLUSH {
        let Request { subject, handler, body, .. } = payout_by_call(number as u64);
        let request = EncodedRequest::new(&Request::new(account(0), subject.origin, handler, body));
        waiting.admit(&env, arrival(request), &mut queues, &mut budget).unwrap();
    }
    assert_eq!(waiting.in_shared_lines(&queues), 0);
    budget.release([others]);
    waiting.poll(&env, &mut queues, &mut budget);
    assert!(budget.starts_left == 0 && budget.in_use(Class::WaitingCall).count > 0);
    assert_eq!(waiting.in_shared_lines(&queues), 0);
}

/// Puts reads of so many entities, beginning with `first`, and gives how many of them are refused.
fn refused_reads(
    env: &Env,
    queues: &mut Queues,
    (first, width): (u64, u64),
    calls: std::ops::Range<u64>,
) -> usize {
    let (mut out, mut replies) = (Out::new(&env.config, env.view.clone()), Vec::new());
    for call in calls {
        let read = ((first..first + width).map(account).collect(), Seal(call));
        queues.read_all(env, Asker::Client(crate::ClientId(1), call), read, &mut out);
    }
    out.drain_into(&mut replies);
    replies.len()
}

#[test]
fn a_flood_of_reads_of_several_is_refused_while_others_still_have_room() {
    for (width, flood, most) in [(3, 10_000, 1500), (1000, 200, 8)] {
        let (env, mut state) = keeper_with(Book::default());
        let queues = &mut load(&env, &mut state.tables).0;
        let taken = flood as usize - refused_reads(&env, queues, (0, width), 0..flood);
        assert!((1..=most).contains(&taken), "{taken} reads of {width} are open");
        assert_eq!(refused_reads(&env, queues, (0, width), 0..1), 0, "a resend is refused");
        assert_eq!(refused_reads(&env, queues, (1, width), flood..flood + 1), 0);
    }
}

/// Even a page of one commit may fill an answer, and one that asks for none has one too.
#[test]
fn large_questions_leave_room_for_small_ones() {
    let (env, _) = keeper_with(Book::default());
    let (out, room) =
        (&mut Out::new(&env.config, env.view.clone()), env.config.tuning.answer_bytes);
    for (large, fit) in [(room / 128, 96), (room / 4, 3), (2 * room, 1)] {
        let mut questions = Proposal::new(STREAM.to, 1).questions;
        for _ in 0..2 {
            let mut fill = |bytes| {
                (0..2000).filter(|_| questions.admit(&env, Asker::Nobody, bytes, out)).count()
            };
            assert_eq!((fill(large), fill(room / 4096)), (fit, 1024));
            while questions.pop().is_some() {}
        }
    }
}

/// A book in which a key has made 1,000 sends, and that key.
fn with_a_large_key() -> (Book, KeyId) {
    let large = KeyId::of(&account(0), "large");
    let sends = (0..1000).map(|position| (STREAM.to, position)).collect();
    let (result, version, copies) = Default::default();
    let end = End::Committed { result, version, copies, sends };
    let mut book = Book::default();
    book.conclude(large.id, &Conclusion { end, ..Conclusion::cancelled(0) });
    (book, large)
}

/// Whether another client's question of this size is taken after one client's recalls of that key.
fn has_room_beside_recalls(recalls: u64, answer_bytes: usize) -> bool {
    let (book, large) = with_a_large_key();
    let (env, mut state) = keeper_with(book);
    let out = &mut Out::new(&env.config, env.view.clone());
    let mut questions = Proposal::new(STREAM.to, 1).questions;
    for call in 0..recalls {
        let recall = (Asker::Client(crate::ClientId(1), call), large);
        questions.admit_recall(&env, recall, &mut state.tables, out).unwrap();
    }
    questions.admit(&env, Asker::Client(crate::ClientId(2), 0), answer_bytes, out)
}

#[test]
#[should_panic(expected = "another client's history gets 503")]
fn known_issue_one_clients_recalls_leave_room_for_anothers_large_question() {
    assert!(has_room_beside_recalls(1, 128 << 10));
    assert!(has_room_beside_recalls(16, 128 << 10), "another client's history gets 503");
}

#[test]
#[should_panic(expected = "another client's read gets 503")]
fn known_issue_a_flood_of_one_clients_recalls_leaves_room_for_anothers_small_question() {
    assert!(has_room_beside_recalls(16, 100));
    assert!(has_room_beside_recalls(1500, 100), "another client's read gets 503");
}

#[test]
fn recalls_that_are_put_off_read_a_bounded_number_of_rows() {
    let ((book, large), small) = (with_a_large_key(), KeyId::of(&account(0), "small"));
    let (env, mut state) = keeper_with(book);
    let out = &mut Out::new(&env.config, env.view.clone());
    let mut questions = Proposal::new(STREAM.to, 1).questions;
    for _ in 0..2 {
        let mut admitted = |key, times| {
            let mut ask =
                || questions.admit_recall(&env, (Asker::Nobody, key), &mut state.tables, out);
            (0..times).filter(|_| ask().unwrap()).count()
        };
        assert_eq!((admitted(large, 200), admitted(small, 1)), (4, 1));
        assert_eq!(admitted(large, 1000), 0);
        assert!(!questions.has_room(&env));
        while questions.pop().is_some() {}
    }
}

#[test]
fn probes_of_histories_take_no_room() {
    use twinrun_proto::commits::{HistoryAsk, PastAsk};

    let ask = HistoryAsk { entity: account(0), through: 0, before: None, limit: 1 };
    assert_eq!(logged_of_1000(ShardAsk::Past(PastAsk::History(ask))), 1000);
}

#[test]
fn questions_about_history_are_limited_by_what_their_answers_may_hold() {
    use twinrun_proto::commits::{HistoryAsk, PastAsk};

    for limit in [0, 1] {
        let ask = HistoryAsk { entity: account(0), through: u64::MAX, before: None, limit };
        let logged = logged_of_1000(ShardAsk::Past(PastAsk::History(ask)));
        assert!((1..=128).contains(&logged), "{logged} are logged");
    }
}

fn logged_of_1000(ask: ShardAsk) -> usize {
    let (env, mut state) = keeper_with(Book::default());
    let tables = &mut state.tables;
    let (queues, (budget, _)) = load(&env, tables);
    let mut core = Core { queues, budget, proposal: Proposal::new(STREAM.to, 1) };
    for _ in 0..1000 {
        ask_as_operator(&env, &mut core, tables, ask.clone());
    }
    std::iter::from_fn(|| core.proposal.questions.pop()).count()
}
