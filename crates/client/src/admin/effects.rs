//! Effects in doubt, and parked sends.

use std::mem::discriminant;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::{try_join, try_join_all};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use twinrun_proto::admin::{AdminAnswer, EffectInfo, EffectState, Page, ShardAsk};
use twinrun_proto::effect::{BY_RESTORE, ClaimReport, EffectKey, Settlement};
use twinrun_proto::lists::{List, ListAsk};
use twinrun_proto::view::View;
use twinrun_proto::{Entity, Name, ShardId};

use super::{Admin, Cursor, Listing, PAGE_ITEMS, Tallies, free_text, rfc3339, wall_clock};
use crate::Error;
use crate::error::unexpected;

#[derive(Clone, Debug, Serialize)]
pub struct EffectReport {
    pub key: String,
    pub entity: Entity,
    /// `None` if a send invoked the handler that issued it.
    pub idempotency_key: Option<Name>,
    pub state: EffectState,
    pub service: Name,
    pub inline: bool,
    pub issued: String,
    pub claimed_by: Option<String>,
    /// Why it is in this state.
    pub detail: String,
    pub memo: Box<RawValue>,
    /// In the service's own encoding. Lists leave it empty.
    #[serde(skip)]
    pub request: Bytes,
    pub settlement: Option<SettlementReport>,
    /// The one that `settlement` has replaced, when the effect was closed. Lists leave it out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_settlement: Option<SettlementReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SettlementReport {
    pub performed: bool,
    pub by: String,
    pub note: String,
    pub at: String,
}

/// What an operator has found out about an effect.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Decision {
    pub performed: bool,
    #[serde(default)]
    pub note: String,
    /// Who decided. It is kept with the effect, and not verified.
    #[serde(default)]
    pub by: String,
    /// Closes an effect that is already settled, and runs no handler. That takes a conflict off the
    /// list, or frees an orphan's entity and calls off its repair. Correct the entity by hand.
    #[serde(default)]
    pub close: bool,
    /// Checks that the effect can be settled so, and changes nothing.
    #[serde(default)]
    pub dry_run: bool,
}

/// What is unfinished in one shard. Each count stops near [`PAGE_ITEMS`], or when the time is up. It is
/// `None` if neither it nor the last one that ended had then found anything.
#[derive(Clone, Debug)]
pub struct Backlog {
    /// In the order of [`Backlog::STATES`].
    pub effects: Vec<Option<u64>>,
    pub parked_sends: Option<u64>,
}

impl Backlog {
    pub const STATES: [EffectState; 4] =
        [EffectState::Pending, EffectState::Unknown, EffectState::Orphaned, EffectState::Conflict];
}

impl Admin {
    /// Finding no effect in a state takes a look at every effect, so this stops after `patience`. The
    /// next call with the same `tallies` goes on from there.
    pub async fn backlog(
        &self,
        shard: ShardId,
        patience: Duration,
        tallies: &Tallies,
    ) -> Result<Backlog, Error> {
        // An `Instant` cannot lie as far ahead as the longest `Duration`.
        let patience = patience.min(Duration::from_secs(u32::MAX.into()));
        let (hasty, until, limit) = (&self.hasty.admin(), Instant::now() + patience, PAGE_ITEMS);
        let page = |list, after| async move {
            let ask = ShardAsk::Estimate(ListAsk::Page { list, after, limit });
            match hasty.ask_shard(shard, ask).await? {
                AdminAnswer::Effects(page) => Ok(map(page, drop)),
                AdminAnswer::ParkedSends(page) => Ok(map(page, drop)),
                other => Err(unexpected(&other)),
            }
        };
        let effects = Backlog::STATES.map(|state| {
            let ask = move |after| page(List::Effects(state), after);
            tallies.count((shard, Some(discriminant(&state))), until, ask)
        });
        let sends = tallies.count((shard, None), until, |after| page(List::ParkedSends, after));
        let (effects, parked_sends) = try_join(try_join_all(effects), sends).await?;
        Ok(Backlog { effects, parked_sends })
    }

    pub async fn effects(
        &self,
        state: EffectState,
        cursor: Cursor,
        limit: u32,
    ) -> Result<Listing<EffectReport>, Error> {
        let view = self.view().await?;
        self.list(List::Effects(state), cursor, limit, |answer| match answer {
            AdminAnswer::Effects(page) => Ok(map(page, |info| EffectReport::new(info, &view))),
            other => Err(other.into()),
        })
        .await
    }

    /// Fails while the books lack an effect that a replaced cluster may have sent. Its money could leave
    /// again by any service. Only a restore lists such effects, so none can appear after this check.
    pub(super) async fn check_all_booked(&self) -> Result<(), Error> {
        let is_unbooked =
            |it: &&EffectReport| it.settlement.as_ref().is_some_and(|it| it.by == BY_RESTORE);
        let mut next = Some(Cursor::default());
        while let Some(cursor) = next {
            let page = self.effects(EffectState::Conflict, cursor, PAGE_ITEMS).await?;
            if let Some(EffectReport { key, service, .. }) = page.items.iter().find(is_unbooked) {
                return Err(Error::Conflict(format!(
                    "the books lack effects that the replaced cluster may have sent to {service}, such \
                     as {key}, so that money could go out again by any service; book and close each \
                     one that `twinrun effects list --state conflict` shows"
                )));
            }
            next = page.next;
        }
        Ok(())
    }

    pub async fn effect(&self, key: EffectKey) -> Result<EffectReport, Error> {
        let mut report = match self.ask_about(key, ShardAsk::List(ListAsk::Effect(key))).await? {
            AdminAnswer::Effect(info) => EffectReport::new(info, &self.client.view()),
            other => return Err(unexpected(&other)),
        };
        if report.settlement.is_some() {
            let first =
                match self.ask_about(key, ShardAsk::List(ListAsk::FirstSettlement(key))).await? {
                    AdminAnswer::FirstSettlement(first) => first.map(SettlementReport::new),
                    other => return Err(unexpected(&other)),
                };
            // The effect may have been closed between the two answers.
            report.first_settlement = first.filter(|it| Some(it) != report.settlement.as_ref());
        }
        Ok(report)
    }

    /// Settles an unknown or orphaned effect, which invokes its outcome handler once. Settling
    /// it the same way again succeeds and changes nothing.
    pub async fn settle(&self, key: EffectKey, decision: Decision) -> Result<(), Error> {
        let Decision { performed, note, by, close: closes, dry_run } = decision;
        let (note, by) = (free_text(&note)?, free_text(&by)?);
        let settlement = Settlement { performed, by, note, at: wall_clock() };
        let seal = if closes { settlement.closing_seal_for(key) } else { settlement.seal_for(key) };
        self.ask_about(key, ShardAsk::Settle { key, settlement, seal, closes, dry_run })
            .await
            .map(drop)
    }

    /// Makes an effect that waits to be sent unknown instead. It is then never sent.
    pub async fn withhold(&self, key: EffectKey) -> Result<(), Error> {
        self.ask_about(key, ShardAsk::Withhold(key)).await.map(drop)
    }

    /// For a worker: returns once this report on one of its claims is committed.
    pub async fn report_claim(&self, report: ClaimReport) -> Result<(), Error> {
        self.ask_family(report.key.shard, ShardAsk::Report(report)).await.map(drop)
    }

    async fn ask_about(&self, key: EffectKey, ask: ShardAsk) -> Result<AdminAnswer, Error> {
        self.ask_family(key.shard, ask).await?.ok_or_else(|| {
            Error::NotFound(format!("no effect with the key {key} is open or settled"))
        })
    }
}

impl EffectReport {
    fn new(info: EffectInfo, view: &View) -> Self {
        Self {
            key: info.key.to_string(),
            entity: info.entity,
            idempotency_key: info.idempotency_key,
            state: info.state,
            service: info.service,
            inline: info.inline,
            issued: rfc3339(info.issued),
            claimed_by: info.claimed_by.map(|worker| view.name_of(worker)),
            detail: info.detail,
            memo: shown(&info.memo),
            request: info.request,
            settlement: info.settlement.map(SettlementReport::new),
            first_settlement: None,
        }
    }
}

impl SettlementReport {
    fn new(Settlement { performed, by, note, at }: Settlement) -> Self {
        Self { performed, by, note, at: rfc3339(at) }
    }
}

/// Users' JSON stays text, so that no number is rounded. An item must be listed even if its JSON
/// cannot be read.
pub(super) fn shown(json: &[u8]) -> Box<RawValue> {
    serde_json::from_slice(json).unwrap_or_default()
}

pub(super) fn map<A, B>(page: Page<A>, convert: impl FnMut(A) -> B) -> Page<B> {
    Page {
        items: page.items.into_iter().map(convert).collect(),
        next: page.next,
        owned: page.owned,
    }
}
