use std::fmt;

use serde::Deserialize;
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use twinrun_proto::Name;
use twinrun_proto::limits::NESTING;

use super::{DIGITS, SAFE, Shape};
use crate::engine::{Session, Thrown, Value};
use crate::exports::Export;

pub fn decode<'s>(session: &'s Session, shape: &Shape, text: &[u8]) -> Result<Value<'s>, String> {
    Place { session, shape, depth: 0, takes_any_number: false }.decode(text)
}

/// Refuses no number. A large integer is a `bigint`, and any other that would be rounded is NaN.
pub fn decode_any_numbers<'s>(
    session: &'s Session,
    shape: &Shape,
    text: &[u8],
) -> Result<Value<'s>, String> {
    Place { session, shape, depth: 0, takes_any_number: true }.decode(text)
}

#[derive(Clone, Copy)]
struct Place<'s, 'a> {
    session: &'s Session,
    shape: &'a Shape,
    depth: usize,
    takes_any_number: bool,
}

impl<'s, 'a> Place<'s, 'a> {
    fn decode(self, text: &[u8]) -> Result<Value<'s>, String> {
        let text = str::from_utf8(text).map_err(|it| it.to_string())?;
        let mut from = serde_json::Deserializer::from_str(text);
        let value = self.deserialize(&mut from);
        value.and_then(|it| from.end().map(|()| it)).map_err(|it| it.to_string())
    }

    fn inner<E: de::Error>(self, shape: &'a Shape) -> Result<Self, E> {
        match self.depth < NESTING {
            true => Ok(Self { shape, depth: self.depth + 1, ..self }),
            false => Err(E::custom(format_args!("it nests deeper than the limit of {NESTING}"))),
        }
    }

    fn bigint<E: de::Error>(self, digits: &str) -> Result<Value<'s>, E> {
        if digits.trim_start_matches('-').len() > DIGITS {
            return Err(E::custom(format_args!("an integer has over {DIGITS} digits")));
        }
        let large = || Export::BigInt.call(self.session, &[self.session.string(digits)?]);
        made(digits.parse().map_or_else(|_| large(), |small| self.session.bigint(small)))
    }
}

fn made<T, E: de::Error>(result: Result<T, Thrown>) -> Result<T, E> {
    result.map_err(|thrown| E::custom(thrown.describe()))
}

impl<'de, 's> DeserializeSeed<'de> for Place<'s, '_> {
    type Value = Value<'s>;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<Value<'s>, D::Error> {
        if !self.shape.bigint && !self.takes_any_number {
            return from.deserialize_any(self);
        }
        // The library would make a float of an integer that has over 64 bits.
        let text = <&RawValue>::deserialize(from)?.get();
        let is_integer = text.trim_start_matches('-').bytes().all(|it| it.is_ascii_digit());
        if self.takes_any_number && text.parse().is_ok_and(|it: f64| it.abs() > SAFE as f64) {
            let exact = is_integer.then(|| self.bigint::<D::Error>(text).ok()).flatten();
            return Ok(exact.unwrap_or(self.session.number(f64::NAN)));
        }
        if is_integer && self.shape.bigint {
            return self.bigint(text);
        }
        serde_json::Deserializer::from_str(text).deserialize_any(self).map_err(de::Error::custom)
    }
}

impl<'de, 's> Visitor<'de> for Place<'s, '_> {
    type Value = Value<'s>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<Value<'s>, E> {
        Ok(self.session.null())
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value<'s>, E> {
        Ok(self.session.bool(value))
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<Value<'s>, E> {
        i64::try_from(value)
            .map_or_else(|_| self.bigint(&value.to_string()), |it| self.visit_i64(it))
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<Value<'s>, E> {
        match value.unsigned_abs() > SAFE {
            true => made(self.session.bigint(value)),
            false => Ok(self.session.number(value as f64)),
        }
    }

    fn visit_f64<E: de::Error>(self, value: f64) -> Result<Value<'s>, E> {
        match value.abs() > SAFE as f64 {
            true => Err(E::custom("a number past 2^53 would be rounded; declare it as a bigint")),
            false => Ok(self.session.number(value)),
        }
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Value<'s>, E> {
        made(self.session.string(text))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value<'s>, A::Error> {
        let (array, mut index) = (made(self.session.array())?, 0);
        while let Some(item) = items.next_element_seed(self.inner(self.shape.item(index))?)? {
            made(array.set_at(index, item))?;
            index += 1;
        }
        Ok(array)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value<'s>, A::Error> {
        let object = made(self.session.object())?;
        while let Some(key) = entries.next_key::<Name>()? {
            if self.shape.rest.is_some() && &*key == "__proto__" {
                return Err(de::Error::custom("a record would drop the key `__proto__`"));
            }
            let value = entries.next_value_seed(self.inner(self.shape.field(&key))?)?;
            made(object.set(&key, value))?;
        }
        Ok(object)
    }
}
