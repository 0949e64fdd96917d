//! What a forced recovery puts in doubt, across shards and splits.

use twinrun_proto::admin::EffectState::{self, Pending, Unknown};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::outcome::Commit;
use twinrun_proto::request::Subject;
use twinrun_proto::time::WitnessedTime;

use super::*;
use crate::entry::EffectStep;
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
        assert!(self.apply(shard, Item::Recovered { shards: 0, has_archiver: false }));
    }

    fn pay(&mut self, shard: ShardId, subject: &Subject, sends: Vec<Outgoing>) -> EffectRow {
        let rig = self.rig(shard);
        let commit = Commit { effects: vec![payout()], sends, ..rig.commit(&subject.entity) };
        let turn = rig.turn(subject, Ending::Commit(commit));
        assert!(self.apply(shard, turn));
        self.rig(shard).state.tables.get(&EffectKey::new(shard, subject.id(), 0)).unwrap().unwrap()
    }

    /// The shard's first queued send pays, and makes these sends.
    fn pay_for_send(&mut self, shard: ShardId, sends: Vec<Outgoing>) -> EffectState {
        self.deliver_but(None);
        let queued = self.rig(shard).state.tables.all::<QueuedKey>().unwrap().next().unwrap();
        self.pay(shard, &queued.send.into_request(queued.id).subject, sends).state()
    }
}

#[test]
fn a_standing_order_pays_again_only_once_it_is_past_the_lost_time() {
    let (mut shards, ann) = (Shards::new().at(Version::MARKED_RERUNS), entity_of(PARENT));
    let next = || vec![send(&ann, 1, Some(MINUTE))];
    assert!(shards.commit(PARENT, &ann, "order", next()));
    shards.rig(PARENT).now = shards.rig(PARENT).now + MINUTE * 5 / 2;
    shards.recover(PARENT);
    for state in [Unknown, Unknown, Pending, Pending] {
        let rig = shards.rig(PARENT);
        let timers = rig.state.tables.all::<TimerKey>().unwrap().map(|it| it.key).collect();
        let time = WitnessedTime::agreed(rig.now);
        assert!(shards.apply(PARENT, Item::Fire { timers, time }));
        assert_eq!(shards.pay_for_send(PARENT, next()), state);
        shards.rig(PARENT).now = time.at + MINUTE;
    }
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
