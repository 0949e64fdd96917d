//! Writes a cut as JSON Lines.

use std::io::Write;

use bytes::Bytes;
use serde::Serialize;
use serde_json::value::RawValue;
use twinrun_client::admin::{FeedCursor, rfc3339};
use twinrun_keeper::image::{Content, Timer, Unacknowledged};
use twinrun_proto::admin::{EffectInfo, EffectState};
use twinrun_proto::commits::Cause;
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::request::{Bounce, Purpose, Record};
use twinrun_proto::stream::{PendingSend, SendId};
use twinrun_proto::{Entity, Name, Timestamp, codec};

use crate::cut::SendStage;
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
    Entity {
        entity: Entity,
        version: u64,
        schema: u32,
        state: Json,
    },
    Send {
        kind: &'static str,
        from: Entity,
        to: Entity,
        handler: Name,
        input: Option<Json>,
        effect: Option<String>,
        declined: bool,
        parked: Option<String>,
        token: Option<Name>,
    },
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

/// Passed through as text, so that no number is rounded.
struct Json(Bytes);

impl Serialize for Json {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let text: &RawValue = serde_json::from_slice(&self.0).map_err(serde::ser::Error::custom)?;
        text.serialize(serializer)
    }
}

impl Backup {
    pub fn export(&self, mut out: impl Write) -> anyhow::Result<()> {
        let mut write = |line: Line| {
            serde_json::to_writer(&mut out, &line).map_err(std::io::Error::from)?;
            out.write_all(b"\n")
        };
        let ends = self.cut.surveys().iter().map(|it| (it.shard, it.feed_end.found()));
        let cursor = self.manifest.history.map(|it| FeedCursor::after_cut(it, ends).to_string());
        write(Line::Cut { format: FORMAT, summary: self.summary(), cursor })?;
        let newest = self.cut.newest_states();
        for shard in self.manifest.shards() {
            let survey = &self.cut.surveys()[usize::from(shard.0)];
            self.read_shard(shard)?.for_each_current(|rows| {
                for row in rows {
                    let content = Content::of(row)?;
                    let is_outdated =
                        matches!(&content, Content::Entity(it, _) if newest.contains_key(it));
                    if survey.holds(row, &content)? && !is_outdated {
                        self.lines(content)?.into_iter().try_for_each(&mut write)?;
                    }
                }
                Ok(())
            })?;
        }
        let states = newest.into_iter().map(|(entity, record)| Content::Entity(entity, record));
        for content in states.chain(self.issued_by_parts()) {
            self.lines(content)?.into_iter().try_for_each(&mut write)?;
        }
        write(Line::End)?;
        Ok(out.flush()?)
    }

    fn lines(&self, content: Content) -> anyhow::Result<Vec<Line>> {
        Ok(vec![match content {
            Content::Entity(entity, Record { version, schema, value, .. }) => {
                Line::Entity { entity, version, schema, state: Json(value) }
            }
            Content::Batch(Unacknowledged { batch, parked, .. }) => {
                let line = |send: Result<(SendId, _), _>| {
                    let (SendId { stream, position }, send) = send?;
                    match self.cut.progress((stream.from, stream.to), position) {
                        SendStage::Taken => Ok(None),
                        progress => {
                            send_line(send, progress == SendStage::Declined, parked.clone())
                        }
                    }
                };
                return batch.sends().filter_map(|send| line(send).transpose()).collect();
            }
            Content::Queued(queued) => {
                let line = send_line(queued.send, false, queued.parked.map(|it| it.reason))?;
                return Ok(line.into_iter().collect());
            }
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
            Content::Effect(row) => effect_line(token_in(&row.cause), row.describe()),
            _ => return Ok(Vec::new()),
        }])
    }
}

/// The steps of atomic calls have none, unless one is parked.
fn send_line(
    send: PendingSend,
    declined: bool,
    parked: Option<String>,
) -> anyhow::Result<Option<Line>> {
    let PendingSend { from, to, handler, body, purpose, cause, .. } = send;
    let (kind, input, effect) = match purpose {
        Purpose::Plain | Purpose::Bouncing | Purpose::Timer(_) | Purpose::Posting => {
            ("send", Some(body), None)
        }
        Purpose::Bounce => ("bounce", Some(codec::decode::<Bounce>(&body)?.body), None),
        Purpose::Outcome(key) => ("outcome", None, Some(key.to_string())),
        Purpose::Repair(key) => ("repair", None, Some(key.to_string())),
        Purpose::Loan if parked.is_some() => ("part", None, None),
        Purpose::Hosted | Purpose::Loan => return Ok(None),
    };
    let input = input.map(Json);
    Ok(Some(Line::Send {
        kind,
        from,
        to,
        handler,
        input,
        effect,
        declined,
        parked,
        token: token_in(&cause),
    }))
}

fn token_in(cause: &Option<Name>) -> Option<Name> {
    cause.as_deref().and_then(Cause::token_in).map(Name::from)
}

fn effect_line(token: Option<Name>, effect: EffectInfo) -> Line {
    let EffectInfo { key, entity, idempotency_key, service, state, inline, .. } = effect;
    let (key, issued, memo) = (key.to_string(), rfc3339(effect.issued), Json(effect.memo));
    Line::Effect { key, entity, idempotency_key, service, state, inline, issued, memo, token }
}
