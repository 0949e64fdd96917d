//! Sorts the parts that the histories hold into their calls, and keeps the calls that lack some.

use std::collections::BTreeMap;

use twinrun_proto::Name;
use twinrun_proto::atomic::search::{FoundCall, Identity};

/// Only their causes can tell apart the calls that have no ID.
#[derive(Default)]
pub(super) struct Tally(BTreeMap<(Identity, Option<Name>), FoundCall>);

impl Tally {
    pub fn add(&mut self, mut found: FoundCall) {
        let FoundCall { id, ref mut kept } = found;
        let identity = Identity { decision: kept.call.decision.clone(), id };
        let key = (identity, kept.call.cause.clone().filter(|_| id.is_none()));
        if let Some(FoundCall { kept: earlier, .. }) = self.0.remove(&key) {
            kept.parts.extend(earlier.parts);
            // An erased part has no cause.
            kept.call.cause = earlier.call.cause.or(kept.call.cause.take());
        }
        // These may be the parts of several calls, so they wait for the end.
        let is_nameless = id.is_none() && kept.call.cause.is_none();
        if is_nameless || kept.parts.len() < kept.call.decision.parts as usize {
            kept.parts.sort();
            self.0.insert(key, found);
        }
    }

    pub fn into_incomplete(self) -> Vec<FoundCall> {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for ((identity, _), found) in self.0 {
            alike.entry(identity).or_default().push(found);
        }
        // With no ID, a call's erased parts were counted apart from its others.
        alike.retain(|identity, calls| {
            let parts: usize = calls.iter().map(|it| it.kept.parts.len()).sum();
            calls.iter().all(|it| it.kept.call.cause.is_some())
                || !parts.is_multiple_of(identity.decision.parts as usize)
        });
        alike.into_values().flatten().collect()
    }
}

#[test]
fn calls_without_ids_are_told_apart_by_their_causes_unless_those_are_erased() {
    use twinrun_proto::atomic::search::{Call, Decision, KeptParts};

    for (causes, incomplete) in [
        (&[Some("a"), Some("a")][..], 0),
        (&[Some("a"), Some("b")], 2),
        (&[Some("a"), None], 0),
        (&[Some("a"), Some("b"), None, None], 0),
        (&[Some("a"), Some("a"), None], 1),
    ] {
        let mut tally = Tally::default();
        for (version, cause) in (1..).zip(causes) {
            let decision = Decision { at: Default::default(), parts: 2, send: None };
            let call = Call { decision, cause: cause.map(Name::from) };
            let parts = vec![("account/ann".parse().unwrap(), version)];
            tally.add(FoundCall { id: None, kept: KeptParts { call, parts } });
        }
        assert_eq!(tally.into_incomplete().len(), incomplete, "{causes:?}");
    }
}
