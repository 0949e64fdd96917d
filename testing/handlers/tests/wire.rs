//! What one build stored of a service's request or answer, as another build reads it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinrun_handler::author::testing::{Rejection, Reply, TestKit, Value, json};
use twinrun_handler::author::*;
use twinrun_proto::sample::{StoredAs, StoredValue};

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Heard(Vec<String>);

impl State for Heard {
    const TYPE: &'static str = "wallet";
}

trait Receipt: Serialize + DeserializeOwned + PartialEq + 'static {
    fn is_paid(&self) -> bool;
}

macro_rules! receipt {
    ($name:ident, $(#[$attribute:meta])* $field:ident: $kind:ty) => {
        #[derive(PartialEq, Serialize, Deserialize)]
        struct $name {
            $(#[$attribute])*
            $field: $kind,
        }

        impl Receipt for $name {
            fn is_paid(&self) -> bool {
                self.$field != <$kind>::default()
            }
        }
    };
}

impl Receipt for Value {
    fn is_paid(&self) -> bool {
        self["payment_id"].is_u64()
    }
}

receipt!(First, payment: Option<u64>);
receipt!(Renamed, payment_id: Option<u64>);
receipt!(Required, payment_id: u64);
receipt!(OneWay, #[serde(skip_serializing)] payment_id: Option<u64>);
receipt!(Aliased, #[serde(alias = "payment")] payment_id: Option<u64>);

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(bound = "")]
struct Pay<R>(PhantomData<R>);

impl<R: Receipt> Effect for Pay<R> {
    const SERVICE: &'static str = "bank";
    type Request = Json<()>;
    type Answer = Json<R>;

    fn request(&self) -> Json<()> {
        Json(())
    }

    fn judge(answer: &Json<R>) -> Finding {
        if answer.0.is_paid() { Finding::Performed } else { Finding::Refused }
    }
}

impl<R: Receipt> Lookup for Pay<R> {
    const SERVICE: &'static str = "bank";
    type Request = Json<()>;
    type Answer = Json<R>;
    type Output = bool;

    fn request(self) -> Json<()> {
        Json(())
    }

    fn interpret(answer: Json<R>) -> Result<bool, Unavailable> {
        Ok(answer.0.is_paid())
    }
}

async fn note<R: Receipt>(cx: Context<Heard>, outcome: Outcome<Pay<R>>) -> Result<()> {
    cx.state().await.0.push(format!("{:?}", outcome.finding));
    Ok(())
}

fn build<R: Receipt>() -> App {
    let pay = async |cx: Context<Heard>, ()| {
        cx.effect(Pay(PhantomData), note::<R>);
        Ok(())
    };
    let pay_now = async |cx: Context<Heard>, ()| {
        let outcome = cx.effect_now(Pay(PhantomData), note::<R>, note::<R>).await;
        note::<R>(cx, outcome).await
    };
    let ask = async |cx: Context<Heard>, ()| Ok(cx.lookup(Pay::<R>(PhantomData)).await?);
    let app = App::new().public("pay", pay).public("pay_now", pay_now).public("ask", ask);
    app.outcome("paid", note::<R>).repair("repair", note::<R>)
}

fn deploy<R: Receipt>(kit: &mut TestKit) {
    kit.deploy(build::<R>());
    kit.service("bank", |_: Json<()>| Reply::<Json<R>>::Never);
    kit.advance(MINUTE);
}

fn heard(kit: &TestKit) -> Vec<String> {
    kit.state::<Heard>("w").0
}

/// The bank pays, and its answer in the first build's shape is on its way.
fn paid_by_the_first_build() -> TestKit {
    let mut kit = TestKit::new(build::<First>());
    kit.service("bank", |_: Json<()>| Reply::After(SECOND, Json(First { payment: Some(7) })));
    kit.invoke("wallet/w", "pay", ()).unwrap();
    kit
}

#[test]
fn an_answer_is_parked_until_a_build_can_read_all_of_it() {
    for deploy_lossy in [deploy::<Renamed>, deploy::<Required>] {
        let mut kit = paid_by_the_first_build();
        deploy_lossy(&mut kit);
        assert_eq!((heard(&kit), kit.parked().len()), (vec![], 1));
        deploy::<Aliased>(&mut kit);
        assert_eq!((heard(&kit), kit.parked().len()), (vec!["Performed".into()], 0));
    }
}

#[test]
fn an_answer_is_parked_if_only_the_service_has_an_alias_for_a_field_that_the_effect_reads() {
    let mut kit = paid_by_the_first_build();
    kit.deploy(build::<Renamed>());
    kit.service("bank", |_: Json<()>| Reply::<Json<Aliased>>::Never);
    kit.advance(MINUTE);
    assert_eq!((heard(&kit), kit.parked().len()), (vec![], 1));
    deploy::<Aliased>(&mut kit);
    assert_eq!((heard(&kit), kit.parked().len()), (vec!["Performed".into()], 0));
}

#[test]
fn an_answer_is_parked_if_any_type_of_the_effect_reads_it_otherwise_than_its_service_means() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct WithTheRest {
        payment_id: Option<u64>,
        #[serde(flatten)]
        rest: BTreeMap<String, Value>,
    }
    impl Receipt for WithTheRest {
        fn is_paid(&self) -> bool {
            self.payment_id.is_some()
        }
    }
    #[derive(Serialize, Deserialize)]
    struct Uncompared {
        payment_id: Option<u64>,
    }
    impl PartialEq for Uncompared {
        fn eq(&self, _: &Self) -> bool {
            true
        }
    }
    impl Receipt for Uncompared {
        fn is_paid(&self) -> bool {
            self.payment_id.is_some()
        }
    }
    for unaliased in [build::<WithTheRest>(), build::<OneWay>(), build::<Uncompared>()] {
        let mut kit = paid_by_the_first_build();
        kit.deploy(unaliased);
        kit.service("bank", |_: Json<()>| Reply::<Json<Aliased>>::Never);
        kit.advance(MINUTE);
        assert_eq!((heard(&kit), kit.parked().len()), (vec![], 1));
    }
}

#[test]
fn an_answer_after_a_settlement_is_parked_too_and_then_shows_the_conflict() {
    let mut kit = paid_by_the_first_build();
    kit.settle(kit.effects_in_doubt()[0].key, false);
    deploy::<Renamed>(&mut kit);
    assert_eq!(kit.parked().len(), 1);
    deploy::<Aliased>(&mut kit);
    assert!(kit.effects_in_doubt()[0].conflict);
}

/// The fake stands for a worker of the first build, beside handlers of one that has renamed a field.
fn answered_by_another_build() -> TestKit {
    let mut kit = TestKit::new(build::<Renamed>());
    kit.service("bank", |_: Json<()>| Reply::Now(Json(First { payment: Some(7) })));
    kit
}

#[test]
fn an_inline_effect_and_its_repair_wait_for_a_build_that_can_read_the_answer() {
    let mut kit = answered_by_another_build();
    let ended = kit.invoke("wallet/w", "pay_now", ());
    assert!(matches!(&ended, Err(Rejection::Failed(why)) if why.contains("300 s")), "{ended:?}");
    assert_eq!((heard(&kit), kit.parked().len(), kit.calls_to("bank")), (vec![], 1, 1));
    deploy::<Aliased>(&mut kit);
    assert_eq!(heard(&kit), ["Performed"]);
}

/// A lookup reads as `R` what the first build's service answered. This build's service writes an `S`.
fn ask<R: Receipt, S: Receipt>(mut app: App) -> Result<Value, Rejection> {
    app.expect_answers::<Json<S>>("bank");
    let ask = async |cx: Context<Heard>, ()| Ok(cx.lookup(Pay::<R>(PhantomData)).await?);
    let mut kit = TestKit::new(app.public("ask", ask));
    kit.service("bank", |_: Json<()>| Reply::Now(Json(First { payment: Some(7) })));
    kit.invoke("wallet/w", "ask", ())
}

#[test]
fn a_call_is_put_off_if_it_cannot_read_an_answer_of_its_prelude() {
    let Err(Rejection::Unavailable(why)) = ask::<Renamed, Renamed>(App::new()) else { panic!() };
    assert!(why.contains("`payment` is stored"), "{why}");
    assert_eq!(ask::<Renamed, Renamed>(App::new().upgrade::<Renamed>(rename)), Ok(json!(true)));
}

fn rename(stored: &str) -> Result<String> {
    Ok(stored.replace("payment", "payment_id"))
}

#[test]
fn a_hook_lets_an_inline_effect_read_its_answer() {
    let mut kit = answered_by_another_build();
    kit.deploy(build::<Renamed>().upgrade::<Renamed>(rename));
    kit.invoke("wallet/w", "pay_now", ()).unwrap();
    assert_eq!(heard(&kit), ["Performed"]);
}

#[test]
fn a_call_is_put_off_if_only_the_service_has_an_alias_for_a_field_that_its_lookup_reads() {
    for ended in [ask::<Renamed, Aliased>(App::new()), ask::<Value, Aliased>(App::new())] {
        assert!(matches!(ended, Err(Rejection::Unavailable(_))), "{ended:?}");
    }
    assert_eq!(ask::<Aliased, Aliased>(App::new()), Ok(json!(true)));
}

#[test]
fn a_lookup_may_read_only_a_part_of_what_its_own_service_answers() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Full {
        payment: u64,
        fee: u64,
    }
    fn assert_read<A: Wire + 'static>(answer: fn() -> A) {
        let mut kit = TestKit::new(App::new());
        kit.deploy(build::<First>());
        kit.service("bank", move |_: Json<()>| Reply::Now(answer()));
        assert_eq!(kit.invoke("wallet/w", "ask", ()), Ok(json!(true)));
    }
    assert_read(|| Bytes::from(r#"{ "payment": 7, "fee": 1 }"#));
    assert_read(|| Json::<Value>(json!({"payment": 7, "fee": 1})));
    assert_read(|| Json(Full { payment: 7, fee: 1 }));
}

#[test]
fn a_lookup_reads_no_value_that_its_service_did_not_give() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Part {
        #[serde(default, alias = "cost")]
        fee: f32,
        note: Option<String>,
    }
    impl Receipt for Part {
        fn is_paid(&self) -> bool {
            self.fee > 0.0
        }
    }
    for (answer, read) in [
        (r#"{"fee":7,"payment":1}"#, Some(true)),
        (r#"{"cost":7,"payment":1}"#, Some(true)),
        (r#"{"note":"free"}"#, Some(false)),
        (r#"{"charge":7}"#, None),
        (r#"{"fee":16777217}"#, None),
    ] {
        let mut kit = TestKit::new(build::<Part>());
        kit.service("bank", move |_: Json<()>| Reply::Now(Bytes::from(answer)));
        match kit.invoke("wallet/w", "ask", ()) {
            Ok(result) => assert_eq!(result.as_bool(), read, "{answer}"),
            Err(why) => assert!(read.is_none() && format!("{why:?}").contains("`fee`"), "{why:?}"),
        }
    }
}

#[test]
fn a_build_reads_whatever_it_writes() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    struct Odd {
        #[serde(skip)]
        cache: u64,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        note: Option<String>,
        floats: (f32, f64, f64),
        wide: u128,
        #[serde(serialize_with = "backwards")]
        backwards: Vec<BTreeSet<u64>>,
        #[serde(flatten)]
        buffered: Option<Buffered>,
        empty: BTreeMap<String, Vec<u64>>,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    enum Buffered {
        Tags { tags: BTreeSet<u64> },
    }
    fn backwards<S: serde::Serializer>(sets: &[BTreeSet<u64>], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(sets.iter().map(|set| Vec::from_iter(set.iter().rev())))
    }

    let odd = Odd {
        floats: (0.1, -0.0, 1e300),
        wide: u128::MAX,
        backwards: vec![(0..3).collect()],
        buffered: Some(Buffered::Tags { tags: (0..50).collect() }),
        ..Odd::default()
    };
    assert_eq!(Json::<Odd>::check_stored(&Json(odd).to_bytes().unwrap()), Ok(()));
}

#[test]
fn a_set_may_not_drop_the_repeats_of_a_stored_list() {
    assert!(Json::<BTreeSet<u64>>::check_stored(&"[5,5,7]".into()).is_err());
}

#[test]
fn a_set_may_not_change_the_order_of_a_stored_list() {
    assert!(Json::<BTreeSet<u64>>::check_stored(&"[7,5]".into()).is_err(), "the order is lost");
}

#[test]
fn a_worker_without_the_service_parks_an_answer_that_it_cannot_read() {
    let mut kit = TestKit::new(build::<Renamed>());
    kit.service("bank", |_: Json<()>| Reply::Now(Json(First { payment: Some(7) })));
    kit.invoke("wallet/w", "pay", ()).unwrap();
    assert_eq!(kit.parked().len(), 1, "the answer was misread");
}

/// The bank has paid, and its answer has a field that the next build lacks.
fn with_a_dropped_field() -> TestKit {
    let mut kit = TestKit::new(build::<First>());
    kit.service("bank", |_: Json<()>| Reply::After(SECOND, Json(json!({"payment": 7, "fee": 1}))));
    kit.invoke("wallet/w", "pay", ()).unwrap();
    deploy::<First>(&mut kit);
    kit
}

#[test]
#[should_panic(expected = "the outcome of a paid effect is parked")]
fn known_issue_an_open_effect_ends_after_a_build_drops_an_unused_field_of_its_answer() {
    let kit = with_a_dropped_field();
    assert!(kit.parked().is_empty(), "the outcome of a paid effect is parked");
    assert_eq!(heard(&kit), ["Performed"]);
}

#[test]
fn an_open_effect_ends_once_a_hook_drops_an_unused_field_of_its_answer() {
    let mut kit = with_a_dropped_field();
    let [parked] = kit.parked() else { panic!("the outcome was not parked") };
    assert!(parked.why.to_string().contains("App::upgrade::<wire::First>"), "{parked:?}");
    kit.deploy(build::<First>().upgrade::<First>(|stored| Ok(stored.replace(r#""fee":1,"#, ""))));
    kit.advance(MINUTE);
    assert_eq!(heard(&kit), ["Performed"]);
}

#[test]
fn a_hash_set_is_refused_in_a_request_or_an_answer() {
    let refusal = Json(HashSet::<u8>::new()).to_bytes().unwrap_err();
    assert!(refusal.to_string().contains("use a BTreeSet"), "{refusal}");
}

/// Its author has thought that an answer is only ever read.
#[derive(PartialEq)]
struct Stub {
    is_paid: bool,
}

impl Wire for Stub {
    fn to_bytes(&self) -> Result<Bytes, BadWire> {
        Ok(Bytes::new())
    }

    fn from_bytes(bytes: &Bytes) -> Result<Self, BadWire> {
        Ok(Self { is_paid: bytes.starts_with(b"payment_id=") })
    }
}

#[test]
fn an_answer_is_not_judged_by_a_type_that_would_not_write_it_again() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Payout;
    impl Effect for Payout {
        const SERVICE: &'static str = "bank";
        type Request = Bytes;
        type Answer = Stub;

        fn request(&self) -> Bytes {
            Bytes::new()
        }

        fn judge(answer: &Stub) -> Finding {
            if answer.is_paid { Finding::Performed } else { Finding::Refused }
        }
    }
    async fn ended(_: Context<Heard>, _: Outcome<Payout>) -> Result<()> {
        Ok(())
    }
    let pay = async |cx: Context<Heard>, ()| {
        cx.effect(Payout, ended);
        Ok(())
    };
    let mut kit = TestKit::new(App::new().public("pay", pay).outcome("ended", ended));
    kit.service("bank", |_: Bytes| Reply::Now(Bytes::from("payment=7")));
    kit.invoke("wallet/w", "pay", ()).unwrap();
    let [parked] = kit.parked() else { panic!("the answer was judged") };
    assert!(parked.why.to_string().contains("would not write the stored bytes"), "{parked:?}");
}

#[test]
#[should_panic = "its Wire::to_bytes must write all of it"]
fn a_fake_service_cannot_give_an_answer_that_reads_back_as_another() {
    let mut kit = TestKit::new(build::<First>());
    kit.service("bank", |_: Json<()>| Reply::Now(Stub { is_paid: true }));
    _ = kit.invoke("wallet/w", "pay", ());
}

#[test]
fn a_build_reads_a_sample_as_its_handlers_would() {
    let read = |app: &App, entity: &str, stored_as: &StoredAs, text: &'static str| {
        let (entity, stored_as) = (entity.parse().unwrap(), stored_as.clone());
        app.read_sample(&[StoredValue { entity, entity_schema: 1, stored_as, bytes: text.into() }])
    };
    let app = build::<Renamed>().internal("hear", async |_: Context<Heard>, _: Renamed| Ok(()));
    let input = |handler: &str| StoredAs::Input { handler: handler.into() };
    let (old, new) = (r#"{"payment":7}"#, r#"{"payment_id":7}"#);
    for (stored_as, readable, unreadable) in [
        (StoredAs::State { schema: 1 }, "[]", "[1]"),
        (input("hear"), new, old),
        (input("paid"), "null", old),
        (StoredAs::Request { service: "bank".into() }, "null", old),
        (StoredAs::Answer { service: "bank".into() }, new, old),
    ] {
        assert_eq!(read(&app, "wallet/w", &stored_as, readable), Ok(()));
        let why = read(&app, "wallet/w", &stored_as, unreadable).unwrap_err();
        assert!(why.contains("wallet/w") && why.contains("App::upgrade::<"), "{why}");
    }
    let later = StoredAs::State { schema: 2 };
    assert!(read(&app, "wallet/w", &later, "[]").unwrap_err().contains("has schema 2"));
    assert_eq!(read(&app, "retired/r", &later, "[]"), Ok(()));
    assert!(read(&app, "wallet/w", &input("gone"), new).unwrap_err().contains("no such handler"));
    assert_eq!(read(&app.upgrade::<Renamed>(rename), "wallet/w", &input("hear"), old), Ok(()));
}
