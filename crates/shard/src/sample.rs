//! Takes a sample of a shard's stored data, for a build to read before it may run.
//!
//! It looks at every row, so that a rare entity type or an old schema is not missed. Each group of
//! values that the same code reads then has a quota. Nothing is proven, as a sample only advises.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::admin::Page;
use twinrun_proto::deletion::{self, DELETED, TOMBSTONE};
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{EffectKey, LookupBody, Notice};
use twinrun_proto::request::{Bounce, Purpose};
use twinrun_proto::sample::{StoredAs, StoredValue};
use twinrun_proto::{Entity, Name, codec};

use crate::in_place;
use crate::rows::{BookKey, EffectRow, Queued, QueuedKey, Timer, TimerKey};
use crate::tables::Tables;

/// A group is full once it has this many values, or this many bytes.
const GROUP_VALUES: usize = 1000;
const GROUP_BYTES: usize = 4 << 20;
/// A page ends at this size, so that even a debug build reads it within the time for an answer.
const PAGE_BYTES: usize = 256 << 10;
/// These bound how long one page keeps the leader from its other work.
const STATE_PARTS_PER_PAGE: usize = 8;
const OTHER_ROWS_PER_PAGE: usize = 1000;

/// Where a sample goes on.
#[derive(Default, Serialize, Deserialize)]
struct Cursor {
    position: Position,
    /// The values and the bytes that each group has, by its entity type.
    taken: BTreeMap<String, BTreeMap<StoredAs, (usize, usize)>>,
}

#[derive(Serialize, Deserialize)]
enum Position {
    /// Rows may move between two pages, and a sample can afford to miss or repeat those.
    State {
        part: usize,
        row: usize,
    },
    Timers(Bytes),
    Sends(Bytes),
    Effects(Bytes),
}

impl Default for Position {
    fn default() -> Self {
        Self::State { part: 0, row: 0 }
    }
}

/// `after` is the `next` of the page before. Anything else starts at the beginning.
pub fn page(tables: &mut Tables, after: &[u8]) -> Result<Page<StoredValue>, Damaged> {
    let cursor = codec::decode(after).unwrap_or_default();
    let mut sampler = Sampler { cursor, values: Vec::new(), bytes: 0 };
    let next =
        sampler.fill(tables)?.map(|position| codec::encode(&Cursor { position, ..sampler.cursor }));
    for value in &mut sampler.values {
        value.entity_schema = match value.stored_as {
            StoredAs::State { schema } => schema,
            _ => schema_of(tables, &value.entity)?,
        };
    }
    Ok(Page { items: sampler.values, next, owned: tables.layout()?.owned })
}

fn schema_of(tables: &mut Tables, entity: &Entity) -> Result<u32, Damaged> {
    let schema = tables.with_state_row(tables.locate(entity), |row| Some(row?.record.schema))?;
    Ok(schema.filter(|it| *it != TOMBSTONE).map_or(0, |it| it & !DELETED))
}

struct Sampler {
    cursor: Cursor,
    values: Vec<StoredValue>,
    bytes: usize,
}

impl Sampler {
    /// Gives the position of the next page, if there is one.
    fn fill(&mut self, tables: &mut Tables) -> Result<Option<Position>, Damaged> {
        use Position::{Effects, Sends, State, Timers};
        let mut position = std::mem::take(&mut self.cursor.position);
        loop {
            let (unfinished, following): (_, fn(Bytes) -> Position) = match position {
                State { part, row } => (self.states(tables, part, row)?, Timers),
                Timers(after) => {
                    (self.rows::<TimerKey>(tables, &after, Self::timer)?.map(Timers), Sends)
                }
                Sends(after) => {
                    (self.rows::<QueuedKey>(tables, &after, Self::send)?.map(Sends), Effects)
                }
                Effects(after) => {
                    return Ok(self.rows::<EffectKey>(tables, &after, Self::effect)?.map(Effects));
                }
            };
            if unfinished.is_some() {
                return Ok(unfinished);
            }
            position = following(Bytes::new());
        }
    }

    fn states(
        &mut self,
        tables: &mut Tables,
        first_part: usize,
        first_row: usize,
    ) -> Result<Option<Position>, Damaged> {
        let (layout, end) = (tables.layout()?, first_part.saturating_add(STATE_PARTS_PER_PAGE));
        for part in first_part..end {
            let (mut row, mut unfinished) = (0, None);
            let exists = tables.store.visit_state(part, &mut |key, value| {
                if self.bytes >= PAGE_BYTES {
                    unfinished.get_or_insert(Position::State { part, row });
                } else if (part, row) >= (first_part, first_row)
                    && let Some(entity) = str::from_utf8(key).ok().and_then(|it| it.parse().ok())
                    && layout.owns(&entity)
                    && let Some(record) = in_place::record(&mut in_place::Cursor(value))
                    && record.schema != TOMBSTONE
                {
                    let schema = record.schema & !DELETED;
                    self.offer(&entity, StoredAs::State { schema }, record.value);
                }
                row += 1;
            })?;
            if !exists || unfinished.is_some() {
                return Ok(unfinished);
            }
        }
        Ok(Some(Position::State { part: end, row: 0 }))
    }

    /// Gives the key after which the rows of this kind go on, unless they have ended.
    fn rows<K: BookKey>(
        &mut self,
        tables: &mut Tables,
        after: &[u8],
        offer: fn(&mut Self, K::Row),
    ) -> Result<Option<Bytes>, Damaged> {
        let portion = tables.portion::<K>(after, OTHER_ROWS_PER_PAGE)?;
        for (key, row) in portion.rows {
            offer(self, row);
            if self.bytes >= PAGE_BYTES {
                return Ok(Some(key));
            }
        }
        Ok(portion.next)
    }

    fn timer(&mut self, Timer { from, send, .. }: Timer) {
        self.input(&send.to, [send.handler], &send.body);
        self.input(&from, send.bounce, &send.body);
    }

    fn send(&mut self, Queued { send, .. }: Queued) {
        // Only a restore sends a deletion, and the build of the restored time need have no handler
        // for it. It has no input to read, and stays parked until a build has one.
        if send.handler == deletion::HANDLER {
            return;
        }
        let text = match send.purpose {
            Purpose::Plain | Purpose::Bouncing | Purpose::Timer(_) | Purpose::Posting => {
                Ok(send.body)
            }
            Purpose::Lookup(_) => Ok(send.body.slice_ref(LookupBody::read(&send.body).memo)),
            Purpose::Hosted | Purpose::Loan => return,
            Purpose::Bounce => codec::decode(&send.body).map(|it: Bounce| it.body),
            Purpose::Outcome(_) | Purpose::Repair(_) => {
                codec::decode(&send.body).map(|it: Notice| it.memo)
            }
        };
        if let Ok(text) = text {
            self.input(&send.to, [send.handler], &text);
            self.input(&send.from, send.bounce, &text);
        }
    }

    fn effect(&mut self, EffectRow { entity, effect, stage, answers, .. }: EffectRow) {
        let service = effect.service;
        for received in answers {
            self.offer(&entity, StoredAs::Answer { service: service.clone() }, &received.answer);
        }
        // A settled effect's row is kept only as a record.
        if stage.settlement().is_none() {
            self.input(&entity, [effect.on_outcome], &effect.memo);
            self.input(&entity, effect.on_orphan, &effect.memo);
            self.offer(&entity, StoredAs::Request { service }, &effect.request);
        }
    }

    /// Offers the text for each handler that may yet be given it.
    fn input(&mut self, entity: &Entity, handlers: impl IntoIterator<Item = Name>, text: &[u8]) {
        for handler in handlers {
            self.offer(entity, StoredAs::Input { handler }, text);
        }
    }

    /// Takes the value, unless its group is full.
    fn offer(&mut self, entity: &Entity, stored_as: StoredAs, bytes: &[u8]) {
        let groups = match self.cursor.taken.get_mut(entity.kind()) {
            Some(groups) => groups,
            None => self.cursor.taken.entry(entity.kind().into()).or_default(),
        };
        let (count, size) = groups.entry(stored_as.clone()).or_default();
        if *count < GROUP_VALUES && *size < GROUP_BYTES {
            (*count, *size) = (*count + 1, *size + bytes.len());
            self.bytes += entity.as_str().len() + bytes.len();
            let (entity, bytes) = (entity.clone(), Bytes::copy_from_slice(bytes));
            self.values.push(StoredValue { entity, entity_schema: 0, stored_as, bytes });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use twinrun_proto::ShardId;
    use twinrun_proto::outcome::{Ending, Outgoing};
    use twinrun_proto::request::Record;
    use twinrun_proto::stream::{Epoch, PendingSend, SendId, StreamId};

    use super::*;
    use crate::rig::{Rig, account, request};

    fn store(rig: &mut Rig, entity: &str, schema: u32, state: &str, timers: Vec<Outgoing>) {
        let entity = entity.parse().unwrap();
        let mut commit = rig.commit(&entity);
        commit.record = Record::new(&entity, 1, schema, rig.now, state.to_owned().into());
        commit.sends = timers;
        let turn = rig.turn(&request(&entity, "key").subject, Ending::Commit(commit));
        rig.apply(vec![turn]);
    }

    fn pages(rig: &mut Rig) -> Vec<Vec<StoredValue>> {
        let (mut pages, mut next) = (Vec::new(), Some(Bytes::new()));
        while let Some(after) = next {
            let page = page(&mut rig.state.tables, &after).unwrap();
            pages.push(page.items);
            next = page.next;
        }
        pages
    }

    #[test]
    fn a_common_kind_of_value_crowds_out_no_rare_one() {
        let mut rig = Rig::new();
        for number in 0..GROUP_VALUES + 50 {
            store(&mut rig, &format!("account/{number}"), 2, "{}", vec![]);
        }
        let (to, handler) = ("card/c".parse().unwrap(), "expire".into());
        let delay = Some(Duration::from_secs(3600));
        let timer =
            Outgoing { to, handler, body: "7".into(), delay, bounce: Some("refund".into()) };
        store(&mut rig, "account/old", 1, "{}", vec![]);
        store(&mut rig, "merchant/m", 2, "{}", vec![timer]);
        let sample = pages(&mut rig).concat();
        let rare =
            sample[GROUP_VALUES..].iter().map(|it| (it.entity.as_str(), it.stored_as.clone()));
        let expected = [
            ("account/old", StoredAs::State { schema: 1 }),
            ("merchant/m", StoredAs::State { schema: 2 }),
            ("card/c", StoredAs::Input { handler: "expire".into() }),
            ("merchant/m", StoredAs::Input { handler: "refund".into() }),
        ];
        assert_eq!(Vec::from_iter(rare), expected);
        let schemas = sample[GROUP_VALUES..].iter().map(|it| it.entity_schema);
        assert_eq!(Vec::from_iter(schemas), [1, 2, 0, 2]);
    }

    /// A build that lacks the field then passes its check, and cannot read that entity.
    #[test]
    #[should_panic(expected = "the sample misses the field")]
    fn known_issue_a_field_that_was_added_with_no_new_schema_is_in_the_sample() {
        let mut rig = Rig::new();
        for number in 0..GROUP_VALUES {
            store(&mut rig, &format!("account/{number}"), 1, "{}", vec![]);
        }
        store(&mut rig, "account/new", 1, r#"{"hold":5}"#, vec![]);
        let sample = pages(&mut rig).concat();
        assert!(sample.len() >= GROUP_VALUES);
        assert!(sample.iter().any(|it| it.bytes != "{}"), "the sample misses the field");
    }

    #[test]
    fn a_deletion_that_a_restore_has_queued_asks_nothing_of_a_build() {
        let mut sampler = Sampler { cursor: Cursor::default(), values: Vec::new(), bytes: 0 };
        let (rig, ann) = (Rig::new(), account("ann"));
        for handler in [deletion::HANDLER, "credit"] {
            let (from, to, handler, body) =
                (ann.clone(), ann.clone(), handler.into(), "null".into());
            let (purpose, bounce, cause, is_direct) = (Purpose::Plain, None, None, false);
            let send = PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct };
            let stream = StreamId { from: ShardId(0), to: ShardId(0), epoch: Epoch::RELEASED };
            let id = SendId { stream, position: 0 };
            sampler.send(Queued { id, send, since: rig.now, parked: None });
        }
        let sample = Vec::from_iter(sampler.values.into_iter().map(|it| it.stored_as));
        assert_eq!(sample, [StoredAs::Input { handler: "credit".into() }]);
    }

    #[test]
    fn large_values_come_once_each_on_pages_of_their_own_until_their_group_is_full() {
        let mut rig = Rig::new();
        for number in 10..30 {
            store(&mut rig, &format!("file/{number}"), 1, &"1".repeat(2 * PAGE_BYTES), vec![]);
        }
        let pages = pages(&mut rig);
        assert!(pages.iter().all(|page| page.len() <= 1));
        let keys = pages.iter().flatten().map(|it| it.entity.key().parse::<u8>().unwrap());
        assert_eq!(Vec::from_iter(keys), Vec::from_iter(10..18));
    }
}
