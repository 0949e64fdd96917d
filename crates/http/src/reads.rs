//! Reads of several entities as of one instant.

use std::collections::BTreeMap;

use hyper::StatusCode;
use serde::Serialize;
use twinrun_client::{Client, Entity, Error, Patience, State};
use twinrun_proto::atomic::EntityState;

use crate::Problem;
use crate::relay::{self, Relayed};
use crate::request::Request;
use crate::response::{self, Json, Response};

/// The answer to a read of several entities.
#[derive(Default, Serialize)]
pub struct Readings {
    pub entities: Vec<Reading>,
}

#[derive(Serialize)]
pub struct Reading {
    pub entity: Entity,
    /// 0 if it was never written.
    pub version: u64,
    pub schema: u32,
    pub state: Option<Json>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub deleted: bool,
}

impl Readings {
    pub async fn take(client: &Client, entities: Vec<Entity>) -> Result<Self, Problem> {
        let records = client.get_all_raw(&entities).await?;
        let states = entities
            .into_iter()
            .zip(records)
            .map(|(entity, record)| EntityState { entity, record });
        let readings = Self::of(states.collect())?;
        readings.check_types(client).await?;
        Ok(readings)
    }

    fn of(states: Vec<EntityState>) -> Result<Self, Error> {
        let readings = states.into_iter().map(|EntityState { entity, record }| {
            let state: Option<State<Json>> = State::decode_if_any(record.as_ref())?;
            let (version, deleted) = record.map_or((0, false), |it| (it.version, it.is_deleted()));
            let schema = state.as_ref().map_or(0, |it| it.schema);
            Ok(Reading { entity, version, schema, state: state.map(|it| it.state), deleted })
        });
        Ok(Self { entities: readings.collect::<Result<_, Error>>()? })
    }

    /// Fails for an entity of a misspelt type, which would otherwise pass for an empty one.
    async fn check_types(&self, client: &Client) -> Result<(), Error> {
        let unwritten = self.entities.iter().filter(|it| it.version == 0);
        let by_type: BTreeMap<_, _> = unwritten.map(|it| (it.entity.kind(), &it.entity)).collect();
        for entity in by_type.into_values() {
            client.admin().check_type(entity).await?;
        }
        Ok(())
    }
}

pub(crate) async fn read_all(client: &Client, request: Request<'_>) -> Result<Response, Problem> {
    let Some(question) = relay::read_all(&request)? else {
        return Ok(response::json(StatusCode::OK, &Readings::default()));
    };
    let client = client.with_patience(Patience::insisting(request.wait()));
    let relayed = Relayed::ask(&client, question, &request).await?;
    Readings::of(relayed.vouched.states()?)?.check_types(&client).await?;
    relayed
        .write(|vouched, _| Ok(response::json(StatusCode::OK, &Readings::of(vouched.states()?)?)))
}
