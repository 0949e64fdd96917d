//! The rows that keep an invocation from running twice.

use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::proof::{Conclusion, End};
use twinrun_proto::reach::{HandlerId, Reach};
use twinrun_proto::retention::Retention;
use twinrun_proto::time::Date;
use twinrun_proto::{InvocationId, Seal, ShardId, TimelineId};

use super::key::{Key, RawKey};
use crate::sum::Sum;

/// Of sends, only those that ended without a commit have a row.
impl Key for InvocationId {
    type Row = Conclusion;
    const TABLE: Table = Table::Ids;

    fn raw(&self) -> RawKey {
        RawKey::from_slice(&self.0)
    }

    fn decode(value: &[u8]) -> Result<Conclusion, Damaged> {
        Ok(IdRow::parse(value)?.0)
    }
}

/// The value of a client invocation's ID row: its conclusion, its handler, and the seal of its entity's name.
///
/// Rows of release 0.5 and earlier name no handler. Neither does a cancellation, unless it is a [`Bar`].
/// An outcome that replaces a bar keeps its handlers, after its own.
///
/// An ID is a hash, so an erasure finds the row by that seal, even once the entity's history has left the
/// disks. The seal ends with the offset of the entity's slot, by which a split divides the rows. Erased rows
/// and those of releases 0.2 to 0.4 have only the offset. Those of release 0.1 go to both halves.
pub struct IdRow;

impl IdRow {
    /// The bytes of a [`Slot`](twinrun_proto::slots::Slot)'s offset, with which such a tail ends.
    #[inline]
    pub(crate) fn offset_in(tail: &[u8]) -> &[u8] {
        &tail[tail.len().saturating_sub(size_of::<u16>())..]
    }

    /// The handlers with which such a tail begins.
    pub(crate) fn handlers_in(tail: &[u8]) -> &[[u8; 4]] {
        match tail.as_chunks() {
            ([handlers @ .., _, _], []) | (handlers, _) => handlers,
        }
    }

    /// Gives the conclusion, and all that follows it.
    pub(crate) fn parse(value: &[u8]) -> Result<(Conclusion, &[u8]), Damaged> {
        match postcard::take_from_bytes(value) {
            Ok((conclusion, tail)) if tail.len() % 2 == 0 && tail.len() != 4 => {
                Ok((conclusion, tail))
            }
            _ => Err(Damaged("an ID row is malformed".into())),
        }
    }

    /// The seal of the entity's name, if the row has one. Another kind of row could match a name only by
    /// a chance of one in 2^64, so the key need not tell them apart, which it cannot always do.
    pub(crate) fn entity(value: &[u8]) -> Option<Seal> {
        let tail = Self::parse(value).ok()?.1;
        let name = &tail[size_of_val(Self::handlers_in(tail))..];
        Some(Seal(u64::from_le_bytes(*name.first_chunk()?)))
    }

    pub(super) fn offset(key: &[u8], value: &[u8]) -> Option<u16> {
        // Rows about undelivered sends have such keys, and values that are not conclusions.
        if key.len() == size_of::<InvocationId>()
            && key[8..10] == ShardId::DIRECTORY.0.to_le_bytes()
        {
            return None;
        }
        Self::parse(value).ok()?.1.last_chunk().copied().map(u16::from_le_bytes)
    }
}

/// What an ID row says of its key.
pub enum KeyRow {
    /// With the handler that used the key, and those for which it had been cancelled.
    Ended(Conclusion, Option<HandlerId>, Vec<HandlerId>),
    Barred(Bar),
}

/// Limited tokens have cancelled a key for themselves and their handlers. To any other request it is unused.
///
/// This is in the key's own row, so that no invocation pays for a second lookup.
#[derive(Default)]
pub struct Bar {
    pub handlers: Vec<HandlerId>,
    /// The seal of the one request that may run. A turn names no handler, so replicas go by this.
    pub exempt: Seal,
}

impl KeyRow {
    pub(crate) fn decode(value: &[u8]) -> Result<Self, Damaged> {
        let (conclusion, tail) = IdRow::parse(value)?;
        let mut handlers = IdRow::handlers_in(tail).iter().copied().map(HandlerId);
        Ok(match conclusion.end {
            End::Cancelled if handlers.len() > 0 => {
                Self::Barred(Bar { handlers: handlers.collect(), exempt: conclusion.request })
            }
            _ => Self::Ended(conclusion, handlers.next(), handlers.collect()),
        })
    }

    /// Whether limited tokens have cancelled the key for each of these handlers.
    pub fn bars(&self, handlers: &[HandlerId]) -> bool {
        let (Self::Ended(.., barred) | Self::Barred(Bar { handlers: barred, .. })) = self;
        handlers.iter().all(|it| barred.contains(it))
    }

    /// Whether this token's cancellation has nothing to add.
    pub fn is_cancelled_by(&self, reach: &Reach) -> bool {
        self.bars(&reach.handlers) && (matches!(self, Self::Ended(..)) || self.bars(&[reach.token]))
    }

    /// Whether a request is cancelled, by its handler or by the token that it came with.
    pub fn bars_request(&self, handler: HandlerId, token: Option<HandlerId>) -> bool {
        let is_unused = matches!(self, Self::Barred(_));
        self.bars(&[handler]) || is_unused && token.is_some_and(|it| self.bars(&[it]))
    }
}

#[derive(Serialize)]
pub struct KeyWindowKey;

/// Which dated keys a shard still takes, and where their rows are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyWindow {
    /// Of the policy that the shard has logged.
    pub keep_s: u32,
    /// An earlier key that has no row never runs, unless it is suspended. This only rises.
    pub floor: Date,
    /// Earlier rows are out of the shard's sum, and each store drops them when it likes. It is never
    /// above the floor.
    pub dropped_before: Date,
    /// The same of the shard from which this one split. Those rows answer no repeat here either, although
    /// this shard may have yet to drop them.
    pub dropped_by_parent: Date,
    /// The last restored timeline for which the floor was raised over the keys that it may have lost.
    pub restored_as: Option<TimelineId>,
}

impl Default for KeyWindow {
    fn default() -> Self {
        let (floor, dropped_before, dropped_by_parent, restored_as) = Default::default();
        let keep_s = Retention::default().keep_keys_s;
        Self { keep_s, floor, dropped_before, dropped_by_parent, restored_as }
    }
}

/// The first date of a bucket, in big-endian order.
#[derive(Serialize)]
pub struct BucketKey([u8; 4]);

impl BucketKey {
    pub fn at(start: Date) -> Self {
        Self(start.0.to_be_bytes())
    }
}

/// What the dated rows from `start` to `newest` add to the shard's sum, so that they can be taken out
/// of it without being read. Buckets overlap after a change of policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    pub start: Date,
    pub newest: Date,
    pub sum: Sum,
}

/// The shard was recovered in this term, and has yet to refuse the dated keys that it may have lost.
#[derive(Serialize)]
pub struct LostKeysKey;
