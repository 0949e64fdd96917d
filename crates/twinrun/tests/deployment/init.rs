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
        ("init --keeper a --keeper b --keeper a:1", "two keepers are on a"),
        ("init --keeper a --keeper b --keeper c:port", "host:port"),
        ("init worker w", "holds no cluster"),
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
    for role in ["keeper", "worker"] {
        assert!(printed.contains(&format!("twinrun {role} --config twinrun.toml ")), "{printed}");
    }
}

/// A known issue: the README lists it.
#[test]
#[should_panic(expected = "it reports success")]
fn a_serial_number_that_was_never_issued_is_not_revoked() {
    let dir = tempfile::tempdir().unwrap();
    twinrun(dir.path(), &["init", "--dir", "c"]).unwrap();
    let revoked = twinrun(dir.path(), &["init", "revoke", "0123456789abcdef", "--dir", "c"]);
    assert!(revoked.is_err(), "it reports success");
}
