//! Times the ledger's handlers in virtual time, where computing is free. So a latency here counts
//! round trips, syncs and queueing, and no rate is a capacity. Each run ends with the audit.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use twinrun_check::{Answer, Call, Operation};
use twinrun_keeper::Tuning;
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_proto::view::Shape;

use crate::{Cluster, Dice, Failure, Plan};

const ACCOUNTS: usize = 1000;
const HOUSE: &str = "house";
const STUCK: &str = "stuck";
const CALLS_PER_SECOND: f64 = 20_000.0;
const PAUSE: Duration = Duration::from_millis(80);
/// Just short of the time at which a keeper counts the worker as lost.
const HANG_MS: i64 = 4000;
const SLOW: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Load {
    /// The `halvard` mix, one call at a time.
    Idle,
    /// The same at random times, 20,000 a second, with its reads.
    Mix,
    /// As `mix`, and a keeper that does not lead the house account is paused for 80 ms.
    Pause,
    /// As `mix`, and one more request holds the thread of every worker that runs it.
    Hang,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Trial {
    #[arg(long, default_value_t = 1500, requires = "time")]
    pub round_trip_us: u32,
    /// Each delay is 0.5 to 1.5 times its typical length, and one in 50 up to 10 times.
    #[arg(long, requires = "time")]
    pub rough: bool,
    /// How many calls are timed.
    #[arg(long, default_value_t = 6000, requires = "time")]
    pub calls: u32,
}

pub struct Timing {
    /// Of the calls that committed, sorted: by handler, and all together as `mix`.
    latencies: BTreeMap<&'static str, Vec<Duration>>,
    /// For each call.
    pub messages: f64,
    pub packets: f64,
    pub bytes: f64,
    pub hung_workers: u64,
}

pub fn time(seed: u64, load: Load, trial: Trial) -> Result<Timing, Failure> {
    let dice = &mut Dice::seed_from_u64(seed);
    let mut cluster = warm_cluster(seed, load, trial, dice);
    let first = cluster.history().calls.len();
    cluster.world.network.sent.clear();

    let house = cluster.leader(&Cluster::account(HOUSE));
    let bystander = cluster.keepers().into_iter().find(|keeper| Some(*keeper) != house);
    let bystander = bystander.expect("there are three keepers");
    let paused_calls = (PAUSE.as_secs_f64() * CALLS_PER_SECOND) as u32;
    for nth in 0..trial.calls {
        match (load, nth.checked_sub(trial.calls / 3)) {
            (Load::Pause, Some(0)) => cluster.pause(bystander),
            (Load::Pause, Some(since)) if since == paused_calls => cluster.resume(bystander),
            (Load::Hang, Some(0)) => hang(&mut cluster),
            _ => {}
        }
        let (payer, operation) = draw(dice);
        cluster.invoke(&payer, operation);
        if load == Load::Idle {
            cluster.await_calls();
            cluster.run_for(Duration::from_millis(5));
            continue;
        }
        if dice.random_ratio(1, 5) {
            cluster.read(&payer);
        }
        let gap = -(1.0 - dice.random::<f64>()).ln() / CALLS_PER_SECOND;
        cluster.run_for(Duration::from_secs_f64(gap));
    }
    cluster.run_until(Duration::from_secs(3), |it| it.record.open_calls == 0);

    let sent = || cluster.world.network.sent.values();
    let per_call = |total: f64| total / f64::from(trial.calls.max(1));
    let messages = per_call(sent().map(|sent| sent.messages as f64).sum());
    let packets = per_call(sent().map(|sent| sent.packets as f64).sum());
    let bytes = per_call(sent().map(|sent| sent.bytes as f64).sum());
    let faults = cluster.workers.iter().flat_map(|worker| worker.faults.list());
    let hung_workers = faults.map(|fault| fault.fired).sum();
    cluster.calm_down();
    cluster.await_calls();
    let latencies = latencies(&cluster.history().calls[first..])?;
    cluster.audit()?;
    Ok(Timing { latencies, messages, packets, bytes, hung_workers })
}

/// Every account has money, and every leader has learned that `authorize` has a prelude.
fn warm_cluster(seed: u64, load: Load, trial: Trial, dice: &mut Dice) -> Cluster {
    let mut cluster = Cluster::start(Plan {
        shape: Shape { copies: 3, shards: 6 },
        most_lanes: 2,
        workers: 12,
        worker_machines: 12,
        latency: Duration::from_micros(trial.round_trip_us.into()) / 2,
        tuning: Tuning::default(),
        is_steady: !trial.rough,
        sync: Duration::from_micros(300),
        batching: Duration::from_micros(if load == Load::Idle { 0 } else { 100 }),
        ..Plan::calm(seed)
    });
    cluster.run_for(Duration::from_secs(3));
    for nth in 0..ACCOUNTS {
        cluster.invoke(&format!("a{nth}"), Operation::Deposit { amount: 1 << 30 });
    }
    cluster.await_calls();
    for _ in 0..200 {
        let (payer, operation) = draw(dice);
        cluster.invoke(&payer, operation);
    }
    cluster.await_calls();
    cluster.run_for(Duration::from_millis(200));
    cluster
}

fn hang(cluster: &mut Cluster) {
    let entity = Some(Cluster::account(STUCK));
    let fault = Fault { entity, ms: HANG_MS, ..Fault::always(FaultKind::Stall) };
    cluster.workers().into_iter().for_each(|worker| cluster.inject(worker, fault.clone()));
    cluster.invoke(STUCK, Operation::Deposit { amount: 1 });
}

/// A payer and its request, in the proportions and with the skew of `halvard`.
fn draw(dice: &mut Dice) -> (String, Operation) {
    let mut zipf = |exponent: f64| {
        let rise = 1.0 - exponent;
        let mass = ((ACCOUNTS + 1) as f64).powf(rise) - 1.0;
        ((1.0 + dice.random::<f64>() * mass).powf(1.0 / rise) as usize - 1).min(ACCOUNTS - 1)
    };
    let (payer, payee) = (zipf(0.8), ACCOUNTS - 1 - zipf(0.99));
    let to = if dice.random_ratio(1, 5) { HOUSE.into() } else { format!("a{payee}").into() };
    let amount = dice.random_range(1..100);
    let operation = match dice.random_range(0..100) {
        0..50 => Operation::Transfer { to, amount },
        50..80 => Operation::Authorize { merchant: to, amount },
        80..89 => Operation::Withdraw { amount },
        89..91 => Operation::Payout { destination: "iban".into(), amount },
        _ => Operation::Deposit { amount },
    };
    (format!("a{payer}"), operation)
}

fn latencies(calls: &[Call]) -> Result<BTreeMap<&'static str, Vec<Duration>>, Failure> {
    let mut latencies = BTreeMap::<_, Vec<_>>::new();
    for call in calls.iter().filter(|call| call.account != STUCK) {
        match call.answer {
            Answer::Committed { delivered: true, .. } => {}
            Answer::Declined { .. } => continue,
            _ => return Err(Failure::new("Timing", format!("a call did not finish: {call:?}"))),
        }
        for name in [call.operation.handler(), "mix"] {
            let took = Duration::from_micros(call.answered - call.sent);
            latencies.entry(name).or_default().push(took);
        }
    }
    latencies.values_mut().for_each(|sorted| sorted.sort_unstable());
    Ok(latencies)
}

impl Timing {
    /// Zero if no such call committed.
    pub fn percentile(&self, handler: &str, percent: usize) -> Duration {
        let at = |sorted: &Vec<Duration>| sorted[(sorted.len() - 1) * percent / 100];
        self.latencies.get(handler).map(at).unwrap_or_default()
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:10} {:>8} {:>8} {:>8} {:>11}", "ms", "p50", "p99", "most", "over 30 ms")?;
        for (handler, sorted) in &self.latencies {
            let ms = |percent| self.percentile(handler, percent).as_secs_f64() * 1e3;
            let slow = sorted.iter().filter(|took| **took > SLOW).count();
            writeln!(f, "{handler:10} {:8.2} {:8.2} {:8.2} {slow:11}", ms(50), ms(99), ms(100))?;
        }
        let Self { messages, packets, bytes, hung_workers, .. } = self;
        write!(f, "a call: {messages:.2} messages, {packets:.2} packets, {bytes:.0} bytes")?;
        match hung_workers {
            0 => Ok(()),
            _ => write!(f, "\n{hung_workers} workers hung"),
        }
    }
}
