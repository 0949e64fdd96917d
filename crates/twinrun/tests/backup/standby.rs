//! A warm standby follows the archive through all that can happen to it, or says why it stops.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use serde_json::{Value, json};
use twinrun_client::admin::{parse_rfc3339, rfc3339, wall_clock};
use twinrun_client::{Error, Patience, new_key};

use crate::archive::{archived, await_archive, payout, restore, sorted_files, start, status};
use crate::calls::keep_giving;
use crate::deletion::{ANN, BOB, files_with};
use crate::site::{PROGRAM, Site, eventually, invocation, twinrun};

const LOADS_A_BASE: &str = "loading the base";

pub struct Standby {
    process: Child,
    archive: PathBuf,
    pub dir: PathBuf,
}

impl Standby {
    pub fn start(archive: &Path, dir: &Path) -> Self {
        Self::start_with(archive, dir, &[])
    }

    fn start_with(archive: &Path, dir: &Path, flags: &[&str]) -> Self {
        let [lines, log] = ["lines", "log"].map(|it| File::create(dir.with_extension(it)).unwrap());
        let mut command = Command::new(PROGRAM);
        command.arg("restore").arg(archive).args(["--follow", "--json", "--standby"]).arg(dir);
        let process = command.args(flags).stdout(lines).stderr(log).spawn().unwrap();
        Self { process, archive: archive.into(), dir: dir.into() }
    }

    fn log(&self) -> String {
        fs::read_to_string(self.dir.with_extension("log")).unwrap()
    }

    fn await_line(&mut self, what: &str, holds: impl Fn(&Value) -> bool) {
        eventually(what, || {
            assert!(self.process.try_wait().unwrap().is_none(), "{}", self.log());
            let lines = fs::read_to_string(self.dir.with_extension("lines")).unwrap();
            lines.lines().last().and_then(|it| it.parse().ok()).is_some_and(|it| holds(&it))
        });
    }

    /// Returns once it has applied all that the site has confirmed by now.
    pub fn await_cut_of(&mut self, site: &Site) {
        let time = parse_rfc3339(&await_archive(site)).unwrap();
        self.await_line("the standby has caught up", |line| {
            line["restorable_to"].as_str().is_some_and(|it| parse_rfc3339(it).unwrap() >= time)
        });
    }

    /// Gives its last words.
    fn await_exit(mut self) -> String {
        eventually("the standby exits", || self.process.try_wait().unwrap().is_some());
        assert!(!self.process.wait().unwrap().success());
        self.log()
    }

    fn restart(self) -> Self {
        let (archive, dir) = (self.archive.clone(), self.dir.clone());
        drop(self);
        Self::start(&archive, &dir)
    }

    /// Kills it, and gives the report of the restore and its log.
    pub fn promote(self, new: &Path, flags: &[&str]) -> (Value, String) {
        let mut command = Command::new(PROGRAM);
        command.arg("restore").arg(&self.archive).args(flags).args(["--json", "--dir"]).arg(new);
        command.arg("--standby").arg(&self.dir);
        drop(self);
        let output = command.output().unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{log}");
        (serde_json::from_slice(&output.stdout).unwrap(), log)
    }
}

impl Drop for Standby {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

#[test]
fn a_promotion_fences_a_running_cluster_needs_no_base_and_holds_what_any_restore_holds() {
    let (dir, archive, mut old) = start("24h");
    old.fund("a", 100);
    await_archive(&old);
    let mut standby = Standby::start(&archive, &dir.path().join("standby"));
    standby.await_cut_of(&old);
    let paid = new_key();
    let reply = old.invoke("account/a payout", &paid, payout(7));
    eventually("it is paid", || old.payouts() == 1 && old.export().all("effect").is_empty());
    let mut standby = standby.restart();
    standby.await_cut_of(&old);
    assert!(!standby.log().contains(LOADS_A_BASE), "{}", standby.log());

    let (folder, new) = (standby.dir.clone(), dir.path().join("new"));
    let flags = ["--replaces", "--standby", folder.to_str().unwrap()];
    assert!(restore(&archive, &new, &flags).unwrap_err().contains("stop that one first"));
    let (_, log) = standby.promote(&new, &["--replaces", "--ended", &rfc3339(wall_clock())]);
    assert!(!log.contains(LOADS_A_BASE), "{log}");
    assert_eq!(sorted_files(&folder), [folder.join("standby.lock")]);
    eventually("the old keepers exit", || old.cluster.reap().iter().any(|it| it.0 == "keeper-0"));

    let site = Site::start_unattended(&new, archived(&archive, "24h"));
    assert_eq!(site.invoke("account/a payout", &paid, payout(7)), reply);
    let client = site.client.with_patience(Patience::yielding(std::time::Duration::from_secs(60)));
    let call = |key: &str| {
        site.runtime.block_on(client.invoke_raw(invocation("account/a payout", key, payout(1))))
    };
    eventually("a new dated key commits", || call(&new_key()).is_ok());
    assert!(matches!(call("undated"), Err(Error::Unavailable(_))));
    await_archive(&site);
    assert_eq!((site.balance("a"), site.payouts()), (92, 0));
    site.run("service resume *");
    eventually("only the new payout is made", || site.export().all("effect").is_empty());
    assert_eq!((old.payouts(), site.payouts()), (1, 1));
}

#[test]
fn it_follows_splits_and_outages_of_the_archive_and_erases_what_the_cluster_erases() {
    let (dir, archive, site) = start("24h");
    site.invoke("person/ann register", "k", json!(ANN));
    site.invoke("person/bob register", "k", json!(BOB));
    await_archive(&site);
    let mut standby = Standby::start(&archive, &dir.path().join("standby"));
    standby.await_cut_of(&site);
    eventually("it has saved her", || !files_with(&standby.dir, ANN).is_empty());
    let calls = keep_giving(&site, 2);
    (0..4).for_each(|shard| site.halve(shard));
    drop(calls);

    let (identity, away) = (sorted_files(&archive)[0].join("identity"), dir.path().join("away"));
    fs::rename(&identity, &away).unwrap();
    standby.await_line("it shows its lag and the cause", |line| {
        line["behind_s"].as_f64() > Some(2.0) && line["problem"].is_string()
    });
    fs::rename(&away, &identity).unwrap();
    site.run("delete person/ann");
    site.run("retention --erase-within 4s");
    eventually("no file has her", || files_with(&standby.dir, ANN).is_empty());
    standby.await_cut_of(&site);
    assert!(!files_with(&standby.dir, BOB).is_empty());
    assert_eq!(standby.log().matches(LOADS_A_BASE).count(), 1, "{}", standby.log());

    // A drill, which leaves the standby and the cluster as they are.
    let (folder, copy, money) =
        (standby.dir.clone(), dir.path().join("copy"), site.export().money());
    let (report, log) = standby.promote(&copy, &["--copy"]);
    assert!(report["shards"] == 8 && !log.contains(LOADS_A_BASE), "{report} {log}");
    assert_eq!(files_with(&copy, ANN), [] as [PathBuf; 0]);
    assert_eq!(Site::start(&copy, |_| {}).export().money(), money);
    let mut standby = Standby::start(&archive, &folder);
    standby.await_cut_of(&site);
    assert!(!standby.log().contains(LOADS_A_BASE), "{}", standby.log());
}

#[test]
fn it_begins_again_from_a_base_if_its_log_has_expired_or_its_rows_are_damaged() {
    let (dir, archive, site) = start("2s");
    site.fund("a", 1);
    await_archive(&site);
    let mut standby = Standby::start(&archive, &dir.path().join("standby"));
    standby.await_cut_of(&site);
    let (folder, timeline) = (standby.dir.clone(), sorted_files(&archive).remove(0));
    drop(standby);
    site.fund("b", 2);
    await_archive(&site);
    let bases = sorted_files(&timeline.join("bases"));
    site.run("retention --keep-archive 1s");
    eventually("they expire", || bases.iter().all(|it| fs::metadata(it).is_err()));
    let mut standby = Standby::start(&archive, &folder);
    standby.await_cut_of(&site);
    site.fund("c", 4);
    standby.await_cut_of(&site);

    drop((site, standby));
    fs::write(folder.join("rows/stores/1/manifest"), "damaged").unwrap();
    let (new, flags) =
        (dir.path().join("new"), ["--replaces", "--standby", folder.to_str().unwrap()]);
    restore(&archive, &new, &flags).unwrap();
    assert_eq!(Site::start(&new, |_| {}).export().money(), 7);
}

#[test]
fn a_restore_at_the_first_site_stops_it_until_it_is_given_the_new_timeline() {
    let (dir, archive, old) = start("24h");
    old.fund("a", 1);
    let before = await_archive(&old);
    old.fund("mistake", 2);
    let folder = dir.path().join("standby");
    let mut standby = Standby::start(&archive, &folder);
    standby.await_cut_of(&old);
    let replaced = old.client.view().history.to_string();
    drop(old);
    restore(&archive, &dir.path().join("first"), &["--replaces", "--until", &before]).unwrap();
    assert!(standby.await_exit().contains(&format!("a restore has replaced timeline {replaced}")));

    let first = Site::start(&dir.path().join("first"), archived(&archive, "24h"));
    first.fund("b", 4);
    await_archive(&first);
    let flags = ["--replaces", "--timeline", &replaced, "--standby", folder.to_str().unwrap()];
    let refusal = restore(&archive, &dir.path().join("second"), &flags).unwrap_err();
    assert!(refusal.contains("has carried on these books"), "{refusal}");
    let timeline = first.client.view().history.to_string();
    let mut standby = Standby::start_with(&archive, &folder, &["--timeline", &timeline]);
    standby.await_cut_of(&first);
    drop(first);
    standby.promote(&dir.path().join("second"), &["--replaces", "--timeline", &timeline]);
    assert_eq!(Site::start(&dir.path().join("second"), |_| {}).export().money(), 5);
}

/// A site that dies piece by piece leaves such cuts too, which are partial.
#[test]
fn a_promotion_that_later_cuts_follow_lists_what_they_did_and_needs_no_base() {
    let (dir, archive, old) = start("24h");
    old.fund("a", 100);
    old.invoke("person/ann register", "k", json!(ANN));
    await_archive(&old);
    let standby = Standby::start(&archive, &dir.path().join("standby"));
    let folder = standby.dir.clone();
    eventually("it has saved a cut", || fs::metadata(folder.join("position-1.json")).is_ok());
    drop(standby);
    let time = await_archive(&old);
    old.invoke("account/a payout", "later", payout(7));
    old.run("delete person/ann");
    eventually("it is paid", || old.payouts() == 1);
    await_archive(&old);
    drop(old);

    for base in sorted_files(&sorted_files(&archive)[0].join("bases")) {
        fs::remove_dir_all(base).unwrap();
    }
    let flags = ["--replaces", "--until", &time, "--standby", folder.to_str().unwrap()];
    let report = restore(&archive, &dir.path().join("new"), &flags).unwrap();
    assert_eq!(report["later_effects"][0]["idempotency_key"], "later");
    assert_eq!(report["later_deletions"], json!(["person/ann"]));
    assert_eq!(Site::start(&dir.path().join("new"), |_| {}).balance("a"), 100);
}

#[test]
fn it_stops_when_a_recovery_has_lost_commits_that_it_has() {
    let (dir, archive) = crate::cold_start::stopped_with_funds();
    let disks = crate::cold_start::roll_back_a_withdrawal(dir.path(), &archive);
    let mut standby = Standby::start(&archive, &dir.path().join("standby"));
    standby.await_line("it has caught up", |line| line["restorable_to"].is_string());
    let mut site = crate::cold_start::start_on_forgetful_disks(&disks, &archive);
    crate::lost_commits::accept_the_loss(&mut site);
    assert!(standby.await_exit().contains("has forgotten commits that its archive has"));
}

#[test]
fn it_deletes_nothing_in_a_folder_that_is_not_its_own() {
    let (dir, archive, site) = start("24h");
    await_archive(&site);
    let folder = dir.path().join("other");
    fs::create_dir_all(folder.join("rows")).unwrap();
    let refusal = twinrun(&[&"restore", &archive, &"--follow", &"--standby", &folder]).unwrap_err();
    assert!(refusal.contains("is no standby's folder"), "{refusal}");
    assert_eq!(sorted_files(&folder), [folder.join("rows")]);
}

#[test]
fn a_base_is_taken_once_the_log_has_outgrown_the_last_and_status_shows_both() {
    let dir = tempfile::TempDir::new().unwrap();
    let archive = dir.path().join("archive");
    fs::create_dir(&archive).unwrap();
    let site = Site::start(&dir.path().join("old"), |options| {
        archived(&archive, "24h")(options);
        options.keeper_args.push("--archive-base-after=0".into());
    });
    await_archive(&site);
    let size = |name: &str| status(&site)["archive"]["restore"][name].as_u64().unwrap_or_default();
    let first = size("base_bytes");
    (0..100).for_each(|nth| site.fund(&nth.to_string(), 1));
    eventually("a larger base is named", || size("base_bytes") > first);
    assert!(site.run("status").contains("a restore reads a base of 1 MB and "));
}
