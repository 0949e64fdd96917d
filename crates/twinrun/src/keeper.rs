//! `twinrun keeper`: one keeper.

use twinrun_archive::{Archiver, Places, Settings};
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
    let (archiver, places) = (Archiver::new(archive)?, Places::in_data_dir(&server.data_dir));
    let is_archiver = archiver.is_some();
    let sidecar = (is_archiver || places.may_have_any()).then(|| Sidecar {
        is_archiver,
        work: Box::new(|node, client| {
            places.serve(&node, client.view().history, archiver.as_ref().map(Archiver::location));
            match archiver {
                Some(archiver) => Box::pin(archiver.run(node, client)),
                None => Box::pin(std::future::pending()),
            }
        }),
    });
    twinrun_server::run(server, sidecar)
}
