//! Runs many seeds on many threads, or replays one.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use parking_lot::Mutex;
use twinrun_sim::{Disaster, Failure, Feature, Load, Plan, Scale, Tally, Timing, Trial, Trouble};

/// Simulates Twinrun clusters under faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// Start no more seeds after so many have failed.
    #[arg(long, default_value_t = 10)]
    failures: u64,
    /// Garble messages, and check only that nothing crashes.
    #[arg(long)]
    fuzz: bool,
    /// Strike only with these, in place of each seed's own choice.
    #[arg(long, value_delimiter = ',', value_parser = trouble, conflicts_with = "fuzz")]
    troubles: Vec<Trouble>,
    /// Add these features to those that each seed draws.
    #[arg(long, value_delimiter = ',', value_name = "FEATURES")]
    with: Vec<Feature>,
    /// Meet these disasters, in place of each seed's own.
    #[arg(long, value_delimiter = ',')]
    disasters: Vec<Disaster>,
    /// Draw no features and no disaster.
    #[arg(long)]
    plain: bool,
    /// Begin with a recovery that loses commits, as otherwise one seed in 16 does.
    #[arg(long)]
    lost_commits: bool,
    /// Begin with a recovery that takes a shard back to before a split.
    #[arg(long)]
    lost_split: bool,
    /// Print how often each logged path was reached.
    #[arg(long)]
    marks: bool,
    /// Print the plan and every logged event. Given twice, every message too.
    #[arg(short, long, action = clap::ArgAction::Count)]
    verbose: u8,
    /// Only write sound inputs for each fuzz target into this folder.
    #[arg(long, value_name = "DIR")]
    corpus: Option<PathBuf>,
    /// In place of random seeds, run one large cluster and count its links and messages.
    #[arg(long, value_parser = clap::value_parser!(u16).range(9..=10_000))]
    workers: Option<u16>,
    #[arg(long, default_value_t = 12, requires = "workers", value_parser = clap::value_parser!(u8).range(3..))]
    keepers: u8,
    /// Calls a second on the large cluster.
    #[arg(long, default_value_t = 10_000, requires = "workers", value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// In place of random seeds, time the ledger's handlers under this load.
    #[arg(long, value_name = "LOAD", conflicts_with = "workers")]
    time: Option<Load>,
    #[command(flatten)]
    trial: Trial,
}

impl Arguments {
    /// The checks of that recovery allow for no other loss, and an archive would demand a restore.
    fn excludes_lost_commits(&self) -> bool {
        !self.disasters.is_empty() || self.with.contains(&Feature::Archive)
    }
}

#[derive(Default)]
struct Totals {
    seeds: u64,
    failures: u64,
    elapsed: Duration,
    events: u64,
    calls: usize,
    /// The seeds that reached each path, and the times that they did.
    marks: BTreeMap<String, (u64, u64)>,
}

thread_local! {
    static LAST_PANIC: RefCell<String> = RefCell::default();
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if (arguments.lost_commits || arguments.lost_split) && arguments.excludes_lost_commits() {
        eprintln!(
            "--lost-commits and --lost-split go with no disaster and no archive; try --disasters lost-disks"
        );
        return ExitCode::FAILURE;
    }
    if let Some(folder) = &arguments.corpus {
        let written = write_corpus(folder).inspect_err(|e| eprintln!("{}: {e}", folder.display()));
        return ExitCode::from(u8::from(written.is_err()));
    }
    if let Some(workers) = arguments.workers {
        let Arguments { seed, keepers, rate, .. } = arguments;
        let scale = twinrun_sim::scale(seed, keepers.into(), workers.into(), rate as usize);
        println!("{}", scale.as_ref().map_or_else(Failure::to_string, Scale::to_string));
        return ExitCode::from(u8::from(scale.is_err()));
    }
    if let Some(load) = arguments.time {
        let timing = twinrun_sim::time(arguments.seed, load, arguments.trial);
        println!("{}", timing.as_ref().map_or_else(Failure::to_string, Timing::to_string));
        return ExitCode::from(u8::from(timing.is_err()));
    }
    // Some handlers panic on purpose, so a panic is shown only if it ends its simulation.
    if arguments.verbose == 0 {
        std::panic::set_hook(Box::new(|panic| {
            LAST_PANIC.set(panic.to_string().replace('\n', " "))
        }));
    }
    let (started, next, totals) = (Instant::now(), AtomicU64::new(0), Mutex::<Totals>::default());
    let work = || {
        while totals.lock().failures < arguments.failures {
            let nth = next.fetch_add(1, Ordering::Relaxed);
            if nth >= arguments.count {
                break;
            }
            let seed = arguments.seed.wrapping_add(nth);
            let (tally, verdict) = simulate(&arguments, seed);
            totals.lock().add(seed, tally, verdict);
        }
    };
    std::thread::scope(|scope| (0..arguments.threads).for_each(|_| drop(scope.spawn(work))));

    let Totals { seeds, failures, elapsed, events, calls, marks } = totals.into_inner();
    if arguments.marks {
        println!("{:>8} {:>11}  path", "seeds", "times");
        marks.iter().for_each(|(path, (seeds, times))| println!("{seeds:8} {times:11}  {path}"));
    }
    println!(
        "{seeds} seeds, {failures} failed: {calls} calls, {events} events and {} virtual seconds in {:.1?}",
        elapsed.as_secs(),
        started.elapsed()
    );
    ExitCode::from(u8::from(failures > 0))
}

fn trouble(name: &str) -> Result<Trouble, String> {
    use Trouble::{ArchiveOutage, CopiedDisks, FullMemory, Resize, TwoKeepers};
    let all =
        [Trouble::ALL, &[CopiedDisks, FullMemory, ArchiveOutage, TwoKeepers, Resize]].concat();
    let found = all.iter().find(|trouble| format!("{trouble:?}") == name);
    found.copied().ok_or_else(|| format!("it must be one of {all:?}"))
}

fn write_corpus(folder: &Path) -> std::io::Result<()> {
    for (target, _, inputs) in twinrun_sim::fuzz::targets() {
        std::fs::create_dir_all(folder.join(target))?;
        for (nth, input) in inputs.iter().enumerate() {
            std::fs::write(folder.join(target).join(nth.to_string()), input)?;
        }
    }
    Ok(())
}

fn simulate(arguments: &Arguments, seed: u64) -> (Option<Tally>, Result<(), Failure>) {
    let mut plan = if arguments.fuzz { Plan::fuzzing(seed) } else { Plan::plain(seed) };
    // Which features a seed may draw depends on this.
    plan.loses_commits = match arguments.excludes_lost_commits() {
        true => false,
        false => plan.loses_commits || arguments.lost_commits,
    };
    if arguments.lost_split {
        plan = plan.with_lost_split();
    }
    if !arguments.fuzz && !arguments.plain {
        plan = plan.with_random_features();
    }
    let mut plan = arguments.with.iter().fold(plan, |plan, feature| plan.with(*feature));
    if !arguments.disasters.is_empty() {
        plan.disasters.clear();
        plan.features.remove(&Feature::Spare);
        plan = arguments.disasters.iter().fold(plan, |plan, it| plan.with_disaster(*it));
    }
    if !arguments.troubles.is_empty() {
        plan.troubles.clone_from(&arguments.troubles);
        plan.shares_machine = plan.troubles.contains(&Trouble::MachineClock);
    }
    (plan.shows_events, plan.shows_messages) = (arguments.verbose > 0, arguments.verbose > 1);
    if plan.shows_events {
        println!("{plan:?}");
    }
    match std::panic::catch_unwind(|| twinrun_sim::run(plan)) {
        Ok((tally, verdict)) => (Some(tally), verdict),
        Err(_) => (None, Err(Failure::new("Panic", LAST_PANIC.take()))),
    }
}

impl Totals {
    fn add(&mut self, seed: u64, tally: Option<Tally>, verdict: Result<(), Failure>) {
        self.seeds += 1;
        if let Err(failure) = verdict {
            self.failures += 1;
            println!("seed {seed} fails {failure}");
        }
        let Some(tally) = tally else { return };
        self.elapsed += tally.elapsed;
        self.events += tally.events;
        self.calls += tally.calls;
        for (path, times) in tally.marks {
            let total = self.marks.entry(path).or_default();
            *total = (total.0 + 1, total.1 + times);
        }
    }
}
