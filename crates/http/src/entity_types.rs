//! Tells an entity of a misspelt type from one that is merely empty.
//!
//! Only workers know the types. They are asked once for each build, and only after a read has found
//! nothing, so what is stored under a type that a build has dropped stays readable.

use std::time::Duration;

use tokio::sync::Mutex;
use twinrun_client::Client;
use twinrun_proto::{BuildId, Entity, Name};

use crate::{Code, Problem};

/// Reads must go on while no worker answers.
const ASKING_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct EntityTypes(Mutex<Option<(BuildId, Vec<Name>)>>);

impl EntityTypes {
    /// Fails only if the entity's type is known not to exist.
    pub async fn check(&self, client: &Client, entity: &Entity) -> Result<(), Problem> {
        let view = client.view();
        // A build on trial may bring types of its own.
        let (Some(active), None) = (view.builds.active, view.builds.trial) else { return Ok(()) };
        let is_listed = async {
            let mut known = self.0.lock().await;
            if known.as_ref().is_none_or(|(build, _)| *build != active) {
                let catalog = client.admin().catalog().await.ok()??;
                *known = Some((catalog.build, catalog.entity_types));
            }
            Some(known.as_ref()?.1.iter().any(|kind| **kind == *entity.kind()))
        };
        if tokio::time::timeout(ASKING_TIME, is_listed).await == Ok(Some(false)) {
            let why = format!("there is no entity type {:?}", entity.kind());
            return Err(Problem::new(Code::UnknownType, why));
        }
        Ok(())
    }

    /// Passes on the result of a read, unless it found nothing because there is no such type.
    pub async fn explain<T>(
        &self,
        client: &Client,
        entity: &Entity,
        read: Result<T, Problem>,
    ) -> Result<T, Problem> {
        if read.as_ref().is_err_and(|problem| problem.code == Code::NotFound) {
            // Boxed, so that it does not enlarge the future of every request.
            Box::pin(self.check(client, entity)).await?;
        }
        read
    }
}
