//! Encodes JSON's booleans, numbers and texts so that their bytes sort as they do, in that order.
//!
//! Numbers are compared exactly, however many digits they have. No encoding is the start of another.

use std::borrow::Cow;

use serde::Deserialize;

use crate::json::Decimal;

const FALSE: u8 = 1;
const TRUE: u8 = 2;
const NEGATIVE: u8 = 3;
const ZERO: u8 = 4;
const POSITIVE: u8 = 5;
const TEXT: u8 = 6;
/// Follows every value's first byte.
pub(super) const AFTER_ALL: u8 = 7;

/// Ends a text, or the digits of a number.
const END: u8 = 0;
/// In a text, this and the byte below it are written as this and the byte above them.
const ESCAPE: u8 = 1;

/// A number is shown without an exponent unless that takes more zeros than this.
const SHOWN_ZEROS: usize = 40;

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// Appends a value that is given as JSON. `None` for any other kind, or a number past 10^±32,767.
#[must_use]
pub fn put(json: &str, out: &mut Vec<u8>) -> Option<()> {
    match json.as_bytes().first()? {
        b'f' => out.push(FALSE),
        b't' => out.push(TRUE),
        b'"' => put_text(&serde_json::from_str::<Text>(json).ok()?.0, out),
        _ => put_number(Decimal::of(json)?, out)?,
    }
    Some(())
}

pub fn put_text(text: &str, out: &mut Vec<u8>) {
    out.push(TEXT);
    for byte in text.bytes() {
        if byte <= ESCAPE { out.extend([ESCAPE, byte + 1]) } else { out.push(byte) }
    }
    out.push(END);
}

/// Its magnitude, and then its digits in pairs. A negative number has every bit of those inverted.
fn put_number(Decimal { is_negative, digits, power }: Decimal, out: &mut Vec<u8>) -> Option<()> {
    if digits.is_empty() {
        out.push(ZERO);
        return Some(());
    }
    let magnitude = i16::try_from(power + digits.len() as i128).ok()?;
    let pair = |it: &[u8]| 1 + (it[0] - b'0') * 10 + it.get(1).map_or(0, |digit| digit - b'0');
    let pairs = digits.as_bytes().chunks(2).map(pair);
    let bytes = (magnitude ^ i16::MIN).to_be_bytes().into_iter().chain(pairs).chain([END]);
    out.push(if is_negative { NEGATIVE } else { POSITIVE });
    out.extend(bytes.map(|byte| if is_negative { !byte } else { byte }));
    Some(())
}

/// The JSON of each of these values.
pub fn to_json(mut encoded: &[u8]) -> Option<Vec<String>> {
    let mut values = Vec::new();
    while let Some(kind) = encoded.split_off_first() {
        let mut rest = encoded.iter().map(|byte| if *kind == NEGATIVE { !byte } else { *byte });
        values.push(match *kind {
            FALSE => "false".into(),
            TRUE => "true".into(),
            ZERO => "0".into(),
            NEGATIVE => format!("-{}", read_number(&mut rest)?),
            POSITIVE => read_number(&mut rest)?,
            TEXT => read_text(&mut rest)?,
            _ => return None,
        });
        encoded = &encoded[encoded.len() - rest.len()..];
    }
    Some(values)
}

fn read_text(rest: &mut impl Iterator<Item = u8>) -> Option<String> {
    let mut text = Vec::new();
    loop {
        match rest.next()? {
            END => return serde_json::to_string(str::from_utf8(&text).ok()?).ok(),
            ESCAPE => text.push(rest.next()?.checked_sub(1)?),
            byte => text.push(byte),
        }
    }
}

fn read_number(rest: &mut impl Iterator<Item = u8>) -> Option<String> {
    let magnitude = i16::from_be_bytes([rest.next()?, rest.next()?]) ^ i16::MIN;
    let pairs = rest.take_while(|byte| *byte != END).map(|pair| format!("{:02}", pair - 1));
    let digits = String::from_iter(pairs);
    let (digits, places) = (digits.trim_end_matches('0'), usize::from(magnitude.unsigned_abs()));
    Some(match magnitude {
        1.. if places < digits.len() => format!("{}.{}", &digits[..places], &digits[places..]),
        1.. if places <= digits.len() + SHOWN_ZEROS => format!("{digits:0<places$}"),
        ..=0 if places <= SHOWN_ZEROS => format!("0.{}{digits}", "0".repeat(places)),
        _ => format!("0.{digits}e{magnitude}"),
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::{Config, RngSeed};

    use super::*;

    fn encoded(json: &str) -> Vec<u8> {
        let mut out = Vec::new();
        put(json, &mut out).unwrap();
        out
    }

    #[test]
    fn values_sort_by_kind_and_then_exactly_and_read_back() {
        let sorted = r#"false true -0.1e99 -100 -99.5 -1.01 -1 -0.001 0 0.5e-60 0.05 1 1.001 1.1 10
            9007199254740992 9007199254740993 340282366920938463463374607431768211455 0.1e300
            "" "\u0000" "\u0001" "\u0002" "a" "a\u0000" "a\"" "b" "é""#;
        let sorted = Vec::from_iter(sorted.split_whitespace());
        assert!(
            sorted.iter().map(|it| encoded(it)).is_sorted_by(|a, b| a < b && !b.starts_with(a))
        );
        let together = Vec::from_iter(sorted.iter().flat_map(|it| encoded(it)));
        assert_eq!(to_json(&together).unwrap(), sorted);
    }

    #[test]
    fn spellings_of_one_number_are_one_value_and_other_kinds_are_none() {
        assert_eq!(["1.50e1", "150e-1", "-0.0"].map(encoded), ["15", "15", "0"].map(encoded));
        for json in ["null", "[1]", "{}", "", "1e40000"] {
            assert_eq!(put(json, &mut Vec::new()), None, "{json}");
        }
    }

    proptest! {
        #![proptest_config(Config { rng_seed: RngSeed::Fixed(1), ..Config::default() })]

        #[test]
        fn numbers_keep_their_order(a: i128, b: i128, shift in 0..127u32, x: f64, y: f64) {
            let [a, b]: [i128; 2] = [a >> shift, b >> shift];
            prop_assert_eq!(encoded(&a.to_string()).cmp(&encoded(&b.to_string())), a.cmp(&b));
            prop_assert_eq!(to_json(&encoded(&a.to_string())), Some(vec![a.to_string()]));
            let [of_x, of_y] = [x, y].map(|it| encoded(&format!("{it:e}")));
            prop_assert_eq!(of_x.partial_cmp(&of_y), x.partial_cmp(&y));
            prop_assert_eq!(to_json(&of_x).unwrap()[0].parse(), Ok(x));
        }
    }
}
