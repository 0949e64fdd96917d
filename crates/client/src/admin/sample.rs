//! Has a build read a sample of stored data, so that no caller is the first to find that it cannot.

use std::collections::VecDeque;

use twinrun_proto::admin::{AdminAnswer, AdminAsk, NodeAsk, ShardAsk};
use twinrun_proto::sample::StoredValue;
use twinrun_proto::{BuildId, NodeId};

use super::faults::RELAY_TIME;
use super::paging::Place;
use super::{Admin, Cursor, Listing, ask};
use crate::calls::Destination;
use crate::{Error, Patience};

impl Admin {
    /// The next page of a sample of every shard's state, sends, timers and effects.
    pub async fn sample(&self, cursor: Cursor) -> Result<Listing<StoredValue>, Error> {
        let open = |answer| match answer {
            AdminAnswer::Sample(page) => Ok(page),
            other => Err(Box::new(other)),
        };
        // A shard chooses the size of its page, and this limit adds no other shard's to it.
        self.walk_shards((cursor, Place::Local), 1, |after, _| ShardAsk::Sample { after }, open)
            .await
    }

    /// Gives `Conflict` if the build cannot read every value of the sample that `is_its_own`.
    /// The first of its `workers` reads, and the others stand in for it.
    pub(super) async fn check_reads_sample(
        &self,
        build: BuildId,
        mut workers: VecDeque<NodeId>,
        is_its_own: impl Fn(&StoredValue) -> bool,
    ) -> Result<(), Error> {
        let mut next = Some(Cursor::default());
        while let Some(cursor) = next {
            let mut page = self.sample(cursor).await?;
            page.items.retain(&is_its_own);
            if let Some(why) = self.have_read(build, &mut workers, &page.items).await? {
                return Err(Error::Conflict(format!("build {build} cannot use {why}")));
            }
            next = page.next;
        }
        Ok(())
    }

    /// Gives the worker's refusal, if it has one. Drops the workers that give no answer.
    async fn have_read(
        &self,
        build: BuildId,
        workers: &mut VecDeque<NodeId>,
        values: &[StoredValue],
    ) -> Result<Option<String>, Error> {
        let client = self.client.with_patience(Patience::yielding(RELAY_TIME));
        while let Some(worker) = workers.front() {
            let question = AdminAsk::Node(*worker, NodeAsk::ReadSample(build, values.to_vec()));
            match ask(&client, Destination::Keeper(self.prompt_keeper().await?), question).await {
                Ok(AdminAnswer::Done) => return Ok(None),
                Err(Error::Conflict(why)) => return Ok(Some(why)),
                _ => workers.pop_front(),
            };
        }
        Err(Error::Unavailable("none of its workers answers, so see their logs".into()))
    }
}
