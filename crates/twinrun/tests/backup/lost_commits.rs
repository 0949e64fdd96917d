//! Two keepers of a shard lose their disks while the third is behind. Commits are then gone, but no
//! later send or effect may be taken for one of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde_json::{Value, json};
use tempfile::TempDir;
use twinrun_client::admin::{FeedCursor, Order, Selection};
use twinrun_client::{Ended, Error, Patience};
use twinrun_local::Signal;
use twinrun_proto::commits::FeedFilter;
use twinrun_proto::{Seal, Sealed, ShardId, TimelineId, Timestamp, codec};

use crate::site::{Site, by_chance, eventually, invocation};

const TRANSFERS: u64 = 40;

/// The key of an entity in this shard.
fn key_in(site: &Site, kind: &str, shard: u16) -> String {
    let view = site.client.view();
    let is_there =
        |key: &String| view.shard_of(&format!("{kind}/{key}").parse().unwrap()) == ShardId(shard);
    (0..).map(|number: u32| number.to_string()).find(is_there).unwrap()
}

/// How many of these transfers were answered with a 200.
fn transfer(site: &Site, (from, to): (&str, &str), round: &str, wait: Duration) -> u64 {
    let client = site.client.with_patience(Patience::insisting(wait));
    let transfers = (0..TRANSFERS).map(|number| {
        let (target, input) = (format!("account/{from} transfer"), json!({"to": to, "amount": 1}));
        client.invoke::<Value>(invocation(&target, &format!("{round}-{number}"), input))
    });
    let ends = site.runtime.block_on(futures_util::future::join_all(transfers));
    let is_delivered = |end: &&_| matches!(end, Ok(Ended::Committed(it)) if it.sends.is_none());
    ends.iter().filter(is_delivered).count() as u64
}

const KEEPERS: [&str; 3] = ["keeper-0", "keeper-1", "keeper-2"];

fn lose_two_disks_and_restart(site: &mut Site, dir: &Path, restarted: &[&str]) {
    KEEPERS.iter().for_each(|keeper| site.cluster.kill(keeper).unwrap());
    KEEPERS[..2].iter().for_each(|keeper| fs::remove_dir_all(dir.join(keeper)).unwrap());
    restarted.iter().for_each(|keeper| site.cluster.restart(keeper).unwrap());
}

pub fn lose_two_disks(site: &mut Site, dir: &Path) {
    lose_two_disks_and_restart(site, dir, &KEEPERS);
}

/// keeper-0 stays down, as shards that had demoted it would otherwise elect the survivor with no recovery.
pub fn lose_two_disks_and_a_keeper(site: &mut Site, dir: &Path) {
    lose_two_disks_and_restart(site, dir, &KEEPERS[1..]);
}

/// Shards serve before `recover` has paused the services and searched, and it may fail in either.
pub fn has_recovery_ended(site: &mut Site) -> bool {
    site.cluster.waiting_for().unwrap().is_empty()
        && site.try_run(&[&"status"]).is_ok_and(|it| !it.contains("`twinrun recover` has listed"))
}

/// The operator then accepts undated keys at once, and cancels none first.
pub fn accept_the_loss(site: &mut Site) {
    end_recovery(site);
    site.accept_undated_keys();
}

pub fn end_recovery(site: &mut Site) {
    eventually("the recovery has ended", || {
        let _ = site.try_run(&[&"recover", &"--accept-data-loss"]);
        has_recovery_ended(site)
    });
}

pub fn are_services_paused(site: &Site) -> bool {
    site.run("service list").lines().any(|it| it.starts_with('*') && it.contains("paused"))
}

/// The same place, without the seal over the commits before it.
fn as_of_release_0_2(cursor: &FeedCursor) -> FeedCursor {
    type Marked = (u8, Option<TimelineId>, Vec<(u64, usize)>, Option<Seal>, FeedFilter, u16);
    let bytes = URL_SAFE_NO_PAD.decode(cursor.to_string()).unwrap();
    let (_, history, positions, .., turn) =
        codec::decode::<Sealed<Marked>>(&bytes).unwrap().open().unwrap();
    let positions = (0..).map(ShardId).zip(positions);
    let positions: BTreeMap<_, _> =
        positions.map(|(shard, (page, read))| (shard, codec::encode(&(page - 1, read)))).collect();
    URL_SAFE_NO_PAD.encode(codec::encode(&Sealed::new((history, positions, turn)))).parse().unwrap()
}

#[test]
fn a_cursor_past_lost_commits_stays_expired_however_the_shard_grows() {
    let dir = TempDir::new().unwrap();
    let mut site = Site::start(dir.path(), |options| options.shards = Some(2));
    let account = format!("account/{} deposit", key_in(&site, "account", 0));
    let deposit = |site: &Site, round: &str, count: u32| {
        for number in 0..count {
            site.invoke(&account, &format!("{round}-{number}"), json!({"amount": 1}));
        }
    };
    let follow = |site: &Site, cursor: &FeedCursor, limit| {
        site.runtime.block_on(site.client.admin().changes(cursor.clone(), limit, Duration::ZERO))
    };
    deposit(&site, "kept", 10);
    let before_the_loss = follow(&site, &FeedCursor::default(), 1000).unwrap().next;
    // Whichever two replicas proved those, all three now have them.
    site.cluster.signal("keeper-1", Signal::STOP).unwrap();
    deposit(&site, "also", 1);
    site.cluster.signal("keeper-1", Signal::CONT).unwrap();
    site.cluster.kill("keeper-2").unwrap();
    deposit(&site, "lost", 50);
    let past_the_loss = follow(&site, &before_the_loss, 1000).unwrap().next;
    let entity = account.split(' ').next().unwrap().parse().unwrap();
    let history = |site: &Site, cursor, order, limit| {
        let start = (cursor, Selection { order: Some(order), ..Selection::default() });
        site.runtime.block_on(site.client.admin().history(&entity, start, limit))
    };
    let statements = [
        (Order::OldestFirst, 11, true),
        (Order::OldestFirst, 12, false),
        (Order::NewestFirst, 55, false),
    ]
    .map(|(order, limit, stands)| {
        (history(&site, None, order, limit).unwrap().next, order, stands)
    });
    let unmarked = as_of_release_0_2(&past_the_loss);
    assert_eq!(follow(&site, &unmarked, 1000).unwrap().commits.len(), 0);
    lose_two_disks(&mut site, dir.path());
    accept_the_loss(&mut site);

    let left = follow(&site, &FeedCursor::default(), 1000).unwrap().commits;
    assert_eq!(left.len(), 11, "the recovery keeps what the third keeper has");

    // The other shard has news, which must not hide the loss from a page that it fills.
    site.fund(&key_in(&site, "account", 1), 1);
    for round in 0..15 {
        for limit in [1, 1000] {
            let page = follow(&site, &past_the_loss, limit);
            assert!(matches!(page, Err(Error::NotFound(_))), "round {round}: {page:?}");
        }
        for (cursor, order, stands) in statements.clone() {
            let page = history(&site, cursor, order, 5);
            assert_eq!(matches!(page, Err(Error::NotFound(_))), !stands, "round {round}: {page:?}");
        }
        deposit(&site, &format!("new-{round}"), 7);
    }
    let page = follow(&site, &unmarked, 1000);
    assert!(matches!(page, Err(Error::NotFound(_))), "{page:?}");
    let news = follow(&site, &before_the_loss, 1000).unwrap().commits;
    assert_eq!(news.len(), 1 + 1 + 15 * 7);
}

#[test]
fn a_shard_that_lost_commits_reuses_no_send_position_and_no_effect_key() {
    let dir = TempDir::new().unwrap();
    let mut site =
        Site::start(dir.path(), |options| (options.keepers, options.shards) = (5, Some(5)));
    // Shard 0 is on the first three keepers, and shard 2 on the last three.
    let (payer, payee) = (key_in(&site, "account", 0), key_in(&site, "account", 2));
    let wire = format!("specimen/{} wire_later", key_in(&site, "specimen", 0));
    let patiently = Duration::from_secs(60);
    site.fund(&payer, 1000);
    assert_eq!(transfer(&site, (&payer, &payee), "kept", patiently), TRANSFERS);

    site.cluster.signal("keeper-2", Signal::STOP).unwrap();
    assert_eq!(transfer(&site, (&payer, &payee), "lost", patiently), TRANSFERS);
    site.invoke(&wire, "lost", json!(1));
    eventually("the first wire is paid", || site.payouts() == 1);
    lose_two_disks(&mut site, dir.path());

    // Until an operator accepts the loss, the shard answers nothing.
    assert_eq!(transfer(&site, (&payer, &payee), "new", Duration::from_secs(3)), 0);
    accept_the_loss(&mut site);
    assert_eq!(transfer(&site, (&payer, &payee), "new", patiently), TRANSFERS);
    assert_eq!(site.balance(&payee), 3 * TRANSFERS, "a transfer got 200, and was not credited");
    assert_eq!(site.balance(&payer), 1000 - 2 * TRANSFERS);
    let listed = site.run("sends");
    assert!(listed.contains("lost the commits"), "{listed}");

    // Nothing is left of the first wire, so only the pause keeps its repeat from the bank.
    assert!(are_services_paused(&site));
    site.run("service resume *");
    site.invoke(&wire, "new", json!(2));
    eventually("the second wire is paid", || site.payouts() == 2);
    assert_eq!(site.payout_keys().into_iter().collect::<BTreeSet<_>>().len(), 2);
}

/// Such a cluster still takes a deletion under an undated key, and its handler may pay.
#[test]
fn a_recovery_pauses_the_services_of_a_cluster_that_refuses_undated_keys() {
    let dir = TempDir::new().unwrap();
    let mut site = Site::start(dir.path(), |options| options.shards = Some(1));
    // The keeper that keeps its disk must be among the two that have the policy.
    site.cluster.signal("keeper-1", Signal::STOP).unwrap();
    site.run("retention --undated-keys refuse");
    lose_two_disks(&mut site, dir.path());
    end_recovery(&mut site);
    assert!(site.run("retention --json").contains(r#""refuse_undated_keys":true"#));
    assert!(are_services_paused(&site), "a lost deletion would pay again");
}

#[test]
fn a_recovery_that_leaves_a_shard_down_does_not_deny_that_it_has_paused_the_services() {
    // A command that runs out of time after its elections cannot be repeated, so that takes a new cluster.
    by_chance("a recovery of the first shard gives its report", || {
        let dir = TempDir::new().unwrap();
        let mut site = Site::start(dir.path(), |options| options.shards = Some(2));
        lose_two_disks_and_a_keeper(&mut site, dir.path());
        let mut shown = Err(String::new());
        eventually("both keepers answer the roll call", || {
            let (gone, shards) = ("--gone=keeper-0", "--shard=0,directory");
            shown = site.try_run(&[&"recover", &gone, &"--accept-data-loss", &shards, &"--json"]);
            // It shows its plan before it gives any order.
            shown.as_ref().err().is_none_or(|remarks| remarks.contains("Each shard will go on"))
        });
        let is_late =
            |why: &String| ["the wait has ended", "lapsed"].iter().any(|it| why.contains(it));
        if shown.as_ref().is_err_and(is_late) {
            return false;
        }
        let report: Value = serde_json::from_str(&shown.unwrap()).unwrap();
        assert_eq!(report["half_done_calls"], Value::Null, "{report}");
        assert_ne!(report["services_paused"], false, "{report}");
        if report["services_paused"] == true {
            let view = site.runtime.block_on(site.client.admin().directory_view()).unwrap();
            assert!(view.policy("bank").paused, "it claims a pause: {report}");
        }
        true
    });
}

#[test]
fn a_shard_that_lost_its_first_sends_to_another_lists_them_and_can_be_backed_up() {
    let dir = TempDir::new().unwrap();
    let mut site =
        Site::start(dir.path(), |options| (options.keepers, options.shards) = (5, Some(5)));
    let (payer, payee) = (key_in(&site, "account", 0), key_in(&site, "account", 2));
    site.fund(&payer, 1000);
    site.cluster.kill("keeper-2").unwrap();
    assert_eq!(transfer(&site, (&payer, &payee), "lost", Duration::from_secs(60)), TRANSFERS);
    lose_two_disks(&mut site, dir.path());
    accept_the_loss(&mut site);

    eventually("the loss is listed", || site.run("sends").contains("lost the commits"));
    site.backup(&dir.path().join("backup"));

    // Disks that were copied at different moments list such a loss once they have been opened.
    let saved = dir.path().join("copies");
    let take_of_copies = |opened| {
        let source = twinrun_backup::Source {
            client: site.client.clone(),
            cluster: "any".into(),
            bytes_per_second: std::num::NonZeroU64::MAX,
            copies_opened: Some(Timestamp(opened)),
        };
        let history = twinrun_backup::ArchivedHistory::LeaveOut;
        site.runtime.block_on(twinrun_backup::take(&source, &saved, history, |_| {})).map(drop)
    };
    let refusal = format!("{:#}", take_of_copies(0).expect_err("torn books are saved"));
    assert!(refusal.contains("not copied at one instant"), "{refusal}");
    assert!(!twinrun_files::exists(&saved).unwrap());
    eventually("a loss from before the copies is no obstacle", || take_of_copies(u64::MAX).is_ok());
}
