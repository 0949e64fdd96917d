//! `twinrun backup`, `restore` and `export`.

use std::io::{self, BufWriter, Write};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use twinrun_backup::{ArchivedHistory, Backup, Source, Summary};
use twinrun_net::cluster_named_in;
use twinrun_proto::{Name, Timestamp};

use crate::remote::{Output, Target, fields, or_blank, remark};

#[derive(clap::Args)]
pub struct BackupArgs {
    /// The folder to make
    backup: PathBuf,
    /// Take nothing, and check the backup that is in this folder
    #[arg(long)]
    verify: bool,
    /// Leave out the history that has moved to the archive, as when that is down
    #[arg(long, conflicts_with = "verify")]
    without_archived_history: bool,
    /// Leave out only the archived history that is missing or damaged, and what is older
    #[arg(long, conflicts_with_all = ["verify", "without_archived_history"])]
    without_lost_history: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    live: Live,
}

#[derive(clap::Args)]
pub struct ExportArgs {
    /// A backup's folder [default: a new cut of the running cluster, by way of $TMPDIR]
    backup: Option<PathBuf>,
    /// Only the states of these types and their sends in flight, which is quicker and takes a feed token
    #[arg(long = "type", value_name = "TYPE", value_delimiter = ',', conflicts_with_all = ["backup", "rate"])]
    types: Vec<String>,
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

pub fn backup(args: BackupArgs) -> anyhow::Result<()> {
    let BackupArgs { backup, verify, without_archived_history, without_lost_history, output, live } =
        args;
    let history = match (without_archived_history, without_lost_history) {
        (true, _) => ArchivedHistory::LeaveOut,
        (_, true) => ArchivedHistory::CopyAfterLosses,
        _ => ArchivedHistory::Copy,
    };
    let backup = if verify { Backup::open(&backup)? } else { live.take(&backup, history)? };
    show(output, &backup.summary())
}

pub fn export(ExportArgs { backup, types, live }: ExportArgs) -> anyhow::Result<()> {
    let out = BufWriter::with_capacity(1 << 20, io::stdout().lock());
    let exported = match backup {
        Some(dir) => Backup::open(&dir)?.export(out),
        None if types.is_empty() => {
            live.await_current_data()?;
            let scratch = twinrun_files::Scratch::new()?;
            live.take(&scratch.path().join("cut"), ArchivedHistory::LeaveOut)?.export(out)
        }
        None => {
            let export = async { unless_reader_left(live.export_types(&types, out).await) };
            std::process::exit(crate::remote::finish(export, Output { json: false }))
        }
    };
    unless_reader_left(exported)
}

fn unless_reader_left(exported: anyhow::Result<()>) -> anyhow::Result<()> {
    match exported {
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
    async fn export_types(&self, types: &[String], out: impl Write) -> anyhow::Result<()> {
        let types = Vec::from_iter(types.iter().map(String::as_str));
        twinrun_backup::export_types(&self.target.connect(None).await?, &types, out).await
    }

    #[tokio::main(flavor = "current_thread")]
    async fn await_current_data(&self) -> anyhow::Result<()> {
        Ok(self.target.connect(None).await?.admin().await_current_data().await?)
    }

    #[tokio::main(flavor = "current_thread")]
    async fn take(&self, dir: &Path, history: ArchivedHistory) -> anyhow::Result<Backup> {
        let access = self.target.access()?;
        anyhow::ensure!(
            !access.leads_to_copies().await?,
            "these keepers run on copies of another cluster's disks, which may be of different \
             moments; save them with `twinrun disk copied`, which checks that"
        );
        let cluster = cluster_named_in(&access.authority()?)?;
        self.take_of((cluster, None), dir, history).await
    }

    /// A restore refuses the credentials of `cluster`, which wrote the data.
    pub async fn take_of(
        &self,
        (cluster, copies_opened): (Name, Option<Timestamp>),
        dir: &Path,
        history: ArchivedHistory,
    ) -> anyhow::Result<Backup> {
        // Every shard's file is open until the copy ends. If the limit stays, it may still be enough.
        _ = twinrun_net::allow_many_sockets();
        let source = Source {
            client: self.target.connect(None).await?,
            cluster,
            bytes_per_second: NonZeroU64::new(self.rate * 1_000_000)
                .expect("clap checks the range"),
            copies_opened,
        };
        let warn = |why: &anyhow::Error| remark(&format!("warning: taking another cut: {why:#}"));
        twinrun_backup::take(&source, dir, history, warn).await
    }
}

pub fn show(output: Output, summary: &Summary) -> anyhow::Result<()> {
    output.show(summary, || describe(summary))
}

pub fn describe(summary: &Summary) -> String {
    let held = fields([
        ("cluster", summary.cluster.to_string()),
        ("taken", summary.taken.clone()),
        ("shards", summary.shards.to_string()),
        ("entities", summary.entities.to_string()),
        ("IDs", or_blank(&summary.ids)),
        ("sends", format!("{} in flight", summary.sends_in_flight)),
        ("timers", summary.timers.to_string()),
        ("effects", summary.effects.to_string()),
        ("bytes", or_blank(&summary.bytes)),
    ]);
    match summary.spans_only_in_archive {
        0 => held,
        spans => format!("{held}\nOld history is only in the archive (spans: {spans})."),
    }
}
