//! `twinrun each`

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::json;

use crate::cli::run;
use crate::rig::{PROGRAM, Rig, eventually};

const ACCOUNTS: usize = 40;

fn funded(rig: Rig) -> Rig {
    (0..ACCOUNTS).for_each(|nth| rig.fund(&format!("a{nth}"), 100));
    rig
}

fn balances(rig: &Rig) -> Vec<u64> {
    (0..ACCOUNTS).map(|nth| rig.balance(&format!("a{nth}"))).collect()
}

#[test]
fn a_run_that_is_killed_and_repeated_runs_each_entity_once_at_its_pace() {
    let rig = funded(Rig::start(|_| {}));
    rig.fund("other", 100);
    let line = r#"each account deposit {"amount":1} --prefix a --run january --wait 60"#;
    let mut command = Command::new(PROGRAM);
    command.args(line.split(' ')).args(["--json", "--per-second", "1", "--cluster"]).arg(rig.dir());
    let mut first = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut reports = BufReader::new(first.stdout.take().unwrap()).lines();
    assert!(reports.nth(1).unwrap().unwrap().contains(r#""outcome":"committed""#));
    first.kill().unwrap();
    first.wait().unwrap();
    assert!(balances(&rig).contains(&100));

    let began = Instant::now();
    assert!(run(&rig, 0, &format!("{line} --per-second 40")).contains("40 entities: 40 committed"));
    assert!(began.elapsed() >= Duration::from_millis(900), "it went faster than its pace");
    assert_eq!((balances(&rig), rig.balance("other")), (vec![101; ACCOUNTS], 100));
    assert!(run(&rig, 2, &line.replace(":1", ":2")).contains("refused"));
    assert_eq!(balances(&rig), [101; ACCOUNTS]);
}

#[test]
fn mistakes_stop_a_run_early_and_declines_do_not() {
    let rig = funded(Rig::faulty(2, 4));
    for (status, line, text) in [
        (2, r#"each account depsit {"amount":1}"#, "depsit"),
        (2, r#"each account deposit {"amount":1.5}"#, "amount"),
        (2, r#"each acount deposit {"amount":1}"#, "acount"),
        (2, r#"each account deposit {"amount":1} --per-second 0"#, "1..=1000000"),
        (0, r#"each account deposit {"amount":1} --prefix z"#, "0 entities"),
        (3, r#"each account withdraw {"amount":101} --max-failures 1"#, "40 entities: 40 declined"),
    ] {
        let output = run(&rig, status, &format!("{line} --wait 60"));
        assert!(output.contains(text), "{line}: {output}");
    }
    assert_eq!(balances(&rig), [100; ACCOUNTS]);
    for key in ["a", "b"] {
        rig.invoke(&format!("specimen/{key}/note"), "k", json!("made")).ok();
    }
    let output = run(&rig, 5, "each specimen panic --max-failures 1 --wait 60");
    assert!(output.contains("specimen/a: rejected") && !output.contains("specimen/b"), "{output}");
    assert!(output.contains("stopped after 1 entities") && output.contains("--max-failures"));
}

#[test]
fn a_run_whose_key_has_expired_runs_on_no_entity_again() {
    let rig = funded(Rig::start(|_| {}));
    let key = twinrun_client::new_key();
    let line = format!(r#"each account deposit {{"amount":1}} --key {key} --wait 60"#);
    run(&rig, 0, &format!("{line} --prefix a1"));
    let before = balances(&rig);
    run(&rig, 0, "retention --keep-keys 10s --wait 60");
    eventually("the key has expired", || {
        let recall =
            |nth| rig.get(&format!("/v1/entities/account/a{nth}/invocations/{key}")).status;
        (0..ACCOUNTS).all(|nth| recall(nth) != 404).then_some(())
    });
    assert!(run(&rig, 11, &line).contains("The key has expired"));
    assert_eq!(balances(&rig), before);
}
