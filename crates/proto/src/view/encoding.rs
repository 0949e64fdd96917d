//! A view's encoding depends on its own `protocol`. One that an earlier release stored or logged
//! must encode to the same bytes again, or its seal would not hold.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::View;
use crate::order::Subject;
use crate::version::Version;

/// The original fields, the added ones, those added to each placement, the retention, the incoming
/// build and the quota.
const PARTS: usize = 6;

#[derive(Serialize)]
struct OriginalFieldsOf<'a>(#[serde(with = "View")] &'a View);

#[derive(Deserialize)]
struct OriginalFields(#[serde(with = "View")] View);

impl View {
    fn stores_added(&self) -> bool {
        self.protocol >= Version::ADDED_VIEW_FIELDS
    }

    fn stores_retention(&self) -> bool {
        self.stores_added() && Subject::has_retention(&self.added.revisions.recent)
    }

    fn stores_send_quota(&self) -> bool {
        self.stores_added() && self.added.revisions.recent.contains_key(&Subject::SendQuota)
    }

    /// Nodes of release 0.5 that rehearse an upgrade reach this version too, and store no such field.
    pub fn stores_incoming_build(&self) -> bool {
        self.protocol >= Version::INCOMING_BUILD
            && self.nodes.values().any(|it| it.versions.oldest >= Version::INCOMING_BUILD)
    }
}

impl Serialize for View {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let count = 1
            + 2 * usize::from(self.stores_added())
            + usize::from(self.stores_retention())
            + usize::from(self.stores_incoming_build())
            + usize::from(self.stores_send_quota());
        let mut parts = serializer.serialize_tuple(count)?;
        parts.serialize_element(&OriginalFieldsOf(self))?;
        if self.stores_added() {
            parts.serialize_element(&self.added)?;
            let joined: Vec<_> = self.placement.values().map(|it| &it.joined).collect();
            parts.serialize_element(&joined)?;
        }
        if self.stores_retention() {
            parts.serialize_element(&self.retention)?;
        }
        if self.stores_incoming_build() {
            parts.serialize_element(&(self.added.incoming_build, &self.added.tried_builds))?;
        }
        if self.stores_send_quota() {
            parts.serialize_element(&self.added.send_quota)?;
        }
        parts.end()
    }
}

impl<'de> Deserialize<'de> for View {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(PARTS, Parts)
    }
}

struct Parts;

impl<'de> Visitor<'de> for Parts {
    type Value = View;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a view")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<View, A::Error> {
        let OriginalFields(mut view) =
            parts.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
        if view.stores_added() {
            view.added = parts.next_element()?.ok_or_else(|| Error::invalid_length(1, &self))?;
            let joined: Vec<_> =
                parts.next_element()?.ok_or_else(|| Error::invalid_length(2, &self))?;
            view.placement.values_mut().zip(joined).for_each(|(it, joined)| it.joined = joined);
        }
        if view.stores_retention() {
            view.retention =
                parts.next_element()?.ok_or_else(|| Error::invalid_length(3, &self))?;
        }
        if view.stores_incoming_build() {
            (view.added.incoming_build, view.added.tried_builds) =
                parts.next_element()?.ok_or_else(|| Error::invalid_length(4, &self))?;
        }
        if view.stores_send_quota() {
            view.added.send_quota =
                parts.next_element()?.ok_or_else(|| Error::invalid_length(5, &self))?;
        }
        Ok(view)
    }
}
