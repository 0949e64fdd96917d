//! Makes an operator's change to the view, and waits until the cluster acts on it.

use std::time::Duration;

use futures_util::future::{join, join_all};
use tokio::time::{sleep, timeout};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, ShardAsk};
use twinrun_proto::order::{Order, Policies, Revision};
use twinrun_proto::view::{Change, Node, Role};
use twinrun_proto::{NodeId, Sealed, ShardId};

use super::Admin;
use crate::calls::Destination;
use crate::error::unexpected;
use crate::{Error, Question};

const DIRECTORY: Destination = Destination::Leader(ShardId::DIRECTORY);
/// How long a change waits for keepers that answer, but have not heard of it.
const SPREAD_TIME: Duration = Duration::from_secs(2);
const SPREAD_POLL: Duration = Duration::from_millis(10);

impl Admin {
    /// The policies after every change that the directory has committed, and their revision.
    pub async fn current_policies(&self) -> Result<Policies, Error> {
        self.ask_directory(Change::Nothing).await
    }

    /// Its changes are refused if their subjects have changed after this revision. Otherwise each
    /// change reads the revision for itself, which is right only in the operator's own process.
    #[must_use]
    pub fn as_of(self, revision: Revision) -> Self {
        Self { issued_at: Some(revision), ..self }
    }

    /// Returns once the directory has committed the change, and every keeper that answers has it.
    /// A change of policy is also in every shard's log by then, so no leader can act on the old one.
    pub async fn change(&self, change: Change) -> Result<(), Error> {
        self.order(change).await.map(drop)
    }

    /// As [`Self::change`], and returns the policies that result.
    pub(super) async fn order(&self, change: Change) -> Result<Policies, Error> {
        let issued_at = match self.issued_at {
            Some(revision) => revision,
            None => self.current_policies().await?.revision,
        };
        let is_of_policy = change.is_of_policy();
        let history = self.client.view().history;
        let order = Box::new(Sealed::new(Order { change, history, issued_at }));
        let policies = self.ask_directory(Change::Order(order)).await?;
        let logged =
            async { if is_of_policy { self.log_in_shards(&policies).await } else { Ok(()) } };
        join(logged, self.await_spread()).await.0?;
        Ok(policies)
    }

    /// Has every shard log [`Change::NoteLoss`]. A forced recovery needs this before its search.
    pub async fn note_loss(&self) -> Result<(), Error> {
        self.change(Change::NoteLoss).await?;
        // A shard may have given a recovered directory back an order that a fast clock had dated.
        let view = self.directory_view().await?;
        match view.are_all_services_paused() && view.is_guarded_against_loss() {
            true => Ok(()),
            false => Err(Error::Unavailable("another order has undone the hold meanwhile".into())),
        }
    }

    /// Lists a node, which must be the one whose certificate this client has.
    pub async fn join(&self, node: Node) -> Result<(), Error> {
        self.ask(DIRECTORY, AdminAsk::Directory(Change::Join(node))).await?;
        self.await_spread().await;
        Ok(())
    }

    async fn ask_directory(&self, change: Change) -> Result<Policies, Error> {
        match self.ask(DIRECTORY, AdminAsk::Directory(change)).await? {
            AdminAnswer::Policies(sealed) => sealed.open().ok_or_else(|| {
                Error::Unavailable("the directory's answer was damaged on its way".into())
            }),
            other => Err(unexpected(&other)),
        }
    }

    pub(super) async fn log_in_shards(&self, policies: &Policies) -> Result<(), Error> {
        let log = |shard| async move { Ok(((), self.log_in_shard(shard, policies).await?)) };
        self.in_every_shard(log).await.map(drop)
    }

    /// `log` gives a shard's answer, and how many shards that one knows of.
    ///
    /// A shard that has handed slots over names their new owner, so no split hides a shard. Each
    /// round asks all its shards, so that one that is down keeps a pause from no other.
    pub(super) async fn in_every_shard<T, F: Future<Output = Result<(T, u16), Error>>>(
        &self,
        log: impl Fn(ShardId) -> F,
    ) -> Result<Vec<T>, Error> {
        let (mut shards, mut answers) = (0..self.client.view().slots.count(), Vec::new());
        while !shards.is_empty() {
            answers.extend(join_all(shards.clone().map(ShardId).map(&log)).await);
            let known =
                answers.iter().flatten().map(|(_, known)| *known).fold(shards.end, u16::max);
            shards = shards.end..known;
        }
        answers.into_iter().map(|answer| Ok(answer?.0)).collect()
    }

    /// Returns how many shards this one knows of.
    async fn log_in_shard(&self, shard: ShardId, policies: &Policies) -> Result<u16, Error> {
        let unconfirmed = |why: &dyn std::fmt::Display| {
            Error::Unavailable(format!(
                "the change is made, but shard {shard} may still act on the old policy ({why}): \
                 repeat the command until it succeeds"
            ))
        };
        if !self.client.view().placement.contains_key(&shard) {
            self.directory_view().await.map_err(|error| unconfirmed(&error))?;
        }
        let log = ShardAsk::LogPolicies(Sealed::new(policies.clone()));
        match self.ask_shard(shard, log).await.map_err(|error| unconfirmed(&error))? {
            AdminAnswer::PoliciesLogged { revision, shards } => {
                // Later policies include this change, unless the directory has lost them.
                if revision > policies.revision
                    && revision > self.current_policies().await?.revision
                {
                    return Err(unconfirmed(&"it has a policy that the directory has lost"));
                }
                Ok(shards)
            }
            other => Err(unexpected(&other)),
        }
    }

    /// So that the caller reads its own change. The change stands even if this fails.
    async fn await_spread(&self) {
        _ = self.hasty.ask(Question::View(DIRECTORY)).await;
        let view = self.client.view();
        let keepers = view.with_role(Role::Keeper);
        let spread = join_all(keepers.map(|(keeper, _)| self.await_view(keeper, view.version)));
        _ = timeout(SPREAD_TIME, spread).await;
    }

    async fn await_view(&self, keeper: NodeId, version: u64) {
        while self.lanes_of(keeper).await.iter().any(|lane| lane.view_version < version) {
            sleep(SPREAD_POLL).await;
        }
    }
}
