//! History that has moved to the archive, or has expired.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};
use twinrun_client::admin::{FeedCursor, Order, Selection, parse_rfc3339};
use twinrun_client::{Ended, Error};
use twinrun_proto::commits::Extent;

use crate::archive::{archived, await_archive, in_s3, payout, restore, sorted_files, start};
use crate::site::{Site, eventually, invocation};

const ACCOUNTS: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

fn deposit(site: &Site, round: usize, each: usize) {
    let mut calls = tokio::task::JoinSet::new();
    for (account, nth) in ACCOUNTS.iter().flat_map(|it| (0..each).map(move |nth| (it, nth))) {
        let (target, key) = (format!("account/{account} deposit"), format!("{round}-{nth}"));
        let (client, call) = (site.client.clone(), invocation(&target, &key, json!({"amount": 1})));
        calls.spawn_on(async move { client.invoke::<Value>(call).await }, site.runtime.handle());
    }
    let endings = site.runtime.block_on(calls.join_all());
    assert!(endings.iter().all(|it| matches!(it, Ok(Ended::Committed(_)))));
}

fn history(site: &Site, account: &str, selection: Selection) -> Result<Vec<Value>, Error> {
    let (admin, entity) = (site.client.admin(), format!("account/{account}").parse().unwrap());
    let (mut commits, mut cursor) = (Vec::new(), None);
    loop {
        let page = site.runtime.block_on(admin.history(&entity, (cursor, selection), 50))?;
        assert!(page.is_intact());
        commits.extend(page.commits.iter().map(|it| json!(it)));
        cursor = page.next;
        if cursor.is_none() {
            return Ok(commits);
        }
    }
}

/// By entity, oldest first, with the cursor at the end.
fn feed(
    site: &Site,
    mut cursor: FeedCursor,
) -> Result<(BTreeMap<String, Vec<Value>>, FeedCursor), Error> {
    let (admin, mut commits) = (site.client.admin(), BTreeMap::<_, Vec<_>>::new());
    loop {
        let page = site.runtime.block_on(admin.changes(cursor, 150, Default::default()))?;
        page.commits
            .iter()
            .for_each(|it| commits.entry(it.entity.to_string()).or_default().push(json!(it)));
        cursor = page.next;
        if !page.more {
            return Ok((commits, cursor));
        }
    }
}

fn extents(site: &Site) -> Vec<Extent> {
    site.runtime.block_on(site.client.admin().all_extents()).unwrap().concat()
}

/// Waits until `time_of` has passed the last commit of every account.
pub fn await_all(
    site: &Site,
    commits: &BTreeMap<String, Vec<Value>>,
    time_of: fn(&Extent) -> twinrun_proto::Timestamp,
) {
    eventually("history has left the disks", || {
        let (extents, view) = (extents(site), site.client.view());
        commits.iter().all(|(entity, commits)| {
            let last = parse_rfc3339(commits.last().unwrap()["at"].as_str().unwrap()).unwrap();
            let shard = view.shard_of(&entity.parse().unwrap());
            extents.iter().any(|it| it.origin == shard && time_of(it) >= last)
        })
    });
}

fn await_expiry(archive: &Path, time: &str) {
    eventually("the cut at that time is refused", || {
        let scratch = tempfile::tempdir().unwrap();
        restore(archive, scratch.path(), &["--copy", "--until", time])
            .is_err_and(|it| it.contains("have expired"))
    });
}

fn objects(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let within = |path: PathBuf| match twinrun_files::is_dir(&path).unwrap() {
        true => objects(&path, extension),
        false => Vec::from_iter(path.extension().is_some_and(|it| it == extension).then_some(path)),
    };
    fs::read_dir(folder)
        .into_iter()
        .flatten()
        .flatten()
        .map(|it| it.path())
        .flat_map(within)
        .collect()
}

#[test]
fn archived_history_reads_as_before_after_a_split_and_a_restore_and_damage_is_refused_by_name() {
    let (dir, archive, site) = start("24h");
    deposit(&site, 0, 40);
    let (first, middle) = feed(&site, FeedCursor::default()).unwrap();
    site.halve(site.client.view().shard_of(&"account/a".parse().unwrap()).0);
    deposit(&site, 1, 40);
    let (all, end) = feed(&site, FeedCursor::default()).unwrap();
    let second = feed(&site, middle.clone()).unwrap().0;
    assert!(all.len() == ACCOUNTS.len() && all.values().all(|commits| commits.len() == 80));
    site.run("retention --keep-history-on-disk 1s");
    await_all(&site, &all, |extent| extent.newest_dropped);
    let [backup, whole] = ["backup", "whole"].map(|it| dir.path().join(it));
    site.try_run(&[&"backup", &backup, &"--without-archived-history"]).unwrap();
    site.backup(&whole);
    let exported: FeedCursor =
        site.export().all("cut")[0]["cursor"].as_str().unwrap().parse().unwrap();

    let at = |commit: &Value| parse_rfc3339(commit["at"].as_str().unwrap()).unwrap();
    let turn = second.values().map(|commits| at(&commits[0])).min();
    let check = |site: &Site| {
        assert_eq!(feed(site, FeedCursor::default()).unwrap().0, all);
        assert_eq!(feed(site, FeedCursor::since(turn.unwrap())).unwrap().0, second);
        for account in ACCOUNTS {
            for (expected, after, before) in
                [(&all, None, None), (&first, None, turn), (&second, turn, None)]
            {
                let selection = Selection { after, before, order: Some(Order::OldestFirst) };
                assert_eq!(
                    history(site, account, selection).unwrap(),
                    expected[&format!("account/{account}")]
                );
            }
        }
    };
    check(&site);
    assert_eq!(feed(&site, middle).unwrap().0, second);
    site.run("retention --keep-history-on-disk 1h");
    deposit(&site, 2, 1);
    for cursor in [end, exported] {
        assert_eq!(feed(&site, cursor).unwrap().0.values().flatten().count(), ACCOUNTS.len());
    }
    assert_eq!(history(&site, "a", Selection::default()).unwrap().len(), 81);
    drop(site);

    check(&Site::restore_as("--copy", &whole, &dir.path().join("alone"), |_| {}));

    // These keepers have nothing in their caches.
    let copy =
        Site::restore_as("--copy", &backup, &dir.path().join("copy"), archived(&archive, "24h"));
    let intact = Vec::from_iter(
        objects(&archive, "pages").into_iter().map(|it| (fs::read(&it).unwrap(), it)),
    );
    for complaint in ["is damaged", "is foreign", "is missing"] {
        for (nth, (bytes, path)) in intact.iter().enumerate() {
            match complaint {
                "is damaged" => fs::write(path, &bytes[1..]).unwrap(),
                "is foreign" => fs::write(path, &intact[(nth + 1) % intact.len()].0).unwrap(),
                _ => fs::remove_file(path).unwrap(),
            }
        }
        let refusals = [
            history(&copy, "a", Selection::default()).err(),
            feed(&copy, FeedCursor::default()).err(),
        ];
        for refusal in refusals {
            let is_named = matches!(&refusal, Some(Error::Unavailable(why)) if why.contains(&format!(".pages {complaint}")));
            assert!(is_named, "{refusal:?}");
        }
    }
    intact.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    check(&copy);
}

#[test]
#[ignore = "needs an S3 server, which .ci/s3 starts"]
fn history_is_read_from_s3_and_cuts_expire_there() {
    let (dir, archive) = (tempfile::tempdir().unwrap(), in_s3());
    let site = Site::start(&dir.path().join("old"), archived(&archive, "1s"));
    deposit(&site, 0, 40);
    let (all, early) = (feed(&site, FeedCursor::default()).unwrap().0, await_archive(&site));
    site.run("retention --keep-history-on-disk 1s --keep-archive 1s");
    await_all(&site, &all, |extent| extent.newest_dropped);
    await_expiry(&archive, &early);
    assert_eq!(feed(&site, FeedCursor::default()).unwrap().0, all);
    let oldest_first = Selection { order: Some(Order::OldestFirst), ..Selection::default() };
    assert_eq!(history(&site, "a", oldest_first).unwrap(), all["account/a"]);
    drop(site);
    let report = restore(&archive, &dir.path().join("copy"), &["--copy"]).unwrap();
    assert_eq!(report["entities"], ACCOUNTS.len());
}

#[test]
fn a_restore_to_before_an_expiry_has_its_history() {
    let (dir, archive, site) = start("24h");
    deposit(&site, 0, 3);
    let all = feed(&site, FeedCursor::default()).unwrap().0;
    site.run("retention --keep-history-on-disk 1s --keep-archive 35d");
    await_all(&site, &all, |extent| extent.newest_dropped);
    let (before, pages) = (await_archive(&site), objects(&archive, "pages"));
    site.run("retention --keep-history 1s");
    // The archive's expiry has its turns while later commits expire too.
    for round in 1..3 {
        deposit(&site, round, 1);
        eventually("all history has expired", || {
            ACCOUNTS
                .iter()
                .all(|it| history(&site, it, Selection::default()).is_ok_and(|it| it.is_empty()))
        });
    }
    drop(site);
    restore(&archive, &dir.path().join("copy"), &["--copy", "--until", &before]).unwrap();
    assert!(!pages.is_empty() && pages.iter().all(|it| twinrun_files::exists(it).unwrap()));
}

#[test]
fn a_copy_keeps_its_history_when_the_original_expires_it() {
    let (dir, archive, site) = start("300ms");
    deposit(&site, 0, 3);
    let (all, copy) = (feed(&site, FeedCursor::default()).unwrap().0, dir.path().join("copy"));
    site.run("retention --keep-history-on-disk 1s");
    await_all(&site, &all, |extent| extent.newest_dropped);
    restore(&archive, &copy, &["--copy", "--until", &await_archive(&site)]).unwrap();
    site.run("retention --keep-history 1s --keep-archive 1s");
    eventually("the history is deleted", || objects(&archive, "pages").is_empty());
    drop(site);
    let copy = Site::start(&copy, archived(&archive, "24h"));
    assert_eq!(feed(&copy, FeedCursor::default()).unwrap().0, all);
}

#[test]
fn expired_history_and_cuts_leave_the_archive_and_the_rest_can_be_restored() {
    let (dir, archive, site) = start("300ms");
    let unread = feed(&site, FeedCursor::default()).unwrap().1;
    deposit(&site, 0, 3);
    let (all, early) = (feed(&site, FeedCursor::default()).unwrap().0, await_archive(&site));
    site.run("retention --keep-history-on-disk 1s");
    await_all(&site, &all, |extent| extent.newest_dropped);
    let timeline = sorted_files(&archive).remove(0);
    let oldest =
        ["bases", "cuts/000000/000", "log/0"].map(|it| sorted_files(&timeline.join(it)).remove(0));
    site.run("retention --keep-history 1s --keep-archive 1s");
    eventually("the old objects are deleted", || {
        objects(&archive, "pages").is_empty()
            && !oldest.iter().any(|it| twinrun_files::exists(it).unwrap())
    });
    await_expiry(&archive, &early);
    site.run("retention --keep-history forever --keep-archive forever");
    deposit(&site, 1, 1);

    assert!(matches!(feed(&site, unread), Err(Error::NotFound(_))));
    let rest = feed(&site, FeedCursor::default()).unwrap().0;
    assert_eq!(
        Vec::from_iter(rest.values().flatten().map(|it| &it["version"])),
        [4; ACCOUNTS.len()]
    );
    let (admin, entity) = (site.client.admin(), "account/a".parse().unwrap());
    let page =
        site.runtime.block_on(admin.history(&entity, (None, Selection::default()), 9)).unwrap();
    assert_eq!((page.commits.len(), page.missing_through), (1, Some(3)));
    await_archive(&site);
    assert_eq!(
        restore(&archive, &dir.path().join("copy"), &["--copy"]).unwrap()["entities"],
        ACCOUNTS.len()
    );
}

#[test]
fn an_empty_folder_in_the_archives_place_takes_no_history_and_releases_no_payout() {
    let (dir, archive, site) = start("24h");
    deposit(&site, 0, 3);
    await_archive(&site);
    let (timeline, away) = (sorted_files(&archive).remove(0), dir.path().join("away"));
    let keepers = ["keeper-0", "keeper-1", "keeper-2"];
    let logs = keepers.map(|it| site.cluster.manifest().node(it).unwrap().log.clone());
    let lose_volume = |key| {
        let (paid, known) = (site.payouts(), logs.each_ref().map(|it| fs::read(it).unwrap().len()));
        fs::rename(&timeline, &away).unwrap();
        site.run("retention --keep-history-on-disk 1s");
        site.invoke("account/a payout", key, payout(1));
        eventually("a keeper says why history stays", || {
            assert!(site.payouts() == paid && objects(&archive, "pages").is_empty());
            logs.iter().zip(known).any(|(log, known)| {
                let is_reason =
                    |it: &str| it.contains("stays on") && it.contains("not the cluster's");
                fs::read_to_string(log).unwrap()[known..].lines().any(is_reason)
            })
        });
        assert_eq!(site.payouts(), paid);
    };
    lose_volume("first");
    // A write that was under way may have made the folder again.
    eventually("the volume is back", || {
        _ = fs::remove_dir_all(&timeline);
        fs::rename(&away, &timeline).is_ok()
    });
    eventually("it is paid", || site.payouts() == 1);
    let all = feed(&site, FeedCursor::default()).unwrap().0;
    await_all(&site, &all, |extent| extent.newest_dropped);
    assert_eq!(feed(&site, FeedCursor::default()).unwrap().0["account/b"], all["account/b"]);

    lose_volume("second");
    site.give_up_archive();
    site.run("service resume *");
    eventually("another archive is begun", || {
        let scratch = tempfile::tempdir().unwrap();
        site.payouts() == 2 && restore(&archive, scratch.path(), &["--copy"]).is_ok()
    });
}

#[test]
fn an_outdated_copy_of_the_archive_is_refused_until_it_is_up_to_date_or_given_up() {
    let (dir, archive, site) = start("24h");
    let [disks, moved, stale] = ["old", "moved", "stale"].map(|it| dir.path().join(it));
    // With links, no keeper sees half of an object.
    let copy_to = |to: &Path| {
        assert!(
            Command::new("cp")
                .arg("-alf")
                .arg(archive.join("."))
                .arg(to)
                .status()
                .unwrap()
                .success()
        )
    };
    site.fund("payer", 100);
    let copied_at = await_archive(&site);
    drop(site);
    copy_to(&moved);
    copy_to(&stale);

    let site = Site::start(&disks, archived(&archive, "24h"));
    site.invoke("account/payer payout", "after the copy", payout(1));
    eventually("it has ended", || site.payouts() == 1 && site.export().all("effect").is_empty());
    deposit(&site, 0, 3);
    let all = feed(&site, FeedCursor::default()).unwrap().0;
    site.run("retention --keep-history-on-disk 1s");
    await_all(&site, &all, |extent| extent.newest_dropped);
    drop(site);

    let refuse = |copy: &Path, key| {
        let site = Site::start(&disks, archived(copy, "24h"));
        let paid = site.payouts();
        site.invoke("account/payer payout", key, payout(1));
        let reason = format!("has logged a cut that is not at {}", copy.display());
        for warning in ["falling behind", "stays on the disks"] {
            eventually("a keeper says why", || {
                assert!(site.payouts() == paid && objects(copy, "pages").is_empty());
                site.cluster.manifest().nodes.iter().any(|node| {
                    let log = fs::read_to_string(&node.log).unwrap();
                    log.lines().any(|it| it.contains(warning) && it.contains(&reason))
                })
            });
        }
        assert!(site.run("status").contains("warning: the archive"));
        (site, paid)
    };
    let (site, paid) = refuse(&moved, "first");
    copy_to(&moved);
    eventually("it has ended", || {
        site.payouts() == paid + 1 && site.export().all("effect").is_empty()
    });
    assert_eq!(feed(&site, FeedCursor::default()).unwrap().0["account/b"], all["account/b"]);
    drop(site);

    let (site, paid) = refuse(&stale, "second");
    site.give_up_archive();
    site.run("service resume *");
    eventually("it is paid", || site.payouts() == paid + 1);
    let flags = ["--copy", "--until", &copied_at];
    let refused = restore(&stale, &dir.path().join("copy"), &flags).unwrap_err();
    assert!(refused.contains("was given up") && refused.contains("--ignore-later"), "{refused}");
    restore(&stale, &dir.path().join("copy"), &["--copy"]).unwrap();
}
