//! A handler's mistake ends its invocation, loses nothing, and leaves the workers serving.

use std::fs;
use std::net::TcpListener;
use std::time::Duration;

use serde::Serialize;
use twinrun_client::admin::Deployment;
use twinrun_client::{Ended, Error, Invocation, Patience};
use twinrun_specimens::trespassing::Act;

use crate::builds::{NewWorkers, another_build, await_new_build, eventually, operate};
use crate::lab::{Lab, committed};

#[track_caller]
fn assert_failed(ended: Ended<()>, words: &[&str]) {
    let has_words = |message: &str| words.iter().all(|word| message.contains(word));
    assert!(matches!(&ended, Ended::Failed { message, .. } if has_words(message)), "{ended:?}");
}

fn invocation(entity: &str, handler: &str, id: &str, input: impl Serialize) -> Invocation {
    Invocation::new(entity.parse().unwrap(), handler, id, &input).unwrap()
}

#[tokio::test]
async fn a_handler_cannot_go_around_the_runtime() {
    let lab = Lab::start(3, &[]).await;
    let (dir, bank) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (file, address) = (dir.path().join("payouts"), bank.local_addr().unwrap().to_string());
    fs::write(&file, "").unwrap();
    for on_thread in [false, true] {
        let acts = Act::forbidden(file.to_str().unwrap(), &address);
        for (n, (act, words)) in acts.into_iter().enumerate() {
            let id = format!("{n}-{on_thread}");
            assert_failed(lab.invoke("a", "trespass", id, (act, on_thread)).await, &words);
        }
        committed::<()>(lab.invoke("a", "trespass", on_thread, (Act::Harmless, on_thread)).await);
    }
    assert_eq!((lab.tally("a", "acts").await, lab.counter("divergences").await), (2, 0));
    assert_eq!((fs::read(file).unwrap(), fs::read_dir(dir.path()).unwrap().count()), (vec![], 1));
    bank.set_nonblocking(true).unwrap();
    assert!(bank.accept().is_err());
}

#[tokio::test]
async fn libraries_set_themselves_up_on_new_workers_while_payments_run() {
    let lab = Lab::start(3, &[]).await;
    let settings = tempfile::NamedTempFile::new().unwrap();
    fs::write(&settings, "settings").unwrap();
    let act = Act::FirstUse(settings.path().to_str().unwrap().into());
    let invoke = async |n: u32| {
        committed::<()>(lab.invoke(&n.to_string(), "trespass", n, (&act, n % 2 == 1)).await);
    };
    futures_util::future::join_all((0..64).map(invoke)).await;
    assert_eq!(lab.counter("divergences").await, 0);
}

#[tokio::test]
async fn a_write_that_would_not_read_back_is_refused_and_the_entity_stays_usable() {
    let lab = Lab::start(3, &[]).await;
    let invoke = async |invocation| lab.client.invoke::<()>(invocation).await.unwrap();
    assert_failed(invoke(invocation("locker/a", "hold", "1", [7])).await, &["the state", "`7`"]);
    assert_failed(invoke(invocation("locker/a", "charge", "2", 5)).await, &["send's input", "fee"]);
    assert_eq!(committed(invoke(invocation("locker/a", "hold", "3", [0; 0])).await).version, 1);
}

#[tokio::test]
async fn a_deployment_neither_erases_a_field_nor_rounds_a_number() {
    const RESERVE: u128 = 20000000000000000001;
    let lab = Lab::start(3, &[]).await;
    for (vault, balance) in [("vault/full", Some(5000)), ("vault/empty", None)] {
        let fill = invocation(vault, "fill", "fill", (balance, RESERVE));
        committed::<()>(lab.client.invoke(fill).await.unwrap());
    }
    let _new_workers = NewWorkers::start(&lab);
    let build = await_new_build(&lab).await;
    for deployment in [Deployment::Activate, Deployment::Try(1)] {
        let refusal = lab.client.admin().deploy(&build, deployment).await.unwrap_err();
        assert!(matches!(&refusal, Error::Conflict(why) if names_the_vault(why)), "{refusal:?}");
    }
    operate(&lab, &format!("build activate {build} --force")).await;

    let client = lab.client.clone().with_patience(Patience::yielding(Duration::from_secs(60)));
    let mut tries = 0..;
    let migrated = format!(r#"{{"funds":0,"reserve":{RESERVE}}}"#);
    eventually("the new build shows the vault", async || {
        let show = invocation("vault/empty", "show", &tries.next().unwrap().to_string(), ());
        committed::<String>(client.invoke(show).await.unwrap()).result == migrated
    })
    .await;
    let refused = client.invoke::<String>(invocation("vault/full", "show", "show", ())).await;
    let names_the_field = |why: &str| why.contains("`balance` is stored");
    assert!(
        matches!(&refused, Err(Error::Unavailable(why)) if names_the_field(why)),
        "{refused:?}"
    );
    let stored = client.get_raw(&"vault/full".parse().unwrap()).await.unwrap().unwrap();
    assert_eq!(stored.version, 1);
}

fn names_the_vault(refusal: &str) -> bool {
    ["vault/full", "`balance` is stored", "RenamedVault"].iter().all(|it| refusal.contains(it))
}

#[tokio::test]
async fn a_worker_that_restarts_with_a_build_that_cannot_read_the_state_joins_only_if_forced() {
    let mut lab = Lab::start(3, &[]).await;
    let fill = invocation("vault/full", "fill", "fill", (5000, 0));
    committed::<()>(lab.client.invoke(fill).await.unwrap());
    let worker = lab.cluster.manifest().workers().next().unwrap().clone();
    lab.cluster.kill(&worker.name).unwrap();

    let dir = tempfile::tempdir().unwrap();
    let mut restart = tokio::process::Command::new(another_build(dir.path()));
    restart.args(&worker.argv[1..]).arg("--next-schema").kill_on_drop(true);
    let ended = tokio::time::timeout(Duration::from_secs(120), restart.output()).await;
    let ended = ended.expect("the worker has joined").unwrap();
    assert!(!ended.status.success() && names_the_vault(&String::from_utf8_lossy(&ended.stderr)));
    let builds = async || lab.client.admin().builds().await.unwrap().builds.len();
    assert_eq!(builds().await, 1);

    let _forced = restart.arg("--force-build").spawn().unwrap();
    eventually("the worker joins", async || builds().await == 2).await;
}

#[tokio::test]
async fn workers_that_restart_together_share_their_checks_and_none_joins_unchecked() {
    let mut lab = Lab::start(12, &[]).await;
    let fill = invocation("vault/full", "fill", "fill", (5000, 0));
    committed::<()>(lab.client.invoke(fill).await.unwrap());
    let workers = Vec::from_iter(lab.cluster.manifest().workers().cloned());
    workers.iter().for_each(|worker| lab.cluster.kill(&worker.name).unwrap());

    let dir = tempfile::tempdir().unwrap();
    let (program, log) = (another_build(dir.path()), dir.path().join("log"));
    let restart_all = |flags: &[&str]| {
        Vec::from_iter(workers.iter().map(|worker| {
            let log = fs::File::options().create(true).append(true).open(&log).unwrap();
            let mut restart = tokio::process::Command::new(&program);
            restart.args(&worker.argv[1..]).args(flags).stderr(log).kill_on_drop(true);
            restart.spawn().unwrap()
        }))
    };
    for mut refused in restart_all(&["--next-schema"]) {
        let ended = tokio::time::timeout(Duration::from_secs(120), refused.wait()).await;
        assert!(!ended.expect("the worker has joined").unwrap().success());
    }
    let said = fs::read_to_string(&log).unwrap();
    assert_eq!(said.matches("`balance` is stored").count(), workers.len(), "{said}");

    let admin = lab.client.admin();
    let old = admin.directory_view().await.unwrap().builds.active;
    let _sound = restart_all(&[]);
    eventually("every worker joins", async || {
        admin.view().await.unwrap().nodes.values().all(|node| node.build != old)
    })
    .await;
    let said = fs::read_to_string(&log).unwrap();
    let under_way = said.lines().scan(0, |count, line| {
        *count += usize::from(line.contains("checking this build"));
        *count -= usize::from(line.contains("check has ended"));
        Some(*count)
    });
    // A worker goes to the next keeper if the first is slow to answer.
    let keepers = lab.cluster.manifest().keepers().count();
    assert!((1..=keepers).contains(&under_way.max().unwrap()), "{said}");
}
