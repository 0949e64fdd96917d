//! `twinrun keeper`: one keeper.

use std::sync::Arc;

use twinrun_archive::{Archiver, Places, Settings, find_objection};
use twinrun_server::{FindUse, Sidecar};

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
    let find_use = archiver.as_ref().map(|archiver| -> FindUse {
        let location = archiver.location().clone();
        Arc::new(move |filling, holds| Box::pin(find_objection(location.clone(), filling, holds)))
    });
    let sidecar = (archiver.is_some() || places.may_have_any()).then(|| Sidecar {
        find_use,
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
