//! A token leads to one send at most, and "unsent" and "ended" are never said falsely.

use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_handler::claims::{Claimed, Claims, OPEN_MAX, Permit};
use twinrun_proto::effect::{Claim, ClaimReport, EffectKey, Fate, Token, Unsent};
use twinrun_proto::fault::{Fault, FaultKind, Faults};
use twinrun_proto::proof::{Place, Proof, Proven, Statement};
use twinrun_proto::{Incarnation, InvocationId, Moment, NodeId, Now, ShardId, Timestamp, limits};

const SHARD: ShardId = ShardId(3);
const NOW: Now = Now { moment: Moment(0), wall: Timestamp(100_000_000) };

fn table() -> (Claims<&'static str>, Faults) {
    let faults = Faults::new(1);
    (Claims::new(NodeId(9), Incarnation(5), faults.clone()), faults)
}

fn token(number: u64) -> Token {
    Token { worker: NodeId(9), incarnation: Incarnation(5), shard: SHARD, term: 2, number }
}

fn key(number: u64) -> EffectKey {
    EffectKey::new(SHARD, InvocationId([7; 16]), number as u16)
}

fn proven(token: Token) -> Proven<Claim> {
    let statement = Claim {
        token,
        key: key(token.number),
        service: "bank".into(),
        request: "pay 5".into(),
        timeout: Duration::from_secs(1),
        granted: NOW.wall,
        entity: "account/alice".parse().unwrap(),
        build: None,
        trace: None,
    };
    let place = Place { shard: SHARD, term: token.term, index: 1 };
    let proof = Proof::of(place, [1, 2].map(NodeId), statement.seal());
    Proven { statement, proof }
}

fn permit(claimed: Claimed) -> Permit {
    match claimed {
        Claimed::Send(permit) => permit,
        Claimed::Answer(report) => panic!("expected a permit, got {report:?}"),
    }
}

fn fate(claimed: Claimed) -> Fate {
    match claimed {
        Claimed::Send(_) => panic!("the effect would have been sent"),
        Claimed::Answer(report) => report.fate,
    }
}

fn paid(number: u64) -> ClaimReport {
    ClaimReport::new(token(number), key(number), Fate::Answered("paid".into()))
}

#[test]
fn reports_follow_the_link_that_last_asked() {
    let (mut claims, faults) = table();
    permit(claims.claim(NOW.moment, "old leader", proven(token(0)))).redeem(NOW, &faults).unwrap();
    assert_eq!(claims.inquire("new leader", token(0), key(0)).fate, Fate::InFlight);

    let (link, report) = claims.overdue(token(0)).unwrap();
    assert_eq!(link, "new leader");
    assert_eq!(report.fate, Fate::Overdue);
    assert_eq!(claims.finish(paid(0)), Some(("new leader", paid(0))));
    assert_eq!(fate(claims.claim(NOW.moment, "old leader", proven(token(0)))), paid(0).fate);
}

#[test]
fn a_claim_that_arrives_after_its_inquiry_is_not_sent() {
    let (mut claims, _) = table();
    let handed_back = Fate::Unsent(Unsent::HandedBack);
    assert_eq!(claims.inquire("new leader", token(0), key(0)).fate, handed_back);
    assert_eq!(fate(claims.claim(NOW.moment, "old leader", proven(token(0)))), handed_back);
}

#[test]
fn another_process_is_never_spoken_for() {
    let (mut claims, _) = table();
    let earlier = Token { incarnation: Incarnation(4), ..token(0) };
    for token in [earlier, Token { worker: NodeId(8), ..token(0) }] {
        assert!(matches!(fate(claims.claim(NOW.moment, "", proven(token))), Fate::SenderLost));
        let fate = claims.inquire("", token, key(0)).fate;
        assert!(matches!(fate, Fate::SenderLost));
    }
}

#[test]
fn damage_before_the_socket_sends_nothing() {
    let (mut claims, faults) = table();
    let mut damaged = proven(token(0));
    damaged.statement.request = "pay 7".into();
    assert_eq!(fate(claims.claim(NOW.moment, "", damaged)), Fate::Unsent(Unsent::Corrupted));

    faults.inject(Fault::always(FaultKind::FlipEffect));
    assert_eq!(
        permit(claims.claim(NOW.moment, "", proven(token(1)))).redeem(NOW, &faults).err(),
        Some(Unsent::Corrupted)
    );
}

#[test]
fn either_clock_ends_a_claim() {
    // Seconds by the monotonic clock since the claim came, and by the wall clock since its grant.
    for (monotonic, wall, is_live) in
        [(14, 14, true), (0, -5, true), (0, 15, false), (15, 0, false), (0, -6, false)]
    {
        let (mut claims, faults) = table();
        let permit = permit(claims.claim(NOW.moment, "", proven(token(0))));
        let wall = Timestamp(NOW.wall.0.saturating_add_signed(wall * 1_000_000));
        let now = Now { moment: NOW.moment + Duration::from_secs(monotonic), wall };
        assert_eq!(permit.redeem(now, &faults).err(), (!is_live).then_some(Unsent::Expired));
    }
}

#[test]
fn a_late_answer_is_taken_to_the_leader_sooner_than_a_timely_one() {
    let (mut claims, _) = table();
    for number in 0..2 {
        drop(permit(claims.claim(NOW.moment, "", proven(token(number)))));
    }
    claims.overdue(token(1));
    (0..2).for_each(|number| drop(claims.finish(paid(number))));
    let after = |seconds| NOW.moment + Duration::from_secs(seconds);
    assert_eq!(claims.unacknowledged(after(0)), []);
    assert_eq!(claims.unacknowledged(after(1)), [paid(1)]);
    claims.forget(&[token(1)]);
    assert_eq!(claims.unacknowledged(after(10)), [paid(0)]);
}

#[test]
fn a_worker_keeps_asking_after_a_stalled_attempt_that_no_leader_asks_about() {
    let (mut claims, _) = table();
    let minutes = |count: u64| NOW.moment + Duration::from_secs(60 * count);
    (0..3).for_each(|number| drop(permit(claims.claim(NOW.moment, "", proven(token(number))))));
    (0..2).for_each(|number| drop(claims.overdue(token(number))));
    for minute in [0, 2] {
        assert_eq!(claims.unasked(minutes(minute)), []);
        claims.inquire("", token(0), key(0));
        assert_eq!(claims.unasked(minutes(minute + 1)), [(token(1), key(1))]);
        claims.inquire("", token(0), key(0));
    }
}

#[test]
fn a_damaged_answer_shows_and_can_be_asked_for_again() {
    let (mut claims, faults) = table();
    faults.inject(Fault { count: Some(1), ..Fault::always(FaultKind::FlipOutcome) });
    permit(claims.claim(NOW.moment, "", proven(token(0)))).redeem(NOW, &faults).unwrap();
    assert!(!claims.finish(paid(0)).unwrap().1.is_intact());
    assert_eq!(claims.inquire("", token(0), key(0)), paid(0));
}

#[test]
fn a_full_or_draining_worker_hands_claims_back() {
    let (mut claims, _) = table();
    let full = OPEN_MAX as u64;
    (0..full).for_each(|number| drop(permit(claims.claim(NOW.moment, "", proven(token(number))))));
    assert_eq!(
        fate(claims.claim(NOW.moment, "", proven(token(full)))),
        Fate::Unsent(Unsent::HandedBack)
    );

    claims.finish(paid(0)).unwrap();
    claims.drain();
    assert_eq!(
        fate(claims.claim(NOW.moment, "", proven(token(full + 1)))),
        Fate::Unsent(Unsent::HandedBack)
    );
}

#[test]
fn no_order_of_messages_sends_twice_or_lies() {
    for seed in 0..500 {
        let (mut claims, _) = table();
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut sends, mut sending, mut said_no_more) = ([0; 6], [false; 6], [false; 6]);
        for _ in 0..60 {
            let at = rng.random_range(0..6);
            let (token, key) = (token(at as u64), key(at as u64));
            let report = match rng.random_range(0..6) {
                0 | 1 => match claims.claim(NOW.moment, "", proven(token)) {
                    Claimed::Answer(report) => Some(report),
                    Claimed::Send(_) => {
                        assert!(sends[at] == 0 && !said_no_more[at], "seed {seed}");
                        (sends[at], sending[at]) = (1, true);
                        None
                    }
                },
                2 => Some(claims.inquire("", token, key)),
                3 => claims.overdue(token).map(|(_, report)| report),
                4 => {
                    sending[at] = false;
                    claims.finish(paid(at as u64)).map(|(_, report)| report)
                }
                _ => {
                    claims.forget(&[token]);
                    None
                }
            };
            match report.map(|report| report.fate) {
                Some(Fate::Unsent(_)) => assert_eq!(sends[at], 0, "seed {seed}"),
                Some(Fate::Unanswered { .. }) => assert!(!sending[at], "seed {seed}"),
                _ => continue,
            }
            said_no_more[at] = true;
        }
    }
}

#[test]
fn no_answer_is_dropped_before_it_is_committed_and_a_full_worker_takes_no_claims() {
    let (mut claims, _) = table();
    let (count, answer) = (300, Bytes::from(vec![0; limits::BODY_BYTES]));
    let answered = |n| ClaimReport::new(token(n), key(n), Fate::Answered(answer.clone()));
    (0..count).for_each(|n| drop(permit(claims.claim(NOW.moment, "leader", proven(token(n))))));
    (0..count).for_each(|n| drop(claims.finish(answered(n))));
    assert!((0..count).all(|n| claims.inquire("leader", token(n), key(n)) == answered(n)));
    assert_eq!(claims.unlogged_answers().count() as u64, count);
    let refused = claims.claim(NOW.moment, "leader", proven(token(count)));
    assert_eq!(fate(refused), Fate::Unsent(Unsent::HandedBack));
    claims.forget(&Vec::from_iter((0..count).map(token)));
    drop(permit(claims.claim(NOW.moment, "leader", proven(token(count + 1)))));
    let forgotten = claims.claim(NOW.moment, "leader", proven(token(0)));
    assert!(matches!(fate(forgotten), Fate::Unanswered { .. }));
}

#[test]
fn a_token_that_a_damaged_message_used_up_is_known_as_unsent_for_good() {
    let (mut claims, _) = table();
    let (of_claim, of_inquiry) = (Token { term: 6, ..token(0) }, token(4));
    let mut damaged = proven(token(0));
    damaged.statement.token = of_claim;
    assert_eq!(fate(claims.claim(NOW.moment, "", damaged)), Fate::Unsent(Unsent::Corrupted));
    claims.inquire("", of_inquiry, key(0));
    claims.forget(&[of_claim, of_inquiry]);
    for later in [of_claim, of_inquiry] {
        let fate = fate(claims.claim(NOW.moment, "", proven(later)));
        assert_eq!(fate, Fate::Unsent(Unsent::HandedBack));
    }
}
