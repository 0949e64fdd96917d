//! An archive that is sound, but slow or full.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use twinrun_local::Signal;

use crate::archive::{archived, await_archive, sorted_files, start};
use crate::forgotten::KEEPERS;
use crate::site::{Site, eventually};

#[test]
fn an_answer_that_keeps_coming_is_awaited_however_long_it_takes() {
    let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let (mut socket, listing) =
            (listener.accept().unwrap().0, "<ListBucketResult></ListBucketResult>");
        BufReader::new(&socket).lines().find(|line| line.as_ref().unwrap().is_empty());
        write!(socket, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", listing.len()).unwrap();
        for byte in listing.bytes() {
            std::thread::sleep(Duration::from_millis(850));
            socket.write_all(&[byte]).unwrap();
        }
    });
    let mut restore = Command::new(env!("CARGO_BIN_EXE_twinrun"));
    restore.args(["restore", "s3://bucket/ledger", "--copy", "--dir"]).arg(dir.path().join("new"));
    restore.env_clear().envs([
        ("AWS_ENDPOINT_URL", &*endpoint),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", "mock-id"),
        ("AWS_SECRET_ACCESS_KEY", "mock-secret"),
    ]);
    let said = String::from_utf8(restore.output().unwrap().stderr).unwrap();
    assert!(said.contains("has no cut"), "{said}");
}

#[test]
fn expiry_makes_room_before_it_writes() {
    let (_dir, archive, site) = start("300ms");
    await_archive(&site);
    let timeline = sorted_files(&archive).remove(0);
    let first_rows = sorted_files(&timeline.join("bases"))[0].join("0");
    // Nothing can be written in a folder's place, as nothing can be on a full volume.
    fs::create_dir_all(timeline.join("oldest-cut/in-the-way")).unwrap();
    site.run("retention --keep-archive 1s");
    eventually("the first base's rows are deleted", || fs::metadata(&first_rows).is_err());
}

#[test]
fn a_base_keeps_its_finished_shards_when_its_keeper_is_killed() {
    let dir = tempfile::tempdir().unwrap();
    let [disks, archive, new] = ["old", "archive", "new"].map(|it| dir.path().join(it));
    let site = Site::start(&disks, |it| it.shards = Some(8));
    // Each shard then takes a while at a megabyte a second.
    for nth in 0..160 {
        site.invoke(&format!("account/{nth} pad"), "k", serde_json::json!(64_000));
    }
    drop(site);
    fs::create_dir(&archive).unwrap();
    let mut site = Site::start(&disks, |options| {
        archived(&archive, "24h")(options);
        options.shards = None;
        options.keeper_args.push("--archive-base-rate=1".into());
    });
    let bases = archive.join(site.client.view().history.to_string()).join("bases");
    let notes = || sorted_files(&bases).into_iter().flat_map(|it| sorted_files(&it.join("copied")));
    let is_whole = |note: &std::path::PathBuf| !note.to_string_lossy().contains('#');
    eventually("a shard is copied", || notes().any(|it| is_whole(&it)));
    let base = notes().next().unwrap().ancestors().nth(2).unwrap().to_owned();
    for keeper in KEEPERS {
        site.cluster.restart(keeper).unwrap();
        site.cluster.wait_until_ready().unwrap();
    }
    await_archive(&site);
    assert!(twinrun_files::exists(&base.join("manifest")).unwrap(), "{:?}", sorted_files(&bases));
    let report = crate::archive::restore(&archive, &new, &["--copy"]).unwrap();
    assert_eq!(report["entities"], 160);
}

/// The base of each upload that this keeper has repeated.
fn repeated_bases(site: &Site, keeper: &str) -> Vec<String> {
    let log = fs::read_to_string(&site.cluster.manifest().node(keeper).unwrap().log).unwrap();
    let lines = log.lines().filter(|it| it.contains("a request to the archive is repeated"));
    lines.filter_map(|it| Some(it.split("/bases/").nth(1)?.split('/').next()?.into())).collect()
}

#[test]
fn a_base_outlasts_failing_uploads_and_a_takeover() {
    let dir = tempfile::tempdir().unwrap();
    let [disks, archive] = ["old", "archive"].map(|it| dir.path().join(it));
    let timeline = archive.join(Site::start(&disks, |_| {}).client.view().history.to_string());
    fs::create_dir_all(&timeline).unwrap();
    fs::write(timeline.join("bases"), "in the way").unwrap();
    let site = Site::start(&disks, archived(&archive, "24h"));
    let last_of = |keeper| Some((repeated_bases(&site, keeper).pop()?, keeper));
    let oldest = || KEEPERS.into_iter().filter_map(last_of).min();
    eventually("an upload is repeated", || oldest().is_some());
    let (base, copier) = oldest().unwrap();

    let repeats_elsewhere = || {
        let others = KEEPERS.iter().filter(|it| **it != copier);
        others.map(|it| repeated_bases(&site, it).len()).sum::<usize>()
    };
    let before = repeats_elsewhere();
    site.cluster.signal(copier, Signal::STOP).unwrap();
    eventually("another keeper takes over", || repeats_elsewhere() > before);
    let before = repeated_bases(&site, copier).len();
    site.cluster.signal(copier, Signal::CONT).unwrap();
    // Each of the four shards repeats its own upload.
    eventually("the first keeper goes on", || repeated_bases(&site, copier).len() > before + 8);
    assert_eq!(repeated_bases(&site, copier).last(), Some(&base));

    fs::remove_file(timeline.join("bases")).unwrap();
    await_archive(&site);
    assert!(twinrun_files::exists(&timeline.join(format!("bases/{base}/manifest"))).unwrap());
}
