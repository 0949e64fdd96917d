//! What a forced recovery puts in doubt, across shards and splits.

use twinrun_proto::admin::EffectState::{self, Pending, Unknown};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::order::Policies;
use twinrun_proto::outcome::Commit;
use twinrun_proto::request::Subject;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::view::{Node, Role, View};

use super::*;
use crate::entry::EffectStep;
use crate::history;
use crate::rig::payout;
use crate::rows::EffectRow;

const MINUTE: Duration = Duration::from_secs(60);

impl Shards {
    fn at(mut self, version: Version) -> Self {
        self.rigs.iter_mut().for_each(|rig| rig.version = version);
        self
    }

    fn recover(&mut self, shard: ShardId) {
        self.rig(shard).term += TERMS_PER_RECOVERY;
        assert!(self.apply(shard, Item::Recovered { shards: 0 }));
    }

    fn log_time(&mut self) {
        let time = WitnessedTime::agreed(self.rig(PARENT).now);
        assert!(self.apply(PARENT, Item::Reached(time)));
    }

    fn fire_all(&mut self, shard: ShardId) {
        let rig = self.rig(shard);
        let timers = rig.state.tables.all::<TimerKey>().unwrap().map(|it| it.key).collect();
        let time = WitnessedTime::agreed(rig.now);
        assert!(self.apply(shard, Item::Fire { timers, time }));
    }

    fn pay(&mut self, shard: ShardId, subject: &Subject, sends: Vec<Outgoing>) -> EffectRow {
        let rig = self.rig(shard);
        let commit = Commit { effects: vec![payout()], sends, ..rig.commit(&subject.entity) };
        let turn = rig.turn(subject, Ending::Commit(commit));
        assert!(self.apply(shard, turn));
        let key = EffectKey::new(subject.entity.shard(SHAPE.shards), subject.id(), 0);
        self.rig(shard).state.tables.get(&key).unwrap().unwrap()
    }

    fn first_send(&mut self, shard: ShardId) -> Subject {
        self.deliver_but(None);
        let queued = self.rig(shard).state.tables.all::<QueuedKey>().unwrap().next().unwrap();
        queued.send.into_request(queued.id).subject
    }

    /// The shard's first queued send pays, and makes these sends.
    fn pay_for_send(&mut self, shard: ShardId, sends: Vec<Outgoing>) -> EffectState {
        let subject = self.first_send(shard);
        self.pay(shard, &subject, sends).state()
    }

    /// The same with no payout.
    fn pass_send_on(&mut self, shard: ShardId, sends: Vec<Outgoing>) {
        let (subject, rig) = (self.first_send(shard), self.rig(shard));
        let commit = Commit { sends, ..rig.commit(&subject.entity) };
        let turn = rig.turn(&subject, Ending::Commit(commit));
        assert!(self.apply(shard, turn));
    }

    fn fire_after(&mut self, shard: ShardId, time: Duration) {
        self.rig(shard).now = self.rig(shard).now + time;
        self.fire_all(shard);
    }
}

#[test]
fn a_standing_order_pays_again_only_once_it_is_past_the_lost_time() {
    let (mut shards, ann) = (Shards::new().at(Version::MARKED_RERUNS), entity_of(PARENT));
    let next = || vec![send(&ann, 1, Some(MINUTE))];
    assert!(shards.commit(PARENT, &ann, "order", next()));
    shards.rig(PARENT).now = shards.rig(PARENT).now + MINUTE * 5 / 2;
    shards.recover(PARENT);
    for state in [Unknown, Unknown, Unknown, Pending, Pending] {
        shards.fire_all(PARENT);
        assert_eq!(shards.pay_for_send(PARENT, next()), state);
        shards.rig(PARENT).now = shards.rig(PARENT).now + MINUTE;
    }
}

/// The next leader ran the same call at once, and its timer has paid five times since.
#[test]
fn a_standing_order_that_a_thawed_leader_has_set_does_not_pay_for_the_time_of_the_freeze() {
    let (mut shards, ann) = (Shards::new().at(Version::MARKED_RERUNS), entity_of(PARENT));
    let next = || vec![send(&ann, 1, Some(MINUTE))];
    shards.log_time();
    shards.rig(PARENT).now = shards.rig(PARENT).now + 5 * MINUTE;
    assert!(shards.commit(PARENT, &ann, "order", next()));
    shards.recover(PARENT);
    for state in [Unknown, Unknown, Unknown, Unknown, Unknown, Unknown, Pending] {
        shards.rig(PARENT).now = shards.rig(PARENT).now + MINUTE;
        shards.fire_all(PARENT);
        assert_eq!(shards.pay_for_send(PARENT, next()), state);
    }
}

#[test]
fn a_thawed_leaders_timer_does_not_pay_if_its_log_has_no_logged_time() {
    let (mut shards, ann) = (Shards::new().at(Version::RELEASE_0_5), entity_of(PARENT));
    shards.rig(PARENT).now = shards.rig(PARENT).now + 5 * MINUTE;
    assert!(shards.commit(PARENT, &ann, "order", vec![send(&ann, 1, Some(MINUTE))]));
    let mut shards = shards.at(Version::MARKED_RERUNS);
    shards.recover(PARENT);
    shards.fire_after(PARENT, MINUTE);
    assert_eq!(shards.pay_for_send(PARENT, vec![]), Unknown);
}

/// The order's commit is proven, or else a thawed leader has made it five minutes late.
#[test]
fn a_log_of_release_0_5_counts_the_lost_time_from_its_last_proven_commit() {
    for (is_proven, withheld) in [(true, 0), (false, 6)] {
        let (mut shards, ann) = (Shards::new().at(Version::RELEASE_0_5), entity_of(PARENT));
        let next = || vec![send(&ann, 1, Some(MINUTE))];
        let feed_end = |it: &mut Shards| history::feed_end(&mut it.rig(PARENT).state.tables);
        shards.rig(PARENT).now = shards.rig(PARENT).now + 1000 * MINUTE;
        assert!(shards.commit(PARENT, &ann, "earlier", vec![]));
        let before = feed_end(&mut shards).unwrap();
        shards.rig(PARENT).now = shards.rig(PARENT).now + 5 * MINUTE;
        assert!(shards.commit(PARENT, &ann, "order", next()));
        let end = if is_proven { feed_end(&mut shards).unwrap() } else { before };

        let mut shards = shards.at(Version::MARKED_RERUNS);
        assert!(shards.apply(PARENT, Item::ProvenUntil(Sealed::new(end))));
        shards.recover(PARENT);
        for round in 0..8 {
            shards.fire_after(PARENT, MINUTE);
            let state = if round < withheld { Unknown } else { Pending };
            assert_eq!(shards.pay_for_send(PARENT, next()), state, "round {round}");
        }
    }
}

impl Shards {
    /// Both shards are restored from a plain backup of this moment, and start so much later.
    fn restore(&mut self, lost: Duration) {
        for shard in [PARENT, OTHER] {
            let unlisted = Box::new(crate::rows::AfterCut::UnlistedEffects);
            self.rig(shard).state.is_restored = true;
            assert!(self.apply(shard, Item::RestoredLater(unlisted)));
            self.rig(shard).now = self.rig(shard).now + lost;
            let time = WitnessedTime::agreed(self.rig(shard).now);
            assert!(self.apply(shard, Item::TookOver { shards: 0, time }));
        }
    }
}

#[test]
fn a_restored_standing_order_pays_again_once_it_is_past_the_lost_time() {
    let (mut shards, ann) = (Shards::new().at(Version::MARKED_RERUNS), entity_of(PARENT));
    // The order is still on its way at the cut.
    assert!(shards.commit(OTHER, &entity_of(OTHER), "order", vec![send(&ann, 1, None)]));
    shards.restore(MINUTE * 5 / 2);
    for state in [Unknown, Unknown, Unknown, Unknown, Pending, Pending] {
        assert_eq!(shards.pay_for_send(PARENT, vec![send(&ann, 1, Some(MINUTE))]), state);
        shards.rig(PARENT).now = shards.rig(PARENT).now + MINUTE;
        shards.fire_all(PARENT);
    }
}

/// A send to the parent's entity is open as a minute is lost, by a restore or by a recovery.
fn with_open_send(is_restored: bool) -> Shards {
    let (mut shards, ann) = (Shards::new().at(Version::MARKED_RERUNS), entity_of(PARENT));
    shards.log_time();
    assert!(shards.commit(PARENT, &ann, "order", vec![send(&ann, 1, None)]));
    if is_restored {
        shards.restore(MINUTE);
    } else {
        shards.rig(PARENT).now = shards.rig(PARENT).now + MINUTE;
        shards.recover(PARENT);
    }
    shards
}

/// The first run paid at once, as it came just before a cut-off or found a credit in the state.
#[test]
fn a_payout_that_a_rerun_leaves_to_later_timers_is_not_sent() {
    for (is_restored, timers) in [(true, 1), (true, 3), (false, 1), (false, 3)] {
        let mut shards = with_open_send(is_restored);
        let next = || vec![send(&entity_of(PARENT), 2, Some(1000 * MINUTE))];
        for _ in 0..timers {
            shards.pass_send_on(PARENT, next());
            shards.fire_after(PARENT, 1000 * MINUTE);
        }
        assert_eq!(shards.pay_for_send(PARENT, next()), Unknown, "it is paid again");
        shards.fire_after(PARENT, 1000 * MINUTE);
        assert_eq!(shards.pay_for_send(PARENT, vec![]), Pending);
    }
}

#[test]
fn a_timer_that_only_tells_another_entity_to_pay_catches_up_too() {
    for is_restored in [true, false] {
        let mut shards = with_open_send(is_restored);
        for state in [Unknown, Unknown, Pending] {
            let next = send(&entity_of(PARENT), 2, Some(1000 * MINUTE));
            shards.pass_send_on(PARENT, vec![send(&entity_of(OTHER), 3, None), next]);
            assert_eq!(shards.pay_for_send(OTHER, vec![]), state);
            shards.fire_after(PARENT, 1000 * MINUTE);
        }
    }
}

/// The lost commits had paid this credit out. Nothing tells the new call from one that is owed.
#[test]
#[should_panic(expected = "it is paid again")]
fn known_issue_a_new_call_does_not_pay_out_what_a_rerun_has_left_in_the_state() {
    let mut shards = with_open_send(true);
    shards.pass_send_on(PARENT, vec![]);
    let withdrawal = request(&entity_of(PARENT), "withdraw").subject;
    assert_eq!(shards.pay(PARENT, &withdrawal, vec![]).state(), Unknown, "it is paid again");
}

#[test]
fn the_doubt_follows_a_send_from_before_the_recovery_to_any_shard_and_no_later_send() {
    let mut shards = Shards::new().at(Version::MARKED_RERUNS);
    let (ann, bob) = (entity_of(PARENT), entity_of(OTHER));
    for (key, state) in [("before", Unknown), ("after", Pending)] {
        assert!(shards.commit(OTHER, &bob, key, vec![send(&ann, 1, None)]));
        if state == Unknown {
            shards.recover(PARENT);
        }
        assert_eq!(shards.pay_for_send(PARENT, vec![send(&bob, 2, None)]), state);
        assert_eq!(shards.pay_for_send(OTHER, vec![]), state);
    }
}

#[test]
fn a_split_neither_brings_back_the_lookups_that_a_recovery_has_ended_nor_ends_later_ones() {
    for version in [Version::RELEASE_0_5, Version::MARKED_RERUNS] {
        let (mut shards, moves) = (Shards::new().at(version), entity_of(CHILD));
        let before = shards.pay(PARENT, &request(&moves, "before").subject, vec![]).key;
        match version {
            Version::RELEASE_0_5 => shards.rig(PARENT).term += TERMS_PER_RECOVERY,
            _ => shards.recover(PARENT),
        }
        let after = shards.pay(PARENT, &request(&moves, "after").subject, vec![]).key;
        let mut shards = shards.at(Version::MARKED_RERUNS);
        shards.begin();
        shards.finish();
        let have_lookups = [before, after].map(|key| {
            let time = WitnessedTime::agreed(shards.rig(CHILD).now);
            shards.apply(CHILD, Item::Effects { time, steps: vec![EffectStep::LookUp(key)] });
            shards.rig(CHILD).state.tables.get(&key).unwrap().unwrap().lookups().is_some()
        });
        assert_eq!(have_lookups, [false, true], "version {version}");
    }
}

#[test]
fn no_delay_ends_the_doubt_on_a_shard_that_may_have_the_first_runs_timer() {
    for (shard, state) in [(OTHER, Unknown), (PARENT, Pending)] {
        let mut shards = Shards::new().at(Version::MARKED_RERUNS);
        let payer = entity_of(if shard == OTHER { OTHER } else { CHILD });
        let ann = entity_of(PARENT);
        shards.log_time();
        assert!(shards.commit(PARENT, &ann, "order", vec![send(&ann, 1, None)]));
        shards.recover(PARENT);
        shards.pay_for_send(PARENT, vec![send(&payer, 2, None)]);
        shards.pay_for_send(shard, vec![send(&payer, 3, Some(60 * MINUTE))]);
        shards.fire_after(shard, 61 * MINUTE);
        assert_eq!(shards.pay_for_send(shard, vec![send(&payer, 4, Some(MINUTE))]), Unknown);
        shards.fire_after(shard, MINUTE);
        assert_eq!(shards.pay_for_send(shard, vec![]), state);
    }
}

/// The lost commits had not got as far as this send, so the other shard has only the one timer.
#[test]
#[should_panic(expected = "it is withheld a day later")]
fn known_issue_a_standing_order_that_a_rerun_sets_on_another_shard_pays_in_the_end() {
    let mut shards = Shards::new().at(Version::MARKED_RERUNS);
    let (ann, payer) = (entity_of(PARENT), entity_of(OTHER));
    shards.log_time();
    assert!(shards.commit(PARENT, &ann, "order", vec![send(&ann, 1, None)]));
    shards.recover(PARENT);
    shards.pay_for_send(PARENT, vec![send(&payer, 2, None)]);
    for _ in 0..24 {
        shards.pay_for_send(OTHER, vec![send(&payer, 3, Some(60 * MINUTE))]);
        shards.fire_after(OTHER, 61 * MINUTE);
    }
    assert_eq!(shards.pay_for_send(OTHER, vec![]), Pending, "it is withheld a day later");
}

#[test]
fn an_archive_spares_neither_the_open_effects_nor_the_work_that_runs_again() {
    let mut shards = Shards::new().at(Version::MARKED_RERUNS);
    let (ann, bob) = (entity_of(PARENT), entity_of(OTHER));
    let mut view = View::founding(SHAPE, vec![Node::named("keeper", Role::Keeper)]);
    view.inherit_retention(Default::default());
    let mut policies = Policies::of(&view);
    policies.retention.archive = true;
    assert!(shards.apply(PARENT, Item::Policies(Box::new(Sealed::new(policies)))));
    let open = shards.pay(PARENT, &request(&ann, "order").subject, vec![send(&ann, 1, None)]).key;
    shards.rig(PARENT).term += TERMS_PER_RECOVERY;
    assert!(shards.apply(PARENT, Item::Recovered { shards: 0 }));

    shards.pay_for_send(PARENT, vec![send(&bob, 2, None)]);
    assert_eq!(shards.pay_for_send(OTHER, vec![]), Unknown);
    let open = shards.rig(PARENT).state.tables.get(&open).unwrap().unwrap();
    assert_eq!(open.state(), Unknown, "the archive may be lost too, or outdated");
    assert!(open.is_of_rerun(), "its outcome handler may have run");
}

/// The third payout of a standing order, which a send starts on a shard that was recovered after a long
/// time with no commit.
fn third_payout_after_idling(before_the_marks: impl FnOnce(&mut Shards)) -> EffectState {
    let mut shards = Shards::new().at(Version::MARKED_RERUNS);
    let (ann, bob) = (entity_of(PARENT), entity_of(OTHER));
    shards.rigs.iter_mut().for_each(|rig| rig.now = rig.now + 1000 * MINUTE);
    before_the_marks(&mut shards);
    assert!(shards.commit(OTHER, &bob, "order", vec![send(&ann, 1, None)]));
    shards.recover(PARENT);
    for _ in 0..2 {
        assert_eq!(shards.pay_for_send(PARENT, vec![send(&ann, 2, Some(MINUTE))]), Unknown);
        shards.fire_after(PARENT, 2 * MINUTE);
    }
    shards.pay_for_send(PARENT, vec![])
}

#[test]
fn the_time_for_which_a_shard_was_idle_does_not_count_as_lost() {
    assert_eq!(third_payout_after_idling(Shards::log_time), Pending, "it is still withheld");
}

#[test]
fn a_time_that_one_clock_gives_or_that_follows_the_loss_does_not_shorten_the_lost_time() {
    let unwitnessed = third_payout_after_idling(|it| assert!(it.apply(PARENT, Item::Barrier)));
    let late = third_payout_after_idling(|it| {
        it.rig(PARENT).term += TERMS_PER_RECOVERY;
        it.log_time();
    });
    assert_eq!([unwitnessed, late], [Unknown; 2]);
}

/// It has no commit either. Nothing in such a log says when the shard began, so the lost time counts from 1970.
#[test]
#[should_panic(expected = "it is still withheld")]
fn known_issue_the_time_before_a_shard_with_no_logged_time_began_does_not_count_as_lost() {
    assert_eq!(third_payout_after_idling(|_| {}), Pending, "it is still withheld");
}

#[test]
fn a_child_with_no_logged_time_counts_the_lost_time_from_its_parents() {
    let (mut shards, moves) = (Shards::new().at(Version::MARKED_RERUNS), entity_of(CHILD));
    let now = shards.rig(PARENT).now + 1000 * MINUTE;
    shards.rig(PARENT).now = now;
    shards.log_time();
    assert!(shards.commit(PARENT, &moves, "order", vec![send(&moves, 1, Some(10 * MINUTE))]));
    shards.begin();
    shards.finish();
    let mut shards = shards.at(Version::MARKED_RERUNS);
    shards.rig(CHILD).now = now;
    assert!(shards.commit(CHILD, &moves, "first", vec![]));
    shards.recover(CHILD);
    shards.fire_after(CHILD, 10 * MINUTE);
    assert_eq!(shards.pay_for_send(CHILD, vec![]), Pending, "a timer that was not due is withheld");
}

#[test]
fn a_sender_forgets_how_a_send_ended_once_its_receiver_has_lost_that() {
    let (mut shards, payer) = (Shards::new().at(Version::MARKED_RERUNS), entity_of(PARENT));
    let to = entity_of(OTHER);
    assert!(shards.commit(PARENT, &payer, "rent", vec![send(&to, 1, None)]));
    shards.deliver_but(None);
    let id = shards.rig(OTHER).state.tables.all::<QueuedKey>().unwrap().next().unwrap().id;
    let is_pending = |shards: &mut Shards| {
        crate::sends::is_pending(&mut shards.rig(PARENT).state.tables, id.into()).unwrap()
    };
    // The commit that this reports is then lost.
    let send = TrackedSend { id, from: payer, to };
    let report = proven(OTHER, twinrun_proto::stream::Report { send, refusal: None });
    assert!(shards.apply(PARENT, Item::Sending(Sending::Settle(Box::new(report)))));
    assert!(!is_pending(&mut shards));

    shards.recover(OTHER);
    shards.deliver_but(None);
    assert!(is_pending(&mut shards));
}
