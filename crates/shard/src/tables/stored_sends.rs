//! Counts the memory of the sends, near timers and effects in the book, for a leader's quota.
//!
//! The count is no row. A leader passes over the book once, and follows each change behind that pass.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Damaged, Key, Store, Table};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::request::Purpose;
use twinrun_proto::{Entity, Name, ShardId};

use super::{COPIED_AT_A_TIME, Map, PORTION_BYTES, Tables};
use crate::in_place::{BatchRef, Cursor, SendRef, malformed};
use crate::rows::{
    BatchKey, BookKey, EffectRow, Layout, Queued, QueuedKey, Timer, TimerKey, decode,
};

/// A send with a small body takes about this much, in its rows and in its leader's queues.
const SEND_BYTES: usize = 512;
/// The kinds of row that count, in the order of their keys.
const COUNTED: [u8; 4] = [QueuedKey::PREFIX, BatchKey::PREFIX, EffectKey::PREFIX, TimerKey::PREFIX];
const _: () =
    assert!(COUNTED[0] < COUNTED[1] && COUNTED[1] < COUNTED[2] && COUNTED[2] < COUNTED[3]);

/// Whom stored work waits for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Addressee {
    /// As `type/handler`. Its sends are queued, parked or delayed.
    Handler(Name),
    Service(Name),
    /// It has yet to acknowledge the sends.
    Shard(ShardId),
}

impl Addressee {
    pub fn handler(of: &Entity, handler: &str) -> Self {
        Self::Handler([of.kind(), "/", handler].into_iter().collect())
    }

    /// Its name, if it is a handler of this entity's type.
    pub fn handler_of(&self, entity: &Entity) -> Option<&str> {
        let Self::Handler(name) = self else { return None };
        name.strip_prefix(entity.kind())?.strip_prefix('/')
    }
}

impl fmt::Display for Addressee {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Handler(name) => f.write_str(name),
            Self::Service(name) => write!(f, "service {name}"),
            Self::Shard(shard) => write!(f, "shard {shard}"),
        }
    }
}

/// What a send or an effect with a body of this size counts for. It rises in steps, so that a send
/// which leads to one that is a few bytes larger has added nothing.
pub fn stored_bytes(body: usize) -> u64 {
    body.max(1).next_multiple_of(SEND_BYTES) as u64
}

pub(super) struct StoredSends {
    /// None is 0.
    bytes: Map<Addressee, u64>,
    /// The first key that the pass has yet to reach, unless it has ended.
    unpassed: Option<Bytes>,
    /// A split that changes it also ends the leader's term.
    layout: Arc<Layout>,
    damage: Option<Damaged>,
}

impl StoredSends {
    /// Call this before the store is given the change.
    #[inline]
    pub(super) fn follow(&mut self, store: &mut dyn Store, key: Key, new: Option<&[u8]>) {
        if key.bytes.first().is_some_and(|prefix| COUNTED.contains(prefix))
            && self.unpassed.as_ref().is_none_or(|unpassed| key.bytes < unpassed)
            && let Err(damage) = self.replace(store, key, new)
        {
            self.damage = Some(damage);
        }
    }

    fn replace(
        &mut self,
        store: &mut dyn Store,
        key: Key,
        new: Option<&[u8]>,
    ) -> Result<(), Damaged> {
        new.map_or(Ok(()), |new| self.add(key.bytes[0], new))?;
        if let Some(old) = store.read(Table::Metadata, key)?
            && let Some((addressee, bytes)) = self.weigh(key.bytes[0], &old)?
            && let Some(held) = self.bytes.get_mut(&addressee)
        {
            *held = held.saturating_sub(bytes);
            if *held == 0 {
                self.bytes.remove(&addressee);
            }
        }
        Ok(())
    }

    fn add(&mut self, prefix: u8, row: &[u8]) -> Result<(), Damaged> {
        if let Some((addressee, bytes)) = self.weigh(prefix, row)? {
            *self.bytes.entry(addressee).or_default() += bytes;
        }
        Ok(())
    }

    /// `None` for a row that counts for nothing, such as one of the other half of a split.
    fn weigh(&self, prefix: u8, row: &[u8]) -> Result<Option<(Addressee, u64)>, Damaged> {
        let (owner, addressee, body) = match prefix {
            QueuedKey::PREFIX => {
                let Queued { send, .. } = decode(row)?;
                (send.to.clone(), Addressee::handler(&send.to, &send.handler), send.body.len())
            }
            TimerKey::PREFIX => {
                let Timer { from, send, .. } = decode(row)?;
                (from, Addressee::handler(&send.to, &send.handler), send.body.len())
            }
            EffectKey::PREFIX => {
                let row: EffectRow = decode(row)?;
                return Ok(self.layout.owns(&row.entity).then(|| weigh_effect(row)).flatten());
            }
            _ => return weigh_batch(row),
        };
        Ok(self.layout.owns(&owner).then(|| (addressee, stored_bytes(body))))
    }
}

/// A settled one waits for no service, and is only kept as a record. Its heap would not drain.
fn weigh_effect(EffectRow { effect, stage, .. }: EffectRow) -> Option<(Addressee, u64)> {
    let bytes = stored_bytes(effect.request.len() + effect.memo.len());
    stage.settlement().is_none().then_some((Addressee::Service(effect.service), bytes))
}

/// An atomic call's own loans and delegation are still in its shard's stream to itself when it ends. If
/// they counted, large ones would get it refused at every try. Nearly every payment passes through the
/// other streams, so their sends are not decoded.
fn weigh_batch(row: &[u8]) -> Result<Option<(Addressee, u64)>, Damaged> {
    let batch = BatchRef::read(&mut Cursor(row)).ok_or_else(|| malformed("a batch"))?;
    let bytes = if batch.stream.to == batch.stream.from {
        let weigh = |(_, send): (_, SendRef)| match send.purpose {
            Purpose::Loan | Purpose::Hosted => 0,
            _ => stored_bytes(send.body.len()),
        };
        batch.sends().map(|send| send.map(weigh)).sum::<Result<_, _>>()?
    } else {
        stored_bytes(row.len()).max(batch.length.saturating_mul(stored_bytes(0)))
    };
    Ok((bytes > 0).then_some((Addressee::Shard(batch.stream.to), bytes)))
}

impl Tables {
    pub fn begin_counting_sends(&mut self) -> Result<(), Damaged> {
        let (bytes, unpassed) = (Map::default(), Some(Bytes::new()));
        self.stored_sends =
            Some(StoredSends { bytes, unpassed, layout: self.layout()?, damage: None });
        Ok(())
    }

    pub fn stop_counting_sends(&mut self) {
        self.stored_sends = None;
    }

    /// Takes the pass on by about so many rows. Returns whether it has ended.
    pub fn count_more_sends(&mut self, mut rows_left: usize) -> Result<bool, Damaged> {
        let Some(count) = &mut self.stored_sends else { return Ok(true) };
        count.damage.take().map_or(Ok(()), Err)?;
        let mut bytes = 0;
        while rows_left > 0
            && bytes < PORTION_BYTES
            && let Some(unpassed) = count.unpassed.take()
            && let Some(prefix) = COUNTED.into_iter().find(|it| unpassed[..] < [it + 1][..])
        {
            let (start, end) = (unpassed.max(vec![prefix].into()), [prefix + 1]);
            let rows = self.store.book(&start[..]..&end[..], COPIED_AT_A_TIME)?;
            rows.iter().try_for_each(|row| count.add(prefix, &row.value))?;
            rows_left = rows_left.saturating_sub(rows.len());
            bytes += rows.iter().map(|row| row.value.len()).sum::<usize>();
            let last = rows.get(COPIED_AT_A_TIME - 1);
            let next = last.map_or(end.into(), |last| [&last.key, &[0][..]].concat());
            count.unpassed = Some(next.into());
        }
        Ok(count.unpassed.is_none())
    }

    pub fn stored_for_effect(
        &mut self,
        key: EffectKey,
    ) -> Result<Option<(Addressee, u64)>, Damaged> {
        Ok(self.get(&key)?.and_then(weigh_effect))
    }

    /// By the proven entries.
    pub fn stored_sends(&self) -> impl Iterator<Item = (&Addressee, u64)> {
        self.stored_sends.iter().flat_map(|it| &it.bytes).map(|(to, bytes)| (to, *bytes))
    }
}
