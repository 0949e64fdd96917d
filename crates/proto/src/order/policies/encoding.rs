//! Policies that an earlier release logged must encode to the same bytes again, or their seal would not
//! hold. They lie in the middle of an entry, so their own content must say where they end.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Policies, Subject};

#[derive(Serialize)]
struct OriginalFieldsOf<'a>(#[serde(with = "Policies")] &'a Policies);

#[derive(Deserialize)]
struct OriginalFields(#[serde(with = "Policies")] Policies);

impl Serialize for Policies {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match Subject::has_retention(&self.changed) {
            true => (OriginalFieldsOf(self), self.retention).serialize(to),
            false => OriginalFieldsOf(self).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Policies {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, WithRetention)
    }
}

struct WithRetention;

impl<'de> Visitor<'de> for WithRetention {
    type Value = Policies;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("policies")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Policies, A::Error> {
        let short = |length| Error::invalid_length(length, &self);
        let OriginalFields(mut policies) = parts.next_element()?.ok_or_else(|| short(0))?;
        if Subject::has_retention(&policies.changed) {
            policies.retention = parts.next_element()?.ok_or_else(|| short(1))?;
        }
        Ok(policies)
    }
}
