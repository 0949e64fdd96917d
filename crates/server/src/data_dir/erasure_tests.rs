//! What an erasure leaves in the shell's own files.

use twinrun_proto::divergence::{Cause, DivergenceId};
use twinrun_proto::{BuildId, Timestamp};

use super::*;

const SECRET: &str = "ann.smith@example.com";

async fn save_as_lane(dir: &DataDir, lane: u16, report: Divergence) {
    let (reports, to_save) = watch::channel(Vec::new());
    reports.send_replace(vec![Arc::new(report)]);
    drop(reports);
    dir.clone().keep_divergences(lane, to_save).await;
}

#[tokio::test]
async fn an_erasure_reaches_the_divergence_reports_from_a_run_on_more_cores() {
    let folder = tempfile::tempdir().unwrap();
    let dir = DataDir::at(folder.path());
    let has_secret = || {
        let mut files = fs::read_dir(folder.path()).unwrap().map(|it| fs::read(it.unwrap().path()));
        files.any(|bytes| String::from_utf8_lossy(&bytes.unwrap()).contains(SECRET))
    };
    let erased = Divergence {
        id: DivergenceId(1),
        at: Timestamp(1),
        entity: "account/ann".parse().unwrap(),
        handler: "deposit".into(),
        idempotency_key: None,
        build: BuildId(1),
        crew: Vec::new(),
        field: None,
        call: None,
        cause: Cause::Handler,
        similar: 0,
        replay: None,
    };
    let whole = Divergence { idempotency_key: Some(SECRET.into()), ..erased.clone() };
    save_as_lane(&dir, 3, whole.clone()).await;
    assert!(has_secret());

    // The keeper starts again with one lane, which takes the report over and later erases it.
    assert_eq!(dir.divergences(0, 1).unwrap(), [whole]);
    save_as_lane(&dir, 0, erased).await;
    assert!(!has_secret(), "a file of a lane that is gone has erased data");
}
