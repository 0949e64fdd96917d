//! Restores after restores list each effect that may have been sent, and no other.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tempfile::TempDir;
use twinrun_local::Cluster;

use crate::archive::{archived, await_archive, payout, restore, sorted_files, start};
use crate::callees_effects::{assert_all_unknown, pay_across_a_cut_with_parts};
use crate::clocks::{correct_clocks, run_a_day_ahead, run_hours_ahead};
use crate::cold_start::{give_keepers, restart_keepers_in_turn};
use crate::site::{Site, eventually, options};

/// The timelines of one set of books, which share an archive.
struct Family {
    dir: TempDir,
    archive: PathBuf,
    /// In the order in which they began.
    timelines: Vec<String>,
    restores: usize,
}

impl Family {
    fn found() -> (Self, Site) {
        let (dir, archive, site) = start("24h");
        let mut family = Self { dir, archive, timelines: Vec::new(), restores: 0 };
        site.fund("a", 100);
        family.note_timeline_of(&site);
        (family, site)
    }

    fn note_timeline_of(&mut self, site: &Site) {
        await_archive(site);
        let folders = sorted_files(&self.archive);
        let mut ids = folders.iter().map(|it| it.file_name().unwrap().to_str().unwrap().to_owned());
        self.timelines.push(ids.find(|it| !self.timelines.contains(it)).unwrap());
    }

    /// Gives the idempotency keys of the later effects.
    fn replace(&mut self, nth: usize, flags: &[&str]) -> Result<Vec<Value>, String> {
        self.restores += 1;
        let flags = [&["--replaces", "--timeline", &self.timelines[nth]], flags].concat();
        let report = restore(&self.archive, &self.last_folder(), &flags)?;
        let later = report["later_effects"].as_array().into_iter().flatten();
        Ok(later.map(|it| it["idempotency_key"].clone()).collect())
    }

    fn start_last(&mut self) -> Site {
        let site = Site::start(&self.last_folder(), archived(&self.archive, "24h"));
        self.note_timeline_of(&site);
        site
    }

    fn start_last_and_await_endings(&mut self) -> Site {
        let site = self.start_last();
        let (own, earlier) = self.timelines.split_last().unwrap();
        let endings = self.archive.join(own).join("endings");
        let is_noted = |id| twinrun_files::exists(&endings.join(id)).unwrap();
        eventually("it has noted how the others ended", || earlier.iter().all(is_noted));
        site
    }

    fn delete_cuts_but_the_fence(&self, nth: usize) {
        let mut cuts =
            sorted_files(&self.archive.join(&self.timelines[nth]).join("cuts/000000/000"));
        cuts.retain(|it| !it.to_str().unwrap().contains('#'));
        cuts.iter().rev().skip(1).for_each(|it| fs::remove_file(it).unwrap());
    }

    /// As if release 0.6 had made them, so that nothing keeps their disks from starting.
    fn delete_notes_of_restores(&self) {
        let mut notes = sorted_files(&self.archive);
        notes.retain(|it| it.file_name().unwrap().to_str().unwrap().starts_with("restore-"));
        notes.iter().for_each(|it| fs::remove_file(it).unwrap());
    }

    fn last_folder(&self) -> PathBuf {
        self.dir.path().join(self.restores.to_string())
    }
}

fn pay(site: &Site, key: &str, amount: u64) {
    site.invoke("account/a payout", key, payout(amount));
    eventually("it is paid", || site.payouts() == 1 && site.export().all("effect").is_empty());
    await_archive(site);
}

/// Also gives the time that it was restored to.
fn successor_that_lacks_the_rent() -> (Family, Site, String) {
    let (mut family, first) = Family::found();
    let before = await_archive(&first);
    pay(&first, "rent", 1);
    drop(first);
    family.replace(0, &["--until", &before, "--ignore-later"]).unwrap();
    let second = family.start_last();
    (family, second, before)
}

#[test]
fn a_payout_that_one_restore_listed_is_listed_by_the_next() {
    let (mut family, first) = Family::found();
    drop(first);
    family.replace(0, &[]).unwrap();
    let second = family.start_last();
    second.run("service resume *");
    let before = await_archive(&second);
    pay(&second, "rent", 1);
    drop(second);
    assert_eq!(family.replace(1, &["--until", &before]).unwrap(), ["rent"]);
    drop(family.start_last());
    family.replace(2, &[]).unwrap();

    assert_eq!(family.replace(0, &[]).unwrap(), ["rent"]);
    // Only the third timeline's note of it is left.
    fs::remove_dir_all(family.archive.join(&family.timelines[1])).unwrap();
    assert_eq!(family.replace(0, &[]).unwrap(), ["rent"]);
}

#[test]
fn two_requests_that_were_sent_under_one_key_are_both_listed() {
    let (mut family, second, before) = successor_that_lacks_the_rent();
    second.run("service resume *");
    pay(&second, "rent", 2);
    drop(second);
    family.replace(1, &[]).unwrap();
    assert_eq!(family.replace(0, &["--until", &before]).unwrap(), ["rent", "rent"]);
}

#[test]
fn what_a_successor_never_claimed_is_not_listed() {
    let (mut family, first) = Family::found();
    first.run("service pause bank");
    first.run("handler pause specimen/wire");
    first.invoke("account/a payout", "open at the cut", payout(1));
    first.invoke("specimen/s wire_later", "by a timer", json!(2));
    let before = await_archive(&first);
    first.run("service resume bank");
    first.run("handler resume specimen/wire");
    eventually("both are paid", || first.payouts() == 2 && first.export().all("effect").is_empty());
    await_archive(&first);
    drop(first);

    assert_eq!(family.replace(0, &["--until", &before]).unwrap().len(), 1);
    let second = family.start_last();
    second.run("handler resume specimen/wire");
    second.invoke("account/a payout", "in doubt", payout(3));
    eventually("the timer has run", || second.export().all("send").is_empty());
    await_archive(&second);
    drop(second);
    family.replace(1, &[]).unwrap();
    assert_eq!(family.replace(0, &[]).unwrap(), [""; 0]);
}

#[test]
fn a_payout_that_the_cut_has_refunded_is_listed_if_a_successor_sent_it() {
    let (mut family, first) = Family::found();
    let backup = family.dir.path().join("backup");
    first.backup(&backup);
    first.run("service pause bank");
    first.invoke("account/a payout", "rent", payout(1));
    let key = first.effect_keys("pending").remove(0);
    first.run(&format!("effects withhold {key}"));
    let settle = format!("effects settle {key} --performed false --by test");
    first.run(&settle);
    eventually("it is refunded", || first.balance("a") == 100);
    first.run(&format!("{settle} --close --note unpaid"));
    await_archive(&first);
    drop(first);
    assert_eq!(family.replace(0, &[]).unwrap(), [""; 0]);

    let folder = family.dir.path().join("second");
    let second = Site::restore(&backup, &folder, archived(&family.archive, "24h"));
    family.note_timeline_of(&second);
    second.run("service resume *");
    pay(&second, "rent", 1);
    drop(second);
    family.replace(1, &[]).unwrap();
    assert_eq!(family.replace(0, &[]).unwrap(), ["rent"]);
    assert_eq!(family.start_last().effect_keys("conflict").len(), 1);

    // The third timeline's note of it has another key, and is no second payout.
    family.replace(2, &[]).unwrap();
    assert_eq!(family.replace(0, &[]).unwrap(), ["rent"]);
}

#[test]
fn a_callees_payout_that_a_successor_was_handed_in_a_part_is_not_listed() {
    let (mut family, first) = Family::found();
    let cut = family.dir.path().join("cut");
    let until = pay_across_a_cut_with_parts(&first, &family.archive, &cut);
    await_archive(&first);
    drop(first);

    family.replace(0, &["--until", &until]).unwrap();
    let second = family.start_last();
    assert_all_unknown(&cut, &second);
    await_archive(&second);
    drop(second);
    family.replace(1, &[]).unwrap();
    assert_eq!(family.replace(0, &[]).unwrap(), [""; 0]);
}

/// No log shows whether the operator found it paid, or paid it by hand.
#[test]
fn a_repeat_that_a_successor_withheld_is_listed_as_one_that_the_books_may_have() {
    let (mut family, first) = Family::found();
    let before = await_archive(&first);
    pay(&first, "rent", 1);
    first.invoke("specimen/s wire_later", "timer", json!(3));
    eventually("it is paid", || first.payouts() == 2 && first.export().all("effect").is_empty());
    await_archive(&first);
    drop(first);
    family.replace(0, &["--until", &before, "--ignore-later"]).unwrap();
    let second = family.start_last();
    for (target, key, input) in [
        ("account/a payout", "rent", payout(1)),
        ("account/a payout", "by hand", payout(4)),
        ("specimen/s wire_later", "timer", json!(3)),
    ] {
        second.invoke(target, key, input);
        eventually("it is issued", || !second.effect_keys("pending").is_empty());
        let effect = second.effect_keys("pending").remove(0);
        second.run(&format!("effects withhold {effect}"));
        second.run(&format!("effects settle {effect} --performed true --by test"));
    }
    second.run("service resume *");
    second.invoke("account/a payout", "tax", payout(2));
    eventually("it is paid", || second.payouts() == 1);
    await_archive(&second);
    drop(second);
    family.replace(1, &[]).unwrap();

    let flags = ["--replaces", "--timeline", &family.timelines[0]];
    let report = restore(&family.archive, &family.dir.path().join("third"), &flags).unwrap();
    let later = report["later_effects"].as_array().unwrap().iter();
    let later = later.map(|it| json!([it["idempotency_key"], it["may_be_booked"]]));
    let expected = json!([["rent", true], ["by hand", true], [null, true], ["tax", false]]);
    assert_eq!(Value::from_iter(later), expected);
    let third = Site::start(&family.dir.path().join("third"), |_| {});
    let listed = third.run("effects list --state conflict --json");
    for (detail, count) in
        [("the books or another conflict may have it", 3), ("the books lack it", 1)]
    {
        assert_eq!(listed.matches(detail).count(), count, "{listed}");
    }
}

/// No log tells an operator who found the payout made from one who made it again by hand.
#[test]
#[should_panic(expected = "a payout that the books have is listed")]
fn known_issue_a_restore_does_not_list_the_withheld_repeat_of_a_payout_that_it_has() {
    let (mut family, second, _) = successor_that_lacks_the_rent();
    second.invoke("account/a payout", "rent", payout(1));
    let repeat = second.effect_keys("pending").remove(0);
    second.run(&format!("effects withhold {repeat}"));
    second.run(&format!("effects settle {repeat} --performed true --by test"));
    await_archive(&second);
    drop(second);
    family.replace(1, &[]).unwrap();
    assert!(family.replace(0, &[]).unwrap().is_empty(), "a payout that the books have is listed");
}

#[test]
fn a_payout_that_was_stopped_as_it_was_issued_is_listed_once_it_is_settled_as_performed() {
    let (mut family, first) = Family::found();
    let before = await_archive(&first);
    pay(&first, "rent", 1);
    drop(first);
    family.replace(0, &["--until", &before]).unwrap();
    let second = family.start_last();
    let before = await_archive(&second);
    for (key, performed) in [("by hand", true), ("refunded", false)] {
        second.invoke("account/a payout", key, payout(2));
        let effect = second.effect_keys("unknown").remove(0);
        second.run(&format!("effects settle {effect} --performed {performed} --by test"));
    }
    second.invoke("account/a payout", "unsettled", payout(3));
    await_archive(&second);
    drop(second);
    assert_eq!(family.replace(1, &["--until", &before]).unwrap(), ["by hand"]);
    assert_eq!(family.replace(0, &[]).unwrap(), ["by hand"]);
}

#[test]
fn the_way_past_a_successor_with_no_base_is_named() {
    let (mut family, first) = Family::found();
    drop(first);
    family.replace(0, &[]).unwrap();
    drop(family.start_last());
    // A base begins after the first cut.
    let folder = family.archive.join(&family.timelines[1]);
    let cuts = sorted_files(&folder.join("cuts/000000/000"));
    cuts.iter().skip(1).for_each(|it| fs::remove_file(it).unwrap());
    assert!(family.replace(1, &[]).unwrap_err().contains("no complete base"));

    let refused = family.replace(0, &[]).unwrap_err();
    assert!(refused.contains("move its folder out of the archive"), "{refused}");
    fs::rename(folder, family.dir.path().join("aside")).unwrap();
    family.replace(0, &[]).unwrap();
}

#[test]
fn a_later_payout_that_was_never_claimed_is_not_listed() {
    let (mut family, first) = Family::found();
    first.run("service pause bank");
    let before = await_archive(&first);
    first.invoke("account/a payout", "paused", payout(1));
    await_archive(&first);
    assert_eq!(family.replace(0, &["--until", &before]).unwrap(), [""; 0]);
}

#[test]
fn no_flag_gets_past_a_successor_that_is_not_fenced() {
    let (mut family, first) = Family::found();
    let before = await_archive(&first);
    drop(first);
    family.replace(0, &[]).unwrap();
    drop(family.start_last());
    let flags = ["--until", &before, "--ignore-later"];
    let refused = family.replace(0, &flags).unwrap_err();
    assert!(refused.contains(&format!("--timeline {}", family.timelines[1])), "{refused}");

    // Of a fenced one, the fence is enough.
    family.replace(1, &[]).unwrap();
    family.delete_cuts_but_the_fence(1);
    family.replace(0, &flags).unwrap();
}

#[test]
fn a_half_deleted_timeline_stops_a_restore_only_if_it_may_have_carried_on_the_books() {
    let (mut family, first) = Family::found();
    drop(first);
    family.replace(0, &[]).unwrap();
    drop(family.start_last_and_await_endings());
    family.replace(1, &[]).unwrap();
    drop(family.start_last_and_await_endings());

    family.delete_cuts_but_the_fence(1);
    family.replace(2, &[]).unwrap();
    let refused = family.replace(0, &[]).unwrap_err();
    assert!(refused.contains("delete the rest of its folder `cuts`"), "{refused}");
    family.delete_cuts_but_the_fence(0);
    family.replace(2, &[]).unwrap();
}

/// Nothing that is left in the archive says when that timeline ended, so it could be a damaged successor.
#[test]
#[should_panic(expected = "the restore waits until the deletion is finished")]
fn known_issue_a_predecessor_that_no_keeper_saw_whole_does_not_stop_a_restore() {
    let (mut family, first) = Family::found();
    drop(first);
    family.replace(0, &[]).unwrap();
    family.delete_cuts_but_the_fence(0);
    drop(family.start_last());
    let Err(refused) = family.replace(1, &[]) else { return };
    assert!(refused.contains("delete the rest of its folder `cuts`"), "{refused}");
    fs::remove_dir_all(family.archive.join(&family.timelines[0]).join("cuts")).unwrap();
    family.replace(1, &[]).unwrap();
    panic!("the restore waits until the deletion is finished");
}

#[test]
fn the_end_of_a_timeline_says_nothing_of_its_successors_effects() {
    let (mut family, first) = Family::found();
    let ended = await_archive(&first);
    drop(first);
    let knows_all = |family: &Family, folder: &str| {
        let flags = ["--replaces", "--timeline", &family.timelines[0], "--ended", &ended];
        let report = restore(&family.archive, &family.dir.path().join(folder), &flags).unwrap();
        report["knows_all_later_effects"] == true
    };
    assert!(knows_all(&family, "alone"));
    family.replace(0, &[]).unwrap();
    drop(family.start_last());
    family.replace(1, &[]).unwrap();
    assert!(!knows_all(&family, "succeeded"));
}

/// The first timeline ends a day ahead. The second has true clocks, has paid the rent, and is not fenced.
/// Also gives the time of its last cut before that.
fn successor_of_a_cut_that_is_dated_ahead() -> (Family, String) {
    let (mut family, first) = Family::found();
    run_a_day_ahead(&first);
    drop(first);
    family.replace(0, &[]).unwrap();
    let second = family.start_last();
    second.run("service resume *");
    let before = await_archive(&second);
    pay(&second, "rent", 1);
    (family, before)
}

#[test]
fn a_cut_that_is_dated_ahead_hides_no_successor() {
    let (mut family, _) = successor_of_a_cut_that_is_dated_ahead();
    let refused = family.replace(0, &[]).unwrap_err();
    assert!(refused.contains(&format!("--timeline {}", family.timelines[1])), "{refused}");
    family.replace(1, &[]).unwrap();
    assert_eq!(family.replace(0, &[]).unwrap(), ["rent"]);
}

#[test]
fn a_predecessor_that_is_dated_ahead_does_not_pass_for_a_successor() {
    let (mut family, first) = Family::found();
    drop(first);
    family.replace(0, &[]).unwrap();
    let second = family.start_last();
    second.run("service resume *");
    pay(&second, "rent", 1);
    run_a_day_ahead(&second);
    drop(second);
    family.replace(1, &[]).unwrap();
    drop(family.start_last());
    assert_eq!(family.replace(2, &[]).unwrap(), [""; 0]);
}

/// A note does not name the timeline that sent its effect, and by its time it is the restored one's own.
#[test]
fn a_cut_that_is_dated_ahead_hides_no_payout_of_a_deleted_successor() {
    let (mut family, before) = successor_of_a_cut_that_is_dated_ahead();
    assert_eq!(family.replace(1, &["--until", &before]).unwrap(), ["rent"]);
    drop(family.start_last());
    family.replace(2, &[]).unwrap();
    fs::remove_dir_all(family.archive.join(&family.timelines[1])).unwrap();
    assert_eq!(family.replace(0, &[]).unwrap(), ["rent"]);
}

/// The third timeline then never learns when the second ended.
#[test]
fn a_cut_that_is_dated_ahead_hides_no_successor_that_is_deleted_at_once() {
    let (mut family, before) = successor_of_a_cut_that_is_dated_ahead();
    assert_eq!(family.replace(1, &["--until", &before]).unwrap(), ["rent"]);
    fs::remove_dir_all(family.archive.join(&family.timelines[1])).unwrap();
    drop(family.start_last());
    family.replace(2, &[]).unwrap();
    assert_eq!(family.replace(0, &[]).unwrap(), ["rent"]);
}

/// The `nth` timeline ends a day ahead. The next has true clocks, has paid the rent, and is not fenced. Like
/// one that release 0.6 began, it has no note of the others.
fn successor_with_no_notes(nth: usize) -> Family {
    let (mut family, mut site) = Family::found();
    for earlier in 0..nth {
        drop(site);
        family.replace(earlier, &[]).unwrap();
        site = family.start_last();
    }
    run_a_day_ahead(&site);
    drop(site);
    family.replace(nth, &[]).unwrap();
    let (cuts, aside) =
        (family.archive.join(&family.timelines[nth]).join("cuts"), family.dir.path().join("aside"));
    fs::rename(&cuts, &aside).unwrap();
    let successor = family.start_last();
    fs::rename(aside, cuts).unwrap();
    successor.run("service resume *");
    pay(&successor, "rent", 1);
    family
}

#[test]
fn a_cut_that_is_dated_ahead_hides_no_successor_that_has_no_note_of_it() {
    for nth in [0, 1] {
        let mut family = successor_with_no_notes(nth);
        let refused = family.replace(nth, &[]).unwrap_err();
        let way_out = format!("--timeline {}", family.timelines[nth + 1]);
        assert!(refused.contains(&way_out), "{refused}");
        family.replace(nth + 1, &[]).unwrap();
        assert_eq!(family.replace(nth, &[]).unwrap(), ["rent"]);
    }
}

#[test]
fn a_cut_that_is_dated_ahead_hides_no_cluster_that_ran_beside_it() {
    let (mut family, first) = Family::found();
    drop(first);
    family.replace(0, &[]).unwrap();
    let folder = family.last_folder();
    family.replace(0, &[]).unwrap();
    let ahead = family.start_last();
    family.delete_notes_of_restores();
    let beside = Site::start(&folder, archived(&family.archive, "24h"));
    family.note_timeline_of(&beside);
    beside.run("service resume *");
    pay(&beside, "rent", 1);
    drop(beside);
    run_a_day_ahead(&ahead);
    drop(ahead);

    let refused = family.replace(1, &[]).unwrap_err();
    assert!(refused.contains(&format!("--timeline {}", family.timelines[2])), "{refused}");
    assert_eq!(family.replace(2, &[]).unwrap(), [""; 0]);
    let flags = ["--replaces", "--timeline", &family.timelines[1]];
    let report = restore(&family.archive, &family.dir.path().join("last"), &flags).unwrap();
    let later = report["later_effects"].as_array().unwrap().iter();
    let later = later.map(|it| json!([it["idempotency_key"], it["may_be_booked"]]));
    assert_eq!(Value::from_iter(later), json!([["rent", true]]));
}

/// The first timeline was restored twice. The second has paid the rent, and is not fenced. Also gives the
/// disks of the other restore, which have never started.
fn overtaken_restore() -> (Family, PathBuf) {
    let (mut family, first) = Family::found();
    drop(first);
    family.replace(0, &[]).unwrap();
    let overtaken = family.last_folder();
    family.replace(0, &[]).unwrap();
    let second = family.start_last();
    second.run("service resume *");
    pay(&second, "rent", 1);
    (family, overtaken)
}

fn assert_is_overtaken(family: &Family, disks: &Path) {
    let mut options = options(disks);
    archived(&family.archive, "24h")(&mut options);
    let refused = format!("{:#}", Cluster::start(options).err().expect("the disks have started"));
    let reason = format!("timeline {} has carried on these books since", family.timelines[1]);
    assert!(refused.contains(&reason), "{refused}");
}

#[test]
fn restored_disks_do_not_start_once_another_timeline_has_carried_on_their_books() {
    let (mut family, overtaken) = overtaken_restore();
    assert_is_overtaken(&family, &overtaken);
    family.replace(1, &[]).unwrap();
    assert_is_overtaken(&family, &overtaken);
    assert_eq!(family.replace(0, &[]).unwrap(), ["rent"]);
    assert_is_overtaken(&family, &overtaken);
    assert_eq!(family.start_last().effect_keys("conflict").len(), 1);
}

/// Its first cut would say that the other timeline was earlier, and so hide the rent from its restore.
#[test]
fn overtaken_disks_that_have_got_past_their_start_add_no_cut() {
    let (family, overtaken) = overtaken_restore();
    let mut site = Site::start(&overtaken, |_| {});
    give_keepers(&mut site, Some(&family.archive));
    restart_keepers_in_turn(&mut site);
    let reason = format!("timeline {} has carried on these books", family.timelines[1]);
    eventually(&reason, || {
        let mut keepers = site.cluster.manifest().keepers();
        keepers.any(|it| fs::read_to_string(&it.log).unwrap().contains(&reason))
    });
    let cuts = family.archive.join(site.client.view().history.to_string()).join("cuts");
    assert!(!twinrun_files::exists(&cuts).unwrap());
}

/// Starts disks that lack the second timeline's payout, and restores the timeline that they begin.
fn assert_late_start_hides_no_payout(mut family: Family, disks: &Path) {
    let mut options = options(disks);
    archived(&family.archive, "24h")(&mut options);
    if Cluster::start(options).is_err() {
        return;
    }
    family.note_timeline_of(&Site::start(disks, archived(&family.archive, "24h")));
    assert!(family.replace(2, &[]).unwrap() == ["rent"], "a payout is hidden");
}

/// Both restores give the same disks, which share a note.
#[test]
#[should_panic(expected = "a payout is hidden")]
fn known_issue_a_restore_that_ignores_later_effects_lets_no_overtaken_disks_start() {
    let (mut family, overtaken) = overtaken_restore();
    family.replace(1, &[]).unwrap();
    family.replace(0, &["--until", "2200-01-01T00:00:00Z", "--ignore-later"]).unwrap();
    assert_late_start_hides_no_payout(family, &overtaken);
}

/// A backup's restore reads no archive, so nothing says what it has seen.
#[test]
#[should_panic(expected = "a payout is hidden")]
fn known_issue_a_backups_disks_do_not_start_once_another_timeline_has_paid() {
    let (mut family, first) = Family::found();
    let [backup, overtaken] = ["backup", "overtaken"].map(|it| family.dir.path().join(it));
    first.backup(&backup);
    drop(first);
    restore(&backup, &overtaken, &["--replaces"]).unwrap();
    family.replace(0, &[]).unwrap();
    let second = family.start_last();
    second.run("service resume *");
    pay(&second, "rent", 1);
    drop(second);
    family.replace(1, &[]).unwrap();
    assert_late_start_hides_no_payout(family, &overtaken);
}

/// The first timeline has paid while its clocks were ahead, and has had them corrected. The second lacks
/// that payout, and is fenced. Gives `may_be_booked` of each effect that a restore of the first then lists.
fn listed_after_clocks_were_ahead(hours: u64) -> Vec<Value> {
    let (mut family, first) = Family::found();
    let before = await_archive(&first);
    await_archive(&first);
    run_hours_ahead(&first, hours);
    await_archive(&first);
    first.invoke("account/a payout", "rent", payout(1));
    eventually("it is paid", || first.payouts() == 1 && first.export().all("effect").is_empty());
    correct_clocks(&first);
    await_archive(&first);
    drop(first);
    assert_eq!(family.replace(0, &["--until", &before]).unwrap(), ["rent"]);
    drop(family.start_last());
    family.replace(1, &[]).unwrap();
    let flags = ["--replaces", "--timeline", &family.timelines[0]];
    let report = restore(&family.archive, &family.dir.path().join("last"), &flags).unwrap();
    let later = report["later_effects"].as_array().unwrap().iter();
    later.map(|it| it["may_be_booked"].clone()).collect()
}

#[test]
fn a_corrected_clock_does_not_list_a_payout_that_the_log_shows() {
    assert_eq!(listed_after_clocks_were_ahead(2), [true; 0]);
}

/// Each step of a day begins a base, so the log since the last one lacks the payout.
#[test]
fn a_corrected_clock_does_not_call_a_payout_from_before_the_base_missing() {
    assert!(!listed_after_clocks_were_ahead(24).contains(&json!(false)));
}
