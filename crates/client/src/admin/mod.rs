//! An operator's commands, with their paging and fan-out. The HTTP API and the command line both
//! use these, and what they return serializes to the JSON that both show.

mod all_slots;
mod archive;
mod audit;
mod builds;
mod catalog;
mod census;
mod cluster;
mod commits;
mod disks;
mod divergences;
mod effects;
mod entities;
mod entity_types;
mod faults;
mod feed;
mod feed_cursor;
mod feed_exported;
mod feed_progress;
mod handover;
mod history;
mod indexes;
#[cfg(test)]
mod known_issues;
mod links;
mod machines;
mod nodes;
mod orders;
mod paging;
mod parts;
mod replicas;
mod retention;
mod sample;
mod sends;
mod services;
mod shards;
mod spans;
mod tallies;
mod zones;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{select_ok, try_join_all};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, LaneAsk, LaneStatus, ShardAsk};
pub use twinrun_proto::commits::Partition;
pub use twinrun_proto::deployment::Deployment;
use twinrun_proto::limits::MESSAGE_BYTES;
use twinrun_proto::lists::List;
use twinrun_proto::names::check_policy_name;
use twinrun_proto::order::Revision;
pub use twinrun_proto::order::ServiceEdit;
pub use twinrun_proto::retention::{Retention, RetentionEdit};
use twinrun_proto::view::{Change, OTHER_SERVICES, Role, ServicePolicy, View};
use twinrun_proto::{Name, NodeId, ShardId, Timestamp, TokenId};

pub use self::archive::{ArchiveReport, KEPT_VERSIONS};
pub use self::audit::{AuditCursor, AuditPage, AuditReport};
pub use self::builds::{BuildList, BuildReport};
pub use self::census::describe_unreadable;
pub use self::cluster::{Cluster, NodeReport, Placement, Recovering, ShardReport, sum_counters};
pub use self::commits::{CommitPage, CommitReport};
pub use self::divergences::{Diff, DivergenceList, DivergenceReport};
pub use self::effects::{Backlog, Decision, EffectReport, SettlementReport};
pub use self::entities::{EntityPage, PAGE_NAMES};
pub use self::faults::{FaultList, FaultOrder, FaultReport, Reach};
pub use self::feed_cursor::FeedCursor;
pub use self::history::{HistoryCursor, Order, Selection};
pub use self::machines::{MachineList, MachineReport};
pub use self::paging::{Cursor, Listing, PAGE_ITEMS, parse_cursor, show_cursor};
pub use self::replicas::ReplicaCount;
pub use self::sends::{SendReport, Signature, TimerReport};
pub use self::services::{PolicyReport, QueueReport, policies, sum_queues};
pub use self::shards::SlotsReport;
pub use self::tallies::Tallies;
use crate::calls::Destination;
use crate::error::unexpected;
use crate::{Answer, Client, Error, Patience, Question};

/// For a question put to many nodes, some of which may be down or paused.
const BRIEFLY: Patience = Patience::yielding(Duration::from_secs(1));

#[derive(Clone)]
pub struct Admin {
    client: Client,
    /// The same client, with the patience of [`BRIEFLY`].
    hasty: Client,
    /// See [`Admin::as_of`].
    issued_at: Option<Revision>,
    /// See [`Admin::on_behalf_of`].
    token: Option<TokenId>,
}

impl Client {
    /// An operator's commands.
    pub fn admin(&self) -> Admin {
        Admin::new(self.clone())
    }
}

impl Admin {
    fn new(client: Client) -> Self {
        Self { hasty: client.with_patience(BRIEFLY), client, issued_at: None, token: None }
    }

    /// The view of whichever keeper answers first, unless the client has seen a newer one.
    pub async fn view(&self) -> Result<Arc<View>, Error> {
        self.prompt_keeper().await?;
        Ok(self.client.view())
    }

    /// A view that has every change that was acknowledged. Any keeper gives its view, however old
    /// and whether or not it still leads, so the revision to wait for comes through the directory's log.
    pub async fn directory_view(&self) -> Result<Arc<View>, Error> {
        let revision = self.current_policies().await?.revision;
        self.client.ask(Question::View(Destination::Leader(ShardId::DIRECTORY))).await?;
        let is_recent = |view: &View| view.added.revisions.latest >= revision;
        self.view_that(is_recent, "no keeper has given the directory's latest view").await
    }

    /// Edits what the cluster knows of an outside service, and returns the result. An edit of a name
    /// that the workers lack is kept, and gives `NotFound`. A pause of `*` is kept too, and gives
    /// `Conflict` if a service still runs by a policy of its own.
    pub async fn set_service(&self, name: &str, edit: ServiceEdit) -> Result<ServicePolicy, Error> {
        check_policy_name(name)?;
        let limits = [edit.max_per_s.flatten(), edit.max_in_flight.flatten()];
        if limits.contains(&Some(0)) {
            return Err(Error::bad_request("a limit is at least 1; pause the service instead"));
        }
        if name == OTHER_SERVICES && limits != [None; 2] {
            return Err(Error::bad_request("a limit is set for one service, by its name"));
        }
        if name == OTHER_SERVICES && edit.deduplicates_for_s.flatten().is_some_and(|it| it > 0) {
            return Err(Error::bad_request(
                "deduplication is declared for one service, by its name",
            ));
        }
        let before = self.client.view().services.get(name).copied().unwrap_or_default();
        // A forced recovery can open a restore's conflicts again, long after the first resumption.
        if edit.paused == Some(false) && self.client.view().beginning.is_backup() {
            self.check_all_booked().await?;
        }
        let is_checked = name != OTHER_SERVICES && services::may_be_misspelt(&edit, before);
        let policies = self.order(Change::EditService(name.into(), edit)).await?;
        if is_checked {
            self.check_changed_name(("service", name), |catalog| &catalog.services).await?;
        }
        if name == OTHER_SERVICES && edit.paused == Some(true) {
            services::check_all_paused(&policies.services)?;
        }
        Ok(policies.services.get(name).copied().unwrap_or_default())
    }

    /// The status of each lane of one keeper, if it answers promptly.
    pub async fn lanes_of(&self, keeper: NodeId) -> Vec<LaneStatus> {
        self.lanes_if_allowed(keeper).await.unwrap_or_default()
    }

    /// A keeper that refuses the token must not be taken for one that is down.
    async fn lanes_if_allowed(&self, keeper: NodeId) -> Result<Vec<LaneStatus>, Error> {
        let answers = match self.ask_lanes(keeper, LaneAsk::Status).await {
            Err(error @ Error::Forbidden(_)) => return Err(error),
            answers => answers.unwrap_or_default(),
        };
        let statuses = answers.into_iter().filter_map(|answer| match answer {
            AdminAnswer::Status(status) => Some(status),
            _ => None,
        });
        Ok(statuses.collect())
    }

    async fn ask_lanes(
        &self,
        keeper: NodeId,
        question: LaneAsk,
    ) -> Result<Vec<AdminAnswer>, Error> {
        match ask(&self.hasty, Destination::Keeper(keeper), AdminAsk::Lane(question)).await? {
            AdminAnswer::Parts(parts) => Ok(parts),
            other => Err(unexpected(&other)),
        }
    }

    /// Fails unless every shard gives data. Questions that a backup needs are answered even by disks that
    /// may have been replaced, so whoever puts them for another purpose calls this first.
    pub async fn await_current_data(&self) -> Result<(), Error> {
        let ask = |shard| self.ask_shard(shard, List::Timers.page(Default::default(), 1));
        try_join_all(self.client.view().slots.shards().map(ask)).await.map(drop)
    }

    pub async fn ask_shard(
        &self,
        shard: ShardId,
        question: ShardAsk,
    ) -> Result<AdminAnswer, Error> {
        self.ask(Destination::Leader(shard), AdminAsk::Shard(shard, question)).await
    }

    pub async fn ask(&self, to: Destination, question: AdminAsk) -> Result<AdminAnswer, Error> {
        let Some(token) = self.token else { return ask(&self.client, to, question).await };
        answer_to(&self.client, Question::AdminFor(to, Box::new((question, token)))).await
    }

    /// A keeper that has just answered, and so is neither down nor paused.
    async fn prompt_keeper(&self) -> Result<NodeId, Error> {
        let view = self.client.view();
        // The first answer ends the wait, so silent keepers cost time only while all are silent.
        let wait = self.client.patience().wait.max(BRIEFLY.wait);
        let client = self.client.with_patience(Patience::yielding(wait));
        let pings = view.with_role(Role::Keeper).map(|(keeper, _)| {
            let ping = client.ask(Question::View(Destination::Keeper(keeper)));
            Box::pin(async move { ping.await.map(|_| keeper) })
        });
        Ok(select_ok(pings).await?.0)
    }
}

async fn ask(client: &Client, to: Destination, ask: AdminAsk) -> Result<AdminAnswer, Error> {
    answer_to(client, Question::Admin(to, Box::new(ask))).await
}

async fn answer_to(client: &Client, question: Question) -> Result<AdminAnswer, Error> {
    match client.ask(question).await? {
        Answer::Admin(answer) => match *answer {
            AdminAnswer::NotFound(message) => Err(Error::NotFound(message)),
            AdminAnswer::Refused(message) => Err(Error::Conflict(message)),
            AdminAnswer::Overloaded => Err(Error::Overloaded),
            answer => Ok(answer),
        },
        other => Err(unexpected(&other)),
    }
}

/// An operator's own words, as the cluster may store them. Any reader can see those, so a token that was
/// pasted among them is left out.
fn free_text(text: &str) -> Result<String, Error> {
    if text.len() > MESSAGE_BYTES {
        return Err(Error::bad_request(format!(
            "`note` and `by` may each have {MESSAGE_BYTES} bytes"
        )));
    }
    Ok(twinrun_proto::token::redact(text))
}

/// Sorts worker-10 after worker-9.
fn natural(name: &Name) -> (usize, Name) {
    (name.len(), name.clone())
}

pub fn wall_clock() -> Timestamp {
    Timestamp(jiff::Timestamp::now().as_microsecond().unsigned_abs())
}

pub fn parse_rfc3339(text: &str) -> Result<Timestamp, Error> {
    let time = text.parse::<jiff::Timestamp>();
    let time = time.map_err(|_| Error::bad_request("a time is written as 2027-01-31T09:30:00Z"))?;
    // Commits have whole microseconds, so rounding up leaves the same ones before this time.
    let micros = time.as_microsecond() + i64::from(time.subsec_nanosecond() % 1000 > 0);
    Ok(Timestamp(micros.try_into().unwrap_or(0)))
}

/// A time as RFC 3339 text.
pub fn rfc3339(at: Timestamp) -> String {
    let micros = i64::try_from(at.0).unwrap_or(i64::MAX);
    jiff::Timestamp::from_microsecond(micros).unwrap_or(jiff::Timestamp::MAX).to_string()
}

/// The word by which JSON knows a plain enum's value, such as `quarantined`.
pub fn word(value: &impl serde::Serialize) -> String {
    serde_json::to_value(value).and_then(serde_json::from_value).unwrap_or_default()
}
