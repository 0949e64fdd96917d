use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::support::twinrun;

#[test]
fn secrets_are_private_and_never_printed() {
    let dir = tempfile::tempdir().unwrap();
    let printed = twinrun(dir.path(), &["init", "--dir", "c", "--workers", "1"]).unwrap();
    let config = fs::read_to_string(dir.path().join("c/twinrun.toml")).unwrap();
    for name in ["ca.key", "nodes/keeper-2.pem", "nodes/worker-0.pem", "tokens/admin.token"] {
        let path = dir.path().join("c").join(name);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{name}");
        for line in fs::read_to_string(path).unwrap().lines().filter(|line| line.len() > 40) {
            assert!(!printed.contains(line) && !config.contains(line), "{name}");
        }
    }
}

#[test]
fn mistakes_name_their_cause() {
    let dir = tempfile::tempdir().unwrap();
    twinrun(dir.path(), &["init", "--dir", "c", "--workers", "1"]).unwrap();
    let config = fs::read_to_string(dir.path().join("c/twinrun.toml")).unwrap();
    fs::write(dir.path().join("bad.toml"), config.replace("copies = 3", "copies = 1")).unwrap();
    let keeper = |flags| format!("keeper --data-dir data {flags}");
    for (command, cause) in [
        ("init --dir c", "already holds a cluster"),
        ("init --keeper a --keeper b", "at least 3 keepers"),
        ("init --keeper a --keeper b --keeper c --replicas 5", "at least 5 keepers"),
        ("init --replicas 4", "must be 3 or 5"),
        ("init --keeper a --keeper b --keeper a:1", "two keepers are on a"),
        ("init --keeper a --keeper b --keeper c:port", "host:port"),
        ("init worker w", "holds no cluster; give the folder of its twinrun.toml with --dir"),
        ("init worker ../w --dir c", "node name"),
        ("init token admin --scope read --dir c", "choose another name"),
        ("init authority switch --dir c", "add one first"),
        (&keeper("--credentials c/nodes/keeper-0.pem"), "needs --config"),
        (&keeper("--credentials c/nodes/keeper-0.pem --config bad.toml"), "line 14: copies"),
        (&keeper("--credentials c/nodes/worker-0.pem --config c/twinrun.toml"), "a worker's"),
        (&keeper("--credentials c/ca.pem --config c/twinrun.toml"), "expected a private key"),
    ] {
        let complaint = twinrun(dir.path(), &command.split(' ').collect::<Vec<_>>()).unwrap_err();
        assert!(complaint.contains(cause), "{command}: {complaint}");
    }
}

#[test]
fn the_printed_commands_name_the_configuration() {
    let dir = tempfile::tempdir().unwrap();
    let printed = twinrun(dir.path(), &["init", "--dir", "c"]).unwrap();
    for program in ["twinrun keeper", "YOUR-WORKER"] {
        assert!(printed.contains(&format!("{program} --config twinrun.toml ")), "{printed}");
    }
}

#[test]
fn a_serial_number_that_was_never_issued_is_not_revoked() {
    let dir = tempfile::tempdir().unwrap();
    twinrun(dir.path(), &["init", "--dir", "c"]).unwrap();
    let revoked = twinrun(dir.path(), &["init", "revoke", "0123456789abcdef", "--dir", "c"]);
    assert!(revoked.is_err(), "it reports success");
    twinrun(dir.path(), &["init", "revoke", "0123456789abcdef", "--force", "--dir", "c"]).unwrap();
}

#[test]
fn the_register_is_filled_from_an_earlier_releases_folder_and_keeps_replaced_certificates() {
    let dir = tempfile::tempdir().unwrap();
    let init = |words: &[&str]| twinrun(dir.path(), &[&["init"], words, &["--dir", "c"]].concat());
    init(&["--workers", "1"]).unwrap();
    let folder = twinrun_net::provision::Folder::at(dir.path().join("c"));
    let mut config = folder.config().unwrap();
    let first = std::mem::take(&mut config.certificates);
    for command in ["register", "renew"] {
        std::fs::write(folder.config_file(), config.render()).unwrap();
        init(&[command]).unwrap();
        assert_eq!(folder.config().unwrap().certificates[..4], first);
    }
    init(&["revoke", &first[0].serial.to_uppercase()]).unwrap();
    init(&["revoke", "keeper-1"]).unwrap();
    std::thread::scope(|scope| {
        for name in ["x", "y", "z"] {
            scope.spawn(move || init(&["keeper", name]).unwrap());
        }
    });
    let keepers = Vec::from_iter(folder.config().unwrap().registered_keepers());
    assert_eq!(keepers, ["keeper-0", "keeper-2", "x", "y", "z"]);
}
