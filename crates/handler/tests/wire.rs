//! What one build stored of a service's request or answer, as another build reads it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasherDefault, DefaultHasher};
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinrun_handler::Reader;
use twinrun_handler::author::testing::{Rejection, Reply, TestKit, Value, json};
use twinrun_handler::author::*;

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
    for unaliased in
        [build::<WithTheRest>(), build::<Value>(), build::<OneWay>(), build::<Uncompared>()]
    {
        let mut kit = paid_by_the_first_build();
        kit.deploy(unaliased);
        kit.service("bank", |_: Json<()>| Reply::<Json<Aliased>>::Never);
        kit.advance(MINUTE);
        assert_eq!((heard(&kit), kit.parked().len()), (vec![], 1));
    }
}

#[test]
fn the_order_of_a_hash_map_makes_no_two_answers_differ() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Fees {
        #[serde(serialize_with = "as_list")]
        fees: HashMap<u64, u64>,
    }
    fn as_list<S: serde::Serializer>(fees: &HashMap<u64, u64>, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(fees.iter())
    }
    let fees = BTreeMap::from_iter((0..50).zip(0..50));
    let [stored, respelt] = [json!({"fees": fees}), json!({"fees": fees, "note": null})];
    let [stored, respelt] = [stored, respelt].map(|it| Bytes::from(it.to_string()));
    assert!(!Json::<Fees>::misreads(&stored, &respelt));
}

#[test]
fn a_service_may_rename_and_add_fields_of_its_answer_that_the_effect_does_not_read() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Grown {
        payment: u64,
        #[serde(alias = "fee")]
        charge: u64,
        note: Option<String>,
    }
    let mut kit = TestKit::new(build::<First>());
    kit.service("bank", |_: Json<()>| Reply::After(SECOND, Json(json!({"payment": 7, "fee": 1}))));
    kit.invoke("wallet/w", "pay", ()).unwrap();
    kit.deploy(build::<First>());
    kit.service("bank", |_: Json<()>| Reply::<Json<Grown>>::Never);
    kit.advance(MINUTE);
    assert_eq!(heard(&kit), ["Performed"]);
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
    let mut app = build::<Renamed>();
    app.expect_answers("bank", Reader::of::<Json<Renamed>>());
    let mut kit = TestKit::new(app);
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

#[test]
fn a_call_is_put_off_if_it_cannot_read_an_answer_of_its_prelude() {
    let ended = answered_by_another_build().invoke("wallet/w", "ask", ());
    let names_the_field = |why: &str| why.contains("`payment` is stored");
    assert!(
        matches!(&ended, Err(Rejection::Unavailable(why)) if names_the_field(why)),
        "{ended:?}"
    );
}

#[test]
fn a_call_is_put_off_if_only_the_service_has_an_alias_for_a_field_that_its_lookup_reads() {
    fn ask<R: Receipt>() -> Result<Value, Rejection> {
        let ask = async |cx: Context<Heard>, ()| Ok(cx.lookup(Pay::<R>(PhantomData)).await?);
        let mut app = App::new().public("ask", ask);
        app.expect_answers("bank", Reader::of::<Json<Aliased>>());
        let mut kit = TestKit::new(app);
        kit.service("bank", |_: Json<()>| Reply::Now(Json(First { payment: Some(7) })));
        kit.invoke("wallet/w", "ask", ())
    }
    let ended = ask::<Renamed>();
    assert!(
        matches!(&ended, Err(Rejection::Unavailable(why)) if why.contains("lacks an alias")),
        "{ended:?}"
    );
    assert_eq!(ask::<Aliased>(), Ok(json!(true)));
}

#[test]
fn a_handler_may_read_only_a_part_of_what_its_own_service_answers() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Full {
        payment: u64,
        fee: u64,
    }
    fn assert_performed<A: Wire + 'static>(answer: fn() -> A) {
        let mut kit = TestKit::new(App::new());
        kit.deploy(build::<First>());
        kit.service("bank", move |_: Json<()>| Reply::Now(answer()));
        kit.invoke("wallet/w", "pay", ()).unwrap();
        kit.invoke("wallet/w", "pay_now", ()).unwrap();
        assert_eq!(heard(&kit), ["Performed"; 2]);
        assert_eq!(kit.invoke("wallet/w", "ask", ()), Ok(json!(true)));
    }
    assert_performed(|| Bytes::from(r#"{ "payment": 7, "fee": 1 }"#));
    assert_performed(|| Json::<Value>(json!({"payment": 7, "fee": 1})));
    assert_performed(|| Json(Full { payment: 7, fee: 1 }));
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
        set: HashSet<u64>,
        fixed: HashSet<u64, BuildHasherDefault<DefaultHasher>>,
        #[serde(serialize_with = "backwards")]
        backwards: Vec<BTreeSet<u64>>,
        #[serde(flatten)]
        buffered: Option<Buffered>,
        empty: BTreeMap<String, Vec<u64>>,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    enum Buffered {
        Tags { tags: HashSet<u64> },
    }
    fn backwards<S: serde::Serializer>(sets: &[BTreeSet<u64>], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(sets.iter().map(|set| Vec::from_iter(set.iter().rev())))
    }

    let mut odd = Odd {
        floats: (0.1, -0.0, 1e300),
        wide: u128::MAX,
        set: (0..50).collect(),
        backwards: vec![(0..3).collect()],
        buffered: Some(Buffered::Tags { tags: (0..50).collect() }),
        ..Odd::default()
    };
    // A table of another size holds them in another order than the one that is read back.
    odd.fixed.reserve(1000);
    odd.fixed.extend(0..50);
    assert_eq!(Json::<Odd>::check_stored(&Json(odd).to_bytes().unwrap()), Ok(()));
}

#[test]
fn a_set_may_not_drop_the_repeats_of_a_stored_list() {
    assert!(Json::<BTreeSet<u64>>::check_stored(&"[5,5,7]".into()).is_err());
}

#[test]
#[should_panic = "the order is lost"]
fn known_issue_a_set_may_not_change_the_order_of_a_stored_list() {
    assert!(Json::<BTreeSet<u64>>::check_stored(&"[7,5]".into()).is_err(), "the order is lost");
}

#[test]
#[should_panic = "the answer was misread"]
fn known_issue_a_worker_without_the_service_parks_an_answer_that_it_cannot_read() {
    let mut kit = TestKit::new(build::<Renamed>());
    kit.service("bank", |_: Json<()>| Reply::Now(Json(First { payment: Some(7) })));
    kit.invoke("wallet/w", "pay", ()).unwrap();
    assert_eq!(kit.parked().len(), 1, "the answer was misread");
}

#[test]
#[should_panic = "the outcome is held up"]
fn known_issue_an_open_effect_ends_after_a_build_drops_an_unused_field_of_its_answer() {
    let mut kit = TestKit::new(build::<First>());
    kit.service("bank", |_: Json<()>| Reply::After(SECOND, Json(json!({"payment": 7, "fee": 1}))));
    kit.invoke("wallet/w", "pay", ()).unwrap();
    deploy::<First>(&mut kit);
    assert_eq!(heard(&kit), ["Performed"], "the outcome is held up");
}
