//! Runs a saved divergence again, on its tape alone. No service is even set up.

use std::fmt::Write;
use std::panic::resume_unwind;
use std::path::Path;

use anyhow::{Context, anyhow, bail};
use twinrun_handler::boundary::{Boundary, STACK_BYTES};
use twinrun_handler::engine::{Identity, LinkId, Output};
use twinrun_handler::{App, Engine};
use twinrun_proto::difference::Difference;
use twinrun_proto::divergence::Divergence;
use twinrun_proto::effect::Salt;
use twinrun_proto::fault::Faults;
use twinrun_proto::outcome::{Ending, Member, Outcome};
use twinrun_proto::shared::{self, SharedState, SharedTable, SharedType, SharedUpdate};
use twinrun_proto::tape::Observed;
use twinrun_proto::worker::{FromWorker, Replay, Replayed, ToWorker};
use twinrun_proto::{BuildId, Incarnation, MachineId, NodeId, Now, codec};

/// Enough that a choice between two orders shows more than 99 times in 100.
const REPLAYS: u32 = 8;

/// Describes each call of the handler, its ending, and whether repeated replays agree.
pub fn replay(app: &App, build: BuildId, file: &Path) -> anyhow::Result<String> {
    let read = || Divergence::load(&std::fs::read(file)?).map_err(|why| anyhow!(why));
    let (divergence, salt) = read().with_context(|| format!("cannot read {}", file.display()))?;
    let saved = divergence.replay.as_ref().context("this divergence was saved without its tape")?;
    // As in a worker, the handler must not reach the outside by its own means.
    let play_confined = || -> anyhow::Result<Vec<_>> {
        Boundary::new(&Default::default())?.confine()?;
        (1..=REPLAYS).map(|number| Ok((NodeId(number), play(app, saved, salt)?))).collect()
    };
    let replays = std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
        thread.spawn_scoped(scope, play_confined)?.join().unwrap_or_else(|it| resume_unwind(it))
    })?;

    let mut text = format!("{} {}\n", divergence.entity, divergence.handler);
    if divergence.build != build {
        writeln!(text, "It diverged on build {}, and this is build {build}.", divergence.build)?;
    }
    let first = &replays[0].1;
    for call in &first.calls {
        writeln!(text, "  {}", printable(call))?;
    }
    describe(codec::decode::<Outcome>(&first.report.outcome)?.ending, &mut text)?;
    compare(&replays, &mut text)?;
    if let Some(recorded) = &divergence.field {
        writeln!(
            text,
            "\nIn the cluster, the copies had these at {}:",
            printable(&recorded.place)
        )?;
        list(recorded, "copy", &mut text)?;
    }
    Ok(text)
}

/// The shared states that the handler read in the cluster are the last event of the saved tape.
fn play(app: &App, saved: &Replay, salt: Salt) -> anyhow::Result<Replayed> {
    let (mut saved, mut table) = (saved.clone(), SharedTable::default());
    let event = saved.step.tape.events.pop_if(|it| matches!(it.observed, Observed::Shared(_)));
    for (entity, record) in event.iter().flat_map(shared::reads_in) {
        table.set_type(SharedType::whole(entity.kind().into()));
        if table.state(entity.as_str()).is_none() {
            table.add(SharedState { entity, stamp: 0, record });
        }
    }
    loop {
        let replayed = play_on(app, &saved, salt, &table)?;
        match codec::decode::<Outcome>(&replayed.report.outcome)?.ending {
            Ending::AwaitsShared { kind } => table.set_type(SharedType::whole(kind)),
            _ => return Ok(replayed),
        }
    }
}

fn play_on(app: &App, saved: &Replay, salt: Salt, table: &SharedTable) -> anyhow::Result<Replayed> {
    let member = Member { node: NodeId(1), machine: MachineId(1) };
    let identity = Identity { member, incarnation: Incarnation(0), build: BuildId(0) };
    let mut engine = Engine::new(app.clone(), identity, Faults::new(0));
    let now = Now { wall: saved.step.tape.turn, ..Now::default() };
    for update in SharedUpdate::between(SharedTable::EMPTY, table) {
        engine.handle(now, LinkId(0), ToWorker::Shared(Box::new(update)));
    }
    engine.handle(now, LinkId(0), ToWorker::Replay(Box::new(saved.clone()), salt, table.digest()));
    while let Some(output) = engine.poll_output() {
        match output {
            Output::Send(_, FromWorker::Replayed(replayed)) => return Ok(*replayed),
            Output::Thread { task, work, .. } => {
                work();
                engine.finish(now, task, Observed::Done);
            }
            _ => {}
        }
    }
    bail!("the handler waits for something that is not a runtime call")
}

fn describe(ending: Ending, text: &mut String) -> anyhow::Result<()> {
    let json = |bytes| printable(&String::from_utf8_lossy(bytes));
    match ending {
        Ending::Commit(commit) => {
            writeln!(text, "  state: {}", json(&commit.record.value))?;
            writeln!(text, "  result: {}", json(&commit.result))?;
        }
        Ending::Suspend { effect, .. } => writeln!(text, "  inline effect on {}", effect.service)?,
        Ending::Refuse { message, .. } => {
            bail!("{}; is this the application that diverged?", printable(&message))
        }
        other => writeln!(text, "  ending: {other:?}")?,
    }
    Ok(())
}

fn compare(replays: &[(NodeId, Replayed)], text: &mut String) -> std::fmt::Result {
    let calls: Vec<_> = replays.iter().map(|(id, replay)| (*id, &*replay.calls)).collect();
    let outcomes: Vec<_> = replays.iter().map(|(id, it)| (*id, &*it.report.outcome)).collect();
    match Difference::of_calls(&calls).or_else(|| Difference::of_outcomes(&outcomes)) {
        Some(found) => {
            let place = printable(&found.place);
            writeln!(text, "\nThe handler is nondeterministic. Replays differ at {place}:")?;
            list(&found, "replay", text)
        }
        None => writeln!(
            text,
            "\nAll {REPLAYS} replays agree. Either a machine was at fault, or the handler reads \
             something that is fixed in one process, such as the host's name."
        ),
    }
}

fn list(difference: &Difference, what: &str, text: &mut String) -> std::fmt::Result {
    let mut values = (1..).zip(&difference.values);
    values.try_for_each(|(n, (_, value))| writeln!(text, "  {what} {n}: {}", printable(value)))
}

/// Keeps a caller's data from driving the terminal.
fn printable(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}
