//! What a restore keeps of idempotency keys and of effect keys.
//!
//! `padded-keys.tar.gz` is a backup by release 0.1, whose command line had deposited 1 to
//! `account/alice` under the key `"trailing "` and then under `" leading"`. `wide-keys.tar.gz` is the
//! same for `"three"` with three spaces after it, and `"column"` with 26.

use std::fs::File;

use flate2::read::GzDecoder;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::site::Site;

fn restored(fixture: &str, dir: &TempDir) -> Site {
    restored_as("--replaces", fixture, dir)
}

fn restored_as(kind: &str, fixture: &str, dir: &TempDir) -> Site {
    let file = format!("{}/tests/backup/{fixture}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    tar::Archive::new(GzDecoder::new(File::open(file).unwrap())).unpack(dir).unwrap();
    let adjust = |it: &mut twinrun_local::Options| (it.copies, it.shards) = (None, None);
    Site::restore_as(kind, &dir.path().join("backup"), &dir.path().join("new"), adjust)
}

fn deposit_by_http(site: &Site, key: &str) -> Value {
    deposit_with_padding(site, key, None)
}

fn deposit_with_padding(site: &Site, key: &str, padding: Option<&str>) -> Value {
    let manifest = site.cluster.manifest();
    let keeper = manifest.keepers().next().unwrap().http.as_ref().unwrap();
    let agent: ureq::Agent =
        ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
    let request = agent.post(format!("{keeper}/v1/entities/account/alice/deposit"));
    let request = request.header("Authorization", format!("Bearer {}", manifest.token.expose()));
    let request =
        padding.into_iter().fold(request, |all, it| all.header("Twinrun-Key-Padding", it));
    let answer =
        request.header("Idempotency-Key", key).header("Prefer", "wait=60").send(r#"{"amount":1}"#);
    serde_json::from_slice(&answer.unwrap().body_mut().read_to_vec().unwrap()).unwrap()
}

#[test]
fn a_key_that_the_first_release_stored_with_a_space_does_not_run_again_over_http() {
    let dir = TempDir::new().unwrap();
    let site = restored("padded-keys", &dir);
    for (key, version) in [("trailing ", 1), (" leading", 2), ("trailing ", 1), ("another ", 3)] {
        assert_eq!(deposit_by_http(&site, key)["version"], version, "{key:?}");
    }
    assert_eq!(site.balance("alice"), 3);
}

#[test]
fn recall_and_cancel_find_a_key_that_the_first_release_stored_with_spaces() {
    let dir = TempDir::new().unwrap();
    let site = restored("wide-keys", &dir);
    site.run("get account/alice --key three");
    let refusal = site.try_run(&[&"cancel", &"account/alice", &"three"]).unwrap_err();
    assert!(refusal.contains("too late"), "{refusal}");
    assert_eq!(deposit_by_http(&site, "three   ")["version"], 1);
    assert_eq!(site.balance("alice"), 2);
}

#[test]
fn a_key_with_many_spaces_does_not_run_again_if_its_request_counts_them() {
    let dir = TempDir::new().unwrap();
    let site = restored("wide-keys", &dir);
    for (key, padding, version) in [("column", "0 26", 2), ("new", "2 26", 3), ("new", "0 0", 3)] {
        assert_eq!(deposit_with_padding(&site, key, Some(padding))["version"], version, "{key}");
    }
    assert_eq!(deposit_with_padding(&site, "other", Some("26"))["status"], 400);
    assert_eq!(site.balance("alice"), 3);
}

/// The store has only the key's hash, and trying every spelling would stall the leader.
#[test]
#[should_panic(expected = "it ran again")]
fn known_issue_a_key_that_the_first_release_stored_with_many_spaces_does_not_run_again_over_http() {
    let dir = TempDir::new().unwrap();
    let site = restored("wide-keys", &dir);
    assert_eq!(deposit_by_http(&site, &format!("{:32}", "column"))["version"], 2, "it ran again");
}

fn bank_key(site: Site) -> String {
    site.fund("a", 100);
    site.invoke("account/a payout_now", "rent", json!({"amount": 30, "destination": "iban"}));
    site.payout_keys().remove(0)
}

#[test]
fn only_a_replacement_gives_a_payout_the_bank_key_that_another_gave_it() {
    let dir = TempDir::new().unwrap();
    let path = |name| dir.path().join(name);
    let first = Site::start(&path("first"), |_| {});
    first.backup(&path("backup"));
    let key = bank_key(first);
    assert_ne!(bank_key(Site::start(&path("unrelated"), |_| {})), key);

    // A backup of a restored cluster hands the salt on.
    Site::restore(&path("backup"), &path("second"), |_| {}).backup(&path("next backup"));
    let third = Site::restore(&path("next backup"), &path("third"), |_| {});
    third.run("service resume *");
    assert_eq!(bank_key(third), key);

    let [one, other] = ["one copy", "another"].map(|name| {
        let copy = Site::restore_as("--copy", &path("backup"), &path(name), |_| {});
        copy.run("service resume *");
        bank_key(copy)
    });
    assert!(one != key && other != key && one != other, "{key} {one} {other}");
}

#[test]
fn a_copy_gives_a_cluster_of_the_first_release_a_salt_and_keeps_its_padded_keys() {
    let dirs = [(); 2].map(|()| TempDir::new().unwrap());
    let resumed_key = |site: Site| {
        site.run("service resume *");
        bank_key(site)
    };
    let (copy, salted) =
        (restored_as("--copy", "padded-keys", &dirs[0]), dirs[0].path().join("salted"));
    copy.backup(&salted);
    assert_eq!(deposit_by_http(&copy, "trailing ")["version"], 1, "it ran again");
    let key = resumed_key(copy);
    // Its first four digits only name the shard.
    assert_ne!(key[4..], resumed_key(restored_as("--copy", "wide-keys", &dirs[1]))[4..]);

    // Its backups hand both on.
    let replacement = Site::restore(&salted, &dirs[0].path().join("next"), |it| {
        (it.copies, it.shards) = (None, None)
    });
    assert_eq!(deposit_by_http(&replacement, " leading")["version"], 2, "it ran again");
    assert_eq!(resumed_key(replacement), key);
}

#[test]
#[should_panic(expected = "they share it")]
fn known_issue_two_clusters_that_the_first_release_founded_give_a_payout_different_bank_keys() {
    let [one, other] = ["padded-keys", "wide-keys"].map(|fixture| {
        let dir = TempDir::new().unwrap();
        let site = restored(fixture, &dir);
        site.run("service resume *");
        bank_key(site)
    });
    // Its first four digits only name the shard.
    assert_ne!(one[4..], other[4..], "they share it");
}
