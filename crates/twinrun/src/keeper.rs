//! `twinrun keeper`: one keeper.

use twinrun_archive::{Archiver, Settings};
use twinrun_server::Sidecar;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    server: twinrun_server::Args,
    #[command(flatten)]
    archive: Settings,
}

pub fn run(Args { server, archive }: Args) -> anyhow::Result<()> {
    let sidecar = Archiver::new(archive)?.map(|archiver| -> Sidecar {
        Box::new(|node, client| Box::pin(archiver.run(node, client)))
    });
    twinrun_server::run(server, sidecar)
}
