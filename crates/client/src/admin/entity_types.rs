//! Tells an entity of a misspelt type from one that is merely empty.
//!
//! Only workers know the types. They are asked once for each build, and only after nothing was found,
//! so what is stored under a type that a build has dropped stays readable.

use std::collections::hash_map::{Entry, HashMap};
use std::time::Duration;

use tokio::sync::Mutex;
use twinrun_proto::outcome::Refusal;
use twinrun_proto::{BuildId, Entity, Name};

use super::Admin;
use crate::Error;

/// Reads and cancellations must go on while no worker answers.
const ASKING_TIME: Duration = Duration::from_secs(1);

/// Of the active build and the one on trial.
#[derive(Default)]
pub(crate) struct EntityTypes(Mutex<HashMap<BuildId, Vec<Name>>>);

impl Admin {
    /// Fails only if the entity's type is known not to exist.
    pub async fn check_type(&self, entity: &Entity) -> Result<(), Error> {
        let view = self.client.view();
        let Some(active) = view.builds.active else { return Ok(()) };
        let builds = [Some(active), view.builds.trial.map(|trial| trial.build)];
        let is_listed = async {
            let mut known = self.client.entity_types().0.lock().await;
            known.retain(|build, _| builds.contains(&Some(*build)));
            for build in builds.into_iter().flatten() {
                let types = match known.entry(build) {
                    Entry::Occupied(types) => types.into_mut(),
                    Entry::Vacant(it) => it.insert(self.catalog_of(build).await.ok()?.entity_types),
                };
                if types.iter().any(|kind| **kind == *entity.kind()) {
                    return Some(true);
                }
            }
            Some(false)
        };
        if tokio::time::timeout(ASKING_TIME, is_listed).await == Ok(Some(false)) {
            let message = format!("there is no entity type {:?}", entity.kind());
            return Err(Error::Refused { why: Refusal::UnknownType, message });
        }
        Ok(())
    }
}
