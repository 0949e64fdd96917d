//! Reads a client's input as a Rust type.

use serde::Deserializer;
use serde::de::{DeserializeOwned, Visitor};

use crate::lossless::{self, Loss};

pub(crate) fn read_clients<I: DeserializeOwned>(body: &[u8]) -> Result<I, Loss> {
    if body.starts_with(b"[") && is_struct::<I>() {
        return Err(Loss::new("expected an object, not an array"));
    }
    // Tracking the path slows decoding, so only an input that failed pays for it.
    twinrun_proto::json::decode(body).map_err(|_| lossless::locate::<I>(body))
}

/// Serde would fill a struct from an array, by position, and so take `[5]` for `{"amount": 5}`.
fn is_struct<I: DeserializeOwned>() -> bool {
    struct Probe<'a>(&'a mut bool);

    impl<'de> Deserializer<'de> for Probe<'_> {
        type Error = serde::de::value::Error;

        fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
            Err(serde::de::Error::custom("only a probe"))
        }

        fn deserialize_struct<V: Visitor<'de>>(
            self,
            _: &'static str,
            _: &'static [&'static str],
            visitor: V,
        ) -> Result<V::Value, Self::Error> {
            *self.0 = true;
            self.deserialize_any(visitor)
        }

        serde::forward_to_deserialize_any! {
            bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf
            option unit unit_struct newtype_struct seq tuple tuple_struct map enum identifier
            ignored_any
        }
    }

    let mut is_struct = false;
    _ = I::deserialize(Probe(&mut is_struct));
    is_struct
}
