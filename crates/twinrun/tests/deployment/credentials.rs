use std::fs;
use std::path::Path;

use twinrun_local::Manifest;
use twinrun_net::provision::Folder;

use crate::support::{Http, Traffic, eventually, small_cluster, twinrun};

/// Runs `twinrun init` on the files that the nodes read, and waits until all have taken them up.
fn change(dir: &Path, manifest: &Manifest, command: &str) {
    let reloads = || {
        let logs = manifest.nodes.iter().map(|node| fs::read_to_string(&node.log).unwrap());
        logs.map(|log| log.matches("reloaded the credentials").count()).collect::<Vec<_>>()
    };
    let before = reloads();
    let args: Vec<&str> = command.split(' ').chain(["--dir", "config"]).collect();
    twinrun(dir, &args).unwrap();
    eventually(command, || reloads().iter().zip(&before).all(|(now, before)| now > before));
}

#[test]
fn the_authority_is_replaced_under_load() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let manifest = cluster.manifest().clone();
    let http = Http::of(&manifest, "keeper-0");
    let credentials = Folder::at(dir.path().join("config")).credentials_file("worker-0");
    let old = fs::read(&credentials).unwrap();

    let traffic = Traffic::start(&http);
    for step in ["add", "switch", "retire"] {
        change(dir.path(), &manifest, &format!("init authority {step}"));
    }
    traffic.assert_undisturbed();
    cluster.wait_until_ready().unwrap();

    fs::write(credentials, old).unwrap();
    cluster.restart("worker-0").unwrap();
    let log = &manifest.node("worker-0").unwrap().log;
    eventually("old credentials are refused", || {
        fs::read_to_string(log).unwrap().contains("belongs to another cluster")
    });
    eventually("it gets no work", || http.state_of("worker-0") == "down");
}

#[test]
fn tokens_are_replaced_and_a_worker_revoked_under_load() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = small_cluster(dir.path());
    let (manifest, folder) = (cluster.manifest(), Folder::at(dir.path().join("config")));
    let with_token = |name| {
        let mut http = Http::of(manifest, "keeper-1");
        http.token = fs::read_to_string(folder.token_file(name)).unwrap();
        http
    };
    let (admin, old, reader) = (with_token("admin"), with_token("invoke"), with_token("read"));
    let traffic = Traffic::start(&admin);
    assert_eq!((old.deposit("alice", "1").0, reader.deposit("alice", "2").0), (200, 403));
    assert_eq!(reader.balance("alice"), 1);

    change(dir.path(), manifest, "init token new --scope invoke");
    let new = with_token("new");
    assert_eq!((old.deposit("alice", "3").0, new.deposit("alice", "4").0), (200, 200));
    let mut config = folder.config().unwrap();
    config.tokens.retain(|grant| grant.sha256 != twinrun_net::TokenDigest::of(&old.token));
    twinrun_net::files::replace(&folder.config_file(), config.render()).unwrap();
    eventually("the old token is refused", || old.get("/v1/cluster").0 == 401);

    let misspelt = twinrun(dir.path(), &["init", "revoke", "wroker-3", "--dir", "config"]);
    assert!(misspelt.unwrap_err().contains("neither a serial number nor a node"));
    change(dir.path(), manifest, "init revoke worker-3");
    eventually("the worker is shut out", || admin.state_of("worker-3") == "down");
    for key in 0..50 {
        let (status, answer) = new.deposit(&format!("account-{key}"), "1");
        assert_eq!(status, 200, "{answer}");
        assert!(!answer["copies"].as_array().unwrap().contains(&"worker-3".into()));
    }
    traffic.assert_undisturbed();

    for node in &manifest.nodes {
        let shown = fs::read_to_string(&node.log).unwrap() + &node.argv.join(" ");
        assert!(!shown.contains("twr_") && !shown.contains("PRIVATE KEY"), "{}", node.name);
    }
}
