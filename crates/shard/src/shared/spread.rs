//! Takes later copies, tells the other shards of them, and waits until those have them.

use std::mem::take;

use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::shared::{SharedState, SharedType};
use twinrun_proto::stream::SendId;
use twinrun_proto::{Entity, Seal, ShardId, codec};

use crate::context::Context;
use crate::rows::{
    BookKey, Deletion, OutboundKey, SharedStateKey, SharedTypeKey, Sharing, SharingKey,
    Unconfirmed, UnconfirmedKey, decode,
};
use crate::sends::{Control, Inbox, Outbox, SharedMessage};
use crate::tables::Tables;

/// A message is closed at this size.
const NEWS_BYTES: usize = BATCH_BYTES / 4;

#[derive(Default)]
pub(super) struct News {
    pub states: Vec<SharedState>,
    pub types: Vec<SharedType>,
}

impl News {
    fn is_empty(&self) -> bool {
        self.states.is_empty() && self.types.is_empty()
    }

    /// Encoded [`Control`]s, of which there is at least one.
    pub fn into_messages(self) -> Vec<bytes::Bytes> {
        let encode =
            |states, types| codec::encode(&Control::Shared(SharedMessage::News { states, types }));
        let (mut messages, mut states, mut bytes) = (Vec::new(), Vec::new(), 0);
        for state in self.states {
            if bytes >= NEWS_BYTES {
                messages.push(encode(take(&mut states), Vec::new()));
                bytes = 0;
            }
            bytes += state.bytes().max(state.entity.as_str().len());
            states.push(state);
        }
        messages.push(encode(states, self.types));
        messages
    }
}

/// Keeps what is new in this, and passes that on. Returns the entities whose copies have changed.
pub(super) fn learn(
    cx: &mut Context,
    outbox: &mut Outbox,
    from: Option<ShardId>,
    news: News,
) -> Result<Vec<Entity>, Damaged> {
    let before = cx.tables.shared()?.digest();
    let news = keep(cx, news)?;
    let entities = Vec::from_iter(news.states.iter().map(|it| it.entity.clone()));
    if news.is_empty() {
        return Ok(entities);
    }
    let mut slot = cx.tables.open(&SharingKey)?;
    let sharing = slot.row.get_or_insert_default();
    if cx.layout().owned.is_none() {
        // A child's streams would put it in cuts that may have no place for it yet.
        sharing.untold_states.extend_from_slice(&entities);
        sharing.untold_types.extend(news.types.into_iter().map(|it| it.name));
    } else {
        // A leader dispatches between entries, so no crew has a table from the middle of one.
        if !std::mem::replace(&mut cx.shared.has_changed, true) && before != Seal::default() {
            sharing.replaced.insert(before, u64::MAX);
        }
        tell(cx, outbox, sharing, from, news)?;
    }
    cx.tables.save(&slot);
    Ok(entities)
}

/// Takes a row from a split's parent, if it is a copy. The child may have heard of a later one.
/// The parent passes on what it ships, and the handover waits for that.
pub fn inherit(
    cx: &mut Context,
    table: Table,
    key: &[u8],
    value: Option<&[u8]>,
) -> Result<bool, Damaged> {
    let mut news = News::default();
    match (table, key.first(), value) {
        (Table::Metadata, Some(&SharedStateKey::PREFIX), Some(row)) => {
            news.states.push(decode(row)?)
        }
        (Table::Metadata, Some(&SharedTypeKey::PREFIX), Some(row)) => news.types.push(decode(row)?),
        _ => return Ok(false),
    }
    cx.tables.merge_shared(news.states, news.types).map(|_| true)
}

/// A split's child has its slots, and so may lend and borrow.
pub fn note_adoption(cx: &mut Context, outbox: &mut Outbox) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&SharingKey)?;
    let Some(sharing) = &mut slot.row else { return Ok(()) };
    let mut news = News::default();
    for entity in take(&mut sharing.untold_states) {
        news.states.extend(cx.tables.get(&SharedStateKey(entity.as_str()))?);
    }
    for name in take(&mut sharing.untold_types) {
        news.types.extend(cx.tables.get(&SharedTypeKey(&name))?);
    }
    if !news.is_empty() {
        tell(cx, outbox, sharing, None, news)?;
    }
    cx.tables.save(&slot);
    Ok(())
}

/// Gives a position on each stream whose receiver may still lack a copy that this shard has. The
/// positions are new, as the receipt for each is handed to one caller only.
#[cold]
pub fn await_spread(cx: &mut Context, outbox: &mut Outbox) -> Result<Vec<(ShardId, u64)>, Damaged> {
    let (mut awaited, nothing) = (Vec::new(), News::default().into_messages());
    for (to, position) in cx.tables.get(&SharingKey)?.unwrap_or_default().told {
        if outbox.unacknowledged(cx, to)?.contains(&position) {
            awaited.push((to, post(cx, outbox, to, &nothing)?));
        }
    }
    Ok(awaited)
}

pub fn has_spread(tables: &mut Tables, write: &Unconfirmed) -> Result<bool, Damaged> {
    are_taken(tables, &write.awaited)
}

/// Whether these shards have each taken this position of their stream.
pub fn are_taken(tables: &mut Tables, positions: &[(ShardId, u64)]) -> Result<bool, Damaged> {
    for &(to, position) in positions {
        if tables.get(&OutboundKey(to))?.is_none_or(|it| it.acknowledged <= position) {
            return Ok(false);
        }
    }
    Ok(true)
}

pub(super) fn confirm(
    cx: &mut Context,
    inbox: &mut Inbox,
    sends: Vec<SendId>,
) -> Result<(), Damaged> {
    for send in sends {
        let mut slot = cx.tables.open(&UnconfirmedKey(send))?;
        if let Some(write) = slot.row.take()
            && has_spread(cx.tables, &write)?
        {
            cx.tables.delete(&slot);
            inbox.confirm(cx, write.send)?;
        }
    }
    Ok(())
}

/// Returns the position of the last message.
pub(super) fn post(
    cx: &mut Context,
    outbox: &mut Outbox,
    to: ShardId,
    messages: &[bytes::Bytes],
) -> Result<u64, Damaged> {
    messages.iter().try_for_each(|message| outbox.post_control(cx, to, message))?;
    Ok(outbox.unacknowledged(cx, to)?.end - 1)
}

/// A child that is not among these gets its copies from its parent, as this shard has yet to reroute.
pub(super) fn other_shards(cx: &Context, at_least: u16) -> impl Iterator<Item = ShardId> + use<> {
    let (own, count) = (cx.entry.shard, cx.layout().routes.count().max(at_least));
    (0..count).map(ShardId).filter(move |it| *it != own)
}

fn keep(cx: &mut Context, News { states, types }: News) -> Result<News, Damaged> {
    states.iter().try_for_each(|heard| purge_if_deleted(cx, heard))?;
    let (states, types) = cx.tables.merge_shared(states, types)?;
    Ok(News { states, types })
}

/// A state that loses to a deletion stays in the shard's files. The deletion's own erasure may not take it
/// out, as a recovered shard may have lost that, or may tell its old copy after the others' have ended.
fn purge_if_deleted(cx: &mut Context, heard: &SharedState) -> Result<(), Damaged> {
    let Some(known) = cx.tables.get(&SharedStateKey(heard.entity.as_str()))? else { return Ok(()) };
    let (loser, winner) =
        if heard.is_later_than(&known) { (&known, heard) } else { (heard, &known) };
    if loser.record.is_some() && winner.record.is_none() {
        cx.tables.await_erasure(&Deletion::of_copy(heard.entity.clone(), cx.entry.at))?;
    }
    Ok(())
}

fn tell(
    cx: &mut Context,
    outbox: &mut Outbox,
    sharing: &mut Sharing,
    except: Option<ShardId>,
    news: News,
) -> Result<(), Damaged> {
    let messages = news.into_messages();
    for to in other_shards(cx, sharing.shards).filter(|it| Some(*it) != except) {
        sharing.told.insert(to, post(cx, outbox, to, &messages)?);
    }
    Ok(())
}
