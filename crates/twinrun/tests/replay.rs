//! `twinrun replay`, with no cluster and no service anywhere.

use std::process::Command;

use twinrun_proto::divergence::{Cause, Divergence, DivergenceId};
use twinrun_proto::outcome::AttemptId;
use twinrun_proto::request::{Origin, Request};
use twinrun_proto::tape::Tape;
use twinrun_proto::worker::{Replay, Step};
use twinrun_proto::{BuildId, Entity, ShardId, Timestamp};

fn saved(entity: &str, handler: &str, body: &'static str) -> Vec<u8> {
    let (entity, at): (Entity, _) = (entity.parse().unwrap(), Timestamp(1));
    let origin = Origin::Client { key: "k".into() };
    let request = Request::new(entity.clone(), origin, handler.into(), body.into());
    let tape = Tape { began: at, turn: at, seed: [0; 16], prelude: Some(0), events: vec![] };
    let attempt = AttemptId { shard: ShardId(0), term: 1, number: 0 };
    let replay = Replay { attempt, record: None, step: Step { request, tape, resumed: false } };
    let divergence = Divergence {
        id: DivergenceId(1),
        at,
        entity,
        handler: handler.into(),
        idempotency_key: None,
        build: BuildId(1),
        crew: vec![],
        field: None,
        call: None,
        cause: Cause::Pending,
        similar: 0,
        replay: Some(replay.into()),
    };
    divergence.save(Default::default())
}

fn replay(saved: &[u8], flags: &[&str]) -> Result<String, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, saved).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_twinrun"));
    let output = command.arg("replay").arg(file.path()).args(flags).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[test]
fn a_sound_handler_agrees_with_itself() {
    let deposit = saved("account/alice", "deposit", r#"{"amount":5}"#);
    let report = replay(&deposit, &[]).unwrap();
    assert!(report.contains(r#"state: {"balance":5}"#) && report.contains("agree"), "{report}");
    assert_eq!(replay(&deposit, &["--app", env!("CARGO_BIN_EXE_twinrun")]), Ok(report));
}

#[test]
fn a_nondeterministic_handler_shows_its_call() {
    let report = replay(&saved("specimen/a", "set_order", "null"), &[]).unwrap();
    assert!(report.contains("nondeterministic. Replays differ at call 0"), "{report}");
}

#[test]
fn a_lookup_that_is_not_on_the_tape_is_not_made() {
    let report = replay(&saved("specimen/a", "medley", "true"), &[]).unwrap();
    assert!(report.contains("OffTape"), "{report}");
}

#[test]
fn the_wrong_file_or_application_is_named() {
    let mut file = saved("card/a", "hold", "null");
    assert!(replay(&file, &[]).unwrap_err().contains("is this the application"));
    *file.last_mut().unwrap() ^= 1;
    assert!(replay(&file, &[]).unwrap_err().contains("damaged"));
    assert!(replay(b"{}", &[]).unwrap_err().contains("not a saved divergence"));
}
