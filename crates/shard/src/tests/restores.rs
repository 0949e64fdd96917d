//! A restored shard sends nothing again that the old cluster may have sent.

use std::time::Duration;

use twinrun_proto::admin::EffectState::{self, Conflict, Pending, Settled, Unknown};
use twinrun_proto::admin::SendAction;
use twinrun_proto::commits::Rerun;
use twinrun_proto::effect::{Effect, EffectKey, Findings, Settlement};
use twinrun_proto::order::Policies;
use twinrun_proto::outcome::{Commit, Ending, Outgoing};
use twinrun_proto::proof::End;
use twinrun_proto::reach::{HandlerId, Reach};
use twinrun_proto::request::{Cancellation, Origin, Request, Subject};
use twinrun_proto::stream::Epoch;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::version::Version;
use twinrun_proto::view::{Node, OTHER_SERVICES, Role, ServicePolicy, Shape, View};
use twinrun_proto::{Seal, Sealed, TokenId, deletion};

use super::sends::{
    accept, batch_in, order, pay_inline, prove, send_inline_payout, suspend_on_payout,
};
use crate::entry::{Item, KeyStep};
use crate::output::{Answer, AnyStatement};
use crate::rig::{Rig, SHARD, account, attestors, payout, request, turn};
use crate::rows::{AfterCut, EffectRow, QueuedKey, TimerKey};
use crate::sends::Sending;

const HOUR: Duration = Duration::from_secs(3600);

fn start(is_restored: bool) -> Rig {
    start_at(Version::RELEASE_0_6, is_restored)
}

fn start_at(version: Version, is_restored: bool) -> Rig {
    let mut rig = Rig::new();
    (rig.version, rig.state.is_restored) = (version, is_restored);
    rig.apply(vec![Item::Sending(Sending::Epoch(Epoch(1)))]);
    rig
}

fn call(key: &str) -> Subject {
    request(&account("ann"), key).subject
}

fn commit(rig: &mut Rig, by: &Subject, fill: impl FnOnce(&mut Commit)) {
    let mut commit = rig.commit(&by.entity);
    fill(&mut commit);
    let turn = rig.turn(by, Ending::Commit(commit));
    assert_eq!(rig.apply(vec![turn]).voided, 0);
}

fn pay<const N: usize>(rig: &mut Rig, by: &Subject, requests: [&'static str; N]) -> [EffectKey; N] {
    let effect =
        |(ordinal, text): (u16, &'static str)| Effect { ordinal, request: text.into(), ..payout() };
    commit(rig, by, |it| it.effects = (0..).zip(requests).map(effect).collect());
    std::array::from_fn(|ordinal| EffectKey::new(SHARD, by.id(), ordinal as u16))
}

fn row(rig: &mut Rig, key: EffectKey) -> EffectRow {
    rig.state.tables.get(&key).unwrap().expect("the effect is listed")
}

fn states<const N: usize>(rig: &mut Rig, keys: [EffectKey; N]) -> [EffectState; N] {
    keys.map(|key| row(rig, key).state())
}

fn later(item: AfterCut) -> Item {
    Item::RestoredLater(Box::new(item))
}

fn take_over(rig: &mut Rig) {
    let item = Item::TookOver { shards: 1, time: WitnessedTime::agreed(rig.now) };
    assert_eq!(rig.apply(vec![item]).voided, 0);
}

fn settlement(performed: bool) -> Settlement {
    Settlement { performed, by: "ops".into(), note: String::new(), at: Default::default() }
}

fn settle(key: EffectKey, performed: bool) -> Item {
    let settlement = settlement(performed);
    Item::Settle { key, seal: settlement.seal_for(key), settlement, time: None }
}

fn close(key: EffectKey, performed: bool) -> Item {
    let settlement = settlement(performed);
    Item::Close { key, seal: settlement.closing_seal_for(key), settlement, time: None }
}

/// Queues the send that this item posts.
fn deliver(rig: &mut Rig, item: Item) -> Subject {
    let batch = batch_in(rig.apply(vec![item]).statements);
    let (id, send) = batch.sends().next().unwrap().unwrap();
    assert_eq!(rig.apply(vec![accept(prove(batch))]).voided, 0);
    send.into_request(id).subject
}

/// The old cluster paid the rent after the cut, as the first effect of the call `order`.
fn lacking_the_rent() -> (Rig, EffectKey) {
    let (mut old, mut new) = (start(false), start(true));
    let [rent] = pay(&mut old, &call("order"), ["rent"]);
    new.apply(vec![later(row(&mut old, rent).into())]);
    (new, rent)
}

/// Logs the policies of a restored cluster in which these services have been resumed.
fn log_resumed(rig: &mut Rig, resumed: &[&str]) {
    let mut view =
        View::founding(Shape { copies: 2, shards: 1 }, vec![Node::named("k", Role::Keeper)]);
    for name in [OTHER_SERVICES, "cards", &payout().service] {
        let paused = !resumed.contains(&name);
        let policy = ServicePolicy { paused, paused_by_restore: paused, ..Default::default() };
        view.services.insert(name.into(), policy);
    }
    rig.apply(vec![Item::Policies(Box::new(Sealed::new(Policies::of(&view))))]);
}

#[test]
fn no_service_is_sent_an_effect_that_was_issued_while_the_books_lacked_one() {
    // Release 0.6 named the service whose effect the books lack, and let others be resumed before it.
    for (unbooked, too_early) in [(OTHER_SERVICES, &[][..]), ("cards", &[OTHER_SERVICES])] {
        let mut rig = start_at(Version::ONE_HOLD, true);
        rig.apply(vec![later(AfterCut::Service(unbooked.into()))]);
        log_resumed(&mut rig, too_early);
        let [before] = pay(&mut rig, &call("before"), ["rent"]);
        log_resumed(&mut rig, &["cards"]);
        let [after] = pay(&mut rig, &call("after"), ["rent"]);
        assert_eq!(states(&mut rig, [before, after]), [Unknown, Pending], "{unbooked}");
    }
}

#[test]
fn a_service_that_release_0_6_has_resumed_pays_on_after_the_upgrade() {
    let (mut rig, bank) = (start(true), payout().service);
    // These are the old cluster's policies, which the backup holds.
    log_resumed(&mut rig, &[OTHER_SERVICES, "cards", &bank]);
    rig.apply(vec![later(AfterCut::Service("cards".into()))]);
    rig.version = Version::ONE_HOLD;
    let [held] = pay(&mut rig, &call("held"), ["rent"]);
    log_resumed(&mut rig, &[OTHER_SERVICES, &bank]);
    let [resumed] = pay(&mut rig, &call("resumed"), ["rent"]);
    assert_eq!(states(&mut rig, [held, resumed]), [Unknown, Pending]);
}

#[test]
fn another_payout_of_the_same_call_does_not_let_the_repeat_through() {
    let (mut rig, rent) = lacking_the_rent();
    rig.apply(vec![close(rent, true)]);
    let keys = pay(&mut rig, &call("order"), ["tax", "rent", "rent"]);
    assert_eq!(states(&mut rig, keys), [Unknown, Unknown, Pending]);
}

#[test]
fn a_payout_that_is_repeated_under_another_key_stays_listed_under_its_own() {
    let (mut old, mut rig) = (start(false), start(true));
    let [_, rent] = pay(&mut old, &call("order"), ["tax", "rent"]);
    rig.apply(vec![later(row(&mut old, rent).into())]);
    let [repeat] = pay(&mut rig, &call("order"), ["rent"]);
    assert_eq!(states(&mut rig, [rent, repeat]), [Conflict, Unknown]);
}

#[test]
fn the_repeat_of_a_call_that_led_to_a_later_effect_pays_on_no_entity() {
    for (key, state) in [("order", Unknown), ("another", Pending)] {
        let mut rig = start(true);
        let id = call("order").id();
        rig.apply(vec![later(AfterCut::Call { entity: account("ann"), id })]);
        let (handler, body) = ("pay".into(), "5".into());
        let sends = vec![Outgoing { to: account("bob"), handler, body, delay: None, bounce: None }];
        let commit = Ending::Commit(Commit { sends, ..rig.commit(&account("ann")) });
        let turn = rig.turn(&call(key), commit);
        let send = deliver(&mut rig, turn);
        let payouts = pay(&mut rig, &send, ["rent"]);
        assert_eq!(states(&mut rig, payouts), [state]);
    }
}

/// What a limited token's cancellation and recall, a repeat and a recall of ann's key "order" are told.
fn answers_about_the_order(rig: &mut Rig) -> Vec<Answer> {
    let order = request(&account("ann"), "order");
    let (ann, key, nonce) = (|| account("ann"), order.subject.key_id(), Seal(1));
    let reach = || Reach::of(&TokenId::decoded("shop").unwrap(), [&*order.handler]);
    let cancellation = Cancellation::new(ann(), "order".into());
    let (request, handler) = (order.subject.seal, HandlerId::of(&order.handler));
    let steps = [
        KeyStep::CancelWithin { cancellation, nonce, reach: reach() },
        KeyStep::RecallWithin { entity: ann(), key, nonce, reach: reach() },
        KeyStep::Repeat { entity: ann(), key, request, handler, token: None },
    ];
    let questions = steps.map(Item::Keys).into_iter().chain([Item::recall(ann(), key, nonce)]);
    questions.map(|it| answer_to(rig, it)).collect()
}

fn answer_to(rig: &mut Rig, question: Item) -> Answer {
    match rig.apply(vec![question]).statements.pop() {
        Some(AnyStatement::Answer(answer)) => answer,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_key_that_may_have_run_in_lost_commits_is_never_said_to_be_unused_or_cancelled() {
    let listed = AfterCut::Call { entity: account("ann"), id: call("order").id() };
    let doubt = |are_in_doubt| AfterCut::UndatedKeys { are_in_doubt };
    for (version, loss, has_ended) in [
        (Version::RELEASE_0_6, listed.clone(), false),
        (Version::ENDED_LOST_KEYS, listed, true),
        (Version::ENDED_LOST_KEYS, doubt(true), false),
    ] {
        let mut rig = start_at(version, true);
        rig.apply(vec![later(loss)]);
        for answer in answers_about_the_order(&mut rig) {
            let is_expired = matches!(answer, Answer::Expired(_));
            assert!(
                if has_ended { is_expired } else { matches!(answer, Answer::Lost(_)) },
                "{answer:?}"
            );
        }
        let cancellation = Cancellation::new(account("ann"), "order".into());
        let cancelled = answer_to(&mut rig, Item::Cancel(cancellation));
        rig.apply(vec![later(doubt(false))]);
        for answer in [cancelled].into_iter().chain(answers_about_the_order(&mut rig)) {
            assert!(matches!(answer, Answer::Expired(_)), "{answer:?}");
        }
        let repeat = Ending::Commit(rig.commit(&account("ann")));
        let repeat = rig.turn(&call("order"), repeat);
        assert_eq!(rig.apply(vec![repeat]).voided, 1);
    }
}

#[test]
fn the_outcome_handler_of_a_repeat_that_is_withheld_after_a_recovery_sends_nothing() {
    let mut rig = start(false);
    let recovered = rig.apply(vec![Item::Recovered { shards: 1 }]);
    rig.apply(vec![accept(prove(batch_in(recovered.statements)))]);
    let [rent] = pay(&mut rig, &call("order"), ["rent"]);
    rig.apply(vec![Item::Withhold(rent)]);
    let outcome = deliver(&mut rig, settle(rent, true));
    let fee = pay(&mut rig, &outcome, ["fee"]);
    assert_eq!(states(&mut rig, fee), [Unknown]);
}

#[test]
fn no_operator_overrules_a_report_that_an_unbooked_payout_was_made() {
    for is_repeated in [false, true] {
        let (mut rig, rent) = lacking_the_rent();
        let findings = Findings { settled: vec![(rent.id, true)], ..Findings::default() };
        commit(&mut rig, &call("webhook"), |it| it.findings = findings);
        if is_repeated {
            assert_eq!(pay(&mut rig, &call("order"), ["rent"]), [rent]);
        }
        let order = if is_repeated { settle } else { close };
        rig.apply(vec![order(rent, false)]);
        let listed = row(&mut rig, rent).describe();
        assert_eq!(listed.state, if is_repeated { Unknown } else { Conflict });
        assert!(listed.detail.starts_with("a handler has"), "{}", listed.detail);
        rig.apply(vec![order(rent, true)]);
        assert_eq!(states(&mut rig, [rent]), [Settled]);
    }
}

#[test]
fn a_report_reaches_an_unbooked_payout_whose_key_a_repeat_has_given_to_another_request() {
    let (mut rig, rent) = lacking_the_rent();
    assert_eq!(pay(&mut rig, &call("order"), ["tax"]), [rent]);
    let findings = Findings { settled: vec![(rent.id, true)], ..Findings::default() };
    commit(&mut rig, &call("webhook"), |it| it.findings = findings);
    let moved = rig.state.tables.all::<EffectKey>().unwrap().find(|it| it.key != rent).unwrap().key;
    rig.apply(vec![close(moved, false)]);
    assert_eq!(states(&mut rig, [rent, moved]), [Unknown, Conflict]);
    rig.apply(vec![close(moved, true)]);
    assert_eq!(states(&mut rig, [rent, moved]), [Unknown, Settled]);
}

#[test]
fn an_outcome_handler_that_the_old_cluster_may_have_run_sends_nothing() {
    type TakeOver = fn(EffectKey) -> Vec<Item>;
    let cases: [(Rig, TakeOver, EffectState); 5] = [
        (start(true), |key| vec![Item::Restored(key), later(AfterCut::MayBeTold(key))], Unknown),
        (start(true), |key| vec![Item::Withhold(key)], Unknown),
        (lacking_the_rent().0, |_| Vec::new(), Unknown),
        // An archive shows that nothing was sent after the cut.
        (start(true), |key| vec![Item::Restored(key)], Pending),
        (start(false), |key| vec![Item::Withhold(key)], Pending),
    ];
    for (number, (mut rig, take_over, state)) in cases.into_iter().enumerate() {
        let [rent] = pay(&mut rig, &call("order"), ["rent"]);
        rig.apply(take_over(rent));
        let outcome = deliver(&mut rig, settle(rent, true));
        let fee = pay(&mut rig, &outcome, ["fee"]);
        assert_eq!(states(&mut rig, fee), [state], "case {number}");
    }
}

#[test]
fn an_outcome_handler_sends_nothing_after_a_restore_by_an_earlier_release() {
    for version in [Version::RELEASE_0_4, Version::RELEASE_0_5] {
        for is_restored_again in [false, true] {
            let mut rig = start_at(version, true);
            let [rent] = pay(&mut rig, &call("order"), ["rent"]);
            rig.apply(vec![Item::Restored(rent)]);
            rig.version = Version::RELEASE_0_6;
            rig.apply(Vec::from_iter(is_restored_again.then_some(Item::Restored(rent))));
            let outcome = deliver(&mut rig, settle(rent, true));
            let fee = pay(&mut rig, &outcome, ["fee"]);
            assert_eq!(states(&mut rig, fee), [Unknown], "{version}");
        }
    }
}

#[test]
fn an_outcome_handler_that_an_earlier_release_queued_after_a_restore_sends_nothing() {
    for version in [Version::RELEASE_0_4, Version::RELEASE_0_5] {
        for (is_restored, state) in [(true, Unknown), (false, Pending)] {
            let mut rig = start_at(version, is_restored);
            let [rent] = pay(&mut rig, &call("order"), ["rent"]);
            rig.apply(vec![if is_restored { Item::Restored(rent) } else { Item::Withhold(rent) }]);
            let outcome = deliver(&mut rig, settle(rent, true));
            rig.version = Version::RELEASE_0_6;
            let fee = pay(&mut rig, &outcome, ["fee"]);
            assert_eq!(states(&mut rig, fee), [state], "{version}");
        }
    }
}

fn queued_request(rig: &mut Rig) -> Request {
    let queued = rig.state.tables.all::<QueuedKey>().unwrap().next().unwrap();
    queued.send.into_request(queued.id)
}

/// The rent's outcome handler has paid and failed, and is discarded. Its second call is then queued.
fn discarded_and_queued_again(version: Version) -> (Rig, EffectKey, Subject) {
    let mut rig = start_at(version, false);
    let [rent] = pay(&mut rig, &call("order"), ["rent"]);
    rig.apply(vec![Item::Withhold(rent)]);
    let first = deliver(&mut rig, settle(rent, true));
    let request = queued_request(&mut rig);
    let resumed = pay_inline(&mut rig, request);
    let turns = vec![turn(&first, resumed, Ending::Fail { message: "a bug".into() })];
    let repair = deliver(&mut rig, Item::Turns { attestors: attestors(), turns });
    commit(&mut rig, &repair, |_| {});
    rig.apply(vec![order(first.send_id().unwrap(), SendAction::Discard, "")]);
    assert_eq!(states(&mut rig, [rent]), [Unknown]);
    let second = deliver(&mut rig, settle(rent, true));
    (rig, rent, second)
}

#[test]
fn a_discarded_outcome_handler_that_an_earlier_release_began_again_sends_nothing() {
    for version in [Version::RELEASE_0_4, Version::RELEASE_0_5] {
        let (mut rig, _, second) = discarded_and_queued_again(version);
        let request = queued_request(&mut rig);
        suspend_on_payout(&mut rig, request);

        rig.version = Version::RELEASE_0_6;
        let resumed = send_inline_payout(&mut rig, &second.entity);
        let [inline, fee] = [0, 1].map(|ordinal| EffectKey::new(SHARD, second.id(), ordinal));
        assert_eq!(row(&mut rig, inline).attempts, 0, "the inline payout is sent again");
        let effects = vec![Effect { ordinal: 1, ..payout() }];
        let findings = Findings { unknown: [0].into(), ..Findings::default() };
        let ending = Ending::Commit(Commit { effects, findings, ..rig.commit(&second.entity) });
        let turns = vec![turn(&second, resumed, ending)];
        assert_eq!(rig.apply(vec![Item::Turns { attestors: attestors(), turns }]).voided, 0);
        assert_eq!(states(&mut rig, [inline, fee]), [Unknown; 2]);
    }
}

#[test]
fn a_discarded_outcome_handler_that_an_earlier_release_queued_again_pays_nothing() {
    for version in [Version::RELEASE_0_4, Version::RELEASE_0_5] {
        let (mut rig, rent, second) = discarded_and_queued_again(version);
        rig.version = Version::RELEASE_0_6;
        let before = rig.record(&second.entity);
        let [fee] = pay(&mut rig, &second, ["fee"]);
        assert_eq!(rig.state.tables.get(&fee).unwrap(), None);
        assert_eq!(rig.record(&second.entity), before);
        assert_eq!(rig.state.tables.all::<QueuedKey>().unwrap().count(), 0);
        assert_eq!(states(&mut rig, [rent]), [Conflict]);
    }
}

#[test]
fn a_standing_order_that_outcome_handlers_renew_pays_again_once_it_has_caught_up() {
    let mut rig = start(true);
    let [mut last] = pay(&mut rig, &call("order"), ["rent"]);
    rig.apply(vec![Item::Restored(last), later(AfterCut::MayBeTold(last))]);
    rig.now = rig.now + 2 * HOUR;
    for state in [Unknown, Unknown, Unknown, Pending] {
        last = settle_and_pay_an_hour_later(&mut rig, last);
        assert_eq!(states(&mut rig, [last]), [state]);
    }
}

fn settle_and_pay_an_hour_later(rig: &mut Rig, last: EffectKey) -> EffectKey {
    let outcome = deliver(rig, settle(last, true));
    let (to, handler, body) = (account("ann"), "pay".into(), "1".into());
    let timer = Outgoing { to, handler, body, delay: Some(HOUR), bounce: None };
    commit(rig, &outcome, |it| it.sends = vec![timer]);
    rig.now = rig.now + HOUR;
    let timers = rig.state.tables.all::<TimerKey>().unwrap().map(|it| it.key).collect();
    let time = WitnessedTime::agreed(rig.now);
    let fired = deliver(rig, Item::Fire { timers, time });
    pay(rig, &fired, ["rent"])[0]
}

#[test]
fn a_withheld_effects_timers_are_in_doubt_for_as_long_as_the_old_cluster_may_have_gone_on() {
    for withheld_after in [Duration::ZERO, 1000 * HOUR] {
        let mut rig = start(true);
        rig.apply(vec![later(AfterCut::Began)]);
        rig.now = rig.now + 2 * HOUR;
        take_over(&mut rig);
        rig.now = rig.now + withheld_after;
        let [mut last] = pay(&mut rig, &call("order"), ["rent"]);
        rig.apply(vec![Item::Withhold(last)]);
        for state in [Unknown, Unknown, Unknown, Pending] {
            last = settle_and_pay_an_hour_later(&mut rig, last);
            assert_eq!(states(&mut rig, [last]), [state]);
        }
    }
}

#[test]
fn a_second_restore_keeps_the_time_that_the_first_one_lost() {
    let mut rig = start(true);
    for lost in [2 * HOUR, Duration::ZERO] {
        rig.apply(vec![later(AfterCut::Began)]);
        rig.now = rig.now + lost;
        take_over(&mut rig);
    }
    let [first] = pay(&mut rig, &call("order"), ["rent"]);
    rig.apply(vec![Item::Withhold(first)]);
    let second = settle_and_pay_an_hour_later(&mut rig, first);
    assert_eq!(states(&mut rig, [second]), [Unknown]);
    let third = settle_and_pay_an_hour_later(&mut rig, second);
    assert_eq!(states(&mut rig, [third]), [Unknown]);
}

/// The cause of a send from the cut, which the shard takes in the same entry as `item`, and before it.
fn cause_if_taken_just_before(rig: &mut Rig, restore: Vec<Item>, item: Item) -> String {
    let (handler, body) = ("credit".into(), "5".into());
    let sends = vec![Outgoing { to: account("bob"), handler, body, delay: None, bounce: None }];
    let commit = Ending::Commit(Commit { sends, ..rig.commit(&account("ann")) });
    let turn = rig.turn(&call("order"), commit);
    let batch = batch_in(rig.apply(vec![turn]).statements);
    rig.apply(restore);
    assert_eq!(rig.apply(vec![accept(prove(batch)), item]).voided, 0);
    let queued = rig.state.tables.all::<QueuedKey>().unwrap().next().unwrap();
    queued.send.cause.unwrap_or_default().to_string()
}

#[test]
fn a_send_that_is_taken_in_the_entry_that_marks_the_reruns_is_one_too() {
    let mut rig = start(true);
    let takeover = Item::TookOver { shards: 1, time: WitnessedTime::agreed(rig.now) };
    let cause =
        cause_if_taken_just_before(&mut rig, vec![later(AfterCut::UnlistedEffects)], takeover);
    assert!(Rerun::split_off(&cause).0.is_some(), "after a restore");

    let recovery = Item::Recovered { shards: 1 };
    let cause = cause_if_taken_just_before(&mut start(false), Vec::new(), recovery);
    assert!(Rerun::split_off(&cause).0.is_some(), "after a recovery");
}

#[test]
fn a_backup_that_a_fast_clock_has_dated_hides_no_lost_time() {
    let mut rig = start(true);
    rig.now = rig.now + HOUR;
    let (handler, body, delay) = ("pay".into(), "1".into(), Some(HOUR));
    let timer = Outgoing { to: account("ann"), handler, body, delay, bounce: None };
    commit(&mut rig, &call("order"), |it| it.sends = vec![timer]);
    rig.now = rig.now + 5 * HOUR;
    rig.apply(vec![later(AfterCut::Began), later(AfterCut::UnlistedEffects)]);
    take_over(&mut rig);
    let cause = rig.state.tables.all::<TimerKey>().unwrap().next().unwrap().cause.unwrap();
    let later = Rerun::split_off(&cause).0.unwrap().after(3 * HOUR).unwrap();
    assert!(later.after_acting().after(Duration::ZERO).is_some());
}

#[test]
fn a_suspended_deletion_succeeds_only_if_the_restore_repeats_it() {
    let ann = account("ann");
    let deleted_under =
        |key: &str| AfterCut::ResumedAndDeleted { entity: ann.clone(), cause: Some(key.into()) };
    for (handler, ending, succeeds) in [
        (deletion::HANDLER, deleted_under("k"), true),
        (deletion::HANDLER, deleted_under("another key"), false),
        (deletion::HANDLER, AfterCut::Resumed(ann.clone()), false),
        ("pay", deleted_under("k"), false),
    ] {
        let (mut rig, origin) = (start(true), Origin::Client { key: "k".into() });
        commit(&mut rig, &call("fund"), |_| {});
        let request = Request::new(ann.clone(), origin, handler.into(), "null".into());
        let key = request.subject.key_id();
        pay_inline(&mut rig, request);
        assert_eq!(rig.apply(vec![later(ending)]).voided, 0);
        let conclusion = rig.state.tables.conclusion(&ann, key).unwrap().unwrap();
        match conclusion.end {
            End::Committed { result, version: 2, .. } if succeeds => {
                assert_eq!(result, deletion::RESULT)
            }
            end => assert!(!succeeds && matches!(end, End::Failed { .. }), "{end:?}"),
        }
        assert_eq!(states(&mut rig, [conclusion.orphans[0]]), [EffectState::Orphaned]);
    }
}
