//! `twinrun dev`: a cluster on this machine, in the foreground.

mod reload;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use tokio::signal::unix::{SignalKind, signal};
use twinrun_client::survey::{Survey, Witness};
use twinrun_local::{Cluster, Options};
use twinrun_net::{Dialer, shutdown_signal};
use twinrun_proto::names::check_identifier;
use twinrun_proto::timeline::Affiliation;
use twinrun_proto::view::REPLICAS;
use twinrun_script::Bundle;

use self::reload::Reloader;

const POLL: Duration = Duration::from_millis(25);
const PROGRESS: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// Holds all data. A second start on it resumes the cluster
    #[arg(long)]
    dir: PathBuf,
    /// How many keepers [default: one for each replica]
    #[arg(long, value_name = "N")]
    keepers: Option<usize>,
    /// How many keepers hold each shard at the first start [default: 3]
    #[arg(long, value_name = "3|5", value_parser = crate::init::replica_count)]
    replicas: Option<usize>,
    /// Deal the keepers and workers to so many zones, in turn [default: 3 with five replicas, or else none]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=26))]
    zones: Option<u8>,
    /// How many workers
    #[arg(long, value_name = "N", default_value_t = Options::WORKERS)]
    workers: usize,
    /// How many workers run each handler, fixed at the first start [default: 3]
    #[arg(long, value_name = "2|3", value_parser = clap::value_parser!(u8).range(2..=3))]
    copies: Option<u8>,
    /// How many shards to start with. They split as the cluster grows [default: two for each keeper]
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
    /// The first of a consecutive range of ports, or 0 to find a free range
    #[arg(long, value_name = "P", default_value_t = 7400)]
    port: u16,
    /// Your worker binary or your src/index.ts, in place of the example ledger
    #[arg(long, value_name = "PATH", conflicts_with = "handler_us")]
    app: Option<PathBuf>,
    /// Microseconds of processor time that each copy of a transfer, authorize, withdraw or payout
    /// spends while it holds the payer
    #[arg(long, value_name = "N", value_parser = crate::worker::microseconds())]
    handler_us: Option<u32>,
    /// Keep a continuous archive in this existing folder, or at s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    archive: Option<String>,
    /// Send spans of sampled calls to this OTLP/HTTP collector, such as http://localhost:4318
    #[arg(long, value_name = "URL")]
    otlp_endpoint: Option<String>,
    /// Let the token inject faults
    #[arg(long)]
    allow_faults: bool,
    /// Also serve the handlers that test the runtime
    #[arg(long, hide = true, requires = "allow_faults")]
    specimens: bool,
    /// No thread is ever pinned, so this changes nothing
    #[arg(long = "no-pinning", hide = true)]
    _no_pinning: bool,
    /// An outside service, in place of the bundled mock of that name. Repeatable
    #[arg(long = "service", value_name = "NAME=URL", value_parser = service)]
    services: Vec<(String, String)>,
}

fn service(text: &str) -> Result<(String, String), String> {
    let (name, url) = text.split_once('=').ok_or("write it as NAME=URL")?;
    check_identifier("service name", name).map_err(|bad| bad.to_string())?;
    Ok((name.into(), url.into()))
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let Args { dir, replicas, workers, copies, shards, port, app, allow_faults, .. } = args;
    let first_replicas = replicas.map_or_else(|| Options::replicas_in(&dir), Ok)?;
    let keepers = args.keepers.unwrap_or(first_replicas);
    let entry = app.as_deref().filter(|it| Bundle::is_entry(it));
    let reloader = entry.map(|it| Reloader::start(it, &dir)).transpose()?;
    let mut options = Options {
        keepers,
        replicas,
        zones: args.zones.unwrap_or(if first_replicas > REPLICAS { 3 } else { 0 }),
        workers,
        copies,
        shards,
        port: (port != 0).then_some(port),
        app: reloader.as_ref().map(|it| it.program.clone()).or(app),
        allow_faults,
        takes_cores: true,
        keeper_args: args.archive.iter().map(|place| format!("--archive={place}")).collect(),
        worker_args: crate::worker::cost_flag(args.handler_us),
        services: args.services.into_iter().collect(),
        ..Options::new(std::env::current_exe()?, dir)
    };
    options.worker_args.extend(args.specimens.then(|| "--specimens".into()));
    args.otlp_endpoint.inspect(|endpoint| options.send_spans_to(endpoint));
    let told_to_stop = shutdown_signal();
    let mut cluster = Cluster::launch(options)?;
    eprintln!("starting {keepers} keepers and {workers} workers");
    tokio::select! {
        biased;
        () = told_to_stop => {}
        failed = watch(&mut cluster, reloader) => failed?,
    }
    eprintln!("stopping");
    cluster.stop();
    Ok(())
}

/// Returns only if the cluster fails to start.
async fn watch(cluster: &mut Cluster, mut reloader: Option<Reloader>) -> anyhow::Result<()> {
    let mut exits = signal(SignalKind::child())?;
    await_readiness(cluster).await?;
    if let Some(reloader) = &reloader {
        reloader.activate(cluster).await?;
    }
    announce(cluster);
    loop {
        let change = async { Some(reloader.as_mut()?.next_change().await) };
        tokio::select! {
            _ = exits.recv() => for (name, status) in cluster.reap() {
                eprintln!("{name} ended ({status}), and is not restarted");
            },
            Some(bundle) = change => {
                reloader.as_mut().expect("it has seen a change").reload(cluster, bundle).await?;
            }
        }
    }
}

async fn await_readiness(cluster: &mut Cluster) -> anyhow::Result<()> {
    let (mut reported, mut has_advised) = (Instant::now(), false);
    loop {
        let unready = cluster.waiting_for()?;
        if unready.is_empty() {
            return Ok(());
        }
        if reported.elapsed() > PROGRESS {
            eprintln!("waiting for {}", unready.join(", "));
            has_advised = has_advised || advise_on_copies(cluster).await?;
            reported = Instant::now();
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Returns whether any keeper waits on a copied disk. No `cluster.json` exists yet, so the command
/// that ends the wait is spelt out.
async fn advise_on_copies(cluster: &Cluster) -> anyhow::Result<bool> {
    let manifest = cluster.manifest();
    let dialer = Dialer::client(&manifest.ca, manifest.token.expose())?;
    let is_away = |it: &Witness| matches!(&it.standing, Affiliation::Arriving(it) if it.is_away);
    let finds_copy = |survey: &Survey| survey.witnesses.iter().any(is_away);
    if !finds_copy(&Survey::take(&dialer, &manifest.seeds, Duration::ZERO, finds_copy).await) {
        return Ok(false);
    }
    let keepers: Vec<_> = manifest.keepers().map(|keeper| keeper.name.as_str()).collect();
    let config = cluster.config_folder();
    let target = format!(
        "--seed {} --ca {:?} --token-file {:?}",
        manifest.seeds.join(","),
        config.authority_file(),
        config.token_file("admin"),
    );
    eprintln!(
        "This folder has been copied, or moved from another file system. To run a second cluster, \
         use `twinrun backup` and `twinrun restore --copy`. If the original will never run again, \
         leave this running, and run:\n  twinrun disk moved {} {target}\n  twinrun recover \
         --accept-data-loss {target}\nThat pauses every service.",
        keepers.join(" "),
    );
    Ok(true)
}

fn announce(cluster: &Cluster) {
    let file = cluster.manifest_file();
    println!("ready; the token and each node's command are in {}", file.display());
    for keeper in cluster.manifest().keepers() {
        println!("  {}  {}", keeper.name, keeper.http.as_deref().unwrap_or_default());
    }
}
