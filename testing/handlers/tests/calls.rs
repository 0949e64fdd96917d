//! Atomic calls, as one copy runs them.

use std::sync::Arc;

use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use twinrun_handler::author::*;
use twinrun_handler::engine::{Engine, Identity, LinkId, Output};
use twinrun_proto::atomic::{EntityState, Hosted, Loans, Part, Wanted};
use twinrun_proto::fault::{Fault, FaultKind, Faults};
use twinrun_proto::outcome::{self, AttemptId, Ending, Member};
use twinrun_proto::request::{Origin, Purpose, Record, Request};
use twinrun_proto::stream::{Epoch, StreamId};
use twinrun_proto::tape::Tape;
use twinrun_proto::worker::{Dispatch, FromWorker, Run, Stamp, StepSpec, ToWorker};
use twinrun_proto::{BuildId, Incarnation, MachineId, Moment, NodeId, Now, ShardId, codec};

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Count(u64);

impl State for Count {
    const TYPE: &'static str = "count";
}

/// What a handler does after it has added one to its count.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Script {
    Return,
    Decline,
    Panic,
    Sleep,
    /// Joins these calls, and passes on their declines.
    Call(Vec<(String, Script)>),
    /// The same, and carries on whatever they give.
    Try(Vec<(String, Script)>),
}

async fn play(cx: Context<Count>, script: Script) -> Result<u64> {
    let mut count = cx.state().await;
    count.0 += 1;
    let call = |(key, script): &(String, Script)| cx.call(key, play, script.clone()).boxed_local();
    match script {
        Script::Return => {}
        Script::Decline => return Err(Error::decline("no")),
        Script::Panic => std::panic::resume_unwind(Box::new("as asked")),
        Script::Sleep => cx.sleep(SECOND).await,
        Script::Call(calls) => {
            for result in join_all(calls.iter().map(call)).await {
                count.0 += 100 * result?;
            }
        }
        Script::Try(calls) => drop(join_all(calls.iter().map(call)).await),
    }
    Ok(count.0)
}

fn entity(key: &str) -> Entity {
    Entity::new(Count::TYPE, key).unwrap()
}

fn calls<const N: usize>(calls: [(&str, Script); N]) -> Vec<(String, Script)> {
    calls.map(|(key, script)| (key.into(), script)).into()
}

/// A client's request to `a`.
fn request(script: &Script) -> Request {
    let body = serde_json::to_vec(script).unwrap().into();
    Request::new(entity("a"), Origin::Client { key: "k".into() }, "play".into(), body)
}

fn hosted_by(host: &str, request: Request) -> Request {
    let stream = StreamId { from: ShardId(0), to: ShardId(0), epoch: Epoch(1) };
    let wanted = Wanted { entities: Vec::new(), seed: [0; 16] };
    let body = codec::encode(&Hosted { request, wanted, since: Timestamp(0), brings_loan: false });
    Request::new(entity(host), stream.at(0).origin(Purpose::Hosted), "play".into(), body)
}

/// Runs the requests as one run. Each letter of `lent` is the key of a borrowed entity whose count is 5.
fn run(requests: &[Request], lent: &str) -> Vec<String> {
    outcomes(requests, loans(lent), Faults::new(0))
        .iter()
        .map(|outcome| describe(outcome))
        .collect()
}

fn loans(lent: &str) -> Loans {
    let lend = |key: char| {
        let entity = entity(&key.to_string());
        EntityState { record: Some(Record::new(&entity, 1, 1, Timestamp(0), "5".into())), entity }
    };
    Loans { states: lent.chars().map(lend).collect(), paused: Vec::new() }
}

fn outcomes(requests: &[Request], loans: Loans, faults: Faults) -> Vec<Bytes> {
    let mut tape = Box::new(Tape::blank(Timestamp(0), [0; 16]));
    loans.put_on(&mut tape);
    let step = |it: &Request| StepSpec { tape: Some(tape.clone()), ..StepSpec::fresh(it.clone()) };
    let runs = vec![Run { record: None, steps: requests.iter().map(step).collect() }];

    let (member, build) = (Member { node: NodeId(1), machine: MachineId(1) }, BuildId(1));
    let identity = Identity { member, incarnation: Incarnation(0), build };
    let mut engine = Engine::new(App::new().public("play", play), identity, faults);
    let now = Now { moment: Moment(0), wall: Timestamp(1_000_000_000) };
    let stamp = Stamp { clock: now.wall, seed: [0; 16], salt: Default::default() };
    let attempt = AttemptId { shard: ShardId(0), term: 1, number: 1 };
    let dispatch = Dispatch::new(attempt, build, stamp, member.node, runs);
    engine.handle(now, LinkId(0), ToWorker::Dispatch(Arc::new(dispatch)));
    let mut outcomes = Vec::new();
    while let Some(output) = engine.poll_output() {
        if let Output::Send(_, FromWorker::Reports { runs, .. }) = output {
            outcomes.extend(runs.steps().map(|step| step.outcome));
        }
    }
    outcomes
}

fn describe(outcome: &[u8]) -> String {
    let text = |bytes: &[u8]| String::from_utf8(bytes.into()).unwrap();
    match codec::decode::<outcome::Outcome>(outcome).unwrap().ending {
        Ending::Borrow(wanted) => {
            format!("borrow {}", wanted.entities.iter().map(Entity::key).collect::<String>())
        }
        Ending::Joint(joint) => {
            let read: String = joint.read.iter().map(|(entity, _)| entity.key()).collect();
            let part =
                |it: &Part| format!(", {} {}", it.subject.entity.key(), describe(&it.outcome));
            format!("read {read}{}", joint.all_parts().map(part).collect::<String>())
        }
        Ending::Commit(commit) => format!("v{}={}", commit.record.version, text(&commit.result)),
        Ending::Decline { reason } | Ending::Fail { message: reason } => reason,
        other => format!("{other:?}"),
    }
}

#[test]
fn calls_commit_with_their_caller_or_not_at_all() {
    use Script::*;
    let both = || calls([("b", Return), ("c", Return)]);
    let nested = |last| calls([("b", Call(calls([("c", Return), ("d", last)]))), ("c", Return)]);
    for (script, lent, expected) in [
        (Call(both()), "", "borrow bc"),
        (Call(both()), "c", "borrow cb"),
        (Call(nested(Return)), "b", "borrow bcd"),
        (Call(both()), "bcd", "read bc, b v2=6, c v2=6, a v1=1201"),
        (Call(calls([("b", Return), ("b", Return)])), "b", "read b, b v2=6, b v3=7, a v1=1301"),
        (Call(calls([("b", Return), ("c", Decline)])), "bc", "read bc, a no"),
        (Try(calls([("b", Decline), ("c", Return)])), "bc", "read bc, c v2=6, a v1=1"),
        (Try(nested(Return)), "bcd", "read bcd, c v2=6, d v2=6, b v2=1206, c v3=7, a v1=1"),
        (Try(nested(Decline)), "bcd", "read bcd, c v2=6, a v1=1"),
        (Try(nested(Panic)), "bcd", "read bcd, a the handler panicked: as asked"),
        (Call(calls([("a", Return)])), "", "read , a count/a cannot be called while it calls"),
    ] {
        assert_eq!(run(&[request(&script)], lent), [expected]);
    }
}

#[test]
fn a_call_beyond_a_limit_fails_the_invocation() {
    let wide = |count| Script::Try(vec![("b".into(), Script::Return); count]);
    let deep = |keys: &str| {
        keys.chars().fold(Script::Return, |inner, key| Script::Try(vec![(key.into(), inner)]))
    };
    for (script, ending) in [
        (wide(64), "a v1=1"),
        (wide(65), "passed the limit of 64 calls"),
        (deep("bcdefghi"), "a v1=1"),
        (deep("bcdefghij"), "the limit of 8 on their depth"),
        (Script::Try(calls([("b", Script::Sleep)])), "a called handler cannot wait"),
    ] {
        let outcome = &run(&[request(&script)], "bcdefghij")[0];
        assert!(outcome.contains(ending), "{outcome}");
    }
}

#[test]
fn each_step_of_a_host_starts_from_what_the_steps_before_it_wrote() {
    let pay =
        |fee| hosted_by("h", request(&Script::Call(calls([("b", Script::Return), ("h", fee)]))));
    let steps = [pay(Script::Return), pay(Script::Decline), pay(Script::Return)];
    let expected = [
        "read ab, b v2=6, h v1=1, a v2=706",
        "read ab, a no",
        "read ab, b v3=7, h v2=2, a v3=1607",
    ];
    assert_eq!(run(&steps, "ab"), expected);
    assert_eq!(run(&steps[..1], "b"), ["borrow a"]);
}

#[test]
fn a_pause_holds_for_a_callee_and_for_a_hosted_caller() {
    let caught = request(&Script::Try(calls([("b", Script::Decline)])));
    for request in [caught, hosted_by("h", request(&Script::Return))] {
        let under = |pause: &str| {
            let loans = Loans { paused: vec![pause.into()], ..loans("ab") };
            describe(&outcomes(std::slice::from_ref(&request), loans, Faults::new(0))[0])
        };
        assert_eq!(
            under("count/play"),
            r#"Retry { message: "an operator has paused count/play" }"#
        );
        assert!(under("other/play").starts_with("read "));
    }
}

/// Each copy damages the result of `c` in its own way, and most then fail in `b` with one message.
#[test]
fn copies_that_go_wrong_differently_deep_in_a_call_do_not_agree() {
    let inner = Script::Call(calls([("c", Script::Return)]));
    let request = request(&Script::Call(calls([("b", inner)])));
    let copy = |seed| {
        let faults = Faults::new(seed);
        faults.inject(Fault { entity: Some(entity("c")), ..Fault::always(FaultKind::WrongResult) });
        outcomes(std::slice::from_ref(&request), loans("bc"), faults).remove(0)
    };
    let mut copies: Vec<_> = (0..6).map(copy).collect();
    copies.sort();
    copies.dedup();
    assert_eq!(copies.len(), 6, "{:?}", copies.iter().map(|it| describe(it)).collect::<Vec<_>>());
}

#[test]
fn states_beyond_the_limit_are_refused_and_a_result_must_read_back_whole() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    struct Notes(String);
    impl State for Notes {
        const TYPE: &'static str = "notes";
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Length {
        #[serde(skip)]
        bytes: usize,
    }
    async fn measure(cx: Context<Notes>, (): ()) -> Result<Length> {
        Ok(Length { bytes: cx.state().await.0.len() })
    }
    async fn measure_all(cx: Context<Notes>, keys: Vec<String>) -> Result<()> {
        try_join_all(keys.iter().map(|key| cx.call(key, measure, ()))).await?;
        Ok(())
    }
    let mut kit =
        testing::TestKit::new(App::new().public("all", measure_all).internal("one", measure));
    for key in ["b", "c", "d"] {
        kit.store::<Notes>(key, 1, Notes("x".repeat(800_000)));
    }
    for (keys, expected) in [
        (&["b", "c", "d"][..], "the limit of 2097152 bytes"),
        (&["b"], "a call's result would not read back whole"),
    ] {
        let rejection = format!("{:?}", kit.invoke("notes/a", "all", keys).unwrap_err());
        assert!(rejection.contains(expected), "{rejection}");
    }
    assert!(kit.invoke("notes/a", "all", ["empty"]).is_ok());
}
