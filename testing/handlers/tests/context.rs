//! The runtime calls, as a handler's author meets them.

mod bell;
mod echo;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bell::Ring;
use echo::Echo;
use serde::{Deserialize, Serialize};
use twinrun_handler::author::testing::{Rejection, Reply, TestKit, Value, json};
use twinrun_handler::author::*;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Tally {
    counts: HashMap<String, u64>,
}

impl State for Tally {
    const TYPE: &'static str = "tally";
}

type Cx = Context<Tally>;

async fn count(cx: Cx, name: String) -> Result<()> {
    *cx.state().await.counts.entry(name).or_default() += 1;
    Ok(())
}

async fn heard(cx: Cx, _: Outcome<Ring>) -> Result<()> {
    count(cx, "heard".into()).await
}

async fn repaired(cx: Cx, _: Outcome<Ring>) -> Result<()> {
    count(cx, "repaired".into()).await
}

fn kit_of(handler: impl Handler<Tally, ()>) -> TestKit {
    let app = App::new().public("go", handler).internal("count", count);
    let mut kit = TestKit::new(app.outcome("heard", heard).repair("repaired", repaired));
    kit.service("echo", |Json(ms)| Reply::After(Duration::from_millis(ms), Json(ms)));
    kit.service("bell", |Json(n): Json<u64>| Reply::Now(Json(n > 0)));
    kit
}

fn go(kit: &mut TestKit) -> Result<Value, Rejection> {
    kit.invoke("tally/t", "go", ())
}

fn counted(kit: &TestKit, name: &str) -> u64 {
    kit.state::<Tally>("t").counts.get(name).copied().unwrap_or(0)
}

#[track_caller]
fn assert_fails(handler: impl Handler<Tally, ()>, cause: &str) {
    let mut kit = kit_of(handler);
    // Twice, to show that the engines outlive it.
    for answer in [go(&mut kit), go(&mut kit)] {
        assert!(matches!(&answer, Err(Rejection::Failed(m)) if m.contains(cause)), "{answer:?}");
    }
    assert_eq!(kit.state::<Tally>("t"), Tally::default());
}

#[test]
fn every_source_of_chance_commits_ten_thousand_times() {
    async fn everything(cx: Cx, (): ()) -> Result<(u8, u8)> {
        let changing = cx.lookup(Echo(0)).await?;
        let racer = |name| {
            let nap = cx.sleep(Duration::from_micros(cx.random_range(1..100)));
            cx.spawn(async move { (nap.await, name).1 })
        };
        let task = race(racer(0), racer(1)).await;
        let mut tally = cx.state().await;
        let thread = race(cx.thread(|| 0), cx.thread(|| 1)).await;
        let name = (changing ^ cx.now().0 ^ cx.random::<u64>()) % 16;
        *tally.counts.entry(name.to_string()).or_default() += 1;
        Ok((task, thread))
    }
    let mut kit = kit_of(everything);
    let mut answers = 0u64..;
    kit.service("echo", move |_: Json<u64>| Reply::Now(Json(answers.next())));
    let winners: BTreeSet<_> = (0..10_000).map(|_| go(&mut kit).unwrap().to_string()).collect();
    assert_eq!((winners.len(), kit.calls_to("echo"), kit.divergences()), (4, 10_000, 0));
    assert_eq!(kit.state::<Tally>("t").counts.values().sum::<u64>(), 10_000);
}

#[test]
fn joined_lookups_overlap_and_the_clock_follows_them() {
    let mut kit = kit_of(async |cx: Cx, ()| {
        let began = cx.now();
        let answers = join_all((0..50).rev().map(|ms| cx.lookup(Echo(ms)))).await;
        let sum = answers.into_iter().sum::<Result<u64, _>>()?;
        Ok((sum, (cx.now() - began).as_millis()))
    });
    assert_eq!(go(&mut kit), Ok(json!([1225, 49])));
}

#[test]
fn a_timeout_asks_to_be_tried_again() {
    let mut kit = kit_of(async |cx: Cx, ()| {
        cx.timeout(SECOND, cx.lookup(Echo(999))).await??;
        Ok(cx.timeout(SECOND, cx.lookup(Echo(1001))).await??)
    });
    assert_eq!(go(&mut kit), Err(Rejection::Unavailable("timed out after 1s".into())));
    assert_eq!(kit.calls_to("echo"), 2);
}

#[test]
fn an_inline_effect_has_the_id_that_was_promised_when_it_was_made() {
    // Each request holds its ID, and the one that is made first is polled last.
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Named(EffectId);

    impl Effect for Named {
        const SERVICE: &'static str = "bell";
        type Request = Json<u64>;
        type Answer = Json<bool>;

        fn request(&self) -> Json<u64> {
            Ring(0).request()
        }

        fn judge(answer: &Json<bool>) -> Finding {
            Ring::judge(answer)
        }
    }
    async fn report(cx: Cx, outcome: Outcome<Named>) -> Result<()> {
        count(cx, format!("{} {:?}", outcome.effect.0, outcome.finding)).await
    }
    let make = async |cx: Cx, ()| {
        let ring = || cx.effect_now(Named(cx.next_effect_id()), report, report);
        let (first, second, third) = (ring(), ring(), ring());
        let later = cx.next_effect_id();
        cx.effect(Named(later), report);
        let rung = join_all([third, second, first]).await;
        Ok(rung.iter().map(|it| it.effect.0).chain([later]).collect::<Vec<_>>())
    };
    let settle = async |cx: Cx, id: EffectId| {
        cx.settle(id, false);
        Ok(())
    };
    let app = App::new().public("go", make).public("settle", settle);
    let mut kit = TestKit::new(app.outcome("report", report).repair("repair", report));
    kit.service("bell", |_: Json<u64>| Reply::Now(Json(false)));

    let ids: BTreeSet<String> = serde_json::from_value(go(&mut kit).unwrap()).unwrap();
    assert_eq!(ids.len(), 4);
    for id in ids {
        kit.invoke("tally/t", "settle", &id).unwrap();
        assert_eq!(counted(&kit, &format!("{id} Refused")), 1);
    }
}

#[test]
fn a_timeout_starts_again_after_an_inline_effect() {
    let mut kit = kit_of(async |cx: Cx, ()| {
        let ring_and_confirm = async {
            cx.lookup(Echo(900)).await?;
            cx.effect_now(Ring(1), heard, repaired).await;
            cx.lookup(Echo(900)).await
        };
        Ok(cx.timeout(SECOND, ring_and_confirm).await??)
    });
    kit.service("bell", |_: Json<u64>| Reply::After(2 * SECOND, Json(true)));
    assert_eq!(go(&mut kit), Ok(json!(900)));
}

#[test]
fn an_invocation_that_cannot_go_on_after_an_inline_effect_is_tried_for_five_minutes() {
    let mut kit = kit_of(async |cx: Cx, ()| {
        cx.effect_now(Ring(1), heard, repaired).await;
        Ok(cx.timeout(SECOND, cx.lookup(Echo(2000))).await??)
    });
    let (began, answer) = (kit.now(), go(&mut kit));
    assert!(matches!(&answer, Err(Rejection::Failed(why)) if why.contains("300 s")), "{answer:?}");
    assert!(kit.now() - began > 5 * MINUTE);
    assert_eq!((kit.calls_to("bell"), counted(&kit, "repaired")), (1, 1));

    let mut delays = [2 * SECOND, 2 * SECOND].into_iter();
    kit.service("echo", move |ms: Json<u64>| Reply::After(delays.next().unwrap_or_default(), ms));
    assert_eq!(go(&mut kit), Ok(json!(2000)));
}

#[test]
fn a_lookup_that_failed_before_another_legs_inline_effect_is_asked_again() {
    // The first lookup's failure shapes the effects, so that one must stay on the tape.
    for fails_with_a_fallback in [false, true] {
        let mut kit = kit_of(async |cx: Cx, ()| {
            let offset = cx.lookup(Echo(100)).await.unwrap_or(200);
            let leg = async |n| {
                let n = cx.lookup(Echo(n)).await?;
                cx.effect_now(Ring(offset + n), heard, repaired).await;
                Ok(n)
            };
            join_all([1, 2, 3].map(leg)).await.into_iter().sum::<Result<u64>>()
        });
        let mut failures = vec![1, 1, 3];
        failures.extend(fails_with_a_fallback.then_some(100));
        kit.service("echo", move |Json(n): Json<u64>| {
            let failure = failures.iter().position(|it| *it == n).map(|at| failures.remove(at));
            // A failure comes first, and so is on the tape before any effect.
            failure.map_or(Reply::After(SECOND, Json(json!(n))), |_| Reply::Now(Json(json!("no"))))
        });
        assert_eq!(go(&mut kit), Ok(json!(6)));
        assert_eq!((kit.calls_to("bell"), counted(&kit, "repaired")), (3, 0));
    }
}

/// The first lookup of each number fails, after that many milliseconds.
fn assert_outlasts_a_blip(handler: impl Handler<Tally, ()>) {
    let (mut kit, mut asked) = (kit_of(handler), BTreeSet::new());
    kit.service("echo", move |Json(ms): Json<u64>| {
        let answer = if asked.insert(ms) { json!("no") } else { json!(ms) };
        Reply::After(Duration::from_millis(ms), Json(answer))
    });
    let answer = go(&mut kit);
    assert!(answer.is_ok(), "one blip was final: {answer:?}");
    assert_eq!((kit.calls_to("bell"), counted(&kit, "repaired")), (1, 0));
}

/// One leg needs its lookup. The other does without any of its own, and rings.
async fn look_up_beside_a_ring(cx: Cx, required: u64, optional: &[u64]) -> Result<u64> {
    let ring = async {
        let found = join_all(optional.iter().map(|ms| cx.lookup(Echo(*ms)))).await;
        cx.effect_now(Ring(found.into_iter().flatten().sum()), heard, repaired).await;
    };
    Ok(futures_util::future::join(cx.lookup(Echo(required)), ring).await.0?)
}

#[test]
fn a_failed_lookup_is_asked_again_beside_one_whose_failure_shaped_an_effect() {
    assert_outlasts_a_blip(async |cx: Cx, ()| look_up_beside_a_ring(cx, 2, &[1]).await);
    assert_outlasts_a_blip(async |cx: Cx, ()| look_up_beside_a_ring(cx, 3, &[1, 2]).await);
    assert_outlasts_a_blip(async |cx: Cx, ()| look_up_beside_a_ring(cx, 1, &[2]).await);
}

#[test]
fn a_failed_lookup_is_asked_again_beside_two_whose_failures_shaped_an_effect() {
    assert_outlasts_a_blip(async |cx: Cx, ()| look_up_beside_a_ring(cx, 1, &[2, 3]).await);
    assert_outlasts_a_blip(async |cx: Cx, ()| look_up_beside_a_ring(cx, 2, &[1, 3]).await);
}

#[test]
fn failed_lookups_are_asked_again_in_any_order_with_those_that_shaped_an_effect() {
    for required in 1..32 {
        assert_outlasts_a_blip(move |cx: Cx, ()| async move {
            let (required, optional): (Vec<_>, Vec<_>) =
                (1..=5).partition(|ms| required >> (ms - 1) & 1 == 1);
            let required = join_all(required.iter().map(|ms| cx.lookup(Echo(*ms))));
            let optional = [&optional[..], &[6]].concat();
            let rung = look_up_beside_a_ring(cx.clone(), 0, &optional);
            let (found, rung) = futures_util::future::join(required, rung).await;
            Ok(found.into_iter().sum::<Result<u64, _>>()? + rung?)
        });
    }
}

#[test]
fn a_failed_lookup_is_asked_again_beside_thousands_that_failed_one_after_another() {
    static PLAYS: AtomicU64 = AtomicU64::new(0);
    let mut kit = kit_of(async |cx: Cx, ()| {
        PLAYS.fetch_add(1, Ordering::Relaxed);
        let ring = async {
            for _ in 0..5000 {
                _ = cx.lookup(Echo(0)).await;
            }
            cx.sleep(SECOND).await;
            cx.effect_now(Ring(1), heard, repaired).await;
        };
        Ok(futures_util::future::join(cx.lookup(Echo(1)), ring).await.0?)
    });
    let mut has_failed = false;
    kit.service("echo", move |Json(n): Json<u64>| {
        assert!(PLAYS.load(Ordering::Relaxed) < 30, "it is played once for each failure");
        let succeeds = n == 1 && std::mem::replace(&mut has_failed, true);
        let delay = Duration::from_micros(if n == 1 { 5001 } else { 1 });
        Reply::After(delay, Json(if succeeds { json!(n) } else { json!("no") }))
    });
    assert_eq!(go(&mut kit), Ok(json!(1)));
    assert_eq!((kit.calls_to("bell"), counted(&kit, "repaired")), (1, 0));
}

#[test]
fn a_failed_lookup_is_asked_again_beside_hundreds_that_failed_together() {
    assert_outlasts_a_blip(async |cx: Cx, ()| {
        look_up_beside_a_ring(cx, 1, &Vec::from_iter(2..300)).await
    });
}

#[test]
fn a_lookup_that_failed_at_the_end_of_a_prelude_is_asked_again() {
    assert_outlasts_a_blip(async |cx: Cx, ()| {
        let ring = async {
            drop(cx.state().await);
            cx.effect_now(Ring(1), heard, repaired).await;
        };
        Ok(futures_util::future::join(cx.lookup(Echo(1)), ring).await.0?)
    });
}

/// Asks to be retried because of what one leg found before the other rang.
fn kit_that_gives_up_for(first: Reply<Json<u64>>) -> TestKit {
    let mut kit = kit_of(async |cx: Cx, ()| {
        let ring = async {
            cx.sleep(2 * SECOND).await;
            cx.effect_now(Ring(1), heard, repaired).await;
        };
        let check = cx.timeout(SECOND, cx.lookup(Echo(0)));
        match futures_util::future::join(check, ring).await.0?? {
            0 => Err(Error::retry("not yet")),
            n => Ok(n),
        }
    });
    let mut first = Some(first);
    kit.service("echo", move |_: Json<u64>| first.take().unwrap_or(Reply::Now(Json(1))));
    kit
}

fn assert_outlasts_a_first_answer(first: Reply<Json<u64>>) {
    assert_eq!(go(&mut kit_that_gives_up_for(first)), Ok(json!(1)), "the first answer was final");
}

#[test]
fn a_handler_that_would_give_up_at_every_resumption_frees_its_entity_at_once() {
    let mut shaped = kit_of(async |cx: Cx, ()| {
        let found = cx.lookup(Echo(1)).await;
        cx.effect_now(Ring(found.is_ok().into()), heard, repaired).await;
        Ok(found?)
    });
    shaped.service("echo", |_: Json<u64>| Reply::Now(Json(json!("no"))));
    let firsts = [Reply::Now(Json(0)), Reply::After(MINUTE, Json(1))];
    for mut kit in firsts.map(kit_that_gives_up_for).into_iter().chain([shaped]) {
        let (began, answer) = (kit.now(), go(&mut kit));
        assert!(kit.now() - began < 5 * SECOND, "it has held its entity");
        assert!(matches!(&answer, Err(Rejection::Failed(it)) if it.contains("every retry")));
        assert_eq!((kit.calls_to("bell"), counted(&kit, "repaired"), kit.divergences()), (1, 1, 0));
    }
}

#[test]
fn a_handler_that_gives_up_for_an_answer_after_its_effect_is_resumed_until_that_changes() {
    let mut kit = kit_of(async |cx: Cx, ()| {
        cx.effect_now(Ring(1), heard, repaired).await;
        if cx.lookup(Echo(0)).await? < 100 { Err(Error::retry("not yet")) } else { Ok(()) }
    });
    let mut answers = 0..;
    kit.service("echo", move |_: Json<u64>| Reply::Now(Json(answers.next().unwrap_or(0u64))));
    assert_eq!(go(&mut kit), Ok(json!(null)));
    assert_eq!((kit.calls_to("bell"), counted(&kit, "repaired")), (1, 0));
}

#[test]
#[should_panic = "the first answer was final"]
fn known_issue_a_handler_that_gives_up_for_a_good_answer_before_its_effect_recovers() {
    assert_outlasts_a_first_answer(Reply::Now(Json(0)));
}

#[test]
#[should_panic = "the first answer was final"]
fn known_issue_a_handler_that_gives_up_for_a_timeout_before_its_effect_recovers() {
    assert_outlasts_a_first_answer(Reply::After(MINUTE, Json(1)));
}

#[test]
#[should_panic = "one blip was final"]
fn known_issue_a_handler_that_gives_up_for_the_failure_that_shaped_its_effect_recovers() {
    assert_outlasts_a_blip(async |cx: Cx, ()| {
        let found = cx.lookup(Echo(1)).await;
        cx.effect_now(Ring(found.is_ok().into()), heard, repaired).await;
        Ok(found?)
    });
}

#[test]
fn a_send_that_has_had_an_inline_effect_stays_parked() {
    async fn ring_and_decline(cx: Cx, (): ()) -> Result<()> {
        cx.effect_now(Ring(1), heard, repaired).await;
        Err(Error::decline("no"))
    }
    let send = async |cx: Cx, ()| Ok(_ = cx.send("t", ring_and_decline, ()));
    let app = App::new().public("go", send).internal("ring", ring_and_decline);
    let mut kit = TestKit::new(app.outcome("heard", heard).repair("repaired", repaired));
    kit.service("bell", |_: Json<u64>| Reply::Now(Json(true)));
    assert!(matches!(go(&mut kit), Err(Rejection::Pending { .. })));
    (0..3).for_each(|_| kit.advance(MINUTE));
    assert_eq!((kit.calls_to("bell"), counted(&kit, "repaired"), kit.parked().len()), (1, 1, 1));
}

#[test]
fn many_legs_take_turns_with_the_state() {
    async fn leg(cx: Cx) {
        let mut tally = cx.state().await;
        cx.sleep(Duration::from_millis(1)).await;
        *tally.counts.entry("n".into()).or_default() += 1;
    }
    let mut kit = kit_of(async |cx: Cx, ()| {
        join_all((0..12).map(|_| leg(cx.clone()))).await;
        join_all((0..1500).map(|_| cx.spawn(leg(cx.clone())))).await;
        Ok(())
    });
    go(&mut kit).unwrap();
    assert_eq!(counted(&kit, "n"), 1512);
}

#[test]
fn tasks_take_turns_with_the_state() {
    let mut kit = kit_of(async |cx: Cx, ()| {
        let add = |cx: Cx| async move {
            let mut tally = cx.state().await;
            let before = tally.counts.get("n").copied().unwrap_or(0);
            cx.sleep(SECOND).await;
            tally.counts.insert("n".into(), before + 1);
        };
        join_all([(); 3].map(|()| cx.spawn(add(cx.clone())))).await;
        // This one is dropped while it holds the state.
        drop(cx.spawn(add(cx.clone())));
        cx.sleep(SECOND / 2).await;
        Ok(())
    });
    go(&mut kit).unwrap();
    assert_eq!(counted(&kit, "n"), 3);
}

#[test]
fn a_decline_writes_and_sends_nothing() {
    let mut kit = kit_of(async |cx: Cx, ()| {
        count(cx.clone(), "n".into()).await?;
        cx.send("t", count, "sent".into());
        cx.effect(Ring(1), heard);
        Ok("x".parse::<u8>()?)
    });
    assert_eq!(go(&mut kit), Err(Rejection::Declined("invalid digit found in string".into())));
    assert_eq!((kit.state::<Tally>("t"), kit.calls_to("bell")), (Tally::default(), 0));
}

#[test]
fn a_timer_fires_once_and_on_time() {
    let mut kit = kit_of(async |cx: Cx, ()| {
        cx.send_after(DAY, count, "timer".into());
        Ok(())
    });
    go(&mut kit).unwrap();
    for (wait, fired) in [(DAY - SECOND, 0), (SECOND, 1), (DAY, 1)] {
        kit.advance(wait);
        assert_eq!(counted(&kit, "timer"), fired);
    }
}

#[test]
fn inline_effects_happen_once_among_other_reads() {
    let mut kit = kit_of(async |cx: Cx, ()| {
        let before = (cx.lookup(Echo(1)).await?, cx.now(), cx.random::<u64>());
        let slow = cx.spawn(cx.lookup(Echo(50)));
        cx.lookup(Echo(2)).await?;
        let ring = |n| cx.effect_now(Ring(n), heard, repaired);
        let (sure, unsure) = join(ring(before.2 | 1), ring(0)).await;
        assert_eq!((sure.finding, unsure.finding), (Finding::Performed, Finding::Unknown));
        Ok(slow.await?)
    });
    assert_eq!((go(&mut kit), kit.calls_to("bell")), (Ok(json!(50)), 2));
    let [unsure] = &kit.effects_in_doubt()[..] else { panic!("only one is in doubt") };
    kit.settle(unsure.key, true);
    assert_eq!((counted(&kit, "heard"), counted(&kit, "repaired")), (1, 0));
}

#[test]
fn an_error_after_an_inline_effect_is_final_and_is_repaired() {
    let mut kit = kit_of(async |cx: Cx, ()| {
        cx.effect_now(Ring(1), heard, repaired).await;
        Err::<(), _>(Error::bad_request("too late"))
    });
    assert_eq!(go(&mut kit), Err(Rejection::Declined("too late".into())));
    assert_eq!(counted(&kit, "repaired"), 1);
}

#[test]
fn state_migrates_forwards_only() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    struct Total(u64);

    impl State for Total {
        const TYPE: &'static str = "tally";
        const SCHEMA: u32 = 2;

        fn migrate(_from: u32, stored: Value) -> Result<Self> {
            Ok(Self(serde_json::from_value::<Tally>(stored)?.counts.values().sum()))
        }
    }

    let old = App::new().public("go", async |cx: Cx, ()| count(cx, "n".into()).await);
    let new = App::new().public("go", async |cx: Context<Total>, ()| Ok(cx.state().await.0));
    let mut kit = TestKit::new(old.clone());
    go(&mut kit).unwrap();
    kit.deploy(new.clone());
    assert_eq!(go(&mut kit), Ok(json!(1)));
    kit.deploy(old);
    assert!(matches!(go(&mut kit), Err(Rejection::Unavailable(m)) if m.contains("schema 2")));

    kit.deploy(new);
    kit.store::<Total>("t", 1, "nonsense");
    assert!(matches!(go(&mut kit), Err(Rejection::Unavailable(m)) if m.contains("cannot read")));
}

#[test]
fn a_panic_anywhere_ends_only_its_invocation() {
    fn boom() -> u8 {
        panic!("boom")
    }
    assert_fails(async |_: Cx, ()| Ok(boom()), "panicked: boom");
    assert_fails(async |cx: Cx, ()| Ok(cx.spawn(async { boom() }).await), "panicked: boom");
    assert_fails(async |cx: Cx, ()| Ok(cx.thread(boom).await), "panicked: boom");

    struct Bomb;
    impl Drop for Bomb {
        fn drop(&mut self) {
            boom();
        }
    }
    let armed = async |cx: Cx, ()| {
        for bomb in [Bomb, Bomb] {
            drop(cx.spawn(async { drop(bomb) }));
        }
        Ok(())
    };
    assert_fails(armed, "panicked: boom");
}

#[test]
#[should_panic(expected = "a text that only one copy wrote")]
fn the_text_of_a_refusal_is_one_that_the_copies_agree_on() {
    static COPIES: AtomicU64 = AtomicU64::new(0);
    let mut kit = kit_of(async |_: Cx, ()| {
        let copy = COPIES.fetch_add(1, Ordering::Relaxed);
        Err::<(), _>(Error::bad_request(format!("the limit is {copy}")))
    });
    let answer = format!("{:?}", go(&mut kit));
    assert!(!answer.contains("the limit is"), "the caller got a text that only one copy wrote");
}

#[test]
fn limits_and_mistakes_fail_with_their_cause() {
    let text = |bytes| "x".repeat(bytes);
    let calls = |n| async move |cx: Cx, ()| Ok((0..n).map(|_| cx.now()).max());
    assert!(go(&mut kit_of(calls(limits::CALLS))).is_ok());
    assert_fails(calls(limits::CALLS + 1), "limit of 10000 runtime calls");

    let sends = |n, bytes| {
        async move |cx: Cx, ()| {
            for _ in 0..n {
                cx.send("u", count, text(bytes));
            }
            Ok(())
        }
    };
    assert!(go(&mut kit_of(sends(limits::SENDS, 1))).is_ok());
    assert_fails(sends(limits::SENDS + 1, 1), "limit of 1000 sends");
    assert_fails(sends(1, limits::BODY_BYTES), "a send's input has");
    assert_fails(sends(100, 100_000), "what the handler writes has");
    assert_fails(
        async move |cx: Cx, ()| count(cx, text(limits::STATE_BYTES)).await,
        "the state has",
    );
    assert_fails(async move |_: Cx, ()| Ok(text(limits::BODY_BYTES)), "the result has");
    assert_fails(async |_: Cx, ()| Ok(f64::NAN), "cannot encode the result: NaN");

    async fn unregistered(_: Cx, (): ()) -> Result<()> {
        Ok(())
    }
    let sending = |key| {
        async move |cx: Cx, ()| {
            cx.send(key, unregistered, ());
            Ok(())
        }
    };
    assert_fails(sending("u"), "unregistered is not registered");
    assert_fails(sending(""), "the entity key must be");
}

#[test]
fn answers_are_limited_singly_and_together() {
    struct Blob(usize);
    impl Lookup for Blob {
        const SERVICE: &'static str = "blob";
        type Request = Json<usize>;
        type Answer = Bytes;
        type Output = ();

        fn request(self) -> Json<usize> {
            Json(self.0)
        }

        fn interpret(_: Bytes) -> Result<(), Unavailable> {
            Ok(())
        }
    }
    let fetch = |times, bytes| {
        let mut kit = kit_of(async move |cx: Cx, ()| {
            let all = join_all((0..times).map(|_| cx.lookup(Blob(bytes)))).await;
            Ok(all.into_iter().collect::<Result<(), _>>()?)
        });
        go(kit.service("blob", |Json(bytes)| Reply::Now(Bytes::from(vec![0; bytes]))))
    };
    assert!(fetch(3, limits::BODY_BYTES).is_ok());
    assert!(matches!(fetch(1, limits::BODY_BYTES + 1), Err(Rejection::Unavailable(_))));
    assert!(
        matches!(fetch(5, limits::BODY_BYTES), Err(Rejection::Failed(m)) if m.contains("tape"))
    );
}

#[test]
fn no_inline_effect_is_performed_whose_answer_could_not_reach_the_handler() {
    let ring = |times| {
        let mut kit = kit_of(async move |cx: Cx, ()| {
            for _ in 0..times {
                cx.effect_now(Ring(1), heard, repaired).await;
            }
            Ok(())
        });
        let padded = Bytes::from(format!("true{}", " ".repeat(limits::TAPE_BYTES / 9 * 2)));
        kit.service("bell", move |_: Json<u64>| Reply::Now(padded.clone()));
        (go(&mut kit), kit.calls_to("bell"), counted(&kit, "repaired"))
    };
    // The fifth answer passes the limit.
    assert_eq!(ring(5), (Ok(json!(null)), 5, 0));
    let (answer, rung, repaired) = ring(6);
    assert!(matches!(&answer, Err(Rejection::Failed(m)) if m.contains("tape")), "{answer:?}");
    assert_eq!((rung, repaired), (5, 5));
}

#[test]
fn a_handler_that_cannot_end_fails() {
    let twice = async |cx: Cx, ()| {
        let _held = cx.state().await;
        Ok(cx.state().await.counts.len())
    };
    assert_fails(twice, "waits for ever");
    assert_fails(async |_: Cx, ()| std::future::pending::<Result<()>>().await, "waits for ever");
    assert_fails(async |cx: Cx, ()| Ok((cx.sleep(HOUR).await, 0).1), "set a timer with send_after");
    let doze = async |cx: Cx, ()| {
        race(cx.sleep(HOUR), cx.sleep(45 * SECOND)).await;
        cx.sleep(45 * SECOND).await;
        Ok(())
    };
    assert_fails(doze, "ran for over 60s");
    let spin = |task: &mut std::task::Context| {
        task.waker().wake_by_ref();
        std::task::Poll::<Result<()>>::Pending
    };
    assert_fails(move |_: Cx, ()| std::future::poll_fn(spin), "woke over");
}

fn hidden_counter() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    NEXT.fetch_add(1, Ordering::Relaxed)
}

#[test]
#[should_panic(expected = "differ at this call:\n  one copy: #0 send tally/u count")]
fn the_kit_shows_a_call_that_depends_on_hash_order() {
    let _ = go(&mut kit_of(async |cx: Cx, ()| {
        let order: HashSet<char> = ('a'..='z').collect();
        cx.send("u", count, order.iter().collect());
        Ok(())
    }));
}

#[test]
#[should_panic(expected = "one copy: #0 lookup echo")]
fn the_kit_shows_a_lookup_that_differs() {
    let _ = go(&mut kit_of(async |cx: Cx, ()| Ok(cx.lookup(Echo(hidden_counter())).await?)));
}

#[test]
#[should_panic(expected = "one copy: the thread computed")]
fn the_kit_shows_a_thread_whose_unused_result_differs() {
    let _ = go(&mut kit_of(async |cx: Cx, ()| Ok(cx.thread(hidden_counter).await > 1 << 60)));
}

#[test]
fn request_paths_and_digests_follow_their_standards() {
    let request = http::HttpRequest::get("/a").segment("b/c d?").query("q", "1&2");
    assert_eq!(request.path, "/a/b%2Fc%20d%3F?q=1%262");

    // The SHA-256 of no bytes.
    let empty = "sha-256=:47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=:";
    assert_eq!(http::content_digest(b""), empty);
    assert!(http::check_content_digest(&format!("md5=:AA==:, {empty}"), b"").is_ok());
    for (field, body) in [(empty, "x"), ("sha-512=:AA==:", ""), ("sha-256=1", ""), ("=", "")] {
        assert!(http::check_content_digest(field, body.as_bytes()).is_err(), "{field}");
    }
}

#[test]
fn nothing_that_a_handler_leaves_behind_reaches_a_later_one() {
    thread_local!(static HIDDEN: std::cell::RefCell<Vec<Cx>> = Default::default());

    async fn untidy(cx: Cx, hides: bool) -> Result<()> {
        cx.emit("untidy");
        cx.send("other", count, "untidy".into());
        cx.effect(Ring(1), heard);
        drop(cx.spawn(cx.sleep(HOUR)));
        HIDDEN.with_borrow_mut(|hidden| hidden.extend(hides.then(|| cx.clone())));
        Err(Error::decline("no"))
    }
    async fn tidy(cx: Cx, _: ()) -> Result<()> {
        HIDDEN.with_borrow(|hidden| {
            hidden.iter().for_each(|earlier| _ = earlier.send("other", count, "hidden".into()));
        });
        count(cx, "tidy".into()).await
    }

    let app = App::new().public("untidy", untidy).public("go", tidy).internal("count", count);
    let mut kit = TestKit::new(app.outcome("heard", heard));
    kit.service("bell", |Json(n): Json<u64>| Reply::Now(Json(n > 0)));
    for hides in [false, true, false] {
        assert!(kit.invoke("tally/t", "untidy", hides).is_err());
        go(&mut kit).unwrap();
    }
    assert_eq!(kit.state::<Tally>("t").counts, [("tidy".to_owned(), 3)].into());
    assert_eq!(kit.state::<Tally>("other"), Tally::default());
}
