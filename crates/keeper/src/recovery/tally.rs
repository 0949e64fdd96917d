//! Sorts the parts that the histories hold into their calls, and keeps the calls that lack some.

use std::collections::BTreeMap;

use twinrun_proto::atomic::search::{Decision, FoundCall, Identity};
use twinrun_proto::{Entity, Name};

/// As many as one call can have. Many equal sends must not make a list too large for the log.
const OTHER_PARTS_NAMED: usize = 65;

/// Only their causes can tell apart the calls that have no ID.
#[derive(Default)]
pub(super) struct Tally(BTreeMap<(Identity, Option<Name>), FoundCall>);

impl Tally {
    pub fn add(&mut self, mut found: FoundCall) {
        let FoundCall { id, ref mut kept, .. } = found;
        let identity = Identity { decision: kept.call.decision.clone(), id };
        let key = (identity, kept.call.cause.clone().filter(|_| id.is_none()));
        if let Some(FoundCall { kept: earlier, .. }) = self.0.remove(&key) {
            kept.parts.extend(earlier.parts);
            // An erased part has no cause.
            kept.call.cause = earlier.call.cause.or(kept.call.cause.take());
        }
        // These may be the parts of several calls, so they wait for the end.
        let may_be_several =
            id.is_none() && (kept.call.cause.is_none() || kept.call.decision.send.is_some());
        if may_be_several || kept.parts.len() < kept.call.decision.parts as usize {
            kept.parts.sort();
            self.0.insert(key, found);
        }
    }

    pub fn into_incomplete(self) -> Vec<FoundCall> {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for ((identity, _), found) in self.0 {
            alike.entry(identity).or_default().push(found);
        }
        for (Identity { decision, .. }, calls) in &mut alike {
            // With no ID, a call's erased parts were counted apart from its others.
            if calls.iter().all(|it| it.kept.call.cause.is_some()) {
                calls.retain(|it| !are_whole(decision, it.kept.parts.iter()));
            } else if are_whole(decision, calls.iter().flat_map(|it| &it.kept.parts)) {
                calls.clear();
            }
        }
        let mut incomplete = Vec::from_iter(alike.into_values().flatten());
        name_other_runs(&mut incomplete);
        incomplete
    }
}

/// For the parts of any number of calls with this decision. Equal sends make equal calls, of which each
/// has just one part on its caller. One entry has committed all of those, so they count the calls.
fn are_whole<'a>(
    decision: &Decision,
    parts: impl Iterator<Item = &'a (Entity, u64)> + Clone,
) -> bool {
    let (count, each) = (parts.clone().count(), decision.parts as usize);
    match &decision.send {
        Some((caller, _)) => count == each * parts.filter(|(entity, _)| entity == caller).count(),
        None => count.is_multiple_of(each),
    }
}

/// A recovery may commit the run of a leader that was cut off, while other shards keep parts of its
/// successor's run. Together they may have every part. They may also have read different states, and so
/// have moved different amounts, which only an operator can tell.
fn name_other_runs(calls: &mut [FoundCall]) {
    let mut by_caller = BTreeMap::<_, Vec<_>>::new();
    for run in calls.iter_mut().filter(|it| it.kept.call.cause.is_some()) {
        let call = &run.kept.call;
        by_caller.entry((call.decision.send.clone(), call.cause.clone())).or_default().push(run);
    }
    for runs in by_caller.into_values() {
        let mut versions = BTreeMap::<_, Vec<_>>::new();
        for (entity, version) in runs.iter().flat_map(|it| &it.kept.parts) {
            versions.entry(entity.clone()).or_default().push(*version);
        }
        for FoundCall { kept, of_other_runs, .. } in runs {
            let elsewhere =
                versions.iter().filter(|(it, _)| kept.parts.iter().all(|own| own.0 != **it));
            let commits =
                elsewhere.flat_map(|(entity, all)| all.iter().map(|it| (entity.clone(), *it)));
            of_other_runs.extend(commits.take(OTHER_PARTS_NAMED));
        }
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::Seal;
    use twinrun_proto::atomic::search::{Call, CallId, KeptParts};

    use super::*;

    fn account(name: &str) -> Entity {
        Entity::new("account", name).unwrap()
    }

    /// Each part is given by its call's ID and cause, and its account. Every call has two.
    fn incomplete<'a>(
        receiver: Option<&str>,
        parts: impl IntoIterator<Item = (Option<u64>, Option<&'a str>, &'a str)>,
    ) -> Vec<FoundCall> {
        let mut tally = Tally::default();
        for (version, (id, cause, name)) in (1..).zip(parts) {
            let send = receiver.map(|it| (account(it), Seal(7)));
            let decision = Decision { at: Default::default(), parts: 2, send };
            let call = Call { decision, cause: cause.map(Name::from) };
            let kept = KeptParts { call, parts: vec![(account(name), version)] };
            tally.add(FoundCall::new(id.map(Seal).map(CallId), kept));
        }
        tally.into_incomplete()
    }

    #[test]
    fn calls_without_ids_are_told_apart_by_their_causes_unless_those_are_erased() {
        for (causes, count) in [
            (&[Some("a"), Some("a")][..], 0),
            (&[Some("a"), Some("b")], 2),
            (&[Some("a"), None], 0),
            (&[Some("a"), Some("b"), None, None], 0),
            (&[Some("a"), Some("a"), None], 1),
        ] {
            let parts = causes.iter().map(|cause| (None, *cause, "ann"));
            assert_eq!(incomplete(None, parts).len(), count, "{causes:?}");
        }
    }

    #[test]
    fn the_halves_of_two_equal_calls_without_ids_are_not_taken_for_one_call() {
        for (names, is_whole) in [
            (&["ann", "bob"][..], true),
            (&["ann", "ann", "bob", "bob"], true),
            (&["ann", "ann"], false),
            (&["bob", "bob"], false),
            (&["ann", "ann", "bob"], false),
        ] {
            for cause in [Some("k"), None] {
                let found = incomplete(Some("ann"), names.iter().map(|it| (None, cause, *it)));
                let kept: usize = found.iter().map(|it| it.kept.parts.len()).sum();
                assert_eq!(kept, if is_whole { 0 } else { names.len() }, "{names:?}");
            }
        }
    }

    #[test]
    fn each_half_done_run_names_what_another_run_of_its_key_has_kept() {
        let parts = [(1, "k", "ann"), (2, "k", "bob"), (3, "other", "cy")];
        let found = incomplete(None, parts.map(|(id, cause, name)| (Some(id), Some(cause), name)));
        let others = Vec::from_iter(found.into_iter().map(|it| it.of_other_runs));
        assert_eq!(others, [vec![(account("bob"), 2)], vec![(account("ann"), 1)], vec![]]);
    }
}
