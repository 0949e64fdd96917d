//! Finds a hash set that the encoder could not refuse, because serde had copied it into a buffer.
//!
//! Each decoding gives such a set new random keys, and so perhaps another order. Copies that happened
//! to agree once would commit a state on which they diverge ever after.

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::json;

use super::Loss;

/// A set of two has a given order at most 5 times in 8. So one passes about once in 10^10.
const DECODINGS: usize = 48;

/// How many times its own length the repeats may add to a text. With more, the trial is left out.
const GROWTH: usize = 3;

/// `value` was decoded from `text`, and has a list that came out of a buffer.
#[cold]
pub(super) fn check<T: Serialize + DeserializeOwned>(value: &T, text: &[u8]) -> Result<(), Loss> {
    let rewrite = |text: &[u8]| json::encode(&json::decode::<T>(text).ok()?).ok();
    let has_no_set = json::encode_with_buffered_repeats(value, GROWTH * text.len())
        .is_ok_and(|repeats| rewrite(&repeats).is_some_and(|it| it == repeats));
    if has_no_set {
        return Ok(());
    }
    let first = rewrite(text);
    if (1..DECODINGS).all(|_| rewrite(text) == first) {
        return Ok(());
    }
    Err(Loss::at("", "has a hash set in a variant of a flattened or nested enum; use a BTreeSet"))
}
