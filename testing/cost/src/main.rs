//! Counts what each role spends on a commit of a mix. No count depends on the host's load.
//!
//! The real lanes, stores, engines and client run on one thread in virtual time, and every message
//! is encoded and decoded. Sockets, TLS, the log's files and the threads' hand-overs are left out.
//! Run alone, it counts allocations and traffic, and times each lane. The script `count` adds
//! instructions and cache misses.

mod cluster;
mod disk;
mod meter;
mod mix;
mod pace;
mod wire;

use std::collections::BTreeSet;
use std::time::Duration;

use clap::Parser;
use rand::SeedableRng;
use twinrun_client::calls::Destination;
use twinrun_client::{Error, Question};
use twinrun_proto::admin::AdminAsk;
use twinrun_proto::view::{Change, Role};
use twinrun_proto::{Entity, ShardId};

use self::cluster::{Cluster, SHARDS};
use self::mix::{Mix, Operation};

/// Most invocations of the mix send a message, whose handler commits too.
const COMMITS_PER_INVOCATION: f64 = 1.8;

#[derive(Parser)]
struct Args {
    /// One of the benchmark's mixes
    #[arg(long, value_enum, default_value_t = Mix::Halvard)]
    mix: Mix,
    /// Roughly how many commits a log entry holds. Each leader writes one entry in each tick of 1 ms
    #[arg(long, default_value_t = 30.0)]
    per_entry: f64,
    /// Invocations a second, in place of --per-entry
    #[arg(long)]
    rate: Option<f64>,
    /// Keeps each lane and worker busy for this many times its processor time, so it can fall behind
    #[arg(long, default_value_t = 0.0)]
    pace: f64,
    #[arg(long, default_value_t = 250)]
    warmup: u64,
    #[arg(long, default_value_t = 60)]
    ticks: u64,
    #[arg(long, default_value_t = 12)]
    workers: usize,
    #[arg(long, default_value_t = 1)]
    clients: u64,
    /// Also reads one absent entity of each shard in each tick, for an entry with next to nothing
    #[arg(long)]
    lone_reads: bool,
    /// Leaves out the thread that touches fresh memory ahead of the lanes, which valgrind cannot run
    #[arg(long)]
    no_headroom: bool,
}

fn main() {
    let Args {
        mix,
        per_entry,
        rate,
        pace,
        warmup,
        ticks,
        workers,
        clients,
        lone_reads,
        no_headroom,
    } = Args::parse();
    if !no_headroom {
        twinrun_sdk::Allocator::keep_headroom().unwrap();
    }
    let mut cluster = Cluster::new(workers, clients);
    for nth in 0..workers {
        let join = AdminAsk::Directory(Change::Join(cluster::node(Role::Worker, nth)));
        cluster.ask(Question::Admin(Destination::Leader(ShardId::DIRECTORY), Box::new(join)));
    }
    (0..2500).for_each(|_| cluster.tick(&[]));
    assert_eq!(cluster.finished.drain(..).filter(Result::is_ok).count(), workers);

    let by_entry = per_entry * f64::from(SHARDS) / COMMITS_PER_INVOCATION;
    let rate = rate.map_or(by_entry, |it| it * pace::TICK.as_secs_f64());
    let mut operations = mix::deal(mix, rate, warmup + ticks + 1);
    fund(&mut cluster, &operations);
    if lone_reads {
        for shard in 0..SHARDS {
            let entity = |account| Entity::new("account", &format!("acct-{account}")).unwrap();
            let account = (1 << 20..).find(|it| entity(*it).shard(SHARDS).0 == shard).unwrap();
            operations.extend((0..=warmup + ticks).map(|tick| {
                let (payee, handler, key, body) = Default::default();
                Operation { tick, account, payee, handler, key, body }
            }));
        }
        operations.sort_by_key(|it| it.tick);
    }
    cluster.pace = pace;
    let mut rest = &operations[..];
    let mut run = |cluster: &mut Cluster, tick| {
        cluster.tick(rest.split_off(..rest.partition_point(|it| it.tick <= tick)).unwrap());
        for result in cluster.finished.drain(..).filter(|it| !matches!(it, Err(Error::Overloaded)))
        {
            result.unwrap();
        }
    };
    for tick in 0..warmup {
        if tick == 0 || tick == warmup - 1 {
            cluster.inspect();
        }
        run(&mut cluster, tick);
    }
    let before = cluster.commits;
    (cluster.entries, cluster.traffic, cluster.passes, cluster.latencies) = Default::default();
    meter::start();
    (warmup..warmup + ticks).for_each(|tick| run(&mut cluster, tick));
    let counts = meter::stop();

    let (entries, traffic) = (cluster.entries, std::mem::take(&mut cluster.traffic));
    cluster.inspect();
    run(&mut cluster, warmup + ticks);

    // The inspections are one tick further apart than the measurement is long.
    let commits = cluster.commits.saturating_sub(before) * ticks / (ticks + 1);
    println!(
        "commits {commits} entries {entries} ticks {ticks} open {}",
        cluster.clients.iter().map(|it| it.open_calls()).sum::<usize>()
    );
    let each = |count: u64| count as f64 / if commits > 0 { commits } else { ticks } as f64;
    println!("{:16}{}", "role", meter::COUNTED.map(|it| format!("{it:>15}")).concat());
    for (role, counts) in meter::Role::ALL.into_iter().zip(counts) {
        let role = format!("{role:?}");
        println!("{role:16}{}", counts.map(|it| format!("{:15.2}", each(it))).concat());
    }
    for (kind, (count, bytes)) in traffic {
        println!("{kind:24}{:8.3} messages{:8.1} bytes", each(count), each(bytes));
    }
    cluster.latencies.sort_unstable();
    let calls = cluster.latencies.len();
    let [p50, p99] = [50, 99].map(|it| cluster.latencies.get(calls * it / 100).unwrap_or(&0));
    println!("{calls} calls took {p50} ticks at the median, and {p99} at the 99th percentile");
    println!(
        "{:.0} calls a second",
        calls as f64 / (pace::TICK * (ticks + 1) as u32).as_secs_f64()
    );
    print_times(&cluster, calls as f64);
}

/// Unlike the counts, these depend on the host, and mean nothing under valgrind.
fn print_times(cluster: &Cluster, invocations: f64) {
    let of = |role| cluster.passes.iter().filter(move |(it, _)| it.0 == role).map(|(_, it)| it);
    let busiest = of(meter::Role::Leader).max_by_key(|it| it.iter().sum::<Duration>());
    let groups: [(_, Vec<_>); 3] = [
        ("busiest leader", busiest.into_iter().flatten().copied().collect()),
        ("all leaders", of(meter::Role::Leader).flatten().copied().collect()),
        ("all followers", of(meter::Role::Follower).flatten().copied().collect()),
    ];
    println!("microseconds     an invocation  median pass     p99 pass longest pass");
    for (name, mut passes) in groups {
        passes.sort();
        let at = |percent| passes[(passes.len() - 1) * percent / 100];
        let each = passes.iter().sum::<Duration>().div_f64(invocations.max(1.0));
        let cell = |time: Duration| format!("{:13.2}", time.as_secs_f64() * 1e6);
        println!("{name:17}{}", [each, at(50), at(99), at(100)].map(cell).concat());
    }
}

/// Only the accounts that will be used exist.
fn fund(cluster: &mut Cluster, operations: &[Operation]) {
    let used = operations.iter().flat_map(|it| [Some(it.account), it.payee]).flatten();
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(2);
    let deposit = |account| {
        let (key, body) = (mix::key(rng), r#"{"amount":1000000000000}"#.into());
        Operation { tick: 0, account, payee: None, handler: Some("deposit"), key, body }
    };
    let deposits: Vec<_> = used.collect::<BTreeSet<_>>().into_iter().map(deposit).collect();
    deposits.chunks(150).for_each(|some| cluster.tick(some));
    (0..100).for_each(|_| cluster.tick(&[]));
    assert_eq!(cluster.finished.drain(..).filter(Result::is_ok).count(), deposits.len());
}
