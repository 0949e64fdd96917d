//! Takes a sample of a shard's stored data, for a build to read before it may run.
//!
//! It looks at every row, so that a rare entity type or an old schema is not missed. Each group of
//! values that the same code reads then has a quota. Nothing is proven, as a sample only advises.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::admin::Page;
use twinrun_proto::deletion::{self, DELETED, TOMBSTONE};
use twinrun_proto::disk::{Damaged, Pin, Row, Scan, Table};
use twinrun_proto::effect::{EffectKey, LookupBody, Notice};
use twinrun_proto::request::{Bounce, Purpose};
use twinrun_proto::sample::{StoredAs, StoredValue};
use twinrun_proto::{Entity, Moment, Name, codec};

use crate::in_place;
use crate::rows::{BookKey, EffectRow, Queued, QueuedKey, Timer, TimerKey};
use crate::tables::Tables;

/// A group is full once it has this many values, or this many bytes.
const GROUP_VALUES: usize = 1000;
const GROUP_BYTES: usize = 4 << 20;
/// A page ends at this size, so that even a debug build reads it within the time for an answer.
const PAGE_BYTES: usize = 256 << 10;
/// This bounds how long one page keeps the leader from its other work.
const ROWS_PER_PAGE: usize = 1000;
/// This bounds a shard's memory and threads. Any more samples wait for one to end.
const MOST_SESSIONS: usize = 4;
/// A client asks for its next page well within this time, and one that comes later starts its scan again.
const IN_USE_FOR: Duration = Duration::from_secs(10);

/// The values and the bytes that each group has, by its entity type.
#[derive(Default, Serialize, Deserialize)]
struct Quotas(BTreeMap<String, BTreeMap<StoredAs, (usize, usize)>>);

impl Quotas {
    /// Counts the value, unless its group is full.
    fn take(&mut self, entity: &Entity, stored_as: &StoredAs, bytes: usize) -> bool {
        let groups = match self.0.get_mut(entity.kind()) {
            Some(groups) => groups,
            None => self.0.entry(entity.kind().into()).or_default(),
        };
        let (count, size) = groups.entry(stored_as.clone()).or_default();
        let has_room = *count < GROUP_VALUES && *size < GROUP_BYTES;
        if has_room {
            (*count, *size) = (*count + 1, *size + bytes);
        }
        has_room
    }
}

/// Where a sample goes on.
#[derive(Default, Serialize, Deserialize)]
struct Cursor {
    session: SessionId,
    position: Position,
    taken: Quotas,
}

/// Tells a sample from the others of the shard, under any leader.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct SessionId {
    term: u64,
    number: u64,
}

#[derive(Serialize, Deserialize)]
enum Position {
    /// How many of the session's scanned values have been given.
    State(usize),
    Timers(Bytes),
    Sends(Bytes),
    Effects(Bytes),
}

impl Default for Position {
    fn default() -> Self {
        Self::State(0)
    }
}

/// The samples that a leader is giving.
#[derive(Default)]
pub struct Samples {
    sessions: Vec<Session>,
    started: u64,
}

struct Session {
    id: SessionId,
    used_at: Moment,
    /// It picks the states and the distant timers of the sample in the background, as they are on the disk.
    scan: Option<Box<dyn Scan>>,
    scanned: Vec<StoredValue>,
    /// For the states whose schemas the next page needs.
    pin: Pin,
}

impl Samples {
    /// `after` is the `next` of the page before. Anything else starts at the beginning. A page that is not
    /// ready is empty, and its `next` asks for it again.
    pub fn page(
        &mut self,
        now: Moment,
        term: u64,
        tables: &mut Tables,
        after: &[u8],
    ) -> Result<Page<StoredValue>, Damaged> {
        let mut cursor = codec::decode(after).unwrap_or_else(|_| {
            self.started += 1;
            Cursor { session: SessionId { term, number: self.started }, ..Cursor::default() }
        });
        let owned = tables.layout()?.owned;
        let session = self.session(now, &mut cursor, tables)?;
        let not_ready = Page { items: Vec::new(), next: Some(codec::encode(&cursor)), owned };
        let Some(session) = session else { return Ok(not_ready) };
        if !session.has_scanned()? {
            return Ok(not_ready);
        }
        let mut sampler = Sampler { cursor, values: Vec::new(), bytes: 0 };
        let next = sampler.fill(tables, &session.scanned)?;
        let Sampler { cursor, mut values, .. } = sampler;
        if !session.fill_in_schemas(tables, &mut values)? {
            return Ok(not_ready);
        }
        self.sessions.retain(|it| next.is_some() || it.id != cursor.session);
        let next = next.map(|position| codec::encode(&Cursor { position, ..cursor }));
        Ok(Page { items: values, next, owned })
    }

    pub fn drop_abandoned(&mut self, now: Moment) {
        self.sessions.retain(|it| now - it.used_at < IN_USE_FOR);
    }

    /// `None` if there is no room for a new one.
    fn session(
        &mut self,
        now: Moment,
        cursor: &mut Cursor,
        tables: &mut Tables,
    ) -> Result<Option<&mut Session>, Damaged> {
        let id = cursor.session;
        if self.sessions.len() < MOST_SESSIONS && self.sessions.iter().all(|it| it.id != id) {
            let mut scan = None;
            if let Position::State(given) = &mut cursor.position {
                // Another scan picks other states.
                (scan, *given) = (Some(scan_disk(tables)?), 0);
            }
            let (scanned, pin) = Default::default();
            self.sessions.push(Session { id, used_at: now, scan, scanned, pin });
        }
        let mut session = self.sessions.iter_mut().find(|it| it.id == id);
        session.iter_mut().for_each(|it| it.used_at = now);
        Ok(session)
    }
}

impl Session {
    fn has_scanned(&mut self) -> Result<bool, Damaged> {
        while let Some(scan) = &mut self.scan {
            match scan.next(PAGE_BYTES)? {
                None => self.scan = None,
                Some(rows) if rows.is_empty() => return Ok(false),
                Some(rows) => self.scanned.extend(rows.iter().flat_map(values_in)),
            }
        }
        Ok(true)
    }

    /// Returns false if that must wait for the disk.
    fn fill_in_schemas(
        &mut self,
        tables: &mut Tables,
        values: &mut [StoredValue],
    ) -> Result<bool, Damaged> {
        let others = values.iter_mut().filter(|it| !matches!(it.stored_as, StoredAs::State { .. }));
        let mut others = Vec::from_iter(others);
        let filled = tables.unless_cold(&self.pin, |tables| {
            tables
                .require(others.iter().map(|it| (Table::State, it.entity.as_str().as_bytes())))?;
            others.iter_mut().try_for_each(|it| {
                schema_of(tables, &it.entity).map(|schema| it.entity_schema = schema)
            })
        })?;
        Ok(filled.inspect(|()| self.pin = Pin::default()).is_some())
    }
}

fn scan_disk(tables: &mut Tables) -> Result<Box<dyn Scan>, Damaged> {
    let (layout, quotas) = (tables.layout()?, Mutex::<Quotas>::default());
    let is_picked = move |table, key: &[u8], row: &[u8]| {
        let mut quotas = quotas.lock().expect("only the scan's thread takes it");
        if table == Table::State {
            return read_state(key, row).is_some_and(|(entity, schema, text)| {
                layout.owns(&entity)
                    && quotas.take(&entity, &StoredAs::State { schema }, text.len())
            });
        }
        let own = read_timer(key, row).filter(|timer| layout.owns(&timer.from));
        let inputs = own.into_iter().flat_map(inputs_of);
        inputs.filter(|it| quotas.take(&it.entity, &it.stored_as, it.bytes.len())).count() > 0
    };
    Ok(tables.store.scan_picked(&[Table::State, Table::Ordered], Arc::new(is_picked)))
}

fn values_in(Row { table, key, value }: &Row) -> Vec<StoredValue> {
    if *table == Table::Ordered {
        return read_timer(key, value).into_iter().flat_map(inputs_of).collect();
    }
    Vec::from_iter(read_state(key, value).map(|(entity, entity_schema, text)| {
        let stored_as = StoredAs::State { schema: entity_schema };
        StoredValue { entity, entity_schema, stored_as, bytes: value.slice_ref(text) }
    }))
}

fn read_timer(key: &[u8], row: &[u8]) -> Option<Timer> {
    (key.first() == Some(&TimerKey::PREFIX)).then(|| codec::decode(row).ok())?
}

/// Its input, for each handler that may yet be given it.
fn inputs_of(Timer { from, send, .. }: Timer) -> impl Iterator<Item = StoredValue> {
    let readers = [(send.to, send.handler)].into_iter().chain(send.bounce.map(|it| (from, it)));
    readers.map(move |(entity, handler)| {
        let (stored_as, bytes) = (StoredAs::Input { handler }, send.body.clone());
        StoredValue { entity, entity_schema: 0, stored_as, bytes }
    })
}

/// An entity, with its state's schema and text. A tombstone has none.
fn read_state<'a>(key: &[u8], row: &'a [u8]) -> Option<(Entity, u32, &'a [u8])> {
    let entity = str::from_utf8(key).ok()?.parse().ok()?;
    let record =
        in_place::record(&mut in_place::Cursor(row)).filter(|it| it.schema != TOMBSTONE)?;
    Some((entity, record.schema & !DELETED, record.value))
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
    fn fill(
        &mut self,
        tables: &mut Tables,
        states: &[StoredValue],
    ) -> Result<Option<Position>, Damaged> {
        use Position::{Effects, Sends, State, Timers};
        let mut position = std::mem::take(&mut self.cursor.position);
        loop {
            let (unfinished, following): (_, fn(Bytes) -> Position) = match position {
                State(given) => (self.states(states, given).map(State), Timers),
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

    /// Gives how many have then been given, unless they have ended.
    fn states(&mut self, states: &[StoredValue], given: usize) -> Option<usize> {
        for (at, state) in states.iter().enumerate().skip(given) {
            if self.bytes >= PAGE_BYTES {
                return Some(at);
            }
            self.push(state.clone());
        }
        None
    }

    /// Gives the key after which the rows of this kind go on, unless they have ended.
    fn rows<K: BookKey>(
        &mut self,
        tables: &mut Tables,
        after: &[u8],
        offer: fn(&mut Self, K::Row),
    ) -> Result<Option<Bytes>, Damaged> {
        let portion = tables.portion::<K>(after, ROWS_PER_PAGE)?;
        for (key, row) in portion.rows {
            offer(self, row);
            if self.bytes >= PAGE_BYTES {
                return Ok(Some(key));
            }
        }
        Ok(portion.next)
    }

    fn timer(&mut self, timer: Timer) {
        inputs_of(timer).for_each(|it| self.offer(&it.entity, it.stored_as, &it.bytes));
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
        if self.cursor.taken.take(entity, &stored_as, bytes.len()) {
            let (entity, bytes) = (entity.clone(), Bytes::copy_from_slice(bytes));
            self.push(StoredValue { entity, entity_schema: 0, stored_as, bytes });
        }
    }

    fn push(&mut self, value: StoredValue) {
        self.bytes += value.entity.as_str().len() + value.bytes.len();
        self.values.push(value);
    }
}

#[cfg(test)]
mod tests {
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
        let mut samples = Samples::default();
        while let Some(after) = next {
            let page = samples.page(Moment::default(), 1, &mut rig.state.tables, &after).unwrap();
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
