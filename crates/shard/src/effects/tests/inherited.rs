//! The effects that an invocation makes after a restore has told it `Unknown`.

use super::*;
use crate::rows::{IssuedEffect, Kind};

impl Case {
    /// The suspended invocation makes another effect, which the case is about from then on.
    pub(super) fn go_on_to(&mut self, ordinal: u16, text: &'static str, is_inline: bool) {
        let (request, arena) = (request(&account("ann"), "k"), &Bump::new());
        let by = self.admit(request.subject.clone(), arena);
        let effect = Effect { ordinal, request: text.into(), ..payout() };
        self.key = EffectKey::new(SHARD, request.subject.id(), ordinal);
        if is_inline {
            let tape = by.suspended().unwrap().tape.clone();
            let awaited = (1, Seal(0));
            assert!(
                self.with(|it| it.suspend(&by, request, BuildId(1), tape, effect, awaited)).is_ok()
            );
        } else {
            let findings = Findings { unknown: vec![0], ..Findings::default() };
            self.with(|it| it.committed(&by, BuildId(1), Some(Box::new((vec![effect], findings)))))
                .unwrap();
        }
    }

    fn is_sent(&mut self) -> bool {
        let claims = self.claims;
        [Claimed(1), Resent(2)].into_iter().for_each(|event| self.apply(event));
        self.claims > claims
    }
}

/// The invocation waits for its inline effect in a cluster that began from a backup.
fn after_a_restore(events: &[Event]) -> Case {
    let mut case = Case::play(true, &[]);
    case.is_restored = true;
    events.iter().for_each(|event| case.apply(event.clone()));
    case
}

#[test]
fn an_effect_is_not_sent_under_a_key_that_another_branch_may_have_used() {
    let later = Ruled(Ruling::TryLater(Duration::ZERO));
    let cases: [(&[Event], bool); 7] = [
        (&[Restored], false),
        (&[Claimed(0), Restored], false),
        (&[Withheld], false),
        (&[Claimed(0), answered(0), Restored, later], false),
        // Both clusters tell the invocation the same.
        (&[Claimed(0), answered(0), Restored], true),
        (&[Claimed(0), broke(0), GaveUp, Restored], true),
        // The restore has no part in it.
        (&[Claimed(0), broke(0), GaveUp], true),
    ];
    for ((events, is_sent), is_inline) in cases.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut case = after_a_restore(events);
        case.go_on_to(1, "recall", is_inline);
        assert_eq!(case.is_sent(), *is_sent, "{events:?}");
        if is_inline {
            assert_eq!(case.is_resumable(), Some(!is_sent), "{events:?}");
        }
    }
}

/// Its first effect has ended as it did in the old cluster.
fn restored_and_answered() -> Case {
    let mut case = Case::play_at(Version::RELEASE_0_6, true, &[Claimed(0), answered(0)]);
    case.is_restored = true;
    case
}

#[test]
fn an_effect_is_not_sent_after_an_inline_one_that_was_stopped_as_a_repeat() {
    let mut case = restored_and_answered();
    let EffectRow { entity, idempotency_key, cause, effect, issued, .. } = case.row().unwrap();
    let key = EffectKey::new(SHARD, request(&entity, "k").subject.id(), 1);
    let effect = Effect { ordinal: 1, request: "rent".into(), ..effect };
    let old = IssuedEffect { key, entity, idempotency_key, cause, effect, issued };
    case.with(|it| it.list_as_unbooked(old, false)).unwrap();
    case.go_on_to(1, "rent", true);
    assert!(!case.is_sent());
    case.go_on_to(2, "fee", false);
    assert!(!case.is_sent());
}

#[test]
fn the_outcome_of_an_effect_that_a_restored_cluster_itself_left_unknown_is_no_rerun() {
    let mut case = restored_and_answered();
    case.go_on_to(1, "fee", false);
    [Claimed(1), broke(1), GaveUp, LookupDue].into_iter().for_each(|event| case.apply(event));
    let key = case.key;
    case.with(|it| it.looked_up(key, None)).unwrap();
    let row = case.row().unwrap();
    assert!(row.is_stopped);
    assert_eq!(case.with(|it| it.cause_for_handler(&row)), row.cause);
}

#[test]
fn withholding_stops_no_later_effect_in_a_cluster_that_was_never_restored() {
    let mut case = Case::play(true, &[Withheld]);
    case.go_on_to(1, "recall", false);
    assert!(case.is_sent());
}

#[test]
fn only_an_operator_settles_an_effect_whose_key_is_in_doubt() {
    let mut case = after_a_restore(&[Claimed(0), Restored]);
    case.go_on_to(1, "recall", false);
    [Webhook(true), Webhook(false), TimedOut].into_iter().for_each(|event| case.apply(event));
    let listed = case.row().unwrap().describe();
    assert_eq!((listed.state, case.notices), (Unknown, 0));
    assert!(listed.detail.contains("a different one under this key"), "{}", listed.detail);
    case.apply(Operator(true));
    assert_eq!((case.state(), case.notices), (Some(Settled), 1));
}

#[test]
fn the_kinds_of_earlier_releases_keep_their_encoding() {
    assert_eq!(codec::encode(&[Kind::Committed, Kind::Inline]), codec::encode(&[false, true]));
}

/// A known issue, which the manual lists. To the restored cluster, the retry is a new invocation.
#[test]
#[should_panic(expected = "they share a key")]
fn a_retry_that_takes_another_branch_after_a_restore_gives_its_effect_another_key() {
    let [before, after] = [(false, "fee"), (true, "recall")].map(|(is_restored, text)| {
        let mut case = Case::play(true, &[]);
        case.is_restored = is_restored;
        [Claimed(0), answered(0)].into_iter().for_each(|event| case.apply(event));
        case.go_on_to(1, text, false);
        case.is_sent().then_some(case.key)
    });
    assert_ne!(before, after, "they share a key");
}
