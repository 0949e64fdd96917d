//! Tells an entity of a misspelt type from one that is merely empty.
//!
//! Only workers know the types. They are asked once for each build, and only after nothing was found,
//! so what is stored under a type that a build has dropped stays readable.

use std::collections::hash_map::Entry;
use std::time::Duration;

use twinrun_proto::Entity;
use twinrun_proto::outcome::Refusal;

use super::Admin;
use crate::Error;

/// Reads and cancellations must go on while no worker answers.
const ASKING_TIME: Duration = Duration::from_secs(1);

impl Admin {
    /// Fails only if the entity's type is known not to exist.
    pub async fn check_type(&self, entity: &Entity) -> Result<(), Error> {
        let knows_a_build = self.client.view().builds.active.is_some();
        if knows_a_build && !matches!(self.ask_about_type(entity, ASKING_TIME).await, Some(Err(_)))
        {
            return Ok(());
        }
        // A client hears of a new view only when a shard moves, so its own may lack the newest build, or
        // any.
        match tokio::time::timeout(ASKING_TIME, self.directory_view()).await {
            Ok(Ok(_)) => self.ask_about_type(entity, ASKING_TIME).await.unwrap_or(Ok(())),
            _ => Ok(()),
        }
    }

    /// The same, for a type by itself.
    pub async fn check_type_name(&self, kind: &str) -> Result<(), Error> {
        self.check_type(&Entity::new(kind, "any")?).await
    }

    /// Succeeds only if the entity's type is known to exist.
    pub(crate) async fn prove_type(&self, entity: &Entity, wait: Duration) -> Result<(), Error> {
        let search = async {
            let verdict = self.ask_about_type(entity, ASKING_TIME.min(wait / 2)).await;
            if verdict == Some(Ok(())) {
                return Ok(verdict);
            }
            match self.client.get_raw(entity).await {
                // A token that is limited to some handlers reads no state.
                Ok(None) | Err(Error::Forbidden(_)) => {}
                read => return read.map(|_| Some(Ok(()))),
            }
            // A client hears of a new view only when a shard moves, so its own may lack the newest build, or
            // any. Only the directory's view is recent enough for a refusal.
            self.view().await?;
            let mut verdict = self.ask_about_type(entity, wait).await;
            if let Some(Err(_)) = verdict {
                self.directory_view().await?;
                verdict = self.ask_about_type(entity, wait).await;
            }
            Ok::<_, Error>(verdict)
        };
        let verdict = tokio::time::timeout(wait, search).await.unwrap_or(Ok(None))?;
        verdict.unwrap_or_else(|| {
            Err(Error::Unavailable("the entity has no state, and no worker answers".into()))
        })
    }

    /// `None` if no worker says in time.
    async fn ask_about_type(&self, entity: &Entity, wait: Duration) -> Option<Result<(), Error>> {
        let view = self.client.view();
        let builds = [Some(view.builds.active?), view.builds.trial.map(|trial| trial.build)];
        let verdict = async {
            let mut known = self.client.entity_types().lock().await;
            known.retain(|build, _| builds.contains(&Some(*build)));
            for build in builds.into_iter().flatten() {
                let types = match known.entry(build) {
                    Entry::Occupied(types) => types.into_mut(),
                    Entry::Vacant(it) => it.insert(self.catalog_of(build).await.ok()?.entity_types),
                };
                if types.iter().any(|kind| **kind == *entity.kind()) {
                    return Some(Ok(()));
                }
            }
            let message = format!("there is no entity type {:?}", entity.kind());
            Some(Err(Error::Refused { why: Refusal::UnknownType, message }))
        };
        tokio::time::timeout(wait, verdict).await.ok()?
    }
}
