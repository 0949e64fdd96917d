//! The rows that a shard stores, and their keys. Their format is versioned with the store's head.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use twinrun_proto::disk::Table;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::outcome::{Crew, Outgoing};
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::Conclusion;
use twinrun_proto::request::Request;
use twinrun_proto::stream::Epoch;
use twinrun_proto::tape::Tape;
use twinrun_proto::view::View;
use twinrun_proto::{BuildId, Entity, InvocationId, Name, Seal, codec};

pub use super::sends::rows::*;

pub use crate::effects::{EffectRow, OpenClaim, Progress, Received, Stage};

pub type RawKey = SmallVec<[u8; 32]>;

/// A key, which also says what kind of row it finds.
pub trait Key {
    type Row: Serialize + DeserializeOwned;
    const TABLE: Table;

    fn raw(&self) -> RawKey;
}

/// Of sends, only those that ended without a commit have a row.
impl Key for InvocationId {
    type Row = Conclusion;
    const TABLE: Table = Table::Ids;

    fn raw(&self) -> RawKey {
        RawKey::from_slice(&self.0)
    }
}

/// A key in the book: one byte for its kind, then its encoding.
pub trait BookKey: Serialize {
    type Row: Serialize + DeserializeOwned;
    const PREFIX: u8;
}

impl<K: BookKey> Key for K {
    type Row = K::Row;
    const TABLE: Table = Table::Book;

    fn raw(&self) -> RawKey {
        codec::with_encoded(&(K::PREFIX, self), RawKey::from_slice)
    }
}

macro_rules! book {
    ($($prefix:literal $key:ty => $row:ty,)*) => {
        $(impl BookKey for $key { type Row = $row; const PREFIX: u8 = $prefix; })*
    };
}

book! {
    b'E' EpochKey => Epoch,
    b'H' OpenPageKey => crate::history::OpenPage,
    b'I' InboundKey => Inbound,
    b'L' LossesKey => Losses,
    b'O' OutboundKey => Outbound,
    b'P' PastStreamKey => u64,
    b'Q' QueuedKey => Queued,
    b'R' ReleasedKey => Positions,
    b'S' BatchKey => Unacknowledged,
    b'W' OutstandingKey => Outstanding,
    b'd' StrikesKey => Strikes,
    b'e' EffectKey => EffectRow,
    b'h' HoldKey<'_> => Hold,
    b't' TimerKey => Timer,
    b'v' ViewKey => View,
}

#[derive(Serialize)]
pub struct StrikesKey(pub InvocationId);

/// The crews on which an invocation has diverged. Logged, so that a failover forgives nothing.
#[derive(Serialize, Deserialize)]
pub struct Strikes {
    pub id: InvocationId,
    pub crews: Vec<Crew>,
}

#[derive(Serialize)]
pub struct OpenPageKey;

#[derive(Serialize)]
pub struct ViewKey;

/// Sorts by due time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimerKey {
    #[serde(with = "postcard::fixint::be")]
    pub due: u64,
    /// The log index and the count within that entry, which make the key unique.
    pub set: (u64, u32),
}

/// A delayed send. It gets its position only when it fires, so that it leaves no gap until then.
#[derive(Serialize, Deserialize)]
pub struct Timer {
    pub key: TimerKey,
    pub from: Entity,
    pub send: Outgoing,
    /// The idempotency key of the client's invocation that led to it.
    pub cause: Option<Name>,
}

#[derive(Serialize)]
pub struct HoldKey<'a>(pub &'a Entity);

/// Keeps other handlers off an entity whose state does not yet reflect its inline effects.
#[derive(Serialize, Deserialize)]
pub struct Hold {
    pub entity: Entity,
    pub suspended: Option<Box<Suspended>>,
    /// While there are any, only repair handlers run.
    pub orphans: Vec<EffectKey>,
}

/// An invocation that has issued inline effects and has not ended.
#[derive(Serialize, Deserialize)]
pub struct Suspended {
    pub request: Request,
    pub build: BuildId,
    pub tape: Tape,
    /// The effect that it waits for. With none, it is ready to run again.
    pub awaits: Option<Awaited>,
    /// Its inline effects that may have happened, with their ordinals.
    pub effects: Vec<(u16, EffectKey)>,
    /// No ordinal below this can be issued again.
    pub next_ordinal: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Awaited {
    pub key: EffectKey,
    pub call: u32,
    pub asked: Seal,
}
