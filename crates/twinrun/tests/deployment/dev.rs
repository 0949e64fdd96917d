use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, kill_process};
use twinrun_local::{Manifest, Signal};

use crate::support::{Http, Running, TWINRUN, eventually, run, twinrun};

/// Each start finds other ports.
fn dev(dir: &Path) -> (Running, Manifest) {
    crate::turns::await_turn();
    let file = dir.join("data/cluster.json");
    let _ = fs::remove_file(&file);
    let args = ["dev", "--dir", "data", "--port", "0", "--workers", "6", "--shards", "4"];
    let mut dev = run(Command::new(TWINRUN).current_dir(dir).args(args));
    eventually("cluster.json is written", || {
        assert_eq!(dev.0.try_wait().unwrap(), None);
        twinrun_files::exists(&file).unwrap()
    });
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    (dev, Manifest::read(file).unwrap())
}

fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A process that has exited has no command line, even before it is reaped.
fn is_running(pid: u32) -> bool {
    fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| !line.is_empty())
}

#[test]
fn a_second_start_resumes_the_data_and_no_node_outlives_either() {
    let dir = tempfile::tempdir().unwrap();
    let (mut first, manifest) = dev(dir.path());
    let (status, answer) = Http::of(&manifest, "keeper-0").deposit("alice", "1");
    assert_eq!(status, 200, "{answer}");
    let twice = twinrun(dir.path(), &["dev", "--dir", "data", "--port", "0"]).unwrap_err();
    assert!(twice.contains("already running"), "{twice}");
    signal(first.0.id(), Signal::TERM);
    assert!(first.0.wait().unwrap().success());
    assert!(!manifest.nodes.iter().any(|node| is_running(node.pid)));

    let reshaped = twinrun(dir.path(), &["dev", "--dir", "data", "--port", "0", "--copies", "2"]);
    assert!(reshaped.unwrap_err().contains("cannot change to 2 copies"));

    let (second, manifest) = dev(dir.path());
    let http = Http::of(&manifest, "keeper-1");
    assert_eq!(http.deposit("alice", "1"), (200, answer));
    assert_eq!(http.balance("alice"), 1);
    signal(manifest.node("worker-0").unwrap().pid, Signal::STOP);
    drop(second);
    eventually("the nodes die with dev", || !manifest.nodes.iter().any(|it| is_running(it.pid)));
}

#[test]
fn argv_starts_a_keeper_whose_data_is_gone_but_not_on_anothers() {
    let dir = tempfile::tempdir().unwrap();
    let (_dev, manifest) = dev(dir.path());
    let http = Http::of(&manifest, "keeper-2");
    assert_eq!(http.deposit("alice", "1").0, 200);
    let keeper = manifest.node("keeper-2").unwrap();
    let data_dir = keeper.data_dir.as_ref().unwrap();
    signal(keeper.pid, Signal::KILL);
    eventually("dev reaps it", || Path::new(&format!("/proc/{}", keeper.pid)).metadata().is_err());

    let neighbour = manifest.node("keeper-1").unwrap().data_dir.as_ref().unwrap();
    fs::copy(neighbour.join("owner"), data_dir.join("owner")).unwrap();
    let refusal = twinrun(Path::new("/"), &keeper.argv[1..]).unwrap_err();
    assert!(refusal.contains("holds the data of keeper-1"), "{refusal}");

    fs::remove_dir_all(data_dir).unwrap();
    let _again = run(Command::new(&keeper.argv[0]).args(&keeper.argv[1..]).current_dir("/"));
    eventually("it has caught up", || http.get("/healthz").0 == 200);
    // From here on nothing can be answered without the rebuilt keeper.
    signal(manifest.node("keeper-0").unwrap().pid, Signal::KILL);
    assert_eq!(http.balance("alice"), 1);
}

#[test]
fn bad_flags_name_their_cause() {
    let dir = tempfile::tempdir().unwrap();
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = format!("--port {}", taken.local_addr().unwrap().port());
    for (flags, cause) in [
        ("--keepers 2", "--keepers must be at least 3"),
        ("--workers 2 --port 0", "--workers must be at least 3"),
        ("--copies 4", "2..=3"),
        ("--shards 0 --port 0", "shards must be 1 to"),
        ("--port 65530", "cannot start at 65530"),
        (&taken, "is not free"),
        ("--app missing", "there is no program at missing"),
        ("--app /bin/false --port 0", "ended (exit status: 1)"),
        ("--service bank", "NAME=URL"),
    ] {
        let args: Vec<&str> =
            ["dev", "--dir", "data"].into_iter().chain(flags.split(' ')).collect();
        let complaint = twinrun(dir.path(), &args).unwrap_err();
        assert!(complaint.contains(cause), "{flags}: {complaint}");
    }
}
