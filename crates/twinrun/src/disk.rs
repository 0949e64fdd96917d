//! `twinrun disk`: what an operator says of keepers that wait because their disks may be copies.

use std::path::PathBuf;

use twinrun_backup::ArchivedHistory;

use crate::backup::{Live, show};
use crate::remote::{Output, Target, as_problem, finish, remark};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    word: Word,
}

#[derive(clap::Subcommand)]
enum Word {
    /// Say that these keepers' disks replace their originals, which will never run again
    #[command(after_help = "\
Each keeper must be running, and be one of the seeds. Erase the originals: if they ran too, there \
would be two clusters that nothing can tell apart. Never use this for a rehearsal, and keep it out \
of scripts that run at boot.")]
    Moved {
        #[arg(required = true, value_name = "KEEPER")]
        keepers: Vec<String>,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        target: Target,
    },
    /// Say that the seeds' disks are copies, and save them as a backup from which to make a new cluster
    #[command(after_help = "\
1. Make a new cluster with `twinrun init`, whose keepers have the same names as the old one's.
2. Start each of its keepers on the copy of its namesake's disk. They wait. The copies must be of \
one instant.
3. Run this with the new cluster's admin token, and with every keeper as a seed. The keepers open \
their copies, and run no handler and send no effect.
4. Stop them, and `twinrun restore BACKUP --copy` into empty data directories.")]
    Copied {
        /// The folder to make
        backup: PathBuf,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        live: Live,
    },
}

/// Ends the process with the status that the outcome calls for.
pub fn run(Args { word }: Args) -> ! {
    std::process::exit(match word {
        Word::Moved { keepers, output, target } => finish(moved(keepers, output, target), output),
        Word::Copied { backup, output, live } => finish(copied(backup, output, live), output),
    })
}

async fn moved(keepers: Vec<String>, output: Output, target: Target) -> anyhow::Result<()> {
    target.access()?.declare_moved(&keepers, target.patience()).await.map_err(as_problem)?;
    let done = format!("{} may start", keepers.join(", "));
    remark(
        "A moved disk may lack commits, so a shard that has two waits for `twinrun recover`, which \
         pauses every service. `twinrun status` shows whether any does.",
    );
    output.show(&serde_json::json!({ "done": done }), || done.clone())
}

async fn copied(backup: PathBuf, output: Output, live: Live) -> anyhow::Result<()> {
    let (access, patience) = (live.target.access()?, live.target.patience());
    let (cluster, opened) = access.declare_copied(patience).await.map_err(as_problem)?;
    // Keepers on copied disks stay away from the archive.
    let history = ArchivedHistory::LeaveOut;
    let summary = live.take_of((cluster, Some(opened)), &backup, history).await?.summary();
    remark(&format!(
        "Stop these keepers, and run `twinrun restore {} --copy` for each, with an empty data \
         directory.",
        backup.display()
    ));
    show(output, &summary)
}
