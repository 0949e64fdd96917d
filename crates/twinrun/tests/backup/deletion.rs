//! What is left of a deleted entity in files, backups and restored clusters.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tempfile::TempDir;
use twinrun_client::{Ended, Error, new_key};
use twinrun_proto::InvocationId;
use twinrun_proto::outcome::Refusal;

use crate::archive::{archived, await_archive, restore};
use crate::cold_history::await_all;
use crate::site::{Site, eventually, invocation};

/// They repeat themselves, so that a compressed block has them only once it is decoded.
pub const ANN: &str = "ann@example.org ann@example.org";
pub const BOB: &str = "bob@example.org bob@example.org";

fn contains(bytes: &[u8], text: &str) -> bool {
    bytes.windows(text.len()).any(|it| it[0] == text.as_bytes()[0] && it == text.as_bytes())
}

/// Looks for a frame at every offset, and so also decodes what a reused file has left of its past.
fn has_compressed(file: &[u8], text: &str) -> bool {
    let length_at =
        |bytes: &[u8], at| Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?) as usize);
    let body_at = |at: usize| file.get(at + 16..at + 16 + length_at(file, at + 4)?);
    // In a log entry, a few short fields come before the compressed part.
    let mut tails = (0..file.len())
        .filter_map(body_at)
        .flat_map(|body| (0..body.len().min(40)).map(|at| &body[at..]));
    tails.any(|tail| {
        length_at(tail, 0).is_some_and(|length| (1..1 << 20).contains(&length))
            && lz4::block::decompress(tail, None).is_ok_and(|it| contains(&it, text))
    })
}

pub fn files_with(path: &Path, text: &str) -> Vec<PathBuf> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flatten().flat_map(|entry| files_with(&entry.path(), text)).collect();
    }
    let file = fs::read(path).unwrap_or_default();
    Vec::from_iter((contains(&file, text) || has_compressed(&file, text)).then(|| path.into()))
}

fn call(site: &Site, target: &str, key: &str, text: &str) -> Result<Ended<Value>, Error> {
    site.runtime.block_on(site.client.invoke(invocation(target, key, json!(text))))
}

pub fn lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

pub fn by_entity(feed: &[Value]) -> BTreeMap<String, Vec<Value>> {
    let mut commits = BTreeMap::<_, Vec<_>>::new();
    for commit in feed {
        commits.entry(commit["entity"].as_str().unwrap().into()).or_default().push(commit.clone());
    }
    commits
}

#[test]
fn a_deleted_entitys_text_leaves_every_file_and_its_keys_never_run_again() {
    let dir = TempDir::new().unwrap();
    let cluster = dir.path().join("cluster");
    let site = Site::start(&cluster, |options| options.shards = Some(2));
    // The ID of one key in 65,536 looks like the key of a row about an undelivered send.
    let is_rare = |key: &String| InvocationId::of_name("person/ann", key).0[8..10] == [0xff; 2];
    let calls = [
        ("refuse", (0..).map(|nth| format!("k{nth}")).find(is_rare).unwrap()),
        ("register", "a".into()),
        ("register", new_key()),
        ("refuse", "b".into()),
        ("refuse", new_key()),
    ];
    for (name, text) in [("ann", ANN), ("bob", BOB)] {
        for (handler, key) in &calls {
            _ = call(&site, &format!("person/{name} {handler}"), key, text).unwrap();
        }
        // These fill pages, which both halves of a split keep.
        for nth in 0..40 {
            site.invoke(&format!("person/{name} register"), &nth.to_string(), json!(text));
        }
    }
    [0, 1].into_iter().for_each(|shard| site.halve(shard));
    // These lend the state to other shards.
    (0..8).for_each(|nth| drop(site.run(&format!("read person/{nth} person/ann"))));
    let cursor = lines(&site.run("changes")).pop().unwrap()["cursor"].as_str().unwrap().to_owned();
    let found = files_with(&cluster, ANN);
    for kind in ["segment", "run"] {
        assert!(found.iter().any(|it| it.extension().is_some_and(|it| it == kind)), "{found:?}");
    }

    let is_ann_deleted = |site: &Site| {
        for (handler, key) in &calls {
            let repeat = call(site, &format!("person/ann {handler}"), key, ANN);
            assert_eq!(repeat, Err(Error::ReplyErased { has_committed: *handler == "register" }));
            let repeat = call(site, &format!("person/bob {handler}"), key, BOB);
            assert!(format!("{repeat:?}").contains(BOB), "{repeat:?}");
        }
        let new = call(site, "person/ann register", "new", "");
        assert!(matches!(new, Err(Error::Refused { why: Refusal::Deleted, .. })), "{new:?}");
        let history = lines(&site.run("history person/ann"));
        assert!(matches!(&history[..], [only] if only["deleted"] == true), "{history:?}");
    };
    assert_eq!([(); 2].map(|()| site.run("delete person/ann")), ["deleted\n"; 2]);
    is_ann_deleted(&site);
    site.run("retention --erase-within 4s");
    eventually("no file has the text", || files_with(&cluster, ANN).is_empty());
    is_ann_deleted(&site);

    let news = lines(&site.run(&format!("changes --cursor {cursor}")));
    assert!(matches!(&news[..], [only] if only["deleted"] == true), "{news:?}");
    let feed = lines(&site.run("changes"));
    assert_eq!(feed.len(), 2 * 42 + 1);
    assert!(feed.iter().all(|it| (it["entity"] == "person/ann") == (it["erased"] == true)));
    assert_eq!(site.export().all("entity").len(), 1);
    assert_eq!(site.run("list person"), "person/bob\n");

    let backup = dir.path().join("backup");
    site.backup(&backup);
    drop(site);
    assert_eq!(files_with(dir.path(), ANN), Vec::<PathBuf>::new());
    assert_ne!(files_with(&backup, BOB), Vec::<PathBuf>::new());
    is_ann_deleted(&Site::start(&cluster, |options| options.shards = Some(2)));
}

#[test]
fn history_that_has_left_the_disks_gives_nothing_of_a_deleted_entity_and_its_replies_go() {
    let dir = TempDir::new().unwrap();
    let [archive, cluster] = ["archive", "cluster"].map(|name| dir.path().join(name));
    fs::create_dir(&archive).unwrap();
    let site = Site::start(&cluster, archived(&archive, "24h"));
    site.run("retention --keep-history-on-disk 1s --erase-within 4s");
    site.invoke("person/ann register", "a", json!(ANN));
    site.invoke("person/bob register", "a", json!(BOB));
    let feed = lines(&site.run("changes"));
    await_all(&site, &by_entity(&feed), |extent| extent.newest_dropped);
    site.halve(site.client.view().shard_of(&"person/ann".parse().unwrap()).0);
    assert!(site.run("history person/ann").contains(ANN));

    site.run("delete person/ann");
    assert!(!site.run("history person/ann").contains(ANN));
    eventually("no file has the text", || files_with(&cluster, ANN).is_empty());
    let feed = site.run("changes");
    assert!(feed.contains(BOB) && !feed.contains(ANN), "{feed}");
    assert_eq!(by_entity(&lines(&feed))["person/ann"][0]["erased"], true);
    // The erased page has changed its span's sum, against which the archive's copy is checked.
    await_all(&site, &by_entity(&lines(&feed)), |extent| extent.newest_dropped);
    assert_eq!(lines(&site.run("changes")).len(), 3);
}

#[test]
fn an_erased_commit_in_the_archive_stays_erased_if_erasures_are_given_longer() {
    let (dir, _, site) = crate::archive::start("24h");
    site.run("retention --keep-history-on-disk 1s --erase-within 4s");
    site.invoke("person/ann register", "a", json!(ANN));
    await_all(&site, &by_entity(&lines(&site.run("changes"))), |extent| extent.newest_dropped);
    site.run("delete person/ann");
    eventually("no file has the text", || files_with(&dir.path().join("old"), ANN).is_empty());
    assert!(!site.run("changes").contains(ANN));

    site.run("retention --erase-within 7d");
    // Keepers serve the archive by their own views, which get the change after a restart at the latest.
    drop(site);
    let site = Site::start(&dir.path().join("old"), archived(&dir.path().join("archive"), "24h"));
    assert!(!site.run("changes").contains(ANN), "the text is back");

    site.invoke("person/bob register", "a", json!(BOB));
    await_all(&site, &by_entity(&lines(&site.run("changes"))), |extent| extent.newest_dropped);
    site.run("delete person/bob");
    assert!(site.run("changes").contains(BOB), "a reader who lags misses a recent commit");
}

#[test]
fn a_restore_to_before_a_deletion_does_not_bring_the_entity_back() {
    let dir = TempDir::new().unwrap();
    let [archive, old, new] = ["archive", "old", "new"].map(|name| dir.path().join(name));
    fs::create_dir(&archive).unwrap();
    let site = Site::start(&old, archived(&archive, "24h"));
    site.run("retention --erase-within 4s");
    site.invoke("person/ann register", "a", json!(ANN));
    site.invoke("person/bob register", "a", json!(BOB));
    let before = await_archive(&site);
    site.run("delete person/ann");
    await_archive(&site);

    let report = restore(&archive, &new, &["--copy", "--until", &before]).unwrap();
    assert_eq!(report["later_deletions"], json!(["person/ann"]));
    let restored = Site::start(&new, |_| {});
    let repeat = call(&restored, "person/ann register", "a", ANN);
    assert_eq!(repeat, Err(Error::ReplyErased { has_committed: true }));
    assert!(restored.try_run(&[&"get", &"person/ann"]).unwrap_err().contains("deleted"));
    assert!(restored.run("get person/bob").contains(BOB));
    for cluster in [old, new] {
        eventually("no file has the text", || files_with(&cluster, ANN).is_empty());
    }
}

#[test]
fn a_payout_that_a_deleted_entity_awaited_at_the_cut_is_in_doubt_after_a_restore() {
    let dir = TempDir::new().unwrap();
    let [archive, old, new] = ["archive", "old", "new"].map(|name| dir.path().join(name));
    fs::create_dir(&archive).unwrap();
    let site = Site::start(&old, archived(&archive, "24h"));
    site.fund("ann", 5);
    site.run("service pause bank");
    site.submit("account/ann payout_now", "all", json!({"amount": 5, "destination": "iban"}));
    let is_listed = |site: &Site, states: &str| {
        site.run(&format!("effects list --state {states}")).contains("account/ann")
    };
    eventually("the payout waits", || is_listed(&site, "pending"));
    let before = await_archive(&site);
    site.run("service resume bank");
    site.run("delete account/ann");
    await_archive(&site);
    drop(site);

    restore(&archive, &new, &["--replaces", "--until", &before]).unwrap();
    let restored = Site::start(&new, |_| {});
    eventually("the payout is in doubt", || is_listed(&restored, "unknown"));
    // The ledger declines a deletion until its repair has debited the balance.
    eventually("the account is deleted", || restored.export().all("entity").is_empty());
}
