//! Times one copy of each ledger handler on one core, from a decoded dispatch to attested reports.
//!
//! `cargo run --release -p twinrun-ledger --example copy_cost`
//!
//! Under `valgrind --tool=callgrind --toggle-collect='*::serve'`, pass a line's name, such as
//! `deposit`. That line alone then runs, for 6,400 copies, so that instructions can be counted.
//!
//! To time the ledger in TypeScript, name its `index.ts`, in a project, in `TWINRUN_LEDGER`.

use std::sync::Arc;
use std::time::Instant;

use twinrun_handler::engine::{Engine, Identity, LinkId, Output};
use twinrun_ledger::Account;
use twinrun_proto::fault::Faults;
use twinrun_proto::outcome::{AttemptId, Ending, Member, Outcome};
use twinrun_proto::request::{Origin, Record, Request};
use twinrun_proto::tape::{Observed, Tape};
use twinrun_proto::worker::{Dispatch, FromWorker, Preludes, Run, Stamp, Step, ToWorker};
use twinrun_proto::{BuildId, Incarnation, MachineId, NodeId, Now, ShardId, codec};
use twinrun_script::{Bundle, Script};
use twinrun_sdk::http::HttpResponse;
use twinrun_sdk::{Allocator, App, Context, Entity, Result, Wire};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const ATTEMPT: AttemptId = AttemptId { shard: ShardId(0), term: 1, number: 1 };
const ME: Member = Member { node: NodeId(1), machine: MachineId(1) };
const RUNS: usize = 64;
const CALLS: u32 = 500;

async fn clock(cx: Context<Account>, calls: u32) -> Result<u64> {
    Ok((0..calls).fold(0, |sum, _| sum ^ cx.now().0))
}

async fn random(cx: Context<Account>, calls: u32) -> Result<u64> {
    Ok((0..calls).fold(0, |sum, _| sum ^ cx.random::<u64>()))
}

fn main() {
    let script = std::env::var_os("TWINRUN_LEDGER").map(|it| Bundle::build(it.as_ref()));
    let script = script.map(|it| Script::load(&it?)?.add_to(App::new()));
    let is_rust = script.is_none();
    let rust = || Ok(twinrun_ledger::app().public("clock", clock).public("random", random));
    let app = script.unwrap_or_else(rust).expect("the ledger loads");
    let identity = Identity { member: ME, incarnation: Incarnation(0), build: BuildId(0) };
    let engine = &mut Engine::new(app, identity, Faults::new(0));

    let mut authorize = step("authorize", r#"{"amount":25,"currency":"EUR","merchant":"m-7"}"#);
    let preludes = ToWorker::Preludes(Preludes {
        attempt: ATTEMPT,
        salt: Default::default(),
        steps: vec![authorize.clone(); RUNS].into(),
    });
    let only = std::env::args().nth(1);
    if only.is_none() {
        println!("{:>7.0} ns  authorize, its prelude", time(engine, &preludes));
    }
    let FromWorker::Preludes { mut ended, .. } = serve(engine, preludes) else { unreachable!() };
    (authorize.tape.events, authorize.tape.prelude) = (ended.remove(0).1, Some(1));

    let deposit = step("deposit", r#"{"amount":25}"#);
    for (name, step, notes) in [
        ("authorize, in its turn", authorize, 0),
        ("deposit", deposit.clone(), 0),
        ("deposit, 10 KB of state", deposit, 10_000),
        ("transfer", step("transfer", r#"{"amount":25,"to":"a-7654321"}"#), 0),
        ("payout", step("payout", r#"{"amount":25,"destination":"DE89370400440532013000"}"#), 0),
    ] {
        if only.as_deref().is_none_or(|only| only == name) {
            println!("{:>7.0} ns  {name}", time_commit(engine, step, notes));
        }
    }
    if only.is_some() || !is_rust {
        return;
    }
    for call in ["clock", "random"] {
        let [none, many] = [0, CALLS].map(|n| time_commit(engine, step(call, &n.to_string()), 0));
        println!("{:>7.1} ns  one {call} call", (many - none) / f64::from(CALLS));
    }
}

fn step(handler: &str, body: &str) -> Step {
    let entity = Entity::new("account", "a-1234567").expect("the name is valid");
    let origin = Origin::Client { key: "3f2b8c1e-9d4a-4e7b-a6c5-0123456789ab".into() };
    let request = Request::new(entity, origin, handler.into(), body.to_owned().into());
    let now = Now::default().wall;
    let tape = Tape { began: now, turn: now, seed: [7; 16], prelude: None, events: Vec::new() };
    Step { request, tape, resumed: false }
}

fn time_commit(engine: &mut Engine, step: Step, notes: usize) -> f64 {
    let account = Account { balance: 1_000_000, notes: "x".repeat(notes), closed: false };
    let value = twinrun_proto::json::encode(&account).expect("an account is JSON");
    let record = Record::new(&step.request.subject.entity, 1, 1, step.tape.turn, value);
    let (stamp, runs) = (
        Stamp { clock: step.tape.turn, seed: step.tape.seed, salt: Default::default() },
        vec![Run { record: Some(record), steps: vec![step.into()] }; RUNS],
    );
    let dispatch =
        ToWorker::Dispatch(Arc::new(Dispatch::new(ATTEMPT, BuildId(0), stamp, ME.node, runs)));

    let FromWorker::Reports { runs, .. } = serve(engine, dispatch.clone()) else { unreachable!() };
    let outcome = codec::decode(&runs.steps().next().expect("a step is reported").outcome);
    assert!(matches!(outcome, Ok(Outcome { ending: Ending::Commit(_), .. })), "{outcome:?}");
    time(engine, &dispatch)
}

/// The median, over 99 repeats, of the nanoseconds that each run of a message takes.
fn time(engine: &mut Engine, message: &ToWorker) -> f64 {
    let (encoded, mut times) = (codec::encode(message), Vec::new());
    for _ in 0..99 {
        let message = codec::decode(&encoded).expect("it was just encoded");
        let start = Instant::now();
        drop(serve(engine, message));
        times.push(start.elapsed());
    }
    times.sort();
    times[times.len() / 2].as_nanos() as f64 / RUNS as f64
}

/// Answers each lookup at once, and gives the engine's last message.
#[inline(never)]
fn serve(engine: &mut Engine, message: ToWorker) -> FromWorker {
    let score = HttpResponse::new(200, r#"{"score":10}"#).to_bytes().expect("it can be encoded");
    let mut last = None;
    engine.handle(Now::default(), LinkId(0), message);
    while let Some(output) = engine.poll_output() {
        match output {
            Output::Lookup { task, .. } => {
                engine.finish(Now::default(), task, Observed::Answer(score.clone()));
            }
            Output::Send(_, message) => last = Some(message),
            _ => {}
        }
    }
    last.expect("every message is answered")
}
