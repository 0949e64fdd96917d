//! Keys that expire.

use std::time::Duration;

use twinrun_proto::dated::{KeyId, dated_key};
use twinrun_proto::order::Policies;
use twinrun_proto::outcome::Ending;
use twinrun_proto::retention::Retention;
use twinrun_proto::time::{Date, WitnessedTime};
use twinrun_proto::version::Version;
use twinrun_proto::view::{Node, Role, View};
use twinrun_proto::{Seal, Sealed, Timestamp};

use crate::entry::{Item, KeyStep};
use crate::rig::{Rig, SHAPE, account, request};
use crate::{Answer, AnyStatement};

fn time(second: u32) -> Timestamp {
    Timestamp::default() + Duration::from_secs(second.into())
}

fn expire(floor: u32, now: u32) -> Item {
    Item::Keys(KeyStep::Expire { floor: Date(floor), time: WitnessedTime::agreed(time(now)) })
}

impl Rig {
    fn keep_keys(&mut self, keep_keys_s: u32) {
        let mut view = View::founding(SHAPE, vec![Node::named("keeper", Role::Keeper)]);
        view.inherit_retention(Retention { keep_keys_s, ..Retention::default() });
        self.version = Version::DATED_KEYS;
        self.apply(vec![Item::Policies(Box::new(Sealed::new(Policies::of(&view))))]);
    }

    /// Returns whether the key of this date commits.
    fn use_key(&mut self, date: u32) -> bool {
        let commit = Ending::Commit(self.commit(&account("ann")));
        let turn = self.turn(&request(&account("ann"), &dated_key(time(date), 0)).subject, commit);
        self.apply(vec![turn]).voided == 0
    }

    fn recall_key(&mut self, date: u32) -> &'static str {
        let key = KeyId::of(&account("ann"), &dated_key(time(date), 0));
        match self.apply(vec![Item::recall(account("ann"), key, Seal(1))]).statements.pop() {
            Some(AnyStatement::Answer(Answer::Concluded(..))) => "used",
            Some(AnyStatement::Answer(Answer::Unused(_))) => "unused",
            Some(AnyStatement::Answer(Answer::Expired(_))) => "expired",
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn replicas_void_the_turn_of_an_expired_key_and_an_expiry_that_is_not_due() {
    let mut rig = Rig::new();
    rig.keep_keys(10);
    assert!(rig.use_key(100) && rig.use_key(101) && !rig.use_key(100));
    let leaders_own = WitnessedTime { at: time(999), ..WitnessedTime::agreed(time(105)) };
    let unwitnessed = Item::Keys(KeyStep::Expire { floor: Date(101), time: leaders_own });
    assert_eq!(rig.apply(vec![expire(101, 110), unwitnessed]).voided, 2);

    let index = rig.propose(vec![expire(102, 112)]).index;
    rig.state.roll_back(index - 1);
    assert_eq!(rig.recall_key(100), "used");

    assert_eq!(rig.apply(vec![expire(101, 111), expire(50, 111)]).voided, 0);
    assert!(!rig.use_key(100) && !rig.use_key(99));
    assert_eq!([100, 101, 102].map(|date| rig.recall_key(date)), ["expired", "used", "unused"]);
}

/// The rig checks after each entry that the rows which are left add up.
#[test]
fn a_bucket_stays_while_a_wider_one_has_rows_on_both_sides_of_it() {
    let mut rig = Rig::new();
    rig.keep_keys(1000);
    assert!(rig.use_key(160) && rig.use_key(170));
    rig.keep_keys(10);
    assert!(rig.use_key(150) && rig.use_key(165) && rig.use_key(171));
    rig.apply(vec![expire(168, 200)]);
    assert_eq!([150, 160, 165].map(|date| rig.recall_key(date)), ["expired", "used", "used"]);
    rig.apply(vec![expire(171, 200)]);
    assert_eq!([165, 170, 171].map(|date| rig.recall_key(date)), ["expired", "expired", "used"]);
}

#[test]
fn a_dated_key_that_release_0_4_stored_does_not_run_again() {
    let mut rig = Rig::new();
    rig.version = Version::RELEASE_0_4;
    assert!(rig.use_key(100));
    assert!(rig.store.rows().iter().all(|row| !row.table.is_dated()));
    rig.keep_keys(10);
    assert!(!rig.use_key(100) && rig.use_key(90) && !rig.use_key(100));
    rig.apply(vec![expire(200, 300)]);
    assert_eq!([90, 100].map(|date| rig.recall_key(date)), ["expired", "used"]);
}

#[test]
fn a_key_that_release_0_4_took_a_year_early_does_not_run_again() {
    let (mut rig, next_year) = (Rig::new(), 365 * 24 * 3600);
    rig.version = Version::RELEASE_0_4;
    assert!(rig.use_key(next_year));
    rig.keep_keys(10);
    assert!(rig.use_key(100) && !rig.use_key(next_year));
}
