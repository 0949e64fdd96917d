//! Every way to change builds goes through the check against stored data, and comes to an end.

use std::ops::Range;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use tempfile::TempDir;
use twinrun_client::admin::Deployment;
use twinrun_client::{Error, Invocation, Patience};
use twinrun_local::Signal;
use twinrun_proto::NodeId;
use twinrun_proto::admin::Health;
use twinrun_specimens::evolving::Counted;

use crate::builds::{another_build, eventually, invoke, operate, purse};
use crate::lab::{Lab, committed};
use crate::rollback::await_payout;

/// Two copies, so that a build needs only four workers.
async fn start(workers: usize, flags: &[&str]) -> Lab {
    Lab::start_with_copies(Some(2), workers, &[flags, &["--specimens"]].concat()).await
}

const NEXT_SCHEMA: &str = "--next-schema";

struct Program {
    file: PathBuf,
    has_next_schema: bool,
    _dir: Option<TempDir>,
}

impl Program {
    /// Each label makes another build.
    fn new(label: &str, has_next_schema: bool) -> Self {
        let dir = TempDir::new().unwrap();
        let (file, append) = (another_build(dir.path()), ["-c", r#"echo "$0" >> "$1""#, label]);
        assert!(Command::new("sh").args(append).arg(&file).status().unwrap().success());
        Self { file, has_next_schema, _dir: Some(dir) }
    }

    /// Restarts a worker with this program. Gives the build with which it joins, unless it exits.
    async fn restart(&self, lab: &mut Lab, worker: usize) -> Option<String> {
        let (name, before) = (format!("worker-{worker}"), build_of(lab, worker).await);
        let mut command = lab.cluster.manifest().node(&name).unwrap().argv.clone();
        command[0] = self.file.to_str().unwrap().into();
        command.retain(|word| word != NEXT_SCHEMA);
        command.extend(self.has_next_schema.then(|| NEXT_SCHEMA.into()));
        lab.cluster.set_command(&name, &command);
        lab.cluster.restart(&name).unwrap();
        eventually("the worker joins or exits", async || {
            !lab.cluster.reap().is_empty() || build_of(lab, worker).await != before
        })
        .await;
        Some(build_of(lab, worker).await).filter(|build| *build != before)
    }

    async fn deploy(&self, lab: &mut Lab, workers: Range<usize>) -> String {
        for worker in workers.clone() {
            self.restart(lab, worker).await.expect("a sound build is refused");
        }
        build_of(lab, workers.start).await
    }
}

async fn build_of(lab: &Lab, worker: usize) -> String {
    let view = lab.client.admin().directory_view().await.unwrap();
    view.nodes[&NodeId::of(&format!("worker-{worker}"))].build.unwrap().to_string()
}

async fn active_build(lab: &Lab) -> String {
    lab.client.admin().directory_view().await.unwrap().builds.active.unwrap().to_string()
}

/// Gives whether the check against stored data allows it. It waits while workers are not known to be up.
async fn choose(lab: &Lab, build: &str, deployment: Deployment) -> bool {
    let mut is_allowed = false;
    eventually("the change is made or refused", async || {
        let answer = lab.client.admin().deploy(build, deployment).await;
        is_allowed = answer.is_ok();
        is_allowed || matches!(answer, Err(Error::Conflict(why)) if why.contains("--force"))
    })
    .await;
    is_allowed
}

#[tokio::test]
async fn a_worker_of_a_rolled_back_build_checks_its_next_build_against_stored_data() {
    let mut lab = start(8, &[NEXT_SCHEMA]).await;
    let (second, unfit) = (Program::new("second", true), Program::new("unfit", false));
    invoke::<Counted>(&lab, purse("ann"), "add", ()).await;
    let first =
        Program { file: env!("CARGO_BIN_EXE_twinrun").into(), has_next_schema: true, _dir: None };
    let withdrawn = second.deploy(&mut lab, 3..8).await;
    assert_eq!(active_build(&lab).await, withdrawn);
    first.deploy(&mut lab, 3..4).await;
    assert!(choose(&lab, &withdrawn, Deployment::RollBack).await);

    assert_eq!(unfit.restart(&mut lab, 0).await, None, "a worker of the active build is checked");
    assert_eq!(unfit.restart(&mut lab, 7).await, None, "it has joined unchecked");
}

#[tokio::test]
async fn the_worker_whose_restart_would_activate_the_new_build_is_safe_to_stop() {
    let (mut lab, next) = (start(8, &[]).await, Program::new("next", false));
    next.deploy(&mut lab, 0..4).await;
    let admin = lab.client.admin();
    eventually("every node is up", async || {
        admin.cluster().await.unwrap().nodes.iter().all(|node| node.state <= Health::Slow)
    })
    .await;
    let risks = admin.risks_of_stopping("worker-4").await.unwrap();
    assert!(risks.is_empty(), "the rolling upgrade cannot go on: {risks:?}");
}

#[tokio::test]
async fn a_pause_of_the_active_builds_workers_activates_no_half_deployed_build() {
    let (mut lab, next) = (start(9, &[]).await, Program::new("next", false));
    let build = next.deploy(&mut lab, 0..3).await;
    for worker in 4..9 {
        lab.cluster.signal(&format!("worker-{worker}"), Signal::STOP).unwrap();
    }
    next.deploy(&mut lab, 3..4).await;
    assert_ne!(active_build(&lab).await, build, "a fault has brought about a takeover");
}

#[tokio::test]
#[should_panic(expected = "a build that runs nowhere stays active")]
async fn known_issue_workers_that_were_stopped_for_good_do_not_keep_their_build_active() {
    let (mut lab, next) = (start(9, &[]).await, Program::new("next", false));
    for worker in 5..9 {
        lab.cluster.terminate(&format!("worker-{worker}")).unwrap();
    }
    let build = next.deploy(&mut lab, 0..5).await;
    assert_eq!(active_build(&lab).await, build, "a build that runs nowhere stays active");
}

#[tokio::test]
async fn no_removal_hands_the_entities_to_a_build_that_cannot_read_them() {
    let (mut lab, unfit) = (start(6, &[NEXT_SCHEMA]).await, Program::new("unfit", false));
    // It joins while nothing is stored.
    let build = unfit.deploy(&mut lab, 4..6).await;
    invoke::<Counted>(&lab, purse("ann"), "add", ()).await;
    for worker in 0..3 {
        let name = format!("worker-{worker}");
        lab.cluster.terminate(&name).unwrap();
        match (worker, lab.client.admin().remove(&name).await) {
            (0 | 1, Ok(())) => {}
            (2, Err(Error::Conflict(why))) if why.contains("purse/ann") => {}
            other => panic!("{other:?}"),
        }
    }
    assert_ne!(active_build(&lab).await, build);
}

/// A faulty build is on trial for all entities. Also gives the corrected one.
async fn with_a_trial_to_correct() -> (Lab, String) {
    let mut lab = start(12, &[]).await;
    assert!(choose(&lab, &active_build(&lab).await, Deployment::Activate).await);
    let faulty = Program::new("faulty", true).deploy(&mut lab, 4..8).await;
    assert!(choose(&lab, &faulty, Deployment::Try(100)).await);
    let corrected = Program::new("corrected", true).deploy(&mut lab, 8..12).await;
    (lab, corrected)
}

#[tokio::test]
#[should_panic(expected = "the corrected trial is refused")]
async fn known_issue_a_corrected_build_can_be_tried_while_an_effect_of_the_first_trial_is_open() {
    let (lab, corrected) = with_a_trial_to_correct().await;
    operate(&lab, "service pause bank").await;
    // The active build lacks the handler, and gets the call if the trial's workers seem to be down.
    // A share is drawn by its build's ID, so one till alone would lie in it for one build in a hundred.
    for till in ["till/a", "till/b", "till/c", "till/d"] {
        let announce = Invocation::new(till.parse().unwrap(), "announce", "k", &()).unwrap();
        eventually("the trial runs it", async || {
            lab.client.invoke::<()>(announce.clone()).await.is_ok()
        })
        .await;
    }
    await_payout(&lab).await;
    let is_allowed = choose(&lab, &corrected, Deployment::Try(1)).await;
    assert!(choose(&lab, &corrected, Deployment::Try(100)).await);
    assert!(is_allowed, "the corrected trial is refused");
}

#[tokio::test]
async fn a_corrected_build_can_be_tried_in_place_of_one_that_has_migrated_entities() {
    let (lab, corrected) = with_a_trial_to_correct().await;
    let add_to_all = async |coins: u64| {
        for key in 0..10 {
            let add = Invocation::new(purse(key), "add", &coins.to_string(), &()).unwrap();
            let added = committed(lab.client.invoke::<Counted>(add).await.unwrap());
            assert_eq!(added.result.coins, coins);
        }
    };
    add_to_all(1).await;
    assert!(choose(&lab, &corrected, Deployment::Try(1)).await);
    add_to_all(2).await;
    assert!(!choose(&lab, &corrected, Deployment::RollBack).await);
}

#[tokio::test]
async fn a_replaced_build_that_resumes_a_call_stores_no_schema_that_the_active_one_lacks() {
    let mut lab = start(12, &[]).await;
    let programs = ["second", "third"].map(|label| Program::new(label, true));
    let first = active_build(&lab).await;
    let second = programs[0].deploy(&mut lab, 4..8).await;
    let third = programs[1].deploy(&mut lab, 8..12).await;
    // On a busy host the second build can seem to be gone, and the active one then resumes the call.
    for round in 0..5 {
        assert!(choose(&lab, &second, Deployment::Activate).await);
        operate(&lab, "service pause bank").await;
        let add = Invocation::new(purse(round), "add_after_notice", "k", &()).unwrap();
        let patience = Patience::insisting(Duration::from_secs(240));
        let client = lab.client.clone().with_patience(patience);
        let (added, is_back) = tokio::join!(client.invoke::<Counted>(add), async {
            await_payout(&lab).await;
            assert!(choose(&lab, &third, Deployment::Activate).await);
            let is_back = choose(&lab, &first, Deployment::Activate).await;
            operate(&lab, "service resume bank").await;
            is_back
        });
        if !is_back {
            return;
        }
        let schema = committed(added.unwrap()).result.schema;
        assert_eq!(schema, 1, "a later schema is stored behind the check");
    }
}

/// A restarted worker may put up no fence, so it counts the suspended calls as well as the entities.
#[tokio::test]
async fn restarts_activate_no_earlier_schema_while_a_call_may_store_the_later_one() {
    let (mut lab, earlier) = (start(5, &[NEXT_SCHEMA]).await, Program::new("earlier", false));
    let later = active_build(&lab).await;
    operate(&lab, "service pause bank").await;
    let (client, add) =
        (lab.client.clone(), Invocation::new(purse(0), "add_after_notice", "k", &()));
    let _adding = tokio::spawn(async move { client.invoke::<Counted>(add.unwrap()).await });
    await_payout(&lab).await;
    // The last two workers are a crew, and so would resume the call.
    for worker in 0..3 {
        earlier.restart(&mut lab, worker).await;
    }
    assert_eq!(
        active_build(&lab).await,
        later,
        "restarts have replaced a build that may yet store a later schema"
    );
}
