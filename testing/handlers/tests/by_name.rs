//! Handlers that the runtime knows only by names and JSON text do what their Rust twins do.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use twinrun_handler::author::testing::{Rejection, Reply, TestKit};
use twinrun_handler::author::*;
use twinrun_handler::runtime::{
    EffectType, Ended, HandlerName, Invoker, JsonText, Judged, LOOKUP_TIME, Loss, NamedHandler,
    Runtime, StateSlot, StateType, Upgrades, check_containment,
};
use twinrun_proto::sample::{StoredAs, StoredValue};

/// The application in Rust.
mod typed {
    use super::*;

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    pub struct Till {
        pub cash: i64,
    }

    impl State for Till {
        const TYPE: &'static str = "till";
    }

    type Cx = Context<Till>;

    struct Rate;

    impl Lookup for Rate {
        const SERVICE: &'static str = "rates";
        type Request = Bytes;
        type Answer = Json<i64>;
        type Output = i64;

        fn request(self) -> Bytes {
            "EUR".into()
        }

        fn interpret(Json(rate): Json<i64>) -> Result<i64, Unavailable> {
            Ok(rate)
        }
    }

    #[derive(PartialEq, Serialize, Deserialize)]
    struct Pay(i64);

    impl Effect for Pay {
        const SERVICE: &'static str = "bank";
        type Request = Json<i64>;
        type Answer = Json<bool>;

        fn request(&self) -> Json<i64> {
            Json(self.0)
        }

        fn judge(Json(is_paid): &Json<bool>) -> Finding {
            if *is_paid { Finding::Performed } else { Finding::Refused }
        }
    }

    async fn add(cx: Cx, amount: i64) -> Result<i64> {
        let mut till = cx.state().await;
        till.cash += amount;
        cx.emit(&amount);
        if till.cash > 1000 { Err(Error::decline("full")) } else { Ok(till.cash) }
    }

    async fn give(cx: Cx, amount: i64) -> Result<i64> {
        cx.send("b", add, amount).bounce(back);
        cx.cancel(cx.send_after(HOUR, add, 500));
        cx.send_after(HOUR, add, cx.random_range(1..=9_i64));
        add(cx, -amount).await
    }

    async fn back(cx: Cx, bounced: Bounced<i64>) -> Result<i64> {
        add(cx, bounced.input).await
    }

    async fn convert(cx: Cx, amount: i64) -> Result<i64> {
        let rate = cx.lookup(Rate).await?;
        Ok(cx.call("b", add, rate * amount).await?)
    }

    async fn pay(cx: Cx, amount: i64) -> Result<i64> {
        cx.effect(Pay(amount), paid);
        add(cx, -amount).await
    }

    async fn pay_now(cx: Cx, amount: i64) -> Result<i64> {
        let outcome = cx.effect_now(Pay(amount), paid, paid).await;
        add(cx, if outcome.finding == Finding::Refused { 0 } else { -amount }).await
    }

    async fn paid(cx: Cx, outcome: Outcome<Pay>) -> Result<i64> {
        add(cx, if outcome.finding == Finding::Refused { outcome.effect.0 } else { 0 }).await
    }

    pub fn app() -> App {
        App::new()
            .public("add", add)
            .public("give", give)
            .public("convert", convert)
            .public("pay", pay)
            .public("pay_now", pay_now)
            .query("cash", async |cx: Cx, _: i64| Ok(cx.state().await.cash))
            .bounce("back", back)
            .outcome("paid", paid)
            .repair("orphaned", paid)
    }
}

/// The same, as a host for another language would register it.
mod named {
    use super::*;

    fn text(value: Value) -> JsonText {
        JsonText::new(value.to_string().as_bytes()).unwrap()
    }

    fn value(text: &JsonText) -> Value {
        serde_json::from_str(text.as_str()).unwrap()
    }

    fn number(text: &[u8]) -> Result<i64, Loss> {
        Ok(serde_json::from_slice(text)?)
    }

    #[derive(Clone)]
    struct Till(String);

    impl StateType for Till {
        type Value = JsonText;
        type FieldName = &'static str;

        fn name(&self) -> &str {
            &self.0
        }

        fn schema(&self) -> u32 {
            1
        }

        fn is_shared(&self) -> bool {
            false
        }

        fn carried(&self) -> &[&'static str] {
            &[]
        }

        fn fields(&self) -> Option<&[&'static str]> {
            Some(&["cash"])
        }

        fn default(&self) -> JsonText {
            text(json!({ "cash": 0 }))
        }

        fn read(&self, _: u32, stored: &[u8], _: &Upgrades) -> Result<JsonText> {
            let read = text(json!({ "cash": value(&JsonText::new(stored)?)["cash"] }));
            check_containment(stored, read.as_str().as_bytes())?;
            Ok(read)
        }
    }

    #[derive(Clone)]
    struct Pay;

    impl EffectType for Pay {
        type Value = JsonText;
        type Request = Json<i64>;
        type Answer = Json<bool>;

        fn name(&self) -> &str {
            "pay"
        }

        fn service(&self) -> &str {
            "bank"
        }

        fn timeout(&self) -> Duration {
            30 * SECOND
        }

        fn read(&self, stored: &[u8], _: &Upgrades) -> Result<JsonText, Loss> {
            number(stored).map(|amount| text(amount.into()))
        }

        fn request(&self, effect: &JsonText) -> Json<i64> {
            Json(value(effect).as_i64().unwrap())
        }

        fn judge(&self, Json(is_paid): &Json<bool>) -> Finding {
            if *is_paid { Finding::Performed } else { Finding::Refused }
        }

        fn try_later(&self, _: &Json<bool>) -> bool {
            false
        }

        fn lookup(&self, _: &JsonText, _: &str) -> Option<Json<i64>> {
            None
        }

        fn judge_lookup(&self, _: &JsonText, _: &Json<bool>) -> Finding {
            Finding::Unknown
        }
    }

    fn handler<'a>(runtime: &'a Runtime, name: &str, invoker: Invoker) -> HandlerName<'a> {
        runtime.handler_named("till", name, invoker)
    }

    fn late_handlers(runtime: &Runtime) -> [HandlerName<'_>; 2] {
        [handler(runtime, "paid", Invoker::Outcome), handler(runtime, "orphaned", Invoker::Repair)]
    }

    fn refund(Judged { effect, finding, .. }: Judged<Pay>) -> i64 {
        if finding == Finding::Refused { value(&effect).as_i64().unwrap() } else { 0 }
    }

    async fn interpret(runtime: Runtime, till: Till, name: &str) -> Ended {
        let amount = match name {
            "back" => runtime.bounce_input(|_, text| number(text))?.input,
            "paid" => refund(runtime.outcome_input(&Pay)?),
            "orphaned" => refund(runtime.repair_input(&Pay)?),
            _ => runtime.input(number, |_, text| number(text))?,
        };
        let slot = StateSlot::default();
        let result = body(&runtime, &till, &slot, name, amount).await;
        runtime.conclude(&till, &slot, result)
    }

    async fn body(
        runtime: &Runtime,
        till: &Till,
        slot: &StateSlot<JsonText>,
        name: &str,
        amount: i64,
    ) -> Result<JsonText> {
        let (b, add) = (runtime.receiver("till", "b"), handler(runtime, "add", Invoker::Send));
        let change = match name {
            "give" => {
                let sent = runtime.send(b, add, &text(amount.into()));
                sent.bounce(handler(runtime, "back", Invoker::Bounce));
                runtime.cancel(runtime.send_after(HOUR, add, &text(500.into())));
                runtime.send_after(HOUR, add, &text(runtime.random_range(1..=9_i64).into()));
                -amount
            }
            "convert" => {
                let rate = |Json(rate): Json<i64>| Ok(rate);
                let rate = runtime.lookup("rates", LOOKUP_TIME, Bytes::from("EUR"), rate).await?;
                let result = runtime.call(b, add, &text((rate * amount).into())).await?;
                return Ok(JsonText::new(&result)?);
            }
            "pay" => {
                let on_outcome = handler(runtime, "paid", Invoker::Outcome);
                runtime.effect(&Pay, &text(amount.into()), on_outcome);
                -amount
            }
            "pay_now" => {
                refund(runtime.effect_now(&Pay, text(amount.into()), late_handlers).await) - amount
            }
            "cash" => return Ok(text(value(&*runtime.state(till, slot).await)["cash"].take())),
            "misdirect" => {
                handler(runtime, "back", Invoker::Send);
                0
            }
            _ => amount,
        };
        let mut state = runtime.state(till, slot).await;
        let cash = value(&state)["cash"].as_i64().unwrap() + change;
        *state = text(json!({ "cash": cash }));
        runtime.emit(&text(change.into()));
        if cash > 1000 { Err(Error::decline("full")) } else { Ok(text(cash.into())) }
    }

    pub fn app() -> App {
        let till = Till("till".into());
        let new = |name: &'static str, invoker| {
            let till = till.clone();
            NamedHandler::new(name, invoker, move |runtime| interpret(runtime, till.clone(), name))
        };
        let public = ["add", "give", "convert", "pay", "pay_now", "misdirect"]
            .map(|name| new(name, Invoker::Send).public().reading_stored(|_, text| number(text)));
        let others = [
            new("cash", Invoker::Query),
            new("back", Invoker::Bounce).reading_stored(|_, text| number(text)),
            new("paid", Invoker::Outcome).of_effect(&Pay),
            new("orphaned", Invoker::Repair).of_effect(&Pay),
        ];
        public.into_iter().chain(others).fold(App::new(), |app, it| app.handler(&till, it))
    }
}

const CALLS: [(&str, i64); 10] = [
    ("add", 100),
    ("add", 5000),
    ("give", 10),
    ("give", 2000),
    ("convert", 4),
    ("convert", 400),
    ("pay", 20),
    ("pay", 13),
    ("pay_now", 30),
    ("pay_now", 13),
];

/// Each call's result, and then all that happened to each till. The builds take turns.
fn history(builds: &[App]) -> (Vec<Result<Value, Rejection>>, [Vec<Value>; 2]) {
    let mut kit = TestKit::with(builds[0].clone(), 3, 1);
    kit.service("rates", |_: Bytes| Reply::Now(Json(3_i64)));
    kit.service("bank", |Json(amount): Json<i64>| Reply::Now(Json(amount != 13)));
    let mut results = Vec::new();
    for ((handler, amount), build) in CALLS.into_iter().zip(builds.iter().cycle()) {
        kit.deploy(build.clone());
        results.push(kit.invoke("till/a", handler, amount));
    }
    kit.advance(DAY);
    results.extend(["till/a", "till/b"].map(|till| kit.query(till, "cash", 0)));
    (results, ["a", "b"].map(|key| kit.events::<typed::Till>(key).to_vec()))
}

#[test]
fn both_builds_give_one_history_alone_and_in_turns() {
    let expected @ (results, [of_a, of_b]) = &history(&[typed::app()]);
    assert_eq!(results[1], Err(Rejection::Declined("full".into())));
    assert!(matches!(results[3], Err(Rejection::Bounced { .. })), "{results:?}");
    assert_eq!((&results[8], of_a.len(), of_b), (&Ok(json!(40)), 12, &vec![json!(10), json!(12)]));
    assert_eq!(history(&[named::app()]), *expected);
    assert_eq!(history(&[typed::app(), named::app()]), *expected);
}

#[test]
fn a_stored_field_is_carried_if_it_is_marked_and_is_otherwise_refused() {
    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    struct Noted {
        cash: i64,
        note: String,
    }

    impl State for Noted {
        const TYPE: &'static str = "till";
        const CARRIED: &'static [&'static str] = &["note"];
    }

    let (mut kit, stored) = (TestKit::new(named::app()), json!({ "cash": 1, "note": "kept" }));
    kit.store::<Noted>("marked", 1, &stored);
    kit.invoke("till/marked", "add", 1).unwrap();
    assert_eq!(kit.state::<Noted>("marked"), Noted { cash: 2, note: "kept".into() });

    kit.store::<typed::Till>("unmarked", 1, &stored);
    let refusal = kit.invoke("till/unmarked", "add", 1).unwrap_err().to_string();
    assert!(refusal.contains("`note` is stored, and this build would drop it"), "{refusal}");
}

#[test]
fn a_build_is_tried_on_sampled_states_and_inputs() {
    let read = |stored_as, text: &'static str| {
        let entity = "till/a".parse().unwrap();
        let value = StoredValue { entity, entity_schema: 1, stored_as, bytes: text.into() };
        named::app().read_sample(&[value]).is_ok()
    };
    let state = |text| read(StoredAs::State { schema: 1 }, text);
    assert!(state(r#"{"cash":1}"#) && !state(r#"{"cash":1,"held":2}"#));
    for handler in ["add", "paid"] {
        let input = |text| read(StoredAs::Input { handler: handler.into() }, text);
        assert!(input("5") && !input("{}"), "{handler}");
    }
}

#[test]
fn a_handler_is_named_only_for_what_may_invoke_it() {
    let failure = Rejection::Failed(r#"till has no internal handler "back""#.into());
    assert_eq!(TestKit::new(named::app()).invoke("till/a", "misdirect", 0), Err(failure));
}
