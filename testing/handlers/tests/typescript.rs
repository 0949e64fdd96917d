//! Handlers in TypeScript beside handlers in Rust.
//!
//! These need esbuild and zod. `.ci/typescript` installs them, and names that project in `TWINRUN_TYPESCRIPT`.

use std::path::PathBuf;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use twinrun_handler::author::http::{HttpRequest, HttpResponse};
use twinrun_handler::author::testing::{Fault, FaultKind, Rejection, Reply, TestKit, Value, json};
use twinrun_handler::author::*;
use twinrun_ledger::{Account, FeeAccount};
use twinrun_proto::BuildId;
use twinrun_proto::sample::{StoredAs, StoredValue};
use twinrun_script::{Bundle, Script};

fn script(entry: &str) -> Script {
    let project =
        PathBuf::from(std::env::var_os("TWINRUN_TYPESCRIPT").expect("run .ci/typescript"));
    Script::load(&Bundle::build(&project.join(entry)).unwrap()).unwrap()
}

fn app(entry: &str) -> App {
    script(entry).add_to(App::new()).unwrap()
}

const KEYS: [&str; 4] = ["ann", "bob", "é&/", "unclaimed"];

fn random_call(rng: &mut ChaCha8Rng) -> (String, &'static str, Value) {
    let [own, to, other] = [(); 3].map(|()| *KEYS.choose(rng).unwrap());
    let amounts = [1, 30, 100, 1 << 31, (1 << 53) + 1, i64::MAX - 30, i64::MAX];
    let [amount, fee] =
        [(); 2].map(|()| amounts[rng.random_range(0..7).min(rng.random_range(0..9))]);
    let legs = json!({"legs": [{"to": to, "amount": amount}, {"to": other, "amount": fee}]});
    let purchase = json!({"merchant": to, "amount": amount, "fee_account": other, "fee": fee});
    let payout = json!({"amount": amount, "destination": to});
    let calls = [
        (&["deposit", "deposit", "withdraw"][..], json!({"amount": amount})),
        (&["transfer"], json!({"amount": amount, "to": to})),
        (&["authorize"], json!({"amount": amount, "merchant": to, "currency": "EUR"})),
        (&["split", "pay"], legs),
        (&["purchase", "checkout"], purchase),
        (&["payout", "payout_now"], payout),
        (&["close"], json!({})),
        (&["sweep"], json!({"from": to})),
        (&["set_status"], json!({"closed": rng.random_ratio(1, 3)})),
    ];
    let (handlers, input) = calls.choose_weighted(rng, |(handlers, _)| handlers.len()).unwrap();
    let handler = *handlers.choose(rng).unwrap();
    let kind = if handler == "set_status" { "merchant_status" } else { "account" };
    (format!("{kind}/{own}"), handler, input.clone())
}

/// Each call's ending, with every entity's stored bytes and events after it. The builds take turns.
fn history(builds: &[&App], seed: u64) -> Vec<String> {
    let (mut kit, rng) =
        (TestKit::with(builds[0].clone(), 3, seed), &mut ChaCha8Rng::seed_from_u64(seed));
    kit.service("risk", |request: HttpRequest| {
        Reply::Now(HttpResponse::new(
            200,
            json!({"score": request.path.len() * 7 % 100}).to_string(),
        ))
    });
    kit.service("bank", |request: HttpRequest| match request.body.len() % 3 {
        0 => Reply::Now(HttpResponse::new(200, r#"{"status":"paid"}"#)),
        1 => Reply::After(40 * SECOND, HttpResponse::new(402, r#"{"status":"refused"}"#)),
        _ => Reply::Now(HttpResponse::new(402, r#"{"status":"refused"}"#)),
    });
    let mut history = Vec::new();
    for build in builds.iter().cycle().take(60) {
        kit.deploy((*build).clone());
        let (entity, handler, input) = random_call(rng);
        let mut ended = match rng.random_ratio(1, 40) && handler != "set_status" {
            true => kit.delete(&entity).map(|()| Value::Null),
            false => kit.invoke(&entity, handler, &input),
        };
        // The two draw their random numbers in other widths.
        if let Ok(result) | Err(Rejection::Bounced { result, .. } | Rejection::Pending { result }) =
            &mut ended
        {
            result.get_mut("code").map(Value::take);
        }
        kit.advance(15 * SECOND);
        let entities = ["account", "fees", "merchant_status"]
            .map(|kind| KEYS.map(|key| Entity::new(kind, key).unwrap()));
        let stored =
            entities.as_flattened().iter().map(|it| (kit.record_of(it), kit.events_of(it)));
        history.push(format!("{entity} {handler} {input}: {ended:?} {:?}", Vec::from_iter(stored)));
    }
    history
}

#[test]
#[ignore = "needs npm"]
fn the_two_ledgers_store_the_same_bytes_alone_and_in_turns() {
    let (rust, typescript) = (&twinrun_ledger::app(), &app("ledger/index.ts"));
    for seed in 0..20 {
        let expected = history(&[rust], seed);
        assert!(expected.iter().any(|it| it.contains(": Ok(")), "{expected:?}");
        for builds in [&[typescript][..], &[rust, typescript]] {
            history(builds, seed)
                .iter()
                .zip(&expected)
                .for_each(|(found, it)| assert_eq!(found, it));
        }
    }
}

#[test]
#[ignore = "needs npm"]
fn one_worker_holds_both_languages() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    struct Voucher {
        left: i64,
    }
    impl State for Voucher {
        const TYPE: &'static str = "voucher";
    }
    async fn buy(cx: Context<Account>, handler: String) -> Result<i64> {
        cx.send_by_name("voucher", "v", "load", 20);
        cx.post_by_name("voucher", "v", "reward", 3);
        Ok(cx.call_by_name("voucher", "v", &handler, 100).await?)
    }
    let rust = twinrun_ledger::app().public("buy", buy);
    let mut kit = TestKit::new(script("src/mixed.ts").add_to(rust.clone()).unwrap());
    assert_eq!(kit.invoke("account/ann", "buy", "load"), Ok(json!(100)));
    assert!(matches!(kit.invoke("account/ann", "buy", "none"), Err(Rejection::Failed(_))));
    kit.inject(2, Fault { count: Some(1), ..Fault::always(FaultKind::FlipShared) });
    kit.invoke("merchant_status/shut", "set_status", json!({"closed": true})).unwrap();
    assert_eq!(kit.invoke("voucher/v", "spend", "shut"), Ok(json!("closed")));
    assert_eq!(kit.invoke("voucher/v", "spend", "shop"), Ok(json!(1007)));
    let books = (kit.state::<Account>("shop").balance, kit.state::<FeeAccount>("house").balance);
    assert_eq!((kit.state::<Voucher>("v").left, books, kit.divergences()), (113, (9, 1), 1));

    let split = script("ledger/index.ts").add_to(rust).err().unwrap();
    assert_eq!(split.to_string(), "two state types are both called account");
}

#[test]
#[ignore = "needs npm"]
fn a_carried_field_survives_a_build_in_the_other_language_that_lacks_it() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    struct Purse {
        cents: u64,
        holds: Vec<Value>,
        #[serde(default)]
        colour: String,
    }
    impl State for Purse {
        const TYPE: &'static str = "purse";
        const SCHEMA: u32 = 2;
        const CARRIED: &'static [&'static str] = &["colour"];
    }
    async fn paint(cx: Context<Purse>, colour: String) -> Result<()> {
        cx.state().await.colour = colour;
        Ok(())
    }
    let (rust, typescript) = (App::new().public("paint", paint), app("src/index.ts"));
    let mut kit = TestKit::new(typescript.clone());
    kit.invoke("purse/a", "fill", json!({"cents": 1, "note": "kept"})).unwrap();
    kit.deploy(rust);
    kit.invoke("purse/a", "paint", "red").unwrap();
    kit.deploy(typescript);
    kit.invoke("purse/a", "fill", json!({"cents": 1})).unwrap();
    let stored = &kit.record_of(&"purse/a".parse().unwrap()).unwrap().value;
    assert_eq!(stored, r#"{ "colour":"red", "note":"kept","cents":2,"holds":[]}"#);
}

#[test]
#[ignore = "needs npm"]
fn a_build_is_tried_on_sampled_states_and_inputs() {
    let app = app("src/index.ts");
    let read = |entity: &str, stored_as, text: &'static str| {
        let entity = entity.parse().unwrap();
        app.read_sample(&[StoredValue { entity, entity_schema: 1, stored_as, bytes: text.into() }])
    };
    let state = |entity, schema, text| read(entity, StoredAs::State { schema }, text);
    let input = |entity, handler: &str, text| {
        read(entity, StoredAs::Input { handler: handler.into() }, text)
    };
    for readable in [
        state("jar/a", 1, r#"{"cents":1,"rate":0.5}"#),
        state("purse/a", 1, r#"{"euros":1}"#),
        input("purse/a", "fill", "5"),
        input("card/a", "wired", r#"{"amount":1,"id":""}"#),
    ] {
        assert_eq!(readable, Ok(()));
    }
    for (unreadable, why) in [
        (
            state("jar/a", 1, r#"{"cents":1,"held":2}"#),
            "`held` is stored, and this build would drop it",
        ),
        (state("jar/a", 1, r#"{"rate":0.10000000000000000001}"#), "would write another value"),
        (state("purse/a", 1, r#"{"euros":1,"rate":0.10000000000000000001}"#), "another value"),
        (state("purse/a", 1, "{}"), "src/stored.ts:"),
        (input("jar/a", "shake", r#"{"force":1}"#), "`force` is stored"),
        (input("card/a", "wired", r#"{"amount":1,"fee":1,"id":""}"#), "`fee` is stored"),
        (input("card/a", "gone", "1"), "no such handler"),
    ] {
        assert!(unreadable.as_ref().is_err_and(|it| it.contains(why)), "{unreadable:?}");
    }
}

#[test]
#[ignore = "needs npm"]
fn callers_get_each_handlers_schemas() {
    let catalog = app("src/index.ts").catalog(BuildId(0), Vec::new());
    let schemas = |name: &str| {
        let signature = catalog.handlers.iter().find(|it| it.handler == name);
        let (input, result) = signature.unwrap().schemas.as_ref().unwrap();
        [input, result].map(|it| serde_json::from_str::<Value>(it).unwrap())
    };
    let [fill, cents] = schemas("fill");
    let fields = json!({"cents": {"type": "integer"}, "note": {"type": "string"}});
    assert_eq!((&fill["properties"], &fill["required"]), (&fields, &json!(["cents"])));
    assert_eq!(cents, json!({"type": "integer", "maximum": i64::MAX}));
    assert_eq!(schemas("add")[0], json!({"type": "integer", "minimum": 1}));
    assert_eq!(
        schemas("shake"),
        [json!({"type": "object", "properties": {"times": {"type": "integer"}}}), json!({})]
    );
    assert!(catalog.handlers.iter().all(|it| it.handler != "wired"));
}
