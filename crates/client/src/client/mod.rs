//! The handle that callers hold.

mod watches;

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, oneshot};
use tokio::task::{JoinHandle, spawn_blocking};
use twinrun_net::Dialer;
use twinrun_proto::disk::TERMS_PER_RECOVERY;
use twinrun_proto::names::check_key;
use twinrun_proto::request::Record;
use twinrun_proto::slots::SlotMap;
use twinrun_proto::view::View;
use twinrun_proto::{BuildId, Entity, Name, NodeId, Seal, Sealed, ShardId};

use self::watches::Watches;
use crate::calls::Destination;
use crate::driver::{Driver, Relay, Running};
use crate::error::unexpected;
use crate::{Answer, Ended, Error, Invocation, Outcome, Patience, Query, Question, State, Topic};

/// How long a finished invocation waits to learn the name of a worker that has just joined.
const NAMING: Patience = Patience::yielding(Duration::from_millis(200));

/// A connection to a cluster. Clones are cheap and share their links.
///
/// Its tasks run on the Tokio runtime that made it, and end with the last clone.
#[derive(Clone)]
pub struct Client {
    shared: Arc<SharedByClones>,
    patience: Patience,
}

struct SharedByClones {
    running: Running,
    watches: Watches,
    entity_types: EntityTypes,
}

/// Of the active build and the one on trial.
type EntityTypes = Mutex<HashMap<BuildId, Vec<Name>>>;

impl Client {
    pub(crate) fn new(running: Running) -> Self {
        let (watches, entity_types) = Default::default();
        let shared = Arc::new(SharedByClones { running, watches, entity_types });
        Self { shared, patience: Patience::default() }
    }

    /// A client with no links, for the simulator. It learns of views only by [`Self::adopt_view`].
    #[doc(hidden)]
    pub fn relayed(view: Arc<View>, relay: Relay, entropy: [u8; 32]) -> Self {
        Self::new(Running::relayed(view, relay, entropy))
    }

    /// A random number. Programs that the simulator runs draw theirs here, so that a seed decides them.
    #[doc(hidden)]
    pub fn draw(&self) -> u64 {
        self.driver().draw()
    }

    /// As [`spawn_blocking`]. A relayed client waits for the work, so that no race decides what follows it.
    #[doc(hidden)]
    pub fn spawn_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        let task = spawn_blocking(work);
        while self.dialer().is_none() && !task.is_finished() {
            std::thread::yield_now();
        }
        task
    }

    /// A clone whose calls try for this long. By default they insist for 10 seconds.
    #[must_use]
    pub fn with_patience(&self, patience: Patience) -> Self {
        Self { patience, ..self.clone() }
    }

    /// Runs a handler, or gives the outcome that its idempotency key already has.
    ///
    /// Dropping the future does not withdraw the invocation.
    pub async fn invoke<R: DeserializeOwned>(
        &self,
        invocation: Invocation,
    ) -> Result<Ended<R>, Error> {
        let shard = self.shard_of(invocation.request().entity());
        self.decode(shard, self.invoke_raw(invocation).await?).await
    }

    pub async fn invoke_raw(&self, invocation: Invocation) -> Result<Outcome, Error> {
        match self.ask(invocation.into()).await? {
            Answer::Concluded(outcome) => Ok(outcome),
            other => Err(unexpected(&other)),
        }
    }

    /// Runs a read-only handler on a state that has every commit which was acknowledged before this
    /// call. [`Ended::Committed`] means that it answered, and has the version that it saw.
    ///
    /// No ending is kept, so a repeat runs the handler again.
    pub async fn query<R: DeserializeOwned>(&self, query: Query) -> Result<Ended<R>, Error> {
        let shard = self.shard_of(query.entity());
        match self.ask(query.into()).await? {
            Answer::Concluded(outcome) => {
                self.decode(shard, outcome).await.map_err(Error::of_query)
            }
            other => Err(unexpected(&other)),
        }
    }

    /// The entity's state, with every commit that was acknowledged before this call.
    /// `None` if it was never written, or is deleted.
    pub async fn get<S: DeserializeOwned>(
        &self,
        entity: &Entity,
    ) -> Result<Option<State<S>>, Error> {
        State::decode_if_any(self.get_raw(entity).await?.as_ref())
    }

    pub async fn get_raw(&self, entity: &Entity) -> Result<Option<Record>, Error> {
        match self.ask(Question::Read(entity.clone())).await? {
            Answer::State(record) => Ok(record),
            other => Err(unexpected(&other)),
        }
    }

    /// The states of up to 1,000 entities as of one instant, in the order given. It shows all or none of
    /// each atomic call, and every commit that was acknowledged before this call.
    ///
    /// Each of them has taken every posting that any of them has made to it.
    pub async fn get_all<S: DeserializeOwned>(
        &self,
        entities: &[Entity],
    ) -> Result<Vec<Option<State<S>>>, Error> {
        let records = self.get_all_raw(entities).await?;
        records.iter().map(|record| State::decode_if_any(record.as_ref())).collect()
    }

    pub async fn get_all_raw(&self, entities: &[Entity]) -> Result<Vec<Option<Record>>, Error> {
        if entities.is_empty() {
            return Ok(Vec::new());
        }
        match self.ask(Question::read_all(entities)?).await? {
            Answer::States(states) => Ok(states.into_iter().map(|state| state.record).collect()),
            other => Err(unexpected(&other)),
        }
    }

    /// How the invocation with this idempotency key ended, without starting anything.
    ///
    /// `None` means "not yet": a request may still be on its way. To make sure, [cancel](Self::cancel).
    pub async fn recall<R: DeserializeOwned>(
        &self,
        entity: &Entity,
        key: &str,
    ) -> Result<Option<Ended<R>>, Error> {
        let Some(outcome) = self.recall_raw(entity, key).await? else { return Ok(None) };
        self.decode(self.shard_of(entity), outcome).await.map(Some)
    }

    pub async fn recall_raw(&self, entity: &Entity, key: &str) -> Result<Option<Outcome>, Error> {
        check_key("idempotency key", key)?;
        match self
            .ask(Question::Recall { entity: entity.clone(), key: key.into(), reach: None })
            .await?
        {
            Answer::Concluded(outcome) => Ok(Some(outcome)),
            Answer::Unused => Ok(None),
            other => Err(unexpected(&other)),
        }
    }

    /// Puts a question at once, and calls `done` with its result. This costs no task.
    ///
    /// `done` runs on one of the client's tasks or inside this call, so it must not block. It is
    /// dropped unused if the last clone of the client is dropped first. If it panics, the panic
    /// is reported as usual, and other calls go on.
    pub fn submit(
        &self,
        question: impl Into<Question>,
        done: impl FnOnce(Result<Answer, Error>) + Send + 'static,
    ) {
        // A panic would otherwise end a link's task or the timer's, which all clones share.
        let done = |result| _ = catch_unwind(AssertUnwindSafe(|| done(result)));
        crate::keys::submit(self.driver(), question.into(), None, self.patience, Box::new(done));
    }

    /// Ends the open calls of this client and its clones as if their time were up, so that a server
    /// which is about to stop can still answer its own callers.
    pub fn expire_calls(&self) {
        self.driver().step(|calls, now| calls.expire_all(now));
    }

    pub async fn ask(&self, question: Question) -> Result<Answer, Error> {
        self.ask_on(question, None).await
    }

    pub(crate) fn ask_on(
        &self,
        question: Question,
        topic: Option<Topic>,
    ) -> impl Future<Output = Result<Answer, Error>> + use<> {
        let (done, result) = oneshot::channel();
        let done = Box::new(|result| _ = done.send(result));
        crate::keys::submit(self.driver(), question, topic, self.patience, done);
        let stopped = |_| Err(Error::Unavailable("the client has stopped".into()));
        async move { result.await.unwrap_or_else(stopped) }
    }

    /// Whether a read of this entity, or a call to a handler that overloads its shard, would end at
    /// once as [`Error::Overloaded`].
    ///
    /// A caller that asks first is spared building and sealing a request that would not be sent.
    pub fn would_refuse(&self, entity: &Entity) -> bool {
        let (driver, shard) = (self.driver(), self.shard_of(entity));
        driver.inspect(|calls| calls.would_refuse(shard, || driver.now()))
    }

    /// The calls of this client and its clones that have not ended.
    pub fn open_calls(&self) -> usize {
        self.driver().inspect(|calls| calls.open_calls())
    }

    /// The newest picture of the cluster that any keeper has sent.
    pub fn view(&self) -> Arc<View> {
        self.driver().inspect(|calls| calls.view().clone())
    }

    /// The newest map that came under a keeper's seal. A new client may have to ask for one.
    pub(crate) async fn sealed_slots(&self) -> Result<Sealed<SlotMap>, Error> {
        let held = || self.driver().inspect(|calls| calls.sealed_slots());
        if held().is_none() {
            self.ask(Question::View(Destination::Leader(ShardId(0)))).await?;
        }
        held().ok_or_else(|| Error::Unavailable("no keeper has shown this cluster's view".into()))
    }

    /// For a keeper's own client, whose first view may name only keepers that have since left.
    pub fn adopt_view(&self, view: &Arc<View>, seal: Seal) {
        self.driver().step(|calls, now| _ = calls.adopt(now, view, seal));
    }

    /// The keeper that was last heard to lead `shard`.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.driver().inspect(|calls| calls.leader(shard))
    }

    /// Whether the link to this keeper was last seen to fail.
    pub(crate) fn is_cut_off_from(&self, keeper: NodeId) -> bool {
        self.driver().inspect(|calls| calls.has_failed(keeper))
    }

    /// Whether a forced recovery may ever have lost commits of a shard that has just answered.
    pub(crate) async fn was_recovered(&self, shard: ShardId) -> Result<bool, Error> {
        // Keepers announce each new leader. This has one repeated that the client has given up on.
        self.ask(Question::View(Destination::Leader(shard))).await?;
        let term = self.driver().inspect(|calls| calls.term(shard));
        let term =
            term.ok_or_else(|| Error::Unavailable(format!("shard {shard} has no leader")))?;
        Ok(term >= TERMS_PER_RECOVERY)
    }

    pub(crate) fn shard_of(&self, entity: &Entity) -> ShardId {
        self.driver().inspect(|calls| calls.view().shard_of(entity))
    }

    pub(crate) fn watches(&self) -> &Watches {
        &self.shared.watches
    }

    pub(crate) fn entity_types(&self) -> &EntityTypes {
        &self.shared.entity_types
    }

    pub fn patience(&self) -> Patience {
        self.patience
    }

    pub(crate) fn dialer(&self) -> Option<&Dialer> {
        self.driver().dialer()
    }

    pub(crate) fn driver(&self) -> &Arc<Driver> {
        &self.shared.running.0
    }

    pub(crate) async fn decode<R: DeserializeOwned>(
        &self,
        shard: ShardId,
        outcome: Outcome,
    ) -> Result<Ended<R>, Error> {
        self.learn_names(shard, &outcome).await;
        outcome.decode(&self.view())
    }

    /// The outcome stands whether or not its workers can be named.
    pub(crate) async fn learn_names(&self, shard: ShardId, outcome: &Outcome) {
        let view = self.view();
        if !outcome.workers().all(|worker| view.nodes.contains_key(&worker)) {
            let asker = self.with_patience(NAMING);
            _ = asker.ask_on(Question::View(Destination::Leader(shard)), None).await;
        }
    }
}
