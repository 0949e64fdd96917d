//! Atomic calls to a busy entity, and reads of several entities.

use twinrun_client::Question;

use super::puppets::Step;
use super::stage::{SECOND, crowd, one_schema, puppet, stage};

#[test]
fn a_paused_send_from_a_stranger_stops_no_read_of_several_entities() {
    let (mut cluster, payers) = (stage(one_schema, &[6]), &crowd()[..5]);
    cluster.set_handler_paused("puppet/grow", true);
    let send = cluster.cue("stranger", &[Step::Send("fees".into())]);
    cluster.begin_after(SECOND, send);
    cluster.run_for(2 * SECOND);
    cluster.keep_playing(payers, &[Step::Grow(1), Step::Post("fees".into())], 1000, SECOND);
    let read = Vec::from_iter(payers.iter().map(|key| puppet(key)).chain([puppet("fees")]));
    for _ in 0..20 {
        cluster.run_for(SECOND / 50);
        let answer = cluster.ask_once(Question::read_all(&read).unwrap());
        assert!(
            !format!("{answer:?}").contains("parked or paused"),
            "a sound posting is called paused"
        );
        answer.unwrap();
    }
}

#[test]
fn a_call_within_the_limits_commits_although_a_callee_is_busy() {
    let mut cluster = stage(one_schema, &[6]);
    for (key, bytes) in [("ann", 900_000), ("bob", 650_000), ("cy", 650_000)] {
        cluster.play(key, &[Step::Grow(bytes)]).unwrap();
    }
    let calls = ["desk", "bob", "cy"].map(|key| Step::Call(key.into()));
    cluster.play("ann", &calls).unwrap();
    cluster.keep_playing(&crowd(), &[Step::Call("desk".into())], 1000, 2 * SECOND);
    cluster.run_for(SECOND);
    assert!(cluster.has_delegated());
    for _ in 0..5 {
        let answer = cluster.play("ann", &calls);
        assert!(
            !format!("{answer:?}").contains("pass the limit"),
            "the caller's own state counts as called"
        );
        answer.unwrap();
    }
}

#[test]
fn a_call_over_the_limits_is_refused_although_a_callee_is_busy() {
    let mut cluster = stage(one_schema, &[6]);
    for (key, bytes) in [("desk", 20_000), ("bob", 1_040_000), ("cy", 1_040_000)] {
        cluster.play(key, &[Step::Grow(bytes)]).unwrap();
    }
    cluster.keep_playing(&crowd(), &[Step::Call("desk".into())], 1000, 2 * SECOND);
    cluster.run_for(SECOND);
    assert!(cluster.has_delegated());
    let answer = cluster.play("ann", &["desk", "bob", "cy"].map(|key| Step::Call(key.into())));
    assert!(format!("{answer:?}").contains("pass the limit"), "{answer:?}");
}

/// It may cost two crews. It is then withheld for 5 s, and four times as long after each further try,
/// which may cost one worker.
#[test]
fn a_request_that_hangs_at_a_busy_callee_is_withheld() {
    const SECONDS: u32 = 60;
    let (mut cluster, call) = (stage(one_schema, &[12]), Step::Call("desk".into()));
    cluster.keep_playing(&crowd(), std::slice::from_ref(&call), 200 * SECONDS, SECONDS * SECOND);
    cluster.run_for(SECOND);
    assert!(cluster.has_delegated());
    let (hanging, mut restarts) = (cluster.cue("ann", &[call, Step::Hang]), 0);
    for _ in 1..SECONDS {
        cluster.begin_after(SECOND / 10, hanging.clone());
        cluster.run_for(SECOND);
        for worker in cluster.workers() {
            if cluster.worker(worker).hung_by().is_some() {
                cluster.kill(worker);
                cluster.restart(worker);
                restarts += 1;
            }
        }
        assert!(restarts <= 2 * 3 + 3, "the hung request is not withheld");
    }
    assert!(restarts > 0);
}
