//! Shards and their slots.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::time::Instant;
use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::effect::{EffectKey, Token};
use twinrun_proto::slots::{Slot, SlotRange, Split};
use twinrun_proto::view::{Change, View};
use twinrun_proto::{Incarnation, NodeId, ShardId};

use super::Admin;
use crate::calls::Destination;
use crate::error::unexpected;
use crate::{Error, Question};

const SPLIT_POLL: Duration = Duration::from_millis(50);
pub(super) const SPLITTING: &str = "a shard is splitting";

#[derive(Clone, Debug, Serialize)]
pub struct SlotsReport {
    pub shard: ShardId,
    /// As in `3:0-32767`: the shard that the cluster was founded with, and a range of its slots.
    pub slots: String,
    pub keepers: Vec<String>,
    pub splitting_into: Option<ShardId>,
}

impl Admin {
    pub async fn shards(&self) -> Result<Vec<SlotsReport>, Error> {
        let view = self.directory_view().await?;
        let report = |shard| {
            Some(SlotsReport {
                shard,
                slots: view.slots.range_of(shard)?.to_string(),
                keepers: view.replicas(shard).map(|it| view.name_of(it)).collect(),
                splitting_into: view.split().filter(|it| it.parent == shard).map(|it| it.child),
            })
        };
        Ok(view.slots.shards().filter_map(report).collect())
    }

    /// Asks a root and the shards that descend from it, until one has what is asked about. A report
    /// goes to them all, as none says whether it had a use for it.
    pub(super) async fn ask_family(
        &self,
        root: ShardId,
        ask: ShardAsk,
    ) -> Result<Option<AdminAnswer>, Error> {
        let is_for_all = matches!(ask, ShardAsk::Report(_));
        self.walk_family(root, ask, |answer| Some(answer).filter(|_| !is_for_all)).await
    }

    /// For a worker process that takes no more claims: those that it has open in a root's family.
    pub async fn claims_of(
        &self,
        root: ShardId,
        (worker, process): (NodeId, Incarnation),
    ) -> Result<Vec<(Token, EffectKey)>, Error> {
        let (ask, mut claims) = (ShardAsk::Claims(worker, process), Vec::new());
        // An answer waits for a proof of all that was proposed before it, which only the next one shows.
        for _ in 0..2 {
            claims.clear();
            let gather = |answer| match answer {
                AdminAnswer::Claims(sealed) => match sealed.open() {
                    Some(open) => {
                        claims.extend(open);
                        None
                    }
                    None => Some(Error::Unavailable("an answer was damaged".into())),
                },
                other => Some(unexpected(&other)),
            };
            self.walk_family(root, ask.clone(), gather).await?.map_or(Ok(()), Err)?;
        }
        Ok(claims)
    }

    /// Goes on until `conclude` makes something of an answer. Rows only move to shards with higher
    /// numbers, so a split meanwhile cannot hide one.
    async fn walk_family<T>(
        &self,
        root: ShardId,
        ask: ShardAsk,
        mut conclude: impl FnMut(AdminAnswer) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        let (mut view, mut asked) = (self.client.view(), None);
        while let Some(shard) = view.slots.family(root).filter(|it| Some(*it) > asked).min() {
            match self.ask_shard(shard, ask.clone()).await.map(&mut conclude) {
                Err(Error::NotFound(_)) | Ok(None) => {}
                conclusion => return conclusion,
            }
            // A shard never gains slots, so it had at least these when it answered.
            view = match self.ask_shard(shard, ShardAsk::Slots).await? {
                AdminAnswer::Slots(owned) => self.view_with_splits(shard, owned).await?,
                other => return Err(unexpected(&other)),
            };
            asked = Some(shard);
        }
        Ok(None)
    }

    /// A view that shows where the rows have gone that a shard with only these slots no longer has.
    pub(super) async fn view_with_splits(
        &self,
        shard: ShardId,
        owned: Option<SlotRange>,
    ) -> Result<Arc<View>, Error> {
        let Some(owned) = owned else { return Ok(self.client.view()) };
        self.view_that(
            |view| view.slots.range_of(shard).is_some_and(|it| it.last <= owned.last),
            SPLITTING,
        )
        .await
    }

    /// Waits for a later view, which keepers send to their clients as they learn of it.
    pub(super) async fn view_that(
        &self,
        is_recent: impl Fn(&View) -> bool,
        otherwise: &str,
    ) -> Result<Arc<View>, Error> {
        let began = Instant::now();
        loop {
            let view = self.client.view();
            if is_recent(&view) {
                return Ok(view);
            } else if began.elapsed() >= self.client.patience().wait {
                return Err(Error::Unavailable(otherwise.into()));
            }
            _ = self.hasty.ask(Question::View(Destination::Leader(ShardId::DIRECTORY))).await;
            if !is_recent(&self.client.view()) {
                tokio::time::sleep(SPLIT_POLL).await;
            }
        }
    }

    pub async fn slots_of(&self, shard: ShardId) -> Result<SlotRange, Error> {
        let range = self.directory_view().await?.slots.range_of(shard);
        range.ok_or_else(|| Error::NotFound(format!("there is no shard {shard}")))
    }

    /// Starts to give a shard's slots from `offset` on to a new shard, and returns the first of them.
    /// A repeat does nothing, whether that split is under way or has ended.
    pub async fn split(&self, shard: ShardId, offset: u16) -> Result<Slot, Error> {
        let root = self.slots_of(shard).await?.root;
        self.change(Change::Split { shard, offset }).await?;
        Ok(Slot { root, offset })
    }

    /// Waits until a split has given this slot of `parent` to a new shard, and returns that shard.
    pub async fn await_split(&self, parent: ShardId, slot: Slot) -> Result<ShardId, Error> {
        loop {
            let view = self.directory_view().await?;
            if view.slots.owner(slot) != parent {
                return Ok(view.slots.owner(slot));
            }
            if view.split().is_none_or(|split| split.parent != parent) {
                return Err(Error::Conflict(format!("the split of shard {parent} was cancelled")));
            }
            tokio::time::sleep(SPLIT_POLL).await;
        }
    }

    /// Calls off the split that is under way, and returns it. Fails if its child has started.
    pub async fn cancel_split(&self) -> Result<Split, Error> {
        let split = self.directory_view().await?.split();
        let split = split.ok_or_else(|| Error::NotFound("no split is under way".into()))?;
        self.change(Change::CancelSplit(split)).await?;
        loop {
            let view = self.directory_view().await?;
            let is_under_way = view.split() == Some(split);
            if is_under_way && view.splitting.cancellation().is_some() {
                tokio::time::sleep(SPLIT_POLL).await;
            } else if is_under_way || view.slots.next_shard() > split.child {
                let why = format!(
                    "it is too late: shard {} has started the new shard, or has been through a forced recovery and cannot rule that out",
                    split.parent
                );
                return Err(Error::Conflict(why));
            } else {
                return Ok(split);
            }
        }
    }
}

#[tokio::test]
async fn a_view_may_be_awaited_with_endless_patience() {
    use twinrun_net::{Authority, Dialer};
    use twinrun_proto::view::{Node, Role, Shape};

    let keeper = |n| Node {
        name: format!("keeper-{n}").into(),
        machine: format!("machine-{n}").into(),
        role: Role::Keeper,
        address: String::new(),
        zone: None,
        build: None,
        versions: Default::default(),
    };
    let view = View::founding(Shape { copies: 3, shards: 1 }, (0..3).map(keeper).collect());
    let dialer = Dialer::client(Authority::found().unwrap().certificate(), "token").unwrap();
    let client = crate::Client::from_view(Arc::new(view), dialer)
        .with_patience(crate::Patience::insisting(Duration::MAX));
    assert!(client.admin().view_that(|_| true, "too old").await.is_ok());
}
