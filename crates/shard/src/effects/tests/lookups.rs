//! Unknown effects that their service is asked about.

use twinrun_proto::disk::TERMS_PER_RECOVERY;
use twinrun_proto::effect::BY_LOOKUP;

use super::*;
use crate::rows::AfterCut;

fn play(events: &[Event]) -> Case {
    Case::play_at(Version::EFFECT_LOOKUPS, false, events)
}

fn after_its_sender_died(events: &[Event]) -> Case {
    play(&[&[Claimed(0), Reported(0, Fate::SenderLost), GaveUp, LookupDue], events].concat())
}

#[test]
fn only_a_final_answer_settles_and_a_refund_waits_for_the_claim_to_expire() {
    // Each with the number of lookups and of calls of the outcome handler.
    let cases: [(&[Event], EffectState, usize); 7] = [
        (&[LookupDue], Unknown, 1),
        (&[LookedUp(None), Waited(3600), TimedOut, LookupDue], Unknown, 2),
        (&[LookedUp(Some(true)), LookupDue, Heard(Some(true))], Settled, 2),
        (&[LookedUp(Some(false)), LookupDue, TimedOut], Unknown, 1),
        (&[LookedUp(Some(false)), Waited(31), TimedOut], Settled, 2),
        (&[Waited(31), Operator(false), LookedUp(Some(false))], Settled, 2),
        (&[Operator(true), LookedUp(Some(false))], Conflict, 2),
    ];
    for (events, state, notices) in cases {
        let mut case = after_its_sender_died(events);
        assert_eq!((case.state(), case.notices), (Some(state), notices), "{events:?}");
    }
}

#[test]
fn operators_are_shown_the_answer() {
    let described = |found| after_its_sender_died(&[LookedUp(found)]).row().unwrap().describe();
    assert!(described(None).detail.ends_with("has ended; lookup 1: what the bank said"));
    let Settlement { by, note, .. } = described(Some(true)).settlement.unwrap();
    assert_eq!((&*by, &*note), (BY_LOOKUP, "what the bank said"));
}

#[test]
fn an_accepted_effect_is_forgotten_once_its_entity_has_heard_that_it_was_performed() {
    let accepted = Ruled(Ruling::Inconclusive(Setback::Accepted));
    let mut case = play(&[Claimed(0), answered(0), accepted, LookupDue, LookedUp(Some(true))]);
    assert_eq!(case.state(), Some(Settled));
    case.apply(Heard(Some(true)));
    assert_eq!(case.state(), None);
}

#[test]
fn some_unknown_effects_stay_with_the_operator() {
    let mut key_in_doubt = Case::play_at(Version::EFFECT_LOOKUPS, true, &[Restored]);
    key_in_doubt.go_on_to(1, "recall", false);
    let mut discarded = after_its_sender_died(&[Operator(true)]);
    let key = discarded.key;
    discarded.with(|it| it.outcome_discarded(key)).unwrap();
    let mut without_lookup = after_its_sender_died(&[]);
    without_lookup.with(|it| it.looked_up(key, None)).unwrap();
    let mut old = Case::play(false, &[Claimed(0), broke(0), GaveUp]);
    old.rig.version = Version::EFFECT_LOOKUPS;

    let mut recovered = after_its_sender_died(&[]);
    recovered.rig.term += TERMS_PER_RECOVERY;
    // The bank has refused the last two, whose refunds still wait for the claim to expire.
    let taken_over = [
        recovered,
        play(&[Restored]),
        play(&[Withheld]),
        after_its_sender_died(&[Restored]),
        after_its_sender_died(&[LookedUp(Some(false)), Restored, Waited(31), TimedOut]),
        after_its_sender_died(&[LookedUp(Some(false)), Waited(31), Withheld, TimedOut]),
    ];

    for mut case in [key_in_doubt, discarded, without_lookup, old].into_iter().chain(taken_over) {
        let notices = case.notices;
        [LookupDue, LookedUp(Some(true))].into_iter().for_each(|event| case.apply(event));
        assert_eq!((case.state(), case.notices), (Some(Unknown), notices));
    }
}

#[test]
fn a_restore_can_log_an_effect_that_has_no_lookups_ahead_of_other_items() {
    let row = play(&[Withheld]).row().unwrap();
    let items = vec![AfterCut::from(row.clone()), AfterCut::from(row)];
    assert_eq!(codec::decode::<Vec<AfterCut>>(&codec::encode(&items)).unwrap().len(), 2);
}
