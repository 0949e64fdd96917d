//! An archive that is damaged while its cluster runs.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::archive::{archived, await_archive, payout, restore, sorted_files, start};
use crate::site::{Site, eventually};

#[test]
fn a_damaged_or_missing_object_is_found_and_a_new_base_makes_up_for_it() {
    let (dir, archive, site) = start("24h");
    await_archive(&site);
    let timeline = sorted_files(&archive).remove(0);
    let bases = || sorted_files(&timeline.join("bases"));
    for (round, damage) in ["log", "base", "unreadable", "cut"].into_iter().enumerate() {
        (0..16).for_each(|account| site.fund(&format!("{damage}-{account}"), 1));
        let mut cuts = sorted_files(sorted_files(&timeline.join("cuts/000000")).last().unwrap());
        cuts.retain(|it| !it.to_str().unwrap().contains('#'));
        await_archive(&site);
        let base = bases().pop().unwrap();
        match damage {
            "log" => sorted_files(&timeline.join("log/2"))
                .iter()
                .for_each(|it| fs::write(it, "").unwrap()),
            "base" => fs::remove_dir_all(base.join("1")).unwrap(),
            "unreadable" => {
                fs::remove_file(base.join("manifest")).unwrap();
                std::os::unix::fs::symlink("manifest", base.join("manifest")).unwrap();
            }
            _ => fs::write(cuts.last().unwrap(), "").unwrap(),
        }
        eventually("another base is begun", || bases().last() != Some(&base));
        let time = await_archive(&site);
        let report = restore(&archive, &dir.path().join(damage), &["--copy", "--until", &time]);
        assert_eq!(report.unwrap()["entities"], 16 * (round + 1));
    }
}

#[test]
fn an_archive_whose_last_cut_is_damaged_can_be_given_up_and_no_other_user_can_read_it() {
    let (dir, archive, site) = start("24h");
    site.fund("ann", 1);
    await_archive(&site);
    drop(site);
    let timeline = sorted_files(&archive).remove(0);
    let mut cuts = sorted_files(sorted_files(&timeline.join("cuts/000000")).last().unwrap());
    cuts.retain(|it| !it.to_str().unwrap().contains('#'));
    fs::write(cuts.last().unwrap(), "").unwrap();

    let site = Site::start(&dir.path().join("old"), archived(&archive, "24h"));
    site.invoke("account/ann payout", "rent", payout(1));
    site.give_up_archive();
    site.run("service resume *");
    await_archive(&site);
    eventually("the payout is sent", || site.payouts() == 1);
    assert_eq!(fs::metadata(timeline).unwrap().permissions().mode() & 0o007, 0);
}
