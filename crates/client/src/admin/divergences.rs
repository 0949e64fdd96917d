//! Reports of copies that disagreed. Each keeper keeps its own, so every keeper is asked.

use std::cmp::Reverse;

use futures_util::future::join_all;
use serde::Serialize;
use twinrun_proto::admin::{AdminAnswer, LaneAsk};
use twinrun_proto::difference::Difference;
use twinrun_proto::divergence::{Cause, Divergence, DivergenceId};
use twinrun_proto::view::{Role, View};
use twinrun_proto::{Entity, Name};

use super::{Admin, rfc3339};
use crate::Error;

#[derive(Clone, Debug, Serialize)]
pub struct DivergenceList {
    /// Newest first.
    pub divergences: Vec<DivergenceReport>,
    /// Keepers whose reports are missing.
    pub unreachable: Vec<Name>,
}

#[derive(Clone, Debug, Serialize)]
pub struct DivergenceReport {
    pub id: String,
    pub at: String,
    pub entity: Entity,
    pub handler: Name,
    pub idempotency_key: Option<Name>,
    pub build: String,
    pub crew: Vec<String>,
    /// The first field in which the copies' outcomes differ.
    pub field: Option<Diff>,
    /// The first runtime call in which replays differ.
    pub call: Option<Diff>,
    pub cause: &'static str,
    /// The worker or keeper that was found to be at fault.
    pub blamed: Option<String>,
    pub finding: String,
    pub advice: &'static str,
    /// Later divergences of this handler that were not examined one by one.
    pub similar: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Diff {
    pub place: String,
    pub values: Vec<Side>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Side {
    pub worker: String,
    pub value: String,
}

impl Admin {
    /// The newest `limit` reports.
    pub async fn divergences(&self, limit: usize) -> Result<DivergenceList, Error> {
        let (answers, unreachable) = self.ask_every_keeper(LaneAsk::Divergences).await?;
        let mut all = Vec::new();
        for answer in answers {
            if let AdminAnswer::Divergences(reports) = answer {
                all.extend(reports);
            }
        }
        all.sort_by_key(|divergence| Reverse(divergence.at));
        let view = self.client.view();
        let reports = all.iter().take(limit).map(|it| DivergenceReport::new(it, &view));
        Ok(DivergenceList { divergences: reports.collect(), unreachable })
    }

    /// One report, both in words and whole, with what it takes to replay it.
    pub async fn divergence(
        &self,
        id: DivergenceId,
    ) -> Result<(DivergenceReport, Divergence), Error> {
        let (answers, unreachable) = self.ask_every_keeper(LaneAsk::Divergence(id)).await?;
        for answer in answers {
            if let AdminAnswer::Divergence(found) = answer {
                return Ok((DivergenceReport::new(&found, &self.client.view()), *found));
            }
        }
        Err(match unreachable.join(", ").as_str() {
            "" => Error::NotFound(format!("no keeper holds a divergence {id}")),
            silent => {
                Error::Unavailable(format!("{id} was not found, but {silent} did not answer"))
            }
        })
    }

    /// Returns the answers, and the keepers that gave none.
    async fn ask_every_keeper(&self, ask: LaneAsk) -> Result<(Vec<AdminAnswer>, Vec<Name>), Error> {
        let view = self.view().await?;
        let keepers: Vec<_> = view.with_role(Role::Keeper).collect();
        let asked = join_all(keepers.iter().map(|(id, _)| self.ask_lanes(*id, ask.clone()))).await;
        let (mut answers, mut unreachable) = (Vec::new(), Vec::new());
        for ((_, keeper), results) in keepers.iter().zip(asked) {
            match results {
                Err(Error::Unavailable(_)) => unreachable.push(keeper.name.clone()),
                Err(error @ Error::Forbidden(_)) => return Err(error),
                results => answers.extend(results.into_iter().flatten()),
            }
        }
        Ok((answers, unreachable))
    }
}

impl DivergenceReport {
    fn new(divergence: &Divergence, view: &View) -> Self {
        let diff = |Difference { place, values }: &Difference| Diff {
            place: place.clone(),
            values: values
                .iter()
                .map(|(worker, value)| Side { worker: view.name_of(*worker), value: value.clone() })
                .collect(),
        };
        Self {
            id: divergence.id.to_string(),
            at: rfc3339(divergence.at),
            entity: divergence.entity.clone(),
            handler: divergence.handler.clone(),
            idempotency_key: divergence.idempotency_key.clone(),
            build: divergence.build.to_string(),
            crew: divergence.crew.iter().map(|worker| view.name_of(*worker)).collect(),
            field: divergence.field.as_ref().map(diff),
            call: divergence.call.as_ref().map(diff),
            cause: divergence.cause.label(),
            blamed: match divergence.cause {
                Cause::Machine { worker: node, .. } | Cause::Keeper(node) => {
                    Some(view.name_of(node))
                }
                _ => None,
            },
            finding: divergence.cause.finding(|node| view.name_of(node)),
            advice: divergence.cause.advice(),
            similar: divergence.similar,
        }
    }
}
