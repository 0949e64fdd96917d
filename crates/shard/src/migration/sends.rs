//! Converts sends in flight, their positions, and timers.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use twinrun_proto::disk::Damaged;
use twinrun_proto::outcome::Outgoing;
use twinrun_proto::request::{Bounce, Origin, Purpose, Request};
use twinrun_proto::{ShardId, codec};
use twinrun_released as released;

use super::{Book, effects, unchanged};
use crate::rows::{BlockKey, FullBlocksKey, NextPositionKey, Parcel, SendKey, Timer, TimerKey};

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
    pub(super) fn convert(self, book: &mut Book) -> Result<(), Damaged> {
        for (to, Sent { next_position, pending }) in self.sent {
            book.insert(&NextPositionKey(to), &next_position);
            for (position, released::rows::Parcel { from, request: old, bounce, parked }) in pending
            {
                let send = Parcel { from, request: request(old)?, bounce, parked };
                book.insert(&SendKey { to, position }, &send);
            }
        }
        for (from, Received { full_blocks, blocks }) in self.received {
            if !full_blocks.ranges().is_empty() {
                book.insert(&FullBlocksKey(from), &unchanged(&full_blocks));
            }
            for (number, block) in blocks {
                book.insert(&BlockKey { from, number }, &unchanged(&block));
            }
        }
        Ok(())
    }
}

pub fn timer(released::rows::Timer { key, from, send }: released::rows::Timer) -> Timer {
    let released::outcome::Outgoing { to, handler, body, delay, bounce } = send;
    let key = TimerKey { due: key.due, set: key.set };
    Timer { key, from, send: Outgoing { to, handler, body, delay, bounce } }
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
            (Origin::Send { from, to, position, purpose }, body)
        }
    };
    Ok(Request { trace, ..Request::new(subject.entity, origin, handler, body) })
}

fn purpose_and_body(
    purpose: released::request::Purpose,
    body: Bytes,
) -> Result<(Purpose, Bytes), Damaged> {
    use released::request::Purpose as Old;

    let notice = || decode(&body).map(|old| codec::encode(&effects::notice(old)));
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
