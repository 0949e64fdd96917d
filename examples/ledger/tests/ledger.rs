//! The ledger's handlers, on three copies each.
//!
//! `.ci/typescript` runs these on the ledger in TypeScript too, by naming its `index.ts` in `TWINRUN_LEDGER`.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use twinrun_ledger::{Account, Amount, FeeAccount, UNCLAIMED, app_with_cost};
use twinrun_script::{Bundle, Script};
use twinrun_sdk::http::{HttpRequest, HttpResponse};
use twinrun_sdk::testing::{BouncedSend, Fault, FaultKind, Rejection, Reply, TestKit, Value, json};
use twinrun_sdk::{App, MINUTE, SECOND};

const ALICE: &str = "account/alice";
const DEBITS: [&str; 6] = ["withdraw", "transfer", "split", "authorize", "payout", "payout_now"];

static SCRIPT: LazyLock<Option<Script>> = LazyLock::new(|| {
    let entry = std::env::var_os("TWINRUN_LEDGER")?;
    Some(Script::load(&Bundle::build(entry.as_ref()).unwrap()).unwrap())
});

fn app() -> App {
    SCRIPT.as_ref().map_or_else(twinrun_ledger::app, |it| it.add_to(App::new()).unwrap())
}

/// The words of the validator that the ledger's language has.
fn worded(by_serde: &'static str, by_zod: &'static str) -> &'static str {
    if SCRIPT.is_some() { by_zod } else { by_serde }
}

/// Alice has 100, `risk` scores everything 10, and `bank` pays.
fn funded(copies: usize) -> TestKit {
    let mut kit = TestKit::with(app(), copies, 1);
    risk_says(&mut kit, Reply::Now(HttpResponse::new(200, r#"{"score":10}"#)));
    bank_says(&mut kit, Reply::Now(paid()));
    kit.invoke(ALICE, "deposit", json!({"amount": 100})).unwrap();
    kit
}

fn risk_says(kit: &mut TestKit, reply: Reply<HttpResponse>) {
    kit.service("risk", move |_: HttpRequest| reply.clone());
}

fn bank_says(kit: &mut TestKit, reply: Reply<HttpResponse>) {
    kit.service("bank", move |_: HttpRequest| reply.clone());
}

/// Gives the count of the payouts that the bank gets.
fn bank_also_tells_lookups(
    kit: &mut TestKit,
    to_payout: Reply<HttpResponse>,
    to_lookup: Reply<HttpResponse>,
) -> Rc<Cell<usize>> {
    let payouts = Rc::new(Cell::new(0));
    let counted = payouts.clone();
    kit.service("bank", move |request: HttpRequest| {
        if request.to_string().starts_with("GET /payouts/") {
            return to_lookup.clone();
        }
        counted.set(counted.get() + 1);
        to_payout.clone()
    });
    payouts
}

fn paid() -> HttpResponse {
    HttpResponse::new(200, r#"{"status":"paid"}"#)
}

fn refused() -> HttpResponse {
    HttpResponse::new(402, r#"{"status":"refused"}"#)
}

fn balances<const N: usize>(kit: &TestKit, keys: [&str; N]) -> [u64; N] {
    keys.map(|key| kit.state::<Account>(key).balance)
}

fn declined(reason: &str) -> Result<Value, Rejection> {
    Err(Rejection::Declined(reason.into()))
}

/// The answer to a transfer of 30 whose credit Bob's account declines.
fn bounced(reason: &str) -> Result<Value, Rejection> {
    let (to, handler) = ("account/bob".parse().unwrap(), "credit".into());
    let sends = vec![BouncedSend { index: 0, to, handler, reason: reason.into() }];
    Err(Rejection::Bounced { result: json!({"balance": 70}), sends })
}

/// A body with which this handler moves 30.
fn thirty(handler: &str) -> Value {
    match handler {
        "transfer" => json!({"amount": 30, "to": "bob"}),
        "split" => json!({"legs": [thirty("transfer")]}),
        "authorize" => json!({"amount": 30, "merchant": "bob", "currency": "EUR"}),
        "payout" | "payout_now" => json!({"amount": 30, "destination": "DE89"}),
        _ => json!({"amount": 30}),
    }
}

#[test]
fn balances_stay_between_zero_and_the_maximum() {
    let mut kit = funded(3);
    let mut change = |handler, amount: u64| kit.invoke(ALICE, handler, json!({"amount": amount}));
    assert_eq!(change("withdraw", 101), declined("insufficient_funds"));
    assert_eq!(change("withdraw", 100), Ok(json!({"balance": 0})));
    assert_eq!(change("deposit", Amount::MAX), Ok(json!({"balance": Amount::MAX})));
    assert_eq!(change("deposit", 1), declined("overflow"));
}

#[test]
fn malformed_bodies_are_refused_with_their_cause() {
    let mut kit = funded(3);
    for (handler, body, cause) in [
        ("deposit", json!({"amount": 0}), "amount must be from 1"),
        ("deposit", json!({"amount": Amount::MAX + 1}), "amount must be from 1"),
        (
            "deposit",
            json!({"amount": -1}),
            worded("amount: invalid value", "amount: an amount must be"),
        ),
        (
            "deposit",
            json!({"amount": 1.5}),
            worded("amount: invalid type", "amount: Invalid input"),
        ),
        ("deposit", json!([5]), worded("expected an object", "expected object")),
        ("deposit", json!({}), worded("missing field `amount`", "amount: Invalid input")),
        (
            "withdraw",
            json!({"amount": 1, "if_balance": 5}),
            worded("unknown field `if_balance`", r#"key: "if_balance""#),
        ),
        (
            "split",
            json!({"legs": [{"to": "b", "amount": 1, "fee": 1}]}),
            worded("unknown field `fee`", r#"key: "fee""#),
        ),
        ("transfer", json!({"to": "", "amount": 1}), "to: the entity key must be"),
        ("split", json!({"legs": []}), "1 to 1000 legs"),
        ("split", json!({"legs": [{"to": "b", "amount": 0}]}), "legs[0].amount"),
        ("authorize", json!({"merchant": "m", "amount": 1, "currency": "€"}), "three letters"),
        ("payout", json!({"amount": 1, "destination": ""}), "a destination has"),
        ("credit", json!({"amount": 1}), "no public handler"),
        ("refund", json!({"amount": 1}), "no public handler"),
        ("payout_settled", json!({}), "no public handler"),
        ("payout_orphaned", json!({}), "no public handler"),
    ] {
        let answer = kit.invoke(ALICE, handler, body);
        assert!(matches!(&answer, Err(Rejection::Refused(m)) if m.contains(cause)), "{answer:?}");
    }
    assert_eq!(balances(&kit, ["alice"]), [100]);
}

#[test]
fn a_split_debits_the_sum_and_credits_each_leg() {
    let mut kit = funded(3);
    let legs =
        |a: u64, b: u64| json!({"legs": [{"to": "bob", "amount": a}, {"to": "eve", "amount": b}]});
    assert_eq!(kit.invoke(ALICE, "split", legs(60, 41)), declined("insufficient_funds"));
    assert_eq!(kit.invoke(ALICE, "split", legs(Amount::MAX, 1)), declined("overflow"));
    assert_eq!(kit.invoke(ALICE, "split", legs(60, 30)), Ok(json!({"balance": 10})));
    assert_eq!(balances(&kit, ["alice", "bob", "eve"]), [10, 60, 30]);
}

#[test]
fn a_credit_that_would_overflow_is_refunded() {
    let mut kit = funded(3);
    kit.invoke("account/bob", "deposit", json!({"amount": Amount::MAX})).unwrap();
    assert_eq!(kit.invoke(ALICE, "transfer", thirty("transfer")), bounced("overflow"));
    assert_eq!(balances(&kit, ["alice", "bob"]), [100, Amount::MAX]);
    assert!(kit.parked().is_empty());
}

#[test]
fn authorize_asks_risk_once_and_pays_the_merchant() {
    let mut kit = funded(3);
    kit.service("risk", |request: HttpRequest| {
        assert_eq!(request.path, "/score?account=alice&merchant=a%26b+c&amount=30&currency=EUR");
        Reply::After(SECOND, HttpResponse::new(200, r#"{"score":89}"#))
    });
    let body = json!({"merchant": "a&b c", "amount": 30, "currency": "EUR"});
    let answered = kit.now() + SECOND;
    let result = kit.invoke(ALICE, "authorize", body).unwrap();
    assert_eq!((&result["balance"], &result["at"]), (&json!(70), &json!(answered)));
    assert_eq!(result["code"].as_str().unwrap().len(), 10);
    assert_eq!((balances(&kit, ["a&b c"]), kit.calls_to("risk")), ([30], 1));
}

#[test]
fn authorize_declines_a_risk_but_not_an_outage() {
    let mut kit = funded(3);
    risk_says(&mut kit, Reply::Now(HttpResponse::new(200, r#"{"score":90}"#)));
    assert_eq!(kit.invoke(ALICE, "authorize", thirty("authorize")), declined("risk"));
    let bad = [HttpResponse::new(503, r#"{"score":1}"#), HttpResponse::new(200, "<html>")];
    for reply in bad.map(Reply::Now).into_iter().chain([Reply::Never]) {
        risk_says(&mut kit, reply);
        assert!(matches!(
            kit.invoke(ALICE, "authorize", thirty("authorize")),
            Err(Rejection::Unavailable(_))
        ));
    }
    assert_eq!(balances(&kit, ["alice", "bob"]), [100, 0]);
}

#[test]
fn the_bank_gets_the_payout_with_its_digest() {
    let mut kit = funded(3);
    kit.service("bank", |request: HttpRequest| {
        let body = r#"{"account":"alice","amount":30,"destination":"DE89","reference":"test-2"}"#;
        assert_eq!(request.to_string(), format!("POST /payouts {body}"));
        assert!(request.headers.iter().any(|(name, _)| name == "content-digest"));
        Reply::Now(paid())
    });
    assert_eq!(kit.invoke(ALICE, "payout", thirty("payout")), Ok(json!({"balance": 70})));
    assert_eq!((balances(&kit, ["alice"]), kit.calls_to("bank")), ([70], 1));
    assert_eq!(kit.effects_in_doubt(), []);
}

#[test]
fn money_stays_debited_unless_the_bank_provably_refused() {
    let mut forged = refused();
    forged.headers.push(("content-digest".into(), twinrun_sdk::http::content_digest(b"other")));
    for (reply, outcome, balance) in [
        (Reply::Now(paid()), "paid", 70),
        (Reply::Now(refused()), "refused", 100),
        (Reply::Now(HttpResponse::new(500, "")), "unknown", 70),
        (Reply::Now(HttpResponse::new(402, paid().body)), "unknown", 70),
        (Reply::Now(forged), "unknown", 70),
        (Reply::Never, "unknown", 70),
    ] {
        for handler in ["payout", "payout_now"] {
            let mut kit = funded(3);
            let payouts = bank_also_tells_lookups(&mut kit, reply.clone(), reply.clone());
            let result = kit.invoke(ALICE, handler, thirty(handler)).unwrap();
            if handler == "payout_now" {
                assert_eq!(result, json!({"balance": balance, "outcome": outcome}));
            }
            kit.advance(MINUTE);
            assert_eq!((balances(&kit, ["alice"]), payouts.get()), ([balance], 1));
            let in_doubt = kit.effects_in_doubt();
            assert_eq!(in_doubt.len(), usize::from(outcome == "unknown"));
            for effect in in_doubt {
                kit.settle(effect.key, false);
                assert_eq!(balances(&kit, ["alice"]), [100]);
            }
        }
    }
}

#[test]
fn a_late_answer_settles_a_payout_or_contradicts_its_settlement() {
    let mut kit = funded(3);
    bank_says(&mut kit, Reply::After(MINUTE, refused()));
    assert_eq!(
        kit.invoke(ALICE, "payout_now", thirty("payout_now")).unwrap()["outcome"],
        "unknown"
    );
    kit.advance(MINUTE);
    assert_eq!((balances(&kit, ["alice"]), kit.effects_in_doubt()), ([100], vec![]));

    kit.invoke(ALICE, "payout", thirty("payout")).unwrap();
    kit.settle(kit.effects_in_doubt()[0].key, true);
    kit.advance(MINUTE);
    assert!(kit.effects_in_doubt()[0].conflict);
    assert_eq!(balances(&kit, ["alice"]), [70]);
}

#[test]
fn an_orphaned_payout_is_debited_by_its_repair() {
    for (reply, balance, in_doubt) in
        [(Reply::Now(paid()), 70, 0), (Reply::Now(refused()), 100, 0), (Reply::Never, 70, 1)]
    {
        let mut kit = funded(3);
        bank_says(&mut kit, reply);
        kit.inject(1, Fault::always(FaultKind::FlipLate));
        assert_eq!(kit.invoke(ALICE, "payout_now", thirty("payout_now")), Err(Rejection::Diverged));
        assert_eq!((balances(&kit, ["alice"]), kit.calls_to("bank")), ([balance], 1));
        assert_eq!(kit.effects_in_doubt().len(), in_doubt);
    }
}

#[test]
fn every_corruption_of_any_copy_is_caught() {
    use FaultKind::*;
    let all = ["deposit", "transfer", "authorize", "payout", "payout_now"];
    for (kind, handlers) in [
        (FlipRead, &all[..]),
        (FlipWrite, &all),
        (WrongResult, &all),
        (FlipCall, &all),
        (FlipOutcome, &["authorize"]),
        (FlipLate, &["payout_now"]),
    ] {
        for (copies, copy) in [(2, 0), (2, 1), (3, 0), (3, 2)] {
            // Only the lead, copy 0, receives an answer.
            for handler in handlers.iter().filter(|_| kind != FlipOutcome || copy == 0) {
                let (mut kit, mut clean) = (funded(copies), funded(copies));
                kit.inject(copy, Fault { count: Some(1), ..Fault::always(kind) });
                for kit in [&mut kit, &mut clean] {
                    kit.invoke(ALICE, handler, thirty(handler)).unwrap();
                }
                let books = |kit| (balances(kit, ["alice", "bob"]), kit.calls_to("bank"));
                assert_eq!(
                    (books(&kit), kit.divergences()),
                    (books(&clean), 1),
                    "{kind:?} {handler}"
                );
            }
        }
    }
}

#[test]
fn copies_that_are_all_corrupt_do_not_agree_by_chance() {
    let mut kit = funded(2);
    (0..2).for_each(|copy| kit.inject(copy, Fault::always(FaultKind::FlipWrite)));
    for _ in 0..200 {
        assert_eq!(kit.invoke(ALICE, "deposit", thirty("deposit")), Err(Rejection::Diverged));
    }
    assert_eq!((balances(&kit, ["alice"]), kit.divergences()), ([100], 800));
}

#[test]
fn every_change_of_a_balance_is_emitted() {
    let posting = |amount: i64, balance: u64| json!({"amount": amount, "balance": balance});
    for handler in DEBITS {
        let mut kit = funded(3);
        kit.invoke(ALICE, handler, thirty(handler)).unwrap();
        let mut events = vec![posting(100, 100), posting(-30, 70)];
        events.extend(
            (handler == "payout").then(|| json!({"amount": 0, "balance": 70, "payout": "paid"})),
        );
        assert_eq!(kit.events::<Account>("alice"), events);
        let credited = matches!(handler, "transfer" | "split" | "authorize");
        assert_eq!(kit.events::<Account>("bob"), Vec::from_iter(credited.then(|| posting(30, 30))));
    }
    let mut kit = funded(3);
    bank_says(&mut kit, Reply::Now(refused()));
    kit.invoke(ALICE, "payout_now", thirty("payout_now")).unwrap();
    kit.invoke(ALICE, "withdraw", json!({"amount": 101})).unwrap_err();
    kit.invoke(ALICE, "payout", thirty("payout")).unwrap();
    let refund = json!({"amount": 30, "balance": 100, "payout": "refused"});
    assert_eq!(kit.events::<Account>("alice")[1..], [posting(-30, 70), refund]);
}

#[test]
fn a_closed_account_declines_credits_and_debits() {
    let mut kit = funded(3);
    assert_eq!(kit.invoke(ALICE, "close", json!({})), declined("balance_not_zero"));
    assert_eq!(kit.invoke("account/bob", "close", json!({})), Ok(json!({"balance": 0})));
    for handler in DEBITS.into_iter().chain(["deposit"]) {
        let answer = kit.invoke("account/bob", handler, thirty(handler));
        assert_eq!(answer, declined("account_closed"), "{handler}");
    }
    assert_eq!(kit.invoke(ALICE, "transfer", thirty("transfer")), bounced("account_closed"));
    assert_eq!((balances(&kit, ["alice", "bob"]), kit.parked().len()), ([100, 0], 0));
}

#[test]
fn a_refund_reopens_an_account_that_was_closed_meanwhile() {
    let mut kit = funded(3);
    bank_says(&mut kit, Reply::After(SECOND, refused()));
    kit.invoke(ALICE, "payout", json!({"amount": 100, "destination": "DE89"})).unwrap();
    kit.invoke(ALICE, "close", json!({})).unwrap();
    kit.advance(SECOND);
    assert_eq!(kit.invoke(ALICE, "withdraw", thirty("withdraw")), Ok(json!({"balance": 70})));
}

#[test]
fn each_copy_of_a_costly_handler_spends_its_time() {
    let cost = Duration::from_millis(10);
    for handler in ["withdraw", "transfer", "authorize", "payout"] {
        let mut kit = funded(3);
        kit.deploy(app_with_cost(cost, 1));
        let began = Instant::now();
        kit.invoke(ALICE, handler, thirty(handler)).unwrap();
        assert!(began.elapsed() >= 3 * cost, "{handler}");
    }
}

#[test]
fn a_payout_in_doubt_is_settled_only_by_the_banks_record_of_that_very_payout() {
    let record = |status, amount| {
        let record = json!({
            "status": status, "account": "alice", "reference": "test-2",
            "amount": amount, "destination": "DE89",
        });
        Reply::Now(HttpResponse::new(200, record.to_string()))
    };
    for (to_lookup, balance, in_doubt) in [
        (record("paid", 30), 70, 0),
        (record("refused", 30), 100, 0),
        (record("paid", 31), 70, 1),
        (record("queued", 30), 70, 1),
        (Reply::Now(HttpResponse::new(404, "")), 70, 1),
    ] {
        for handler in ["payout", "payout_now"] {
            for to_payout in [Reply::Never, Reply::Now(HttpResponse::new(504, ""))] {
                let mut kit = funded(3);
                bank_says(&mut kit, to_payout);
                kit.invoke(ALICE, handler, thirty(handler)).unwrap();
                kit.advance(MINUTE);
                let payouts = bank_also_tells_lookups(&mut kit, Reply::Never, to_lookup.clone());
                kit.advance(2 * MINUTE);
                let books = (balances(&kit, ["alice"]), kit.effects_in_doubt().len());
                assert_eq!((books, payouts.get()), (([balance], in_doubt), 0), "{to_lookup:?}");
            }
        }
    }
}

#[test]
fn a_deleted_account_takes_no_call_and_no_credit() {
    let mut kit = TestKit::new(app());
    kit.invoke("account/ann", "deposit", json!({"amount": 100})).unwrap();
    assert_eq!(kit.delete("account/ann"), Err(Rejection::Declined("balance_not_zero".into())));
    assert_eq!([kit.delete("account/bob"), kit.delete("account/bob")], [Ok(()), Ok(())]);

    let transfer = kit.invoke("account/ann", "transfer", json!({"to": "bob", "amount": 5}));
    assert!(matches!(transfer, Err(Rejection::Bounced { .. })), "{transfer:?}");
    assert_eq!(kit.state::<Account>("ann").balance, 100);
    let paid = kit.invoke("account/ann", "pay", json!({"legs": [{"to": "bob", "amount": 5}]}));
    assert_eq!(paid, Err(Rejection::Declined("account/bob is deleted".into())));
    let deposit = kit.invoke("account/bob", "deposit", json!({"amount": 1}));
    assert_eq!(deposit, Err(Rejection::Deleted));
    assert_eq!((kit.is_deleted::<Account>("bob"), kit.state::<Account>("bob").balance), (true, 0));
    assert_eq!(kit.list::<Account>(""), ["ann"]);
}

#[test]
fn a_sweep_takes_nothing_from_an_account_that_is_not_deleted() {
    let mut kit = funded(3);
    for sweeper in [ALICE, "account/bob"] {
        let answer = kit.invoke(sweeper, "sweep", json!({"from": "alice"}));
        assert_eq!(answer, Err(Rejection::Declined("not_deleted".into())));
    }
    assert_eq!(balances(&kit, ["alice", "bob"]), [100, 0]);
}

#[test]
fn a_merchant_that_closes_declines_checkouts_and_loses_none_that_comes_late() {
    let mut kit = funded(3);
    let checkout = |kit: &mut TestKit| {
        let purchase = json!({"merchant": "shop", "amount": 10, "fee_account": "house", "fee": 1});
        kit.invoke(ALICE, "checkout", purchase)
    };
    let set_closed = |kit: &mut TestKit, closed| {
        kit.invoke("merchant_status/shop", "set_status", json!({"closed": closed})).unwrap()
    };
    assert_eq!(checkout(&mut kit), Ok(json!({"balance": 89})));
    set_closed(&mut kit, true);
    assert_eq!(checkout(&mut kit), Err(Rejection::Declined("account_closed".into())));
    kit.invoke("account/shop", "withdraw", json!({"amount": 10})).unwrap();
    kit.invoke("account/shop", "close", json!({})).unwrap();

    // In the kit a posting is never late, so this checkout stands for one that read the status before.
    set_closed(&mut kit, false);
    checkout(&mut kit).unwrap();
    assert_eq!(balances(&kit, ["alice", "shop"]), [78, 0]);
    assert_eq!(["house", UNCLAIMED].map(|key| kit.state::<FeeAccount>(key).balance), [2, 10]);
    let passed_on = json!({"reason": "account_closed", "unclaimed": 10});
    assert_eq!(kit.events::<Account>("shop").last(), Some(&passed_on));
}
