//! Everything that looks like a bad machine and is not one.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_client::admin::FaultOrder;
use twinrun_client::proto::fault::FaultKind;
use twinrun_client::proto::view::Role;

use super::{Load, Played, Requirement, Script};
use crate::workload::Schedule;
use crate::{Bench, sweep};

const SECONDS: u32 = 3600;
/// A fault starts this often, and ends before the next.
const PERIOD_S: u32 = 5;
/// The seconds of each minute that have three times the peak load.
const FLOODED: std::ops::Range<u32> = 29..33;

pub async fn play(bench: &Bench, load: Load) -> anyhow::Result<Played> {
    let seconds = load.seconds.unwrap_or(SECONDS);
    let capacity = sweep::capacity(bench, load.rate).await?;
    let rate = |second| if FLOODED.contains(&(second % 60)) { 3 * capacity } else { load.rate };
    let schedule = Schedule { warmup: 1, rates: (0..seconds).map(rate).collect() };
    let script = Script::new(bench, schedule).await?;
    let mut rng = ChaCha8Rng::seed_from_u64(bench.options.workload.seed);
    let faults = async {
        // Looked for throughout, in case a quarantine is lifted again.
        let mut quarantined = BTreeSet::new();
        for period in 0..seconds / PERIOD_S {
            script.at(f64::from(period * PERIOD_S)).await;
            disturb(&script, &mut rng).await?;
            quarantined.extend(script.quarantined().await?);
        }
        Ok(quarantined)
    };
    let (measured, mut quarantined) = script.play(faults).await?;
    quarantined.extend(script.quarantined().await?);
    let counters = script.counters().await?;
    let requirements = vec![
        Requirement::none_quarantined(&Vec::from_iter(quarantined)),
        Requirement::shown("seconds", seconds),
        Requirement::shown("divergences", counters["divergences"]),
        Requirement::shown("invocations abandoned", counters["abandoned"]),
    ];
    Ok(script.finish(measured, requirements))
}

async fn disturb(script: &Script<'_>, rng: &mut impl Rng) -> anyhow::Result<()> {
    let nodes = script.nodes(if rng.random_ratio(1, 3) { Role::Keeper } else { Role::Worker });
    let node = nodes.choose(rng).expect("a cluster has keepers and workers");
    let length = Duration::from_millis(*[20, 100, 500, 3000].choose(rng).expect("there are four"));
    if rng.random_ratio(2, 3) {
        script.note(format!("{node} paused for {length:?}"));
        return script.pause(node, length).await;
    }
    // On both sides of the bound within which copies accept a clock reading.
    let ms = rng.random_range(-10_000..=10_000);
    script.note(format!("{node}'s clock is off by {ms} ms"));
    script
        .inject(FaultOrder { ms: Some(ms), ..FaultOrder::new(node, FaultKind::ClockSkew) })
        .await?;
    tokio::time::sleep(Duration::from_secs(3)).await;
    script.admin.clear_faults().await?;
    Ok(())
}
