//! `twinrun backup`, `restore` and `export`.

use std::io::{self, BufWriter};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use twinrun_backup::{Backup, Keeper, Source, Summary};
use twinrun_local::{Cluster, Options};
use twinrun_net::config::Config;
use twinrun_net::{cluster_named_in, files};
use twinrun_proto::Name;
use twinrun_proto::timeline::RestoreKind;

use crate::remote::{Output, Target, fields, remark};

#[derive(clap::Args)]
pub struct BackupArgs {
    /// The folder to make
    backup: PathBuf,
    /// Take nothing, and check the backup that is in this folder
    #[arg(long)]
    verify: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    live: Live,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The backup's folder
    backup: PathBuf,
    #[command(flatten)]
    kind: KindFlags,
    /// Make a whole cluster in this new folder, for `twinrun dev --dir`
    #[arg(long, conflicts_with = "NewKeeper", required_unless_present = "NewKeeper")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    keeper: Option<NewKeeper>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct KindFlags {
    /// The old cluster has stopped for good. Effects keep their keys, so that a retry is not performed twice
    #[arg(long)]
    replaces: bool,
    /// The old cluster may go on. Effects get new keys, so that no service takes them for that cluster's
    #[arg(long)]
    copy: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "One keeper, with the flags that it will run with")]
#[group(requires_all = ["data_dir", "credentials", "config"])]
struct NewKeeper {
    /// It must be empty, or not exist
    #[arg(long, value_name = "DIR", required = false)]
    data_dir: PathBuf,
    /// This keeper's key and certificate, from `twinrun init`
    #[arg(long, value_name = "FILE", required = false)]
    credentials: PathBuf,
    /// The new cluster's configuration file
    #[arg(long, value_name = "FILE", required = false)]
    config: PathBuf,
}

#[derive(clap::Args)]
pub struct ExportArgs {
    /// A backup's folder [default: a new cut of the running cluster, by way of $TMPDIR]
    backup: Option<PathBuf>,
    #[command(flatten)]
    live: Live,
}

#[derive(clap::Args)]
pub struct Live {
    /// How fast to copy from the cluster, in megabytes a second
    #[arg(long, value_name = "MB", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=100_000))]
    rate: u64,
    #[command(flatten)]
    pub target: Target,
}

pub fn backup(BackupArgs { backup, verify, output, live }: BackupArgs) -> anyhow::Result<()> {
    let backup = if verify { Backup::open(&backup)? } else { live.take(&backup)? };
    show(output, &backup.summary())
}

pub fn restore(
    RestoreArgs { backup, kind, dir, output, keeper }: RestoreArgs,
) -> anyhow::Result<()> {
    twinrun_net::logging::init();
    twinrun_net::allow_many_sockets()?;
    let backup = Backup::open(&backup)?;
    let kind = if kind.copy { RestoreKind::Copy } else { RestoreKind::Replacement };
    backup.check_restorable_as(kind)?;
    let keepers = match keeper {
        Some(keeper) => vec![keeper.load()?],
        None => configure_local_cluster(&dir.expect("clap requires one of them"), backup.copies())?,
    };
    keepers.iter().try_for_each(|keeper| backup.restore(keeper, kind))?;
    let summary = backup.summary();
    remark(&format!(
        "Every service is paused, and effects that were open are unknown. Nothing that happened \
         after {} is known: check each service's own records before you resume it.",
        summary.taken
    ));
    if kind == RestoreKind::Copy {
        remark(
            "This copy has the backup's sends and timers too. If the old cluster has run them or \
             will, a service that both use performs their effects twice.",
        );
    }
    show(output, &summary)
}

pub fn export(ExportArgs { backup, live }: ExportArgs) -> anyhow::Result<()> {
    let scratch;
    let backup = match backup {
        Some(dir) => Backup::open(&dir)?,
        None => {
            scratch = tempfile::tempdir()?;
            live.take(&scratch.path().join("cut"))?
        }
    };
    match backup.export(BufWriter::with_capacity(1 << 20, io::stdout().lock())) {
        // A reader such as `head` has seen enough.
        Err(error)
            if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        exported => exported,
    }
}

impl Live {
    #[tokio::main(flavor = "current_thread")]
    async fn take(&self, dir: &Path) -> anyhow::Result<Backup> {
        self.take_of(cluster_named_in(&self.target.access()?.authority()?)?, dir).await
    }

    /// A restore refuses the credentials of `cluster`, which wrote the data.
    pub async fn take_of(&self, cluster: Name, dir: &Path) -> anyhow::Result<Backup> {
        // Every shard's file is open until the copy ends. If the limit stays, it may still be enough.
        _ = twinrun_net::allow_many_sockets();
        let source = Source {
            client: self.target.connect(None).await?,
            cluster,
            bytes_per_second: NonZeroU64::new(self.rate * 1_000_000)
                .expect("clap checks the range"),
        };
        let warn = |why: &anyhow::Error| remark(&format!("warning: taking another cut: {why:#}"));
        twinrun_backup::take(&source, dir, warn).await
    }
}

impl NewKeeper {
    fn load(self) -> anyhow::Result<Keeper> {
        let Self { data_dir, credentials, config } = self;
        let identity = twinrun_net::identity_in(&files::read(&credentials)?)
            .with_context(|| format!("cannot use {}", credentials.display()))?;
        let config = Config::parse(&files::read(&config)?)
            .with_context(|| format!("cannot use {}", config.display()))?;
        Ok(Keeper { identity, config, data_dir })
    }
}

fn configure_local_cluster(dir: &Path, copies: u8) -> anyhow::Result<Vec<Keeper>> {
    let is_new = twinrun_files::list(dir)?.is_empty();
    ensure!(is_new, "{} is not empty, and a restore overwrites nothing", dir.display());
    let (folder, manifest) = Cluster::configure(&Options {
        copies: Some(copies),
        ..Options::new(std::env::current_exe()?, dir)
    })?;
    let keepers = manifest.nodes.into_iter().filter_map(|node| {
        let credentials = folder.credentials_file(&node.name);
        Some(NewKeeper { data_dir: node.data_dir?, credentials, config: folder.config_file() })
    });
    keepers.map(NewKeeper::load).collect()
}

pub fn show(output: Output, summary: &Summary) -> anyhow::Result<()> {
    output.show(summary, || {
        fields([
            ("cluster", summary.cluster.to_string()),
            ("taken", summary.taken.clone()),
            ("shards", summary.shards.to_string()),
            ("entities", summary.entities.to_string()),
            ("IDs", summary.ids.to_string()),
            ("sends", format!("{} in flight", summary.sends_in_flight)),
            ("timers", summary.timers.to_string()),
            ("effects", summary.effects.to_string()),
            ("bytes", summary.bytes.to_string()),
        ])
    })
}
