//! `twinrun chaos` on real processes: a sound cluster passes, and a forged record does not.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use serde_json::Value;
use twinrun_local::Manifest;

const PROGRAM: &str = env!("CARGO_BIN_EXE_twinrun");

/// Light enough for two busy cores.
fn start(dir: &Path, flags: &str) -> Child {
    let mut command = Command::new(PROGRAM);
    command.args("chaos --json --seed 1 --rate 200 --accounts 200 --workers 8".split(' '));
    command.args(flags.split(' ')).arg("--dir").arg(dir).stdout(Stdio::piped()).spawn().unwrap()
}

fn finish(run: Child) -> (bool, Value) {
    let output = run.wait_with_output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    (output.status.success(), serde_json::from_str(text.lines().last().unwrap()).unwrap())
}

fn total(counts: &Value) -> u64 {
    counts.as_object().unwrap().values().filter_map(Value::as_u64).sum()
}

#[test]
fn every_promise_holds_under_faults() {
    let dir = tempfile::tempdir().unwrap();
    let (passed, report) = finish(start(dir.path(), "--seconds 14"));
    assert!(passed, "{report:#}");
    assert!(total(&report["process_faults"]) > 0, "{report:#}");
    assert!(total(&report["corruptions"]) > 0, "{report:#}");
    assert!(report["answers"]["committed"].as_u64() > Some(0), "{report:#}");
}

#[test]
fn atomic_payments_are_strictly_serializable_under_faults() {
    let dir = tempfile::tempdir().unwrap();
    let (passed, report) = finish(start(dir.path(), "--seconds 10 --atomic"));
    assert!(passed && total(&report["process_faults"]) > 0, "{report:#}");
    for count in ["atomic_payments", "reads_of_several", "feed_commits"] {
        assert!(report[count].as_u64() > Some(0), "{report:#}");
    }
}

#[test]
fn a_commit_that_no_caller_asked_for_is_a_violation() {
    let dir = tempfile::tempdir().unwrap();
    let run = start(dir.path(), "--seconds 6 --faults skew");
    let file = dir.path().join("cluster.json");
    for _ in 0..3000 {
        if Manifest::read(&file).is_ok() {
            break;
        }
        sleep(Duration::from_millis(20));
    }
    let mut deposit = Command::new(PROGRAM);
    deposit.args(["invoke", "account/a0", "deposit", r#"{"amount": 1}"#, "--cluster"]);
    assert!(deposit.arg(dir.path()).status().unwrap().success());

    let (passed, report) = finish(run);
    assert!(!passed && report["violations"].as_u64() > Some(0), "{report:#}");
    assert!(report["details"].to_string().contains("Books: account \\\"a0\\\""), "{report:#}");
}

#[test]
fn a_failed_sync_stops_its_keeper_and_loses_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let (passed, report) = finish(start(dir.path(), "--seconds 8 --faults failed-sync"));
    assert!(passed && total(&report["process_faults"]) >= 3, "{report:#}");
}

#[test]
fn a_misbehaving_bank_and_a_busy_operator_break_no_promise() {
    let dir = tempfile::tempdir().unwrap();
    let (passed, report) = finish(start(dir.path(), "--seconds 12 --faults bank,pause"));
    assert!(passed && report["other_faults"].to_string().contains("bank"), "{report:#}");
}

#[test]
fn every_promise_holds_while_a_keeper_runs_twice() {
    let dir = tempfile::tempdir().unwrap();
    let (passed, report) = finish(start(dir.path(), "--seconds 12 --faults twin"));
    assert!(passed && total(&report["process_faults"]) >= 1, "{report:#}");
}

#[test]
fn an_archive_breaks_no_promise_and_can_be_restored_after_faults() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--seconds 10 --archive --faults kill,pause,split,archive";
    let (passed, report) = finish(start(dir.path(), flags));
    assert!(passed && total(&report["process_faults"]) > 0, "{report:#}");
}

#[test]
fn dated_keys_expire_and_never_run_twice_under_faults() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--seconds 8 --dated-keys --faults kill,skew,split";
    let (passed, report) = finish(start(dir.path(), flags));
    assert!(passed, "{report:#}");
}
