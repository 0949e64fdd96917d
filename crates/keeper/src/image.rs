//! What a copy of a store means, for those who read one outside a keeper, and how a keeper is made
//! to carry on from one.

use twinrun_proto::disk::{Ballot, Damaged, LogId, LogWrite, Row, Table};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::order::Policies;
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::Place;
use twinrun_proto::request::Record;
use twinrun_proto::slots::SlotRange;
use twinrun_proto::stream::Epoch;
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, InvocationId, Seal, ShardId, Timestamp, codec};
pub use twinrun_shard::split::Phase;
use twinrun_shard::split::{Layout, LayoutKey, Splitting, SplittingKey};

use twinrun_shard::entry::{Entry, Item, Sending};
pub use twinrun_shard::migration::convert;
pub use twinrun_shard::rows::{AfterCut, EffectRow, Inbound, Queued, Stage, Timer, Unacknowledged};
use twinrun_shard::rows::{
    BatchKey, BookKey, Hold, HoldKey, InboundKey, Outbound, OutboundKey, PoliciesKey, QueuedKey,
    ReleasedKey, TimerKey,
};
pub use twinrun_shard::sends::first_position;
pub use twinrun_shard::{Head, Sum};

pub use crate::replica::{apply, parse, read_stored_head};

/// Keeps each entry below a batch's size.
const ITEMS_PER_ENTRY: usize = 1024;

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
    Timer(Timer),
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
            Table::History => Ok(Self::Other),
            Table::Metadata => Self::of_book(key, value).map_err(|_| damaged("is malformed")),
        }
    }

    fn of_book(key: &[u8], value: &[u8]) -> Result<Self, codec::Malformed> {
        let Some((&prefix, key)) = key.split_first() else { return Ok(Self::Other) };
        Ok(match prefix {
            OutboundKey::PREFIX => {
                Self::Outbound { to: codec::decode(key)?, stream: codec::decode(value)? }
            }
            BatchKey::PREFIX => Self::Batch(codec::decode(value)?),
            InboundKey::PREFIX => {
                Self::Inbound { from: codec::decode(key)?, stream: codec::decode(value)? }
            }
            ReleasedKey::PREFIX => {
                Self::Released { from: codec::decode(key)?, used: codec::decode(value)? }
            }
            QueuedKey::PREFIX => Self::Queued(codec::decode(value)?),
            TimerKey::PREFIX => Self::Timer(codec::decode(value)?),
            EffectKey::PREFIX => Self::Effect(codec::decode(value)?),
            HoldKey::PREFIX => {
                let Hold { entity, suspended, .. } = codec::decode(value)?;
                suspended.map_or(Self::Other, |_| Self::Suspended(entity))
            }
            LayoutKey::PREFIX => Self::Owned(codec::decode::<Layout>(value)?.owned),
            SplittingKey::PREFIX => {
                let Splitting { child, moving, phase } = codec::decode(value)?;
                Self::Splitting { child, offset: moving.first, phase }
            }
            PoliciesKey::PREFIX => Self::Policies(codec::decode(value)?),
            _ => Self::Other,
        })
    }
}

/// The log of a shard that is restored to `head`, whose store has these effects. `later` tells what
/// the old cluster went on to do.
///
/// The rows stay exactly as they were proven. What must change is logged, so the new replicas
/// change it as they would anything else, and vouch for the result themselves.
pub fn restored_log(
    shard: ShardId,
    head: &Head,
    effects: &[EffectKey],
    later: &[AfterCut],
    at: Timestamp,
) -> Vec<LogWrite> {
    let deletes = later.iter().any(|it| matches!(it, AfterCut::Deletion(_)));
    let later = later.iter().map(|it| Item::RestoredLater(Box::new(it.clone())));
    let mut items = restored_items(head, effects, deletes, at).into_iter().chain(later);
    let entries = std::iter::repeat_with(|| Vec::from_iter(items.by_ref().take(ITEMS_PER_ENTRY)));
    log_after(shard, head.last_entry(), entries.take_while(|items| !items.is_empty()), at)
}

/// Keepers that restore on their own must come to the same items.
fn restored_items(head: &Head, effects: &[EffectKey], deletes: bool, at: Timestamp) -> Vec<Item> {
    let mut effects = effects.to_vec();
    effects.sort_unstable();
    // These items can post sends. In the old leader's epoch, those would have the IDs of sends that
    // the old cluster made after the cut, and their handlers' effects would have those sends' keys.
    let epoch = Epoch(Seal::of(&(head.encode(), at)).0.max(1));
    let begin = (deletes || !effects.is_empty()).then_some(Item::Sending(Sending::Epoch(epoch)));
    begin.into_iter().chain(effects.into_iter().map(Item::Restored)).collect()
}

/// Entries in a term of their own, which the first leader commits along with its first.
fn log_after(
    shard: ShardId,
    last: LogId,
    entries: impl Iterator<Item = Vec<Item>>,
    at: Timestamp,
) -> Vec<LogWrite> {
    let term = last.term + 1;
    let append = |(index, items)| {
        let write =
            |data: &mut _| Entry { version: Version::RELEASE_0_6, at, items }.encode_into(data);
        let place = Place { shard, term, index };
        LogWrite::Append(vec![twinrun_replication::entry::build(
            place,
            &Default::default(),
            0,
            write,
        )])
    };
    let ballot = LogWrite::Ballot(Ballot { term, disk: 0 });
    [ballot].into_iter().chain((last.index + 1..).zip(entries).map(append)).collect()
}

#[test]
fn what_a_restore_sends_has_ids_that_the_old_cluster_never_gave_out() {
    let effects = [EffectKey::new(ShardId(0), InvocationId([1; 16]), 0)];
    let epoch = |taken| match restored_items(&Head::default(), &effects, false, Timestamp(taken))[..]
    {
        [Item::Sending(Sending::Epoch(epoch)), Item::Restored(_)] => epoch,
        _ => panic!("the sends would go on in the old leader's epoch"),
    };
    assert!(epoch(1) == epoch(1) && epoch(1) != epoch(2) && epoch(1) != Epoch::RELEASED);
}
