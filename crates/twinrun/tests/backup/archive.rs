//! An archive that is down, damaged, fenced, or restored to an earlier time.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tempfile::TempDir;
use twinrun_client::admin::{parse_rfc3339, wall_clock};
use twinrun_local::Options;
use twinrun_proto::ShardId;

use crate::cold_start::{give_keepers, restart_keepers_in_turn};
use crate::lost_commits::{has_recovery_ended, lose_two_disks_and_a_keeper};
use crate::site::{Site, eventually, twinrun};

pub fn archived(archive: &Path, base_every: &str) -> impl FnOnce(&mut Options) + use<> {
    let flags = [
        format!("--archive={}", archive.display()),
        "--archive-cut-every=100ms".into(),
        format!("--archive-base-every={base_every}"),
    ];
    |options| options.keeper_args.extend(flags)
}

/// A new place in the bucket of the local server.
pub fn in_s3() -> PathBuf {
    assert!(std::env::var("AWS_ENDPOINT_URL").unwrap().starts_with("http://127.0.0.1:"));
    format!("s3://twinrun/{:x}", rand::random::<u64>()).into()
}

/// Returns the time of a cut that was begun after this call.
pub fn await_archive(site: &Site) -> String {
    let (mut after, mut time) = (wall_clock(), String::new());
    for _ in 0..2 {
        eventually("the archive has a new cut", || {
            time = status(site)["archive"]["restorable_to"].as_str().unwrap_or_default().into();
            parse_rfc3339(&time).is_ok_and(|it| it > after)
        });
        after = parse_rfc3339(&time).unwrap();
    }
    time
}

pub fn restore(archive: &Path, dir: &Path, flags: &[&str]) -> Result<Value, String> {
    let mut args: Vec<&dyn AsRef<OsStr>> = vec![&"restore", &archive, &"--json", &"--dir", &dir];
    args.extend(flags.iter().map(|flag| flag as &dyn AsRef<OsStr>));
    twinrun(&args).map(|report| serde_json::from_str(&report).unwrap())
}

pub fn status(site: &Site) -> Value {
    json!(site.runtime.block_on(site.client.admin().cluster()).unwrap())
}

pub fn has_metric(site: &Site, keeper: &str, line: &str) -> bool {
    let keeper = site.cluster.manifest().node(keeper).unwrap().http.clone().unwrap();
    let token = format!("Bearer {}", site.cluster.manifest().token.expose());
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let page = agent.get(format!("{keeper}/metrics")).header("authorization", &token).call();
    page.is_ok_and(|mut it| it.body_mut().read_to_string().unwrap().lines().any(|it| it == line))
}

pub fn payout(amount: u64) -> Value {
    json!({"amount": amount, "destination": "elsewhere"})
}

pub fn start(base_every: &str) -> (TempDir, PathBuf, Site) {
    let dir = TempDir::new().unwrap();
    let archive = dir.path().join("archive");
    fs::create_dir(&archive).unwrap();
    let site = Site::start(&dir.path().join("old"), archived(&archive, base_every));
    (dir, archive, site)
}

pub fn sorted_files(dir: &Path) -> Vec<PathBuf> {
    let mut files = twinrun_files::list(dir).unwrap();
    files.sort();
    files
}

#[test]
fn an_outage_holds_effects_back_and_nothing_else_until_the_archive_is_given_up() {
    let (dir, archive, mut site) = start("24h");
    await_archive(&site);
    let log: Value = site.run("audit --json").parse().unwrap();
    let actions = log["records"].as_array().unwrap().iter().map(|it| &it["action"]);
    assert_eq!(Vec::from_iter(actions), ["archive.start"]);
    let away = dir.path().join("away");
    let pay_in_vain = |site: &Site, key: &str| {
        let paid = site.payouts();
        site.invoke("account/a payout", key, payout(1));
        site.invoke("account/a transfer", &format!("{key}!"), json!({"to": "b", "amount": 1}));
        eventually("it waits", || status(site)["effects"]["bank"]["waiting"]["archive"] == 1);
        eventually("there is a warning", || site.run("status").contains("warning: the archive"));
        assert_eq!(site.payouts(), paid);
    };
    site.fund("a", 100);
    await_archive(&site);
    fs::rename(&archive, &away).unwrap();
    // A write that was under way may have made the folder again.
    eventually("a file is in its place", || {
        _ = fs::remove_dir_all(&archive);
        fs::write(&archive, "").is_ok()
    });
    pay_in_vain(&site, "first");
    eventually("the alert is raised", || has_metric(&site, "keeper-0", "twinrun_archive_behind 1"));
    fs::remove_file(&archive).unwrap();
    fs::rename(&away, &archive).unwrap();
    eventually("it is paid", || site.payouts() == 1 && site.export().all("effect").is_empty());

    give_keepers(&mut site, None);
    restart_keepers_in_turn(&mut site);
    pay_in_vain(&site, "second");
    site.give_up_archive();
    site.run("service resume *");
    eventually("it is paid", || site.export().all("effect").is_empty());
}

#[test]
fn a_restore_to_an_earlier_time_lists_what_came_later_and_never_sends_it_again() {
    let (dir, archive, mut old) = start("300ms");
    let calls = [
        ("account/a payout", "later", payout(1)),
        ("specimen/s wire_later", "by a timer", json!(3)),
        ("account/b payout_now", "inline", payout(2)),
    ];
    let repeat_all = |site: &Site| {
        calls
            .iter()
            .for_each(|(target, key, input)| site.repeat_in_vain(target, key, input.clone()))
    };
    ["a", "b"].iter().for_each(|account| old.fund(account, 100));
    let time = await_archive(&old);
    await_archive(&old);
    old.halve(1);
    calls.iter().for_each(|(target, key, input)| _ = old.invoke(target, key, input.clone()));
    eventually("all are paid", || old.payouts() == 3);
    let timeline = sorted_files(&archive).remove(0);
    eventually("there are more bases", || sorted_files(&timeline.join("bases")).len() > 2);

    restore(&archive, &dir.path().join("copy"), &["--copy", "--until", &time]).unwrap();
    let refused = restore(&archive, &dir.path().join("copy"), &["--replaces"]).unwrap_err();
    assert!(refused.contains("is not empty"), "{refused}");
    let flags = ["--replaces", "--until", "2001-01-01T00:00:00Z"];
    let refused = restore(&archive, &dir.path().join("new"), &flags).unwrap_err();
    assert!(refused.contains("no such cut"), "{refused}");
    await_archive(&old);

    let report =
        restore(&archive, &dir.path().join("new"), &["--replaces", "--until", &time]).unwrap();
    let later = report["later_effects"].as_array().unwrap().iter();
    let mut keys =
        [later.map(|it| it["key"].as_str().unwrap().into()).collect(), old.payout_keys()];
    keys.iter_mut().for_each(|keys| keys.sort());
    assert_eq!(keys[0], keys[1]);
    let mut stopped = 0;
    eventually("the old keepers stop", || {
        stopped += old.cluster.reap().len();
        stopped == 3
    });

    // Repeats that come only once the service runs do not run either.
    restore(&archive, &dir.path().join("late"), &["--replaces", "--until", &time]).unwrap();
    let late = Site::start(&dir.path().join("late"), |_| {});
    for key in &keys[0] {
        late.run(&format!("effects settle {key} --performed true --close --by test"));
    }
    resume_bank(&late).unwrap();
    repeat_all(&late);
    assert_eq!((late.payouts(), late.effect_keys("settled").len()), (0, 3));
    drop(late);

    let new = Site::start(&dir.path().join("new"), archived(&archive, "24h"));
    repeat_all(&new);
    for key in &keys[0] {
        resume_bank(&new).unwrap_err();
        new.run(&format!("effects settle {key} --performed true --close --by test"));
    }
    resume_bank(&new).unwrap();
    new.invoke("account/a payout", "new", payout(4));
    eventually("the new one is paid", || new.export().all("effect").len() == 3);
    assert_eq!(new.effect_keys("settled").len(), 3);
    assert_eq!(new.payouts(), 1);
    let refused = restore(&archive, &dir.path().join("third"), &["--copy"]).unwrap_err();
    assert!(refused.contains("several timelines"), "{refused}");
    let id = timeline.file_name().unwrap().to_str().unwrap();
    restore(&archive, &dir.path().join("third"), &["--copy", "--timeline", id]).unwrap();
}

fn resume_bank(site: &Site) -> Result<String, String> {
    site.try_run(&[&"service", &"resume", &"bank"])
}

/// The other input stands for a handler that picks its payee by a state which the restore has changed.
#[test]
fn a_later_payout_is_not_sent_again_when_its_calls_repeat_makes_it_on_another_entity() {
    let (dir, archive, old) = start("24h");
    let time = await_archive(&old);
    old.invoke("specimen/payer give", "rent", json!([["first", "everything"]]));
    eventually("it is paid", || old.payouts() == 1);
    let paid = old.payout_keys().remove(0);
    drop(old);
    restore(&archive, &dir.path().join("new"), &["--replaces", "--until", &time]).unwrap();

    let new = Site::start(&dir.path().join("new"), |_| {});
    new.run(&format!("effects settle {paid} --performed true --close --by test"));
    resume_bank(&new).unwrap();
    new.repeat_in_vain("specimen/payer give", "rent", json!([["second", "everything"]]));
    assert_eq!(new.payouts(), 0);
    new.invoke("specimen/payer give", "tax", json!([["second", "everything"]]));
    eventually("a new one is paid", || new.payouts() == 1);
}

#[test]
fn a_later_payout_is_not_sent_again_when_another_call_leads_to_it() {
    let (dir, archive, old) = start("24h");
    old.fund("a", 100);
    let time = await_archive(&old);
    await_archive(&old);
    old.invoke("specimen/s wire_later", "ann's call", json!(3));
    old.invoke("account/a payout", "sweep", payout(1));
    eventually("they are paid", || old.payouts() == 2);
    drop(old);
    restore(&archive, &dir.path().join("new"), &["--replaces", "--until", &time]).unwrap();

    let new = Site::start(&dir.path().join("new"), |_| {});
    let keys_in = |state| new.effect_keys(state);
    for other in ["*", "unheard-of"] {
        let refused = new.try_run(&[&"service", &"resume", &other]).unwrap_err();
        assert!(refused.contains("the books lack"), "{refused}");
    }
    new.invoke("specimen/s wire_later", "bob's call", json!(3));
    new.invoke("specimen/t wire_later", "on another entity", json!(3));
    new.repeat_in_vain("account/a payout", "sweep", payout(2));
    new.invoke("account/a payout", "another sweep", payout(2));
    eventually("all three are unknown", || {
        assert_eq!(new.payouts(), 0);
        keys_in("unknown").len() == 3
    });
    let unbooked = keys_in("conflict");
    assert_eq!(unbooked.len(), 2);
    for (key, performed) in unbooked.iter().zip([true, false]) {
        let refused = resume_bank(&new).unwrap_err();
        assert!(refused.contains("the books lack"), "{refused}");
        new.run(&format!("effects settle {key} --performed {performed} --close --by test"));
    }
    resume_bank(&new).unwrap();
    new.repeat_in_vain("specimen/s wire_later", "ann's call", json!(3));
    new.invoke("account/a payout", "new", payout(4));
    eventually("only the new one is paid", || keys_in("unknown").len() == 3 && new.payouts() == 1);
}

#[test]
fn a_timeline_that_is_replaced_twice_lists_what_its_first_replacement_paid() {
    let (dir, archive, old) = start("24h");
    old.fund("a", 100);
    await_archive(&old);
    drop(old);
    let ids = || {
        let id = |it: &PathBuf| it.file_name().unwrap().to_str().unwrap().to_owned();
        Vec::from_iter(sorted_files(&archive).iter().map(id))
    };
    let replace = |id: &str, folder: &str| {
        restore(&archive, &dir.path().join(folder), &["--replaces", "--timeline", id])
    };
    let original = ids().remove(0);
    replace(&original, "first").unwrap();
    let first = Site::start(&dir.path().join("first"), archived(&archive, "24h"));
    first.run("service resume *");
    await_archive(&first);
    first.invoke("account/a payout", "between", payout(1));
    eventually("it is paid", || first.payouts() == 1);

    let successor = ids().into_iter().find(|it| *it != original).unwrap();
    let refused = replace(&original, "second").unwrap_err();
    assert!(refused.contains(&format!("--timeline {successor}")), "{refused}");
    replace(&successor, "unused").unwrap();
    let report = replace(&original, "second").unwrap();
    assert_eq!(report["later_effects"][0]["key"], first.payout_keys()[0]);
}

#[test]
fn a_keeper_that_sees_an_empty_folder_begins_no_archive_of_its_own() {
    let dir = TempDir::new().unwrap();
    let mut site = Site::start(&dir.path().join("old"), |_| {});
    let unmounted = dir.path().join("unmounted");
    fs::create_dir(&unmounted).unwrap();
    let mut keeper = site.cluster.manifest().node("keeper-2").unwrap().clone();
    keeper.argv.push(format!("--archive={}", unmounted.display()));
    site.cluster.set_command(&keeper.name, &keeper.argv);
    site.cluster.restart(&keeper.name).unwrap();
    eventually("it says why", || {
        assert!(
            sorted_files(&unmounted)
                .iter()
                .all(|it| !twinrun_files::exists(&it.join("cuts")).unwrap())
        );
        fs::read_to_string(&keeper.log).unwrap().contains("only 1 of 3 keepers")
    });
}

#[test]
fn a_damaged_heartbeat_and_a_refused_restore_do_not_stop_the_cluster() {
    let (dir, archive, mut site) = start("24h");
    await_archive(&site);
    let timeline = sorted_files(&archive).remove(0);
    for base in sorted_files(&timeline.join("bases")) {
        fs::write(base.join("manifest"), "").unwrap();
    }
    let refused = restore(&archive, &dir.path().join("new"), &["--replaces"]).unwrap_err();
    assert!(refused.contains("is damaged"), "{refused}");
    // One of them is the archiver.
    for keeper in ["keeper-0", "keeper-1", "keeper-2"] {
        site.cluster.wait_until_ready().unwrap();
        site.cluster.kill(keeper).unwrap();
        fs::write(timeline.join("heartbeat"), "").unwrap();
        await_archive(&site);
        site.cluster.restart(keeper).unwrap();
    }
}

pub fn force_a_recovery(site: &mut Site, disks: &Path) {
    lose_two_disks_and_a_keeper(site, disks);
    eventually("the recovery has ended", || {
        _ = site.try_run(&[&"recover", &"--gone=keeper-0", &"--accept-data-loss"]);
        has_recovery_ended(site)
    });
    site.accept_undated_keys();
    site.cluster.restart("keeper-0").unwrap();
}

#[test]
fn a_forced_recovery_gets_a_new_base_and_effects_are_listed_across_the_gap() {
    let (dir, archive, mut site) = start("24h");
    // Every commit now needs the keeper that will survive, so the recovery forgets none.
    site.cluster.kill("keeper-0").unwrap();
    site.fund("a", 100);
    let time = await_archive(&site);
    site.invoke("account/a payout", "before", payout(1));
    eventually("it is paid", || site.payouts() == 1 && site.export().all("effect").is_empty());
    // No cut has a claim for this one, but nor would an outdated copy of the archive if it had been sent.
    site.run("service pause bank");
    site.invoke("account/a payout", "open", payout(1));
    force_a_recovery(&mut site, &dir.path().join("old"));
    site.run("service resume bank");
    site.fund("b", 100);
    site.invoke("account/b payout", "after", payout(1));
    eventually("only the new one is paid", || {
        site.export().all("effect").iter().map(|it| &it["state"]).eq(["unknown"])
    });
    assert_eq!(
        Vec::from_iter(site.payout_references().into_iter().map(|it| it.1)),
        ["before", "after"]
    );
    assert!(sorted_files(&sorted_files(&archive)[0].join("bases")).len() > 1);

    let report = restore(&archive, &dir.path().join("new"), &["--copy", "--until", &time]).unwrap();
    let later = report["later_effects"].as_array().unwrap().iter();
    assert_eq!(Vec::from_iter(later.map(|it| &it["idempotency_key"])), ["before", "open", "after"]);
}

/// A claim can be held from before a base until after it, so the log need not show that it was used.
#[test]
fn a_payout_that_is_open_in_the_base_after_a_gap_is_listed_without_a_later_claim() {
    let (dir, archive, mut site) = start("24h");
    site.cluster.kill("keeper-0").unwrap();
    site.run("service pause bank");
    let time = await_archive(&site);
    let (identity, away) = (sorted_files(&archive)[0].join("identity"), dir.path().join("away"));
    fs::rename(&identity, &away).unwrap();
    force_a_recovery(&mut site, &dir.path().join("old"));
    site.invoke("specimen/s wire_later", "in the gap", json!(1));
    eventually("it is issued", || site.export().all("effect").len() == 1);
    fs::rename(&away, &identity).unwrap();
    await_archive(&site);
    let key = site.export().all("effect")[0]["key"].as_str().unwrap().to_owned();
    site.invoke("specimen/s wire_reported", "webhook", json!(key));
    eventually("it has ended", || site.export().all("effect").is_empty());
    await_archive(&site);

    let report = restore(&archive, &dir.path().join("new"), &["--copy", "--until", &time]).unwrap();
    assert_eq!(report["later_effects"][0]["key"], key);
}

/// Also gives two keepers without which shard 0 is down, and a funded account that can do without them.
fn start_five_keepers() -> (TempDir, PathBuf, Site, Vec<String>, String) {
    let dir = TempDir::new().unwrap();
    let archive = dir.path().join("archive");
    fs::create_dir(&archive).unwrap();
    let site = Site::start(&dir.path().join("old"), |options| {
        (options.keepers, options.shards) = (5, Some(5));
        archived(&archive, "24h")(options)
    });
    let view = site.runtime.block_on(site.client.admin().directory_view()).unwrap();
    let dead = Vec::from_iter(view.replicas(ShardId(0)).take(2));
    let survives = |account: &String| {
        let shard = view.shard_of(&format!("account/{account}").parse().unwrap());
        view.replicas(shard).filter(|it| dead.contains(it)).count() < 2
    };
    let account = (0..100).map(|it| it.to_string()).find(survives).unwrap();
    site.fund(&account, 100);
    await_archive(&site);
    (dir, archive, site, dead.iter().map(|it| view.name_of(*it).to_string()).collect(), account)
}

#[test]
fn an_outdated_copy_is_refused_also_while_the_shard_that_logs_the_cuts_is_down() {
    let (dir, archive, mut site, dead, account) = start_five_keepers();
    let timeline = sorted_files(&archive).remove(0);
    let cuts = || {
        let folders = sorted_files(&timeline.join("cuts/000000"));
        let files = folders.iter().flat_map(|it| sorted_files(it));
        // The others are still being written.
        Vec::from_iter(files.filter(|it| it.file_name().unwrap().len() == 3))
    };
    let await_warning = |site: &Site, cause: &str| {
        let nodes = site.cluster.manifest().nodes.iter();
        for keeper in nodes.filter(|it| it.name.starts_with("keeper") && !dead.contains(&it.name)) {
            eventually("each keeper says why it adds no cut", || {
                assert_eq!(site.payouts(), 0);
                fs::read_to_string(&keeper.log).unwrap().contains(cause)
            });
        }
    };
    let copied = cuts().len();
    await_archive(&site);
    let [identity, hidden] = [&*timeline, dir.path()].map(|it| it.join("identity"));
    fs::rename(&identity, &hidden).unwrap();
    dead.iter().for_each(|keeper| site.cluster.kill(keeper).unwrap());
    await_warning(&site, "/identity/");
    site.invoke(&format!("account/{account} payout"), "meanwhile", payout(1));

    let later = cuts().into_iter().enumerate().skip(copied);
    let later = Vec::from_iter(later.map(|(nth, cut)| (cut, dir.path().join(nth.to_string()))));
    later.iter().for_each(|(cut, away)| fs::rename(cut, away).unwrap());
    fs::rename(&hidden, &identity).unwrap();
    await_warning(&site, "this is an outdated copy");
    // Backwards, so that no keeper adds a cut before all are there.
    later.iter().rev().for_each(|(cut, away)| fs::rename(away, cut).unwrap());
    eventually("it is paid", || site.payouts() == 1);
}

#[test]
fn a_shard_that_is_down_holds_no_other_shards_effects_and_a_restore_lists_those() {
    let (dir, archive, mut site, dead, account) = start_five_keepers();
    dead.iter().for_each(|keeper| site.cluster.kill(keeper).unwrap());
    // A whole cut that was under way could still take in the payout.
    eventually("the cuts are partial", || {
        let mut logs = site.cluster.manifest().nodes.iter().map(|it| fs::read_to_string(&it.log));
        logs.any(|log| log.unwrap().contains("only partial cuts"))
    });
    site.invoke(&format!("account/{account} payout"), "meanwhile", payout(1));
    eventually("it is paid", || site.payouts() == 1);
    let report = restore(&archive, &dir.path().join("during"), &["--copy"]).unwrap();
    assert_eq!(report["later_effects"][0]["key"], site.payout_keys()[0]);

    dead.iter().for_each(|keeper| site.cluster.restart(keeper).unwrap());
    site.cluster.wait_until_ready().unwrap();
    await_archive(&site);
    let after = restore(&archive, &dir.path().join("after"), &["--copy"]).unwrap();
    assert!(after["ids"].as_u64() > report["ids"].as_u64(), "{after}");
    assert_eq!((&after["later_effects"], site.payouts()), (&json!([]), 1));
}

#[test]
#[should_panic(expected = "it waits for the shards that have no leader")]
fn known_issue_after_a_full_stop_a_shard_that_is_down_holds_no_other_shards_effects() {
    let (_dir, _, mut site, dead, _) = start_five_keepers();
    // After a full stop, a shard needs all three of its keepers.
    let view = site.runtime.block_on(site.client.admin().directory_view()).unwrap();
    let keeps_all = |account: &String| {
        let shard = view.shard_of(&format!("account/{account}").parse().unwrap());
        view.replicas(shard).all(|it| !dead.contains(&view.name_of(it).to_string()))
    };
    let account = (100..200).map(|it| it.to_string()).find(keeps_all).unwrap();
    site.fund(&account, 100);
    let keepers = Vec::from_iter((0..5).map(|nth| format!("keeper-{nth}")));
    keepers.iter().for_each(|keeper| site.cluster.kill(keeper).unwrap());
    keepers.iter().filter(|it| !dead.contains(it)).for_each(|it| site.cluster.restart(it).unwrap());
    site.invoke(&format!("account/{account} payout"), "meanwhile", payout(1));
    // Partial cuts begin after 3 s. A slow host cannot make this test pass, as the payout never leaves.
    std::thread::sleep(std::time::Duration::from_secs(8));
    let paid_meanwhile = site.payouts();
    dead.iter().for_each(|keeper| site.cluster.restart(keeper).unwrap());
    eventually("it is paid in the end", || site.payouts() == 1);
    assert_eq!(paid_meanwhile, 1, "it waits for the shards that have no leader");
}

#[test]
fn a_damaged_missing_or_foreign_object_is_refused_by_name() {
    let (dir, archive, site) = start("24h");
    let time = await_archive(&site);
    await_archive(&site);
    (0..32).for_each(|account| site.fund(&account.to_string(), 1));
    await_archive(&site);
    drop(site);

    let (timeline, new) = (sorted_files(&archive).remove(0), dir.path().join("new"));
    let whole = |dir: &Path| {
        let files = sorted_files(dir).into_iter();
        files.filter(|it| !it.to_str().unwrap().contains('#')).collect::<Vec<_>>()
    };
    let cuts = whole(&timeline.join("cuts/000000/000"));
    // Keepers that have competed for a cut leave objects that no cut names, so all of a kind are spoilt.
    let parts = whole(&timeline.join("bases")).iter().flat_map(|it| whole(&it.join("1"))).collect();
    for objects in [vec![cuts[cuts.len() - 2].clone()], parts, whole(&timeline.join("log/2"))] {
        let intact: Vec<_> = objects.iter().map(|it| (it, fs::read(it).unwrap())).collect();
        for verdict in ["is damaged", "is foreign", "is missing"] {
            for (object, content) in &intact {
                match verdict {
                    "is damaged" => fs::write(object, &content[1..]).unwrap(),
                    "is foreign" => fs::write(object, fs::read(&cuts[0]).unwrap()).unwrap(),
                    _ => fs::remove_file(object).unwrap(),
                }
            }
            let refused = restore(&archive, &new, &["--copy"]).unwrap_err();
            let is_named = |it: &PathBuf| refused.contains(&format!("{} {verdict}", it.display()));
            assert!(objects.iter().any(is_named), "{refused}");
        }
        intact.iter().for_each(|(object, content)| fs::write(object, content).unwrap());
    }
    assert_eq!(restore(&archive, &new, &["--copy"]).unwrap()["entities"], 32);

    fs::remove_file(&cuts[cuts.len() - 2]).unwrap();
    let earlier = dir.path().join("earlier");
    let refused = restore(&archive, &earlier, &["--copy", "--until", &time]).unwrap_err();
    assert!(refused.contains("--ignore-later"), "{refused}");
    let report =
        restore(&archive, &earlier, &["--copy", "--until", &time, "--ignore-later"]).unwrap();
    assert_eq!([&report["entities"], &report["later_effects"]], [&json!(0), &Value::Null]);
}

#[test]
fn a_restore_gets_past_a_damaged_base_and_last_cut_and_hides_no_payout() {
    let (dir, archive, site) = start("300ms");
    site.fund("a", 100);
    let before = await_archive(&site);
    let timeline = sorted_files(&archive).remove(0);
    let manifests = || {
        let bases = sorted_files(&timeline.join("bases")).into_iter();
        Vec::from_iter(bases.map(|it| it.join("manifest")).filter(|it| fs::metadata(it).is_ok()))
    };
    eventually("there are more bases", || manifests().len() > 2);
    site.invoke("account/a payout", "last", payout(1));
    eventually("it is paid", || site.payouts() == 1);
    let paid = site.payout_keys().remove(0);
    drop(site);

    let mut folders = (0..).map(|nth: u32| dir.path().join(nth.to_string()));
    let mut restore_as = |kind| restore(&archive, &folders.next().unwrap(), &[kind]).unwrap();
    let whole = restore_as("--copy");
    // The last of them may be newer than the last cut.
    manifests().iter().rev().take(2).for_each(|it| fs::write(it, "").unwrap());
    assert_eq!(restore_as("--copy"), whole);
    let earlier = restore(&archive, &dir.path().join("earlier"), &["--copy", "--until", &before]);
    assert_eq!(earlier.unwrap()["later_effects"][0]["key"], paid);

    // The archive is cut back until its last cut is the one that released the payout.
    let mut cuts = sorted_files(&timeline.join("cuts/000000/000"));
    cuts.retain(|it| !it.to_str().unwrap().contains('#'));
    while let Some(last) = cuts.pop() {
        fs::write(&last, "damaged").unwrap();
        if restore_as("--copy")["ids"] != whole["ids"] {
            break;
        }
        fs::remove_file(last).unwrap();
    }
    let report = restore_as("--replaces");
    assert_eq!(report["later_effects"][0]["key"], paid);
    assert_eq!(restore_as("--replaces"), report, "the next keeper gets the same");
}
