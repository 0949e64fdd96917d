//! Trouble that a keeper survives still shows in its metrics.

use std::fs;
use std::time::{Duration, Instant, SystemTime};

use serde_json::{Value, json};
use twinrun_net::provision::Folder;

use crate::rig::{Rig, eventually};

const EXPIRY: &str = "certificate_expiry_timestamp_seconds";
/// The shortest silence after which a keeper sends a call to the same leader again.
const RESEND_AFTER_MS: u64 = 500;

/// The value of the first series that starts with `name`, once the keeper has one.
fn metric(rig: &Rig, name: &str) -> f64 {
    eventually(name, || {
        let text = rig.get("/metrics").body;
        let mut lines = text.as_str()?.lines();
        let line = lines.find(|line| line.starts_with(&format!("twinrun_{name}")))?;
        line.rsplit(' ').next()?.parse().ok()
    })
}

#[test]
fn certificates_files_and_damage_at_a_start_are_reported() {
    let mut rig = Rig::start(|_| {});
    rig.keepers.truncate(1);
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64().floor();
    for of in ["keeper", "https", "worker worker-"] {
        let days = (metric(&rig, &format!("{EXPIRY}{{of=\"{of}")) - now) / 86_400.0;
        assert!((729.0..=730.0).contains(&days), "{of}: {days}");
    }
    assert_eq!(["rejected_files", "disk_damage"].map(|name| metric(&rig, name)), [0.0; 2]);

    let credentials = Folder::at(rig.dir().join("config")).credentials_file("keeper-0");
    let sound = fs::read(&credentials).unwrap();
    for (content, rejected) in [(&b"junk"[..], 1.0), (&sound, 0.0)] {
        fs::write(&credentials, content).unwrap();
        eventually("it is read", || (metric(&rig, "rejected_files") == rejected).then_some(()));
    }

    rig.fund("alice", 1);
    rig.cluster.kill("keeper-0").unwrap();
    let segment = rig.dir().join("keeper-0/log/0000000000000001.segment");
    let mut bytes = fs::read(&segment).unwrap();
    bytes[100] ^= 1;
    fs::write(segment, bytes).unwrap();
    rig.cluster.restart("keeper-0").unwrap();
    rig.cluster.wait_until_ready().unwrap();
    assert!(metric(&rig, "disk_damage") >= now);
    assert_eq!(rig.balance("alice"), 1);
}

fn elections(cluster: &Value) -> u64 {
    cluster["shards"].as_array().unwrap().iter().filter_map(|shard| shard["term"].as_u64()).sum()
}

#[test]
fn invocations_that_end_with_no_outcome_are_counted_and_explained() {
    // The mock of the bank knows nothing of risk scores.
    let not_risk = twinrun_mocks::bank::start(([127, 0, 0, 1], 0).into(), Duration::ZERO);
    let not_risk = not_risk.unwrap();
    let rig = Rig::start(|options| _ = options.services.insert("risk".into(), not_risk.url()));
    rig.fund("alice", 1);
    let body = json!({"merchant": "shop", "amount": 1, "currency": "EUR"});
    for (handler, status, counter) in
        [("authorize", 503, "unavailable"), ("deposit", 400, "refused")]
    {
        let (before, start) = (rig.get("/v1/cluster").ok(), Instant::now());
        assert_eq!(before["counters"][counter], 0);
        let answer = rig.invoke(&format!("account/alice/{handler}"), "k", body.clone());
        let silences = start.elapsed().as_millis() as u64 / RESEND_AFTER_MS;
        assert_eq!(answer.status, status, "{answer:?}");
        let cluster = rig.get("/v1/cluster").ok();
        // It leaves no outcome, so each resend runs and counts again. Nearly always there is none.
        let resends = silences + elections(&cluster).abs_diff(elections(&before));
        let counted = cluster["counters"][counter].as_u64().unwrap();
        assert!((1..=1 + resends).contains(&counted), "{counted} after at most {resends} resends");
        assert_eq!(cluster["last_error"]["handler"], format!("account.{handler}"));
        assert_eq!(cluster["last_error"]["message"], answer.body["detail"]);
    }
}
