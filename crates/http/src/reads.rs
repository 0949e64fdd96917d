//! Reads of several entities as of one instant.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use http::StatusCode;
use serde::{Deserialize, Serialize};
use twinrun_client::{Client, Entity, Error, Patience, State};

use crate::Problem;
use crate::entities::Json;
use crate::entity_types::EntityTypes;
use crate::request::Request;
use crate::response::{self, Response};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Asked {
    entities: Vec<String>,
}

/// The answer to a read of several entities.
#[derive(Serialize)]
pub struct Readings {
    pub entities: Vec<Reading>,
}

#[derive(Serialize)]
pub struct Reading {
    pub entity: Entity,
    /// 0 if it was never written. A deleted entity has a version, and no state.
    pub version: u64,
    pub state: Option<Json>,
}

impl Readings {
    /// Fails for an entity of a misspelt type, which would otherwise pass for an empty one.
    pub async fn take(client: &Client, entities: Vec<Entity>) -> Result<Self, Problem> {
        Self::take_with(client, &EntityTypes::default(), entities).await
    }

    async fn take_with(
        client: &Client,
        types: &EntityTypes,
        entities: Vec<Entity>,
    ) -> Result<Self, Problem> {
        let records = client.get_all_raw(&entities).await?;
        let unwritten = entities.iter().zip(&records).filter(|(_, record)| record.is_none());
        let by_type: BTreeMap<_, _> = unwritten.map(|(it, _)| (it.kind(), it)).collect();
        try_join_all(by_type.into_values().map(|entity| types.check(client, entity))).await?;
        let readings = entities.into_iter().zip(records).map(|(entity, record)| {
            let version = record.as_ref().map_or(0, |record| record.version);
            Ok(Reading { entity, version, state: State::decode(record)?.map(|it| it.state) })
        });
        Ok(Self { entities: readings.collect::<Result<_, Error>>()? })
    }
}

pub(crate) async fn read_all(
    client: &Client,
    types: &EntityTypes,
    request: Request<'_>,
) -> Result<Response, Problem> {
    let parse = |(at, name): (usize, &String)| {
        name.parse().map_err(|error| Problem::bad_request(format_args!("entities[{at}]: {error}")))
    };
    let names = request.json::<Asked>()?.entities;
    let entities = names.iter().enumerate().map(parse).collect::<Result<_, _>>()?;
    let client = client.with_patience(Patience::insisting(request.wait()));
    Ok(response::json(StatusCode::OK, &Readings::take_with(&client, types, entities).await?))
}
