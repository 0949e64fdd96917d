//! What each event does to an effect in each stage.

use super::*;

fn lost() -> Event {
    Reported(0, Fate::SenderLost)
}

/// Each stage's name, whether its effect is inline, and what leads to it.
fn stages() -> Vec<(&'static str, bool, Vec<Event>)> {
    let late = |then: &[Event]| [&[Claimed(0), overdue(0), GaveUp, Waited(60)], then].concat();
    let paid = [answered(0), Judged(true)];
    vec![
        ("waiting", false, vec![]),
        ("sending", false, vec![Claimed(0)]),
        ("fencing", false, vec![Claimed(0), lost(), GaveUp]),
        ("unknown", false, late(&[])),
        ("lost", false, late(&[lost()])),
        ("reported", false, vec![Claimed(0), overdue(0), GaveUp, Webhook(false)]),
        ("inline", true, vec![Claimed(0)]),
        ("told", true, late(&[])),
        ("orphan", true, late(&[Rejected])),
        ("repairing", true, late(&[Rejected, RepairSuspended])),
        ("owed", true, late(&[Rejected, Operator(true)])),
        ("debited", false, late(&[Operator(true)])),
        ("refunded", false, late(&[Operator(false)])),
        ("unheard", false, late(&[Operator(false), Heard(Some(false)), lost()])),
        ("conflict", false, late(&[&[Operator(false), Heard(Some(false))], &paid[..]].concat())),
        ("ended", false, late(&paid)),
    ]
}

fn events() -> Vec<Vec<Event>> {
    let single = [
        unsent(0),
        broke(0),
        lost(),
        SecondOperator(true),
        SecondOperator(false),
        Closed(true),
        Closed(false),
        Webhook(true),
        Webhook(false),
        Withheld,
        Repaired,
        RepairDeclined,
        Restored,
    ];
    let answers = [true, false].map(|performed| vec![answered(0), Judged(performed)]);
    answers.into_iter().chain(single.map(|event| vec![event])).collect()
}

/// The effect is then **p**ending, **u**nknown, **o**rphaned, settled as performed (**y**) or not
/// (**n**), in **c**onflict, un**h**eard, or gone (`-`). With `#` its entity is held, with `+` the
/// event has called one of its handlers, and with `!` the order was refused.
///
/// The columns are [`events`]. In `inline` and `told`, the handler that settles is the suspended one,
/// which commits as if it had been told that the effect was performed.
const TABLE: &str = "
          paid refu unse brok lost yes  no   cl-y cl-n wh-y wh-n with repa decl rest
waiting   p    p    p    p    p    p!   p!   p!   p!   y+   n+   u    p    p    u
sending   -+   -+   p    p    p    p!   p!   p!   p!   y+   p    p!   p    p    u
fencing   -+   -+   p    u    u    y+   u!   u!   u!   y+   u    u!   u    u    u
unknown   -+   -+   p    u    u    y+   n+   u!   u!   y+   u    u    u    u    u
lost      -+   -+   p    u    u    y+   h+   u!   u!   y+   n+   u    u    u    u
reported  c+   -+   n+   n+   u    u!   u!   u!   u!   y+   u    u!   u    u    u
inline    -    -    p#   p#   p#   p#!  p#!  p#!  p#!  -    -    p#!  p#   p#   p#
told      p#   p#   p#   p#   p#   p#!  p#!  p#!  p#!  -    -    p#   p#   p#   p#
orphan    o#   o#   o#   o#   o#   y#   n    o#!  o#!  o#   o#   o#!  u    o#   o#
repairing o#   o#   o#   o#   o#   y#   o#!  o#!  o#!  o#   o#   o#!  o#   o#   o#
owed      y#+  c#+  c#   y#   y#   y#   y#!  y    y#!  y#   c#   y#!  y+   y#   y#
debited   y+   c+   c    y    y    y    y!   y!   y!   y    c    y!   y    y    y
refunded  c+   n+   n    h    h    n!   n    n!   n!   c    n    n!   n    n    h
unheard   c+   n+   n    h    h    h!   h    y    n    c    n    h!   h    h    h
conflict  c    c    c    c    c    c!   c    y    c!   c    c    c!   c    c    c
ended     -    -    -    -    -    -!   -!   -!   -!   -    -    -!   -    -    -
";

impl Case {
    fn cell(&mut self, events: &[Event]) -> String {
        let (notices, refusals) = (self.notices, self.refusals);
        events.iter().for_each(|event| self.apply(event.clone()));
        let stage = self.row().map_or("-", |row| match (row.state(), &row.stage) {
            (_, Stage::Unheard(_)) => "h",
            (_, Stage::Settled(it)) if it.performed => "y",
            (Settled, _) => "n",
            (Pending, _) => "p",
            (Unknown, _) => "u",
            (Orphaned, _) => "o",
            (Conflict, _) => "c",
        });
        let marks =
            [(self.is_held(), "#"), (self.notices > notices, "+"), (self.refusals > refusals, "!")];
        marks.iter().filter(|(holds, _)| *holds).fold(stage.into(), |cell, (_, mark)| cell + mark)
    }

    fn is_held(&mut self) -> bool {
        self.rig.state.tables.hold(&account("ann")).unwrap().is_some()
    }
}

#[test]
fn every_event_has_its_result_in_every_stage() {
    let line = |(name, is_inline, lead): (&str, bool, Vec<Event>)| {
        let cell = |events: Vec<_>| format!("{:5}", Case::play(is_inline, &lead).cell(&events));
        format!("{name:10}{}", String::from_iter(events().into_iter().map(cell))).trim().to_owned()
    };
    let found = Vec::from_iter(stages().into_iter().map(line));
    assert!(TABLE.lines().skip(2).eq(&found), "\n{}", found.join("\n"));
}

#[test]
fn a_repeated_order_changes_nothing_whatever_has_happened_since() {
    let orders = [Operator(true), Operator(false), Closed(true), Closed(false), Withheld];
    for (name, is_inline, lead) in stages() {
        for (order, between) in
            orders.iter().flat_map(|it| events().into_iter().map(move |e| (it, e)))
        {
            let mut case = Case::play(is_inline, &lead);
            // An order that was refused, or that another operator has overruled, is a new one.
            let is_overruled = matches!(between[0], Closed(_));
            if case.cell(std::slice::from_ref(order)).contains('!') || is_overruled {
                continue;
            }
            case.cell(&between);
            let before = (case.row(), case.is_held(), case.notices);
            case.apply(order.clone());
            let after = (case.row(), case.is_held(), case.notices);
            assert_eq!(before, after, "{name}: {order:?}, {between:?}, and that order again");
        }
    }
}

#[test]
fn a_closed_effect_is_listed_again_if_its_answer_comes_after_all() {
    let closed = [Claimed(0), lost(), GaveUp, Waited(60), Operator(false), Closed(false)];
    let mut case = Case::play(false, &closed);
    assert_eq!(case.cell(&[]), "n");
    assert_eq!(case.cell(&[answered(0), Judged(true)]), "c+");
    assert_eq!(case.cell(&[Closed(false)]), "c!");
}

#[test]
fn closing_keeps_the_first_settlement_unless_an_earlier_release_logged_it() {
    let refunded = [Claimed(0), lost(), GaveUp, Waited(60), Operator(false)];
    let reversed = [Heard(Some(false)), Closed(false), answered(0), Judged(true), Closed(true)];
    for (version, is_kept) in [(Version::RELEASE_0_6, false), (Version::FIRST_SETTLEMENTS, true)] {
        let mut case = Case::play_at(version, false, &refunded);
        let row = case.row().unwrap();
        assert_eq!(row.first_settlement(), None);
        reversed.iter().for_each(|event| case.apply(event.clone()));
        let closed = case.row().unwrap();
        assert!(closed.stage.settlement().unwrap().performed);
        assert_eq!(closed.first_settlement(), row.stage.settlement().filter(|_| is_kept));
    }
}

#[test]
fn a_refund_is_listed_if_its_late_answer_proves_nothing() {
    for setback in [Setback::Transient, Setback::Accepted, Setback::Unreadable] {
        for (performed, cell) in [(false, "h+"), (true, "y+")] {
            let settled = [Claimed(0), overdue(0), GaveUp, Waited(60), Operator(performed)];
            let late = [answered(0), Ruled(Ruling::Inconclusive(setback))];
            assert_eq!(Case::play(false, &settled).cell(&late), cell, "{setback:?}");
        }
    }
}

#[test]
fn a_conflict_stays_listed_when_its_outcome_handler_is_discarded() {
    let refunded = [Claimed(0), overdue(0), GaveUp, Waited(60), Operator(false)];
    let mut case = Case::play(false, &[&refunded[..], &[answered(0), Judged(true)]].concat());
    let key = case.key;
    case.with(|it| it.outcome_discarded(key)).unwrap();
    assert_eq!(case.cell(&[Operator(false)]), "c");
}

#[test]
fn a_report_needs_no_time_but_it_needs_its_seal() {
    let mut case = Case::play(false, &[Claimed(0)]);
    let token = case.row().unwrap().claims[0].token;
    let report = ClaimReport::new(token, case.key, Fate::Answered("paid".into()));
    let damaged = ClaimReport { fate: Fate::Unsent(Unsent::Expired), ..report.clone() };
    assert!(case.with(|it| it.take_undated_report(damaged)).is_err());
    assert!(case.with(|it| it.take_undated_report(report)).is_ok());
    assert_eq!(case.cell(&[Judged(true)]), "-");
}

#[test]
fn the_entries_of_earlier_releases_keep_their_results() {
    let late = |then: &[Event]| [&[Claimed(0), overdue(0), GaveUp, Waited(60)], then].concat();
    for (is_inline, lead, event, cell) in [
        (false, late(&[Operator(true), unsent(0)]), Operator(true), "y"),
        (false, late(&[Operator(false)]), lost(), "n"),
        (true, late(&[Rejected, Operator(true)]), SecondOperator(true), "y"),
        (true, late(&[Rejected, Operator(true)]), RepairDeclined, "y"),
        (true, late(&[Rejected, Operator(true)]), Repaired, "y"),
        (true, late(&[Rejected, RepairSuspended]), Operator(false), "n#"),
    ] {
        assert_eq!(
            Case::play_at(Version::RELEASE_0_3, is_inline, &lead).cell(&[event]),
            cell,
            "{lead:?}"
        );
    }
}

#[test]
fn closing_frees_an_entity_that_an_earlier_release_left_to_a_repair_that_had_ended() {
    let lead = [Claimed(0), broke(0), GaveUp, Rejected, RepairSuspended, Operator(false)];
    let mut case = Case::play_at(Version::RELEASE_0_3, true, &lead);
    case.rig.version = Version::RELEASE_0_4;
    assert_eq!(case.cell(&[Closed(false)]), "n#+");
    let hold = case.rig.state.tables.hold(&account("ann")).unwrap().unwrap();
    assert!(hold.suspended.is_none() && hold.orphans.len() == 1 && hold.orphans != [case.key]);
}

#[test]
fn an_effect_whose_outcome_handler_is_discarded_is_unknown_and_can_be_settled() {
    let settled = [Claimed(0), broke(0), GaveUp, Operator(false)];
    for lead in [&[Claimed(0), answered(0)][..], &settled] {
        let mut case = Case::play(false, lead);
        let key = case.key;
        case.with(|it| it.outcome_discarded(key)).unwrap();
        assert_eq!(case.cell(&[Claimed(1)]), "u");
        assert_eq!(case.cell(&[Operator(false)]), "h+");
    }
}

#[test]
fn an_effect_that_a_handler_settled_as_performed_is_kept_until_its_outcome_handler_commits() {
    let unanswered = [Claimed(0), broke(0), GaveUp, Webhook(true)];
    let answered_later = [Claimed(0), Webhook(true), answered(0), Judged(true)];
    for lead in [unanswered, answered_later] {
        assert_eq!(Case::play(false, &lead).cell(&[Heard(Some(true))]), "-");

        let mut case = Case::play(false, &lead);
        let key = case.key;
        case.with(|it| it.outcome_discarded(key)).unwrap();
        assert_eq!(case.cell(&[]), "u", "it is listed");
        assert_eq!(case.cell(&[Webhook(true)]), "y+");
        assert_eq!(case.cell(&[Heard(Some(true))]), "-");
    }
}

#[test]
fn a_refund_is_listed_if_an_attempt_had_ended_without_proof() {
    let inconclusive =
        |setback| vec![Claimed(0), answered(0), Ruled(Ruling::Inconclusive(setback))];
    let leads = [
        vec![Claimed(0), broke(0)],
        inconclusive(Setback::Accepted),
        inconclusive(Setback::Transient),
        vec![Restored],
    ];
    for lead in leads {
        for (then, cell) in [(Webhook(true), "c"), (Webhook(false), "n"), (Closed(false), "n")] {
            let mut case = Case::play(false, &lead);
            assert_eq!(case.cell(&[GaveUp, Operator(false)]), "h+", "{lead:?}");
            assert_eq!(case.cell(&[then]), cell, "{lead:?}");
        }
    }
}

#[test]
fn a_closing_cannot_erase_a_conflict_that_came_up_after_the_operator_looked() {
    let unheard = [Claimed(0), lost(), GaveUp, Waited(60), Operator(false), Heard(Some(false))];
    for paid in [&[answered(0), Judged(true)][..], &[Webhook(true)]] {
        let mut case = Case::play(false, &[&unheard[..], paid].concat());
        assert_eq!(case.cell(&[Closed(false)]), "c!");
        assert_eq!(case.cell(&[Closed(true)]), "y");
    }
    let owed = [Claimed(0), overdue(0), GaveUp, Waited(60), Rejected, Operator(true)];
    let mut case = Case::play(true, &[&owed[..], &[answered(0), Judged(false)]].concat());
    assert_eq!(case.cell(&[Closed(true)]), "c#!");
    assert_eq!(case.cell(&[Closed(false)]), "n");
}

#[test]
fn a_settlement_cannot_be_reversed_while_its_outcome_handler_has_yet_to_run() {
    let unheard = [Claimed(0), broke(0), GaveUp, Operator(false)];
    let mut case = Case::play(false, &unheard);
    assert_eq!(case.cell(&[Closed(true)]), "h!", "the refund would follow, and be on no list");
    assert_eq!(case.cell(&[Heard(Some(false)), Closed(true)]), "y");

    let mut case = Case::play(false, &[&unheard[..], &[Closed(false), Webhook(true)]].concat());
    assert_eq!(case.cell(&[Closed(true)]), "c!");
    let key = case.key;
    case.with(|it| it.outcome_discarded(key)).unwrap();
    assert_eq!(case.cell(&[Closed(true)]), "y");
}

#[test]
fn a_refund_that_follows_the_reversal_of_an_earlier_releases_settlement_is_listed() {
    let settled = [Claimed(0), overdue(0), GaveUp, Waited(60), Operator(false)];
    let mut case = Case::play_at(Version::RELEASE_0_3, false, &settled);
    case.rig.version = Version::RELEASE_0_4;
    assert_eq!(case.cell(&[lost(), Closed(true)]), "y", "its row does not show who has been told");
    assert_eq!(case.cell(&[Heard(Some(false))]), "c");
    let (key, checked) =
        (case.key, Settlement { note: "debited again".into(), ..settlement(true) });
    let seal = checked.closing_seal_for(key);
    case.ask(|it| it.settle(key, checked, true, seal, None));
    assert_eq!(case.state(), Some(Settled));
}

/// A known issue, which the manual lists. Nobody listens any more, so the payment is no event here.
#[test]
#[should_panic(expected = "paid and refunded")]
fn a_payment_that_comes_after_its_refund_was_closed_is_listed() {
    let closed = [Claimed(0), broke(0), GaveUp, Operator(false), Heard(Some(false)), Closed(false)];
    let mut case = Case::play(false, &closed);
    // The service still holds the request, and performs it during this day.
    assert_eq!(case.cell(&[Waited(86_400), TimedOut]), "c", "it is paid and refunded");
}

#[test]
fn a_restore_does_not_list_an_effect_again_that_was_closed() {
    let closed = [Claimed(0), lost(), GaveUp, Waited(60), Operator(false), Closed(false)];
    assert_eq!(Case::play(false, &closed).cell(&[Restored]), "n");
}

#[test]
fn an_operator_cannot_overrule_a_handlers_settlement_that_has_yet_to_take_effect() {
    let unknown = [Claimed(0), overdue(0), GaveUp];
    let mut case = Case::play(false, &[&unknown[..], &[Webhook(false)]].concat());
    assert_eq!(case.cell(&[Operator(true)]), "u!");
    let listed = case.row().unwrap().describe().detail;
    assert!(listed.contains("a handler has settled it as not performed"), "{listed}");
    assert_eq!(case.cell(&[Waited(60), TimedOut]), "n+");

    // The repair of another orphan of the same entity can settle an orphan.
    for (performed, agreed) in [(true, "y#"), (false, "n")] {
        let orphan = [Waited(60), Rejected, Webhook(performed)];
        let mut case = Case::play(true, &[&unknown[..], &orphan].concat());
        assert_eq!(case.cell(&[Operator(!performed)]), "o#!");
        assert_eq!(case.cell(&[Operator(performed)]), agreed);
    }
}
