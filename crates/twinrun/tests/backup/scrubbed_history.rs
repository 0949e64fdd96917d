//! Archived history that is damaged or lost.

use std::fs;
use std::path::PathBuf;

use tempfile::TempDir;

use crate::archive::{archived, await_archive, has_metric, restore, sorted_files, start};
use crate::cold_history::await_all;
use crate::deletion::{by_entity, files_with, lines};
use crate::site::{Site, eventually};

fn with_archived_history() -> (TempDir, PathBuf, Site) {
    let (dir, archive, site) = start("24h");
    site.run("retention --keep-history-on-disk 1s");
    site.fund("ann", 5);
    await_all(&site, &by_entity(&lines(&site.run("changes"))), |extent| extent.newest_dropped);
    (dir, archive, site)
}

#[test]
fn a_replacement_finds_damage_in_its_predecessors_history() {
    let (dir, archive, old) = with_archived_history();
    await_archive(&old);
    let shard = old.client.view().shard_of(&"account/ann".parse().unwrap());
    drop(old);
    let new = dir.path().join("new");
    restore(&archive, &new, &["--replaces"]).unwrap();

    let folder = sorted_files(&archive)[0].join(format!("history/{}/0", shard.0));
    let pages = sorted_files(&folder).remove(0);
    fs::write(&pages, "").unwrap();
    let site = Site::start(&new, archived(&archive, "24h"));
    eventually("a keeper's scrub names the object", || {
        let mut logs =
            files_with(&new.join("logs"), "the scrub finds archived history").into_iter();
        logs.any(|log| !files_with(&log, pages.file_name().unwrap().to_str().unwrap()).is_empty())
    });
    eventually("the alert is raised", || {
        (0..3).any(|nth| {
            has_metric(&site, &format!("keeper-{nth}"), "twinrun_archive_damaged_spans 1")
        })
    });
}

/// That history may still be put back from a copy, so the command takes a flag to do without it.
#[test]
#[should_panic(expected = "--without-lost-history")]
fn known_issue_a_backup_needs_no_flag_once_a_lost_archive_has_been_given_up() {
    let (dir, archive, site) = with_archived_history();
    fs::rename(&sorted_files(&archive)[0], dir.path().join("lost")).unwrap();
    site.give_up_archive();
    await_archive(&site);
    site.backup(&dir.path().join("backup"));
}
