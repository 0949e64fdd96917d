//! What a copy of a store means, for those who read one outside a keeper.

use twinrun_proto::disk::{Damaged, Row, Table};
use twinrun_proto::order::Policies;
use twinrun_proto::positions::Positions;
use twinrun_proto::request::Record;
use twinrun_proto::slots::SlotRange;
use twinrun_proto::stream::SendId;
use twinrun_proto::{Entity, InvocationId, ShardId, codec};
pub use twinrun_shard::split::Phase;
use twinrun_shard::split::{Layout, Splitting};

pub use twinrun_shard::migration::convert;
pub use twinrun_shard::rows::{AfterCut, EffectRow, Inbound, Queued, Stage, Timer, Unacknowledged};
use twinrun_shard::rows::{BookKind, Hold, OrderedRow, Outbound, Outstanding, TimerName};
pub use twinrun_shard::sends::first_position;
pub use twinrun_shard::{Head, Sum};

pub use crate::replica::{Purge, apply, parse, read_stored_head};
pub use crate::restored_log::restored_log;

/// A row, decoded.
pub enum Content {
    /// Its seal has been checked.
    Entity(Entity, Record),
    /// An invocation that has ended.
    Id(InvocationId),
    Outbound {
        to: ShardId,
        stream: Outbound,
    },
    /// Of this shard's sends. Its receiver may have taken it.
    Batch(Unacknowledged),
    Inbound {
        from: ShardId,
        stream: Inbound,
    },
    /// The positions that were used under release 0.1.
    Released {
        from: ShardId,
        used: Positions,
    },
    Queued(Box<Queued>),
    /// A direct send of this shard's that was taken, and of whose end it has yet to hear.
    Outstanding(SendId),
    Timer(Timer),
    /// This timer has entered the book, and has neither run nor been cancelled.
    LiveTimer(TimerName),
    /// This distant timer is cancelled, although it may still have its row.
    CancelledTimer(TimerName),
    /// An invocation that has issued an inline effect, and has not ended.
    Suspended(Entity),
    Effect(Box<EffectRow>),
    /// The shard's slots, if it has heard of any split.
    Owned(Option<SlotRange>),
    Splitting {
        child: ShardId,
        /// The first slot that moves.
        offset: u16,
        phase: Phase,
    },
    Policies(Policies),
    /// A row that no other shard's depend on, and that is not exported.
    Other,
}

impl Content {
    pub fn of(row: &Row) -> Result<Self, Damaged> {
        let Row { table, key, value } = row;
        let damaged = |why: &str| Damaged(format!("the row {key:?} {why}"));
        match table {
            Table::State => {
                let entity = str::from_utf8(key).ok().and_then(|name| name.parse().ok());
                let entity = entity.ok_or_else(|| damaged("names no entity"))?;
                let record = twinrun_shard::decode_state(&entity, value)?;
                Ok(Self::Entity(entity, record))
            }
            Table::Ids | Table::DatedIds => {
                let id = &key[table.date_of(key).map_or(0, |date| size_of_val(&date))..];
                let id = id.try_into().map_err(|_| damaged("is not an ID"))?;
                Ok(Self::Id(InvocationId(id)))
            }
            Table::History | Table::Names => Ok(Self::Other),
            Table::Ordered => Ok(match OrderedRow::decode(key, value)? {
                OrderedRow::Timer(timer) => Self::Timer(timer),
                OrderedRow::Location(_) | OrderedRow::IndexEntry(_) => Self::Other,
            }),
            Table::Metadata => {
                let kind = key.first().copied().and_then(BookKind::of);
                let kind = kind.ok_or_else(|| damaged("is of no known kind"))?;
                Self::of_book(kind, &key[1..], value).map_err(|_| damaged("is malformed"))
            }
        }
    }

    fn of_book(kind: BookKind, key: &[u8], value: &[u8]) -> Result<Self, codec::Malformed> {
        use BookKind::*;

        Ok(match kind {
            OutboundKey => {
                Self::Outbound { to: codec::decode(key)?, stream: codec::decode(value)? }
            }
            BatchKey => Self::Batch(codec::decode(value)?),
            InboundKey => {
                Self::Inbound { from: codec::decode(key)?, stream: codec::decode(value)? }
            }
            ReleasedKey => {
                Self::Released { from: codec::decode(key)?, used: codec::decode(value)? }
            }
            QueuedKey => Self::Queued(codec::decode(value)?),
            TimerKey => Self::Timer(codec::decode(value)?),
            EffectKey => Self::Effect(codec::decode(value)?),
            HoldKey => {
                let Hold { entity, suspended, .. } = codec::decode(value)?;
                suspended.map_or(Self::Other, |_| Self::Suspended(entity))
            }
            LayoutKey => Self::Owned(codec::decode::<Layout>(value)?.owned),
            SplittingKey => {
                let Splitting { child, moving, phase } = codec::decode(value)?;
                Self::Splitting { child, offset: moving.first, phase }
            }
            PoliciesKey => Self::Policies(codec::decode(value)?),
            LiveTimerKey => Self::LiveTimer(TimerName::in_key(key)?),
            CancelledKey => Self::CancelledTimer(TimerName::in_key(key)?),
            OutstandingKey => Self::Outstanding(codec::decode::<Outstanding>(value)?.send.id),
            // What a loan or a delegation has decided is in a step, and so in a batch or a queue.
            BorrowedKey | DelegationKey | LoanKey | CallPauseKey | SearchedKey => Self::Other,
            // These only order, find or explain the sends, timers and effects that other rows hold.
            EpochKey | PastStreamKey | InLineKey | LossesKey | InterventionKey | StrikesKey
            | TimerBaseKey | BackoffsKey | UncancelledKey | HorizonKey | DistanceKey => Self::Other,
            // An earlier restore has left these, and they hold for the next too.
            UnbookedKey | LaterEffectsKey | LaterCallKey | DecidedEffectKey | ClosureKey => {
                Self::Other
            }
            // So does what a forced recovery has found.
            LostCallKey => Self::Other,
            // The next restore adds to these.
            LostSinceKey | LostTimeKey => Self::Other,
            // The restored shard's leaders replace it.
            LostKeysKey | ReachedKey => Self::Other,
            // The restore itself does.
            UndatedDoubtKey => Self::Other,
            // A restored split goes on from these as after a restart.
            CharterKey | KeptKey | UnsettledReleaseKey | SalvageKey | InheritanceKey
            | CancellationKey | ClaimedInKey | ForcedInKey | ParentsEndsKey | LostReleaseKey
            | RecoveredEndsKey | UndoneKey | FeedTermsKey => Self::Other,
            // The answers that it waits for are in the streams.
            CatchUpKey => Self::Other,
            // Copies of entities' states, and what waits for them. A restored shard compares its own with the others'.
            SharedStateKey | SharedTypeKey | SharingKey | ComparisonKey | UnconfirmedKey => {
                Self::Other
            }
            // It speaks only of the states beside it.
            IndexedTypeKey => Self::Other,
            // The shard's own records and upkeep.
            AuditKey | RecordedKey | OpenPageKey | ExtentKey | SpanKey | BucketKey
            | KeyWindowKey | DeletionKey | ErasedKey | ErasableKey | FencesKey | LastCutKey
            | ServedStartKey | ViewKey => Self::Other,
        })
    }
}
