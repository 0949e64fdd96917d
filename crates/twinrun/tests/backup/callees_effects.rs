//! Restores of cuts in which a callee's payout is in a part that has yet to reach its entity.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use tempfile::TempDir;
use twinrun_archive::{Later, Recovery};
use twinrun_backup::Backup;
use twinrun_client::admin::{parse_rfc3339, rfc3339, wall_clock};

use crate::archive::{await_archive, restore, start};
use crate::calls::keep_giving_with;
use crate::site::{Export, Site, by_chance, eventually};

#[track_caller]
pub fn assert_all_unknown(backup: &Path, restored: &Site) {
    // A read waits for the parts that are on their way to its entity.
    for effect in Backup::open(backup).unwrap().decided_effects() {
        restored.runtime.block_on(restored.client.get_raw(&effect.entity)).unwrap();
    }
    let export = restored.export();
    let effects = export.all("effect").into_iter();
    let states = BTreeMap::from_iter(effects.map(|it| (it["key"].as_str(), it["state"].as_str())));
    for effect in Backup::open(backup).unwrap().decided_effects() {
        let key = effect.key.to_string();
        assert_eq!(states.get(&Some(&key[..])), Some(&Some("unknown")), "{key}");
    }
}

#[test]
fn a_callees_effect_that_a_backup_has_is_unknown_after_either_kind_of_restore() {
    let dir = TempDir::new().unwrap();
    let (site, backup) = (Site::start(&dir.path().join("old"), |_| {}), dir.path().join("backup"));
    let callers = keep_giving_with(&site, 16, "everything");
    by_chance("a backup has an effect in a part", || {
        _ = fs::remove_dir_all(&backup);
        site.backup(&backup);
        Backup::open(&backup).unwrap().decided_effects().next().is_some()
    });
    drop((callers, site));
    for kind in ["--replaces", "--copy"] {
        assert_all_unknown(
            &backup,
            &Site::restore_as(kind, &backup, &dir.path().join(kind), |_| {}),
        );
    }
}

/// Gives the time of that cut, and saves the cut in `backup`.
pub fn pay_across_a_cut_with_parts(site: &Site, archive: &Path, backup: &Path) -> String {
    let (callers, mut until) = (keep_giving_with(site, 16, "everything"), String::new());
    by_chance("a cut has an effect in a part", || {
        until = await_archive(site);
        let cut = Recovery::plan(archive.to_str().unwrap(), None, parse_rfc3339(&until).ok());
        _ = fs::remove_dir_all(backup);
        fs::create_dir(backup).unwrap();
        let mut recovery = cut.unwrap();
        let (rows, _) = recovery.copy(backup, Later::Ignore).unwrap();
        rows.into_files(backup).unwrap().decided_effects().next().is_some()
    });
    drop(callers);
    eventually("the bank has paid them all", || site.export().all("effect").is_empty());
    until
}

#[test]
fn a_callees_effect_that_an_archives_cut_has_is_unknown_and_is_not_listed_as_later() {
    let (dir, archive, site) = start("24h");
    let (backup, new) = (dir.path().join("backup"), dir.path().join("new"));
    await_archive(&site);
    let until = pay_across_a_cut_with_parts(&site, &archive, &backup);
    let ended = rfc3339(wall_clock());
    drop(site);

    let flags = ["--replaces", "--until", &until, "--ended", &ended];
    let report = restore(&archive, &new, &flags).unwrap();
    assert_eq!(report["knows_all_later_effects"], true);
    let report = report.to_string();
    for effect in Export::of(&backup).all("effect") {
        assert!(!report.contains(effect["key"].as_str().unwrap()), "the books have {effect}");
    }
    assert_all_unknown(&backup, &Site::start(&new, |_| {}));
}
