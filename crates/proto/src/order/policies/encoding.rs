//! Policies that an earlier release logged must encode to the same bytes again, or their seal would not
//! hold. They lie in the middle of an entry, so their own content must say where they end.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Policies, Subject};

#[derive(Serialize)]
struct OriginalFieldsOf<'a>(#[serde(with = "Policies")] &'a Policies);

#[derive(Deserialize)]
struct OriginalFields(#[serde(with = "Policies")] Policies);

impl Serialize for Policies {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let has_retention = Subject::has_retention(&self.changed);
        let has_quota = self.changed.contains_key(&Subject::SendQuota);
        if !has_retention && !has_quota {
            return OriginalFieldsOf(self).serialize(to);
        }
        let mut parts =
            to.serialize_tuple(1 + usize::from(has_retention) + usize::from(has_quota))?;
        parts.serialize_element(&OriginalFieldsOf(self))?;
        if has_retention {
            parts.serialize_element(&self.retention)?;
        }
        if has_quota {
            parts.serialize_element(&self.send_quota)?;
        }
        parts.end()
    }
}

impl<'de> Deserialize<'de> for Policies {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(3, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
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
        if policies.changed.contains_key(&Subject::SendQuota) {
            policies.send_quota = parts.next_element()?.ok_or_else(|| short(2))?;
        }
        Ok(policies)
    }
}
