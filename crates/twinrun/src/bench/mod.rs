//! `twinrun bench`: open-loop load with an audit.

pub mod args;

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{bail, ensure};
use serde::Serialize;
use twinrun_bench::report::{Figures, Report};
use twinrun_bench::scenario::{LOAD_FACTOR, Load, Scenario};
use twinrun_bench::traces::SpanCounter;
use twinrun_bench::workload::{Mix, Schedule, Workload};
use twinrun_bench::{Bench, Measured, Options, Site, cards, parts, plot, sweep, timings};

pub use self::args::Args;
use self::args::{Fund, Merge, Run, Step, Timings};

const RATE: u32 = 5000;
const SECONDS: u32 = 10;
/// Each stage of the sweep that precedes a scenario.
const PROBE_SECONDS: u32 = 4;

pub fn run(args: Args) -> anyhow::Result<()> {
    until_interrupted(async {
        match args.step {
            None => load_and_count_spans(args.run).await,
            Some(Step::Fund(args)) => fund(args).await,
            Some(Step::Merge(args)) => merge(args).await,
            Some(Step::Timings(args)) => time(args).await,
        }
    })
}

/// An interrupt drops `work`, which stops its cluster and removes its files.
#[tokio::main(flavor = "current_thread")]
pub async fn until_interrupted(
    work: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    // Over HTTP, each open request holds a connection.
    twinrun_net::allow_many_sockets()?;
    tokio::select! {
        () = twinrun_net::shutdown_signal() => bail!("interrupted"),
        result = work => result,
    }
}

async fn load_and_count_spans(args: Run) -> anyhow::Result<()> {
    let spans = args.sampled.map(|_| SpanCounter::start()).transpose()?;
    let ended = load(args, spans.as_ref()).await;
    spans.inspect(|spans| eprintln!("note: the collector took {} spans", spans.count()));
    ended
}

async fn load(args: Run, spans: Option<&SpanCounter>) -> anyhow::Result<()> {
    let (options, seconds) = (args.options()?, args.seconds.unwrap_or(SECONDS));
    let has_one_rate = args.sweep || args.scenario.is_some() || args.part.is_some();
    ensure!(
        args.rate.len() <= 1 || !has_one_rate,
        "--sweep, --scenario and --part take only one --rate"
    );
    ensure!(args.scenario.is_none() || args.mix == Mix::Halvard, "scenarios use --mix halvard");
    let is_cards = args.mix == Mix::Cards;
    if is_cards {
        cards::check(&options)?;
    }
    let site = match &args.cluster {
        Some(file) => Site::attach(file)?.with_banks(args.banks.clone()),
        None => {
            let configure = |cluster: &mut _| {
                args.scenario.inspect(|it| it.configure(cluster));
                spans.inspect(|it| it.configure(cluster));
                if is_cards {
                    cards::serve(cluster);
                }
            };
            args.own.start(configure).await?
        }
    };
    let bench = Bench::open(site, options).await?;
    let rate = args.rate.first().copied().unwrap_or(RATE);
    if let Some(scenario) = args.scenario {
        return play(&bench, scenario, &args).await;
    }
    if let (Some(start), Some(file)) = (args.start_at, &args.save) {
        return part(&bench, Schedule::steady(rate, seconds), start, file).await;
    }
    let mut stages = Vec::new();
    if args.sweep {
        stages = sweep::search(&bench, rate, seconds).await?;
    } else if args.rate.len() > 1 {
        for rate in &args.rate {
            stages.push(sweep::step(&bench, *rate, seconds).await?);
        }
    } else {
        stages.push(bench.steady(rate, seconds).await?);
    }
    let plot = args.plot.or(args.sweep.then(|| "sweep.svg".into()));
    conclude(&bench, &stages, plot, args.json).await
}

async fn play(bench: &Bench, scenario: Scenario, args: &Run) -> anyhow::Result<()> {
    let rate = match args.rate.first() {
        Some(rate) => *rate,
        None => {
            let stages = sweep::search(bench, RATE, PROBE_SECONDS).await?;
            let best = sweep::headline(&stages);
            ensure!(best.is_sustained(), "no rate holds p99 within 20 ms here; pass --rate");
            (f64::from(best.schedule.highest_rate()) * LOAD_FACTOR) as u32
        }
    };
    let played = scenario.play(bench, Load { rate, seconds: args.seconds }).await?;
    print!("{played}");
    let mut report =
        Report::new(bench, std::slice::from_ref(&played.measured), bench.audit().await);
    let missed = played.requirements.iter().filter(|it| it.is_missed()).count();
    let mut plotted = Ok(());
    if report.figures.is_some() {
        report.requirements = played.requirements;
        let file = args.plot.clone().unwrap_or_else(|| format!("{scenario}.svg").into());
        let title = format!("{scenario}: {rate} invocations a second");
        plotted = plot::timeline(&file, &title, &played.measured, &played.events);
    }
    show(&report, args.json)?;
    ensure!(report.figures.is_some(), "the audit failed");
    ensure!(missed == 0, "{missed} of the scenario's requirements were missed");
    plotted
}

async fn part(bench: &Bench, schedule: Schedule, start: u32, file: &Path) -> anyhow::Result<()> {
    let mut stage = bench.prepare(schedule).await?;
    stage.start_at(UNIX_EPOCH + Duration::from_secs(start.into()))?;
    let measured = bench.run(&stage).await?;
    parts::save(bench, &measured, file)?;
    println!(
        "this part, not audited: {}",
        Figures::new(&measured, &bench.books.accounts).summary()
    );
    Ok(())
}

async fn fund(Fund { cluster, accounts, part, threads }: Fund) -> anyhow::Result<()> {
    let workload = Workload::new(Mix::Deposit, accounts.accounts()?, 0);
    let options = Options { part, threads, ..Options::new(workload) };
    Bench::open(Site::attach(&cluster)?, options).await.map(drop)
}

async fn merge(args: Merge) -> anyhow::Result<()> {
    let (bench, measured) = parts::merge(Site::attach(&args.cluster)?, &args.parts).await?;
    conclude(&bench, &[measured], args.plot, args.json).await
}

async fn time(args: Timings) -> anyhow::Result<()> {
    let site = args.own.start(twinrun_bench::serve_specimens).await?;
    show(&timings::measure(&site, &std::env::current_exe()?, args.samples).await?, args.json)
}

async fn conclude(
    bench: &Bench,
    stages: &[Measured],
    plot: Option<PathBuf>,
    json: bool,
) -> anyhow::Result<()> {
    let report = Report::new(bench, stages, bench.audit().await);
    show(&report, json)?;
    ensure!(report.figures.is_some(), "the audit failed");
    let title =
        format!("{:?} mix, {} accounts, {} copies", report.mix, report.accounts, report.copies);
    match (plot, stages) {
        (None, _) => Ok(()),
        (Some(file), [stage]) => plot::timeline(&file, &title, stage, &[]),
        (Some(file), _) => plot::latency_against_load(&file, &title, stages),
    }
}

fn show(report: &(impl Display + Serialize), json: bool) -> anyhow::Result<()> {
    print!("{report}");
    if json {
        println!("{}", serde_json::to_string(report)?);
    }
    Ok(())
}
