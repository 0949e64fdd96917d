//! A backup holds the history that has moved to the archive.

use std::collections::BTreeMap;
use std::fs;

use serde_json::{Value, json};
use twinrun_proto::commits::SpansAsk;

use crate::archive::{archived, await_archive, sorted_files, start};
use crate::cold_history::await_all;
use crate::deletion::{ANN, BOB, by_entity, files_with, lines};
use crate::site::{Site, eventually, twinrun};

/// The feed without its cursors, which name a timeline, and one entity's history.
fn past(site: &Site) -> (BTreeMap<String, Vec<Value>>, String) {
    let mut feed = lines(&site.run("changes"));
    feed.iter_mut().for_each(|commit| commit["cursor"] = Value::Null);
    (by_entity(&feed), site.run("history person/bob"))
}

#[test]
fn it_restores_whole_without_the_archive_and_has_nothing_of_a_deleted_entity() {
    let (dir, archive, site) = start("24h");
    site.run("retention --keep-history-on-disk 1s --erase-within 4s");
    site.invoke("person/ann register", "a", json!(ANN));
    let origin = site.client.view().shard_of(&"person/bob".parse().unwrap());
    let (admin, mut keys) = (site.client.admin(), (0..).map(|nth: u32| nth.to_string()));
    eventually("some spans are merged", || {
        site.invoke("person/bob register", &keys.next().unwrap(), json!(BOB));
        let list =
            site.runtime.block_on(admin.spans(origin, SpansAsk { origin, page: 0, limit: 1 }));
        list.unwrap().spans.iter().any(|it| it.level > 0)
    });
    site.run("delete person/ann");
    site.halve(origin.0);
    // This span takes several answers.
    site.invoke("person/bob register", "large", json!(BOB.repeat(6000)));
    await_all(&site, &by_entity(&lines(&site.run("changes"))), |extent| extent.newest_dropped);
    site.run("retention --keep-history-on-disk 1h");
    site.invoke("person/bob register", "on the disks", json!(BOB));
    eventually("all of ann's commits are erased", || {
        past(&site).0["person/ann"].iter().all(|it| it["erased"] == true)
    });
    let (expected, backup) = (past(&site), dir.path().join("backup"));
    site.backup(&backup);
    drop(site);
    fs::remove_dir_all(&archive).unwrap();

    let new = dir.path().join("new");
    assert!(past(&Site::restore(&backup, &new, |_| {})) == expected);
    assert!(files_with(&backup, ANN).is_empty());

    fs::create_dir(&archive).unwrap();
    let site = Site::start(&new, archived(&archive, "24h"));
    site.run("retention --keep-history-on-disk 1s");
    await_all(&site, &expected.0, |extent| extent.newest_dropped);
    assert!(past(&site) == expected, "it has moved to the new archive");
}

#[test]
fn while_the_archive_is_lost_a_backup_is_made_only_if_it_is_told_to_do_without() {
    let (dir, archive, site) = start("24h");
    site.run("retention --keep-history-on-disk 1s");
    site.fund("ann", 5);
    await_all(&site, &by_entity(&lines(&site.run("changes"))), |extent| extent.newest_dropped);
    fs::rename(&archive, dir.path().join("away")).unwrap();

    let (backup, flag) = (dir.path().join("backup"), "--without-archived-history");
    let refused = site.try_run(&[&"backup", &backup]).unwrap_err();
    assert!(refused.contains(flag) && !twinrun_files::exists(&backup).unwrap(), "{refused}");
    let refused = site.try_run(&[&"backup", &backup, &"--without-lost-history"]);
    assert!(refused.is_err_and(|it| it.contains(flag)), "an archive that is down passes for lost");
    assert_eq!(site.export().money(), 5);
    let taken = site.try_run(&[&"backup", &backup, &flag]).unwrap();
    assert!(taken.contains("only in the archive"), "{taken}");
    assert_eq!(twinrun(&[&"backup", &"--verify", &backup]).unwrap(), taken);
}

#[test]
fn after_a_lost_archive_a_backup_can_hold_the_history_of_the_next() {
    let (dir, archive, site) = start("24h");
    site.run("retention --keep-history-on-disk 1s");
    let register_and_move = |entity: &str| {
        site.invoke(&format!("{entity} register"), "a", json!(BOB));
        let commits = lines(&site.run(&format!("history {entity}")));
        await_all(&site, &[(entity.to_owned(), commits)].into(), |extent| extent.newest_dropped);
    };
    let shard_of = |entity: &str| site.client.view().shard_of(&entity.parse().unwrap());
    let mut people = (0..100).map(|nth| format!("person/{nth}"));
    let neighbour = people.find(|it| shard_of(it) == shard_of("person/bob")).unwrap();
    register_and_move(&neighbour);
    fs::rename(&sorted_files(&archive)[0], dir.path().join("lost")).unwrap();
    site.give_up_archive();
    await_archive(&site);
    register_and_move("person/bob");

    let (backup, flag) = (dir.path().join("backup"), "--without-lost-history");
    let refused = site.try_run(&[&"backup", &backup]).unwrap_err();
    assert!(refused.contains(flag), "{refused}");
    let taken = site.try_run(&[&"backup", &backup, &flag]).unwrap();
    assert!(taken.contains("only in the archive"), "{taken}");
    let expected = site.run("history person/bob");
    drop(site);
    fs::remove_dir_all(&archive).unwrap();

    let new = Site::restore(&backup, &dir.path().join("new"), |_| {});
    assert_eq!(new.run("history person/bob"), expected);
    let lost = new.try_run(&[&"history", &neighbour, &"--wait", &"1"]);
    assert!(lost.is_err(), "{lost:?}");
    drop(new);

    fs::create_dir(&archive).unwrap();
    let new = Site::start(&dir.path().join("new"), archived(&archive, "24h"));
    await_all(&new, &[("person/bob".into(), lines(&expected))].into(), |it| it.newest_dropped);
    assert_eq!(new.run("history person/bob"), expected, "it has moved to a third archive");
}
