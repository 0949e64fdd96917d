//! Writes a cut as JSON Lines.

use std::io::Write;

use serde::Serialize;
use twinrun_client::Client;
use twinrun_client::admin::{FeedCursor, rfc3339};
use twinrun_cut::{ExportedState, Json, SendInFlight, token_in};
use twinrun_keeper::image::{Content, Timer};
use twinrun_proto::admin::{EffectInfo, EffectState};
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::{Entity, Name, Timestamp};

use crate::{Backup, Summary};

const FORMAT: u32 = 1;

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Line {
    Cut {
        format: u32,
        #[serde(flatten)]
        summary: Summary,
        /// Where the change feed goes on. A backup of release 0.1 has none.
        cursor: Option<String>,
    },
    #[serde(rename = "cut")]
    CutOfTypes {
        format: u32,
        taken: String,
    },
    Entity(ExportedState),
    Send(SendInFlight),
    Timer {
        due: String,
        from: Entity,
        to: Entity,
        handler: Name,
        input: Json,
        token: Option<Name>,
    },
    Effect {
        key: String,
        entity: Entity,
        idempotency_key: Option<Name>,
        service: Name,
        state: EffectState,
        inline: bool,
        issued: String,
        memo: Json,
        token: Option<Name>,
    },
    /// Tells a whole export from one that was cut short.
    End,
}

impl Line {
    fn write(&self, mut out: impl Write) -> std::io::Result<()> {
        serde_json::to_writer(&mut out, self)?;
        out.write_all(b"\n")
    }
}

/// Writes only the states of these types in a running cluster, and their sends in flight.
pub async fn export_types(
    client: &Client,
    types: &[&str],
    mut out: impl Write,
) -> anyhow::Result<()> {
    let mut page = twinrun_cut::export(client, types, None).await?;
    Line::CutOfTypes { format: FORMAT, taken: page.taken }.write(&mut out)?;
    loop {
        let (sends, states) = (page.sends.into_iter(), page.entities.into_iter());
        sends
            .map(Line::Send)
            .chain(states.map(Line::Entity))
            .try_for_each(|it| it.write(&mut out))?;
        if page.next.is_none() {
            Line::End.write(&mut out)?;
            return Ok(out.flush()?);
        }
        page = twinrun_cut::export(client, types, page.next).await?;
    }
}

impl Backup {
    pub fn export(&self, mut out: impl Write) -> anyhow::Result<()> {
        let mut write = |line: Line| line.write(&mut out);
        let ends = self.cut.surveys().iter().map(|it| (it.shard, it.feed_end.found()));
        let newest = self.cut.newest_states();
        let ahead = newest.iter().map(|(entity, record)| (entity, record.version));
        let cursor =
            self.manifest.history.map(|it| FeedCursor::after_cut(it, ends, ahead).to_string());
        let mut summary = self.summary();
        // Only an effect's row shows whether a settlement invokes its outcome handler.
        if self.cut.decided().any(|part| part.settles_any()) {
            self.for_each_content(|content| {
                if let Content::Effect(row) = content {
                    summary.sends_in_flight += self.cut.settled(*row).1.len() as u64;
                }
                Ok(())
            })?;
        }
        write(Line::Cut { format: FORMAT, summary, cursor })?;
        self.for_each_content(|it| Ok(self.lines(it)?.into_iter().try_for_each(&mut write)?))?;
        write(Line::End)?;
        Ok(out.flush()?)
    }

    /// Visits what the shards have stored, and what the decided parts add or replace.
    fn for_each_content(
        &self,
        mut visit: impl FnMut(Content) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let newest = self.cut.newest_states();
        for shard in self.manifest.shards() {
            let survey = &self.cut.surveys()[usize::from(shard.0)];
            self.read_shard(shard)?.for_each_current(|rows| {
                for row in rows {
                    let content = Content::of(row)?;
                    let is_outdated =
                        matches!(&content, Content::Entity(it, _) if newest.contains_key(it));
                    if survey.holds(row, &content)? && !is_outdated {
                        visit(content)?;
                    }
                }
                Ok(())
            })?;
        }
        let states = newest.into_iter().map(|(entity, record)| Content::Entity(entity, record));
        states.chain(self.issued_by_parts()).try_for_each(visit)
    }

    fn lines(&self, content: Content) -> anyhow::Result<Vec<Line>> {
        Ok(vec![match content {
            Content::Entity(entity, record) => {
                return Ok(Vec::from_iter(ExportedState::of(entity, record).map(Line::Entity)));
            }
            Content::Batch(_) | Content::Queued(_) => {
                return Ok(self.cut.sends_in(content)?.into_iter().map(Line::Send).collect());
            }
            Content::Timer(timer) if !self.cut.has_timer(&timer) => return Ok(Vec::new()),
            Content::Timer(Timer {
                key,
                from,
                send: Outgoing { to, handler, body, .. },
                cause,
                ..
            }) => {
                let due = rfc3339(Timestamp(key.due));
                Line::Timer { due, from, to, handler, input: Json(body), token: token_in(&cause) }
            }
            Content::Effect(row) => {
                let (row, outcomes) = self.cut.settled(*row);
                let mut lines = vec![effect_line(token_in(&row.cause), row.describe())];
                for outcome in outcomes {
                    lines.extend(self.lines(outcome)?);
                }
                return Ok(lines);
            }
            Content::Id(_)
            | Content::Outbound { .. }
            | Content::Inbound { .. }
            | Content::Released { .. }
            | Content::Outstanding(_)
            | Content::LiveTimer(_)
            | Content::CancelledTimer(_)
            | Content::Suspended(_)
            | Content::Owned(_)
            | Content::Splitting { .. }
            | Content::Policies(_)
            | Content::Other => return Ok(Vec::new()),
        }])
    }
}

fn effect_line(token: Option<Name>, effect: EffectInfo) -> Line {
    let EffectInfo { key, entity, idempotency_key, service, state, inline, .. } = effect;
    let (key, issued, memo) = (key.to_string(), rfc3339(effect.issued), Json(effect.memo));
    Line::Effect { key, entity, idempotency_key, service, state, inline, issued, memo, token }
}
