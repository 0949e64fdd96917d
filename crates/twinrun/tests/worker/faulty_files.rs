//! A worker that restarts itself puts up with the files that it put up with while it ran.

use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::fs::fstat;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use twinrun_net::provision::Folder;
use twinrun_net::{Node, NodeArgs, Purpose};
use twinrun_proto::view::Role;
use twinrun_proto::worker::{FromWorker, ToWorker};

use crate::rig::{Rig, WORKER, eventually};

fn folder(rig: &Rig) -> Folder {
    Folder::at(rig.cluster.manifest_file().with_file_name("config"))
}

async fn crash(rig: &mut Rig) {
    let link = rig.link().await;
    let before = link.hello.incarnation;
    rig.dispatch(&link, "abort");
    link.closed().await;
    loop {
        match tokio::time::timeout(Duration::from_secs(1), rig.link()).await {
            Ok(link) if link.hello.incarnation != before => return,
            _ => assert_eq!(rig.cluster.reap(), [], "the worker has exited"),
        }
    }
}

/// Another keeper of the rig's cluster. It does not learn of any change to the configuration.
fn keeper(rig: &Rig, name: &str) -> Node {
    let (credentials, config) = (folder(rig).credentials_file(name), folder(rig).config_file());
    let own_config = config.with_file_name(name);
    fs::copy(config, &own_config).unwrap();
    let args = NodeArgs { credentials, config: Some(own_config), ..NodeArgs::default() };
    let keeper = Node::start(args, Role::Keeper).unwrap();
    keeper.bind(rig.history());
    keeper
}

async fn is_obeyed(rig: &Rig, keeper: &Node) -> bool {
    let Ok(link) = keeper.dialer().dial(rig.address(), None, Purpose::Work).await else {
        return false;
    };
    let (sender, mut receiver) = link.split();
    sender.send(&ToWorker::Ping(1));
    matches!(receiver.recv().await, Ok(FromWorker::Pong(_)))
}

#[tokio::test]
async fn a_worker_restarts_itself_beside_faulty_files_and_still_follows_them() {
    let services = tempfile::NamedTempFile::new().unwrap();
    fs::write(&services, "format = 1").unwrap();
    let mut rig = Rig::start(&["--services", services.path().to_str().unwrap()]).await;
    rig.link().await;
    let (folder, other) = (folder(&rig), keeper(&rig, "keeper-1"));
    let sound = fs::read_to_string(folder.config_file()).unwrap();
    fs::write(folder.config_file(), format!("{sound}\na mistake")).unwrap();
    fs::write(&services, "a mistake").unwrap();
    fs::remove_file(folder.credentials_file(WORKER)).unwrap();
    for _ in 0..2 {
        crash(&mut rig).await;
        assert!(is_obeyed(&rig, &other).await);
    }
    fs::write(folder.config_file(), sound.replace("revoked = []", "revoked = ['keeper-1']"))
        .unwrap();
    await_refusal(&rig, &other).await;
}

#[tokio::test]
async fn what_a_faulty_configuration_has_revoked_stays_revoked_through_a_restart() {
    let mut rig = Rig::start(&[]).await;
    rig.link().await;
    let others = ["keeper-1", "keeper-2"].map(|name| keeper(&rig, name));
    let file = folder(&rig).config_file();
    let faulty = fs::read_to_string(&file).unwrap() + "\na mistake";
    let revoke = |name| {
        fs::write(&file, faulty.replace("revoked = []", &format!("revoked = ['{name}']"))).unwrap()
    };
    revoke("keeper-1");
    await_refusal(&rig, &others[0]).await;
    assert!(is_obeyed(&rig, &others[1]).await);
    revoke("keeper-2");
    for _ in 0..2 {
        crash(&mut rig).await;
        for revoked in &others {
            assert!(!is_obeyed(&rig, revoked).await, "{}", revoked.name());
        }
    }
}

#[tokio::test]
async fn a_restart_does_not_take_the_configuration_of_another_cluster() {
    let mut rig = Rig::start(&[]).await;
    rig.link().await;
    let [revoked, other] = ["keeper-1", "keeper-2"].map(|name| keeper(&rig, name));
    let file = folder(&rig).config_file();
    let sound = fs::read_to_string(&file).unwrap();
    fs::write(&file, sound.replace("revoked = []", "revoked = ['keeper-1']")).unwrap();
    await_refusal(&rig, &revoked).await;
    fs::write(&file, sound.replace("copies = 2", "copies = 3")).unwrap();
    for _ in 0..2 {
        crash(&mut rig).await;
        assert!(!is_obeyed(&rig, &revoked).await);
        assert!(is_obeyed(&rig, &other).await);
    }
    fs::write(&file, sound).unwrap();
    crash(&mut rig).await;
    assert!(is_obeyed(&rig, &revoked).await);
}

#[tokio::test]
async fn a_restart_does_not_take_the_credentials_of_another_node() {
    let mut rig = Rig::start(&[]).await;
    rig.link().await;
    let folder = folder(&rig);
    fs::copy(folder.credentials_file("keeper-1"), folder.credentials_file(WORKER)).unwrap();
    crash(&mut rig).await;
}

/// The worker's log stays far below the limit, and its services file is above it.
async fn rig_with_a_limit_on_file_size() -> (Rig, tempfile::NamedTempFile) {
    const LIMIT: usize = 1 << 20;
    let services = tempfile::NamedTempFile::new().unwrap();
    fs::write(&services, format!("format = 1\n#{}", "-".repeat(LIMIT))).unwrap();
    let rig = Rig::start(&["--services", services.path().to_str().unwrap()]).await;
    let (_, worker) = rig.cluster.processes().find(|(name, _)| *name == WORKER).unwrap();
    rig.link().await;
    let limit = Rlimit { current: Some(LIMIT as u64), maximum: Some(LIMIT as u64) };
    prlimit(Pid::from_raw(worker as i32), Resource::Fsize, limit).unwrap();
    (rig, services)
}

#[tokio::test]
async fn a_worker_starts_under_a_limit_on_file_size_that_leaves_no_room_for_its_texts() {
    let (mut rig, _services) = rig_with_a_limit_on_file_size().await;
    for _ in 0..2 {
        crash(&mut rig).await;
    }
}

#[tokio::test]
async fn a_worker_under_a_limit_on_file_size_restarts_beside_a_faulty_file() {
    let (mut rig, services) = rig_with_a_limit_on_file_size().await;
    crash(&mut rig).await;
    fs::write(&services, "a mistake").unwrap();
    crash(&mut rig).await;
}

/// This test's own program links the SDK, so it can play an app that has just restarted itself.
#[test]
fn a_child_that_main_starts_after_a_restart_does_not_inherit_the_texts() {
    const RESTARTED: &str = "TWINRUN_RESTARTED_BY";
    let output_of = |command: &mut Command| {
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    if std::env::var_os(RESTARTED).is_some() {
        let pipe = fs::read_link("/proc/self/fd/0").unwrap().display().to_string();
        assert!(pipe.starts_with("pipe:"));
        let mut child = Command::new("ls");
        let inherited = output_of(child.args(["-l", "/proc/self/fd/"]).stdin(Stdio::inherit()));
        assert!(inherited.contains("pipe:") && !inherited.contains(&pipe), "{inherited}");
        return;
    }
    let mut app = Command::new(std::env::current_exe().unwrap());
    app.arg("a_child_that_main_starts_after_a_restart").env(RESTARTED, "null");
    let (pipe, _) = std::io::pipe().unwrap();
    app.env("TWINRUN_FILES_IN_FORCE", format!("0:{}", fstat(&pipe).unwrap().st_ino)).stdin(pipe);
    assert!(output_of(&mut app).contains(" 1 passed"));
}

async fn await_refusal(rig: &Rig, keeper: &Node) {
    eventually(async {
        while is_obeyed(rig, keeper).await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await
}
