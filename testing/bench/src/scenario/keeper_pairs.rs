//! Two keepers fail at overlapping times, in each pair of ways, and only one of them comes back.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use tokio::time::sleep;
use twinrun_client::proto::view::Role;
use twinrun_client::{Entity, Patience, Question};
use twinrun_local::Signal;

use super::script::ONSET;
use super::{Load, Played, Requirement, Script};
use crate::Bench;
use crate::measure::Millis;
use crate::workload::Schedule;

/// The first keeper is down alone for so many seconds, by when its peers count it as absent.
const HEAD_START: f64 = 2.5;
const OVERLAP: Duration = Duration::from_millis(500);
/// Seconds from one pair to the next.
const TURN: f64 = 10.0;
const PATIENCE: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Pause,
    Kill,
    /// A kill, after which the keeper is started again while the other is still down.
    Restart,
}

pub async fn play(bench: &Bench, load: Load) -> anyhow::Result<Played> {
    let all = [Fault::Pause, Fault::Kill, Fault::Restart];
    let pairs = all.map(|first| all.map(|second| [first, second])).concat();
    let seconds = (ONSET + TURN * pairs.len() as f64) as u32;
    let script = Script::new(bench, Schedule::steady(load.rate, load.seconds(seconds))).await?;
    let faults = async {
        let (mut keepers, mut requirements) = (script.nodes(Role::Keeper), Vec::new());
        for (turn, pair @ [first, second]) in (0..).zip(pairs) {
            let onset = ONSET + TURN * f64::from(turn);
            for (nth, at) in [onset, onset + HEAD_START].into_iter().enumerate() {
                script.at(at).await;
                pair[nth].begin(&script, &keepers[nth])?;
            }
            sleep(OVERLAP).await;
            // Where either could come back, it is the one that has missed more.
            let back =
                usize::from(second != Fault::Kill && first != Fault::Restart && first != second);
            let returned = Instant::now();
            pair[back].end(&script, &keepers[back])?;
            let took = match every_shard_serves(bench).await? {
                true => returned.elapsed().into(),
                false => Millis::INFINITE,
            };
            let what = format!("{first:?}, then {second:?}: two keepers serve").to_lowercase();
            requirements.push(Requirement::within(&what, took, Millis(2000.0)));
            pair[1 - back].end(&script, &keepers[1 - back])?;
            keepers.rotate_left(1);
        }
        Ok(requirements)
    };
    let (measured, requirements) = script.play(faults).await?;
    Ok(script.finish(measured, requirements))
}

impl Fault {
    fn begin(self, script: &Script, keeper: &str) -> anyhow::Result<()> {
        if self != Self::Pause {
            return script.kill(keeper);
        }
        script.note(format!("{keeper} paused"));
        script.bench.site.processes()?.signal(keeper, Signal::STOP)
    }

    fn end(self, script: &Script, keeper: &str) -> anyhow::Result<()> {
        script.note(format!("{keeper} is back"));
        let mut processes = script.bench.site.processes()?;
        match self {
            Self::Pause => processes.signal(keeper, Signal::CONT),
            Self::Kill | Self::Restart => processes.restart(keeper),
        }
    }
}

/// A read is logged and proven like any call.
async fn every_shard_serves(bench: &Bench) -> anyhow::Result<bool> {
    let (view, mut entities) = (bench.client.view(), BTreeMap::new());
    for number in 0..100 * view.shards().count() {
        let entity = Entity::new("account", &format!("probe-{number}"))?;
        entities.insert(view.shard_of(&entity), entity);
    }
    let client = bench.client.with_patience(Patience::insisting(PATIENCE));
    let reads = entities.into_values().map(|entity| client.ask(Question::Read(entity)));
    Ok(try_join_all(reads).await.is_ok())
}
