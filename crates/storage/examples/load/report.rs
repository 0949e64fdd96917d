//! What is measured, and how it is printed.

use std::fs;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use rustix::time::{ClockId, clock_gettime};

/// Wall time spent on one table.
#[derive(Default)]
pub struct Cost {
    rows: u64,
    time: Duration,
}

impl Cost {
    pub fn time<K>(&mut self, keys: &[K], work: impl FnMut(&K)) {
        self.time_once(|| keys.iter().for_each(work));
        self.rows += keys.len() as u64;
    }

    pub fn time_once(&mut self, work: impl FnOnce()) {
        let started = Instant::now();
        work();
        self.time += started.elapsed();
    }
}

/// One lane's figures. The histograms are in microseconds.
pub struct Tally {
    pub state: Cost,
    pub ids: Cost,
    pub book: Cost,
    pub steps: Histogram<u64>,
    pub checkpoints: Histogram<u64>,
    pub syncs: Histogram<u64>,
    pub lane_cpu: Duration,
}

impl Tally {
    pub fn new() -> Self {
        let [state, ids, book] = Default::default();
        let [steps, checkpoints, syncs] = std::array::from_fn(|_| histogram());
        Self { state, ids, book, steps, checkpoints, syncs, lane_cpu: Duration::ZERO }
    }
}

fn histogram() -> Histogram<u64> {
    Histogram::new(2).expect("two digits is a valid precision")
}

pub fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is positive")
}

pub struct Usage {
    at: Instant,
    cpu: Duration,
    written_mb: u64,
    pub resident_mb: u64,
}

impl Usage {
    pub fn now() -> Self {
        Self {
            at: Instant::now(),
            cpu: cpu_time(ClockId::ProcessCPUTime),
            written_mb: proc_field("io", "wchar:") / 1_000_000,
            resident_mb: proc_field("status", "VmRSS:") * 1024 / 1_000_000,
        }
    }
}

fn proc_field(file: &str, name: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/self/{file}")).expect("this runs on Linux");
    let value = text.split_whitespace().skip_while(|word| *word != name).nth(1);
    value.and_then(|value| value.parse().ok()).expect("the field is a number")
}

pub fn print_start(took: Duration, usage: &Usage) {
    let Usage { cpu, written_mb, resident_mb, .. } = usage;
    println!(
        "ready after {took:.2?}: {cpu:.2?} of CPU, {written_mb} MB written, {resident_mb} MB resident"
    );
}

pub fn print(tallies: &[Tally], before: &Usage, after: &Usage) {
    let seconds = (after.at - before.at).as_secs_f64();
    let print_cost = |name, of: fn(&Tally) -> &Cost| {
        let rows: u64 = tallies.iter().map(|tally| of(tally).rows).sum();
        let time: Duration = tallies.iter().map(|tally| of(tally).time).sum();
        if let Some(nanoseconds) = time.as_nanos().checked_div(rows.into()) {
            println!("{name}: {:.0} a second, {nanoseconds} ns each", rows as f64 / seconds);
        }
    };
    print_cost("state get and put", |tally| &tally.state);
    print_cost("ID get and put", |tally| &tally.ids);
    print_cost("book put and delete", |tally| &tally.book);

    let print_spread = |name, of: fn(&Tally) -> &Histogram<u64>| {
        let all: Histogram<u64> = tallies.iter().fold(histogram(), |all, tally| all + of(tally));
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|q| all.value_at_quantile(q));
        if !all.is_empty() {
            println!("{name}, in us: p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}");
        }
    };
    print_spread("a lane's step", |tally| &tally.steps);
    print_spread("checkpoint call", |tally| &tally.checkpoints);
    print_spread("log write to durable", |tally| &tally.syncs);

    let lanes: Duration = tallies.iter().map(|tally| tally.lane_cpu).sum();
    println!(
        "cores: {:.2} on lanes, {:.3} in the background; {:.0} MB written a second; {} MB resident",
        lanes.as_secs_f64() / seconds,
        (after.cpu - before.cpu).saturating_sub(lanes).as_secs_f64() / seconds,
        (after.written_mb - before.written_mb) as f64 / seconds,
        after.resident_mb,
    );
}
