//! What a handler stores reads back whole, and what is stored is dropped only by a hook or a migration.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet};
use std::fmt::Debug;
use std::hash::{BuildHasherDefault, DefaultHasher};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use twinrun_handler::http::HttpRequest;
use twinrun_handler::testing::{Rejection, Reply, TestKit, Value, json};
use twinrun_handler::{
    App, Bounced, Bytes, Context, DAY, Effect, Error, Finding, Outcome, Result, State,
};

trait Data: Serialize + DeserializeOwned + PartialEq + Default + Clone + Send + Sync + 'static {}
impl<T: Serialize + DeserializeOwned + PartialEq + Default + Clone + Send + Sync + 'static> Data
    for T
{
}

/// Holds any type under test, as state and as an effect.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Holder<T, const SCHEMA: u32 = 1> {
    held: T,
}

impl<T: Data, const SCHEMA: u32> State for Holder<T, SCHEMA> {
    const TYPE: &'static str = "holder";
    const SCHEMA: u32 = SCHEMA;
}

impl<T: Data> Effect for Holder<T> {
    const SERVICE: &'static str = "bank";
    type Request = Bytes;
    type Answer = Bytes;

    fn request(&self) -> Bytes {
        Bytes::new()
    }

    fn judge(_: &Bytes) -> Finding {
        Finding::Performed
    }
}

/// Defines serde types with the derives that every case needs.
macro_rules! data {
    ($($item:item)*) => {$(#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)] $item)*};
}

async fn receive<T: Data>(_: Context<Holder<T>>, _: Holder<T>) -> Result<()> {
    Ok(())
}

async fn decline<T: Data>(_: Context<Holder<T>>, _: Holder<T>) -> Result<()> {
    Err(Error::decline("no"))
}

async fn bounced<T: Data>(_: Context<Holder<T>>, _: Bounced<Holder<T>>) -> Result<()> {
    Ok(())
}

async fn settled<T: Data>(_: Context<Holder<T>>, _: Outcome<Holder<T>>) -> Result<()> {
    Ok(())
}

const ANOTHER: &str = "is stored, and this build would write another value there";

const WAYS: [&str; 4] = ["state", "send", "timer", "effect"];

/// Its handler `write` stores `value` in the way that its input names.
fn writer<T: Data>(value: T) -> App {
    let write = move |cx: Context<Holder<T>>, way: String| async move {
        let holder = Holder { held: value };
        match &*way {
            "state" => *cx.state().await = holder,
            "send" => drop(cx.send("b", receive::<T>, holder)),
            "timer" => _ = cx.send_after(DAY, receive::<T>, holder),
            "bounce" => drop(cx.send("b", decline::<T>, holder).after(DAY).bounce(bounced::<T>)),
            _ => cx.effect(holder, settled::<T>),
        }
        Ok(())
    };
    (App::new().public("write", write).internal("receive", receive::<T>))
        .internal("decline", decline::<T>)
        .bounce("bounced", bounced::<T>)
        .outcome("settled", settled::<T>)
}

fn kit(app: App) -> TestKit {
    let mut kit = TestKit::new(app);
    kit.service("bank", |_: Bytes| Reply::After(DAY / 10_000, Bytes::new()));
    kit
}

#[track_caller]
fn refused<T: Data>(value: T, cause: &str) {
    for way in WAYS {
        let answer = kit(writer(value.clone())).invoke("holder/a", "write", way);
        let is_refused = matches!(&answer, Err(Rejection::Failed(why)) if why.contains(cause));
        assert!(is_refused, "as {way}, expected {cause:?} in {answer:?}");
    }
}

#[track_caller]
fn accepted<T: Data>(value: T) {
    let mut kit = kit(writer(value));
    for way in WAYS.into_iter().chain(["state"]) {
        assert_eq!(kit.invoke("holder/a", "write", way), Ok(Value::Null), "as {way}");
    }
    kit.advance(DAY);
    assert!(kit.parked().is_empty(), "{:?}", kit.parked());
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

fn hundred() -> u64 {
    100
}

#[test]
fn a_value_that_would_not_decode_is_refused() {
    data! {
        struct Holds { by_id: BTreeMap<u32, u64> }
        struct Flat { #[serde(flatten)] holds: Holds }
        struct FlatMap { balance: u64, #[serde(flatten)] holds: HashMap<u32, u64> }
        struct Sparse { #[serde(skip_serializing_if = "is_zero")] fee: u64 }
        #[serde(tag = "kind")]
        enum Tagged { #[default] Empty, Wide { total: u128 } }
    }
    refused(Flat { holds: Holds { by_id: [(7, 1)].into() } }, "`held.by_id.7` has a key that");
    refused(FlatMap { balance: 1, holds: (7..10).map(|id| (id, 1)).collect() }, "`held.7` has a");
    refused(vec![Sparse { fee: 1 }, Sparse { fee: 0 }], "held[1]: missing field `fee`");
    refused(Tagged::Wide { total: 1 }, "`held.total` is a 128-bit integer");
}

#[test]
fn a_value_that_would_read_back_as_another_is_refused() {
    data! {
        struct Unread { #[serde(skip_deserializing)] fee: u64 }
        struct Misnamed { #[serde(default, rename(serialize = "fee"))] charge: u64 }
        struct Unwritten { total: u64, #[serde(default, skip_serializing)] #[allow(dead_code)] fee: u64 }
        struct Limit { #[serde(default = "hundred", skip_serializing_if = "is_zero")] limit: u64 }
        #[serde(untagged)]
        enum Payment { #[default] None, Plain { amount: u64 }, WithFee { amount: u64, fee: u64 } }
        #[serde(untagged)]
        enum Worth { #[default] None, Cents(u64), Points(u32) }
        enum Hold { #[default] None, Open { id: u64, #[serde(default, skip_serializing)] #[allow(dead_code)] fee: u64 } }
    }
    refused(Some(Unread { fee: 5 }), "held.fee");
    refused(Misnamed { charge: 5 }, "held.fee");
    refused(vec![Unwritten { total: 1, fee: 5 }], "`held[..].fee` is read but never written");
    refused(Hold::Open { id: 1, fee: 5 }, "`held.fee` is read but never written");
    refused(
        Limit { limit: 0 },
        "`held.limit` is a value that is not written, and reads back as 100",
    );
    refused(Payment::WithFee { amount: 9, fee: 1 }, "`held.fee` is missing when it is read back");
    refused(Worth::Points(5), "`held` is 5u32, and reads back as 5u64");
    let limits = HashMap::from([(1, Some(Some(1))), (2, Some(None)), (3, Some(None::<u64>))]);
    refused(limits, "`held.2` is Some(..), and reads back as None");
}

/// In each of these, a debit is written exactly as a credit is.
#[allow(unreachable_patterns, reason = "two variants have one name on purpose")]
mod twins {
    use super::*;

    data! {
        #[serde(untagged)]
        pub(super) enum Named { #[default] None, Credit { amount: u64 }, Debit { amount: u64 } }
        #[serde(untagged)]
        pub(super) enum Pair { #[default] None, Credit(u64, u8), Debit(u64, u8) }
        #[serde(untagged)]
        #[derive(Eq, PartialOrd, Ord)]
        pub(super) enum Single { #[default] None, Credit(String), Debit(String) }
        #[serde(untagged)]
        pub(super) enum Unit { #[default] Credit, Debit }
        pub(super) enum Partly { #[default] None, #[serde(untagged)] Credit(u64), #[serde(untagged)] Debit(u64) }
        pub(super) enum Plain { #[default] None, Posted(Single), Held { side: Single } }
        #[serde(tag = "kind")]
        pub(super) enum Misnamed { #[default] Credit, #[serde(rename = "Credit")] Debit }
    }
}

#[test]
fn a_variant_that_would_read_back_as_its_twin_is_refused() {
    use twins::*;
    let at = |path: &str| format!("`held{path}` reads back as another variant");
    let (named, single) = (Named::Debit { amount: 50 }, Single::Debit("50".into()));
    refused(named, &at(""));
    refused(Pair::Debit(50, 0), &at(""));
    refused(single.clone(), &at(""));
    refused(Unit::Debit, &at(""));
    refused(Partly::Debit(50), &at(""));
    refused(Misnamed::Debit, &at(""));

    refused(vec![Single::Credit("50".into()), single.clone()], &at("[..]"));
    refused(Some((1, single.clone())), &at("[1]"));
    refused(HashMap::from([(7, single.clone())]), &at(".7"));
    refused(BTreeMap::from([(single.clone(), 7)]), "`held` reads back as another value");
    refused(Plain::Posted(single.clone()), &at(""));
    refused(Plain::Held { side: single }, &at(".side"));
}

#[test]
fn a_twin_that_is_a_whole_input_is_refused() {
    async fn post(cx: Context<Holder<u8>>, (): ()) -> Result<()> {
        cx.send("b", posted, twins::Single::Debit("50".into()));
        Ok(())
    }
    async fn posted(_: Context<Holder<u8>>, _: twins::Single) -> Result<()> {
        Ok(())
    }
    let mut kit = kit(App::new().public("post", post).internal("posted", posted));
    let Err(Rejection::Failed(why)) = kit.invoke("holder/a", "post", ()) else { panic!() };
    assert!(why.contains("the value reads back as another variant"), "{why}");
}

#[test]
fn variants_that_come_back_or_only_say_where_a_value_is_kept_are_accepted() {
    use twins::*;
    data! {
        #[serde(untagged)]
        enum Distinct { #[default] None, Credit { credit: u64 }, Debit { debit: u64 }, Text(String), Number(u64) }
        #[serde(tag = "kind")]
        enum Side { #[default] None, Credit { amount: u64 }, Debit { amount: u64 } }
    }
    accepted((Named::Credit { amount: 50 }, Pair::Credit(50, 0), Single::Credit("50".into())));
    accepted(vec![Distinct::Debit { debit: 5 }, Distinct::Text("5".into()), Distinct::Number(5)]);
    accepted((0..20).map(|id| (id, Side::Debit { amount: id })).collect::<HashMap<_, _>>());

    static DEBITS: [Distinct; 1] = [Distinct::Debit { debit: 5 }];
    accepted((Cow::Borrowed(&DEBITS[0]), Cow::Borrowed(&DEBITS[..]), Cow::Borrowed("text")));
}

/// Leaves a field out of `==`, as scratch space or a type without `PartialEq` needs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Uncompared<T>(T);

impl<T> PartialEq for Uncompared<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[test]
fn a_loss_that_serde_does_not_show_is_refused() {
    fn is_small(number: &u64) -> bool {
        *number < 100
    }
    data! {
        struct Dust { #[serde(default, skip_serializing_if = "is_small")] amount: u64 }
        struct Hidden { #[serde(default, skip_serializing)] amount: u64 }
        struct Flat { #[serde(flatten)] inner: Hidden }
        #[serde(tag = "kind")]
        enum Tagged { #[default] None, Debit { #[serde(default, skip_serializing)] amount: u64 } }
        struct Skipped { #[serde(skip)] amount: u64 }
    }
    let cause = "that is read back is not equal";
    refused(Some(twins::Named::Debit { amount: 50 }), cause);
    refused(Box::new(Some(twins::Single::Debit("50".into()))), cause);
    refused(Dust { amount: 50 }, cause);
    refused(Flat { inner: Hidden { amount: 50 } }, cause);
    refused(Tagged::Debit { amount: 50 }, cause);
    refused(Skipped { amount: 50 }, cause);
}

#[test]
fn a_loss_that_equality_does_not_show_is_refused() {
    refused(Uncompared(Some(None::<u8>)), "`held` is Some(..), and reads back as None");
}

#[test]
fn attributes_that_lose_nothing_are_accepted() {
    data! {
        #[serde(rename_all = "camelCase")]
        struct Usual {
            #[serde(alias = "funds", alias = "cash")] open_balance: u128,
            #[serde(default, skip_serializing_if = "is_zero", alias = "charge")] fee: u64,
            #[serde(skip)] scratch: Uncompared<u64>,
            rate: f32,
            by_id: HashMap<u32, Option<i128>>,
            queue: Uncompared<BinaryHeap<u8>>,
            raw: Uncompared<Option<Box<RawValue>>>,
            any: Value,
        }
        struct Flat { id: u8, #[serde(flatten)] rest: HashMap<String, f64> }
        #[serde(tag = "kind")]
        struct Named { id: u8 }
        #[serde(tag = "kind")]
        enum Tagged { #[default] Empty, Some { id: u8 } }
        enum Plain { #[default] Empty, Short { id: u8 }, Long { id: u8, note: String }, Pair(u8, char) }
    }
    accepted(Usual {
        open_balance: u128::MAX,
        scratch: Uncompared(5),
        rate: 0.1,
        by_id: (0..20).map(|id| (id, Some(i128::MIN))).collect(),
        queue: Uncompared((0..20).collect()),
        raw: Uncompared(Some(RawValue::from_string(r#"{ "b": 1, "a": 2 }"#.into()).unwrap())),
        any: json!({"a": [1, -2, 0.5, null]}),
        ..Usual::default()
    });
    accepted(Flat { id: 1, rest: (0..20).map(|n| (n.to_string(), 0.1)).collect() });
    accepted((Named { id: 1 }, Tagged::Some { id: 1 }, Bytes::from("bytes")));
    let long = Plain::Long { id: 1, note: "é\n".into() };
    accepted(vec![Plain::Empty, Plain::Short { id: 1 }, long, Plain::Pair(1, 'x')]);
}

/// What a handler sees of this stored text. It must be the same with and without a raised schema.
fn read<T: Data>(stored: &str) -> Result<String, Rejection> {
    read_under::<T>(stored, App::new())
}

fn read_under<T: Data>(stored: &str, hooks: App) -> Result<String, Rejection> {
    async fn show<S: State>(cx: Context<S>, _: ()) -> Result<String> {
        Ok(serde_json::to_string(&*cx.state().await)?)
    }
    let mut kit = TestKit::new(hooks.public("show", show::<Holder<T, 2>>));
    let stored = RawValue::from_string(format!(r#"{{"held":{stored}}}"#)).unwrap();
    let [migrated, same] = [1, 2].map(|schema| {
        kit.store::<Holder<T>>("a", schema, &stored);
        kit.invoke("holder/a", "show", ()).map(|shown| shown.as_str().unwrap().to_owned())
    });
    assert_eq!(migrated.as_ref().ok(), same.as_ref().ok());
    migrated.map(|shown| shown[8..shown.len() - 1].to_owned())
}

/// For a state that is too large for the result of `read`.
#[track_caller]
fn assert_loads<T: Data>(held: Value) {
    let load = async |cx: Context<Holder<T>>, ()| Ok(cx.state().await.held != T::default());
    let mut kit = TestKit::new(App::new().public("load", load));
    kit.store::<Holder<T>>("a", 1, &json!({"held": held}));
    assert_eq!(kit.invoke("holder/a", "load", ()).unwrap(), true);
}

#[track_caller]
fn unreadable<T: Data>(stored: &str, cause: &str) {
    let answer = read::<T>(stored);
    assert!(
        matches!(&answer, Err(Rejection::Unavailable(why)) if why.contains(cause)),
        "{answer:?}"
    );
}

data! {
    struct Renamed { #[serde(default)] funds: u64 }
    struct Aliased { #[serde(default, alias = "balance")] funds: u64 }
    struct Original { balance: u64 }
}

#[test]
fn stored_data_is_not_dropped_without_a_migration() {
    data! {
        struct Flat { #[serde(flatten)] inner: Original }
        struct Both { a: Aliased, b: Renamed }
        struct Moved { #[serde(alias = "old")] new: Vec<Original> }
        #[serde(tag = "kind")]
        enum Tagged { #[default] Empty, Open { id: u8 } }
        enum Status { #[default] #[serde(alias = "Active")] Open, #[serde(other)] Unknown }
    }
    unreadable::<Renamed>(r#"{"balance":5000}"#, "`held.balance` is stored");
    unreadable::<Original>(r#"{"balance":1,"frozen":true}"#, "`held.frozen` is stored");
    unreadable::<Original>(r#"{"balance":1,"holds":[]}"#, "`held.holds` is stored");
    unreadable::<Flat>(r#"{"balance":1,"limit":{"day":7}}"#, "`held.limit` is stored");
    unreadable::<Both>(r#"{"a":{"balance":0},"b":{"balance":0}}"#, "`held.b.balance` is stored");
    unreadable::<Moved>(r#"{"old":[{"balance":1,"fee":2}]}"#, "`held.old[0].fee` is stored");
    unreadable::<Vec<Tagged>>(
        r#"[{"kind":"Empty"},{"id":1,"kind":"Open","note":"x"}]"#,
        "[1].note",
    );
    unreadable::<Vec<Status>>(r#"["Active","Frozen"]"#, "`held[1]` is stored");
    unreadable::<BTreeSet<u8>>("[5,5]", "`held` is stored with 2 elements, and would have 1");
    unreadable::<f64>("9007199254740993", ANOTHER);
    unreadable::<f32>("0.1234567890123", ANOTHER);
}

data! {
    /// `charge` has become `fee`, and only one variant has the alias.
    enum Line {
        #[default] None,
        Credit { #[serde(default, alias = "charge")] fee: u64 },
        Debit { #[serde(default)] fee: u64 },
    }
    #[derive(Eq, PartialOrd, Ord)]
    enum Currency { #[default] #[serde(alias = "Euro")] Eur, #[serde(other)] Other }
}

#[test]
fn one_place_that_is_kept_does_not_excuse_another_that_looks_like_it() {
    let (credit, debit) = (r#"{"Credit":{"charge":30}}"#, r#"{"Debit":{"charge":250}}"#);
    for credits in [1, 5000] {
        let stored = format!("[{}{debit}]", format!("{credit},").repeat(credits));
        unreadable::<Vec<Line>>(&stored, &format!("`held[{credits}].Debit.charge` is stored"));
    }
    let stored = r#"[{"balance":5},{"balance":9007199254740993}]"#;
    data!(
        struct Rounded {
            #[serde(alias = "balance")]
            funds: f64,
        }
    );
    unreadable::<Vec<Rounded>>(stored, "`held[1].balance` is stored");
}

#[test]
fn a_value_that_is_validated_is_not_taken_for_kept() {
    fn if_it_fits<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<u32>, D::Error> {
        u64::deserialize(from).map(|limit| limit.try_into().ok())
    }
    data! {
        /// Takes digits and dots, and keeps what comes before the first dot.
        #[derive(Eq, PartialOrd, Ord)]
        #[serde(try_from = "String")]
        struct Whole(String);
        enum Status { #[default] Open, Frozen }
        struct Stored { status: Status }
        #[serde(from = "Stored")]
        struct Converted {}
        struct Unwritten { #[serde(default, skip_serializing)] status: Status }
        struct Lenient { #[serde(deserialize_with = "if_it_fits")] limit: Option<u32> }
        #[derive(Eq, PartialOrd, Ord)]
        enum Kind { #[default] Card7, #[serde(alias = "sepa")] Sepa, #[serde(other)] Unknown }
    }
    impl TryFrom<String> for Whole {
        type Error = std::num::ParseFloatError;

        fn try_from(text: String) -> Result<Self, Self::Error> {
            text.parse::<f64>().map(|number| Self(number.trunc().to_string()))
        }
    }
    impl From<Stored> for Converted {
        fn from(_: Stored) -> Self {
            Self {}
        }
    }
    unreadable::<Whole>(r#""17.30""#, "`held` is stored");
    unreadable::<BTreeMap<Whole, u8>>(r#"{"17.30":1}"#, "`held.17.30` is stored");
    unreadable::<Converted>(r#"{"status":"Frozen"}"#, "`held.status` is stored");
    unreadable::<Unwritten>(r#"{"status":"Frozen"}"#, "`held.status` is stored");
    unreadable::<Lenient>(r#"{"limit":5000000000}"#, "`held.limit` is stored");
    unreadable::<Kind>(r#""Card""#, "`held` is stored");
    unreadable::<BTreeMap<Kind, u8>>(r#"{"Card":1}"#, "`held.Card` is stored");
    assert_eq!(read::<Kind>(r#""sepa""#).unwrap(), r#""Sepa""#);
}

/// Defines types that edit the text that they read.
macro_rules! edited {
    ($($name:ident = $edit:expr;)*) => {$(
        data!(#[serde(try_from = "String")] struct $name(String););
        impl TryFrom<String> for $name {
            type Error = &'static str;

            fn try_from(text: String) -> Result<Self, Self::Error> {
                let edit: fn(&str) -> Option<String> = $edit;
                edit(&text).map(Self).ok_or("invalid")
            }
        }
    )*};
}

#[test]
fn text_is_not_cut_or_folded_whatever_its_characters() {
    edited! {
        Short = |it| Some(it.chars().take(18).collect());
        Folded = |it| Some(it.replace('ü', "u").to_lowercase());
        Address = |it| Some(it.trim().to_owned()).filter(|it| !it.contains(' ') && it.ends_with(".eu"));
        Unpadded = |it| Some(it.trim_start_matches('0').into());
    }
    unreadable::<Short>(r#""Иванов Александр Сергеевич""#, "`held` is stored");
    unreadable::<Folded>(r#""Иван""#, "`held` is stored");
    unreadable::<Folded>(r#""ü""#, "`held` is stored");
    unreadable::<Address>(r#"" a@b.eu""#, "`held` is stored");
    unreadable::<Unpadded>(r#""0012""#, "`held` is stored");
}

#[test]
fn a_number_that_is_stored_as_text_is_neither_rounded_nor_respelt() {
    edited! {
        Cents = |it| it.parse::<f64>().ok().map(|it| format!("{it:.2}"));
        OrZero = |it| Some(format!("{:.2}", it.parse::<f64>().unwrap_or_default()));
        Account = |it| it.parse::<u64>().ok().map(|it| it.to_string());
    }
    fn parsed<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
        let number = match Value::deserialize(from)? {
            Value::String(text) => text.parse::<f64>().ok().map(|it| it.round() as u64),
            other => other.as_u64(),
        };
        number.ok_or_else(|| serde::de::Error::custom("no number"))
    }
    data!(
        struct Whole(#[serde(deserialize_with = "parsed")] u64);
    );
    for digit in 1..=9 {
        unreadable::<Cents>(&format!(r#""12.34{digit}""#), "`held` is stored");
        unreadable::<OrZero>(&format!(r#""12.34{digit}""#), "`held` is stored");
        unreadable::<Whole>(&format!(r#""12.{digit}""#), "`held` is stored");
    }
    for account in [r#""0012345678""#, r#""+4930123456""#] {
        unreadable::<Account>(account, "`held` is stored");
        unreadable::<Whole>(account, "`held` is stored");
    }
}

#[test]
fn a_list_keeps_its_order_when_its_elements_gain_a_field() {
    data! {
        #[derive(Eq, PartialOrd, Ord)]
        struct Payee<T> { name: T, #[serde(default)] limit: u8 }
    }
    let cause = "`held[0].name` is stored";
    unreadable::<BTreeSet<Payee<String>>>(r#"[{"name":"zoe"},{"name":"ann"}]"#, cause);
    unreadable::<BTreeSet<Payee<bool>>>(r#"[{"name":true},{"name":false}]"#, cause);
    read::<BTreeSet<Payee<String>>>(r#"[{"name":"ann"},{"name":"zoe"}]"#).unwrap();
}

#[test]
fn what_commits_can_be_read_by_the_same_build() {
    type Pockets = HashMap<(u8, u8), u8, BuildHasherDefault<DefaultHasher>>;
    fn as_pairs<S: serde::Serializer>(pockets: &Pockets, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(pockets.iter().map(|(key, value)| (*key, *value)))
    }
    fn from_pairs<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Pockets, D::Error> {
        Vec::deserialize(from).map(|pairs: Vec<_>| pairs.into_iter().collect())
    }
    data! {
        struct Wallet(#[serde(serialize_with = "as_pairs", deserialize_with = "from_pairs")] Pockets);
        /// Like a hash set that is not known for one, it comes back in another order.
        #[serde(from = "Vec<u8>")]
        struct Bag(Vec<u8>);
    }
    impl From<Vec<u8>> for Bag {
        fn from(items: Vec<u8>) -> Self {
            Self(items.into_iter().rev().collect())
        }
    }
    let mut thinned: Pockets = (0..200).map(|id| ((id, 1), 5)).collect();
    thinned.retain(|(id, _), _| *id < 20);
    refused(Wallet(thinned), "has no fixed order");
    refused(Uncompared(Bag(vec![1, 2])), ANOTHER);
}

#[test]
fn a_new_field_with_the_same_value_does_not_excuse_one_that_is_discarded() {
    data! {
        struct Stored { #[serde(default)] limit: u64, #[serde(default = "hundred")] score: u64 }
        #[serde(from = "Stored")]
        struct Discards { score: u64 }
    }
    impl From<Stored> for Discards {
        fn from(Stored { score, .. }: Stored) -> Self {
            Self { score }
        }
    }
    unreadable::<Discards>(r#"{"limit":100}"#, "`held.limit` is stored");
}

#[test]
fn an_alias_does_not_excuse_another_field_with_the_same_value() {
    data! {
        #[serde(default)]
        struct Forgotten { available_cents: u64, #[serde(alias = "booked")] booked_cents: u64 }
        struct Stored { #[allow(dead_code)] available: Option<u64>, #[serde(alias = "booked")] cents: u64 }
        #[serde(from = "Stored")]
        struct Discards { cents: u64 }
        struct Both { #[serde(alias = "booked")] a: u64, #[serde(alias = "available")] b: u64 }
    }
    impl From<Stored> for Discards {
        fn from(Stored { cents, .. }: Stored) -> Self {
            Self { cents }
        }
    }
    let stored = r#"{"available":500,"booked":500}"#;
    unreadable::<Forgotten>(stored, "`held.available` is stored");
    unreadable::<Discards>(stored, "`held.available` is stored");
    assert_eq!(read::<Both>(stored).unwrap(), r#"{"a":500,"b":500}"#);
}

#[test]
fn a_variant_that_leaves_out_its_content_is_accepted_by_a_thread_that_has_seen_no_other() {
    data! {
        #[serde(tag = "type", content = "value")]
        enum Status { #[default] Open, Frozen { reason: String } }
    }
    accepted(Status::Open);
    accepted(Status::Frozen { reason: "fraud".into() });
}

/// The same order on every copy, which depends on what the set has held.
type FixedHashSet = HashSet<u64, BuildHasherDefault<DefaultHasher>>;

#[test]
fn a_stored_list_keeps_its_order() {
    data!(
        #[derive(Eq, PartialOrd, Ord)]
        enum Step {
            #[default]
            Hold,
            Pay,
        }
    );
    let cause = ANOTHER;
    unreadable::<BTreeSet<u8>>("[3,1,2]", cause);
    unreadable::<BTreeSet<Step>>(r#"["Pay","Hold"]"#, cause);
    unreadable::<Uncompared<BinaryHeap<u8>>>("[1,2,3]", cause);
    unreadable::<(Vec<u8>, BTreeSet<u8>)>("[[7,8],[2,1]]", cause);
    waits_for_a_fit_build(vec![2u8, 1], BTreeSet::<u8>::new(), Vec::<u8>::new(), cause);
}

/// Release 0.4 sorted a hash set by its elements' text, and earlier ones did not sort it.
#[test]
fn what_a_hash_set_has_stored_is_read_by_a_sorted_set_through_a_hook() {
    fn sort(stored: &str) -> Result<String> {
        let mut state: Value = serde_json::from_str(stored)?;
        state["held"] = json!(BTreeSet::<u8>::deserialize(&state["held"])?);
        Ok(state.to_string())
    }
    unreadable::<HashSet<u8>>("[10,9]", "use a BTreeSet");
    unreadable::<FixedHashSet>("[10,9]", "use a BTreeSet");
    unreadable::<BTreeSet<u8>>("[10,9]", "App::upgrade::<lossless::Holder<");
    let hooks = App::new().upgrade::<Holder<BTreeSet<u8>, 2>>(sort);
    assert_eq!(read_under::<BTreeSet<u8>>("[10,9]", hooks).unwrap(), "[9,10]");
}

#[test]
fn a_conversion_does_not_turn_one_variant_into_another() {
    data! {
        enum Stored { #[default] Open, Held { by: u8 }, Frozen, Closed }
        #[serde(from = "Stored")]
        #[derive(Eq, PartialOrd, Ord)]
        enum Status { #[default] Open, Closed }
        struct Sparse { #[serde(default, skip_serializing_if = "is_open")] status: Status }
        #[serde(tag = "kind")]
        enum Buffered { #[default] None, One { status: Status }, Many { counts: BTreeMap<Status, u8> } }
        #[serde(tag = "kind")]
        enum StoredSide { Credit { amount: u8 }, Debit { amount: u8 }, #[default] #[serde(other)] None }
        #[serde(tag = "kind", from = "StoredSide")]
        enum Side { Credit { amount: u8 }, #[default] None }
    }
    impl From<Stored> for Status {
        fn from(stored: Stored) -> Self {
            if stored == Stored::Closed { Self::Closed } else { Self::Open }
        }
    }
    impl From<StoredSide> for Side {
        fn from(stored: StoredSide) -> Self {
            match stored {
                StoredSide::Credit { amount } | StoredSide::Debit { amount } => {
                    Self::Credit { amount }
                }
                StoredSide::None => Self::None,
            }
        }
    }
    fn is_open(status: &Status) -> bool {
        *status == Status::Open
    }
    unreadable::<Status>(r#""Frozen""#, "`held` is stored");
    unreadable::<Sparse>(r#"{"status":"Frozen"}"#, "`held.status` is stored");
    unreadable::<BTreeMap<Status, u8>>(r#"{"Frozen":1}"#, "`held.Frozen` is stored");
    unreadable::<Buffered>(r#"{"kind":"One","status":"Frozen"}"#, "`held.status` is stored");
    unreadable::<Buffered>(r#"{"counts":{"Frozen":1},"kind":"Many"}"#, "Frozen` is stored");
    unreadable::<Side>(r#"{"amount":5,"kind":"Debit"}"#, "`held.kind` is stored");
    assert_eq!(read::<Vec<Status>>(r#"["Open","Closed"]"#).unwrap(), r#"["Open","Closed"]"#);
}

#[test]
fn a_variant_with_content_is_neither_merged_nor_swallowed_nor_moved() {
    data! {
        enum Stored { #[default] None, Credit { amount: u8 }, Debit { amount: u8 } }
        #[serde(from = "Stored")]
        enum Side { #[default] None, Credit { amount: u8 } }
        #[serde(tag = "kind")]
        enum Buffered { #[default] None, One { side: Side } }
        enum Status { #[default] Open, #[serde(alias = "held")] Held(Option<u8>), #[serde(other)] Unknown }
        #[derive(Eq, PartialOrd, Ord)]
        enum Means { #[default] None, #[serde(alias = "b")] B(u8), #[serde(alias = "c")] C { x: u8 } }
        #[serde(deny_unknown_fields)]
        struct Strict { #[serde(default, alias = "balance")] funds: u64 }
    }
    impl From<Stored> for Side {
        fn from(stored: Stored) -> Self {
            match stored {
                Stored::Credit { amount } | Stored::Debit { amount } => Self::Credit { amount },
                Stored::None => Self::None,
            }
        }
    }
    unreadable::<Side>(r#"{"Debit":{"amount":4}}"#, "`held.Debit` is stored");
    unreadable::<Buffered>(r#"{"kind":"One","side":{"Debit":{"amount":4}}}"#, "Debit` is stored");
    unreadable::<Status>(r#"{"Frozen":null}"#, "`held` is stored");
    unreadable::<BTreeSet<Means>>(r#"[{"c":{"x":1}},{"b":1}]"#, "`held[0].c` is stored");

    let (aliases, names) = (r#"[{"b":1},{"c":{"x":1}}]"#, r#"[{"B":1},{"C":{"x":1}}]"#);
    assert_eq!(read::<BTreeSet<Means>>(aliases).unwrap(), names);
    assert_eq!(read::<Status>(r#"{"held":null}"#).unwrap(), r#"{"Held":null}"#);
    for funds in [0, 5] {
        let (old, new) = (format!(r#"{{"balance":{funds}}}"#), format!(r#"{{"funds":{funds}}}"#));
        assert_eq!(read::<Strict>(&old).unwrap(), new);
    }
}

data! {
    enum OpenSide { Credit { amount: u8 }, Debit { amount: u8 }, #[default] #[serde(other)] Unknown }
    #[serde(from = "OpenSide")]
    enum MergedSide { Credit { amount: u8 }, #[default] Unknown }
    enum AliasedSide { #[serde(alias = "Debit")] Credit { amount: u8 }, #[default] #[serde(other)] Unknown }
}

impl From<OpenSide> for MergedSide {
    fn from(stored: OpenSide) -> Self {
        match stored {
            OpenSide::Credit { amount } | OpenSide::Debit { amount } => Self::Credit { amount },
            OpenSide::Unknown => Self::Unknown,
        }
    }
}

#[test]
fn a_merge_is_hidden_neither_by_a_fallback_nor_by_an_alias_in_another_field() {
    data! {
        struct Both { a: Vec<AliasedSide>, b: Vec<MergedSide> }
    }
    unreadable::<MergedSide>(r#"{"Debit":{"amount":4}}"#, "`held.Debit` is stored");
    let debits = r#"[{"Debit":{"amount":4}}]"#;
    unreadable::<Both>(&format!(r#"{{"a":{debits},"b":{debits}}}"#), "`held.b[0].Debit` is stored");
    assert_eq!(read::<Vec<AliasedSide>>(debits).unwrap(), debits.replace("Debit", "Credit"));
}

data! {
    /// Serde reads the content of each of these from a buffer.
    #[serde(tag = "kind")]
    enum InTagged<T> { #[default] None, Some { it: T } }
    #[serde(untagged)]
    enum InUntagged<T> { #[default] None, Some { it: T } }
}

#[track_caller]
fn unreadable_anywhere<T: Data>(stored: &str) {
    unreadable::<T>(stored, "is stored");
    unreadable::<InTagged<T>>(&format!(r#"{{"it":{stored},"kind":"Some"}}"#), "is stored");
    unreadable::<InUntagged<T>>(&format!(r#"{{"it":{stored}}}"#), "is stored");
}

#[track_caller]
fn readable_unless_buffered<T: Data>(stored: &str, new: &str) {
    assert_eq!(read::<T>(stored).unwrap(), new);
    unreadable::<InTagged<T>>(&format!(r#"{{"it":{stored},"kind":"Some"}}"#), "is stored");
}

/// A list of aliased debits, and then a debit that is merged.
fn debits_before_a_merge(count: usize) -> String {
    let debit = json!({"Debit": {"amount": 4}});
    json!([vec![&debit; count], [debit]]).to_string()
}

#[test]
fn a_merge_is_not_hidden_by_an_alias_in_the_same_list() {
    type Lists = (Vec<AliasedSide>, Vec<MergedSide>);
    let debits = r#"[{"Debit":{"amount":4}},{"Debit":{"amount":5}}]"#;
    unreadable_anywhere::<(AliasedSide, MergedSide)>(debits);
    unreadable_anywhere::<Lists>(&debits_before_a_merge(100));
    unreadable::<Lists>(&debits_before_a_merge(5000), "`held[1][0].Debit` is stored");
}

#[test]
fn behind_a_buffer_a_merge_is_not_hidden_by_thousands_of_aliases() {
    type Lists = InUntagged<(Vec<AliasedSide>, Vec<MergedSide>)>;
    let stored = format!(r#"{{"it":{}}}"#, debits_before_a_merge(5000));
    assert!(read::<Lists>(&stored).is_err(), "the merge passed");
}

#[test]
fn a_merge_is_not_hidden_by_the_variants_between_the_two() {
    data! {
        enum Stored {
            Open, Credit(u8), A, B, C, D, E, F, G, H, I, J, K, L, M, N, O, P, Q, Frozen, Debit(u8),
            #[default] #[serde(other)] Unknown,
        }
        #[serde(from = "Stored")]
        enum Merged { Open, Credit(u8), #[default] Unknown }
    }
    impl From<Stored> for Merged {
        fn from(stored: Stored) -> Self {
            match stored {
                Stored::Open | Stored::Frozen => Self::Open,
                Stored::Credit(amount) | Stored::Debit(amount) => Self::Credit(amount),
                _ => Self::Unknown,
            }
        }
    }
    unreadable_anywhere::<Merged>(r#"{"Debit":4}"#);
    unreadable_anywhere::<Merged>(r#""Frozen""#);
}

#[test]
fn an_alias_needs_no_migration_however_many_variants_come_before_it() {
    data! {
        enum Late {
            A(()), B(u8), C(u8), D(u8), E(u8), F(u8), G(u8), H(u8), I(u8), J(u8), K(u8), L(u8), M(u8),
            N(u8), O(u8), P(u8), Q(u8),
            #[serde(alias = "open")] Open,
            #[serde(alias = "held")] Held { by: u8 },
            #[default] #[serde(other)] Unknown,
        }
    }
    readable_unless_buffered::<Late>(r#""open""#, r#""Open""#);
    readable_unless_buffered::<Late>(r#"{"held":{"by":1}}"#, r#"{"Held":{"by":1}}"#);
}

/// Reads the first and the last of 300 variants as one, as a derived enum with a conversion would.
#[derive(Clone, Default, PartialEq, Serialize)]
enum Vast {
    #[default]
    Unknown,
    Open,
}

impl<'de> Deserialize<'de> for Vast {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let name = Value::deserialize(from)?;
        let is_open = name == "Open" || name == 0 || name == "Frozen" || name == 299;
        Ok(if is_open { Self::Open } else { Self::Unknown })
    }
}

#[test]
fn behind_a_buffer_a_merge_is_not_hidden_by_hundreds_of_variants() {
    let stored = r#"{"it":"Frozen","kind":"Some"}"#;
    assert!(read::<InTagged<Vast>>(stored).is_err(), "the merge passed");
}

#[test]
fn a_harmless_change_that_serde_does_not_show_waits_for_a_hook() {
    data! {
        enum Status { #[default] Open, Frozen { by: u8 } }
        struct Sparse { #[serde(default, skip_serializing_if = "is_open")] status: Status }
        #[serde(tag = "kind")]
        enum Means { #[default] #[serde(alias = "card")] Card }
    }
    fn is_open(status: &Status) -> bool {
        *status == Status::Open
    }
    #[track_caller]
    fn waits<T: Data>(stored: &str, path: &str, new: &str) {
        unreadable::<T>(stored, path);
        let vouch = |it: &str| Ok(serde_json::to_string(&serde_json::from_str::<Holder<T>>(it)?)?);
        assert_eq!(
            read_under::<T>(stored, App::new().upgrade::<Holder<T, 2>>(vouch)).unwrap(),
            new
        );
    }
    waits::<Sparse>(r#"{"status":"Open"}"#, "`held.status`", "{}");
    waits::<Means>(r#"{"kind":"card"}"#, "`held.kind`", r#"{"kind":"Card"}"#);
}

#[test]
fn a_text_is_not_respelt_by_a_type_that_also_takes_a_number() {
    data! {
        #[serde(untagged)]
        enum Either { #[default] None, Number(u16), Text(String) }
        #[serde(from = "Either")]
        struct Branch(u16);
    }
    impl From<Either> for Branch {
        fn from(either: Either) -> Self {
            match either {
                Either::Number(number) => Self(number),
                Either::Text(text) => Self(text.parse().unwrap_or(u16::MAX)),
                Either::None => Self(u16::MAX),
            }
        }
    }
    unreadable::<Branch>(r#""007""#, "`held` is stored");
}

#[test]
fn a_code_of_limited_length_keeps_its_zeros() {
    data! {
        #[serde(try_from = "String")]
        struct Digits<const MOST: usize>(u8);
        #[serde(untagged)]
        enum AnyCode<const MOST: usize> { #[default] None, Number(u8), Text(Digits<MOST>) }
        #[serde(from = "AnyCode<MOST>", into = "String")]
        struct Code<const MOST: usize>(u8);
    }
    impl<const MOST: usize> TryFrom<String> for Digits<MOST> {
        type Error = &'static str;
        fn try_from(text: String) -> std::result::Result<Self, Self::Error> {
            text.parse().ok().filter(|_| text.len() <= MOST).map(Self).ok_or("no code")
        }
    }
    impl<const MOST: usize> From<AnyCode<MOST>> for Code<MOST> {
        fn from(code: AnyCode<MOST>) -> Self {
            match code {
                AnyCode::None => Self(0),
                AnyCode::Number(number) | AnyCode::Text(Digits(number)) => Self(number),
            }
        }
    }
    impl<const MOST: usize> From<Code<MOST>> for String {
        fn from(code: Code<MOST>) -> Self {
            code.0.to_string()
        }
    }
    unreadable::<Code<3>>(r#""007""#, "`held` is stored");
    unreadable::<Code<2>>(r#""07""#, "`held` is stored");
    unreadable::<Code<3>>(r#""+7""#, "`held` is stored");
    unreadable::<Code<3>>(r#""+44""#, "`held` is stored");
    assert_eq!(read::<Code<3>>(r#""7""#).unwrap(), r#""7""#);
}

#[test]
fn the_alias_of_a_key_may_be_a_number() {
    data! {
        #[derive(Eq, PartialOrd, Ord)]
        enum Rate { #[default] #[serde(alias = "0")] Exempt, #[serde(alias = "19")] Standard }
    }
    readable_unless_buffered::<BTreeMap<Rate, u8>>(
        r#"{"0":4,"19":5}"#,
        r#"{"Exempt":4,"Standard":5}"#,
    );
}

#[test]
fn a_conversion_does_not_merge_the_variants_of_an_untagged_enum() {
    data! {
        #[serde(untagged)]
        enum Stored { #[default] None, Credit { credit: u8 }, Debit { debit: u8 } }
        #[serde(from = "Stored")]
        struct Merged { credit: u8 }
    }
    impl From<Stored> for Merged {
        fn from(stored: Stored) -> Self {
            match stored {
                Stored::Credit { credit } | Stored::Debit { debit: credit } => Self { credit },
                Stored::None => Self::default(),
            }
        }
    }
    assert!(read::<Merged>(r#"{"debit":4}"#).is_err(), "the merge passed");
}

#[test]
fn a_conversion_does_not_merge_a_variant_with_none() {
    data! {
        enum Why { #[default] Fraud, Court }
        #[serde(from = "Option<Why>")]
        struct Hold(Option<Why>);
    }
    impl From<Option<Why>> for Hold {
        fn from(why: Option<Why>) -> Self {
            Self(why.filter(|why| *why != Why::Court))
        }
    }
    assert!(read::<Hold>(r#""Court""#).is_err(), "the merge passed");
}

#[test]
fn ordinary_changes_to_an_enum_need_no_migration() {
    data! {
        enum Plain {
            #[default] #[serde(alias = "unit")] Unit,
            Added,
            #[serde(alias = "one")] One(Option<u8>),
            #[serde(alias = "pair")] Pair(u8, u8),
            #[serde(alias = "empty")] Empty {},
            #[serde(alias = "named")] Named { #[serde(alias = "sum")] amount: u8, note: Option<u8> },
            #[serde(alias = "nested")] Nested(Vec<Plain>),
        }
        #[serde(tag = "kind")]
        enum Tagged { #[default] Added, #[serde(alias = "named")] Named { amount: u8, note: Option<u8> } }
        #[serde(tag = "kind", content = "of")]
        enum Adjacent { #[default] Added, #[serde(alias = "one")] One(u8) }
    }
    for (stored, new) in [
        (r#""unit""#, r#""Unit""#),
        (r#"{"one":null}"#, r#"{"One":null}"#),
        (r#"{"one":1}"#, r#"{"One":1}"#),
        (r#"{"pair":[1,2]}"#, r#"{"Pair":[1,2]}"#),
        (r#"{"empty":{}}"#, r#"{"Empty":{}}"#),
        (r#"{"named":{"sum":1}}"#, r#"{"Named":{"amount":1,"note":null}}"#),
        (r#"{"nested":["unit",{"nested":[]}]}"#, r#"{"Nested":["Unit",{"Nested":[]}]}"#),
    ] {
        readable_unless_buffered::<Plain>(stored, new);
    }
    let grown = read::<Tagged>(r#"{"amount":1,"kind":"Named"}"#).unwrap();
    assert_eq!(grown, r#"{"kind":"Named","amount":1,"note":null}"#);
    readable_unless_buffered::<Adjacent>(r#"{"kind":"one","of":1}"#, r#"{"kind":"One","of":1}"#);
}

#[test]
fn an_alias_needs_no_migration_in_thousands_of_small_maps() {
    data! {
        enum Wide {
            #[default] None, #[serde(alias = "Fee")] A(u8), B(u8), C(u8), D(u8), E(u8), F(u8), G(u8), H(u8),
            I(u8), J(u8), K(u8), L(u8), M(u8), N(u8), O(u8), P(u8), Q(u8), R(u8), S(u8), T(u8), U(u8),
        }
    }
    type Days = Vec<BTreeMap<String, Wide>>;
    let days = Value::from_iter((0..12_000).map(|day| json!({day.to_string(): {"Fee": 5}})));
    assert!(read::<Days>(&days.to_string()).unwrap() == days.to_string().replace("Fee", "A"));
}

#[test]
fn an_alias_needs_no_migration_in_tens_of_thousands_of_entries() {
    data! {
        #[serde(rename_all = "UPPERCASE")]
        enum Currency {
            #[default] Aed, Ars, Aud, Bgn, Brl, Cad, Chf, Clp, Cny, Cop, Czk, Dkk, Egp, Eur, Gbp, Hkd, Huf, Idr, Ils,
            Inr, Isk, Jpy, Krw, Mxn, Myr, Ngn, Nok, Nzd, Pen, Php, Pln, Ron, Sar, Sek, Sgd, Thb, Try, Twd,
            #[serde(alias = "Usd")] Usd, Zar,
        }
        struct Entry { amount: u8, currency: Currency }
        struct Account {
            owner_name: u64, owner_email: u64, country_code: u64, branch_code: u64, opened_at: u64,
            closed_at: u64, balance: u64, reserved: u64, overdraft_limit: u64, daily_limit: u64,
            monthly_limit: u64, interest_rate: u64, last_statement_at: u64, last_login_at: u64,
            risk_score: u64, entries: Vec<Entry>,
        }
    }
    let mut account = json!(Account::default());
    account.as_object_mut().unwrap().values_mut().for_each(|field| *field = json!(1_700_000_000));
    account["entries"] = json!(vec![json!({"amount": 5, "currency": "Usd"}); 30_000]);
    assert_loads::<Account>(account);
}

#[test]
fn a_list_is_not_left_out_as_a_default_set() {
    data! {
        #[derive(Eq, PartialOrd, Ord)]
        enum Right { #[default] Read, Write, Admin }
        struct User { #[serde(default = "all", skip_serializing_if = "is_all")] rights: BTreeSet<Right> }
    }
    fn all() -> BTreeSet<Right> {
        [Right::Read, Right::Write, Right::Admin].into()
    }
    fn is_all(rights: &BTreeSet<Right>) -> bool {
        *rights == all()
    }
    unreadable::<User>(r#"{"rights":["Write","Read","Admin"]}"#, "is stored");
}

#[test]
fn a_value_that_a_conversion_moves_keeps_its_sign_its_order_and_its_repeats() {
    data! {
        struct Old { balance: i64, queue: Vec<u8> }
        struct New { cents: u64, payees: BTreeSet<u64> }
        #[serde(untagged)]
        enum Any { #[default] None, New(New), Old(Old) }
        #[serde(from = "Any")]
        struct Tab { cents: u64, payees: BTreeSet<u64> }
        struct Pair { a: u8, b: BTreeSet<u8> }
    }
    impl From<Any> for Tab {
        fn from(any: Any) -> Self {
            match any {
                Any::New(New { cents, payees }) => Self { cents, payees },
                Any::Old(Old { balance, queue }) => Self {
                    cents: balance.unsigned_abs(),
                    payees: queue.into_iter().map(u64::from).collect(),
                },
                Any::None => Self::default(),
            }
        }
    }
    unreadable::<Tab>(r#"{"balance":-250,"queue":[1]}"#, "`held.balance` is stored");
    unreadable::<Tab>(r#"{"balance":250,"queue":[10,9]}"#, "is stored");
    unreadable::<Pair>("[1,[1,1]]", "`held` is stored");
}

#[test]
fn a_conversion_does_not_merge_variants_whose_contents_differ() {
    data! {
        enum Stored { #[default] None, Credit { amount: u8 }, Debit { debit: u8 }, Waived }
        #[serde(from = "Stored")]
        enum Side { #[default] None, Credit { amount: u8 } }
        #[serde(tag = "kind")]
        enum StoredTagged { #[default] None, Credit { amount: u8 }, Debit { debit: u8 } }
        #[serde(tag = "kind", from = "StoredTagged")]
        enum Tagged { #[default] None, Credit { amount: u8 } }
        struct StoredLine { side: Option<Stored>, entry: Option<Side> }
        #[serde(from = "StoredLine")]
        struct Moved { entry: Option<Side> }
    }
    impl From<Stored> for Side {
        fn from(stored: Stored) -> Self {
            match stored {
                Stored::Credit { amount } | Stored::Debit { debit: amount } => {
                    Self::Credit { amount }
                }
                Stored::Waived => Self::Credit { amount: 0 },
                Stored::None => Self::None,
            }
        }
    }
    impl From<StoredTagged> for Tagged {
        fn from(stored: StoredTagged) -> Self {
            match stored {
                StoredTagged::Credit { amount } | StoredTagged::Debit { debit: amount } => {
                    Self::Credit { amount }
                }
                StoredTagged::None => Self::None,
            }
        }
    }
    impl From<StoredLine> for Moved {
        fn from(StoredLine { side, entry }: StoredLine) -> Self {
            Self { entry: side.map(Side::from).or(entry) }
        }
    }
    unreadable_anywhere::<Side>(r#"{"Debit":{"debit":4}}"#);
    unreadable_anywhere::<Side>(r#""Waived""#);
    unreadable_anywhere::<Tagged>(r#"{"debit":4,"kind":"Debit"}"#);
    unreadable_anywhere::<Moved>(r#"{"side":{"Debit":{"debit":4}}}"#);
    unreadable_anywhere::<Moved>(r#"{"side":"Waived"}"#);
}

#[test]
fn every_copy_names_the_same_loss_in_a_hash_map() {
    data!(
        struct Rule {
            id: u64,
            cap: Option<Option<u64>>,
        }
    );
    for lossy in [1, 19] {
        let put = move |cx: Context<Holder<HashMap<u64, Rule>>>, ()| async move {
            let rule = |id| (id, Rule { id, cap: Some((id >= lossy).then_some(5)) });
            cx.state().await.held.extend((0..20).map(rule));
            Ok(())
        };
        let answer = kit(App::new().public("put", put)).invoke("holder/a", "put", ());
        let cause = "`held.0.cap` is Some(..), and reads back as None";
        assert!(
            matches!(&answer, Err(Rejection::Failed(why)) if why.contains(cause)),
            "{answer:?}"
        );
    }
}

#[test]
fn a_build_that_cannot_store_what_it_has_read_waits_for_another() {
    data! {
        struct Line { #[serde(default)] reversed_by_the_operator_with_this_number: Option<u64> }
        struct Stats { mean: f64 }
    }
    impl State for Stats {
        const TYPE: &'static str = "stats";
        const SCHEMA: u32 = 2;

        fn migrate(_: u32, stored: Value) -> Result<Self> {
            Ok(Self { mean: 1.0 / stored.as_f64().unwrap() })
        }
    }
    type Book = Holder<Vec<Line>>;
    let keep = async |cx: Context<Book>, lines: usize| {
        cx.state().await.held.resize(lines, Line::default());
        Ok(())
    };
    let divide = async |cx: Context<Stats>, by: f64| {
        cx.state().await.mean /= by;
        Ok(())
    };
    let mut kit = kit(App::new().public("keep", keep).public("divide", divide));
    kit.store::<Book>("a", 1, json!({"held": vec![json!({}); 30_000]}));
    kit.store::<Stats>("none", 1, 0);
    kit.store::<Stats>("one", 1, 1);
    for answer in [kit.invoke("holder/a", "keep", 30_000), kit.invoke("stats/none", "divide", 1)] {
        assert!(matches!(answer, Err(Rejection::Unavailable(_))), "{answer:?}");
    }
    kit.invoke("holder/a", "keep", 1).unwrap();
    for answer in [kit.invoke("holder/a", "keep", 30_000), kit.invoke("stats/one", "divide", 0)] {
        assert!(matches!(answer, Err(Rejection::Failed(_))), "{answer:?}");
    }
}

#[test]
fn an_alias_of_a_variant_needs_no_migration_unless_it_moves_an_element() {
    data! {
        #[derive(Eq, PartialOrd, Ord)]
        enum Step { #[default] #[serde(alias = "hold")] Hold, #[serde(alias = "pay")] Pay }
        enum Means { #[default] None, #[serde(alias = "card")] Card(u8) }
        struct Flat { #[serde(flatten)] means: Means }
        #[derive(Eq, PartialOrd, Ord)]
        enum Coin { #[default] #[serde(alias = "euro")] Eur, #[serde(alias = "dollar")] Usd }
    }
    let purse = read::<BTreeMap<Coin, u8>>(r#"{"dollar":5,"euro":5}"#).unwrap();
    assert_eq!(purse, r#"{"Eur":5,"Usd":5}"#);
    // Here serde leaves no way to tell an alias from a conversion.
    unreadable::<Flat>(r#"{"card":7}"#, "`held.card` is stored");
    assert_eq!(read::<BTreeSet<Step>>(r#"["hold","pay"]"#).unwrap(), r#"["Hold","Pay"]"#);
    unreadable::<BTreeSet<Step>>(r#"["pay","hold"]"#, "`held[0]` is stored");
}

#[test]
fn a_key_of_a_map_is_neither_replaced_nor_merged() {
    type Purse<T> = BTreeMap<Currency, T>;
    unreadable::<Purse<u64>>(r#"{"Eur":5,"Hrk":900}"#, "`held.Hrk` is stored");
    unreadable::<Purse<u64>>(
        r#"{"Eur":5,"Euro":5}"#,
        "`held.Euro` is stored, and this build would drop",
    );
    unreadable::<Purse<Currency>>(r#"{"Eur":"Other","Euro":"Eur"}"#, "is stored");
    assert_eq!(read::<Purse<u64>>(r#"{"Euro":5}"#).unwrap(), r#"{"Eur":5}"#);
}

#[test]
fn an_alias_needs_no_migration_however_the_state_is_nested() {
    type Months<T> = BTreeMap<String, BTreeMap<String, Vec<T>>>;
    data! {
        struct Notes { lines: Vec<String>, title: String }
        struct Diary<T> { months: Months<T>, notes: Notes }
    }
    let entries = |day: u64| (0..10).map(|n| Original { balance: day * n }).collect();
    let days = || (1..=30).map(|day| (day.to_string(), entries(day))).collect();
    let notes = Notes { lines: vec!["a line".into(); 5000], title: "x".repeat(140_000) };
    let diary =
        Diary { months: (1..=12).map(|month| (month.to_string(), days())).collect(), notes };
    let stored = serde_json::to_string(&diary).unwrap();
    assert!(read::<Diary<Aliased>>(&stored).unwrap() == stored.replace("balance", "funds"));
}

#[test]
fn a_change_of_shape_that_keeps_the_data_needs_no_migration() {
    data! {
        struct Grown { balance: f64, #[serde(default = "hundred")] limit: u64 }
        struct Sparse {
            #[serde(default, skip_serializing_if = "is_zero")] fee: u64,
            #[serde(default, skip_serializing_if = "Vec::is_empty")] holds: Vec<u8>,
            #[serde(skip_serializing_if = "Option::is_none")] note: Option<String>,
        }
    }
    assert_eq!(read::<Grown>(r#"{"balance":5}"#).unwrap(), r#"{"balance":5.0,"limit":100}"#);
    assert_eq!(read::<Sparse>(r#"{"fee":0,"holds":[],"note":null}"#).unwrap(), "{}");
    assert_eq!(read::<Aliased>(r#"{"balance":0}"#).unwrap(), r#"{"funds":0}"#);
    assert_eq!(read::<BTreeSet<u8>>("[1,2,3]").unwrap(), "[1,2,3]");
    assert_eq!(read::<(f64, u8)>("[5,5]").unwrap(), "[5.0,5]");
    assert_eq!(read::<Vec<f64>>("[1,0,1.0]").unwrap(), "[1.0,0.0,1.0]");

    let many: BTreeMap<_, _> = (0..9000).map(|id| (id, Original { balance: id })).collect();
    let stored = serde_json::to_string(&many).unwrap();
    assert_eq!(
        read::<BTreeMap<u64, Aliased>>(&stored).unwrap(),
        stored.replace("balance", "funds")
    );
}

#[test]
fn the_default_migration_keeps_every_digit() {
    assert_eq!(read::<u128>("20000000000000000001").unwrap(), "20000000000000000001");
    let negative = "[-20000000000000000001]";
    assert_eq!(read::<Vec<i128>>(negative).unwrap(), negative);
}

#[test]
fn an_explicit_migration_may_drop_data_and_never_gets_a_rounded_integer() {
    data! {
        struct ByValue { total: u64 }
        struct ByText { total: u128 }
    }
    impl State for ByValue {
        const TYPE: &'static str = "value";
        const SCHEMA: u32 = 2;

        fn migrate(_: u32, stored: Value) -> Result<Self> {
            Ok(Self { total: stored["total"].as_u64().unwrap() })
        }
    }
    impl State for ByText {
        const TYPE: &'static str = "text";
        const SCHEMA: u32 = 2;

        fn migrate_text(_: u32, stored: &str) -> Result<Self> {
            Ok(serde_json::from_str(stored)?)
        }
    }
    async fn show<S: State + Debug>(cx: Context<S>, _: ()) -> Result<String> {
        Ok(format!("{:?}", *cx.state().await))
    }
    let mut kit = kit(App::new().public("show", show::<ByValue>).public("show", show::<ByText>));
    let stored = |total: u128| BTreeMap::from([("total", total), ("unwanted", 1)]);
    kit.store::<ByValue>("small", 1, stored(5));
    kit.store::<ByValue>("wide", 1, stored(1 << 70));
    kit.store::<ByText>("wide", 1, stored(20000000000000000001));
    assert_eq!(kit.invoke("value/small", "show", ()).unwrap(), "ByValue { total: 5 }");
    assert_eq!(
        kit.invoke("text/wide", "show", ()).unwrap(),
        "ByText { total: 20000000000000000001 }"
    );
    let Err(Rejection::Unavailable(why)) = kit.invoke("value/wide", "show", ()) else { panic!() };
    assert!(why.contains("`total` has more than 64 bits") && why.contains("migrate_text"), "{why}");
}

#[test]
fn a_migration_that_panics_waits_for_another_build() {
    data!(
        struct Careless {
            total: u64,
        }
    );
    impl State for Careless {
        const TYPE: &'static str = "careless";
        const SCHEMA: u32 = 2;

        fn migrate(_: u32, stored: Value) -> Result<Self> {
            Ok(Self { total: stored["total"].as_u64().expect("a total") })
        }
    }
    let total = async |cx: Context<Careless>, ()| Ok(cx.state().await.total);
    let mut kit = kit(App::new().public("total", total));
    kit.store::<Careless>("a", 1, json!({"sum": 5}));
    let answer = kit.invoke("careless/a", "total", ());
    assert!(
        matches!(&answer, Err(Rejection::Unavailable(why)) if why.contains("a total")),
        "{answer:?}"
    );
}

/// Work that holds `old` is parked under a build that has `lossy`, and runs under one that has `whole`.
#[track_caller]
fn waits_for_a_fit_build(old: impl Data, lossy: impl Data, whole: impl Data, cause: &str) {
    for way in ["timer", "effect", "bounce"] {
        let mut kit = kit(writer(old.clone()));
        kit.invoke("holder/a", "write", way).unwrap();
        kit.deploy(writer(lossy.clone()));
        kit.advance(DAY);
        let [parked] = kit.parked() else { panic!("the {way} was not parked") };
        assert!(parked.why.to_string().contains(cause), "{parked:?}");
        kit.deploy(writer(whole.clone()));
        kit.advance(DAY);
        assert!(kit.parked().is_empty(), "{:?}", kit.parked());
    }
}

#[test]
fn pending_work_waits_for_a_build_that_reads_all_of_it() {
    data! {
        struct Flat<T> { #[serde(flatten)] inner: T }
        #[serde(untagged)]
        enum Untagged<T> { #[default] None, Some(T) }
    }
    let (old, lossy, whole) = (Original { balance: 5000 }, Renamed::default(), Aliased::default());
    let cause = "held.balance";
    waits_for_a_fit_build(old.clone(), lossy.clone(), whole.clone(), cause);
    waits_for_a_fit_build(old.clone(), Flat { inner: lossy.clone() }, whole.clone(), cause);
    waits_for_a_fit_build(old, Untagged::Some(lossy), whole, cause);
    let debit = json!({"Debit": {"charge": 250}});
    waits_for_a_fit_build(debit, Line::None, Value::Null, "held.Debit.charge");
    waits_for_a_fit_build(json!("Hrk"), Currency::Eur, String::new(), "`held` is stored");
}

#[test]
fn a_decimal_is_not_rounded_to_the_nearest_float() {
    for exact in ["1234567.123456789012345678", "0.10000000000000000001", "1e-400"] {
        unreadable::<f64>(exact, ANOTHER);
    }
    unreadable::<f64>("9007199254740993.0", ANOTHER);
    unreadable::<f64>("9223372036854775808", ANOTHER);
    let respelt = read::<Vec<f64>>("[1.50,15E-1,0.0015e+3,-0,1200,-0.0250]");
    assert_eq!(respelt.unwrap(), "[1.5,1.5,1.5,-0.0,1200.0,-0.025]");
}

#[test]
fn an_explicit_migration_never_gets_a_rounded_decimal() {
    data!(
        struct AsText(String);
    );
    impl State for AsText {
        const TYPE: &'static str = "text";
        const SCHEMA: u32 = 2;

        fn migrate(_: u32, stored: Value) -> Result<Self> {
            Ok(Self(stored["held"].to_string()))
        }
    }
    let show = async |cx: Context<AsText>, ()| Ok(cx.state().await.0.clone());
    let mut kit = kit(App::new().public("show", show));
    let mut migrated = |amount: &str| {
        let held = RawValue::from_string(amount.into()).unwrap();
        kit.store::<AsText>("a", 1, BTreeMap::from([("held", held)]));
        kit.invoke("text/a", "show", ())
    };
    assert_eq!(migrated("12.50").unwrap(), "12.5");
    let Err(Rejection::Unavailable(why)) = migrated("1234567.123456789012345678") else { panic!() };
    assert!(why.contains("`held` has more digits") && why.contains("migrate_text"), "{why}");
}

#[test]
fn an_enum_whose_tag_is_stored_after_its_content_holds_any_value() {
    data! {
        #[serde(tag = "type", content = "content")]
        enum Payment { #[default] None, Wide(u128), Legs { by_id: BTreeMap<u32, i128>, to: String } }
        #[serde(tag = "type", content = "content")]
        enum Shrunk { #[default] None, Wide(u128), Legs { by_id: BTreeMap<u32, i128> } }
    }
    let legs = Payment::Legs { by_id: [(7, i128::MIN)].into(), to: "bob".into() };
    let payments = vec![Payment::None, Payment::Wide(u128::MAX), legs];
    accepted(payments.clone());

    let count = async |_: Context<Holder<u8>>, input: Vec<Payment>| Ok(input.len());
    let mut kit = kit(App::new().public("count", count));
    assert_eq!(kit.invoke("holder/a", "count", &payments).unwrap(), 3);

    let stored = r#"{"content":{"by_id":{"7":1},"to":"bob"},"type":"Legs"}"#;
    unreadable::<Shrunk>(stored, "`held.content.to` is stored");
}

#[test]
fn a_hash_set_that_cannot_be_sorted_is_refused_every_time() {
    data! {
        enum Holders<T> { #[default] Nobody, Joint { owners: T } }
        struct Flat<T> { balance: u8, #[serde(flatten)] holders: Holders<T> }
    }
    fn flat<T: FromIterator<u8>>() -> Flat<T> {
        Flat { balance: 1, holders: Holders::Joint { owners: [2, 1].into_iter().collect() } }
    }
    let cause = "in a variant of a flattened or nested enum";
    for _ in 0..20 {
        refused(flat::<HashSet<u8>>(), cause);
        unreadable::<Flat<HashSet<u8>>>(r#"{"Joint":{"owners":[1,2]},"balance":1}"#, cause);
    }
    accepted(flat::<BTreeSet<u8>>());
    accepted(flat::<Vec<u8>>());
}

#[test]
fn a_hash_set_that_is_collected_into_a_list_is_refused() {
    fn as_list<S: serde::Serializer>(ids: &FixedHashSet, to: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(ids).serialize(to)
    }
    data!(
        struct Ids(#[serde(serialize_with = "as_list")] FixedHashSet);
    );
    let mut thinned: FixedHashSet = (0..1000).collect();
    thinned.retain(|id| *id < 20);
    refused(Ids(thinned), ANOTHER);
}

static DECODED: AtomicUsize = AtomicUsize::new(0);

/// Counts how often it is decoded.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
struct Counted(u8);

impl<'de> Deserialize<'de> for Counted {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        DECODED.fetch_add(1, Ordering::Relaxed);
        u8::deserialize(from).map(Self)
    }
}

/// How often the one `Counted` in this text is decoded, when a variant of a flattened enum holds it.
fn decodings_in_a_flattened_enum<T: Data>(text: &str) -> usize {
    data! {
        enum Plan<T> { #[default] Free, Paid { notes: T } }
        struct Flat<T> { #[serde(flatten)] plan: Plan<T> }
    }
    static COUNTING: Mutex<()> = Mutex::new(());
    let _alone = COUNTING.lock();
    DECODED.store(0, Ordering::Relaxed);
    read::<Flat<T>>(&format!(r#"{{"Paid":{{"notes":{text}}}}}"#)).unwrap();
    let count = DECODED.load(Ordering::Relaxed);
    assert_ne!(count, 0);
    count
}

#[test]
fn the_search_for_hash_sets_does_not_double_with_each_nested_list() {
    data!(
        struct Tree(Option<Counted>, Vec<Tree>);
    );
    for beside in ["", "[null,[]],"] {
        let decodings = |depth| {
            let nest = |inner, _| format!("[null,[{beside}{inner}]]");
            decodings_in_a_flattened_enum::<Tree>(&(0..depth).fold("[1,[]]".to_owned(), nest))
        };
        let (shallow, deep) = (decodings(6), decodings(10));
        assert!(deep <= 2 * shallow, "{shallow} decodings became {deep}");
    }
}

/// A known issue, which the manual lists.
#[test]
#[should_panic(expected = "times as often")]
fn a_sorted_set_in_a_flattened_enum_is_checked_as_cheaply_as_a_list() {
    let with_list = decodings_in_a_flattened_enum::<(Counted, Vec<u8>)>("[1,[1,2]]");
    let with_set = decodings_in_a_flattened_enum::<(Counted, BTreeSet<u8>)>("[1,[1,2]]");
    assert!(with_set <= 2 * with_list, "decoded {} times as often", with_set / with_list);
}

/// Two payees often have one order on every copy, so no divergence would show that sorting the set
/// had parted them from their amounts.
#[test]
fn a_hash_set_of_any_size_is_refused_in_all_that_a_handler_writes() {
    let cause = "has no fixed order; use a BTreeSet";
    for size in [0, 1, 2] {
        let payees = HashSet::<u64>::from_iter(0..size);
        refused((payees.clone(), Vec::from_iter(payees.clone())), cause);
        refused(FixedHashSet::from_iter(0..size), cause);
        let write = move |cx: Context<Holder<u8>>, way: String| async move {
            match &*way {
                "result" => return Ok(Some(payees)),
                "event" => cx.emit(&payees),
                "thread" => drop(cx.thread(move || payees).await),
                _ => drop(HttpRequest::post("/").json(&payees)),
            }
            Ok(None)
        };
        let mut kit = kit(App::new().public("write", write));
        for way in ["result", "event", "thread", "request"] {
            let answer = kit.invoke("holder/a", "write", way);
            let is_refused = matches!(&answer, Err(Rejection::Failed(why)) if why.contains(cause));
            assert!(is_refused, "as {way}: {answer:?}");
        }
    }
}

#[test]
fn a_field_is_not_added_beside_a_flattened_map_that_may_hold_its_old_name() {
    data! {
        struct CatchAll { #[serde(default)] funds: u64, #[serde(flatten)] rest: BTreeMap<String, Value> }
        struct Flat { #[serde(default)] funds: u64, #[serde(flatten)] rest: Original }
    }
    unreadable::<CatchAll>(r#"{"balance":5000}"#, "`held.funds` is not stored");
    assert_eq!(read::<CatchAll>("{}").unwrap(), r#"{"funds":0}"#);
    assert_eq!(read::<Flat>(r#"{"balance":5}"#).unwrap(), r#"{"funds":0,"balance":5}"#);
}

#[test]
fn an_empty_value_may_go_only_if_the_serializer_skips_it_and_it_reads_back() {
    data! {
        struct Unwritten { #[serde(default, skip_serializing)] fee: u64 }
        struct Limit { #[serde(default = "hundred", skip_serializing_if = "is_zero")] limit: u64 }
        struct Unread { #[serde(skip_deserializing, skip_serializing_if = "is_zero")] fee: u64 }
    }
    unreadable::<Unwritten>(r#"{"fee":0}"#, "`held.fee` is stored");
    unreadable::<Limit>(r#"{"limit":0}"#, "reads back as 100");
    unreadable::<Unread>(r#"{"fee":5}"#, "`held.fee` is stored");
}

#[test]
fn a_hook_runs_only_on_what_the_rule_refuses_and_its_output_must_pass_the_rule() {
    let read = |stored, hook| {
        read_under::<Renamed>(stored, App::new().upgrade::<Holder<Renamed, 2>>(hook))
    };
    let refusal = |hook| read(r#"{"balance":5}"#, hook).unwrap_err().to_string();
    assert_eq!(read(r#"{"balance":5}"#, rename_balance).unwrap(), r#"{"funds":5}"#);
    assert_eq!(read(r#"{"funds":5}"#, |_| panic!("it ran")).unwrap(), r#"{"funds":5}"#);
    for (refusal, cause) in [
        (refusal(|it| Ok(it.replace("balance", "cash"))), "`held.cash` is stored"),
        (refusal(|_| Ok("{".into())), "failed: EOF"),
        (refusal(|_| Err(Error::decline("too old"))), "failed: too old"),
        (refusal(|_| panic!("too odd")), "panicked: too odd"),
    ] {
        assert!(refusal.starts_with("unavailable") && refusal.contains(cause), "{refusal}");
    }
}

fn rename_balance(stored: &str) -> Result<String> {
    Ok(stored.replace(r#""balance":"#, r#" "funds" : "#))
}

#[test]
fn one_hook_lets_parked_timers_bounces_and_outcomes_run() {
    for way in ["timer", "effect", "bounce"] {
        let mut kit = kit(writer(Original { balance: 5000 }));
        kit.invoke("holder/a", "write", way).unwrap();
        kit.deploy(writer(Renamed::default()));
        kit.advance(DAY);
        assert_eq!(kit.parked().len(), 1);
        kit.deploy(writer(Renamed::default()).upgrade::<Holder<Renamed>>(rename_balance));
        kit.advance(DAY);
        assert!(kit.parked().is_empty(), "{:?}", kit.parked());
    }
}

#[test]
fn an_empty_value_may_be_left_out_under_an_alias_too() {
    data! {
        struct Line {
            #[serde(default, alias = "memo", skip_serializing_if = "Option::is_none")]
            note: Option<String>,
            #[serde(default, skip_serializing)] cap: u8,
        }
    }
    assert_eq!(read::<Vec<Line>>(r#"[{"memo":null}]"#).unwrap(), "[{}]");
    unreadable::<Line>(r#"{"cap":0}"#, "`held.cap` is stored");
    unreadable::<Line>(r#"{"limit":0}"#, "`held.limit` is stored");
}

#[test]
fn a_zero_that_is_not_read_does_not_become_a_default_that_is_left_out() {
    data! {
        struct Card {
            #[serde(default = "usual", skip_serializing_if = "is_usual", rename(deserialize = "limit"))]
            cap: u8,
        }
    }
    fn usual() -> u8 {
        100
    }
    fn is_usual(cap: &u8) -> bool {
        *cap == usual()
    }
    unreadable_anywhere::<Card>(r#"{"cap":0}"#);
}
