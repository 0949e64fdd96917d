//! A worker that restarts itself puts up with the files that it put up with while it ran.

use std::fs;
use std::time::Duration;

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

async fn await_refusal(rig: &Rig, keeper: &Node) {
    eventually(async {
        while is_obeyed(rig, keeper).await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await
}
