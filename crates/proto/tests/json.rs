//! Canonical JSON, checked against `serde_json`'s tree, whose maps are sorted.

use std::collections::{HashMap, HashSet};

use proptest::prelude::*;
use serde::Serialize;
use serde_json::{Value, json};
use twinrun_proto::json::{canonicalize, encode};
use twinrun_proto::limits::NESTING;

fn values(keys: &'static str) -> impl Strategy<Value = Value> {
    let leaf = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        "(?s).{0,8}".prop_map(Value::from),
    ];
    leaf.prop_recursive(4, 48, 12, move |inner| {
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..6).prop_map(Value::from),
            prop::collection::vec((keys, inner), 0..12).prop_map(Value::from_iter),
        ]
    })
}

/// The same value with its keys reversed, and white space wherever it may stand.
fn scramble(value: &Value) -> String {
    let join = |items: Vec<String>| items.join(" ,\n");
    match value {
        Value::Array(items) => format!("[ {}\t]", join(items.iter().map(scramble).collect())),
        Value::Object(map) => {
            let member = |(key, value)| format!("{} : {}", json!(key), scramble(value));
            format!("{{ {}\r}}", join(map.iter().rev().map(member).collect()))
        }
        leaf => format!(" {leaf} "),
    }
}

/// An object whose keys may repeat.
struct Members<'a>(&'a [(String, Value)]);

impl Serialize for Members<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(key, value)| (key, value)))
    }
}

fn seeded() -> ProptestConfig {
    ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() }
}

proptest! {
    #![proptest_config(seeded())]

    #[test]
    fn it_matches_a_sorted_tree(value in values("[a-c é]{0,3}")) {
        prop_assert_eq!(canonicalize(scramble(&value).as_bytes()).unwrap(), value.to_string());
    }

    #[test]
    fn every_spelling_gives_one_text_that_reads_back(value in values("(?s).{0,3}")) {
        let text = encode(&value).unwrap();
        prop_assert_eq!(&canonicalize(scramble(&value).as_bytes()).unwrap(), &text);
        prop_assert_eq!(&canonicalize(&text).unwrap(), &text);
        prop_assert_eq!(serde_json::from_slice::<Value>(&text).unwrap(), value);
    }

    #[test]
    fn members_in_any_order_encode_as_their_text_is_rewritten(
        members in prop::collection::vec(("[a!\"\n]{0,2}", values("[a!\n]{0,2}")), 0..4),
    ) {
        let written = serde_json::to_vec(&Members(&members)).unwrap();
        prop_assert_eq!(encode(&Members(&members)).ok(), canonicalize(&written).ok());
    }

    #[test]
    fn damaged_text_is_refused_or_keeps_its_meaning(
        value in values("[ab]{0,2}"),
        at: prop::sample::Index,
        byte in prop_oneof![any::<u8>(), prop::sample::select(&b"\"\\{}[],: u0"[..])],
    ) {
        let mut text = scramble(&value).into_bytes();
        *at.get_mut(&mut text) = byte;
        if let Ok(canonical) = canonicalize(&text) {
            let read = |text: &[u8]| serde_json::from_slice::<Value>(text).ok();
            prop_assert_eq!(read(&canonical), read(&text));
        }
    }
}

#[test]
fn maps_and_fields_are_sorted() {
    #[derive(Serialize)]
    struct Unsorted {
        z: HashMap<u32, bool>,
        a: Option<u128>,
    }
    let value = Unsorted { z: (8..12).map(|n| (n, n < 10)).collect(), a: Some(u128::MAX) };
    let z = r#""z":{"10":false,"11":false,"8":true,"9":true}"#;
    assert_eq!(encode(&value).unwrap(), format!(r#"{{"a":{},{z}}}"#, u128::MAX));
}

#[test]
fn raw_text_in_a_value_is_rewritten() {
    let raw: &serde_json::value::RawValue = serde_json::from_str(r#"{"b": 1, "a": 2}"#).unwrap();
    assert_eq!(encode(&[raw]).unwrap(), r#"[{"a":2,"b":1}]"#);
}

#[test]
fn numbers_keep_their_digits_and_escapes_are_shortened() {
    let text = br#"[123456789012345678901234567890.000000000000000000001, "\u0041\/\u000a"]"#;
    let canonical = r#"[123456789012345678901234567890.000000000000000000001,"A/\n"]"#;
    assert_eq!(canonicalize(text).unwrap(), canonical);
}

#[test]
fn floats_that_would_not_read_back_are_refused() {
    assert_eq!(encode(&(None::<f64>, 1.5)).unwrap(), "[null,1.5]");
    for bad in [f64::NAN, f64::INFINITY, f64::NEG_INFINITY] {
        let error = encode(&HashMap::from([("rate", vec![Some(bad)])])).unwrap_err();
        assert_eq!(error.to_string(), "NaN and infinities have no JSON form");
    }
    assert!(encode(&f32::NAN).is_err());
}

#[test]
fn nesting_is_limited() {
    let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
    let tree = |depth| serde_json::from_str::<Value>(&nested(depth)).unwrap();
    assert!(canonicalize(nested(NESTING).as_bytes()).is_ok() && encode(&tree(NESTING)).is_ok());
    assert!(encode(&tree(NESTING + 1)).unwrap_err().to_string().contains("nest deeper"));
    for depth in [NESTING + 1, 1_000_000] {
        let error = canonicalize(nested(depth).as_bytes()).unwrap_err();
        assert!(error.to_string().contains("nest deeper"));
    }
}

#[test]
fn ambiguous_or_broken_text_is_refused() {
    let cases: [&[u8]; 6] =
        [br#"{"a":1,"\u0061":2}"#, br#""\ud800""#, b"\"\xff\"", b"", b"{} {}", b"[1,]"];
    for text in cases {
        assert!(canonicalize(text).is_err(), "{}", text.escape_ascii());
    }
}

#[test]
fn the_key_that_serde_json_reserves_is_refused_wherever_it_stands() {
    let key = "$serde_json::private::RawValue";
    for map in [HashMap::from([(key, "5")]), HashMap::from([("#", "5"), (key, "5")])] {
        assert!(encode(&[&map]).unwrap_err().to_string().contains("reserved"));
        let text = serde_json::to_string(&[map]).unwrap();
        for text in [text.replace('$', r"\u0024"), text] {
            assert!(canonicalize(text.as_bytes()).unwrap_err().to_string().contains("reserved"));
        }
    }
    let plain = encode(&HashMap::from([("$ref", key)])).unwrap();
    serde_json::from_slice::<&serde_json::value::RawValue>(&plain).unwrap();
}

#[test]
fn every_shape_of_serde_is_written_as_serde_json_writes_it() {
    #[derive(Serialize)]
    struct Unit;
    #[derive(Serialize)]
    struct Empty {}
    #[derive(Serialize)]
    struct Pair(u128, i128);
    #[derive(Serialize, PartialEq, Eq, Hash)]
    enum Shape {
        Unit,
        Newtype(Option<char>),
        Tuple(bool, i8),
        NoParts(),
        NoFields {},
        // The quote sorts before the `#`, and its escape after it.
        Escaped {
            #[serde(rename = "a\"")]
            quote: u8,
            #[serde(rename = "a#")]
            hash: u8,
        },
        Unsorted {
            z: (),
            a: bytes::Bytes,
        },
    }
    fn check(value: impl Serialize) {
        let expected = canonicalize(&serde_json::to_vec(&value).unwrap()).unwrap();
        assert_eq!(encode(&value).unwrap(), expected);
    }
    check((Unit, Empty {}, Pair(u128::MAX, i128::MIN), 0.1_f32, -0.0_f64, 1e300, "\u{7f}\n\\é"));
    check([Shape::Unit, Shape::Newtype(Some('"')), Shape::Newtype(None), Shape::Tuple(true, -1)]);
    check([Shape::NoParts(), Shape::NoFields {}]);
    check(Shape::Escaped { quote: 1, hash: 2 });
    check(Shape::Unsorted { z: (), a: "ab".into() });
    check(std::collections::BTreeMap::from([(9, HashMap::new()), (10, [(true, 1)].into())]));
    check(HashMap::from([(Shape::Unit, 1)]));
    check([serde_json::value::RawValue::from_string(r#"{"b": 1.50, "a": []}"#.into()).unwrap()]);
    assert!(encode(&HashMap::from([((1, 2), 3)])).is_err());
}

#[test]
fn a_list_in_the_order_of_hashes_is_refused_at_any_size() {
    type Fixed = std::hash::BuildHasherDefault<std::hash::DefaultHasher>;
    struct Column<F>(F);
    impl<F: Fn() -> I, I: IntoIterator<Item: Serialize>> Serialize for Column<F> {
        fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            to.collect_seq(self.0())
        }
    }
    for size in [0, 1, 20] {
        let owed: HashMap<u32, u32, Fixed> = (0..size).map(|payee| (payee, 100 - payee)).collect();
        let fixed: HashSet<u32, Fixed> = (0..size).collect();
        let random: HashSet<u32> = (0..size).collect();
        for refused in [
            encode(&(&random, Vec::from_iter(&random))),
            encode(&[Some(&fixed)]),
            encode(&Column(|| owed.keys())),
            encode(&Column(|| random.iter().map(|payee| owed[payee]))),
        ] {
            assert!(
                refused.unwrap_err().to_string().contains("has no fixed order; use a BTreeSet")
            );
        }
    }
}
