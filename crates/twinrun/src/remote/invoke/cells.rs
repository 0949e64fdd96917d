//! Turns the cells of a CSV file into JSON, by the types that the handler declares.
//!
//! Nothing is guessed: `007` may be an amount or an account, and `1.500` one and a half or fifteen hundred.

use std::collections::{BTreeMap, HashMap};

use anyhow::{bail, ensure};
use serde::de::IgnoredAny;
use serde_json::Value;
use twinrun_proto::catalog::Catalog;

use super::spreadsheet::{check_not_spoilt, check_text};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Text,
    Integer,
    Number,
    Boolean,
    Json,
    Undeclared,
}

/// The fields of a handler's input.
#[derive(Default)]
pub struct Input {
    pub kinds: BTreeMap<String, Kind>,
    pub required: Vec<String>,
    /// Whether `kinds` has every field that the handler reads.
    pub is_complete: bool,
}

/// The public handlers, each by `type/handler`.
pub fn inputs(catalog: &Catalog) -> HashMap<String, Input> {
    let handlers = catalog.handlers.iter().filter(|it| !it.is_query).map(|it| {
        let schema = it.schemas.as_ref().and_then(|(input, _)| serde_json::from_str(input).ok());
        let schema = resolve(&schema.unwrap_or_default(), catalog);
        let properties = schema["properties"].as_object().into_iter().flatten();
        let takes_others = ["additionalProperties", "allOf", "anyOf", "oneOf"]
            .iter()
            .any(|word| schema.get(word).is_some_and(|it| it != false));
        let input = Input {
            kinds: properties.map(|(name, it)| (name.clone(), Kind::of(it, catalog))).collect(),
            required: serde_json::from_value(schema["required"].clone()).unwrap_or_default(),
            is_complete: schema["type"] == "object" && !takes_others,
        };
        (format!("{}/{}", it.entity_type, it.handler), input)
    });
    handlers.collect()
}

fn resolve(schema: &Value, catalog: &Catalog) -> Value {
    let referent = |schema: &Value| {
        let name = schema["$ref"].as_str()?.rsplit('/').next()?;
        serde_json::from_str(catalog.components.get(name)?).ok()
    };
    let chain = std::iter::successors(Some(schema.clone()), referent);
    chain.take(catalog.components.len() + 1).last().unwrap_or_default()
}

impl Kind {
    /// What a header may say after a colon, as in `amount:number`.
    pub fn named(name: &str) -> Option<Self> {
        Some(match name {
            "text" | "string" => Self::Text,
            "integer" => Self::Integer,
            "number" => Self::Number,
            "boolean" => Self::Boolean,
            "json" | "array" | "object" => Self::Json,
            _ => return None,
        })
    }

    fn of(schema: &Value, catalog: &Catalog) -> Self {
        let schema = resolve(schema, catalog);
        let options = schema["anyOf"].as_array().or(schema["oneOf"].as_array());
        let options = options.map_or(std::slice::from_ref(&schema), Vec::as_slice);
        let types = options.iter().flat_map(|it| match resolve(it, catalog)["type"].clone() {
            Value::Array(types) => types,
            one => vec![one],
        });
        let mut kinds = types.filter(|it| it != "null").map(|it| it.as_str().and_then(Self::named));
        let first = kinds.next().flatten();
        first.filter(|_| kinds.all(|it| it == first)).unwrap_or(Self::Undeclared)
    }

    /// `has_decimal_comma` is set if the file may come from a country that writes 1.234,5.
    pub fn json(self, cell: &str, has_decimal_comma: bool) -> anyhow::Result<String> {
        check_not_spoilt(cell)?;
        let syntax = || serde_json::from_str::<IgnoredAny>(cell);
        Ok(match self {
            Self::Undeclared if syntax().is_ok() => {
                bail!(
                    "the handler declares no single type for it: add `:text`, `:number` or `:json` to its header"
                )
            }
            Self::Text | Self::Undeclared => {
                check_text(cell).map(|()| Value::from(cell).to_string())?
            }
            Self::Json => syntax().map(|_| cell.into())?,
            Self::Boolean => match cell.to_lowercase().as_str() {
                "true" | "yes" | "1" => "true".into(),
                "false" | "no" | "0" => "false".into(),
                _ => bail!("write true or false"),
            },
            // Even 12.00 is refused, as it is likely to be euros where the handler counts cents.
            Self::Integer if cell.contains(['.', ',']) => {
                bail!("the handler takes a whole number, with no point or comma: check its unit")
            }
            Self::Integer | Self::Number => number(cell, has_decimal_comma)?,
        })
    }
}

/// The digits are copied, and never pass through a float.
fn number(cell: &str, has_decimal_comma: bool) -> anyhow::Result<String> {
    let sign = if cell.starts_with(['-', '−']) { "-" } else { "" };
    let unsigned = cell.strip_prefix(['-', '−', '+']).unwrap_or(cell);
    let marks: &[char] = if has_decimal_comma { &['.', ','] } else { &['.'] };
    let (whole, fraction) = unsigned.split_once(marks).unzip();
    let whole = whole.unwrap_or(unsigned);
    let groups: Vec<_> = whole.split([' ', '\u{a0}', '\u{202f}', '\'', '’']).collect();
    let are_digits = |it: &&str| !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_digit());
    ensure!(
        groups.iter().chain(&fraction).all(are_digits)
            && groups[1..].iter().all(|it| it.len() == 3),
        "write a plain number, with no currency or separator of thousands"
    );
    let may_be_grouped =
        whole.len() <= 3 && !whole.starts_with('0') && fraction.is_some_and(|it| it.len() == 3);
    ensure!(
        !(has_decimal_comma && may_be_grouped),
        "its mark may separate thousands or decimals: drop it, or add a zero at the end"
    );
    let whole = groups.concat();
    let whole = &whole[whole.find(|it| it != '0').unwrap_or(whole.len() - 1)..];
    Ok(fraction.map_or_else(|| format!("{sign}{whole}"), |it| format!("{sign}{whole}.{it}")))
}

#[test]
fn a_number_keeps_every_digit_or_is_refused() {
    let long = "340282366920938463463374607431768211455";
    for (kind, cell, has_decimal_comma, json) in [
        (Kind::Integer, long, false, Some(long)),
        (Kind::Integer, "+007", false, Some("7")),
        (Kind::Integer, "−1\u{a0}234", false, Some("-1234")),
        (Kind::Number, "0.10000000000000000001", false, Some("0.10000000000000000001")),
        (Kind::Number, "12,50", true, Some("12.50")),
        (Kind::Number, "1.500", false, Some("1.500")),
        (Kind::Text, "007", false, Some("\"007\"")),
        (Kind::Undeclared, "bob", false, Some("\"bob\"")),
        (Kind::Undeclared, "7", false, None),
        (Kind::Number, "1.500", true, None),
        (Kind::Number, "1,500", false, None),
        (Kind::Integer, "12.00", false, None),
        (Kind::Integer, "12 50", false, None),
        (Kind::Integer, "$5", false, None),
        (Kind::Text, "1,23457E+17", true, None),
    ] {
        assert_eq!(kind.json(cell, has_decimal_comma).ok().as_deref(), json, "{cell}");
    }
}
