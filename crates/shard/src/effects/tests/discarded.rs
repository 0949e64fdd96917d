//! Effects whose outcome handlers were discarded after inline effects of their own.

use twinrun_proto::version::Versions;

use super::*;

const NEWEST: Version = Versions::OF_THIS_BUILD.newest;

/// The handler is discarded under this version, and the cluster is then upgraded.
fn discarded(version: Version, lead: &[Event]) -> Case {
    let mut case = Case::play_at(version, false, lead);
    let key = case.key;
    case.with(|it| it.outcome_discarded(key)).unwrap();
    (case.notices, case.rig.version) = (0, NEWEST);
    case
}

#[test]
fn a_settlement_runs_no_discarded_handler_and_is_listed_until_the_entity_is_corrected() {
    let leads: [&[Event]; 2] =
        [&[Claimed(0), answered(0)], &[Claimed(0), broke(0), GaveUp, Webhook(true)]];
    for (lead, performed) in leads.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for version in [NEWEST, Version::RELEASE_0_5] {
            for settlement in [Operator(performed), Webhook(performed)] {
                let mut case = discarded(version, lead);
                assert_eq!(case.state(), Some(Unknown));
                for event in [settlement, Webhook(performed), Operator(performed)] {
                    case.apply(event);
                    assert_eq!((case.state(), case.notices), (Some(Conflict), 0), "{lead:?}");
                }
                case.apply(Closed(performed));
                assert_eq!((case.state(), case.notices, case.refusals), (Some(Settled), 0, 0));
            }
        }
    }
}

#[test]
fn another_attempts_answer_runs_no_discarded_handler_and_is_compared_with_the_settlement() {
    let mut case = discarded(NEWEST, &[Resent(0), overdue(0), Resent(1), answered(1)]);
    case.apply(answered(0));
    assert_eq!((case.state(), case.notices), (Some(Unknown), 0));
    [Operator(false), Judged(true), Closed(false)].into_iter().for_each(|it| case.apply(it));
    assert_eq!((case.state(), case.refusals), (Some(Conflict), 1));
}
