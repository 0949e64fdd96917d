//! Keepers whose data directories are not where they were written.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use twinrun_local::{Cluster, Options};

use crate::copies::{KEEPERS, deposit_everywhere, restart_keepers};
use crate::support::{
    Http, Traffic, copy_folder, copy_unnoticed, data_dir, eventually, free_address,
    options_in_turn, run_with, small_cluster, twinrun,
};

/// Puts a copy in the place of a keeper's data directory, and returns where the original now is.
fn swap_for_copy(cluster: &mut Cluster, keeper: &str) -> PathBuf {
    cluster.kill(keeper).unwrap();
    let disk = data_dir(cluster, keeper);
    let original = disk.with_extension("original");
    fs::rename(&disk, &original).unwrap();
    copy_folder(&original, &disk);
    original
}

fn await_refusal(http: &Http, why: &str) {
    eventually(why, || {
        let (status, body) = http.get("/healthz");
        status == 503 && body.to_string().contains(why)
    });
}

fn assert_none_starts(cluster: &Cluster, why: &str) {
    for http in KEEPERS.map(|keeper| Http::of(cluster.manifest(), keeper)) {
        await_refusal(&http, why);
        let (status, body) = http.deposit("a", "misrouted");
        assert!(status == 503 && body.to_string().contains(why), "{body}");
    }
}

fn call_all_moved_and_recover(cluster: &mut Cluster, dir: &Path) {
    let run = |args: &[&str]| twinrun(dir, &[args, &["--cluster", "."]].concat());
    run(&[&["disk", "moved"], &KEEPERS[..]].concat()).unwrap();
    let read = run(&["get", "account/a", "--wait", "5"]);
    assert!(read.as_ref().is_err_and(|it| it.contains("leader")), "the copies serve: {read:?}");
    eventually("the status asks for a recovery", || {
        run(&["status"]).unwrap_or_else(|it| it).contains("twinrun recover")
    });
    eventually("it has ended", || run(&["recover", "--accept-data-loss"]).is_ok());
    cluster.wait_until_ready().unwrap();
    run(&["retention", "--undated-keys", "accept"]).unwrap();
}

#[test]
fn copies_of_every_disk_answer_nobody_until_an_operator_says_that_they_have_moved() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let http = Http::of(cluster.manifest(), "keeper-0");
    let run = |args: &[&str]| twinrun(dir.path(), &[args, &["--cluster", "."]].concat());
    deposit_everywhere(&http, "before", 1);
    KEEPERS.iter().for_each(|keeper| _ = swap_for_copy(&mut cluster, keeper));
    restart_keepers(&mut cluster);
    assert_none_starts(&cluster, "another folder");
    assert!(run(&["status"]).unwrap_err().contains("twinrun disk moved keeper-1"));

    let as_reader = ["disk", "moved", "keeper-0", "--token-file", "config/tokens/read.token"];
    assert!(run(&as_reader).unwrap_err().contains("admin scope"));
    let misspelt = run(&["disk", "moved", "keeper-0", "keeper-9", "--wait", "0"]);
    assert!(misspelt.unwrap_err().contains("no seed answers as keeper-"));
    assert!(run(&["disk", "copied", "saved"]).unwrap_err().contains("twinrun init"));
    assert_none_starts(&cluster, "another folder");

    call_all_moved_and_recover(&mut cluster, dir.path());
    assert!(run(&["service", "list"]).unwrap().contains("paused"));
    restart_keepers(&mut cluster);
    cluster.wait_until_ready().unwrap();
    deposit_everywhere(&http, "after", 2);
}

#[test]
fn workers_that_have_all_restarted_still_shut_out_the_originals_of_moved_disks() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let run = |args: &[&str]| twinrun(dir.path(), &[args, &["--cluster", "."]].concat());
    let originals = KEEPERS.map(|keeper| swap_for_copy(&mut cluster, keeper));
    restart_keepers(&mut cluster);
    assert_none_starts(&cluster, "another folder");
    call_all_moved_and_recover(&mut cluster, dir.path());

    let workers = Vec::from_iter(cluster.manifest().workers().map(|it| it.name.clone()));
    for worker in &workers {
        let credentials = cluster.manifest().node(worker).unwrap().argv.iter();
        let credentials = credentials.skip_while(|it| *it != "--credentials").nth(1).unwrap();
        let file = Path::new(credentials).with_file_name(format!("{worker}.fences"));
        eventually("the worker saves its fences", || fs::read(&file).is_ok());
    }
    for (keeper, original) in KEEPERS.iter().zip(originals) {
        cluster.kill(keeper).unwrap();
        let disk = data_dir(&cluster, keeper);
        fs::remove_dir_all(&disk).unwrap();
        fs::rename(original, disk).unwrap();
    }
    workers.iter().for_each(|worker| cluster.kill(worker).unwrap());
    workers.iter().for_each(|worker| cluster.restart(worker).unwrap());
    restart_keepers(&mut cluster);
    eventually("the originals are shut out", || {
        run(&["status"]).unwrap_or_else(|it| it).contains("went on without this disk")
    });
}

fn damage_home(cluster: &Cluster, keeper: &str) {
    fs::write(data_dir(cluster, keeper).join("home"), "damaged").unwrap();
}

#[test]
fn a_disk_whose_home_is_damaged_is_admitted_like_a_copy() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let http = Http::of(cluster.manifest(), "keeper-0");
    deposit_everywhere(&http, "before", 1);
    for keeper in KEEPERS {
        swap_for_copy(&mut cluster, keeper);
        damage_home(&cluster, keeper);
    }
    restart_keepers(&mut cluster);
    eventually("it waits", || {
        let (status, body) = http.get("/healthz");
        assert_ne!(status, 200, "the copies serve");
        body.to_string().contains("has not started")
    });
    assert_none_starts(&cluster, "`home` is damaged");
    call_all_moved_and_recover(&mut cluster, dir.path());
    restart_keepers(&mut cluster);
    cluster.wait_until_ready().unwrap();
    deposit_everywhere(&http, "after", 2);

    // Beside running peers, it needs no operator.
    cluster.kill("keeper-2").unwrap();
    damage_home(&cluster, "keeper-2");
    cluster.restart("keeper-2").unwrap();
    cluster.wait_until_ready().unwrap();
    deposit_everywhere(&Http::of(cluster.manifest(), "keeper-2"), "admitted", 3);
}

#[test]
fn disks_that_are_moved_one_at_a_time_need_no_operator() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let http = Http::of(cluster.manifest(), "keeper-0");
    deposit_everywhere(&http, "before", 1);
    let traffic = Traffic::start(&http);
    for keeper in &KEEPERS[1..] {
        swap_for_copy(&mut cluster, keeper);
        cluster.restart(keeper).unwrap();
        cluster.wait_until_ready().unwrap();
    }
    traffic.assert_undisturbed();

    // After a full stop, no shard can elect a leader without the moved disk's vote.
    KEEPERS.iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    swap_for_copy(&mut cluster, "keeper-0");
    restart_keepers(&mut cluster);
    cluster.wait_until_ready().unwrap();
    deposit_everywhere(&http, "after", 2);
}

#[test]
fn a_copy_waits_for_a_silent_peer_and_for_as_long_as_its_original_runs() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let run = |args: &[&str]| twinrun(dir.path(), &[args, &["--cluster", "."]].concat());
    cluster.kill("keeper-2").unwrap();
    let (original, copy) = (swap_for_copy(&mut cluster, "keeper-1"), dir.path().join("copy"));
    cluster.restart("keeper-1").unwrap();
    eventually("status says what it waits for", || {
        run(&["status"]).is_ok_and(|it| it.contains("it waits for keeper-2 to answer"))
    });
    cluster.restart("keeper-2").unwrap();
    cluster.wait_until_ready().unwrap();

    copy_folder(&original, &copy);
    let twin = cluster.start_twin("keeper-1", &copy).unwrap();
    let http = Http::of(cluster.manifest(), "keeper-1");
    await_refusal(&http.at(&twin.http), "the original keeper-1 has answered");
    deposit_everywhere(&http, "beside", 1);
}

#[test]
fn copies_become_a_cluster_of_their_own_with_its_services_paused() {
    let dir = tempfile::tempdir().unwrap();
    let [production, drill, restored] = ["one", "two", "three"].map(|it| dir.path().join(it));
    let mut original = small_cluster(&production);
    let http = Http::of(original.manifest(), "keeper-0");
    deposit_everywhere(&http, "before", 1);
    KEEPERS.iter().for_each(|keeper| original.kill(keeper).unwrap());
    fs::create_dir(&drill).unwrap();
    KEEPERS.iter().for_each(|keeper| copy_folder(&production.join(keeper), &drill.join(keeper)));
    restart_keepers(&mut original);

    let copies = Cluster::launch(Options { workers: 3, ..options_in_turn(&drill) }).unwrap();
    let seeds = copies.manifest().seeds.join(",");
    let run = |args: &[&str]| {
        let access = ["--ca", "config/ca.pem", "--token-file", "config/tokens/admin.token"];
        twinrun(&drill, &[args, &access, &["--seed", &seeds]].concat())
    };
    assert_none_starts(&copies, "twinrun disk copied");
    assert!(run(&["disk", "moved", "keeper-0"]).unwrap_err().contains("another cluster"));
    run(&["disk", "copied", "first", "--wait", "120"]).unwrap();
    let deposit = ["invoke", "account/a", "deposit", r#"{"amount":1}"#, "--wait", "1", "--json"];
    let refusal = run(&deposit).unwrap_err();
    assert!(!refusal.contains("Usage"), "{refusal}");
    let unchecked = run(&["backup", "unchecked"]).unwrap_err();
    assert!(unchecked.contains("save them with `twinrun disk copied`"), "{unchecked}");
    run(&["disk", "copied", "saved", "--wait", "120"]).unwrap();
    drop(copies);

    twinrun(&drill, &["restore", "--copy", "saved", "--dir", restored.to_str().unwrap()]).unwrap();
    let rehearsal = Options { workers: 6, ..options_in_turn(&restored) };
    let rehearsal = Cluster::start(rehearsal).unwrap();
    deposit_everywhere(&Http::of(rehearsal.manifest(), "keeper-0"), "rehearsed", 2);
    assert!(twinrun(&restored, &["service", "--cluster", ".", "list"]).unwrap().contains("paused"));
    original.wait_until_ready().unwrap();
    deposit_everywhere(&http, "after", 2);

    let _stray = original.start_twin("keeper-0", &drill.join("keeper-0")).unwrap();
    let log = original.manifest().node("keeper-0").unwrap().log.with_extension("twin.log");
    eventually("it is refused", || fs::read_to_string(&log).unwrap().contains("must never join"));
}

/// The founding view lists each founder on a machine of its own name, so all of these have moved.
#[test]
fn a_cluster_is_founded_on_machines_that_are_not_named_after_their_keepers() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { workers: 3, ..options_in_turn(dir.path()) };
    let mut cluster = Cluster::launch(options).unwrap();
    for keeper in KEEPERS {
        cluster.set_machine(keeper, &format!("host-of-{keeper}")).unwrap();
    }
    restart_keepers(&mut cluster);
    cluster.wait_until_ready().unwrap();
    deposit_everywhere(&Http::of(cluster.manifest(), "keeper-0"), "first", 1);
}

/// This is all that differs on a copy of a volume that has no serial number.
#[test]
fn no_keeper_starts_if_each_machine_id_file_has_changed() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("machine");
    fs::write(&file, "one").unwrap();
    let keeper_args = vec!["--machine-id-file".into(), file.to_str().unwrap().into()];
    let options = Options { workers: 3, keeper_args, ..options_in_turn(dir.path()) };
    let mut cluster = Cluster::start(options).unwrap();
    assert!(Http::of(cluster.manifest(), "keeper-0").get("/healthz").1["disk"].is_null());
    fs::write(&file, "another").unwrap();
    restart_keepers(&mut cluster);
    assert_none_starts(&cluster, "--machine-id-file has changed");
}

#[test]
fn no_keeper_starts_if_each_has_lost_the_record_of_its_home() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    for keeper in KEEPERS {
        cluster.kill(keeper).unwrap();
        fs::remove_file(data_dir(&cluster, keeper).join("home")).unwrap();
    }
    restart_keepers(&mut cluster);
    assert_none_starts(&cluster, "`home` is missing");
}

#[test]
#[cfg(target_os = "linux")]
fn copies_that_pass_for_the_originals_start_no_cluster_at_other_addresses() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let manifest = cluster.manifest().clone();
    KEEPERS.iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    let addresses = KEEPERS.map(|_| free_address().replace("127.0.0.1", "127.0.0.2"));
    let start = |(keeper, address): (&str, &String)| {
        let (copy, http) = (dir.path().join(format!("copy-of-{keeper}")), free_address());
        copy_unnoticed(&data_dir(&cluster, keeper), &copy);
        let flags = [
            ("--data-dir", copy.to_str().unwrap()),
            ("--listen", address),
            ("--advertise", address),
            ("--http", &http),
            ("--seed", &addresses.join(",")),
        ];
        let process = run_with(manifest.node(keeper).unwrap(), &flags);
        (process, Http::of(&manifest, keeper).at(&format!("http://{http}")))
    };
    let copies: Vec<_> = KEEPERS.into_iter().zip(&addresses).map(start).collect();
    copies.iter().for_each(|(_, http)| await_refusal(http, "it has a new address"));

    let moved = ["disk", "moved", "keeper-0", "--cluster", ".", "--seed", &addresses[0]];
    cluster.restart("keeper-0").unwrap();
    await_refusal(&copies[0].1, "the original keeper-0 has answered");
    assert!(twinrun(dir.path(), &moved).is_err());
    cluster.kill("keeper-0").unwrap();
    twinrun(dir.path(), &moved).unwrap();
    for (_, http) in &copies {
        eventually("it starts", || !http.get("/healthz").1.to_string().contains("has not started"));
    }
}

/// A file system image on a loop device, until this is dropped.
struct Mounted(PathBuf);

fn shell(dir: &Path, script: &str) {
    assert!(Command::new("sh").current_dir(dir).args(["-ec", script]).status().unwrap().success());
}

impl Mounted {
    fn new(dir: &Path, source: &str, at: &str) -> Self {
        shell(dir, &format!("mkdir -p {at}; mount {source} {at}"));
        Self(dir.join(at))
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[test]
#[ignore = "it needs root, to mount file systems"]
fn a_volume_starts_on_another_device_and_its_copy_does_not() {
    let dir = tempfile::tempdir().unwrap();
    let mount = |image: &str, at| Mounted::new(dir.path(), &format!("-o loop {image}"), at);
    shell(dir.path(), "truncate -s 4G original; mkfs.ext4 -q original");
    let volume = mount("original", "data");
    let mut cluster = small_cluster(&volume.0);
    let http = Http::of(cluster.manifest(), "keeper-0");
    deposit_everywhere(&http, "before", 1);
    assert!(http.get("/healthz").1["disk"].is_null());
    let options = Options { workers: 7, ..options_in_turn(&volume.0) };
    drop((cluster, volume));

    shell(dir.path(), "cp --sparse=always original snapshot; mv original moved");
    let volume = mount("snapshot", "data");
    cluster = Cluster::launch(options.clone()).unwrap();
    assert_none_starts(&cluster, "serial number");
    drop((cluster, volume));

    // The snapshot takes the device that the original had.
    let _mounts = [mount("snapshot", "elsewhere"), mount("moved", "data")];
    cluster = Cluster::start(options).unwrap();
    deposit_everywhere(&Http::of(cluster.manifest(), "keeper-0"), "after", 2);
    drop(cluster);

    let nameless = Mounted::new(dir.path(), "-t tmpfs none", "memory");
    let cluster = small_cluster(&nameless.0);
    let health = Http::of(cluster.manifest(), "keeper-0").get("/healthz").1.to_string();
    let status = twinrun(&nameless.0, &["status", "--cluster", "."]).unwrap();
    assert!([health, status].iter().all(|it| it.contains("no serial number")));
}
