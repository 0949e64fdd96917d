//! Real processes under load and faults, with every answer checked against the promises.
//!
//! [`workload`] and [`circles`] draw requests, each [`caller`] sends them and records what came back,
//! a [`consumer`] follows the change feed, the [`nemesis`] breaks things meanwhile, and [`closing`]
//! completes the record once it has stopped. The [`market`] checks posted fees by itself.
//! [`twinrun_check`] judges that record. What is wrong on its face goes straight to [`Findings`].

mod archive;
mod caller;
mod circles;
mod closing;
mod consumer;
mod exchange;
mod expiry;
mod findings;
mod market;
mod nemesis;
mod report;
mod workload;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use twinrun_check::History;
use twinrun_client::proto::view::Role;

use self::caller::Caller;
use self::consumer::Consumer;
use self::exchange::Exchange;
use self::findings::Findings;
pub use self::nemesis::FaultSet;
use self::nemesis::Nemesis;
pub use self::report::Report;
use self::workload::Workload;
use crate::Site;
use crate::audit::Banks;
use crate::load::{Http, Lanes};
use crate::progress::showing;

/// How many invocations a second one thread of callers sends.
const RATE_PER_THREAD: u32 = 6000;
/// How long a cluster that is no longer troubled has for each thing that it must finish. It covers
/// an effect's timeout, an attempt's deadline and the backoff of a parked send.
const TIME_TO_FINISH: Duration = Duration::from_secs(300);

#[derive(Clone, Debug)]
pub struct Options {
    /// New invocations a second. Reads, recalls and repeats come on top.
    pub rate: u32,
    pub duration: Duration,
    pub accounts: u32,
    /// Fixes the requests and each sequence of faults. The operating system still picks the timing.
    pub seed: u64,
    pub faults: Vec<FaultSet>,
    /// Whether to add deposits whose keys expire during the run.
    pub dated_keys: bool,
    /// Adds the circles, the market and the consumer of the feed.
    pub atomic: bool,
}

/// `site` must be a new cluster of our own that allows faults. `program` is `twinrun`.
pub async fn run(site: &Site, program: &Path, options: Options) -> anyhow::Result<Report> {
    let (access, findings) = (site.access(), Arc::new(Findings::default()));
    let lanes = Lanes::start(site, options.rate.div_ceil(RATE_PER_THREAD) as usize).await?;
    let banks = Banks::from_now(&access.ca, site.banks()?).await?;
    let dated = Exchange::new(lanes.0[0].client.clone(), Http::new(site)?, findings.clone());
    if options.dated_keys {
        expiry::shorten_retention(&dated).await?;
    }
    let mut history = History::default();
    if options.atomic {
        (history.opening, history.circles) =
            (circles::open(&lanes.0[0].client).await?, circles::all().collect());
        market::open(&lanes.0[0].client).await?;
    }
    let wall_start = twinrun_client::admin::wall_clock();
    let (start, mut callers, mut offering) = (Instant::now(), Vec::new(), Vec::new());
    for (number, lane) in lanes.0.iter().enumerate() {
        let exchange = Exchange::new(lane.client.clone(), Http::new(site)?, findings.clone());
        let caller = Arc::new(Caller::new(exchange, start));
        let workload = Workload::new(options.seed, number, options.accounts);
        let rate = f64::from(options.rate) / lanes.0.len() as f64;
        offering.push(lane.runtime.spawn(caller.clone().offer(
            workload,
            rate,
            options.duration,
            options.atomic,
        )));
        callers.push(caller);
    }

    let end = (start + options.duration).into();
    let beside = options.atomic.then(|| {
        let consumer = Consumer::new(program.into(), site.cluster_file().into());
        (
            tokio::spawn(market::trade_until(lanes.0[0].client.clone(), end)),
            tokio::spawn(consumer.follow_until(end)),
        )
    });
    let (trading, consuming) = beside.unzip();
    let nemesis = Nemesis::new(site, &callers[0], &findings)?;
    let status = |elapsed: Duration| {
        let open: usize = callers.iter().map(|caller| caller.open()).sum();
        let (faults, corruptions) = nemesis.progress();
        format!(
            "{} s: {faults} process faults, {corruptions} corruptions, {open} calls open, {} findings",
            elapsed.as_secs(),
            findings.count()
        )
    };
    let troubled = async {
        let harm = nemesis.run(&options, &banks, start).await?;
        try_join_all(offering).await?;
        anyhow::Ok(harm)
    };
    let expiring = async {
        if options.dated_keys {
            match expiry::run(&dated, options.duration, &findings).await {
                0 => findings.note("no dated key was seen to commit and then to expire".into()),
                count => eprintln!("{count} dated keys committed, and then expired"),
            }
        }
        Ok(())
    };
    let (mut harm, ()) = tokio::try_join!(showing(status, troubled), expiring)?;

    let view = lanes.0[0].client.view();
    history.machines =
        view.with_role(Role::Worker).map(|(id, node)| (id, node.machine_id())).collect();
    history.copies = view.shape.copies.into();
    for caller in &callers {
        caller.finish_into(&mut history, &findings).await;
    }
    if let Some(trading) = trading
        && let Err(error) = trading.await?
    {
        findings.note(format!("the market failed: {error:#}"));
    }
    let kills = closing::Kills { start: wall_start, kills: nemesis.kills() };
    closing::complete(&mut history, &lanes, &banks, &kills, &findings).await?;
    if let Some(consuming) = consuming {
        let caught_up = async { consuming.await??.catch_up().await };
        match caught_up.await {
            Ok(Consumer { commits, kills, .. }) => {
                harm.other_faults.insert("feed consumer killed".into(), kills);
                history.feed = Some(commits);
            }
            Err(error) => findings.note(format!("the feed's consumer failed: {error:#}")),
        }
    }
    if let Some(folder) = archive::folder(site)
        && let Err(error) = archive::check_restore(&folder, program, &lanes.0[0].client).await
    {
        findings.note(format!("the archive has failed: {error:#}"));
    }
    nemesis.look_around().await?;
    eprintln!("checking {} calls", history.calls.len());
    Ok(Report::new(&options, &history, harm, &findings))
}
