//! Decoding takes short cuts, and must give what `serde_json` gives: the same value or the same error.

use std::collections::BTreeMap;
use std::fmt::{self, Debug};

use proptest::prelude::*;
use serde::de::{DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;
use twinrun_proto::json::decode;

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
#[allow(dead_code, reason = "it is compared by its `Debug` text")]
struct Wide {
    unsigned: u64,
    signed: i64,
    small: (u8, i8),
    huge: u128,
    float: f64,
    text: String,
    letter: char,
    flag: bool,
    unit: Option<()>,
    list: Vec<Option<u32>>,
    map: BTreeMap<u16, Strict>,
    kinds: Vec<Kind>,
    any: Value,
    raw: Option<Box<RawValue>>,
    #[serde(deserialize_with = "error_as_text")]
    lenient: String,
    inner: Option<Box<Wide>>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "it is compared by its `Debug` text")]
struct Strict {
    #[serde(alias = "sum")]
    amount: Wrapped,
}

#[derive(Debug, Deserialize)]
#[expect(dead_code, reason = "it is compared by its `Debug` text")]
struct Wrapped(std::num::NonZeroU32);

#[derive(Debug, Deserialize)]
#[expect(dead_code, reason = "it is compared by its `Debug` text")]
enum Kind {
    Unit,
    New(Strict),
    Named { text: String },
}

/// The message has the error's line and column.
fn error_as_text<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    Ok(format!("{:?}", Vec::<Strict>::deserialize(from).map_err(|error| error.to_string())))
}

const WIDE: &str = r#"{"unsigned":18446744073709551615,"signed":-12,"small":[255,127],"huge":18446744073709551616,"float":1.5e3,"text":"one word, änd more","letter":"x","flag":true,"unit":null,"list":[0,null,12345678,123456789],"map":{"7":{"amount":1}},"kinds":["Unit",{"New":{"sum":2}},{"Named":{"text":"a\nb"}}],"any":[{"a":1}],"raw":{ "b":2},"lenient":[{"amount":3}],"other":[1,{}],"inner":{"text":"","list":[]}}"#;

fn assert_same<T: DeserializeOwned + Debug>(text: &str) {
    let show = |result: serde_json::Result<T>| format!("{result:?}");
    assert_eq!(show(decode(text.as_bytes())), show(serde_json::from_str(text)), "{text}");
}

/// What may mean something in JSON, or lie just beside a digit or a quote.
const PIECES: [&str; 26] = [
    "", " ", "\n", "\0", "\u{1f}", "\"", "\\", "\\u0061", ",", ":", "{", "}", "[", "]", "0", "9",
    "/", "-", ".5", "e1", "E1", "null", "é", "!", "#", "\u{7f}",
];

fn edited(text: &str, at: usize, cut: usize, piece: &str) -> String {
    let [start, end] = [at, at + cut].map(|it| text.floor_char_boundary(it));
    [&text[..start], piece, &text[end..]].concat()
}

#[test]
fn every_single_edit_of_a_text_is_read_alike() {
    assert_eq!(decode::<Wide>(WIDE.as_bytes()).unwrap().unsigned, u64::MAX);
    for at in 0..=WIDE.len() {
        assert_same::<Wide>(&WIDE[..WIDE.floor_char_boundary(at)]);
        for (cut, piece) in [0, 1].into_iter().flat_map(|cut| PIECES.map(|it| (cut, it))) {
            assert_same::<Wide>(&edited(WIDE, at, cut, piece));
        }
    }
}

#[test]
fn numbers_and_strings_of_every_length_are_read_alike_at_the_end_of_a_text() {
    for length in 0..30 {
        for number in ["9".repeat(length), "0".repeat(length), format!("1{}", "0".repeat(length))] {
            assert_same::<u64>(&number);
            assert_same::<i64>(&number);
            assert_same::<Vec<i32>>(&format!("[1,2,3,4,{number}]"));
            assert_same::<String>(&format!("\"{number}\""));
            assert_same::<String>(&format!("\"{number}"));
        }
    }
}

#[test]
fn a_long_string_is_read_alike_wherever_it_has_what() {
    let text = format!(r#"["{}","y"]"#, "x".repeat(150));
    for (at, piece) in (0..text.len()).flat_map(|at| PIECES.map(|piece| (at, piece))) {
        assert_same::<Vec<String>>(&edited(&text, at, 1, piece));
    }
}

#[test]
fn nesting_has_one_limit_whichever_reader_is_how_deep() {
    for (structs, lists) in
        (0..135).flat_map(|it| [126, 127, 128].map(|all| (it, all - it.min(all))))
    {
        let any = format!(r#"{{"any":{}0{}}}"#, "[".repeat(lists), "]".repeat(lists));
        assert_same::<Wide>(&[r#"{"inner":"#.repeat(structs), any, "}".repeat(structs)].concat());
    }
}

#[test]
fn a_struct_may_ask_for_its_keys_as_numbers() {
    #[derive(Debug)]
    struct Numbered(Option<(u8, u8)>);

    impl<'de> Visitor<'de> for Numbered {
        type Value = Self;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("one entry")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self, A::Error> {
            map.next_entry().map(Self)
        }
    }

    impl<'de> Deserialize<'de> for Numbered {
        fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
            from.deserialize_struct("Numbered", &[], Self(None))
        }
    }

    assert_eq!(decode::<Numbered>(br#"{"100":200}"#).unwrap().0, Some((100, 200)));
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::with_cases(5000)
    })]

    #[test]
    fn several_edits_are_read_alike(
        edits in prop::collection::vec((0..WIDE.len(), 0..12_usize, 0..PIECES.len()), 1..4),
    ) {
        let edit = |text: String, (at, cut, piece)| edited(&text, at, cut, PIECES[piece]);
        assert_same::<Wide>(&edits.into_iter().fold(WIDE.into(), edit));
    }
}
