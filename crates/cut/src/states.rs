//! Exports the states of some types as of one cut.
//!
//! The keepers hold the cut, and the cursor holds the rest, so any client can ask for the next page.
//! Each shard opens with the rows of its streams and of atomic calls under way. The first page checks the
//! cut on those, so no state is shown from one that fails. States and queued sends have no bound, so they
//! follow in chunks.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::bail;
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use twinrun_client::admin::{parse_cursor, rfc3339, show_cursor, wall_clock};
use twinrun_client::calls::Destination;
use twinrun_client::{Client, Error};
use twinrun_keeper::image::{Content, Head};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, BackupAsk, CutId};
use twinrun_proto::disk::Row;
use twinrun_proto::listing::END_OF_OPENING;
use twinrun_proto::request::Record;
use twinrun_proto::slots::SlotRange;
use twinrun_proto::{Entity, Name, NodeId, ShardId, Timestamp, codec};
use twinrun_shard::rows::TimerName;
use twinrun_shard::split::Home;

use crate::extent::{BREATHER, Extent, LANE_PATIENCE, catch_up, check_current};
use crate::in_flight::{Json, SendInFlight, describe_delayed, describe_queued};
use crate::survey::{Survey, answers_for};

/// A page after the first has one chunk of rows from each of this many shards.
const SHARDS_PER_PAGE: usize = 8;
/// A scan for a rare type finds nothing for long, and each empty page costs its reader a request.
const WAIT_FOR_ROWS: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// It may be empty and still have a next.
#[derive(Serialize)]
pub struct ExportPage {
    /// When the cut was asked for, in RFC 3339 form.
    pub taken: String,
    pub entities: Vec<ExportedState>,
    /// Those from or to an entity of the exported types.
    pub sends: Vec<SendInFlight>,
    #[serde(serialize_with = "as_text")]
    pub next: Option<ExportCursor>,
}

#[derive(Serialize)]
pub struct ExportedState {
    pub entity: Entity,
    pub version: u64,
    pub schema: u32,
    pub state: Json,
}

impl ExportedState {
    /// `None` for a deleted entity that has no state.
    pub fn of(entity: Entity, record: Record) -> Option<Self> {
        let (version, schema) = (record.version, record.state_schema());
        (!record.is_tombstone()).then(|| Self {
            entity,
            version,
            schema,
            state: Json(record.value),
        })
    }
}

/// Where an export goes on.
#[derive(Clone, Serialize, Deserialize)]
pub struct ExportCursor {
    cut: OpenCut,
    taken: Timestamp,
    unfinished: Vec<Position>,
    /// An atomic call has written these, and the first page gave the states that their rows still lack.
    outdated: BTreeSet<Entity>,
    /// Such a call has cancelled these timers, which their rows do not show yet.
    cancelled: BTreeSet<TimerName>,
}

#[derive(Clone, Serialize, Deserialize)]
struct OpenCut {
    id: CutId,
    types: Vec<Name>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Position {
    shard: ShardId,
    keeper: NodeId,
    /// During and after a split, it also has rows of other slots.
    slots: Option<SlotRange>,
    chunk: u64,
}

/// The page at `cursor`, or the first of a new export. `NotFound` means that a keeper has lost the cut,
/// and the export must start again.
pub async fn export(
    client: &Client,
    types: &[&str],
    cursor: Option<ExportCursor>,
) -> Result<ExportPage, Error> {
    let types = Vec::from_iter(types.iter().copied().map(Name::from));
    let as_error = |error: anyhow::Error| {
        let passing = Error::Unavailable(format!("cannot export: {error:#}"));
        error
            .downcast()
            .ok()
            .filter(|it| matches!(it, Error::Forbidden(_) | Error::Overloaded))
            .unwrap_or(passing)
    };
    if let Some(cursor) = cursor {
        if cursor.cut.types != types {
            return Err(Error::bad_request("the cursor is from an export of other types"));
        }
        return cursor.page(client).await.map_err(|error| match as_error(error) {
            Error::Unavailable(why) => Error::NotFound(format!("{why}; start the export again")),
            other => other,
        });
    }
    if types.is_empty() {
        return Err(Error::bad_request("name the types to export"));
    }
    for kind in &types {
        client.admin().check_type_name(kind).await?;
    }
    let began = Instant::now();
    loop {
        let cut = OpenCut { id: CutId(rand::random()), types: types.clone() };
        match cut.first_page(client).await.map_err(as_error) {
            Err(Error::Unavailable(_) | Error::Overloaded)
                if began.elapsed() < client.patience().wait =>
            {
                // Those that were refused together must not all come back together.
                let pause =
                    RETRY_AFTER.max(began.elapsed() / 2).mul_f64(rand::random_range(0.5..1.0));
                sleep(pause.min(client.patience().wait.saturating_sub(began.elapsed()))).await
            }
            page => return page,
        }
    }
}

impl OpenCut {
    async fn first_page(self, client: &Client) -> anyhow::Result<ExportPage> {
        let extent = Extent::find(client).await?;
        let terms = try_join_all(extent.shards().map(|shard| catch_up(client, shard))).await?;
        let taken = wall_clock();
        // One shard admits it first. Otherwise each of many exports might get a place at only some shards.
        let first = ShardId(0);
        client.admin().ask(Destination::Leader(first), self.ask(first, BackupAsk::Cut)).await?;
        let opened = extent.shards().zip(terms).map(|it| self.open(client, &extent, it));
        let (surveys, starts): (Vec<_>, Vec<_>) = try_join_all(opened).await?.into_iter().unzip();
        let cut = extent.fit(surveys)?;

        let mut newest = cut.newest_states();
        newest.retain(|entity, _| self.includes(entity));
        let outdated = newest.keys().cloned().collect();
        let entities = Vec::from_iter(
            newest.into_iter().filter_map(|(it, record)| ExportedState::of(it, record)),
        );
        let (mut sends, mut unfinished) = (Vec::new(), Vec::new());
        for (survey, (rows, next)) in cut.surveys().iter().zip(starts) {
            for row in &rows {
                let content = Content::of(row)?;
                if survey.holds(row, &content)? {
                    sends.extend(cut.sends_in(content)?);
                }
            }
            unfinished.push(Position { slots: survey.held().slots, ..next });
        }
        let (salt, roots) = (Default::default(), extent.view.slots.roots());
        for issued in cut.decided().flat_map(|part| part.issues(salt, roots)) {
            match issued {
                Content::Timer(timer) if cut.has_timer(&timer) => {
                    sends.extend(describe_delayed(timer)?)
                }
                other => sends.extend(cut.sends_in(other)?),
            }
        }
        sends.retain(|send| self.includes(&send.from) || self.includes(&send.to));
        Ok(ExportCursor { cut: self, taken, unfinished, outdated, cancelled: cut.cancelled }
            .end_page(entities, sends))
    }

    /// Takes one shard's part of the cut, and reads its opening.
    async fn open(
        &self,
        client: &Client,
        extent: &Extent,
        (shard, term): (ShardId, u64),
    ) -> anyhow::Result<(Survey, (Vec<Row>, Position))> {
        let ask = self.ask(shard, BackupAsk::Cut);
        let answer = client.admin().ask(Destination::Leader(shard), ask).await?;
        let AdminAnswer::Cut { keeper, head } = answer else { bail!("an unexpected answer") };
        let head = Head::decode(shard, &head)?;
        check_current(client, shard, &head, term).await?;
        let mut next = Position { shard, keeper, slots: None, chunk: 1 };
        let mut rows = Vec::<Row>::new();
        while rows.pop_if(|last| *last == END_OF_OPENING).is_none() {
            let (more, Some(at)) = self.pull(client, next).await? else {
                bail!("the rows of shard {shard} end early");
            };
            rows.extend(more);
            next = at;
        }
        let mut survey = Survey::new(shard, &extent.view.slots, extent.split, head);
        survey.note(&rows)?;
        Ok((survey, (rows, next)))
    }

    async fn pull(
        &self,
        client: &Client,
        at: Position,
    ) -> anyhow::Result<(Vec<Row>, Option<Position>)> {
        let rows: Vec<Row> =
            match self.ask_keeper(client, at, BackupAsk::Rows { chunk: at.chunk }).await? {
                AdminAnswer::Rows(None) => return Ok((Vec::new(), None)),
                AdminAnswer::Rows(Some(encoded)) => codec::decode(&encoded)?,
                _ => bail!("an unexpected answer"),
            };
        if rows.is_empty() {
            sleep(BREATHER).await;
            return Ok((rows, Some(at)));
        }
        Ok((rows, Some(Position { chunk: at.chunk.saturating_add(1), ..at })))
    }

    async fn ask_keeper(
        &self,
        client: &Client,
        at: Position,
        ask: BackupAsk,
    ) -> Result<AdminAnswer, Error> {
        let admin = client.with_patience(LANE_PATIENCE).admin();
        admin.ask(Destination::Keeper(at.keeper), self.ask(at.shard, ask)).await
    }

    fn ask(&self, shard: ShardId, ask: BackupAsk) -> AdminAsk {
        AdminAsk::Export(self.id, shard, ask, self.types.clone())
    }

    fn includes(&self, entity: &Entity) -> bool {
        self.types.iter().any(|kind| **kind == *entity.kind())
    }
}

impl ExportCursor {
    async fn page(mut self, client: &Client) -> anyhow::Result<ExportPage> {
        let count = SHARDS_PER_PAGE.min(self.unfinished.len());
        let due: Vec<_> = self.unfinished.drain(..count).collect();
        let keep_open = |at: &Position| self.cut.ask_keeper(client, *at, BackupAsk::KeepOpen);
        try_join_all(self.unfinished.iter().map(keep_open)).await?;
        let began = Instant::now();
        let pulled = loop {
            let pulled = try_join_all(due.iter().map(|at| self.cut.pull(client, *at))).await?;
            let is_idle = pulled.iter().all(|(rows, next)| rows.is_empty() && next.is_some());
            if !is_idle || began.elapsed() > WAIT_FOR_ROWS.min(client.patience().wait / 2) {
                break pulled;
            }
        };
        let (mut entities, mut sends) = (Vec::new(), Vec::new());
        let roots = client.view().slots.roots();
        for (at, (rows, next)) in due.iter().zip(pulled) {
            for row in &rows {
                let home = Home::of(row.table, &row.key, Some(&row.value), roots)?;
                match Content::of(row)? {
                    content if !answers_for((at.shard, at.slots), home, &content) => {}
                    Content::Entity(entity, record) if !self.outdated.contains(&entity) => {
                        entities.extend(ExportedState::of(entity, record))
                    }
                    // The keeper has left out the timers that a stored commit has cancelled.
                    Content::Queued(queued)
                        if TimerName::of_send(&queued.send)
                            .is_none_or(|it| !self.cancelled.contains(&it)) =>
                    {
                        sends.extend(describe_queued(*queued)?)
                    }
                    Content::Timer(timer)
                        if timer.name().is_none_or(|it| !self.cancelled.contains(&it)) =>
                    {
                        sends.extend(describe_delayed(timer)?)
                    }
                    _ => {}
                }
            }
            self.unfinished.extend(next);
            // In a keeper, this thread serves payments too.
            tokio::task::yield_now().await;
        }
        Ok(self.end_page(entities, sends))
    }

    fn end_page(self, entities: Vec<ExportedState>, sends: Vec<SendInFlight>) -> ExportPage {
        let taken = rfc3339(self.taken);
        ExportPage {
            taken,
            entities,
            sends,
            next: Some(self).filter(|it| !it.unfinished.is_empty()),
        }
    }
}

impl std::fmt::Display for ExportCursor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&show_cursor(self))
    }
}

impl std::str::FromStr for ExportCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        parse_cursor(text)
    }
}

fn as_text<S: serde::Serializer>(next: &Option<ExportCursor>, out: S) -> Result<S::Ok, S::Error> {
    next.as_ref().map(ToString::to_string).serialize(out)
}
