//! The command line, as a person and a script use it.

use std::process::{Command, ExitStatus};

use serde_json::{Value, json};

use crate::rig::{PROGRAM, Rig, eventually, without_lookups};

/// Gives the exit status, with standard output and then standard error.
pub fn command(rig: &Rig, line: &str) -> (ExitStatus, String) {
    let mut command = Command::new(PROGRAM);
    command.args(line.split(' ')).current_dir(rig.dir()).env_remove("TWINRUN_TOKEN");
    let output = command.env("TWINRUN_CLUSTER", ".").env("USER", "ops").output().unwrap();
    (output.status, String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[track_caller]
pub fn run(rig: &Rig, status: i32, line: &str) -> String {
    let (ended, text) = command(rig, line);
    assert_eq!(ended.code(), Some(status), "{line}: {text}");
    assert!(!text.contains(&rig.token()));
    text
}

#[track_caller]
pub fn json(rig: &Rig, status: i32, line: &str) -> Value {
    serde_json::from_str(run(rig, status, &format!("{line} --json")).lines().next().unwrap())
        .unwrap()
}

#[test]
fn each_ending_has_its_exit_status_and_the_json_of_the_http_api() {
    let rig = Rig::faulty(2, 4);
    let deposit = json(&rig, 0, r#"invoke account/alice deposit {"amount":5} --key d"#);
    assert_eq!(deposit, rig.get("/v1/entities/account/alice/invocations/d").ok());
    assert_eq!(json(&rig, 0, "get account/alice --key d"), deposit);
    assert_eq!(json(&rig, 0, "get account/alice"), rig.get("/v1/entities/account/alice").ok());
    assert!(run(&rig, 0, r#"invoke account/alice deposit {"amount":5}"#).contains("--key dated_"));
    assert!(run(&rig, 0, "get account/alice").contains(r#"{"balance":10}"#));
    assert!(json(&rig, 0, "get account/alice --placement")["leader"].is_string());

    std::fs::write(rig.dir().join("wrong"), "wrong").unwrap();
    std::fs::write(rig.dir().join("read"), rig.new_token("read")).unwrap();
    run(&rig, 0, "handler pause account/transfer");
    for (status, code, line) in [
        (2, "key_reused", r#"invoke account/alice deposit {"amount":6} --key d"#),
        (2, "bad_request", "invoke account/alice deposit {"),
        (2, "bad_request", "status --cluster missing.json"),
        (3, "declined", r#"invoke account/alice withdraw {"amount":99}"#),
        (4, "not_found", "get account/bob"),
        (5, "handler_failed", "invoke specimen/s panic"),
        (6, "unauthorized", "status --token-file wrong"),
        (6, "forbidden", "service pause bank --token-file read"),
        (75, "unavailable", r#"invoke account/alice transfer {"to":"bob","amount":1} --wait 0.2"#),
    ] {
        assert_eq!(json(&rig, status, line)["code"], code);
    }
    assert!(run(&rig, 0, "status --token-file read").contains("worker-3"));
    assert!(run(&rig, 0, "service pause bank").contains("paused"));
    assert!(run(&rig, 0, "service deduplicates bank --for 60").contains("for 60 s"));
    assert!(run(&rig, 0, "machine quarantine worker-1 --note hot").contains("quarantined"));
    assert!(run(&rig, 0, "machine release worker-1").contains("probation"));
    let build = json(&rig, 0, "build")["builds"][0]["id"].as_str().unwrap().to_owned();
    assert!(run(&rig, 0, &format!("build activate {}", &build[..6])).contains("active"));
    assert!(run(&rig, 1, "build rollback").contains("before"));
    assert_eq!(run(&rig, 0, "sends"), "none\n");
    // These name the nodes that are too slow to answer, and do not wait for them.
    eventually("the fault is injected", || {
        command(&rig, "fault inject worker-0 clock_skew --ms -5").0.success().then_some(())
    });
    let listed = eventually("every node lists its faults", || {
        Some(json(&rig, 0, "fault")).filter(|listed| listed["unreachable"] == json!([]))
    });
    assert_eq!(listed["faults"][0]["ms"], -5, "{listed}");
    run(&rig, 0, "fault clear");
    assert!(run(&rig, 0, "completions bash").contains("settle-file"));
}

#[test]
fn a_file_settles_its_effects_once_after_a_dry_run_that_changes_nothing() {
    let (rig, _bank) = Rig::with_a_senseless_bank();
    rig.fund("alice", 100);
    for amount in [1, 2] {
        let body = json!({"amount": amount, "destination": "iban"});
        rig.invoke("account/alice/payout", &amount.to_string(), body).ok();
    }
    let steady = |effects: Vec<Value>| Vec::from_iter(effects.into_iter().map(without_lookups));
    let effects = steady(rig.await_list("/v1/effects?state=unknown", "effects", 2));
    assert_eq!(steady(json(&rig, 0, "effects")["effects"].as_array().unwrap().clone()), effects);
    let key = |effect: &Value| effect["key"].as_str().unwrap().to_owned();
    let write = |paid: &str| {
        let rows =
            effects.iter().map(|it| format!("{},{}\n", key(it), it["idempotency_key"] == paid));
        std::fs::write(
            rig.dir().join("bank.csv"),
            format!("key,performed\n{}", String::from_iter(rows)),
        )
    };
    let results = |status, options| {
        let record = json(&rig, status, &format!("effects settle-file bank.csv {options}"));
        json!([record["effects"][0]["result"], record["effects"][1]["result"]])
    };
    write("1").unwrap();
    assert_eq!(results(0, "--dry-run"), json!(["would_settle", "would_settle"]));
    assert_eq!(steady(rig.await_list("/v1/effects?state=unknown", "effects", 2)), effects);
    assert_eq!(results(0, "--note statement"), json!(["settled", "settled"]));
    assert_eq!(results(0, "--by again"), json!(["already_settled", "already_settled"]));
    write("2").unwrap();
    assert_eq!(results(1, "--by contrary"), json!(["refused", "refused"]));

    rig.await_balance("alice", 99);
    let shown = run(&rig, 0, &format!("effects show {}", key(&effects[0])));
    assert!(shown.contains("ops at") && shown.contains("statement"), "{shown}");
}

#[test]
fn a_nondeterministic_handler_is_shown_side_by_side_and_saved_for_replay() {
    let rig = Rig::faulty(2, 8);
    run(&rig, 5, "invoke specimen/s system_clock");
    let report = eventually("the cause is found", || {
        let list = json(&rig, 0, "divergences");
        list["divergences"].as_array()?.iter().find(|it| it["cause"] == "nondeterministic").cloned()
    });
    let id = report["id"].as_str().unwrap();
    assert_eq!(rig.get(&format!("/v1/divergences/{id}")).ok()["call"], report["call"]);
    let shown = run(&rig, 0, &format!("divergences {id} --save saved"));
    let crew = [0, 1].map(|at| report["crew"][at].as_str().unwrap());
    assert!(
        shown.lines().any(|line| line.contains('│') && crew.iter().all(|it| line.contains(it))),
        "{shown}"
    );
    let saved = std::fs::read(rig.dir().join("saved")).unwrap();
    assert!(twinrun_proto::divergence::Divergence::load(&saved).unwrap().0.replay.is_some());
}

#[test]
fn recover_names_the_silent_keepers_and_needs_two_that_answer() {
    let mut rig = Rig::start(|_| {});
    let keepers = rig.keepers.clone();
    keepers.iter().for_each(|keeper| rig.cluster.kill(keeper).unwrap());
    rig.keepers.truncate(1);
    rig.cluster.restart(&keepers[0]).unwrap();
    let seed = rig.cluster.manifest().seeds[0].clone();
    eventually("it listens", || std::net::TcpStream::connect(&seed).ok());
    let waiting = || json(&rig, 0, "status")["recovering"].as_array().unwrap().len();
    eventually("every replica waits", || (waiting() == 5).then_some(()));

    let said = run(&rig, 1, "recover --accept-data-loss");
    assert!(said.contains("no answer from keeper-1, keeper-2"), "{said}");
    run(&rig, 2, "recover --accept-data-loss --gone keeper-1,keeper-22");
    let said = run(&rig, 1, "recover --accept-data-loss --gone keeper-1,keeper-2");
    assert!(said.contains("needs two keepers"), "{said}");
}

#[test]
fn recover_states_its_risk_and_acts_only_when_that_is_accepted() {
    let mut rig = Rig::start(|_| {});
    rig.fund("alice", 5);
    run(&rig, 4, "recover --accept-data-loss");
    let keepers = rig.keepers.clone();
    keepers.iter().for_each(|keeper| rig.cluster.kill(keeper).unwrap());
    rig.keepers.truncate(2);
    keepers[..2].iter().for_each(|keeper| rig.cluster.restart(keeper).unwrap());
    eventually("both listen", || {
        let mut seeds = rig.cluster.manifest().seeds[..2].iter();
        seeds.all(|seed| std::net::TcpStream::connect(seed).is_ok()).then_some(())
    });
    let waiting = || json(&rig, 0, "status")["recovering"].as_array().unwrap().len();
    eventually("every replica waits", || (waiting() == 10).then_some(()));

    eventually("it is named", || run(&rig, 0, "status").contains("start keeper-2").then_some(()));
    let warning = run(&rig, 2, "recover --gone keeper-2");
    assert!(warning.contains("is lost") && warning.contains("keeper-2"), "{warning}");
    assert_eq!(warning.lines().filter(|it| it.ends_with("  keeper-2")).count(), 5, "{warning}");
    // The status leaves out a keeper that takes over a second to answer.
    eventually("every replica still waits", || (waiting() == 10).then_some(()));
    run(&rig, 0, "recover --accept-data-loss --gone keeper-2");
    assert_eq!(json(&rig, 0, "get account/alice --wait 60")["state"]["balance"], 5);
}

#[test]
fn variables_do_not_lead_a_command_away_from_the_cluster_that_its_option_names() {
    let [named, other] = [(); 2].map(|()| Rig::start(|options| options.copies = Some(2)));
    let file: Value =
        serde_json::from_slice(&std::fs::read(other.dir().join("cluster.json")).unwrap()).unwrap();
    let seeds: Vec<String> = serde_json::from_value(file["seeds"].clone()).unwrap();
    let deposit = |token: String, arguments: &[&str]| {
        let mut command = Command::new(PROGRAM);
        command.args(["invoke", "account/a", "deposit", r#"{"amount":1}"#]).args(arguments);
        command.current_dir(named.dir()).env("TWINRUN_CLUSTER", ".").env("TWINRUN_TOKEN", token);
        command
            .env("TWINRUN_SEEDS", seeds.join(","))
            .env("TWINRUN_CA", other.dir().join("config/ca.pem"));
        command.output().unwrap().status.success()
    };
    assert!(!deposit(other.token(), &["--cluster", "."]), "it went to the other cluster");
    assert!(deposit(named.token(), &["--cluster", "."]));
    assert!(deposit(other.token(), &[]));
    assert_eq!([named.balance("a"), other.balance("a")], [1, 1]);
}

#[test]
fn a_commit_is_no_failure_when_its_output_cannot_be_written() {
    let rig = Rig::start(|_| {});
    let invoke = ["invoke", "account/alice", "deposit", r#"{"amount":1}"#, "--key", "k"];
    for (args, status) in [(&invoke[..], 0), (&["cancel", "account/alice", "k"], 10)] {
        let mut command = std::process::Command::new(PROGRAM);
        command.args(args).args(["--wait", "60", "--cluster"]).arg(rig.cluster.manifest_file());
        let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
        let output = command.stdout(full).output().unwrap();
        assert_eq!(output.status.code(), Some(status), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(r#"{"balance":1}"#), "{output:?}");
    }
}
