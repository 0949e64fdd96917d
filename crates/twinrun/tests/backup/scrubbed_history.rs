//! Archived history that is damaged while nobody asks for it.

use std::fs;

use crate::archive::{archived, await_archive, restore, sorted_files, start};
use crate::cold_history::await_all;
use crate::deletion::{by_entity, files_with, lines};
use crate::site::{Site, eventually};

#[test]
fn a_replacement_finds_damage_in_its_predecessors_history() {
    let (dir, archive, old) = start("24h");
    old.run("retention --keep-history-on-disk 1s");
    old.fund("ann", 5);
    await_all(&old, &by_entity(&lines(&old.run("changes"))), |extent| extent.newest_dropped);
    await_archive(&old);
    let shard = old.client.view().shard_of(&"account/ann".parse().unwrap());
    drop(old);
    let new = dir.path().join("new");
    restore(&archive, &new, &["--replaces"]).unwrap();

    let folder = sorted_files(&archive)[0].join(format!("history/{}/0", shard.0));
    let pages = sorted_files(&folder).remove(0);
    fs::write(&pages, "").unwrap();
    let _site = Site::start(&new, archived(&archive, "24h"));
    eventually("a keeper's scrub names the object", || {
        let mut logs =
            files_with(&new.join("logs"), "the scrub finds archived history").into_iter();
        logs.any(|log| !files_with(&log, pages.file_name().unwrap().to_str().unwrap()).is_empty())
    });
}
