//! `twinrun bench` and `twinrun demo`, as a user runs them.

use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::UNIX_EPOCH;

use serde_json::Value;
use tempfile::TempDir;

use crate::{PROGRAM, small_cluster};

const LOAD: &str = "--accounts 200 --rate 200 --seconds 1 --seed 5";

/// Runs in `dir`, and keeps its temporary files there.
fn twinrun(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(line.split(' ')).current_dir(dir).env("TMPDIR", dir);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[track_caller]
fn success(output: Output) -> String {
    let (text, errors) = (String::from_utf8(output.stdout).unwrap(), output.stderr);
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&errors));
    text
}

#[track_caller]
fn failure(dir: &Path, line: &str) -> String {
    let output = twinrun(dir, line).output().unwrap();
    assert!(!output.status.success(), "`{line}` succeeded");
    String::from_utf8(output.stderr).unwrap()
}

#[track_caller]
fn audited(dir: &Path, line: &str) -> Value {
    let text = success(twinrun(dir, &format!("{line} --json")).output().unwrap());
    let report: Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    assert_eq!(report["audit"], "ok");
    for figure in ["committed_per_s", "p50_ms", "p99_ms", "p999_ms", "errors"] {
        assert!(report[figure].is_number(), "{report}");
    }
    assert!(report["audited_accounts"].as_u64() > Some(0));
    report
}

#[test]
fn the_demo_catches_a_flipped_bit_and_cleans_up() {
    let dir = TempDir::new().unwrap();
    let story = success(twinrun(dir.path(), "demo").output().unwrap());
    assert!(
        story.contains("The copies disagree") && story.contains("The books balance"),
        "{story}"
    );
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_bench_starts_its_own_cluster_and_plots_several_rates() {
    let dir = TempDir::new().unwrap();
    let line = "bench --accounts 200 --rate 100,200 --seconds 1 --seed 4 --copies 2 --workers 4";
    let report = audited(dir.path(), &format!("{line} --plot load.svg"));
    assert_eq!((report["stages"].as_array().unwrap().len(), &report["copies"]), (2, &2.into()));
    assert!(std::fs::read_to_string(dir.path().join("load.svg")).unwrap().contains("p99.9"));
    assert_eq!(dir.path().read_dir().unwrap().count(), 1);
}

#[test]
fn a_bench_traces_a_share_of_its_load() {
    let dir = TempDir::new().unwrap();
    let line = format!("bench {LOAD} --workers 4 --sampled 0.5 --all-traceparents");
    let output = twinrun(dir.path(), &line).output().unwrap();
    let notes = String::from_utf8(output.stderr.clone()).unwrap();
    success(output);
    assert!(notes.contains("the collector took") && !notes.contains("took 0 spans"), "{notes}");
}

#[test]
fn timings_cover_each_call_at_each_size_by_each_way_in() {
    let dir = TempDir::new().unwrap();
    let line = "bench timings --samples 5 --copies 2 --workers 4 --json";
    let text = success(twinrun(dir.path(), line).output().unwrap());
    let report: Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    let rows = report["handlers"].as_array().unwrap();
    assert_eq!((rows.len(), &report["copies"]), (3 * 8, &2.into()));
    assert!(rows.iter().any(|row| row["call"] == "read" && row["state_bytes"] == 1 << 20));
    for row in rows {
        for way in ["client", "http", "cli"] {
            assert!(row[way]["p50_ms"].as_f64() > Some(0.0), "{row}");
        }
    }
    assert_eq!(report["runtime_calls"][1][0], 500);
}

#[tokio::test]
async fn every_mix_passes_on_a_cluster_that_has_balances_already() {
    let site = small_cluster().await;
    let dir = site.cluster_file().parent().unwrap();
    let line = format!("bench --cluster cluster.json {LOAD}");
    for options in [
        "--mix halvard",
        "--mix halvard --http",
        "--mix halvard --http --batches",
        "--mix deposit --opening read",
        "--mix hot --opening read",
        "--mix transfer --keys uniform",
    ] {
        audited(dir, &format!("{line} {options}"));
    }
    let wrongly_assumed = failure(dir, &format!("{line} --mix deposit --opening assume"));
    assert!(wrongly_assumed.contains("the audit failed"), "{wrongly_assumed}");
}

#[tokio::test]
async fn parts_are_merged_and_audited_together() {
    let site = small_cluster().await;
    let dir = site.cluster_file().parent().unwrap();
    success(twinrun(dir, "bench fund --cluster cluster.json --accounts 200").output().unwrap());
    let start = UNIX_EPOCH.elapsed().unwrap().as_secs() + 8;
    let line = format!("bench --cluster cluster.json {LOAD} --opening assume --start-at {start}");
    let part = |index| twinrun(dir, &format!("{line} --part {index}/2 --save {index}")).spawn();
    for running in [part(0), part(1)] {
        success(running.unwrap().wait_with_output().unwrap());
    }
    let report = audited(dir, "bench merge --cluster cluster.json 1 0");
    assert!((150..250).contains(&report["invocations"].as_u64().unwrap()), "{report}");

    let merge = |files| failure(dir, &format!("bench merge --cluster cluster.json {files}"));
    assert!(merge("0 0").contains("these files hold parts [0, 0]"));
    let whole = std::fs::read(dir.join("1")).unwrap();
    std::fs::write(dir.join("cut"), &whole[..whole.len() - 1]).unwrap();
    assert!(merge("0 cut").contains("damaged or cut short"));
}

#[test]
fn bad_options_are_refused_with_their_cause() {
    let dir = TempDir::new().unwrap();
    for (options, cause) in [
        ("--rate 0", "--rate"),
        ("--prefix a/b", "prefix of account names"),
        ("--house-share 2", "from 0 to 1"),
        ("--sweep --rate 1,2", "only one --rate"),
        ("--cluster missing.json", "missing.json"),
        ("--cluster missing.json --workers 9", "cannot be used with"),
        ("--part 0/2", "--start-at"),
        ("--keepers 2", "at least 3"),
    ] {
        let message = failure(dir.path(), &format!("bench {options}"));
        assert!(message.contains(cause), "{options}: {message}");
    }
}
