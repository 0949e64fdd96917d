//! The active build's handlers. Only its workers know them.

use futures_util::future::select_ok;
use twinrun_proto::BuildId;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, NodeAsk};
use twinrun_proto::catalog::Catalog;
use twinrun_proto::view::Role;

use super::{Admin, ask};
use crate::calls::Destination;
use crate::{Error, Patience};

/// Workers that are asked at once, so that one which is down costs no time.
const AT_ONCE: usize = 3;

impl Admin {
    /// The public handlers of the active build, or `None` if no build is active yet.
    pub async fn catalog(&self) -> Result<Option<Catalog>, Error> {
        let Some(build) = self.view().await?.builds.active else { return Ok(None) };
        self.catalog_of(build).await.map(Some)
    }

    pub(super) async fn catalog_of(&self, build: BuildId) -> Result<Catalog, Error> {
        let (relay, view) = (self.prompt_keeper().await?, self.client.view());
        let workers = view.with_role(Role::Worker).filter(|(_, node)| node.build == Some(build));
        let client = self.client.with_patience(Patience::yielding(super::faults::RELAY_TIME));
        let catalog_of = async |worker| {
            let question = AdminAsk::Node(worker, NodeAsk::Catalog);
            match ask(&client, Destination::Keeper(relay), question).await {
                // A worker may have restarted with another build since it joined.
                Ok(AdminAnswer::Catalog(catalog)) if catalog.build == build => Ok(catalog),
                _ => Err(()),
            }
        };
        for some in workers.map(|(id, _)| id).collect::<Vec<_>>().chunks(AT_ONCE) {
            if let Ok((catalog, _)) =
                select_ok(some.iter().map(|id| Box::pin(catalog_of(*id)))).await
            {
                return Ok(catalog);
            }
        }
        Err(Error::Unavailable(format!("no worker of the build {build} answers")))
    }
}
