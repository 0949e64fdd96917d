//! Times payments that each call a merchant and the house account, with a round trip of 3 ms.
//!
//! Computing is free in virtual time, so the rate shows only whether the protocol caps it.

use std::fmt;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use twinrun_client::calls::Patience;
use twinrun_client::{Answer, Invocation, Question};
use twinrun_handler::{App, Context, Result, State, join_all};
use twinrun_keeper::Tuning;
use twinrun_proto::view::Shape;
use twinrun_proto::{Entity, Moment, Name};

use crate::hosts::{Job, Purpose};
use crate::timing::zipf;
use crate::workload::PATIENT;
use crate::{Cluster, Dice, Failure, Plan};

const PAYERS: usize = 1_000_000;
const MERCHANTS: usize = 10_000;
const HOUSE: &str = "house";
const ROUND_TRIP: Duration = Duration::from_millis(3);
/// The first part of a run is not timed.
const WARM_UP: Duration = Duration::from_millis(400);
const TIMED: Duration = Duration::from_millis(1200);
const PATIENCE: Patience = Patience::yielding(Duration::from_secs(2));

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Hot {
    /// No account: the fee goes to a random one.
    Nothing,
    /// The house account, and some merchants.
    House,
    /// Those, and one account makes every payment.
    Payer,
    /// As `house`, and the house account is read 100 times a second.
    HouseAndReads,
    /// As `house`, with Zipf payers, and every delay has a long tail.
    Rough,
}

#[derive(Default, Serialize, Deserialize)]
struct Till(i64);

impl State for Till {
    const TYPE: &'static str = "till";
}

pub(crate) fn register(app: App) -> App {
    app.public("pay", pay).internal("credit", credit)
}

async fn pay(cx: Context<Till>, payees: [Name; 2]) -> Result<i64> {
    for credited in join_all(payees.iter().map(|payee| cx.call(payee, credit, 1))).await {
        credited?;
    }
    credit(cx, -2).await
}

async fn credit(cx: Context<Till>, amount: i64) -> Result<i64> {
    let mut till = cx.state().await;
    till.0 += amount;
    Ok(till.0)
}

pub struct FeeTiming {
    /// The commits that were acknowledged in each second of the timed part.
    pub per_second: f64,
    /// Of the payments that were sent in the timed part and committed, sorted.
    latencies: Vec<Duration>,
    /// The others, which were refused or took over 2 s.
    pub missed: usize,
}

/// Offers so many payments a second, at random times.
pub fn time_fees(seed: u64, hot: Hot, per_second: u32) -> Result<FeeTiming, Failure> {
    let mut cluster = Cluster::start(Plan {
        shape: Shape { copies: 3, shards: 9 },
        most_lanes: 3,
        workers: 12,
        worker_machines: 12,
        latency: ROUND_TRIP / 2,
        tuning: Tuning::default(),
        is_steady: hot != Hot::Rough,
        sync: Duration::from_micros(300),
        batching: Duration::from_micros(100),
        ..Plan::calm(seed)
    });
    cluster.run_for(Duration::from_secs(3));
    let (dice, start) = (&mut Dice::seed_from_u64(seed), cluster.world.now);
    let mut after = Duration::ZERO;
    while after < WARM_UP + TIMED {
        let question = draw(dice, hot, &cluster.new_key());
        cluster.submit(after, Job { question, patience: PATIENCE, purpose: Purpose::Timed });
        if hot == Hot::HouseAndReads && dice.random_ratio(100.min(per_second), per_second) {
            let question = Question::Read(till(HOUSE));
            cluster.submit(after, Job { question, patience: PATIENCE, purpose: Purpose::Unheeded });
        }
        after +=
            Duration::from_secs_f64(-(1.0 - dice.random::<f64>()).ln() / f64::from(per_second));
    }
    cluster.await_calls();

    let is_timed = |at: Moment| (start + WARM_UP..start + WARM_UP + TIMED).contains(&at);
    let calls = std::mem::take(&mut cluster.record.timed);
    let commits = || calls.iter().filter_map(|(sent, committed)| Some((*sent, (*committed)?)));
    let per_second = commits().filter(|it| is_timed(it.1)).count() as f64 / TIMED.as_secs_f64();
    let timed = commits().filter(|it| is_timed(it.0));
    let mut latencies: Vec<_> = timed.map(|(sent, committed)| committed - sent).collect();
    latencies.sort_unstable();
    let missed = calls.iter().filter(|it| is_timed(it.0)).count() - latencies.len();
    if hot != Hot::Nothing && commits().count() == calls.len() {
        check_fees(&mut cluster, calls.len())?;
    }
    Ok(FeeTiming { per_second, latencies, missed })
}

fn till(key: &str) -> Entity {
    Entity::new(Till::TYPE, key).expect("the simulator's names are valid")
}

fn draw(dice: &mut Dice, hot: Hot, key: &str) -> Question {
    let skewed = (hot == Hot::Rough).then(|| format!("p{}", zipf(dice, PAYERS, 0.8)));
    let mut anyone = |kind: &str| format!("{kind}{}", dice.random_range(0..PAYERS));
    let payer =
        if hot == Hot::Payer { "payer".into() } else { skewed.unwrap_or_else(|| anyone("p")) };
    let payees = match hot {
        Hot::Nothing => [anyone("m"), anyone("f")],
        _ => [format!("m{}", zipf(dice, MERCHANTS, 0.99)), HOUSE.into()],
    };
    Invocation::new(till(&payer), "pay", key, &payees).expect("the request is valid").into()
}

fn check_fees(cluster: &mut Cluster, commits: usize) -> Result<(), Failure> {
    match cluster.ask(PATIENT, [Question::Read(till(HOUSE))]).remove(0) {
        Ok(Answer::State(Some(record))) if record.value == commits.to_string() => Ok(()),
        other => {
            Err(Failure::new("Total", format!("after {commits} fees, the house has {other:?}")))
        }
    }
}

impl FeeTiming {
    /// Zero if no payment committed.
    pub fn percentile(&self, percent: usize) -> Duration {
        let at = self.latencies.len().saturating_sub(1) * percent / 100;
        self.latencies.get(at).copied().unwrap_or_default()
    }
}

impl fmt::Display for FeeTiming {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [p50, p99, most] = [50, 99, 100].map(|it| self.percentile(it).as_secs_f64() * 1e3);
        let Self { per_second, missed, .. } = self;
        write!(f, "{per_second:.0} commits a second, p50 {p50:.1} ms, p99 {p99:.1} ms, ")?;
        write!(f, "at most {most:.1} ms, {missed} refused or over 2 s")
    }
}
