//! `twinrun bench`: open-loop load with an audit.

pub mod args;

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{bail, ensure};
use serde::Serialize;
use twinrun_bench::report::{BySecond, Figures, Report};
use twinrun_bench::scenario::{LOAD_FACTOR, Load, Played, Scenario};
use twinrun_bench::workload::{Mix, Schedule, Workload};
use twinrun_bench::{Bench, Measured, Options, Site, parts, plot, statements, sweep, timings};
use twinrun_client::Client;

pub use self::args::Args;
use self::args::{Fund, History, Merge, Run, Step, Timings};

const RATE: u32 = 5000;
const SECONDS: u32 = 10;
/// Each stage of the sweep that precedes a scenario.
const PROBE_SECONDS: u32 = 4;

pub fn run(args: Args) -> anyhow::Result<()> {
    until_interrupted(async {
        match args.step {
            None => load(args.run).await,
            Some(Step::Fund(args)) => fund(args).await,
            Some(Step::Merge(args)) => merge(args).await,
            Some(Step::Timings(args)) => time(args).await,
            Some(Step::History(args)) => time_history(args).await,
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

async fn load(args: Run) -> anyhow::Result<()> {
    let (options, seconds) = (args.options()?, args.seconds.unwrap_or(SECONDS));
    let has_one_rate = args.sweep || args.scenario.is_some() || args.part.is_some();
    ensure!(
        args.rate.len() <= 1 || !has_one_rate,
        "--sweep, --scenario and --part take only one --rate"
    );
    ensure!(args.scenario.is_none() || args.mix == Mix::Halvard, "scenarios use --mix halvard");
    let site = match &args.cluster {
        Some(file) => Site::attach(file)?.with_banks(args.banks.clone()),
        None => {
            args.own.start(|it| args.scenario.into_iter().for_each(|s| s.configure(it))).await?
        }
    };
    let rate = args.rate.first().copied().unwrap_or(RATE);
    let load = Load { rate, seconds: args.seconds, peak: args.peak };
    if let Some(scenario) = args.scenario.filter(|_| args.timetable) {
        let view = Client::connect(&site.access()).await?.admin().directory_view().await?;
        let steps = scenario.timetable(&view, options.workload.seed, load);
        steps.iter().for_each(|step| println!("{step}"));
        return Ok(());
    }
    let bench = Bench::open(site, options).await?;
    if let (Some(start), Some(file)) = (args.start_at, &args.save) {
        return part(&bench, args.scenario, load, start, file).await;
    }
    if let Some(scenario) = args.scenario {
        let rate = if args.rate.is_empty() { usual_rate(&bench).await? } else { rate };
        let (measured, played) = scenario.play(&bench, Load { rate, ..load }, None).await?;
        return judge(&bench, measured, played, args.plot, args.json).await;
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

async fn usual_rate(bench: &Bench) -> anyhow::Result<u32> {
    let stages = sweep::search(bench, RATE, PROBE_SECONDS).await?;
    let best = sweep::headline(&stages);
    ensure!(best.is_sustained(), "no rate holds p99 within 20 ms here; pass --rate");
    Ok((f64::from(best.schedule.highest_rate()) * LOAD_FACTOR) as u32)
}

async fn judge(
    bench: &Bench,
    measured: Measured,
    Played { scenario, events, findings }: Played,
    plot: Option<PathBuf>,
    json: bool,
) -> anyhow::Result<()> {
    print!("{}", BySecond(&measured, &events));
    let mut report = Report::new(bench, std::slice::from_ref(&measured), bench.audit().await);
    let mut plotted = Ok(());
    if report.figures.is_some() {
        report.requirements = [findings, scenario.judge(&measured)].concat();
        let file = plot.unwrap_or_else(|| format!("{scenario}.svg").into());
        let title = format!("{scenario}: {} invocations a second", measured.schedule.rates[0]);
        plotted = plot::timeline(&file, &title, &measured, &events);
    }
    show(&report, json)?;
    ensure!(report.figures.is_some(), "the audit failed");
    let missed = report.requirements.iter().filter(|it| it.is_missed()).count();
    ensure!(missed == 0, "{missed} of the scenario's requirements were missed");
    plotted
}

async fn part(
    bench: &Bench,
    scenario: Option<Scenario>,
    load: Load,
    start: u32,
    file: &Path,
) -> anyhow::Result<()> {
    let start = UNIX_EPOCH + Duration::from_secs(start.into());
    let (measured, played) = match scenario {
        Some(scenario) => {
            let (measured, played) = scenario.play(bench, load, Some(start)).await?;
            (measured, Some(played))
        }
        None => {
            let schedule = Schedule::steady(load.rate, load.seconds.unwrap_or(SECONDS));
            let mut stage = bench.prepare(schedule).await?;
            stage.start_at(start)?;
            (bench.run(&stage).await?, None)
        }
    };
    parts::save(bench, &measured, played, file)?;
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
    let (bench, measured, played) = parts::merge(Site::attach(&args.cluster)?, &args.parts).await?;
    match played {
        Some(played) => judge(&bench, measured, played, args.plot, args.json).await,
        None => conclude(&bench, &[measured], args.plot, args.json).await,
    }
}

async fn time(args: Timings) -> anyhow::Result<()> {
    let site = args.own.start(twinrun_bench::serve_specimens).await?;
    show(&timings::measure(&site, &std::env::current_exe()?, args.samples).await?, args.json)
}

async fn time_history(args: History) -> anyhow::Result<()> {
    let site = args.own.start(|_| {}).await?;
    show(&statements::measure(&site, args.movements, args.samples).await?, args.json)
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
