//! Backups that must not be restored, and places that must not be restored into.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, from_value};
use tempfile::TempDir;
use twinrun_local::Cluster;
use twinrun_net::provision::Folder;
use twinrun_proto::disk::{Row, Table};
use twinrun_proto::effect::Salt;
use twinrun_proto::slots::{SlotMap, Split};
use twinrun_proto::view::ServicePolicy;
use twinrun_proto::{Seal, TimelineId, Timestamp, codec};

use crate::fixture::unpack;
use crate::site::{Site, options, twinrun};

/// By all three commands, before they write anything.
#[track_caller]
pub fn assert_refused(backup: &Path, cause: &str) {
    let target = backup.with_extension("restored");
    for result in [
        twinrun(&[&"backup", &"--verify", &backup]),
        twinrun(&[&"export", &backup]),
        twinrun(&[&"restore", &"--replaces", &backup, &"--dir", &target]),
    ] {
        let error = result.unwrap_err();
        assert!(error.contains(cause), "{error} does not name {cause}");
    }
    assert!(!twinrun_files::exists(&target).unwrap());
}

/// Seals the result, so that only a deeper check can object to it.
pub fn edit_manifest(backup: &Path, edit: impl FnOnce(&mut Value)) {
    let path = backup.join("manifest.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    edit(&mut manifest["backup"]);
    let fields =
        ["cluster", "history", "salt", "taken", "copies", "slots", "split", "services", "heads"];
    type Services = BTreeMap<String, ServicePolicy>;
    type Content = (
        String,
        Option<TimelineId>,
        Option<Salt>,
        Timestamp,
        u8,
        SlotMap,
        Option<Split>,
        Services,
        Vec<Seal>,
    );
    let content: Content =
        from_value(fields.iter().map(|field| manifest["backup"][field].clone()).collect()).unwrap();
    manifest["seal"] = serde_json::to_value(Seal::of(&content)).unwrap();
    fs::write(path, manifest.to_string()).unwrap();
}

/// Seals the frames anew, as if a keeper had served the edited rows.
fn edit_rows(backup: &Path, edit: impl Fn(&mut Vec<Row>)) {
    for path in (0..4).map(|shard| backup.join(format!("shard-{shard}.rows"))) {
        let (old, mut new, mut chain) = (fs::read(&path).unwrap(), Vec::new(), Seal::default());
        let mut rest = &old[..];
        while let Some((length, after)) = rest.split_first_chunk() {
            let mut content = after[..u32::from_le_bytes(*length) as usize].to_vec();
            rest = &after[content.len() + 8..];
            if !new.is_empty() && !content.is_empty() {
                let mut rows = codec::decode(&content).unwrap();
                edit(&mut rows);
                content = codec::encode(&rows).into();
            }
            chain = chain.then(Seal::of_bytes(&content));
            let length = (content.len() as u32).to_le_bytes();
            new.extend([&length[..], &content, &chain.0.to_le_bytes()].concat());
        }
        fs::write(path, new).unwrap();
    }
}

pub fn restore_keeper(backup: &Path, of: &Folder, name: &str, to: &Path) -> Result<String, String> {
    restore_keeper_as("--replaces", backup, of, name, to)
}

pub fn restore_keeper_as(
    kind: &str,
    backup: &Path,
    of: &Folder,
    name: &str,
    to: &Path,
) -> Result<String, String> {
    let (credentials, config) = (of.credentials_file(name), of.config_file());
    twinrun(&[
        &"restore",
        &kind,
        &backup,
        &"--data-dir",
        &to,
        &"--credentials",
        &credentials,
        &"--config",
        &config,
    ])
}

#[test]
fn a_restore_says_what_it_is() {
    let dir = TempDir::new().unwrap();
    let (backup, target) = (dir.path().join("backup"), dir.path().join("new"));
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/migration/release-0.4.tar.gz");
    let fixture = flate2::read::GzDecoder::new(fs::File::open(fixture).unwrap());
    tar::Archive::new(fixture).unpack(&dir).unwrap();
    for (flags, cause) in [
        (&[][..], "<--replaces|--copy|--follow>"),
        (&["--replaces", "--copy"], "cannot be used with"),
    ] {
        let mut words: Vec<&dyn AsRef<std::ffi::OsStr>> =
            vec![&"restore", &backup, &"--dir", &target];
        flags.iter().for_each(|flag| words.push(flag));
        let error = twinrun(&words).unwrap_err();
        assert!(error.contains(cause) && !twinrun_files::exists(&target).unwrap(), "{error}");
    }
    // It has two invocations that are suspended on inline effects.
    twinrun(&[&"restore", &backup, &"--dir", &target, &"--copy"]).unwrap();
}

#[test]
fn a_flipped_bit_in_any_file_is_refused() {
    let dir = TempDir::new().unwrap();
    let (backup, mut rng) = (unpack(dir.path()).join("backup"), StdRng::seed_from_u64(1));
    let shards = (0..4).map(|shard| format!("shard-{shard}.rows"));
    for path in shards.chain(["manifest.json".into()]).map(|name| backup.join(name)) {
        let intact = fs::read(&path).unwrap();
        for _ in 0..20 {
            let mut damaged = intact.clone();
            damaged[rng.random_range(0..intact.len())] ^= 1 << rng.random_range(0..8);
            fs::write(&path, damaged).unwrap();
            let error = twinrun(&[&"backup", &"--verify", &backup]).unwrap_err();
            assert!(error.contains("damaged") || error.contains("newer build"), "{error}");
        }
        fs::write(&path, intact).unwrap();
    }
    twinrun(&[&"backup", &"--verify", &backup]).unwrap();
}

#[test]
fn a_backup_that_cannot_be_read_is_not_called_damaged() {
    let dir = TempDir::new().unwrap();
    let backup = unpack(dir.path()).join("backup");
    for name in ["shard-2.rows", "manifest.json"] {
        // Not even root can read a folder as a file.
        fs::remove_file(backup.join(name)).unwrap();
        fs::create_dir(backup.join(name)).unwrap();
        let error = twinrun(&[&"backup", &"--verify", &backup]).unwrap_err();
        let names_cause = error.contains(&format!("{name}: Is a directory"));
        assert!(names_cause && !error.contains("damaged"), "{error}");
    }
}

#[test]
fn rows_that_a_keeper_got_wrong_are_refused() {
    let refused_after = |edit: &dyn Fn(&mut Vec<Row>), cause| {
        let dir = TempDir::new().unwrap();
        let backup = unpack(dir.path()).join("backup");
        edit_rows(&backup, edit);
        assert_refused(&backup, cause);
    };
    let flip_in = |table| {
        move |rows: &mut Vec<Row>| {
            for row in rows.iter_mut().filter(|row| row.table == table) {
                row.value = [&[row.value[0] ^ 2], &row.value[1..]].concat().into();
            }
        }
    };
    refused_after(&flip_in(Table::State), "fails its seal");
    refused_after(&flip_in(Table::Ids), "not those that two replicas agreed on");
    refused_after(&|rows| drop(rows.pop()), "not those that two replicas agreed on");
}

#[test]
fn an_incomplete_or_newer_backup_is_refused() {
    let dir = TempDir::new().unwrap();
    let backup = unpack(dir.path()).join("backup");
    let (shard, manifest) = (backup.join("shard-2.rows"), backup.join("manifest.json"));
    let rows = fs::read(&shard).unwrap();
    fs::write(&shard, &rows[..rows.len() - 12]).unwrap();
    assert_refused(&backup, "shard-2.rows ends early");
    fs::remove_file(&shard).unwrap();
    assert_refused(&backup, "shard-2.rows");
    fs::write(&manifest, r#"{"format": 8}"#).unwrap();
    assert_refused(&backup, "run a newer build");
    fs::remove_file(&manifest).unwrap();
    assert_refused(&backup, "incomplete");
    assert_refused(&dir.path().join("nowhere"), "there is no backup");
}

#[test]
fn nothing_is_overwritten_and_only_a_new_cluster_is_filled() {
    let dir = TempDir::new().unwrap();
    let at = |name: &str| dir.path().join(name);
    let refusal = |result: Result<String, String>, cause: &str| {
        assert!(result.as_ref().is_err_and(|error| error.contains(cause)), "{result:?}");
    };
    let (old, backup) = (Site::start(&at("old"), |_| {}), at("backup"));
    old.backup(&backup);
    refusal(old.try_run(&[&"backup", &backup]), "exists");
    let folder = Folder::at(at("old/config"));
    folder.add_token("reader", twinrun_net::Scope::Read, None, None).unwrap();
    let read_only = folder.token_file("reader");
    crate::site::eventually("the token is known, and is not enough", || {
        let denied = old.try_run(&[&"backup", &at("denied"), &"--token-file", &read_only]);
        denied.unwrap_err().contains("backups and exports need an admin token")
    });
    assert!(!twinrun_files::exists(&at("denied")).unwrap());

    refusal(twinrun(&[&"restore", &"--replaces", &backup, &"--dir", &at("old")]), "not empty");
    refusal(restore_keeper(&backup, &folder, "keeper-0", &at("k")), "that was backed up");
    let (new, _) = Cluster::configure(&options(&at("new"))).unwrap();
    refusal(restore_keeper(&backup, &new, "worker-0", &at("k")), "founders");
    refusal(restore_keeper(&backup, &new, "keeper-0", &backup), "not empty");
    assert!(!twinrun_files::exists(&at("k")).unwrap());

    restore_keeper(&backup, &new, "keeper-0", &at("new/keeper-0")).unwrap();
    twinrun_server::DataDir::at(&at("new/keeper-0")).begin_restore().unwrap();
    let error = Cluster::start(options(&at("new"))).err().unwrap();
    assert!(error.to_string().contains("has not finished"), "{error}");
}

#[test]
fn a_low_limit_on_open_files_refuses_no_backup() {
    let dir = TempDir::new().unwrap();
    let site = Site::start(&dir.path().join("cluster"), |options| options.shards = Some(48));
    site.fund("ann", 1);
    // The second inherits the last descriptor that its hard limit allows.
    for (copy, limit) in [("a", "ulimit -Sn 40"), ("b", "ulimit -n 256 && exec 255</dev/null")] {
        let script = format!("{limit} && exec \"$0\" backup {copy} --cluster cluster --wait 60");
        let output = std::process::Command::new("bash")
            .args(["-c", &script, env!("CARGO_BIN_EXE_twinrun")])
            .current_dir(&dir)
            .output()
            .unwrap();
        assert!(output.status.success(), "{limit}: {}", String::from_utf8_lossy(&output.stderr));
    }
}
