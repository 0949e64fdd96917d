//! Converts sends in flight, their positions, and timers.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{News, Notice};
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::positions::Positions;
use twinrun_proto::request::{Bounce, Origin, Purpose, Request};
use twinrun_proto::stream::{Batch, Content, Epoch, PendingSend, Predecessor, StreamId};
use twinrun_proto::{ShardId, codec};
use twinrun_released as released;
use twinrun_released::rows::BLOCK_POSITIONS;

use super::{Book, unchanged};
use crate::rows::{BatchKey, Outbound, OutboundKey, ReleasedKey, Timer, TimerKey, Unacknowledged};

/// All that a released shard has stored about the sends between it and each other shard.
#[derive(Default)]
pub struct Traffic {
    pub sent: BTreeMap<ShardId, Sent>,
    pub received: BTreeMap<ShardId, Received>,
}

#[derive(Default)]
pub struct Sent {
    pub next_position: u64,
    /// The sends that have no receipt, by position. Their receiver may have run any of them.
    pub pending: BTreeMap<u64, released::rows::Parcel>,
}

/// The used positions. The release ran sends in any order, so there may be gaps anywhere.
#[derive(Default)]
pub struct Received {
    pub full_blocks: released::positions::Positions,
    pub blocks: BTreeMap<u64, released::rows::Block>,
}

impl Traffic {
    pub(super) fn convert(self, shard: ShardId, book: &mut Book) -> Result<(), Damaged> {
        for (to, sent) in self.sent {
            sent.convert(StreamId { from: shard, to, epoch: Epoch::RELEASED }, book)?;
        }
        for (from, received) in self.received {
            book.insert(&ReleasedKey(from), &received.used_positions());
        }
        Ok(())
    }
}

impl Sent {
    /// Each pending send keeps its position, in a batch of its own that reaches to the next one.
    fn convert(self, stream: StreamId, book: &mut Book) -> Result<(), Damaged> {
        let Self { next_position: next, pending } = self;
        let floor = pending.keys().next().copied().unwrap_or(next);
        let outbound = Outbound { acknowledged: floor, next, epoch: Some(stream.epoch) };
        book.insert(&OutboundKey(stream.to), &outbound);

        let mut end = next;
        for (first, parcel) in pending.into_iter().rev() {
            let (parked, since) = parcel.parked.clone().unzip();
            let mut encoded = Vec::new();
            Batch::encode_send(0, &pending_send(parcel)?, &mut encoded);
            let predecessor = if first == 0 { Predecessor::None } else { Predecessor::SameEpoch };
            let (length, content) = (end - first, Content::Sends(encoded.into()));
            let batch = Batch { stream, predecessor, first, length, floor, content };
            book.insert(
                &BatchKey { to: stream.to, first },
                &Unacknowledged { batch, since: since.unwrap_or_default(), parked },
            );
            end = first;
        }
        Ok(())
    }
}

impl Received {
    fn used_positions(self) -> Positions {
        let mut used = Positions::default();
        for (first, last) in self.full_blocks.ranges() {
            used.insert_range(first * BLOCK_POSITIONS..(last + 1) * BLOCK_POSITIONS);
        }
        for (number, released::rows::Block(words)) in self.blocks {
            let is_used = |bit: &u64| words[*bit as usize / 64].0 >> (bit % 64) & 1 == 1;
            for bit in (0..BLOCK_POSITIONS).filter(is_used) {
                used.insert(number * BLOCK_POSITIONS + bit);
            }
        }
        used
    }
}

/// A send that was parked is tried once more, and its receiver parks it again if it must.
fn pending_send(parcel: released::rows::Parcel) -> Result<PendingSend, Damaged> {
    let released::rows::Parcel { from, request: old, bounce, parked: _ } = parcel;
    let Request { subject, handler, body, trace: _, caller: _ } = request(old)?;
    let purpose = subject.purpose().ok_or(Damaged("a stored send is a client's call".into()))?;
    // The release did not record whether a reply waits for a send, so any handler's send may be asked about.
    let is_direct = matches!(purpose, Purpose::Plain | Purpose::Bouncing);
    Ok(PendingSend {
        from,
        to: subject.entity,
        handler,
        body,
        purpose,
        bounce,
        cause: None,
        is_direct,
    })
}

pub fn timer(released::rows::Timer { key, from, send }: released::rows::Timer) -> Timer {
    let released::outcome::Outgoing { to, handler, body, delay, bounce } = send;
    let key = TimerKey { due: key.due, set: key.set };
    Timer { key, from, send: Outgoing { to, handler, body, delay, bounce }, cause: None, id: None }
}

/// The request is sealed anew, so its old seal is checked first.
pub fn request(old: released::request::Request) -> Result<Request, Damaged> {
    if !old.is_intact() {
        return Err(Damaged("a stored request fails its seal".into()));
    }
    let released::request::Request { subject, handler, body, trace } = old;
    let (origin, body) = match subject.origin {
        released::request::Origin::Client { key } => (Origin::Client { key }, body),
        released::request::Origin::Send { from, to, position, purpose } => {
            let (purpose, body) = purpose_and_body(purpose, body)?;
            (Origin::Send { from, to, epoch: Epoch::RELEASED, position, purpose }, body)
        }
    };
    Ok(Request { trace, ..Request::new(subject.entity, origin, handler, body) })
}

fn purpose_and_body(
    purpose: released::request::Purpose,
    body: Bytes,
) -> Result<(Purpose, Bytes), Damaged> {
    use released::request::Purpose as Old;

    let notice = || decode(&body).map(|old| codec::encode(&notice(old)));
    Ok(match purpose {
        Old::Plain => (Purpose::Plain, body),
        Old::Bouncing => (Purpose::Bouncing, body),
        Old::Bounce => {
            let released::request::Bounce { to, handler, body, reason } = decode(&body)?;
            (Purpose::Bounce, codec::encode(&Bounce { to, handler, body, reason }))
        }
        Old::Outcome(key) => (Purpose::Outcome(unchanged(&key)), notice()?),
        Old::Repair(key) => (Purpose::Repair(unchanged(&key)), notice()?),
    })
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, Damaged> {
    codec::decode(body).map_err(|error| Damaged(format!("a stored send's body: {error}")))
}

fn notice(released::effect::Notice { memo, news }: released::effect::Notice) -> Notice {
    use released::effect::News as Old;

    let news = match news {
        Old::Answered(answer) => News::Answered(answer),
        Old::Settled { performed } => News::Settled { performed },
        Old::AnsweredAfterSettlement { answer, performed } => {
            News::AnsweredAfterSettlement { answer, performed }
        }
        Old::Unknown => News::Unknown,
    };
    Notice { memo, news }
}
